//! Read-only views of finalized state. They are one node's claim, not proofs.

use crate::{
    AccountId, Amount, ArchiveNode, Asset, AssetId, AssetTerms, BlockHeight, BookGeneration,
    ChainParameters, ClientOrderId, Digest, Ed25519PublicKey, Epoch, FeeTier, GovernanceKeys,
    Guardian, LedgerTime, Market, MarketId, MarketLimits, MatcherSet, MemberRegions, NewOrder,
    OrderSession, RulesActivation, RulesVersion, SECOND_US, SessionId, Subaccount, Timestamp,
    TradingKey, Trigger, View, framing::framed_enum, wire_types,
};
pub use crate::{EpochRecord as EpochView, EpochStart};

/// Even an idle chain makes several blocks a second. A node whose last block is older than this is
/// cut off or behind, or the chain is halted.
pub const MAX_BLOCK_AGE_US: u64 = 5 * SECOND_US;

wire_types! {
    pub struct NodeStatus {
        /// False while the node is syncing, or one of its chains has not advanced for 5 s.
        pub is_ready: bool,
        pub matcher_epoch: Epoch,
        pub book_generation: BookGeneration,
        pub settlement: ChainStatus,
        /// `None` on a validator.
        pub order_log: Option<ChainStatus>,
        pub log_position: Option<LogPosition>,
        /// Whether the node is an active matcher that accepts requests now.
        pub accepts_requests: bool,
        pub unresolved_receipt_count: u64,
    }

    pub struct ChainStatus {
        pub height: BlockHeight,
        pub block_digest: Digest,
        /// Of the last final block.
        pub timestamp: Timestamp,
        pub view: View,
        pub is_voting: bool,
        pub is_leader: bool,
        pub is_archive: bool,
    }

    /// The last order log block that the matching state includes.
    #[derive(Copy, Default)]
    pub struct LogPosition {
        pub log_height: BlockHeight,
        pub log_time: Timestamp,
        pub settlement_height: BlockHeight,
        pub book_generation: BookGeneration,
    }

    pub struct LedgerView {
        pub height: BlockHeight,
        /// With `ledger_clock`, it converts a deadline to an estimated wall time.
        pub timestamp: Timestamp,
        pub ledger_clock: LedgerTime,
        pub state_digest: Digest,
        pub account_count: u32,
        /// Indexed by `AssetId`.
        pub assets: Vec<AssetView>,
        /// Indexed by `MarketId`.
        pub markets: Vec<Market>,
        /// Every epoch that has been active, ascending.
        pub epochs: Vec<EpochView>,
        pub scheduled_set: Option<MatcherSet>,
        /// The epoch that a `ScheduleMatchers` must name.
        pub next_epoch: Epoch,
        pub book_generation: BookGeneration,
        pub next_batch_sequence: u64,
        pub next_governance_nonce: u64,
        pub rules_version: RulesVersion,
        pub scheduled_rules: Option<RulesActivation>,
        pub validator_epoch: Epoch,
        pub scheduled_validators: Option<ValidatorScheduleView>,
        pub governance: GovernanceKeys,
        /// Those of genesis, with the changes of governance.
        pub parameters: ChainParameters,
        pub delisted_markets: Vec<MarketId>,
        pub settlement_archives: Vec<ArchiveNode>,
        pub order_log_archives: Vec<ArchiveNode>,
        /// Indexed by `MarketId`. It is empty under rules version 1.
        pub market_limits: Vec<MarketLimits>,
        pub fee_tiers: Vec<FeeTier>,
    }

    #[derive(Copy)]
    pub struct ValidatorScheduleView {
        pub member_count: u32,
        /// The set takes over once this reaches `required_count`.
        pub ready_count: u32,
        pub required_count: u32,
    }

    pub struct AssetView {
        pub asset: Asset,
        pub supply: Amount,
        pub next_deposit_sequence: u64,
        pub terms: Option<AssetTerms>,
        /// Whether governance has stopped deposits.
        pub is_frozen: bool,
    }

    /// The settings that rules version 4 added.
    pub struct LedgerSettingsView {
        pub height: BlockHeight,
        /// `None` under older rules.
        pub ledger_lease_us: Option<u64>,
        /// Those of the requested assets, from the first. Without one, a withdrawal's destination is public.
        pub encryption_keys: Vec<Option<Ed25519PublicKey>>,
    }

    /// What can stop a market besides governance. Its lists have only the requested markets, ascending.
    #[derive(Default)]
    pub struct MarketControlsView {
        pub height: BlockHeight,
        pub guardian: Option<Guardian>,
        pub next_guardian_nonce: u64,
        /// Each paused market, with the ledger time after which it reopens.
        pub pauses: Vec<(MarketId, LedgerTime)>,
    }

    /// A member that declares no region has no entry.
    #[derive(Default)]
    pub struct RegionsView {
        pub height: BlockHeight,
        /// Of the current validator epoch.
        pub validators: MemberRegions,
        /// Of the last matcher epoch and the scheduled set.
        pub matchers: MemberRegions,
    }

    /// The settings of an account that rules version 4 added.
    #[derive(Default)]
    pub struct AccountSettingsView {
        pub cancel_after_closure_us: Option<u64>,
        pub has_automatic_lock: bool,
        /// Set for a sub-account.
        pub parent: Option<AccountId>,
        /// Those of the account's family, ascending. A sub-account finds its own name here.
        pub subaccounts: Vec<Subaccount>,
    }

    /// An account as of a block. If `lock_deadline` has passed, it shows the refund.
    pub struct AccountView {
        pub account: AccountId,
        pub owner_key: Ed25519PublicKey,
        pub next_nonce: u64,
        pub lock_deadline: LedgerTime,
        pub lock_generation: u32,
        pub trading_keys: Vec<TradingKey>,
        /// Ascending by asset.
        pub balances: Vec<BalanceView>,
    }

    #[derive(Copy)]
    pub struct BalanceView {
        pub asset: AssetId,
        pub available: Amount,
        pub locked: Amount,
    }

    /// An account's funds in the matchers' own ledger. Both lists have the same assets.
    pub struct BalancesView {
        pub balances: Vec<BalanceView>,
        pub funds: Vec<TradingFundsView>,
        pub lock_deadline: LedgerTime,
        pub open_order_count: u32,
    }

    /// The matchers' view of an account.
    pub struct TradingAccountView {
        pub funds: Vec<TradingFundsView>,
        pub open_orders: Vec<OrderView>,
        pub cancel_all_trigger_at: Option<Timestamp>,
        pub fee_tier: Option<FeeTier>,
    }

    /// The matchers' session state of an account.
    #[derive(Default)]
    pub struct SessionsView {
        /// The resting orders that a session placed.
        pub orders: Vec<SessionOrderView>,
        /// The armed switches, ascending by `session_id`.
        pub switches: Vec<SessionSwitchView>,
        pub suspended_keys: Vec<Ed25519PublicKey>,
        /// The resting orders that were placed under rules version 4 or later, with a session or not.
        pub placements: Vec<OrderPlacementView>,
    }

    /// The position in the order log of the action that placed an order.
    #[derive(Copy)]
    pub struct OrderPlacementView {
        pub client_order_id: ClientOrderId,
        pub log_height: BlockHeight,
        /// The number of the block's earlier `Place` actions, rejected ones included.
        pub index: u32,
    }

    #[derive(Copy)]
    pub struct SessionOrderView {
        pub client_order_id: ClientOrderId,
        pub session: OrderSession,
    }

    #[derive(Copy)]
    pub struct SessionSwitchView {
        pub session_id: SessionId,
        pub trigger_at: Timestamp,
    }

    /// Spendable funds are `locked - reserved - pending`, floored at zero.
    #[derive(Copy)]
    pub struct TradingFundsView {
        pub asset: AssetId,
        pub locked: Amount,
        /// Held for open orders.
        pub reserved: Amount,
        /// Debits in unresolved receipts.
        pub pending: Amount,
    }

    #[derive(Copy)]
    pub struct OrderView {
        /// `price_ticks` is the current price, and `quantity_lots` the filled plus the remaining
        /// quantity as of the last place or amend.
        pub order: NewOrder,
        pub status: OrderStatus,
        pub filled_lots: u64,
        pub resting_lots: u64,
    }

    pub struct OrderBookView {
        pub market: MarketId,
        /// Best price first.
        pub bids: Vec<PriceLevelView>,
        pub asks: Vec<PriceLevelView>,
        pub next_fill_sequence: u64,
        /// The center of the price bands. A market without one has no bands yet.
        pub reference_price_ticks: Option<u64>,
    }

    #[derive(Copy)]
    pub struct PriceLevelView {
        pub price_ticks: u64,
        pub quantity_lots: u64,
    }
}

