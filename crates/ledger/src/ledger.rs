//! The ledger's state and its queries.
//!
//! `globals`, `accounts` and `idempotency_keys` hold the newest state. The finalized state is that state with every
//! undo frame applied, newest first. `accounts` also holds the writes of the pre-executed batches.

use std::{collections::VecDeque, sync::Arc};

use bexley_crypto::SharedCrypto;
use bexley_types::{
    AccountId, Amount, Asset, AssetId, AuctionRules, BatchHeader, BlockHeight, BookGeneration,
    ChainId, ChainParameters, DEFAULT_LEDGER_LEASE_US, Digest, Ed25519PublicKey, FeeRates, FeeTier,
    Fill, GenesisHeader, IdempotencyKey, IdempotencyRecord, LedgerTime, Market, MarketId,
    MarketLimits, MatcherSet, ProtocolConfig, RulesVersion, Sender, Tier, Timestamp, TradingKey,
    client_protocol::{
        AccountSelector, AccountSettingsView, AccountView, AssetView, EpochView, IdRange,
        LedgerSettingsView, LedgerView,
    },
    encode_value,
};

use crate::{
    AllowanceMultipliers, BatchError, Families, LockStatus, ReplayPosition, ReplayRecord,
    UnsupportedRules,
    account_store::{AccountStore, Write},
    amount_table::BalanceKind,
    chunked_log::Chunks,
    epochs::EpochRegistry,
    execution::PreexecutedBatches,
    extended_state::{ExtendedState, append_change},
    idempotency::{IdempotencyKeys, KeyUndoLog},
    listings::Listings,
    open_withdrawals::OpenWithdrawals,
    pauses::Pauses,
    regions::RegionRegistry,
    safeguards::Safeguards,
    subaccounts::Subaccounts,
    tracked_map::TrackedMap,
    write_set::SpareBuffers,
};

/// Cloning is copy-on-write.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) chain: Arc<ChainContext>,
    pub(crate) globals: Globals,
    pub(crate) accounts: AccountStore,
    pub(crate) idempotency_keys: IdempotencyKeys,
    /// One per speculative block, oldest first.
    pub(crate) undo_frames: VecDeque<UndoFrame>,
    pub(crate) preexecuted: PreexecutedBatches,
    pub(crate) spare_buffers: SpareBuffers,
}

/// What never changes.
pub(crate) struct ChainContext {
    pub genesis: Arc<GenesisHeader>,
    pub chain_id: ChainId,
    pub crypto: SharedCrypto,
}

/// All state outside the accounts and the idempotency keys. Each block copies it; the large parts are shared.
#[derive(Clone, Default)]
pub(crate) struct Globals {
    pub height: BlockHeight,
    pub timestamp: Timestamp,
    pub clock: LedgerTime,
    pub state_digest: Digest,
    pub account_count: u32,
    pub next_governance_nonce: u64,
    pub replay_record: ReplayRecord,
    pub listings: Listings,
    pub epoch_registry: Arc<EpochRegistry>,
    pub extended: ExtendedState,
    // The frozen formats lack the fields below, so only a rule of version 4 or later may set them.
    /// `None` is the default lease.
    pub ledger_lease_us: Option<u64>,
    pub open_withdrawals: OpenWithdrawals,
    /// Each asset's last `payout_sequence` from before `open_withdrawals`.
    pub last_unrecorded_payouts: TrackedMap<AssetId, u64>,
    pub encryption_keys: TrackedMap<AssetId, Ed25519PublicKey>,
    /// The `timeout_us` of each account's `SetCancelAfterClosure`.
    pub closure_cancels: TrackedMap<AccountId, u64>,
    pub regions: RegionRegistry,
    /// The key `None` has the default.
    pub auction_rules: TrackedMap<Option<MarketId>, AuctionRules>,
    pub subaccounts: Subaccounts,
    pub pauses: Pauses,
    pub safeguards: Safeguards,
}

