//! The configuration, inputs and outputs of a consensus instance.

use std::sync::Arc;

use bexley_crypto::{BlsSigner, Ed25519Signer};
use bexley_types::{
    Block, BlockHeader, BlockReference, FinalityProof, MemberIndex, View, Vote, VoteCertificate,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Message, RegionIndex, Topology};

#[derive(Clone)]
pub struct ConsensusConfig {
    pub topology: Arc<Topology>,
    pub member_index: MemberIndex,
    pub node_signer: Arc<dyn Ed25519Signer>,
    /// Signs a validator's votes. A matcher votes with `node_signer`.
    pub bls_signer: Arc<dyn BlsSigner>,
    /// The last committed block. View 0 or an earlier epoch means the start of the epoch.
    pub committed: BlockHeader,
    /// Whether the vote log has been intact since this epoch's key was generated.
    pub has_complete_vote_log: bool,
    /// Whether this very process provably ran before the epoch began, and has not joined it yet. No
    /// disk can then hide a vote of the epoch, so the node signs without a recovery.
    pub is_first_start: bool,
    /// Enables the restart rule of [`crate::VotingRules`] with this many members, and at least `f + 1`.
    pub restart_survivor_count: Option<usize>,
    /// The longest time that a correct leader takes to answer [`Output::BuildBlock`].
    pub idle_block_interval_us: u64,
    /// The least time between two proposals of this node.
    pub min_block_interval_us: u64,
    /// The least view timeout, beyond the block interval.
    pub min_view_timeout_us: u64,
    /// Secret, and fresh for each start. Recovery nonces derive from it.
    pub random_seed: [u8; 32],
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "an input is passed once and not stored")]
pub enum Input {
    /// `sender` is authenticated by the transport.
    MessageReceived { sender: MemberIndex, message: Message },
    /// A link counts as connected until it is reported otherwise.
    LinkChanged { member: MemberIndex, is_connected: bool },
    /// Answers [`Output::BuildBlock`]. The block is valid and appended to the vote log.
    BlockBuilt(Block),
    /// May precede [`Input::BlockVerified`]. The block and its payloads are appended to the vote
    /// log, so the vote is logged and synced during the verification, and waits for its verdict.
    BlockLogged(BlockReference),
    /// Answers [`Output::VerifyBlock`]. A valid block and its payloads are appended to the vote
    /// log, so the sync of the vote covers them.
    BlockVerified { block: BlockReference, is_valid: bool },
    /// Answers [`Output::VerifyCertificate`].
    CertificateVerified { certificate: VoteCertificate, is_valid: bool },
    /// The first `record_count` [`Output::Persist`] records of this instance are durable.
    RecordsSynced { record_count: u64 },
    /// Each committed block in order, from consensus or from catch-up. `proof` is verified.
    BlockCommitted { header: BlockHeader, proof: FinalityProof },
    /// The region of the active matchers, from which the leaders should come. Until this input, it is
    /// that of the topology.
    MatcherRegionChanged(Option<RegionIndex>),
}

#[derive(Clone, Debug)]
pub enum Output {
    /// `recipients` never holds this node. A member that is not a neighbor is dialed on demand.
    Send { recipients: Vec<MemberIndex>, message: Message },
    /// Append the record to the vote log and request a sync.
    Persist(VoteRecord),
    /// Build a block on `parent`, or with `parent_view` 0 on the epoch's anchor. A later request
    /// replaces this one. The caller fetches any ancestor that it lacks. After `max_wait_us`, it
    /// waits no longer for content or for the parent's finality, because the voters' timers run.
    /// With a lookahead, `parent` may be a block for which this node has only voted.
    BuildBlock {
        view: View,
        parent: Option<BlockReference>,
        consensus_data: Vec<u8>,
        max_wait_us: u64,
    },
    /// A proposal that its leader signed. There are at most a few per view.
    BlockReceived(Block),
    /// The epoch, view, proposer, parent and `consensus_data` are checked. The caller checks the
    /// height, timestamp, payloads and execution, and fetches any ancestor that it lacks. For omissions, see
    /// [`crate::find_retained_region`] and [`crate::is_continued_term`].
    VerifyBlock(Block),
    /// Check the certificate on another thread, so that this node keeps relaying. Only a grid
    /// delegates checks. `is_urgent` is false if no vote waits for the result.
    VerifyCertificate { certificate: VoteCertificate, is_urgent: bool },
    /// A verified certificate of a finalize vote. Views ascend, and may have gaps.
    Finalized(VoteCertificate),
}

/// An entry of the vote log. Replay depends on neither order nor duplicates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VoteRecord {
    /// A vote of this node. A proposal counts as its leader's notarize vote.
    Vote(Vote),
    /// A verified certificate. It precedes every vote that relies on it.
    Certificate(VoteCertificate),
    /// The header of a block for which this node voted. It determines the next leaders.
    Header(Box<BlockHeader>),
    /// This node may have signed anything up to this view, and never signs there again.
    Floor(View),
    /// A peer showed a signature of this node in this view, which the log lacks.
    MissingVote(View),
    /// A peer showed a signature of this node that the log lacks, below a vote that it holds.
    Gap,
    /// Precedes the notarize vote of this view, whose block may be invalid. A restart withholds it.
    UnverifiedBlock(View),
}
