//! Accounts and halts that span many markets.

use std::collections::BTreeMap;

use bexley_types::{client_protocol::OrderStatus, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{harness::*, speculation::assert_reverts_change_nothing};

/// Above 1,024, where two words of an account's market bitmap share a bit of its filter.
const MARKET_COUNT: u16 = 1_100;

fn create_exchange() -> Exchange {
    Exchange::with_config(|config| (config.market_count, config.account_count) = (MARKET_COUNT, 4))
}

fn create_market_bid(id: u64, market: u16) -> NewOrder {
    NewOrder { market: MarketId(market), ..create_bid(id, 1, 1) }
}

#[test]
fn an_account_lists_and_cancels_exactly_its_markets() {
    let (mut exchange, mut rng) = (create_exchange(), ChaCha8Rng::seed_from_u64(1));
    let first_engine = exchange.engine.clone();
    let markets = [0, 1, 63, 64, 65, 700, 1_024, 1_025, MARKET_COUNT - 1];
    // By market, and then newest first.
    let mut expected = BTreeMap::new();
    for id in 0..600 {
        let market = markets[rng.random_range(0..markets.len())];
        let old_count = expected.len();
        let action = match rng.random_range(0..20) {
            0..10 => {
                expected.insert((market, !id), id);
                Action::Place(create_market_bid(id, market))
            }
            10..16 if old_count > 0 => {
                let key = *expected.keys().nth(rng.random_range(0..old_count)).unwrap();
                let client_order_id = ClientOrderId(expected.remove(&key).unwrap());
                Action::Cancel { client_order_id, market: MarketId(key.0) }
            }
            ..19 => {
                expected.retain(|key, _| key.0 != market);
                Action::CancelAll { market: Some(MarketId(market)) }
            }
            _ => {
                expected.clear();
                Action::CancelAll { market: None }
            }
        };
        let effect = exchange.submit_action(ALICE, action).unwrap();
        if let ActionEffect::Cancelled { order_count } = effect {
            assert_eq!(order_count as usize, old_count - expected.len(), "{action:?}");
        }
        let orders = exchange.engine.get_trading_account(ALICE).unwrap().open_orders;
        let ids = orders.iter().map(|view| view.order.client_order_id.0);
        assert!(ids.eq(expected.values().copied()), "after {action:?}");
    }
    exchange.history.truncate(60);
    assert_reverts_change_nothing(first_engine, &exchange, 7);
}

#[test]
fn a_halt_of_many_markets_closes_every_order_across_restarts() {
    const HALTED_COUNT: u16 = 300;
    const ORDERS_PER_MARKET: u16 = 30;
    let mut exchange = create_exchange();
    let ids = 0..HALTED_COUNT * ORDERS_PER_MARKET;
    exchange.submit_actions(ALICE, ids.map(|id| create_market_bid(id.into(), id % HALTED_COUNT)));
    exchange.submit_actions(BOB, [create_market_bid(1, 298), create_market_bid(2, 299)]);
    let set_statuses = |exchange: &mut Exchange, markets: Vec<u16>, status| {
        let nonces = exchange.chain.ledger.get_view().next_governance_nonce..;
        let proposals = nonces.zip(markets).map(|(nonce, id)| {
            let operation = GovernanceOperation::SetMarketStatus { market: MarketId(id), status };
            exchange.chain.genesis.sign_proposal(GovernanceProposal::new(nonce, operation))
        });
        exchange.advance_settlement(0, &proposals.collect::<Vec<_>>(), 0);
        exchange.restart_engine();
    };
    set_statuses(&mut exchange, (0..HALTED_COUNT).collect(), MarketStatus::Halted);
    set_statuses(&mut exchange, (1..HALTED_COUNT).step_by(2).collect(), MarketStatus::Open);

    // Bob has fewer orders than there are reopened markets.
    assert_eq!(exchange.enter_order(BOB, create_market_bid(3, 299)).resting_lots, 1);
    while exchange.engine.get_next_due_time().is_some() {
        exchange.execute_block(0, Vec::new());
        exchange.restart_engine();
    }
    assert_eq!([ALICE, BOB].map(|account| exchange.get_claims(account, QUOTE)), [(0, 0), (1, 0)]);
    let statuses = [1, 2, 3].map(|id| exchange.get_order_status(BOB, id).unwrap());
    assert_eq!(statuses, [OrderStatus::Cancelled, OrderStatus::Cancelled, OrderStatus::Resting]);
}
