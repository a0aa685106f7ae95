//! The state that a node's threads share.

use std::sync::Arc;

use bexley_types::{GenesisHeader, Store};

use crate::{
    NodeConfig, clients::QueryRouter, driver::Inbox, feeds::Feeds, metrics::NodeMetrics,
    status::SharedStatus,
};

pub(crate) struct NodeContext {
    pub config: NodeConfig,
    pub genesis: Arc<GenesisHeader>,
    pub store: Arc<dyn Store>,
    pub inbox: Inbox,
    pub router: QueryRouter,
    pub feeds: Feeds,
    pub status: SharedStatus,
    pub metrics: NodeMetrics,
}

impl NodeContext {
    /// A stale node with a peer may be on a halted chain, whose last state is the current one.
    pub fn is_cut_off(&self) -> bool {
        self.metrics.peer_connections.get() == 0 && self.status.get_staleness().is_any_stale()
    }
}