impl Globals {
    /// Its lists have only `assets` and `markets`.
    pub fn create_view(
        &self,
        genesis: &GenesisHeader,
        assets: IdRange,
        markets: IdRange,
    ) -> LedgerView {
        let (registry, settings) = (&self.epoch_registry, &self.extended.settings);
        let assets = assets.clamp_to_length(self.listings.assets.len()).map(|index| {
            let (record, id) = (&self.listings.assets[index], AssetId(index as u16));
            AssetView {
                asset: Asset::clone(&record.asset),
                supply: record.supply,
                next_deposit_sequence: record.next_deposit_sequence,
                terms: self.extended.asset_terms.get(&id).copied(),
                is_frozen: settings.frozen_assets.contains(&id),
            }
        });
        let market_indexes = markets.clamp_to_length(self.listings.markets.len());
        LedgerView {
            height: self.height,
            timestamp: self.timestamp,
            ledger_clock: self.clock,
            state_digest: self.state_digest,
            account_count: self.account_count,
            assets: assets.collect(),
            markets: self.listings.markets[market_indexes.clone()].to_vec(),
            epochs: registry.epochs.clone(),
            scheduled_set: registry.scheduled_set.clone(),
            next_epoch: registry.get_next_epoch(),
            book_generation: registry.book_generation,
            next_batch_sequence: self.replay_record.get_position().next_batch_sequence,
            next_governance_nonce: self.next_governance_nonce,
            rules_version: self.extended.rules.version,
            scheduled_rules: self.extended.rules.scheduled,
            validator_epoch: self.extended.validators.get_epoch(),
            scheduled_validators: self.extended.validators.create_schedule_view(),
            governance: settings.get_governance(genesis).clone(),
            parameters: *settings.get_parameters(genesis),
            delisted_markets: (settings.delisted_markets.range(MarketId(markets.first)..).copied())
                .take_while(|market| markets.contains_id(market.0))
                .collect(),
            settlement_archives: settings.archives[Tier::Settlement as usize].clone(),
            order_log_archives: settings.archives[Tier::OrderLog as usize].clone(),
            market_limits: market_indexes
                .filter_map(|index| {
                    self.extended.get_market_limits(MarketId(index as u16)).copied()
                })
                .collect(),
            fee_tiers: self.extended.fee_tiers.list_tiers(),
        }
    }

