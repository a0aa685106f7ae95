//! The flags for `ChainParameters`, the first rules version and the first ledger lease.

use anyhow::{Result, ensure};
use bexley_types::{
    ChainParameters, FEE_RATE_DENOMINATOR, MAX_LEDGER_LEASE_US, MILLISECOND_US,
    MIN_LEDGER_LEASE_US, RulesVersion,
};
use clap::{Args, builder::RangedU64ValueParser, value_parser};

/// Keeps every conversion to microseconds, and every sum with a clock, far from overflow.
const MAX_DURATION_MS: u64 = 365 * 86_400_000;
/// One leader's term must not be able to advance the ledger clock past a receipt's deadline.
const MIN_CLOCK_STEPS_PER_RECEIPT_TTL: u64 = 10;

#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Chain parameters")]
pub struct ParameterOptions {
    /// The rules at height 0 [default: the newest]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(RulesVersion::NEWEST.0)))]
    pub rules_version: Option<u16>,
    /// How long a certified receipt can settle, and the shortest lock [default: 600000]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_DURATION_MS))]
    pub receipt_ttl_ms: Option<u64>,
    /// How old the ledger on which an order executes may be. It needs rules version 4 [default: 10000]
    #[arg(long, value_parser = create_lease_parser())]
    pub ledger_lease_ms: Option<u64>,
    /// The most that one block advances the ledger clock [default: 1000, or a tenth of the
    /// receipt TTL if that is less]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_DURATION_MS))]
    pub max_clock_step_ms: Option<u64>,
    /// The highest fee rate that governance can set, in parts per million [default: 10000]
    #[arg(long, value_parser = value_parser!(u32).range(..=i64::from(FEE_RATE_DENOMINATOR)))]
    pub max_fee_rate_ppm: Option<u32>,
    /// The least time between two receipt batches [default: 10, or more on a slowed cluster]
    #[arg(long, value_parser = value_parser!(u64).range(..=MAX_DURATION_MS))]
    pub receipt_batch_interval_ms: Option<u64>,
    /// New orders are refused above this count [default: 1000000]
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    pub max_unresolved_receipts: Option<u64>,
    /// The most resting orders of one account [default: 10000, or what the trace needs]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub max_open_orders_per_account: Option<u32>,
    /// How long a request's result is kept after it expires [default: 30000]
    #[arg(long, value_parser = value_parser!(u64).range(..=MAX_DURATION_MS))]
    pub result_retention_ms: Option<u64>,
    /// The least time between two checkpoints [default: 60000]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_DURATION_MS))]
    pub checkpoint_interval_ms: Option<u64>,
    /// The time that nodes get to compute a checkpoint's root [default: a third of the interval]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_DURATION_MS))]
    pub checkpoint_delay_ms: Option<u64>,
}

/// Parses a ledger lease in milliseconds.
pub fn create_lease_parser() -> RangedU64ValueParser {
    value_parser!(u64)
        .range(MIN_LEDGER_LEASE_US / MILLISECOND_US..=MAX_LEDGER_LEASE_US / MILLISECOND_US)
}

impl ParameterOptions {
    pub fn get_ledger_lease_us(&self) -> Option<u64> {
        self.ledger_lease_ms.map(|lease_ms| lease_ms * MILLISECOND_US)
    }

    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version.map_or(RulesVersion::NEWEST, RulesVersion)
    }

    pub fn apply_to(&self, defaults: ChainParameters) -> ChainParameters {
        let select_us = |value_ms: Option<u64>, default_us| {
            value_ms.map_or(default_us, |ms| ms * MILLISECOND_US)
        };
        let receipt_ttl_us = select_us(self.receipt_ttl_ms, defaults.receipt_ttl_us);
        let checkpoint_interval_us =
            select_us(self.checkpoint_interval_ms, defaults.checkpoint_interval_us);
        ChainParameters {
            receipt_ttl_us,
            max_clock_step_us: select_us(
                self.max_clock_step_ms,
                defaults.max_clock_step_us.min(receipt_ttl_us / MIN_CLOCK_STEPS_PER_RECEIPT_TTL),
            ),
            max_fee_rate_ppm: self.max_fee_rate_ppm.unwrap_or(defaults.max_fee_rate_ppm),
            fee_account: defaults.fee_account,
            receipt_batch_interval_us: select_us(
                self.receipt_batch_interval_ms,
                defaults.receipt_batch_interval_us,
            ),
            max_unresolved_receipts: self
                .max_unresolved_receipts
                .unwrap_or(defaults.max_unresolved_receipts),
            max_open_orders_per_account: self
                .max_open_orders_per_account
                .unwrap_or(defaults.max_open_orders_per_account),
            result_retention_us: select_us(self.result_retention_ms, defaults.result_retention_us),
            checkpoint_interval_us,
            checkpoint_delay_us: select_us(self.checkpoint_delay_ms, checkpoint_interval_us / 3),
        }
    }
}

pub fn check_parameters(parameters: &ChainParameters) -> Result<()> {
    let max_us = MAX_DURATION_MS * MILLISECOND_US;
    for (name, value, range) in [
        ("receipt_ttl_us", parameters.receipt_ttl_us, 1..=max_us),
        (
            "max_clock_step_us",
            parameters.max_clock_step_us,
            MILLISECOND_US / MIN_CLOCK_STEPS_PER_RECEIPT_TTL..=max_us,
        ),
        ("max_fee_rate_ppm", parameters.max_fee_rate_ppm.into(), 0..=FEE_RATE_DENOMINATOR.into()),
        ("max_unresolved_receipts", parameters.max_unresolved_receipts, 1..=u64::MAX),
        (
            "max_open_orders_per_account",
            parameters.max_open_orders_per_account.into(),
            1..=u32::MAX.into(),
        ),
        ("result_retention_us", parameters.result_retention_us, 0..=max_us),
        ("checkpoint_interval_us", parameters.checkpoint_interval_us, MILLISECOND_US..=max_us),
        ("checkpoint_delay_us", parameters.checkpoint_delay_us, 1..=max_us),
    ] {
        ensure!(range.contains(&value), "{name} {value} is outside {range:?}");
    }
    let ChainParameters { receipt_ttl_us, max_clock_step_us, receipt_batch_interval_us, .. } =
        *parameters;
    for (name, value_us) in [
        ("max_clock_step_us", max_clock_step_us),
        ("receipt_batch_interval_us", receipt_batch_interval_us),
    ] {
        ensure!(
            value_us < receipt_ttl_us,
            "{name} {value_us} is not below receipt_ttl_us {receipt_ttl_us}"
        );
    }
    let ChainParameters { checkpoint_interval_us, checkpoint_delay_us, .. } = *parameters;
    ensure!(
        checkpoint_delay_us <= checkpoint_interval_us,
        "checkpoint_delay_us {checkpoint_delay_us} exceeds checkpoint_interval_us {checkpoint_interval_us}"
    );
    Ok(())
}
