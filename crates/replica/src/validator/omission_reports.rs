//! Shows every validator the transactions that near leaders omit, so that a quorum can refuse their
//! blocks.
//!
//! The validator that forwards an overdue transaction reports it to its row and column. Each member of
//! the column checks it, and relays it to its own row.

use bexley_types::{
    MAX_TRANSACTIONS_PER_BLOCK, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, Transaction,
};
use rand::Rng;

use crate::{
    PeerMessage,
    budget::Budget,
    chain::Application,
    context::Context,
    settlement::{ReportSource, SettlementApplication, SettlementChain, limit_report},
};

const SCAN_INTERVAL_US: u64 = 125 * MILLISECOND_US;
const REPORT_INTERVAL_US: u64 = SECOND_US / 2;
/// While blocks are full, every validator may have a backlog. It then reports one transaction this often.
const BACKLOG_REPORT_INTERVAL_US: u64 = 4 * SECOND_US;
/// Twice the rate of an origin's own reports, because it may also inform the leader of others'.
const REPORTS_PER_SECOND: u64 = 2 * SECOND_US / REPORT_INTERVAL_US;
/// A report may have avoided the leader. So about this many validators repeat it toward the leader.
const LEADER_INFORMANT_COUNT: f64 = 16.0;

pub(super) struct OmissionReporter {
    is_scanning: bool,
    next_scan_at: MonotonicTime,
    next_report_at: MonotonicTime,
    reports: Budget<ReportSource>,
}

impl OmissionReporter {
    pub fn new() -> Self {
        Self {
            is_scanning: false,
            next_scan_at: MonotonicTime(0),
            next_report_at: MonotonicTime(0),
            reports: Budget::new(REPORTS_PER_SECOND),
        }
    }

    /// Passes a report that came along the grid to the executor, which checks it.
    pub fn handle_report(
        &mut self,
        context: &mut Context<'_>,
        (chain, ledger): (&SettlementChain, &SettlementApplication),
        source: ReportSource,
        transactions: Vec<Transaction>,
    ) {
        let ReportSource { sender, origin } = source;
        if chain.is_wide_area()
            && chain.are_neighbors(&context.environment.node_key, &sender)
            && (origin == sender || chain.are_neighbors(&sender, &origin))
            && self.reports.has_allowance(context.now, &source)
        {
            self.reports.charge_sender(context.now, source, 1);
            let (now, transactions) = (context.now, limit_report(transactions));
            ledger
                .get_executor()
                .submit_task(context, move |it| it.add_report(now, source, transactions));
        }
    }

    /// `transactions` are the valid ones of a report.
    pub fn relay_report(
        context: &mut Context<'_>,
        chain: &SettlementChain,
        ReportSource { sender, origin }: ReportSource,
        transactions: Vec<Transaction>,
    ) {
        let Some(committee) = chain.get_voting_committee().filter(|_| !transactions.is_empty())
        else {
            return;
        };
        let ([row, _], own_key) = (chain.list_row_and_column(), context.environment.node_key);
        let probability = (LEADER_INFORMANT_COUNT / committee.get_members().len() as f64).min(1.0);
        if origin == sender && !row.contains(&sender) {
            send_report(context, row, origin, transactions);
        } else if !chain.is_leader() && context.environment.rng.random_bool(probability) {
            send_report(context, chain.find_neighbor_toward_leader(), own_key, transactions);
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        if !self.is_scanning
            && ledger.get_view().has_transactions
            && context.take_interval(&mut self.next_scan_at, SCAN_INTERVAL_US)
        {
            self.is_scanning = true;
            let now = context.now;
            ledger.get_executor().submit_task(context, move |it| it.list_overdue_transactions(now));
        }
    }

    pub fn finish_scan(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        overdue: Vec<Transaction>,
    ) {
        self.is_scanning = false;
        let (mut overdue, mut interval_us) = (limit_report(overdue), REPORT_INTERVAL_US);
        if overdue.is_empty() || context.now < self.next_report_at {
            return;
        }
        if chain.get_committed().get_transactions().len() == MAX_TRANSACTIONS_PER_BLOCK {
            overdue.truncate(1);
            interval_us = BACKLOG_REPORT_INTERVAL_US;
        }
        self.next_report_at = context.now.add_us(interval_us);
        context.increment_counter("overdue_transaction_reports_total", 1);
        let own_key = context.environment.node_key;
        send_report(context, chain.list_row_and_column().concat(), own_key, overdue);
    }
}

fn send_report(
    context: &mut Context<'_>,
    recipients: impl IntoIterator<Item = NodeKey>,
    origin: NodeKey,
    transactions: Vec<Transaction>,
) {
    context.send_message(recipients, &PeerMessage::OverdueTransactions { origin, transactions });
}
