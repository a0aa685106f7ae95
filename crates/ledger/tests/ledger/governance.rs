//! Approvals and listings.

use bexley_ledger::{
    AllowanceMultipliers, BlockError, MAX_ASSET_COUNT,
    fixtures::{TestChain, TestConfig, create_fill, create_fills_receipt},
};
use bexley_types::{
    AccountId, Approval, Asset, AssetId, Ed25519PublicKey, ErrorCode, FeeRates,
    GovernanceOperation::*, GovernanceProposal, Market, MarketId, MarketStatus, ReceiptOutcome,
    RulesVersion, Transaction, TransactionEffect, TransactionError::*,
};

use crate::support::*;

fn create_asset(symbol: &str) -> Asset {
    Asset { symbol: symbol.to_owned(), decimals: 2, issuer_key: Ed25519PublicKey([1; 32]) }
}

fn create_unlisted_market(chain: &TestChain) -> Market {
    Market { base_asset: AssetId(2), quote_asset: BASE, ..chain.ledger.get_markets()[0] }
}

#[test]
fn requires_the_threshold_of_distinct_governors() {
    let mut chain = create_chain();
    let proposal = GovernanceProposal::new(0, ListAsset(create_asset("NEW")));
    let message = proposal.create_signing_message(&chain.genesis.chain_id);
    let signers = [chain.genesis.governors.clone(), vec![chain.genesis.issuer.clone()]].concat();
    let sign_proposal = |indexes: &[usize]| {
        let approvals = (indexes.iter().map(|index| &signers[*index]))
            .map(|signer| Approval {
                public_key: signer.get_public_key(),
                signature: signer.sign_message(&message),
            })
            .collect();
        Transaction::Governance { proposal: proposal.clone(), approvals }
    };
    for indexes in [&[][..], &[0], &[0, 0], &[0, 3], &[0, 1, 1]] {
        assert_eq!(chain.ledger.check_transaction(&sign_proposal(indexes)), Err(Unauthorized));
        let result = chain.commit_block(0, &[sign_proposal(indexes)], &[]);
        assert_eq!(
            result.err(),
            Some(BlockError::InvalidTransaction { index: 0, error: Unauthorized })
        );
    }
    assert_eq!(
        chain.commit_transaction(sign_proposal(&[2, 0])),
        Ok(TransactionEffect::AssetListed { asset: AssetId(3) })
    );
    assert_eq!(chain.commit_transaction(sign_proposal(&[0, 1])), Err(SequenceUsed { expected: 1 }));
}

#[test]
fn refuses_invalid_listings() {
    let mut chain = create_chain();
    let market = create_unlisted_market(&chain);
    let fee_rates = FeeRates { maker_ppm: 0, taker_ppm: 10_001 };
    let before = chain.ledger.get_view();
    for (operation, expected_text) in [
        (ListAsset(create_asset("")), "symbol is not"),
        (ListAsset(create_asset("lower")), "symbol is not"),
        (ListAsset(create_asset(&"A".repeat(17))), "symbol is not"),
        (ListAsset(create_asset("A1")), "already listed"),
        (
            ListAsset(Asset { issuer_key: Ed25519PublicKey::ZERO, ..create_asset("NEW") }),
            "small order",
        ),
        (ListMarket(Market { base_asset: BASE, ..market }), "equals quote_asset"),
        (ListMarket(Market { base_atoms_per_lot: 0, ..market }), "base_atoms_per_lot"),
        (ListMarket(Market { quote_atoms_per_tick_lot: 0, ..market }), "quote_atoms_per_tick_lot"),
        (ListMarket(Market { max_price_ticks: 0, ..market }), "max_price_ticks"),
        (ListMarket(Market { fee_rates, ..market }), "exceeds max_fee_rate_ppm"),
        (SetFeeRates { market: MarketId(0), fee_rates }, "exceeds max_fee_rate_ppm"),
    ] {
        assert_reason(run_proposal(&mut chain, operation), expected_text);
    }
    let operation = ListMarket(Market { base_asset: AssetId(3), ..market });
    assert_eq!(run_proposal(&mut chain, operation), Err(UnknownAsset { asset: AssetId(3) }));
    let operation = SetMarketStatus { market: MarketId::UNLOCK, status: MarketStatus::Halted };
    assert_eq!(
        run_proposal(&mut chain, operation),
        Err(UnknownMarket { market: MarketId::UNLOCK })
    );
    let after = chain.ledger.get_view();
    assert_eq!(
        (after.assets, after.markets, after.next_governance_nonce),
        (before.assets, before.markets, 13)
    );
}

