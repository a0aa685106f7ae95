//! Decides when the waiting transactions go to the leader: new ones at once, and all of them to a
//! new leader, and each one again once it has waited for a second.

use bexley_types::{MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey, SECOND_US, Transaction};

use super::{machine::LedgerMachine, transaction_pool::ForwardingScope};
use crate::{PeerMessage, context::Context, executor::Executor};

const SCAN_INTERVAL_US: u64 = SECOND_US / 4;

#[derive(Default)]
pub(super) struct Forwarder {
    /// The current route to the leader, and the previous one.
    routes: [Option<NodeKey>; 2],
    /// The widest scope that has become due since the last listing.
    due_scope: ForwardingScope,
    next_scan_at: MonotonicTime,
    is_listing: bool,
    /// Whether a queued task adds transactions, which the executor's view lacks.
    pub expects_transactions: bool,
}

impl Forwarder {
    /// Returns whether `node_key` is the current route or the previous one.
    pub fn is_recent_route(&self, node_key: NodeKey) -> bool {
        self.routes.contains(&Some(node_key))
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        executor: &Executor<LedgerMachine>,
        leader: Option<NodeKey>,
    ) {
        let (view, now) = (executor.get_view(), context.now);
        if self.routes[0] != leader {
            self.routes = [leader, self.routes[0]];
            let has_led = self.routes[1] == Some(context.environment.node_key);
            let scope = if has_led { ForwardingScope::All } else { ForwardingScope::Repeated };
            self.due_scope = self.due_scope.max(scope);
        }
        if self.is_listing {
            return;
        }
        let mut scope = std::mem::take(&mut self.due_scope);
        let expects_transactions = std::mem::take(&mut self.expects_transactions);
        if !view.has_transactions && !expects_transactions {
            return;
        } else if context.take_interval(&mut self.next_scan_at, SCAN_INTERVAL_US) {
            scope = scope.max(ForwardingScope::Overdue);
        }
        if scope > ForwardingScope::New || expects_transactions || view.has_unforwarded_transaction
        {
            self.is_listing = true;
            executor.submit_ordered_task(context, move |it| it.forward_transactions(now, scope));
        }
    }

    pub fn send_transactions(&mut self, context: &mut Context<'_>, transactions: &[Transaction]) {
        self.is_listing = false;
        for group in transactions.chunks(MAX_TRANSACTIONS_PER_BLOCK) {
            context.send_message(self.routes[0], &PeerMessage::Transactions(group.to_vec()));
        }
    }
}
