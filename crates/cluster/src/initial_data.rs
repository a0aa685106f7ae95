//! Moves the data directory that `cluster init` made to the node's configured location.
//!
//! Only key generation may create a complete vote log, so the move happens at most once: the
//! source is durably gone before the destination appears. A destination that is deleted later
//! stays empty, and the node recovers as one that lost its disk. An interrupted move is resumed.
//! A marker with the node's key stays beside the source, so a later copy of the source is discarded.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use anyhow::{Context, Result};
use bexley_crypto::{CryptoProvider, NativeCrypto};
use bexley_node::{NodeConfig, keys::KeyDirectory};

/// Beside the node's configuration file.
pub const INITIAL_DATA_DIRECTORY: &str = "initial-data";

pub fn install_initial_data(config_path: &Path, config: &NodeConfig) -> Result<()> {
    let source = std::path::absolute(config_path)?.with_file_name(INITIAL_DATA_DIRECTORY);
    let destination = std::path::absolute(&config.data_directory)?;
    let seed = KeyDirectory::new(&config.key_directory).read_node_seed()?;
    let node_key = NativeCrypto.create_ed25519_signer(&seed).get_public_key();
    let marker = source.with_added_extension(format!("used-by-{node_key}"));
    move_once(&source, &destination, &marker)
        .with_context(|| format!("cannot move {} to {}", source.display(), destination.display()))
}

fn move_once(source: &Path, destination: &Path, marker: &Path) -> io::Result<()> {
    let staging = destination.with_added_extension("staging");
    if !source.exists() && !staging.exists() {
        return Ok(());
    }
    let source_parent = open_parent(source)?;
    source_parent.lock()?;
    // A destination with content has been used, so `source` is an old copy.
    let is_used = fs::read_dir(destination).is_ok_and(|mut entries| entries.next().is_some());
    if source.exists() {
        if !is_used && !marker.exists() {
            remove_tree(&staging)?;
            copy_tree(source, &staging)?;
            open_parent(&staging)?.sync_all()?;
        }
        File::create(marker)?.sync_all()?;
        let moved_source = source.with_added_extension("moved");
        remove_tree(&moved_source)?;
        fs::rename(source, &moved_source)?;
        source_parent.sync_all()?;
        remove_tree(&moved_source)?;
    }
    if is_used {
        remove_tree(&staging)?;
    } else if staging.exists() {
        fs::rename(&staging, destination)?;
    } else {
        return Ok(());
    }
    open_parent(destination)?.sync_all()
}

fn open_parent(path: &Path) -> io::Result<File> {
    File::open(path.parent().unwrap_or(path))
}

fn remove_tree(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    if source.is_dir() {
        fs::create_dir_all(destination)?;
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name();
            copy_tree(&source.join(&name), &destination.join(&name))?;
        }
    } else {
        fs::copy(source, destination)?;
    }
    File::open(destination)?.sync_all()
}
