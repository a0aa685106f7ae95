//! The ledger as a sequence of chunks: one of globals, one per `ACCOUNTS_PER_CHUNK` accounts,
//! and then, except at genesis, the epoch registry and the extended state in one or more.
//!
//! The encoding is canonical: it depends on the state, not on the layout in memory. Each chunk
//! opens with a tag. A block header opens with an epoch, which never reaches a tag's value.

use std::{collections::VecDeque, sync::Arc};

use bexley_crypto::{SharedCrypto, has_small_order};
use bexley_types::{
    AccountId, BlockHeight, ChainId, DecodeError, GenesisHeader, LedgerTime, RulesVersion,
    client_protocol::AccountView, decode_value, encode_value, prefetch_address,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Ledger, MAX_ASSET_COUNT, ReplayRecord, SnapshotError, UnsupportedRules,
    account_record::{AccountRecord, BorrowedRecord},
    account_store::AccountStore,
    account_table::AssetAmount,
    epochs::EpochRegistry,
    extended_state::ExtendedState,
    ledger::{ChainContext, Globals},
    listings::{AssetRecord, Listings},
};

/// About 30 KiB at three assets per account, small enough for a balance proof.
pub const ACCOUNTS_PER_CHUNK: u32 = 256;
const EPOCH_BYTES_PER_CHUNK: usize = 1 << 20;
const EMPTY_RECORD_BYTES: u64 = 61;
const CHUNK_TAG: &[u8] = b"ledger/1";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Chunk {
    /// The globals that the genesis header, which hashes this chunk, does not determine.
    Genesis {
        listings: Listings,
        account_count: u32,
    },
    Globals {
        chain_id: ChainId,
        globals: Box<Globals>,
    },
    Accounts {
        first_account: AccountId,
        records: Vec<AccountRecord>,
    },
    Epochs {
        bytes: Vec<u8>,
        is_last: bool,
    },
    /// Replaces `Genesis` on a chain that starts above rules version 1.
    ExtendedGenesis {
        listings: Listings,
        account_count: u32,
        extended_bytes: Vec<u8>,
    },
}

impl Chunk {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = CHUNK_TAG.to_vec();
        self.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        bytes
    }
}

/// Equals the encoding of a `Chunk::Accounts` with `records`.
fn encode_accounts(first_account: AccountId, records: &[BorrowedRecord<'_>]) -> Vec<u8> {
    let mut bytes = Chunk::Accounts { first_account, records: Vec::new() }.encode();
    bytes.truncate(bytes.len() - size_of::<u32>());
    bytes.extend_from_slice(&(records.len() as u32).to_le_bytes());
    let amount_count: usize = records.iter().map(|it| it.available.len() + it.locked.len()).sum();
    bytes.reserve_exact(compute_record_bytes(records.len() as u64, amount_count as u64) as usize);
    records.iter().for_each(|record| record.append_encoding(&mut bytes));
    bytes
}

/// Excludes trading keys.
fn compute_record_bytes(record_count: u64, amount_count: u64) -> u64 {
    record_count * EMPTY_RECORD_BYTES + amount_count * size_of::<AssetAmount>() as u64
}

impl Ledger {
    /// Returns about the total length of `into_chunks`, without trading keys and globals.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        compute_record_bytes(self.accounts.get_count().into(), self.accounts.get_amount_count())
    }

    /// Encodes the finalized state, and releases the accounts as it goes. All the work, including
    /// that of reverting speculative blocks, is done by the returned iterator.
    pub fn into_chunks(mut self) -> impl Iterator<Item = Vec<u8>> + Send {
        let create_chunks = move || {
            self.revert_speculative_blocks();
            self.encode_chunks()
        };
        std::iter::once_with(create_chunks).flatten()
    }

    /// Returns the chunk of `into_chunks` that holds `account`. The ledger has no speculative block.
    pub fn encode_account_chunk(&self, account: AccountId) -> Option<Vec<u8>> {
        let first_account = AccountId(account.0 - account.0 % ACCOUNTS_PER_CHUNK);
        (account.0 < self.globals.account_count)
            .then(|| encode_account_chunk(&self.accounts, first_account))
    }

    /// Frees the accounts of a ledger that a snapshot will replace. Afterwards no account exists,
    /// and no block may be executed, reverted or finalized.
    pub fn discard_accounts(&mut self) {
        (self.accounts, self.preexecuted) = (AccountStore::new(), Default::default());
    }

    fn encode_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let first_accounts = (0..self.globals.account_count).step_by(ACCOUNTS_PER_CHUNK as usize);
        let mut accounts = self.accounts;
        let account_chunks = first_accounts.map(AccountId).map(move |first_account| {
            accounts.release_encoded_accounts(first_account);
            encode_account_chunk(&accounts, first_account)
        });
        let epoch_chunks = std::iter::once(self.globals.clone()).flat_map(split_large_globals);
        let globals =
            Chunk::Globals { chain_id: self.chain.chain_id, globals: self.globals.into() };
        (std::iter::once(globals).map(|chunk| chunk.encode()))
            .chain(account_chunks)
            .chain(epoch_chunks.map(|chunk| chunk.encode()))
    }
}

