//! Expiry at its boundaries, and mass expiry that spans several blocks.

use bexley_types::{client_protocol::OrderStatus, *};

use crate::{harness::*, snapshots::assert_restores_match};

/// Several times the number that one block removes.
const MASS_ORDER_COUNT: u64 = 9_000;

fn rest_many_asks(exchange: &mut Exchange, time_in_force: TimeInForce) {
    // The newest orders have the worst price, and the sweep starts with them.
    let create_order = |id| set_time_in_force(time_in_force, create_ask(id, 100 + id / 1_000, 1));
    exchange.submit_actions(ALICE, (0..MASS_ORDER_COUNT).map(create_order));
}

fn shorten_lock(exchange: &mut Exchange) {
    exchange
        .commit_command(ALICE, OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) });
}

/// Each function makes all of `ALICE`'s orders due in the block that it executes last.
const MASS_EXPIRIES: [fn(&mut Exchange); 3] = [
    |exchange| {
        let expires_at = exchange.get_log_time().add_us(SECOND_US);
        rest_many_asks(exchange, TimeInForce::GoodTillTime { expires_at });
        exchange.execute_block(SECOND_US, Vec::new());
    },
    |exchange| {
        rest_many_asks(exchange, TimeInForce::Gtc);
        let trigger_at = Some(exchange.get_log_time().add_us(SECOND_US));
        exchange.submit_action(ALICE, Action::ScheduleCancelAll { trigger_at }).unwrap();
        exchange.execute_block(SECOND_US, Vec::new());
    },
    |exchange| {
        rest_many_asks(exchange, TimeInForce::Gtc);
        shorten_lock(exchange);
        exchange.advance_settlement(1, &[], 0);
    },
];

#[test]
fn due_orders_never_match_while_they_await_removal() {
    for expire_orders in MASS_EXPIRIES {
        let mut exchange = Exchange::new();
        exchange.enter_order(CAROL, create_ask(1, 200, 1));
        expire_orders(&mut exchange);
        let stored_count = exchange.get_claims(ALICE, BASE).0 / 1_000;
        assert!(stored_count > 4_000, "removal takes several blocks");
        assert_eq!(exchange.list_levels(Side::Sell), [(200, 1)]);
        assert_eq!(exchange.engine.get_trading_account(ALICE).unwrap().open_orders, []);
        let results = exchange.submit_actions(
            BOB,
            [
                set_time_in_force(TimeInForce::Fok, create_bid(1, 200, 2)),
                set_time_in_force(TimeInForce::PostOnly, create_bid(2, 105, 1)),
                set_time_in_force(TimeInForce::Fok, create_bid(3, 200, 1)),
            ],
        );
        assert!(
            matches!(results[..], [Err(ActionError::FokNotFillable), Ok(_), Ok(_)]),
            "{results:?}"
        );
        assert_eq!(exchange.get_last_result().fill_count, 1);
        assert_eq!(exchange.get_order_status(CAROL, 1), Some(OrderStatus::Filled));
        assert_eq!(
            (exchange.list_levels(Side::Sell), exchange.get_claims(ALICE, BASE)),
            (vec![], (0, 0))
        );
    }
}

#[test]
fn mass_expiry_continues_identically_after_a_restore() {
    for expire_orders in MASS_EXPIRIES {
        let mut exchange = Exchange::new();
        expire_orders(&mut exchange);
        let (first_index, mut snapshots) =
            (exchange.history.len() - 1, vec![list_chunks(&exchange.engine)]);
        while let Some(due_time) = exchange.engine.get_next_due_time() {
            assert!(due_time <= exchange.get_log_time());
            exchange.execute_block(0, Vec::new());
            snapshots.push(list_chunks(&exchange.engine));
        }
        assert_eq!((snapshots.len(), exchange.list_levels(Side::Sell)), (5, vec![]));
        assert_restores_match(&exchange, &snapshots, first_index);
    }
}

