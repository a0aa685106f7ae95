//! The commands of `bexley admin`.

use std::{fmt::Display, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Error, Result, ensure};
use bexley_audit::disk_check::{DiskReport, check_disks, inspect_disks};
use bexley_cluster::{
    Cluster, ClusterDirectory, initial_data::install_initial_data, keys::parse_public_key,
    manifest::CONFIG_FILE,
};
use bexley_crypto::{CryptoProvider, NativeCrypto};
use bexley_ledger::{GenesisLedgerBuilder, Ledger};
use bexley_node::{NodeConfig, NodeRole, check_public_address, read_genesis};
use bexley_terminal::{
    block_on,
    files::{add_version, create_directory, create_file, create_json_file},
    output::Output,
};
use bexley_types::{
    ChainParameters, Ed25519PublicKey, Epoch, GovernanceKeys, LedgerTime, MarketId, RegionName,
    client_protocol::AccountSelector, compute_genesis_registration_id,
};
use clap::{Args, Subcommand, ValueEnum, value_parser};
use serde::Serialize;
use serde_json::json;

use bexley_cluster::operator::{
    GenesisDraft, MemberRecord, NodeKeys, ParameterOptions, RotationOptions, UpgradeOptions,
    ValidatorRotationOptions, finish_matcher_rotation, finish_validator_rotation, get_tier,
    read_members, read_regions, rotate_matchers, rotate_validators, upgrade_rules,
    verify_genesis_files,
};

