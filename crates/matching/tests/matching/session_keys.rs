//! Each key has its own sessions, and those of rules version 4 continue after the activation.

use bexley_types::*;

use crate::{harness::*, sessions::create_header, speculation::assert_reverts_change_nothing};

/// Gives `ALICE` the trading key that is derived from `seed`.
pub fn add_trading_key(exchange: &mut Exchange, seed: u32) -> Ed25519PublicKey {
    let public_key = exchange.chain.genesis.create_owner(AccountId(seed)).get_public_key();
    exchange
        .commit_command(ALICE, OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)));
    public_key
}

/// Without `public_key`, the owner signs.
fn submit_action(
    exchange: &mut Exchange,
    public_key: Option<Ed25519PublicKey>,
    header: SessionHeader,
    action: impl ToAction,
) -> ActionResult {
    let mut request = exchange.create_request(ALICE, vec![action.to_action()]);
    request.public_key = public_key.unwrap_or(request.public_key);
    request.expires_at = request.expires_at.max(Timestamp(header.sequence));
    request.set_session(header);
    exchange.submit_request(&request).unwrap().results[0]
}

fn create_schedule(trigger_at: Timestamp) -> Action {
    Action::ScheduleSessionCancel { trigger_at: Some(trigger_at) }
}

fn list_session_orders(exchange: &Exchange) -> Vec<u64> {
    let orders = exchange.engine.get_sessions(ALICE).unwrap().orders;
    let mut ids = Vec::from_iter(orders.iter().map(|order| order.client_order_id.0));
    ids.sort_unstable();
    ids
}

pub fn activate_version_5(exchange: &mut Exchange) {
    let activation = RulesActivation { version: RulesVersion::V5, height: BlockHeight(0) };
    exchange.commit_proposal(GovernanceOperation::ActivateRules(activation));
    exchange.advance_settlement(0, &[], 0);
    assert_eq!(exchange.engine.get_ledger().get_rules_version(), RulesVersion::V5);
}

#[test]
fn a_keys_switches_take_none_of_the_owners_and_fire_at_its_revocation() {
    let mut exchange = Exchange::new();
    let (initial_engine, now) = (exchange.engine.clone(), exchange.get_log_time().0);
    let public_key = add_trading_key(&mut exchange, 99);
    let schedule = create_schedule(Timestamp::MAX);
    for session_id in 1..=u64::from(MAX_ARMED_SESSIONS_PER_ACCOUNT) {
        let header = create_header(session_id, now);
        submit_action(&mut exchange, Some(public_key), header, schedule).unwrap();
    }
    submit_action(&mut exchange, None, create_header(99, now), schedule).unwrap();
    for (signer, id) in [(None, 1), (Some(public_key), 2)] {
        submit_action(&mut exchange, signer, create_header(1, now), create_bid(id, 1, 1)).unwrap();
    }
    exchange.restart_engine();
    exchange.commit_command(ALICE, OwnerOperation::RevokeTradingKey { public_key });
    exchange.execute_block(1, Vec::new());
    assert_eq!(list_session_orders(&exchange), [1]);
    let switches = exchange.engine.get_sessions(ALICE).unwrap().switches;
    assert!(switches.iter().map(|switch| switch.session_id.0).eq([99]));
    assert_reverts_change_nothing(initial_engine, &exchange, 5);
}

#[test]
fn another_keys_cancel_leaves_the_owners_tombstone() {
    let mut exchange = Exchange::new();
    let (public_key, now) = (add_trading_key(&mut exchange, 99), exchange.get_log_time().0);
    let cancel = Action::CancelAll { market: None };
    submit_action(&mut exchange, None, create_header(1, now + 2), cancel).unwrap();
    submit_action(&mut exchange, Some(public_key), create_header(1, now), cancel).unwrap();
    exchange.restart_engine();
    let result = submit_action(&mut exchange, None, create_header(1, now + 1), create_bid(1, 1, 1));
    assert_eq!(result, Err(ActionError::Superseded { floor: 0 }));
}

#[test]
fn a_session_keeps_its_switch_orders_and_tombstones_across_the_activation() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
    let (initial_engine, now) = (exchange.engine.clone(), exchange.get_log_time());
    let submit = |exchange: &mut Exchange, offset_us, action: Action| {
        let header = SessionHeader { requires_switch: true, ..create_header(1, now.0 + offset_us) };
        submit_action(exchange, None, header, action)
    };
    submit(&mut exchange, 1, create_schedule(now.add_us(5 * SECOND_US))).unwrap();
    submit(&mut exchange, 2, create_bid(1, 1, 1).to_action()).unwrap();
    submit(&mut exchange, 4, create_cancel(2)).unwrap_err();
    activate_version_5(&mut exchange);
    exchange.restart_engine();

    let superseded = Err(ActionError::Superseded { floor: 0 });
    assert_eq!(submit(&mut exchange, 0, create_schedule(Timestamp::MAX)), superseded);
    assert_eq!(submit(&mut exchange, 3, create_bid(2, 1, 1).to_action()), superseded);
    submit(&mut exchange, 5, create_bid(3, 1, 1).to_action()).unwrap();
    submit(&mut exchange, 6, create_schedule(now.add_us(20 * SECOND_US))).unwrap();
    for expected in [&[1, 3][..], &[]] {
        exchange.restart_engine();
        exchange.execute_block(10 * SECOND_US, Vec::new());
        assert_eq!(list_session_orders(&exchange), expected);
    }
    assert_reverts_change_nothing(initial_engine, &exchange, 6);
}

#[test]
fn the_owners_fence_removes_an_order_that_another_key_placed_before_the_activation() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
    let (public_key, now) = (add_trading_key(&mut exchange, 99), exchange.get_log_time().0);
    let header = create_header(1, now + 55 * SECOND_US);
    submit_action(&mut exchange, Some(public_key), header, create_bid(1, 1, 1)).unwrap();
    activate_version_5(&mut exchange);
    let result = submit_action(&mut exchange, None, create_header(1, now), Action::FenceAccount);
    assert_eq!(result, Ok(ActionEffect::Cancelled { order_count: 1 }));
}

#[test]
#[should_panic(expected = "another key removed the owner's switch")]
fn expected_failure_a_switch_of_rules_version_4_stays_its_signers() {
    let mut exchange = Exchange::with_config(|config| config.rules_version = RulesVersion::V4);
    let (public_key, now) = (add_trading_key(&mut exchange, 99), exchange.get_log_time());
    let schedule = create_schedule(now.add_us(5 * SECOND_US));
    submit_action(&mut exchange, None, create_header(1, now.0), schedule).unwrap();
    submit_action(&mut exchange, None, create_header(1, now.0 + 1), create_bid(1, 1, 1)).unwrap();
    activate_version_5(&mut exchange);
    let removal = Action::ScheduleSessionCancel { trigger_at: None };
    submit_action(&mut exchange, Some(public_key), create_header(1, now.0 + 2), removal).unwrap();
    exchange.execute_block(10 * SECOND_US, Vec::new());
    assert!(list_session_orders(&exchange).is_empty(), "another key removed the owner's switch");
}
