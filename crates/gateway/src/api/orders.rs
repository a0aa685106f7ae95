//! Order lookups, the order history, sessions and request lookups.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiError, ErrorCode, OrderHistoryPage, OrderId, OrderLookup, RequestLookup, SessionList, Uint64,
};
use bexley_types::{
    AccountId, BlockHeight, BookGeneration, ClientOrderId, RequestIdentity, TimeInForce, Timestamp,
    client_protocol::{
        CallError, LogPosition, OrderStatus, OrderView, Query as NodeQuery, Response,
    },
};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    JsonResult,
    accounts::{check_account, to_height},
    paging::{check_limit, check_time_units, select_range},
};
use crate::{
    index::IndexError,
    order_history::{HistoryReader, remove_void_fills},
    state::{CATCH_UP_TIMEOUT, GatewayState, SharedState, query_follower},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OrderParameters {
    /// Waits up to two seconds for this order log height, such as an ack's `log_height`.
    min_log_height: Option<Uint64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryParameters {
    /// Returns the orders after this `order_id`, or from the `start`.
    after: Option<String>,
    /// Returns the orders before this `order_id`.
    #[param(value_type = Option<String>)]
    before: Option<OrderId>,
    /// Returns the orders whose last change is above this order log height, in the order of those
    /// changes. Such a page holds whole blocks, so it can exceed `limit`. It fails with `history_gap`
    /// if the gateway lacks a block above this height.
    updated_after: Option<Uint64>,
    /// Makes `updated_after` omit the changes in the gateway's gaps instead.
    #[serde(default)]
    skip_gaps: bool,
    /// Returns only the orders with this ID. It excludes `updated_after`.
    client_order_id: Option<Uint64>,
    /// 1 to 1000; the default is 100.
    limit: Option<u32>,
    /// Waits up to two seconds for this order log height, such as an ack's `log_height`.
    min_log_height: Option<Uint64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RequestParameters {
    /// As the request was signed.
    book_generation: u32,
    /// As the request was signed.
    expires_at_us: Uint64,
}

/// A resting or closed order
#[utoipa::path(
    get, path = "/v1/accounts/{account}/orders/{client_order_id}", tag = "accounts",
    params(("account" = u32, Path), ("client_order_id" = Uint64, Path), OrderParameters),
    responses((status = OK, body = OrderLookup))
)]
pub async fn get_order(
    State(state): State<SharedState>,
    Path((account, Uint64(id))): Path<(u32, Uint64)>,
    Query(OrderParameters { min_log_height }): Query<OrderParameters>,
) -> JsonResult<OrderLookup> {
    state.check_log_current()?;
    let (account, client_order_id) = (AccountId(account), ClientOrderId(id));
    let min_log_height = to_height(min_log_height);
    let query = NodeQuery::GetOrder { account, client_order_id, min_log_height };
    let (position, view) =
        query_follower!(state, query, Response::Order { position, order } => (position, order));
    let retention_us = state.backend.get_genesis().parameters.result_retention_us;
    let retained_after = Timestamp(position.log_time.0.saturating_sub(retention_us));
    let (mut order, mut absent_after) = (view.map(|view| *view), retained_after);
    // The follower forgets a closed order, and then knows only a later use of its ID.
    let is_unexecuted = |view: OrderView| {
        view.status == OrderStatus::Rejected
            || (view.order.time_in_force == TimeInForce::Ioc && view.filled_lots == 0)
    };
    if order.is_none_or(is_unexecuted) {
        let wait = state.order_history.wait_for_block(|_, time| time >= retained_after);
        timeout(CATCH_UP_TIMEOUT, wait).await.map_err(|_| describe_history_lag(&state))?;
        let read_history = move |state: &GatewayState| {
            state.order_history.read_account(account, |reader| {
                find_closed_view(reader, client_order_id, position, retained_after)
            })
        };
        let closed;
        (closed, absent_after) = state.run_blocking(read_history).await??;
        let is_preferred = |closed: &OrderView| match order {
            Some(view) if view.status != OrderStatus::Rejected => closed.filled_lots > 0,
            Some(_) => closed.status != OrderStatus::Rejected,
            None => true,
        };
        order = closed.filter(is_preferred).or(order);
    }
    Ok(Json(OrderLookup {
        sequence: Uint64(position.log_height.0),
        time_us: Uint64(position.log_time.0),
        order: order.map(Into::into),
        absent_after_us: Some(Uint64(absent_after.0)),
    }))
}

/// Returns the closed order that answers a lookup at `position`, and the lookup's `absent_after_us`.
/// The follower has the orders of its generation that closed after `retained_after`.
fn find_closed_view(
    reader: &HistoryReader,
    id: ClientOrderId,
    position: LogPosition,
    retained_after: Timestamp,
) -> Result<(Option<OrderView>, Timestamp), IndexError> {
    let (complete_height, complete_after) = reader.get_complete_position();
    let record = reader.find_closed_order(id, position.book_generation)?;
    let (view, absent_after) = match record.filter(|it| it.height <= position.log_height) {
        // The order that counts may be in a gap.
        Some(record) if record.height <= complete_height || record.is_repeat => {
            (None, retained_after)
        }
        record => {
            (record.and_then(|it| reader.get_known_view(&it)), retained_after.min(complete_after))
        }
    };
    let generation_start = reader.find_generation_start(position.book_generation);
    Ok((view, absent_after.max(generation_start.unwrap_or(position.log_time))))
}

fn describe_history_lag(state: &GatewayState) -> ApiError {
    CallError::Behind { height: state.order_history.get_height() }.into()
}

/// An account's open and closed orders, with their outcomes
#[utoipa::path(
    get, path = "/v1/accounts/{account}/order-history", tag = "accounts",
    params(("account" = u32, Path), HistoryParameters),
    responses((status = OK, body = OrderHistoryPage))
)]
pub async fn list_order_history(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
    Query(parameters): Query<HistoryParameters>,
) -> JsonResult<OrderHistoryPage> {
    let HistoryParameters { after, before, updated_after, client_order_id, .. } = parameters;
    let (account, limit) = (AccountId(account), check_limit(parameters.limit)?);
    if updated_after.is_some() && (after.is_some() || before.is_some() || client_order_id.is_some())
    {
        let message = "updated_after excludes after, before and client_order_id";
        return Err(ApiError::for_argument(message));
    }
    let after = after.map(|id| if id == "start" { Ok(OrderId::default()) } else { id.parse() });
    let range = select_range(after.transpose().map_err(ApiError::for_argument)?, before)?;
    state.check_log_current()?;
    // The page is no older than an earlier answer.
    let position = state.backend.get_status().log_position.unwrap_or_default();
    let min_height = (position.log_height.max(to_height(parameters.min_log_height)))
        .max(to_height(updated_after));
    let wait = state.order_history.wait_for_block(|height, _| height >= min_height);
    timeout(CATCH_UP_TIMEOUT, wait).await.map_err(|_| describe_history_lag(&state))?;
    if let Some(cursor) = before {
        let wait = state.order_history.wait_for_block(|height, _| height.0 >= cursor.log_height);
        timeout(CATCH_UP_TIMEOUT, wait).await.map_err(|_| {
            let message = format!("cursor {cursor} is after this gateway's last order log block");
            ApiError::new(ErrorCode::UnknownCursor, message)
        })?;
    }
    let generation = BookGeneration::from_log_height(state.order_history.get_height());
    if state.index.get_book_generation() < generation {
        state.wait_for_current_index().await?;
    }
    // Only the value of the fills that precede a forced closure needs the listings.
    if state.index.get_book_generation() > BookGeneration(0) {
        _ = state.get_ledger().await;
    }
    let markets = state.feeds.fills.get_markets();
    let read_page = move |state: &GatewayState, reader: &HistoryReader| {
        let (generation, index) =
            (BookGeneration::from_log_height(reader.get_position().0), &state.index);
        if index.get_book_generation() < generation {
            return Err(CallError::Behind { height: index.get_staged_height() }.into());
        }
        let id = client_order_id.map(|id| ClientOrderId(id.0));
        let Some(Uint64(height)) = updated_after else {
            let mut page = reader.list_orders(id, range, limit)?;
            remove_void_fills(index, &markets, account, &mut page.items)?;
            return Ok(reader.describe_page(page));
        };
        let (gap_end, _) = reader.get_complete_position();
        if height < gap_end.0 && !parameters.skip_gaps {
            let message = format!(
                "updated_after {height} is before the end of this gateway's last gap, {gap_end}; \
                 ask another gateway, or list the orders again with after=start"
            );
            return Err(ApiError::new(ErrorCode::HistoryGap, message));
        }
        let mut page = reader.list_changed_orders(BlockHeight(height), limit)?;
        remove_void_fills(index, &markets, account, &mut page.items)?;
        Ok(reader.describe_page(page))
    };
    let read_history = move |state: &GatewayState| {
        state.order_history.read_account(account, |reader| read_page(state, reader))
    };
    let page = state.run_blocking(read_history).await??;
    if page.orders.is_empty() {
        check_account(&state, account).await?;
    }
    Ok(Json(page))
}

