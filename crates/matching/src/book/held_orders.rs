//! The indexes of the orders that wait outside the price levels, and of one-cancels-other pairs.
//!
//! A held order has a slot like any other, so cancels, timers and sessions need no special case. The
//! maps are persistent: a savepoint or a snapshot clones them in constant time. See
//! `journal/stop-orders.md`.

use bexley_types::{MarketId, Side, Trigger, TriggerDirection};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;

use super::{Order, OrderSlot};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// `None` once it has fired, while the price band excludes the order's price.
    pub trigger: Option<Trigger>,
    /// The lots of the fills at or beyond the trigger that have counted toward this order.
    pub traded_lots: u64,
    /// Selects the price band that applies when the order fires.
    pub is_owner_key: bool,
}

/// Why the first held order of a queue may execute.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FiringCause {
    Band(Side),
    Fills(TriggerDirection),
    Quotes(TriggerDirection),
}

/// The fills at or beyond a queue's first trigger that have not counted toward an order yet.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct TradedVolume {
    /// The furthest of their prices.
    pub price_ticks: u64,
    pub lots: u64,
}

/// A market, a kind of queue, a sort key and a priority.
type QueueKey<Kind> = (MarketId, Kind, u64, u64);

#[derive(Clone, Default)]
pub struct HeldOrders {
    /// By market and priority.
    holds: OrdMap<(MarketId, u64), (OrderSlot, Hold)>,
    /// The nearest trigger comes first.
    untriggered: OrdMap<QueueKey<TriggerDirection>, OrderSlot>,
    /// The least aggressive price comes first, because the band admits it first.
    triggered: OrdMap<QueueKey<Side>, OrderSlot>,
    /// Both directions of each pair.
    pub(super) siblings: OrdMap<OrderSlot, OrderSlot>,
    /// Only `FiringCause::Fills` has a volume.
    pub due_queues: OrdMap<(MarketId, FiringCause), TradedVolume>,
}

/// By market and `TriggerDirection`, a sort key that no untriggered order is below. It is a cache, which
/// saves an ordinary fill the search of `HeldOrders`.
#[derive(Clone, Default)]
pub(super) struct TriggerBounds(Vec<[u64; 2]>);

/// The function is its own inverse.
#[inline]
fn compute_sort_key(direction: TriggerDirection, price_ticks: u64) -> u64 {
    if direction == TriggerDirection::Above { price_ticks } else { !price_ticks }
}

fn get_untriggered_key(order: &Order, trigger: Trigger) -> QueueKey<TriggerDirection> {
    let sort_key = compute_sort_key(trigger.direction, trigger.price_ticks);
    (order.terms.market, trigger.direction, sort_key, order.priority)
}

fn get_triggered_key(Order { terms, priority, .. }: &Order) -> QueueKey<Side> {
    let sort_key = if terms.side == Side::Buy { terms.price_ticks } else { !terms.price_ticks };
    (terms.market, terms.side, sort_key, *priority)
}

fn find_first<Kind: Ord + Copy>(
    queues: &OrdMap<QueueKey<Kind>, OrderSlot>,
    (market, kind): (MarketId, Kind),
) -> Option<(u64, OrderSlot)> {
    let (key, slot) = queues.get_next(&(market, kind, 0, 0))?;
    ((key.0, key.1) == (market, kind)).then_some((key.2, *slot))
}

impl HeldOrders {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    pub fn get_hold(&self, order: &Order) -> Hold {
        self.holds[&(order.terms.market, order.priority)].1
    }

    pub fn set_traded_lots(&mut self, order: &Order, traded_lots: u64) {
        self.holds[&(order.terms.market, order.priority)].1.traded_lots = traded_lots;
    }

    pub fn find_sibling(&self, slot: OrderSlot) -> Option<OrderSlot> {
        self.siblings.get(&slot).copied()
    }

    /// Yields the orders whose triggers `price_ticks` reaches, by trigger and then by age.
    pub fn iter_reached_slots(
        &self,
        (market, direction): (MarketId, TriggerDirection),
        price_ticks: u64,
    ) -> impl Iterator<Item = OrderSlot> {
        let last_key = (market, direction, compute_sort_key(direction, price_ticks), u64::MAX);
        self.untriggered.range((market, direction, 0, 0)..=last_key).map(|(_, slot)| *slot)
    }

