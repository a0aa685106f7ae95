//! What the matchers answer to a request.

use crate::{
    AccountId, Amount, AssetId, BlockHeight, BookGeneration, ClientOrderId, MarketId,
    OptionsEffect, RulesVersion, Timestamp, framing::framed_enum, wire_types,
};

pub type RequestResult = Result<RequestAck, RequestError>;
pub type ActionResult = Result<ActionEffect, ActionError>;

wire_types! {
    /// The result of a request that is final in the order log. Every retry gets an equal value.
    pub struct RequestAck {
        pub log_height: BlockHeight,
        /// One per action, and none for a session header.
        pub results: Vec<ActionResult>,
    }

    /// What a final state of the order log shows about one request.
    pub enum RequestStatus {
        Executed(RequestAck),
        /// It has not executed, and has not expired.
        Pending,
        /// It has not executed, and no longer can.
        NeverExecuted,
        /// A result would no longer be retained, or a forced closure has discarded it.
        Unknown,
    }

    /// What one place or amend did on entry.
    #[derive(Copy, Default)]
    pub struct OrderEffect {
        pub filled_lots: u64,
        pub resting_lots: u64,
        /// The fills are `first_fill_sequence..first_fill_sequence + fill_count` of the market.
        /// It is 0 if `fill_count` is 0.
        pub first_fill_sequence: u64,
        pub fill_count: u32,
    }
}

framed_enum! {
    first_framed = KeySuspended;
    #[derive(Copy)]
    pub enum ActionEffect {
        /// A place or an amend.
        Order(OrderEffect),
        Cancelled { order_count: u32 },
        CancelScheduled,
        /// `receipt_sequence` is in the market `MarketId::UNLOCK`.
        UnlockIssued { receipt_sequence: u64 },
        KeySuspended,
        /// `receipt_sequence` is in the market `MarketId::UNLOCK`.
        MoveIssued { receipt_sequence: u64 },
        OrderWithOptions(OptionsEffect),
        /// A late cancel-all or fence that left orders of later requests of its session open. It
        /// needs rules version 5.
        CancelledOlder { order_count: u32, spared_count: u32 },
    }
}

pub(crate) fn convert_result_to_wire_version_3(result: ActionResult) -> ActionResult {
    result.map(|effect| match effect {
        ActionEffect::CancelledOlder { order_count, .. } => ActionEffect::Cancelled { order_count },
        effect => effect,
    })
}

/// The other new effects and errors need an action or a session header that such a client lacks.
pub(crate) fn convert_result_to_wire_version_2(result: ActionResult) -> ActionResult {
    convert_result_to_wire_version_3(result).map_err(|error| match error {
        ActionError::MarketInAuction { market, .. } => ActionError::MarketNotOpen { market },
        // `OrderNotResting` would deny an open order.
        ActionError::OrderNotAmendable { .. } => {
            ActionError::InvalidQuantity { max_quantity_lots: 0 }
        }
        error => error,
    })
}

impl ActionEffect {
    /// Returns what a place, with options or without, or an amend did.
    #[inline]
    pub fn get_order_effect(&self) -> Option<OrderEffect> {
        match *self {
            Self::Order(order) | Self::OrderWithOptions(OptionsEffect { order, .. }) => Some(order),
            _ => None,
        }
    }
}

