//! The state that a node's threads share.

use std::sync::Arc;

use bexley_types::{
    GenesisHeader, Store,
    client_protocol::{CallError, Query, Response},
};
use tokio::sync::oneshot;

use crate::{
    NodeConfig,
    clients::{Destination, LOCAL_CONNECTION_ID, QueryRouter, ReadLimits},
    driver::Inbox,
    feeds::Feeds,
    history::ArchiveHistory,
    metrics::NodeMetrics,
    status::SharedStatus,
};

pub(crate) struct NodeContext {
    pub config: NodeConfig,
    pub genesis: Arc<GenesisHeader>,
    pub store: Arc<dyn Store>,
    pub history: Option<ArchiveHistory>,
    pub inbox: Inbox,
    pub router: QueryRouter,
    pub read_limits: Arc<ReadLimits>,
    pub feeds: Feeds,
    pub status: SharedStatus,
    pub metrics: NodeMetrics,
}

impl NodeContext {
    pub async fn query_replica(&self, query: Query) -> Response {
        let (sender, receiver) = oneshot::channel();
        let queries = vec![(query, Destination::Local(sender))];
        self.router.submit_queries(self, LOCAL_CONNECTION_ID, queries);
        receiver.await.unwrap_or_else(|_| {
            Response::Error(CallError::Unavailable { reason: "the node stopped".into() })
        })
    }

    /// A stale node with a peer may be on a halted chain, whose last state is the current one.
    pub fn is_cut_off(&self) -> bool {
        self.metrics.peer_connections.get() == 0 && self.status.get_staleness().is_any_stale()
    }
}