#[test]
fn refuses_an_asset_above_the_limit_of_its_rules_version() {
    for (rules_version, limit) in [(RulesVersion(3), 768), (RulesVersion::NEWEST, MAX_ASSET_COUNT)]
    {
        let config =
            TestConfig { market_count: limit as u16 - 2, rules_version, ..create_config() };
        let mut chain = TestChain::new(create_crypto(), config);
        let listed = TransactionEffect::AssetListed { asset: AssetId(limit as u16 - 1) };
        assert_eq!(run_proposal(&mut chain, ListAsset(create_asset("LAST"))), Ok(listed));
        let outcome = run_proposal(&mut chain, ListAsset(create_asset("NEW")));
        assert_eq!(outcome, Err(ErrorCode::AssetLimitReached.into()));
    }
}

#[test]
fn settles_in_a_new_market_at_the_receipts_rates_whatever_its_status() {
    let (mut chain, market) = (create_chain(), MarketId(2));
    let operation = ListMarket(chain.ledger.get_markets()[0]);
    let halt = SetMarketStatus { market: MarketId(0), status: MarketStatus::Halted };
    assert_eq!(run_proposal(&mut chain, halt), APPLIED);
    assert_eq!(run_proposal(&mut chain, operation), Ok(TransactionEffect::MarketListed { market }));
    let resumption = SetMarketStatus { market: MarketId(0), status: MarketStatus::Open };
    assert_reason(run_proposal(&mut chain, resumption), "already listed");
    let (status, fee_rates) = (MarketStatus::Halted, FeeRates::default());
    assert_eq!(run_proposal(&mut chain, SetMarketStatus { market, status }), APPLIED);
    assert_eq!(run_proposal(&mut chain, SetFeeRates { market, fee_rates }), APPLIED);
    assert_eq!(
        chain.ledger.get_markets()[2],
        Market { status, fee_rates, ..chain.ledger.get_markets()[0] }
    );
    let receipt = create_fills_receipt(
        market,
        0,
        FEE_RATES,
        vec![create_fill(BUYER.0, SELLER.0, 10_000, 10)],
    );
    assert_eq!(settle_receipts(&mut chain, &[receipt]), [ReceiptOutcome::Settled]);
    assert_eq!(get_atoms(&chain, FEE_ACCOUNT, QUOTE).0, FUNDS + 100);
}

#[test]
fn checks_a_scheduled_sets_proofs_of_possession_once_whatever_the_transaction_or_result() {
    let mut chain = create_chain();
    let valid_set = chain.genesis.create_matchers(bexley_types::Epoch(1), 4..8).set;
    let mut invalid_set = valid_set.clone();
    invalid_set.members[3].proof_of_possession = valid_set.members[0].proof_of_possession;
    for (set, is_valid) in [(valid_set, true), (invalid_set, false)] {
        let initial_count = chain.verifier.get_pairing_count();
        let mut transaction = chain.create_proposal(ScheduleMatchers(set));
        for _ in 0..2 {
            let result = chain.verifier.verify_transaction(&chain.ledger, &transaction);
            assert_eq!(result.is_ok(), is_valid);
            let Transaction::Governance { approvals, .. } = &mut transaction else { panic!() };
            approvals.reverse();
        }
        assert_eq!(chain.verifier.get_pairing_count(), initial_count + 4);
    }
}

