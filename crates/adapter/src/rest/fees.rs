//! The account's fee rates in each market.

use axum::{Json, extract::State};
use bexley_api::Account;
use bexley_oms::catalog::{Listing, ZERO, format_ratio};
use bexley_types::{FEE_RATE_DENOMINATOR, FeeRates, FeeTier};
use serde_json::{Value, json};

use super::{JsonResult, market_data::select_listings};
use crate::{extractors::Signed, state::SharedState};

pub fn get_account_rates(listing: &Listing, account: &Account) -> FeeRates {
    listing.market.fee_rates.apply_tier(account.fee_tier.map(|tier| FeeTier {
        tier: tier.tier,
        fee_rates: FeeRates { maker_ppm: tier.maker_fee_ppm, taker_ppm: tier.taker_fee_ppm },
    }))
}

pub fn format_rates(FeeRates { maker_ppm, taker_ppm }: FeeRates) -> Value {
    let [maker, taker] = [i64::from(maker_ppm), taker_ppm.into()]
        .map(|ppm| format_ratio(ppm.into(), FEE_RATE_DENOMINATOR.into(), 8));
    json!({ "maker": maker, "taker": taker, "buyer": ZERO, "seller": ZERO })
}

pub async fn get_commission(
    State(state): State<SharedState>,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    state.manager.refresh_catalog().await?;
    let listing = state.take_listing(&mut parameters)?;
    parameters.finish()?;
    let account = state.manager.get_account(state.manager.get_min_log_height()).await?;
    let zero_rates = format_rates(FeeRates::default());
    Ok(Json(json!({
        "symbol": listing.symbol, "standardCommission": format_rates(get_account_rates(&listing, &account)),
        "specialCommission": zero_rates, "taxCommission": zero_rates,
        "discount": { "enabledForAccount": false, "enabledForSymbol": false, "discountAsset": null, "discount": ZERO },
    })))
}

pub async fn list_trade_fees(
    State(state): State<SharedState>,
    Signed { mut parameters, .. }: Signed,
) -> JsonResult {
    let listings = select_listings(&*state.manager.refresh_catalog().await?, &mut parameters)?;
    parameters.finish()?;
    let account = state.manager.get_account(state.manager.get_min_log_height()).await?;
    let fees = listings.iter().map(|listing| {
        let rates = format_rates(get_account_rates(listing, &account));
        json!({ "symbol": listing.symbol, "makerCommission": rates["maker"], "takerCommission": rates["taker"] })
    });
    Ok(Json(fees.collect()))
}
