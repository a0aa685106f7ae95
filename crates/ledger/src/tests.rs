//! Compares the private lock row with a map under random operations.

use std::collections::BTreeMap;

use bexley_types::{Amount, AssetId, LedgerTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{LockStatus, lock_row::LockRow};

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
