//! The frozen encodings of rules versions 1 to 3. Their roots and digests are consensus data, so
//! no byte of them may change, and no new state goes here.
//!
//! One chunk precedes the accounts. Except at genesis, a byte string in chunks follows them: the
//! epoch registry, the extended state unless it is the default, and the fields of version 3.

use std::io;

use bexley_types::{
    BlockHeight, ChainId, DecodeError, Digest, LedgerTime, RulesVersion, Timestamp, decode_value,
    encode_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::restore::{Opening, check_version};
use crate::{
    ReplayPosition, ReplayRecord, SnapshotError, ValidatorRegistry,
    epochs::EpochRegistry,
    extended_state::{ExtendedState, append_change},
    ledger::Globals,
    listings::Listings,
    paged_vector::PagedVector,
};

const MAGIC: &[u8; 8] = b"ledger/1";
const TAIL_BYTES_PER_CHUNK: usize = 1 << 20;

/// Index 2 is that of an account chunk.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Chunk {
    Genesis {
        listings: Listings,
        account_count: u32,
    } = 0,
    Globals {
        chain_id: ChainId,
        height: BlockHeight,
        timestamp: Timestamp,
        clock: LedgerTime,
        state_digest: Digest,
        account_count: u32,
        next_governance_nonce: u64,
        position: ReplayPosition,
        next_sequences: PagedVector<u64>,
        listings: Listings,
    } = 1,
    Tail {
        bytes: Vec<u8>,
        is_last: bool,
    } = 3,
    /// Replaces `Genesis` on a chain that starts above rules version 1.
    ExtendedGenesis {
        listings: Listings,
        account_count: u32,
        extended_bytes: Vec<u8>,
    } = 4,
}

/// Returns the chunk that precedes the accounts, and then those that follow them.
pub(super) fn encode_globals(chain_id: Option<ChainId>, globals: &Globals) -> Vec<Vec<u8>> {
    let (listings, account_count) = (globals.listings.clone(), globals.account_count);
    let extended_bytes = encode_extended_state(&globals.extended);
    let chunks = match chain_id {
        None if extended_bytes.is_empty() => vec![Chunk::Genesis { listings, account_count }],
        None => vec![Chunk::ExtendedGenesis { listings, account_count, extended_bytes }],
        Some(chain_id) => {
            let mut bytes = [encode_value(&globals.epoch_registry), extended_bytes].concat();
            append_version_3_state(globals, &mut bytes);
            let chunk_count = bytes.len().div_ceil(TAIL_BYTES_PER_CHUNK);
            let tail = (bytes.chunks(TAIL_BYTES_PER_CHUNK).zip(1..)).map(|(part, count)| {
                Chunk::Tail { bytes: part.to_vec(), is_last: count == chunk_count }
            });
            let first = Chunk::Globals {
                chain_id,
                height: globals.height,
                timestamp: globals.timestamp,
                clock: globals.clock,
                state_digest: globals.state_digest,
                account_count,
                next_governance_nonce: globals.next_governance_nonce,
                position: globals.replay_record.position,
                next_sequences: globals.replay_record.next_sequences.clone(),
                listings,
            };
            std::iter::once(first).chain(tail).collect()
        }
    };
    chunks.iter().map(|chunk| encode_value(&(MAGIC, chunk))).collect()
}

/// Returns no byte for the default state, so a ledger of version 1 keeps its encoding.
fn encode_extended_state(state: &ExtendedState) -> Vec<u8> {
    if *state == ExtendedState::default() {
        return Vec::new();
    }
    let ValidatorRegistry { handovers, active_reports, schedule, scheduled_reports, end, .. } =
        &state.validators;
    encode_value(&(
        (state.rules, &state.asset_terms, &state.allowances),
        (handovers, active_reports, schedule, scheduled_reports, end),
        (&state.settings, &state.market_limits, &state.fee_tiers, &state.payouts),
    ))
}

/// Newer rules may change everything after the version, so it is checked first.
fn decode_extended_state(bytes: &mut &[u8], globals: &mut Globals) -> Result<(), SnapshotError> {
    let version: RulesVersion = decode_value(bytes.get(..2).unwrap_or(bytes))?;
    check_version(version, globals.height)?;
    let state = &mut globals.extended;
    let ValidatorRegistry { handovers, active_reports, schedule, scheduled_reports, end, .. } =
        &mut state.validators;
    (
        (state.rules, state.asset_terms, state.allowances),
        (*handovers, *active_reports, *schedule, *scheduled_reports, *end),
        (state.settings, state.market_limits, state.fee_tiers, state.payouts),
    ) = BorshDeserialize::deserialize(bytes).map_err(DecodeError::new::<ExtendedState>)?;
    Ok(())
}

