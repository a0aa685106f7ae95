//! The auditor's [`CryptoProvider`]. It accepts the same signatures as [`NativeCrypto`], but verifies
//! them only with `ed25519-zebra` and blst's safe API, so it cannot share a defect of this crate's
//! vector code, pairing loop or key tables.

use std::sync::Arc;

use bexley_types::{
    BlsPublicKey, BlsShare, BlsSignature, Ed25519PublicKey, SignerBitmap, SigningMessage,
};
use blst::{
    BLST_ERROR::BLST_SUCCESS,
    min_sig::{PublicKey, Signature},
};
use ed25519_zebra::batch;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{
    BlsKeySet, BlsSigner, CryptoProvider, Ed25519Check, Ed25519Signer, NativeCrypto, SecretSeed,
    SharedCrypto,
    bls::{POSSESSION_TAG, SIGNATURE_TAG},
    ed25519::derive_coefficient_seed,
};

pub struct ReferenceCrypto {
    coefficient_key: SecretSeed,
}

struct KeyList(Vec<PublicKey>);

impl ReferenceCrypto {
    /// A random `coefficient_key` makes the coefficients of Ed25519 batches unpredictable.
    pub fn new_shared(coefficient_key: SecretSeed) -> SharedCrypto {
        Arc::new(Self { coefficient_key })
    }
}

fn create_item(check: &Ed25519Check) -> batch::Item {
    (check.public_key.0.into(), check.signature.0.into(), check.message.as_bytes()).into()
}

impl CryptoProvider for ReferenceCrypto {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer> {
        NativeCrypto.create_ed25519_signer(seed)
    }

    fn is_valid_ed25519_key(&self, public_key: &Ed25519PublicKey) -> bool {
        NativeCrypto.is_valid_ed25519_key(public_key)
    }

    fn verify_ed25519(&self, check: &Ed25519Check) -> bool {
        create_item(check).verify_single().is_ok()
    }

    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize> {
        let mut verifier = batch::Verifier::new();
        checks.iter().for_each(|check| verifier.queue(create_item(check)));
        let seed = blake3::keyed_hash(&self.coefficient_key.0, &derive_coefficient_seed(checks));
        if verifier.verify(ChaCha20Rng::from_seed(seed.into())).is_ok() {
            return Vec::new();
        }
        (0..checks.len()).filter(|index| !self.verify_ed25519(&checks[*index])).collect()
    }

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner> {
        NativeCrypto.create_bls_signer(seed)
    }

    fn verify_possession(
        &self,
        public_key: &BlsPublicKey,
        message: &SigningMessage,
        proof: &BlsSignature,
    ) -> bool {
        PublicKey::key_validate(&public_key.0)
            .is_ok_and(|key| verify_aggregate(&[&key], POSSESSION_TAG, message, &proof.0))
    }

    fn load_bls_keys(&self, public_keys: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>> {
        let keys = public_keys.iter().map(|key| PublicKey::uncompress(&key.0).ok());
        let keys = keys.collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())?;
        Some(Arc::new(KeyList(keys)))
    }

    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare> {
        NativeCrypto.sum_bls_shares(shares)
    }

    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature> {
        NativeCrypto.compress_bls_share(share)
    }
}

impl KeyList {
    fn verify_encoded(&self, signers: &SignerBitmap, message: &SigningMessage, sum: &[u8]) -> bool {
        let keys = signers.iter().map(|member| &self.0[usize::from(member.0)]);
        signers.is_well_formed(self.0.len())
            && verify_aggregate(&keys.collect::<Vec<_>>(), SIGNATURE_TAG, message, sum)
    }
}

impl BlsKeySet for KeyList {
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

/// blst refuses `keys` that are empty, or whose sum is at infinity.
fn verify_aggregate(
    keys: &[&PublicKey],
    tag: &[u8],
    message: &SigningMessage,
    signature: &[u8],
) -> bool {
    Signature::sig_validate(signature, true).is_ok_and(|point| {
        point.fast_aggregate_verify(false, message.as_bytes(), tag, keys) == BLST_SUCCESS
    })
}
