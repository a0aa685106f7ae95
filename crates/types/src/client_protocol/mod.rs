//! The messages between the SDK and a node. Each frame holds one Borsh value.

mod book_orders;
mod open_orders;
mod pages;
mod views;

use std::sync::Arc;

pub use book_orders::*;
use borsh::{BorshDeserialize, BorshSerialize};
pub use open_orders::*;
pub use pages::*;
pub use views::*;

use crate::{
    AccountId, ActionResult, AuctionStatusView, AuctionView, BalanceProof, BlockExtract,
    BlockHeight, BlockTransactions, CertifiedBatch, CertifiedExtract, ClientOrderId,
    Ed25519PublicKey, Epoch, FinalHeader, IdempotencyKey, IdempotencyRecord, MarketId,
    MarketStatus, OrderLogBlock, Request, RequestAck, RequestError, RequestIdentity, RequestResult,
    RequestStatus, RulesVersion, Sender, SettlementBlock, SignedAddressRecord, SignedRequest, Tier,
    Timestamp, Transaction, TransactionOutcome, ValidatorHandover,
    request_result::{convert_result_to_wire_version_2, convert_result_to_wire_version_3},
    wire_types,
};

/// The limit on `predecessor_ids` in `Query::SubmitRequestAfter`.
pub const MAX_PREDECESSOR_COUNT: usize = 256;
/// Fits a full receipt batch, which is the largest request.
pub const MAX_CLIENT_FRAME_BYTES: usize = 320 << 10;
/// Fits an order log block at its limits.
pub const MAX_SERVER_FRAME_BYTES: usize = 32 << 20;
/// The most price levels per side that a client gets.
pub const MAX_BOOK_LEVEL_COUNT: u32 = 5_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientFrame {
    /// Chosen by the client, and echoed in each response.
    pub call_id: u64,
    pub call: Call,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ServerFrame {
    pub call_id: u64,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// Gets one response.
    Query(Query),
    /// Gets a response per item, until `Unsubscribe` or an error.
    Subscribe(Subscription),
    /// Ends the subscription with this frame's `call_id`. It gets no response.
    Unsubscribe,
}

/// The calls that a replica answers. A `min_height` above the node's gets `CallError::Behind`, so
/// a client never reads a state older than one that it has seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Matchers only. Answered with `Request`.
    SubmitRequest(SignedRequest),
    /// Validators only. Answered with `Transaction` once it is final, or at once if it is invalid.
    SubmitTransaction(Box<Transaction>),
    /// Validators only. Answered with `BatchAccepted` once the certificate is verified.
    SubmitBatch(CertifiedBatch),
    /// Answered even while the node is syncing.
    GetStatus,
    GetLedger {
        min_height: BlockHeight,
    },
    GetAccount {
        selector: AccountSelector,
        min_height: BlockHeight,
    },
    GetBalanceProof {
        account: AccountId,
    },
    /// Order log nodes only, like the two below.
    GetTradingAccount {
        account: AccountId,
        min_log_height: BlockHeight,
    },
    GetOrder {
        account: AccountId,
        client_order_id: ClientOrderId,
        min_log_height: BlockHeight,
    },
    GetOrderBook {
        market: MarketId,
        max_level_count: u32,
        min_log_height: BlockHeight,
    },
    /// The node's newest block of `tier`, which is the evidence for a height that it reported.
    GetFinalHeader {
        tier: Tier,
    },
    /// Like `SubmitRequest`, but the request enters the order log only after the account's
    /// requests with `predecessor_ids`, which must have been submitted to the same matcher.
    SubmitRequestAfter {
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    },
    /// The first handovers of those that end validator epoch `first_epoch` and the later ones.
    /// Answered even while the node is syncing.
    GetHandovers {
        first_epoch: Epoch,
    },
    /// The newest address record of each node that has moved. Answered even while the node is syncing.
    GetAddresses,
    /// Order log nodes only. The retained ack of a request, which this call does not submit.
    GetRequestAck(Request),
    /// Order log nodes only. This call and the following ones need wire version 3.
    GetRequestStatus {
        request: RequestIdentity,
    },
    /// Order log nodes only.
    GetSessions {
        account: AccountId,
        min_log_height: BlockHeight,
    },
    /// Send this and the later ones only under rules version 4 or later. Older nodes lack them.
    GetIdempotencyRecord {
        sender: Sender,
        idempotency_key: IdempotencyKey,
        min_height: BlockHeight,
    },
    GetLedgerSettings {
        assets: IdRange,
        min_height: BlockHeight,
    },
    GetAccountSettings {
        account: AccountId,
        min_height: BlockHeight,
    },
    GetNextReceiptSequence {
        market: MarketId,
        min_height: BlockHeight,
    },
    /// Answered even while the node is syncing. `Tier::OrderLog` needs an order log node.
    GetStoredHeights {
        tier: Tier,
    },
    /// Answered with `Ledger` even while the node is syncing or has no peer, so it can be of any age.
    GetLastLedger,
    GetRegions {
        min_height: BlockHeight,
    },
    /// Answered with `LedgerPage`. See `to_wire_version_2` for older nodes.
    GetLedgerPage {
        assets: IdRange,
        markets: IdRange,
        min_height: BlockHeight,
    },
    /// Like `GetAccount`, but the view has only the balances of `assets`.
    GetAccountPage {
        selector: AccountSelector,
        assets: IdRange,
        min_height: BlockHeight,
    },
    /// Gateways only, like the two below.
    GetBookOrders {
        market: MarketId,
        min_log_height: BlockHeight,
    },
    GetBalances {
        account: AccountId,
        min_log_height: BlockHeight,
    },
    GetMarketStatuses {
        includes_auction_prices: bool,
    },
    GetMarketControls {
        markets: IdRange,
        min_height: BlockHeight,
    },
    /// Order log nodes only.
    GetAuctionStatus {
        market: MarketId,
        min_log_height: BlockHeight,
    },
    /// Only within a gateway's process, because a page has no size limit.
    GetOpenOrders {
        first_account: AccountId,
    },
    /// Answered with `NewestRulesVersion`. Release 0.4.0 answers `Malformed`.
    GetNewestRulesVersion,
}

