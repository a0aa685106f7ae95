//! The text form of views and results.

use std::{collections::BTreeSet, time::Duration};

use bexley_client::{FinalTransaction, get_wall_time};
use bexley_terminal::output::{format_table, list_cells};
use bexley_types::{
    AuctionRules, AuctionStatusView, AuctionView, Ed25519PublicKey, FeeRates, FeeTier, Fill,
    FillId, LedgerTime, MILLISECOND_US, PriceRange, SECOND_US, Timestamp, TransactionEffect,
    client_protocol::{
        AccountSettingsView, AccountView, LedgerView, MAX_BLOCK_AGE_US, MarketControlsView,
        OrderBookView, OrderStatus, OrderView, RegionsView, TradingAccountView,
    },
};
use serde::Serialize;

/// Returns an enum's name, and any fields, as its JSON spells them.
pub fn format_name(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().replace(['"', '{', '}'], "")
}

/// Returns a first line for a view of `ledger` that may be out of date.
pub fn describe_staleness(ledger: &LedgerView) -> Option<String> {
    let age_us = get_wall_time().get_us_since(ledger.timestamp);
    (age_us > MAX_BLOCK_AGE_US).then(|| {
        format!(
            "Stale: the last settlement block is {} s old. The validators are halted or out of reach\n",
            age_us / SECOND_US
        )
    })
}

/// Each line ends with a newline.
pub fn format_account_settings(settings: &AccountSettingsView) -> String {
    let lock = settings
        .has_automatic_lock
        .then(|| "The lock is automatic: it renews while the matchers work\n".to_owned());
    let closure = settings.cancel_after_closure_us.map(Duration::from_micros).map(|timeout| {
        format!("Orders are cancelled {timeout:?} after a forced closure, unless the owner key schedules again\n")
    });
    let parent = settings.parent.map(|parent| format!("Parent account {parent}\n"));
    let subaccounts = (settings.subaccounts.iter())
        .map(|it| format!("Sub-account {}: {}\n", it.account, it.name));
    [lock, closure, parent].into_iter().flatten().chain(subaccounts).collect()
}

/// Each line starts with a newline.
pub fn format_market_controls(view: &MarketControlsView, clock: LedgerTime) -> String {
    let guardian = view.guardian.map(|it| {
        format!(
            "\n\nGuardian {}, with a budget of {} s",
            it.public_key,
            it.max_pause_us / SECOND_US
        )
    });
    let pauses = view.pauses.iter().map(|(market, end)| {
        format!("\nMarket {market} is paused for {} s", end.get_us_since(clock).div_ceil(SECOND_US))
    });
    guardian.into_iter().chain(pauses).collect()
}

pub fn format_transaction(FinalTransaction { height, effect }: &FinalTransaction) -> String {
    let description = match effect {
        TransactionEffect::Applied => "Applied".into(),
        TransactionEffect::Deposited { account } => format!("Deposited to account {account}"),
        TransactionEffect::SubaccountCreated { account } => {
            format!("Created sub-account {account}")
        }
        TransactionEffect::Paused { ends_at } => format!("Paused until ledger time {ends_at}"),
        TransactionEffect::AssetListed { asset } => format!("Listed asset {asset}"),
        TransactionEffect::MarketListed { market } => format!("Listed market {market}"),
        TransactionEffect::Withdrawn { payout_sequence } => {
            format!("Withdrawn with payout_sequence {payout_sequence}")
        }
    };
    format!("{description} at height {height}")
}

pub fn format_fill(FillId { market, fill_sequence, .. }: &FillId, fill: &Fill) -> String {
    format!(
        "market {market} #{fill_sequence}: {} {} lots at {} ticks, taker account {}, maker account {}",
        format_name(&fill.taker_side),
        fill.quantity_lots,
        fill.price_ticks,
        fill.taker_account,
        fill.maker_account
    )
}

