//! Derives a cluster's size, parameters and fault mix from a seed.
//!
//! Each seed enables a random subset of the faults, which reaches rare combinations more often
//! than enabling all of them would.

use bexley_ledger::fixtures::{TestConfig, TradingTerms};
use bexley_replica::{ChainConfig, ReplicaConfig, Role};
use bexley_types::{
    AccountId, Amount, ChainParameters, FeeRates, FeeTier, MILLISECOND_US, MarketLimits,
    RegionName, RulesVersion, SECOND_US, Tier,
};

use crate::{
    byzantine::Behavior,
    faults::Fault,
    latency::{COOL_DOWN_US, WARM_UP_US},
    random::Random,
    regions::{Region, assign_regions},
};

/// `Scenario::latency_us` within one data center.
const SITE_LATENCY_US: u64 = 300;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Overrides the seed's number of validators.
    #[arg(long, value_parser = clap::value_parser!(u64).range(4..=1_000))]
    pub validators: Option<u64>,
    /// Overrides the seed's number of matchers.
    #[arg(long, value_parser = clap::value_parser!(u64).range(4..=64))]
    pub matchers: Option<u64>,
    /// Runs the clients only: no fault, Byzantine member, rotation or upgrade.
    #[arg(long)]
    pub no_faults: bool,
    /// Changes the validators in every seed that reaches rules version 2, not only in a third.
    #[arg(long)]
    pub rotate_validators: bool,
    /// Runs the SDK's session clients in every seed, not only in a quarter.
    #[arg(long)]
    pub session_clients: bool,
    /// Spreads the validators over five regions. The matchers and the clients are in one of them.
    #[arg(long)]
    pub five_regions: bool,
    /// Reports the latency of steady fills over this many simulated seconds, with default settings.
    #[arg(long, value_name = "SECONDS", requires = "no_faults", conflicts_with = "session_clients",
        value_parser = clap::value_parser!(u64).range(1..=3_600))]
    pub measure_latency: Option<u64>,
    /// Prints faults, commits and log lines; twice, also every message.
    #[arg(long, short, action = clap::ArgAction::Count)]
    pub verbose: u8,
}

impl Options {
    pub fn format_replay_command(&self) -> String {
        let mut command =
            format!("cargo run --release -p bexley-simulator -- -v --seed {}", self.seed);
        for (flag, count) in [
            ("validators", self.validators),
            ("matchers", self.matchers),
            ("measure-latency", self.measure_latency),
        ] {
            command.extend(count.map(|count| format!(" --{flag} {count}")));
        }
        command += if self.rotate_validators { " --rotate-validators" } else { "" };
        command += if self.session_clients { " --session-clients" } else { "" };
        command += if self.five_regions { " --five-regions" } else { "" };
        command + if self.no_faults { " --no-faults" } else { "" }
    }
}

#[derive(Debug)]
pub(crate) struct SecondRound {
    /// From the last goal of the first round to the first fault.
    pub interval_us: u64,
    pub duration_us: u64,
}

/// What the session clients meet besides the cluster's faults.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SessionFaults {
    pub has_faulty_connections: bool,
    /// The first member of each set withholds some requests, and submits them later.
    pub has_byzantine_matcher: bool,
    /// The share of requests without a session header.
    pub presigned_percent: u64,
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub validator_count: u64,
    pub matcher_count: u64,
    pub parameters: ChainParameters,
    /// Without its role and archives.
    pub replica: ReplicaConfig,
    /// The one-way delay of a healthy link is from half of this to all of it.
    pub latency_us: u64,
    /// By key index, and repeated for later validators. The delay between two regions adds to
    /// `latency_us`. Each matcher is in the default region.
    pub validator_regions: Vec<Region>,
    /// False regions that the genesis validators declare instead, unless it is empty.
    pub declared_regions: Vec<Region>,
    /// At genesis.
    pub account_count: u32,
    /// Each genesis account's available amount of each asset, and its locked amount.
    pub genesis_amount: Amount,
    /// Faults are injected until this time.
    pub healing_at_us: u64,
    pub mean_fault_gap_us: u64,
    pub faults: Vec<Fault>,
    /// Empty if every member is honest.
    pub behaviors: Vec<Behavior>,
    pub rotation_count: u64,
    /// Whether matchers get the keys of later epochs in advance.
    pub has_prepared_keys: bool,
    pub validator_rotation_count: u64,
    pub first_rules_version: RulesVersion,
    /// When the operator proposes the newest rules.
    pub upgrade_at_us: Option<u64>,
    /// The chains whose archives the operator replaces.
    pub archive_changes: Vec<Tier>,
    /// `None` once it has begun.
    pub second_round: Option<SecondRound>,
    /// Whether the matchers must also serve after a last power loss, without the validators.
    pub ends_with_validator_outage: bool,
    pub has_session_clients: bool,
    /// Whether the clients use automatic locks, sub-accounts and the guardian.
    pub has_families: bool,
    pub session_faults: SessionFaults,
}

