//! Limits the bytes of receipt batches that are on their way to distant validators.
//!
//! The copies of a batch take many TCP connections, which together can fill a link between regions for
//! seconds. Votes then wait in its queue, or are dropped from it. So the matchers keep a backlog
//! themselves, and send only what the links have lately delivered within `MAX_QUEUEING_DELAY_US`
//! beyond their latency. Each matcher applies the window to all batches, whoever sends them.
//!
//! A batch is acknowledged when the ledger resolves it, or earlier when the relays of a quorum answer
//! a `Ping` that followed it. See `journal/delivery-window.md`.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US};

/// A burst after a quiet time starts with this.
static MIN_WINDOW_BYTES: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("W_MIN").map_or(64, |it| it.parse().unwrap()) << 10);
/// A quarter of a validator's pool.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// Below the least view timeout. A link without a queue multiplies the window by this over its round trip.
static MAX_QUEUEING_DELAY_US: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("W_Q").map_or(300, |it| it.parse().unwrap()) * MILLISECOND_US);
/// A lasting queue resembles a longer path, so it would otherwise lengthen itself.
const MAX_BASE_LATENCY_US: u64 = 600 * MILLISECOND_US;
/// The window follows the samples of the current period and the one before.
const SAMPLE_PERIOD_US: u64 = 3 * SECOND_US;
const PROBES_PER_WINDOW: usize = 4;
/// Older probes have lost their answers.
const MAX_PROBE_COUNT: usize = 4 * PROBES_PER_WINDOW;

struct Transmission {
    batch_sequence: u64,
    byte_count: usize,
    sent_at: MonotonicTime,
    /// `DeliveryWindow::sent_bytes` after it.
    end_offset: u64,
    /// The bytes in flight after it, and the time over which they were sent.
    flight: (usize, u64),
}

struct Probe {
    nonce: u64,
    /// It follows the transmissions up to this `end_offset`.
    end_offset: u64,
    /// The relays that have not answered, each with the size of its group.
    relays: BTreeMap<NodeKey, usize>,
    missing_member_count: usize,
}

#[derive(Clone, Copy)]
struct Sample {
    bytes_per_second: u64,
    latency_us: u64,
}

impl Sample {
    fn select_best(self, other: Self) -> Self {
        Self {
            bytes_per_second: self.bytes_per_second.max(other.bytes_per_second),
            latency_us: self.latency_us.min(other.latency_us),
        }
    }
}

#[derive(Default)]
pub(super) struct DeliveryWindow {
    /// The unacknowledged ones, oldest first.
    transmissions: VecDeque<Transmission>,
    sent_bytes: u64,
    probed_bytes: u64,
    /// Oldest first.
    probes: VecDeque<Probe>,
    /// The best sample of each of the last two periods, by the period's index.
    samples: BTreeMap<u64, Sample>,
}

impl DeliveryWindow {
    pub fn compute_limit_bytes(&self, now: MonotonicTime) -> usize {
        let recent = self.samples.range((now.0 / SAMPLE_PERIOD_US).saturating_sub(1)..);
        let best = recent.map(|(_, sample)| *sample).reduce(Sample::select_best);
        let limit_bytes = best.map_or(0, |Sample { bytes_per_second, latency_us }| {
            let duration_us = latency_us.min(MAX_BASE_LATENCY_US) + *MAX_QUEUEING_DELAY_US;
            bytes_per_second * duration_us / SECOND_US
        });
        (limit_bytes as usize).clamp(*MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    fn count_bytes(&self, is_counted: impl Fn(&Transmission) -> bool) -> usize {
        self.transmissions.iter().filter(|it| is_counted(it)).map(|it| it.byte_count).sum()
    }

    /// Only earlier batches count, because no later one settles without this one.
    pub fn has_capacity(&self, now: MonotonicTime, batch_sequence: u64) -> bool {
        self.count_bytes(|it| it.batch_sequence < batch_sequence) < self.compute_limit_bytes(now)
    }

    /// Counts a first transmission or a resend, by any matcher.
    pub fn record_send(&mut self, now: MonotonicTime, batch_sequence: u64, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
        let sending_us = self.transmissions.front().map_or(0, |it| now.get_us_since(it.sent_at));
        self.transmissions.push_back(Transmission {
            batch_sequence,
            byte_count,
            sent_at: now,
            end_offset: self.sent_bytes,
            flight: (self.count_bytes(|_| true) + byte_count, sending_us),
        });
    }

    /// Under a steady load, settlement usually acknowledges batches before a probe is due.
    pub fn is_probe_due(&self, now: MonotonicTime) -> bool {
        self.count_bytes(|it| it.end_offset > self.probed_bytes)
            >= self.compute_limit_bytes(now) / PROBES_PER_WINDOW
    }

    /// `relays`, each with the size of its group, were sent a `Ping` with `nonce`.
    pub fn record_probe(&mut self, nonce: u64, relays: BTreeMap<NodeKey, usize>, quorum_size: usize) {
        if self.probes.len() == MAX_PROBE_COUNT {
            self.probes.pop_front();
        }
        self.probed_bytes = self.sent_bytes;
        let end_offset = self.sent_bytes;
        self.probes.push_back(Probe { nonce, end_offset, relays, missing_member_count: quorum_size });
    }

    pub fn record_pong(&mut self, now: MonotonicTime, relay: &NodeKey, nonce: u64) {
        let Some(probe) = self.probes.iter_mut().find(|it| it.nonce == nonce) else { return };
        let member_count = probe.relays.remove(relay).unwrap_or(0);
        probe.missing_member_count = probe.missing_member_count.saturating_sub(member_count);
        if probe.missing_member_count == 0 {
            let end_offset = probe.end_offset;
            self.probes.retain(|it| it.end_offset > end_offset);
            self.acknowledge_transmissions(now, |it| it.end_offset <= end_offset);
        }
    }

    pub fn record_settlement(&mut self, now: MonotonicTime, next_batch_sequence: u64) {
        self.acknowledge_transmissions(now, |it| it.batch_sequence < next_batch_sequence);
    }

    /// The sample is never above the rate at which the batches were sent, nor that at which they arrived.
    fn acknowledge_transmissions(
        &mut self,
        now: MonotonicTime,
        is_acknowledged: impl Fn(&Transmission) -> bool,
    ) {
        let Some(newest) = self.transmissions.iter().rfind(|it| is_acknowledged(it)) else { return };
        let ((flight_bytes, sending_us), latency_us) =
            (newest.flight, now.get_us_since(newest.sent_at));
        let duration_us = sending_us.max(latency_us).max(MILLISECOND_US);
        let sample =
            Sample { bytes_per_second: flight_bytes as u64 * SECOND_US / duration_us, latency_us };
        let period_index = now.0 / SAMPLE_PERIOD_US;
        self.samples.retain(|index, _| index + 1 >= period_index);
        let best = self.samples.entry(period_index).or_insert(sample);
        *best = best.select_best(sample);
        self.transmissions.retain(|it| !is_acknowledged(it));
        eprintln!("WINDOW {} flight {flight_bytes} sending {} latency {} limit {}", now.0 / 1000, sending_us / 1000, latency_us / 1000, self.compute_limit_bytes(now));
    }
}
