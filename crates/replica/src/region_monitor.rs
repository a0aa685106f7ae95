//! Measures the round trip to a few validators that declare this node's region, and reports those
//! that are too distant for it. It changes no route: governance corrects a false region.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey, SECOND_US};
use rand::Rng;

use crate::{PeerMessage, context::Context, settlement::SettlementApplication};

const PROBE_INTERVAL_US: u64 = SECOND_US;
const MAX_PEER_COUNT: usize = 8;
/// A dial or a busy core delays some probes, so only the fastest of this many counts.
const SAMPLE_COUNT: usize = 4;
/// About 2,000 km of fibre.
const MAX_REGIONAL_ROUND_TRIP_US: u64 = 30 * MILLISECOND_US;

#[derive(Default)]
struct ProbedPeer {
    /// The nonce and the time of the unanswered probe.
    pending_probe: Option<(u64, MonotonicTime)>,
    round_trips_us: VecDeque<u64>,
}

impl ProbedPeer {
    /// Returns `None` until there are enough samples.
    fn is_distant(&self) -> Option<bool> {
        (self.round_trips_us.len() == SAMPLE_COUNT)
            .then(|| self.round_trips_us.iter().all(|it| *it > MAX_REGIONAL_ROUND_TRIP_US))
    }
}

#[derive(Default)]
pub(crate) struct RegionMonitor {
    peers: BTreeMap<NodeKey, ProbedPeer>,
    /// The peers that the current pass has yet to probe.
    unprobed_peers: Vec<NodeKey>,
    next_probe_at: MonotonicTime,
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
            let nonce = context.environment.rng.random();
            self.peers.entry(peer).or_default().pending_probe = Some((nonce, context.now));
            context.send_message([peer], &PeerMessage::Ping { nonce });
        }
    }

    pub fn handle_pong(&mut self, context: &mut Context<'_>, sender: NodeKey, nonce: u64) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        let Some((_, sent_at)) = peer.pending_probe.take_if(|probe| probe.0 == nonce) else {
            return;
        };
        let was_distant = peer.is_distant() == Some(true);
        if peer.round_trips_us.len() == SAMPLE_COUNT {
            peer.round_trips_us.pop_front();
        }
        peer.round_trips_us.push_back(context.now.get_us_since(sent_at));
        if peer.is_distant() == Some(true) && !was_distant {
            let round_trip_us = peer.round_trips_us.iter().min();
            context.increment_counter("region_contradictions_total", 1);
            tracing::warn!(peer = %sender, round_trip_us, "a validator of this node's region is distant");
        }
    }
}
