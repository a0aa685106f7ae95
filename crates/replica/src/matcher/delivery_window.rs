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

/// The window stays above this fraction of its initial size. Each matcher probes the same few relays, which
/// may all be Byzantine or short of CPU time, and answer late without a queue.
const MIN_WINDOW_DIVISOR: usize = 2;
/// About 4,000 fills.
const INITIAL_WINDOW_BYTES: usize = 64 << 10;
/// A large committee starts with more, because it needs fast links for its steady load. With 1,000
/// validators, this holds a round trip of a market crash several times over.
const INITIAL_WINDOW_BYTES_PER_VALIDATOR: usize = 1 << 10;
/// A quarter of a validator's pool.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// A burst overshoots it about fivefold. With 100 ms, it overflowed a router's queue of 260 ms.
const TARGET_DELAY_US: u64 = 60 * MILLISECOND_US;
/// A probe waits this long after a batch, so that it follows the copies that another matcher sends.
const PROBE_DELAY_US: u64 = 10 * MILLISECOND_US;
/// Probes under a light load measure the round trips without a queue.
const MAX_PROBE_INTERVAL_US: u64 = SECOND_US;
/// Older probes have lost their answers.
const MAX_PROBE_COUNT: usize = 32;
/// A group's base round trip is the shortest of the current period and the one before.
const BASE_PERIOD_US: u64 = 30 * SECOND_US;
/// A group with a shorter base round trip is on the matchers' side of any link between regions.
const MAX_NEAR_ROUND_TRIP_US: u64 = 20 * MILLISECOND_US;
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
    /// It follows the transmissions up to this `end_offset`.
    end_offset: u64,
    /// Of the unacknowledged transmissions that no earlier probe followed.
    byte_count: usize,
    unanswered_relays: Vec<Relay>,
    /// What the groups of the other relays lack of a quorum.
    missing_member_count: usize,
    /// Each answer's excess over its base round trip, from the near groups and from the distant ones.
    delays_us: [Vec<u64>; 2],
}

/// The shortest round trips, by the indexes of the period and the group.
#[derive(Default)]
struct BaseRoundTrips(BTreeMap<(u64, usize), u64>);

impl BaseRoundTrips {
    /// Returns the group's base round trip.
    fn record_sample(&mut self, now: MonotonicTime, group_index: usize, round_trip_us: u64) -> u64 {
        let period_index = now.0 / BASE_PERIOD_US;
        self.0.retain(|(index, _), _| index + 1 >= period_index);
        let previous_us = self.0.get(&(period_index.saturating_sub(1), group_index)).copied();
        let current_us = self.0.entry((period_index, group_index)).or_insert(round_trip_us);
        *current_us = round_trip_us.min(*current_us);
        previous_us.unwrap_or(u64::MAX).min(*current_us)
    }
}

pub(super) struct DeliveryWindow {
    limit_bytes: usize,
    min_limit_bytes: usize,
    /// The unacknowledged ones, oldest first.
    transmissions: VecDeque<Transmission>,
    sent_bytes: u64,
    /// `sent_bytes` and the time at the last probe.
    last_probe: (u64, MonotonicTime),
    probe_at: Option<MonotonicTime>,
    /// Oldest first.
    probes: VecDeque<Probe>,
    base_round_trips: BaseRoundTrips,
    congested_until: MonotonicTime,
    /// Whether the last `reserve_capacity` failed.
    is_limiting: bool,
}

