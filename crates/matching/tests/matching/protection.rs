//! Price bands, the minimum notional, a key's limits, fee tiers and rebates.

use bexley_matching::MatchingEngine;
use bexley_types::{ActionError::*, client_protocol::AccountSelector, *};

use crate::{harness::*, speculation::assert_reverts_change_nothing};

/// Any valid key that does not own `ALICE`.
fn get_trading_key(exchange: &Exchange) -> Ed25519PublicKey {
    exchange.chain.genesis.issuer.get_public_key()
}

fn create_exchange(version: RulesVersion, limits: Vec<KeyLimit>) -> Exchange {
    let mut exchange = Exchange::with_config(|config| {
        (config.rules_version, config.market_count) = (version, 2);
        config.market.fee_rates = FeeRates { maker_ppm: 200, taker_ppm: 500 };
    });
    let key = TradingKey { public_key: get_trading_key(&exchange), expires_at: None, limits };
    exchange.commit_command(ALICE, OwnerOperation::AddTradingKey(key));
    exchange
}

fn submit_with_key(exchange: &mut Exchange, action: impl ToAction) -> Result<(), ActionError> {
    let public_key = get_trading_key(exchange);
    let request =
        Request { public_key, ..exchange.create_request(ALICE, vec![action.to_action()]) };
    exchange.submit_request(&request).unwrap().results[0].map(drop)
}

fn trade_at(exchange: &mut Exchange, price_ticks: u64) {
    exchange.enter_order(BOB, create_bid(90, price_ticks, 1));
    assert_eq!(exchange.enter_order(CAROL, create_ask(90, price_ticks, 1)).filled_lots, 1);
}

fn get_reference(exchange: &Exchange) -> Option<u64> {
    exchange.engine.get_order_book(MARKET, 0).unwrap().reference_price_ticks
}

fn set_limits(exchange: &mut Exchange, limits: MarketLimits) {
    exchange.commit_proposal(GovernanceOperation::SetMarketLimits { market: MARKET, limits });
}

#[test]
fn trading_key_cannot_give_funds_away_by_default() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    trade_at(exchange, 11_000);
    // The accomplice's own trades do not move the band, however long ago they were.
    trade_at(exchange, 1);
    exchange.enter_order(BOB, create_bid(1, 1, 50));
    (0..10).for_each(|_| _ = exchange.advance_settlement(SECOND_US, &[], 9));
    exchange.restart_engine();
    let [below, above] = [10_000, 12_100].map(|edge_ticks| Err(OutsidePriceBand { edge_ticks }));
    assert_eq!(submit_with_key(exchange, create_ask(1, 1, 50)), below);
    assert_eq!(submit_with_key(exchange, create_ask(1, 9_999, 50)), below);
    assert_eq!(submit_with_key(exchange, create_bid(1, 12_101, 1)), above);
    assert_eq!(submit_with_key(exchange, create_bid(2, 2, 1)), Ok(()));
    assert_eq!(submit_with_key(exchange, create_ask(1, 10_000, 50)), Ok(()));
    assert_eq!(submit_with_key(exchange, create_amend(1, 1, 49)), below);
    assert_eq!(exchange.list_levels(Side::Sell), [(10_000, 50)]);
}

#[test]
fn band_follows_a_crash_at_the_drift_rate() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    trade_at(exchange, 100_000);
    exchange.enter_order(BOB, create_bid(1, 50_000, 1));
    submit_with_key(exchange, create_ask(1, 100_000, 1)).unwrap();
    let mut elapsed_seconds = 0;
    while let Err(OutsidePriceBand { edge_ticks }) =
        submit_with_key(exchange, create_amend(1, 50_000, 1))
    {
        submit_with_key(exchange, create_amend(1, edge_ticks, 1)).unwrap();
        exchange.advance_settlement(SECOND_US - 2 * BLOCK_INTERVAL_US, &[], 9);
        elapsed_seconds += 1;
        assert!(elapsed_seconds <= 121, "the market is frozen");
    }
    // 1.1 * 1.005^120 is 2.
    assert!(elapsed_seconds >= 119 && exchange.list_levels(Side::Buy).is_empty());
}

