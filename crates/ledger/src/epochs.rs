//! The life cycle of matcher epochs.
//!
//! Invariants:
//! - `epochs[i]` is epoch `i`, so a number that has been active is never reused.
//! - Only the last epoch can be `Active`, and it is not while `closure` is set.
//! - A `batch_sequence` that a seal lists admits one digest, of the epoch that listed it first.
//! - `book_generation` increments in the block after which no older batch can settle, and each
//!   generation has at most one `EpochStart::EmptyBooks` epoch: its first.

use bexley_types::{
    BatchHeader, BlockHeight, BookGeneration, Digest, Epoch, EpochRecord, EpochSeal, EpochStart,
    EpochStatus, ErrorCode, LedgerTime, MatcherSet, hash_matcher_sets,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchError, ReplayPosition,
    error::{Failure, require_argument},
};

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochRegistry {
    pub epochs: Vec<EpochRecord>,
    /// `hash_matcher_sets` of `epochs`.
    pub matcher_sets_digest: Digest,
    pub scheduled_set: Option<MatcherSet>,
    pub book_generation: BookGeneration,
    generation_first_epoch: Epoch,
    /// The `batch_sequence` of `sealed_batches[0]`.
    first_sealed_sequence: u64,
    /// The batches that seals list. It is emptied once the ledger has consumed all of them.
    sealed_batches: Vec<(Epoch, Digest)>,
    closure: Option<ForcedClosure>,
}

/// A forced closure whose generation has not ended.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ForcedClosure {
    epoch: Epoch,
    drain_deadline: LedgerTime,
    was_sealed: bool,
}

fn require_state(
    is_valid: bool,
    code: ErrorCode,
    reason: impl FnOnce() -> String,
) -> Result<(), Failure> {
    if is_valid { Ok(()) } else { Err(Failure::for_epoch_conflict(code, reason())) }
}

impl EpochRegistry {
    pub fn new(matcher_set: MatcherSet) -> Self {
        let book_generation = BookGeneration(0);
        let start = EpochStart::EmptyBooks { settlement_height: BlockHeight(0), book_generation };
        Self {
            matcher_sets_digest: hash_matcher_sets([&matcher_set]),
            epochs: vec![EpochRecord { matcher_set, status: EpochStatus::Active, start }],
            scheduled_set: None,
            book_generation,
            generation_first_epoch: Epoch(0),
            first_sealed_sequence: 0,
            sealed_batches: Vec::new(),
            closure: None,
        }
    }

    pub fn is_well_formed(&self) -> bool {
        let sets = self.epochs.iter().map(|view| &view.matcher_set).chain(&self.scheduled_set);
        !self.epochs.is_empty()
            && sets.zip(0..).all(|(set, index)| set.epoch == Epoch(index))
            && self.closure.is_none_or(|closure| closure.epoch < self.get_next_epoch())
    }

    pub fn get_next_epoch(&self) -> Epoch {
        Epoch(self.epochs.len() as u64)
    }

    pub fn get_last_epoch(&self) -> &EpochRecord {
        self.epochs.last().expect("epoch 0 exists")
    }

