//! Every top-level Borsh decoder. Each must be canonical and allocate in proportion to its input.
#![no_main]

use std::sync::Arc;

use bexley_fuzz::{exchange::Exchange, memory::limit_allocation, scenario::Scenario};
use bexley_replica::{PeerMessage, Record};
use bexley_types::{client_protocol::*, *};
use borsh::{BorshDeserialize, BorshSerialize};

/// Borsh reserves up to 1 MiB for a byte vector before it reads it.
const BASE_ALLOCATION_BYTES: usize = (1 << 20) + (64 << 10);
const MAX_ALLOCATION_PER_INPUT_BYTE: usize = 48;

fn check_decoder<T: BorshSerialize + BorshDeserialize>(input: &[u8]) {
    let limit_bytes = BASE_ALLOCATION_BYTES + MAX_ALLOCATION_PER_INPUT_BYTE * input.len();
    if let Ok(value) = limit_allocation(limit_bytes, || decode_value::<T>(input)) {
        assert_eq!(encode_value(&value), input);
    }
}

fn run_input(input: &[u8]) {
    check_decoder::<PeerMessage>(input);
    check_decoder::<ClientFrame>(input);
    check_decoder::<ServerFrame>(input);
    check_decoder::<Record>(input);
    check_decoder::<SettlementBlock>(input);
    check_decoder::<OrderLogBlock>(input);
}

fn list_responses(scenario: &Scenario) -> Vec<Response> {
    let Exchange { mut chain, engine, .. } = Exchange::create_sample(&scenario.genesis);
    let (account, position) = (AccountId(0), engine.get_position());
    let batches = Vec::from(engine.get_unresolved_batches().clone());
    vec![
        Response::Error(CallError::Malformed { reason: "reason".into() }),
        Response::Ledger(chain.ledger.get_view().into()),
        Response::Account {
            height: BlockHeight(1),
            account: Some(chain.get_account(account).into()),
        },
        Response::TradingAccount {
            position,
            account: engine.get_trading_account(account).map(Box::new),
        },
        Response::OrderBook { position, book: engine.get_order_book(MarketId(0), 5).map(Box::new) },
        Response::Block(Arc::new(chain.commit_block(0, &[], &batches).unwrap())),
    ]
}

fn create_seeds() -> Vec<Vec<u8>> {
    let scenario = Scenario::new(4);
    let (cluster, frames) = scenario.run_cluster(Vec::new(), 30, |_| true);
    let responses = list_responses(&scenario).into_iter();
    (frames.into_iter().map(|(_, frame)| frame.to_vec()))
        .chain([0, 5].into_iter().flat_map(|node| cluster.copy_disk(node).vote_records))
        .chain(responses.map(|response| encode_value(&ServerFrame { call_id: 1, response })))
        .collect()
}

bexley_fuzz::define_target!(run_input, create_seeds);
