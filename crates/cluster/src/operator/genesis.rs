//! Assembles a genesis header and ledger from public records, and writes nothing that a node would
//! refuse.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use bexley_client::get_wall_time;
use bexley_crypto::NativeCrypto;
use bexley_genesis::{GenesisError, verify_genesis, verify_genesis_cached};
use bexley_ledger::{GenesisLedgerBuilder, Ledger, LedgerRestorer};
use bexley_node::{read_genesis, verify_genesis_snapshot};
use bexley_storage::{SnapshotFile, write_snapshot_file};
use bexley_terminal::{files::create_json_file, progress::create_spinner};
use bexley_types::{
    ChainParameters, Epoch, GENESIS_FORMAT_VERSION, GenesisHeader, GovernanceKeys, MatcherSet,
    Member, MemberRegions, RulesVersion,
    merkle::{MerkleTree, hash_leaf},
};
use rayon::prelude::*;

use super::parameters::check_parameters;
use crate::manifest::{GENESIS_FILE, GENESIS_SNAPSHOT_FILE};

pub struct GenesisDraft {
    pub chain_name: String,
    pub parameters: ChainParameters,
    pub rules_version: RulesVersion,
    /// `None` is the default lease.
    pub ledger_lease_us: Option<u64>,
    pub governance: GovernanceKeys,
    pub validators: Vec<Member>,
    pub matchers: Vec<Member>,
    pub regions: MemberRegions,
    pub ledger: GenesisLedgerBuilder,
}

impl GenesisDraft {
    /// Creates `genesis.json` and `genesis.snapshot` in `directory`.
    pub fn write_genesis(mut self, directory: &Path) -> Result<Arc<GenesisHeader>> {
        let _spinner = create_spinner("Checking and writing genesis");
        let paths = [GENESIS_FILE, GENESIS_SNAPSHOT_FILE].map(|name| directory.join(name));
        for path in &paths {
            ensure!(!path.exists(), "{} exists", path.display());
        }
        self.ledger.set_rules_version(self.rules_version);
        if let Some(lease_us) = self.ledger_lease_us {
            ensure!(
                self.rules_version.get_config().has_ledger_lease,
                "a ledger lease needs rules version 4"
            );
            self.ledger.set_ledger_lease_us(lease_us);
        }
        ensure!(
            self.regions.is_empty() || self.rules_version.get_config().has_regions,
            "a member's region needs rules version 4"
        );
        self.ledger.set_regions(&self.validators, &self.matchers, &self.regions);
        let chunks: Vec<_> = self.ledger.build().collect();
        let leaf_digests = chunks.par_iter().map(|chunk| hash_leaf(chunk)).collect();
        let header = Arc::new(GenesisHeader {
            protocol_version: GENESIS_FORMAT_VERSION,
            chain_name: self.chain_name,
            timestamp: get_wall_time(),
            parameters: self.parameters,
            governance: self.governance,
            validators: self.validators,
            matchers: MatcherSet { epoch: Epoch(0), members: self.matchers },
            state_root: MerkleTree::new(leaf_digests).get_root(),
        });
        check_genesis(&header, &chunks, verify_genesis_cached)?;
        write_snapshot_file(&paths[1], &mut chunks.into_iter())?;
        create_json_file(&paths[0], &header)
            .inspect_err(|_| _ = std::fs::remove_file(&paths[1]))?;
        Ok(header)
    }
}

/// Applies every check of `GenesisDraft::write_genesis` to the files in `directory`, with no cache.
pub fn verify_genesis_files(directory: &Path) -> Result<Ledger> {
    let _spinner = create_spinner("Checking genesis");
    let header = Arc::new(read_genesis(directory.join(GENESIS_FILE))?);
    let snapshot_path = directory.join(GENESIS_SNAPSHOT_FILE);
    verify_genesis_snapshot(&snapshot_path, &header)?;
    let snapshot = SnapshotFile::open(&snapshot_path)?;
    let chunks = (0..snapshot.get_manifest().len() as u32).map(|index| snapshot.read_chunk(index));
    let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
    check_genesis(&header, &chunks, |header| verify_genesis(&NativeCrypto, header))
}

fn check_genesis(
    header: &Arc<GenesisHeader>,
    chunks: &[Vec<u8>],
    verify_keys: fn(&GenesisHeader) -> Result<(), GenesisError>,
) -> Result<Ledger> {
    check_parameters(&header.parameters)?;
    let results = rayon::join(|| verify_keys(header), || check_ledger(header, chunks));
    results.0?;
    let ledger = results.1.context("the genesis ledger is invalid")?;
    let mut addresses = BTreeSet::new();
    for member in header.validators.iter().chain(&header.matchers.members) {
        for address in [&member.peer_address, &member.client_address] {
            ensure!(addresses.insert(address), "address {address:?} is listed twice");
        }
    }
    Ok(ledger)
}

fn check_ledger(header: &Arc<GenesisHeader>, chunks: &[Vec<u8>]) -> Result<Ledger> {
    let mut restorer = LedgerRestorer::new(header.clone(), NativeCrypto::new_shared());
    chunks.iter().try_for_each(|chunk| restorer.add_chunk(chunk))?;
    Ok(restorer.finish()?)
}