/// The sessions of an account's resting orders, its armed switches and its suspended keys
#[utoipa::path(
    get, path = "/v1/accounts/{account}/sessions", tag = "accounts",
    params(("account" = u32, Path), OrderParameters), responses((status = OK, body = SessionList))
)]
pub async fn list_sessions(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
    Query(OrderParameters { min_log_height }): Query<OrderParameters>,
) -> JsonResult<SessionList> {
    state.check_log_current()?;
    let (account, min_log_height) = (AccountId(account), to_height(min_log_height));
    let query = NodeQuery::GetSessions { account, min_log_height };
    let (position, view) = query_follower!(state, query, Response::Sessions { position, sessions } => (position, sessions));
    if view.is_none() {
        check_account(&state, account).await?;
    }
    Ok(Json(SessionList::new(position, view.map(|view| *view))))
}

/// Whether a request has executed
#[utoipa::path(
    get, path = "/v1/accounts/{account}/requests/{request_id}", tag = "accounts",
    params(("account" = u32, Path), ("request_id" = Uint64, Path), RequestParameters),
    responses((status = OK, body = RequestLookup))
)]
pub async fn get_request_status(
    State(state): State<SharedState>,
    Path((account, Uint64(request_id))): Path<(u32, Uint64)>,
    Query(RequestParameters { book_generation, expires_at_us }): Query<RequestParameters>,
) -> JsonResult<RequestLookup> {
    check_time_units([Some(expires_at_us), None])?;
    state.check_log_current()?;
    let request = RequestIdentity {
        book_generation: BookGeneration(book_generation),
        account: AccountId(account),
        request_id,
        expires_at: Timestamp(expires_at_us.0),
    };
    Ok(Json(query_follower!(
        state, NodeQuery::GetRequestStatus { request },
        Response::RequestStatus { position, status } => RequestLookup::new(position, status)
    )))
}
