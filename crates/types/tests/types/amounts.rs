use bexley_types::*;
use proptest::prelude::*;

use crate::samples::create_genesis;

proptest! {
    #[test]
    fn fee_is_the_exact_product_rounded_up(atoms: u64, shift in 0..64, rate_ppm in 0..=1_000_000u32) {
        let atoms = atoms >> shift;
        let expected = (u128::from(atoms) * u128::from(rate_ppm)).div_ceil(1_000_000);
        prop_assert_eq!(u128::from(Amount(atoms).compute_fee(rate_ppm).0), expected);
    }

    #[test]
    fn splitting_never_lowers_the_fee(left: u32, right: u32, rate_ppm in 0..=10_000u32) {
        let compute_fee = |atoms: u64| Amount(atoms).compute_fee(rate_ppm).0;
        let (left, right) = (u64::from(left), u64::from(right));
        prop_assert!(compute_fee(left) + compute_fee(right) >= compute_fee(left + right));
    }
}

#[test]
fn fee_never_exceeds_the_amount() {
    for (atoms, rate_ppm, expected) in
        [(0, 1, 0), (1, 0, 0), (1, 1, 1), (u64::MAX, u32::MAX, u64::MAX)]
    {
        assert_eq!(Amount(atoms).compute_fee(rate_ppm), Amount(expected));
    }
}

#[test]
fn amounts_above_2_to_the_53_survive_json() {
    let amount = Amount((1 << 53) + 1);
    let json = serde_json::to_string(&amount).unwrap();
    assert_eq!(json, "\"9007199254740993\"");
    assert_eq!(serde_json::from_str::<Amount>(&json).unwrap(), amount);
    assert!(serde_json::from_str::<Amount>("\"18446744073709551616\"").is_err());
}

#[test]
fn genesis_keeps_its_chain_id_through_json_and_refuses_unknown_fields() {
    let json = serde_json::to_string(&create_genesis()).unwrap();
    let decoded: GenesisHeader = serde_json::from_str(&json).unwrap();
    assert_eq!(decoded.compute_chain_id(), create_genesis().compute_chain_id());
    assert!(
        serde_json::from_str::<GenesisHeader>(&json.replacen('{', "{\"extra\":1,", 1)).is_err()
    );
}

#[test]
fn any_two_quorums_share_an_honest_member() {
    assert_eq!([4, 12, 1_000].map(compute_quorum_size), [3, 9, 667]);
    for member_count in MIN_COMMITTEE_SIZE..=MAX_VALIDATOR_COUNT {
        let overlap = 2 * compute_quorum_size(member_count) - member_count;
        assert!(overlap > compute_fault_limit(member_count));
    }
}

#[test]
fn rebate_rounds_down_and_never_exceeds_the_taker_fee() {
    let rates = bexley_types::FeeRates { maker_ppm: -300, taker_ppm: 300 };
    for atoms in [1, 3_333, 3_334, 1_000_000, u64::MAX] {
        let fees = rates.compute_fees(Amount(7), Amount(atoms));
        assert_eq!(u128::from(fees.maker_rebate.0), u128::from(atoms) * 300 / 1_000_000);
        assert!(fees.maker_fee == Amount::ZERO && fees.maker_rebate <= fees.taker_fee);
    }
}
