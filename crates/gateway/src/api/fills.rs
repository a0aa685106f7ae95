//! Fill history, by market and by account.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiError, ApiResult, ErrorCode, Fill, FillId, FillPage, MarketRun, MarketRuns, Uint64,
};
use bexley_types::AccountId;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{check_limit, select_range},
};
use crate::{
    index::{FillLookup, FillRecord, FillScope, PageRange, list_relisted_pairs},
    state::SharedState,
};

/// The cursor before every fill.
pub const START_CURSOR: &str = "start";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// Returns the oldest fills after this final fill's ID, or after `start`.
    after: Option<String>,
    /// Returns the newest fills before this final fill's ID.
    before: Option<FillId>,
    /// 1 to 1000; the default is 100.
    limit: Option<u32>,
}

/// Returns the final fill that `cursor` names, or `None` for the start.
pub async fn resolve_fill_cursor(
    state: &SharedState,
    scope: FillScope,
    cursor: &str,
) -> ApiResult<Option<FillRecord>> {
    if cursor == START_CURSOR {
        return Ok(None);
    }
    let FillId(id) = cursor.parse().map_err(ApiError::for_argument)?;
    if matches!(scope, FillScope::Market(market) if market != id.market) {
        return Err(ApiError::for_argument(format!("cursor {cursor} is of another market")));
    }
    match state.read_index(move |index| index.find_fill(id)).await? {
        FillLookup::Final(record) => Ok(Some(record)),
        FillLookup::Pruned => Err(describe_pruned_fill(FillId(id))),
        FillLookup::Void | FillLookup::Unknown => {
            let message = format!("cursor {cursor} is not a fill that is final on this gateway");
            Err(ApiError::new(ErrorCode::UnknownCursor, message))
        }
    }
}

/// Returns `None` if the fill may still become final.
pub async fn find_final_fill(state: &SharedState, id: FillId) -> ApiResult<Option<FillRecord>> {
    match state.read_index(move |index| index.find_fill(id.0)).await? {
        FillLookup::Final(record) => Ok(Some(record)),
        FillLookup::Pruned => Err(describe_pruned_fill(id)),
        FillLookup::Void => {
            state.check_market(id.0.market.0).await?;
            let message = format!("the book generation ended without a final fill {id}");
            Err(ApiError::new(ErrorCode::FillVoid, message))
        }
        FillLookup::Unknown => Ok(None),
    }
}

fn describe_pruned_fill(id: FillId) -> ApiError {
    let message = format!("fill {id} is final, and older than this gateway's fill_retention_hours");
    ApiError::new(ErrorCode::FillPruned, message)
}

async fn read_page(
    state: &SharedState,
    scope: FillScope,
    parameters: PageParameters,
) -> JsonResult<FillPage> {
    let limit = check_limit(parameters.limit)?;
    let mut certified = Vec::new();
    let range = match select_range(parameters.after, parameters.before.map(|id| id.to_string()))? {
        PageRange::After(Some(id)) => {
            PageRange::After(resolve_fill_cursor(state, scope, &id).await?)
        }
        PageRange::Before(Some(id)) => {
            PageRange::Before(resolve_fill_cursor(state, scope, &id).await?)
        }
        _ => {
            certified = state.feeds.fills.list_certified(limit, |record| scope.contains(record));
            PageRange::Before(None)
        }
    };
    let indexed_height = Some(Uint64(state.index.get_height().0));
    let page = state.read_index(move |index| index.list_fills(scope, range, limit)).await?;
    let reaches_present = match range {
        PageRange::After(_) => page.next_cursor.is_none(),
        PageRange::Before(cursor) => cursor.is_none(),
    };
    if reaches_present {
        state.check_ledger_current()?;
    }
    let last_position = page.items.last().map_or(0, |record| record.position);
    certified.retain(|record| record.position > last_position);
    let markets = state.list_fill_markets(&[&page.items, &certified]).await;
    Ok(Json(FillPage {
        fills: page.items.iter().map(|record| record.describe_fill(&markets)).collect(),
        next_cursor: page.next_cursor.map(FillId),
        certified: certified.iter().map(|record| record.describe_fill(&markets)).collect(),
        indexed_height,
    }))
}

