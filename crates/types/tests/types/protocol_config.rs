//! Pins the rules of each released version. A new rule must be off in all of them.

use bexley_types::RulesVersion;
use serde_json::{Map, Value, json};

/// Returns the fields that differ from the previous version's. Version 1 is compared with `false`.
fn list_changes(version: u16) -> Value {
    let to_fields = |version| match serde_json::to_value(RulesVersion(version).get_config()) {
        Ok(Value::Object(fields)) => fields,
        other => panic!("{other:?} is no object"),
    };
    let previous = if version == 1 { Map::new() } else { to_fields(version - 1) };
    let mut fields = to_fields(version);
    fields.retain(|name, value| value != previous.get(name).unwrap_or(&Value::Bool(false)));
    fields.into()
}

#[test]
fn rules_version_1_is_unchanged() {
    let expected = json!({
        "max_asset_count": 768,
        "max_market_count": 4_096,
        "full_account_chunk_bytes": 5_242_880,
        "full_batch_bytes": 262_144,
        "wide_area_lookahead": 0,
        "max_log_block_bytes": 2 << 20,
    });
    assert_eq!(list_changes(1), expected);
}

#[test]
fn rules_version_2_is_unchanged() {
    let expected = json!({
        "records_error_codes": true,
        "checks_transaction_arguments": true,
        "has_command_expiry": true,
        "has_issuer_commands": true,
        "has_allowances": true,
        "has_maker_rebates": true,
        "has_order_limits": true,
        "records_backlogged_requests": true,
        "keeps_original_closed_order": true,
        "bounds_block_removals": true,
        "shares_scan_budget": true,
        "full_batch_bytes": 49_152,
    });
    assert_eq!(list_changes(2), expected);
}

#[test]
fn rules_version_3_is_unchanged() {
    let expected = json!({
        "tracks_fill_sequences": true,
        "expires_readiness_reports": true,
        "refuses_extended_retries": true,
        "has_reducing_amend": true,
        "limits_order_total": true,
        "isolates_closed_orders": true,
        "closes_orders_on_every_halt": true,
        "bounds_unresolved_bytes": true,
        "tracks_ledger_age": true,
        "closes_overdue_batch": true,
        "closes_first_batch_immediately": true,
    });
    assert_eq!(list_changes(3), expected);
}

#[test]
fn rules_version_4_is_unchanged() {
    let expected = json!({
        "has_snapshot_sections": true,
        "has_idempotency_keys": true,
        "has_account_deposits": true,
        "records_open_withdrawals": true,
        "has_encryption_keys": true,
        "hashes_global_writes": true,
        "hashes_changed_entries": true,
        "max_asset_count": 65_535,
        "max_market_count": 65_535,
        "full_account_chunk_bytes": 256 << 10,
        "has_regions": true,
        "has_automatic_locks": true,
        "has_subaccounts": true,
        "has_guardian": true,
        "wide_area_lookahead": 4,
        "max_log_block_bytes": 6 << 20,
        "protects_new_markets": true,
        "follows_unfilled_orders": true,
        "allows_cancel_only_reductions": true,
        "has_sessions": true,
        "retains_results_for_late_copies": true,
        "stores_order_ids": true,
        "tracks_ledger_age": false,
        "has_ledger_lease": true,
    });
    assert_eq!(list_changes(4), expected);
}

#[test]
fn an_unknown_version_has_the_nearest_rules() {
    assert_eq!(RulesVersion(0).get_config(), RulesVersion::V1.get_config());
    assert_eq!(RulesVersion(u16::MAX).get_config(), RulesVersion::NEWEST.get_config());
}