    #[inline]
    pub fn get_protocol_config(&self) -> &'static ProtocolConfig {
        self.extended.rules.version.get_config()
    }

    /// Creates the state of each rule that is in force and that `previous` lacks.
    pub fn initialize_new_rules(&mut self, previous: &ProtocolConfig) {
        let config = self.get_protocol_config();
        if config.tracks_fill_sequences && !previous.tracks_fill_sequences {
            self.replay_record.initialize_fill_sequences();
        }
        if config.expires_readiness_reports && !previous.expires_readiness_reports {
            self.extended.validators.discard_undated_reports();
        }
        if config.records_open_withdrawals && !previous.records_open_withdrawals {
            for (asset, sequence) in self.extended.payouts.iter_last_sequences() {
                self.last_unrecorded_payouts.set(asset, Some(sequence));
            }
        }
    }

    /// Returns the factor of the account's limits on records.
    pub fn get_multiplier(&self, account: AccountId) -> u64 {
        let root = self.subaccounts.get_families().get_root(account);
        self.extended.allowances.get_multiplier(root).into()
    }

    /// Appends what `state_digest` covers of the fields that the frozen formats also have.
    pub fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let Self { height, timestamp, clock, account_count, next_governance_nonce, .. } = self;
        let (counters, report_round) = (
            (height, timestamp, clock, account_count, next_governance_nonce),
            &self.extended.validators.report_round,
        );
        bytes.extend(encode_value(&(parent.state_digest, counters, report_round)));
        self.replay_record.append_changes(&parent.replay_record, bytes);
        self.listings.assets.append_changes(&parent.listings.assets, bytes);
        append_change(&self.listings.markets, &parent.listings.markets, bytes);
        append_change(&self.epoch_registry, &parent.epoch_registry, bytes);
        bytes.push((self.extended != parent.extended).into());
        self.extended.append_changes(&parent.extended, bytes);
    }

    /// Moves the block's writes of the fields that the frozen formats lack to `bytes`. The pattern
    /// is exhaustive, so a new field cannot be left out: `append_changes` covers each ignored one.
    pub fn flush_writes(&mut self, parent: &Self, bytes: &mut Vec<u8>) {
        let records_safeguards = self.get_protocol_config().records_safeguards;
        let Self {
            height: _,
            timestamp: _,
            clock: _,
            state_digest: _,
            account_count: _,
            next_governance_nonce: _,
            replay_record: _,
            listings: _,
            epoch_registry: _,
            extended: _,
            ledger_lease_us,
            open_withdrawals,
            last_unrecorded_payouts,
            encryption_keys,
            closure_cancels,
            regions,
            auction_rules,
            subaccounts,
            pauses,
            safeguards,
        } = self;
        bytes.extend(encode_value(ledger_lease_us));
        open_withdrawals.flush_writes(bytes);
        last_unrecorded_payouts.flush_writes(bytes);
        encryption_keys.flush_writes(bytes);
        closure_cancels.flush_writes(bytes);
        auction_rules.flush_writes(bytes);
        subaccounts.flush_writes(bytes);
        append_change(pauses, &parent.pauses, bytes);
        if records_safeguards {
            safeguards.flush_writes(bytes);
        }
        if *regions != parent.regions {
            bytes.extend(encode_value(regions));
        }
    }

    /// Returns the name of a field that is set although only a block may set it. In a genesis ledger,
    /// it would override the header that the operators have checked. The pattern is exhaustive.
    pub fn find_post_genesis_field(&self, genesis: &GenesisHeader) -> Option<&'static str> {
        let Self {
            height,
            timestamp: _,
            clock: _,
            state_digest: _,
            account_count,
            next_governance_nonce,
            replay_record,
            listings,
            epoch_registry,
            extended,
            ledger_lease_us: _,
            open_withdrawals,
            last_unrecorded_payouts,
            encryption_keys,
            closure_cancels,
            regions,
            auction_rules,
            subaccounts,
            pauses,
            safeguards,
        } = self;
        let is_foreign_key = |(asset, key): (&AssetId, &Ed25519PublicKey)| {
            !listings.get_asset(*asset).is_ok_and(|listed| listed.asset.issuer_key == *key)
        };
        [
            ("open_withdrawals", open_withdrawals.get_count() != 0),
            ("last_unrecorded_payouts", !last_unrecorded_payouts.get_entries().is_empty()),
            (
                "encryption_keys other than the issuer keys",
                encryption_keys.get_entries().iter().any(is_foreign_key),
            ),
            ("auction_rules", !auction_rules.get_entries().is_empty()),
            ("closure_cancels", !closure_cancels.get_entries().is_empty()),
            ("safeguards", !safeguards.is_empty()),
            ("subaccounts", subaccounts.get_count() != 0),
            ("guardian", *pauses != Pauses::default()),
            (
                "regions other than its members'",
                !regions.is_genesis_state(&genesis.validators, &genesis.matchers.members),
            ),
            ("height", height.0 != 0),
            ("next_governance_nonce", *next_governance_nonce != 0),
            ("replay_record", *replay_record != ReplayRecord::default()),
            ("epoch_registry", **epoch_registry != EpochRegistry::default()),
        ]
        .into_iter()
        .find_map(|(name, is_set)| is_set.then_some(name))
        .or_else(|| extended.find_post_genesis_field(listings.markets.len(), *account_count))
    }

    pub fn check_next_rules(&self) -> Result<(), UnsupportedRules> {
        self.extended.rules.advance_to_height(self.height.next()).map(drop)
    }

    pub fn check_batch_header(
        &self,
        chain_id: &ChainId,
        header: &BatchHeader,
        digest: &Digest,
    ) -> Result<&MatcherSet, BatchError> {
        if header.chain_id != *chain_id {
            return Err(BatchError::WrongChain { chain_id: header.chain_id });
        }
        self.replay_record.check_batch(header)?;
        self.epoch_registry.check_batch(header, digest)
    }
}

