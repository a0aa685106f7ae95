//! BLS12-381 multi-signatures with signatures in G1 and proofs of possession.
//!
//! Shares are added without a subgroup check. Every verified point gets one, and neither it nor
//! the aggregate key may be at infinity.

use bexley_types::{BlsPublicKey, BlsShare, BlsSignature, SignerBitmap, SigningMessage};
use blst::{
    MultiPoint, blst_p2_affine,
    min_sig::{AggregatePublicKey, PublicKey, SecretKey, Signature},
};

use crate::{BlsKeySet, BlsSigner, SecretSeed, pairing::verify_equation};

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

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
        BlsShare(self.secret_key.sign(message.as_bytes(), SIGNATURE_TAG, &[]).serialize())
    }

    fn prove_possession(&self, message: &SigningMessage) -> BlsSignature {
        BlsSignature(self.secret_key.sign(message.as_bytes(), POSSESSION_TAG, &[]).compress())
    }
}

/// The sum of each subset of four consecutive members' keys, indexed by their bits of a bitmap.
type SubsetSums = Vec<PublicKey>;

pub struct KeySet {
    member_count: usize,
    groups: Vec<SubsetSums>,
    total_key: AggregatePublicKey,
}

fn compute_subset_sums(keys: &[PublicKey]) -> SubsetSums {
    let mut sums = vec![AggregatePublicKey::from_public_key(&PublicKey::default())];
    for key in keys {
        for index in 0..sums.len() {
            let mut sum = sums[index];
            sum.add_public_key(key, false).expect("the key is not validated");
            sums.push(sum);
        }
    }
    sums.iter().map(AggregatePublicKey::to_public_key).collect()
}

impl KeySet {
    /// Returns `None` if `public_keys` is empty or holds a point that is not on the curve.
    pub fn decode(public_keys: &[BlsPublicKey]) -> Option<Self> {
        let keys = public_keys.iter().map(|key| PublicKey::uncompress(&key.0).ok());
        let keys = keys.collect::<Option<Vec<_>>>()?;
        let groups = keys.chunks(4).map(compute_subset_sums).collect();
        Some(Self { member_count: keys.len(), groups, total_key: add_points(&keys)? })
    }

    /// Adds the signers' keys, or subtracts the absentees' from the total if they are fewer.
    fn aggregate_keys(&self, signers: &SignerBitmap) -> Option<PublicKey> {
        if !signers.is_well_formed(self.member_count) {
            return None;
        }
        let sum_keys = |inversion_mask: u8| {
            let nibbles = signers.0.iter().flat_map(|byte| [*byte, byte >> 4]);
            let selected = self.groups.iter().zip(nibbles).filter_map(|(sums, nibble)| {
                let subset = usize::from(nibble ^ inversion_mask) & (sums.len() - 1);
                (subset != 0).then(|| sums[subset])
            });
            add_points(&selected.collect::<Vec<_>>())
        };
        if signers.count_signers() <= self.member_count / 2 {
            return Some(sum_keys(0)?.to_public_key());
        }
        let mut key = self.total_key;
        if let Some(absent_key) = sum_keys(u8::MAX) {
            key.sub_aggregate(&absent_key);
        }
        Some(key.to_public_key())
    }

    fn verify_encoded(&self, signers: &SignerBitmap, message: &SigningMessage, sum: &[u8]) -> bool {
        (self.aggregate_keys(signers))
            .is_some_and(|key| verify_pairing(&key, SIGNATURE_TAG, message, sum))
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

/// Adds in bulk with one shared inversion per round. blst panics on an empty slice.
fn add_points<P>(points: &[P]) -> Option<<[P] as MultiPoint>::Output>
where
    [P]: MultiPoint,
{
    (!points.is_empty()).then(|| points.add())
}

/// `signature` is compressed or uncompressed. `key` is in the subgroup.
fn verify_pairing(key: &PublicKey, tag: &[u8], message: &SigningMessage, signature: &[u8]) -> bool {
    let key: &blst_p2_affine = key.into();
    // blst encodes the point at infinity as zeros.
    *key != blst_p2_affine::default()
        && Signature::sig_validate(signature, true)
            .is_ok_and(|point| verify_equation(key, tag, message.as_bytes(), (&point).into()))
}

pub fn verify_possession(
    public_key: &BlsPublicKey,
    message: &SigningMessage,
    proof: &BlsSignature,
) -> bool {
    PublicKey::key_validate(&public_key.0)
        .is_ok_and(|key| verify_pairing(&key, POSSESSION_TAG, message, &proof.0))
}

pub fn sum_shares(shares: &[BlsShare]) -> Option<BlsShare> {
    let points = shares.iter().map(|share| Signature::deserialize(&share.0).ok());
    let sum = add_points(&points.collect::<Option<Vec<_>>>()?)?;
    Some(BlsShare(sum.to_signature().serialize()))
}

pub fn compress_share(share: &BlsShare) -> Option<BlsSignature> {
    Some(BlsSignature(Signature::deserialize(&share.0).ok()?.compress()))
}
