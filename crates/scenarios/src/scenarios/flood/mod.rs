//! One account, or 100, flood the exchange in each known way, beside honest traffic.

mod accounts;
mod cores;
mod floods;
mod honest;
mod http;
mod memory;

use std::{cell::Cell, net::Ipv4Addr, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use bexley_client::Trader;
use bexley_cluster::accounts::QUOTE_ASSET;
use bexley_node::NodeRole;
use bexley_types::{
    ALLOWED_TRANSACTIONS_PER_SECOND, ALLOWED_WORK_PER_SECOND, Action, Amount, BlockHeight,
    ClientOrderId, GovernanceOperation, MAX_ALLOWANCE_DEFICIT_US, NewOrder, SECOND_US, Side,
    TimeInForce, client_protocol::Query,
};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::thread::CpuSet;
use tokio::time::{Instant, sleep};

pub use self::cores::{pin_nodes, reserve_flood_cores};
use self::{
    accounts::{Accounts, place_bids},
    floods::Flood,
    honest::{HonestLoad, Path, WindowOutcomes},
    http::GatewayClient,
    memory::{MAX_GROWTH_MIB, measure_growth_mib},
};
use super::Size;
use crate::harness::Harness;

const MAX_P99_RATIO: f64 = 1.5;
const COLLUDER_COUNT: usize = 100;
const PIPELINED_CONNECTION_COUNT: usize = 8;
const OPEN_ORDER_COUNT: u64 = 10_000;
/// What one account's locked funds can bid for at the deep book's prices.
const LEVELS_PER_BOOK_MAKER: u64 = 2_000;
/// What each matcher may admit before the log charges for it: two windows and one request of unlocks.
const UNCHARGED_WORK_PER_MATCHER: u64 = 4_096 + 12_800;
const UNCHARGED_TRANSACTION_COUNT: u64 = 512;
const FLOOD_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FloodKind {
    /// The control: 10 requests a second, which show how much p99 varies by itself
    Control,
    MissingCancels,
    Unlocks,
    IdleIocs,
    Retries,
    Pipelined,
    InvalidSignatures,
    StatusProbes,
    GatewayOrders,
    GatewayAddresses,
    UnreadOrderLists,
    OrderLists,
    AccountViews,
    HistorySubscribers,
    Transfers,
    ColludingOrders,
    ColludingTransfers,
    ByzantineMatcher,
    UnfillableFoks,
    MassCancels,
}

struct FloodScenario<'a> {
    harness: &'a Harness,
    size: Size,
    accounts: Accounts,
    honest: HonestLoad,
    /// It has `OPEN_ORDER_COUNT` orders.
    large_account: Trader,
    flood_cores: CpuSet,
    has_deep_book: Cell<bool>,
}

struct Measurement {
    kind: FloodKind,
    calm: WindowOutcomes,
    flooded: WindowOutcomes,
}

/// An empty `kinds` selects all.
pub async fn run_checks(
    harness: &Harness,
    size: Size,
    kinds: &[FloodKind],
    flood_cores: CpuSet,
) -> Result<()> {
    let (accounts, rate) = (Accounts::new(&harness.sender)?, size.select_value(500, 10_000));
    let gateway = GatewayClient::new(harness.get_cluster(), Ipv4Addr::LOCALHOST)?;
    // A cluster from `--directory` may run rules without allowances.
    if harness.get_client().get_ledger().await?.rules_version.get_config().has_allowances {
        let (account, multiplier) =
            (Some(accounts.get_honest(0)), (rate / 10 / ALLOWED_WORK_PER_SECOND) as u32);
        harness
            .execute_governance(GovernanceOperation::SetAllowance { account, multiplier })
            .await?;
    }
    let large_account = harness.create_probe()?;
    place_bids(harness, &large_account, 1..=OPEN_ORDER_COUNT).await?;
    let is_ready = async || gateway.complete_call("GET /v1/markets/0/book", "").await.ok();
    harness.wait_for("the gateway", is_ready).await?;
    let honest = HonestLoad::start(harness, &accounts, rate, gateway).await?;
    let scenario = FloodScenario {
        harness,
        size,
        accounts,
        honest,
        large_account,
        flood_cores,
        has_deep_book: Cell::new(false),
    };

    let mut measurements = Vec::new();
    for &kind in if kinds.is_empty() { FloodKind::value_variants() } else { kinds } {
        measurements.push(scenario.measure_flood(kind).await?);
    }
    drop(scenario);
    check_latencies(harness, &measurements);
    harness.finish_load().await?;
    harness.check_audit(true).await
}

