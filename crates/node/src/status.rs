//! The replica's latest status, for the other threads.

use std::time::{Duration, Instant};

use bexley_types::{
    BlockHeader, BookGeneration, Epoch, GenesisHeader,
    client_protocol::{ChainStatus, NodeStatus},
};
use parking_lot::Mutex;

/// The replica thread reports at least once a second, unless it is blocked or has stopped.
const MAX_STATUS_AGE: Duration = Duration::from_secs(10);

pub(crate) struct SharedStatus(Mutex<(NodeStatus, Instant)>);

impl SharedStatus {
    /// Starts as a node that is syncing from the genesis block.
    pub fn new(genesis: &GenesisHeader, is_archive: bool) -> Self {
        let header = BlockHeader::from_genesis(genesis);
        let settlement = ChainStatus {
            height: header.height,
            block_digest: header.compute_digest(),
            timestamp: header.timestamp,
            view: header.view,
            is_voting: false,
            is_leader: false,
            is_archive,
        };
        let status = NodeStatus {
            is_ready: false,
            matcher_epoch: Epoch(0),
            book_generation: BookGeneration(0),
            settlement,
            order_log: None,
            log_position: None,
            accepts_requests: false,
            unresolved_receipt_count: 0,
        };
        Self(Mutex::new((status, Instant::now())))
    }

    pub fn set_status(&self, status: NodeStatus) {
        let (previous, _) =
            std::mem::replace(&mut *self.0.lock(), (status.clone(), Instant::now()));
        if (previous.is_ready, previous.matcher_epoch) != (status.is_ready, status.matcher_epoch) {
            let (height, matcher_epoch) = (status.settlement.height.0, status.matcher_epoch.0);
            tracing::info!(is_ready = status.is_ready, height, matcher_epoch, "status changed");
        }
    }

    pub fn mark_stopped(&self) {
        self.0.lock().0.is_ready = false;
    }

    /// A node whose status is stale is not ready.
    pub fn get_status(&self) -> NodeStatus {
        let (mut status, updated_at) = self.0.lock().clone();
        status.is_ready &= updated_at.elapsed() < MAX_STATUS_AGE;
        status
    }
}