#[derive(Clone)]
pub(crate) struct UndoFrame {
    pub parent_globals: Globals,
    pub undo_log: Chunks<Write>,
    pub key_undo_log: KeyUndoLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyRole {
    Owner,
    /// May trade, but not transfer, withdraw or unlock funds.
    Trading,
}

/// Queries of the finalized state, even while there are speculative blocks.
impl Ledger {
    pub(crate) fn get_finalized_globals(&self) -> &Globals {
        self.undo_frames.front().map_or(&self.globals, |frame| &frame.parent_globals)
    }

    pub fn get_height(&self) -> BlockHeight {
        self.get_finalized_globals().height
    }

    pub fn get_view(&self) -> LedgerView {
        self.get_finalized_globals().create_view(&self.chain.genesis, IdRange::ALL, IdRange::ALL)
    }

    pub fn get_settings_view(&self) -> LedgerSettingsView {
        self.get_settings_page(IdRange::ALL)
    }

    pub fn get_settings_page(&self, assets: IdRange) -> LedgerSettingsView {
        let globals = self.get_finalized_globals();
        let lease_us = globals.ledger_lease_us.unwrap_or(DEFAULT_LEDGER_LEASE_US);
        let assets =
            assets.clamp_to_length(globals.listings.assets.len()).map(|it| AssetId(it as u16));
        LedgerSettingsView {
            height: globals.height,
            ledger_lease_us: globals.get_protocol_config().has_ledger_lease.then_some(lease_us),
            encryption_keys: assets.map(|id| globals.encryption_keys.get(&id).copied()).collect(),
        }
    }

    /// Returns `None` if the account does not exist.
    pub fn get_account_settings(&self, account: AccountId) -> Option<AccountSettingsView> {
        let globals = self.get_finalized_globals();
        if account.0 >= globals.account_count {
            return None;
        }
        let undo_writes = self.undo_frames.iter().flat_map(|frame| &frame.undo_log).flatten().rev();
        Some(AccountSettingsView {
            cancel_after_closure_us: globals.closure_cancels.get(&account).copied(),
            has_automatic_lock: self.accounts.compute_lock(account, undo_writes)?.1,
            parent: globals.subaccounts.get_families().get_parent(account),
            subaccounts: globals.subaccounts.list_family(account),
        })
    }

    /// `None` shows that no command with the key and a `retain_until` of at least
    /// `get_finalized_timestamp` has executed.
    pub fn get_idempotency_record(
        &self,
        sender: Sender,
        idempotency_key: IdempotencyKey,
    ) -> Option<IdempotencyRecord> {
        let (id, clock) = ((sender, idempotency_key), self.get_finalized_globals().clock);
        let undo_logs = self.undo_frames.iter().map(|frame| &frame.key_undo_log);
        Some(self.idempotency_keys.find_earlier_record(id, clock, undo_logs)?.to_record())
    }

    pub fn get_finalized_timestamp(&self) -> Timestamp {
        self.get_finalized_globals().timestamp
    }

    /// Fails if this build lacks the rules of the next block, which it may be unable to decode.
    pub fn check_next_rules(&self) -> Result<(), UnsupportedRules> {
        self.get_finalized_globals().check_next_rules()
    }

