//! The whole inbox of one validator of 25, which is enough for the grid and its relays.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::scenario::*;
use bexley_replica::{ChainMessage, PeerMessage};
use bexley_types::decode_value;

const VALIDATOR_COUNT: u8 = 25;

static SCENARIO: LazyLock<Scenario> = LazyLock::new(|| Scenario::new(VALIDATOR_COUNT.into()));

/// The first byte selects the validator.
fn run_input(input: &[u8]) {
    let Some((node, frames)) = input.split_first() else { return };
    let Some(frames) = SCENARIO.decode_frames(frames) else { return };
    let last_tick = frames.iter().map(|(route, _)| route.tick).max().unwrap_or(0);
    let is_started = |index| index == usize::from(node % VALIDATOR_COUNT);
    SCENARIO.run_cluster(frames, last_tick.min(TICK_COUNT) + 4, is_started);
}

fn is_consensus_message(frame: &[u8]) -> bool {
    matches!(decode_value(frame), Ok(PeerMessage::Settlement(ChainMessage::Consensus { .. })))
}

/// Each seed covers three ticks. The matchers are stopped, so that blocks need no payloads.
fn create_seeds() -> Vec<Vec<u8>> {
    let is_started = |index| index < usize::from(VALIDATOR_COUNT) && index % 8 != 1;
    let (_, frames) = SCENARIO.run_cluster(Vec::new(), TICK_COUNT, is_started);
    let create_seed = |node: u8, period: u8| {
        let inbox = frames.iter().filter(|(route, frame)| {
            route.recipient == node && route.tick / 3 == period && is_consensus_message(frame)
        });
        [vec![node], encode_frames(inbox.cloned())].concat()
    };
    (0..VALIDATOR_COUNT)
        .flat_map(|node| (0..TICK_COUNT / 3).map(move |period| create_seed(node, period)))
        .collect()
}

bexley_fuzz::define_target!(run_input, create_seeds);
