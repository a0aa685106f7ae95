//! Signer bitmaps, votes and quorum certificates.

use crate::{
    BlockHeight, BlsSignature, ChainId, Digest, Ed25519Signature, Epoch, MemberIndex,
    SigningDomain, SigningMessage, Tier, View, wire_types,
};

wire_types! {
    /// Bit `i % 8` of byte `i / 8` is set if member `i` signed.
    #[derive(PartialOrd, Ord, Hash)]
    pub struct SignerBitmap(#[serde(with = "hex")] pub Vec<u8>);

    /// A BLS multi-signature and its signers.
    #[derive(PartialOrd, Ord, Hash)]
    pub struct AggregateCertificate {
        pub signers: SignerBitmap,
        pub signature: BlsSignature,
    }

    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct BlockReference {
        pub view: View,
        pub height: BlockHeight,
        pub digest: Digest,
    }

    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Vote {
        Notarize(BlockReference),
        Nullify(View),
        Finalize(BlockReference),
    }

    pub enum QuorumSignature {
        /// The validators' form.
        Aggregate(AggregateCertificate),
        /// The matchers' form: one signature per set bit, in member order.
        List { signers: SignerBitmap, signatures: Vec<Ed25519Signature> },
    }

    /// A quorum's signatures over one vote.
    pub struct VoteCertificate {
        pub epoch: Epoch,
        pub vote: Vote,
        pub signature: QuorumSignature,
    }
}

impl SignerBitmap {
    /// Returns a bitmap with no bit set.
    pub fn new(member_count: usize) -> Self {
        Self(vec![0; member_count.div_ceil(8)])
    }

    pub fn insert(&mut self, member: MemberIndex) {
        self.0[usize::from(member.0 / 8)] |= 1 << (member.0 % 8);
    }

    pub fn contains(&self, member: MemberIndex) -> bool {
        self.0.get(usize::from(member.0 / 8)).is_some_and(|byte| byte >> (member.0 % 8) & 1 == 1)
    }

    pub fn count_signers(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = MemberIndex> + '_ {
        let bit_count = (self.0.len() * 8).min(usize::from(u16::MAX)) as u16;
        (0..bit_count).map(MemberIndex).filter(|member| self.contains(*member))
    }

    /// Returns whether the length is exact for `member_count` and no spare bit is set.
    pub fn is_well_formed(&self, member_count: usize) -> bool {
        self.0.len() == member_count.div_ceil(8)
            && (member_count..self.0.len() * 8).all(|bit| !self.contains(MemberIndex(bit as u16)))
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(left, right)| left & right == 0)
    }

    /// Sets every bit of `other`, which has the same length.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(left, right)| *left |= right);
    }
}

impl Vote {
    pub fn get_view(&self) -> View {
        match self {
            Self::Notarize(block) | Self::Finalize(block) => block.view,
            Self::Nullify(view) => *view,
        }
    }

    pub fn create_signing_message(
        &self,
        chain_id: &ChainId,
        tier: Tier,
        epoch: Epoch,
    ) -> SigningMessage {
        SigningMessage::new(SigningDomain::Vote, chain_id, &(tier, epoch, self))
    }
}

impl QuorumSignature {
    pub fn get_signers(&self) -> &SignerBitmap {
        match self {
            Self::Aggregate(certificate) => &certificate.signers,
            Self::List { signers, .. } => signers,
        }
    }
}
