//! The safety properties, checked on every run.

use std::collections::BTreeMap;

use bexley_consensus::VoteKind;
use bexley_types::{Block, BlockHeader, BlockReference, Digest, MemberIndex, View, Vote};

#[derive(Default)]
pub struct Checker {
    /// Every block that was built. Fetching an ancestor is free in this harness.
    pub blocks: BTreeMap<Digest, Block>,
    /// The finalized chain from height 1, with the time at which a node first finalized each block.
    pub chain: Vec<(BlockHeader, u64)>,
    /// A nullify vote covers this many views after its own.
    pub lookahead: u64,
    votes: BTreeMap<(MemberIndex, View, VoteKind), Vote>,
}

impl Checker {
    /// Panics if an honest member's `vote` conflicts with one from any of its earlier starts.
    pub fn check_vote(&mut self, member: MemberIndex, vote: Vote) {
        let (view, kind) = (vote.get_view(), VoteKind::from(&vote));
        let previous = self.votes.insert((member, view, kind), vote);
        assert!(
            previous.is_none_or(|previous| previous == vote),
            "member {member} equivocated: {vote:?}"
        );
        let has_voted = |view, kind| self.votes.contains_key(&(member, View(view), kind));
        let has_conflict = (0..=self.lookahead).any(|distance| match kind {
            VoteKind::Notarize => false,
            VoteKind::Nullify => has_voted(view.0 + distance, VoteKind::Finalize),
            VoteKind::Finalize => has_voted(view.0.saturating_sub(distance), VoteKind::Nullify),
        });
        assert!(!has_conflict, "member {member} both nullified and finalized view {view}");
    }

    /// Panics unless `block` is on the finalized chain or extends it.
    pub fn check_finalization(&mut self, block: BlockReference, now_us: u64) {
        let mut header = self.blocks[&block.digest].get_header();
        let mut extension = Vec::new();
        while header.height.0 > self.chain.len() as u64 {
            extension.push((header.clone(), now_us));
            match self.blocks.get(&header.parent_digest) {
                Some(parent) => header = parent.get_header(),
                None => break,
            }
        }
        self.chain.extend(extension.into_iter().rev());
        let (finalized, _) = &self.chain[header.height.0 as usize - 1];
        assert_eq!(finalized, header, "two blocks are finalized at one height");
    }
}
