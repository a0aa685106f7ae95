//! `bexley order`.

use std::{
    io::{Write, stderr},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, ClientOptions, Trader};
use bexley_terminal::output::Output;
use bexley_types::{
    ClientOrderId, MarketId, NewOrder, OrderEffect, SECOND_US, SelfTradeMode, Side, TimeInForce,
    Timestamp,
};
use clap::{Args, Subcommand, ValueEnum};
use serde::Serialize;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::text::format_orders;
use crate::chain::AccountOptions;

const GENERATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest interval of renewals, which is that of `--after-s 1`.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct OrderCommand {
    #[command(subcommand)]
    action: OrderAction,
    #[command(flatten)]
    options: AccountOptions,
}

#[derive(Subcommand)]
enum OrderAction {
    /// Place an order. A market order is an ioc whose price is its cap
    Place(PlaceOptions),
    /// Change a resting order's price and quantity
    Amend {
        #[command(flatten)]
        order: OrderSelector,
        /// The limit price
        #[arg(long)]
        price_ticks: u64,
        #[command(flatten)]
        quantity: AmendedQuantity,
    },
    /// Cancel a resting order
    Cancel(OrderSelector),
    /// Cancel the account's resting orders
    CancelAll {
        /// The market's ID [default: every market]
        #[arg(long)]
        market: Option<MarketId>,
    },
    /// The dead-man's switch: cancel all of the account's orders later, unless this is repeated
    ScheduleCancelAll {
        /// The time from now. It replaces the previous schedule, and 0 removes it
        #[arg(long)]
        after_s: u32,
        /// Keep running and repeat it, so that the orders go once this process or its machine does
        #[arg(long)]
        renew: bool,
    },
    /// Look up a resting or recently closed order
    Show {
        /// The ID that the order was placed with
        #[arg(long)]
        client_order_id: ClientOrderId,
    },
}

#[derive(Args)]
struct OrderSelector {
    /// The market's ID
    #[arg(long)]
    market: MarketId,
    /// The ID that the order was placed with
    #[arg(long)]
    client_order_id: ClientOrderId,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct AmendedQuantity {
    /// The most that the order fills in all. It is cancelled if it has filled that much
    #[arg(long)]
    total_quantity_lots: Option<u64>,
    /// Instead: the new remaining quantity, on top of whatever has filled by then
    #[arg(long, alias = "quantity-lots")]
    remaining_quantity_lots: Option<u64>,
}

#[derive(Args)]
struct PlaceOptions {
    /// The market's ID
    #[arg(long)]
    market: MarketId,
    /// Whether the order buys or sells the base asset
    #[arg(long)]
    side: SideOption,
    /// The limit price
    #[arg(long)]
    price_ticks: u64,
    /// The quantity
    #[arg(long)]
    quantity_lots: u64,
    /// What happens to the part that does not fill at once
    #[arg(long, default_value = "gtc")]
    time_in_force: TimeInForceOption,
    /// Cancel a gtc order after this time
    #[arg(long)]
    lifetime_s: Option<u32>,
    /// What is cancelled when the order meets one of the same account
    #[arg(long, default_value = "cancel_maker")]
    self_trade_mode: SelfTradeOption,
    /// An ID that the account is not using [default: random]
    #[arg(long)]
    client_order_id: Option<ClientOrderId>,
}

#[derive(Clone, Copy, ValueEnum)]
enum SideOption {
    Buy,
    Sell,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
enum TimeInForceOption {
    Gtc,
    Ioc,
    Fok,
    PostOnly,
}

#[derive(Clone, Copy, ValueEnum)]
enum SelfTradeOption {
    #[value(name = "cancel_maker")]
    Maker,
    #[value(name = "cancel_taker")]
    Taker,
    #[value(name = "cancel_both")]
    Both,
}

#[derive(Serialize)]
struct OrderReport {
    client_order_id: ClientOrderId,
    #[serde(flatten)]
    effect: OrderEffect,
}

impl OrderCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let mut defaults = ClientOptions::default();
        if let OrderAction::ScheduleCancelAll { renew: true, .. } = self.action {
            defaults.status_interval = GENERATION_POLL_INTERVAL;
        }
        let client = &self.options.chain.connect_with_defaults(defaults).await?;
        client.read_log_time().await;
        let trader = self.options.create_trader(client);
        let order_count = match self.action {
            OrderAction::Place(options) => {
                let order = options.into_order(client.get_log_time())?;
                let effect = trader.await?.place_order(order).await;
                return print_effect(order.client_order_id, effect, output);
            }
            OrderAction::Amend { order, price_ticks, quantity } => {
                let (trader, id, market) = (trader.await?, order.client_order_id, order.market);
                let effect = match (quantity.total_quantity_lots, quantity.remaining_quantity_lots)
                {
                    (Some(lots), _) => {
                        trader.amend_order_total(id, market, price_ticks, lots).await
                    }
                    (_, Some(lots)) => trader.amend_order(id, market, price_ticks, lots).await,
                    (None, None) => unreachable!("clap requires one quantity"),
                };
                return print_effect(id, effect, output);
            }
            OrderAction::Show { client_order_id } => {
                let account = self.options.find_account_id(client).await?;
                let order =
                    client.find_order(account, client_order_id).await?.with_context(|| {
                        format!(
                            "account {account} has no resting or recent order {client_order_id}"
                        )
                    })?;
                return output.print_result(&order, format_orders(&[order]));
            }
            OrderAction::ScheduleCancelAll { after_s, renew } => {
                return schedule_cancel_all(client, &trader.await?, after_s, renew, output).await;
            }
            OrderAction::Cancel(order) => {
                trader.await?.cancel_order(order.client_order_id, order.market).await.map(|()| 1)?
            }
            OrderAction::CancelAll { market } => trader.await?.cancel_all_orders(market).await?,
        };
        output.print_result(
            &json!({ "order_count": order_count }),
            format!("Orders cancelled: {order_count}"),
        )
    }
}

