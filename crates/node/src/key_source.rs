//! Supplies the replica's BLS keys from the key directory, where one may appear at any time.

use std::path::PathBuf;

use bexley_crypto::SharedCrypto;
use bexley_replica::{EpochKey, KeySource};
use bexley_storage::has_complete_vote_log;
use bexley_types::Epoch;

use crate::keys::KeyDirectory;

pub(crate) struct FileKeySource {
    pub keys: KeyDirectory,
    pub data_directory: PathBuf,
    pub crypto: SharedCrypto,
}

impl KeySource for FileKeySource {
    fn load_epoch_key(&self, epoch: Epoch) -> Option<EpochKey> {
        let seed = self.keys.read_epoch_seed(epoch).unwrap_or_else(|error| {
            tracing::error!(%epoch, %error, "the node cannot sign in this epoch");
            None
        })?;
        let signer = self.crypto.create_bls_signer(&seed);
        let has_complete_vote_log =
            has_complete_vote_log(&self.data_directory, epoch, &signer.get_public_key())
                .inspect_err(|error| {
                    tracing::error!(%epoch, %error, "the node cannot sign in this epoch");
                })
                .ok()?;
        Some(EpochKey { signer, has_complete_vote_log })
    }

    fn erase_epoch_key(&self, epoch: Epoch) {
        match self.keys.erase_epoch_seed(epoch) {
            Ok(()) => tracing::info!(%epoch, "erased a retired key; erase its backups too"),
            Err(error) => tracing::error!(%error, "a retired key remains; delete the file"),
        }
    }
}
