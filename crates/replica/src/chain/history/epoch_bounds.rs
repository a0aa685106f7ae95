//! What the ledger says about the order log's epochs, whose retired keys can finalize any block.

use bexley_types::{BlockHeader, BlockHeight, Epoch, client_protocol::EpochStart};

/// Where each epoch starts. It is empty for the settlement chain.
#[derive(Clone, Default)]
pub(super) struct EpochBounds(pub Vec<EpochStart>);

impl EpochBounds {
    /// Returns `false` if the height of `header` is outside its epoch, or a seal names another block.
    pub fn is_within_epoch(&self, header: &BlockHeader) -> bool {
        let is_after = |start: &EpochStart| match *start {
            EpochStart::Handover { final_log_height, .. } => header.height > final_log_height,
            EpochStart::EmptyBooks { book_generation, .. } => {
                header.height > book_generation.get_anchor_height()
            }
        };
        let contradicts_seal = |start: &EpochStart| {
            matches!(*start, EpochStart::Handover { final_log_height, final_log_digest }
                if header.height == final_log_height && header.compute_digest() != final_log_digest)
        };
        let mut starts = self.0.iter().skip(header.epoch.0 as usize);
        starts.next().is_none_or(is_after)
            && starts.next().is_none_or(|next| !is_after(next) && !contradicts_seal(next))
    }

    /// Returns the end of the verifiable part of a run of blocks that ends before `end_height` and has
    /// no known child. The rest is of a sealed epoch, and needs a settled batch that names one of its blocks.
    pub fn find_verifiable_end(&self, end_height: BlockHeight) -> BlockHeight {
        let anchor_height = end_height.round_down_to_anchor();
        let sealed_ends = self.0.iter().filter_map(|start| match *start {
            EpochStart::Handover { final_log_height, .. } => Some(final_log_height.next()),
            EpochStart::EmptyBooks { .. } => None,
        });
        let sealed_ends = sealed_ends.filter(|end| end.round_down_to_anchor() == anchor_height);
        match sealed_ends.clone().any(|end| end > end_height) {
            true => sealed_ends.filter(|end| *end <= end_height).max().unwrap_or(anchor_height),
            false => end_height,
        }
    }

    /// `epoch` may come from an unverified header.
    fn get_next_start(&self, epoch: Epoch) -> Option<&EpochStart> {
        self.0.get((epoch.0 as usize).checked_add(1)?)
    }

    pub fn is_sealed(&self, epoch: Epoch) -> bool {
        matches!(self.get_next_start(epoch), Some(EpochStart::Handover { .. }))
    }

    /// Returns whether a final block counts without a descendant: a seal names it, or its epoch was
    /// closed without one. Returns `None` if no later epoch is known.
    pub fn is_trusted_alone(&self, header: &BlockHeader) -> Option<bool> {
        Some(match *self.get_next_start(header.epoch)? {
            EpochStart::Handover { final_log_digest, .. } => {
                header.compute_digest() == final_log_digest
            }
            EpochStart::EmptyBooks { .. } => true,
        })
    }
}
