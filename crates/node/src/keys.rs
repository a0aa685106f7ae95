//! Key files. Each holds one seed as 64 hexadecimal digits.
//!
//! A key file is never replaced, and is refused if its group or other users have any access.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use bexley_crypto::SecretSeed;
use bexley_types::{Epoch, strip_byte_order_mark};

use crate::NodeError;

const MAX_KEY_FILE_BYTES: u64 = 128;

/// A node's keys: `node.key` (Ed25519), and `epoch-N.key` (BLS) for each of its epochs.
#[derive(Clone, Debug)]
pub struct KeyDirectory(PathBuf);

impl KeyDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn get_node_key_path(&self) -> PathBuf {
        self.0.join("node.key")
    }

    pub fn get_epoch_key_path(&self, epoch: Epoch) -> PathBuf {
        self.0.join(format!("epoch-{epoch}.key"))
    }

    pub fn create_node_seed(&self) -> Result<SecretSeed, NodeError> {
        create_seed_file(self.get_node_key_path())
    }

    pub fn read_node_seed(&self) -> Result<SecretSeed, NodeError> {
        read_seed_file(self.get_node_key_path())
    }

    /// Returns `None` if the node has no key for `epoch`.
    pub fn read_epoch_seed(&self, epoch: Epoch) -> Result<Option<SecretSeed>, NodeError> {
        match read_seed_file(self.get_epoch_key_path(epoch)) {
            Err(NodeError::File { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Deletes the key of `epoch`, and overwrites its content.
    pub(crate) fn erase_epoch_seed(&self, epoch: Epoch) -> Result<(), NodeError> {
        let path = self.get_epoch_key_path(epoch);
        let erase_file = || {
            // A key of mode 0400 is valid too.
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            let mut file = OpenOptions::new().write(true).open(&path)?;
            // An overwritten file that still had its name would stop the next start.
            fs::remove_file(&path)?;
            File::open(&self.0)?.sync_all()?;
            file.write_all(&[0; MAX_KEY_FILE_BYTES as usize])?;
            file.sync_all()
        };
        erase_file().map_err(NodeError::for_file("erase key file", &path))
    }

    /// Reads every key file, so that a bad one stops the node at start and not at its epoch.
    pub(crate) fn check_key_files(&self) -> Result<(), NodeError> {
        let convert_error = NodeError::for_file("list", &self.0);
        for entry in self.0.read_dir().map_err(&convert_error)? {
            let path = entry.map_err(&convert_error)?.path();
            if path.extension().is_some_and(|extension| extension == "key") {
                read_seed_file(path)?;
            }
        }
        Ok(())
    }
}

/// Draws a seed from the operating system.
pub fn generate_seed() -> Result<SecretSeed, NodeError> {
    let mut seed = SecretSeed([0; 32]);
    getrandom::fill(&mut seed.0)
        .map_err(|error| NodeError::for_system("draw randomness")(error.into()))?;
    Ok(seed)
}

/// Generates a seed and stores it with [`write_seed_file`].
pub fn create_seed_file(path: impl AsRef<Path>) -> Result<SecretSeed, NodeError> {
    let seed = generate_seed()?;
    write_seed_file(path, &seed)?;
    Ok(seed)
}

/// Durably creates `path` with mode 0600, and its missing ancestors with mode 0700. It fails if
/// `path` exists.
pub fn write_seed_file(path: impl AsRef<Path>, seed: &SecretSeed) -> Result<(), NodeError> {
    let path = path.as_ref();
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let directory = parent.unwrap_or(Path::new("."));
    let write_file = || {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        (file.write_all(format!("{}\n", hex::encode(seed.0)).as_bytes()))
            .and_then(|()| file.sync_all())
            .inspect_err(|_| _ = fs::remove_file(path))?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(NodeError::for_file("create key file", path))
}

pub fn read_seed_file(path: impl AsRef<Path>) -> Result<SecretSeed, NodeError> {
    let path = path.as_ref();
    let convert_error = NodeError::for_file("read key file", path);
    let file = File::open(path).map_err(&convert_error)?;
    let mode = file.metadata().map_err(&convert_error)?.mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(NodeError::KeyPermissions { path: path.into(), mode });
    }
    let mut text = Vec::new();
    file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut text).map_err(&convert_error)?;
    let mut seed = SecretSeed([0; 32]);
    // The decoder's error quotes the file's content, so it is omitted.
    hex::decode_to_slice(strip_byte_order_mark(&text).trim_ascii(), &mut seed.0)
        .map_err(|_| NodeError::for_content(path, "expected 64 hexadecimal digits"))?;
    Ok(seed)
}