pub fn format_account(account: &AccountView) -> String {
    let rows = (account.balances.iter())
        .map(|balance| list_cells![balance.asset, balance.available, balance.locked]);
    let mut lines = vec![format!("Account {}, owner key {}", account.account, account.owner_key)];
    for key in &account.trading_keys {
        lines.push(match key.expires_at {
            Some(time) => {
                format!("Trading key {}, until Unix time {} s", key.public_key, time.0 / SECOND_US)
            }
            None => format!("Trading key {}, with no expiry", key.public_key),
        });
        lines.extend(key.limits.iter().map(|limit| {
            format!(
                "  In market {}, up to {} lots per order",
                limit.market, limit.max_quantity_lots
            )
        }));
    }
    lines.push(format_table(["ASSET", "AVAILABLE", "LOCKED"], rows));
    lines.join("\n")
}

pub fn format_trading_account(account: &TradingAccountView) -> String {
    let rows =
        account.funds.iter().map(|funds| list_cells![funds.asset, funds.reserved, funds.pending]);
    let funds = format_table(["ASSET", "RESERVED", "PENDING"], rows);
    let tier =
        account.fee_tier.map(|FeeTier { tier, fee_rates: FeeRates { maker_ppm, taker_ppm } }| {
            format!("Fee tier {tier}: maker {maker_ppm} ppm, taker {taker_ppm} ppm\n\n")
        });
    format!("\n{funds}\n\n{}{}", tier.unwrap_or_default(), format_orders(&account.open_orders))
}

pub fn format_orders(orders: &[OrderView]) -> String {
    let rows = orders.iter().map(|OrderView { order, status, filled_lots, resting_lots }| {
        let status = match status {
            OrderStatus::Untriggered { trigger, oco_with } => {
                let pair = oco_with.map(|id| format!(", oco with {id}")).unwrap_or_default();
                format!(
                    "untriggered ({} {}{pair})",
                    format_name(&trigger.direction),
                    trigger.price_ticks
                )
            }
            status => format_name(status),
        };
        let side = format_name(&order.side);
        list_cells![
            order.client_order_id,
            order.market,
            side,
            order.price_ticks,
            filled_lots,
            resting_lots,
            status
        ]
    });
    format_table(
        ["ORDER", "MARKET", "SIDE", "PRICE_TICKS", "FILLED_LOTS", "RESTING_LOTS", "STATUS"],
        rows,
    )
}

pub fn format_auction(status: &AuctionStatusView, log_time: Timestamp) -> String {
    let state = match (status.auction, status.breaker_prices) {
        (Some(AuctionView { ends_at, price_ticks, volume_lots }), _) => {
            let remaining_ms = ends_at.get_us_since(log_time) / MILLISECOND_US;
            let result = price_ticks.map_or("no orders cross".into(), |ticks| {
                format!("{volume_lots} lots would trade at {ticks} ticks")
            });
            format!("In an auction for {remaining_ms} ms more: {result}")
        }
        (None, Some(PriceRange { min_ticks, max_ticks })) => {
            format!("No auction. The breaker permits fills from {min_ticks} to {max_ticks} ticks")
        }
        (None, None) => "No auction".into(),
    };
    let rules = status.rules.map_or("none".into(), |AuctionRules { duration_us, breaker }| {
        let breaker = breaker.map_or("no breaker".into(), |it| {
            format!("a breaker at {} ppm in {} s", it.move_ppm, it.window_us / SECOND_US)
        });
        format!("auctions of {} ms, and {breaker}", duration_us / MILLISECOND_US)
    });
    format!("{state}\nRules: {rules}")
}

pub fn format_book(book: &OrderBookView) -> String {
    let asks = book.asks.iter().rev().map(|level| ("ask", level));
    let levels = asks.chain(book.bids.iter().map(|level| ("bid", level)));
    let rows =
        levels.map(|(side, level)| list_cells![side, level.price_ticks, level.quantity_lots]);
    let reference =
        book.reference_price_ticks.map(|ticks| format!("\nReference price: {ticks} ticks"));
    format_table(["SIDE", "PRICE_TICKS", "QUANTITY_LOTS"], rows) + &reference.unwrap_or_default()
}

/// Before rules version 4, there is no lease and no asset has a key.
#[derive(Serialize)]
pub struct LedgerSettings {
    pub ledger_lease_us: Option<u64>,
    /// Indexed by `AssetId`.
    pub encryption_keys: Vec<Option<Ed25519PublicKey>>,
}

/// The outer `None` is a setting that the validators did not report.
fn format_setting(value: Option<Option<impl ToString>>) -> String {
    value.map_or("unavailable".into(), |value| value.map_or("none".into(), |it| it.to_string()))
}

