//! Assembles a genesis header and ledger from public records, and writes nothing that a node would
//! refuse.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_client::get_wall_time;
use bexley_crypto::{CryptoProvider, NativeCrypto, verify_members};
use bexley_ledger::{GenesisLedgerBuilder, LedgerRestorer};
use bexley_storage::write_snapshot_file;
use bexley_terminal::{files::create_json_file, progress::create_spinner};
use bexley_types::{
    ChainParameters, Epoch, GenesisHeader, GovernanceKeys, MatcherSet, Member, PROTOCOL_VERSION,
    Tier, compute_genesis_registration_id,
    merkle::{MerkleTree, hash_leaf},
};
use rayon::prelude::*;

use super::parameters::check_parameters;
use crate::manifest::{GENESIS_FILE, GENESIS_SNAPSHOT_FILE};

pub struct GenesisDraft {
    pub chain_name: String,
    pub parameters: ChainParameters,
    pub governance: GovernanceKeys,
    pub validators: Vec<Member>,
    pub matchers: Vec<Member>,
    pub ledger: GenesisLedgerBuilder,
}

impl GenesisDraft {
    /// Creates `genesis.json` and `genesis.snapshot` in `directory`.
    pub fn write_genesis(self, directory: &Path) -> Result<Arc<GenesisHeader>> {
        let _spinner = create_spinner("Checking and writing genesis");
        let paths = [GENESIS_FILE, GENESIS_SNAPSHOT_FILE].map(|name| directory.join(name));
        for path in &paths {
            ensure!(!path.exists(), "{} exists", path.display());
        }
        check_parameters(&self.parameters)?;
        check_governance(&self.governance)?;
        let chunks: Vec<_> = self.ledger.build().collect();
        let leaf_digests = chunks.par_iter().map(|chunk| hash_leaf(chunk)).collect();
        let header = Arc::new(GenesisHeader {
            protocol_version: PROTOCOL_VERSION,
            chain_name: self.chain_name,
            timestamp: get_wall_time(),
            parameters: self.parameters,
            governance: self.governance,
            validators: self.validators,
            matchers: MatcherSet { epoch: Epoch(0), members: self.matchers },
            state_root: MerkleTree::new(leaf_digests).get_root(),
        });
        let results = rayon::join(|| check_members(&header), || check_ledger(&header, &chunks));
        results.0.and(results.1.context("the genesis ledger is invalid"))?;
        write_snapshot_file(&paths[1], &mut chunks.into_iter())?;
        create_json_file(&paths[0], &header)?;
        Ok(header)
    }
}

fn check_governance(GovernanceKeys { keys, threshold }: &GovernanceKeys) -> Result<()> {
    ensure!(
        (1..=keys.len()).contains(&usize::from(*threshold)),
        "the governance threshold {threshold} is not from 1 to the key count {}",
        keys.len()
    );
    let mut distinct_keys = BTreeSet::new();
    for key in keys {
        ensure!(NativeCrypto.is_valid_ed25519_key(key), "governance key {key} is not a valid key");
        ensure!(distinct_keys.insert(key), "governance key {key} is listed twice");
    }
    Ok(())
}

fn check_members(header: &GenesisHeader) -> Result<()> {
    let registration_id = compute_genesis_registration_id(&header.chain_name);
    for (tier, role, members) in [
        (Tier::Settlement, "validator", &header.validators),
        (Tier::OrderLog, "matcher", &header.matchers.members),
    ] {
        verify_members(&NativeCrypto, &registration_id, tier, Epoch(0), members).with_context(
            || {
                format!(
                    "the {role} records, counted from 0, are invalid for chain {:?}",
                    header.chain_name
                )
            },
        )?;
    }
    let (mut node_keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for member in header.validators.iter().chain(&header.matchers.members) {
        ensure!(node_keys.insert(member.node_key), "node_key {} has two roles", member.node_key);
        for address in [&member.peer_address, &member.client_address] {
            ensure!(addresses.insert(address), "address {address:?} is listed twice");
        }
    }
    Ok(())
}

fn check_ledger(header: &Arc<GenesisHeader>, chunks: &[Vec<u8>]) -> Result<()> {
    let mut restorer = LedgerRestorer::new(header.clone(), NativeCrypto::new_shared());
    chunks.iter().try_for_each(|chunk| restorer.add_chunk(chunk))?;
    Ok(restorer.finish().map(drop)?)
}
