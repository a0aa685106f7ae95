//! `bexley order`.

use std::{num::NonZeroU64, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::{Client, ClientOptions, OrderLookup, Trader};
use bexley_terminal::output::Output;
use bexley_types::{
    Action, ActionEffect, Amount, ClientOrderId, MarketId, NewOrder, OrderEffect, OrderOptions,
    SECOND_US, SelfTradeMode, SessionId, Side, TimeInForce, Timestamp, Trigger, TriggerDirection,
};
use clap::{Args, Subcommand, ValueEnum, builder::ArgPredicate};
use serde::Serialize;
use serde_json::json;

use super::{
    order_schedule::{ScheduleOptions, Scope, to_timeout},
    order_session::{compute_machine_session_id, execute_action},
    text::format_orders,
};
use crate::chain::AccountOptions;

const GENERATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct OrderCommand {
    #[command(subcommand)]
    action: OrderAction,
    /// The session that owns the orders and the switch, for the commands of one machine and one key [default: this machine's]
    #[arg(long, global = true, env = "BEXLEY_SESSION_ID", hide_env_values = true)]
    session_id: Option<NonZeroU64>,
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
    Cancel {
        #[command(flatten)]
        order: OrderSelector,
        /// Fail instead if the order has a fill
        #[arg(long)]
        only_unfilled: bool,
    },
    /// Cancel the account's resting orders
    CancelAll {
        /// The market's ID [default: every market]
        #[arg(long)]
        market: Option<MarketId>,
    },
    /// The dead-man's switch: cancel all of the account's orders later, unless this is repeated
    ScheduleCancelAll(ScheduleOptions),
    /// Like schedule-cancel-all, for the orders of --session-id only. With --renew, it is cancel-on-disconnect
    ScheduleSessionCancel(ScheduleOptions),
    /// Make each forced closure start a schedule-cancel-all, even if it discards the last one. It needs the owner key
    CancelAfterClosure {
        /// The time from the closure, and 0 for never
        #[arg(long)]
        after_s: u32,
    },
    /// Cancel the account's resting orders, and every order that its sessions have already signed
    Fence,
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
    /// The quantity. With --max-quote-atoms, it is an optional upper bound
    #[arg(long, required_unless_present = "max_quote_atoms")]
    quantity_lots: Option<u64>,
    /// The most quote atoms that the order trades, before fees. It makes the order an ioc
    #[arg(long, conflicts_with_all = ["trigger", "oco_with"])]
    max_quote_atoms: Option<u64>,
    /// Hold the order until the market reaches this price
    #[arg(long, requires = "trigger")]
    trigger_price_ticks: Option<u64>,
    /// The direction in which the market must reach it. A sell's stop-loss is below
    #[arg(long, requires = "trigger_price_ticks")]
    trigger: Option<TriggerOption>,
    /// Share funds with this open order of the same side. A fill or a trigger of either cancels the other
    #[arg(long, value_name = "CLIENT_ORDER_ID")]
    oco_with: Option<ClientOrderId>,
    /// Cancel this open order of the same side, exactly if the new one is accepted
    #[arg(long, value_name = "CLIENT_ORDER_ID")]
    replaces: Option<ClientOrderId>,
    /// What happens to the part that does not fill at once
    #[arg(
        long,
        default_value = "gtc",
        default_value_if("max_quote_atoms", ArgPredicate::IsPresent, "ioc")
    )]
    time_in_force: TimeInForceOption,
    /// Cancel a gtc order after this time
    #[arg(long)]
    lifetime_s: Option<u32>,
    /// What is cancelled when the order meets one of the same account
    #[arg(long, default_value = "cancel_maker")]
    self_trade_mode: SelfTradeOption,
    /// Fail instead of resting unless the switch of --session-id is armed
    #[arg(long, requires = "session_id")]
    require_switch: bool,
    /// An ID that the account is not using [default: random]
    #[arg(long)]
    client_order_id: Option<ClientOrderId>,
}

#[derive(Clone, Copy, ValueEnum)]
enum SideOption {
    Buy,
    Sell,
}

#[derive(Clone, Copy, ValueEnum)]
enum TriggerOption {
    Above,
    Below,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    filled_quote: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaced_filled_lots: Option<u64>,
}

