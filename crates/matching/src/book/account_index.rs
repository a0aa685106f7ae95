//! Each account's resting orders, as one doubly linked list per market, newest first. Cancelling
//! an account's orders in one market therefore visits no order of another market.
//!
//! An account's summary holds the head of one list, and most accounts need no more. Its other heads
//! are in a hash table, and a sparse bitmap names their markets, so that listing them costs nothing
//! for a market in which the account has no order.

use bexley_types::{AccountId, MarketId};

use super::{NO_SLOT, OrderSlot};
use crate::collections::{SegmentedVector, ShardedTable};

const MARKETS_PER_WORD: u16 = u64::BITS as u16;
const CONCURRENT_LIST_COUNT: usize = 32;

/// With an `order_count` of 0, it is absent.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
pub struct ListHead {
    pub newest_slot: OrderSlot,
    pub order_count: u32,
    pub market: MarketId,
}

impl ListHead {
    #[inline(always)]
    fn is_list_of(&self, market: MarketId) -> bool {
        (self.order_count > 0) & (self.market.0 == market.0)
    }
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
struct AccountSummary {
    order_count: u32,
    inline_head: ListHead,
    /// A Bloom filter of the indexes of the account's `MarketWord`s. It is cleared with the last of
    /// their orders.
    word_filter: u16,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
struct SpilledHead {
    account: AccountId,
    head: ListHead,
}

/// Which of 64 consecutive markets have a `SpilledHead` of the account.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
struct MarketWord {
    account: AccountId,
    index: u16,
    bits: u64,
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct ListLink {
    newer: OrderSlot,
    older: OrderSlot,
}

#[derive(Clone, Default)]
pub struct AccountIndex {
    word_count: u16,
    /// By account.
    summaries: SegmentedVector<AccountSummary>,
    /// A resize drops the heads of empty lists.
    spilled_heads: ShardedTable<SpilledHead, 256, 7>,
    /// A resize drops the words without a bit.
    market_words: ShardedTable<MarketWord, 256, 7>,
    /// By order slot.
    links: SegmentedVector<ListLink>,
}

fn get_word_index(market: MarketId) -> u16 {
    market.0 / MARKETS_PER_WORD
}

fn get_market_bit(market: MarketId) -> u64 {
    1 << (market.0 % MARKETS_PER_WORD)
}

fn get_filter_bit(word_index: u16) -> u16 {
    1 << (word_index % u16::BITS as u16)
}

impl AccountIndex {
    pub fn grow_to(&mut self, market_count: usize, account_count: usize) {
        self.word_count = market_count.div_ceil(MARKETS_PER_WORD.into()) as u16;
        self.summaries.grow_to(account_count);
    }

    #[inline(always)]
    fn get_summary(&self, account: AccountId) -> AccountSummary {
        self.summaries.get(account.0).copied().unwrap_or_default()
    }

    #[inline]
    pub fn count_orders(&self, account: AccountId) -> u32 {
        self.get_summary(account).order_count
    }

    #[inline(always)]
    pub fn prefetch_summary(&self, account: AccountId) {
        self.summaries.prefetch_element(account.0);
    }

    /// Follows `prefetch_summary`, and starts loading what a change to the list reads next. Returns
    /// whether that is a spilled head.
    #[inline(always)]
    pub fn prefetch_head(&self, account: AccountId, market: MarketId) -> bool {
        let AccountSummary { order_count, inline_head, .. } = self.get_summary(account);
        if order_count == 0 || inline_head.is_list_of(market) {
            self.prefetch_link(inline_head.newest_slot);
            return false;
        }
        self.spilled_heads.prefetch_bucket(self.spilled_heads.hash_key((account, market)));
        true
    }

    /// Follows `prefetch_head`.
    #[inline(always)]
    pub fn prefetch_spilled_list(&self, account: AccountId, market: MarketId) {
        let head = self.find_spilled_head(account, market).unwrap_or_default();
        self.prefetch_link(head.newest_slot);
        if head.order_count <= 1 {
            let hash = self.market_words.hash_key((account, get_word_index(market)));
            self.market_words.prefetch_bucket(hash);
        }
    }

