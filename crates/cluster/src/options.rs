//! The options of `cluster init`.

use std::path::PathBuf;

use bexley_ledger::MAX_ASSET_COUNT;
use bexley_types::{
    AccountId, DEFAULT_ARCHIVE_MATCHER_COUNT, DEFAULT_ARCHIVE_VALIDATOR_COUNT, LedgerTime,
    MAX_ALLOWANCE_MULTIPLIER, MAX_MATCHER_COUNT, MAX_VALIDATOR_COUNT, MIN_COMMITTEE_SIZE,
};
use clap::{Parser, builder::RangedU64ValueParser, value_parser};

use crate::operator::ParameterOptions;

/// Library callers build it with `InitOptions::new` or `Parser::try_parse_from`.
#[derive(Clone, Debug, Parser)]
pub struct InitOptions {
    /// The directory to write, which must not hold a cluster
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// The size of the matcher set of epoch 0
    #[arg(long, default_value_t = 12, value_parser = parse_count(MIN_COMMITTEE_SIZE, MAX_MATCHER_COUNT))]
    pub matchers: usize,
    /// Further matchers, which follow both chains until a rotation names them
    #[arg(long, default_value_t = 0, value_parser = parse_count(0, MAX_MATCHER_COUNT))]
    pub standby_matchers: usize,
    /// The size of the validator set
    #[arg(long, default_value_t = 4, value_parser = parse_count(MIN_COMMITTEE_SIZE, MAX_VALIDATOR_COUNT))]
    pub validators: usize,
    /// Further validators, which follow the settlement chain until a rotation names them
    #[arg(long, default_value_t = 0, value_parser = parse_count(0, MAX_VALIDATOR_COUNT))]
    pub standby_validators: usize,
    /// The count of gateways, which serve REST, WebSocket and the web page
    #[arg(long, default_value_t = 1, value_parser = parse_count(0, 64))]
    pub gateways: usize,
    /// The count of relays, which serve the gateways' streams to more clients
    #[arg(long, default_value_t = 0, value_parser = parse_count(0, 256))]
    pub relays: usize,
    /// The count of funded test accounts
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..=100_000_000))]
    pub accounts: u32,
    /// The count of markets. Market m trades asset m + 1 against asset 0
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..MAX_ASSET_COUNT as i64))]
    pub markets: u16,
    /// Fund and lock what this trace needs, and set limits that admit it
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Multiply the allowance of every account that the trace does not give a larger one
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=i64::from(MAX_ALLOWANCE_MULTIPLIER)))]
    pub allowance_multiplier: u32,
    /// The center of every market's price bands at the start [default: its first fill or quotes]
    #[arg(long, conflicts_with = "rules_version", value_parser = value_parser!(u64).range(1..))]
    pub reference_price_ticks: Option<u64>,
    /// The seed of the test accounts' keys [default: random]
    #[arg(long)]
    pub account_seed: Option<u64>,
    /// The first of three consecutive ports per node or relay, and six per gateway [default: a free range below 16384]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Spread the nodes over the machines in this file [default: loopback]
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// How many validators, from the first, keep every settlement block. So do as many standbys
    #[arg(long, default_value_t = DEFAULT_ARCHIVE_VALIDATOR_COUNT, value_parser = parse_count(1, MAX_VALIDATOR_COUNT))]
    pub archive_validators: usize,
    /// How many matchers, from the first, keep the whole order log
    #[arg(long, default_value_t = DEFAULT_ARCHIVE_MATCHER_COUNT, value_parser = parse_count(1, 2 * MAX_MATCHER_COUNT))]
    pub archive_matchers: usize,
    /// Keep the archives' data directories under this directory
    #[arg(long, value_name = "DIR")]
    pub archive_directory: Option<PathBuf>,
    /// The count of governance keys
    #[arg(long, default_value_t = 3, value_parser = parse_count(1, 64))]
    pub governance_keys: usize,
    /// The approvals that a proposal needs [default: a majority of the keys]
    #[arg(long)]
    pub governance_threshold: Option<u16>,
    /// Generate keys for this many later epochs, so that `admin rotate-matchers` and, with standby
    /// validators, `admin rotate-validators` work from any copy of the directory [default: 8 with --hosts, else 0]
    #[arg(long, value_parser = value_parser!(u64).range(..=1_000))]
    pub prepared_epochs: Option<u64>,
    /// The least time between two settlement blocks [default: by nodes per core, at least 25]
    #[arg(long, value_parser = value_parser!(u64).range(..=60_000))]
    pub settlement_interval_ms: Option<u64>,
    /// The least time between two order log blocks [default: by nodes per core, at least 3]
    #[arg(long, value_parser = value_parser!(u64).range(..=60_000))]
    pub order_log_interval_ms: Option<u64>,
    /// A key that every gateway publishes to the visitors of its page.
    #[arg(skip)]
    pub demo_key_file: Option<PathBuf>,
    /// The first account whose lock ends at the given time, as do those of all later accounts.
    /// Other locks last ten years. It has no flag, because only a test of refunds needs it.
    #[arg(skip)]
    pub expiring_locks: Option<(AccountId, LedgerTime)>,
    #[command(flatten)]
    pub parameters: ParameterOptions,
}

impl InitOptions {
    /// Returns the command's defaults.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), ..Self::parse_from(["init", "--directory=."]) }
    }

    pub fn get_node_count(&self) -> usize {
        self.matchers
            + self.standby_matchers
            + self.validators
            + self.standby_validators
            + self.gateways
    }

    /// The argument of `reserve_ports`. A gateway takes a second slot, for its HTTP port.
    pub fn count_port_slots(&self) -> usize {
        self.get_node_count() + self.gateways + self.relays
    }
}

fn parse_count(min: usize, max: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(min as u64..=max as u64)
}
