//! The last view of each closed or rejected order, by account and client order ID.
//!
//! No action's result depends on it, so a block only lists its closed orders, and another thread
//! records a long list once the block is final. A read first records whatever still waits, so no
//! answer and no snapshot depends on that thread's timing. See `journal/engine-pipeline.md`.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

use bexley_types::{
    AccountId, BlockHeight, ClientOrderId, Timestamp,
    client_protocol::{OrderStatus, OrderView},
};

use crate::{
    collections::{RecordHeader, RecordKey, RetentionLog},
    engine::records::{append_closed_order, decode_closed_order},
    parallel::{WorkerThread, lock_mutex},
};

/// A shorter list takes under 50 µs, which is not worth waking the thread.
const MIN_OFFLOADED_ORDER_COUNT: usize = 512;
/// If the thread is this far behind, the execution thread waits for it.
const MAX_QUEUED_LIST_COUNT: usize = 32;
const PREFETCH_ORDER_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub struct ClosedOrder {
    pub account: AccountId,
    pub view: OrderView,
    pub retain_until: Timestamp,
    /// Whether it did nothing, under rules that keep the original of such a repeat.
    pub may_be_repeat: bool,
}

impl ClosedOrder {
    fn get_key(&self) -> RecordKey {
        (self.account, self.view.order.client_order_id.0)
    }

    /// Returns `false` if the record keeps an earlier order with the same key instead. A lookup by
    /// client order ID is how a client recovers a lost ack, so a repeat must not hide the original.
    #[inline]
    fn insert_into(&self, log: &mut RetentionLog, log_time: Timestamp) -> bool {
        let (key, is_rejected) = (self.get_key(), self.view.status == OrderStatus::Rejected);
        let find_earlier = || decode_closed_order(log.find_record(key, log_time)?);
        let original = self.may_be_repeat.then(find_earlier).flatten().filter(|earlier| {
            earlier.filled_lots > 0 || (is_rejected && earlier.status != OrderStatus::Rejected)
        });
        let header =
            RecordHeader { key, retain_until: self.retain_until, log_height: BlockHeight(0) };
        let retained = original.as_ref().unwrap_or(&self.view);
        log.insert_record(header, |output| append_closed_order(output, retained));
        original.is_none()
    }
}

/// Consecutive closed orders of one block.
#[derive(Clone, Default)]
struct OrderList {
    /// The previous block's time.
    final_time: Timestamp,
    log_time: Timestamp,
    orders: Vec<ClosedOrder>,
}

#[derive(Default)]
struct SharedLog {
    log: Mutex<RetentionLog>,
    /// The final lists that `log` lacks, oldest first. Only the holder of `log` removes one.
    queue: Mutex<VecDeque<OrderList>>,
}

impl SharedLog {
    /// Returns the log with every queued list.
    fn lock_current_log(&self) -> MutexGuard<'_, RetentionLog> {
        let mut log = lock_mutex(&self.log);
        let pop_list = || lock_mutex(&self.queue).pop_front();
        while let Some(OrderList { final_time, log_time, orders }) = pop_list() {
            log.free_expired_segments(final_time);
            for group in orders.chunks(PREFETCH_ORDER_COUNT) {
                group.iter().for_each(|order| log.prefetch_key(order.get_key()));
                group.iter().for_each(|order| _ = order.insert_into(&mut log, log_time));
            }
        }
        log
    }
}

pub struct ClosedOrders {
    /// It replaces `shared` for an engine with a feed, whose events need each outcome at once.
    synchronous_log: Option<RetentionLog>,
    shared: Arc<SharedLog>,
    /// Empty between blocks.
    list: OrderList,
    is_speculative: bool,
    is_replicated: bool,
    worker: WorkerThread,
}

impl Default for ClosedOrders {
    fn default() -> Self {
        Self::from_log(RetentionLog::default(), false)
    }
}

