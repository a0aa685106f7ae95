//! Limits the bytes of receipt batches that are on their way to distant validators.
//!
//! The copies of a batch take many TCP connections, which together can fill a link between regions for
//! seconds. Votes then wait in its queue, or are dropped from it. So the matchers keep a backlog
//! themselves, and hold that queue near `TARGET_DELAY_US`. Each applies the window to all batches,
//! whoever sends them.
//!
//! A probe is a `Ping` to one relay of each group. The answers of a quorum acknowledge the batches
//! before it, and show the queue's delay. Slow consensus thus never shrinks the window. The ledger also
//! acknowledges batches, so relays that do not answer cannot close it. See `journal/delivery-window.md`.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US};

fn knob(name: &str, default: u64) -> u64 { std::env::var(name).map_or(default, |it| it.parse().unwrap()) }
static MIN_WINDOW_BYTES: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| (knob("W_MIN", 32) << 10) as usize);
static INITIAL_WINDOW_BYTES: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| (knob("W_INIT", 64) << 10) as usize);
static GAIN: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("W_G", 1));
/// A quarter of a validator's pool.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// A block's votes cross the queue twice, well within the least view timeout.
static TARGET_DELAY_US: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("W_Q", 100) * MILLISECOND_US);
/// A probe waits this long after a batch, so that it follows the copies that another matcher sends.
const PROBE_DELAY_US: u64 = 10 * MILLISECOND_US;
/// Probes under a light load measure the round trips without a queue.
const MAX_PROBE_INTERVAL_US: u64 = SECOND_US;
/// Older probes have lost their answers.
const MAX_PROBE_COUNT: usize = 32;
/// A group's base round trip is the shortest of the current period and the one before.
const BASE_PERIOD_US: u64 = 30 * SECOND_US;
/// Of a quorum's queueing delays. The nearest third shares the matchers' side of the link.
const DELAY_PERCENTILE: usize = 70;
/// For this long after a probe has met a queue, the ledger's acknowledgements do not grow the window.
const CONGESTION_DURATION_US: u64 = 3 * SECOND_US;

/// The validator that forwards a batch to one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Relay {
    pub node_key: NodeKey,
    pub group_index: usize,
    pub member_count: usize,
}

struct Transmission {
    batch_sequence: u64,
    byte_count: usize,
    /// `DeliveryWindow::sent_bytes` after it.
    end_offset: u64,
}

struct Probe {
    nonce: u64,
    sent_at: MonotonicTime,
    /// The offsets of the transmissions since the previous probe that were unacknowledged.
    end_offset: u64,
    byte_count: usize,
    unanswered_relays: Vec<Relay>,
    /// What the groups of the other relays lack of a quorum.
    missing_member_count: usize,
    delays_us: Vec<u64>,
}

pub(super) struct DeliveryWindow {
    limit_bytes: usize,
    /// The unacknowledged ones, oldest first.
    transmissions: VecDeque<Transmission>,
    sent_bytes: u64,
    /// `sent_bytes` and the time at the last probe.
    last_probe: (u64, MonotonicTime),
    probe_at: Option<MonotonicTime>,
    /// Oldest first.
    probes: VecDeque<Probe>,
    /// The shortest round trips, by the indexes of the period and the group.
    base_round_trips_us: BTreeMap<(u64, usize), u64>,
    congested_until: MonotonicTime,
    /// Whether the last `reserve_capacity` failed.
    is_limiting: bool,
}