#[test]
fn close_quotes_or_governance_set_the_reference_price() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    exchange.submit_actions(BOB, [create_bid(1, 10, 1), create_ask(2, 1_010, 1)]);
    exchange.advance_settlement(SECOND_US, &[], 0);
    assert_eq!(get_reference(exchange), None);
    exchange.enter_order(BOB, create_bid(3, 990, 1));
    exchange.advance_settlement(SECOND_US, &[], 0);
    assert_eq!(get_reference(exchange), Some(1_000));
    let set_price =
        |price_ticks| GovernanceOperation::SetReferencePrice { market: MARKET, price_ticks };
    let outcome = exchange.commit_transaction(exchange.chain.create_proposal(set_price(0)));
    assert_eq!(outcome, Err(ErrorCode::InvalidReferencePrice.into()));
    assert_eq!(get_reference(exchange), Some(1_000));
    exchange.commit_proposal(set_price(5));
    exchange.advance_settlement(SECOND_US, &[], 0);
    assert_eq!(get_reference(exchange), Some(6));
}

#[test]
fn governance_sets_the_minimum_notional_and_an_owner_band() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    trade_at(exchange, 1_000);
    let min_notional = exchange.chain.genesis.config.market.compute_quote_amount(1_000, 5).unwrap();
    let (trading_key_band_ppm, owner_key_band_ppm) = (None, Some(10_000));
    set_limits(
        exchange,
        MarketLimits {
            min_notional,
            trading_key_band_ppm,
            owner_key_band_ppm,
            ..MarketLimits::DEFAULT
        },
    );
    let too_small = Err(BelowMinNotional { min_notional });
    assert_eq!(exchange.submit_action(BOB, create_bid(1, 999, 5)), too_small);
    exchange.enter_order(BOB, create_bid(1, 1_000, 5));
    assert_eq!(exchange.submit_action(BOB, create_amend(1, 999, 4)), too_small);
    exchange.enter_order(BOB, create_amend(1, 1_000, 4));
    let outside = Err(OutsidePriceBand { edge_ticks: 1_010 });
    assert_eq!(exchange.submit_action(BOB, create_bid(2, 1_011, 5)), outside);
    assert_eq!(submit_with_key(exchange, create_bid(1, 9_000, 5)), Ok(()));
}

#[test]
fn key_trades_only_its_markets_and_sizes() {
    let limit = KeyLimit { market: MARKET, max_quantity_lots: 10 };
    let exchange = &mut create_exchange(RulesVersion::V2, vec![limit]);
    exchange.restart_engine();
    let too_large = Err(KeyLimitExceeded { market: MARKET, max_quantity_lots: 10 });
    assert_eq!(submit_with_key(exchange, create_bid(1, 100, 11)), too_large);
    assert_eq!(submit_with_key(exchange, create_bid(1, 100, 10)), Ok(()));
    assert_eq!(submit_with_key(exchange, create_amend(1, 100, 11)), too_large);
    let market = MarketId(1);
    let result = submit_with_key(exchange, NewOrder { market, ..create_bid(2, 100, 1) });
    assert_eq!(result, Err(KeyLimitExceeded { market, max_quantity_lots: 0 }));
    // It may reduce or cancel the owner's order, but not move it.
    exchange.enter_order(ALICE, create_bid(3, 100, 50));
    assert_eq!(submit_with_key(exchange, create_amend(3, 101, 40)), too_large);
    assert_eq!(submit_with_key(exchange, create_amend(3, 100, 40)), Ok(()));
    assert_eq!(submit_with_key(exchange, create_cancel(3)), Ok(()));

    let (public_key, limits) = (get_trading_key(exchange), vec![limit; 2]);
    let key = OwnerOperation::AddTradingKey(TradingKey { public_key, expires_at: None, limits });
    let outcome = exchange.commit_transaction(exchange.chain.create_command(ALICE, key));
    assert_eq!(outcome, Err(ErrorCode::InvalidKeyLimits.into()));
}

#[test]
fn rules_version_1_has_no_band_and_no_rebate() {
    let exchange = &mut create_exchange(RulesVersion::V1, Vec::new());
    trade_at(exchange, 11_000);
    assert_eq!(
        (get_reference(exchange), submit_with_key(exchange, create_ask(1, 1, 5))),
        (None, Ok(()))
    );
    let fee_rates = FeeRates { maker_ppm: -1, taker_ppm: 5 };
    let proposal = GovernanceOperation::SetFeeRates { market: MARKET, fee_rates };
    let reason = "fee rate 4294967295 exceeds max_fee_rate_ppm 10000".into();
    let outcome = exchange.commit_transaction(exchange.chain.create_proposal(proposal));
    assert_eq!(outcome, Err(TransactionError::InvalidArgument { reason }));
}