/// Returns an empty string if no member has a region.
pub fn format_regions(RegionsView { validators, matchers, .. }: &RegionsView) -> String {
    let names: BTreeSet<_> = validators.values().chain(matchers.values()).collect();
    if names.is_empty() {
        return String::new();
    }
    let rows = names.into_iter().map(|name| {
        let [validator_count, matcher_count] =
            [validators, matchers].map(|regions| regions.values().filter(|it| *it == name).count());
        list_cells![name, validator_count, matcher_count]
    });
    format!("\n\n{}", format_table(["REGION", "VALIDATORS", "MATCHERS"], rows))
}

/// The lists of `ledger` and of `settings` start at `first_id`.
pub fn format_ledger(
    ledger: &LedgerView,
    first_id: u16,
    settings: Option<&LedgerSettings>,
) -> String {
    let LedgerView {
        height,
        account_count,
        book_generation,
        next_epoch,
        next_governance_nonce,
        rules_version,
        validator_epoch,
        ..
    } = ledger;
    let scheduled_validators = (ledger.scheduled_validators)
        .map(|next| {
            format!(
                " (the next needs {} ready members, and has {})",
                next.required_count, next.ready_count
            )
        })
        .unwrap_or_default();
    let scheduled_rules = (ledger.scheduled_rules)
        .map(|rules| format!(" ({} from height {})", rules.version, rules.height))
        .unwrap_or_default();
    let assets = (ledger.assets.iter().enumerate()).map(|(index, view)| {
        let (symbol, deposits) =
            (view.asset.symbol.escape_default(), if view.is_frozen { "frozen" } else { "open" });
        let key = format_setting(settings.and_then(|it| it.encryption_keys.get(index).copied()));
        list_cells![
            usize::from(first_id) + index,
            symbol,
            view.asset.decimals,
            view.supply,
            deposits,
            key
        ]
    });
    let lease_us = format_setting(settings.map(|it| it.ledger_lease_us));
    let markets = ledger.markets.iter().enumerate().map(|(index, market)| {
        let units = format!("{}/{}", market.base_atoms_per_lot, market.quote_atoms_per_tick_lot);
        let fees = format!("{}/{}", market.fee_rates.maker_ppm, market.fee_rates.taker_ppm);
        let id = usize::from(first_id) + index;
        let is_delisted = ledger.delisted_markets.iter().any(|it| usize::from(it.0) == id);
        let status = if is_delisted { "delisted".into() } else { format_name(&market.status) };
        let limits = ledger.market_limits.get(index);
        let min_notional = limits.map_or(0, |limits| limits.min_notional.0);
        let bands = limits.map_or([None; 2], |it| [it.trading_key_band_ppm, it.owner_key_band_ppm]);
        let bands = bands.map(|ppm| ppm.map_or("none".into(), |ppm| ppm.to_string())).join("/");
        list_cells![
            id,
            market.base_asset,
            market.quote_asset,
            units,
            fees,
            status,
            min_notional,
            bands
        ]
    });
    let epochs = (ledger.epochs.iter().map(|view| (&view.matcher_set, format_name(&view.status))))
        .chain(ledger.scheduled_set.iter().map(|set| (set, "scheduled".into())))
        .map(|(set, status)| list_cells![set.epoch, set.members.len(), status]);
    [
        format!(
            "height {height}, account_count {account_count}, book_generation {book_generation}, \
             next_epoch {next_epoch}, next_governance_nonce {next_governance_nonce}, \
             rules_version {rules_version}{scheduled_rules}, ledger_lease_us {lease_us}, \
             validator_epoch {validator_epoch}{scheduled_validators}"
        ),
        format_table(
            ["ASSET", "SYMBOL", "DECIMALS", "SUPPLY", "DEPOSITS", "ENCRYPTION_KEY"],
            assets,
        ),
        format_table(
            [
                "MARKET",
                "BASE",
                "QUOTE",
                "ATOMS_LOT/TICK",
                "PPM_MAKER/TAKER",
                "STATUS",
                "MIN_NOTIONAL",
                "BAND_PPM_TRADING/OWNER",
            ],
            markets,
        ),
        format_table(["EPOCH", "MATCHERS", "STATUS"], epochs),
    ]
    .join("\n\n")
}
