//! Shows every validator the transactions that near leaders omit, so that a quorum can refuse their
//! blocks.
//!
//! The validator that forwards an overdue transaction reports it to its row and column. Each member of
//! the column relays it to its own row, once its pool has admitted it.

use std::collections::BTreeMap;

use bexley_types::{Digest, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, Transaction};
use rand::Rng;

use crate::{
    PeerMessage,
    budget::Budget,
    chain::Application,
    context::Context,
    settlement::{
        MAX_OVERDUE_TRANSACTION_COUNT, SettlementApplication, SettlementChain, WaitingTransaction,
    },
};

const SCAN_INTERVAL_US: u64 = 125 * MILLISECOND_US;
const REPORT_INTERVAL_US: u64 = SECOND_US / 2;
/// A report may have avoided the leader. So in each scan, about this many validators send it the
/// overdue transactions of others.
const LEADER_INFORMANT_COUNT: f64 = 4.0;

pub(super) struct OmissionReporter {
    is_scanning: bool,
    next_scan_at: MonotonicTime,
    next_report_at: MonotonicTime,
    /// The transactions to relay, and until when.
    unrelayed: BTreeMap<Digest, MonotonicTime>,
    relayed_reports: Budget<NodeKey>,
}

impl OmissionReporter {
    pub fn new() -> Self {
        Self {
            is_scanning: false,
            next_scan_at: MonotonicTime(0),
            next_report_at: MonotonicTime(0),
            unrelayed: BTreeMap::new(),
            relayed_reports: Budget::new(SECOND_US / REPORT_INTERVAL_US),
        }
    }

    /// Notes the `transactions` of a report, for the row, if `sender` is in this node's column.
    pub fn handle_report(
        &mut self,
        context: &Context<'_>,
        chain: &SettlementChain,
        sender: NodeKey,
        transactions: &[Transaction],
    ) {
        let [row, _] = chain.list_row_and_column();
        if !row.contains(&sender)
            && chain.get_sync_peers().contains(&sender)
            && self.relayed_reports.has_allowance(context.now, &sender)
        {
            self.relayed_reports.charge_sender(context.now, sender, 1);
            self.unrelayed.retain(|_, expires_at| *expires_at > context.now);
            let digests = transactions.iter().map(Transaction::compute_digest);
            let expires_at = context.now.add_us(REPORT_INTERVAL_US);
            let entries = digests.take(MAX_OVERDUE_TRANSACTION_COUNT).map(|it| (it, expires_at));
            self.unrelayed.extend(entries);
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        if !self.is_scanning
            && ledger.get_view().has_transactions
            && context.take_interval(&mut self.next_scan_at, SCAN_INTERVAL_US)
        {
            self.is_scanning = true;
            let now = context.now;
            ledger.get_executor().submit_task(context, move |it| it.scan_transactions(now));
        }
    }

    pub fn finish_scan(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        waiting: &[WaitingTransaction],
    ) {
        self.is_scanning = false;
        let Some(committee) = chain.get_voting_committee() else { return };
        let relayed = waiting.iter().filter(|it| self.unrelayed.remove(&it.digest).is_some());
        let relayed: Vec<_> = relayed.map(|it| it.transaction.clone()).collect();
        let [own, others] = [true, false].map(|is_forwarded| {
            let overdue =
                waiting.iter().filter(|it| it.is_overdue && it.is_forwarded == is_forwarded);
            Vec::from_iter(
                overdue.take(MAX_OVERDUE_TRANSACTION_COUNT).map(|it| it.transaction.clone()),
            )
        });
        if !relayed.is_empty() {
            let [row, _] = chain.list_row_and_column();
            context.send_message(row, &PeerMessage::Transactions(relayed));
        }
        if !own.is_empty() && context.now >= self.next_report_at {
            self.next_report_at = context.now.add_us(REPORT_INTERVAL_US);
            context.increment_counter("overdue_transaction_reports_total", 1);
            let neighbors = chain.list_row_and_column().concat();
            context.send_message(neighbors, &PeerMessage::OverdueTransactions(own));
        }
        let probability = LEADER_INFORMANT_COUNT / committee.get_members().len() as f64;
        if !others.is_empty() && context.environment.rng.random_bool(probability.min(1.0)) {
            let leader = chain.find_route_to_leader(context);
            context.send_message(leader, &PeerMessage::Transactions(others));
        }
    }
}
