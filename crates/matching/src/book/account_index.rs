//! Each account's resting orders, as one doubly linked list per market, newest first. Cancelling
//! an account's orders in one market therefore visits no order of another market.

use bexley_types::{AccountId, MarketId};

use super::{NO_SLOT, OrderSlot};
use crate::collections::{SegmentedVector, ShardedTable};

#[derive(Clone, Copy, Default)]
struct AccountSummary {
    order_count: u32,
    /// A Bloom filter of the markets with an order. It is cleared with the last order.
    market_filter: u32,
}

#[derive(Clone, Copy, Default)]
pub struct ListHead {
    pub key: (AccountId, MarketId),
    pub newest_slot: OrderSlot,
    pub order_count: u32,
}

#[derive(Clone, Copy, Default)]
struct ListLink {
    newer: OrderSlot,
    older: OrderSlot,
}

#[derive(Clone, Default)]
pub struct AccountIndex {
    market_count: u16,
    /// By account.
    summaries: SegmentedVector<AccountSummary>,
    /// A resize drops the heads of empty lists.
    heads: ShardedTable<ListHead, 256>,
    /// By order slot.
    links: SegmentedVector<ListLink>,
}

fn get_filter_bit(market: MarketId) -> u32 {
    1 << (market.0 % 32)
}

impl AccountIndex {
    pub fn grow_to(&mut self, market_count: usize, account_count: usize) {
        self.market_count = u16::try_from(market_count).expect("a MarketId has 16 bits");
        self.summaries.grow_to(account_count);
    }

    pub fn count_orders(&self, account: AccountId) -> u32 {
        self.summaries.get(account.0).map_or(0, |summary| summary.order_count)
    }

    pub fn prefetch_summary(&self, account: AccountId) {
        self.summaries.prefetch_element(account.0);
    }

    #[inline]
    pub fn prefetch_list(&self, account: AccountId, market: MarketId) {
        self.prefetch_summary(account);
        self.heads.prefetch_slot(self.heads.hash_key((account, market)));
    }

    /// Starts loading the link that the next insertion into the list writes.
    pub fn prefetch_newest_link(&self, account: AccountId, market: MarketId) {
        self.find_head((account, market)).inspect(|head| self.prefetch_link(head.newest_slot));
    }

    pub fn prefetch_link(&self, slot: OrderSlot) {
        self.links.prefetch_element(slot);
    }

    pub fn prefetch_neighbors(&self, slot: OrderSlot) {
        let ListLink { newer, older } = self.links[slot];
        self.prefetch_link(newer);
        self.prefetch_link(older);
    }

    fn find_head(&self, key: (AccountId, MarketId)) -> Option<ListHead> {
        self.heads.find_value(self.heads.hash_key(key), |head| head.key == key).copied()
    }

    /// Yields the lists that have an order, by ascending market.
    pub fn iter_lists(
        &self,
        account: AccountId,
        market: Option<MarketId>,
    ) -> impl Iterator<Item = ListHead> {
        let filter = self.summaries.get(account.0).map_or(0, |summary| summary.market_filter);
        let market_count = if filter == 0 { 0 } else { self.market_count };
        let markets = market.map_or(0..market_count, |id| id.0..id.0.saturating_add(1));
        (markets.map(MarketId))
            .filter(move |market| filter & get_filter_bit(*market) != 0)
            .filter_map(move |market| self.find_head((account, market)))
            .filter(|head| head.order_count > 0)
    }

    pub fn iter_slots(
        &self,
        account: AccountId,
        market: Option<MarketId>,
    ) -> impl Iterator<Item = OrderSlot> {
        let get_older =
            |slot: &OrderSlot| Some(self.links[*slot].older).filter(|it| *it != NO_SLOT);
        (self.iter_lists(account, market))
            .flat_map(move |head| std::iter::successors(Some(head.newest_slot), get_older))
    }

    /// Returns `NO_SLOT` for the newest order of its list.
    pub fn get_newer_slot(&self, slot: OrderSlot) -> OrderSlot {
        self.links[slot].newer
    }

    pub fn get_older_slot(&self, slot: OrderSlot) -> OrderSlot {
        self.links[slot].older
    }

    /// Inserts `slot` after `newer`, which is `NO_SLOT` for a new order.
    #[inline]
    pub fn insert_slot(
        &mut self,
        slot: OrderSlot,
        account: AccountId,
        market: MarketId,
        newer: OrderSlot,
    ) {
        let head = self.get_head_mut((account, market));
        head.order_count += 1;
        let older = match newer {
            NO_SLOT => std::mem::replace(&mut head.newest_slot, slot),
            _ => std::mem::replace(&mut self.links[newer].older, slot),
        };
        if older != NO_SLOT {
            self.links[older].newer = slot;
        }
        self.links.grow_to(slot as usize + 1);
        self.links[slot] = ListLink { newer, older };
        let summary = &mut self.summaries[account.0];
        summary.order_count += 1;
        summary.market_filter |= get_filter_bit(market);
    }

    pub fn remove_slot(&mut self, slot: OrderSlot, account: AccountId, market: MarketId) {
        let ListLink { newer, older } = self.links[slot];
        let head = self.get_head_mut((account, market));
        head.order_count -= 1;
        match newer {
            NO_SLOT => head.newest_slot = older,
            _ => self.links[newer].older = older,
        }
        if older != NO_SLOT {
            self.links[older].newer = newer;
        }
        let summary = &mut self.summaries[account.0];
        summary.order_count -= 1;
        if summary.order_count == 0 {
            summary.market_filter = 0;
        }
    }

    #[inline]
    fn get_head_mut(&mut self, key: (AccountId, MarketId)) -> &mut ListHead {
        let empty = ListHead { key, newest_slot: NO_SLOT, order_count: 0 };
        let is_live = |head: &ListHead| head.order_count > 0;
        self.heads.find_or_insert(self.heads.hash_key(key), |head| head.key == key, empty, is_live)
    }
}
