//! The keys with which an issuer's commands decrypt withdrawals' destinations.

use std::{cell::RefCell, collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use bexley_client::{DecryptionError, DecryptionKeys};
use bexley_node::keys::read_seed_file;
use bexley_types::{ChainId, Ed25519PublicKey, Withdrawal};
use clap::Args;

use crate::chain::ChainOptions;

#[derive(Args)]
pub struct DecryptionOptions {
    /// A key file that decrypts destinations, which is the issuer's unless it has published another.
    /// Repeat it for replaced keys [default: the generated issuer key, with --directory]
    #[arg(long = "decryption-key", visible_alias = "issuer-key", value_name = "FILE")]
    decryption_keys: Vec<PathBuf>,
}

pub struct DestinationReader {
    chain_id: ChainId,
    keys: DecryptionKeys,
    /// The missing keys that a warning has named.
    reported_keys: RefCell<BTreeSet<Ed25519PublicKey>>,
}

impl DecryptionOptions {
    pub fn create_reader(&self, chain: &ChainOptions) -> Result<DestinationReader> {
        let default_path = (chain.get_generated_issuer_key_path())
            .filter(|path| self.decryption_keys.is_empty() && path.exists());
        let seeds = self.decryption_keys.iter().chain(&default_path).map(read_seed_file);
        let keys = DecryptionKeys::new(seeds.collect::<Result<Vec<_>, _>>()?);
        Ok(DestinationReader {
            chain_id: chain.read_genesis()?.compute_chain_id(),
            keys,
            reported_keys: RefCell::default(),
        })
    }
}

impl DestinationReader {
    /// Replaces an encrypted destination by its text. After an error it stays encrypted.
    pub fn decrypt_destination(&self, withdrawal: &mut Withdrawal) -> Result<(), DecryptionError> {
        withdrawal.destination = self.keys.read_destination(&self.chain_id, withdrawal)?;
        Ok(())
    }

    /// Like [`Self::decrypt_destination`], but prints the error, and that of a missing key once.
    pub fn decrypt_or_warn(&self, withdrawal: &mut Withdrawal) {
        match self.decrypt_destination(withdrawal) {
            Ok(()) => {}
            Err(DecryptionError::MissingKey { encryption_key }) => {
                if self.reported_keys.borrow_mut().insert(encryption_key) {
                    eprintln!(
                        "warning: the destinations for the key {encryption_key} stay encrypted; pass its file as --decryption-key"
                    );
                }
            }
            Err(error @ DecryptionError::InvalidCiphertext) => {
                let (asset, sequence) =
                    (withdrawal.asset, withdrawal.payout_sequence.unwrap_or_default());
                eprintln!("warning: asset {asset}, payout_sequence {sequence}: {error}");
            }
        }
    }
}
