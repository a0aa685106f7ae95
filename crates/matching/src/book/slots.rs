//! The storage of resting orders.
//!
//! Slot numbers and the list of vacant slots are replicated state. A snapshot can thus encode the
//! slots in storage order, with no copy and no sort; the restorer sorts instead.

use std::io;

use bexley_types::{BlockHeight, OrderSession, OverlayVector};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{NO_SLOT, Order, OrderSlot, Placement, SignerId};

/// The encoded length of a good-till-cancel order's entry from rules version 4 on.
const RESTING_ENTRY_BYTES: u64 = 86;
const VACANT_ENTRY_BYTES: u64 = 5;

#[derive(Clone, Copy)]
pub enum SlotEntry {
    Vacant { next_vacant_slot: OrderSlot },
    Resting(Order),
}

/// A `SlotEntry` in a snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredEntry {
    Vacant(OrderSlot),
    /// An order from before rules version 4, which has no session and no placement.
    LegacyResting(Order),
    Resting(Order, OrderSession, BlockHeight, u32),
    /// An order whose session belongs to one key.
    BoundResting(Order, OrderSession, BlockHeight, u32, SignerId),
}

impl BorshSerialize for SlotEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let stored = match *self {
            Self::Vacant { next_vacant_slot } => StoredEntry::Vacant(next_vacant_slot),
            Self::Resting(order) => match order.get_placement() {
                Some(placement) if order.signer != SignerId::UNBOUND => {
                    let Placement { log_height, index } = placement;
                    StoredEntry::BoundResting(order, order.session, log_height, index, order.signer)
                }
                Some(Placement { log_height, index }) => {
                    StoredEntry::Resting(order, order.session, log_height, index)
                }
                None => StoredEntry::LegacyResting(order),
            },
        };
        stored.serialize(writer)
    }
}

impl BorshDeserialize for SlotEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match StoredEntry::deserialize_reader(reader)? {
            StoredEntry::Vacant(next_vacant_slot) => Self::Vacant { next_vacant_slot },
            StoredEntry::LegacyResting(order) => Self::Resting(order),
            StoredEntry::Resting(order, session, log_height, index) => Self::Resting(Order {
                session,
                placement: Placement { log_height, index },
                ..order
            }),
            StoredEntry::BoundResting(order, session, log_height, index, signer) => {
                let placement = Placement { log_height, index };
                Self::Resting(Order { session, signer, placement, ..order })
            }
        })
    }
}

impl SlotEntry {
    fn get_order(&self) -> &Order {
        match self {
            Self::Resting(order) => order,
            Self::Vacant { .. } => unreachable!("the slot holds a resting order"),
        }
    }
}

/// What the next order gets.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SlotCursor {
    first_vacant_slot: OrderSlot,
    next_priority: u64,
}

impl Default for SlotCursor {
    fn default() -> Self {
        Self { first_vacant_slot: NO_SLOT, next_priority: 0 }
    }
}

#[derive(Clone, Default)]
pub struct OrderSlots {
    entries: OverlayVector<SlotEntry, 4_096>,
    pub cursor: SlotCursor,
    order_count: u64,
}

impl OrderSlots {
    pub fn with_cursor(cursor: SlotCursor) -> Self {
        Self { cursor, ..Self::default() }
    }

    #[inline]
    pub fn get_order(&self, slot: OrderSlot) -> &Order {
        self.entries[slot as usize].get_order()
    }

    pub(super) fn find_order(&self, slot: OrderSlot) -> Option<&Order> {
        match self.entries.get(slot as usize)? {
            SlotEntry::Resting(order) => Some(order),
            SlotEntry::Vacant { .. } => None,
        }
    }

    #[inline]
    pub fn prefetch_order(&self, slot: OrderSlot) {
        self.entries.prefetch_element(slot as usize);
    }

    /// Follows `prefetch_order`. It has an effect only while a snapshot shares the slot.
    #[inline]
    pub fn prefetch_overlay_order(&self, slot: OrderSlot) {
        self.entries.prefetch_overlay_element(slot as usize);
    }

    /// Returns the slot of the next order.
    #[inline]
    pub fn get_vacant_slot(&self) -> OrderSlot {
        self.cursor.first_vacant_slot.min(self.entries.len() as OrderSlot)
    }

