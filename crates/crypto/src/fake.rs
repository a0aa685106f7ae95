//! An insecure provider for simulation: anyone who knows a public key can sign for it.
//!
//! A BLS key is an odd `u64`, and a share is `key * hash(message)` modulo 2^64, so shares add as
//! real ones do. Each value is followed by zero bytes; other bytes are "not on the curve".

use std::{
    hash::{DefaultHasher, Hasher},
    sync::Arc,
};

use bexley_types::{
    BlsPublicKey, BlsShare, BlsSignature, Ed25519PublicKey, Ed25519Signature, SignerBitmap,
    SigningMessage,
};

use crate::{
    BlsKeySet, BlsSigner, CryptoProvider, Ed25519Check, Ed25519Signer, SecretSeed, SharedCrypto,
};

pub struct FakeCrypto;

impl FakeCrypto {
    pub fn new_shared() -> SharedCrypto {
        Arc::new(Self)
    }
}

fn hash_to_odd_integer(prefix: &[u8], bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(prefix);
    hasher.write(bytes);
    hasher.finish() | 1
}

fn encode_point<const LENGTH: usize>(value: u64) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..8].copy_from_slice(&value.to_le_bytes());
    bytes
}

fn decode_point(bytes: &[u8]) -> Option<u64> {
    let (value, padding) = bytes.split_first_chunk()?;
    padding.iter().all(|byte| *byte == 0).then(|| u64::from_le_bytes(*value))
}

struct FakeEd25519Signer(Ed25519PublicKey);
struct FakeBlsSigner(u64);
struct FakeKeySet(Vec<u64>);

impl Ed25519Signer for FakeEd25519Signer {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.0
    }

    fn sign_message(&self, message: &SigningMessage) -> Ed25519Signature {
        Ed25519Signature(encode_point(hash_to_odd_integer(&self.0.0, message.as_bytes())))
    }
}

impl FakeBlsSigner {
    fn sign_with_tag(&self, tag: &[u8], message: &SigningMessage) -> u64 {
        self.0.wrapping_mul(hash_to_odd_integer(tag, message.as_bytes()))
    }
}

impl BlsSigner for FakeBlsSigner {
    fn get_public_key(&self) -> BlsPublicKey {
        BlsPublicKey(encode_point(self.0))
    }

    fn sign_message(&self, message: &SigningMessage) -> BlsShare {
        BlsShare(encode_point(self.sign_with_tag(b"SIG", message)))
    }

    fn prove_possession(&self, message: &SigningMessage) -> BlsSignature {
        BlsSignature(encode_point(self.sign_with_tag(b"POP", message)))
    }
}

impl FakeKeySet {
    fn verify_encoded(&self, signers: &SignerBitmap, message: &SigningMessage, sum: &[u8]) -> bool {
        if !signers.is_well_formed(self.0.len()) {
            return false;
        }
        let keys = signers.iter().map(|member| self.0[usize::from(member.0)]);
        let key = keys.fold(0, u64::wrapping_add);
        key != 0 && decode_point(sum) == Some(FakeBlsSigner(key).sign_with_tag(b"SIG", message))
    }
}

impl BlsKeySet for FakeKeySet {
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

impl CryptoProvider for FakeCrypto {
    fn create_ed25519_signer(&self, seed: &SecretSeed) -> Arc<dyn Ed25519Signer> {
        Arc::new(FakeEd25519Signer(Ed25519PublicKey(*blake3::hash(&seed.0).as_bytes())))
    }

    fn is_valid_ed25519_key(&self, public_key: &Ed25519PublicKey) -> bool {
        *public_key != Ed25519PublicKey::ZERO
    }

    fn verify_ed25519(&self, check: &Ed25519Check) -> bool {
        FakeEd25519Signer(check.public_key).sign_message(&check.message) == check.signature
    }

    fn find_invalid_ed25519(&self, checks: &[Ed25519Check]) -> Vec<usize> {
        (0..checks.len()).filter(|index| !self.verify_ed25519(&checks[*index])).collect()
    }

    fn create_bls_signer(&self, seed: &SecretSeed) -> Arc<dyn BlsSigner> {
        Arc::new(FakeBlsSigner(hash_to_odd_integer(b"KEY", &seed.0)))
    }

    fn verify_possession(
        &self,
        public_key: &BlsPublicKey,
        message: &SigningMessage,
        proof: &BlsSignature,
    ) -> bool {
        decode_point(&public_key.0)
            .is_some_and(|key| key != 0 && FakeBlsSigner(key).prove_possession(message) == *proof)
    }

    fn load_bls_keys(&self, public_keys: &[BlsPublicKey]) -> Option<Arc<dyn BlsKeySet>> {
        let keys = public_keys.iter().map(|key| decode_point(&key.0));
        Some(Arc::new(FakeKeySet(keys.collect::<Option<_>>()?)))
    }

    fn sum_bls_shares(&self, shares: &[BlsShare]) -> Option<BlsShare> {
        let mut values = shares.iter().map(|share| decode_point(&share.0));
        let first_value = values.next()??;
        let sum = values.try_fold(first_value, |sum, value| Some(sum.wrapping_add(value?)))?;
        Some(BlsShare(encode_point(sum)))
    }

    fn compress_bls_share(&self, share: &BlsShare) -> Option<BlsSignature> {
        Some(BlsSignature(encode_point(decode_point(&share.0)?)))
    }
}
