//! Leaders from the matchers' region: their omissions, and changes of the regions.

use std::collections::VecDeque;

use bexley_consensus::find_lookahead;
use bexley_replica::PeerMessage;
use bexley_types::{
    AccountId, Amount, AssetId, Deposit, GovernanceOperation, MILLISECOND_US, MemberIndex,
    MemberRegion, OwnerCommand, RulesVersion, SECOND_US, Tier, ValidatorChange,
    client_protocol::Query,
};

use super::{STEP_US, run_configured_script};
use crate::{
    cluster::NodeId,
    faults::Condition,
    regions::{Region, assign_regions},
    scenario::Scenario,
    simulation::Simulation,
};

/// Seven are near, which is within the fault limit of eight.
const VALIDATOR_COUNT: usize = 25;
const MAX_DELAY_US: u64 = 3_500 * MILLISECOND_US;

fn use_five_regions(scenario: &mut Scenario) {
    scenario.validator_regions = assign_regions(VALIDATOR_COUNT, 0);
    scenario.first_rules_version = RulesVersion::NEWEST;
    scenario.parameters.receipt_ttl_us = 600 * SECOND_US;
    scenario.parameters.max_unresolved_receipts = 1_000_000;
    scenario.latency_us = 300;
}

/// Runs `script` once near leaders lead, and never receive a message for which `is_omitted` holds.
fn run_colluding_script(is_omitted: fn(&PeerMessage) -> bool, script: impl Fn(&mut Simulation)) {
    run_configured_script((VALIDATOR_COUNT as u64, 4), false, use_five_regions, |simulation| {
        simulation.wait_for_near_leader();
        simulation.conditions.near_validator_filter = Some(is_omitted);
        script(simulation);
        simulation.conditions.near_validator_filter = None;
    });
}

impl Simulation {
    /// Returns whether the last three final blocks are from `region`.
    fn has_leader_in(&self, region: Region) -> bool {
        let headers = self.checkers.chains.iter_headers(Tier::Settlement).rev().take(3);
        let is_in_region = |proposer| {
            let key = self.checkers.get_validators().get_node_key(proposer);
            self.nodes[self.nodes_by_key[&key][0]].region == region
        };
        headers.filter(|header| header.height.0 > 0 && is_in_region(header.proposer)).count() == 3
    }

    fn wait_for_near_leader(&mut self) {
        self.wait_until(|it| it.has_leader_in(Region::default()));
    }

    /// Submits it to a distant validator, and waits until it is final.
    fn measure_withdrawal_us(&mut self, account: AccountId) -> u64 {
        let get_nonce =
            |it: &Simulation| it.checkers.balances.accounts[account.0 as usize].next_nonce;
        let (nonce, operation) =
            (get_nonce(self), self.generate_withdrawal(AssetId(0), Amount(1_000)));
        let transaction = self.genesis.sign_command(OwnerCommand::new(account, nonce, operation));
        let node = self.wait_for_distant_validator();
        self.send_query_to(node, Query::SubmitTransaction(Box::new(transaction)));
        let delay_us = self.measure_wait_us(|it| get_nonce(it) > nonce);
        println!("the withdrawal is final after {delay_us} us");
        delay_us
    }

    /// Submits enough deposits for three bundles to a distant validator, and waits until they are final.
    fn finalize_deposits(&mut self) {
        let (asset, node) = (AssetId(0), self.wait_for_distant_validator());
        let get_sequence = |it: &Simulation| it.checkers.balances.next_deposit_sequences[0];
        let sequences = get_sequence(self)..get_sequence(self) + 400;
        let owner_key = self.genesis.create_owner(AccountId(5)).get_public_key();
        for deposit_sequence in sequences.clone() {
            let deposit = Deposit { asset, deposit_sequence, owner_key, amount: Amount(1) };
            let transaction = Box::new(self.genesis.sign_deposit(deposit));
            self.send_query_to(node, Query::SubmitTransaction(transaction));
        }
        self.wait_until(|it| get_sequence(it) >= sequences.end);
        // The validator's pool has no room for as many again until it has committed them.
        self.advance_time(SECOND_US / 2);
    }

    fn wait_for_distant_validator(&mut self) -> NodeId {
        let node = self.list_nodes(|node| node.region != Region::default())[0];
        self.wait_until(|it| it.get_process(node).replica.get_status().is_ready);
        node
    }

