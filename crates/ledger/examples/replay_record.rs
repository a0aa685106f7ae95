//! Drives receipt IDs through the replay record one at a time, from sequence 0, and reports the
//! record's size and the cost of a check in the first and the last 1% of the run.
//!
//! Usage: `cargo run --release -p bexley-ledger --example replay_record [RECEIPT_COUNT]`

use std::{hint::black_box, time::Instant};

use bexley_ledger::ReplayRecord;
use bexley_types::{MarketId, RejectionReason, encode_value};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

const MARKET_COUNT: usize = 300;
const SEGMENT_COUNT: u64 = 100;
/// The markets of this many receipts are drawn once, and then repeated.
const PATTERN_LENGTH: u64 = 100_000;
const REPLAY_ROUND_COUNT: u64 = 100;

struct Driver {
    record: ReplayRecord,
    /// The matchers' own counters.
    issued_counts: [u64; MARKET_COUNT],
    markets: Vec<MarketId>,
    random: ChaCha8Rng,
}

impl Driver {
    /// Returns the nanoseconds per receipt.
    fn consume_new_receipts(&mut self, round_count: u64) -> f64 {
        let start = Instant::now();
        for _ in 0..round_count {
            for &market in &self.markets {
                let sequence = &mut self.issued_counts[usize::from(market.0)];
                assert_eq!(self.record.consume_receipt(market, black_box(*sequence)), Ok(()));
                *sequence += 1;
            }
        }
        start.elapsed().as_nanos() as f64 / (round_count * PATTERN_LENGTH) as f64
    }

    /// Resubmits consumed IDs of every age, and returns the nanoseconds per refusal.
    fn replay_old_receipts(&mut self) -> f64 {
        let draw_id = |&market: &MarketId| {
            (market, self.random.random_range(0..self.issued_counts[usize::from(market.0)]))
        };
        let ids: Vec<_> = self.markets.iter().map(draw_id).collect();
        let start = Instant::now();
        for _ in 0..REPLAY_ROUND_COUNT {
            for &(market, sequence) in &ids {
                let result = self.record.consume_receipt(market, black_box(sequence));
                assert_eq!(result, Err(RejectionReason::UnexpectedSequence));
            }
        }
        start.elapsed().as_nanos() as f64 / (REPLAY_ROUND_COUNT * PATTERN_LENGTH) as f64
    }

    fn count_consumed_receipts(&self) -> u64 {
        (0..MARKET_COUNT as u16)
            .filter_map(|market| self.record.get_next_sequence(MarketId(market)))
            .sum()
    }
}

fn main() {
    let parse_count = |text: String| text.parse().expect("RECEIPT_COUNT is an integer");
    let receipt_count: u64 = std::env::args().nth(1).map_or(10_000_000_000, parse_count);
    let mut random = ChaCha8Rng::seed_from_u64(receipt_count);
    let zipf = Zipf::new(MARKET_COUNT as f64, 1.0).expect("the parameters are valid");
    let markets = (0..PATTERN_LENGTH).map(|_| MarketId(random.sample(zipf) as u16 - 1)).collect();
    let record = ReplayRecord::new(MARKET_COUNT);
    let mut driver = Driver { record, issued_counts: [0; MARKET_COUNT], markets, random };
    let round_count = receipt_count.div_ceil(SEGMENT_COUNT * PATTERN_LENGTH).max(1);
    let start = Instant::now();
    for segment in 1..=SEGMENT_COUNT {
        let accept_ns = driver.consume_new_receipts(round_count);
        if segment == 1 || segment == SEGMENT_COUNT {
            println!(
                "consumed_count={} record_bytes={} accept_ns={accept_ns:.2} refuse_ns={:.2} elapsed_s={:.1}",
                driver.count_consumed_receipts(),
                encode_value(&driver.record).len(),
                driver.replay_old_receipts(),
                start.elapsed().as_secs_f64(),
            );
        }
    }
    assert!(driver.count_consumed_receipts() >= receipt_count);
}
