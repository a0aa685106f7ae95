//! Checks a node's files, binds its ports and starts its threads.

use std::{
    net::TcpListener,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::Duration,
};

use bexley_crypto::{NativeCrypto, SecretSeed};
use bexley_network::{ClientAcceptor, PeerLimits, PeerTransport};
use bexley_replica::ReplicaSetup;
use bexley_storage::DataDirectory;
use bexley_types::{ChainId, GenesisHeader, Store};
use tokio::runtime::{self, Runtime};

use crate::{
    ListenAddresses, NodeConfig, NodeError, NodeHandle, NodeOptions,
    clients::{QueryRouter, ReadLimits, serve_clients},
    context::NodeContext,
    driver::{Driver, Effects, Inbox},
    feeds::Feeds,
    genesis::verify_genesis_snapshot,
    history::ArchiveHistory,
    key_source::FileKeySource,
    keys::{KeyDirectory, generate_seed, read_seed_file},
    metrics::{NodeMetrics, serve_metrics},
    process::{
        bind_listener, exit_on_write_failure, list_interface_addresses, raise_descriptor_limit,
        stop_on_signals,
    },
    read_genesis,
    status::SharedStatus,
};

/// The threads that read stored blocks for subscriptions. They start on demand. At most two wait for
/// the history store.
const HISTORY_THREAD_COUNT: usize = 3;
const CLIENT_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns once the ports are bound. The replica then loads its state on its own thread, while
/// clients get `Syncing`; `NodeHandle::wait` reports a failure of that step.
pub fn start_node(mut config: NodeConfig, options: NodeOptions) -> Result<NodeHandle, NodeError> {
    config.validate()?;
    let max_client_count = raise_descriptor_limit().min(config.limits.max_client_connections);
    let genesis = Arc::new(read_genesis(&config.genesis_file)?);
    verify_genesis_snapshot(&config.genesis_snapshot_file, &genesis)?;
    let chain_id = genesis.compute_chain_id();
    let keys = KeyDirectory::new(&config.key_directory);
    let node_seed = keys.read_node_seed()?;
    keys.check_key_files()?;
    let (data_directory, vote_log) =
        DataDirectory::open(&config.data_directory, &chain_id, &config.genesis_snapshot_file)
            .inspect_err(exit_on_write_failure)?;
    let Sockets { transport, services, addresses } = Sockets::bind(&config, &node_seed, chain_id)?;
    // The system selects the port if the configured one is 0.
    (config.peer_listen_address, config.client_listen_address) = (addresses.peer, addresses.client);
    let mut setup =
        create_setup(&config, genesis, &node_seed, data_directory.get_store(), vote_log.records)?;
    let history = ArchiveHistory::attach(&config, &node_seed, &mut setup)?;
    let node_key = setup.node_signer.get_public_key();
    tracing::info!(name = config.name, role = ?config.role, %chain_id, %node_key, ?addresses, "starting");

    let runtime = create_runtime(&config)?;
    let context = create_context(config, &setup, history, &runtime, &transport);
    let effects = Effects::new(&context, runtime.handle(), transport, data_directory)?;
    let node = NodeHandle::new(Arc::clone(&context), addresses);
    {
        let _runtime_guard = runtime.enter();
        services.spawn_tasks(&context, max_client_count)?;
        if options.handles_signals {
            stop_on_signals(&node)?;
        }
    }
    let driver_context = Arc::clone(&context);
    let create_driver = || Driver::new(driver_context, effects, options.create_replica, setup);
    spawn_replica_thread(node.clone(), context, runtime, create_driver)?;
    Ok(node)
}

fn spawn_replica_thread(
    node: NodeHandle,
    context: Arc<NodeContext>,
    runtime: Runtime,
    create_driver: impl FnOnce() -> Result<Driver, NodeError> + Send + 'static,
) -> Result<(), NodeError> {
    let run_thread = move || {
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let driver = create_driver();
            node.mark_replica_created();
            driver?.run_loop()
        }));
        context.status.mark_stopped();
        context.router.close();
        runtime.shutdown_timeout(CLIENT_SHUTDOWN_TIMEOUT);
        node.set_outcome(outcome.unwrap_or(Err(NodeError::Panicked { thread_name: "replica" })));
    };
    let thread = thread::Builder::new().name("replica".into()).spawn(run_thread);
    thread.map(drop).map_err(NodeError::for_system("start the replica thread"))
}