fn get_total(exchange: &Exchange, account: AccountId, asset: AssetId) -> i64 {
    let view = exchange.chain.ledger.get_account_view(AccountSelector::Id(account)).unwrap();
    let balances = view.balances.iter().filter(|balance| balance.asset == asset);
    balances.map(|balance| (balance.available.0 + balance.locked.0) as i64).sum()
}

#[test]
fn tiers_lower_fees_and_the_rebate_stops_at_the_taker_fee() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    let rates = |maker_ppm, taker_ppm| FeeRates { maker_ppm, taker_ppm };
    let set_tier = |tier, fee_rates| GovernanceOperation::SetFeeTier(FeeTier { tier, fee_rates });
    let assign = |tier, accounts: &[_]| GovernanceOperation::AssignFeeTier {
        tier,
        accounts: accounts.to_vec(),
    };
    for (operation, code) in [
        (set_tier(1, rates(-301, 300)), ErrorCode::FeeRateTooHigh),
        (assign(Some(1), &[ALICE]), ErrorCode::UnknownFeeTier),
    ] {
        assert_eq!(
            exchange.commit_transaction(exchange.chain.create_proposal(operation)),
            Err(code.into())
        );
    }
    exchange.commit_proposal(set_tier(1, rates(-300, 900)));
    exchange.commit_proposal(set_tier(2, rates(900, 100)));
    exchange.commit_proposal(assign(Some(1), &[ALICE]));
    exchange.commit_proposal(assign(Some(2), &[CAROL]));
    exchange.restart_engine();
    let fee_account = exchange.chain.ledger.get_parameters().fee_account;
    let list_totals = |exchange: &Exchange| {
        [ALICE, BOB, CAROL, fee_account].map(|account| get_total(exchange, account, QUOTE))
    };
    let initial = list_totals(exchange);
    let value = exchange.chain.genesis.config.market.compute_quote_amount(10_001, 100).unwrap().0;

    exchange.enter_order(ALICE, create_bid(1, 10_001, 200));
    let requests = [BOB, CAROL].map(|account| {
        exchange.create_request(account, vec![create_ask(1, 10_001, 100).to_action()])
    });
    exchange.submit_requests(requests.into());
    let receipts = list_receipts(&exchange.unsubmitted_batches);
    let receipt_rates = receipts.iter().map(|receipt| match receipt.body {
        ReceiptBody::Fills { fee_rates, .. } => fee_rates,
        ref body => unreachable!("{body:?} has no fills"),
    });
    assert_eq!(Vec::from_iter(receipt_rates), [rates(-300, 500), rates(-100, 100)]);
    // No change after the match alters or voids its fills.
    exchange.commit_proposal(assign(None, &[ALICE, CAROL]));
    set_limits(exchange, MarketLimits { min_notional: Amount(u64::MAX), ..MarketLimits::DEFAULT });
    assert_eq!(exchange.settle_batches(9), [ReceiptOutcome::Settled; 2]);

    let fees = [500, 100].map(|ppm| (value * ppm).div_ceil(1_000_000) as i64);
    let (rebate, value) =
        ((value * 300 / 1_000_000 + value * 100 / 1_000_000) as i64, value as i64);
    let changes =
        [rebate - 2 * value, value - fees[0], value - fees[1], fees[0] + fees[1] - rebate];
    assert!(rebate > 0);
    assert_eq!(list_totals(exchange), std::array::from_fn(|index| initial[index] + changes[index]));
}

#[test]
fn close_quotes_replace_the_first_fill_only_for_a_minute() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    trade_at(exchange, 1);
    exchange.submit_actions(BOB, [create_bid(1, 990, 1), create_ask(2, 1_010, 1)]);
    exchange.advance_settlement(SECOND_US, &[], 9);
    assert_eq!(get_reference(exchange), Some(1_000));
    exchange.advance_settlement(60 * SECOND_US, &[], 9);
    exchange.restart_engine();
    exchange.submit_actions(BOB, [create_amend(1, 10, 1), create_amend(2, 11, 1)]);
    exchange.advance_settlement(SECOND_US, &[], 9);
    assert_eq!(get_reference(exchange), Some(996));
}

