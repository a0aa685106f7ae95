//! TCP options. The kernel detects silent peers, so an idle connection never wakes the process.

use std::{io, net::SocketAddr, os::fd::AsFd, time::Duration};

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
    socket.set_tcp_user_timeout(Some(silence_timeout))
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<mio::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(mio::net::TcpListener::from_std(socket.into()))
}
