//! 5,000 transactions a second in five regions, whose finality is as slow as that of busy machines.

use bexley_types::{
    AccountId, Amount, AssetId, MILLISECOND_US, OwnerCommand, OwnerOperation, SECOND_US,
    client_protocol::Query,
};

use super::regions::{VALIDATOR_COUNT, run_regional_script};
use crate::{faults::Condition, simulation::Simulation, workload::GENESIS_ACCOUNT_COUNT};

/// Each stays within its allowance.
const SENDER_COUNT: u64 = 5_000;
const TRANSACTIONS_PER_SECOND: u64 = 5_000;
const GROUP_INTERVAL_US: u64 = 10 * MILLISECOND_US;

impl Simulation {
    fn count_final_transfers(&self) -> u64 {
        let senders = self.checkers.balances.accounts.iter().skip(GENESIS_ACCOUNT_COUNT as usize);
        senders.map(|it| it.next_nonce).sum()
    }

    /// Submits each transfer once. Returns the most that were not final at one time.
    fn send_transfers(&mut self, sent_count: &mut u64, duration_us: u64) -> u64 {
        let mut max_pending_count = 0;
        for _ in 0..duration_us / GROUP_INTERVAL_US {
            for _ in 0..TRANSACTIONS_PER_SECOND * GROUP_INTERVAL_US / SECOND_US {
                let (index, nonce) = (*sent_count % SENDER_COUNT, *sent_count / SENDER_COUNT);
                let sender = AccountId(GENESIS_ACCOUNT_COUNT + index as u32);
                let (recipient, asset, amount) = (AccountId(5), AssetId(0), Amount(1));
                let operation = OwnerOperation::Transfer { recipient, asset, amount };
                let transfer =
                    self.genesis.sign_command(OwnerCommand::new(sender, nonce, operation));
                let node = index as usize % (VALIDATOR_COUNT / 2);
                self.send_query_to(node, Query::SubmitTransaction(Box::new(transfer)));
                *sent_count += 1;
            }
            self.advance_time(GROUP_INTERVAL_US);
            max_pending_count = max_pending_count.max(*sent_count - self.count_final_transfers());
        }
        println!("at most {max_pending_count} transfers were pending");
        max_pending_count
    }
}

#[test]
fn the_transfers_of_a_stall_drain_and_none_is_dropped() {
    run_regional_script(
        |it| it.account_count += SENDER_COUNT as u32,
        |simulation| {
            let sent_count = &mut 0;
            let severity =
                std::env::var("SEV").map_or(120, |it| it.parse().unwrap()) * MILLISECOND_US;
            simulation.conditions.delay_us = Condition { severity, until_us: u64::MAX };
            simulation.advance_time(40 * SECOND_US);
            for _ in 0..4 {
                simulation.send_transfers(sent_count, SECOND_US);
            }
            let paused = Vec::from_iter(VALIDATOR_COUNT / 2..VALIDATOR_COUNT);
            simulation.pause_nodes(&paused, simulation.get_now_us() + 2 * SECOND_US);
            for _ in 0..10 {
                simulation.send_transfers(sent_count, SECOND_US);
            }
            simulation.wait_until(|it| it.count_final_transfers() == *sent_count);
            for name in [
                "forwarded_transactions_dropped_total",
                "proposal_pulls_total",
                "settlement_views_skipped_total",
                "transaction_bundles_total",
                "overdue_transaction_reports_total",
            ] {
                println!("{name} {}", simulation.coverage.get_count(name));
            }
            simulation.conditions.delay_us = Condition::default();
        },
    );
}
