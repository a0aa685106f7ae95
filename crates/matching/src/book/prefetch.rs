//! Cache hints for an upcoming action. Each stage reads only memory that the stage before it
//! started to load. They affect no result.

use bexley_types::{AccountId, Action, ClientOrderId, MarketId, NewOrder, Side};

use super::{OrderBooks, OrderSlot, levels::LevelKey};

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

/// Bounds the work for an order that is then rejected, and keeps the loaded lines in the cache.
const MAX_MAKERS_PER_TAKER: usize = 16;

/// The makers that a group's takers on one side of one market have yet to reach.
struct MakerCursor {
    /// With the most aggressive price and the sum of the quantities.
    taker: NewOrder,
    slot: OrderSlot,
    remaining_maker_count: usize,
}

#[derive(Default)]
pub struct MakerSearch(Vec<MakerCursor>);

impl OrderBooks {
    /// Stage 1.
    #[inline]
    pub(crate) fn prefetch_id(&self, key: (AccountId, ClientOrderId)) {
        self.slots_by_id.prefetch_slot(self.slots_by_id.hash_key(key));
    }

    /// Stage 1.
    #[inline]
    pub(crate) fn prefetch_summary(&self, account: AccountId) {
        self.accounts.prefetch_summary(account);
    }

    /// Stage 1.
    #[inline]
    pub(crate) fn prefetch_list(&self, account: AccountId, market: MarketId) {
        self.accounts.prefetch_list(account, market);
    }

    /// Stage 1.
    #[inline]
    pub(crate) fn prefetch_insertion_indexes(&self, hint: OrderHint) {
        self.prefetch_list(hint.key.0, hint.market);
        hint.level.inspect(|key| self.levels.prefetch_index(*key));
    }

    /// Stage 2.
    #[inline]
    pub(crate) fn prefetch_insertion_lists(&self, hint: OrderHint) {
        hint.level.inspect(|key| self.levels.prefetch_level(*key));
        self.accounts.prefetch_newest_link(hint.key.0, hint.market);
    }

    /// Stage 2. It compares only hashes, so it does not wait for the order.
    #[inline]
    pub(crate) fn find_probable_slot(&self, hint: OrderHint) -> Option<OrderSlot> {
        self.slots_by_id.find_value(self.slots_by_id.hash_key(hint.key), |_| true).copied()
    }

    /// Stage 2.
    #[inline]
    pub(crate) fn prefetch_slot(&self, slot: OrderSlot) {
        self.slots.prefetch_order(slot);
        self.levels.prefetch_link(slot);
        self.accounts.prefetch_link(slot);
    }

    /// Stage 3.
    #[inline]
    pub(crate) fn prefetch_queue_end(&self, hint: OrderHint) {
        hint.level.inspect(|key| self.levels.prefetch_last_link(*key));
    }

    /// Stage 3. `slot` holds an order.
    #[inline]
    pub(crate) fn prefetch_neighbors(&self, slot: OrderSlot) {
        self.levels.prefetch_neighbors(slot);
        self.accounts.prefetch_neighbors(slot);
    }

    /// Adds an order of a listed market to `search` if it crosses the book, and returns whether it does.
    #[inline]
    pub(crate) fn add_taker(&self, search: &mut MakerSearch, terms: &NewOrder) -> bool {
        let Some(slot) = self.levels.find_maker_slot(terms) else { return false };
        match search.0.iter_mut().find(|cursor| cursor.slot == slot) {
            Some(MakerCursor { taker, remaining_maker_count, .. }) => {
                taker.quantity_lots = taker.quantity_lots.saturating_add(terms.quantity_lots);
                taker.price_ticks = match terms.side {
                    Side::Buy => taker.price_ticks.max(terms.price_ticks),
                    Side::Sell => taker.price_ticks.min(terms.price_ticks),
                };
                *remaining_maker_count += MAX_MAKERS_PER_TAKER;
            }
            None => {
                let remaining_maker_count = MAX_MAKERS_PER_TAKER;
                search.0.push(MakerCursor { taker: *terms, slot, remaining_maker_count });
            }
        }
        true
    }

    /// Empties `search`, and appends about the orders that its takers will fill to `makers`, after
    /// `prefetch_slot`. It advances all book sides in turn, so that their misses overlap.
    pub(crate) fn list_probable_makers(
        &self,
        search: &mut MakerSearch,
        makers: &mut Vec<OrderSlot>,
    ) {
        while !search.0.is_empty() {
            search.0.iter().for_each(|cursor| self.prefetch_slot(cursor.slot));
            search.0.retain_mut(|MakerCursor { taker, slot, remaining_maker_count }| {
                makers.push(*slot);
                let maker = self.get_order(*slot);
                taker.quantity_lots = taker.quantity_lots.saturating_sub(maker.remaining_lots);
                *remaining_maker_count -= 1;
                (taker.quantity_lots > 0 && *remaining_maker_count > 0)
                    && (self.levels.find_next_maker_slot(*slot, &maker.terms, taker))
                        .map(|next| *slot = next)
                        .is_some()
            });
        }
    }
}
