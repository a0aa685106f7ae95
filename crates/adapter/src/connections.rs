//! Bounds the clients' connections, so that the order database can always open a file.
//!
//! A connection beyond the limit waits in the listen backlog. Above half of the limit, each response
//! closes its connection, so idle ones cannot keep it waiting.

use std::{io, net::SocketAddr, sync::Arc};

use axum::{
    http::{HeaderValue, StatusCode, header::CONNECTION},
    response::Response,
    serve::Listener,
};
use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_util::io::InspectReader;

/// For the database, the gateway's REST calls and the nodes. It is at most half of the limit.
const MAX_RESERVED_DESCRIPTOR_COUNT: usize = 2_048;
/// With Tokio's backlog of 128, a burst of new connections would wait a second to retransmit.
const LISTEN_BACKLOG: u32 = 4_096;

#[derive(Clone)]
pub struct ConnectionLimit {
    permits: Arc<Semaphore>,
    max_count: usize,
}

impl ConnectionLimit {
    pub fn from_descriptor_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let limit = limit.min(Semaphore::MAX_PERMITS as u64) as usize;
        let max_count = limit - MAX_RESERVED_DESCRIPTOR_COUNT.min(limit / 2);
        Self { permits: Arc::new(Semaphore::new(max_count)), max_count }
    }

    /// For a connection that the adapter opens for a client. Returns `None` at the limit.
    pub fn try_reserve_connection(&self) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_owned().ok()
    }

    pub fn limit_keep_alive(&self, mut response: Response) -> Response {
        if self.permits.available_permits() < self.max_count / 2
            && response.status() != StatusCode::SWITCHING_PROTOCOLS
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

pub struct LimitedListener {
    listener: TcpListener,
    limit: ConnectionLimit,
}

impl LimitedListener {
    pub fn bind(address: SocketAddr, limit: ConnectionLimit) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { listener: socket.listen(LISTEN_BACKLOG)?, limit })
    }
}

impl Listener for LimitedListener {
    /// The closure owns the permit, which thus also lasts through an upgrade to a WebSocket.
    type Io = InspectReader<TcpStream, Box<dyn FnMut(&[u8]) + Send>>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        let permit = self.limit.permits.clone().acquire_owned().await;
        let (stream, address) = Listener::accept(&mut self.listener).await;
        _ = stream.set_nodelay(true);
        let hold_permit = move |_: &[u8]| {
            let _permit = &permit;
        };
        (InspectReader::new(stream, Box::new(hold_permit)), address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
