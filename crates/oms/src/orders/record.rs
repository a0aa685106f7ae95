//! One order's state. It does no I/O.
//!
//! Acks, order changes and final fills arrive in any order, so progress only advances. An order is
//! open until it is off the book and each of its fills is final; a final status never changes.

use bexley_api as api;
use bexley_types::{
    BlockHeight, BookGeneration, ClientOrderId, MarketId, NewOrder, SelfTradeMode, Side, Trigger,
    TriggerDirection,
};
use serde::{Deserialize, Serialize};

use crate::fill_fields::{get_trade_id, is_settled};

/// Defines enums with the Serde names of the stored format.
macro_rules! stored_enums {
    ($($name:ident { $($variant:ident),* })*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "SCREAMING_SNAKE_CASE")]
        #[allow(clippy::enum_variant_names)]
        pub enum $name { $($variant),* }
    )*};
}

stored_enums! {
    OrderSide { Buy, Sell }
    OrderType { Limit, LimitMaker, Market, StopLoss, StopLossLimit, TakeProfit, TakeProfitLimit }
    TimeInForce { Gtc, Ioc, Fok }
    PreventionMode { ExpireMaker, ExpireTaker, ExpireBoth }
    OrderStatus { New, PartiallyFilled, Filled, Canceled, PendingCancel, Expired }
}

/// The market and the order ID.
pub type OrderKey = (u16, u64);
/// The market and the matchers' `client_order_id`, which other clients may reuse.
pub type NativeKey = (u16, u64);

/// Where the order log has executed an order. It is the same on every gateway.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogPlacement {
    pub venue_id: api::OrderId,
    pub time_us: u64,
}

/// The account's last counted fill.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FillCursor {
    pub id: api::FillId,
    pub height: u64,
    pub time_us: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderTerms {
    /// The ID that the client chose.
    pub name: String,
    pub side: OrderSide,
    pub order_type: OrderType,
    pub time_in_force: TimeInForce,
    pub prevention_mode: PreventionMode,
    pub price_ticks: u64,
    pub quantity_lots: u64,
    /// The quote amount from which `quantity_lots` was computed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote_quantity: Option<String>,
    /// Whether the matchers apply `quote_quantity`, and so may lower `quantity_lots`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_quote_limit: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_price_ticks: Option<u64>,
}

/// A one-cancels-other pair of this adapter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderList {
    pub name: String,
    /// The first one is also the list's ID.
    pub order_ids: [u64; 2],
}

/// What is known of the order in the matchers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum BookState {
    #[default]
    Unknown,
    Resting,
    Rejected,
    Cancelled,
    /// Filled or expired.
    Ended,
    /// The matchers no longer know it, so `matched_lots` is only a lower bound.
    Missing,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FillTotals {
    /// The lots of final fills, settled or not.
    pub final_lots: u64,
    pub settled_lots: u64,
    pub settled_tick_lots: u128,
    /// The first and the last settled trade ID.
    pub trade_ids: Option<(u64, u64)>,
}

/// An amend that was sent, and whose outcome is not known yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingAmend {
    pub quantity_lots: u64,
    /// The order's new name.
    pub name: Option<String>,
    pub expires_at_us: u64,
}

