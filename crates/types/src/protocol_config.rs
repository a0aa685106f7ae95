//! The named rules and limits of each rules version.
//!
//! Execution reads a field of [`ProtocolConfig`], and never compares a [`RulesVersion`]. The values
//! of a released version never change, because its blocks must replay exactly.

use crate::{
    MAX_ASSET_COUNT, MAX_BATCH_BODY_BYTES, MAX_MARKET_COUNT, MAX_SNAPSHOT_CHUNK_BYTES, RulesVersion,
};

/// Declares each field with its value under rules version 1, and each later `VERSION => value`.
macro_rules! define_protocol_config {
    ($($(#[$doc:meta])* $name:ident: $type:ty = $first:expr $(, $version:literal => $value:expr)*;)*) => {
        /// The rules that differ between rules versions.
        #[derive(Debug, PartialEq, Eq, serde::Serialize)]
        pub struct ProtocolConfig {
            $($(#[$doc])* pub $name: $type,)*
        }

        impl ProtocolConfig {
            const fn new(version: RulesVersion) -> Self {
                let mut config = Self { $($name: $first,)* };
                $($(if version.0 >= $version {
                    config.$name = $value;
                })*)*
                config
            }
        }
    };
}

define_protocol_config! {
    // Ledger

    /// A failed transaction records an `ErrorCode` instead of English text.
    records_error_codes: bool = false, 2 => true;
    /// A transaction with an unsafe argument, such as an empty destination, fails.
    checks_transaction_arguments: bool = false, 2 => true;
    /// An owner's command can have an `expires_at`.
    has_command_expiry: bool = false, 2 => true;
    /// An issuer signs commands with a reference, and a withdrawal has a `payout_sequence`.
    has_issuer_commands: bool = false, 2 => true;
    /// Each account's requests and transactions are limited by its allowance.
    has_allowances: bool = false, 2 => true;
    /// A maker's fee rate can be negative.
    has_maker_rebates: bool = false, 2 => true;
    /// The replay record also holds each market's next `fill_sequence`.
    tracks_fill_sequences: bool = false, 3 => true;
    /// A scheduled validator's readiness report expires with its round.
    expires_readiness_reports: bool = false, 3 => true;
    /// The snapshots of the ledger and of the matching engine consist of tagged sections.
    has_snapshot_sections: bool = false, 4 => true;
    /// An owner or issuer can sign an idempotency key, which the ledger executes once.
    has_idempotency_keys: bool = false, 4 => true;
    /// A repetition that outlives its key's record, and whose signer cannot extend it, is `Unauthorized`.
    authorizes_late_repetitions: bool = false, 5 => true;
    /// A deposit can name its account.
    has_account_deposits: bool = false, 4 => true;
    /// The ledger stores each unresolved withdrawal, and a refund must match it.
    records_open_withdrawals: bool = false, 4 => true;
    /// An asset can have a key for withdrawals' destinations, and a new asset has its issuer's.
    has_encryption_keys: bool = false, 4 => true;
    /// `state_digest` covers the writes of the globals that the frozen formats lack.
    hashes_global_writes: bool = false, 4 => true;
    /// `state_digest` covers the changed entries of the assets and the replay record, not whole tables.
    hashes_changed_entries: bool = false, 4 => true;
    /// With 768 assets, any 256 accounts fit `MAX_SNAPSHOT_CHUNK_BYTES`.
    max_asset_count: usize = 768, 4 => MAX_ASSET_COUNT;
    max_market_count: usize = 4_096, 4 => MAX_MARKET_COUNT;
    /// An account chunk ends before a record that takes its records past this size, unless that is its first.
    full_account_chunk_bytes: usize = MAX_SNAPSHOT_CHUNK_BYTES, 4 => 256 << 10;
    /// Members can declare regions, which the validators' topology follows.
    has_regions: bool = false, 4 => true;
    /// An owner can have its lock renewed by the receipt batches.
    has_automatic_locks: bool = false, 4 => true;
    /// An account can open sub-accounts, between which a receipt can move locked funds.
    has_subaccounts: bool = false, 4 => true;
    /// Governance can name a guardian, which can pause markets.
    has_guardian: bool = false, 4 => true;
    /// `SetGovernors` raises `next_governance_nonce` to its block's timestamp.
    voids_queued_proposals: bool = false, 5 => true;
    /// Receipts copy scheduled cancels and key suspensions to the ledger, for a forced closure.
    records_safeguards: bool = false, 5 => true;
    /// Each key has its own `ScheduleCancelAll`, which ends at its revocation. The owner key replaces all.
    binds_schedules_to_keys: bool = false, 5 => true;
    /// Every account can have a `SetCancelAfterClosure`, not only the first `MAX_CLOSURE_CANCEL_COUNT`.
    allows_all_closure_cancels: bool = false, 5 => true;

    // Consensus

    /// The views above its current one in which a validator of a wide-area epoch may notarize. Five blocks in
    /// flight span a round of 125 ms at the least block interval. See `journal/pipelined-blocks.md`.
    wide_area_lookahead: u64 = 0, 4 => 4;
    /// An order log block's payloads, apart from the last one, stay below this size. A request takes 150
    /// to 200 bytes, and a busy view 30 to 50 ms. See `journal/order-log-throughput.md`.
    max_log_block_bytes: usize = 2 << 20, 4 => 6 << 20;
    /// A new market gets `AuctionRules::FOR_NEW_MARKETS` if there are no default rules.
    protects_new_markets: bool = false, 4 => true;

    // Requests and orders

    /// Markets have price bands and a minimum notional, and trading keys have limits.
    has_order_limits: bool = false, 2 => true;
    /// A logged request is recorded with failed actions while settlement is behind.
    records_backlogged_requests: bool = false, 2 => true;
    /// A repeated order that did nothing leaves the original's retained view in place.
    keeps_original_closed_order: bool = false, 2 => true;
    /// A block's removals and sweeps have a budget.
    bounds_block_removals: bool = false, 2 => true;
    /// All accounts share one block budget for failed `fok` and `post_only` checks.
    shares_scan_budget: bool = false, 2 => true;
    /// A repeated request ID with a later expiry does not execute while its result is retained.
    refuses_extended_retries: bool = false, 3 => true;
    /// `AmendTotal` cancels with a total of 0, and only reduces with `KEEP_PRICE_TICKS`.
    has_reducing_amend: bool = false, 3 => true;
    /// A trading key's limit bounds an amended order's total instead of its remainder.
    limits_order_total: bool = false, 3 => true;
    /// An order that awaits removal keeps its first status, and does not move the reference price.
    isolates_closed_orders: bool = false, 3 => true;
    /// Every halt closes its market's orders, even one that ends in the same block.
    closes_orders_on_every_halt: bool = false, 3 => true;
    /// Unfilled `ioc` orders move the reference price toward a best price that is outside the band.
    follows_unfilled_orders: bool = false, 4 => true;
    /// A cancel-only market accepts an amend that only lowers the quantity.
    allows_cancel_only_reductions: bool = false, 4 => true;
    /// A request can have a session header, and the actions that need one, and can suspend a key.
    has_sessions: bool = false, 4 => true;
    /// Each key has its own sessions and its own limit of switches, which fire at its revocation.
    binds_sessions_to_keys: bool = false, 5 => true;
    /// A request with `RESUMING_FLOOR` spares no order, and a cancel-all reports those that it spares.
    has_resuming_cancels: bool = false, 5 => true;
    /// A result outlives `result_retention_us` by the longest lifetime of a copy that is signed within it.
    retains_results_for_late_copies: bool = false, 4 => true;
    /// A resting order stores the position of the action that placed it.
    stores_order_ids: bool = false, 4 => true;

    // Limits on work, stops and auctions

    /// An auction's price search and fills are complete within one block, and it takes orders until then.
    uncrosses_in_one_block: bool = false, 5 => true;
    /// Each fill counts toward stops at its own price, however many wait, and pays for that work.
    counts_every_fill: bool = false, 5 => true;
    /// A fill can count toward any stop that it reaches, instead of one of the first 16.
    searches_all_stops: bool = false, 5 => true;
    /// The next block continues the turn, and the stop's sweep, that a limit on work has interrupted.
    resumes_interrupted_stops: bool = false, 5 => true;
    /// Fills also count toward stops in an auction or a cancel-only market, where those wait as triggered.
    triggers_stops_without_trading: bool = false, 5 => true;
    /// No order that awaits removal hides a best price, pulls a band or starts a check of stops.
    skips_all_closed_orders: bool = false, 5 => true;
    /// An action frees the funds, IDs and room of orders that a halt, an expiry or a switch has closed.
    frees_all_closed_orders: bool = false, 5 => true;
    /// A late cancel-all never cancels a newer order of its session.
    spares_all_newer_orders: bool = false, 5 => true;
    /// A breaker has windows whether or not its market stores an order.
    starts_windows_in_empty_markets: bool = false, 5 => true;
    /// An auction's time does not run while settlement is behind or the log stalls.
    pauses_auctions_in_backlog: bool = false, 5 => true;
    /// A leader that refuses orders adds `RequestBatch::get_refusal_marker` to its block. Auctions, reference
    /// prices and stops then wait, as they do while settlement is behind.
    has_refusal_markers: bool = false, 5 => true;
    /// A reference price does not drift while settlement is behind or its market is not open.
    pauses_reference_prices: bool = false, 5 => true;
    /// The triggered stops of owner keys and those of trading keys retry independently.
    retries_stops_by_band: bool = false, 5 => true;
    /// The stop that trips a breaker remains a stop in that auction, so its fills fire no other.
    tracks_auction_stops: bool = false, 5 => true;
    /// A stop cancels the resting order of another member of its family, instead of its own remainder.
    protects_stops_from_family: bool = false, 5 => true;
    /// An auction widens a band, and moves a reference price, only by the drift of its duration.
    limits_auctions_to_drift: bool = false, 5 => true;

    // Receipt batches

    /// A receipt batch closes before its body exceeds this size. One matcher sends a batch to each
    /// grid row, and one validator to its row, so a longer batch would occupy their links for tens of
    /// milliseconds.
    full_batch_bytes: usize = MAX_BATCH_BODY_BYTES, 2 => 48 << 10;
    /// Backpressure also bounds the bytes of unresolved receipts.
    bounds_unresolved_bytes: bool = false, 3 => true;
    /// Backpressure estimates the ledger's age while either chain's time is ahead.
    tracks_ledger_age: bool = false, 3 => true, 4 => false;
    /// An order executes only within the ledger lease of the last settled batch's log time, and an idle
    /// log closes empty batches to renew it.
    has_ledger_lease: bool = false, 4 => true;
    /// A batch that a stall kept open closes with the time of its fills.
    closes_overdue_batch: bool = false, 3 => true;
    /// The first batch after a forced closure closes at once, even if it is empty.
    closes_first_batch_immediately: bool = false, 3 => true;
}

/// By rules version, from version 1.
static CONFIGS: [ProtocolConfig; RulesVersion::NEWEST.0 as usize] = {
    let mut configs = [const { ProtocolConfig::new(RulesVersion::V1) }; _];
    let mut index = 0;
    while index < configs.len() {
        configs[index] = ProtocolConfig::new(RulesVersion(index as u16 + 1));
        index += 1;
    }
    configs
};

impl RulesVersion {
    /// A version that this build lacks gets the nearest one's rules. Only a client can see such a
    /// version, because a node stops before it would execute one.
    #[inline]
    pub const fn get_config(self) -> &'static ProtocolConfig {
        let index = self.0.saturating_sub(1) as usize;
        &CONFIGS[if index < CONFIGS.len() { index } else { CONFIGS.len() - 1 }]
    }
}