    /// Takes time linear in the writes of the speculative blocks.
    pub fn get_account_view(&self, selector: AccountSelector) -> Option<AccountView> {
        self.get_account_page(selector, IdRange::ALL)
    }

    /// Like `get_account_view`, with only the balances of `assets`.
    pub fn get_account_page(
        &self,
        selector: AccountSelector,
        assets: IdRange,
    ) -> Option<AccountView> {
        let owner_key = match selector {
            AccountSelector::Id(account) => return self.create_account_view(account, assets),
            AccountSelector::OwnerKey(owner_key) => owner_key,
        };
        // A speculative block may have moved the key.
        let undo_writes = self.undo_frames.iter().flat_map(|frame| &frame.undo_log).flatten();
        let earlier_accounts = undo_writes.filter_map(|write| match write {
            Write::Credentials { account, credentials } if credentials.owner_key == owner_key => {
                Some(*account)
            }
            _ => None,
        });
        (self.accounts.find_account(&owner_key).into_iter().chain(earlier_accounts))
            .filter(|account| self.get_families().get_parent(*account).is_none())
            .filter_map(|account| self.create_account_view(account, assets))
            .find(|view| view.owner_key == owner_key)
    }

    fn create_account_view(&self, account: AccountId, assets: IdRange) -> Option<AccountView> {
        let globals = self.get_finalized_globals();
        if account.0 >= globals.account_count {
            return None;
        }
        let undo_writes = self.undo_frames.iter().flat_map(|frame| &frame.undo_log).flatten();
        let undo_writes = undo_writes.chain(self.preexecuted.iter_undo_writes()).rev();
        Some(
            self.accounts
                .compute_record(account, assets, undo_writes)?
                .into_view(account, globals.clock),
        )
    }

    /// Indexed by epoch.
    pub fn get_epochs(&self) -> &[EpochView] {
        &self.get_finalized_globals().epoch_registry.epochs
    }

    pub fn get_scheduled_set(&self) -> Option<&MatcherSet> {
        self.get_finalized_globals().epoch_registry.scheduled_set.as_ref()
    }

    pub fn get_finalized_replay_position(&self) -> ReplayPosition {
        self.get_finalized_globals().replay_record.get_position()
    }

    /// Like `get_next_receipt_sequence`, without the speculative blocks.
    pub fn get_finalized_receipt_sequence(&self, market: MarketId) -> u64 {
        self.get_finalized_globals().replay_record.get_next_sequence(market).unwrap_or(0)
    }
}

/// Queries of the newest state, speculative blocks included.
impl Ledger {
    pub fn get_genesis(&self) -> &Arc<GenesisHeader> {
        &self.chain.genesis
    }

    pub fn get_chain_id(&self) -> &ChainId {
        &self.chain.chain_id
    }

    #[inline]
    pub fn get_parameters(&self) -> &ChainParameters {
        self.globals.extended.settings.get_parameters(&self.chain.genesis)
    }

    /// Returns the rules under which the newest block executed.
    #[inline]
    pub fn get_rules_version(&self) -> RulesVersion {
        self.globals.extended.rules.version
    }

    #[inline]
    pub fn get_protocol_config(&self) -> &'static ProtocolConfig {
        self.globals.get_protocol_config()
    }

    #[inline]
    pub fn has_auction_rules(&self) -> bool {
        !self.globals.auction_rules.get_entries().is_empty()
    }

    pub fn has_paused_market(&self) -> bool {
        self.globals.pauses.has_paused_market()
    }

    /// Returns `None` if the market has no auctions.
    pub fn get_auction_rules(&self, market: MarketId) -> Option<AuctionRules> {
        let rules = &self.globals.auction_rules;
        rules.get(&Some(market)).or(rules.get(&None)).copied().filter(|it| it.duration_us > 0)
    }

    /// Returns how old the ledger on which an order executes may be, under rules that have a lease.
    #[inline]
    pub fn get_ledger_lease_us(&self) -> u64 {
        self.globals.ledger_lease_us.unwrap_or(DEFAULT_LEDGER_LEASE_US)
    }

