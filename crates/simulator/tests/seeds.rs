//! A quick fixed set of seeds. `docs/simulator.md` describes the long runs.

use std::{ops::Range, sync::Mutex};

use bexley_simulator::{Coverage, Options, Stage, run_simulation};

/// The paths that the seeds of `holds_every_promise_and_reaches_every_path` must reach.
const REQUIRED_PATHS: &str = include_str!("required_paths.txt");

/// Panics on a violation. Returns the summed coverage.
fn run_seeds(seeds: Range<u64>, template: &Options) -> Coverage {
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Coverage::default()));
    let take_seed = || seeds.lock().unwrap().next();
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            let options = Options { seed, ..template.clone() };
            let report = run_simulation(&options);
            assert_eq!(report.violation, None, "replay: {}", options.format_replay_command());
            assert!(report.view_count >= 100);
            assert_eq!(report.coverage.get_count("fault.any") == 0, options.no_faults);
            let mut total = total.lock().unwrap();
            report.coverage.0.into_iter().for_each(|(path, count)| total.add_count(path, count));
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| {
        (0..thread_count).for_each(|_| _ = scope.spawn(run_remaining_seeds))
    });
    total.into_inner().unwrap()
}

#[test]
fn holds_every_promise_and_reaches_every_path() {
    let coverage = run_seeds(0..300, &Options::default());
    let missed: Vec<_> =
        REQUIRED_PATHS.lines().filter(|path| coverage.get_count(path) == 0).collect();
    assert!(missed.is_empty(), "no seed reaches {missed:?}");
}

#[test]
fn holds_every_promise_with_a_grid_and_twelve_matchers() {
    let options = Options { validators: Some(25), matchers: Some(12), ..Options::default() };
    assert!(run_seeds(0..12, &options).get_count("byzantine.false_vote_sum") > 0);
}

#[test]
fn holds_every_promise_in_five_regions() {
    let options = Options { five_regions: true, ..Options::default() };
    run_seeds(0..30, &options);
    run_seeds(0..4, &Options { validators: Some(25), ..options });
}

#[test]
fn five_regions_skip_no_view_and_respect_the_propagation_delay() {
    let report = run_simulation(&Options {
        validators: Some(100),
        matchers: Some(4),
        no_faults: true,
        five_regions: true,
        measure_latency: Some(20),
        ..Options::default()
    });
    assert_eq!(report.violation, None);
    let latency = report.latency.unwrap();
    assert_eq!(latency.skipped_view_count, 0);
    let samples_us = &latency.samples_us[&Stage::FillSentToDelivered];
    // The two orders of a fill may be on different sides of the interval's start or end.
    assert!(samples_us.len().abs_diff(2_000) <= 2, "{} fills", samples_us.len());
    // Every quorum has a member at least one round trip to Frankfurt away from the matchers.
    assert!(samples_us.iter().all(|sample_us| *sample_us > 92_000));
}

#[test]
fn settles_every_receipt_without_faults() {
    let coverage = run_seeds(0..8, &Options { no_faults: true, ..Options::default() });
    assert!(coverage.get_count("ledger.receipt_settled") > 0);
    assert_eq!(coverage.get_count("ledger.receipt_expired"), 0);
}

#[test]
fn a_seed_determines_its_run() {
    let run_seed = |seed| run_simulation(&Options { seed, ..Options::default() });
    for seed in 0..6 {
        let report = run_seed(seed);
        assert_eq!(report, run_seed(seed));
        assert_ne!(report.trace_hash, run_seed(seed + 1).trace_hash);
    }
}

#[test]
fn sessions_keep_their_order_in_20_000_resends() {
    let options = Options { session_clients: true, ..Options::default() };
    let resend_count = run_seeds(0..100, &options).get_count("session.order_resent");
    assert!(resend_count >= 20_000, "{resend_count}");
    let coverage = run_seeds(0..14, &Options { no_faults: true, ..options });
    assert!(coverage.get_count("session.order_rested") > 0);
}

/// A recovering matcher reports an expiry from a final block that no node has stored yet.
#[test]
fn accepts_an_expiry_from_a_deferred_block() {
    run_seeds(2_027_309_518..2_027_309_519, &Options::default());
}

/// An archive's clock steps from 2,102 s to 25 s ahead while it measures the lead.
#[test]
fn an_archive_stores_blocks_after_its_fast_clock_steps_back() {
    run_seeds(2_027_278_122..2_027_278_123, &Options::default());
}
