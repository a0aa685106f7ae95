//! BLS12-381 multi-signatures with signatures in G1 and proofs of possession.
//!
//! Shares are added without a subgroup check. Every verified point gets one, and neither it nor
//! the aggregate key may be at infinity.

use bexley_types::{BlsPublicKey, BlsShare, BlsSignature, SignerBitmap, SigningMessage};
use blst::{
    MultiPoint, blst_p2_affine,
    min_sig::{PublicKey, SecretKey, Signature},
};

use crate::{
    BlsKeySet, BlsSigner, SecretSeed,
    pairing::{compute_subset_sums, negate_key, sign_message, sum_keys, verify_equation},
};

pub const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

pub struct Signer {
    secret_key: SecretKey,
    public_key: BlsPublicKey,
}

impl Signer {
    pub fn new(seed: &SecretSeed) -> Self {
        let secret_key = SecretKey::key_gen(&seed.0, b"bexley").expect("the seed has 32 bytes");
        Self { public_key: BlsPublicKey(secret_key.sk_to_pk().compress()), secret_key }
    }
}

impl BlsSigner for Signer {
    fn get_public_key(&self) -> BlsPublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &SigningMessage) -> BlsShare {
        let point = sign_message((&self.secret_key).into(), SIGNATURE_TAG, message.as_bytes());
        BlsShare(Signature::from(point).serialize())
    }

    fn prove_possession(&self, message: &SigningMessage) -> BlsSignature {
        BlsSignature(self.secret_key.sign(message.as_bytes(), POSSESSION_TAG, &[]).compress())
    }
}

/// The table then takes 2 KB per member. With 8, it would take 6 KB and save a fifth of the sum.
const GROUP_LENGTH: usize = 6;

/// The sum of each subset of a group's keys, indexed by their bits of a bitmap.
type SubsetSums = Vec<blst_p2_affine>;

pub struct KeySet {
    member_count: usize,
    groups: Vec<SubsetSums>,
    total_key: blst_p2_affine,
}

impl KeySet {
    /// Returns `None` if `public_keys` is empty or holds a point that is not on the curve.
    pub fn decode(public_keys: &[BlsPublicKey]) -> Option<Self> {
        let keys = public_keys.iter().map(|key| PublicKey::uncompress(&key.0).ok().map(Into::into));
        let keys = keys.collect::<Option<Vec<_>>>()?;
        let groups: Vec<_> = keys.chunks(GROUP_LENGTH).map(compute_subset_sums).collect();
        let group_totals: Vec<_> = groups.iter().filter_map(|sums| sums.last().copied()).collect();
        let total_key = sum_keys(&group_totals).unwrap_or_default();
        (!keys.is_empty()).then_some(Self { member_count: keys.len(), groups, total_key })
    }

    /// Returns points whose sum is the signers' aggregate key: their keys, or the total and the
    /// absentees' negated keys if those are fewer.
    fn list_key_terms(&self, signers: &SignerBitmap) -> Vec<blst_p2_affine> {
        let select_sums = |inversion_mask: u8| {
            let get_byte =
                move |index: usize| signers.0.get(index).copied().unwrap_or(0) ^ inversion_mask;
            self.groups.iter().enumerate().filter_map(move |(group_index, sums)| {
                let (byte_index, shift) =
                    (group_index * GROUP_LENGTH / 8, group_index * GROUP_LENGTH % 8);
                let bits = u16::from_le_bytes([get_byte(byte_index), get_byte(byte_index + 1)]);
                let subset = usize::from(bits >> shift) & (sums.len() - 1);
                (subset != 0).then(|| sums[subset])
            })
        };
        if signers.count_signers() <= self.member_count / 2 {
            return select_sums(0).collect();
        }
        select_sums(u8::MAX).map(negate_key).chain([self.total_key]).collect()
    }

    fn verify_encoded(&self, signers: &SignerBitmap, message: &SigningMessage, sum: &[u8]) -> bool {
        signers.is_well_formed(self.member_count)
            && verify_pairing(&self.list_key_terms(signers), SIGNATURE_TAG, message, sum)
    }
}

impl BlsKeySet for KeySet {
    fn verify_share(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        sum: &BlsShare,
    ) -> bool {
        self.verify_encoded(signers, message, &sum.0)
    }

    fn verify_signature(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        signature: &BlsSignature,
    ) -> bool {
        self.verify_encoded(signers, message, &signature.0)
    }
}

/// `signature` is compressed or uncompressed. `keys` are in the subgroup.
fn verify_pairing(
    keys: &[blst_p2_affine],
    tag: &[u8],
    message: &SigningMessage,
    signature: &[u8],
) -> bool {
    Signature::sig_validate(signature, true)
        .is_ok_and(|point| verify_equation(keys, tag, message.as_bytes(), (&point).into()))
}

pub fn verify_possession(
    public_key: &BlsPublicKey,
    message: &SigningMessage,
    proof: &BlsSignature,
) -> bool {
    PublicKey::key_validate(&public_key.0)
        .is_ok_and(|key| verify_pairing(&[key.into()], POSSESSION_TAG, message, &proof.0))
}

pub fn sum_shares(shares: &[BlsShare]) -> Option<BlsShare> {
    let points = shares.iter().map(|share| Signature::deserialize(&share.0).ok());
    let points = points.collect::<Option<Vec<_>>>()?;
    // blst panics on an empty slice.
    (!points.is_empty()).then(|| BlsShare(points.add().to_signature().serialize()))
}

pub fn compress_share(share: &BlsShare) -> Option<BlsSignature> {
    Some(BlsSignature(Signature::deserialize(&share.0).ok()?.compress()))
}
