//! Pulls single blocks and payloads that a vote or a commit is waiting for.

use std::collections::BTreeMap;

use bexley_types::{Block, Digest, MILLISECOND_US, MemberIndex, MonotonicTime, NodeKey, Payload};

use super::{Application, Chain};
use crate::{ChainMessage, context::Context};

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
}

impl<A: Application> Chain<A> {
    pub(super) fn poll_fetches(&mut self, context: &mut Context<'_>) {
        // Data normally arrives by itself, so the first pull waits.
        let interval_us = self.config.min_block_interval_us;
        let base_delay_us =
            interval_us.clamp(MILLISECOND_US, TRANSIT_DELAY_US).max(interval_us / 3);
        let mut due_fetches = Vec::new();
        for (digest, fetch) in self.fetcher.fetches.iter_mut().filter(|(_, f)| f.is_required) {
            let deadline = fetch.next_attempt_at.get_or_insert(context.now.add_us(base_delay_us));
            let delay_us = (base_delay_us << fetch.attempt_count.min(8))
                .min(MAX_RETRY_DELAY_US.max(base_delay_us));
            if context.take_interval(deadline, delay_us) {
                due_fetches.push((*digest, fetch.attempt_count));
                fetch.attempt_count += 1;
            }
        }
        for (digest, attempt_count) in due_fetches {
            self.send_fetch(context, digest, attempt_count);
        }
    }

    fn send_fetch(&mut self, context: &mut Context<'_>, digest: Digest, attempt_count: u32) {
        let Some(pooled) = self.pool.get_block_mut(&digest) else {
            let peers = [(); 2].map(|()| context.environment.choose_peer(&self.sync_peers));
            return Self::send_to(
                context,
                peers.into_iter().flatten(),
                ChainMessage::GetBlock { digest },
            );
        };
        pooled.fill_payloads(|digest| self.application.find_payload(digest));
        let digests = pooled.list_missing_payloads();
        if digests.is_empty() {
            return context.schedule_poll(context.now);
        }
        let (holder, proposer) = (pooled.holder, pooled.block.get_header().proposer);
        let likely_holder = holder.or_else(|| self.find_neighbor_toward(proposer));
        let random_peer = context.environment.choose_peer(&self.sync_peers);
        let peer = match attempt_count % 4 {
            0 | 2 => likely_holder.filter(|peer| !context.environment.is_link_down(peer)),
            3 => self.voting.voter.as_ref().and_then(|voter| voter.get_node_key(proposer)),
            _ => None,
        };
        Self::send_to(context, peer.or(random_peer), ChainMessage::GetPayloads { digests });
    }

    /// Returns `proposer` if it is a neighbor, and otherwise the member of this node's column in
    /// its row. A batch that one row missed is thus pulled from another row.
    fn find_neighbor_toward(&self, proposer: MemberIndex) -> Option<NodeKey> {
        let voter = self.voting.voter.as_ref()?;
        let proposer_key = voter.get_node_key(proposer)?;
        if voter.neighbors.contains(&proposer_key) {
            return Some(proposer_key);
        }
        let proposer_row = voter.grid.get_row(proposer);
        let column = voter.grid.list_column(voter.member_index);
        voter.get_node_key(column.into_iter().find(|member| proposer_row.contains(member))?)
    }

    pub(super) fn handle_fetched_block(&mut self, sender: NodeKey, block: Block) {
        let digest = block.get_digest();
        if let Some(fetch) = self.fetcher.fetches.get_mut(&digest) {
            if self.pool.get_block(&digest).is_some() {
                return;
            }
            *fetch = Fetch {
                is_required: true,
                attempt_count: 0,
                next_attempt_at: Some(MonotonicTime(0)),
            };
            self.add_block(block);
            if let Some(pooled) = self.pool.get_block_mut(&digest) {
                pooled.holder = Some(sender);
            }
        }
    }

    pub(super) fn handle_fetched_payloads(&mut self, payloads: &[A::Payload]) {
        for payload in payloads.iter().filter(|payload| has_bounded_overhead(*payload)) {
            self.pool.offer_payload(payload);
        }
    }
}

pub(super) fn has_bounded_overhead(payload: &impl Payload) -> bool {
    let max_byte_count = payload.count_bytes().saturating_add(MAX_PAYLOAD_OVERHEAD_BYTES);
    borsh::object_length(payload).is_ok_and(|byte_count| byte_count <= max_byte_count)
}
