//! Ed25519 under ZIP-215, so that single and batch verification accept the same signatures.
//!
//! The library prefixes each message with its namespace's length. With the empty namespace that
//! prefix is the leading 0 of a [`SigningMessage`], so the signatures are plain RFC 8032 ones.

use std::sync::LazyLock;

use bexley_types::{Ed25519PublicKey, Ed25519Signature, SigningMessage};
use commonware_codec::{Copying, Read};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

#[cfg(target_arch = "x86_64")]
use crate::ed25519_vector::InstructionSet;
use crate::{Ed25519Check, Ed25519Signer, SecretSeed};

const NAMESPACE: &[u8] = b"";
/// A failed batch is split into batches of the next size, and finally verified singly.
const BATCH_SIZES: [usize; 2] = [2_048, 32];

/// The batch verifier. All give the same result for any input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ed25519Backend {
    /// The library, which uses NEON on Arm.
    Commonware,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Ifma,
}

pub struct Signer(SigningKey);

impl Signer {
    pub fn new(seed: &SecretSeed) -> Self {
        Self(convert_bytes(&seed.0))
    }
}

impl Ed25519Signer for Signer {
    fn get_public_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.0.verifying_key()[..].try_into().expect("a key has 32 bytes"))
    }

    fn sign_message(&self, message: &SigningMessage) -> Ed25519Signature {
        let signature = self.0.sign(NAMESPACE, get_body(message));
        Ed25519Signature(signature[..].try_into().expect("a signature has 64 bytes"))
    }
}

fn convert_bytes<T: Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::read_cfg(&mut Copying(bytes), &()).expect("any bytes of the type's length decode")
}

fn get_body(message: &SigningMessage) -> &[u8] {
    &message.as_bytes()[1..]
}

pub fn is_valid_key(public_key: &Ed25519PublicKey) -> bool {
    CompressedEdwardsY(public_key.0).decompress().is_some_and(|point| !point.is_small_order())
}

/// Returns whether anyone can sign for `public_key`. It compares bytes, so it suits millions of keys.
pub fn has_small_order(public_key: &Ed25519PublicKey) -> bool {
    static Y_COORDINATES: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
        // ZIP-215 also accepts y = 0 and y = 1 encoded as p and p + 1.
        let unreduced = [0xed, 0xee]
            .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
        let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
        canonical.chain(unreduced).map(clear_sign_bit).collect()
    });
    Y_COORDINATES.contains(&clear_sign_bit(public_key.0))
}

fn clear_sign_bit(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

pub fn verify_signature(check: &Ed25519Check) -> bool {
    let public_key: VerifyingKey = convert_bytes(&check.public_key.0);
    public_key.verify(NAMESPACE, get_body(&check.message), &convert_bytes(&check.signature.0))
}

impl Ed25519Backend {
    /// Yields the backends that this processor supports, the fastest first.
    pub fn iter_available() -> impl Iterator<Item = Self> {
        [
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma.is_available().then_some(Self::Ifma),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2.is_available().then_some(Self::Avx2),
            Some(Self::Commonware),
        ]
        .into_iter()
        .flatten()
    }

    pub fn detect() -> Self {
        Self::iter_available().next().expect("the library is always available")
    }

    /// Smaller batches are slower than single verification.
    fn get_min_batch_size(self) -> usize {
        match self {
            Self::Commonware => 6,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => 10,
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => 3,
        }
    }

    /// Returns the ascending indexes of the invalid checks.
    pub fn find_invalid_signatures(self, checks: &[Ed25519Check]) -> Vec<usize> {
        let mut invalid_indexes = Vec::new();
        collect_invalid_indexes(self, checks, 0, &BATCH_SIZES, &mut invalid_indexes);
        invalid_indexes
    }

    /// Returns whether all of `checks`, which is not empty, are valid.
    pub fn verify_batch(self, checks: &[Ed25519Check]) -> bool {
        let rng = ChaCha20Rng::from_seed(derive_coefficient_seed(checks));
        match self {
            Self::Commonware => verify_with_commonware(checks, rng),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => InstructionSet::Avx2.verify_batch(checks, rng),
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => InstructionSet::Ifma.verify_batch(checks, rng),
        }
    }
}

fn collect_invalid_indexes(
    backend: Ed25519Backend,
    checks: &[Ed25519Check],
    first_index: usize,
    batch_sizes: &[usize],
    invalid_indexes: &mut Vec<usize>,
) {
    let Some((&batch_size, smaller_sizes)) = batch_sizes.split_first() else {
        let invalid =
            checks.iter().zip(first_index..).filter(|(check, _)| !verify_signature(check));
        return invalid_indexes.extend(invalid.map(|(_, index)| index));
    };
    for (batch, index) in checks.chunks(batch_size).zip((first_index..).step_by(batch_size)) {
        // A batch that fits the next size is verified there, so that no batch is verified twice.
        let min_size = smaller_sizes.first().map_or(backend.get_min_batch_size(), |size| size + 1);
        if batch.len() < min_size || !backend.verify_batch(batch) {
            collect_invalid_indexes(backend, batch, index, smaller_sizes, invalid_indexes);
        }
    }
}

fn verify_with_commonware(checks: &[Ed25519Check], mut rng: ChaCha20Rng) -> bool {
    let items: Vec<(VerifyingKey, Signature)> = (checks.iter())
        .map(|check| (convert_bytes(&check.public_key.0), convert_bytes(&check.signature.0)))
        .collect();
    VerifyingKey::verify_batch(
        &mut rng,
        &items,
        |index, (public_key, signature)| {
            let message = get_body(&checks[index].message);
            BatchEntry { namespace: NAMESPACE, message, public_key, signature }
        },
        &Sequential,
    )
}

/// Hashes the whole batch (Fiat-Shamir), so a signer fixes every signature before it can compute
/// any coefficient, which has at least 127 bits.
pub fn derive_coefficient_seed(checks: &[Ed25519Check]) -> [u8; 32] {
    // One contiguous buffer lets BLAKE3 hash its chunks in parallel lanes.
    let mut transcript = Vec::with_capacity(checks.len() * 256);
    for check in checks {
        let message = check.message.as_bytes();
        transcript.extend_from_slice(&check.public_key.0);
        transcript.extend_from_slice(&check.signature.0);
        transcript.extend_from_slice(&(message.len() as u64).to_le_bytes());
        transcript.extend_from_slice(message);
    }
    blake3::derive_key("bexley ed25519 batch coefficients v1", &transcript)
}
