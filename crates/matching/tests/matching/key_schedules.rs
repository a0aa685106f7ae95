//! Each key has its own `ScheduleCancelAll`.

use bexley_types::{client_protocol::OrderStatus, *};

use crate::{
    harness::*,
    safeguards::{get_trigger, settle_and_close},
    session_keys::{activate_version_5, add_trading_key},
    speculation::assert_reverts_change_nothing,
};

/// Without `public_key`, the owner signs. Returns the trigger.
fn schedule_cancel(
    exchange: &mut Exchange,
    public_key: Option<Ed25519PublicKey>,
    delay_s: Option<u64>,
) -> Option<Timestamp> {
    let trigger_at = delay_s.map(|delay_s| exchange.get_log_time().add_us(delay_s * SECOND_US));
    let mut request =
        exchange.create_request(ALICE, vec![Action::ScheduleCancelAll { trigger_at }]);
    request.public_key = public_key.unwrap_or(request.public_key);
    exchange.submit_request(&request).unwrap().results[0].unwrap();
    trigger_at
}

fn revoke_key(exchange: &mut Exchange, public_key: Ed25519PublicKey) {
    exchange.commit_command(ALICE, OwnerOperation::RevokeTradingKey { public_key });
}

#[test]
fn a_trading_key_changes_only_its_own_schedule() {
    for (is_owner_first, closes_epoch) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut exchange = Exchange::new();
        let [first_key, second_key] = [98, 99].map(|it| Some(add_trading_key(&mut exchange, it)));
        let first_key = first_key.filter(|_| !is_owner_first);
        let trigger_at = schedule_cancel(&mut exchange, first_key, Some(50));
        if closes_epoch {
            settle_and_close(&mut exchange);
        }
        for delay_s in [Some(90), None, Some(20), Some(90), None] {
            exchange.restart_engine();
            let second_trigger_at = schedule_cancel(&mut exchange, second_key, delay_s);
            let expected = trigger_at.into_iter().chain(second_trigger_at).min();
            assert_eq!(get_trigger(&exchange, ALICE), expected);
        }
        let renewed_at = schedule_cancel(&mut exchange, first_key, Some(70));
        assert_eq!(get_trigger(&exchange, ALICE), renewed_at);
    }
}

#[test]
fn a_fired_schedule_leaves_the_later_one_of_another_key() {
    let mut exchange = Exchange::new();
    let initial_engine = exchange.engine.clone();
    let public_key = Some(add_trading_key(&mut exchange, 99));
    let owner_trigger_at = schedule_cancel(&mut exchange, None, Some(4));
    schedule_cancel(&mut exchange, public_key, Some(1));
    for (id, delay_s, expected) in [(1, 2, owner_trigger_at), (2, 3, None)] {
        exchange.enter_order(ALICE, create_bid(id, 1, 1));
        exchange.execute_block(delay_s * SECOND_US, Vec::new());
        assert_eq!(exchange.get_order_status(ALICE, id), Some(OrderStatus::Cancelled));
        assert_eq!(get_trigger(&exchange, ALICE), expected);
    }
    assert_reverts_change_nothing(initial_engine, &exchange, 4);
}

#[test]
fn the_owner_key_replaces_every_schedule() {
    for delay_s in [None, Some(90)] {
        let mut exchange = Exchange::new();
        let public_key = Some(add_trading_key(&mut exchange, 99));
        schedule_cancel(&mut exchange, public_key, Some(50));
        exchange.renew_lease();
        let trigger_at = schedule_cancel(&mut exchange, None, delay_s);
        assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
        settle_and_close(&mut exchange);
        assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
    }
}

#[test]
fn a_revocation_removes_only_its_keys_schedule() {
    for (is_recorded, is_added_again) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut exchange = Exchange::new();
        let [old_key, new_key] = [98, 99].map(|seed| add_trading_key(&mut exchange, seed));
        let trigger_at = schedule_cancel(&mut exchange, Some(new_key), Some(90));
        schedule_cancel(&mut exchange, Some(old_key), Some(50));
        if is_recorded {
            exchange.renew_lease();
        }
        revoke_key(&mut exchange, old_key);
        if is_added_again {
            add_trading_key(&mut exchange, 98);
        }
        assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
        settle_and_close(&mut exchange);
        assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
    }
}

