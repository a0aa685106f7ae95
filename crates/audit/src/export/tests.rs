use std::sync::Arc;

use bexley_crypto::NativeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, order_log::create_request};
use bexley_types::*;

use super::actions::{LateRequests, convert_action, list_executed_actions};
use crate::history::VerifiedChain;

fn create_cancel(id: u64) -> Action {
    Action::Cancel { client_order_id: ClientOrderId(id), market: MarketId(0) }
}

fn create_ack(log_height: u64, result: ActionResult) -> RequestResult {
    Ok(RequestAck { log_height: BlockHeight(log_height), results: vec![result] })
}

#[test]
fn lists_each_action_that_reached_a_book_once() {
    let cancelled = Ok(ActionEffect::Cancelled { order_count: 1 });
    let (request_ids, results): (Vec<_>, Vec<_>) = [
        (1, create_ack(5, cancelled)),
        (1, create_ack(5, cancelled)),
        (2, create_ack(4, cancelled)),
        (3, Err(RequestError::SettlementBacklog)),
        (4, create_ack(5, Err(ActionError::LockDeadlineTooNear))),
        (3, create_ack(5, Err(ActionError::PostOnlyWouldCross))),
    ]
    .into_iter()
    .unzip();
    let requests =
        request_ids.into_iter().map(|id| create_request(AccountId(1), id, create_cancel(id)));
    let batch = RequestBatch::new(0, requests.collect());
    let actions = list_executed_actions(
        BlockHeight(5),
        &[LogPayload::Requests(batch)],
        &[results],
        [].into(),
        &mut LateRequests::default(),
    );
    assert_eq!(actions, [1, 3].map(|id| (AccountId(1), create_cancel(id))));
}

#[test]
fn lists_a_total_amend_by_its_effect_on_the_remaining_quantity() {
    let (client_order_id, market, price_ticks) = (ClientOrderId(1), MarketId(0), 100);
    let action =
        Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots: 8 };
    let amend = Action::Amend { client_order_id, market, price_ticks, quantity_lots: 4 };
    for (filled_lots, resting_lots, expected) in [(1, 3, amend), (0, 0, create_cancel(1))] {
        let effect = OrderEffect { filled_lots, resting_lots, ..OrderEffect::default() };
        let results = vec![create_ack(5, Ok(ActionEffect::Order(effect)))];
        let batch = RequestBatch::new(0, vec![create_request(AccountId(1), 1, action)]);
        let actions = list_executed_actions(
            BlockHeight(5),
            &[LogPayload::Requests(batch)],
            &[results],
            [].into(),
            &mut LateRequests::default(),
        );
        assert_eq!(actions, [(AccountId(1), expected)]);
    }
}

#[test]
fn lists_a_total_amend_without_a_price_at_the_last_price_of_its_order() {
    let (account, client_order_id, market) = (AccountId(1), ClientOrderId(1), MarketId(0));
    let success = Ok(ActionEffect::Order(OrderEffect { resting_lots: 8, ..Default::default() }));
    let create_amend =
        |price_ticks| Action::Amend { client_order_id, market, price_ticks, quantity_lots: 8 };
    let steps = [
        (Action::KEEP_PRICE_TICKS, success, create_amend(100)),
        (101, success, create_amend(101)),
        (102, Err(ActionError::PostOnlyWouldCross), create_amend(102)),
        (Action::KEEP_PRICE_TICKS, success, create_amend(101)),
        (
            Action::KEEP_PRICE_TICKS,
            Err(ActionError::OrderNotResting { client_order_id }),
            create_cancel(1),
        ),
    ];
    let requests = steps.iter().zip(1..).map(|(&(price_ticks, ..), request_id)| {
        let action =
            Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots: 8 };
        create_request(account, request_id, action)
    });
    let payloads = [LogPayload::Requests(RequestBatch::new(0, requests.collect()))];
    let results = [steps.map(|(_, result, _)| create_ack(5, result)).into()];
    let prices = [((account, client_order_id), 100)].into();
    let actions = list_executed_actions(
        BlockHeight(5),
        &payloads,
        &results,
        prices,
        &mut LateRequests::default(),
    );
    assert_eq!(actions, steps.map(|(.., expected)| (account, expected)));
}