#[test]
fn own_request_does_not_revive_due_orders() {
    for expire_orders in MASS_EXPIRIES {
        let mut exchange = Exchange::new();
        expire_orders(&mut exchange);
        let id = MASS_ORDER_COUNT / 2;
        let actions = [Action::ScheduleCancelAll { trigger_at: None }, create_amend(id, 100, 1)];
        let expected = ActionError::OrderNotResting { client_order_id: ClientOrderId(id) };
        assert_eq!(exchange.submit_actions(ALICE, actions)[1], Err(expected));
        assert_eq!(exchange.enter_order(BOB, create_bid(1, 200, 1)).fill_count, 0);
    }
}

#[test]
fn lock_renewal_does_not_revive_due_orders() {
    // The renewal follows the block that makes the orders due, or shares a block with the refund.
    for (first_step_us, second_step_us) in [(1, 0), (0, RECEIPT_TTL_US + 1)] {
        let mut exchange = Exchange::new();
        rest_many_asks(&mut exchange, TimeInForce::Gtc);
        shorten_lock(&mut exchange);
        exchange.advance_settlement(first_step_us, &[], 0);
        let lock = OwnerOperation::Lock {
            asset: BASE,
            amount: Amount(1_000),
            lock_deadline: LedgerTime(bexley_types::MAX_LOCK_DURATION_US),
        };
        exchange.advance_settlement(
            second_step_us,
            &[exchange.chain.create_command(ALICE, lock)],
            0,
        );
        exchange.settle_batches(1);
        assert_eq!(exchange.get_order_status(ALICE, 0), Some(OrderStatus::Expired));
        assert_eq!(exchange.enter_order(BOB, create_bid(1, 200, 2)).fill_count, 0);
        assert_eq!(exchange.enter_order(ALICE, create_ask(0, 200, 1)).fill_count, 1);
        assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
    }
}

#[test]
fn no_order_survives_a_short_halt() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V2);
    rest_many_asks(&mut exchange, TimeInForce::Gtc);
    for status in [MarketStatus::Halted, MarketStatus::Open] {
        assert_ne!(exchange.get_claims(ALICE, BASE).0, 0, "the orders await removal");
        exchange.commit_proposal(GovernanceOperation::SetMarketStatus { market: MARKET, status });
    }
    assert_eq!(
        (exchange.list_levels(Side::Sell), exchange.get_claims(ALICE, BASE)),
        (vec![], (0, 0))
    );
}

#[test]
fn order_and_scheduled_cancel_fire_just_after_their_time() {
    let mut exchange = Exchange::new();
    let [expires_at, trigger_at] =
        [1, 2].map(|seconds| exchange.get_log_time().add_us(seconds * SECOND_US));
    exchange.submit_actions(
        ALICE,
        [
            set_time_in_force(TimeInForce::GoodTillTime { expires_at }, create_ask(1, 100, 1))
                .to_action(),
            create_ask(2, 100, 1).to_action(),
            Action::ScheduleCancelAll { trigger_at: Some(trigger_at) },
        ],
    );
    for (id, time, status) in
        [(1, expires_at, OrderStatus::Expired), (2, trigger_at, OrderStatus::Cancelled)]
    {
        exchange.execute_block(time.get_us_since(exchange.get_log_time()), Vec::new());
        assert_eq!(exchange.get_order_status(ALICE, id), Some(OrderStatus::Resting));
        assert_eq!(exchange.engine.get_next_due_time(), Some(time.add_us(1)));
        exchange.execute_block(1, Vec::new());
        assert_eq!(exchange.get_order_status(ALICE, id), Some(status));
    }
    assert_eq!(exchange.engine.get_next_due_time(), None);
}

#[test]
fn account_trades_until_receipt_deadline_passes_lock_deadline() {
    let mut exchange = Exchange::new();
    shorten_lock(&mut exchange);
    exchange.enter_order(ALICE, create_ask(1, 100, 2));
    assert_eq!(exchange.enter_order(BOB, create_bid(1, 100, 1)).fill_count, 1);
    exchange.advance_settlement(1, &[], 0);
    assert_eq!(exchange.get_order_status(ALICE, 1), Some(OrderStatus::Expired));
    let actions =
        [create_ask(2, 100, 1).to_action(), Action::Unlock { asset: BASE, amount: Amount(1) }];
    assert_eq!(exchange.submit_actions(ALICE, actions), [Err(ActionError::LockDeadlineTooNear); 2]);
    assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
}