#[test]
fn stated_price_protects_a_new_market_and_restarted_books() {
    let exchange = &mut create_exchange(RulesVersion::V2, Vec::new());
    let listed = exchange.chain.genesis.config.market;
    let market = Market { base_asset: QUOTE, quote_asset: BASE, ..listed };
    let reference_price_ticks = 1_100;
    exchange.commit_proposal(GovernanceOperation::ListMarketWithPrice {
        market,
        reference_price_ticks,
    });
    let result = submit_with_key(exchange, NewOrder { market: MarketId(2), ..create_ask(1, 1, 1) });
    assert_eq!(result, Err(OutsidePriceBand { edge_ticks: 1_000 }));
    exchange.commit_proposal(GovernanceOperation::SetReferencePrice {
        market: MARKET,
        price_ticks: 2_200,
    });
    exchange.engine = MatchingEngine::new(exchange.chain.ledger.clone(), &exchange.header);
    trade_at(exchange, 1);
    let result = submit_with_key(exchange, create_ask(1, 1, 1));
    assert_eq!(result, Err(OutsidePriceBand { edge_ticks: 2_000 }));
}

fn create_total_amend(total_quantity_lots: u64) -> Action {
    Action::AmendTotal {
        client_order_id: ClientOrderId(1),
        market: MARKET,
        price_ticks: 100,
        total_quantity_lots,
    }
}

#[test]
fn key_limit_bounds_the_total_of_an_amended_order() {
    let limit = KeyLimit { market: MARKET, max_quantity_lots: 10 };
    let exchange = &mut create_exchange(RulesVersion::NEWEST, vec![limit]);
    submit_with_key(exchange, create_bid(1, 100, 10)).unwrap();
    exchange.enter_order(BOB, create_ask(1, 100, 9));
    let too_large = Err(KeyLimitExceeded { market: MARKET, max_quantity_lots: 10 });
    assert_eq!(submit_with_key(exchange, create_total_amend(11)), too_large);
    assert_eq!(submit_with_key(exchange, create_amend(1, 100, 2)), too_large);
    assert_eq!(submit_with_key(exchange, create_amend(1, 101, 1)), Ok(()));
}

#[test]
fn a_total_of_zero_cancels_the_order() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST, Vec::new());
    submit_with_key(exchange, create_bid(1, 100, 10)).unwrap();
    exchange.enter_order(BOB, create_ask(1, 100, 4));
    assert_eq!(submit_with_key(exchange, create_total_amend(1_000_004)), Ok(()));
    assert_eq!(submit_with_key(exchange, create_total_amend(0)), Ok(()));
    assert_eq!(exchange.list_levels(Side::Buy), []);
}

#[test]
fn cancelled_orders_do_not_move_the_reference_price() {
    let exchange = &mut create_exchange(RulesVersion::NEWEST, Vec::new());
    trade_at(exchange, 1_000);
    exchange.submit_actions(ALICE, (0..9_000).map(|id| create_ask(id, 500, 1)));
    exchange.submit_action(ALICE, Action::CancelAll { market: None }).unwrap();
    exchange.execute_block(SECOND_US, Vec::new());
    assert_ne!(exchange.get_claims(ALICE, BASE).0, 0, "the orders await removal");
    assert_eq!(get_reference(exchange), Some(1_000));
}

fn create_order(side: Side, time_in_force: TimeInForce, id: u64, price_ticks: u64) -> NewOrder {
    NewOrder { side, time_in_force, ..create_bid(id, price_ticks, 1) }
}

/// Sends a market order that is capped at the band's edge, and returns whether it filled.
fn submit_at_edge(exchange: &mut Exchange, side: Side) -> bool {
    let edge_ticks = compute_band_edge(get_reference(exchange).unwrap(), 100_000, side);
    submit_with_key(exchange, create_order(side, TimeInForce::Ioc, 1, edge_ticks)).unwrap();
    exchange.get_last_result().fill_count > 0
}

fn advance_to_next_second(exchange: &mut Exchange) {
    exchange.advance_settlement(SECOND_US - exchange.get_log_time().0 % SECOND_US, &[], 9);
}

/// The reference price is 100,000, and the book has one order for each of `quotes`.
fn create_quoted_market(version: RulesVersion, quotes: &[(Side, u64)]) -> Exchange {
    let mut exchange = create_exchange(version, Vec::new());
    let price_ticks = 100_000;
    exchange
        .commit_proposal(GovernanceOperation::SetReferencePrice { market: MARKET, price_ticks });
    for (id, &(side, price_ticks)) in (0..).zip(quotes) {
        exchange.enter_order(BOB, create_order(side, TimeInForce::Gtc, id, price_ticks));
    }
    exchange
}