fn encode_account_chunk(accounts: &AccountStore, first_account: AccountId) -> Vec<u8> {
    let ids = (first_account.0..).take(ACCOUNTS_PER_CHUNK as usize).map(AccountId);
    let mut records = Vec::with_capacity(ACCOUNTS_PER_CHUNK as usize);
    records.extend(ids.map_while(|account| accounts.get_record(account)));
    records.iter().for_each(|record| prefetch_address(record.locked.as_ptr()));
    encode_accounts(first_account, &records)
}

fn split_large_globals(globals: Globals) -> Vec<Chunk> {
    let mut bytes = encode_value(&globals.epoch_registry);
    if !globals.extended.is_default() {
        bytes.extend(encode_value(&globals.extended));
    }
    globals.append_version_3_state(&mut bytes);
    let chunk_count = bytes.len().div_ceil(EPOCH_BYTES_PER_CHUNK);
    (bytes.chunks(EPOCH_BYTES_PER_CHUNK).zip(1..))
        .map(|(part, count)| Chunk::Epochs { bytes: part.to_vec(), is_last: count == chunk_count })
        .collect()
}

fn decode_large_globals(mut bytes: &[u8], globals: &mut Globals) -> Result<(), SnapshotError> {
    globals.epoch_registry =
        BorshDeserialize::deserialize(&mut bytes).map_err(DecodeError::new::<EpochRegistry>)?;
    if !bytes.is_empty() {
        globals.extended = decode_extended_state(&mut bytes, globals.height)?;
    }
    globals.read_version_3_state(&mut bytes).map_err(DecodeError::new::<Globals>)?;
    Ok(decode_value(bytes)?)
}

/// Newer rules may change everything after the version, so it is checked first.
fn decode_extended_state(
    bytes: &mut &[u8],
    height: BlockHeight,
) -> Result<ExtendedState, SnapshotError> {
    let version: RulesVersion = decode_value(bytes.get(..2).unwrap_or(bytes))?;
    if !version.is_supported() {
        return Err(UnsupportedRules { version, height }.into());
    }
    Ok(ExtendedState::deserialize(bytes).map_err(DecodeError::new::<ExtendedState>)?)
}

/// Returns the index, among the ledger's own chunks, of the one that holds `account`.
pub fn get_account_chunk_index(account: AccountId) -> u32 {
    1 + account.0 / ACCOUNTS_PER_CHUNK
}

