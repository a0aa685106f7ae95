//! The indexes of the orders that wait outside the price levels, and of one-cancels-other pairs.
//!
//! A held order has a slot like any other, so cancels, timers and sessions need no special case. The
//! maps are persistent: a savepoint or a snapshot clones them in constant time. See
//! `journal/stop-orders.md`.

use std::ops::RangeInclusive;

use bexley_types::{MarketId, ProtocolConfig, Side, Trigger, TriggerDirection};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;

use super::{
    Order, OrderSlot,
    traded_volumes::{TradedVolume, TradedVolumes},
};
use crate::collections::MinimumTree;

/// An item of a snapshot has at most this many volumes. Without `counts_every_fill`, so has a queue, and
/// further fills merge into its last one. It is a consensus rule.
const MAX_VOLUME_COUNT: usize = 1_024;
/// Without `searches_all_stops`, volume counts toward one of this many first orders. It is a consensus rule.
const MAX_CANDIDATE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// `None` once it has fired, while the price band excludes the order's price.
    pub trigger: Option<Trigger>,
    /// The lots that have counted toward this order since the price was last short of its trigger.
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

/// Where a market's queues continue after a limit on work has stopped them.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct InterruptedTurn {
    /// The market's `due_queues` have it.
    pub cause: FiringCause,
    /// The priority of the triggered order whose sweep is incomplete.
    pub order_priority: Option<u64>,
}

/// A market, a kind of queue, a sort key and a priority.
type QueueKey<Kind> = (MarketId, Kind, u64, u64);

#[derive(Clone, Default)]
pub struct HeldOrders {
    /// By market and priority.
    holds: OrdMap<(MarketId, u64), (OrderSlot, Hold)>,
    /// The nearest trigger comes first. An entry's weight is the lots that its order lacks to fire.
    untriggered: MinimumTree<QueueKey<TriggerDirection>, OrderSlot>,
    /// The entries of `untriggered` whose `traded_lots` are above 0.
    counted: OrdMap<QueueKey<TriggerDirection>, OrderSlot>,
    /// By side and `is_owner_key`. The least aggressive price comes first, because a band admits it first.
    triggered: OrdMap<QueueKey<(Side, bool)>, OrderSlot>,
    /// Both directions of each pair.
    pub(super) siblings: OrdMap<OrderSlot, OrderSlot>,
    /// Only `FiringCause::Fills` has volumes.
    pub due_queues: OrdMap<(MarketId, FiringCause), TradedVolumes>,
    pub interrupted_turns: OrdMap<MarketId, InterruptedTurn>,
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

/// Returns the keys of the untriggered orders whose triggers `price_ticks` reaches.
fn get_reached_keys(
    (market, direction): (MarketId, TriggerDirection),
    price_ticks: u64,
) -> RangeInclusive<QueueKey<TriggerDirection>> {
    (market, direction, 0, 0)
        ..=(market, direction, compute_sort_key(direction, price_ticks), u64::MAX)
}

/// Returns the price that reaches every trigger of `direction`.
fn get_extreme_price(direction: TriggerDirection) -> u64 {
    compute_sort_key(direction, u64::MAX)
}

fn get_triggered_key(Order { terms, priority, .. }: &Order, hold: Hold) -> QueueKey<(Side, bool)> {
    let sort_key = if terms.side == Side::Buy { terms.price_ticks } else { !terms.price_ticks };
    (terms.market, (terms.side, hold.is_owner_key), sort_key, *priority)
}

impl HeldOrders {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    pub fn get_hold(&self, order: &Order) -> Hold {
        self.holds[&(order.terms.market, order.priority)].1
    }

    pub fn find_slot(&self, market: MarketId, priority: u64) -> Option<OrderSlot> {
        Some(self.holds.get(&(market, priority))?.0)
    }