framed_enum! {
    first_framed = Superseded;
    /// Why one action changed nothing. The request's other actions are unaffected.
    #[derive(Copy, thiserror::Error)]
    pub enum ActionError {
        #[error("market {market} is not listed")]
        UnknownMarket { market: MarketId },
        #[error("market {market} is halted or cancel-only")]
        MarketNotOpen { market: MarketId },
        #[error("price_ticks must be from 1 to {max_price_ticks}")]
        InvalidPrice { max_price_ticks: u64 },
        #[error("quantity_lots must be from 1 to {max_quantity_lots}")]
        InvalidQuantity { max_quantity_lots: u64 },
        #[error("the amount is zero or exceeds 2^64 - 1 atoms")]
        InvalidAmount,
        #[error("{required} atoms of asset {asset} are required, but {spendable} are spendable")]
        InsufficientFunds { asset: AssetId, required: Amount, spendable: Amount },
        #[error("the account's lock_deadline is before the receipt deadline; enable the automatic lock, lock funds, or extend it")]
        LockDeadlineTooNear,
        #[error("client_order_id {client_order_id} is in use")]
        DuplicateClientOrderId { client_order_id: ClientOrderId },
        #[error("order {client_order_id} is not resting in that market")]
        OrderNotResting { client_order_id: ClientOrderId },
        #[error("the post_only order would cross the book")]
        PostOnlyWouldCross,
        #[error("the fok order cannot execute in full")]
        FokNotFillable,
        #[error("the expiry or trigger time is not after log time")]
        TimeInPast,
        #[error("the account has reached its limit of {limit} open orders")]
        TooManyOpenOrders { limit: u32 },
        #[error("an unlock, a move or a key suspension must be signed with the owner key")]
        OwnerKeyRequired,
        #[error("settlement is behind; send the action again in a new request")]
        SettlementBacklog,
        #[error("the order's check would search too much of the book; send it again, or split it")]
        ScanLimitExceeded,
        #[error("the order is worth less than the market's min_notional, {min_notional} quote atoms")]
        BelowMinNotional { min_notional: Amount },
        #[error("price_ticks is outside the market's price band, which now ends at {edge_ticks}")]
        OutsidePriceBand { edge_ticks: u64 },
        #[error("the key may trade at most {max_quantity_lots} lots per order in market {market}")]
        KeyLimitExceeded { market: MarketId, max_quantity_lots: u64 },
        #[error("a later request of the session, or an account fence, executed first; the session's floor is {floor}")]
        Superseded { floor: u64 },
        #[error("the action needs a session header")]
        SessionRequired,
        #[error("the request has requires_switch, but its session's switch is not armed")]
        SwitchNotArmed,
        #[error("the limit of {limit} sessions with an armed switch is reached")]
        TooManyArmedSessions { limit: u32 },
        #[error("the account has reached its limit of {limit} suspended keys; revoke them")]
        TooManySuspendedKeys { limit: u32 },
        #[error("public_key is the account's owner key, which cannot be suspended")]
        OwnerKeyNotSuspendable,
        #[error("account {recipient} is not another account of the sender's family")]
        RecipientNotInFamily { recipient: AccountId },
        #[error("the recipient's lock_deadline is before the receipt deadline; extend it")]
        RecipientLockDeadlineTooNear,
        #[error(
            "a trigger excludes fok and post_only, max_quote_atoms needs an ioc without a trigger or \
             oco_with, and oco_with needs an order that can stay open"
        )]
        InvalidOrderOptions,
        #[error("the market's price, {price_ticks} ticks, has already reached the trigger")]
        TriggerAlreadyReached { price_ticks: u64 },
        #[error("order {client_order_id}, in replaces or oco_with, is on the other side")]
        SideMismatch { client_order_id: ClientOrderId },
        #[error("order {client_order_id} is already paired, replaced or triggered, or neither order has a trigger")]
        InvalidOcoOrder { client_order_id: ClientOrderId },
        #[error("order {client_order_id} has a trigger or is paired, so it cannot be amended; replace it")]
        OrderNotAmendable { client_order_id: ClientOrderId },
        #[error("max_quote_atoms is less than the value of one lot, {lot_quote_atoms} quote atoms")]
        MaxQuoteTooSmall { lot_quote_atoms: Amount },
        #[error(
            "market {market} is in an auction until log time {ends_at}; it takes no ioc or fok, and no \
             order while it uncrosses"
        )]
        MarketInAuction { market: MarketId, ends_at: Timestamp },
        #[error("the order has filled {filled_lots} lots, so it was not cancelled")]
        OrderHasFills { filled_lots: u64 },
    }
}

framed_enum! {
    first_framed = InvalidSession;
    /// Why a whole request did not execute on this attempt. It is not recorded, so another copy
    /// of the request may still execute until `expires_at`.
    #[derive(Copy, thiserror::Error)]
    pub enum RequestError {
        #[error("action_count {action_count} is not from 1 to 256")]
        InvalidActionCount { action_count: u32 },
        #[error("the signature is not valid for this request, public_key and chain")]
        InvalidSignature,
        #[error("account {account} does not exist")]
        UnknownAccount { account: AccountId },
        #[error("public_key is neither the owner key nor a valid trading key of account {account}")]
        UnauthorizedKey { account: AccountId },
        #[error("expires_at is before log time {log_time}, and no result is retained")]
        Expired { log_time: Timestamp },
        #[error("expires_at is more than 60 s after log time {log_time}")]
        ExpiryTooFar { log_time: Timestamp },
        #[error("the books restarted as generation {book_generation}; the outcome is unknown")]
        OutcomeUnknown { book_generation: BookGeneration },
        #[error("the request's book_generation is after the current one, {book_generation}")]
        FutureGeneration { book_generation: BookGeneration },
        #[error("settlement is behind, so only cancels are accepted; retry")]
        SettlementBacklog,
        #[error("the matcher's request queue is full; retry")]
        Overloaded,
        #[error("the matcher is syncing; retry on another matcher")]
        Syncing,
        #[error("the node is not in the active matcher set; refresh the set and retry")]
        NotActiveMatcher,
        #[error("the matchers have no quorum, so trading is stalled; retry")]
        NoQuorum,
        #[error("an action needs rules version {required_version}, which is not active yet")]
        UnsupportedAction { required_version: RulesVersion },
        #[error("the account is above its allowance; retry in {retry_after_us} microseconds")]
        AllowanceExceeded { retry_after_us: u64 },
        #[error("the matcher has not taken a request in predecessor_ids; retry after that one")]
        PredecessorMissing,
        #[error(
            "the session header is not the last action, its session_id is 0, or it violates \
             floor <= sequence <= expires_at <= sequence + 60 s"
        )]
        InvalidSession,
        #[error("the matchers' ledger is stale, so only cancels are accepted; retry")]
        LedgerStale,
        #[error("expires_at may be more than 60 s after the next block's log time; retry")]
        ExpiryUndecided,
        #[error("disk space is low on the matcher or the validators, so only cancels are accepted; retry")]
        DiskSpaceLow,
    }
}

impl RequestError {
    /// Returns whether the same bytes may succeed later or on another matcher.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::FutureGeneration { .. }
                | Self::SettlementBacklog
                | Self::Overloaded
                | Self::Syncing
                | Self::NotActiveMatcher
                | Self::NoQuorum
                | Self::AllowanceExceeded { .. }
                | Self::PredecessorMissing
                | Self::LedgerStale
                | Self::ExpiryUndecided
                | Self::DiskSpaceLow
        )
    }
}