    /// Yields each account that has a `SetCancelAfterClosure`, ascending, with its `timeout_us`.
    pub fn iter_closure_cancels(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.globals.closure_cancels.get_entries().iter().map(|(account, us)| (*account, *us))
    }

    /// Yields each stored key with the ledger time of its expiry. A key's last item is its current one.
    pub fn iter_idempotency_deadlines(
        &self,
    ) -> impl Iterator<Item = ((Sender, IdempotencyKey), LedgerTime)> {
        self.idempotency_keys.iter_deadlines()
    }

    pub fn get_cancel_after_closure_us(&self, account: AccountId) -> Option<u64> {
        self.globals.closure_cancels.get(&account).copied()
    }

    /// Returns `None` under rules version 1, which has no allowances.
    pub fn get_allowances(&self) -> Option<&Arc<AllowanceMultipliers>> {
        self.get_protocol_config().has_allowances.then_some(&self.globals.extended.allowances)
    }

    /// Returns `None` under rules version 1.
    pub fn get_market_limits(&self, market: MarketId) -> Option<&MarketLimits> {
        self.globals.extended.get_market_limits(market)
    }

    #[inline]
    pub fn has_only_default_limits(&self) -> bool {
        self.globals.extended.market_limits.is_empty()
    }

    /// Returns the last reference price that governance stated, in ticks.
    pub fn get_stated_price(&self, market: MarketId) -> Option<u64> {
        self.globals.extended.settings.reference_prices.get(&market).copied()
    }

    #[inline]
    pub fn get_families(&self) -> &Families {
        self.globals.subaccounts.get_families()
    }

    /// It is empty for a sub-account.
    pub fn iter_subaccounts(&self, parent: AccountId) -> impl Iterator<Item = AccountId> {
        self.globals.subaccounts.iter_children(parent).map(|(account, _)| account)
    }

    /// A sub-account has its parent's.
    pub fn find_fee_tier(&self, account: AccountId) -> Option<FeeTier> {
        self.globals.extended.fee_tiers.find_account_tier(self.get_families().get_root(account))
    }

    /// The result is within `max_fee_rate_ppm` if `market_rates` are, whatever the tiers hold.
    #[inline]
    pub fn select_fill_rates(&self, market_rates: FeeRates, fill: &Fill) -> FeeRates {
        if self.globals.extended.fee_tiers.has_members() {
            return self.select_tiered_rates(market_rates, fill);
        }
        market_rates
    }

    #[inline(never)]
    fn select_tiered_rates(&self, market_rates: FeeRates, fill: &Fill) -> FeeRates {
        let get_rates = |account| market_rates.apply_tier(self.find_fee_tier(account));
        FeeRates::for_fill(get_rates(fill.maker_account), get_rates(fill.taker_account))
    }

    pub fn find_trading_key(
        &self,
        account: AccountId,
        public_key: &Ed25519PublicKey,
    ) -> Option<&TradingKey> {
        let keys = self.accounts.get_keys().get_trading_keys(account).as_slice();
        keys.iter().find(|key| key.public_key == *public_key)
    }

    /// `asset` is listed.
    pub fn get_asset_decimals(&self, asset: AssetId) -> u8 {
        self.globals.listings.assets[usize::from(asset.0)].asset.decimals
    }

    #[inline]
    pub fn get_clock(&self) -> LedgerTime {
        self.globals.clock
    }

    #[inline]
    pub fn get_timestamp(&self) -> Timestamp {
        self.globals.timestamp
    }

    pub fn get_book_generation(&self) -> BookGeneration {
        self.globals.epoch_registry.book_generation
    }

    #[inline]
    pub fn get_markets(&self) -> &[Market] {
        &self.globals.listings.markets
    }