/// The order log height of a view, and its index among the account's changes in that block.
pub type ViewPosition = (u64, u32);
/// The index of a snapshot's or a lookup's view, which follows every change of its block.
pub const BLOCK_END_INDEX: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderRecord {
    pub key: OrderKey,
    /// The matchers' `client_order_id`. For an order of this adapter, it equals the order ID.
    #[serde(default)]
    pub native_id: u64,
    /// The previous order with this name, which the name identifies if this one is rejected.
    pub shadowed_order_id: Option<u64>,
    /// The name of the last cancel.
    pub cancel_name: Option<String>,
    /// In the order of submission, so their quantities descend.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending_amends: Vec<PendingAmend>,
    /// `None` while only fills of another client's order are known.
    pub terms: Option<OrderTerms>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order_list: Option<OrderList>,
    /// The time of the view that showed that its trigger has fired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub triggered_us: Option<u64>,
    /// Whether this adapter placed it.
    pub is_own: bool,
    /// Whether an adapter placed it whose state directory was lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recovered: bool,
    /// Whether it belongs to the adapter's session. Otherwise only the account's schedule cancels it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_session: bool,
    /// Known only from the gateway's order history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placement: Option<LogPlacement>,
    /// A lower bound of its generation; see `get_generation`.
    #[serde(default)]
    pub book_generation: BookGeneration,
    /// Whether it is known to have executed, or is undecidable and drained.
    pub is_accepted: bool,
    /// Whether it got no ack, and the matchers would have forgotten its execution.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_undecidable: bool,
    pub book_state: BookState,
    pub matched_lots: u64,
    pub totals: FillTotals,
    /// Set once no further fill can become final, although `final_lots` cannot show it.
    pub is_drained: bool,
    /// A log time at which it was already off the book.
    pub closed_by_us: Option<u64>,
    /// The order log height of `book_state`.
    pub log_height: u64,
    /// The position of the last view that was applied.
    #[serde(default)]
    pub view_position: ViewPosition,
    /// Set while `book_state` is uncertain: the log time after which a lookup is definite.
    pub lookup_time_us: Option<u64>,
    #[serde(alias = "created_ms")]
    pub created_us: u64,
    /// The log time of the last change, not the time at which the adapter learned of it.
    #[serde(alias = "updated_ms")]
    pub updated_us: u64,
}

impl From<api::OrderStatus> for BookState {
    fn from(status: api::OrderStatus) -> Self {
        match status {
            api::OrderStatus::Resting
            | api::OrderStatus::Untriggered
            | api::OrderStatus::Triggered => Self::Resting,
            api::OrderStatus::Cancelled => Self::Cancelled,
            api::OrderStatus::Filled | api::OrderStatus::Expired => Self::Ended,
            api::OrderStatus::Rejected => Self::Rejected,
        }
    }
}

impl OrderType {
    /// Whether it executes as an `ioc` whose price the adapter chooses.
    pub fn is_market(self) -> bool {
        matches!(self, Self::Market | Self::StopLoss | Self::TakeProfit)
    }

    pub fn has_stop_price(self) -> bool {
        !matches!(self, Self::Limit | Self::LimitMaker | Self::Market)
    }
}

impl OrderTerms {
    pub fn get_trigger(&self) -> Option<Trigger> {
        let is_stop_loss =
            matches!(self.order_type, OrderType::StopLoss | OrderType::StopLossLimit);
        let is_below = is_stop_loss == (self.side == OrderSide::Sell);
        let direction = if is_below { TriggerDirection::Below } else { TriggerDirection::Above };
        Some(Trigger { direction, price_ticks: self.stop_price_ticks? })
    }

    pub fn to_new_order(&self, (market, order_id): OrderKey) -> NewOrder {
        NewOrder {
            client_order_id: ClientOrderId(order_id),
            market: MarketId(market),
            side: if self.side == OrderSide::Buy { Side::Buy } else { Side::Sell },
            time_in_force: match (self.order_type, self.time_in_force) {
                (OrderType::LimitMaker, _) => bexley_types::TimeInForce::PostOnly,
                (OrderType::Market | OrderType::StopLoss | OrderType::TakeProfit, _)
                | (_, TimeInForce::Ioc) => bexley_types::TimeInForce::Ioc,
                (_, TimeInForce::Fok) => bexley_types::TimeInForce::Fok,
                (_, TimeInForce::Gtc) => bexley_types::TimeInForce::Gtc,
            },
            self_trade_mode: match self.prevention_mode {
                PreventionMode::ExpireMaker => SelfTradeMode::CancelMaker,
                PreventionMode::ExpireTaker => SelfTradeMode::CancelTaker,
                PreventionMode::ExpireBoth => SelfTradeMode::CancelBoth,
            },
            price_ticks: self.price_ticks,
            quantity_lots: self.quantity_lots,
        }
    }

