//! Cache hints for an upcoming action. Each stage reads only memory that the stage before it
//! started to load. They accept any argument and affect no result.

use bexley_types::{AccountId, ClientOrderId, MarketId};

use super::{Order, OrderBooks, OrderSlot};

impl OrderBooks {
    /// Stage 1.
    pub(crate) fn prefetch_indexes(&self, key: (AccountId, ClientOrderId), market: MarketId) {
        self.slots_by_id.prefetch_slot(self.slots_by_id.hash_key(key));
        self.accounts.prefetch_list(key.0, market);
    }

    /// Stage 2.
    pub(crate) fn prefetch_order(&self, key: (AccountId, ClientOrderId), market: MarketId) {
        self.accounts.prefetch_newest_link(key.0, market);
        if let Some(slot) = self.find_probable_slot(key) {
            self.orders.prefetch_element(slot as usize);
            self.levels.prefetch_link(slot);
            self.accounts.prefetch_link(slot);
        }
    }

    /// Stage 3. Returns the order that probably has `key`.
    pub(crate) fn prefetch_neighbors(&self, key: (AccountId, ClientOrderId)) -> Option<&Order> {
        let slot = self.find_probable_slot(key)?;
        self.levels.prefetch_neighbors(slot);
        self.accounts.prefetch_neighbors(slot);
        Some(self.get_order(slot))
    }

    /// Compares only hashes, so it does not wait for the order.
    fn find_probable_slot(&self, key: (AccountId, ClientOrderId)) -> Option<OrderSlot> {
        self.slots_by_id.find_value(self.slots_by_id.hash_key(key), |_| true).copied()
    }
}