impl OrderCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let client = &self.connect_client().await?;
        let trader = self.options.create_trader(client);
        let action = match self.action {
            OrderAction::Place(options) => {
                let trader = trader.await?;
                trader.set_requires_switch(options.require_switch);
                let action = options.into_action(client.get_log_time())?;
                return execute_and_print(client, &trader, action, output).await;
            }
            OrderAction::Amend {
                order: OrderSelector { market, client_order_id },
                price_ticks,
                quantity,
            } => match (quantity.total_quantity_lots, quantity.remaining_quantity_lots) {
                (Some(total_quantity_lots), _) => {
                    Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots }
                }
                (_, Some(quantity_lots)) => {
                    Action::Amend { client_order_id, market, price_ticks, quantity_lots }
                }
                (None, None) => unreachable!("clap requires one quantity"),
            },
            OrderAction::Cancel {
                order: OrderSelector { market, client_order_id },
                only_unfilled,
            } => match only_unfilled {
                true => Action::CancelUnfilled { client_order_id, market },
                false => Action::Cancel { client_order_id, market },
            },
            OrderAction::CancelAll { market } => Action::CancelAll { market },
            OrderAction::Fence => Action::FenceAccount,
            OrderAction::CancelAfterClosure { after_s } => {
                ensure!(client.has_sessions(), "the network has not activated rules version 4");
                trader.await?.ensure_cancel_after_closure(to_timeout(after_s)).await?;
                return output
                    .print_result(&json!({ "after_s": after_s }), "The ledger has the setting");
            }
            OrderAction::Show { client_order_id } => {
                let account = self.options.find_account_id(client).await?;
                let missing =
                    format!("account {account} has no resting or recent order {client_order_id}");
                return match client.look_up_order(account, client_order_id).await? {
                    OrderLookup::Found(order) => {
                        output.print_result(&order, format_orders(&[order]))
                    }
                    OrderLookup::NeverExecuted => bail!("{missing}; it never executed"),
                    OrderLookup::Unknown { reason } => {
                        bail!("{missing}; its outcome is unknown: {reason}")
                    }
                };
            }
            OrderAction::ScheduleCancelAll(options) => {
                return options.run_schedule(Scope::Account, client, &trader.await?, output).await;
            }
            OrderAction::ScheduleSessionCancel(options) => {
                return options.run_schedule(Scope::Session, client, &trader.await?, output).await;
            }
        };
        execute_and_print(client, &trader.await?, action, output).await
    }

    async fn connect_client(&self) -> Result<Client> {
        use OrderAction::{ScheduleCancelAll, ScheduleSessionCancel};
        let session_id = self.session_id.map(|id| SessionId(id.get()));
        ensure!(
            session_id.is_some() || !matches!(self.action, ScheduleSessionCancel(_)),
            "set --session-id to that of the orders"
        );
        let mut defaults = ClientOptions {
            session_id: Some(session_id.unwrap_or_else(compute_machine_session_id)),
            shares_session: true,
            ..ClientOptions::default()
        };
        if let ScheduleCancelAll(options) | ScheduleSessionCancel(options) = &self.action
            && options.renew
        {
            defaults.status_interval = GENERATION_POLL_INTERVAL;
        }
        let client = self.options.chain.connect_with_defaults(defaults).await?;
        ensure!(
            session_id.is_none() || client.has_sessions(),
            "--session-id needs rules version 4, which the network has not activated"
        );
        Ok(client)
    }
}

async fn execute_and_print(
    client: &Client,
    trader: &Trader,
    action: Action,
    output: Output,
) -> Result<()> {
    let effect = execute_action(client, trader, action).await;
    let is_cancel = action.is_cancel() || matches!(action, Action::CancelUnfilled { .. });
    if let Some((client_order_id, _)) = action.get_order_key().filter(|_| !is_cancel) {
        let effect = effect.with_context(|| format!("client_order_id {client_order_id}"))?;
        return print_effect(client_order_id, &action, effect, output);
    }
    let effect = effect?;
    let ActionEffect::Cancelled { order_count } = effect else {
        bail!("the cancel has the unexpected result {effect:?}")
    };
    output.print_result(
        &json!({ "order_count": order_count }),
        format!("Orders cancelled: {order_count}"),
    )
}

impl PlaceOptions {
    fn into_action(self, now: Timestamp) -> Result<Action> {
        let direction = self.trigger.map(|direction| match direction {
            TriggerOption::Above => TriggerDirection::Above,
            TriggerOption::Below => TriggerDirection::Below,
        });
        let options = OrderOptions {
            trigger: (direction.zip(self.trigger_price_ticks))
                .map(|(direction, price_ticks)| Trigger { direction, price_ticks }),
            oco_with: self.oco_with,
            replaces: self.replaces,
            max_quote_atoms: self.max_quote_atoms.map(Amount),
        };
        Ok(Action::create_placement(self.into_order(now)?, options))
    }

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
            quantity_lots: self.quantity_lots.unwrap_or(u64::MAX),
        })
    }
}

fn print_effect(
    client_order_id: ClientOrderId,
    action: &Action,
    effect: ActionEffect,
    output: Output,
) -> Result<()> {
    let (effect, options, filled_quote, replaced_filled_lots) = match (effect, *action) {
        (ActionEffect::Order(effect), _) => (effect, OrderOptions::default(), None, None),
        (ActionEffect::OrderWithOptions(effect), Action::PlaceWithOptions { options, .. }) => {
            let replaced_filled_lots = options.replaces.map(|_| effect.replaced_filled_lots);
            (effect.order, options, Some(effect.filled_quote), replaced_filled_lots)
        }
        _ => bail!("order {client_order_id} has the unexpected result {effect:?}"),
    };
    let OrderEffect { filled_lots, resting_lots, first_fill_sequence, fill_count } = effect;
    let state = if options.trigger.is_some() { "untriggered" } else { "resting" };
    let mut text =
        format!("Order {client_order_id}: {filled_lots} lots filled, {resting_lots} {state}");
    if fill_count > 0 {
        text += &format!("\nFills: {fill_count}, from fill_sequence {first_fill_sequence}");
        text.extend(filled_quote.map(|atoms| format!(", for {atoms} quote atoms")));
    }
    if let Some((id, lots)) = options.replaces.zip(replaced_filled_lots) {
        text += &format!("\nReplaced order {id}, which had filled {lots} lots");
    }
    output.print_result(
        &OrderReport { client_order_id, effect, filled_quote, replaced_filled_lots },
        text,
    )
}
