//! A proposal's numbers in the decimal units that a governor can check.

use bexley_api::UnitSize;
use bexley_types::{
    AssetId, FeeRates, GovernanceOperation, GovernanceProposal, Market, SECOND_US, Timestamp,
    client_protocol::AssetView,
};

/// `assets` is empty offline.
pub fn summarize_proposal(
    proposal: &GovernanceProposal,
    assets: &[AssetView],
    now: Timestamp,
) -> Vec<String> {
    let mut lines = match &proposal.operation {
        GovernanceOperation::ListAsset(asset) => {
            vec![format!("Maximum supply: {} units", format_decimal(u64::MAX, asset.decimals))]
        }
        GovernanceOperation::ListAssetWithTerms { asset, terms } => {
            vec![format!(
                "Maximum supply: {} units",
                format_decimal(terms.max_supply.0, asset.decimals)
            )]
        }
        GovernanceOperation::ListMarket(market)
        | GovernanceOperation::ListMarketWithPrice { market, .. } => {
            let hint = "Units: run `show --online` once both assets are listed";
            let mut lines = summarize_units(market, assets).unwrap_or(vec![hint.into()]);
            lines.push(summarize_fees(market.fee_rates));
            lines
        }
        GovernanceOperation::SetFeeRates { fee_rates, .. } => vec![summarize_fees(*fee_rates)],
        GovernanceOperation::SetFeeTier(tier) => vec![summarize_fees(tier.fee_rates)],
        GovernanceOperation::SetMarketLimits { limits, .. } => {
            let [trading, owner, drift] = [
                limits.trading_key_band_ppm,
                limits.owner_key_band_ppm,
                Some(limits.drift_ppm_per_second),
            ]
            .map(|ppm| ppm.map_or("none".into(), |ppm| format_decimal(ppm.into(), 4) + "%"));
            vec![format!(
                "Price bands: trading keys {trading}, owner keys {owner}, drift {drift} a second"
            )]
        }
        GovernanceOperation::SetIssuer { asset, .. } => {
            Vec::from_iter(find_symbol(assets, *asset).map(|symbol| format!("Asset: {symbol}")))
        }
        _ => Vec::new(),
    };
    lines.push(match proposal.expires_at {
        None => "Expires: never".into(),
        Some(time) if time < now => "Expires: already".into(),
        Some(time) => {
            format!("Expires: in {} h", time.get_us_since(now).div_ceil(3_600 * SECOND_US))
        }
    });
    lines
}

fn find_symbol(assets: &[AssetView], asset: AssetId) -> Option<String> {
    Some(assets.get(usize::from(asset.0))?.asset.symbol.escape_default().to_string())
}

fn summarize_units(market: &Market, assets: &[AssetView]) -> Option<Vec<String>> {
    let base = find_symbol(assets, market.base_asset)?;
    let quote = find_symbol(assets, market.quote_asset)?;
    let (tick, lot) =
        (market.base_atoms_per_lot > 0).then(|| UnitSize::for_market(market, assets))?;
    let format_line = |label: &str, tick_count: u64, lot_count: u64| {
        let (price, quantity) = (tick.format_multiple(tick_count), lot.format_multiple(lot_count));
        format!("{label}: {price} {quote} per {base}, {quantity} {base}")
    };
    Some(vec![
        format_line("Tick and lot", 1, 1),
        format_line("Maximum price and quantity", market.max_price_ticks, market.max_quantity_lots),
    ])
}

fn summarize_fees(FeeRates { maker_ppm, taker_ppm }: FeeRates) -> String {
    let sign = if maker_ppm < 0 { "-" } else { "" };
    let [maker, taker] =
        [maker_ppm.unsigned_abs(), taker_ppm].map(|ppm| format_decimal(ppm.into(), 4));
    format!("Fees: maker {sign}{maker}%, taker {taker}%")
}

fn format_decimal(value: u64, decimals: u8) -> String {
    let digits = format!("{value:0>width$}", width = usize::from(decimals) + 1);
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    format!("{whole}.{fraction}").trim_end_matches('0').trim_end_matches('.').to_owned()
}

#[cfg(test)]
mod tests {
    #[test]
    fn formats_decimals_without_trailing_zeros() {
        for (value, decimals, expected) in
            [(0, 4, "0"), (100, 0, "100"), (250, 4, "0.025"), (10_000, 2, "100")]
        {
            assert_eq!(super::format_decimal(value, decimals), expected);
        }
    }
}
