//! Generates a cluster's directory.
//!
//! Only the test accounts' keys derive from a seed. `cluster.json` is written last, so a directory
//! that has it is complete.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use bexley_node::{NodeRole, keys::generate_seed};
use bexley_terminal::{
    files::{create_directory, create_file, create_private_json_file},
    progress::create_progress_bar,
};
use bexley_types::{
    AccountId, ChainParameters, GovernanceKeys, Member, compute_genesis_registration_id,
};
use rayon::prelude::*;

use super::{
    Cluster, ClusterManifest, InitOptions, NodeEntry,
    accounts::TestLedger,
    capacity::BlockIntervals,
    layout::{NodeLayout, SharedSettings, check_capacity, plan_nodes, select_block_intervals},
    manifest::{self, MANIFEST_FILE, MANIFEST_VERSION},
};
use crate::{
    keys::create_key_file,
    operator::GenesisDraft,
    relays::{list_relay_addresses, plan_relays},
};

/// On failure, it removes what it wrote.
pub fn init_cluster(options: &InitOptions) -> Result<Cluster> {
    let nodes = plan_nodes(options)?;
    check_capacity(&nodes, options)?;
    let directory = &options.directory;
    create_directory(directory)?;
    let generated_paths =
        ["nodes", "keys", manifest::GENESIS_FILE, manifest::GENESIS_SNAPSHOT_FILE, MANIFEST_FILE]
            .map(|name| directory.join(name));
    for path in &generated_paths {
        ensure!(
            !path.exists(),
            "{} exists; `cluster init` never replaces a cluster",
            path.display()
        );
    }
    // Fails for the second of two concurrent commands, which must remove nothing.
    fs::create_dir(&generated_paths[0])
        .with_context(|| format!("cannot create {}", generated_paths[0].display()))?;
    write_cluster(options, &nodes).inspect_err(|_| {
        for path in &generated_paths {
            let _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
        }
    })?;
    Cluster::open(directory)
}

fn write_cluster(options: &InitOptions, layouts: &[NodeLayout]) -> Result<()> {
    let directory = &options.directory;
    let intervals = select_block_intervals(layouts, options);
    let ledger = TestLedger::new(options.accounts, options.markets, options.trace.as_deref())?;
    let chain_name = format!("{}{:016x}", manifest::CHAIN_NAME_PREFIX, generate_integer()?);
    let account_seed = options.account_seed.map_or_else(generate_integer, Ok)?;
    let governance = create_governance_keys(options)?;
    let (nodes, members) = create_node_keys(options, layouts, &chain_name)?;
    let list_members = |role| {
        let records = nodes.iter().zip(&members).filter(|(node, _)| node.role == role);
        records.filter_map(|(_, member)| member.clone()).collect()
    };
    let issuer_key = create_key_file(&manifest::get_issuer_key_path(directory))?;
    let fee_account_key = create_key_file(&manifest::get_fee_account_key_path(directory))?;
    create_key_file(&directory.join(manifest::METRICS_TOKEN_FILE))?;
    let mut draft = GenesisDraft {
        chain_name: chain_name.clone(),
        parameters: select_parameters(options, &ledger, intervals),
        rules_version: options.parameters.get_rules_version(),
        ledger_lease_us: options.parameters.get_ledger_lease_us(),
        governance,
        validators: list_members(NodeRole::Validator),
        matchers: list_members(NodeRole::Matcher),
        regions: nodes.iter().filter_map(|it| Some((it.node_key, it.region.clone()?))).collect(),
        ledger: ledger.build_ledger(
            account_seed,
            issuer_key,
            fee_account_key,
            options.expiring_locks,
        )?,
    };
    if draft.rules_version.get_config().has_allowances {
        draft.ledger.set_allowances(ledger.select_allowances(options.allowance_multiplier)?);
    }
    if let Some(price_ticks) = options.reference_price_ticks {
        draft.ledger.set_reference_prices(price_ticks);
    }
    draft.write_genesis(directory)?;
    let relays = plan_relays(&nodes, options.relays)?;
    let shared = SharedSettings::new(&chain_name, &nodes, intervals);
    write_configs(directory, layouts, &shared, &list_relay_addresses(&relays)?)?;
    let (account_count, market_count) = (options.accounts, options.markets);
    let manifest = ClusterManifest {
        version: MANIFEST_VERSION,
        account_seed,
        account_count,
        market_count,
        nodes,
        relays,
    };
    create_private_json_file(&directory.join(MANIFEST_FILE), &manifest)
}

/// Returns 53 random bits, which every JSON parser reads exactly.
fn generate_integer() -> Result<u64> {
    let bytes = *generate_seed()?.0.first_chunk().expect("a seed has 32 bytes");
    Ok(u64::from_le_bytes(bytes) >> 11)
}

fn select_parameters(
    options: &InitOptions,
    ledger: &TestLedger,
    intervals: BlockIntervals,
) -> ChainParameters {
    let defaults = ChainParameters::default();
    options.parameters.apply_to(ChainParameters {
        fee_account: AccountId(options.accounts),
        max_open_orders_per_account: (defaults.max_open_orders_per_account)
            .max(ledger.funding.max_open_orders_per_account),
        receipt_batch_interval_us: (defaults.receipt_batch_interval_us)
            .max(intervals.receipt_batch_us),
        ..defaults
    })
}

fn create_governance_keys(options: &InitOptions) -> Result<GovernanceKeys> {
    let keys = (0..options.governance_keys)
        .map(|index| create_key_file(&manifest::get_governance_key_path(&options.directory, index)))
        .collect::<Result<Vec<_>>>()?;
    let threshold = options.governance_threshold.unwrap_or(keys.len() as u16 / 2 + 1);
    Ok(GovernanceKeys { keys, threshold })
}

fn create_node_keys(
    options: &InitOptions,
    layouts: &[NodeLayout],
    chain_name: &str,
) -> Result<(Vec<NodeEntry>, Vec<Option<Member>>)> {
    let registration_id = compute_genesis_registration_id(chain_name);
    let progress = create_progress_bar("Generating node keys", layouts.len() as u64);
    (layouts.par_iter().map(|layout| layout.create_keys(options, &registration_id)))
        .inspect(|_| progress.inc(1))
        .collect()
}

fn write_configs(
    directory: &Path,
    layouts: &[NodeLayout],
    shared: &SharedSettings,
    relay_addresses: &[std::net::IpAddr],
) -> Result<()> {
    layouts.par_iter().try_for_each(|layout| {
        let mut config = layout.create_config(shared);
        if let Some(gateway) = &mut config.gateway {
            gateway.relay_addresses = relay_addresses.into();
        }
        config.validate()?;
        let path =
            manifest::get_node_directory(directory, &config.name).join(manifest::CONFIG_FILE);
        create_file(&path, config.render_toml()?.as_bytes())
    })
}
