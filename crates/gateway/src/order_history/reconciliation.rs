//! Makes the open records equal the follower's open orders, after a gap and after a start.
//!
//! It first pages through the follower's orders, and stores those that the history lacks or has not seen
//! since the gap. Each open record that is then still older than the gap has closed in it.

use bexley_matching::{OrderEvent, OrderEventKind};
use bexley_types::{
    AccountId, BlockHeight,
    client_protocol::{OpenOrderView, OpenOrdersPage},
};
use foldhash::HashSet;

use super::{changes::Changes, records::ClientKey, state::HistoryState};

/// Bounds one block's search for orders that closed in the gap.
const MAX_SCANNED_ORDER_COUNT: usize = 8_192;

pub struct Reconciliation {
    /// `None` after the last page.
    next_account: Option<AccountId>,
    /// Of the last page. Its orders, and the search, wait for that block.
    page_height: BlockHeight,
    page_orders: Vec<OpenOrderView>,
    /// Those of `page_orders` that have had no event since the page was read.
    unchanged_keys: HashSet<ClientKey>,
    /// Where the search for closed orders continues.
    shard_index: usize,
}

fn get_key(view: &OpenOrderView) -> ClientKey {
    (view.account, view.order.order.client_order_id)
}

impl Reconciliation {
    pub fn new() -> Self {
        let (page_height, page_orders, unchanged_keys, shard_index) = Default::default();
        let next_account = Some(AccountId(0));
        Self { next_account, page_height, page_orders, unchanged_keys, shard_index }
    }

    /// Returns the start of the next page, unless the last one still waits for its block.
    pub fn find_next_account(&self) -> Option<AccountId> {
        self.next_account.filter(|_| self.page_orders.is_empty())
    }

    /// Returns `false`, changing nothing, if `page` is older than `state`.
    pub fn add_page(&mut self, state: &HistoryState, mut page: OpenOrdersPage) -> bool {
        if page.position.log_height < state.checkpoint.position.0 {
            return false;
        }
        page.orders.retain(|view| {
            state.find_open_order(get_key(view)).is_none_or(|record| {
                record.height <= state.checkpoint.missed_height || record.has_unbounded_fills()
            })
        });
        self.unchanged_keys = page.orders.iter().map(get_key).collect();
        (self.next_account, self.page_orders) = (page.next_account, page.orders);
        self.page_height = self.page_height.max(page.position.log_height);
        true
    }

    /// Follows the `events` of the block at `height`. Returns whether the reconciliation has ended.
    pub fn apply_block(
        &mut self,
        changes: &mut Changes<'_>,
        height: BlockHeight,
        events: &[OrderEvent],
    ) -> bool {
        if !self.page_orders.is_empty() {
            for event in
                events.iter().filter(|it| !matches!(it.kind, OrderEventKind::Rejected { .. }))
            {
                self.unchanged_keys.remove(&(event.account, event.order.order.client_order_id));
            }
        }
        if height < self.page_height {
            return false;
        }
        for view in std::mem::take(&mut self.page_orders) {
            if self.unchanged_keys.contains(&get_key(&view)) {
                changes.apply_open_order(view);
            }
        }
        let mut scanned_count = 0;
        while self.next_account.is_none() && scanned_count < MAX_SCANNED_ORDER_COUNT {
            let Some(order_count) = changes.close_missed_orders(self.shard_index) else {
                return true;
            };
            (scanned_count, self.shard_index) = (scanned_count + order_count, self.shard_index + 1);
        }
        false
    }
}
