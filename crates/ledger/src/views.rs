//! Copies of parts of a ledger, which another thread reads while the ledger executes a block.

use std::{collections::BTreeMap, sync::Arc};

use bexley_types::{
    AccountId, ArchiveNode, BatchHeader, Block, BlockHeight, Digest, Ed25519PublicKey, Epoch,
    EpochRegions, LedgerTime, MatcherSet, MemberRegions, OwnerOperation, RegionName, RulesVersion,
    Timestamp,
    client_protocol::{EpochView, IdRange, LedgerView, MarketControlsView, RegionsView},
};

use crate::{
    BatchError, KeyRole, Ledger, ReplayPosition, UnsupportedRules, ValidatorRegistry,
    account_record::Credentials,
    key_table::KeyTable,
    ledger::{ChainContext, Globals},
};

const MAX_RECENT_CHANGE_COUNT: usize = 4_096;

/// A ledger's state outside its accounts, after one block. It shares the large parts.
#[derive(Clone)]
pub struct LedgerHead {
    chain: Arc<ChainContext>,
    globals: Globals,
    idempotency_key_count: u64,
}

impl LedgerHead {
    pub fn get_view(&self) -> LedgerView {
        self.get_page_view(IdRange::ALL, IdRange::ALL)
    }

    /// Returns the `view` of a `LedgerPage`.
    pub fn get_page_view(&self, assets: IdRange, markets: IdRange) -> LedgerView {
        self.globals.create_view(&self.chain.genesis, assets, markets)
    }

    /// Returns the numbers of assets and of markets.
    pub fn count_listings(&self) -> (u16, u16) {
        let listings = &self.globals.listings;
        (listings.assets.len() as u16, listings.markets.len() as u16)
    }

    /// Indexed by epoch.
    pub fn get_epochs(&self) -> &[EpochView] {
        &self.globals.epoch_registry.epochs
    }

    pub fn get_scheduled_set(&self) -> Option<&MatcherSet> {
        self.globals.epoch_registry.scheduled_set.as_ref()
    }

    /// Returns the batches that a sealed `epoch` may still settle, and the end of its drain period.
    pub fn get_epoch_restrictions(
        &self,
        epoch: Epoch,
    ) -> (Option<Vec<Digest>>, Option<LedgerTime>) {
        self.globals.epoch_registry.get_restrictions(epoch)
    }

    pub fn get_validators(&self) -> &ValidatorRegistry {
        &self.globals.extended.validators
    }

    /// Returns `None` unless `epoch` is the current validator epoch or the scheduled one.
    pub fn get_epoch_regions(&self, epoch: Epoch) -> Option<&Arc<EpochRegions>> {
        let (validators, regions) = (self.get_validators(), &self.globals.regions);
        let is_scheduled = validators.get_schedule().is_some_and(|it| it.set.epoch == epoch);
        (epoch == validators.get_epoch())
            .then(|| regions.get_active())
            .or(is_scheduled.then(|| regions.get_scheduled()))
    }

    pub fn get_current_regions(&self) -> &EpochRegions {
        self.globals.regions.get_active()
    }

    pub fn get_regions_view(&self) -> RegionsView {
        RegionsView {
            height: self.globals.height,
            validators: self.get_current_regions().validators.clone(),
            matchers: self.get_matcher_regions().clone(),
        }
    }

    pub fn get_market_controls(&self, markets: IdRange) -> MarketControlsView {
        self.globals.pauses.create_view(self.globals.height, markets)
    }

    /// Covers the members of the last matcher epoch and of the scheduled set.
    pub fn get_matcher_regions(&self) -> &MemberRegions {
        self.globals.regions.get_matchers()
    }

    /// Returns the region with the most members of the last matcher epoch.
    pub fn find_matcher_region(&self) -> Option<&RegionName> {
        self.globals.regions.find_matcher_region(&self.globals.epoch_registry)
    }

    /// Indexed by `Tier`. A list is empty until governance sets it.
    pub fn get_archives(&self) -> &[Vec<ArchiveNode>; 2] {
        &self.globals.extended.settings.archives
    }

    pub fn get_replay_position(&self) -> ReplayPosition {
        self.globals.replay_record.get_position()
    }

    /// It includes speculative blocks.
    pub fn get_idempotency_key_count(&self) -> u64 {
        self.idempotency_key_count
    }

    /// Counts only those since rules version 4.
    pub fn get_open_withdrawal_count(&self) -> usize {
        self.globals.open_withdrawals.get_count()
    }

    /// See [`Ledger::get_rules_version`].
    pub fn get_rules_version(&self) -> RulesVersion {
        self.globals.extended.rules.version
    }

