//! The ledger's and the accounts' settings.

use axum::{
    Json,
    extract::{Path, State},
};
use bexley_api::{AccountSettings, ApiResult, MarketControls, Rules, Subaccount, Uint64};
use bexley_types::{
    AccountId, BlockHeight,
    client_protocol::{IdRange, LedgerSettingsView, MarketControlsView, Query, Response},
};

use super::JsonResult;
use crate::state::{GatewayState, SharedState, query_follower};

pub(super) async fn read_ledger_settings(
    state: &SharedState,
    assets: IdRange,
    min_height: BlockHeight,
) -> ApiResult<Box<LedgerSettingsView>> {
    let query = Query::GetLedgerSettings { assets, min_height };
    Ok(query_follower!(state, query, Response::LedgerSettings(settings) => settings))
}

pub async fn read_market_controls(
    state: &GatewayState,
    markets: IdRange,
) -> ApiResult<Box<MarketControlsView>> {
    let query = Query::GetMarketControls { markets, min_height: BlockHeight(0) };
    Ok(query_follower!(state, query, Response::MarketControls(view) => view))
}

/// The guardian, and the markets that it has paused
#[utoipa::path(
    get, path = "/v1/market-controls", tag = "markets", responses((status = OK, body = MarketControls))
)]
pub async fn get_market_controls(State(state): State<SharedState>) -> JsonResult<MarketControls> {
    state.check_ledger_current()?;
    Ok(Json((*read_market_controls(&state, IdRange::ALL).await?).into()))
}

/// The rules under which the settlement chain executes
#[utoipa::path(get, path = "/v1/rules", tag = "chain", responses((status = OK, body = Rules)))]
pub async fn get_rules(State(state): State<SharedState>) -> JsonResult<Rules> {
    state.check_ledger_current()?;
    let ledger = state.get_ledger().await?;
    let lease_us =
        read_ledger_settings(&state, IdRange::NONE, ledger.height).await?.ledger_lease_us;
    Ok(Json(Rules { rules_version: ledger.rules_version.0, ledger_lease_us: lease_us.map(Uint64) }))
}

/// An account's settings on the ledger
#[utoipa::path(
    get, path = "/v1/accounts/{account}/settings", tag = "accounts",
    params(("account" = u32, Path)), responses((status = OK, body = AccountSettings))
)]
pub async fn get_account_settings(
    State(state): State<SharedState>,
    Path(account): Path<u32>,
) -> JsonResult<AccountSettings> {
    state.check_ledger_current()?;
    let query =
        Query::GetAccountSettings { account: AccountId(account), min_height: BlockHeight(0) };
    let (height, settings) = query_follower!(state, query, Response::AccountSettings { height, settings } => (height, settings));
    let settings = settings.ok_or_else(|| state.describe_missing(format!("account {account}")))?;
    Ok(Json(AccountSettings {
        height: Uint64(height.0),
        cancel_after_closure_us: settings.cancel_after_closure_us.map(Uint64),
        has_automatic_lock: settings.has_automatic_lock,
        parent: settings.parent.map(|parent| parent.0),
        subaccounts: (settings.subaccounts.into_iter())
            .map(|it| Subaccount { account: it.account.0, name: it.name })
            .collect(),
    }))
}
