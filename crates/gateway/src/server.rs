//! Starts a gateway's threads, and accepts its connections.
//!
//! | Threads | Work |
//! |---|---|
//! | `gateway-stage` | Reads and stages settlement blocks |
//! | `gateway-index` | Writes the index |
//! | `gateway-history`, `gateway-flush` | Write the order history's journal, and its tables |
//! | `gateway-fills`, `gateway-orders`, `gateway-state` | Encode and publish the feeds |
//! | `gateway` | HTTP and WebSocket connections, and submissions |
//! | `gateway-client` | The SDK's connections to the matchers |
//! | `gateway-read` | Every read, at a lower priority |

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use bexley_api::DemoKey;
use bexley_node::{
    ConnectionLimit, GatewaySettings, NodeHandle, keys::read_seed_file, restore_time_slice,
};
use bexley_replica::Event;
use futures_util::TryFutureExt;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::{
    runtime::{self, Runtime},
    sync::{Semaphore, broadcast},
};

use crate::{
    Backend, GatewayError,
    api::create_router,
    backend::NodeBackend,
    backfill::index_earlier_transactions,
    balance_checkpoints::store_balances_repeatedly,
    client_gate::ClientGate,
    feeds::{FeedThreads, Feeds, end_stale_subscriptions},
    index::{Index, IndexError},
    limits::{Limits, Scheduler},
    listener::{accept_connections, bind_listener},
    order_history::{OrderHistory, create_block_queue, write_blocks},
    readiness::{INDEX_SYNCING, report_readiness},
    state::{GatewayState, SharedState},
};

/// A new format gets a new name, and is rebuilt from the archives.
const INDEX_DIRECTORY: &str = "index-v2";
const ORDER_HISTORY_DIRECTORY: &str = "order-history-v1";
const MAX_WORKER_COUNT: usize = 8;
const MAX_CLIENT_WORKER_COUNT: usize = 2;
const MAX_READ_WORKER_COUNT: usize = 4;
const MAX_READER_THREAD_COUNT: usize = 16;
/// A third of the share of a busy core.
const READ_NICE_INCREMENT: i32 = 5;
const ADDRESS_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// Serves until `node` stops. An index error stops the node, and an I/O failure exits the process.
pub fn run_gateway(
    node: &NodeHandle,
    settings: &GatewaySettings,
    data_directory: &Path,
) -> Result<(), GatewayError> {
    match serve_until_stopped(node, settings, data_directory) {
        Err(GatewayError::Index(error)) if error.is_io_failure() => {
            // Standard error may be a file on the disk that failed.
            let path = data_directory.display();
            let _ = writeln!(
                io::stderr(),
                "fatal storage error: cannot write the gateway's files in {path}: {error}"
            );
            std::process::exit(bexley_storage::STORAGE_FAILURE_EXIT_CODE)
        }
        result => result,
    }
}

fn serve_until_stopped(
    node: &NodeHandle,
    settings: &GatewaySettings,
    directory: &Path,
) -> Result<(), GatewayError> {
    node.set_unready_causes(vec![INDEX_SYNCING]);
    let backend = Arc::new(NodeBackend::new(node.clone()));
    let failure = Arc::new(OnceLock::new());
    let on_failure = {
        let (node, failure) = (node.clone(), Arc::downgrade(&failure));
        move |error| {
            failure.upgrade().map(|failure| failure.set(error));
            node.stop();
        }
    };
    let gateway =
        Gateway::start(backend.clone(), node.subscribe_events(), settings, directory, on_failure)?;
    let client_runtime = create_client_runtime()?;
    client_runtime.spawn(backend.connect_client());
    gateway.runtime.spawn(report_readiness(gateway.state.clone(), node.clone()));
    node.wait()?;
    drop((gateway, client_runtime));
    Arc::into_inner(failure)
        .and_then(OnceLock::into_inner)
        .map_or(Ok(()), |error| Err(error.into()))
}

/// Dropping it closes its connections and its index, and must happen outside a Tokio runtime.
pub struct Gateway {
    _feed_threads: FeedThreads,
    runtime: Runtime,
    _read_runtime: Runtime,
    state: SharedState,
    address: SocketAddr,
}