    /// Gives `order` the next priority, and stores it in the most recently vacated slot.
    pub fn insert_order(&mut self, order: &mut Order) -> OrderSlot {
        order.priority = self.cursor.next_priority;
        self.cursor.next_priority += 1;
        self.order_count += 1;
        let slot = self.cursor.first_vacant_slot;
        if slot == NO_SLOT {
            self.entries.push(SlotEntry::Resting(*order));
            return OrderSlot::try_from(self.entries.len() - 1).expect("under 2^32 orders rest");
        }
        self.fill_vacant_slot(slot, *order);
        slot
    }

    /// `slot` is the first vacant one.
    #[inline]
    fn fill_vacant_slot(&mut self, slot: OrderSlot, order: Order) {
        match std::mem::replace(&mut self.entries[slot as usize], SlotEntry::Resting(order)) {
            SlotEntry::Vacant { next_vacant_slot } => {
                self.cursor.first_vacant_slot = next_vacant_slot
            }
            SlotEntry::Resting(_) => unreachable!("slot {slot} is listed as vacant"),
        }
    }

    pub fn remove_order(&mut self, slot: OrderSlot) -> Order {
        let next_vacant_slot = std::mem::replace(&mut self.cursor.first_vacant_slot, slot);
        self.order_count -= 1;
        let entry = SlotEntry::Vacant { next_vacant_slot };
        *std::mem::replace(&mut self.entries[slot as usize], entry).get_order()
    }

    pub fn get_next_priority(&self) -> u64 {
        self.cursor.next_priority
    }

    pub fn has_vacant_slot(&self) -> bool {
        self.cursor.first_vacant_slot != NO_SLOT
    }

    /// Reverts the last change, an `insert_order`. With `is_new_slot`, no slot was vacant before it.
    pub fn undo_insertion(&mut self, slot: OrderSlot, is_new_slot: bool) -> Order {
        self.cursor.next_priority -= 1;
        let order = self.remove_order(slot);
        if is_new_slot {
            self.entries.pop();
            self.cursor.first_vacant_slot = NO_SLOT;
        }
        order
    }

    /// Reverts the last change, a `remove_order`.
    pub fn undo_removal(&mut self, slot: OrderSlot, order: Order) {
        self.order_count += 1;
        self.fill_vacant_slot(slot, order);
    }

    /// Returns the previous order in `slot`.
    pub fn replace_order(&mut self, slot: OrderSlot, order: Order) -> Order {
        *std::mem::replace(&mut self.entries[slot as usize], SlotEntry::Resting(order)).get_order()
    }

    pub fn estimate_snapshot_bytes(&self) -> u64 {
        let vacant_count = self.entries.len() as u64 - self.order_count;
        self.order_count * RESTING_ENTRY_BYTES + vacant_count * VACANT_ENTRY_BYTES
    }

    pub fn capture_entries(&self) -> impl Iterator<Item = SlotEntry> + use<> {
        self.entries.clone().into_elements()
    }

    /// Appends the output of `capture_entries`. `sort_restored_orders` follows the last.
    pub fn restore_entry(&mut self, entry: SlotEntry) {
        self.order_count += u64::from(matches!(entry, SlotEntry::Resting(_)));
        self.entries.push(entry);
    }

    /// Yields by ascending slot.
    pub fn iter_orders(&self) -> impl Iterator<Item = (OrderSlot, &Order)> {
        (0..self.entries.len()).filter_map(|index| match &self.entries[index] {
            SlotEntry::Resting(order) => Some((index as OrderSlot, order)),
            SlotEntry::Vacant { .. } => None,
        })
    }

    /// Returns whether `cursor` lists each vacant slot once, and follows the distinct priorities.
    pub(super) fn is_cursor_consistent(&self) -> bool {
        let vacant_count = self.entries.len() as u64 - self.order_count;
        let get_next_vacant = |slot: OrderSlot, _| match self.entries.get(slot as usize)? {
            SlotEntry::Vacant { next_vacant_slot } => Some(*next_vacant_slot),
            SlotEntry::Resting(_) => None,
        };
        let mut priorities = Vec::from_iter(self.iter_orders().map(|(_, order)| order.priority));
        priorities.sort_unstable();
        priorities.extend([self.cursor.next_priority, 1 << 63]);
        (0..vacant_count).try_fold(self.cursor.first_vacant_slot, get_next_vacant) == Some(NO_SLOT)
            && priorities.is_sorted_by(|left, right| left < right)
    }
}
