//! Reverts a speculative block's changes to the books, newest first.
//!
//! Slot numbers, priorities and the order of every list are restored exactly.

use bexley_types::client_protocol::OrderStatus;

use super::{DeferredCancel, DeferredCancelKey, Order, OrderBooks, OrderSlot, StatusKey};

#[derive(Clone, Copy)]
pub(super) enum BookChange {
    /// With `is_new_slot`, no slot was vacant.
    Inserted {
        slot: OrderSlot,
        is_new_slot: bool,
    },
    /// The order followed `previous_in_level` in its level, and `newer_in_account` in its account.
    Removed {
        slot: OrderSlot,
        order: Order,
        previous_in_level: OrderSlot,
        newer_in_account: OrderSlot,
    },
    /// Its quantity fell, or `has_sibling` changed.
    Reduced {
        slot: OrderSlot,
        previous: Order,
    },
    DeferredCancelChanged {
        key: DeferredCancelKey,
        previous: Option<DeferredCancel>,
    },
    EarlierStatusChanged {
        key: StatusKey,
        previous: Option<OrderStatus>,
    },
}

impl OrderBooks {
    pub(crate) fn start_speculation(&mut self) {
        self.undo_log.start_recording();
        self.held_savepoint = Some(self.held.clone());
    }

    pub(crate) fn finish_speculation(&mut self, reverts: bool) {
        self.undo_log.finish_recording(reverts).for_each(|change| self.undo_change(change));
        if let Some(held) = self.held_savepoint.take().filter(|_| reverts) {
            (self.held, self.trigger_bounds) = (held, Default::default());
        }
    }

    fn undo_change(&mut self, change: BookChange) {
        match change {
            BookChange::Inserted { slot, is_new_slot } => {
                let order = self.slots.undo_insertion(slot, is_new_slot);
                self.unindex_order(slot, &order);
            }
            BookChange::Removed { slot, order, previous_in_level, newer_in_account } => {
                let (account, market) = (order.account, order.terms.market);
                self.slots.undo_removal(slot, order);
                self.index_keys(slot, &order);
                self.accounts.insert_slot(slot, account, market, newer_in_account);
                if !order.is_held {
                    self.levels.insert_slot(slot, &order, Some(previous_in_level));
                }
            }
            BookChange::Reduced { slot, previous } => {
                let remaining_lots = self.slots.replace_order(slot, previous).remaining_lots;
                if !previous.is_held {
                    self.levels.add_lots(slot, previous.remaining_lots - remaining_lots);
                }
            }
            BookChange::DeferredCancelChanged { key, previous } => {
                self.set_deferred_cancel(key, previous)
            }
            BookChange::EarlierStatusChanged { key, previous } => {
                self.set_earlier_status(key, previous)
            }
        }
    }
}