fn append_version_3_state(globals: &Globals, bytes: &mut Vec<u8>) {
    if globals.get_protocol_config().tracks_fill_sequences {
        (&globals.replay_record.next_fill_sequences, &globals.extended.validators.report_round)
            .serialize(bytes)
            .expect("writing to a Vec cannot fail");
    }
}

fn read_version_3_state(bytes: &mut &[u8], globals: &mut Globals) -> io::Result<()> {
    if globals.get_protocol_config().tracks_fill_sequences {
        globals.replay_record.next_fill_sequences = BorshDeserialize::deserialize(bytes)?;
        globals.extended.validators.report_round = BorshDeserialize::deserialize(bytes)?;
    }
    Ok(())
}

/// Appends what `state_digest` covers of the state that these versions have outside the accounts:
/// the small globals, and each large one that changed.
pub(crate) fn append_changes(globals: &Globals, parent: &Globals, bytes: &mut Vec<u8>) {
    let Globals { height, timestamp, clock, account_count, next_governance_nonce, .. } = globals;
    let (record, parent_record) = (&globals.replay_record, &parent.replay_record);
    (
        parent.state_digest,
        (height, timestamp, clock, account_count, next_governance_nonce),
        (record != parent_record).then_some((record.position, &record.next_sequences)),
    )
        .serialize(bytes)
        .expect("writing to a Vec cannot fail");
    append_change(&globals.listings.assets, &parent.listings.assets, bytes);
    append_change(&globals.listings.markets, &parent.listings.markets, bytes);
    append_change(&globals.epoch_registry, &parent.epoch_registry, bytes);
    globals.extended.append_changes(&parent.extended, bytes);
    append_version_3_state(globals, bytes);
}

fn decode_chunk(chunk: &[u8], index: u32) -> Result<Chunk, SnapshotError> {
    Ok(decode_value(chunk.strip_prefix(MAGIC).ok_or(SnapshotError::UnexpectedChunk { index })?)?)
}

/// Decodes the chunks of `encode_globals`.
pub(super) struct LegacyDecoder {
    /// `Some` until it is complete.
    tail: Option<Vec<u8>>,
}

impl LegacyDecoder {
    pub fn open(first_chunk: &[u8]) -> Result<(Self, Opening), SnapshotError> {
        let (chain_id, globals) = match decode_chunk(first_chunk, 0)? {
            Chunk::Genesis { listings, account_count } => {
                (None, Globals { listings, account_count, ..Globals::default() })
            }
            Chunk::ExtendedGenesis { listings, account_count, extended_bytes } => {
                let mut globals = Globals { listings, account_count, ..Globals::default() };
                let mut bytes = extended_bytes.as_slice();
                decode_extended_state(&mut bytes, &mut globals)?;
                decode_value::<()>(bytes)?;
                (None, globals)
            }
            Chunk::Globals {
                chain_id,
                height,
                timestamp,
                clock,
                state_digest,
                account_count,
                next_governance_nonce,
                position,
                next_sequences,
                listings,
            } => {
                let globals = Globals {
                    height,
                    timestamp,
                    clock,
                    state_digest,
                    account_count,
                    next_governance_nonce,
                    replay_record: ReplayRecord { position, next_sequences, ..Default::default() },
                    listings,
                    ..Globals::default()
                };
                (Some(chain_id), globals)
            }
            Chunk::Tail { .. } => return Err(SnapshotError::UnexpectedChunk { index: 0 }),
        };
        let asset_count = globals.listings.assets.len();
        Ok((
            Self { tail: chain_id.map(|_| Vec::new()) },
            Opening { chain_id, globals, asset_count },
        ))
    }

    pub fn is_complete(&self) -> bool {
        self.tail.is_none()
    }

    pub fn add_chunk(
        &mut self,
        (index, chunk): (u32, &[u8]),
        globals: &mut Globals,
    ) -> Result<(), SnapshotError> {
        let (Chunk::Tail { bytes, is_last }, Some(tail)) =
            (decode_chunk(chunk, index)?, &mut self.tail)
        else {
            return Err(SnapshotError::UnexpectedChunk { index });
        };
        tail.extend(bytes);
        let Some(tail) = self.tail.take_if(|_| is_last) else { return Ok(()) };
        let bytes = &mut tail.as_slice();
        globals.epoch_registry =
            BorshDeserialize::deserialize(bytes).map_err(DecodeError::new::<EpochRegistry>)?;
        if !bytes.is_empty() {
            decode_extended_state(bytes, globals)?;
        }
        read_version_3_state(bytes, globals).map_err(DecodeError::new::<Globals>)?;
        Ok(decode_value(bytes)?)
    }
}
