//! Shows every validator the transactions that near leaders omit, so that a quorum can refuse their
//! blocks.
//!
//! The validator that forwards an overdue transaction reports it to its row and column. Each member of
//! the column checks it, and relays it to its own row. A leader also receives it along its own column.

use bexley_types::{
    MAX_TRANSACTIONS_PER_BLOCK, MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US, Transaction,
};
use rand::Rng;

use crate::{
    PeerMessage,
    budget::Budget,
    chain::Application,
    context::Context,
    executor::Command,
    settlement::{
        CheckedReport, LedgerCommand, ReportSource, SettlementApplication, SettlementChain,
        limit_report,
    },
};

const SCAN_INTERVAL_US: u64 = 125 * MILLISECOND_US;
const REPORT_INTERVAL_US: u64 = SECOND_US / 2;
/// While blocks are full, every validator may have a backlog. It then reports one transaction this often.
const BACKLOG_REPORT_INTERVAL_US: u64 = 4 * SECOND_US;
/// Twice the rate of an origin's own reports, because it may repeat as many others toward the leader.
const REPORTS_PER_SECOND: u64 = 2 * SECOND_US / REPORT_INTERVAL_US;
/// A report may have avoided the leader. So about this many validators repeat it toward the leader.
const LEADER_INFORMANT_COUNT: f64 = 16.0;

/// For each neighbor: 2.5% of a core, and the reports of 32 origins in a relay's column.
const SIGNATURES_PER_SECOND: u64 = 512;
/// A seal's check takes a pairing.
const SIGNATURES_PER_SEAL: usize = 32;
/// An honest neighbor relays no invalid signature, so one costs it two seconds of its budget.
const SIGNATURES_PER_FAILURE: usize = 2 * SIGNATURES_PER_SECOND as usize;

/// Limits the checks that reports cause. An origin cannot use up the budget of its honest relay.
struct ReportBudgets {
    reports: Budget<ReportSource>,
    signatures: Budget<NodeKey>,
}

impl ReportBudgets {
    fn new() -> Self {
        Self {
            reports: Budget::new(REPORTS_PER_SECOND),
            signatures: Budget::new(SIGNATURES_PER_SECOND),
        }
    }

    fn admit_report(
        &mut self,
        now: MonotonicTime,
        source: ReportSource,
        transactions: &[Transaction],
    ) -> bool {
        let is_admitted = self.signatures.has_allowance(now, &source.sender)
            && self.reports.has_allowance(now, &source);
        if is_admitted {
            let count_signatures = |transaction: &Transaction| match transaction {
                Transaction::Seal { .. } => SIGNATURES_PER_SEAL,
                Transaction::Governance { approvals, .. } => approvals.len(),
                _ => 1,
            };
            self.reports.charge_sender(now, source, 1);
            self.signatures.charge_sender(
                now,
                source.sender,
                transactions.iter().map(count_signatures).sum(),
            );
        }
        is_admitted
    }

    fn record_failure(&mut self, now: MonotonicTime, sender: NodeKey) {
        self.signatures.charge_sender(now, sender, SIGNATURES_PER_FAILURE);
    }
}

pub(super) struct OmissionReporter {
    is_scanning: bool,
    next_scan_at: MonotonicTime,
    next_report_at: MonotonicTime,
    /// More frequent repeats would make the neighbor in the leader's row drop this node's own reports.
    next_repeat_at: MonotonicTime,
    budgets: ReportBudgets,
}