impl Gateway {
    /// `on_failure` runs if the index or the order history cannot be written.
    pub fn start(
        backend: Arc<dyn Backend>,
        events: broadcast::Receiver<Event>,
        settings: &GatewaySettings,
        data_directory: &Path,
        on_failure: impl Fn(IndexError) + Clone + Send + 'static,
    ) -> Result<Self, GatewayError> {
        let feed_events = events.resubscribe();
        let (runtime, read_runtime) = create_runtimes()?;
        let _runtime_guard = runtime.enter();
        let (listener, address) =
            bind_listener(settings.http_address).map_err(|source| GatewayError::Bind {
                setting: "gateway.http_address",
                address: settings.http_address,
                source,
            })?;
        // The follower replays its blocks while the history opens.
        let (queue_blocks, blocks) = create_block_queue(events);
        runtime.spawn(queue_blocks);
        let (history, writer) = OrderHistory::open(
            &data_directory.join(ORDER_HISTORY_DIRECTORY),
            settings.max_order_history_bytes.get(),
        )?;
        let write_blocks = write_blocks(backend.clone(), writer, blocks);
        let index_directory = data_directory.join(INDEX_DIRECTORY);
        let state =
            create_state(backend, settings, &index_directory, history, read_runtime.handle())?;
        runtime.spawn(remove_idle_addresses(state.clone()));
        runtime.spawn(end_stale_subscriptions(state.clone()));
        read_runtime.spawn(index_earlier_transactions(state.clone()));
        read_runtime.spawn(store_balances_repeatedly(state.clone()));
        let router = create_router(state.clone(), &settings.allowed_origins);
        let max_count = settings.max_http_connections;
        runtime.spawn(accept_connections(state.clone(), listener, router, max_count));
        let mut _feed_threads = FeedThreads::spawn(state.clone(), feed_events, on_failure.clone())?;
        _feed_threads.spawn_task("gateway-history", write_blocks.unwrap_or_else(on_failure))?;
        tracing::info!(%address, "the gateway is listening");
        Ok(Self { _feed_threads, runtime, _read_runtime: read_runtime, state, address })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_index(&self) -> &Index {
        &self.state.index
    }
}

/// Returns the runtime of the connections, and that of the reads.
fn create_runtimes() -> io::Result<(Runtime, Runtime)> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let runtime = runtime::Builder::new_multi_thread()
        .thread_name("gateway")
        .worker_threads(core_count.min(MAX_WORKER_COUNT))
        .enable_all()
        .build()?;
    let read_runtime = runtime::Builder::new_multi_thread()
        .thread_name("gateway-read")
        .worker_threads((core_count / 2).clamp(1, MAX_READ_WORKER_COUNT))
        .max_blocking_threads(MAX_READER_THREAD_COUNT)
        .on_thread_start(lower_thread_priority)
        .enable_all()
        .build()?;
    Ok((runtime, read_runtime))
}

/// On the connections' runtime, the SDK would read only 128 acks in each pass over its run queue.
fn create_client_runtime() -> io::Result<Runtime> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    runtime::Builder::new_multi_thread()
        .thread_name("gateway-client")
        .worker_threads(core_count.min(MAX_CLIENT_WORKER_COUNT))
        // With a short time slice, it would preempt a busy core to send each request alone.
        .on_thread_start(restore_time_slice)
        .enable_all()
        .build()
}

/// A thread inherits the priority of the one that starts it, so the value is absolute.
pub fn lower_thread_priority() {
    restore_time_slice();
    let lowered = getpriority_process(Some(getpid()))
        .and_then(|nice| setpriority_process(None, nice + READ_NICE_INCREMENT));
    if let Err(error) = lowered {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}

fn create_state(
    backend: Arc<dyn Backend>,
    settings: &GatewaySettings,
    index_directory: &Path,
    order_history: OrderHistory,
    read_runtime: &runtime::Handle,
) -> Result<SharedState, GatewayError> {
    let demo_seed = settings.demo_key_file.as_ref().map(read_seed_file).transpose();
    let connection_runtime = runtime::Handle::current();
    let scheduler = Arc::new(Scheduler::new(connection_runtime.metrics().num_workers()));
    connection_runtime.spawn(scheduler.clone().issue_permits());
    Ok(Arc::new(GatewayState {
        chain_id: backend.get_genesis().compute_chain_id(),
        backend,
        index: Index::open(index_directory, settings.fill_retention_hours)?,
        order_history,
        feeds: Feeds::default(),
        client_gate: ClientGate::new(
            &settings.trusted_proxies,
            ConnectionLimit::new(usize::MAX, usize::MAX),
            settings.max_connections_per_address as usize,
        ),
        limits: Limits::new(
            settings.max_weight_per_second,
            &settings.relay_addresses,
            read_runtime.clone(),
            scheduler,
        ),
        connection_runtime,
        websocket_permits: Arc::new(Semaphore::new(settings.max_websocket_connections as usize)),
        demo_key: demo_seed.map_err(Arc::new)?.map(|seed| DemoKey { seed: hex::encode(seed.0) }),
        member_probes: Default::default(),
        ledger: Default::default(),
        ledger_query: Default::default(),
    }))
}

async fn remove_idle_addresses(state: SharedState) {
    loop {
        tokio::time::sleep(ADDRESS_CLEANUP_INTERVAL).await;
        state.limits.remove_idle_addresses();
    }
}
