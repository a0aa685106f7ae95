//! Starts a gateway's threads, and accepts its connections.
//!
//! | Threads | Work |
//! |---|---|
//! | `gateway-stage` | Reads and stages settlement blocks |
//! | `gateway-index` | Writes the index |
//! | `gateway-fills`, `gateway-orders` | Encode and publish the feeds |
//! | `gateway` | HTTP and WebSocket connections |

use std::{
    io,
    net::SocketAddr,
    path::Path,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use axum::{Extension, Router};
use bexley_api::DemoKey;
use bexley_node::{GatewaySettings, NodeHandle, keys::read_seed_file};
use bexley_replica::Event;
use governor::{Quota, RateLimiter};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::{self, Runtime},
    sync::{Semaphore, broadcast},
};
use tower_layer::Layer;

use crate::{
    Backend, GatewayError,
    api::{ClientAddress, create_router},
    backend::NodeBackend,
    backfill::index_earlier_transactions,
    feeds::{FeedThreads, Feeds, end_stale_subscriptions},
    index::{Index, IndexError},
    state::{GatewayState, SharedState},
};

/// A new format gets a new name, and is rebuilt from the archives.
const INDEX_DIRECTORY: &str = "index-v2";
const MAX_WORKER_COUNT: usize = 8;
const MAX_READER_THREAD_COUNT: usize = 16;
const LISTEN_BACKLOG: u32 = 4_096;
/// Fixed, so that clients that stop reading cannot grow the kernel's buffers.
const SEND_BUFFER_BYTES: u32 = 128 << 10;
/// Also closes an idle keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HEADER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const RATE_LIMITER_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// Serves until `node` stops. An index error stops the node.
pub fn run_gateway(
    node: &NodeHandle,
    settings: &GatewaySettings,
    data_directory: &Path,
) -> Result<(), GatewayError> {
    let backend = Arc::new(NodeBackend::new(node.clone()));
    let failure = Arc::new(OnceLock::new());
    let on_failure = {
        let (node, failure) = (node.clone(), Arc::downgrade(&failure));
        move |error| {
            failure.upgrade().map(|failure| failure.set(error));
            node.stop();
        }
    };
    let directory = data_directory.join(INDEX_DIRECTORY);
    let gateway =
        Gateway::start(backend.clone(), node.subscribe_events(), settings, &directory, on_failure)?;
    gateway.runtime.spawn(backend.connect_client());
    node.wait()?;
    drop(gateway);
    Arc::into_inner(failure)
        .and_then(OnceLock::into_inner)
        .map_or(Ok(()), |error| Err(error.into()))
}

/// Dropping it closes its connections and its index, and must happen outside a Tokio runtime.
pub struct Gateway {
    _feed_threads: FeedThreads,
    runtime: Runtime,
    state: SharedState,
    address: SocketAddr,
}

impl Gateway {
    /// `on_failure` runs if the index cannot be written.
    pub fn start(
        backend: Arc<dyn Backend>,
        events: broadcast::Receiver<Event>,
        settings: &GatewaySettings,
        index_directory: &Path,
        on_failure: impl FnOnce(IndexError) + Send + 'static,
    ) -> Result<Self, GatewayError> {
        let runtime = create_runtime()?;
        let _runtime_guard = runtime.enter();
        let (listener, address) = bind_listener(settings.http_address)
            .map_err(|source| GatewayError::Bind { address: settings.http_address, source })?;
        let state = create_state(backend, settings, index_directory)?;
        runtime.spawn(clean_rate_limiter(state.clone()));
        runtime.spawn(end_stale_subscriptions(state.clone()));
        runtime.spawn(index_earlier_transactions(state.clone()));
        let router = create_router(state.clone());
        runtime.spawn(accept_connections(listener, router, settings.max_http_connections));
        let _feed_threads = FeedThreads::spawn(state.clone(), events, on_failure)?;
        tracing::info!(%address, "the gateway is listening");
        Ok(Self { _feed_threads, runtime, state, address })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_index(&self) -> &Index {
        &self.state.index
    }
}

fn create_runtime() -> io::Result<Runtime> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    runtime::Builder::new_multi_thread()
        .thread_name("gateway")
        .worker_threads(core_count.min(MAX_WORKER_COUNT))
        .max_blocking_threads(MAX_READER_THREAD_COUNT)
        .enable_all()
        .build()
}

fn create_state(
    backend: Arc<dyn Backend>,
    settings: &GatewaySettings,
    index_directory: &Path,
) -> Result<SharedState, GatewayError> {
    let demo_seed = settings.demo_key_file.as_ref().map(read_seed_file).transpose();
    Ok(Arc::new(GatewayState {
        chain_id: backend.get_genesis().compute_chain_id(),
        backend,
        index: Index::open(index_directory, settings.fill_retention_hours)?,
        feeds: Feeds::default(),
        rate_limiter: RateLimiter::keyed(Quota::per_second(settings.max_weight_per_second)),
        websocket_permits: Arc::new(Semaphore::new(settings.max_websocket_connections as usize)),
        demo_key: demo_seed.map_err(Arc::new)?.map(|seed| DemoKey { seed: hex::encode(seed.0) }),
        market_count: 0.into(),
    }))
}

fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.bind(address)?;
    let bound_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, bound_address))
}

/// A connection above `max_connection_count` is closed at once. An upgraded one no longer counts.
async fn accept_connections(listener: TcpListener, router: Router, max_connection_count: u32) {
    let permits = Arc::new(Semaphore::new(max_connection_count as usize));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder.max_buf_size(MAX_HEADER_BYTES);
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let service = Extension(ClientAddress(address.ip())).layer(router.clone());
        let connection = builder
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(service))
            .with_upgrades();
        tokio::spawn(async move { drop((connection.await, permit)) });
    }
}

async fn clean_rate_limiter(state: SharedState) {
    loop {
        tokio::time::sleep(RATE_LIMITER_CLEANUP_INTERVAL).await;
        state.rate_limiter.retain_recent();
    }
}