#[test]
fn a_schedule_holds_through_a_revocation_and_an_addition_in_one_block() {
    let mut exchange = Exchange::new();
    let public_key = add_trading_key(&mut exchange, 99);
    let trigger_at = schedule_cancel(&mut exchange, Some(public_key), Some(50));
    exchange.renew_lease();
    let addition = OwnerOperation::AddTradingKey(TradingKey::new(public_key, None));
    let transactions = [(1, OwnerOperation::RevokeTradingKey { public_key }), (2, addition)].map(
        |(nonce, operation)| {
            exchange
                .chain
                .genesis
                .sign_command_as(ALICE, OwnerCommand::new(ALICE, nonce, operation))
        },
    );
    exchange.advance_settlement(0, &transactions, 0);
    assert_eq!(exchange.chain.ledger.iter_recorded_triggers().count(), 0);
    settle_and_close(&mut exchange);
    assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
}

#[test]
fn a_trading_key_continues_a_schedule_of_rules_version_4() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
    let public_key = Some(add_trading_key(&mut exchange, 99));
    schedule_cancel(&mut exchange, None, Some(20));
    let trigger_at = schedule_cancel(&mut exchange, public_key, Some(50));
    activate_version_5(&mut exchange);
    exchange.restart_engine();
    assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
    exchange.renew_lease();
    let trigger_at = schedule_cancel(&mut exchange, public_key, Some(90));
    assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
    exchange.renew_lease();
    let receipts = exchange.history.iter().flat_map(|it| list_receipts(&it.2.closed_batches));
    let triggers_us = receipts.filter_map(|receipt| match receipt.body {
        ReceiptBody::Safeguard { safeguard: Safeguard::Schedule { trigger_at_us }, .. } => {
            Some(trigger_at_us)
        }
        _ => (receipt.market == MarketId::UNLOCK).then_some(u64::MAX),
    });
    assert_eq!(Vec::from_iter(triggers_us)[1..], [u64::MAX, 0], "the removal's receipt is last");
    settle_and_close(&mut exchange);
    assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
}

#[test]
fn only_the_owner_key_replaces_the_closure_timeout() {
    for is_replaced in [false, true] {
        let mut exchange = Exchange::new();
        let public_key = Some(add_trading_key(&mut exchange, 99));
        let timeout_us = Some(20 * SECOND_US);
        exchange.commit_command(ALICE, OwnerOperation::SetCancelAfterClosure { timeout_us });
        let mut owner_trigger_at = schedule_cancel(&mut exchange, None, Some(70));
        settle_and_close(&mut exchange);
        let timeout_end = get_trigger(&exchange, ALICE);
        assert!(timeout_end.unwrap() < owner_trigger_at.unwrap());
        // A change of the account's keys removes the entries of unlisted keys.
        add_trading_key(&mut exchange, 98);
        for delay_s in [Some(90), None] {
            exchange.restart_engine();
            schedule_cancel(&mut exchange, public_key, delay_s);
            assert_eq!(get_trigger(&exchange, ALICE), timeout_end);
        }
        exchange.enter_order(ALICE, create_bid(1, 1, 1));
        if is_replaced {
            owner_trigger_at = schedule_cancel(&mut exchange, None, Some(80));
        }
        exchange.execute_block(21 * SECOND_US, Vec::new());
        let expected = if is_replaced { OrderStatus::Resting } else { OrderStatus::Cancelled };
        assert_eq!(exchange.get_order_status(ALICE, 1), Some(expected));
        assert_eq!(get_trigger(&exchange, ALICE), owner_trigger_at);
    }
}

#[test]
#[should_panic(expected = "another key removed the owner's schedule")]
fn expected_failure_a_schedule_of_rules_version_4_stays_its_signers() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
    let public_key = Some(add_trading_key(&mut exchange, 99));
    let trigger_at = schedule_cancel(&mut exchange, None, Some(20));
    activate_version_5(&mut exchange);
    assert_eq!(get_trigger(&exchange, ALICE), trigger_at);
    schedule_cancel(&mut exchange, public_key, None);
    assert!(get_trigger(&exchange, ALICE).is_some(), "another key removed the owner's schedule");
}

#[test]
fn a_new_owner_key_removes_the_schedules_of_all_earlier_keys() {
    let mut exchange = Exchange::new();
    let public_key = Some(add_trading_key(&mut exchange, 99));
    schedule_cancel(&mut exchange, None, Some(50));
    schedule_cancel(&mut exchange, public_key, Some(90));
    exchange.renew_lease();
    assert_eq!(exchange.chain.ledger.iter_recorded_triggers().count(), 2);
    let signer = exchange.chain.genesis.create_owner(AccountId(98));
    let message = create_owner_key_message(&exchange.chain.genesis.chain_id, ALICE, 1);
    let (owner_key, signature) = (signer.get_public_key(), signer.sign_message(&message));
    exchange.commit_command(ALICE, OwnerOperation::SetOwnerKey { owner_key, signature });
    assert_eq!(get_trigger(&exchange, ALICE), None);
    assert_eq!(exchange.chain.ledger.iter_recorded_triggers().count(), 0);
}