/// Returns `None` unless `chunk` is an account chunk that holds `account`.
pub fn decode_account_from_chunk(
    chunk: &[u8],
    account: AccountId,
    ledger_clock: LedgerTime,
) -> Option<AccountView> {
    let Chunk::Accounts { first_account, records } =
        decode_value(chunk.strip_prefix(CHUNK_TAG)?).ok()?
    else {
        return None;
    };
    let record = records.into_iter().nth(account.0.checked_sub(first_account.0)? as usize)?;
    record.is_well_formed(MAX_ASSET_COUNT).then(|| record.into_view(account, ledger_clock))
}

/// Rebuilds a ledger from genesis chunks or snapshot chunks. It checks the state's invariants; the
/// caller authenticates the chunks against a Merkle root.
pub struct LedgerRestorer {
    chain: Arc<ChainContext>,
    globals: Option<Globals>,
    accounts: AccountStore,
    /// `Some` until the registry is complete.
    epoch_bytes: Option<Vec<u8>>,
    chunk_count: u32,
}

fn require_state(is_valid: bool, reason: impl FnOnce() -> String) -> Result<(), SnapshotError> {
    if is_valid { Ok(()) } else { Err(SnapshotError::InvalidState { reason: reason() }) }
}

impl LedgerRestorer {
    pub fn new(genesis: Arc<GenesisHeader>, crypto: SharedCrypto) -> Self {
        let chain =
            Arc::new(ChainContext { chain_id: genesis.compute_chain_id(), genesis, crypto });
        Self {
            chain,
            globals: None,
            accounts: AccountStore::new(),
            epoch_bytes: None,
            chunk_count: 0,
        }
    }

    /// Returns whether every chunk of the ledger has been added.
    pub fn is_complete(&self) -> bool {
        self.has_all_accounts() && self.epoch_bytes.is_none()
    }

    fn has_all_accounts(&self) -> bool {
        (self.globals.as_ref())
            .is_some_and(|globals| globals.account_count == self.accounts.get_count())
    }

    pub fn add_chunk(&mut self, bytes: &[u8]) -> Result<(), SnapshotError> {
        let unexpected_chunk = SnapshotError::UnexpectedChunk { index: self.chunk_count };
        let chunk = decode_value(bytes.strip_prefix(CHUNK_TAG).ok_or(unexpected_chunk.clone())?)?;
        let account_count = self.accounts.get_count();
        match (chunk, &self.globals) {
            (Chunk::Genesis { listings, account_count }, None) => {
                self.set_globals(create_genesis_globals(
                    &self.chain.genesis,
                    listings,
                    account_count,
                ))?;
            }
            (Chunk::ExtendedGenesis { listings, account_count, extended_bytes }, None) => {
                let mut globals =
                    create_genesis_globals(&self.chain.genesis, listings, account_count);
                let mut bytes = extended_bytes.as_slice();
                globals.extended = decode_extended_state(&mut bytes, BlockHeight(0))?;
                decode_value::<()>(bytes)?;
                let market_count = globals.listings.markets.len();
                if let Some(field) =
                    globals.extended.find_post_genesis_field(market_count, account_count)
                {
                    let reason = format!("a genesis ledger must not set {field}");
                    return Err(SnapshotError::InvalidState { reason });
                }
                globals.initialize_new_rules(RulesVersion::V1.get_config());
                self.set_globals(globals)?;
            }
            (Chunk::Globals { chain_id, globals }, None) => {
                require_state(chain_id == self.chain.chain_id, || {
                    format!("chain_id {chain_id} is of another chain")
                })?;
                self.set_globals(*globals)?;
                self.epoch_bytes = Some(Vec::new());
            }
            (Chunk::Accounts { first_account, records }, Some(globals))
                if first_account.0 == account_count
                    && !records.is_empty()
                    && records.len()
                        == ACCOUNTS_PER_CHUNK.min(globals.account_count - account_count)
                            as usize =>
            {
                self.add_accounts(records, globals.listings.assets.len())?;
            }
            (Chunk::Epochs { bytes, is_last }, _) if self.has_all_accounts() => {
                self.epoch_bytes.as_mut().ok_or(unexpected_chunk)?.extend(bytes);
                if let Some((bytes, globals)) =
                    self.epoch_bytes.take_if(|_| is_last).zip(self.globals.as_mut())
                {
                    decode_large_globals(&bytes, globals)?;
                }
            }
            _ => return Err(unexpected_chunk),
        }
        self.chunk_count += 1;
        Ok(())
    }

