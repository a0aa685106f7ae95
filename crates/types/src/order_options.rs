//! What `Action::PlaceWithOptions` adds to an order; see `journal/stop-orders.md`.

use crate::{Amount, ClientOrderId, OrderEffect, wire_types};

wire_types! {
    #[derive(Copy, PartialOrd, Ord)]
    pub enum TriggerDirection {
        /// At or above the trigger's price: a buy's stop-loss, or a sell's take-profit.
        Above,
        /// At or below it: a sell's stop-loss, or a buy's take-profit.
        Below,
    }

    #[derive(Copy)]
    pub struct Trigger {
        pub direction: TriggerDirection,
        pub price_ticks: u64,
    }

    #[derive(Copy, Default)]
    pub struct OrderOptions {
        /// Keeps the order out of the book, with its funds reserved, until the market reaches it.
        /// The order cannot be `fok` or `post_only`.
        pub trigger: Option<Trigger>,
        /// An open order of the same market and side, with which this one shares its reservation. A
        /// fill or a trigger of either cancels the other. At least one of them has a trigger.
        pub oco_with: Option<ClientOrderId>,
        /// An open order of the same market and side. It is cancelled exactly if this one is accepted.
        pub replaces: Option<ClientOrderId>,
        /// The most that an `ioc` without a trigger trades, before fees. `quantity_lots` may then be
        /// `u64::MAX`.
        pub max_quote_atoms: Option<Amount>,
    }

    /// What a `PlaceWithOptions` did on entry.
    #[derive(Copy, Default)]
    pub struct OptionsEffect {
        /// The quantity of an order with a trigger counts as `resting_lots`.
        pub order: OrderEffect,
        /// The value of the fills in atoms of the quote asset, before fees.
        pub filled_quote: Amount,
        /// What the order in `replaces` had filled, or 0.
        pub replaced_filled_lots: u64,
    }
}

impl TriggerDirection {
    pub const ALL: [Self; 2] = [Self::Above, Self::Below];
}

impl Trigger {
    #[inline]
    pub fn is_reached_by(self, price_ticks: u64) -> bool {
        match self.direction {
            TriggerDirection::Above => price_ticks >= self.price_ticks,
            TriggerDirection::Below => price_ticks <= self.price_ticks,
        }
    }
}