    /// See [`Ledger::check_next_rules`].
    pub fn check_next_rules(&self) -> Result<(), UnsupportedRules> {
        self.globals.check_next_rules()
    }

    /// See [`Ledger::check_batch_header`].
    pub fn check_batch_header(
        &self,
        header: &BatchHeader,
        digest: &Digest,
    ) -> Result<&MatcherSet, BatchError> {
        self.globals.check_batch_header(&self.chain.chain_id, header, digest)
    }
}

/// The keys of every account. It shares each page with the ledger until a key in it changes.
#[derive(Default)]
pub struct KeyDirectory {
    table: KeyTable,
    /// The height of each account's last change after `base_height`.
    change_heights: BTreeMap<AccountId, BlockHeight>,
    base_height: BlockHeight,
}

/// The entries of a [`KeyDirectory`] that one block may have changed. New accounts ascend.
pub struct KeyChanges {
    height: BlockHeight,
    entries: Vec<(AccountId, Credentials)>,
}

impl KeyDirectory {
    /// See [`Ledger::authorize_key`].
    #[inline]
    pub fn authorize_key(
        &self,
        account: AccountId,
        public_key: &Ed25519PublicKey,
        log_time: Timestamp,
    ) -> Option<KeyRole> {
        self.table.authorize_key(account, public_key, log_time)
    }

    /// `true` implies that `account` already had its current keys after block `height`.
    pub fn is_unchanged_since(&self, account: AccountId, height: BlockHeight) -> bool {
        *self.change_heights.get(&account).unwrap_or(&self.base_height) <= height
    }

    /// Starts loading what `authorize_key` reads. It accepts any ID and never stalls.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.table.prefetch_account(account);
    }

    /// `changes` are those of the block after this directory's.
    pub fn apply_changes(&mut self, changes: KeyChanges) {
        for (account, credentials) in changes.entries {
            if self.table.set_keys(account, &credentials.owner_key, &credentials.trading_keys) {
                self.change_heights.insert(account, changes.height);
            }
        }
        if self.change_heights.len() > MAX_RECENT_CHANGE_COUNT {
            (self.change_heights, self.base_height) = (BTreeMap::new(), changes.height);
        }
    }
}

impl Ledger {
    /// Returns the head after the newest block, which may be speculative.
    pub fn create_head(&self) -> LedgerHead {
        self.create_head_with(&self.globals)
    }

    pub fn create_finalized_head(&self) -> LedgerHead {
        self.create_head_with(self.get_finalized_globals())
    }

    fn create_head_with(&self, globals: &Globals) -> LedgerHead {
        let idempotency_key_count = self.idempotency_keys.get_count();
        LedgerHead { chain: self.chain.clone(), globals: globals.clone(), idempotency_key_count }
    }

    pub fn create_key_directory(&self) -> KeyDirectory {
        KeyDirectory {
            table: self.accounts.get_keys().clone(),
            change_heights: BTreeMap::new(),
            base_height: self.get_height(),
        }
    }

    /// Yields the owner key and the trading keys of `account`, which exists.
    pub fn iter_account_keys(&self, account: AccountId) -> impl Iterator<Item = Ed25519PublicKey> {
        let table = self.accounts.get_keys();
        let trading_keys = table.get_trading_keys(account).as_slice().iter();
        table.get_owner_key(account).into_iter().chain(trading_keys.map(|key| key.public_key))
    }

    /// Returns the accounts whose keys the `operation` of `account` can change.
    pub fn list_rekeyed_accounts(
        &self,
        account: AccountId,
        operation: &OwnerOperation,
    ) -> Vec<AccountId> {
        let mut accounts = vec![account];
        if let OwnerOperation::SetOwnerKey { .. } = operation {
            accounts.extend(self.iter_subaccounts(account));
        }
        accounts
    }

    /// `block` is the newest block, before which the ledger had `parent_account_count` accounts.
    pub fn collect_key_changes(&self, block: &Block, parent_account_count: u32) -> KeyChanges {
        let opened = (parent_account_count..self.get_account_count()).map(AccountId);
        // Every change of an account's keys consumes its nonce, or its parent's.
        let commanded = (block.get_transactions().iter().map(|executed| &executed.transaction))
            .filter(|transaction| transaction.get_sender_sequence().is_some())
            .filter_map(|transaction| transaction.get_owner_operation())
            .flat_map(|(account, operation)| self.list_rekeyed_accounts(account, operation));
        let find_entry = |account| Some((account, self.accounts.get_credentials(account)?));
        let entries = opened.chain(commanded).filter_map(find_entry).collect();
        KeyChanges { height: block.get_header().height, entries }
    }
}