    #[inline]
    pub fn get_account_count(&self) -> u32 {
        self.accounts.get_count()
    }

    pub fn get_replay_position(&self) -> ReplayPosition {
        self.globals.replay_record.get_position()
    }

    /// Also serves `MarketId::UNLOCK`. Returns 0 for a market that is not listed.
    pub fn get_next_receipt_sequence(&self, market: MarketId) -> u64 {
        self.globals.replay_record.get_next_sequence(market).unwrap_or(0)
    }

    #[inline]
    pub fn get_lock(&self, account: AccountId) -> Option<LockStatus> {
        Some(self.accounts.get_lock(account)?.apply_expiry(self.globals.clock))
    }

    /// Like `get_lock`, but an automatic lock has the deadline `LedgerTime::MAX`, which no renewal
    /// changes. It holds until the owner's next transaction, or a change of `get_lock_period`.
    #[inline]
    pub fn get_trading_lock(&self, account: AccountId) -> Option<LockStatus> {
        let lock = self.get_lock(account)?;
        let is_automatic = self.accounts.has_automatic_lock(account);
        Some(if is_automatic { LockStatus { deadline: LedgerTime::MAX, ..lock } } else { lock })
    }

    /// Returns `None` unless a period of automatic locks is open.
    pub fn get_automatic_lock_deadline(&self) -> Option<LedgerTime> {
        self.accounts.get_lock_periods().get_open_deadline()
    }

    /// Identifies the open period of the automatic locks, among this ledger's own states.
    pub fn get_lock_period(&self) -> Option<u32> {
        self.accounts.get_lock_periods().get_open_period()
    }

    /// Returns 0 if the lock has expired or the account does not exist. No batch is pre-executed.
    #[inline]
    pub fn get_locked(&self, account: AccountId, asset: AssetId) -> Amount {
        assert!(self.preexecuted.is_empty(), "a batch is pre-executed");
        match self.accounts.get_lock(account) {
            Some(lock) if !lock.is_expired(self.globals.clock) => {
                self.accounts.get_balance(BalanceKind::Locked, account, asset)
            }
            _ => Amount::ZERO,
        }
    }

    /// A trading key is valid up to and including its `expires_at`.
    #[inline]
    pub fn authorize_key(
        &self,
        account: AccountId,
        public_key: &Ed25519PublicKey,
        log_time: Timestamp,
    ) -> Option<KeyRole> {
        self.accounts.get_keys().authorize_key(account, public_key, log_time)
    }

    /// Copies the table that fills write, for a clone that executes blocks beside its original.
    pub fn unshare_locks(&mut self) {
        self.accounts.unshare_rows();
    }

    /// Starts loading what `get_lock` reads. It accepts any ID and never stalls.
    #[inline]
    pub fn prefetch_lock(&self, account: AccountId) {
        self.accounts.prefetch_row(account);
    }

    /// Goes between the other two stages. It has an effect only while a clone shares the accounts.
    #[inline]
    pub fn prefetch_overlay_lock(&self, account: AccountId) {
        self.accounts.prefetch_overlay_row(account);
    }

    /// Starts loading what `get_locked` reads for the assets of `market`. Call it some time after
    /// `prefetch_lock`.
    #[inline]
    pub fn prefetch_locked_amounts(&self, account: AccountId, market: MarketId) {
        if let Some(market) = self.get_markets().get(usize::from(market.0)) {
            self.accounts.prefetch_locked_amounts(account, [market.base_asset, market.quote_asset]);
        }
    }

    /// Returns the set that must certify `header`, whose digest is `digest`. It checks no
    /// signature, and accepts a `batch_sequence` that is ahead of the next.
    pub fn check_batch_header(
        &self,
        header: &BatchHeader,
        digest: &Digest,
    ) -> Result<&MatcherSet, BatchError> {
        self.globals.check_batch_header(&self.chain.chain_id, header, digest)
    }
}