    fn from_view(view: &api::Order) -> Self {
        let (order_type, time_in_force) = match view.time_in_force {
            api::TimeInForce::PostOnly => (OrderType::LimitMaker, TimeInForce::Gtc),
            api::TimeInForce::Ioc => (OrderType::Limit, TimeInForce::Ioc),
            api::TimeInForce::Fok => (OrderType::Limit, TimeInForce::Fok),
            _ => (OrderType::Limit, TimeInForce::Gtc),
        };
        let order_type = match (view.trigger.map(|trigger| trigger.direction), view.side) {
            (None, _) => order_type,
            (Some(api::TriggerDirection::Below), api::Side::Sell)
            | (Some(api::TriggerDirection::Above), api::Side::Buy) => OrderType::StopLossLimit,
            _ => OrderType::TakeProfitLimit,
        };
        Self {
            name: format!("native-{}", view.client_order_id),
            side: if matches!(view.side, api::Side::Buy) {
                OrderSide::Buy
            } else {
                OrderSide::Sell
            },
            order_type,
            time_in_force,
            prevention_mode: match view.self_trade_mode {
                api::SelfTradeMode::CancelMaker => PreventionMode::ExpireMaker,
                api::SelfTradeMode::CancelTaker => PreventionMode::ExpireTaker,
                api::SelfTradeMode::CancelBoth => PreventionMode::ExpireBoth,
            },
            price_ticks: view.price_ticks.0,
            quantity_lots: view.quantity_lots.0,
            quote_quantity: None,
            has_quote_limit: false,
            stop_price_ticks: view.trigger.map(|trigger| trigger.price_ticks.0),
        }
    }
}

impl OrderRecord {
    pub fn new(key: OrderKey, native_id: u64, time_us: u64) -> Self {
        Self { key, native_id, created_us: time_us, updated_us: time_us, ..Self::default() }
    }

    pub fn get_native_key(&self) -> NativeKey {
        (self.key.0, self.native_id)
    }

    pub fn get_list_id(&self) -> Option<u64> {
        Some(self.order_list.as_ref()?.order_ids[0])
    }