    fn set_globals(&mut self, globals: Globals) -> Result<(), SnapshotError> {
        let parameters = &self.chain.genesis.parameters;
        // A snapshot states its rules version only in its last chunk, so `finish` repeats this.
        (globals.listings.check_rules(parameters.max_fee_rate_ppm, RulesVersion::NEWEST))
            .map_err(|failure| SnapshotError::InvalidState { reason: failure.error.to_string() })?;
        for AssetRecord { asset, .. } in globals.listings.assets.iter() {
            require_state(!has_small_order(&asset.issuer_key), || {
                format!("the issuer_key of {} has small order", asset.symbol)
            })?;
        }
        require_state(parameters.fee_account.0 < globals.account_count, || {
            format!("fee_account {} does not exist", parameters.fee_account)
        })?;
        let market_count = globals.listings.markets.len();
        require_state(globals.replay_record.get_market_count() == Some(market_count), || {
            format!("the replay record does not cover {market_count} markets")
        })?;
        self.globals = Some(globals);
        Ok(())
    }

    fn add_accounts(
        &mut self,
        records: Vec<AccountRecord>,
        asset_count: usize,
    ) -> Result<(), SnapshotError> {
        for record in records {
            require_state(record.is_well_formed(asset_count), || {
                let account = self.accounts.get_count();
                format!("account {account} has an unlisted or repeated asset, or too many keys")
            })?;
            require_state(!has_small_order(&record.credentials.owner_key), || {
                format!("the owner_key of account {} has small order", self.accounts.get_count())
            })?;
            self.accounts.push_record(record);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Ledger, SnapshotError> {
        let is_complete = self.is_complete();
        let globals = (self.globals.filter(|_| is_complete))
            .ok_or(SnapshotError::Incomplete { chunk_count: self.chunk_count })?;
        require_state(globals.epoch_registry.is_well_formed(), || {
            "the matcher epochs do not count from 0".to_owned()
        })?;
        let (version, parameters) =
            (globals.extended.rules.version, &self.chain.genesis.parameters);
        (globals.listings.check_rules(parameters.max_fee_rate_ppm, version))
            .map_err(|failure| SnapshotError::InvalidState { reason: failure.error.to_string() })?;
        let asset_totals = self.accounts.get_asset_totals().iter().copied();
        if let Some(asset) = globals.listings.find_supply_mismatch(asset_totals) {
            let reason = format!("the balances of asset {asset} do not sum to its supply, a u64");
            return Err(SnapshotError::InvalidState { reason });
        }
        self.accounts.build_owner_index().map_err(|account| SnapshotError::InvalidState {
            reason: format!("account {account} has the owner_key of an earlier account"),
        })?;
        Ok(Ledger {
            chain: self.chain,
            globals,
            accounts: self.accounts,
            undo_frames: VecDeque::new(),
            preexecuted: Default::default(),
            spare_buffers: Default::default(),
        })
    }
}

fn create_genesis_globals(
    genesis: &GenesisHeader,
    listings: Listings,
    account_count: u32,
) -> Globals {
    Globals {
        height: BlockHeight(0),
        timestamp: genesis.timestamp,
        clock: LedgerTime(0),
        state_digest: genesis.state_root,
        account_count,
        next_governance_nonce: 0,
        replay_record: ReplayRecord::new(listings.markets.len()),
        listings,
        epoch_registry: Arc::new(EpochRegistry::new(genesis.matchers.clone())),
        extended: ExtendedState::default(),
    }
}