    /// Starts loading everything that the list's first order could write.
    pub fn prefetch_list(&self, account: AccountId, market: MarketId) {
        self.prefetch_summary(account);
        self.spilled_heads.prefetch_bucket(self.spilled_heads.hash_key((account, market)));
        self.market_words
            .prefetch_bucket(self.market_words.hash_key((account, get_word_index(market))));
    }

    #[inline(always)]
    pub fn prefetch_link(&self, slot: OrderSlot) {
        self.links.prefetch_element(slot);
    }

    #[inline(always)]
    pub fn prefetch_neighbors(&self, slot: OrderSlot) {
        let ListLink { newer, older } = self.links[slot];
        self.prefetch_link(newer);
        self.prefetch_link(older);
    }

    #[inline(always)]
    fn find_spilled_head(&self, account: AccountId, market: MarketId) -> Option<ListHead> {
        let hash = self.spilled_heads.hash_key((account, market));
        let is_match = |it: &SpilledHead| it.account.0 == account.0 && it.head.is_list_of(market);
        self.spilled_heads.find_value(hash, is_match).map(|spilled| spilled.head)
    }

    fn find_head(&self, account: AccountId, market: MarketId) -> Option<ListHead> {
        let AccountSummary { inline_head, word_filter, .. } = self.get_summary(account);
        if inline_head.is_list_of(market) {
            return Some(inline_head);
        }
        (word_filter != 0).then(|| self.find_spilled_head(account, market))?
    }

    /// Yields the markets in which the account has an order, in ascending order.
    fn iter_markets(&self, account: AccountId) -> impl Iterator<Item = MarketId> {
        let AccountSummary { inline_head, word_filter, .. } = self.get_summary(account);
        let inline_index = get_word_index(inline_head.market);
        let get_bits = move |index: u16| {
            let is_match = |it: &MarketWord| (it.account.0, it.index) == (account.0, index);
            let word = (word_filter & get_filter_bit(index) != 0).then(|| {
                self.market_words.find_value(self.market_words.hash_key((account, index)), is_match)
            });
            let has_inline_head = inline_head.order_count > 0 && index == inline_index;
            word.flatten().map_or(0, |word| word.bits)
                | (get_market_bit(inline_head.market) * u64::from(has_inline_head))
        };
        let indexes =
            if word_filter == 0 { inline_index..inline_index + 1 } else { 0..self.word_count };
        indexes.flat_map(move |index| {
            let mut bits = get_bits(index);
            std::iter::from_fn(move || {
                let offset = (bits != 0).then(|| bits.trailing_zeros() as u16)?;
                bits &= bits - 1;
                Some(MarketId(index * MARKETS_PER_WORD + offset))
            })
        })
    }

    /// Yields the lists that have an order, by ascending market.
    pub fn iter_lists(
        &self,
        account: AccountId,
        market: Option<MarketId>,
    ) -> impl Iterator<Item = ListHead> {
        let all_markets = market.is_none().then(|| self.iter_markets(account));
        (market.into_iter().chain(all_markets.into_iter().flatten()))
            .filter_map(move |market| self.find_head(account, market))
    }

