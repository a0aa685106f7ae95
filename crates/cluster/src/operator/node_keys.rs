//! Generates a node's keys on its own machine.
//!
//! An existing key is reused and never registered again: only a key that was generated just now is
//! known to have signed nothing.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, chown},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result};
use bexley_crypto::{BlsSigner, CryptoProvider, NativeCrypto, create_member};
use bexley_node::{
    NodeConfig, NodeRole,
    keys::{KeyDirectory, create_seed_file},
};
use bexley_storage::register_epoch_key;
use bexley_types::{BlsPublicKey, ChainId, Epoch, Member, NodeKey, Tier};
use rustix::{
    process::{Uid, geteuid},
    thread::set_thread_uid,
};
use tempfile::TempPath;

pub struct NodeKeys {
    pub key_directory: KeyDirectory,
    pub data_directory: PathBuf,
}

pub fn get_tier(role: NodeRole) -> Tier {
    if role == NodeRole::Validator { Tier::Settlement } else { Tier::OrderLog }
}

/// Creates the directory if it is missing.
fn lock_directory(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::open(path)?;
    directory.lock()?;
    Ok(directory)
}

impl NodeKeys {
    pub fn for_config(config: &NodeConfig) -> Self {
        Self {
            key_directory: KeyDirectory::new(&config.key_directory),
            data_directory: config.data_directory.clone(),
        }
    }

    pub fn ensure_node_key(&self) -> Result<NodeKey> {
        let directory = &self.key_directory;
        let has_key = directory.get_node_key_path().exists();
        let seed =
            if has_key { directory.read_node_seed()? } else { directory.create_node_seed()? };
        Ok(NativeCrypto.create_ed25519_signer(&seed).get_public_key())
    }

    pub fn ensure_epoch_key(&self, epoch: Epoch) -> Result<Arc<dyn BlsSigner>> {
        let path = self.key_directory.get_epoch_key_path(epoch);
        let describe_failure = || format!("cannot create key file {}", path.display());
        // Without the lock, a delayed run could register a log after another run's key has signed.
        let directory =
            lock_directory(path.parent().expect("it has a name")).with_context(describe_failure)?;
        let seed = match self.key_directory.read_epoch_seed(epoch)? {
            Some(seed) => seed,
            None => {
                // Only a registered key gets its name, so a repetition after a failure starts anew.
                let unregistered_path =
                    path.with_extension(format!("{:016x}.tmp", rand::random::<u64>()));
                let seed = create_seed_file(&unregistered_path)?;
                let public_key = NativeCrypto.create_bls_signer(&seed).get_public_key();
                let unregistered_path = TempPath::try_from_path(unregistered_path)?;
                // Under `sudo`, the node's user could otherwise not read its key or write its vote log.
                if geteuid().is_root() {
                    let owner = directory.metadata().with_context(describe_failure)?;
                    chown(&unregistered_path, Some(owner.uid()), None)
                        .with_context(describe_failure)?;
                    self.register_key_as_user(epoch, &public_key, Uid::from_raw(owner.uid()));
                }
                register_epoch_key(&self.data_directory, epoch, &public_key)?;
                unregistered_path.persist_noclobber(&path).with_context(describe_failure)?;
                seed
            }
        };
        directory.sync_all().with_context(describe_failure)?;
        Ok(NativeCrypto.create_bls_signer(&seed))
    }

    /// Creates the files of a registration as `user`, which unlike `chown` gives away no file behind
    /// a link. A failure is ignored, because the caller repeats the registration with its own rights.
    fn register_key_as_user(&self, epoch: Epoch, public_key: &BlsPublicKey, user: Uid) {
        thread::scope(|scope| {
            scope.spawn(|| {
                set_thread_uid(user)
                    .map(|()| register_epoch_key(&self.data_directory, epoch, public_key).is_ok())
            });
        });
    }

