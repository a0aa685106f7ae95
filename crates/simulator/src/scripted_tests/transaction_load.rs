//! A backlog of transactions in five regions.

use bexley_types::{
    AccountId, Amount, AssetId, OwnerCommand, OwnerOperation, SECOND_US, client_protocol::Query,
};

use super::regions::{VALIDATOR_COUNT, run_regional_script};
use crate::{simulation::Simulation, workload::GENESIS_ACCOUNT_COUNT};

/// What 5,000 a second leave after a stall of 2 s, with those that were in flight.
const TRANSFER_COUNT: u32 = 13_000;

impl Simulation {
    /// Each sender submits one transfer, once, to one of `node_count` validators.
    fn submit_transfers(&mut self, node_count: usize) {
        for index in 0..TRANSFER_COUNT {
            let (recipient, asset, amount) = (AccountId(5), AssetId(0), Amount(1));
            let operation = OwnerOperation::Transfer { recipient, asset, amount };
            let command = OwnerCommand::new(AccountId(GENESIS_ACCOUNT_COUNT + index), 0, operation);
            let query = Query::SubmitTransaction(Box::new(self.genesis.sign_command(command)));
            self.send_query_to(index as usize % node_count, query);
        }
    }

    fn are_transfers_final(&mut self) -> bool {
        let senders = &self.checkers.balances.accounts[GENESIS_ACCOUNT_COUNT as usize..];
        senders.iter().all(|it| it.next_nonce == 1)
    }
}

/// Expected to fail: a leader holds 8,192. See `journal/transaction-headroom.md`.
#[test]
#[should_panic(expected = "dropped_count == 0")]
fn a_leader_drops_no_transfer_of_a_stall_and_drains_them_within_its_length() {
    run_regional_script(
        |it| it.account_count += TRANSFER_COUNT,
        |simulation| {
            // Without an observer, the recorder does not look for proposals that refer to bundles.
            simulation.latency.as_mut().unwrap().restart_measurement(0..0, usize::MAX);
            let start_us = simulation.get_now_us();
            simulation.submit_transfers(VALIDATOR_COUNT / 2);
            simulation.wait_until(Simulation::are_transfers_final);
            let duration_us = simulation.get_now_us() - start_us;
            let dropped_count =
                simulation.coverage.get_count("forwarded_transactions_dropped_total");
            println!("duration_us {duration_us}, dropped_count {dropped_count}");
            assert!(dropped_count == 0 && duration_us < 2 * SECOND_US);
        },
    );
}
