//! Loads the genesis files.

use std::{fs, path::Path};

use bexley_genesis::verify_genesis_cached;
use bexley_storage::SnapshotFile;
use bexley_types::{
    GENESIS_FORMAT_VERSION, GenesisHeader, merkle::MerkleTree, strip_byte_order_mark,
};
use serde::Deserialize;

use crate::NodeError;

/// Reads a JSON genesis header, and refuses one of another version or with an unproven key.
pub fn read_genesis(path: impl AsRef<Path>) -> Result<GenesisHeader, NodeError> {
    /// Parsed first, because another version may have other fields.
    #[derive(Deserialize)]
    struct Versioned {
        protocol_version: u16,
    }

    let path = path.as_ref();
    let bytes = fs::read(path).map_err(NodeError::for_file("read", path))?;
    let bytes = strip_byte_order_mark(&bytes);
    let convert_error = |error| NodeError::for_content(path, error);
    let Versioned { protocol_version } = serde_json::from_slice(bytes).map_err(convert_error)?;
    if protocol_version != GENESIS_FORMAT_VERSION {
        return Err(NodeError::ProtocolVersion { path: path.into(), version: protocol_version });
    }
    let genesis = serde_json::from_slice(bytes).map_err(convert_error)?;
    verify_genesis_cached(&genesis).map_err(|error| NodeError::for_content(path, error))?;
    Ok(genesis)
}

/// Checks the snapshot's manifest, against which each chunk is checked when it is read.
pub fn verify_genesis_snapshot(path: &Path, genesis: &GenesisHeader) -> Result<(), NodeError> {
    let root = MerkleTree::new(SnapshotFile::open(path)?.get_manifest().to_vec()).get_root();
    if root != genesis.state_root {
        return Err(NodeError::GenesisRoot {
            path: path.into(),
            root,
            state_root: genesis.state_root,
        });
    }
    Ok(())
}
