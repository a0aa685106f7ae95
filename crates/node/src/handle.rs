//! Access to a running node from within its process.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
};

use bexley_replica::{Event, Readiness};
use bexley_types::{
    GenesisHeader, Store,
    client_protocol::{NodeStatus, Query, Response},
};
use tokio::sync::broadcast;

use crate::{NodeError, Staleness, context::NodeContext};

/// The bound addresses, which differ from the configured ones if those have port 0.
#[derive(Clone, Copy, Debug)]
pub struct ListenAddresses {
    pub peer: SocketAddr,
    pub client: SocketAddr,
    pub metrics: Option<SocketAddr>,
}

/// Dropping a handle does not stop the node.
#[derive(Clone)]
pub struct NodeHandle {
    context: Arc<NodeContext>,
    addresses: ListenAddresses,
    lifecycle: Arc<Lifecycle>,
}

#[derive(Default)]
struct Lifecycle {
    /// Set once `create_replica` has returned.
    has_replica: OnceLock<()>,
    outcome: OnceLock<Result<(), Arc<NodeError>>>,
}

impl NodeHandle {
    pub(crate) fn new(context: Arc<NodeContext>, addresses: ListenAddresses) -> Self {
        Self { context, addresses, lifecycle: Arc::default() }
    }

    /// Blocks until the node stops. It returns `Ok` after `stop`, SIGTERM or SIGINT.
    pub fn wait(&self) -> Result<(), Arc<NodeError>> {
        self.lifecycle.outcome.wait().clone()
    }

    /// Blocks until the replica has loaded its state and replayed its blocks, or has failed to.
    pub fn wait_for_replica(&self) {
        self.lifecycle.has_replica.wait();
    }

    /// Asks the node to sync its logs and release its ports and its data directory. A replay
    /// cannot be interrupted and has nothing to sync, so during one `wait` returns at once.
    pub fn stop(&self) {
        self.context.inbox.request_stop(Ok(()));
        if self.lifecycle.has_replica.get().is_none() {
            self.set_outcome(Ok(()));
        }
    }

    /// Answers under the node-wide limit, without the pacing of client reads. It runs on any executor.
    pub async fn query(&self, query: Query) -> Response {
        self.context.query_replica(query).await
    }

    /// Receives the events after this call, or for a gateway's first call those since the start. A
    /// receiver that lags loses the oldest ones, and can read their blocks from the store.
    pub fn subscribe_events(&self) -> broadcast::Receiver<Event> {
        self.context.feeds.subscribe_events()
    }

    pub fn get_store(&self) -> Arc<dyn Store> {
        Arc::clone(&self.context.store)
    }

    pub fn get_genesis(&self) -> Arc<GenesisHeader> {
        Arc::clone(&self.context.genesis)
    }

    /// Returns the status after the replica thread's latest pass, without waiting for that thread.
    pub fn get_status(&self) -> NodeStatus {
        self.context.status.get_status()
    }

    pub fn get_readiness(&self) -> Readiness {
        self.context.status.get_readiness()
    }

    pub fn get_staleness(&self) -> Staleness {
        self.context.status.get_staleness()
    }

    /// `/health` and the metrics report `causes`, and the node is ready only if there is none.
    pub fn set_unready_causes(&self, causes: Vec<&'static str>) {
        self.context.status.set_unready_causes(causes);
    }

    pub fn get_addresses(&self) -> ListenAddresses {
        self.addresses
    }

    pub(crate) fn mark_replica_created(&self) {
        self.lifecycle.has_replica.get_or_init(|| ());
    }

    pub(crate) fn set_outcome(&self, outcome: Result<(), NodeError>) {
        self.lifecycle.outcome.get_or_init(|| {
            match &outcome {
                Ok(()) => tracing::info!("the node stopped"),
                Err(error) => tracing::error!(%error, "the node failed"),
            }
            outcome.map_err(Arc::new)
        });
    }
}
