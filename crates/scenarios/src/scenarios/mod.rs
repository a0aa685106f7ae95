//! The scenarios, and the cluster that each one needs at each size.

mod bad_receipts;
mod flood;
mod forced_rotation;
mod governance;
mod refund;
mod reordered_requests;
mod replay;
mod restart;
mod rotation;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use bexley_cluster::InitOptions;
use bexley_types::{GovernanceOperation, MAX_VALIDATOR_COUNT};
use clap::{Args, ValueEnum, value_parser};
use tokio::signal::unix::{SignalKind, signal};

use crate::harness::{Deployment, Harness, Report};

/// At 60,000 fills/s the load's busiest account sends 23 times the default allowance.
const LOAD_ALLOWANCE_MULTIPLIER: u32 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    Rotation,
    ForcedRotation,
    BadReceipts,
    Replay,
    Refund,
    Flood,
    ReorderedRequests,
    RotateValidators,
    Upgrade,
    RestartNetwork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Size {
    /// 4 matchers, 4 validators and 100 fills/s. It enforces no timing
    Small,
    /// 12 matchers, 16 validators and 20,000 fills/s. It needs about 32 cores
    Full,
}

impl Size {
    fn select_value<T>(self, small_value: T, full_value: T) -> T {
        if self == Self::Small { small_value } else { full_value }
    }
}

#[derive(Args)]
pub struct RunArguments {
    name: Scenario,
    #[arg(long, default_value = "small")]
    size: Size,
    /// Fills per second [default: by size]
    #[arg(long, value_parser = value_parser!(u64).range(1..=500_000))]
    rate: Option<u64>,
    /// The size of the temporary cluster's validator set [default: by size]
    #[arg(long, conflicts_with = "directory", value_parser = value_parser!(u16).range(4..=MAX_VALIDATOR_COUNT as i64))]
    validators: Option<u16>,
    /// The size of the temporary cluster's matcher set [default: by size]
    #[arg(long, conflicts_with = "directory", value_parser = value_parser!(u16).range(4..=12))]
    matchers: Option<u16>,
    /// In `rotation`, keep the default ledger lease, rotate once, and report the pause
    #[arg(long)]
    default_lease: bool,
    /// In `bad-receipts`, forge only 1% of the deliveries: no matcher or client floods
    #[arg(long)]
    no_floods: bool,
    /// In `flood`, run only these floods [default: all]
    #[arg(long, value_delimiter = ',')]
    floods: Vec<flood::FloodKind>,
    /// In `flood`, give each matcher, the validators, the gateway and the honest client their own cores
    #[arg(long, conflicts_with = "directory")]
    pin_nodes: bool,
    /// Run `rotation`, `rotate-validators`, `bad-receipts`, `replay` or `flood` on this generated cluster, which `bexley-scenario cluster
    /// start` has started on each of its hosts
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Keep the temporary cluster's directory, with the nodes' logs
    #[arg(long, conflicts_with = "directory")]
    keep_directory: bool,
}

/// It stops the cluster and deletes its directory on every path, a signal included.
pub async fn run_scenario(arguments: RunArguments) -> Result<()> {
    let [interrupt, terminate] = [SignalKind::interrupt(), SignalKind::terminate()].map(signal);
    let (mut interrupt, mut terminate) = (interrupt?, terminate?);
    tokio::select! {
        result = run_checks(arguments) => result,
        _ = interrupt.recv() => bail!("interrupted by SIGINT"),
        _ = terminate.recv() => bail!("interrupted by SIGTERM"),
    }
}

