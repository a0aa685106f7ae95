//! Receipt outcomes, amounts and fees.

use bexley_ledger::{
    Ledger,
    fixtures::{
        TestChain, TestConfig, assemble_batch, create_fill, create_fills_receipt,
        create_unlock_receipt,
    },
};
use bexley_types::{
    AccountId, AssetId, FeeRates, Fill, LedgerTime, MAX_FILLS_PER_RECEIPT, MarketId,
    OwnerOperation, Receipt,
    ReceiptOutcome::{Expired, Rejected, Settled},
    RejectionReason::*,
    RulesVersion, Side,
    client_protocol::{AccountSelector, AccountView},
};

use crate::support::*;

fn list_accounts(chain: &TestChain) -> Vec<AccountView> {
    (0..chain.ledger.get_account_count()).map(|id| chain.get_account(AccountId(id))).collect()
}

#[test]
fn charges_each_side_its_rate_on_the_asset_received() {
    let buy = create_fill(BUYER.0, SELLER.0, 10_000, 10);
    let sell = Fill { maker_account: BUYER, taker_account: SELLER, taker_side: Side::Sell, ..buy };
    for (fill, base_fee, quote_fee) in [(buy, 20, 100), (sell, 10, 200)] {
        let mut chain = create_chain();
        assert_eq!(settle_receipts(&mut chain, &[create_receipt(0, &[fill])]), [Settled]);
        assert_eq!(get_atoms(&chain, BUYER, QUOTE), (FUNDS, FUNDS - 100_000));
        assert_eq!(get_atoms(&chain, BUYER, BASE), (FUNDS, FUNDS + 10_000 - base_fee));
        assert_eq!(get_atoms(&chain, SELLER, QUOTE), (FUNDS, FUNDS + 100_000 - quote_fee));
        assert_eq!(get_atoms(&chain, SELLER, BASE), (FUNDS, FUNDS - 10_000));
        assert_eq!(get_atoms(&chain, FEE_ACCOUNT, BASE), (FUNDS + base_fee, FUNDS));
        assert_eq!(get_atoms(&chain, FEE_ACCOUNT, QUOTE), (FUNDS + quote_fee, FUNDS));
    }
}

#[test]
fn rejected_receipt_changes_no_balance_and_consumes_only_the_expected_sequence() {
    let good = create_fill(BUYER.0, SELLER.0, 10_000, 10);
    let encode_after_good = |fill| create_receipt(0, &[good, fill]).encode();
    let encode_with = |market, rates| create_fills_receipt(market, 0, rates, vec![good]).encode();
    let encode_unlock =
        |account, asset, atoms| create_unlock_receipt(0, account, asset, atoms).encode();
    let misplaced_unlock =
        Receipt { market: MarketId(0), ..create_unlock_receipt(0, BUYER, QUOTE, 1) };
    let high_rates = FeeRates { maker_ppm: 10_001, taker_ppm: 0 };
    for (bytes, reason, consumed_count) in [
        (Vec::new(), Malformed, 0),
        (create_trade(0).encode()[..5].to_vec(), Malformed, 1),
        ([create_trade(0).encode(), vec![0]].concat(), Malformed, 1),
        (create_receipt(0, &[]).encode(), Malformed, 1),
        (create_receipt(0, &[good; MAX_FILLS_PER_RECEIPT + 1]).encode(), Malformed, 1),
        (encode_after_good(Fill { price_ticks: 0, ..good }), Malformed, 1),
        (encode_after_good(Fill { quantity_lots: 0, ..good }), Malformed, 1),
        (encode_with(MarketId::UNLOCK, FEE_RATES), Malformed, 1),
        (misplaced_unlock.encode(), Malformed, 1),
        (encode_unlock(BUYER, AssetId(u16::MAX), 0), Malformed, 1),
        (encode_with(MarketId(2), FEE_RATES), UnknownMarket, 0),
        (create_trade(1).encode(), UnexpectedSequence, 0),
        (encode_after_good(Fill { maker_account: AccountId(8), ..good }), UnknownAccount, 1),
        (encode_after_good(Fill { taker_account: AccountId(u32::MAX), ..good }), UnknownAccount, 1),
        (encode_unlock(AccountId(8), QUOTE, 1), UnknownAccount, 1),
        (encode_with(MarketId(0), high_rates), FeeRateTooHigh, 1),
        (encode_with(MarketId(0), FeeRates { maker_ppm: -6, taker_ppm: 5 }), FeeRateTooHigh, 1),
        (encode_after_good(Fill { price_ticks: u64::MAX, ..good }), Overflow, 1),
        (encode_after_good(Fill { price_ticks: 1, quantity_lots: u64::MAX, ..good }), Overflow, 1),
        (encode_after_good(Fill { price_ticks: FUNDS / 10, ..good }), InsufficientLockedFunds, 1),
        (
            encode_after_good(Fill { price_ticks: 1, quantity_lots: 1_000_000, ..good }),
            InsufficientLockedFunds,
            1,
        ),
        (encode_unlock(BUYER, QUOTE, FUNDS + 1), InsufficientLockedFunds, 1),
    ] {
        let mut chain = create_chain();
        let before = list_accounts(&chain);
        let batch = assemble_batch(chain.create_batch_header(), [bytes]);
        assert_eq!(
            list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap()),
            [Rejected(reason)]
        );
        assert_eq!(list_accounts(&chain), before, "{reason}");
        let sequences = [MarketId(0), MarketId::UNLOCK]
            .map(|market| chain.ledger.get_next_receipt_sequence(market));
        assert_eq!(sequences.iter().sum::<u64>(), consumed_count, "{reason}");
    }
}

