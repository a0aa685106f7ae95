//! This node's notarize votes above the tip, and its progress toward the next one.

use std::collections::VecDeque;

use bexley_types::BlockReference;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Review {
    #[default]
    AwaitingProposal,
    Verifying(BlockReference),
    /// The block is valid, and the rules allowed no vote for it.
    Skipped(BlockReference),
    Refused(BlockReference),
}

/// A restart, a nullification and any other tip empty it, so it holds only blocks that this process has
/// verified.
#[derive(Default)]
pub(super) struct Pipeline {
    /// The first is a child of the tip in the current view, and each other one a child of the previous
    /// one in the next view.
    voted_blocks: VecDeque<BlockReference>,
    /// Of the block that follows `voted_blocks`.
    pub review: Review,
    /// Whether this node has asked for that block, as its leader.
    pub has_requested_block: bool,
}

impl Pipeline {
    pub fn get_last_block(&self) -> Option<BlockReference> {
        self.voted_blocks.back().copied()
    }

    /// Returns the proposal of the current view, once it has been passed on for verification.
    pub fn get_current_block(&self) -> Option<BlockReference> {
        self.voted_blocks.front().copied().or(match self.review {
            Review::AwaitingProposal => None,
            Review::Verifying(block) | Review::Skipped(block) | Review::Refused(block) => {
                Some(block)
            }
        })
    }

    pub fn is_current_block_refused(&self) -> bool {
        self.voted_blocks.is_empty() && matches!(self.review, Review::Refused(_))
    }

    pub fn push_block(&mut self, block: BlockReference) {
        self.voted_blocks.push_back(block);
        (self.review, self.has_requested_block) = Default::default();
    }

    /// Keeps the descendants of `parent`, which is `None` unless the tip is of the previous view.
    pub fn advance_to(&mut self, parent: Option<BlockReference>) {
        match self.voted_blocks.iter().position(|block| Some(*block) == parent) {
            Some(index) => drop(self.voted_blocks.drain(..=index)),
            None => *self = Self::default(),
        }
    }
}
