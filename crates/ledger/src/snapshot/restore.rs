//! Rebuilds a ledger from its chunks in either format, and checks the state's invariants.

use std::{collections::VecDeque, sync::Arc};

use bexley_crypto::{SharedCrypto, has_small_order};
use bexley_types::{
    AccountId, AssetId, BlockHeight, ChainId, DecodeError, GenesisHeader, RulesVersion,
    check_ledger_lease,
};

use super::{
    ACCOUNTS_PER_CHUNK, AccountChunk, account_loader::AccountLoader, is_sectioned_snapshot,
    legacy::LegacyDecoder, sections::SectionDecoder,
};
use crate::{
    Ledger, ReplayRecord, SnapshotError, UnsupportedRules,
    epochs::EpochRegistry,
    idempotency::IdempotencyKeys,
    ledger::{ChainContext, Globals},
    listings::AssetRecord,
    lock_periods::OpenPeriod,
};

/// What the first chunk states.
pub(super) struct Opening {
    /// `None` in a genesis ledger.
    pub chain_id: Option<ChainId>,
    /// The chunks after the accounts complete it.
    pub globals: Globals,
    pub asset_count: usize,
}

enum Decoder {
    Sections(SectionDecoder),
    Legacy(LegacyDecoder),
}

impl Decoder {
    /// A chunk never extends past its group, and in the legacy format it is the whole group.
    fn allows_record_count(&self, count: u32, first: AccountId, missing_count: u32) -> bool {
        let max_count = missing_count.min(ACCOUNTS_PER_CHUNK - first.0 % ACCOUNTS_PER_CHUNK);
        let min_count = if matches!(self, Self::Legacy(_)) { max_count.max(1) } else { 1 };
        (min_count..=max_count).contains(&count)
    }
}

/// Takes genesis chunks or snapshot chunks, which the caller authenticates against a Merkle root.
pub struct LedgerRestorer {
    chain: Arc<ChainContext>,
    /// `None` before the first chunk.
    state: Option<(Decoder, Opening, AccountLoader)>,
    /// Those of the chunks so far.
    account_count: u32,
    idempotency_keys: IdempotencyKeys,
    open_period: OpenPeriod,
    chunk_count: u32,
}

pub(super) fn create_error(reason: String) -> SnapshotError {
    SnapshotError::InvalidState { reason }
}

pub(super) fn require_state(
    is_valid: bool,
    reason: impl FnOnce() -> String,
) -> Result<(), SnapshotError> {
    if is_valid { Ok(()) } else { Err(create_error(reason())) }
}

pub(super) fn check_version(
    version: RulesVersion,
    height: BlockHeight,
) -> Result<(), UnsupportedRules> {
    version.is_supported().then_some(()).ok_or(UnsupportedRules { version, height })
}

impl LedgerRestorer {
    pub fn new(genesis: Arc<GenesisHeader>, crypto: SharedCrypto) -> Self {
        let chain =
            Arc::new(ChainContext { chain_id: genesis.compute_chain_id(), genesis, crypto });
        Self {
            chain,
            state: None,
            account_count: 0,
            idempotency_keys: Default::default(),
            open_period: Default::default(),
            chunk_count: 0,
        }
    }

    /// Returns whether every chunk of the ledger has been added.
    pub fn is_complete(&self) -> bool {
        self.state.as_ref().is_some_and(|(decoder, opening, _)| {
            let has_globals = match decoder {
                Decoder::Sections(decoder) => decoder.is_complete(),
                Decoder::Legacy(decoder) => decoder.is_complete(),
            };
            has_globals && opening.globals.account_count == self.account_count
        })
    }

