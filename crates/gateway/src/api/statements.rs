//! An account's statement for a period.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use bexley_api::{
    ApiError, ApiResult, AssetTotal, ErrorCode, Int128, StatementBalances, StatementPage,
    StatementRow, Uint64,
};
use bexley_types::{
    AccountId, BlockHeight, Timestamp,
    client_protocol::{self, AccountSelector, LedgerView, Response},
};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use utoipa::IntoParams;

use super::{
    JsonResult,
    paging::{check_count, check_time_units},
};
use crate::{
    index::{Balances, StatementReader},
    listener::ClientConnection,
    state::{GatewayState, SharedState, query_follower},
};

const DEFAULT_LIMIT: u32 = 1_000;
const MAX_LIMIT: u32 = 5_000;
const ENTRIES_PER_WEIGHT: usize = 100;
/// How long one call searches for its opening balances. The next call continues the search.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementParameters {
    /// The start of the period. The default is genesis.
    from_us: Option<Uint64>,
    /// The end of the period, which it excludes. The default is the newest block.
    to_us: Option<Uint64>,
    /// The `next_cursor` of the previous page.
    after: Option<Uint64>,
    /// The fills and transactions of one page: 1 to 5000, and 1000 by default. A page has whole
    /// blocks, so it can have more.
    limit: Option<u32>,
}

/// One call's inputs.
#[derive(Clone)]
struct StatementQuery {
    account: AccountId,
    parameters: StatementParameters,
    limit: usize,
    /// The account's balances after a written block.
    current: (BlockHeight, Balances),
}

/// Every change of an account's balances in a period, between its opening and closing balances
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement", tag = "accounts",
    params(("account" = u32, Path), StatementParameters),
    responses((status = OK, body = StatementPage))
)]
pub async fn get_statement(
    State(state): State<SharedState>,
    Extension(client): Extension<Arc<ClientConnection>>,
    Path(account): Path<AccountId>,
    Query(parameters): Query<StatementParameters>,
) -> JsonResult<StatementPage> {
    let limit = check_count("limit", parameters.limit.unwrap_or(DEFAULT_LIMIT), MAX_LIMIT)?;
    check_time_units([parameters.from_us, parameters.to_us])?;
    if parameters.from_us.zip(parameters.to_us).is_some_and(|(from, to)| from.0 >= to.0) {
        return Err(ApiError::for_argument("from_us is not before to_us"));
    } else if parameters.to_us.is_none() {
        state.check_settlement_current()?;
    }
    let (current, ledger) = read_current_state(&state, account).await?;
    state.wait_for_transactions(current.0).await?;
    let query = StatementQuery { account, parameters, limit: limit as usize, current };
    let (limits, deadline) = (client.limits.clone(), Instant::now() + SEARCH_TIMEOUT);
    let read_statement = move |state: &GatewayState| {
        let fee_account = state.backend.get_genesis().parameters.fee_account;
        let mut reader = state.index.open_statement(account, ledger, fee_account)?;
        let page = read_page(state, &mut reader, query);
        client.limits.reads.add_weight((reader.entry_count / ENTRIES_PER_WEIGHT) as u32);
        page
    };
    loop {
        if let Some(page) = state.run_blocking(read_statement.clone()).await?? {
            return Ok(Json(page));
        }
        let resume_at = Instant::now() + limits.reads.get_delay();
        if resume_at >= deadline {
            let message = "the opening balances are partly computed; repeat the call";
            return Err(ApiError::new(ErrorCode::Syncing, message));
        }
        sleep_until(resume_at).await;
    }
}

/// The ledger view is at least as new as the balances.
pub async fn read_current_state(
    state: &SharedState,
    account: AccountId,
) -> ApiResult<((BlockHeight, Balances), Arc<LedgerView>)> {
    let (selector, min_height) = (AccountSelector::Id(account), state.index.get_staged_height());
    let query = client_protocol::Query::GetAccount { selector, min_height };
    let (height, view) =
        query_follower!(state, query, Response::Account { height, account } => (height, account));
    let view = view.ok_or_else(|| state.describe_missing(format!("account {account}")))?;
    let balances = view.iter_totals().collect();
    Ok(((height, balances), state.get_ledger_from(height).await?))
}

/// Returns the last block before the page, and the last block of the period.
fn select_heights(
    state: &GatewayState,
    StatementQuery { parameters, current: (current_height, _), .. }: &StatementQuery,
) -> ApiResult<(BlockHeight, BlockHeight)> {
    let find_height = |time_us: Option<Uint64>| {
        let find =
            |time: Uint64| state.index.find_height_before(Timestamp(time.0), *current_height);
        time_us.map(find).transpose()
    };
    let last_height = find_height(parameters.to_us)?;
    let opening_height = find_height(parameters.from_us)?;
    for (name, height) in [("from_us", opening_height), ("to_us", last_height)] {
        if height == Some(*current_height) {
            state.check_settlement_current()?;
            let message = format!("{name} is after the newest block, {current_height}");
            return Err(ApiError::for_argument(message));
        }
    }
    let last_height = last_height.unwrap_or(*current_height);
    let cursor = BlockHeight(parameters.after.unwrap_or_default().0);
    if cursor > last_height {
        let message = format!("cursor {cursor} is after the period's last block, {last_height}");
        return Err(ApiError::new(ErrorCode::UnknownCursor, message));
    }
    Ok((cursor.max(opening_height.unwrap_or_default()), last_height))
}

/// Returns `None` if the search for the opening balances has to continue.
fn read_page(
    state: &GatewayState,
    reader: &mut StatementReader<'_>,
    query: StatementQuery,
) -> ApiResult<Option<StatementPage>> {
    let (opening_height, last_height) = select_heights(state, &query)?;
    let first_height = reader.get_first_height();
    if opening_height.next() < first_height {
        let message = format!("the period starts before the first retained block, {first_height}");
        return Err(ApiError::new(ErrorCode::FillPruned, message));
    }
    let Some(mut balances) = reader.find_balances(opening_height, query.current)? else {
        return Ok(None);
    };
    let opening = describe_balances(state, opening_height, &balances)?;
    let page = reader.read_changes(opening_height.0 + 1..=last_height.0, true, query.limit)?;
    let mut rows = Vec::new();
    for (height, changes) in page.blocks {
        let time = find_time(state, height)?;
        for change in changes {
            let balance = balances.entry(change.asset).or_default();
            *balance += change.atoms;
            rows.push(StatementRow::new((height, time), change, *balance));
        }
    }
    let closing_height = BlockHeight(*page.heights.end());
    Ok(Some(StatementPage {
        account: query.account.0,
        opening,
        rows,
        closing: describe_balances(state, closing_height, &balances)?,
        next_cursor: (closing_height < last_height).then_some(Uint64(closing_height.0)),
    }))
}

/// Only the genesis block is not in the index.
fn find_time(state: &GatewayState, height: BlockHeight) -> ApiResult<Timestamp> {
    let block = state.index.find_block(height)?;
    Ok(block.map_or_else(|| state.backend.get_genesis().timestamp, |block| block.timestamp))
}

fn describe_balances(
    state: &GatewayState,
    height: BlockHeight,
    balances: &Balances,
) -> ApiResult<StatementBalances> {
    let totals = (balances.iter().filter(|(_, atoms)| **atoms != 0))
        .map(|(asset, atoms)| AssetTotal { asset: asset.0, balance: Int128(*atoms) });
    Ok(StatementBalances {
        height: Uint64(height.0),
        time_us: Uint64(find_time(state, height)?.0),
        balances: totals.collect(),
    })
}