fn create_setup(
    config: &NodeConfig,
    genesis: Arc<GenesisHeader>,
    node_seed: &SecretSeed,
    store: Arc<dyn Store>,
    vote_records: Vec<Vec<u8>>,
) -> Result<ReplicaSetup, NodeError> {
    let crypto = NativeCrypto::new_shared();
    let keys = Arc::new(FileKeySource {
        keys: KeyDirectory::new(&config.key_directory),
        data_directory: config.data_directory.clone(),
        crypto: Arc::clone(&crypto),
    });
    let node_signer = crypto.create_ed25519_signer(node_seed);
    let mut config = config.to_replica_config();
    config.interface_addresses = list_interface_addresses();
    config.apply_default_archives(&genesis, &node_signer.get_public_key());
    Ok(ReplicaSetup {
        config,
        genesis,
        node_signer,
        crypto,
        keys,
        store,
        vote_records,
        random_seed: generate_seed()?.0,
    })
}

fn create_runtime(config: &NodeConfig) -> Result<Runtime, NodeError> {
    runtime::Builder::new_multi_thread()
        .thread_name("client")
        .worker_threads(config.count_client_threads())
        .max_blocking_threads(HISTORY_THREAD_COUNT)
        .enable_all()
        .build()
        .map_err(NodeError::for_system("start the client threads"))
}

fn create_context(
    config: NodeConfig,
    setup: &ReplicaSetup,
    history: Option<ArchiveHistory>,
    runtime: &Runtime,
    transport: &PeerTransport,
) -> Arc<NodeContext> {
    let waker = transport.create_waker();
    let read_limits = Arc::new(ReadLimits::new(&config));
    let feeds = Feeds::new(runtime.handle().clone(), &setup.store, Arc::clone(&read_limits));
    if config.gateway.is_some() {
        feeds.retain_events();
    }
    Arc::new(NodeContext {
        genesis: Arc::clone(&setup.genesis),
        store: Arc::clone(&setup.store),
        history,
        inbox: Inbox::new(move || waker.wake()),
        router: QueryRouter::default(),
        feeds,
        read_limits,
        status: SharedStatus::new(&setup.genesis, &config),
        metrics: NodeMetrics::new(),
        config,
    })
}

struct Sockets {
    transport: PeerTransport,
    services: Services,
    addresses: ListenAddresses,
}

/// The listeners that the client threads serve.
struct Services {
    acceptor: ClientAcceptor,
    client_listener: TcpListener,
    metrics_listener: Option<TcpListener>,
    metrics_token: Option<SecretSeed>,
}

impl Sockets {
    fn bind(
        config: &NodeConfig,
        node_seed: &SecretSeed,
        chain_id: ChainId,
    ) -> Result<Self, NodeError> {
        let transport = PeerTransport::bind(
            config.peer_listen_address,
            node_seed,
            chain_id,
            PeerLimits::default(),
        )
        .map_err(NodeError::PeerTransport)?;
        let (client_listener, client) =
            bind_listener("client_listen_address", config.client_listen_address)?;
        let bind_metrics = |address| bind_listener("metrics_address", address);
        let (metrics_listener, metrics) =
            config.metrics_address.map(bind_metrics).transpose()?.unzip();
        let addresses = ListenAddresses { peer: transport.get_local_address(), client, metrics };
        let metrics_token = config.metrics_token_file.as_ref().map(read_seed_file).transpose()?;
        let acceptor = ClientAcceptor::new(node_seed, chain_id);
        Ok(Self {
            transport,
            services: Services { acceptor, client_listener, metrics_listener, metrics_token },
            addresses,
        })
    }
}

impl Services {
    fn spawn_tasks(
        self,
        context: &Arc<NodeContext>,
        max_client_count: usize,
    ) -> Result<(), NodeError> {
        let register_listener = |listener| {
            tokio::net::TcpListener::from_std(listener)
                .map_err(NodeError::for_system("register a listener"))
        };
        let listener = register_listener(self.client_listener)?;
        tokio::spawn(serve_clients(Arc::clone(context), listener, self.acceptor, max_client_count));
        if matches!(context.config.role, crate::NodeRole::Validator | crate::NodeRole::Matcher) {
            tokio::spawn(crate::disk_space::report_low_disk_space(Arc::clone(context)));
        }
        if let Some(listener) = self.metrics_listener {
            let listener = register_listener(listener)?;
            tokio::spawn(serve_metrics(Arc::clone(context), listener, self.metrics_token));
        }
        Ok(())
    }
}
