//! The most recent order changes of all accounts, linked by account.

use std::collections::VecDeque;

use bexley_api::{CloseReason, MessageBody, Order, OrderList, Topic, Uint64};
use bexley_types::{
    AccountId, BlockHeight, ClientOrderId, Timestamp,
    client_protocol::{OrderStatus, OrderView},
};
use foldhash::HashMap;

use super::item::Item;

/// About four seconds at 60,000 fills a second, in 90 MB.
const RETAINED_CHANGE_COUNT: usize = 1 << 19;
/// Bounds the time for which one reader holds the history's lock.
const MAX_READ_COUNT: usize = 10_000;

#[derive(Clone, Copy)]
pub struct OrderChange {
    pub account: AccountId,
    pub height: BlockHeight,
    pub time: Timestamp,
    pub order: OrderView,
    pub close_reason: Option<CloseReason>,
}

impl OrderChange {
    fn get_order_key(&self) -> (AccountId, ClientOrderId) {
        (self.account, self.order.order.client_order_id)
    }
}

#[derive(Default)]
pub struct RecentOrders {
    /// Every change after this log height is retained; `None` before the first block.
    start_height: Option<u64>,
    /// Of the last block whose changes are appended.
    pub last_height: BlockHeight,
    /// Each change with the index of its account's previous one.
    changes: VecDeque<(OrderChange, Option<u64>)>,
    /// The index of `changes[0]`.
    first_index: u64,
    last_indexes: HashMap<AccountId, u64>,
    /// The index of each order's last change.
    order_indexes: HashMap<(AccountId, ClientOrderId), u64>,
}

impl RecentOrders {
    pub fn new(start_height: u64) -> Self {
        Self { start_height: Some(start_height), ..Self::default() }
    }

    /// Returns `false`, changing nothing, for a rejection that would hide an executed order with
    /// the same ID.
    pub fn append_change(&mut self, change: OrderChange) -> bool {
        let key = change.get_order_key();
        let is_rejected = |change: &OrderChange| change.order.status == OrderStatus::Rejected;
        if is_rejected(&change) && self.find_last_change(key).is_some_and(|it| !is_rejected(it)) {
            return false;
        }
        if self.changes.len() == RETAINED_CHANGE_COUNT {
            let (oldest, _) = self.changes.pop_front().expect("the history is full");
            if self.last_indexes[&oldest.account] == self.first_index {
                self.last_indexes.remove(&oldest.account);
            }
            if self.order_indexes.get(&oldest.get_order_key()) == Some(&self.first_index) {
                self.order_indexes.remove(&oldest.get_order_key());
            }
            self.start_height = Some(oldest.height.0);
            self.first_index += 1;
        }
        let index = self.first_index + self.changes.len() as u64;
        self.changes.push_back((change, self.last_indexes.insert(change.account, index)));
        self.order_indexes.insert(key, index);
        true
    }

    /// Yields up to `MAX_READ_COUNT` changes, newest first.
    fn iter_changes(&self, account: AccountId) -> impl Iterator<Item = &OrderChange> {
        let get_entry =
            |index: Option<u64>| self.changes.get(index?.checked_sub(self.first_index)? as usize);
        let newest = get_entry(self.last_indexes.get(&account).copied());
        let entries = std::iter::successors(newest, move |(_, previous)| get_entry(*previous));
        entries.map(|(change, _)| change).take(MAX_READ_COUNT)
    }

    fn find_last_change(&self, key: (AccountId, ClientOrderId)) -> Option<&OrderChange> {
        Some(&self.changes[(self.order_indexes.get(&key)? - self.first_index) as usize].0)
    }

    /// Returns the changes after `sequence`, oldest first, or `None` if some may be missing.
    pub fn list_changes(&self, account: AccountId, sequence: u64) -> Option<Vec<OrderChange>> {
        let is_new = |change: &&OrderChange| change.height.0 > sequence;
        let mut changes: Vec<_> = self.iter_changes(account).take_while(is_new).copied().collect();
        changes.reverse();
        (self.start_height? <= sequence && changes.len() < MAX_READ_COUNT).then_some(changes)
    }
}

/// Encodes one account's `changes` as one item per log block.
pub fn encode_changes(changes: &[OrderChange]) -> impl Iterator<Item = Item> {
    changes.chunk_by(|left, right| left.height == right.height).filter_map(encode_update)
}

/// Encodes one account's `changes` as one item at the last one's height, unless there is none.
pub fn encode_update(changes: &[OrderChange]) -> Option<Item> {
    let &OrderChange { account, height, .. } = changes.last()?;
    let time = changes.iter().map(|change| change.time).max()?;
    let orders = (changes.iter())
        .map(|change| Order { close_reason: change.close_reason, ..change.order.into() });
    let body = MessageBody::OrdersUpdate(OrderList {
        account: account.0,
        sequence: Uint64(height.0),
        time_us: Uint64(time.0),
        orders: orders.collect(),
    });
    Some(Item::for_height(Topic::Orders(account), height.0, body))
}
