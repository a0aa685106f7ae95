//! A trader's signed instructions to the matchers.

use crate::{
    AccountId, Amount, AssetId, BookGeneration, ChainId, ClientOrderId, Ed25519PublicKey,
    Ed25519Signature, MarketId, OrderOptions, RulesVersion, SECOND_US, SessionHeader,
    SigningDomain, SigningMessage, Timestamp, framing::framed_enum, wire_types,
};

/// A session header does not count.
pub const MAX_ACTIONS_PER_REQUEST: usize = 256;
/// The furthest that `expires_at` may be ahead of log time.
pub const MAX_REQUEST_LIFETIME_US: u64 = 60 * SECOND_US;

wire_types! {
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Side {
        Buy,
        Sell,
    }

    #[derive(Copy)]
    pub enum TimeInForce {
        Gtc,
        /// Rests until log time passes `expires_at`.
        GoodTillTime { expires_at: Timestamp },
        /// Drops its remainder. A market order is an `Ioc` whose price is its cap.
        Ioc,
        Fok,
        PostOnly,
    }

    /// What happens when an incoming order reaches a resting order of the same account.
    #[derive(Copy, Default)]
    pub enum SelfTradeMode {
        #[default]
        CancelMaker,
        CancelTaker,
        CancelBoth,
    }

    #[derive(Copy)]
    pub struct NewOrder {
        pub client_order_id: ClientOrderId,
        pub market: MarketId,
        pub side: Side,
        pub time_in_force: TimeInForce,
        pub self_trade_mode: SelfTradeMode,
        pub price_ticks: u64,
        pub quantity_lots: u64,
    }

    /// `(account, request_id)` identifies a request; a retry returns the first result.
    pub struct Request {
        pub book_generation: BookGeneration,
        pub account: AccountId,
        /// The account's owner key or one of its trading keys.
        pub public_key: Ed25519PublicKey,
        pub request_id: u64,
        pub expires_at: Timestamp,
        /// The actions, and then the optional `Action::Session`. See `get_actions`.
        pub actions: Vec<Action>,
    }

    pub struct SignedRequest {
        pub request: Request,
        pub signature: Ed25519Signature,
    }

    /// The fields of a request that decide its `RequestStatus`.
    #[derive(Copy)]
    pub struct RequestIdentity {
        pub book_generation: BookGeneration,
        pub account: AccountId,
        pub request_id: u64,
        pub expires_at: Timestamp,
    }
}

framed_enum! {
    first_framed = Session;
    #[derive(Copy)]
    pub enum Action {
        Place(NewOrder),
        /// `quantity_lots` is the new remaining quantity, whatever has filled in the meantime.
        /// `AmendTotal` is the safe way to reduce an order.
        Amend {
            client_order_id: ClientOrderId,
            market: MarketId,
            price_ticks: u64,
            quantity_lots: u64,
        },
        Cancel { client_order_id: ClientOrderId, market: MarketId },
        /// `None` selects every market.
        CancelAll { market: Option<MarketId> },
        /// Cancels all of the account's orders when log time passes `trigger_at`. It replaces the
        /// signing key's schedule, and with the owner key every key's; `None` removes it.
        ScheduleCancelAll { trigger_at: Option<Timestamp> },
        /// Releases unreserved locked funds through a receipt. It needs the owner's key.
        Unlock { asset: AssetId, amount: Amount },
        /// An amend to the remaining quantity `total_quantity_lots` minus the filled lots. It
        /// cancels the order if none remain. It needs rules version 2. See also `KEEP_PRICE_TICKS`.
        AmendTotal {
            client_order_id: ClientOrderId,
            market: MarketId,
            price_ticks: u64,
            total_quantity_lots: u64,
        },
        /// The request's session header. It can only be the last element of `actions`, and has no
        /// result. This variant and the following ones need rules version 4.
        Session(SessionHeader),
        /// Like `ScheduleCancelAll`, but for the orders and the schedule of the request's session.
        ScheduleSessionCancel { trigger_at: Option<Timestamp> },
        /// A `CancelAll` of every market that also supersedes the orders of all of the account's
        /// sessions with a lower sequence than the request's. It needs a session header.
        FenceAccount,
        /// Refuses a trading key's requests until a transaction with a nonce of at least
        /// `next_nonce` adds the key again. It needs the owner's key.
        SuspendKey { public_key: Ed25519PublicKey, next_nonce: u64 },
        /// Moves unreserved locked funds to another account of the same family, through a receipt.
        /// It needs the owner's key.
        MoveLocked { recipient: AccountId, asset: AssetId, amount: Amount },
        /// A stop order, one of a one-cancels-other pair, a replacement, or an order for a quote amount.
        PlaceWithOptions { order: NewOrder, options: OrderOptions },
        /// Cancels the order only if it has no fill. It may leave the order open, so sessions, allowances
        /// and backpressure treat it as an amend.
        CancelUnfilled { client_order_id: ClientOrderId, market: MarketId },
    }
}

