//! Balances and orders.

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use bexley_api::{Account, ApiResult, DemoKey, Encoded, ErrorCode, OrderList, Uint64};
use bexley_types::{
    AccountId, BlockHeight, Ed25519PublicKey,
    client_protocol::{AccountSelector, AccountView, LogPosition, Query as NodeQuery, Response},
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{JsonResult, guard::ExtraWeight, paging::check_optional_limit};
use crate::state::{SharedState, query_follower};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountParameters {
    /// Waits up to two seconds for this settlement height, such as a transaction's `height`.
    min_height: Option<Uint64>,
    /// Waits up to two seconds for this order log height, such as an ack's `log_height`.
    min_log_height: Option<Uint64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OrderListParameters {
    /// Waits up to two seconds for this order log height, such as an ack's `log_height`.
    min_log_height: Option<Uint64>,
    /// Returns the orders with a greater `client_order_id`.
    after: Option<Uint64>,
    /// 1 to 1000; the default is every order. Pages ascend by `client_order_id`, and a shorter one is
    /// the last.
    limit: Option<u32>,
}

/// The follower copies every resting order for any view of an account.
const COPIED_ORDERS_PER_WEIGHT: usize = 500;

type WeightedResult<T> = ApiResult<(Extension<ExtraWeight>, Json<T>)>;

fn weigh_orders(order_count: usize) -> Extension<ExtraWeight> {
    Extension(ExtraWeight((order_count / COPIED_ORDERS_PER_WEIGHT) as u32))
}

pub fn to_height(height: Option<Uint64>) -> BlockHeight {
    BlockHeight(height.unwrap_or_default().0)
}

async fn read_ledger_account(
    state: &SharedState,
    selector: AccountSelector,
    min_height: BlockHeight,
) -> ApiResult<(BlockHeight, Box<AccountView>)> {
    let query = NodeQuery::GetAccount { selector, min_height };
    let (height, view) =
        query_follower!(state, query, Response::Account { height, account } => (height, account));
    let view = view.ok_or_else(|| match selector {
        AccountSelector::Id(account) => state.describe_missing(format!("account {account}")),
        AccountSelector::OwnerKey(key) => state.describe_missing(format!("the account of {key}")),
    })?;
    Ok((height, view))
}

/// Fails unless the ledger has `account`.
pub async fn check_account(state: &SharedState, account: AccountId) -> ApiResult<()> {
    read_ledger_account(state, AccountSelector::Id(account), BlockHeight(0)).await.map(drop)
}

async fn read_account(
    state: &SharedState,
    selector: AccountSelector,
    parameters: AccountParameters,
) -> WeightedResult<Account> {
    state.check_ledger_current()?;
    let min_height = to_height(parameters.min_height);
    state.wait_for_matchers(min_height).await?;
    let (mut height, mut view) = read_ledger_account(state, selector, min_height).await?;
    let min_log_height = to_height(parameters.min_log_height);
    let (position, trading) = match state.get_trading_account(view.account, min_log_height).await {
        // Without a matcher quorum, a restarted follower cannot read its order log. A withdrawal
        // needs only the ledger's fields, but they omit the write of any `min_log_height`.
        Err(error)
            if error.code == ErrorCode::Syncing
                && min_log_height.0 == 0
                && state.is_log_halted() =>
        {
            (LogPosition::default(), None)
        }
        result => result?,
    };
    if position.settlement_height > height {
        // Blocks became final during the wait for `min_log_height`.
        (height, view) =
            read_ledger_account(state, AccountSelector::Id(view.account), height).await?;
    }
    // The follower also copies each balance.
    let order_count = trading.as_ref().map_or(0, |trading| trading.open_orders.len());
    let weight = weigh_orders(order_count + view.balances.len());
    Ok((weight, Json(Account::new((height, &view), (position, trading.as_deref())))))
}

/// An account's balances, keys and nonce
#[utoipa::path(
    get, path = "/v1/accounts/{account}", tag = "accounts",
    params(("account" = u32, Path), AccountParameters), responses((status = OK, body = Account))
)]
pub async fn get_account(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
    Query(parameters): Query<AccountParameters>,
) -> WeightedResult<Account> {
    read_account(&state, AccountSelector::Id(AccountId(account)), parameters).await
}

/// The account of an owner's public key
#[utoipa::path(
    get, path = "/v1/owners/{owner_key}", tag = "accounts",
    params(("owner_key" = String, Path, description = "Hexadecimal"), AccountParameters),
    responses((status = OK, body = Account))
)]
pub async fn get_account_by_owner(
    State(state): State<SharedState>,
    Path(owner_key): Path<Ed25519PublicKey>,
    Query(parameters): Query<AccountParameters>,
) -> WeightedResult<Account> {
    read_account(&state, AccountSelector::OwnerKey(owner_key), parameters).await
}

/// An account's resting orders
#[utoipa::path(
    get, path = "/v1/accounts/{account}/orders", tag = "accounts",
    params(("account" = u32, Path), OrderListParameters), responses((status = OK, body = OrderList))
)]
pub async fn list_open_orders(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
    Query(OrderListParameters { min_log_height, after, limit }): Query<OrderListParameters>,
) -> WeightedResult<OrderList> {
    state.check_log_current()?;
    let (account, max_count) = (AccountId(account), check_optional_limit(limit)?);
    let (position, view) = state.get_trading_account(account, to_height(min_log_height)).await?;
    if view.is_none() {
        // The ledger may have an account that the matchers' copy still lacks.
        check_account(&state, account).await?;
    }
    let mut orders = view.map_or_else(Vec::new, |view| view.open_orders);
    let weight = weigh_orders(orders.len());
    if after.is_some() || limit.is_some() {
        orders.retain(|view| after.is_none_or(|id| view.order.client_order_id.0 > id.0));
        orders.sort_unstable_by_key(|view| view.order.client_order_id);
        orders.truncate(max_count);
    }
    Ok((weight, Json(OrderList::new(account, &position, orders))))
}

/// The `BalanceProof` of an account at the last published checkpoint
#[utoipa::path(
    get, path = "/v1/accounts/{account}/proof", tag = "proofs", params(("account" = u32, Path)),
    responses((status = OK, body = Encoded))
)]
pub async fn get_balance_proof(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
) -> JsonResult<Encoded> {
    let query = NodeQuery::GetBalanceProof { account: AccountId(account) };
    Ok(Json(
        query_follower!(state, query, Response::BalanceProof(proof) => Encoded::from_proof(&*proof)),
    ))
}

/// The key of the public demo account, or null unless `demo_key_file` is configured
#[utoipa::path(
    get, path = "/v1/demo-key", tag = "accounts", responses((status = OK, body = Option<DemoKey>))
)]
pub async fn get_demo_key(State(state): State<SharedState>) -> Json<Option<DemoKey>> {
    Json(state.demo_key.clone())
}
