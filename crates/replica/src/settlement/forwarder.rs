//! Decides when the waiting transactions go to the leader: new ones at once, and all of them to a
//! new leader, and each one again once it has waited for a second.

use bexley_types::{MAX_TRANSACTIONS_PER_BLOCK, MonotonicTime, NodeKey, SECOND_US, Transaction};

use super::machine::LedgerMachine;
use crate::{PeerMessage, context::Context, executor::Executor};

const REPEAT_DELAY_US: u64 = SECOND_US;
const SCAN_INTERVAL_US: u64 = SECOND_US / 4;

#[derive(Default)]
pub(super) struct Forwarder {
    forwarded_to: Option<NodeKey>,
    next_scan_at: MonotonicTime,
    is_listing: bool,
    /// Whether a queued task adds transactions, which the executor's view lacks.
    pub expects_transactions: bool,
}

impl Forwarder {
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        executor: &Executor<LedgerMachine>,
        leader: Option<NodeKey>,
    ) {
        let (view, now) = (executor.get_view(), context.now);
        if self.is_listing || !(view.has_transactions || self.expects_transactions) {
            return;
        }
        let is_scan_due = context.take_interval(&mut self.next_scan_at, SCAN_INTERVAL_US);
        let min_age_us = match std::mem::replace(&mut self.forwarded_to, leader) == leader {
            true => is_scan_due.then_some(REPEAT_DELAY_US),
            false => Some(0),
        };
        if std::mem::take(&mut self.expects_transactions)
            || min_age_us.is_some()
            || view.has_unforwarded_transaction
        {
            self.is_listing = true;
            executor.submit_task(context, move |machine| {
                machine.forward_transactions(now, leader, min_age_us)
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