    /// Returns the regions of the voter and the leader of each block that was refused for an omission.
    fn list_refusal_regions(&self) -> Vec<[Region; 2]> {
        let refusals = self.logs.warnings.iter().filter(|(_, line)| {
            line.contains("the leader omits") || line.contains("a near leader's timestamp lags")
        });
        let find_regions = |(voter, line): &(usize, String)| {
            let proposer = line.split(' ').find_map(|field| field.strip_prefix("proposer="));
            let proposer = MemberIndex(proposer.unwrap().parse().unwrap());
            let key = self.checkers.get_validators().get_node_key(proposer);
            [*voter, self.nodes_by_key[&key][0]].map(|node| self.nodes[node].region)
        };
        let regions: Vec<_> = refusals.map(find_regions).collect();
        assert_eq!(regions.len() as u64, self.coverage.get_count("omitting_blocks_refused_total"));
        regions
    }

    fn measure_wait_us(&mut self, condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let started_at_us = self.get_now_us();
        self.wait_until(condition);
        self.get_now_us() - started_at_us
    }
}

#[test]
fn colluding_near_leaders_cannot_censor_a_withdrawal() {
    let is_omitted = |message: &PeerMessage| {
        matches!(message, PeerMessage::Transactions(_) | PeerMessage::OverdueTransactions { .. })
    };
    run_colluding_script(is_omitted, |simulation| {
        // The clients' other transactions are omitted too, and may end a near term first.
        let mut max_delay_us = 0;
        for account in [5, 6, 5].map(AccountId) {
            simulation.wait_for_near_leader();
            let delay_us = simulation.measure_withdrawal_us(account);
            max_delay_us = max_delay_us.max(delay_us);
        }
        assert!(
            (SECOND_US..MAX_DELAY_US).contains(&max_delay_us),
            "max_delay_us is {max_delay_us}"
        );
    });
}

/// The clients trade for three times the lease, which ends the orders if settlement lags.
#[test]
fn colluding_near_leaders_let_no_fill_expire_and_no_lease_end() {
    let is_omitted = |message: &PeerMessage| matches!(message, PeerMessage::ReceiptBatch(_));
    run_colluding_script(is_omitted, |simulation| {
        let (mut requotes, mut unsettled, mut max_delay_us) = (Vec::new(), VecDeque::new(), 0);
        for _ in 0..30 * SECOND_US / STEP_US {
            requotes.extend(simulation.send_requotes(STEP_US));
            let (now_us, checkers) = (simulation.get_now_us(), &simulation.checkers);
            let settled_end = checkers.ledger.get_replay_position().next_batch_sequence;
            unsettled.push_back((checkers.get_certified_end(), now_us));
            max_delay_us = max_delay_us.max(now_us - unsettled[0].1);
            unsettled.retain(|(certified_end, _)| *certified_end > settled_end);
        }
        simulation.advance_time(SECOND_US);
        assert_eq!(simulation.count_executions(&requotes), [requotes.len(); 2]);
        assert_eq!(simulation.coverage.get_count("receipts_expired_total"), 0);
        println!("the slowest batch is final after {max_delay_us} us");
        assert!(
            (SECOND_US..MAX_DELAY_US).contains(&max_delay_us),
            "max_delay_us is {max_delay_us}"
        );
    });
}

/// A flood above the capacity of the leaders' pools has this effect.
#[test]
fn near_leaders_that_drop_forwarded_transactions_propose_reported_ones_and_lose_no_view() {
    let is_omitted = |message: &PeerMessage| matches!(message, PeerMessage::Transactions(_));
    run_colluding_script(is_omitted, |simulation| {
        let count_skipped =
            |it: &Simulation| it.coverage.get_count("settlement_views_skipped_total");
        simulation.advance_time(SECOND_US);
        let skipped_count = count_skipped(simulation);
        for account in [5, 6, 5].map(AccountId) {
            assert!(simulation.measure_withdrawal_us(account) < 2 * SECOND_US);
        }
        simulation.advance_time(5 * SECOND_US);
        assert_eq!(count_skipped(simulation), skipped_count);
    });
}

#[test]
fn near_validators_that_lag_between_their_terms_lose_no_view() {
    run_configured_script((VALIDATOR_COUNT as u64, 4), false, use_five_regions, |simulation| {
        let count_skipped =
            |it: &Simulation| it.coverage.get_count("settlement_views_skipped_total");
        simulation.wait_for_near_leader();
        simulation.advance_time(SECOND_US);
        let skipped_count = count_skipped(simulation);
        simulation.conditions.near_execution_delay_us = 2 * SECOND_US;
        simulation.send_requotes(8 * SECOND_US);
        simulation.conditions.near_execution_delay_us = 0;
        assert_eq!(count_skipped(simulation), skipped_count);
    });
}

