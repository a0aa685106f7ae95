//! The `mixed`, `crash` and `bursty` profiles, as sequences of phases with a rate and a mix of actions.

use bexley_types::MarketId;
use rand::Rng;

use crate::population::Population;

const CRASH_SECONDS: f64 = 10.0;
/// The share of the trace before the crash, in which the books grow.
const CALM_SHARE: f64 = 0.6;
/// Between bursts: 25,000 actions/s at a mean of 60,000.
const BASE_RATE_FACTOR: f64 = 25.0 / 60.0;
/// The actions in a burst's second: 120,000 to 230,000 at a mean of 60,000 actions/s.
const BURST_SECOND_FACTORS: std::ops::Range<f64> = 120.0 / 60.0..230.0 / 60.0;

#[derive(Clone, Copy)]
pub struct Phase {
    pub end_seconds: f64,
    /// Multiplies `--rate`.
    pub rate_factor: f64,
    pub mix: ActionMix,
}

/// An action that is neither a cancel nor a taker order places a resting order.
#[derive(Clone, Copy)]
pub struct ActionMix {
    pub cancel_share: f64,
    pub taker_share: f64,
    /// A taker order fills from 1 to this many resting orders.
    pub max_taker_fill_count: usize,
    /// The share of the actions that add to, cancel from or take from the bids.
    pub bid_share: f64,
    /// New bids are this far below the mid price.
    pub price_drop_ticks: u64,
    /// `None` selects all markets, with Zipf weights.
    pub markets: Option<[MarketId; 3]>,
}

const QUOTING: ActionMix = ActionMix {
    cancel_share: 0.35,
    taker_share: 0.05,
    max_taker_fill_count: 3,
    bid_share: 0.5,
    price_drop_ticks: 0,
    markets: None,
};

pub fn list_mixed_phases() -> Vec<Phase> {
    let mix = ActionMix { cancel_share: 0.25, taker_share: 0.12, ..QUOTING };
    vec![Phase { end_seconds: f64::INFINITY, rate_factor: 1.0, mix }]
}

pub fn list_crash_phases(seconds: u32) -> Vec<Phase> {
    let start_seconds = (f64::from(seconds) * CALM_SHARE).floor();
    let calm = ActionMix { cancel_share: 0.2, taker_share: 0.01, bid_share: 0.65, ..QUOTING };
    let crash = ActionMix {
        cancel_share: 0.12,
        taker_share: 0.12,
        max_taker_fill_count: 14,
        bid_share: 1.0,
        price_drop_ticks: 10_000,
        markets: None,
    };
    vec![
        Phase { end_seconds: start_seconds, rate_factor: 1.0, mix: calm },
        Phase { end_seconds: start_seconds + CRASH_SECONDS, rate_factor: 2.5, mix: crash },
        Phase { end_seconds: f64::INFINITY, rate_factor: 1.0, mix: calm },
    ]
}

/// A burst starts on a whole second, every 3 to 5 s, and lasts 0.2 to 0.8 s.
pub fn list_bursty_phases(seconds: u32, population: &mut Population) -> Vec<Phase> {
    let create_base =
        |end_seconds| Phase { end_seconds, rate_factor: BASE_RATE_FACTOR, mix: QUOTING };
    let (random, mut phases, mut start_seconds) = (&mut population.random, Vec::new(), 0.0);
    while start_seconds < f64::from(seconds) {
        start_seconds += f64::from(random.random_range(3..=5));
        let duration_seconds = random.random_range(0.2..0.8);
        let added_factor = random.random_range(BURST_SECOND_FACTORS) - BASE_RATE_FACTOR;
        let markets = [(); 3].map(|()| MarketId(random.random_range(0..population.market_count)));
        phases.push(create_base(start_seconds));
        phases.push(Phase {
            end_seconds: start_seconds + duration_seconds,
            rate_factor: BASE_RATE_FACTOR + added_factor / duration_seconds,
            mix: ActionMix { taker_share: 0.1, markets: Some(markets), ..QUOTING },
        });
    }
    phases.push(create_base(f64::INFINITY));
    phases
}