impl Side {
    #[must_use]
    #[inline]
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

impl Action {
    /// From rules version 3, an `AmendTotal` with this `price_ticks` keeps the order's price and
    /// queue position. It gets `InvalidQuantity` unless it lowers the total.
    pub const KEEP_PRICE_TICKS: u64 = 0;

    /// Returns a `Place` unless `options` has one.
    pub fn create_placement(order: NewOrder, options: OrderOptions) -> Self {
        match options == OrderOptions::default() {
            true => Self::Place(order),
            false => Self::PlaceWithOptions { order, options },
        }
    }

    #[inline]
    pub fn get_new_order(&self) -> Option<&NewOrder> {
        match self {
            Self::Place(order) | Self::PlaceWithOptions { order, .. } => Some(order),
            _ => None,
        }
    }

    /// Yields the order of `get_order_key`, and those that a new order replaces or pairs with.
    #[inline]
    pub fn iter_order_ids(&self) -> impl Iterator<Item = ClientOrderId> + use<> {
        let [replaced_id, sibling_id] = match self {
            Self::PlaceWithOptions { options, .. } => [options.replaces, options.oco_with],
            _ => [None; 2],
        };
        [self.get_order_key().map(|(id, _)| id), replaced_id, sibling_id].into_iter().flatten()
    }

    /// Returns the one order that the action places, amends or cancels, and its market.
    #[inline]
    pub fn get_order_key(&self) -> Option<(ClientOrderId, MarketId)> {
        match *self {
            Self::Place(NewOrder { client_order_id, market, .. })
            | Self::PlaceWithOptions { order: NewOrder { client_order_id, market, .. }, .. }
            | Self::Amend { client_order_id, market, .. }
            | Self::AmendTotal { client_order_id, market, .. }
            | Self::CancelUnfilled { client_order_id, market }
            | Self::Cancel { client_order_id, market } => Some((client_order_id, market)),
            _ => None,
        }
    }

    /// Returns whether the action only removes or prevents orders, so that backpressure admits it.
    #[inline]
    pub fn is_cancel(&self) -> bool {
        matches!(
            self,
            Self::Cancel { .. }
                | Self::CancelAll { .. }
                | Self::ScheduleCancelAll { .. }
                | Self::ScheduleSessionCancel { .. }
                | Self::FenceAccount
                | Self::SuspendKey { .. }
        )
    }

    #[inline]
    pub fn get_required_rules_version(&self) -> RulesVersion {
        match self {
            Self::Place(_)
            | Self::Amend { .. }
            | Self::Cancel { .. }
            | Self::CancelAll { .. }
            | Self::ScheduleCancelAll { .. }
            | Self::Unlock { .. } => RulesVersion::V1,
            Self::AmendTotal { .. } => RulesVersion::V2,
            Self::Session(_)
            | Self::ScheduleSessionCancel { .. }
            | Self::FenceAccount
            | Self::SuspendKey { .. }
            | Self::MoveLocked { .. }
            | Self::PlaceWithOptions { .. }
            | Self::CancelUnfilled { .. } => RulesVersion::V4,
        }
    }
}

impl Request {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::Request, chain_id, self)
    }

    /// Returns `actions` without the session header. An ack has one result for each.
    #[inline]
    pub fn get_actions(&self) -> &[Action] {
        match &self.actions[..] {
            [actions @ .., Action::Session(_)] => actions,
            actions => actions,
        }
    }

    #[inline]
    pub fn get_session(&self) -> Option<&SessionHeader> {
        match self.actions.last() {
            Some(Action::Session(header)) => Some(header),
            _ => None,
        }
    }

    /// Adds or replaces the session header. The request must be signed afterwards.
    pub fn set_session(&mut self, header: SessionHeader) {
        self.actions.truncate(self.get_actions().len());
        self.actions.push(Action::Session(header));
    }

    /// Returns whether the request has no session header, or one valid header as its last element.
    #[inline]
    pub fn has_valid_session(&self) -> bool {
        self.get_session().is_none_or(|header| header.is_valid(self.expires_at))
            && !self.get_actions().iter().any(|action| matches!(action, Action::Session(_)))
    }

    pub fn get_identity(&self) -> RequestIdentity {
        let Self { book_generation, account, request_id, expires_at, .. } = *self;
        RequestIdentity { book_generation, account, request_id, expires_at }
    }

    #[inline]
    pub fn get_required_rules_version(&self) -> RulesVersion {
        let versions = self.actions.iter().map(Action::get_required_rules_version);
        versions.max().unwrap_or(RulesVersion::V1)
    }

    pub fn is_cancel_only(&self) -> bool {
        self.get_actions().iter().all(Action::is_cancel)
    }

    /// Weighs the work of decoding, checking and refusing the request, in single-action requests.
    pub fn estimate_refusal_cost(&self) -> usize {
        1 + self.get_actions().len() / 4
    }
}
