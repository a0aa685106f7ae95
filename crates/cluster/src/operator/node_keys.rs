//! Generates a node's keys on its own machine.
//!
//! An existing key is reused and never registered again: only a key that was generated just now is
//! known to have signed nothing.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use bexley_crypto::{BlsSigner, CryptoProvider, NativeCrypto, create_member};
use bexley_node::{NodeConfig, NodeRole, keys::KeyDirectory};
use bexley_storage::register_epoch_key;
use bexley_types::{ChainId, Epoch, Member, NodeKey, Tier};

pub struct NodeKeys {
    pub key_directory: KeyDirectory,
    pub data_directory: PathBuf,
}

pub fn get_tier(role: NodeRole) -> Tier {
    if role == NodeRole::Validator { Tier::Settlement } else { Tier::OrderLog }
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
        if let Some(seed) = self.key_directory.read_epoch_seed(epoch)? {
            return Ok(NativeCrypto.create_bls_signer(&seed));
        }
        let seed = self.key_directory.create_epoch_seed(epoch)?;
        register_epoch_key(&self.data_directory, epoch)?;
        Ok(NativeCrypto.create_bls_signer(&seed))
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