    pub fn set_traded_lots(&mut self, order: &Order, traded_lots: u64) {
        let (slot, hold) = &mut self.holds[&(order.terms.market, order.priority)];
        hold.traded_lots = traded_lots;
        let key = get_untriggered_key(order, hold.trigger.expect("a fired order has no count"));
        self.untriggered.insert_entry(key, *slot, order.remaining_lots.saturating_sub(traded_lots));
        match traded_lots {
            0 => self.counted.remove(&key),
            _ => self.counted.insert(key, *slot),
        };
    }

    /// Returns an order with `traded_lots` whose trigger `price_ticks` does not reach.
    pub fn find_recovered_slot(
        &self,
        (market, direction): (MarketId, TriggerDirection),
        price_ticks: u64,
    ) -> Option<OrderSlot> {
        let (key, slot) = self.counted.get_prev(&(market, direction, u64::MAX, u64::MAX))?;
        ((key.0, key.1) == (market, direction) && key.2 > compute_sort_key(direction, price_ticks))
            .then_some(*slot)
    }

    /// Returns whether an order of the queue has `traded_lots`, or may get some from earlier fills.
    #[inline]
    pub fn is_counting(&self, queue @ (market, direction): (MarketId, TriggerDirection)) -> bool {
        (!self.counted.is_empty()
            && (self.counted.get_next(&(market, direction, 0, 0)))
                .is_some_and(|(key, _)| (key.0, key.1) == queue))
            || (!self.due_queues.is_empty()
                && self.due_queues.contains_key(&(market, FiringCause::Fills(direction))))
    }

    pub fn find_sibling(&self, slot: OrderSlot) -> Option<OrderSlot> {
        self.siblings.get(&slot).copied()
    }

    /// Yields the orders whose triggers `price_ticks` reaches, by trigger and then by age.
    pub fn iter_reached_slots(
        &self,
        queue: (MarketId, TriggerDirection),
        price_ticks: u64,
    ) -> impl Iterator<Item = OrderSlot> {
        self.untriggered.iter_range(get_reached_keys(queue, price_ticks)).map(|(_, slot)| slot)
    }

    /// Returns the first order that `volume` completes, or else the first one that lacks the least. So a
    /// large order does not delay the smaller ones behind it.
    pub fn select_filled_slot(
        &self,
        queue: (MarketId, TriggerDirection),
        volume: TradedVolume,
        config: &ProtocolConfig,
    ) -> Option<OrderSlot> {
        let mut keys = get_reached_keys(queue, volume.price_ticks);
        if !config.searches_all_stops {
            let (last_key, _) =
                self.untriggered.iter_range(keys.clone()).take(MAX_CANDIDATE_COUNT).last()?;
            keys = *keys.start()..=last_key;
        }
        let max_missing_lots = self.untriggered.find_min_weight(&keys)?.max(volume.lots);
        Some(self.untriggered.find_first(&keys, max_missing_lots)?.1)
    }

    /// Returns the first triggered order of the trading keys and that of the owner keys, the least
    /// aggressive price first.
    pub fn list_first_triggered_slots(&self, market: MarketId, side: Side) -> Vec<OrderSlot> {
        let entries = [false, true].into_iter().filter_map(|is_owner_key| {
            let (key, slot) = self.triggered.get_next(&(market, (side, is_owner_key), 0, 0))?;
            ((key.0, key.1) == (market, (side, is_owner_key))).then_some((key.2, key.3, *slot))
        });
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable();
        entries.into_iter().map(|(.., slot)| slot).collect()
    }

    /// Yields the most aggressive price first.
    pub fn iter_triggered_slots(
        &self,
        market: MarketId,
        kind: (Side, bool),
    ) -> impl Iterator<Item = OrderSlot> {
        let keys = (market, kind, 0, 0)..=(market, kind, u64::MAX, u64::MAX);
        self.triggered.range(keys).rev().map(|(_, slot)| *slot)
    }

