//! Pulls single blocks and payloads that a vote or a commit is waiting for.

use std::collections::BTreeMap;

use bexley_types::{Digest, MILLISECOND_US, MonotonicTime, Payload};

use super::BlockPool;
use crate::{
    ChainMessage,
    chain::{Application, state::ChainState, voter::Voter},
    context::Context,
};

/// Two hops of the grid, unless a long block interval shows that the machines are slow.
const TRANSIT_DELAY_US: u64 = 25 * MILLISECOND_US;
const MAX_RETRY_DELAY_US: u64 = 400 * MILLISECOND_US;
/// A payload's digest does not cover an embedded finality proof, so its size has its own limit.
const MAX_PAYLOAD_OVERHEAD_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Fetch {
    is_required: bool,
    attempt_count: u32,
    next_attempt_at: Option<MonotonicTime>,
}

/// The incomplete blocks that the current poll found. A block that a poll does not require again
/// is forgotten.
#[derive(Default)]
pub(super) struct Fetcher {
    fetches: BTreeMap<Digest, Fetch>,
}

impl Fetcher {
    pub fn begin_round(&mut self) {
        self.fetches.retain(|_, fetch| std::mem::take(&mut fetch.is_required));
    }

    pub fn require_block(&mut self, digest: Digest) {
        self.fetches.entry(digest).or_default().is_required = true;
    }

    /// Returns whether `digest` is being pulled, and if so makes the pull of its payloads due.
    pub fn restart_fetch(&mut self, digest: &Digest) -> bool {
        let restarted =
            Fetch { is_required: true, attempt_count: 0, next_attempt_at: Some(MonotonicTime(0)) };
        self.fetches.get_mut(digest).map(|fetch| *fetch = restarted).is_some()
    }

    /// `interval_us` is the chain's least block interval.
    pub fn list_due_fetches(
        &mut self,
        context: &mut Context<'_>,
        interval_us: u64,
    ) -> Vec<DueFetch> {
        // Data normally arrives by itself, so the first pull waits.
        let base_delay_us =
            interval_us.clamp(MILLISECOND_US, TRANSIT_DELAY_US).max(interval_us / 3);
        let mut due_fetches = Vec::new();
        for (digest, fetch) in self.fetches.iter_mut().filter(|(_, f)| f.is_required) {
            let deadline = fetch.next_attempt_at.get_or_insert(context.now.add_us(base_delay_us));
            let delay_us = (base_delay_us << fetch.attempt_count.min(8))
                .min(MAX_RETRY_DELAY_US.max(base_delay_us));
            if context.take_interval(deadline, delay_us) {
                due_fetches.push(DueFetch { digest: *digest, attempt_count: fetch.attempt_count });
                fetch.attempt_count += 1;
            }
        }
        due_fetches
    }
}

pub(super) struct DueFetch {
    digest: Digest,
    attempt_count: u32,
}

impl DueFetch {
    pub fn send_request<A: Application>(
        self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        voter: &Voter<A>,
        pool: &mut BlockPool<A::Payload>,
    ) {
        let Some(pooled) = pool.get_block_mut(&self.digest) else {
            let peers = [(); 2].map(|()| context.environment.choose_peer(&state.sync_peers));
            let request = ChainMessage::GetBlock { digest: self.digest };
            return A::send_message(context, peers.into_iter().flatten(), request);
        };
        pooled.fill_payloads(|digest| application.find_payload(digest));
        let digests = pooled.list_missing_payloads();
        if digests.is_empty() {
            return context.schedule_poll(context.now);
        }
        let proposer = pooled.block.get_header().proposer;
        let likely_holder = pooled.holder.or_else(|| voter.find_neighbor_toward(proposer));
        let random_peer = context.environment.choose_peer(&state.sync_peers);
        let peer = match self.attempt_count % 4 {
            0 | 2 => likely_holder.filter(|peer| !context.environment.is_link_down(peer)),
            3 => voter.get_committee().and_then(|committee| committee.find_node_key(proposer)),
            _ => None,
        };
        A::send_message(context, peer.or(random_peer), ChainMessage::GetPayloads { digests });
    }
}

pub(in crate::chain) fn has_bounded_overhead(payload: &impl Payload) -> bool {
    let max_byte_count = payload.count_bytes().saturating_add(MAX_PAYLOAD_OVERHEAD_BYTES);
    borsh::object_length(payload).is_ok_and(|byte_count| byte_count <= max_byte_count)
}