    /// Collects `iter_lists`, and overlaps its cache misses.
    pub fn list_heads(&self, account: AccountId, market: Option<MarketId>) -> Vec<ListHead> {
        let markets = market.map_or_else(|| self.iter_markets(account).collect(), |it| vec![it]);
        let mut heads = Vec::with_capacity(markets.len());
        for group in markets.chunks(CONCURRENT_LIST_COUNT) {
            group.iter().for_each(|market| _ = self.prefetch_head(account, *market));
            heads.extend(group.iter().filter_map(|market| self.find_head(account, *market)));
        }
        heads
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

    /// Equals `iter_slots` of every market, but follows many lists at once, so that their cache
    /// misses overlap.
    pub fn list_slots(&self, account: AccountId) -> Vec<OrderSlot> {
        let mut slots = vec![NO_SLOT; self.count_orders(account) as usize];
        // Each has the next slot of a list, and that slot's index in `slots`.
        let (mut cursors, mut start_index) = (Vec::new(), 0);
        let mut advance_cursors = |cursors: &mut Vec<(OrderSlot, usize)>, max_remaining_count| {
            while cursors.len() > max_remaining_count {
                cursors.retain_mut(|(slot, index)| {
                    slots[*index] = *slot;
                    (*slot, *index) = (self.links[*slot].older, *index + 1);
                    self.prefetch_link(*slot);
                    *slot != NO_SLOT
                });
            }
        };
        for heads in self.list_heads(account, None).chunks(CONCURRENT_LIST_COUNT) {
            for head in heads {
                self.prefetch_link(head.newest_slot);
                cursors.push((head.newest_slot, start_index));
                start_index += head.order_count as usize;
            }
            advance_cursors(&mut cursors, CONCURRENT_LIST_COUNT);
        }
        advance_cursors(&mut cursors, 0);
        slots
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
        self.links.grow_to(slot as usize + 1);
        self.update_head(account, market, |head, links| {
            head.order_count += 1;
            let older = match newer {
                NO_SLOT => head.newest_slot,
                _ => std::mem::replace(&mut links[newer].older, slot),
            };
            if newer == NO_SLOT {
                head.newest_slot = slot;
            }
            if older != NO_SLOT {
                links[older].newer = slot;
            }
            links[slot] = ListLink { newer, older };
        });
        self.summaries[account.0].order_count += 1;
    }

    #[inline]
    pub fn remove_slot(&mut self, slot: OrderSlot, account: AccountId, market: MarketId) {
        self.update_head(account, market, |head, links| {
            let ListLink { newer, older } = links[slot];
            head.order_count -= 1;
            match newer {
                NO_SLOT => head.newest_slot = older,
                _ => links[newer].older = older,
            }
            if older != NO_SLOT {
                links[older].newer = newer;
            }
        });
        let summary = &mut self.summaries[account.0];
        summary.order_count -= 1;
        if summary.order_count == { summary.inline_head.order_count } {
            summary.word_filter = 0;
        }
    }

    /// Creates the list if it is absent.
    #[inline(always)]
    fn update_head(
        &mut self,
        account: AccountId,
        market: MarketId,
        update: impl FnOnce(&mut ListHead, &mut SegmentedVector<ListLink>),
    ) {
        let empty_head = ListHead { newest_slot: NO_SLOT, order_count: 0, market };
        let AccountSummary { inline_head, .. } = self.summaries[account.0];
        let is_new_inline =
            inline_head.order_count == 0 && self.find_head(account, market).is_none();
        let summary = &mut self.summaries[account.0];
        if is_new_inline {
            summary.inline_head = empty_head;
        }
        if is_new_inline || inline_head.is_list_of(market) {
            return update(&mut summary.inline_head, &mut self.links);
        }
        let spilled = self.spilled_heads.find_or_insert(
            self.spilled_heads.hash_key((account, market)),
            |it| (it.account.0, it.head.market.0) == (account.0, market.0),
            SpilledHead { account, head: empty_head },
            |it| it.head.order_count > 0,
        );
        let was_empty = spilled.head.order_count == 0;
        update(&mut spilled.head, &mut self.links);
        if was_empty || spilled.head.order_count == 0 {
            let index = get_word_index(market);
            summary.word_filter |= get_filter_bit(index);
            let word = self.market_words.find_or_insert(
                self.market_words.hash_key((account, index)),
                |it| (it.account.0, it.index) == (account.0, index),
                MarketWord { account, index, bits: 0 },
                |it| it.bits != 0,
            );
            word.bits ^= get_market_bit(market);
        }
    }
}