/// A retired archive's whole history can take hours to read, which is left to `check-disks`.
const ROTATION_READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum AdminCommand {
    /// On a node's machine: write its configuration and generate its node key
    InitNode(InitNode),
    /// On a node's machine: generate its key for one epoch, and print its public member record
    CreateMember(CreateMember),
    /// Write genesis.json and genesis.snapshot from public member records
    AssembleGenesis(Box<AssembleGenesis>),
    /// Offline: check a genesis's keys, proofs of possession, parameters and ledger, and print its
    /// chain ID
    VerifyGenesis(VerifyGenesis),
    /// On a generated cluster: rotate onto the standby matchers, or onto fresh keys if there are
    /// none. Return when the new epoch trades
    RotateMatchers {
        #[command(flatten)]
        directory: ClusterDirectory,
        #[command(flatten)]
        options: RotationOptions,
    },
    /// On a generated cluster: replace the first validators with the standbys. Return when the new
    /// set has finalized a block
    RotateValidators {
        #[command(flatten)]
        directory: ClusterDirectory,
        #[command(flatten)]
        options: ValidatorRotationOptions,
    },
    /// On a generated cluster: fail unless the chain advances without these nodes, and the other
    /// archives supply every block that they may hold
    CheckDisks {
        #[command(flatten)]
        directory: ClusterDirectory,
        /// The matchers, or the validators, whose disks are to be erased
        #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
        nodes: Vec<String>,
    },
    /// On a generated cluster: activate this binary's newest rules. Return when they are in force
    Upgrade {
        #[command(flatten)]
        directory: ClusterDirectory,
        #[command(flatten)]
        options: UpgradeOptions,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum MemberRole {
    Validator,
    Matcher,
}

#[derive(Args)]
pub struct InitNode {
    /// The directory for config.toml, keys/ and data/
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Labels the node in logs and metrics
    #[arg(long)]
    name: String,
    /// The committee that the node joins
    #[arg(long)]
    role: MemberRole,
    /// Accepts other nodes
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7400")]
    peer_listen_address: SocketAddr,
    /// Accepts SDK clients
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7401")]
    client_listen_address: SocketAddr,
}

#[derive(Args)]
pub struct CreateMember {
    /// The node's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Join the genesis of the chain with this name
    #[arg(long, required_unless_present = "epoch", conflicts_with = "epoch")]
    chain_name: Option<String>,
    /// Join this later epoch of the node's committee, on the configured chain
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    epoch: Option<u64>,
    /// Where other nodes reach this one
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    peer_address: String,
    /// Where clients reach this node
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    client_address: String,
    /// A name shared by the members within a few milliseconds of this one, such as `frankfurt`.
    /// Routes follow it. It needs rules version 4
    #[arg(long, value_name = "NAME")]
    region: Option<RegionName>,
    /// Also write the record to this new file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Args)]
pub struct AssembleGenesis {
    /// The directory for both files
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The name that every member passed to `create-member`
    #[arg(long)]
    chain_name: String,
    /// The validators' member records
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    validators: Vec<PathBuf>,
    /// The member records of the matchers of epoch 0
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    matchers: Vec<PathBuf>,
    /// The governors' public keys
    #[arg(long, value_name = "HEX", num_args = 1.., required = true, value_parser = parse_public_key)]
    governance_keys: Vec<Ed25519PublicKey>,
    /// The approvals that a proposal needs
    #[arg(long)]
    governance_threshold: u16,
    /// The public key that owns account 0, which receives the fees
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    fee_account_key: Ed25519PublicKey,
    #[command(flatten)]
    parameters: ParameterOptions,
}

#[derive(Args)]
pub struct VerifyGenesis {
    /// The directory that holds genesis.json and genesis.snapshot
    #[arg(long, value_name = "DIR", default_value = ".", conflicts_with = "genesis")]
    directory: PathBuf,
    /// Check only this header's keys and proofs of possession, as a client does
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl AdminCommand {
    pub fn run_command(self, output: Output) -> Result<()> {
        match self {
            Self::InitNode(command) => command.run_command(output),
            Self::CreateMember(command) => command.run_command(output),
            Self::AssembleGenesis(command) => command.run_command(output),
            Self::VerifyGenesis(command) => command.run_command(output),
            Self::RotateMatchers { directory, options } => {
                let cluster = directory.open_cluster()?;
                let report = block_on(rotate_matchers(&cluster, &options))?;
                print_rotation(&cluster, &report, &report.retired_names, output)?;
                finish_matcher_rotation(&cluster)
            }
            Self::RotateValidators { directory, options } => {
                let cluster = directory.open_cluster()?;
                let report = block_on(rotate_validators(&cluster, &options))?;
                print_rotation(&cluster, &report, &report.list_retired_names(), output)?;
                finish_validator_rotation(&cluster)
            }
            Self::CheckDisks { directory, nodes } => {
                output.print_report(&check_disks(&directory.open_cluster()?, &nodes)?)
            }
            Self::Upgrade { directory, options } => {
                output.print_report(&block_on(upgrade_rules(&directory.open_cluster()?, &options))?)
            }
        }
    }
}

fn print_rotation(
    cluster: &Cluster,
    rotation: &(impl Serialize + Display),
    retired_names: &[String],
    output: Output,
) -> Result<()> {
    #[derive(Serialize)]
    struct Report<R> {
        #[serde(flatten)]
        rotation: R,
        #[serde(flatten)]
        disks: DiskReport,
    }
    let nodes = retired_names.iter().map(|name| cluster.find_node(name));
    let disks = inspect_disks(cluster, &nodes.collect::<Result<Vec<_>>>()?, ROTATION_READ_TIMEOUT)?;
    let text = format!("{rotation}\n{disks}");
    output.print_result(&Report { rotation, disks }, text)
}

impl InitNode {
    fn run_command(self, output: Output) -> Result<()> {
        let role = match self.role {
            MemberRole::Validator => NodeRole::Validator,
            MemberRole::Matcher => NodeRole::Matcher,
        };
        let config =
            NodeConfig::new(self.name, role, self.peer_listen_address, self.client_listen_address);
        let path = self.directory.join(CONFIG_FILE);
        create_directory(&self.directory)?;
        create_file(&path, config.render_toml()?.as_bytes())?;
        let create_key = || NodeKeys::for_config(&NodeConfig::load(&path)?).ensure_node_key();
        let node_key = create_key().inspect_err(|_| _ = std::fs::remove_file(&path))?;
        let text = format!("Wrote {}\nNode key: {node_key}", path.display());
        output.print_result(&json!({ "config": path, "node_key": node_key }), text)
    }
}

impl CreateMember {
    fn run_command(self, output: Output) -> Result<()> {
        let config = NodeConfig::load(&self.config)?;
        let registration_id = match &self.chain_name {
            Some(chain_name) => compute_genesis_registration_id(chain_name),
            None => {
                ensure!(config.role != NodeRole::Gateway, "a gateway is in no committee");
                read_genesis(&config.genesis_file)?.compute_chain_id()
            }
        };
        install_initial_data(&self.config, &config)?;
        let keys = NodeKeys::for_config(&config);
        let member = keys.create_member(
            &registration_id,
            get_tier(config.role),
            Epoch(self.epoch.unwrap_or(0)),
            (self.peer_address, self.client_address),
        )?;
        let mut record = MemberRecord::new(member, self.region);
        // Only such a record can replace a member.
        if self.epoch.is_some() && config.role == NodeRole::Validator {
            let signer = NativeCrypto.create_ed25519_signer(&keys.key_directory.read_node_seed()?);
            record.add_signature(&registration_id, &*signer);
        }
        let member = add_version(&record)?;
        self.output.map_or(Ok(()), |path| create_json_file(&path, &member))?;
        output.print_result(&member, serde_json::to_string_pretty(&member)?)
    }
}

impl AssembleGenesis {
    fn run_command(self, output: Output) -> Result<()> {
        let mut ledger = GenesisLedgerBuilder::new();
        let fee_account = ledger.add_account(self.fee_account_key, LedgerTime(0), &[]);
        let draft = GenesisDraft {
            chain_name: self.chain_name,
            parameters: self
                .parameters
                .apply_to(ChainParameters { fee_account, ..Default::default() }),
            rules_version: self.parameters.get_rules_version(),
            ledger_lease_us: self.parameters.get_ledger_lease_us(),
            governance: GovernanceKeys {
                keys: self.governance_keys,
                threshold: self.governance_threshold,
            },
            validators: read_members(&self.validators)?,
            matchers: read_members(&self.matchers)?,
            regions: (read_regions(&[self.validators, self.matchers].concat())?.into_iter())
                .map(|it| (it.node_key, it.region))
                .collect(),
            ledger,
        };
        create_directory(&self.directory)?;
        let chain_id = draft.write_genesis(&self.directory)?.compute_chain_id();
        output.print_result(&json!({ "chain_id": chain_id }), format!("Chain ID: {chain_id}"))
    }
}

impl VerifyGenesis {
    fn run_command(self, output: Output) -> Result<()> {
        let (genesis, ledger) = match &self.genesis {
            Some(path) => (read_genesis(path)?.into(), None),
            None => {
                let ledger = verify_genesis_files(&self.directory)?;
                (ledger.get_genesis().clone(), Some(describe_genesis_ledger(&ledger)))
            }
        };
        let (chain_id, chain_name) = (genesis.compute_chain_id(), &genesis.chain_name);
        let (validator_count, matcher_count) =
            (genesis.validators.len(), genesis.matchers.members.len());
        let report = json!({
            "chain_id": chain_id,
            "chain_name": chain_name,
            "validator_count": validator_count,
            "matcher_count": matcher_count,
            "ledger": ledger,
        });
        let mut text = format!(
            "Genesis verified: {chain_name:?}, {validator_count} validators, {matcher_count} matchers\n\
             Chain ID: {chain_id}"
        );
        if let Some(ledger) = ledger {
            text = format!("Ledger: {ledger:#}\n{text}");
        }
        output.print_result(&report, text)
    }
}

/// Returns the state that the assembler chose and genesis.json does not show.
fn describe_genesis_ledger(ledger: &Ledger) -> serde_json::Value {
    let view = ledger.get_view();
    let fee_account = ledger.get_account_view(AccountSelector::Id(view.parameters.fee_account));
    let reference_prices: Vec<_> =
        (0..view.markets.len() as u16).map(|id| ledger.get_stated_price(MarketId(id))).collect();
    let allowances = ledger.get_allowances();
    let head = ledger.create_head();
    json!({
        "validator_regions": head.get_epoch_regions(Epoch(0)).map(|it| &it.validators),
        "matcher_regions": head.get_matcher_regions(),
        "rules_version": view.rules_version,
        "ledger_lease_us": ledger.get_settings_view().ledger_lease_us,
        "account_count": view.account_count,
        "fee_account": fee_account,
        "assets": view.assets,
        "markets": view.markets,
        "market_limits": view.market_limits,
        "reference_prices": reference_prices,
        "fee_tiers": view.fee_tiers,
        "default_allowance_multiplier": allowances.map(|it| it.get_default_multiplier()),
        "allowance_grants": allowances.map(|it| it.iter_grants().collect::<Vec<_>>()),
    })
}

fn parse_address(text: &str) -> Result<String> {
    check_public_address("the address", Some(text)).map_err(Error::msg)?;
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::parse_address;

    #[test]
    fn refuses_an_address_that_nobody_can_dial() {
        for address in ["host:1", "10.0.0.1:1", "[::1]:1"] {
            assert_eq!(parse_address(address).unwrap(), address);
        }
        for address in ["host", "host:0", "http://host:1", " host:1", "host\r:1", "0.0.0.0:1"] {
            assert!(parse_address(address).is_err(), "{address:?}");
        }
    }
}