#[test]
fn converts_actions_that_a_trace_cannot_express() {
    let order = NewOrder {
        client_order_id: ClientOrderId(1),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::CancelMaker,
        price_ticks: 1,
        quantity_lots: 1,
    };
    let time_in_force = TimeInForce::GoodTillTime { expires_at: Timestamp(9) };
    let cancel_all = |market: Option<u16>| Action::CancelAll { market: market.map(MarketId) };
    for (action, expected_actions, is_exact) in [
        (Action::Place(order), vec![Action::Place(order)], true),
        (Action::Place(NewOrder { time_in_force, ..order }), vec![Action::Place(order)], false),
        (cancel_all(None), vec![cancel_all(Some(0)), cancel_all(Some(1))], true),
        (Action::ScheduleCancelAll { trigger_at: None }, vec![], false),
    ] {
        assert_eq!(convert_action(action, 2), (expected_actions, is_exact));
    }
}

#[test]
fn verified_chain_refuses_an_omitted_or_unsigned_block() {
    let mut chain = TestChain::new(NativeCrypto::new_shared(), TestConfig::default());
    let blocks = [(); 3].map(|()| chain.commit_block(1_000, &[], &[]).unwrap());
    let read_blocks = |blocks: &[&SettlementBlock]| {
        let blocks = blocks.iter().map(|block| Ok(Arc::new((*block).clone())));
        let mut verified = VerifiedChain::new(&chain.genesis.header, &[], blocks)?;
        while verified.read_block()?.is_some() {}
        verified.verify_finality()
    };
    let [first, second, third] = &blocks;
    read_blocks(&[first, second, third]).unwrap();
    let error = read_blocks(&[first, third]).unwrap_err();
    assert_eq!(error.to_string(), "block 3 does not extend its parent");
    let unsigned = SettlementBlock { proof: first.proof.clone(), ..second.clone() };
    assert_eq!(read_blocks(&[first, &unsigned]).unwrap_err().to_string(), "block 2 is not final");
}

#[test]
fn verified_chain_refuses_what_the_anchors_retired_validators_sign() {
    let create_chain = || TestChain::new(NativeCrypto::new_shared(), TestConfig::default());
    let genesis = create_chain().genesis.header;
    let read_blocks = |blocks: &[SettlementBlock], anchor: &[Arc<ValidatorHandover>]| {
        let blocks = blocks.iter().map(|block| Ok(Arc::new(block.clone())));
        let mut verified = VerifiedChain::new(&genesis, anchor, blocks)?;
        while verified.read_block()?.is_some() {}
        verified.verify_finality()?;
        anyhow::Ok(verified.get_validators().get_handovers(Epoch(0)).to_vec())
    };
    let genuine = create_chain().rotate_validators(10..14);
    let anchor = read_blocks(&genuine, &[]).unwrap();
    read_blocks(&genuine, &anchor).unwrap();
    let mut fork = create_chain();
    let extended = [(); 3].map(|()| fork.commit_block(1_000, &[], &[]).unwrap());
    for (blocks, expected) in [
        (&extended[..], "ended at height 2"),
        (&extended[..2], "ends before the anchor"),
        (&create_chain().rotate_validators(20..24), "another end in the anchor"),
    ] {
        read_blocks(blocks, &[]).unwrap();
        let error = read_blocks(blocks, &anchor).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn omits_what_a_session_superseded_or_spared() {
    let missing = Err(ActionError::OrderNotResting { client_order_id: ClientOrderId(1) });
    let cancel_all = Action::CancelAll { market: None };
    let steps = [
        (4, create_cancel(1), missing),
        (3, create_cancel(1), missing),
        (
            2,
            Action::ScheduleCancelAll { trigger_at: None },
            Err(ActionError::Superseded { floor: 0 }),
        ),
        (1, cancel_all, Ok(ActionEffect::Cancelled { order_count: 0 })),
    ];
    let requests = steps.map(|(sequence, action, _)| {
        let (mut signed, session_id) =
            (create_request(AccountId(1), sequence, action), SessionId(1));
        signed.request.set_session(SessionHeader {
            session_id,
            sequence,
            floor: 0,
            requires_switch: false,
        });
        signed
    });
    let payloads = [LogPayload::Requests(RequestBatch::new(0, requests.into()))];
    let results = [steps.map(|(.., result)| create_ack(5, result)).into()];
    let mut late_requests = LateRequests::default();
    let actions =
        list_executed_actions(BlockHeight(5), &payloads, &results, [].into(), &mut late_requests);
    assert_eq!(actions, [create_cancel(1), cancel_all].map(|action| (AccountId(1), action)));
    assert_eq!(late_requests.cancel_all_count, 1);
}
