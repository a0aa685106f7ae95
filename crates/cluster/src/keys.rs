//! The Ed25519 key files of traders, issuers and governors.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_crypto::{CryptoProvider, Ed25519Signer, NativeCrypto};
use bexley_node::keys::{create_seed_file, read_seed_file};
use bexley_types::Ed25519PublicKey;

pub fn create_key_file(path: &Path) -> Result<Ed25519PublicKey> {
    Ok(NativeCrypto.create_ed25519_signer(&create_seed_file(path)?).get_public_key())
}

pub fn load_signer(path: &Path) -> Result<Arc<dyn Ed25519Signer>> {
    Ok(NativeCrypto.create_ed25519_signer(&read_seed_file(path)?))
}

/// Refuses a key that is not on the curve, or that has small order so that anyone can sign for it.
pub fn parse_public_key(text: &str) -> Result<Ed25519PublicKey> {
    let public_key = text.parse().context("expected 64 hexadecimal digits")?;
    ensure!(NativeCrypto.is_valid_ed25519_key(&public_key), "it is not a valid Ed25519 key");
    Ok(public_key)
}