/// Without their bundles, the near relays and their rows pull each block from its sender.
#[test]
fn bundled_transactions_lose_no_view_whether_or_not_their_bundles_arrive() {
    run_colluding_script(
        |_| false,
        |simulation| {
            let get_count = |it: &Simulation, name| it.coverage.get_count(name);
            simulation.advance_time(SECOND_US);
            let skipped_count = get_count(simulation, "settlement_views_skipped_total");
            simulation.finalize_deposits();
            simulation.finalize_deposits();
            assert!(get_count(simulation, "transaction_bundles_total") >= 2);
            assert_eq!(get_count(simulation, "proposal_pulls_total"), 0);
            simulation.conditions.near_validator_filter =
                Some(|message| matches!(message, PeerMessage::TransactionBundle { .. }));
            simulation.finalize_deposits();
            assert!(get_count(simulation, "proposal_pulls_total") > 0);
            assert_eq!(get_count(simulation, "settlement_views_skipped_total"), skipped_count);
        },
    );
}

#[test]
fn leaders_follow_the_matchers_to_another_region() {
    run_configured_script((VALIDATOR_COUNT as u64, 4), false, use_five_regions, |simulation| {
        simulation.wait_for_near_leader();
        let mut regions = simulation.scenario.validator_regions.iter().copied();
        let region = regions.find(|region| *region != Region::default()).unwrap();
        let members = simulation.add_matchers();
        members.iter().for_each(|node| simulation.nodes[*node].region = region);
        simulation.activate_members(&members);
        assert!(simulation.measure_wait_us(|it| it.has_leader_in(region)) < 2 * SECOND_US);
        for _ in 0..50 {
            simulation.advance_time(STEP_US);
            assert!(simulation.has_leader_in(region));
        }
    });
}

#[test]
fn validators_start_and_stop_pipelining_with_an_epoch() {
    run_configured_script((VALIDATOR_COUNT as u64, 4), false, use_five_regions, |simulation| {
        simulation.wait_for_near_leader();
        let members = simulation.list_active_validators();
        let true_regions = simulation.list_declared_regions(&members);
        let move_member =
            |it: &MemberRegion| MemberRegion { region: Region::default().get_name(), ..*it };
        let one_region = true_regions.iter().map(move_member).collect();
        for (regions, lookahead) in [(one_region, 0), (true_regions, 4)] {
            let epoch = simulation.checkers.get_validators().get_epoch().next();
            let change = ValidatorChange { epoch, removed: Vec::new(), added: Vec::new() };
            simulation.operator.validator_sets.push((epoch, members.clone()));
            simulation.set_proposal(GovernanceOperation::for_validator_change(change, regions));
            simulation.wait_until(Simulation::submit_proposal);
            simulation.wait_until(|it| it.checkers.chains.get_tip(Tier::Settlement).epoch == epoch);
            simulation.advance_time(3 * SECOND_US);
            let tip = simulation.checkers.chains.get_tip(Tier::Settlement);
            assert!(tip.view.0 > 3 && find_lookahead(tip) == lookahead, "{tip:?}");
        }
    });
}

/// Blocks wait seconds for their verification, a region is cut off, and then no side has a quorum. Only a
/// voter that a partition has separated from the leader may refuse its block: the leader cannot have what
/// that voter received meanwhile, and a block that the partition delayed resembles a backdated one.
#[test]
fn no_block_of_an_honest_leader_is_refused_for_slow_voters_or_a_stall() {
    run_configured_script((VALIDATOR_COUNT as u64, 4), false, use_five_regions, |simulation| {
        simulation.wait_for_near_leader();
        let until_us = simulation.get_now_us() + 15 * SECOND_US;
        simulation.conditions.job_delay_us = Condition { severity: 400 * MILLISECOND_US, until_us };
        let phases = [&[][..], &["frankfurt"], &["frankfurt", "tokyo"], &[]];
        let get_side =
            |names: &[&str], region: Region| names.contains(&&*region.get_name().to_string());
        for (phase_index, names) in phases.into_iter().enumerate() {
            for node in &mut simulation.nodes {
                node.partition_side = get_side(names, node.region).into();
            }
            simulation.conditions.partition_until_us = simulation.get_now_us() + 5 * SECOND_US;
            simulation.send_requotes(5 * SECOND_US);
            (0..simulation.nodes.len()).for_each(|node| simulation.refresh_links(node));
            for [voter, leader] in simulation.list_refusal_regions() {
                let separates = |names: &&[&str]| get_side(names, voter) != get_side(names, leader);
                assert!(
                    phases[..=phase_index].iter().any(separates),
                    "a voter in {voter:?} refuses a leader in {leader:?} by phase_index {phase_index}"
                );
            }
        }
        let refusal_count = simulation.list_refusal_regions().len();
        simulation.send_requotes(5 * SECOND_US);
        assert_eq!(simulation.list_refusal_regions().len(), refusal_count);
    });
}
