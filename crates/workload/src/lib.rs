//! `bexley workload generate`: seeded traces with Poisson arrivals and uneven traffic.
//! The same arguments always give the same file.

mod book_side;
mod cancels;
mod fill_heavy;
mod peak;
mod phased_traffic;
mod phases;
mod population;
mod quote_heavy;
mod sweep;
#[cfg(test)]
mod tests;
pub mod trace;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bexley_terminal::{output::Output, progress::create_progress_bar};
use bexley_types::{AccountId, Action, SECOND_US};
use clap::{Args, Subcommand, ValueEnum, value_parser};
use rand::Rng;
use rand_distr::Exp1;

use self::{
    cancels::WithCancels,
    fill_heavy::FillHeavy,
    peak::{PeakKind, PeakTraffic},
    phased_traffic::PhasedTraffic,
    phases::{list_bursty_phases, list_crash_phases, list_mixed_phases},
    population::Population,
    quote_heavy::QuoteHeavy,
    sweep::Sweep,
};
use crate::trace::{TraceRow, TraceWriter};

const BURST_RATE_FACTOR: f64 = 5.0;

#[derive(Debug, Subcommand)]
pub enum WorkloadCommand {
    /// Write a trace
    Generate(GenerateArguments),
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Profile {
    /// One fill per order; Zipf markets and accounts.
    FillHeavy,
    /// 0.03 fills per order; half of the actions are cancels or amends.
    QuoteHeavy,
    /// 0.32 fills per action; a quarter of the actions are cancels.
    Mixed,
    /// Quotes build deep books; after 60% of the trace, sellers sweep them for 10 s at 2.5 times the rate.
    Crash,
    /// Every 3 to 5 s, a sub-second burst in three markets takes its second to 2 to 3.8 times the mean rate.
    Bursty,
    /// One fill per 3 actions, 40% cancels and amends; --peak-seconds at twice the rate, two thirds in one market.
    Peak,
    /// The traffic of `peak`, but for --peak-seconds the 162 busiest markets fall together, at up to twice the rate.
    Cascade,
}

#[derive(Clone, Debug, Args)]
pub struct GenerateArguments {
    /// The shape of the traffic
    #[arg(long)]
    pub profile: Profile,
    /// The same seed and options give the same trace
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Mean actions per second; for `crash`, `peak` and `cascade`, the rate outside the busy interval
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The length of the trace
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// The count of accounts
    #[arg(long, value_parser = value_parser!(u32).range(2..=100_000_000))]
    pub accounts: u32,
    /// The count of markets
    #[arg(long, value_parser = value_parser!(u16).range(1..65_535))]
    pub markets: u16,
    /// Multiply the rate by 5 during the second that starts at this time
    #[arg(long)]
    pub burst_at_seconds: Option<u32>,
    /// Send one order with --sweep-fills fills at this time. It has the last market to itself
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub sweep_at_seconds: Option<u32>,
    /// The fill count of the order of --sweep-at-seconds
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub sweep_fills: u32,
    /// Make about this percentage of the actions cancels of orders from one second earlier
    #[arg(long, value_parser = value_parser!(u8).range(1..=20))]
    pub cancel_percent: Option<u8>,
    /// For `peak` and `cascade`: the length of the busy interval, or 0 for none
    #[arg(long, default_value_t = 60)]
    pub peak_seconds: u32,
    /// For `peak` and `cascade`: the books grow until this many orders rest
    #[arg(long, default_value_t = 3_000_000)]
    pub resting_orders: u32,
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

/// Chooses the action of each arrival.
trait ActionSource {
    /// Moves to `time_seconds`, and returns the factor of `--rate` that applies there.
    fn advance_to(&mut self, _time_seconds: f64) -> f64 {
        1.0
    }

    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action);
}

pub fn run_workload(
    WorkloadCommand::Generate(arguments): WorkloadCommand,
    output: Output,
) -> Result<()> {
    let output = output.redirect_if_stdout(&arguments.output);
    let row_count = generate_trace(&arguments)?;
    output.print_row_count(row_count, &arguments.output)
}

/// Returns the row count.
pub fn generate_trace(arguments: &GenerateArguments) -> Result<u64> {
    let generator = TraceGenerator::new(arguments)?;
    let mut writer = TraceWriter::create(&arguments.output)?;
    let progress = create_progress_bar("Generating the trace", arguments.seconds.into());
    for (row_index, row) in generator.enumerate() {
        writer.write_row(&row)?;
        if row_index.is_multiple_of(1 << 16) {
            progress.set_position(row.time_us / SECOND_US);
        }
    }
    progress.finish_and_clear();
    writer.finish()
}

pub struct TraceGenerator {
    population: Population,
    source: Box<dyn ActionSource + Send>,
    sweep: Option<Sweep>,
    rate: f64,
    burst_at_seconds: Option<u32>,
    end_us: u64,
    next_arrival_seconds: f64,
}

impl TraceGenerator {
    pub fn new(arguments: &GenerateArguments) -> Result<Self> {
        let GenerateArguments { seconds, burst_at_seconds, sweep_at_seconds, .. } = *arguments;
        for (name, time) in [("burst", burst_at_seconds), ("sweep", sweep_at_seconds)] {
            let time = time.unwrap_or(0);
            ensure!(time < seconds, "--{name}-at-seconds {time} is not below --seconds {seconds}");
        }
        let market_count = arguments.markets - u16::from(sweep_at_seconds.is_some());
        ensure!(market_count > 0, "--sweep-at-seconds needs --markets of at least 2");
        let rate = f64::from(arguments.rate);
        let mut population = Population::new(arguments.seed, arguments.accounts, market_count);
        let create_phased = |phases| Box::new(PhasedTraffic::new(phases, market_count));
        let create_peak = |kind| PeakTraffic::new(kind, arguments, market_count).map(Box::new);
        let mut generator = Self {
            source: match arguments.profile {
                Profile::FillHeavy => Box::new(FillHeavy::new(market_count, rate)),
                Profile::QuoteHeavy => Box::new(QuoteHeavy::default()),
                Profile::Mixed => create_phased(list_mixed_phases()),
                Profile::Crash => create_phased(list_crash_phases(seconds)),
                Profile::Bursty => create_phased(list_bursty_phases(seconds, &mut population)),
                Profile::Peak => create_peak(PeakKind::SingleMarket)?,
                Profile::Cascade => create_peak(PeakKind::Cascade)?,
            },
            population,
            sweep: sweep_at_seconds
                .map(|time| Sweep::new(u64::from(time) * SECOND_US, arguments.sweep_fills)),
            rate,
            burst_at_seconds,
            end_us: u64::from(seconds) * SECOND_US,
            next_arrival_seconds: 0.0,
        };
        if let Some(cancel_percent) = arguments.cancel_percent {
            generator.source = Box::new(WithCancels {
                source: generator.source,
                cancel_percent,
                delay_order_count: arguments.rate as usize,
                recent_cancels: Default::default(),
            });
        }
        generator.schedule_arrival();
        Ok(generator)
    }

    fn schedule_arrival(&mut self) {
        let is_burst = self.burst_at_seconds == Some(self.next_arrival_seconds as u32);
        let rate = self.rate * self.source.advance_to(self.next_arrival_seconds);
        let rate = if is_burst { rate * BURST_RATE_FACTOR } else { rate };
        self.next_arrival_seconds += self.population.random.sample::<f64, _>(Exp1) / rate;
    }
}

impl Iterator for TraceGenerator {
    type Item = TraceRow;

    fn next(&mut self) -> Option<TraceRow> {
        let time_us = (self.next_arrival_seconds * SECOND_US as f64) as u64;
        let sweep_row =
            self.sweep.as_mut().and_then(|sweep| sweep.take_due_row(time_us, &mut self.population));
        if sweep_row.is_some() || time_us >= self.end_us {
            return sweep_row;
        }
        self.schedule_arrival();
        let (account, action) = self.source.create_action(&mut self.population);
        Some(TraceRow { time_us, account, action })
    }
}
