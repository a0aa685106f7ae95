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
    if state.published.is_none_or(|published| published.height != state.started_height) {
        let may_publish = elapsed_us >= parameters.checkpoint_delay_us || is_book_start(parent);
        if let Some(root) = root.filter(|_| may_publish) {
            state.published = Some(Checkpoint { height: state.started_height, root });
        }
    } else if elapsed_us >= parameters.checkpoint_interval_us {
        (state.started_height, state.started_at) = (parent.height.next(), timestamp);
    }
    state
}

/// Returns whether `header` starts the order log after a forced closure. Its child must publish its
/// checkpoint, because settlement checkpoints resume with the first batch, and a matcher that loads
/// one can obtain the books only from a published snapshot.
pub(in crate::chain) fn is_book_start(header: &BlockHeader) -> bool {
    header.height > BlockHeight(0) && header.height == header.height.round_down_to_anchor()
}

/// As `started_at`, it keeps any checkpoint from starting or being published.
const SUSPENDED: Timestamp = Timestamp::MAX;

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
    if after.book_generation != before.book_generation {
        CheckpointState { started_at: SUSPENDED, ..parent.checkpoints }
    } else if parent.checkpoints.started_at == SUSPENDED && !after.batch_runs.is_empty() {
        CheckpointState { started_at: header.timestamp, ..parent.checkpoints }
    } else if header.ends_epoch() && advanced.started_height == header.height {
        parent.checkpoints
    } else {
        advanced
    }
}
