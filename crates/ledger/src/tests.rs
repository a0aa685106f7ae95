//! Compares private tables with maps under random operations.

use std::collections::BTreeMap;

use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    LockStatus,
    account_row::AccountRow,
    amount_table::{AmountKey, BalanceKind, MAX_NARROW_AMOUNT},
    idempotency::IdempotencyKeys,
    lock_periods::{LockTerm, StoredLock},
    paged_vector::PagedVector,
    snapshot::Section,
};

/// Phases of growth and of removal take each row through every representation.
#[test]
fn an_account_row_matches_a_map_inline_spilled_and_wide() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let max_narrow = MAX_NARROW_AMOUNT.0;
    for (case_index, asset_count) in [1, 2, 3, 4, 5, 9, 30, 200].repeat(8).into_iter().enumerate() {
        let mut assets = vec![0, u16::MAX - 1];
        assets.resize_with(asset_count, || random.random_range(0..u16::MAX));
        let (mut row, mut expected) = (AccountRow::default(), BTreeMap::new());
        let (mut lock, mut nonce) = (StoredLock::from(LockStatus::default()), 0);
        let limit_count = 2 + case_index / 8 % 3;
        for step in 0..4_000 {
            let kind = [BalanceKind::Available, BalanceKind::Locked][random.random_range(0..2)];
            let key = AmountKey::new(kind, AssetId(assets[random.random_range(0..asset_count)]));
            let amounts = [step, max_narrow, max_narrow + 1, u64::MAX];
            let is_removal = random.random_ratio([1, 9][step as usize / 1_000 % 2], 10);
            let amount =
                Amount(if is_removal { 0 } else { amounts[random.random_range(0..limit_count)] });
            let old_amount = expected.insert(key, amount).unwrap_or_default();
            expected.retain(|_, amount| *amount != Amount::ZERO);
            assert_eq!(row.update_amount(key, |_| None), None);
            assert_eq!(row.update_amount(key, |_| Some(amount)), Some((old_amount, amount)));
            if random.random_ratio(1, 50) {
                let mut select = |values: [u64; 4]| values[random.random_range(0..limit_count)];
                let first_code = (1 << 50) - (1 << 32);
                lock.term = match step % 2 {
                    0 => LockTerm::Deadline(LedgerTime(select([
                        0,
                        first_code - 1,
                        first_code,
                        u64::MAX,
                    ]))),
                    _ => LockTerm::Period(select([0, u64::MAX, 1, 2]) as u32),
                };
                lock.generation = select([0, 31, 32, LockStatus::MAX_GENERATION.into()]) as u32;
                nonce = select([0, 510, 511, u64::MAX]);
                row.set_lock_and_nonce(lock, nonce);
                assert!(expected.iter().all(|(key, amount)| row.get_amount(*key) == *amount));
                row = AccountRow::new(row.get_lock(), row.get_next_nonce(), &row.list_entries());
            }
            assert_eq!((row.get_amount(key), row.get_lock()), (amount, lock));
            assert_eq!(row.get_next_nonce(), nonce);
            assert!(row.list_entries().into_iter().eq(expected.clone()));
            let amounts = expected.iter().filter(|(key, _)| key.get_kind() == kind);
            assert_eq!(row.count_amounts(kind), amounts.clone().count());
            assert!(
                amounts.map(|(key, amount)| (key.get_asset(), *amount)).eq(row.list_amounts(kind))
            );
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