    pub fn get_epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.epochs.get(usize::try_from(epoch.0).ok()?)
    }

    /// Returns the sealed batches that the ledger, at `position`, has not consumed.
    fn get_backlog(&self, position: ReplayPosition) -> &[(Epoch, Digest)] {
        let consumed_count =
            position.next_batch_sequence.saturating_sub(self.first_sealed_sequence);
        self.sealed_batches.get(consumed_count as usize..).unwrap_or_default()
    }

    /// Returns the set that must certify `header`, whose sequence is not consumed.
    pub fn check_batch(
        &self,
        header: &BatchHeader,
        digest: &Digest,
    ) -> Result<&MatcherSet, BatchError> {
        let BatchHeader { epoch, batch_sequence, book_generation: actual, .. } = *header;
        if actual != self.book_generation {
            return Err(BatchError::WrongGeneration { actual, expected: self.book_generation });
        }
        let view = self.get_epoch(epoch).ok_or(BatchError::UnknownEpoch { epoch })?;
        let is_sealed = match view.status {
            EpochStatus::Active => false,
            EpochStatus::Sealed => true,
            EpochStatus::Draining => self.closure.is_none_or(|closure| closure.was_sealed),
            EpochStatus::Closed => return Err(BatchError::EpochClosed { epoch }),
        };
        let listed_batch = (batch_sequence.checked_sub(self.first_sealed_sequence))
            .and_then(|index| self.sealed_batches.get(usize::try_from(index).ok()?));
        if listed_batch.map_or(is_sealed, |listed_batch| *listed_batch != (epoch, *digest)) {
            return Err(BatchError::NotInSeal { epoch, batch_sequence });
        }
        Ok(&view.matcher_set)
    }

    /// See [`crate::LedgerHead::get_epoch_restrictions`].
    pub fn get_restrictions(&self, epoch: Epoch) -> (Option<Vec<Digest>>, Option<LedgerTime>) {
        let status = self.get_epoch(epoch).map(|view| view.status);
        let closure = self.closure.filter(|_| status == Some(EpochStatus::Draining));
        let is_sealed =
            status == Some(EpochStatus::Sealed) || closure.is_some_and(|it| it.was_sealed);
        let listed = self.sealed_batches.iter().filter(|batch| batch.0 == epoch);
        (
            is_sealed.then(|| listed.map(|batch| batch.1).collect()),
            closure.map(|it| it.drain_deadline),
        )
    }

    pub fn schedule_set(&mut self, set: &MatcherSet) -> Result<(), Failure> {
        let next_epoch = self.get_next_epoch();
        require_state(set.epoch == next_epoch, ErrorCode::UnexpectedEpoch, || {
            format!("epoch {} is not next_epoch {next_epoch}", set.epoch)
        })?;
        for earlier_set in self.epochs.iter().map(|view| &view.matcher_set) {
            let is_fresh = (earlier_set.members.iter())
                .all(|earlier| set.members.iter().all(|member| member.bls_key != earlier.bls_key));
            require_argument(is_fresh, ErrorCode::ReusedBlsKey, || {
                format!("a bls_key was already used in epoch {}", earlier_set.epoch)
            })?;
        }
        self.scheduled_set = Some(set.clone());
        Ok(())
    }

    /// Returns the digests that `seal` adds to the backlog. It checks no signature.
    pub fn check_seal<'a>(
        &self,
        seal: &'a EpochSeal,
        position: ReplayPosition,
    ) -> Result<&'a [Digest], Failure> {
        let status = self.get_epoch(seal.epoch).map(|view| view.status);
        require_state(status == Some(EpochStatus::Active), ErrorCode::EpochNotActive, || {
            format!("epoch {} is not active", seal.epoch)
        })?;
        let schedule_digest = self.scheduled_set.as_ref().map(MatcherSet::compute_digest);
        require_state(
            schedule_digest == Some(seal.schedule_digest),
            ErrorCode::ScheduleMismatch,
            || format!("schedule_digest {} is not that of the scheduled set", seal.schedule_digest),
        )?;
        find_new_digests(seal, position, self.get_backlog(position)).ok_or_else(|| {
            let sequence = position.next_batch_sequence;
            let reason = format!("the seal does not extend the chain at batch_sequence {sequence}");
            Failure::for_epoch_conflict(ErrorCode::SealMismatch, reason)
        })
    }

    pub fn apply_seal(
        &mut self,
        seal: &EpochSeal,
        position: ReplayPosition,
    ) -> Result<(), Failure> {
        let new_batches =
            self.check_seal(seal, position)?.iter().map(|digest| (seal.epoch, *digest));
        self.sealed_batches =
            self.get_backlog(position).iter().copied().chain(new_batches).collect();
        self.first_sealed_sequence = position.next_batch_sequence;
        self.epochs[seal.epoch.0 as usize].status = EpochStatus::Sealed;
        let EpochSeal { final_log_height, final_log_digest, .. } = *seal;
        self.activate_scheduled_set(EpochStart::Handover { final_log_height, final_log_digest });
        Ok(())
    }

    fn activate_scheduled_set(&mut self, start: EpochStart) {
        if let Some(matcher_set) = self.scheduled_set.take() {
            self.epochs.push(EpochRecord { matcher_set, status: EpochStatus::Active, start });
            self.matcher_sets_digest =
                hash_matcher_sets(self.epochs.iter().map(|view| &view.matcher_set));
        }
    }

    pub fn close_epoch(
        &mut self,
        epoch: Epoch,
        expected_status: EpochStatus,
        clock: LedgerTime,
        drain_period_us: u64,
    ) -> Result<(), Failure> {
        let was_sealed = expected_status == EpochStatus::Sealed;
        require_argument(
            was_sealed || expected_status == EpochStatus::Active,
            ErrorCode::InvalidExpectedStatus,
            || "expected_status is neither active nor sealed".to_owned(),
        )?;
        let status = self.get_epoch(epoch).map(|view| view.status);
        let code = if was_sealed { ErrorCode::EpochNotSealed } else { ErrorCode::EpochNotActive };
        require_state(status == Some(expected_status), code, || {
            format!("epoch {epoch} is not {}", if was_sealed { "sealed" } else { "active" })
        })?;
        require_state(
            epoch >= self.generation_first_epoch,
            ErrorCode::EpochOfEarlierGeneration,
            || format!("epoch {epoch} precedes book_generation {}", self.book_generation),
        )?;
        self.scheduled_set = None;
        self.epochs[epoch.0 as usize].status = EpochStatus::Draining;
        self.void_epochs_from(if drain_period_us == 0 { epoch } else { epoch.next() });
        self.closure = Some(ForcedClosure {
            epoch,
            drain_deadline: clock.add_us(drain_period_us),
            was_sealed,
        });
        Ok(())
    }

    fn void_epochs_from(&mut self, first_epoch: Epoch) {
        for view in &mut self.epochs[first_epoch.0 as usize..] {
            view.status = EpochStatus::Closed;
        }
        self.sealed_batches.retain(|(epoch, _)| *epoch < first_epoch);
    }

    /// Returns whether `finish_block` may change anything.
    pub fn has_pending_transition(&self, position: ReplayPosition) -> bool {
        self.get_last_epoch().status != EpochStatus::Active
            || (!self.sealed_batches.is_empty() && self.get_backlog(position).is_empty())
    }

    /// Runs after the block's batches: ends a drain, then a generation, then starts the next one.
    pub fn finish_block(
        &mut self,
        height: BlockHeight,
        clock: LedgerTime,
        position: ReplayPosition,
    ) {
        if let Some(closure) = self.closure {
            let is_exhausted = closure.was_sealed && self.get_backlog(position).is_empty();
            if clock >= closure.drain_deadline || is_exhausted {
                self.void_epochs_from(closure.epoch);
                if self.get_backlog(position).is_empty() {
                    self.closure = None;
                    self.book_generation = self.book_generation.next();
                    self.generation_first_epoch = self.get_next_epoch();
                }
            }
        }
        if self.get_backlog(position).is_empty() {
            self.sealed_batches = Vec::new();
        }
        if self.generation_first_epoch == self.get_next_epoch() {
            let book_generation = self.book_generation;
            self.activate_scheduled_set(EpochStart::EmptyBooks {
                settlement_height: height,
                book_generation,
            });
        }
    }
}

/// Returns the part of the seal's list after the known chain, which is the ledger's last header
/// followed by `backlog`. Returns `None` if the list ends before that chain, leaves a gap after
/// it, or differs from it where they overlap.
fn find_new_digests<'a>(
    seal: &'a EpochSeal,
    position: ReplayPosition,
    backlog: &[(Epoch, Digest)],
) -> Option<&'a [Digest]> {
    let known_end = position.next_batch_sequence + backlog.len() as u64;
    let new_count = usize::try_from(seal.next_batch_sequence.checked_sub(known_end)?).ok()?;
    let listed = &seal.unresolved_digests;
    let (overlap, new_digests) = listed.split_at(listed.len().checked_sub(new_count)?);
    let known_from_newest =
        || backlog.iter().rev().map(|(_, digest)| digest).chain([&position.last_header_digest]);
    let is_consistent = overlap.len() as u64 <= known_end
        && overlap.iter().rev().zip(known_from_newest()).all(|(listed, known)| listed == known)
        && listed.last().or(known_from_newest().next()) == Some(&seal.last_header_digest);
    is_consistent.then_some(new_digests)
}
