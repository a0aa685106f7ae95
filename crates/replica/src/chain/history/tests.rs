use bexley_types::{Block, BlockHeader, BlockHeight, Ed25519PublicKey};

use super::pruning::Pruner;
use crate::{
    ChainConfig, Output, PeerAddress,
    chain::{
        pacer::Pacer,
        state::{ChainState, Lifecycle},
    },
    settlement::SettlementApplication as Settlement,
    tests::{Fixture, START},
};

/// Returns after how many confirmations a node prunes, when every listed archive sends one.
fn count_confirmations_until_pruning(
    listed_count: u8,
    required_archive_count: usize,
    ledger_archives: &[u8],
) -> Option<u8> {
    let mut fixture = Fixture::new();
    let create_archive =
        |byte| PeerAddress { node_key: Ed25519PublicKey([byte; 32]), address: "archive:1".into() };
    let archives = (1..=listed_count).map(create_archive).collect();
    let config = ChainConfig { archives, required_archive_count, ..ChainConfig::for_settlement() };
    let state = ChainState {
        pace: Pacer::default().compute_pace(&config),
        config,
        committed: Block::from_header(BlockHeader::from_genesis(&fixture.genesis.header)),
        committed_at: START,
        tip: None,
        lifecycle: Lifecycle::Ready,
        sync_peers: Vec::new(),
        successors: Vec::new(),
        listed_archives: ledger_archives
            .iter()
            .map(|byte| create_archive(*byte).node_key)
            .collect(),
    };
    let (mut pruner, heights) = (Pruner::default(), BlockHeight(1)..BlockHeight(10));
    let context = &mut fixture.create_context();
    pruner.run_round::<Settlement>(context, &state, Some(heights.end));
    pruner.request_confirmation::<Settlement>(context, &state, heights.clone());
    (1..=listed_count).find(|byte| {
        let archive = create_archive(*byte).node_key;
        pruner.handle_durable_heights::<Settlement>(context, &state, archive, heights.clone());
        context.outputs.iter().any(|output| matches!(output, Output::PruneBlocks { .. }))
    })
}

#[test]
fn never_prunes_with_fewer_archives_listed_than_required() {
    assert_eq!(count_confirmations_until_pruning(1, 3, &[]), None);
    assert_eq!(count_confirmations_until_pruning(2, 3, &[]), None);
}

#[test]
fn prunes_once_the_required_archives_have_confirmed() {
    assert_eq!(count_confirmations_until_pruning(7, 3, &[]), Some(3));
    assert_eq!(count_confirmations_until_pruning(1, 1, &[]), Some(1));
}

#[test]
fn counts_only_the_archives_on_the_ledger_once_it_lists_any() {
    assert_eq!(count_confirmations_until_pruning(7, 3, &[2, 5, 6, 7]), Some(6));
    assert_eq!(count_confirmations_until_pruning(7, 3, &[1, 2, 8]), None);
}