impl DeliveryWindow {
    pub fn new() -> Self {
        Self {
            limit_bytes: *INITIAL_WINDOW_BYTES,
            transmissions: VecDeque::new(),
            sent_bytes: 0,
            last_probe: Default::default(),
            probe_at: None,
            probes: VecDeque::new(),
            base_round_trips_us: BTreeMap::new(),
            congested_until: MonotonicTime(0),
            is_limiting: false,
        }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns whether batches probably wait at the other matchers.
    pub fn is_limited(&self, now: MonotonicTime) -> bool {
        self.is_limiting || now < self.congested_until
    }

    fn count_bytes(&self, is_counted: impl Fn(&Transmission) -> bool) -> usize {
        self.transmissions.iter().filter(|it| is_counted(it)).map(|it| it.byte_count).sum()
    }

    /// Only earlier batches count, because no later one settles without this one. A batch above the
    /// limit goes alone.
    pub fn reserve_capacity(&mut self, now: MonotonicTime, batch_sequence: u64, byte_count: usize) -> bool {
        let flight_bytes = self.count_bytes(|it| it.batch_sequence < batch_sequence);
        self.is_limiting = flight_bytes > 0 && flight_bytes + byte_count > self.limit_bytes;
        if self.is_limiting && self.sent_bytes > self.last_probe.0 {
            self.probe_at.get_or_insert(now.add_us(PROBE_DELAY_US));
        }
        !self.is_limiting
    }

    /// Counts a first transmission or a resend, by any matcher.
    pub fn record_send(&mut self, now: MonotonicTime, batch_sequence: u64, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
        let end_offset = self.sent_bytes;
        self.transmissions.push_back(Transmission { batch_sequence, byte_count, end_offset });
        let (probed_offset, probed_at) = self.last_probe;
        if self.count_bytes(|it| it.end_offset > probed_offset) >= self.limit_bytes / 2
            || now.get_us_since(probed_at) >= MAX_PROBE_INTERVAL_US
        {
            self.probe_at.get_or_insert(now.add_us(PROBE_DELAY_US));
        }
    }

    pub fn get_probe_time(&self) -> Option<MonotonicTime> {
        self.probe_at
    }

    /// `relays` were sent a `Ping` with `nonce`.
    pub fn record_probe(&mut self, now: MonotonicTime, nonce: u64, relays: Vec<Relay>, quorum_size: usize) {
        if self.probes.len() == MAX_PROBE_COUNT {
            self.probes.pop_front();
        }
        self.probes.push_back(Probe {
            nonce,
            sent_at: now,
            end_offset: self.sent_bytes,
            byte_count: self.count_bytes(|it| it.end_offset > self.last_probe.0),
            unanswered_relays: relays,
            missing_member_count: quorum_size,
            delays_us: Vec::new(),
        });
        (self.last_probe, self.probe_at) = ((self.sent_bytes, now), None);
    }

    pub fn record_pong(&mut self, now: MonotonicTime, sender: &NodeKey, nonce: u64) {
        let Some(probe) = self.probes.iter_mut().find(|it| it.nonce == nonce) else { return };
        let Some(relay) = probe.unanswered_relays.extract_if(.., |it| it.node_key == *sender).next() else {
            return;
        };
        let (round_trip_us, period_index) = (now.get_us_since(probe.sent_at), now.0 / BASE_PERIOD_US);
        let bases_us = &mut self.base_round_trips_us;
        bases_us.retain(|(index, _), _| index + 1 >= period_index);
        let previous_us = bases_us.get(&(period_index.saturating_sub(1), relay.group_index)).copied();
        let base_us = bases_us.entry((period_index, relay.group_index)).or_insert(round_trip_us);
        *base_us = round_trip_us.min(*base_us);
        probe.delays_us.push(round_trip_us - previous_us.unwrap_or(u64::MAX).min(*base_us));
        let missing_count = probe.missing_member_count;
        probe.missing_member_count = missing_count.saturating_sub(relay.member_count);
        if (1..=relay.member_count).contains(&missing_count) {
            probe.delays_us.sort_unstable();
            let delay_us = probe.delays_us[probe.delays_us.len() * DELAY_PERCENTILE / 100];
            let (byte_count, end_offset) = (probe.byte_count, probe.end_offset);
            let before = self.count_bytes(|_| true);
            self.adjust_limit(now, byte_count, delay_us);
            self.transmissions.retain(|it| it.end_offset > end_offset);
            eprintln!("WINDOW {} flight {before} acked {byte_count} rtt {} delay {} limit {}", now.0 / 1000, round_trip_us / 1000, delay_us / 1000, self.limit_bytes);
        }
    }

    pub fn record_settlement(&mut self, now: MonotonicTime, next_batch_sequence: u64) {
        if self.is_limiting && now >= self.congested_until {
            self.grow_limit(self.count_bytes(|it| it.batch_sequence < next_batch_sequence));
        }
        self.transmissions.retain(|it| it.batch_sequence >= next_batch_sequence);
    }

    /// In one round trip, the window doubles without a queue, and halves at twice the target.
    fn adjust_limit(&mut self, now: MonotonicTime, byte_count: usize, delay_us: u64) {
        let error_us = delay_us.abs_diff(*TARGET_DELAY_US).min(*TARGET_DELAY_US);
        let step_bytes = (byte_count as u64 * error_us / *TARGET_DELAY_US) as usize;
        if delay_us < *TARGET_DELAY_US {
            self.grow_limit(step_bytes * *GAIN as usize);
        } else {
            self.limit_bytes = self.limit_bytes.saturating_sub(step_bytes / 2).max(*MIN_WINDOW_BYTES);
        }
        if delay_us >= *TARGET_DELAY_US / 2 {
            self.congested_until = now.add_us(CONGESTION_DURATION_US);
        }
    }

    /// A window that is mostly unused shows nothing about the links.
    fn grow_limit(&mut self, step_bytes: usize) {
        if self.is_limiting || self.count_bytes(|_| true) >= self.limit_bytes * 3 / 4 {
            self.limit_bytes = (self.limit_bytes + step_bytes).min(MAX_WINDOW_BYTES);
        }
    }
}
