//! A restored engine is indistinguishable from a live one.

use bexley_matching::RestoreError;
use bexley_types::*;

use crate::{
    harness::*,
    random_traffic::{FIRST_FAMILY_SEED, RandomTraffic},
    speculation::assert_reverts_change_nothing,
};

/// Replays the rest of the history on a restore of each snapshot. `snapshots[i]` follows block `i`.
pub fn assert_restores_match(exchange: &Exchange, snapshots: &[Vec<Vec<u8>>], first_index: usize) {
    for (offset, chunks) in snapshots.iter().enumerate() {
        let mut engine = exchange.restore_engine(chunks).unwrap();
        assert!(list_chunks(&engine) == *chunks, "snapshot {offset} changed in a restore");
        let following_blocks = &exchange.history[first_index + offset + 1..];
        for ((block, payloads, result), expected) in
            following_blocks.iter().zip(&snapshots[offset + 1..])
        {
            assert!(engine.execute_block(block, payloads).unwrap() == *result, "from {offset}");
            assert!(list_chunks(&engine) == *expected, "chunks differ from snapshot {offset}");
        }
        assert_eq!(engine.get_next_due_time(), exchange.engine.get_next_due_time());
        assert_eq!(engine.get_position(), exchange.engine.get_position());
    }
}

#[test]
fn restore_at_each_height_continues_identically() {
    for seed in (0..5).chain(FIRST_FAMILY_SEED..FIRST_FAMILY_SEED + 3) {
        let mut traffic = RandomTraffic::new(seed);
        // The iterators run after later blocks, which must not affect them.
        let captures: Vec<_> = (0..150)
            .map(|_| {
                traffic.execute_block();
                traffic.exchange.engine.capture_snapshot()
            })
            .collect();
        let snapshots: Vec<Vec<_>> = captures.into_iter().map(Iterator::collect).collect();
        assert_ne!(snapshots[0], snapshots[1]);
        assert_restores_match(&traffic.exchange, &snapshots, 0);
    }
}

#[test]
fn chunks_do_not_depend_on_segment_boundaries() {
    let mut exchange = Exchange::with_config(|config| config.parameters.result_retention_us = 0);
    let mut snapshots = Vec::new();
    for round in 0..12 {
        let requests = (0..5_000).map(|index| {
            // Order IDs repeat, and a later record often has the earlier expiry.
            let order =
                set_time_in_force(TimeInForce::Ioc, create_bid(index * round % 7_001, 1, 1));
            let expires_at = exchange.get_log_time().add_us((1 + index % 5) * SECOND_US);
            Request { expires_at, ..exchange.create_request(ALICE, vec![Action::Place(order)]) }
        });
        let payload = create_payload(requests.collect());
        exchange.execute_block(SECOND_US, vec![payload]);
        snapshots.push(list_chunks(&exchange.engine));
    }
    assert_restores_match(&exchange, &snapshots, 0);
}

/// Nodes have different segments of the old records, and must have equal segments of the new ones.
#[test]
fn records_from_both_sides_of_an_activation_restore_identically() {
    let mut exchange = Exchange::with_config(|config| {
        config.rules_version = RulesVersion::V3;
        config.parameters.result_retention_us = 0;
    });
    let (first_engine, mut snapshots) = (exchange.engine.clone(), Vec::new());
    for round in 0..16 {
        let mut payloads = Vec::new();
        if let 3 | 4 = round {
            let activation = RulesActivation { version: RulesVersion::V4, height: BlockHeight(0) };
            let proposal =
                exchange.chain.create_proposal(GovernanceOperation::ActivateRules(activation));
            let transactions = Vec::from_iter((round == 3).then_some(proposal));
            payloads.push(LogPayload::Settlement(exchange.commit_settlement(0, &transactions, 0)));
        }
        // The later blocks are so far apart that an open segment expires.
        let (elapsed_us, request_count) =
            if round < 10 { (SECOND_US, 1_500) } else { (round % 2 * 70 * SECOND_US, 100) };
        let log_time = exchange.get_log_time().add_us(elapsed_us);
        let requests = (0..request_count).map(|index| {
            let order =
                set_time_in_force(TimeInForce::Ioc, create_bid(index * round % 2_003, 1, 1));
            // A few long results end their segments by length.
            let actions = vec![Action::Place(order); if index % 50 == 0 { 200 } else { 1 }];
            let expires_at = log_time.add_us(index % 4 * SECOND_US);
            Request { expires_at, ..exchange.create_request(ALICE, actions) }
        });
        payloads.push(create_payload(requests.collect()));
        exchange.execute_block(elapsed_us, payloads);
        snapshots.push(list_chunks(&exchange.engine));
    }
    assert_eq!(exchange.engine.get_ledger().get_rules_version(), RulesVersion::V4);
    assert_restores_match(&exchange, &snapshots, 0);
    assert_reverts_change_nothing(first_engine, &exchange, 3);
}

#[test]
fn malformed_snapshot_gets_an_error() {
    let mut traffic = RandomTraffic::new(1);
    (0..20).for_each(|_| traffic.execute_block());
    let exchange = traffic.exchange;
    let chunks = list_chunks(&exchange.engine);
    for index in 0..chunks.len() {
        assert!(matches!(exchange.restore_engine(&chunks[..index]), Err(RestoreError::Truncated)));
        let mut reordered = chunks.clone();
        reordered.swap(index, (index + 1) % chunks.len());
        assert!(exchange.restore_engine(&reordered).is_err(), "chunk {index} was moved");
        let mut shortened = chunks.clone();
        shortened[index].remove(chunks[index].len().saturating_sub(2));
        assert!(exchange.restore_engine(&shortened).is_err(), "chunk {index} was shortened");
    }
}

#[test]
fn corrupt_byte_never_panics_the_restorer() {
    let mut traffic = RandomTraffic::new(2);
    (0..6).for_each(|_| traffic.execute_block());
    let mut chunks = list_chunks(&traffic.exchange.engine);
    let ledger_chunk_count = traffic.exchange.engine.get_ledger().clone().into_chunks().count();
    let mut error_count = 0;
    for index in ledger_chunk_count..chunks.len() {
        for offset in 0..chunks[index].len() {
            chunks[index][offset] ^= 0xff;
            error_count += usize::from(traffic.exchange.restore_engine(&chunks).is_err());
            chunks[index][offset] ^= 0xff;
        }
    }
    assert!(error_count > 0);
}
