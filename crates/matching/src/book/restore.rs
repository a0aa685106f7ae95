//! Builds the books' indexes from restored slots, each on its own thread.
//!
//! The orders are first sorted by each index's key, so that it is written in sequence instead of at
//! random. Sorting needs no ledger, and so overlaps with the ledger's restore.

use bexley_types::{AccountId, MarketId};

use super::{NO_SLOT, OrderBooks, OrderSlot, OrderSlots, account_index::AccountIndex};
use crate::parallel::run_both;

const GROUP_ORDER_COUNT: usize = 64;

/// The resting orders, with the priority as the last key.
pub struct SortedOrders {
    by_account: Vec<(AccountId, MarketId, u64, OrderSlot)>,
    /// With the price.
    by_level: Vec<(MarketId, u64, u64, OrderSlot)>,
}

fn sort_items<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items
}

impl OrderSlots {
    /// Returns `None` if the slots contradict their cursor.
    pub fn sort_restored_orders(&self) -> Option<SortedOrders> {
        let sort_by_account = || {
            sort_items(
                self.iter_orders()
                    .map(|(slot, it)| (it.account, it.terms.market, it.priority, slot)),
            )
        };
        let sort_by_level = || {
            sort_items(
                (self.iter_orders().filter(|(_, it)| !it.is_held))
                    .map(|(slot, it)| (it.terms.market, it.terms.price_ticks, it.priority, slot)),
            )
        };
        let (is_consistent, (by_account, by_level)) =
            run_both(|| self.is_cursor_consistent(), || run_both(sort_by_account, sort_by_level));
        is_consistent.then_some(SortedOrders { by_account, by_level })
    }
}

impl OrderBooks {
    /// The books have grown to both counts, and have no index yet.
    pub(crate) fn index_restored_orders(
        &mut self,
        SortedOrders { by_account, by_level }: &SortedOrders,
        market_count: usize,
        account_count: u32,
    ) -> Result<(), String> {
        if by_account.last().is_some_and(|(account, ..)| account.0 >= account_count)
            || by_account.iter().any(|(_, market, ..)| usize::from(market.0) >= market_count)
        {
            return Err("an order's account or market does not exist".to_owned());
        }
        let Self { slots, slots_by_id, levels, accounts, expiries, .. } = self;
        let index_levels = || {
            for group in by_level.chunks(GROUP_ORDER_COUNT) {
                for (.., slot) in group {
                    slots.prefetch_order(*slot);
                    levels.links.prefetch_element(*slot);
                }
                for (.., slot) in group {
                    levels.insert_slot(*slot, slots.get_order(*slot), None);
                }
            }
        };
        let index_ids = || {
            slots_by_id.reserve(by_account.len());
            let upcoming = slots
                .iter_orders()
                .skip(GROUP_ORDER_COUNT)
                .map(Some)
                .chain(std::iter::repeat(None));
            for ((slot, order), upcoming) in slots.iter_orders().zip(upcoming) {
                upcoming.inspect(|(_, it)| {
                    slots_by_id.prefetch_bucket(slots_by_id.hash_key(it.get_key()))
                });
                let key @ (account, id) = order.get_key();
                let is_match = |other: &OrderSlot| slots.get_order(*other).get_key() == key;
                if *slots_by_id.find_or_insert(slots_by_id.hash_key(key), is_match, slot, |_| true)
                    != slot
                {
                    return Err(format!("account {account} has two orders with ID {id}"));
                }
                expiries.extend(order.get_expiry().map(|time| ((time, order.priority), slot)));
            }
            Ok(())
        };
        run_both(index_ids, || run_both(index_levels, || index_accounts(accounts, by_account))).0
    }
}

fn index_accounts(accounts: &mut AccountIndex, orders: &[(AccountId, MarketId, u64, OrderSlot)]) {
    for group in orders.chunks(GROUP_ORDER_COUNT) {
        for (account, market, _, slot) in group {
            accounts.prefetch_list(*account, *market);
            accounts.prefetch_link(*slot);
        }
        for (account, market, _, slot) in group {
            accounts.insert_slot(*slot, *account, *market, NO_SLOT);
        }
    }
}