impl Scenario {
    pub fn generate(options: &Options, random: &mut Random) -> Self {
        let validator_counts = [(140, 4), (16, 5), (16, 6), (20, 7), (4, 10), (2, 21), (1, 30)];
        let validator_count = random.choose_weighted(&validator_counts);
        let matcher_count = random.choose_weighted(&[(74, 4), (8, 5), (8, 6), (8, 7), (2, 12)]);
        let mut scenario = Self {
            validator_count: options.validators.unwrap_or(validator_count),
            matcher_count: options.matchers.unwrap_or(matcher_count),
            parameters: generate_parameters(random),
            replica: generate_replica_config(random),
            latency_us: random.choose_item(&[300, 2_000, 2_000, 10_000, 25_000]),
            validator_regions: vec![Region::default()],
            declared_regions: Vec::new(),
            account_count: crate::workload::GENESIS_ACCOUNT_COUNT,
            // An order takes up to 1% of this, so that some exceed the spendable funds.
            genesis_amount: Amount(1_000_000),
            healing_at_us: random.draw_duration(6_000..16_000),
            mean_fault_gap_us: random.draw_duration(400..3_000),
            faults: random.choose_subset(&Fault::BASIC),
            behaviors: random.choose_subset(&Behavior::BASIC),
            rotation_count: random.choose_weighted(&[(45, 0), (35, 1), (15, 2), (5, 3)]),
            has_prepared_keys: random.draw_bool(30),
            first_rules_version: RulesVersion::NEWEST,
            upgrade_at_us: None,
            validator_rotation_count: 0,
            archive_changes: Vec::new(),
            second_round: None,
            ends_with_validator_outage: false,
            has_session_clients: options.session_clients,
            has_families: options.seed % 4 == 1 && !options.no_faults,
            session_faults: SessionFaults::default(),
        };
        // Of seven seeds, one stays at version 1 and two upgrade from it.
        if options.seed % 7 < 3 {
            scenario.first_rules_version = RulesVersion::V1;
            scenario.upgrade_at_us = (!options.seed.is_multiple_of(7) && !options.no_faults)
                .then(|| random.draw_integer(0..scenario.healing_at_us * 3 / 4));
        }
        let has_validator_changes = options.seed % 3 == 1 || options.rotate_validators;
        if has_validator_changes && !options.no_faults && !options.seed.is_multiple_of(7) {
            scenario.validator_rotation_count = random.choose_weighted(&[(6, 1), (3, 2), (1, 4)]);
        }
        scenario.behaviors.truncate(random.choose_item(&[0, 0, 0, 1, 2, Behavior::BASIC.len()]));
        if options.seed % 11 == 5 {
            scenario.behaviors.push(Behavior::ReorderedRequests);
        }
        if options.seed % 5 == 4 {
            // These snapshots are small, and only short slices make their scans span several jobs.
            scenario.replica.settlement.snapshot_slice_bytes = 2_048;
            scenario.replica.order_log.snapshot_slice_bytes = 8_192;
        }
        if options.seed.is_multiple_of(2) {
            scenario.replica.min_local_snapshot_bytes = 0;
        }
        if options.seed % 7 < 2 {
            // These request batches are short.
            scenario.replica.min_offloaded_frame_bytes = 300;
        }
        if options.seed % 3 == 1 {
            scenario.replica.settlement.snapshot_stride = 2;
            scenario.replica.order_log.snapshot_stride = 2;
        }
        if options.five_regions {
            scenario.latency_us = SITE_LATENCY_US;
            scenario.validator_regions =
                assign_regions(scenario.validator_count as usize, options.seed);
            if options.seed % 4 == 3 && !options.no_faults {
                scenario.declared_regions =
                    assign_regions(scenario.validator_count as usize, !options.seed);
            }
        }
        if let Some(seconds) = options.measure_latency {
            scenario.parameters = ChainParameters::default();
            scenario.replica = ReplicaConfig::new(Role::Validator);
            scenario.first_rules_version = RulesVersion::NEWEST;
            scenario.latency_us = SITE_LATENCY_US;
            scenario.genesis_amount = Amount(1_000_000_000);
            scenario.healing_at_us = WARM_UP_US + seconds * SECOND_US + COOL_DOWN_US;
        }
        if options.no_faults {
            (scenario.faults, scenario.behaviors, scenario.rotation_count) = Default::default();
            return scenario;
        }
        scenario.has_session_clients |= options.seed % 4 == 2;
        if scenario.has_session_clients {
            scenario.session_faults = SessionFaults {
                has_faulty_connections: true,
                has_byzantine_matcher: random.draw_bool(50),
                presigned_percent: random.choose_item(&[0, 0, 10]),
            };
        }
        scenario.faults.extend(Fault::CATCH_UP.into_iter().filter(|_| random.draw_bool(50)));
        scenario.faults.extend(Fault::FALSE_STALENESS.into_iter().filter(|_| random.draw_bool(25)));
        let change_percent = if scenario.validator_rotation_count > 0 { 30 } else { 10 };
        if !options.seed.is_multiple_of(7) && random.draw_bool(change_percent) {
            scenario.archive_changes = random.choose_subset(&[Tier::Settlement, Tier::OrderLog]);
        }
        if scenario.validator_count <= 10 && random.draw_bool(10) {
            // The longer intervals exceed the lag at which a node prefers a snapshot to a replay.
            let min_interval_ms = random.choose_weighted(&[(4, 10_000), (1, 90_000)]);
            scenario.second_round = Some(SecondRound {
                interval_us: random.draw_duration(min_interval_ms..min_interval_ms + 25_000),
                duration_us: scenario.healing_at_us,
            });
        }
        if options.seed % 5 == 2 {
            scenario.faults.push(Fault::StaggeredPowerLoss);
        }
        if options.seed % 13 < 3 {
            scenario.faults.push(Fault::SlowUplink);
        }
        if options.seed % 13 == 1 {
            scenario.faults.extend([Fault::FillBurst; 2]);
            scenario.genesis_amount = Amount(100_000_000);
        }
        scenario.ends_with_validator_outage = options.seed % 5 == 3;
        scenario
    }

