//! Answers clients' reads on a matcher.

use bexley_matching::MatchingEngine;
use bexley_types::{
    BlockHeight, Tier,
    client_protocol::{CallError, Query, Response},
};

use super::chains::Chains;
use crate::{Caller, chain::Application, context::Context, settlement::answer_ledger_query};

/// Answers `caller` from the engine, once it has executed the committed blocks.
fn read_engine(
    context: &mut Context<'_>,
    chains: &Chains,
    caller: Caller,
    min_log_height: BlockHeight,
    read: impl FnOnce(&MatchingEngine) -> Response + Send + 'static,
) -> Result<Option<Response>, CallError> {
    chains.order_log.check_readable(&chains.order_log_application, min_log_height)?;
    chains
        .order_log_application
        .get_executor()
        .submit_read(context, caller, |machine| read(machine.get_engine()));
    Ok(None)
}

/// Returns `None` if the response follows later.
pub(super) fn answer_matcher_query(
    context: &mut Context<'_>,
    chains: &Chains,
    caller: Caller,
    query: Query,
) -> Result<Option<Response>, CallError> {
    match query {
        Query::GetTradingAccount { account, min_log_height } => {
            read_engine(context, chains, caller, min_log_height, move |engine| {
                let account = engine.get_trading_account(account).map(Box::new);
                Response::TradingAccount { position: engine.get_position(), account }
            })
        }
        Query::GetOrder { account, client_order_id, min_log_height } => {
            read_engine(context, chains, caller, min_log_height, move |engine| {
                let order = engine.get_order(account, client_order_id).map(Box::new);
                Response::Order { position: engine.get_position(), order }
            })
        }
        Query::GetRequestAck(request) => {
            read_engine(context, chains, caller, BlockHeight(0), move |engine| {
                let ack = engine.find_retained_ack(&request);
                Response::RequestAck { position: engine.get_position(), ack }
            })
        }
        Query::GetRequestStatus { request } => {
            read_engine(context, chains, caller, BlockHeight(0), move |engine| {
                let status = engine.get_request_status(&request);
                Response::RequestStatus { position: engine.get_position(), status }
            })
        }
        Query::GetSessions { account, min_log_height } => {
            read_engine(context, chains, caller, min_log_height, move |engine| {
                let sessions = engine.get_sessions(account).map(Box::new);
                Response::Sessions { position: engine.get_position(), sessions }
            })
        }
        Query::GetAuctionStatus { market, min_log_height } => {
            read_engine(context, chains, caller, min_log_height, move |engine| {
                let status = engine.get_auction_status(market).map(Box::new);
                Response::AuctionStatus { position: engine.get_position(), status }
            })
        }
        Query::GetOrderBook { market, max_level_count, min_log_height } => {
            let level_count = max_level_count as usize;
            read_engine(context, chains, caller, min_log_height, move |engine| {
                let book = engine.get_order_book(market, level_count).map(Box::new);
                Response::OrderBook { position: engine.get_position(), book }
            })
        }
        Query::GetBookOrders { min_log_height, .. } | Query::GetBalances { min_log_height, .. } => {
            read_engine(context, chains, caller, min_log_height, move |engine| {
                engine.answer_stream_query(&query)
            })
        }
        Query::GetMarketStatuses { .. } | Query::GetOpenOrders { .. } => {
            read_engine(context, chains, caller, BlockHeight(0), move |engine| {
                engine.answer_stream_query(&query)
            })
        }
        Query::GetFinalHeader { tier: Tier::OrderLog } => {
            chains.order_log.answer_header_query().map(Some)
        }
        Query::GetStoredHeights { tier: Tier::OrderLog } => {
            chains.order_log.answer_heights_query(context).map(Some)
        }
        query => answer_ledger_query(
            context,
            &chains.settlement,
            &chains.settlement_application,
            caller,
            query,
        ),
    }
}
