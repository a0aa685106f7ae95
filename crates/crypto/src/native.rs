//! The production [`CryptoProvider`].

use std::sync::Arc;

use bexley_types::{
    AccountId, BlsPublicKey, BlsShare, BlsSignature, Ed25519PublicKey, SigningMessage, encode_value,
};

use crate::{
    BlsKeySet, BlsSigner, CryptoProvider, Ed25519Check, Ed25519Signer, SecretSeed, SharedCrypto,
    bls, ed25519,
};

/// Ed25519 under ZIP-215, and BLS12-381 with signatures in G1.
pub struct NativeCrypto;

impl NativeCrypto {
    pub fn new_shared() -> SharedCrypto {
        Arc::new(Self)
    }
}

impl CryptoProvider for NativeCrypto {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer> {
        Arc::new(ed25519::Signer::new(seed))
    }

    fn is_valid_ed25519_key(&self, public_key: &Ed25519PublicKey) -> bool {
        ed25519::is_valid_key(public_key)
    }

    fn verify_ed25519(&self, check: &Ed25519Check) -> bool {
        ed25519::verify_signature(check)
    }

    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize> {
        ed25519::Ed25519Backend::detect().find_invalid_signatures(checks)
    }

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner> {
        Arc::new(bls::Signer::new(seed))
    }

    fn verify_possession(
        &self,
        public_key: &BlsPublicKey,
        message: &SigningMessage,
        proof: &BlsSignature,
    ) -> bool {
        bls::verify_possession(public_key, message, proof)
    }

    fn load_bls_keys(&self, public_keys: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>> {
        Some(Arc::new(bls::KeySet::decode(public_keys)?))
    }

    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare> {
        bls::sum_shares(shares)
    }

    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature> {
        bls::compress_share(share)
    }
}

/// Derives the key of a generated test account. Anyone who knows `cluster_seed` has the key.
pub fn derive_test_seed(cluster_seed: u64, account: AccountId) -> SecretSeed {
    let material = encode_value(&(cluster_seed, account));
    SecretSeed(blake3::derive_key("bexley generated test account v1", &material))
}