#[test]
fn rejects_receipt_whose_deadline_is_after_either_lock_deadline() {
    for account in [BUYER, SELLER] {
        let mut chain = create_chain();
        let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
        assert_eq!(run_command(&mut chain, account, operation), APPLIED);
        assert_eq!(settle_receipts(&mut chain, &[create_trade(0)]), [Settled]);
        chain.advance_clock(1);
        let receipts = [create_trade(1), create_unlock_receipt(0, account, QUOTE, 1)];
        assert_eq!(settle_receipts(&mut chain, &receipts), [Rejected(LockDeadlineTooNear); 2]);
    }
}

#[test]
fn unpayable_receipt_among_100_good_ones_affects_none() {
    let mut chain = create_chain();
    let mut receipts: Vec<_> = (0..101).map(create_trade).collect();
    receipts[50] = create_receipt(50, &[create_fill(BUYER.0, SELLER.0, FUNDS, 2)]);
    let mut expected = [Settled; 101];
    expected[50] = Rejected(InsufficientLockedFunds);
    assert_eq!(settle_receipts(&mut chain, &receipts), expected);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 100 * 100_000);
    let balances = list_accounts(&chain).into_iter().flat_map(|account| account.balances);
    assert_eq!(
        balances.map(|view| view.available.0 + view.locked.0).sum::<u64>(),
        8 * 3 * 2 * FUNDS
    );
}

#[test]
fn repeated_receipt_in_a_new_certified_batch_does_not_settle() {
    let mut chain = create_chain();
    let repeated = Rejected(UnexpectedSequence);
    assert_eq!(
        settle_receipts(&mut chain, &[create_trade(0), create_trade(0)]),
        [Settled, repeated]
    );
    assert_eq!(
        settle_receipts(&mut chain, &[create_trade(0), create_trade(1)]),
        [repeated, Settled]
    );
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 200_000);
}

#[test]
fn each_receipt_of_one_order_has_its_own_outcome() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 3);
    assert_batches_settle(&mut chain, &batches[..1]);
    chain.advance_clock(TTL_US + 1);
    assert_eq!(list_outcomes(&chain.commit_block(0, &[], &batches[1..]).unwrap()), [Expired; 2]);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 100_000);
    assert_eq!(settle_receipts(&mut chain, &[create_trade(3)]), [Settled]);
}

#[test]
fn merges_consecutive_equal_failures_into_one_range() {
    let mut chain = create_chain();
    let batch = chain.create_batch(&(0..100).map(create_trade).collect::<Vec<_>>());
    chain.advance_clock(TTL_US + 1);
    assert_eq!(list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap()), [Expired; 100]);
    assert_eq!(chain.header.as_settlement().unwrap().receipt_failures.len(), 1);
}

#[test]
fn settles_both_whole_balances_with_fees_on() {
    let mut chain = create_chain();
    let receipt = create_receipt(0, &[create_fill(BUYER.0, SELLER.0, 1_000, 1_000_000)]);
    assert_eq!(settle_receipts(&mut chain, &[receipt]), [Settled]);
    assert_eq!((get_atoms(&chain, BUYER, QUOTE).1, get_atoms(&chain, SELLER, BASE).1), (0, 0));
}