impl Clone for ClosedOrders {
    fn clone(&self) -> Self {
        let log = Mutex::new(self.shared.lock_current_log().clone());
        Self {
            synchronous_log: self.synchronous_log.clone(),
            shared: Arc::new(SharedLog { log, queue: Mutex::default() }),
            list: self.list.clone(),
            worker: self.worker.clone(),
            ..*self
        }
    }
}

impl ClosedOrders {
    /// `log` has been through `finish_restore(is_replicated)`.
    pub fn from_log(log: RetentionLog, is_replicated: bool) -> Self {
        let shared = Arc::new(SharedLog { log: Mutex::new(log), queue: Mutex::default() });
        Self {
            synchronous_log: None,
            shared,
            list: OrderList::default(),
            is_speculative: false,
            is_replicated,
            worker: WorkerThread::new("closed-orders"),
        }
    }

    /// No block is in progress.
    pub fn set_synchronous(&mut self, is_synchronous: bool) {
        if is_synchronous != self.synchronous_log.is_some() {
            let other_log = self.synchronous_log.take().unwrap_or_default();
            let log = std::mem::replace(&mut *self.shared.lock_current_log(), other_log);
            self.synchronous_log = is_synchronous.then_some(log);
        }
    }

    pub fn read_log<T>(&self, read: impl FnOnce(&RetentionLog) -> T) -> T {
        match &self.synchronous_log {
            Some(log) => read(log),
            None => read(&self.shared.lock_current_log()),
        }
    }

    pub fn find_order(
        &self,
        account: AccountId,
        id: ClientOrderId,
        now: Timestamp,
    ) -> Option<OrderView> {
        self.read_log(|log| decode_closed_order(log.find_record((account, id.0), now)?))
    }

    #[inline(always)]
    pub fn prefetch_key(&self, key: RecordKey) {
        if let Some(log) = &self.synchronous_log {
            log.prefetch_key(key);
        }
    }

    pub fn start_block(&mut self, final_time: Timestamp, log_time: Timestamp) {
        (self.list.final_time, self.list.log_time) = (final_time, log_time);
        if let Some(log) = &mut self.synchronous_log {
            log.free_expired_segments(final_time);
        }
    }

    /// Only a synchronous log can return `false`, as `ClosedOrder::insert_into` does.
    #[inline]
    pub fn add_order(&mut self, order: ClosedOrder) -> bool {
        let Some(log) = &mut self.synchronous_log else {
            self.list.orders.push(order);
            return true;
        };
        order.insert_into(log, self.list.log_time)
    }

    /// Makes the listed orders visible to reads, unless their block is speculative.
    pub fn submit_orders(&mut self) {
        if self.is_speculative || self.synchronous_log.is_some() {
            return;
        }
        let order_count = self.list.orders.len();
        let next_list = OrderList { orders: Vec::with_capacity(order_count), ..self.list };
        let mut queue = lock_mutex(&self.shared.queue);
        queue.push_back(std::mem::replace(&mut self.list, next_list));
        let list_count = queue.len();
        drop(queue);
        let is_short = order_count < MIN_OFFLOADED_ORDER_COUNT && list_count == 1;
        if list_count > MAX_QUEUED_LIST_COUNT || (is_short && self.shared.log.try_lock().is_ok()) {
            drop(self.shared.lock_current_log());
        } else {
            let shared = self.shared.clone();
            self.worker.submit_job(move || drop(shared.lock_current_log()));
        }
    }

    /// See `RetentionLog::set_replication`.
    pub fn set_replication(&mut self, is_replicated: bool) {
        if std::mem::replace(&mut self.is_replicated, is_replicated) != is_replicated {
            self.submit_orders();
            match &mut self.synchronous_log {
                Some(log) => log.set_replication(is_replicated),
                None => self.shared.lock_current_log().set_replication(is_replicated),
            }
        }
    }

    pub fn start_speculation(&mut self) {
        self.is_speculative = true;
        self.synchronous_log.iter_mut().for_each(RetentionLog::start_speculation);
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        self.is_speculative = false;
        self.synchronous_log.iter_mut().for_each(|log| log.finish_speculation(reverts));
        if reverts { self.list.orders.clear() } else { self.submit_orders() }
    }
}