    /// Yields each market, side and `is_owner_key` that has a triggered order.
    pub fn iter_triggered_queues(&self) -> impl Iterator<Item = (MarketId, (Side, bool))> {
        let find_next = |key| self.triggered.get_next(&key).map(|(key, _)| (key.0, key.1));
        let first_queue = self.triggered.get_min().map(|(key, _)| (key.0, key.1));
        std::iter::successors(first_queue, move |&(market, kind)| {
            find_next((market, kind, u64::MAX, u64::MAX))
        })
    }

    /// Yields the oldest first.
    pub fn iter_market_slots(&self, market: MarketId) -> impl Iterator<Item = OrderSlot> {
        self.holds.range((market, 0)..=(market, u64::MAX)).map(|(_, (slot, _))| *slot)
    }

    pub(super) fn insert_hold(&mut self, slot: OrderSlot, order: &Order, hold: Hold) {
        self.holds.insert((order.terms.market, order.priority), (slot, hold));
        match hold.trigger.map(|trigger| get_untriggered_key(order, trigger)) {
            Some(key) => {
                self.counted.extend((hold.traded_lots > 0).then_some((key, slot)));
                let missing_lots = order.remaining_lots.saturating_sub(hold.traded_lots);
                self.untriggered.insert_entry(key, slot, missing_lots);
            }
            None => _ = self.triggered.insert(get_triggered_key(order, hold), slot),
        }
    }

    #[cold]
    pub(super) fn remove_hold(&mut self, order: &Order) {
        let entry = self.holds.remove(&(order.terms.market, order.priority));
        let (_, hold) = entry.expect("each order with is_held has a hold");
        match hold.trigger {
            Some(trigger) => {
                let key = get_untriggered_key(order, trigger);
                self.counted.remove(&key);
                self.untriggered.remove_key(key);
            }
            None => _ = self.triggered.remove(&get_triggered_key(order, hold)),
        }
    }

    /// Merged volumes have the price that reaches fewer triggers, so no lot counts for one that it missed.
    pub fn add_traded_volume(
        &mut self,
        (market, direction): (MarketId, TriggerDirection),
        mut volume: TradedVolume,
        config: &ProtocolConfig,
    ) {
        let queue = self.due_queues.entry((market, FiringCause::Fills(direction))).or_default();
        let volumes = queue.get_volumes();
        let is_full = !config.counts_every_fill && volumes.len() >= MAX_VOLUME_COUNT;
        if volumes.back().is_some_and(|last| is_full || last.price_ticks == volume.price_ticks)
            && let Some(last) = queue.pop_newest_volume()
        {
            let get_sort_key = |ticks: &u64| compute_sort_key(direction, *ticks);
            volume = TradedVolume {
                price_ticks: std::cmp::min_by_key(
                    last.price_ticks,
                    volume.price_ticks,
                    get_sort_key,
                ),
                lots: last.lots.saturating_add(volume.lots),
            };
        }
        queue.push_volume(volume);
    }

    /// Ends a block. Its waiting fills merge with no later one, as if they had counted in time.
    pub fn seal_traded_volumes(&mut self) {
        for (key, queue) in &self.due_queues.clone() {
            if let FiringCause::Fills(direction) = key.1
                && queue.get_volumes().back().is_some_and(|last| last.lots > 0)
            {
                let price_ticks = get_extreme_price(direction);
                self.due_queues[key].push_volume(TradedVolume { price_ticks, lots: 0 });
            }
        }
    }

    /// A long queue has several consecutive items.
    pub fn capture_due_queues(
        &self,
    ) -> impl Iterator<Item = ((MarketId, FiringCause), Vec<TradedVolume>)> + use<> {
        self.due_queues.clone().into_iter().flat_map(|(key, queue)| {
            let item_count = queue.get_volumes().len().div_ceil(MAX_VOLUME_COUNT).max(1);
            let mut volumes = queue.get_volumes().clone().into_iter();
            (0..item_count).map(move |_| (key, volumes.by_ref().take(MAX_VOLUME_COUNT).collect()))
        })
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
        let keys = get_reached_keys((market, direction), get_extreme_price(direction));
        let first_key = held.untriggered.find_first(&keys, u64::MAX).map(|(key, _)| key.2);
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