impl DeliveryWindow {
    pub fn new(validator_count: usize) -> Self {
        let limit_bytes = (validator_count * INITIAL_WINDOW_BYTES_PER_VALIDATOR)
            .clamp(INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES);
        Self {
            limit_bytes,
            min_limit_bytes: limit_bytes / MIN_WINDOW_DIVISOR,
            transmissions: VecDeque::new(),
            sent_bytes: 0,
            last_probe: Default::default(),
            probe_at: None,
            probes: VecDeque::new(),
            base_round_trips: BaseRoundTrips::default(),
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

    /// Only earlier batches count, because no later one settles without this one. `unsent_bytes` are
    /// those that are about to be sent. A batch above the limit goes alone.
    pub fn reserve_capacity(
        &mut self,
        now: MonotonicTime,
        batch_sequence: u64,
        (unsent_bytes, byte_count): (usize, usize),
    ) -> bool {
        let flight_bytes = unsent_bytes + self.count_bytes(|it| it.batch_sequence < batch_sequence);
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
    pub fn record_probe(
        &mut self,
        now: MonotonicTime,
        nonce: u64,
        relays: Vec<Relay>,
        quorum_size: usize,
    ) {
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
            delays_us: Default::default(),
        });
        (self.last_probe, self.probe_at) = ((self.sent_bytes, now), None);
    }

    pub fn record_pong(&mut self, now: MonotonicTime, sender: &NodeKey, nonce: u64) {
        let Some(probe) = self.probes.iter_mut().find(|it| it.nonce == nonce) else { return };
        let relays = &mut probe.unanswered_relays;
        let Some(relay) = relays.extract_if(.., |it| it.node_key == *sender).next() else { return };
        let round_trip_us = now.get_us_since(probe.sent_at);
        let base_us = self.base_round_trips.record_sample(now, relay.group_index, round_trip_us);
        probe.delays_us[usize::from(base_us > MAX_NEAR_ROUND_TRIP_US)]
            .push(round_trip_us - base_us);
        let missing_count = probe.missing_member_count;
        probe.missing_member_count = missing_count.saturating_sub(relay.member_count);
        if missing_count > 0 && probe.missing_member_count == 0 {
            // A wait for a core, here or on every machine, delays the near answers too.
            let [near_us, distant_us] = probe.delays_us.each_mut().map(|delays_us| {
                delays_us.sort_unstable();
                delays_us.get(delays_us.len() / 2).copied().unwrap_or(0)
            });
            let (byte_count, end_offset) = (probe.byte_count, probe.end_offset);
            self.adjust_limit(now, byte_count, distant_us.saturating_sub(near_us));
            self.transmissions.retain(|it| it.end_offset > end_offset);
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
        let error_us = delay_us.abs_diff(TARGET_DELAY_US).min(TARGET_DELAY_US);
        let step_bytes = (byte_count as u64 * error_us / TARGET_DELAY_US) as usize;
        if delay_us < TARGET_DELAY_US {
            self.grow_limit(step_bytes);
        } else {
            self.limit_bytes =
                self.limit_bytes.saturating_sub(step_bytes / 2).max(self.min_limit_bytes);
        }
        if delay_us >= TARGET_DELAY_US / 2 {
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

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_BYTES: usize = 16 << 10;

    /// A window with an endless backlog. The first of its three groups is near, and two are a quorum.
    struct Sender {
        window: DeliveryWindow,
        now: MonotonicTime,
        next_sequence: u64,
    }

    impl Sender {
        fn new() -> Self {
            Self { window: DeliveryWindow::new(30), now: MonotonicTime(0), next_sequence: 0 }
        }

        /// Returns the bytes that the window admitted.
        fn fill_window(&mut self) -> usize {
            let first_sequence = self.next_sequence;
            while self.window.reserve_capacity(self.now, self.next_sequence, (0, BATCH_BYTES)) {
                self.window.record_send(self.now, self.next_sequence, BATCH_BYTES);
                self.next_sequence += 1;
            }
            (self.next_sequence - first_sequence) as usize * BATCH_BYTES
        }

        /// Fills the window and probes it. Each answer is a group's index and its round trip in ms.
        /// Returns the KiB that the window admitted.
        fn run_round(&mut self, answers: &[(u8, u64)]) -> usize {
            let byte_count = self.fill_window();
            let sent_at = self.window.get_probe_time().unwrap_or(self.now);
            let get_key = |index: u8| bexley_types::Ed25519PublicKey([index; 32]);
            let relays = (0..3).map(|index| Relay {
                node_key: get_key(index),
                group_index: index.into(),
                member_count: 10,
            });
            self.window.record_probe(sent_at, sent_at.0, relays.collect(), 20);
            for (index, round_trip_ms) in answers {
                self.now = sent_at.add_us(round_trip_ms * MILLISECOND_US);
                self.window.record_pong(self.now, &get_key(*index), sent_at.0);
            }
            byte_count >> 10
        }
    }

    #[test]
    fn the_window_follows_the_queue_but_not_a_delay_of_all_answers() {
        let mut sender = Sender::new();
        for (name, [near_ms, distant_ms], expected_kib) in [
            ("no queue", [1, 90], [64, 128, 256]),
            ("the target", [1, 150], [512, 512, 512]),
            ("a long queue", [1, 400], [512, 256, 128]),
            ("the minimum", [1, 400], [64, 32, 32]),
            ("busy cores", [301, 390], [32, 64, 128]),
        ] {
            let actual_kib = [(); 3].map(|()| sender.run_round(&[(0, near_ms), (1, distant_ms)]));
            assert_eq!(actual_kib, expected_kib, "{name}");
        }
    }

    #[test]
    fn a_large_committees_window_starts_large_and_late_answers_leave_half_of_it() {
        let mut sender = Sender { window: DeliveryWindow::new(1_024), ..Sender::new() };
        sender.window.base_round_trips.record_sample(sender.now, 1, 90 * MILLISECOND_US);
        assert_eq!([(); 3].map(|()| sender.run_round(&[(0, 1), (1, 400)])), [1_024, 512, 512]);
    }

    #[test]
    fn without_a_quorum_of_relays_only_the_ledger_opens_the_window() {
        let mut sender = Sender::new();
        assert_eq!(sender.run_round(&[(0, 1), (0, 2), (7, 3)]), 64);
        assert_eq!(sender.fill_window(), 0);
        sender.window.record_settlement(sender.now, sender.next_sequence);
        assert_eq!(sender.fill_window(), 2 * INITIAL_WINDOW_BYTES);
    }

    #[test]
    fn a_resend_takes_the_capacity_of_a_new_batch_and_the_oldest_batch_never_waits() {
        let mut sender = Sender::new();
        sender.next_sequence = 5;
        sender.window.record_send(sender.now, 4, BATCH_BYTES);
        sender.window.record_send(sender.now, 4, BATCH_BYTES);
        assert_eq!(sender.fill_window(), INITIAL_WINDOW_BYTES - 2 * BATCH_BYTES);
        assert!(sender.window.reserve_capacity(sender.now, 3, (0, 2 * MAX_WINDOW_BYTES)));
        assert!(!sender.window.reserve_capacity(sender.now, 3, (INITIAL_WINDOW_BYTES, 1)));
    }
}
