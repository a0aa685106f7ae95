//! The state outside the accounts, as the sections of `bexley_types::sections`.
//!
//! To add state, add a field to `Globals` and a row to `list_sections`. The compiler then asks
//! for it in the state digest and in the genesis check.

use std::io;

use bexley_types::{
    BlockHeight, ChainId, DecodeError, Digest, LedgerTime, RulesVersion, Timestamp, decode_value,
    sections::{
        Bodies, Magic, SectionId, SectionReader, encode_items, encode_sections, split_value,
    },
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::restore::{Opening, check_version};
use crate::{
    SnapshotError, extended_state::ExtendedState, idempotency::IdempotencyKeys, ledger::Globals,
    listings::Listings, lock_periods::OpenPeriod, rules::RulesSchedule,
};

const MAGIC: Magic = *b"ledger/2";
const HEAD: SectionId = SectionId::new(0, 1);

/// The only chunk before the accounts.
#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    /// These two stay first in every version, so any build can name the rules that it lacks.
    rules_version: RulesVersion,
    height: BlockHeight,
    account_count: u32,
    asset_count: u32,
    /// `None` in a genesis ledger.
    position: Option<Position>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Position {
    chain_id: ChainId,
    timestamp: Timestamp,
    clock: LedgerTime,
    state_digest: Digest,
}

/// The state in one section.
pub(crate) trait Section {
    /// Returns no body for the default state.
    fn encode_bodies(&self) -> Bodies;
    /// `self` is the default state.
    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()>;
}

impl<T: Default + PartialEq + BorshSerialize + BorshDeserialize> Section for T {
    fn encode_bodies(&self) -> Bodies {
        if *self == T::default() { Box::new(std::iter::empty()) } else { split_value(self) }
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        *self = borsh::from_slice(&bodies.concat())?;
        Ok(())
    }
}

/// The patterns are exhaustive, so a new field cannot be left out.
fn list_sections<'a>(
    globals: &'a mut Globals,
    idempotency_keys: &'a mut IdempotencyKeys,
    open_period: &'a mut OpenPeriod,
) -> Vec<(SectionId, &'a mut dyn Section)> {
    let Globals {
        height: _,
        timestamp: _,
        clock: _,
        state_digest: _,
        account_count: _,
        next_governance_nonce,
        replay_record,
        listings: Listings { assets, markets },
        epoch_registry,
        extended:
            ExtendedState {
                rules: RulesSchedule { version: _, scheduled: scheduled_rules },
                asset_terms,
                allowances,
                validators,
                settings,
                market_limits,
                fee_tiers,
                payouts,
            },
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
    } = globals;
    vec![
        (SectionId::new(1, 1), assets),
        (SectionId::new(2, 1), markets),
        (SectionId::new(3, 1), next_governance_nonce),
        (SectionId::new(4, 1), replay_record),
        (SectionId::new(5, 1), epoch_registry),
        (SectionId::new(6, 1), scheduled_rules),
        (SectionId::new(7, 1), asset_terms),
        (SectionId::new(8, 1), allowances),
        (SectionId::new(9, 1), validators),
        (SectionId::new(10, 1), settings),
        (SectionId::new(11, 1), market_limits),
        (SectionId::new(12, 1), fee_tiers),
        (SectionId::new(13, 1), payouts),
        (SectionId::new(14, 1), ledger_lease_us),
        (SectionId::new(15, 1), idempotency_keys),
        (SectionId::new(16, 1), open_withdrawals),
        (SectionId::new(17, 1), last_unrecorded_payouts),
        (SectionId::new(18, 1), encryption_keys),
        (SectionId::new(19, 1), closure_cancels),
        (SectionId::new(20, 1), open_period),
        (SectionId::new(21, 1), subaccounts),
        (SectionId::new(22, 1), pauses),
        (SectionId::new(30, 1), regions),
        (SectionId::new(31, 1), auction_rules),
        (SectionId::new(32, 1), &mut safeguards.cancel_triggers),
        (SectionId::new(33, 1), &mut safeguards.suspended_keys),
    ]
}

/// Returns whether `first_chunk` opens a ledger in this format.
pub fn is_sectioned_snapshot(first_chunk: &[u8]) -> bool {
    first_chunk.starts_with(&MAGIC)
}

/// Returns the head's chunk, and then the chunks that follow the accounts.
pub(super) fn encode_globals(
    chain_id: Option<ChainId>,
    mut globals: Globals,
    mut idempotency_keys: IdempotencyKeys,
    mut open_period: OpenPeriod,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let Globals { height, timestamp, clock, state_digest, account_count, .. } = globals;
    let head = Head {
        rules_version: globals.extended.rules.version,
        height,
        account_count,
        asset_count: globals.listings.assets.len() as u32,
        position: chain_id.map(|chain_id| Position { chain_id, timestamp, clock, state_digest }),
    };
    let sections = list_sections(&mut globals, &mut idempotency_keys, &mut open_period)
        .into_iter()
        .map(|(id, it)| (id, it.encode_bodies()));
    encode_sections(MAGIC, std::iter::once((HEAD, encode_items([head]))).chain(sections).collect())
}

/// Decodes the chunks of `encode_globals`.
pub(super) struct SectionDecoder {
    reader: SectionReader,
    /// The section that is being read, with its bodies so far.
    pending: Option<(SectionId, Vec<Vec<u8>>)>,
}

impl SectionDecoder {
    pub fn open(first_chunk: &[u8]) -> Result<(Self, Opening), SnapshotError> {
        let mut reader = SectionReader::new(MAGIC);
        let (id, body) = (reader.read_chunk(first_chunk).map_err(DecodeError::new::<Head>)?)
            .filter(|(id, _)| id.tag == HEAD.tag)
            .ok_or(SnapshotError::UnexpectedChunk { index: 0 })?;
        let (version, height) =
            BorshDeserialize::deserialize(&mut &*body).map_err(DecodeError::new::<Head>)?;
        check_version(version, height)?;
        if id != HEAD {
            return Err(DecodeError::new::<Head>(id.create_unknown_error()).into());
        }
        let Head { account_count, asset_count, position, .. } = decode_value(body)?;
        let mut globals = Globals { height, account_count, ..Globals::default() };
        globals.extended.rules.version = version;
        let chain_id = position.map(|Position { chain_id, timestamp, clock, state_digest }| {
            (globals.timestamp, globals.clock, globals.state_digest) =
                (timestamp, clock, state_digest);
            chain_id
        });
        let opening = Opening { chain_id, globals, asset_count: asset_count as usize };
        Ok((Self { reader, pending: None }, opening))
    }

    pub fn is_complete(&self) -> bool {
        self.reader.is_complete()
    }

    pub fn add_chunk(
        &mut self,
        chunk: &[u8],
        globals: &mut Globals,
        idempotency_keys: &mut IdempotencyKeys,
        open_period: &mut OpenPeriod,
    ) -> io::Result<()> {
        let next = self.reader.read_chunk(chunk)?;
        let has_ended = |(id, _): &mut (SectionId, _)| next.is_none_or(|next| next.0 != *id);
        if let Some((id, bodies)) = self.pending.take_if(has_ended) {
            let (_, section) = (list_sections(globals, idempotency_keys, open_period)
                .into_iter()
                .find(|it| it.0 == id))
            .ok_or_else(|| id.create_unknown_error())?;
            section.restore_bodies(&bodies)?;
        }
        if let Some((id, body)) = next {
            self.pending.get_or_insert((id, Vec::new())).1.push(body.to_vec());
        }
        Ok(())
    }
}
