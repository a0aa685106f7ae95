//! TCP options. The kernel detects silent peers, so an idle connection never wakes the process.

use std::{io, net::SocketAddr, os::fd::AsFd, time::Duration};

use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// Holds a simultaneous dial from each of 1,000 validators, with slack.
const LISTEN_BACKLOG: i32 = 4_096;

/// The connection fails once the remote host has acknowledged nothing for `silence_timeout`.
pub(crate) fn configure_stream(stream: &impl AsFd, silence_timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    // Keepalive options are whole seconds.
    let idle_time = (silence_timeout * 3 / 5).max(Duration::from_secs(1));
    let keepalive = TcpKeepalive::new().with_time(idle_time).with_interval(Duration::from_secs(1));
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&keepalive)?;
    set_silence_timeout(stream, silence_timeout)
}

/// Replaces the `silence_timeout` of `configure_stream`, but not the time of the first keepalive probe.
pub(crate) fn set_silence_timeout(stream: &impl AsFd, silence_timeout: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(Some(silence_timeout))
}

/// Peers exchange bursts far below a link's capacity. BBR paces each one over a third of the round
/// trip, and stalls a busy link every 10 s. Reno does neither, and is the only algorithm that every
/// Linux kernel allows without privileges. See `journal/wide-area-links.md`.
fn create_peer_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_congestion(b"reno")?;
    Ok(socket)
}

/// Reno cannot fill a long link that loses packets, and the system's default may. The change is final,
/// because the kernel keeps pacing a socket that has once used BBR.
pub(crate) fn select_bulk_congestion_control(stream: &impl AsFd) -> io::Result<()> {
    let default = Socket::new(Domain::IPV4, Type::STREAM, None)?.tcp_congestion()?;
    SockRef::from(stream).set_tcp_congestion(&default)
}

/// Starts the connection, which completes in the background.
pub(crate) fn connect_stream(address: SocketAddr) -> io::Result<mio::net::TcpStream> {
    let socket = create_peer_socket(address)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

/// Accepted connections inherit the congestion control.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<mio::net::TcpListener> {
    let socket = create_peer_socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(mio::net::TcpListener::from_std(socket.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_of_a_peer_link_use_reno_until_a_bulk_transfer() {
        let listener =
            std::net::TcpListener::from(bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        listener.set_nonblocking(false).unwrap();
        let dialed = connect_stream(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        for socket in [SockRef::from(&dialed), SockRef::from(&accepted)] {
            assert!(socket.tcp_congestion().unwrap().starts_with(b"reno\0"));
        }
        select_bulk_congestion_control(&dialed).unwrap();
        let default = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap().tcp_congestion();
        assert_eq!(SockRef::from(&dialed).tcp_congestion().unwrap(), default.unwrap());
    }
}
