//! The messages between the members of one committee, in one epoch.
//!
//! Decoding allocates in proportion to the frame. The handlers check every length and index.

use std::sync::Arc;

use bexley_crypto::Committee;
use bexley_types::{
    Block, BlockHeader, BlockReference, BlsShare, Digest, Ed25519Signature, MemberIndex,
    SignerBitmap, SigningDomain, SigningMessage, Tier, View, Vote, VoteCertificate,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Grid;

/// The limit on the certificates of one message.
pub const MAX_CERTIFICATES_PER_MESSAGE: usize = 32;
/// The limit on the nonces that one recovery answer covers.
pub const MAX_NONCES_PER_BATCH: usize = 256;
const MAX_CERTIFICATES_PER_RESPONSE: usize = 3;

macro_rules! message_types {
    ($($item:item)*) => {
        $(#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)] $item)*
    };
}

message_types! {
    pub enum Message {
        /// Travels down a tree. The vote that `content` asks for returns to the sender.
        Broadcast { hop: Hop, content: Broadcast },
        /// The sender's own vote.
        Vote(SignedVote),
        /// A relay's unverified sum of its row's votes. A larger sum supersedes it.
        VoteSum { vote: Vote, signers: SignerBitmap, sum: BlsShare },
        /// The root found the relay's sum invalid. The relay checks its shares and sends again.
        SumRejected(Vote),
        SyncRequest(SyncRequest),
        SyncResponse { certificates: Vec<VoteCertificate>, header: Option<Box<BlockHeader>> },
        RecoveryQuery { route: QueryRoute, nonce: Digest },
        /// A relay asks its row to answer the nonces with this digest.
        RecoveryBatch(Digest),
        /// Answers `RecoveryBatch`, with the sender's highest certificate.
        RecoveryBatchAnswer {
            batch_digest: Digest,
            answer: RecoveryAnswer,
            certificate: Option<VoteCertificate>,
        },
        RecoveryResponse(RecoveryResponse),
        /// From the next leader to a relay outside its column, which opens its links to the members
        /// that will be regional roots. Needs rules version 4.
        PrepareRelay { roots: Vec<MemberIndex> },
        /// The sender, or a member of its row, has refused the proposal of this view. Needs rules version 4.
        Refusal(View),
    }

    pub enum Hop {
        /// From the root, for the recipient alone.
        Direct,
        /// From the root, for the recipient and its row.
        ToRelay,
        /// From a relay, which may not have verified a certificate yet.
        FromRelay,
        /// `ToRelay` for a proposal, whose votes also go to the regional roots. Needs rules version 4.
        ToRegionalRelay(Arc<RegionalRoutes>),
    }

    /// The members that sum a block's votes, and that form its certificates besides the leader.
    pub struct RegionalRoutes {
        /// One for each row, in the order of the rows.
        pub relays: Vec<MemberIndex>,
        /// At most one of `relays` for each region. They form the notarization.
        pub roots: Vec<MemberIndex>,
        /// The one of `roots` in the matchers' region, which also forms the finalization.
        pub finalizing_root: Option<MemberIndex>,
    }

    pub enum Broadcast {
        /// Asks for a notarize vote.
        Proposal(Proposal),
        /// A notarization asks for a finalize vote.
        Certificate(VoteCertificate),
        /// Asks for the nullify vote of `view`, whenever the recipient casts it. `certificate`
        /// opened the view.
        NullifyRequest { view: View, certificate: Option<VoteCertificate> },
    }

    pub struct Proposal {
        pub block: Block,
        /// By the proposer's node key, over [`create_proposal_message`].
        pub signature: Ed25519Signature,
    }

    #[derive(Copy)]
    pub struct SignedVote {
        pub vote: Vote,
        pub signature: VoteSignature,
    }

    #[derive(Copy)]
    pub enum VoteSignature {
        /// A matcher's form.
        Ed25519(Ed25519Signature),
        /// A validator's form.
        Bls(BlsShare),
    }

    /// Describes the sender's state, and asks for what extends it.
    pub struct SyncRequest {
        pub finalized_view: View,
        /// The sender lacks no certificate up to this view.
        pub contiguous_view: View,
        /// The view of the sender's highest notarized block.
        pub tip_view: View,
        /// The digest of that block, if the sender lacks its header.
        pub missing_header: Option<Digest>,
        /// The sender's highest certificate.
        pub certificate: Option<VoteCertificate>,
    }

    #[derive(Copy)]
    pub enum QueryRoute {
        /// The recipient answers for itself.
        Direct,
        /// The recipient collects the answers of its row.
        ToRelay,
        /// The recipient passes the query along its column, and the responses back.
        ToProxy,
    }

    /// One member's state at a time after it learned a batch of nonces.
    #[derive(Copy)]
    pub struct RecoveryAnswer {
        pub member: MemberIndex,
        /// The view of the member's highest certificate.
        pub certified_view: View,
        /// Whether the member has completed its own recovery.
        pub is_voting: bool,
        /// Whether its nullify vote of the view after `certified_view` is durable.
        pub has_nullified: bool,
        /// By the member's node key, over [`RecoveryAnswer::create_signing_message`].
        pub signature: Ed25519Signature,
    }

    pub struct RecoveryResponse {
        pub nonces: Vec<Digest>,
        pub answers: Vec<RecoveryAnswer>,
        /// The sender's highest certificates.
        pub certificates: Vec<VoteCertificate>,
        /// The newest vote that the sender received from the recipient.
        pub recipient_vote: Option<SignedVote>,
    }
}

pub fn create_proposal_message(committee: &Committee, block: &BlockReference) -> SigningMessage {
    let payload = (committee.get_tier(), committee.get_epoch(), block);
    SigningMessage::new(SigningDomain::Proposal, committee.get_chain_id(), &payload)
}

pub fn create_vote_message(committee: &Committee, vote: &Vote) -> SigningMessage {
    vote.create_signing_message(
        committee.get_chain_id(),
        committee.get_tier(),
        committee.get_epoch(),
    )
}

pub fn hash_nonces(nonces: &[Digest]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key("bexley recovery nonce batch");
    for nonce in nonces {
        hasher.update(&nonce.0);
    }
    Digest(*hasher.finalize().as_bytes())
}

impl Broadcast {
    pub(crate) fn get_requested_vote(&self) -> Option<Vote> {
        match self {
            Self::Proposal(proposal) => Some(Vote::Notarize(proposal.block.get_reference())),
            Self::Certificate(certificate) => match certificate.vote {
                Vote::Notarize(block) => Some(Vote::Finalize(block)),
                Vote::Nullify(_) | Vote::Finalize(_) => None,
            },
            Self::NullifyRequest { view, .. } => Some(Vote::Nullify(*view)),
        }
    }
}

impl VoteSignature {
    /// Returns the tier whose members vote in this form.
    pub(crate) fn get_tier(&self) -> Tier {
        match self {
            Self::Ed25519(_) => Tier::OrderLog,
            Self::Bls(_) => Tier::Settlement,
        }
    }
}

impl RecoveryResponse {
    pub(crate) fn is_within_limits(&self, grid: &Grid) -> bool {
        self.nonces.len() <= MAX_NONCES_PER_BATCH
            && self.answers.len() <= grid.get_max_row_length()
            && self.certificates.len() <= MAX_CERTIFICATES_PER_RESPONSE
    }
}

impl RecoveryAnswer {
    pub fn create_signing_message(
        &self,
        committee: &Committee,
        batch_digest: &Digest,
    ) -> SigningMessage {
        let state = (self.member, self.certified_view, self.is_voting, self.has_nullified);
        let payload = (committee.get_tier(), committee.get_epoch(), batch_digest, state);
        SigningMessage::new(SigningDomain::RecoveryResponse, committee.get_chain_id(), &payload)
    }
}
