//! Records the large genesis headers that this user has verified (journal/client-trust.md).
//!
//! An entry is an empty file named by the chain ID, which hashes the whole header. It is in the
//! user's cache directory, because a file beside `genesis.json` could come from that file's author.

use std::{fs, path::Path};

use bexley_crypto::NativeCrypto;
use bexley_types::GenesisHeader;

use crate::{GenesisError, verify_genesis};

/// A header with fewer members is verified each time, and gets no entry.
pub(crate) const MIN_CACHED_MEMBER_COUNT: usize = 32;

/// Like [`verify_genesis`] with native cryptography, but once per user and machine.
pub fn verify_genesis_cached(genesis: &GenesisHeader) -> Result<(), GenesisError> {
    let directory = dirs::cache_dir().map(|cache| cache.join("bexley/verified-genesis"));
    verify_with_cache(genesis, directory.as_deref())
}

pub(crate) fn verify_with_cache(
    genesis: &GenesisHeader,
    directory: Option<&Path>,
) -> Result<(), GenesisError> {
    let member_count = genesis.validators.len() + genesis.matchers.members.len();
    let Some(directory) = directory.filter(|_| member_count >= MIN_CACHED_MEMBER_COUNT) else {
        return verify_genesis(&NativeCrypto, genesis);
    };
    let entry = directory.join(genesis.compute_chain_id().to_string());
    if !entry.exists() {
        verify_genesis(&NativeCrypto, genesis)?;
        // A failed write only makes the next call verify again.
        fs::create_dir_all(directory).and_then(|()| fs::write(entry, [])).ok();
    }
    Ok(())
}