/// A page of a market's fills; the newest without a cursor
#[utoipa::path(
    get, path = "/v1/markets/{market}/trades", tag = "fills",
    params(("market" = u16, Path), PageParameters), responses((status = OK, body = FillPage))
)]
pub async fn list_trades(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
    Query(parameters): Query<PageParameters>,
) -> JsonResult<FillPage> {
    read_page(&state, FillScope::Market(state.check_market(market).await?), parameters).await
}

/// The order in which settled fills moved between the markets of this market's pair
#[utoipa::path(
    get, path = "/v1/markets/{market}/runs", tag = "fills", params(("market" = u16, Path)),
    responses((status = OK, body = MarketRuns))
)]
pub async fn list_market_runs(
    State(state): State<SharedState>,
    Path(market): Path<u16>,
) -> JsonResult<MarketRuns> {
    let market = state.check_market(market).await?;
    state.check_ledger_current()?;
    let height = state.index.get_height();
    let pairs = list_relisted_pairs(&state.get_ledger().await?.markets);
    let pair = match pairs.into_iter().find(|markets| markets.contains(&market)) {
        Some(markets) => state.read_index(move |index| index.read_pair_runs(&markets)).await?,
        None => Default::default(),
    };
    let runs = pair.runs.iter().map(|run| MarketRun {
        market: run.market.0,
        first_fill: run.first_fill.map(FillId),
        last_fill: run.last_fill.map(FillId),
    });
    Ok(Json(MarketRuns {
        indexed_height: Uint64(height.0),
        runs: runs.collect(),
        is_truncated: pair.is_truncated,
    }))
}

/// A page of an account's fills; the newest without a cursor
#[utoipa::path(
    get, path = "/v1/accounts/{account}/fills", tag = "fills",
    params(("account" = u32, Path), PageParameters), responses((status = OK, body = FillPage))
)]
pub async fn list_account_fills(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
    Query(parameters): Query<PageParameters>,
) -> JsonResult<FillPage> {
    read_page(&state, FillScope::Account(AccountId(account), None), parameters).await
}

/// A page of an account's fills in one market. A short page may still have a `next_cursor`
#[utoipa::path(
    get, path = "/v1/accounts/{account}/markets/{market}/fills", tag = "fills",
    params(("account" = u32, Path), ("market" = u16, Path), PageParameters),
    responses((status = OK, body = FillPage))
)]
pub async fn list_account_market_fills(
    State(state): State<SharedState>,
    Path((account, market)): Path<(u32, u16)>,
    Query(parameters): Query<PageParameters>,
) -> JsonResult<FillPage> {
    let scope = FillScope::Account(AccountId(account), Some(state.check_market(market).await?));
    read_page(&state, scope, parameters).await
}

/// One certified or final fill
#[utoipa::path(
    get, path = "/v1/fills/{id}", tag = "fills", params(("id" = FillId, Path)),
    responses((status = OK, body = Fill))
)]
pub async fn get_fill(
    State(state): State<SharedState>,
    Path(id): Path<FillId>,
) -> JsonResult<Fill> {
    let find_fill = || async {
        let certified = state.feeds.fills.list_certified(1, |record| record.id == id.0).pop();
        match find_final_fill(&state, id).await? {
            None => state.check_ledger_current().map(|()| certified),
            record => Ok(record),
        }
    };
    let record = state.find_indexed_item(find_fill).await?;
    let record = record.ok_or_else(|| state.describe_missing(format!("fill {id}")))?;
    Ok(Json(record.describe_fill(&state.list_fill_markets(&[&[record]]).await)))
}
