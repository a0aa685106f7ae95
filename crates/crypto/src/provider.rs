//! The signature primitives, as traits, so that the simulator can replace them with fast fakes.

use std::sync::Arc;

use bexley_types::{
    BlsPublicKey, BlsShare, BlsSignature, Ed25519PublicKey, Ed25519Signature, SignerBitmap,
    SigningMessage,
};

pub type SharedCrypto = Arc<dyn CryptoProvider>;

/// The 32 secret bytes from which a key is derived.
#[derive(Clone)]
pub struct SecretSeed(pub [u8; 32]);

pub struct Ed25519Check {
    pub public_key: Ed25519PublicKey,
    pub message: SigningMessage,
    pub signature: Ed25519Signature,
}

pub trait Ed25519Signer: Send + Sync {
    fn get_public_key(&self) -> Ed25519PublicKey;
    fn sign_message(&self, message: &SigningMessage) -> Ed25519Signature;
}

pub trait BlsSigner: Send + Sync {
    fn get_public_key(&self) -> BlsPublicKey;
    fn sign_message(&self, message: &SigningMessage) -> BlsShare;
    /// Signs under the proof-of-possession ciphersuite tag.
    fn prove_possession(&self, message: &SigningMessage) -> BlsSignature;
}

/// The decoded keys of one committee. Neither method checks a quorum. Both return `false` for a
/// malformed or empty bitmap, a point outside the subgroup, and a key or signature at infinity.
pub trait BlsKeySet: Send + Sync {
    fn verify_share(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        sum: &BlsShare,
    ) -> bool;

    fn verify_signature(
        &self,
        signers: &SignerBitmap,
        message: &SigningMessage,
        signature: &BlsSignature,
    ) -> bool;
}

pub trait CryptoProvider: Send + Sync {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer>;

    /// Returns `false` for a key that is not on the curve or has small order.
    fn is_valid_ed25519_key(&self, public_key: &Ed25519PublicKey) -> bool;

    /// Follows ZIP-215.
    fn verify_ed25519(&self, check: &Ed25519Check) -> bool;

    /// Returns the ascending indexes of the checks that `verify_ed25519` would refuse.
    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize>;

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner>;

    /// Also refuses a key at infinity or outside the subgroup.
    fn verify_possession(
        &self,
        public_key: &BlsPublicKey,
        message: &SigningMessage,
        proof: &BlsSignature,
    ) -> bool;

    /// `public_keys` passed `verify_possession` at registration. Returns `None` if one does not
    /// decode.
    fn load_bls_keys(&self, public_keys: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>>;

    /// Adds unverified points. Returns `None` if there is none, or one is not on the curve.
    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare>;

    /// Returns `None` if `share` is not on the curve.
    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature>;
}