    /// Only `finish` reports a malformed record of an account.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), SnapshotError> {
        let (index, first_account) = (self.chunk_count, AccountId(self.account_count));
        let missing_count =
            self.state.as_ref().map_or(0, |it| it.1.globals.account_count - first_account.0);
        match (AccountChunk::open(chunk)?, &mut self.state) {
            (None, None) => {
                let (decoder, opening) = self.open_snapshot(chunk)?;
                let loader = AccountLoader::new(opening.globals.account_count, opening.asset_count);
                self.state = Some((decoder, opening, loader));
            }
            (Some(records), Some((decoder, _, loader)))
                if records.first_account == first_account
                    && decoder.allows_record_count(
                        records.record_count,
                        first_account,
                        missing_count,
                    ) =>
            {
                loader.add_chunk(chunk);
                self.account_count += records.record_count;
            }
            (None, Some((decoder, Opening { globals, .. }, _))) if missing_count == 0 => {
                match decoder {
                    Decoder::Sections(decoder) => {
                        decoder
                            .add_chunk(
                                chunk,
                                globals,
                                &mut self.idempotency_keys,
                                &mut self.open_period,
                            )
                            .map_err(DecodeError::new::<Globals>)?;
                    }
                    Decoder::Legacy(decoder) => decoder.add_chunk((index, chunk), globals)?,
                }
            }
            _ => return Err(SnapshotError::UnexpectedChunk { index }),
        }
        self.chunk_count += 1;
        Ok(())
    }

    fn open_snapshot(&self, chunk: &[u8]) -> Result<(Decoder, Opening), SnapshotError> {
        let (decoder, opening) = if is_sectioned_snapshot(chunk) {
            SectionDecoder::open(chunk).map(|(decoder, it)| (Decoder::Sections(decoder), it))?
        } else {
            LegacyDecoder::open(chunk).map(|(decoder, it)| (Decoder::Legacy(decoder), it))?
        };
        if let Some(chain_id) = opening.chain_id.filter(|id| *id != self.chain.chain_id) {
            return Err(create_error(format!("chain_id {chain_id} is of another chain")));
        }
        require_state(opening.asset_count <= crate::MAX_ASSET_COUNT, || {
            format!("asset_count {} exceeds {}", opening.asset_count, crate::MAX_ASSET_COUNT)
        })?;
        Ok((decoder, opening))
    }

    pub fn finish(self) -> Result<Ledger, SnapshotError> {
        let is_complete = self.is_complete();
        let (decoder, Opening { chain_id, mut globals, asset_count }, loader) =
            (self.state.filter(|_| is_complete))
                .ok_or(SnapshotError::Incomplete { chunk_count: self.chunk_count })?;
        let (mut accounts, duplicates) = loader.finish_accounts()?;
        globals
            .subaccounts
            .complete_restore(accounts.get_keys(), &duplicates)
            .map_err(create_error)?;
        require_state(self.open_period.restore_members(&mut accounts), || {
            "the automatic locks do not match the accounts".to_owned()
        })?;
        let has_sections = matches!(decoder, Decoder::Sections(_));
        require_state(has_sections == globals.get_protocol_config().has_snapshot_sections, || {
            format!("the format is not that of rules version {}", globals.extended.rules.version)
        })?;
        require_state(asset_count == globals.listings.assets.len(), || {
            format!("asset_count {asset_count} differs from the number of listed assets")
        })?;
        if chain_id.is_none() {
            require_state(self.idempotency_keys.get_count() == 0, || {
                "a genesis ledger must not set idempotency_keys".to_owned()
            })?;
            require_state(self.open_period.deadline.is_none(), || {
                "a genesis ledger must not set automatic locks".to_owned()
            })?;
            complete_genesis(&mut globals, &self.chain.genesis)?;
        }
        check_globals(&globals, &self.chain.genesis)?;
        let assets = (0..asset_count as u16).map(AssetId);
        let get_total = |asset| accounts.get_asset_total(asset);
        if let Some(asset) = globals.listings.find_supply_mismatch(assets, get_total) {
            let reason = format!("the balances of asset {asset} do not sum to its supply, a u64");
            return Err(create_error(reason));
        }
        Ok(Ledger {
            chain: self.chain,
            globals,
            accounts,
            idempotency_keys: self.idempotency_keys,
            undo_frames: VecDeque::new(),
            preexecuted: Default::default(),
            spare_buffers: Default::default(),
        })
    }
}

/// Adds what the genesis header, which hashes the chunks, determines.
fn complete_genesis(globals: &mut Globals, genesis: &GenesisHeader) -> Result<(), SnapshotError> {
    if let Some(field) = globals.find_post_genesis_field(genesis) {
        return Err(create_error(format!("a genesis ledger must not set {field}")));
    }
    globals.timestamp = genesis.timestamp;
    globals.state_digest = genesis.state_root;
    globals.replay_record = ReplayRecord::new(globals.listings.markets.len());
    globals.epoch_registry = Arc::new(EpochRegistry::new(genesis.matchers.clone()));
    globals.initialize_new_rules(RulesVersion::V1.get_config());
    Ok(())
}

fn check_globals(globals: &Globals, genesis: &GenesisHeader) -> Result<(), SnapshotError> {
    let parameters = &genesis.parameters;
    (globals.listings.check_rules(parameters.max_fee_rate_ppm, globals.extended.rules.version))
        .map_err(|failure| create_error(failure.error.to_string()))?;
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
    (globals.ledger_lease_us.map_or(Ok(()), check_ledger_lease))
        .map_err(|code| create_error(code.to_string()))?;
    require_state(globals.pauses.is_well_formed(&globals.listings), || {
        "max_pause_us is 0, or a paused market is not cancel-only".to_owned()
    })?;
    require_state(globals.epoch_registry.is_well_formed(), || {
        "the matcher epochs do not count from 0".to_owned()
    })
}
