//! The layout of a generated cluster's directory.
//!
//! ```text
//! cluster.json  genesis.json  genesis.snapshot
//! keys/{issuer,fee-account,metrics,governance-N}.key
//! nodes/NAME/{config.toml,keys/,data/,node.log,node.pid}
//! ```
//!
//! Paths inside the directory are relative, so it can be copied to another host.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, ClientOptions, NodeEndpoint};
use bexley_node::{NodeConfig, NodeRole, read_genesis};
use bexley_terminal::files::{read_json, read_text};
use bexley_types::{
    ArchiveNode, GenesisHeader, Member, MemberRegion, NodeKey, RegionName,
    client_protocol::LedgerView,
};
use serde::{Deserialize, Serialize};

use crate::{AnchorFile, relays::RelayEntry};

pub const MANIFEST_VERSION: u16 = 1;
/// Starts the `chain_name` of every generated cluster.
pub const CHAIN_NAME_PREFIX: &str = "cluster-";
pub const MANIFEST_FILE: &str = "cluster.json";
pub const GENESIS_FILE: &str = "genesis.json";
pub const GENESIS_SNAPSHOT_FILE: &str = "genesis.snapshot";
pub const CONFIG_FILE: &str = "config.toml";
pub const METRICS_TOKEN_FILE: &str = "keys/metrics.key";
pub const LOG_FILE: &str = "node.log";
pub const PID_FILE: &str = "node.pid";

/// The content of `cluster.json`, which has mode 0600 because `account_seed` is a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterManifest {
    pub version: u16,
    /// The owner key of each test account is `derive_test_seed(account_seed, account)`.
    pub account_seed: u64,
    /// The test accounts are `0..account_count`. The fee account follows them.
    pub account_count: u32,
    /// Market `m` trades asset `m + 1` against asset 0.
    pub market_count: u16,
    /// The matchers of epoch 0, then the standby matchers, the validators, their standbys and the
    /// gateways.
    pub nodes: Vec<NodeEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<RelayEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub name: String,
    pub role: NodeRole,
    /// The name that `cluster start --host` selects.
    pub host: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<RegionName>,
    pub node_key: NodeKey,
    pub peer_address: String,
    pub client_address: String,
    /// The client address in the node's address record, if the anchor file has one.
    #[serde(skip)]
    pub announced_address: Option<String>,
    /// Serves `/metrics` and `/health`.
    pub metrics_address: String,
    /// A validator archives the settlement chain, and a matcher the order log.
    pub is_archive: bool,
    /// A gateway's web page and API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
}

impl NodeEntry {
    pub fn get_endpoint(&self) -> NodeEndpoint {
        let endpoint = NodeEndpoint::new(self.client_address.clone(), self.node_key);
        NodeEndpoint { announced_address: self.announced_address.clone(), ..endpoint }
    }
}

/// A generated cluster's directory.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// An absolute path.
    pub directory: PathBuf,
    pub manifest: ClusterManifest,
    pub genesis: Arc<GenesisHeader>,
}

impl Cluster {
    pub fn open(directory: &Path) -> Result<Self> {
        let describe_error = || {
            format!("{} is not a cluster directory; see `bexley cluster init`", directory.display())
        };
        let directory = directory.canonicalize().with_context(describe_error)?;
        let manifest: ClusterManifest =
            read_json(&directory.join(MANIFEST_FILE)).with_context(describe_error)?;
        ensure!(
            manifest.version == MANIFEST_VERSION,
            "{MANIFEST_FILE} has version {}, but this build reads {MANIFEST_VERSION}",
            manifest.version
        );
        let genesis = Arc::new(read_genesis(directory.join(GENESIS_FILE))?);
        Ok(Self { directory, manifest, genesis })
    }

    /// Returns the regions that the hosts file gave `members`.
    pub fn list_regions(&self, members: &[Member]) -> Vec<MemberRegion> {
        let find_region = |&Member { node_key, .. }: &Member| {
            let node = self.manifest.nodes.iter().find(|node| node.node_key == node_key)?;
            Some(MemberRegion { node_key, region: node.region.clone()? })
        };
        members.iter().filter_map(find_region).collect()
    }