    pub fn has_stop_price(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| terms.stop_price_ticks.is_some())
    }

    /// Returns when it was first matched, or `None` if it has not fired.
    pub fn get_working_us(&self) -> Option<u64> {
        if self.has_stop_price() { self.triggered_us } else { Some(self.created_us) }
    }

    /// Yields the names that its pending amends would give it, while it is open.
    pub fn iter_pending_names(&self) -> impl Iterator<Item = &String> {
        self.pending_amends.iter().filter(|_| self.is_open()).flat_map(|amend| &amend.name)
    }

    /// Whether it is an `IOC`, a `FOK` or a `MARKET` order without a stop price, which never rests.
    pub fn is_immediate(&self) -> bool {
        !self.has_stop_price()
            && self.terms.as_ref().is_some_and(|terms| {
                terms.order_type == OrderType::Market || terms.time_in_force != TimeInForce::Gtc
            })
    }

    /// Whether this adapter or its predecessor placed it, and it rests or still may, behind the switch.
    pub fn is_own_quote(&self) -> bool {
        let is_own = (self.is_own || self.is_recovered)
            && !self.has_stop_price()
            && self.order_list.is_none();
        is_own && self.is_open() && !self.is_off_book() && !self.is_immediate()
    }

    /// Returns whether it is a stop or in a list, and the adapter's countdown must cancel it.
    pub fn is_own_stop(&self) -> bool {
        (self.is_own || self.is_recovered)
            && (self.has_stop_price() || self.order_list.is_some())
            && self.is_open()
            && !self.is_off_book()
    }

    /// Returns the only generation in which it can rest or match.
    pub fn get_generation(&self) -> BookGeneration {
        match self.book_state {
            BookState::Missing => self.book_generation,
            _ => self.book_generation.max(get_generation(self.log_height)),
        }
    }

    /// Whether it has matched lots that are not final, or may have some that no view shows.
    pub fn expects_fill(&self) -> bool {
        self.is_own || self.book_state == BookState::Missing || self.has_unresolved_lots()
    }

    /// Whether it is known to have executed at or below `log_height`.
    pub fn has_log_position(&self) -> bool {
        self.is_accepted && !self.is_undecidable && self.log_height > 0
    }

    pub fn has_unresolved_lots(&self) -> bool {
        self.totals.final_lots < self.matched_lots
    }

    pub fn is_off_book(&self) -> bool {
        !matches!(self.book_state, BookState::Unknown | BookState::Resting)
    }

    pub fn is_open(&self) -> bool {
        let has_final_fills = self.is_off_book()
            && self.book_state != BookState::Missing
            && !self.has_unresolved_lots();
        self.terms.is_some() && !(self.is_filled() || self.is_drained || has_final_fills)
    }

    fn is_filled(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| self.totals.settled_lots >= terms.quantity_lots)
    }

    pub fn get_status(&self) -> OrderStatus {
        match self.book_state {
            _ if self.is_open() || self.is_filled() => self.get_fill_status(),
            BookState::Cancelled if !self.is_immediate() => OrderStatus::Canceled,
            _ => OrderStatus::Expired,
        }
    }

    /// The status by the settled quantity alone.
    pub fn get_fill_status(&self) -> OrderStatus {
        match self.totals.settled_lots {
            0 => OrderStatus::New,
            _ if self.is_filled() => OrderStatus::Filled,
            _ => OrderStatus::PartiallyFilled,
        }
    }

    /// A rejection may be the adapter's own conclusion, so evidence of execution overrides it.
    pub fn advance_state(&mut self, book_state: BookState, matched_lots: u64, log_height: u64) {
        let is_rejection = book_state == BookState::Rejected;
        let can_change = match self.book_state {
            BookState::Unknown => true,
            BookState::Resting | BookState::Rejected => !is_rejection,
            BookState::Cancelled | BookState::Ended | BookState::Missing => false,
        };
        if can_change {
            self.book_state = book_state;
        }
        self.is_accepted |= !is_rejection && book_state != BookState::Missing;
        self.matched_lots = self.matched_lots.max(matched_lots);
        self.log_height = self.log_height.max(log_height);
        self.lookup_time_us = None;
    }

    /// Records a lookup that found no order. A later generation knows no order of an earlier one,
    /// and no lookup covers a time before its retention, so an order without an ack may then have executed.
    pub fn mark_missing(&mut self, log_height: u64, is_past_retention: bool) {
        self.book_generation = self.get_generation();
        self.is_undecidable |= self.book_state == BookState::Unknown
            && (is_past_retention || get_generation(log_height) > self.book_generation);
        self.advance_state(BookState::Missing, 0, log_height);
    }

    /// Closes an order that is off the book, if none of its fills can still become final.
    ///
    /// `account` is not older than the record, and every fill up to its `log_settlement_height` was
    /// applied. `last_fill` is the account's last final fill.
    pub fn drain_fills(&mut self, account: &api::Account, last_fill: Option<FillCursor>) {
        let closed_by_us = *self.closed_by_us.get_or_insert(account.log_time_us.0);
        let has_pending_debit = account.balances.iter().any(|balance| balance.pending.0 > 0);
        // A new generation voids the earlier fills, and fills become final in match order.
        if get_generation(account.log_height.0) > self.get_generation()
            || last_fill.is_some_and(|fill| {
                (fill.id.0.book_generation, fill.time_us) > (self.get_generation(), closed_by_us)
            })
            || !has_pending_debit && !self.has_unresolved_lots()
        {
            self.mark_drained();
        }
    }

    /// An undecidable order is reported from now on, as expired.
    pub fn mark_drained(&mut self) {
        self.is_drained = true;
        self.is_accepted |= self.is_undecidable;
    }

    /// Whether `view` shows a later order, for which another client has reused this one's ID.
    pub fn is_superseded_by(&self, view: &api::Order, position: ViewPosition) -> bool {
        if self.is_own {
            // Its ack precedes the views of its block.
            return matches!(self.book_state, BookState::Cancelled | BookState::Ended)
                && self.has_log_position()
                && position.0 > self.log_height
                && BookState::from(view.status) != BookState::Rejected;
        } else if get_generation(position.0) > self.get_generation() {
            return true;
        } else if self.terms.is_none() {
            return view.filled_lots.0 < self.totals.final_lots;
        }
        let is_resting = BookState::from(view.status) == BookState::Resting;
        let is_later =
            position > self.view_position || position == self.view_position && is_resting;
        self.is_off_book() && position.0 >= self.log_height && is_later
    }

    /// Sets the quantity, and the name of each pending amend that has thereby executed.
    pub fn apply_quantity(&mut self, quantity_lots: u64) {
        let Some(terms) = &mut self.terms else { return };
        terms.quantity_lots = quantity_lots;
        let amends = self.pending_amends.extract_if(.., |it| it.quantity_lots >= quantity_lots);
        if let Some(name) = amends.filter_map(|amend| amend.name).last() {
            terms.name = name;
        }
    }

    /// Applies the ack of an amend to `quantity_lots`. A view of the same block may already show a
    /// later amend, whose quantity then stays.
    pub fn apply_amend_ack(&mut self, quantity_lots: u64, resting_lots: u64, log_height: u64) {
        let Some(terms) = self.terms.as_ref().filter(|_| log_height >= self.log_height) else {
            return;
        };
        let current_lots = terms.quantity_lots;
        self.apply_quantity(current_lots.min(quantity_lots));
        if self.view_position.0 >= log_height {
            self.apply_quantity(current_lots);
        }
        self.advance_state(
            BookState::Resting,
            quantity_lots.saturating_sub(resting_lots),
            log_height,
        );
    }

    pub fn apply_view(&mut self, view: &api::Order, position: ViewPosition) {
        let (book_state, log_height) = (BookState::from(view.status), position.0);
        let is_old = log_height < self.log_height || position < self.view_position;
        // The rejection of a second order with this ID says nothing about this one.
        if is_old || self.is_accepted && book_state == BookState::Rejected {
            return;
        }
        self.view_position = position;
        // Another client may amend any order of the account.
        let terms = self.terms.get_or_insert_with(|| OrderTerms::from_view(view));
        terms.price_ticks = view.price_ticks.0;
        self.apply_quantity(view.quantity_lots.0);
        let book_state = match view.close_reason {
            Some(api::CloseReason::OcoCancel) => BookState::Ended,
            Some(api::CloseReason::IocRemainder) if self.has_stop_price() => BookState::Ended,
            _ => book_state,
        };
        self.advance_state(book_state, view.filled_lots.0, log_height);
    }

    /// Follows `apply_view`.
    pub fn record_trigger(&mut self, view: &api::Order, time_us: u64) {
        let has_fired = view.filled_lots.0 > 0
            || view.close_reason == Some(api::CloseReason::IocRemainder)
            || matches!(view.status, api::OrderStatus::Resting | api::OrderStatus::Triggered);
        if has_fired && self.has_stop_price() {
            self.triggered_us.get_or_insert(time_us);
        }
    }

    pub fn apply_final_fill(&mut self, fill: &api::Fill) {
        let (totals, lots) = (&mut self.totals, fill.quantity_lots.0);
        totals.final_lots = totals.final_lots.saturating_add(lots);
        if is_settled(fill) {
            let trade_id = get_trade_id(fill);
            totals.settled_lots = totals.settled_lots.saturating_add(lots);
            totals.settled_tick_lots = totals.settled_tick_lots.saturating_add(get_tick_lots(fill));
            totals.trade_ids = Some((totals.trade_ids.map_or(trade_id, |ids| ids.0), trade_id));
        }
        // Another client may have raised the quantity unobserved.
        if let Some(terms) = &mut self.terms {
            terms.quantity_lots = terms.quantity_lots.max(self.totals.settled_lots);
        }
        self.is_accepted |= self.terms.is_some();
        self.book_generation = self.book_generation.max(fill.id.0.book_generation);
        self.updated_us = self.updated_us.max(fill.time_us.0);
        if !self.is_own {
            self.created_us = self.created_us.min(fill.time_us.0);
        }
    }
}

pub fn get_generation(log_height: u64) -> BookGeneration {
    BookGeneration::from_log_height(BlockHeight(log_height))
}

pub fn get_tick_lots(fill: &api::Fill) -> u128 {
    u128::from(fill.price_ticks.0) * u128::from(fill.quantity_lots.0)
}
