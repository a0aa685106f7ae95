//! Compares private tables with maps under random operations.

use std::collections::BTreeMap;

use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    LockStatus, idempotency::IdempotencyKeys, lock_row::LockRow, paged_vector::PagedVector,
    snapshot::Section,
};

#[test]
fn a_lock_row_matches_a_map_inline_and_spilled() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let lock = LockStatus { deadline: LedgerTime(7), generation: 9 };
    for asset_count in [1, 5, 6, 9, 70, 768] {
        let (mut row, mut expected) = (LockRow::new(lock, &[]), BTreeMap::new());
        for _ in 0..5_000 {
            let asset = AssetId(random.random_range(0..asset_count) * (768 / asset_count));
            let amount = Amount(random.random_range(0..3));
            let old_amount = expected.insert(asset, amount).unwrap_or_default();
            expected.retain(|_, amount| *amount != Amount::ZERO);
            assert_eq!(row.update_amount(asset, |_| None), None);
            assert_eq!(row.update_amount(asset, |_| Some(amount)), Some((old_amount, amount)));
            assert_eq!((row.get_amount(asset), row.get_lock()), (amount, lock));
            let amounts = row.get_amounts().iter().map(|entry| (entry.asset, entry.amount));
            assert!(amounts.eq(expected.clone()));
        }
    }
}

/// The ledger's own histories are shorter than a second, so they never remove a record.
#[test]
fn idempotency_keys_match_a_map_through_removals_reverts_and_restores() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let ids =
        (0..24).map(|it| (Sender::Account(AccountId(u32::from(it % 3))), IdempotencyKey([it; 16])));
    let encode = |keys: &IdempotencyKeys| Vec::from_iter(keys.encode_bodies());
    let mut keys = IdempotencyKeys::default();
    // The state before each speculative block, with that block's undo log.
    let (mut state, mut frames) =
        ((LedgerTime(0), BTreeMap::<_, (LedgerTime, _)>::new()), Vec::new());
    for height in (0..3_000).map(BlockHeight) {
        let parent = (state.clone(), encode(&keys));
        let (clock, expected) = &mut state;
        *clock = clock.add_us(random.random_range(0..SECOND_US));
        keys.remove_expired_records(*clock);
        expected.retain(|_, (deadline, _)| *clock <= *deadline);
        for id in ids.clone().filter(|_| random.random_ratio(1, 8)).collect::<Vec<_>>() {
            let remaining_us = expected.get(&id).map_or(0, |it| 1 + it.0.0 - clock.0);
            let retention_us = remaining_us + random.random_range(0..2 * SECOND_US);
            let outcome = Ok(TransactionEffect::Applied);
            let record = IdempotencyRecord { intent_digest: IntentDigest::ZERO, height, outcome };
            keys.retain_record(id, record, *clock, retention_us);
            expected.insert(id, (clock.add_us(retention_us), height));
        }
        frames.push((parent, keys.take_undo_log()));
        match random.random_range(0..8) {
            0 | 1 => {
                let ((parent, bodies), undo_log) = frames.pop().unwrap();
                keys.revert_block(undo_log);
                assert_eq!(encode(&keys), bodies);
                state = parent;
            }
            2 => {
                let bodies = encode(&std::mem::take(&mut keys));
                keys.restore_bodies(&bodies).unwrap();
                frames.clear();
            }
            _ => {}
        }
        assert_eq!(keys.get_count(), keys.iter_deadlines().count() as u64);
        let states = frames.iter().map(|((state, _), _)| state).chain([&state]);
        for (index, (clock, expected)) in states.enumerate() {
            for id in ids.clone() {
                let undo_logs = frames[index..].iter().map(|(_, undo_log)| undo_log);
                let actual = keys.find_earlier_record(id, *clock, undo_logs);
                assert_eq!(
                    actual.map(|it| (it.deadline, it.to_record().height)),
                    expected.get(&id).copied()
                );
            }
        }
    }
}

#[test]
fn a_paged_vector_matches_a_vector_and_lists_its_changes_from_any_earlier_clone() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..50 {
        let mut versions = vec![(PagedVector::<u8, 4>::default(), Vec::new())];
        for _ in 0..40 {
            let (mut actual, mut expected) = versions[versions.len() - 1].clone();
            let (index, element) =
                (random.random_range(0..expected.len() + 10), random.random_range(0..3));
            if index < expected.len() {
                (actual[index], expected[index]) = (element, element);
            } else {
                actual.grow_to_length(index, element);
                expected.resize(index, element);
            }
            assert_eq!(encode_value(&actual), encode_value(&expected));
            assert_eq!(actual.get(expected.len()), None);
            for (parent, expected_parent) in &versions {
                let changes = expected
                    .iter()
                    .enumerate()
                    .filter(|it| expected_parent.get(it.0) != Some(it.1));
                assert!(actual.iter_changes(parent).eq(changes));
                assert_eq!(actual == *parent, expected == *expected_parent);
            }
            versions.push((actual, expected));
        }
    }
}
