//! Proposals above the tip, each with a valid signature of the member that it names.
//!
//! A proposal is *announced* once its proposer is known to lead its view. Announced proposals are
//! limited per view, and the others, whose parent may be unknown, per sender and in total size.

use bexley_types::{Block, Digest, MemberIndex, MonotonicTime, View};

use crate::Output;

const MAX_ANNOUNCED_PER_VIEW: usize = 4;
const MAX_ANNOUNCED_PER_PROPOSER: usize = 2;
/// Larger proposals are relayed only when announced, and share `MAX_LARGE_BYTES` until then.
const MAX_SMALL_PROPOSAL_BYTES: usize = 48 << 10;
const MAX_LARGE_BYTES: usize = 16 << 20;

pub(crate) struct StoredProposal {
    pub block: Block,
    pub sender: MemberIndex,
    pub received_at: MonotonicTime,
    byte_count: usize,
    pub is_announced: bool,
}

impl StoredProposal {
    pub fn is_small(&self) -> bool {
        self.byte_count <= MAX_SMALL_PROPOSAL_BYTES
    }
}

pub(crate) struct ProposalStore {
    /// In order of arrival.
    proposals: Vec<StoredProposal>,
    max_count_per_sender: usize,
}

impl ProposalStore {
    pub fn new(max_count_per_sender: usize) -> Self {
        Self { proposals: Vec::new(), max_count_per_sender }
    }

    pub fn find_proposal(&self, digest: &Digest) -> Option<&StoredProposal> {
        self.proposals.iter().rfind(|stored| stored.block.get_digest() == *digest)
    }

    pub fn iter_view(&self, view: View) -> impl Iterator<Item = &StoredProposal> {
        self.proposals.iter().filter(move |stored| stored.block.get_header().view == view)
    }

    pub fn has_announcement_capacity(&self, view: View, proposer: MemberIndex) -> bool {
        let announced = || self.iter_view(view).filter(|stored| stored.is_announced);
        let by_proposer =
            announced().filter(|stored| stored.block.get_header().proposer == proposer);
        announced().count() < MAX_ANNOUNCED_PER_VIEW
            && by_proposer.count() < MAX_ANNOUNCED_PER_PROPOSER
    }

    /// Above the sender's limit, drops its oldest proposal that is not announced.
    pub fn insert_proposal(
        &mut self,
        block: Block,
        sender: MemberIndex,
        received_at: MonotonicTime,
        is_announced: bool,
    ) {
        let byte_count = borsh::object_length(&block).expect("counting bytes cannot fail");
        let proposal = StoredProposal { block, sender, received_at, byte_count, is_announced };
        if !proposal.is_announced {
            let is_large = |stored: &&StoredProposal| !stored.is_announced && !stored.is_small();
            let large = self.proposals.iter().chain([&proposal]).filter(is_large);
            if large.map(|stored| stored.byte_count).sum::<usize>() > MAX_LARGE_BYTES {
                return;
            }
            let mut indexes = (0..self.proposals.len()).filter(|index| {
                let stored = &self.proposals[*index];
                !stored.is_announced && stored.sender == proposal.sender
            });
            if let Some(oldest_index) = indexes.next()
                && indexes.count() + 1 >= self.max_count_per_sender
            {
                self.proposals.remove(oldest_index);
            }
        }
        self.proposals.push(proposal);
    }

    /// Returns the announcement if the block is stored and was not announced before.
    pub fn announce_block(&mut self, digest: &Digest) -> Option<Output> {
        let stored =
            self.proposals.iter_mut().rfind(|stored| stored.block.get_digest() == *digest)?;
        (!std::mem::replace(&mut stored.is_announced, true))
            .then(|| Output::BlockReceived(stored.block.clone()))
    }

    pub fn prune_below(&mut self, view: View) {
        self.proposals.retain(|stored| stored.block.get_header().view >= view);
    }
}
