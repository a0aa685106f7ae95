//! The indexes of the orders that wait outside the price levels, and of one-cancels-other pairs.
//!
//! A held order has a slot like any other, so cancels, timers and sessions need no special case. The
//! maps are persistent: a savepoint or a snapshot clones them in constant time. See
//! `journal/stop-orders.md`.

use bexley_types::{MarketId, Side, Trigger, TriggerDirection};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, Vector};

use super::{Order, OrderSlot};

/// Further fills merge into a queue's last `TradedVolume`. It is a consensus rule.
const MAX_PENDING_VOLUME_COUNT: usize = 1_024;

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

/// Consecutive fills at one price that have not counted toward an order yet. With 0 `lots`, it only
/// restarts the counts of the triggers that the price does not reach.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TradedVolume {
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
    /// The entries of `untriggered` whose `traded_lots` are above 0.
    counted: OrdMap<QueueKey<TriggerDirection>, OrderSlot>,
    /// The least aggressive price comes first, because the band admits it first.
    triggered: OrdMap<QueueKey<Side>, OrderSlot>,
    /// Both directions of each pair.
    pub(super) siblings: OrdMap<OrderSlot, OrderSlot>,
    /// Only `FiringCause::Fills` has volumes, oldest first.
    pub due_queues: OrdMap<(MarketId, FiringCause), Vector<TradedVolume>>,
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
        let (slot, hold) = &mut self.holds[&(order.terms.market, order.priority)];
        hold.traded_lots = traded_lots;
        let key = get_untriggered_key(order, hold.trigger.expect("a fired order has no count"));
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
        (!self.counted.is_empty() && find_first(&self.counted, queue).is_some())
            || (!self.due_queues.is_empty()
                && self.due_queues.contains_key(&(market, FiringCause::Fills(direction))))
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
        match hold.trigger.map(|trigger| get_untriggered_key(order, trigger)) {
            Some(key) => {
                self.counted.extend((hold.traded_lots > 0).then_some((key, slot)));
                self.untriggered.insert(key, slot)
            }
            None => self.triggered.insert(get_triggered_key(order), slot),
        };
    }

    #[cold]
    pub(super) fn remove_hold(&mut self, order: &Order) {
        let entry = self.holds.remove(&(order.terms.market, order.priority));
        match entry.expect("each order with is_held has a hold").1.trigger {
            Some(trigger) => {
                let key = get_untriggered_key(order, trigger);
                self.counted.remove(&key);
                self.untriggered.remove(&key)
            }
            None => self.triggered.remove(&get_triggered_key(order)),
        };
    }

    /// Merged volumes have the price that reaches fewer triggers, so no lot counts for one that it missed.
    pub fn add_traded_volume(
        &mut self,
        (market, direction): (MarketId, TriggerDirection),
        volume: TradedVolume,
    ) {
        let volumes = self.due_queues.entry((market, FiringCause::Fills(direction))).or_default();
        let is_full = volumes.len() >= MAX_PENDING_VOLUME_COUNT;
        match volumes.back_mut().filter(|last| is_full || last.price_ticks == volume.price_ticks) {
            Some(last) => {
                last.lots = last.lots.saturating_add(volume.lots);
                let get_sort_key = |ticks: &u64| compute_sort_key(direction, *ticks);
                last.price_ticks =
                    std::cmp::min_by_key(last.price_ticks, volume.price_ticks, get_sort_key);
            }
            None => volumes.push_back(volume),
        }
    }

    pub fn capture_due_queues(
        &self,
    ) -> impl Iterator<Item = ((MarketId, FiringCause), Vec<TradedVolume>)> + use<> {
        self.due_queues.clone().into_iter().map(|(key, volumes)| (key, Vec::from_iter(volumes)))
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