impl OmissionReporter {
    pub fn new() -> Self {
        Self {
            is_scanning: false,
            next_scan_at: MonotonicTime(0),
            next_report_at: MonotonicTime(0),
            next_repeat_at: MonotonicTime(0),
            budgets: ReportBudgets::new(),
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
        let (ReportSource { sender, origin }, now) = (source, context.now);
        let transactions = limit_report(transactions);
        if chain.is_wide_area()
            && chain.are_neighbors(&context.environment.node_key, &sender)
            && (origin == sender || chain.are_neighbors(&sender, &origin))
            && !transactions.is_empty()
            && self.budgets.admit_report(now, source, &transactions)
        {
            let command = LedgerCommand::AddReport(now, source, transactions);
            // A deferred command can wait for seconds on a busy node, while other rows have the report.
            if origin == sender && is_relay_to_leader(chain, &sender) {
                ledger.get_executor().submit_commands(context, [Command::Run(command)]);
            } else {
                ledger.get_executor().submit_deferred_command(context, command);
            }
        }
    }

    pub fn relay_report(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        CheckedReport { source, transactions, has_invalid_signature }: CheckedReport,
    ) {
        let ReportSource { sender, origin } = source;
        if has_invalid_signature {
            self.budgets.record_failure(context.now, sender);
        }
        let Some(committee) = chain.get_voting_committee().filter(|_| !transactions.is_empty())
        else {
            return;
        };
        let ([row, column], own_key) = (chain.list_row_and_column(), context.environment.node_key);
        let column_leaders = list_leaders_among(chain, &column);
        let probability = (LEADER_INFORMANT_COUNT / committee.get_members().len() as f64).min(1.0);
        if origin == sender && !row.contains(&sender) {
            send_report(context, row, origin, transactions);
        } else if origin == sender && !column_leaders.is_empty() {
            send_report(context, column_leaders, origin, transactions);
        } else if !chain.is_leader()
            && context.now >= self.next_repeat_at
            && context.environment.rng.random_bool(probability)
        {
            self.next_repeat_at = context.now.add_us(REPORT_INTERVAL_US);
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

/// Returns whether this node relays the reports of `origin` to the leader or its successor.
fn is_relay_to_leader(chain: &SettlementChain, origin: &NodeKey) -> bool {
    let [row, column] = chain.list_row_and_column();
    !list_leaders_among(chain, if row.contains(origin) { &column } else { &row }).is_empty()
}

/// Returns the leader and its successor, as far as they are in `members`.
fn list_leaders_among(chain: &SettlementChain, members: &[NodeKey]) -> Vec<NodeKey> {
    let leaders = [chain.get_leader(), chain.find_successor()];
    members.iter().copied().filter(|member| leaders.contains(&Some(*member))).collect()
}

fn send_report(
    context: &mut Context<'_>,
    recipients: impl IntoIterator<Item = NodeKey>,
    origin: NodeKey,
    transactions: Vec<Transaction>,
) {
    context.send_message(recipients, &PeerMessage::OverdueTransactions { origin, transactions });
}

#[cfg(test)]
mod tests {
    use bexley_types::{AccountId, Ed25519PublicKey, LedgerTime, OwnerCommand, OwnerOperation};

    use super::*;
    use crate::tests::Fixture;

    #[test]
    fn neither_invented_origins_nor_one_origin_exceed_a_neighbors_budget() {
        let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
        let report =
            vec![
                Fixture::new().genesis.sign_command(OwnerCommand::new(AccountId(1), 0, operation));
                8
            ];
        let (mut budgets, now) = (ReportBudgets::new(), MonotonicTime(0));
        let count_admitted = |budgets: &mut ReportBudgets, sender, origins: std::ops::Range<u8>| {
            let sender = Ed25519PublicKey([sender; 32]);
            let origins = origins.cycle().take(1_000).map(|origin| Ed25519PublicKey([origin; 32]));
            origins
                .filter(|origin| {
                    budgets.admit_report(now, ReportSource { sender, origin: *origin }, &report)
                })
                .count()
        };
        assert_eq!(count_admitted(&mut budgets, 1, 0..60), 65);
        assert_eq!(count_admitted(&mut budgets, 2, 0..1), 5);
        assert_eq!(count_admitted(&mut budgets, 2, 1..2), 5);
        budgets.record_failure(now, Ed25519PublicKey([2; 32]));
        assert_eq!(count_admitted(&mut budgets, 2, 2..3), 0);
    }
}
