//! Where a chain takes its next state from, and the transitions between those sources.
//!
//! | From | To | Transition | Cause |
//! |---|---|---|---|
//! | `Replaying`, `Downloading` | `Downloading` | `start_download` | A trusted tip publishes a useful checkpoint |
//! | `Downloading` | `Downloading` | `fall_back` | No peer supplies the snapshot |
//! | `Downloading` | `Replaying` | `abandon_download` | The replay has overtaken it, or its tip is untrusted |
//! | `Downloading` | `Restoring` | `poll_download` | Every chunk has arrived |
//! | Any | `Replaying` | `resume_replay` | A state is installed, or the snapshot does not load |

use bexley_types::{Checkpoint, MonotonicTime};

use super::download::Download;
use crate::{
    chain::{Application, state::ChainState},
    context::Context,
};

#[derive(Default)]
pub(super) enum SyncStage {
    /// Blocks extend the committed one.
    #[default]
    Replaying,
    /// The replay continues until chunks arrive fast enough.
    Downloading(Box<Download>),
    /// Jobs store and load the complete snapshot. It is neither abandoned nor replaced.
    Restoring(Checkpoint),
}

impl SyncStage {
    pub fn get_download(&self) -> Option<&Download> {
        match self {
            Self::Downloading(download) => Some(download),
            Self::Replaying | Self::Restoring(_) => None,
        }
    }

    pub fn get_download_mut(&mut self) -> Option<&mut Download> {
        match self {
            Self::Downloading(download) => Some(download),
            Self::Replaying | Self::Restoring(_) => None,
        }
    }

    pub fn is_replay_paused(&self) -> bool {
        match self {
            Self::Replaying => false,
            Self::Downloading(download) => download.is_replay_paused(),
            Self::Restoring(_) => true,
        }
    }

    /// Returns whether peers supply a snapshot, or have supplied all of it.
    pub fn is_snapshot_available(&self) -> bool {
        match self {
            Self::Replaying => false,
            Self::Downloading(download) => download.is_receiving(),
            Self::Restoring(_) => true,
        }
    }

    /// Returns `false` if the current snapshot is preferable to `checkpoint`.
    pub fn start_download<A: Application>(
        &mut self,
        now: MonotonicTime,
        checkpoint: Checkpoint,
    ) -> bool {
        let is_allowed = match self {
            Self::Replaying => true,
            Self::Downloading(download) => download.is_replaced_by(now, &checkpoint),
            Self::Restoring(_) => false,
        };
        if is_allowed {
            *self = Self::Downloading(Box::new(Download::new::<A>(now, checkpoint)));
        }
        is_allowed
    }

    /// Continues a download with the earlier `checkpoint`.
    pub fn fall_back<A: Application>(&mut self, now: MonotonicTime, checkpoint: Checkpoint) {
        if let Some(download) = self.get_download_mut() {
            download.fall_back::<A>(now, checkpoint);
        }
    }

    pub fn abandon_download(&mut self) {
        if matches!(self, Self::Downloading(_)) {
            *self = Self::Replaying;
        }
    }

    /// Returns whether the stage has just become `Restoring`.
    pub fn poll_download<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
    ) -> bool {
        let Some(download) = self.get_download_mut() else { return false };
        let is_complete = download.store_chunks::<A>(context, state);
        match is_complete {
            true => *self = Self::Restoring(download.get_checkpoint()),
            false => download.request_chunks::<A>(context, state),
        }
        is_complete
    }

    pub fn resume_replay(&mut self) {
        *self = Self::Replaying;
    }
}
