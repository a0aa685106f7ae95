//! Measures the round trip to a few validators that declare this node's region, and reports those
//! that are too distant for it. It changes no route: governance corrects a false region.

use std::collections::BTreeMap;

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US};
use rand::Rng;

use crate::{PeerMessage, context::Context, settlement::SettlementApplication};

const PROBE_INTERVAL_US: u64 = SECOND_US;
const MAX_PEER_COUNT: usize = 8;
/// A wait for a core delays many probes, but distance delays all. So a peer is distant only after this
/// many slow answers in a row, which are requested at the shorter interval.
const DISTANT_SAMPLE_COUNT: u32 = 40;
const REPEAT_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// About 2,000 km of fibre.
const MAX_REGIONAL_ROUND_TRIP_US: u64 = 30 * MILLISECOND_US;

#[derive(Default)]
struct ProbedPeer {
    /// The nonce and the time of the unanswered probe.
    pending_probe: Option<(u64, MonotonicTime)>,
    /// The slow answers since the last fast one, or `None` before the first answer.
    slow_count: Option<u32>,
}

impl ProbedPeer {
    /// Returns `None` while it is undecided.
    fn is_distant(&self) -> Option<bool> {
        let slow_count =
            self.slow_count.filter(|count| !(1..DISTANT_SAMPLE_COUNT).contains(count))?;
        Some(slow_count > 0)
    }

    fn send_probe(&mut self, context: &mut Context<'_>, peer: NodeKey) {
        let nonce = context.environment.rng.random();
        self.pending_probe = Some((nonce, context.now));
        context.send_message([peer], &PeerMessage::Ping { nonce });
    }
}

#[derive(Default)]
pub(crate) struct RegionMonitor {
    peers: BTreeMap<NodeKey, ProbedPeer>,
    /// The peers that the current pass has yet to probe.
    unprobed_peers: Vec<NodeKey>,
    next_probe_at: MonotonicTime,
    next_repeat_at: MonotonicTime,
}

/// Prefers persistent links, and then the keys after this node's, so that the choices spread evenly.
fn select_peers(context: &Context<'_>, ledger: &SettlementApplication) -> Vec<NodeKey> {
    let (head, own_key) = (&ledger.get_view().finalized, context.environment.node_key);
    let validators = &head.get_current_regions().validators;
    let Some(region) = validators.get(&own_key).or(head.get_matcher_regions().get(&own_key)) else {
        return Vec::new();
    };
    let peers = validators.iter().filter(|(key, name)| *name == region && **key != own_key);
    let mut peers: Vec<_> = peers.map(|(key, _)| *key).collect();
    peers.sort_by_cached_key(|key| (!context.environment.is_persistent(key), *key < own_key));
    peers.truncate(MAX_PEER_COUNT);
    peers
}

impl RegionMonitor {
    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        self.repeat_probes(context);
        let has_regions = !ledger.get_view().finalized.get_current_regions().validators.is_empty();
        if !has_regions && self.peers.is_empty()
            || !context.take_interval(&mut self.next_probe_at, PROBE_INTERVAL_US)
        {
            return;
        }
        if self.unprobed_peers.is_empty() {
            self.unprobed_peers = select_peers(context, ledger);
            self.peers.retain(|peer, _| self.unprobed_peers.contains(peer));
            let results: Vec<_> = self.peers.values().filter_map(ProbedPeer::is_distant).collect();
            context.set_gauge("region_peers", results.len() as u64);
            context.set_gauge("distant_region_peers", results.into_iter().map(u64::from).sum());
        }
        if let Some(peer) = self.unprobed_peers.pop() {
            self.peers.entry(peer).or_default().send_probe(context, peer);
        }
    }

    fn repeat_probes(&mut self, context: &mut Context<'_>) {
        let is_due =
            |peer: &ProbedPeer| peer.pending_probe.is_none() && peer.is_distant().is_none();
        if self.peers.values().any(is_due)
            && context.take_interval(&mut self.next_repeat_at, REPEAT_INTERVAL_US)
        {
            for (key, peer) in self.peers.iter_mut().filter(|(_, peer)| is_due(peer)) {
                peer.send_probe(context, *key);
            }
        }
    }

    pub fn handle_pong(&mut self, context: &mut Context<'_>, sender: NodeKey, nonce: u64) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        let Some((_, sent_at)) = peer.pending_probe.take_if(|probe| probe.0 == nonce) else {
            return;
        };
        let round_trip_us = context.now.get_us_since(sent_at);
        let slow_count = peer.slow_count.unwrap_or(0).saturating_add(1);
        peer.slow_count =
            Some(if round_trip_us > MAX_REGIONAL_ROUND_TRIP_US { slow_count } else { 0 });
        if peer.slow_count == Some(DISTANT_SAMPLE_COUNT) {
            context.increment_counter("region_contradictions_total", 1);
            tracing::warn!(peer = %sender, round_trip_us, "a validator of this node's region is distant");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::Fixture;

    #[test]
    fn one_fast_answer_in_forty_clears_a_peer() {
        let (mut fixture, mut monitor) = (Fixture::new(), RegionMonitor::default());
        let mut answer_after = |delay_ms: u64| {
            let probe = (delay_ms, fixture.now);
            monitor.peers.entry(NodeKey::ZERO).or_default().pending_probe = Some(probe);
            fixture.now = fixture.now.add_us(delay_ms * MILLISECOND_US);
            monitor.handle_pong(&mut fixture.create_context(), NodeKey::ZERO, probe.0);
            monitor.peers[&NodeKey::ZERO].is_distant()
        };
        for (last_delay_ms, expected) in [(2, false), (60, true)] {
            assert!((1..DISTANT_SAMPLE_COUNT).all(|_| answer_after(60).is_none()));
            assert_eq!(answer_after(last_delay_ms), Some(expected));
        }
        assert_eq!(answer_after(2), Some(false));
    }
}