async fn run_checks(arguments: RunArguments) -> Result<()> {
    let RunArguments { name, size, default_lease, no_floods, pin_nodes, .. } = arguments;
    let floods = arguments.floods.clone();
    let flood_cores = (name == Scenario::Flood).then(flood::reserve_flood_cores).transpose()?;
    let harness = &start_harness(arguments).await?;
    match name {
        Scenario::Rotation => rotation::run_checks(harness, size, default_lease).await?,
        Scenario::ForcedRotation => forced_rotation::run_checks(harness).await?,
        Scenario::BadReceipts => bad_receipts::run_checks(harness, size, !no_floods).await?,
        Scenario::RotateValidators => governance::check_validator_rotation(harness).await?,
        Scenario::Upgrade => governance::check_upgrade(harness).await?,
        Scenario::RestartNetwork => restart::run_checks(harness).await?,
        Scenario::ReorderedRequests => reordered_requests::run_checks(harness, size).await?,
        Scenario::Replay => replay::run_checks(harness).await?,
        Scenario::Refund => refund::run_checks(harness, size).await?,
        Scenario::Flood => {
            if pin_nodes {
                flood::pin_nodes(harness.get_cluster())?;
            }
            flood::run_checks(harness, size, &floods, flood_cores.unwrap_or_default()).await?
        }
    }
    let failure_count = harness.report.get_failure_count();
    ensure!(failure_count == 0, "{failure_count} checks failed");
    harness.report.print_note("passed");
    Ok(())
}

async fn start_harness(arguments: RunArguments) -> Result<Harness> {
    let RunArguments { name, size, rate, validators, matchers, directory, keep_directory, .. } =
        arguments;
    let report = Report::new(size == Size::Full);
    let needs_allowance = directory.is_some() && name != Scenario::Flood;
    let (deployment, account_count) = if let Some(directory) = directory {
        let is_supported = matches!(
            name,
            Scenario::RotateValidators
                | Scenario::Rotation
                | Scenario::BadReceipts
                | Scenario::Replay
                | Scenario::Flood
        );
        ensure!(is_supported, "{name:?} kills nodes, so it cannot use --directory");
        (Deployment::open(&directory)?, u32::MAX)
    } else {
        let mut options = create_options(size);
        options.validators = validators.map_or(options.validators, usize::from);
        options.matchers = matchers.map_or(options.matchers, usize::from);
        let account_count = options.accounts;
        match name {
            Scenario::Rotation | Scenario::ForcedRotation => {
                options.standby_matchers = options.matchers
            }
            Scenario::BadReceipts | Scenario::RestartNetwork | Scenario::ReorderedRequests => {}
            Scenario::RotateValidators => {
                options.standby_validators = (options.validators * 3).div_ceil(10)
            }
            Scenario::Upgrade => {
                (options.parameters.rules_version, options.allowance_multiplier) = (Some(1), 1)
            }
            Scenario::Replay => replay::configure_cluster(&mut options, size),
            Scenario::Refund => refund::configure_cluster(&mut options, size),
            Scenario::Flood => (options.gateways, options.allowance_multiplier) = (1, 1),
        }
        (Deployment::create(options, keep_directory).await?, account_count)
    };
    // The load's fills are too small to earn allowance, so `flood` adds traffic of its own.
    let full_rate = if name == Scenario::Flood { 1_000 } else { 20_000 };
    let (cluster, rate) = (&deployment.cluster, rate.unwrap_or(size.select_value(100, full_rate)));
    report.print_note(format_args!(
        "{name:?} at {rate} fills/s: {} matchers, {} validators, {} accounts and {} markets in {}",
        cluster.genesis.matchers.members.len(),
        cluster.genesis.validators.len(),
        cluster.manifest.account_count,
        cluster.manifest.market_count,
        cluster.directory.display()
    ));
    let harness = Harness::start(deployment, report, account_count, rate).await?;
    if needs_allowance
        && harness.get_client().get_ledger().await?.rules_version.get_config().has_allowances
    {
        let operation = GovernanceOperation::SetAllowance {
            account: None,
            multiplier: LOAD_ALLOWANCE_MULTIPLIER,
        };
        harness.execute_governance(operation).await?;
    }
    Ok(harness)
}

fn create_options(size: Size) -> InitOptions {
    InitOptions {
        matchers: size.select_value(4, 12),
        validators: size.select_value(4, 16),
        accounts: size.select_value(16_000, 600_000),
        markets: size.select_value(8, 300),
        archive_validators: size.select_value(2, 7),
        archive_matchers: 2,
        gateways: 0,
        allowance_multiplier: LOAD_ALLOWANCE_MULTIPLIER,
        reference_price_ticks: None,
        ..InitOptions::new("")
    }
}
