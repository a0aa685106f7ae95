use bexley_types::{Block, BlockHeader, BlockHeight, Ed25519PublicKey, SECOND_US, Tier};

use super::{
    Holders, pruning::Pruner, repair::RepairInputs, retention::Retention, scrub::Scrubber,
};
use crate::{
    ChainConfig, Output, PeerAddress,
    chain::{
        pacer::Pacer,
        state::{ChainState, Lifecycle},
    },
    settlement::SettlementApplication as Settlement,
    tests::{Fixture, START},
};

fn create_archive(byte: u8) -> PeerAddress {
    PeerAddress { node_key: Ed25519PublicKey([byte; 32]), address: "archive:1".into() }
}

pub(in crate::chain) fn create_state(
    fixture: &Fixture,
    listed_count: u8,
    required_archive_count: usize,
    ledger_archives: &[u8],
) -> ChainState {
    let archives = (1..=listed_count).map(create_archive).collect();
    let config = ChainConfig { archives, required_archive_count, ..ChainConfig::for_settlement() };
    ChainState {
        transit_us: 0,
        pace: Pacer::default().compute_pace(&config, false),
        config,
        committed: Block::from_header(BlockHeader::from_genesis(&fixture.genesis.header)),
        committed_at: START,
        tip: None,
        lifecycle: Lifecycle::Ready,
        sync_peers: Vec::new(),
        successors: Vec::new(),
        fallback_peers: Vec::new(),
        listed_archives: ledger_archives
            .iter()
            .map(|byte| create_archive(*byte).node_key)
            .collect(),
    }
}

/// Returns after how many confirmations a node prunes, when every listed archive sends one.
fn count_confirmations_until_pruning(
    listed_count: u8,
    required_archive_count: usize,
    ledger_archives: &[u8],
    interval_us: u64,
) -> Option<u8> {
    let mut fixture = Fixture::new();
    let state = create_state(&fixture, listed_count, required_archive_count, ledger_archives);
    let (mut pruner, heights) = (Pruner::default(), BlockHeight(1)..BlockHeight(10));
    let context = &mut fixture.create_context();
    pruner.run_round::<Settlement>(context, &state, Some(heights.end));
    pruner.request_confirmation::<Settlement>(context, &state, heights.clone());
    (1..=listed_count).find(|byte| {
        let archive = create_archive(*byte).node_key;
        context.now = context.now.add_us(interval_us);
        pruner.handle_durable_heights::<Settlement>(
            context,
            &state,
            archive,
            heights.clone(),
            true,
        );
        context.outputs.iter().any(|output| matches!(output, Output::PruneBlocks { .. }))
    })
}

#[test]
fn never_prunes_with_fewer_archives_listed_than_required() {
    assert_eq!(count_confirmations_until_pruning(1, 3, &[], 0), None);
    assert_eq!(count_confirmations_until_pruning(2, 3, &[], 0), None);
}

#[test]
fn prunes_once_the_required_archives_have_confirmed() {
    assert_eq!(count_confirmations_until_pruning(7, 3, &[], 0), Some(3));
    assert_eq!(count_confirmations_until_pruning(1, 1, &[], 0), Some(1));
}

#[test]
fn counts_only_the_archives_on_the_ledger_once_it_lists_any() {
    assert_eq!(count_confirmations_until_pruning(7, 3, &[2, 5, 6, 7], 0), Some(6));
    assert_eq!(count_confirmations_until_pruning(7, 3, &[1, 2, 8], 0), None);
}

#[test]
fn counts_only_recent_confirmations() {
    assert_eq!(count_confirmations_until_pruning(7, 3, &[], 2 * SECOND_US), Some(3));
    assert_eq!(count_confirmations_until_pruning(7, 3, &[], 10 * SECOND_US), None);
}

#[test]
fn a_successor_fetches_the_blocks_below_those_that_the_archives_confirm() {
    let mut fixture = Fixture::new();
    let mut state = create_state(&fixture, 1, 1, &[]);
    state.committed =
        Block::from_header(BlockHeader { height: BlockHeight(99), ..state.get_header().clone() });
    let (archive, last_heights) = (create_archive(1).node_key, BlockHeight(99)..BlockHeight(100));
    let (context, mut pruner) = (&mut fixture.create_context(), Pruner::default());
    pruner.request_confirmation::<Settlement>(context, &state, last_heights.clone());
    pruner.handle_durable_heights::<Settlement>(context, &state, archive, last_heights, true);
    let scrubber = &Scrubber::new(Tier::Settlement);
    let inputs = RepairInputs { state: &state, scrubber, pruner: &pruner };
    for (runs, expected) in [(&[(1, 40), (60, 100)][..], Some(40)), (&[(1, 100)], None)] {
        let runs = runs.iter().map(|(start, end)| BlockHeight(*start)..BlockHeight(*end)).collect();
        let mut retention = Retention::default();
        retention.set_holders(Holders::Predecessors(vec![Ed25519PublicKey([9; 32])]));
        retention.skip_archived_heights(&state, &pruner, &[(archive, runs)].into());
        let heights = retention.find_unarchived_heights(inputs, &Default::default());
        assert_eq!(heights.map(|heights| heights.start.0), expected);
    }
}

#[test]
fn a_member_searches_from_its_stored_blocks_until_one_archive_lists_the_rest() {
    let mut fixture = Fixture::new();
    let mut state = create_state(&fixture, 3, 3, &[]);
    state.committed =
        Block::from_header(BlockHeader { height: BlockHeight(99), ..state.get_header().clone() });
    let (context, pruner) = (&fixture.create_context(), &Pruner::default());
    let scrubber = &Scrubber::new(Tier::Settlement);
    let inputs = RepairInputs { state: &state, scrubber, pruner };
    let held = [BlockHeight(80)..BlockHeight(100)].into_iter().collect();
    let mut retention = Retention::default();
    retention.set_holders(Holders::Members(vec![Ed25519PublicKey([9; 32])]));
    // A pruned block cannot vouch for its parent.
    retention.record_pruning(&state, BlockHeight(60)..BlockHeight(80));
    let heights = retention.find_unarchived_heights(inputs, &held).unwrap();
    assert_eq!(heights, BlockHeight(1)..BlockHeight(80));
    retention.skip_unavailable_heights(context, &state, heights, &Default::default());
    let runs = std::iter::once(BlockHeight(1)..BlockHeight(100)).collect();
    retention.skip_archived_heights(&state, pruner, &[(create_archive(1).node_key, runs)].into());
    assert_eq!(retention.find_unarchived_heights(inputs, &held), None);
}
