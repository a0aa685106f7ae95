//! Runs a range of seeds in parallel, and prints each failure and the coverage.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};

use bexley_simulator::{LatencyReport, Options, Report, run_simulation};
use bexley_types::SECOND_US;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

thread_local! {
    /// A release build aborts on a panic, so the panic hook prints this.
    static REPLAY_COMMAND: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Runs the production replicas with seeded faults, and checks each promise.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    /// The number of consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// No further seed starts after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failure_count: u64,
    simulated_us: u64,
    view_count: u64,
    /// The XOR of each seed's trace hash. A change that keeps it sends the same frames.
    trace_hash: u64,
    /// For each path, the seeds that reached it and the total count.
    paths: BTreeMap<&'static str, (u64, u64)>,
    latency: Option<LatencyReport>,
}

impl Summary {
    fn add_report(&mut self, options: &Options, report: Report) {
        self.seed_count += 1;
        self.simulated_us += report.simulated_us;
        self.view_count += report.view_count;
        self.trace_hash ^= report.trace_hash;
        for (path, count) in report.coverage.0.into_iter().filter(|(_, count)| *count > 0) {
            let (seed_count, total_count) = self.paths.entry(path).or_default();
            (*seed_count, *total_count) = (*seed_count + 1, *total_count + count);
        }
        if let Some(latency) = report.latency {
            self.latency.get_or_insert_default().add_report(latency);
        }
        if let Some(violation) = report.violation {
            self.failure_count += 1;
            println!("seed {} FAILED {violation}", options.seed);
            println!("  replay: {}", options.format_replay_command());
        }
    }

    fn print_totals(&self, elapsed_seconds: f64) {
        println!("{:<44}{:>10}{:>14}", "path", "seeds", "count");
        for (path, (seed_count, total_count)) in &self.paths {
            println!("{path:<44}{seed_count:>10}{total_count:>14}");
        }
        if let Some(latency) = &self.latency {
            println!("{latency}");
        }
        println!("trace hash {:016x}", self.trace_hash);
        println!(
            "{} seeds, {} failed; {} views and {} simulated seconds in {elapsed_seconds:.1} s",
            self.seed_count,
            self.failure_count,
            self.view_count,
            self.simulated_us / SECOND_US,
        );
    }
}

fn run_seeds(arguments: &Arguments, started_count: &AtomicU64, summary: &Mutex<Summary>) {
    let lock_summary = || summary.lock().expect("no thread panics with the lock");
    while lock_summary().failure_count < arguments.max_failures {
        let offset = started_count.fetch_add(1, Ordering::Relaxed);
        if offset >= arguments.count {
            return;
        }
        let seed = arguments.options.seed.wrapping_add(offset);
        let options = Options { seed, ..arguments.options.clone() };
        REPLAY_COMMAND.set(options.format_replay_command());
        let report = run_simulation(&options);
        lock_summary().add_report(&options, report);
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        REPLAY_COMMAND.with_borrow(|command| eprintln!("  replay: {command}"));
    }));
    let (started_at, started_count, summary) =
        (Instant::now(), AtomicU64::new(0), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads {
            scope.spawn(|| run_seeds(&arguments, &started_count, &summary));
        }
    });
    let summary: Summary = summary.into_inner().expect("no thread panics with the lock");
    summary.print_totals(started_at.elapsed().as_secs_f64());
    if summary.failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
