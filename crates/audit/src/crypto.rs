//! The signature verifier of every audit and export.

use bexley_crypto::{ReferenceCrypto, SecretSeed, SharedCrypto};

pub fn create_crypto() -> SharedCrypto {
    ReferenceCrypto::new_shared(SecretSeed(rand::random()))
}
