//! Compares the private containers with plain ones under random operations.

use std::collections::BTreeMap;

use bexley_types::{Amount, AssetId, LedgerTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{LockStatus, lock_row::LockRow, overlay_vector::OverlayVector};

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

#[test]
fn clones_of_an_overlay_vector_are_independent() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut first = (OverlayVector::default(), Vec::from_iter(0..32_512_u32));
    first.1.iter().for_each(|element| first.0.push(*element));
    let mut pairs = vec![first];
    for _ in 0..400 {
        let pair_index = random.random_range(0..pairs.len());
        let (vector, expected) = &mut pairs[pair_index];
        for _ in 0..random.random_range(0..50) {
            // The range straddles the boundary of two segments, and includes the last element.
            let (index, value) = (random.random_range(16_000..expected.len()), random.random());
            (*vector.get_mut(index), expected[index]) = (value, value);
        }
        match random.random_range(0..5) {
            0 => assert_eq!(Some(vector.pop()), expected.pop()),
            1 => (_, _) = (vector.push(5), expected.push(5)),
            2 if pairs.len() < 3 => pairs.push(pairs[pair_index].clone()),
            3 if pairs.len() > 1 => drop(pairs.swap_remove(pair_index)),
            _ => {}
        }
        for (vector, expected) in &pairs {
            assert!((0..).map_while(|index| vector.get(index)).eq(expected));
        }
    }
}