framed_enum! {
    first_framed = Untriggered;
    #[derive(Copy)]
    pub enum OrderStatus {
        Resting,
        Filled,
        /// Cancelled, or an `ioc` that dropped its remainder.
        Cancelled,
        /// Its `expires_at` or its account's lock passed.
        Expired,
        Rejected,
        /// It waits outside the book for its trigger. This variant and the next need rules version 4.
        Untriggered { trigger: Trigger, oco_with: Option<ClientOrderId> },
        /// It has fired, and its remainder waits outside the book until the price band admits it.
        Triggered,
    }
}

impl OrderStatus {
    /// Returns whether the order can still fill.
    #[inline]
    pub fn is_open(self) -> bool {
        matches!(self, Self::Resting | Self::Untriggered { .. } | Self::Triggered)
    }

    pub fn get_trigger(self) -> Option<Trigger> {
        if let Self::Untriggered { trigger, .. } = self { Some(trigger) } else { None }
    }
}

impl LedgerView {
    /// Returns the settlement height at which the books of `generation` started, if they have.
    pub fn find_generation_start(&self, generation: BookGeneration) -> Option<BlockHeight> {
        self.epochs.iter().find_map(|epoch| match epoch.start {
            EpochStart::EmptyBooks { settlement_height, book_generation } => {
                (book_generation == generation).then_some(settlement_height)
            }
            EpochStart::Handover { .. } => None,
        })
    }
}