    /// Generates the keys that are missing, and returns the node's public record for `epoch`.
    pub fn create_member(
        &self,
        registration_id: &ChainId,
        tier: Tier,
        epoch: Epoch,
        (peer_address, client_address): (String, String),
    ) -> Result<Member> {
        let (node_key, signer) = (self.ensure_node_key()?, self.ensure_epoch_key(epoch)?);
        Ok(create_member(
            registration_id,
            tier,
            epoch,
            node_key,
            &*signer,
            peer_address,
            client_address,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Generates the key of epoch 0 if there is none.
    fn has_complete_vote_log(keys: &NodeKeys) -> bool {
        let public_key = keys.ensure_epoch_key(Epoch(0)).unwrap().get_public_key();
        bexley_storage::has_complete_vote_log(&keys.data_directory, Epoch(0), &public_key).unwrap()
    }

    #[test]
    fn concurrent_runs_return_one_key() {
        let directory = tempfile::TempDir::new().unwrap();
        let key_directory = KeyDirectory::new(directory.path().join("keys"));
        let keys = NodeKeys { key_directory, data_directory: directory.path().join("data") };
        let public_keys = std::thread::scope(|scope| {
            let ensure_key = || keys.ensure_epoch_key(Epoch(0)).unwrap().get_public_key();
            [(); 8].map(|()| scope.spawn(ensure_key)).map(|thread| thread.join().unwrap())
        });
        assert!(public_keys.iter().all(|key| *key == public_keys[0]));
    }

    #[test]
    fn a_key_belongs_to_the_owner_of_its_directory() {
        let directory = tempfile::TempDir::new().unwrap();
        if geteuid().is_root() {
            chown(directory.path(), Some(1234), None).unwrap();
        }
        let key_directory = KeyDirectory::new(directory.path());
        let keys = NodeKeys { key_directory, data_directory: directory.path().join("data") };
        keys.ensure_epoch_key(Epoch(1)).unwrap();
        let key_metadata = keys.key_directory.get_epoch_key_path(Epoch(1)).metadata().unwrap();
        assert_eq!(key_metadata.uid(), directory.path().metadata().unwrap().uid());
        for name in
            ["", "vote_log.lock", "vote_log", "vote_log/first_segment", "vote_log/complete-1"]
        {
            let metadata = keys.data_directory.join(name).metadata().unwrap();
            assert_eq!(metadata.uid(), key_metadata.uid(), "{name}");
        }
    }

    #[test]
    fn registers_the_key_when_a_failed_attempt_is_repeated() {
        let directory = tempfile::TempDir::new().unwrap();
        let key_directory = KeyDirectory::new(directory.path().join("keys"));
        let keys = NodeKeys { key_directory, data_directory: directory.path().join("data") };
        File::create(&keys.data_directory).unwrap();
        assert!(keys.ensure_epoch_key(Epoch(0)).is_err());
        std::fs::remove_file(&keys.data_directory).unwrap();
        assert!(has_complete_vote_log(&keys));

        // A published key may have signed, so it never vouches for another log.
        std::fs::remove_dir_all(&keys.data_directory).unwrap();
        assert!(!has_complete_vote_log(&keys));
    }

    #[test]
    fn a_restored_key_does_not_trust_the_log_of_a_recreated_key() {
        let directory = tempfile::TempDir::new().unwrap();
        let key_directory = KeyDirectory::new(directory.path().join("keys"));
        let keys = NodeKeys { key_directory, data_directory: directory.path().join("data") };
        assert!(has_complete_vote_log(&keys));
        let key_path = keys.key_directory.get_epoch_key_path(Epoch(0));
        let backup_path = directory.path().join("backup.key");
        std::fs::rename(&key_path, &backup_path).unwrap();
        std::fs::remove_dir_all(&keys.data_directory).unwrap();
        assert!(has_complete_vote_log(&keys));

        std::fs::rename(&backup_path, &key_path).unwrap();
        assert!(!has_complete_vote_log(&keys));
    }
}
