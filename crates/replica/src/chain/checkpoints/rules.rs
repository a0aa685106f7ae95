//! When a checkpoint starts and is published. These rules are part of each block's header.

use bexley_types::{
    BlockHeader, BlockHeight, ChainParameters, Checkpoint, CheckpointState, Digest, Timestamp,
};

/// Returns the checkpoint state of `parent`'s child. `root` is that of the started checkpoint, if
/// the child is to publish it as soon as it may.
pub(in crate::chain) fn advance_checkpoints(
    parameters: &ChainParameters,
    parent: &BlockHeader,
    timestamp: Timestamp,
    root: Option<Digest>,
) -> CheckpointState {
    let mut state = parent.checkpoints;
    if state.started_at == SUSPENDED {
        return state;
    }
    let elapsed_us = timestamp.get_us_since(state.started_at);
    if awaits_publication(&state) {
        let may_publish = elapsed_us >= parameters.checkpoint_delay_us || is_book_start(parent);
        if let Some(root) = root.filter(|_| may_publish) {
            state.published = Some(Checkpoint { height: state.started_height, root });
        }
    } else if elapsed_us >= parameters.checkpoint_interval_us {
        (state.started_height, state.started_at) = (parent.height.next(), timestamp);
    }
    state
}

/// Returns a checkpoint state that `parent`'s child may have instead of that of [`advance_checkpoints`],
/// while no matcher set has started the generation's books, so that no snapshot can skip their start.
///
/// `started_at` stays [`SUSPENDED`], so multiples of the interval set the pace. It is optional because
/// voters of release 0.3.0 refuse it.
pub(in crate::chain) fn advance_suspended_checkpoints(
    parameters: &ChainParameters,
    parent: &BlockHeader,
    timestamp: Timestamp,
    root: Option<Digest>,
) -> CheckpointState {
    let (mut state, period_us) = (parent.checkpoints, compute_period_us(parameters));
    let starts_period = |offset_us| {
        let compute_index = |time: Timestamp| time.0.saturating_sub(offset_us) / period_us;
        compute_index(timestamp) > compute_index(parent.timestamp)
    };
    if awaits_publication(&state) {
        if let Some(root) = root.filter(|_| starts_period(parameters.checkpoint_delay_us)) {
            state.published = Some(Checkpoint { height: state.started_height, root });
        }
    } else if starts_period(0) {
        state.started_height = parent.height.next();
    }
    state
}

/// Returns the usual time between the starts of two checkpoints.
pub(super) fn compute_period_us(parameters: &ChainParameters) -> u64 {
    parameters.checkpoint_interval_us.max(parameters.checkpoint_delay_us).max(1)
}

pub(super) fn awaits_publication(state: &CheckpointState) -> bool {
    state.published.is_none_or(|published| published.height != state.started_height)
}

/// Returns whether `header` starts the order log after a forced closure. Its child must publish its
/// checkpoint, because settlement checkpoints resume with the first batch, and a matcher that loads
/// one can obtain the books only from a published snapshot.
pub(in crate::chain) fn is_book_start(header: &BlockHeader) -> bool {
    header.height > BlockHeight(0) && header.height == header.height.round_down_to_anchor()
}

/// As `started_at`, it keeps any checkpoint from starting or being published.
pub(super) const SUSPENDED: Timestamp = Timestamp::MAX;

/// Returns the checkpoint state of `header`, given `advanced` from [`advance_checkpoints`].
///
/// Settlement checkpoints pause from the start of a book generation to its first batch. The new
/// matchers start from the ledger after one exact block, which a later snapshot would skip.
/// Nor does one start with the last block of a validator epoch, whose proof the next epoch needs.
pub(crate) fn apply_checkpoint_suspension(
    parent: &BlockHeader,
    header: &BlockHeader,
    advanced: CheckpointState,
) -> CheckpointState {
    let Some((before, after)) = parent.as_settlement().zip(header.as_settlement()) else {
        return advanced;
    };
    let is_suspended = parent.checkpoints.started_at == SUSPENDED;
    if after.book_generation != before.book_generation {
        CheckpointState { started_at: SUSPENDED, ..parent.checkpoints }
    } else if is_suspended && !after.batch_runs.is_empty() {
        CheckpointState { started_at: header.timestamp, ..parent.checkpoints }
    } else if (is_suspended && after.matcher_epoch != before.matcher_epoch)
        || (header.ends_epoch() && advanced.started_height == header.height)
    {
        parent.checkpoints
    } else {
        advanced
    }
}