    /// Describes any network by the members in genesis and in the anchor file, and the archives and
    /// matchers in `ledger`, for reading its history over the network.
    /// Each is a candidate archive, and is named by its client address. There is no test account.
    pub fn from_genesis_file(path: &Path, ledger: Option<&LedgerView>) -> Result<Self> {
        let genesis = Arc::new(read_genesis(path)?);
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        let anchor = AnchorFile::new(&directory, (*genesis).clone()).read_anchor()?;
        let handovers = anchor.iter().flat_map(|anchor| &anchor.handovers);
        let later_validators = handovers.flat_map(|handover| &handover.change.added);
        let announced_addresses: BTreeMap<_, _> =
            (anchor.iter().flat_map(|it| &it.address_records))
                .map(|signed| (signed.record.node_key, &signed.record.client_address))
                .collect();
        let later_matchers =
            ledger.iter().flat_map(|it| &it.epochs).flat_map(|it| &it.matcher_set.members);
        let matchers =
            (genesis.matchers.members.iter().chain(later_matchers).cloned().map(Into::into))
                .chain(ledger.iter().flat_map(|it| it.order_log_archives.clone()));
        let validators =
            (genesis.validators.iter().chain(later_validators).cloned().map(Into::into))
                .chain(ledger.iter().flat_map(|it| it.settlement_archives.clone()));
        let mut candidates: Vec<(NodeRole, ArchiveNode)> = (matchers
            .map(|it| (NodeRole::Matcher, it)))
        .chain(validators.map(|it| (NodeRole::Validator, it)))
        .collect();
        let mut identities = BTreeSet::new();
        candidates.retain(|(role, it)| {
            identities.insert((*role == NodeRole::Matcher, it.node_key, it.client_address.clone()))
        });
        let nodes = candidates.into_iter().map(|(role, member)| NodeEntry {
            name: member.client_address.clone(),
            role,
            host: String::new(),
            region: None,
            node_key: member.node_key,
            peer_address: member.peer_address,
            client_address: member.client_address,
            announced_address: announced_addresses.get(&member.node_key).copied().cloned(),
            metrics_address: String::new(),
            is_archive: true,
            url: None,
        });
        let manifest = ClusterManifest {
            version: MANIFEST_VERSION,
            account_seed: 0,
            account_count: 0,
            market_count: 0,
            nodes: nodes.collect(),
            relays: Vec::new(),
        };
        Ok(Self { directory, manifest, genesis })
    }

    /// Adds the archives that `ledger` lists, for reading history. They may be outside the directory.
    pub fn add_listed_archives(&mut self, ledger: &LedgerView) -> Result<()> {
        let network = Self::from_genesis_file(&self.directory.join(GENESIS_FILE), Some(ledger))?;
        let nodes = &mut self.manifest.nodes;
        for (role, archives) in [
            (NodeRole::Validator, &ledger.settlement_archives),
            (NodeRole::Matcher, &ledger.order_log_archives),
        ] {
            for archive in archives {
                let is_match = |node: &NodeEntry| {
                    (node.role, node.node_key, &node.client_address)
                        == (role, archive.node_key, &archive.client_address)
                };
                match nodes.iter_mut().find(|node| is_match(node)) {
                    Some(node) => node.is_archive = true,
                    None => {
                        nodes.extend(network.list_nodes(role).find(|node| is_match(node)).cloned())
                    }
                }
            }
        }
        Ok(())
    }

    pub fn open_anchor(&self) -> AnchorFile {
        AnchorFile::new(&self.directory, (*self.genesis).clone())
    }

    pub async fn connect_client(&self) -> Result<Client> {
        self.open_anchor().connect_client(ClientOptions::default()).await
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeEntry> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn find_node(&self, name: &str) -> Result<&NodeEntry> {
        let node = self.manifest.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("{} has no node named {name:?}", self.directory.display()))
    }

    pub fn read_metrics_token(&self) -> Result<String> {
        Ok(read_text(&self.directory.join(METRICS_TOKEN_FILE))?.trim().to_owned())
    }

    pub fn get_genesis_snapshot_path(&self) -> PathBuf {
        self.directory.join(GENESIS_SNAPSHOT_FILE)
    }

    pub fn get_node_directory(&self, node: &NodeEntry) -> PathBuf {
        get_node_directory(&self.directory, &node.name)
    }

    /// It holds the log and the PID file.
    pub fn get_relay_directory(&self, relay: &RelayEntry) -> PathBuf {
        get_node_directory(&self.directory, &relay.name)
    }

    pub fn get_config_path(&self, node: &NodeEntry) -> PathBuf {
        self.get_node_directory(node).join(CONFIG_FILE)
    }

    /// Returns the configuration with absolute paths, `data_directory` among them.
    pub fn load_node_config(&self, node: &NodeEntry) -> Result<NodeConfig> {
        Ok(NodeConfig::load(self.get_config_path(node))?)
    }
}

pub fn get_node_directory(cluster_directory: &Path, node_name: &str) -> PathBuf {
    cluster_directory.join("nodes").join(node_name)
}

/// One key issues every generated asset.
pub fn get_issuer_key_path(cluster_directory: &Path) -> PathBuf {
    cluster_directory.join("keys/issuer.key")
}

pub fn get_fee_account_key_path(cluster_directory: &Path) -> PathBuf {
    cluster_directory.join("keys/fee-account.key")
}

/// `index` counts the keys of `GenesisHeader::governance`.
pub fn get_governance_key_path(cluster_directory: &Path, index: usize) -> PathBuf {
    cluster_directory.join(format!("keys/governance-{index}.key"))
}
