//! Accepts HTTP connections, and closes those that stop reading.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
};
use tower_layer::Layer;

use crate::{client_gate::AdmittedRequest, limits::AddressLimits, state::SharedState};

const LISTEN_BACKLOG: u32 = 4_096;
/// Fixed, so that clients that stop reading cannot grow the kernel's buffers.
const SEND_BUFFER_BYTES: u32 = 128 << 10;
/// Also closes an idle keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HEADER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A client that accepts no byte for this long is closed. A whole body gets this long, and a further
/// second for each 100 kB.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a handler knows of its connection. A WebSocket keeps it after the upgrade.
pub struct ClientConnection {
    pub limits: Arc<AddressLimits>,
    pub admission: AdmittedRequest,
}

pub fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    set_tcp_user_timeout(&socket, WRITE_TIMEOUT.as_millis() as u32)?;
    socket.bind(address)?;
    let bound_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, bound_address))
}

pub fn create_http_builder() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    // A vectored write keeps a body, and so its reservation, until the socket has taken it.
    builder.max_buf_size(MAX_HEADER_BYTES).writev(true);
    builder
}

pub async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept an HTTP connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// A connection above a limit is closed at once. An upgraded one counts only for its address.
pub async fn accept_connections(
    state: SharedState,
    listener: TcpListener,
    router: Router,
    max_http_connections: u32,
) {
    let permits = Arc::new(Semaphore::new(max_http_connections as usize));
    let builder = create_http_builder();
    loop {
        let (stream, address) = accept_stream(&listener).await;
        let Some(socket) = state.client_gate.admit_socket(address) else { continue };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let service = TowerToHyperService::new(Extension(socket.clone()).layer(router.clone()));
        let connection = builder.serve_connection(TokioIo::new(stream), service).with_upgrades();
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                () = socket.close_signal.notified() => {}
            }
            drop(permit);
        });
    }
}