impl FloodScenario<'_> {
    async fn measure_flood(&self, kind: FloodKind) -> Result<Measurement> {
        let (harness, report) = (self.harness, &self.harness.report);
        let duration = Duration::from_secs(self.size.select_value(2, 10));
        if matches!(kind, FloodKind::UnfillableFoks | FloodKind::MassCancels)
            && !self.has_deep_book.replace(true)
        {
            self.build_deep_book().await?;
        }
        // The previous flood's queues drain first.
        sleep(duration / 4).await;
        let calm_start = Instant::now();
        sleep(duration / 2).await;

        let (flood, flood_start) = (Flood::new(harness, self.flood_cores)?, Instant::now());
        self.honest.take_refused_attempt_count();
        let account_count = self.start_flood(&flood, kind)?;
        let (growth_mib, node_name) = measure_growth_mib(harness.get_cluster(), duration).await?;
        let (counts, flood_end) = (flood.counts.clone(), Instant::now());
        drop(flood);
        let wait_for_outcomes = async |window| {
            harness
                .wait_for("the honest outcomes", async || self.honest.find_outcomes(&window))
                .await
        };
        let calm = wait_for_outcomes(calm_start..flood_start).await?;
        let flooded = wait_for_outcomes(flood_start..flood_end).await?;

        let (call_count, WindowOutcomes { sent_count, errors, .. }) =
            (counts.call_count.load(Relaxed), &flooded);
        let first_error = errors.first().map_or_else(String::new, |error| format!(" ({error})"));
        let claim = format_args!(
            "{kind:?}: beside {call_count} calls, {} of {sent_count} honest ones failed{first_error}, \
             and {node_name} grew most, by {growth_mib} MiB (limit {MAX_GROWTH_MIB})",
            errors.len()
        );
        report.check_claim(
            call_count > 0 && errors.is_empty() && growth_mib <= MAX_GROWTH_MIB,
            claim,
        );
        let refused_count = self.honest.take_refused_attempt_count();
        if refused_count > 0 {
            report.check_timing(
                false,
                format_args!("{kind:?}: {refused_count} honest attempts were refused"),
            );
        }
        if account_count > 0 {
            let accepted_count = counts.accepted_count.load(Relaxed);
            let limit = self.compute_limit(kind, account_count, flood_end - flood_start);
            let claim =
                format_args!("{kind:?}: the flood added {accepted_count} units (limit {limit})");
            report.check_claim(accepted_count <= limit, claim);
        }
        Ok(Measurement { kind, calm, flooded })
    }

    /// Returns the work or the transactions that `account_count` allowances permit in `duration`.
    fn compute_limit(&self, kind: FloodKind, account_count: u64, duration: Duration) -> u64 {
        let seconds =
            account_count * (MAX_ALLOWANCE_DEFICIT_US / SECOND_US + duration.as_secs() + 1);
        let matcher_count = self.harness.list_nodes(NodeRole::Matcher).len() as u64;
        match kind {
            FloodKind::Transfers | FloodKind::ColludingTransfers => {
                seconds * ALLOWED_TRANSACTIONS_PER_SECOND
                    + account_count * UNCHARGED_TRANSACTION_COUNT
            }
            _ => seconds * ALLOWED_WORK_PER_SECOND + matcher_count * UNCHARGED_WORK_PER_MATCHER,
        }
    }

    /// Returns the count of accounts whose allowances limit the flood.
    fn start_flood(&self, flood: &Flood<'_>, kind: FloodKind) -> Result<u64> {
        let (harness, large_id) = (self.harness, self.large_account.get_account_id());
        let gateway = GatewayClient::new(harness.get_cluster(), FLOOD_SOURCE_ADDRESS)?;
        let order_list = format!("GET /v1/accounts/{large_id}/orders");
        let create_order = |time_in_force, side, price_ticks, quantity_lots| {
            let order = harness.create_probe_order(side, quantity_lots);
            Action::Place(NewOrder { time_in_force, price_ticks, ..order })
        };
        let cancel = Action::Cancel {
            client_order_id: ClientOrderId(0),
            market: harness.get_probe_market(),
        };
        let unlock = Action::Unlock { asset: QUOTE_ASSET, amount: Amount(1) };
        let ioc = create_order(TimeInForce::Ioc, Side::Buy, 1, 1);
        let trader = harness.create_probe()?;
        let create_colluders = || (0..COLLUDER_COUNT).map(|_| harness.create_probe());
        match kind {
            FloodKind::Control => flood.send_at_rate(trader, cancel, 10),
            FloodKind::MissingCancels => flood.send_full_requests(trader, cancel),
            FloodKind::Unlocks => flood.send_full_requests(trader, unlock),
            FloodKind::IdleIocs => flood.send_full_requests(trader, ioc),
            FloodKind::Retries => {
                flood.repeat_query(&Query::SubmitRequest(trader.sign_actions(vec![ioc; 256])), 64);
            }
            FloodKind::Pipelined => {
                for _ in 0..PIPELINED_CONNECTION_COUNT {
                    let copy = harness.sender.create_trader(trader.get_account_id());
                    flood.send_requests(copy, &[ioc; 16], 2_048);
                }
            }
            FloodKind::InvalidSignatures => {
                let mut forged = trader.sign_actions(vec![ioc]);
                forged.request.request_id += 1;
                flood.repeat_after_reconnecting(&Query::SubmitRequest(forged), 16);
            }
            FloodKind::StatusProbes => flood.repeat_query(&Query::GetStatus, 1_024),
            FloodKind::GatewayAddresses => {
                for (colluder, index) in create_colluders().zip(1..) {
                    let source_address = Ipv4Addr::new(127, 0, 1, index);
                    let gateway = GatewayClient::new(harness.get_cluster(), source_address)?;
                    flood.send_through_gateway(gateway, colluder?, vec![unlock], 40);
                }
            }
            FloodKind::ByzantineMatcher => flood.bypass_admission(trader, ioc, 8, 120),
            FloodKind::MassCancels => {
                for index in 0..self.count_book_makers() as u32 {
                    let maker = self.accounts.create_book_maker(index);
                    flood.send_once(maker, Action::CancelAll { market: None });
                }
            }
            FloodKind::GatewayOrders => {
                flood.send_through_gateway(gateway, trader, vec![ioc; 256], 1_000)
            }
            FloodKind::UnreadOrderLists => flood.leave_responses_unread(gateway, order_list, 80),
            FloodKind::OrderLists => flood.read_from_gateway(gateway, order_list, 240),
            FloodKind::AccountViews => {
                let query =
                    Query::GetTradingAccount { account: large_id, min_log_height: BlockHeight(0) };
                flood.repeat_query(&query, 256);
            }
            FloodKind::HistorySubscribers => {
                flood.subscribe_to_history(self.size.select_value(40, 400))
            }
            FloodKind::Transfers => {
                flood.send_transfers(&self.accounts, trader.get_account_id(), 500)
            }
            FloodKind::ColludingOrders => {
                let quote = [
                    create_order(TimeInForce::Gtc, Side::Buy, 1, 1),
                    Action::CancelAll { market: None },
                ];
                let requests = [
                    vec![cancel; 256],
                    vec![ioc; 256],
                    vec![unlock; 4],
                    vec![ioc],
                    quote.repeat(64),
                ];
                for (colluder, actions) in create_colluders().zip(requests.iter().cycle()) {
                    flood.send_requests(colluder?, actions, 8);
                }
            }
            FloodKind::ColludingTransfers => {
                for colluder in create_colluders() {
                    flood.send_transfers(&self.accounts, colluder?.get_account_id(), 64);
                }
            }
            FloodKind::UnfillableFoks => {
                flood.send_at_rate(
                    trader,
                    create_order(TimeInForce::Fok, Side::Sell, 1, 1_000_000),
                    200,
                );
            }
        }
        Ok(match kind {
            FloodKind::MissingCancels
            | FloodKind::Unlocks
            | FloodKind::IdleIocs
            | FloodKind::Transfers => 1,
            FloodKind::ColludingOrders | FloodKind::ColludingTransfers => COLLUDER_COUNT as u64,
            _ => 0,
        })
    }

    fn count_book_makers(&self) -> u64 {
        self.size.select_value(20_000, 900_000) / LEVELS_PER_BOOK_MAKER
    }

    async fn build_deep_book(&self) -> Result<()> {
        let maker_count = self.count_book_makers();
        let level_count = maker_count * LEVELS_PER_BOOK_MAKER;
        let place_levels = async |index: u64| {
            let prices = (index + 1..=level_count).step_by(maker_count as usize);
            place_bids(self.harness, &self.accounts.create_book_maker(index as u32), prices).await
        };
        stream::iter(0..maker_count).map(place_levels).buffer_unordered(16).try_collect().await
    }
}

/// Compares each flood's p99 with the median of the calm windows', so that one stall of the machine
/// does not set the baseline.
fn check_latencies(harness: &Harness, measurements: &[Measurement]) {
    let paths = [Path::Matcher, Path::Gateway, Path::Validator];
    let calm_ms = paths.map(|path| {
        let mut values: Vec<_> =
            measurements.iter().map(|it| it.calm.compute_p99_ms(path)).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    });
    let note = format_args!(
        "calm p99 of an ack, an ack through the gateway, and a transfer: {calm_ms:.0?} ms"
    );
    harness.report.print_note(note);
    for Measurement { kind, flooded, .. } in measurements {
        let flooded_ms = paths.map(|path| flooded.compute_p99_ms(path));
        let ratios = [0, 1].map(|index| flooded_ms[index] / calm_ms[index]);
        let claim = format_args!(
            "{kind:?}: p99 is {flooded_ms:.0?} ms; acks take {ratios:.2?} times calm (limit {MAX_P99_RATIO}); {}",
            flooded.describe_acks()
        );
        harness.report.check_timing(ratios.iter().all(|ratio| *ratio <= MAX_P99_RATIO), claim);
    }
}
