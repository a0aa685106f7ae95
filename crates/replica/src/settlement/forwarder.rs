//! Decides when the waiting transactions go to the leader: new ones at once, and all of them to a
//! new leader and periodically.

use bexley_types::{MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey, SECOND_US, Transaction};

use super::machine::LedgerMachine;
use crate::{PeerMessage, context::Context, executor::Executor};

const FORWARDING_INTERVAL_US: u64 = SECOND_US;

#[derive(Default)]
pub(super) struct Forwarder {
    forwarded_to: Option<NodeKey>,
    next_forwarding_at: MonotonicTime,
    is_listing: bool,
}

impl Forwarder {
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        executor: &Executor<LedgerMachine>,
        leader: Option<NodeKey>,
    ) {
        let (view, now) = (executor.get_view(), context.now);
        if self.is_listing || !view.has_transactions {
            return;
        }
        let sends_all = context.take_interval(&mut self.next_forwarding_at, FORWARDING_INTERVAL_US)
            || std::mem::replace(&mut self.forwarded_to, leader) != leader;
        if sends_all || view.has_unforwarded_transaction {
            self.is_listing = true;
            executor.submit_task(context, move |machine| {
                machine.forward_transactions(now, leader, sends_all)
            });
        }
    }

    pub fn send_transactions(
        &mut self,
        context: &mut Context<'_>,
        leader: Option<NodeKey>,
        transactions: &[Transaction],
    ) {
        self.is_listing = false;
        for group in transactions.chunks(MAX_TRANSACTIONS_PER_BLOCK) {
            context.send_message(leader, &PeerMessage::Transactions(group.to_vec()));
        }
    }
}