#[test]
fn market_orders_move_the_band_across_a_gap_at_the_drift_rate() {
    for (version, expected_seconds) in [(RulesVersion::V3, None), (RulesVersion::V4, Some(26))] {
        for (side, maker_ticks) in [(Side::Sell, 80_000), (Side::Buy, 125_000)] {
            let exchange =
                &mut create_quoted_market(version, &[(side.get_opposite(), maker_ticks)]);
            let initial_engine = exchange.engine.clone();
            exchange.history.clear();
            let elapsed_seconds = (0..45).find(|_| {
                let is_filled = (0..3).any(|_| submit_at_edge(exchange, side));
                exchange.restart_engine();
                advance_to_next_second(exchange);
                is_filled
            });
            // 1.1 * 1.005^26 is 1.252.
            assert_eq!(elapsed_seconds, expected_seconds, "{side:?}");
            assert_reverts_change_nothing(initial_engine, exchange, 5);
        }
    }
}

#[test]
fn unfilled_orders_move_the_band_only_toward_a_price_outside_it() {
    use Side::*;
    let (low_bid, high_ask) = ((Buy, 1), (Sell, 200_000));
    for (quotes, orders, expected_ticks) in [
        (&[low_bid][..], &[(Sell, 95_000)][..], 99_503),
        (&[low_bid, high_ask], &[(Sell, 95_000)], 99_503),
        (&[low_bid], &[], 100_000),
        (&[], &[(Sell, 95_000)], 100_000),
        (&[low_bid], &[(Sell, 100_000)], 100_000),
        (&[low_bid], &[(Buy, 105_000)], 100_000),
        (&[low_bid, (Buy, 90_910)], &[(Sell, 95_000)], 100_000),
        (&[low_bid, high_ask], &[(Sell, 95_000), (Buy, 105_000)], 100_000),
    ] {
        let exchange = &mut create_quoted_market(RulesVersion::V4, quotes);
        for &(side, price_ticks) in orders {
            submit_with_key(exchange, create_order(side, TimeInForce::Ioc, 1, price_ticks))
                .unwrap();
        }
        // An order counts in one second only.
        (0..3).for_each(|_| advance_to_next_second(exchange));
        assert_eq!(get_reference(exchange), Some(expected_ticks), "{quotes:?}, {orders:?}");
    }
}

#[test]
fn cancel_only_market_accepts_only_reductions() {
    let not_open = Err(MarketNotOpen { market: MARKET });
    for (version, expected, expected_lots) in
        [(RulesVersion::V3, not_open, 10), (RulesVersion::V4, Ok(()), 4)]
    {
        let exchange = &mut create_exchange(version, Vec::new());
        exchange.enter_order(ALICE, create_bid(1, 100, 10));
        let status = MarketStatus::CancelOnly;
        exchange.commit_proposal(GovernanceOperation::SetMarketStatus { market: MARKET, status });
        for action in [create_amend(1, 100, 10), create_amend(1, 99, 5), create_total_amend(11)] {
            assert_eq!(submit_with_key(exchange, action), not_open);
        }
        let reduce_total = Action::AmendTotal {
            client_order_id: ClientOrderId(1),
            market: MARKET,
            price_ticks: Action::KEEP_PRICE_TICKS,
            total_quantity_lots: 4,
        };
        for action in [create_amend(1, 100, 8), create_total_amend(6), reduce_total] {
            assert_eq!(submit_with_key(exchange, action), expected);
        }
        assert_eq!(exchange.list_levels(Side::Buy), [(100, expected_lots)]);
        assert_eq!(exchange.get_claims(ALICE, QUOTE), (100 * expected_lots, 0));
    }
}

#[test]
fn a_guardians_pause_keeps_the_book_and_refuses_orders_until_it_ends() {
    let mut exchange = Exchange::new();
    exchange.commit_proposal(exchange.chain.genesis.create_guardian_operation(60 * SECOND_US));
    exchange.submit_actions(ALICE, [create_ask(1, 10, 1), create_ask(2, 10, 1)]);
    exchange.commit_transaction(exchange.chain.create_pause(None, SECOND_US)).unwrap();
    exchange.restart_engine();
    let result = exchange.submit_action(BOB, create_bid(1, 10, 2));
    assert_eq!(result, Err(ActionError::MarketNotOpen { market: MARKET }));
    exchange.submit_action(ALICE, create_cancel(2)).unwrap();
    exchange.advance_settlement(SECOND_US + 1, &[], 0);
    assert_eq!(exchange.enter_order(BOB, create_bid(1, 10, 2)).filled_lots, 1);
}