#[test]
fn splitting_a_fill_never_lowers_the_fee() {
    let compute_fees = |receipts: &[Receipt]| {
        let mut chain = create_chain();
        assert!(settle_receipts(&mut chain, receipts).iter().all(|outcome| *outcome == Settled));
        [BASE, QUOTE].map(|asset| get_atoms(&chain, FEE_ACCOUNT, asset).0 - FUNDS)
    };
    for price_ticks in [1, 999, 1_000, 1_001] {
        let create_fills =
            |lots, count| vec![create_fill(BUYER.0, SELLER.0, price_ticks, lots); count];
        let whole = compute_fees(&[create_receipt(0, &create_fills(1_000, 1))]);
        let split = compute_fees(&[0, 1].map(|sequence| {
            set_first_fill_sequence(
                create_receipt(sequence, &create_fills(1, 500)),
                1 + 500 * sequence,
            )
        }));
        assert!(whole[0] > 0 && whole[1] > 0 && split[0] >= whole[0] && split[1] >= whole[1]);
    }
}

#[test]
fn fee_on_the_smallest_fill_is_at_most_the_amount_received() {
    let mut chain = create_chain();
    let receipt = create_receipt(0, &[create_fill(BUYER.0, SELLER.0, 1, 1)]);
    assert_eq!(settle_receipts(&mut chain, &[receipt]), [Settled]);
    assert_eq!(get_atoms(&chain, BUYER, QUOTE).1, FUNDS - 1);
    assert_eq!(get_atoms(&chain, SELLER, QUOTE).1, FUNDS);
    assert_eq!(get_atoms(&chain, FEE_ACCOUNT, QUOTE).0, FUNDS + 1);
}

#[test]
fn unlock_moves_locked_funds_to_available() {
    let mut chain = create_chain();
    let receipts = [0, 1].map(|sequence| create_unlock_receipt(sequence, BUYER, QUOTE, FUNDS));
    assert_eq!(
        settle_receipts(&mut chain, &receipts),
        [Settled, Rejected(InsufficientLockedFunds)]
    );
    assert_eq!(get_atoms(&chain, BUYER, QUOTE), (2 * FUNDS, 0));
}

#[test]
fn rebate_settles_only_from_rules_version_2() {
    for (rules_version, expected) in
        [(RulesVersion::V1, Rejected(FeeRateTooHigh)), (RulesVersion::V2, Settled)]
    {
        let mut chain =
            TestChain::new(create_crypto(), TestConfig { rules_version, ..create_config() });
        let rates = FeeRates { maker_ppm: -5_000, taker_ppm: 5_000 };
        let fills = vec![create_fill(1, 2, 777, 3)];
        let batch = chain.create_batch(&[create_fills_receipt(MarketId(0), 0, rates, fills)]);
        assert_eq!(list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap()), [expected]);
    }
}

/// The writes of each receipt span two chunks of the logs.
#[test]
fn a_block_with_long_logs_has_one_result_with_and_without_preexecution_and_reverts_whole() {
    let mut chain = create_chain();
    let fill = create_fill(BUYER.0, SELLER.0, 100, 1);
    let batches = Vec::from_iter((0..8).map(|sequence| {
        let mut fills = vec![fill; 500];
        if sequence == 6 {
            fills[499].quantity_lots = FUNDS;
        }
        let receipt = set_first_fill_sequence(create_receipt(sequence, &fills), 1 + 500 * sequence);
        chain.create_batch(&[receipt])
    }));
    let (mut ledger, initial_accounts) = (chain.ledger.clone(), list_accounts(&chain));
    let block = chain.commit_block(1, &[], &batches).unwrap();
    assert_eq!(list_outcomes(&block)[5..], [Settled, Rejected(InsufficientLockedFunds), Settled]);
    assert_eq!(get_atoms(&chain, SELLER, BASE).1, FUNDS - 7 * 500 * 1_000);

    let list_views = |ledger: &Ledger| {
        let selectors =
            (0..ledger.get_account_count()).map(|id| AccountSelector::Id(AccountId(id)));
        Vec::from_iter(selectors.filter_map(|it| ledger.get_account_view(it)))
    };
    for preexecuted_count in [3, 6, 7] {
        for (index, batch) in batches[..preexecuted_count].iter().enumerate() {
            assert_eq!(ledger.preexecute_batch(batch), index < 6);
        }
        ledger.execute_proposal(&block.block, &batches, &mut chain.verifier).unwrap();
        assert_eq!(list_views(&ledger), initial_accounts);
        ledger.revert_block();
        assert_eq!(list_views(&ledger), initial_accounts);
    }
}
