//! An order's state, and the interface through which pre-trade risk limits matching.

use bexley_types::{
    AccountId, BlockHeight, BookGeneration, ClientOrderId, Ed25519PublicKey, MarketId, NewOrder,
    OrderSession, PriceRange, ProtocolConfig, RulesVersion, Side, TimeInForce, Timestamp,
    client_protocol::{OrderStatus, OrderView, QueuedOrder},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CloseReason, OrderId};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub account: AccountId,
    /// `quantity_lots` is the filled plus the remaining quantity.
    pub terms: NewOrder,
    pub remaining_lots: u64,
    /// The latest `expires_at` of the requests that placed or amended the order.
    pub request_expires_at: Timestamp,
    /// Lower values match first.
    pub(crate) priority: u64,
    /// Its `session_id` is 0 if no session placed the order. `SlotEntry` encodes it.
    #[borsh(skip)]
    pub(crate) session: OrderSession,
    /// The key that `session` belongs to. `SlotEntry` encodes it.
    #[borsh(skip)]
    pub(crate) signer: SignerId,
    /// The height is 0 if the rules did not store it. `SlotEntry` encodes it.
    #[borsh(skip)]
    pub(crate) placement: Placement,
    /// Whether it is in `HeldOrders` instead of a price level. A snapshot has that list.
    #[borsh(skip)]
    pub(crate) is_held: bool,
    /// Whether it is one of a one-cancels-other pair. A snapshot has their list.
    #[borsh(skip)]
    pub(crate) has_sibling: bool,
}

/// The first 8 bytes of a public key. A key with those of a given one takes 2^64 attempts to find.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct SignerId(pub(crate) u64);

impl SignerId {
    /// That of all state from before rules version 5, in which an account's keys share each session.
    pub const UNBOUND: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    #[inline(always)]
    pub fn new(public_key: &Ed25519PublicKey) -> Self {
        Self(u64::from_le_bytes(*public_key.0.first_chunk().expect("a key has 32 bytes")).max(1))
    }
}

/// The position of a `Place` action in its generation's order log. It is packed, so that it and the
/// order's account share 16 bytes.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
pub(crate) struct Placement {
    pub log_height: BlockHeight,
    pub index: u32,
}

impl Placement {
    pub fn to_order_id(self, book_generation: BookGeneration) -> OrderId {
        OrderId { book_generation, log_height: self.log_height, index: self.index }
    }
}

impl Order {
    pub fn new(account: AccountId, terms: NewOrder, request_expires_at: Timestamp) -> Self {
        Self {
            account,
            terms,
            remaining_lots: terms.quantity_lots,
            request_expires_at,
            priority: 0,
            session: OrderSession::default(),
            signer: SignerId::UNBOUND,
            placement: Placement::default(),
            is_held: false,
            has_sibling: false,
        }
    }

    #[inline]
    pub fn get_session(&self) -> Option<OrderSession> {
        Some(self.session).filter(|session| session.session_id.0 != 0)
    }

    pub(crate) fn get_placement(&self) -> Option<Placement> {
        Some(self.placement).filter(|placement| placement.log_height.0 != 0)
    }

    /// Returns the order with a new price and a new remaining quantity.
    #[must_use]
    pub fn to_amended(mut self, price_ticks: u64, remaining_lots: u64) -> Self {
        self.terms.quantity_lots = self.get_filled_lots().saturating_add(remaining_lots);
        self.terms.price_ticks = price_ticks;
        Self { remaining_lots, ..self }
    }

    pub fn get_key(&self) -> (AccountId, ClientOrderId) {
        (self.account, self.terms.client_order_id)
    }

    pub fn get_expiry(&self) -> Option<Timestamp> {
        match self.terms.time_in_force {
            TimeInForce::GoodTillTime { expires_at } => Some(expires_at),
            _ => None,
        }
    }

    /// Returns whether the order can stay open after the action that places it.
    pub fn can_rest(&self) -> bool {
        self.is_held || !matches!(self.terms.time_in_force, TimeInForce::Ioc | TimeInForce::Fok)
    }

    pub fn to_queued(&self) -> QueuedOrder {
        let (account, client_order_id) = self.get_key();
        QueuedOrder { priority: self.priority, account, client_order_id, lots: self.remaining_lots }
    }

    pub fn to_view(&self, status: OrderStatus) -> OrderView {
        let resting_lots = if status.is_open() { self.remaining_lots } else { 0 };
        OrderView { order: self.terms, status, filled_lots: self.get_filled_lots(), resting_lots }
    }

    pub fn get_filled_lots(&self) -> u64 {
        self.terms.quantity_lots - self.remaining_lots
    }

    pub(crate) fn accepts_price(&self, maker_price_ticks: u64) -> bool {
        match self.terms.side {
            Side::Buy => maker_price_ticks <= self.terms.price_ticks,
            Side::Sell => maker_price_ticks >= self.terms.price_ticks,
        }
    }
}

/// The resting orders that actions filled, and those that they removed without a fill.
#[derive(Clone, Copy, Default)]
pub struct Sweep {
    pub fill_count: usize,
    pub removal_count: usize,
}

impl Sweep {
    pub const UNLIMITED: Self = Self { fill_count: usize::MAX, removal_count: usize::MAX };
}

/// Limits matching. The defaults allow everything.
pub trait MatchPolicy {
    fn get_protocol_config(&self) -> &'static ProtocolConfig {
        RulesVersion::NEWEST.get_config()
    }

    /// Returns whether a resting order is the stop that started its market's auction.
    fn is_auction_stop(&self, _order: &Order) -> bool {
        false
    }

    /// Returns why a resting order must no longer match.
    fn find_close_reason(&self, _order: &Order) -> Option<CloseReason> {
        None
    }

    /// Returns whether the two accounts must not trade with each other.
    fn is_same_family(&self, maker: AccountId, taker: AccountId) -> bool {
        maker == taker
    }

    /// Returns how many levels and orders a `fok` or `post_only` check of `account` may visit.
    fn get_scan_limit(&self, _account: AccountId) -> usize {
        usize::MAX
    }

    /// Returns what the next action may sweep. Both counts are at least `get_scan_limit`, so an order
    /// that passed its check is never cut short.
    fn get_sweep_limit(&self) -> Sweep {
        Sweep::UNLIMITED
    }

    fn record_sweep(&mut self, _sweep: Sweep) {}

    /// Returns the prices at which orders can fill, or `None` if they rest without matching.
    fn find_fill_prices(&self, _market: MarketId) -> Option<PriceRange> {
        Some(PriceRange::ALL)
    }

    /// An order would have filled outside `find_fill_prices`. If that is not `PriceRange::ALL`, it
    /// must return `None` from now on, because the order may rest across the book.
    fn trip_breaker(&mut self, _market: MarketId, _price_ticks: u64) {}
}