    pub fn has_regions(&self) -> bool {
        self.validator_regions.len() > 1
    }

    fn list_genesis_regions(&self) -> [Vec<RegionName>; 2] {
        if !self.has_regions() {
            return Default::default();
        }
        let matchers = vec![Region::default().get_name(); self.matcher_count as usize];
        let is_truthful = self.declared_regions.is_empty();
        let validators = if is_truthful { &self.validator_regions } else { &self.declared_regions };
        [validators.iter().map(|region| region.get_name()).collect(), matchers]
    }

    pub fn create_genesis_config(&self) -> TestConfig {
        TestConfig {
            parameters: self.parameters,
            rules_version: self.first_rules_version,
            validator_count: self.validator_count,
            matcher_count: self.matcher_count,
            account_count: self.account_count,
            available: self.genesis_amount,
            locked: self.genesis_amount,
            trading_terms: (self.first_rules_version.get_config().has_order_limits)
                .then(create_trading_terms),
            regions: self.list_genesis_regions(),
            ..TestConfig::default()
        }
    }
}

/// Prices are 995 to 1,004 ticks, so a few orders are below the minimum, and some of a trading key
/// are outside its band. One trader gets a rebate that is above another's taker rate.
fn create_trading_terms() -> TradingTerms {
    let limits = MarketLimits {
        min_notional: Amount(1_000),
        trading_key_band_ppm: Some(2_000),
        ..MarketLimits::DEFAULT
    };
    let create_tier =
        |tier, maker_ppm, taker_ppm| FeeTier { tier, fee_rates: FeeRates { maker_ppm, taker_ppm } };
    let tier_members =
        vec![(create_tier(0, -1_500, 1_500), AccountId(3)), (create_tier(1, 0, 700), AccountId(4))];
    TradingTerms { limits, tier_members }
}

/// The periods are short, so that snapshots, pruning, expiry and refunds occur within seconds.
fn generate_parameters(random: &mut Random) -> ChainParameters {
    ChainParameters {
        receipt_ttl_us: random.draw_duration(2_500..9_000),
        max_clock_step_us: random.draw_duration(200..500),
        receipt_batch_interval_us: random.draw_duration(5..100),
        max_unresolved_receipts: random.choose_item(&[8, 1_000, 1_000]),
        result_retention_us: random.draw_duration(500..5_000),
        checkpoint_interval_us: random.draw_duration(1_000..5_000),
        checkpoint_delay_us: random.draw_duration(100..900),
        ..ChainParameters::default()
    }
}

fn generate_replica_config(random: &mut Random) -> ReplicaConfig {
    let mut generate_chain = |min_interval_ms, idle_interval_ms| ChainConfig {
        min_block_interval_us: random.draw_duration(min_interval_ms),
        idle_block_interval_us: random.draw_duration(idle_interval_ms),
        min_view_timeout_us: random.draw_duration(150..300),
        max_finality_wait_us: random.choose_item(&[0, 100]) * MILLISECOND_US,
        scrub_interval_us: 3_000 * MILLISECOND_US,
        ..ChainConfig::for_settlement()
    };
    ReplicaConfig {
        settlement: generate_chain(20..100, 120..220),
        order_log: generate_chain(3..100, 150..300),
        clock_tolerance_us: random.choose_item(&[1_000, 2_000]) * MILLISECOND_US,
        ..ReplicaConfig::new(Role::Validator)
    }
}
