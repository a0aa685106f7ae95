//! A proposal's numbers in the decimal units that a governor can check.

use bexley_api::UnitSize;
use bexley_types::{
    Amount, AssetId, FeeRates, GovernanceOperation, GovernanceProposal, Market, MarketLimits,
    SECOND_US, Tier, Timestamp,
    client_protocol::{AssetView, LedgerView},
};

/// `ledger` is `None` offline.
pub fn summarize_proposal(
    proposal: &GovernanceProposal,
    ledger: Option<&LedgerView>,
    now: Timestamp,
) -> Vec<String> {
    let mut assets = ledger.map_or(Vec::new(), |ledger| ledger.assets.clone());
    let (steps, mut lines) = (proposal.operation.list_steps(), Vec::new());
    // The IDs of a queued proposal's assets are not known yet.
    let knows_ids = ledger.is_some_and(|ledger| ledger.next_governance_nonce == proposal.nonce);
    for (step, number) in steps.iter().zip(1..) {
        let prefix = if steps.len() > 1 { format!("Change {number}: ") } else { String::new() };
        let step_lines = summarize_operation(step, &assets, ledger);
        lines.extend(step_lines.into_iter().map(|line| format!("{prefix}{line}")));
        assets.extend(step.get_listed_asset().filter(|_| knows_ids).map(|asset| AssetView {
            asset: asset.clone(),
            supply: Amount::ZERO,
            next_deposit_sequence: 0,
            terms: None,
            is_frozen: false,
        }));
    }
    lines.push(match proposal.expires_at {
        None => "Expires: never".into(),
        Some(time) if time < now => "Expires: already".into(),
        Some(time) => {
            format!("Expires: in {} h", time.get_us_since(now).div_ceil(3_600 * SECOND_US))
        }
    });
    lines
}

fn summarize_operation(
    operation: &GovernanceOperation,
    assets: &[AssetView],
    ledger: Option<&LedgerView>,
) -> Vec<String> {
    let mut lines = match operation {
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
            vec![format!("Price bands: {}", summarize_bands(limits))]
        }
        GovernanceOperation::SetLedgerLease { lease_us } => {
            vec![format!("Ledger lease: {} s", format_decimal(*lease_us, 6))]
        }
        GovernanceOperation::SetGuardian { guardian: Some(guardian) } => {
            vec![format!(
                "The key alone can pause every market for {} s a day",
                format_decimal(guardian.max_pause_us, 6)
            )]
        }
        GovernanceOperation::SetIssuer { asset, .. } => {
            Vec::from_iter(find_symbol(assets, *asset).map(|symbol| format!("Asset: {symbol}")))
        }
        _ => Vec::new(),
    };
    lines.extend(ledger.and_then(|ledger| describe_replaced_state(operation, ledger)));
    lines
}

/// Names what `operation` discards although its own fields do not show that.
fn describe_replaced_state(operation: &GovernanceOperation, ledger: &LedgerView) -> Option<String> {
    use GovernanceOperation::*;
    let count_removed =
        |noun: &str, count: usize| (count > 0).then(|| format!("Removes {noun}: {count}"));
    match operation {
        SetMarketLimits { market, limits } => {
            let old = summarize_bands(ledger.market_limits.get(usize::from(market.0))?);
            (old != summarize_bands(limits)).then(|| format!("Replaces the bands: {old}"))
        }
        SetGovernors(new) => {
            let removed = ledger.governance.keys.iter().filter(|key| !new.keys.contains(key));
            count_removed("governors", removed.count())
        }
        SetArchives { tier, archives } => {
            let old = match tier {
                Tier::Settlement => &ledger.settlement_archives,
                Tier::OrderLog => &ledger.order_log_archives,
            };
            let removed =
                old.iter().filter(|old| archives.iter().all(|new| new.node_key != old.node_key));
            count_removed("archives", removed.count())
        }
        SetIssuer { asset, issuer_key: Some(_) } => {
            ledger.assets.get(usize::from(asset.0))?.is_frozen.then(|| "Ends the freeze".into())
        }
        ScheduleMatchers(_) | ScheduleMatchersWithRegions { .. } => {
            ledger.scheduled_set.as_ref().map(|_| "Replaces the scheduled matchers".into())
        }
        ScheduleValidators(_) | ScheduleValidatorsWithRegions { .. } => {
            ledger.scheduled_validators.map(|_| "Replaces the scheduled validators".into())
        }
        ActivateRules(_) => ledger.scheduled_rules.map(|old| {
            format!("Replaces the activation of version {} at height {}", old.version, old.height)
        }),
        _ => None,
    }
}

fn summarize_bands(limits: &MarketLimits) -> String {
    let [trading, owner, drift] =
        [limits.trading_key_band_ppm, limits.owner_key_band_ppm, Some(limits.drift_ppm_per_second)]
            .map(|ppm| ppm.map_or("none".into(), |ppm| format_decimal(ppm.into(), 4) + "%"));
    format!("trading keys {trading}, owner keys {owner}, drift {drift} a second")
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
