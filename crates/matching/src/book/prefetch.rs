//! Cache hints for an upcoming action. Each stage reads only memory that the stage before it
//! started to load. They accept any argument and affect no result.

use bexley_types::{AccountId, Action, ClientOrderId, MarketId, NewOrder, Timestamp};

use super::{Order, OrderBooks, OrderSlot, levels::LevelKey};

/// The keys that a place, an amend or a cancel looks up.
#[derive(Clone, Copy)]
pub struct OrderHint {
    pub key: (AccountId, ClientOrderId),
    pub market: MarketId,
    /// Where the order may rest.
    level: Option<LevelKey>,
}

impl OrderHint {
    pub fn from_action(account: AccountId, action: &Action) -> Option<Self> {
        let (id, market, level) = match *action {
            Action::Place(NewOrder { client_order_id, market, price_ticks, .. })
            | Action::Amend { client_order_id, market, price_ticks, .. }
            | Action::AmendTotal { client_order_id, market, price_ticks, .. } => {
                (client_order_id, market, Some((market, price_ticks)))
            }
            Action::Cancel { client_order_id, market } => (client_order_id, market, None),
            _ => return None,
        };
        Some(Self { key: (account, id), market, level })
    }
}

impl OrderBooks {
    /// Stage 1.
    pub(crate) fn prefetch_indexes(&self, hint: OrderHint) {
        self.slots_by_id.prefetch_slot(self.slots_by_id.hash_key(hint.key));
        self.accounts.prefetch_list(hint.key.0, hint.market);
        hint.level.inspect(|key| self.levels.prefetch_index(*key));
    }

    /// Stage 2.
    pub(crate) fn prefetch_order(&self, hint: OrderHint) {
        if let Some(key) = hint.level {
            self.levels.prefetch_level(key);
            self.accounts.prefetch_newest_link(hint.key.0, hint.market);
        }
        self.find_probable_slot(hint).inspect(|slot| self.prefetch_slot(*slot));
    }

    /// Stage 3. Returns the resting order that the action probably names.
    pub(crate) fn prefetch_neighbors(&self, hint: OrderHint) -> Option<&Order> {
        hint.level.inspect(|key| self.levels.prefetch_last_link(*key));
        let slot = self.find_probable_slot(hint)?;
        self.levels.prefetch_neighbors(slot);
        self.accounts.prefetch_neighbors(slot);
        Some(self.get_order(slot))
    }

    /// Yields about the resting orders that an order with `terms` would fill, after starting to load
    /// what their removal writes. Only the step to the next order waits for memory.
    pub(crate) fn iter_probable_makers(&self, terms: NewOrder) -> impl Iterator<Item = &Order> {
        let taker = Order::new(AccountId(0), terms, Timestamp(0));
        let mut slots = (self.levels.iter_levels(terms.market, terms.side.get_opposite()))
            .take_while(move |level| taker.accepts_price(level.price_ticks))
            .flat_map(|level| self.levels.iter_queue(level));
        let mut remaining_lots = terms.quantity_lots;
        std::iter::from_fn(move || {
            let slot = (remaining_lots > 0).then(|| slots.next())??;
            self.prefetch_slot(slot);
            let maker = self.get_order(slot);
            remaining_lots = remaining_lots.saturating_sub(maker.remaining_lots);
            self.accounts.prefetch_neighbors(slot);
            Some(maker)
        })
    }

    pub(crate) fn prefetch_slot(&self, slot: OrderSlot) {
        self.slots.prefetch_order(slot);
        self.levels.prefetch_link(slot);
        self.accounts.prefetch_link(slot);
    }

    /// Compares only hashes, so it does not wait for the order.
    fn find_probable_slot(&self, hint: OrderHint) -> Option<OrderSlot> {
        self.slots_by_id.find_value(self.slots_by_id.hash_key(hint.key), |_| true).copied()
    }
}