    pub fn find_triggered_slot(&self, market: MarketId, side: Side) -> Option<OrderSlot> {
        Some(find_first(&self.triggered, (market, side))?.1)
    }

    /// Yields each market and side that has a triggered order.
    pub fn iter_triggered_sides(&self) -> impl Iterator<Item = (MarketId, Side)> {
        let find_next = |key| self.triggered.get_next(&key).map(|(key, _)| (key.0, key.1));
        std::iter::successors(find_next((MarketId(0), Side::Buy, 0, 0)), move |&(market, side)| {
            find_next((market, side, u64::MAX, u64::MAX))
        })
    }

    /// Yields the oldest first.
    pub fn iter_market_slots(&self, market: MarketId) -> impl Iterator<Item = OrderSlot> {
        self.holds.range((market, 0)..=(market, u64::MAX)).map(|(_, (slot, _))| *slot)
    }

    pub(super) fn insert_hold(&mut self, slot: OrderSlot, order: &Order, hold: Hold) {
        self.holds.insert((order.terms.market, order.priority), (slot, hold));
        match hold.trigger {
            Some(trigger) => self.untriggered.insert(get_untriggered_key(order, trigger), slot),
            None => self.triggered.insert(get_triggered_key(order), slot),
        };
    }

    #[cold]
    pub(super) fn remove_hold(&mut self, order: &Order) {
        let entry = self.holds.remove(&(order.terms.market, order.priority));
        match entry.expect("each order with is_held has a hold").1.trigger {
            Some(trigger) => self.untriggered.remove(&get_untriggered_key(order, trigger)),
            None => self.triggered.remove(&get_triggered_key(order)),
        };
    }

    pub(super) fn add_traded_volume(
        &mut self,
        (market, direction): (MarketId, TriggerDirection),
        TradedVolume { price_ticks, lots }: TradedVolume,
    ) {
        let entry = self.due_queues.entry((market, FiringCause::Fills(direction)));
        let volume = entry.or_insert(TradedVolume { price_ticks, lots: 0 });
        volume.lots = volume.lots.saturating_add(lots);
        if (Trigger { direction, price_ticks: volume.price_ticks }).is_reached_by(price_ticks) {
            volume.price_ticks = price_ticks;
        }
    }

    pub fn capture_holds(&self) -> impl Iterator<Item = (OrderSlot, Hold)> + use<> {
        self.holds.clone().into_iter().map(|(_, entry)| entry)
    }

    pub fn capture_pairs(&self) -> impl Iterator<Item = (OrderSlot, OrderSlot)> + use<> {
        self.siblings.clone().into_iter().filter(|(slot, sibling)| slot < sibling)
    }
}

impl TriggerBounds {
    /// Returns whether `price_ticks` reaches the trigger of an order in `held`.
    #[inline]
    pub fn reaches_trigger(
        &mut self,
        held: &HeldOrders,
        (market, direction): (MarketId, TriggerDirection),
        price_ticks: u64,
    ) -> bool {
        let (index, sort_key) = (usize::from(market.0), compute_sort_key(direction, price_ticks));
        if self.0.get(index).is_some_and(|bounds| sort_key < bounds[direction as usize]) {
            return false;
        }
        let first_key = find_first(&held.untriggered, (market, direction)).map(|first| first.0);
        self.0.resize(self.0.len().max(index + 1), [0; 2]);
        self.0[index][direction as usize] = first_key.unwrap_or(u64::MAX);
        first_key.is_some_and(|first_key| first_key <= sort_key)
    }

    pub fn add_trigger(&mut self, market: MarketId, Trigger { direction, price_ticks }: Trigger) {
        if let Some(bounds) = self.0.get_mut(usize::from(market.0)) {
            let bound = &mut bounds[direction as usize];
            *bound = compute_sort_key(direction, price_ticks).min(*bound);
        }
    }
}