/// As the last of a request's `predecessor_ids`, this says that an earlier attempt has no answer and
/// blocks a cancel. A matcher then logs the request despite a settlement backlog, and within limits
/// despite its account's deficit or low disk space.
pub fn compute_unacked_attempt_marker(request_id: u64) -> u64 {
    !request_id
}

pub fn has_unacked_attempt_marker(request: &Request, predecessor_ids: &[u64]) -> bool {
    predecessor_ids.last() == Some(&compute_unacked_attempt_marker(request.request_id))
}

/// A matcher's limit on orders with the marker while disk space is low, since any client can set it.
pub const UNACKED_ATTEMPT_ACTIONS_PER_SECOND: u64 = 64;

impl Query {
    /// Returns the read of the whole lists that a node of wire version 2 gets instead of a page's.
    pub fn to_wire_version_2(&self) -> Option<Self> {
        match *self {
            Self::GetLedgerPage { min_height, .. } => Some(Self::GetLedger { min_height }),
            Self::GetAccountPage { selector, min_height, .. } => {
                Some(Self::GetAccount { selector, min_height })
            }
            _ => None,
        }
    }

    /// Returns the request that the query submits, if any.
    pub fn get_request(&self) -> Option<&SignedRequest> {
        match self {
            Self::SubmitRequest(signed) | Self::SubmitRequestAfter { signed, .. } => Some(signed),
            _ => None,
        }
    }
}

/// The calls that a node answers from its stored chains and its event feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subscription {
    /// Every settlement block from `from_height`, as `Block`.
    Blocks { from_height: BlockHeight },
    /// Every settlement block from `from_height`, as `BlockExtract` with `market`'s receipts.
    MarketBlocks { market: MarketId, from_height: BlockHeight },
    /// Order log nodes only. The certified batches with a receipt of `market`, as
    /// `CertifiedExtract`, starting with those that are unresolved.
    CertifiedReceipts { market: MarketId },
    /// Order log nodes only. Every stored block from `from_height`, as `OrderLogBlock`.
    OrderLog { from_height: BlockHeight },
    /// Every settlement block from `from_height` without its batches, as `BlockTransactions`. See
    /// `to_wire_version_2` for older nodes.
    Transactions { from_height: BlockHeight },
}