async fn schedule_cancel_all(
    client: &Client,
    trader: &Trader,
    after_s: u32,
    renews: bool,
    output: Output,
) -> Result<()> {
    const RENEWALS_PER_TIMEOUT: u32 = 4;
    ensure!(after_s > 0 || !renews, "--renew needs --after-s above 0");
    let compute_trigger =
        || (after_s > 0).then(|| client.get_log_time().add_us(u64::from(after_s) * SECOND_US));
    let (trigger_at, mut generation) = (compute_trigger(), client.get_book_generation());
    trader.schedule_cancel_all(trigger_at).await?;
    let text = match after_s {
        0 => "Removed the schedule".into(),
        _ => format!("All orders are cancelled {after_s} s after the last renewal"),
    };
    output.print_result(&json!({ "trigger_at": trigger_at }), text)?;
    if !renews {
        return Ok(());
    }
    let interval = Duration::from_secs(after_s.into()) / RENEWALS_PER_TIMEOUT;
    let mut delay = interval;
    loop {
        // A forced closure discards the schedule with the books.
        let wait_for_closure = async {
            while client.get_book_generation() == generation {
                sleep(GENERATION_POLL_INTERVAL).await;
            }
        };
        timeout(delay, wait_for_closure).await.ok();
        (generation, delay) = (client.get_book_generation(), interval);
        if let Err(error) = trader.schedule_cancel_all(compute_trigger()).await {
            _ = writeln!(stderr(), "warning: cannot renew the schedule: {error}");
            delay = RENEWAL_RETRY_DELAY;
        }
    }
}

impl PlaceOptions {
    fn into_order(self, now: Timestamp) -> Result<NewOrder> {
        let is_gtc = self.time_in_force == TimeInForceOption::Gtc;
        ensure!(is_gtc || self.lifetime_s.is_none(), "--lifetime-s needs --time-in-force gtc");
        Ok(NewOrder {
            // 53 bits, which every JSON parser reads exactly. Unlike an adapter's IDs, it is no past time.
            client_order_id: self
                .client_order_id
                .unwrap_or(ClientOrderId(rand::random_range(1 << 52..1 << 53))),
            market: self.market,
            side: match self.side {
                SideOption::Buy => Side::Buy,
                SideOption::Sell => Side::Sell,
            },
            time_in_force: match (self.time_in_force, self.lifetime_s) {
                (TimeInForceOption::Gtc, None) => TimeInForce::Gtc,
                (TimeInForceOption::Gtc, Some(lifetime_s)) => TimeInForce::GoodTillTime {
                    expires_at: now.add_us(u64::from(lifetime_s) * SECOND_US),
                },
                (TimeInForceOption::Ioc, _) => TimeInForce::Ioc,
                (TimeInForceOption::Fok, _) => TimeInForce::Fok,
                (TimeInForceOption::PostOnly, _) => TimeInForce::PostOnly,
            },
            self_trade_mode: match self.self_trade_mode {
                SelfTradeOption::Maker => SelfTradeMode::CancelMaker,
                SelfTradeOption::Taker => SelfTradeMode::CancelTaker,
                SelfTradeOption::Both => SelfTradeMode::CancelBoth,
            },
            price_ticks: self.price_ticks,
            quantity_lots: self.quantity_lots,
        })
    }
}

fn print_effect(
    client_order_id: ClientOrderId,
    effect: Result<OrderEffect, bexley_client::ClientError>,
    output: Output,
) -> Result<()> {
    let effect = effect.with_context(|| format!("client_order_id {client_order_id}"))?;
    let OrderEffect { filled_lots, resting_lots, first_fill_sequence, fill_count } = effect;
    let mut text =
        format!("Order {client_order_id}: {filled_lots} lots filled, {resting_lots} resting");
    if fill_count > 0 {
        text += &format!("\nFills: {fill_count}, from fill_sequence {first_fill_sequence}");
    }
    output.print_result(&OrderReport { client_order_id, effect }, text)
}