#[test]
fn an_accounts_allowance_overrides_the_default_until_it_is_removed() {
    let mut chain = create_chain();
    for (account, multiplier, expected) in [
        (Some(BUYER), 7, [7, 1]),
        (None, 20, [7, 20]),
        (Some(BUYER), 0, [20, 20]),
        (None, 0, [1, 1]),
    ] {
        assert_eq!(run_proposal(&mut chain, SetAllowance { account, multiplier }), APPLIED);
        let allowances = chain.ledger.get_allowances().unwrap();
        assert_eq!([BUYER, SELLER].map(|account| allowances.get_multiplier(account)), expected);
    }
    let operation = SetAllowance { account: None, multiplier: 1_000_001 };
    assert_eq!(run_proposal(&mut chain, operation), Err(ErrorCode::MultiplierTooHigh.into()));
    let account = AccountId(u32::MAX);
    let operation = SetAllowance { account: Some(account), multiplier: 2 };
    assert_eq!(run_proposal(&mut chain, operation), Err(UnknownAccount { account }));
}

#[test]
fn refuses_an_allowance_above_the_limit_of_accounts() {
    let mut allowances = AllowanceMultipliers::default();
    let mut set_multiplier = |account| allowances.set_multiplier(account, 2);
    (0..65_536).try_for_each(|index| set_multiplier(Some(AccountId(index)))).unwrap();
    assert_eq!([None, Some(AccountId(0))].map(&mut set_multiplier), [Ok(()), Ok(())]);
    assert_eq!(set_multiplier(Some(AccountId(65_536))), Err(ErrorCode::AllowanceLimitReached));
}

#[test]
fn rules_version_1_has_no_allowances() {
    let config = TestConfig { rules_version: bexley_types::RulesVersion::V1, ..create_config() };
    let mut chain = TestChain::new(create_crypto(), config);
    let proposal = chain.create_proposal(SetAllowance { account: None, multiplier: 2 });
    assert!(chain.commit_block(0, &[proposal], &[]).is_err());
    assert_eq!(chain.ledger.get_allowances(), None);
}

#[test]
fn listing_changes_equal_their_single_proposals_or_change_nothing() {
    use bexley_types::ListingChange as Change;
    let (mut chain, mut expected) = (create_chain(), create_chain());
    let market = Market { base_asset: AssetId(3), ..chain.genesis.config.market };
    let list_market = |market| Change::ListMarket { market, reference_price_ticks: Some(5) };
    let list_asset = |symbol| Change::ListAsset { asset: create_asset(symbol), terms: None };
    let set_status = |market, status| Change::SetMarketStatus { market: MarketId(market), status };
    let changes = vec![
        list_asset("NEW"),
        list_market(market),
        set_status(0, MarketStatus::Halted),
        list_market(chain.ledger.get_markets()[0]),
        Change::DelistMarket { market: MarketId(1) },
    ];
    let read_listings = |chain: &TestChain| {
        let (ledger, keys) = (&chain.ledger, chain.ledger.get_settings_view().encryption_keys);
        let restored = chain.genesis.restore_ledger(encode_state(ledger)).unwrap();
        (restored.get_view().compute_listings_digest(), keys, ledger.get_stated_price(MarketId(2)))
    };
    for (last_changes, code) in [
        (vec![list_asset("NEW")], ErrorCode::DuplicateSymbol),
        (vec![list_asset("A1")], ErrorCode::DuplicateSymbol),
        (vec![list_market(market)], ErrorCode::DuplicateMarket),
        (vec![set_status(0, MarketStatus::Open)], ErrorCode::DuplicateMarket),
        (vec![set_status(1, MarketStatus::Open)], ErrorCode::MarketDelisted),
        (vec![set_status(0, MarketStatus::Halted); 2_044], ErrorCode::InvalidListingChangeCount),
    ] {
        let changes = [changes.clone(), last_changes].concat();
        let outcome = run_proposal(&mut chain, ChangeListings { changes });
        assert_eq!(outcome, Err(code.into()));
        assert_eq!(read_listings(&chain), read_listings(&expected), "{code:?}");
    }
    changes.iter().for_each(|it| assert!(run_proposal(&mut expected, it.to_operation()).is_ok()));
    assert_eq!(run_proposal(&mut chain, ChangeListings { changes }), APPLIED);
    assert_eq!(read_listings(&chain), read_listings(&expected));
}