impl Call {
    /// Returns the call for more data that a node of wire version 2 gets instead of one that it lacks.
    pub fn to_wire_version_2(&self) -> Option<Self> {
        match *self {
            Self::Query(ref query) => query.to_wire_version_2().map(Self::Query),
            Self::Subscribe(Subscription::Transactions { from_height }) => {
                Some(Self::Subscribe(Subscription::Blocks { from_height }))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Error(CallError),
    Request(RequestResult),
    /// `height` is `None` if the transaction was refused without entering a block.
    Transaction {
        height: Option<BlockHeight>,
        outcome: TransactionOutcome,
    },
    BatchAccepted,
    Status(Box<NodeStatus>),
    Ledger(Box<LedgerView>),
    Account {
        height: BlockHeight,
        account: Option<Box<AccountView>>,
    },
    BalanceProof(Box<BalanceProof>),
    TradingAccount {
        position: LogPosition,
        account: Option<Box<TradingAccountView>>,
    },
    /// `None` is definite for a request once `position.log_time` is past its `expires_at`, and
    /// until `result_retention_us` after that.
    Order {
        position: LogPosition,
        order: Option<Box<OrderView>>,
    },
    OrderBook {
        position: LogPosition,
        book: Option<Box<OrderBookView>>,
    },
    Block(Arc<SettlementBlock>),
    BlockExtract(Arc<BlockExtract>),
    CertifiedExtract(Arc<CertifiedExtract>),
    OrderLogBlock(Arc<OrderLogBlock>),
    FinalHeader(Box<FinalHeader>),
    Handovers(Vec<Arc<ValidatorHandover>>),
    Addresses(Vec<SignedAddressRecord>),
    /// `None` is definite in the same period as for `Order`.
    RequestAck {
        position: LogPosition,
        ack: Option<RequestAck>,
    },
    RequestStatus {
        position: LogPosition,
        status: RequestStatus,
    },
    /// `None` if the account does not exist.
    Sessions {
        position: LogPosition,
        sessions: Option<Box<SessionsView>>,
    },
    /// `None` shows that no command with the key and a `retain_until` of at least `timestamp` has
    /// executed up to `height`. It says nothing about any other.
    IdempotencyRecord {
        height: BlockHeight,
        timestamp: Timestamp,
        record: Option<IdempotencyRecord>,
    },
    LedgerSettings(Box<LedgerSettingsView>),
    /// `None` if the account does not exist.
    AccountSettings {
        height: BlockHeight,
        settings: Option<AccountSettingsView>,
    },
    /// The market's receipts below `sequence` are final at `height`, and no others.
    NextReceiptSequence {
        height: BlockHeight,
        sequence: u64,
    },
    /// Each run is its first height and the height after its last. They ascend, and omit the blocks
    /// that the node knows to be unreadable. Those below `durable_end` survive a power loss.
    StoredHeights {
        runs: Vec<(BlockHeight, BlockHeight)>,
        durable_end: BlockHeight,
    },
    Regions(Box<RegionsView>),
    LedgerPage(Box<LedgerPage>),
    /// `None` if the market has over `MAX_BOOK_ORDER_COUNT` orders.
    BookOrders {
        position: LogPosition,
        book: Option<Box<BookOrdersView>>,
    },
    /// `None` if the account does not exist.
    Balances {
        position: LogPosition,
        balances: Option<Box<BalancesView>>,
    },
    /// By market.
    MarketStatuses {
        position: LogPosition,
        statuses: Vec<MarketStatus>,
        auctions: Vec<(MarketId, AuctionView)>,
    },
    MarketControls(Box<MarketControlsView>),
    /// `None` if the market is not listed.
    AuctionStatus {
        position: LogPosition,
        status: Option<Box<AuctionStatusView>>,
    },
    BlockTransactions(Arc<BlockTransactions>),
    /// The newest rules that the node's binary can execute.
    NewestRulesVersion(RulesVersion),
    OpenOrders(OpenOrdersPage),
}

impl Response {
    /// Returns the response with `convert_result` applied to its ack, if that changes it.
    fn convert_ack(&self, convert_result: fn(ActionResult) -> ActionResult) -> Option<Self> {
        let convert = |RequestAck { log_height, results }: &RequestAck| {
            let converted = results.iter().copied().map(convert_result);
            (!converted.clone().eq(results.iter().copied()))
                .then(|| RequestAck { log_height: *log_height, results: converted.collect() })
        };
        Some(match self {
            Self::Request(Ok(ack)) => Self::Request(Ok(convert(ack)?)),
            Self::RequestAck { position, ack: Some(ack) } => {
                Self::RequestAck { position: *position, ack: Some(convert(ack)?) }
            }
            Self::RequestStatus { position, status: RequestStatus::Executed(ack) } => {
                let status = RequestStatus::Executed(convert(ack)?);
                Self::RequestStatus { position: *position, status }
            }
            _ => return None,
        })
    }

    /// Returns what a connection of wire version 3 gets instead of an ack that it cannot decode.
    pub fn to_wire_version_3(&self) -> Option<Self> {
        self.convert_ack(convert_result_to_wire_version_3)
    }

    /// Returns what a connection of wire version 2 gets instead of an error or an ack that it cannot decode.
    pub fn to_wire_version_2(&self) -> Option<Self> {
        let Self::Request(Err(error)) = self else {
            return self.convert_ack(convert_result_to_wire_version_2);
        };
        match error {
            RequestError::LedgerStale => Some(Self::Error(CallError::Overloaded)),
            RequestError::ExpiryUndecided => {
                Some(Self::Request(Err(RequestError::PredecessorMissing)))
            }
            RequestError::DiskSpaceLow => Some(Self::Request(Err(RequestError::Overloaded))),
            _ => None,
        }
    }
}

wire_types! {
    #[derive(Copy)]
    pub enum AccountSelector {
        Id(AccountId),
        OwnerKey(Ed25519PublicKey),
    }

    #[derive(thiserror::Error)]
    pub enum CallError {
        #[error("malformed call: {reason}")]
        Malformed { reason: String },
        #[error("the frame of {byte_count} bytes exceeds the limit of {limit}")]
        FrameTooLarge { byte_count: u64, limit: u64 },
        #[error("this node's role does not serve the call")]
        Unsupported,
        #[error("the node is syncing")]
        Syncing,
        #[error("the node is at height {height}, below min_height")]
        Behind { height: BlockHeight },
        #[error("the node's history starts at height {first_height}; ask an archive")]
        Pruned { first_height: BlockHeight },
        #[error("the node's ledger is stale, or a queue or a budget is exhausted; retry")]
        Overloaded,
        #[error("the call is unavailable: {reason}")]
        Unavailable { reason: String },
        #[error("the batch is refused: {reason}")]
        BatchRefused { reason: String },
    }
}
