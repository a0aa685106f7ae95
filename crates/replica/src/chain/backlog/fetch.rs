//! Pulls single blocks and payloads that a vote or a commit is waiting for.

use std::collections::BTreeMap;

use bexley_types::{
    Digest, MILLISECOND_US, MemberIndex, MonotonicTime, NodeKey, Payload, Tier, View,
};
use rand::seq::SliceRandom;

use super::{BlockPool, pool::PooledBlock};
use crate::{
    ChainMessage,
    chain::{Application, state::ChainState, voter::Voter},
    context::Context,
};

/// Two hops of the grid, unless a long block interval shows that the machines are slow.
const TRANSIT_DELAY_US: u64 = 25 * MILLISECOND_US;
const MAX_RETRY_DELAY_US: u64 = 400 * MILLISECOND_US;
/// A relay sends each payload to a whole row, so a large one is still on its way after
/// `TRANSIT_DELAY_US`. Pulling it then would only add to the load that delays it.
const RELAYED_BYTES_PER_MILLISECOND: u64 = 2_000;
/// About what a matcher on a slow host receives.
const RECEIVED_BYTES_PER_MILLISECOND: u64 = 50_000;
const SIZE_SAMPLE_COUNT: usize = 8;
/// In a grid, this many attempts follow each other without backoff. With a third of the members
/// silent, a quorum needs nearly all others, and two peers both fail to answer one time in nine.
const PROMPT_ATTEMPT_COUNT: u32 = 5;
/// Another group of this region has its own copy of each batch, a millisecond away, whereas a
/// retransmission to this group's relay takes a round trip. See `journal/wide-area-links.md`.
const REGIONAL_DELAY_US: u64 = 3 * MILLISECOND_US;
const REGIONAL_ATTEMPT_COUNT: u32 = 3;
/// Between the first two pulls from another region. It is above any round trip, and doubles twice.
const DISTANT_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// One in this many members of a batch group takes part in the first pull from another region, and twice
/// as many in each later one, in turn. The others pull from them. See `journal/delivery-window.md`.
const MEMBERS_PER_DISTANT_PULL: usize = 16;
/// The first response from another region ends with the payload that exceeds this. Each response
/// causes the next request, with twice the limit, so a full link slows the pull.
const FIRST_DISTANT_RESPONSE_BYTES: u32 = 32 << 10;
/// A payload's digest does not cover an embedded finality proof, so its size has its own limit.
const MAX_PAYLOAD_OVERHEAD_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Fetch {
    is_required: bool,
    attempt_count: u32,
    next_attempt_at: Option<MonotonicTime>,
    /// The only recipient of the last request for payloads.
    awaited_peer: Option<NodeKey>,
    regional_attempt_count: u32,
    next_regional_attempt_at: Option<MonotonicTime>,
    /// Counts also the attempts that were other members' turn.
    distant_attempt_count: u32,
    next_distant_attempt_at: Option<MonotonicTime>,
    missing_payload_count: usize,
    /// The recipient of the last request to another region, and whether it has answered.
    distant_peer: Option<(NodeKey, bool)>,
    /// Of the responses from `distant_peer`.
    distant_response_count: u32,
    /// Whether this node's last turn went to the likely holder.
    has_asked_holder: bool,
}

impl Fetch {
    /// Returns one of `holders` if a request is due. These requests are in addition to the others.
    fn take_regional_attempt(
        &mut self,
        context: &mut Context<'_>,
        holders: &[NodeKey],
        delay_us: u64,
    ) -> Option<NodeKey> {
        if holders.is_empty() || self.regional_attempt_count == REGIONAL_ATTEMPT_COUNT {
            return None;
        }
        let deadline = self.next_regional_attempt_at.get_or_insert(context.now.add_us(delay_us));
        context.take_interval(deadline, delay_us << self.regional_attempt_count).then(|| {
            self.regional_attempt_count += 1;
            context.environment.choose_peer(holders)
        })?
    }

    /// Returns a peer of another region, if a request is due and it is this node's turn. While payloads
    /// keep arriving, the others are probably behind them on a full link, and a request would add to that.
    fn take_distant_attempt<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        voter: &Voter<A>,
        pooled: &PooledBlock<A::Payload>,
        delay_us: u64,
    ) -> Option<NodeKey> {
        let (missing_count, earliest_at) =
            (pooled.list_missing_payloads().len(), context.now.add_us(delay_us));
        let deadline = self.next_distant_attempt_at.get_or_insert(earliest_at);
        let answered_peer = self.distant_peer.take_if(|(_, has_answered)| *has_answered);
        if std::mem::replace(&mut self.missing_payload_count, missing_count) > missing_count {
            *deadline = earliest_at.max(*deadline);
            if let Some((peer, _)) = answered_peer {
                *deadline = context.now.add_us(DISTANT_INTERVAL_US).max(*deadline);
                context.schedule_poll(*deadline);
                self.distant_response_count += 1;
                return Some(peer);
            }
        }
        let attempt_index = self.distant_attempt_count;
        if !context.take_interval(deadline, DISTANT_INTERVAL_US << attempt_index.min(2)) {
            return None;
        }
        self.distant_attempt_count += 1;
        let view = pooled.block.get_header().view;
        let pullers = list_distant_pullers(voter.list_regional_group(), view, attempt_index);
        if !pullers.contains(&context.environment.node_key) {
            return None;
        }
        self.distant_response_count = 0;
        let likely_holder = find_likely_holder(context, voter, pooled);
        let likely_holder = likely_holder.filter(|it| voter.is_distant(it));
        if self.take_holder_turn(attempt_index) && (attempt_index == 0 || likely_holder.is_some()) {
            return likely_holder;
        }
        let mut peers = voter.get_neighbors()?.to_vec();
        peers.retain(|it| voter.is_distant(it));
        context.environment.choose_peer(&peers)
    }

    /// Returns whether this node's turn at `attempt_index` goes to the likely holder. That may be Byzantine,
    /// and all turns of one member can have an even index, so it never gets two in a row.
    fn take_holder_turn(&mut self, attempt_index: u32) -> bool {
        self.has_asked_holder = attempt_index.is_multiple_of(2) && !self.has_asked_holder;
        self.has_asked_holder
    }
}

/// Returns the members of `group` that pull the payloads of a block of `view` from another region.
fn list_distant_pullers(group: &[NodeKey], view: View, attempt_index: u32) -> Vec<NodeKey> {
    let share_count = if attempt_index == 0 { 1 } else { 2 };
    let puller_count = (share_count * group.len()).div_ceil(MEMBERS_PER_DISTANT_PULL);
    let first_index = (view.0 as usize + attempt_index as usize * puller_count) % group.len();
    group.iter().cycle().skip(first_index).take(puller_count).copied().collect()
}

fn find_likely_holder<A: Application>(
    context: &Context<'_>,
    voter: &Voter<A>,
    pooled: &PooledBlock<A::Payload>,
) -> Option<NodeKey> {
    (pooled.holder.or_else(|| voter.find_neighbor_toward(pooled.block.get_header().proposer)))
        .filter(|peer| !context.environment.is_link_down(peer))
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
        let restarted = Fetch {
            is_required: true,
            next_attempt_at: Some(MonotonicTime(0)),
            next_distant_attempt_at: Some(MonotonicTime(0)),
            ..Fetch::default()
        };
        self.fetches.get_mut(digest).map(|fetch| *fetch = restarted).is_some()
    }

    /// Makes the pull of whatever `sender` lacked due.
    pub fn record_response(&mut self, sender: NodeKey) {
        for (peer, has_answered) in
            self.fetches.values_mut().filter_map(|it| it.distant_peer.as_mut())
        {
            *has_answered |= *peer == sender;
        }
        for fetch in self.fetches.values_mut().filter(|fetch| fetch.attempt_count == 1) {
            if fetch.awaited_peer.take_if(|peer| *peer == sender).is_some() {
                fetch.next_attempt_at = Some(MonotonicTime(0));
            }
        }
    }

    pub fn send_due_requests<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        voter: &Voter<A>,
        pool: &mut BlockPool<A::Payload>,
    ) {
        if self.fetches.is_empty() {
            return;
        }
        let grid_round_us = voter.find_grid_round_us();
        let prompt_count = grid_round_us.map_or(0, |_| PROMPT_ATTEMPT_COUNT);
        // Data normally arrives by itself, so the first pull waits.
        let base_delay_us = (state.pace.block_interval_us.clamp(MILLISECOND_US, TRANSIT_DELAY_US))
            .max(state.pace.block_interval_us / 3)
            .max(grid_round_us.unwrap_or(0) / 4);
        let holders = voter.list_regional_holders();
        let is_relayed = grid_round_us.is_some() || !holders.is_empty();
        let relay_us = if is_relayed { estimate_relay_us(pool) } else { 0 };
        let (base_delay_us, regional_delay_us) =
            (base_delay_us + relay_us, REGIONAL_DELAY_US + relay_us);
        for (&digest, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| fetch.is_required) {
            if let Some(pooled) = pool.get_block_mut(&digest)
                && let Some(holder) =
                    fetch.take_regional_attempt(context, holders, regional_delay_us)
            {
                request_payloads(context, application, pooled, [holder]);
            }
            if voter.is_wide_area()
                && let Some(pooled) = pool.get_block_mut(&digest)
                && let Some(peer) =
                    fetch.take_distant_attempt(context, voter, pooled, base_delay_us)
            {
                fetch.distant_peer = Some((peer, false));
                let limit_bytes =
                    FIRST_DISTANT_RESPONSE_BYTES << fetch.distant_response_count.min(5);
                A::send_message(context, [peer], ChainMessage::LimitResponse { limit_bytes });
                context.increment_counter("distant_payload_pulls_total", 1);
                request_payloads(context, application, pooled, [peer]);
            }
            let deadline = fetch.next_attempt_at.get_or_insert(context.now.add_us(base_delay_us));
            let attempt_index = fetch.attempt_count;
            if attempt_index == 0
                && let Some(pooled) = pool.get_block(&digest)
                && !context
                    .is_due(deadline.add_us(compute_extra_delay_us::<A>(context, state, pooled)))
            {
                continue;
            }
            let delay_us = ((base_delay_us + state.transit_us)
                << attempt_index.saturating_sub(prompt_count).min(8))
            .min(MAX_RETRY_DELAY_US.max(base_delay_us));
            if !context.take_interval(deadline, delay_us) {
                continue;
            }
            fetch.attempt_count += 1;
            let Some(pooled) = pool.get_block_mut(&digest) else {
                let peers = [(); 2].map(|()| context.environment.choose_peer(&state.sync_peers));
                let request = ChainMessage::GetBlock { digest };
                A::send_message(context, peers.into_iter().flatten(), request);
                continue;
            };
            let (proposer, view) =
                (pooled.block.get_header().proposer, pooled.block.get_header().view);
            let likely_holder = find_likely_holder(context, voter, pooled);
            let mut peers = if attempt_index < prompt_count && pooled.holder.is_none() {
                select_grid_peers(context, state, voter, likely_holder, attempt_index)
            } else {
                select_any_peer(context, state, voter, (likely_holder, proposer), attempt_index)
            };
            if peers.extract_if(.., |it| voter.is_distant(it)).count() > 0 {
                let distant_index = fetch.distant_attempt_count.saturating_sub(1);
                let mut pullers =
                    list_distant_pullers(voter.list_regional_group(), view, distant_index);
                pullers.retain(|it| *it != context.environment.node_key && !peers.contains(it));
                let uses_holders = pullers.is_empty() || attempt_index % 3 == 1;
                peers.extend(context.environment.choose_peer(if uses_holders {
                    holders
                } else {
                    &pullers
                }));
            }
            fetch.awaited_peer = peers.first().copied().filter(|_| peers.len() == 1);
            request_payloads(context, application, pooled, peers);
        }
    }
}

/// Returns the time to receive an order log block's `payload_bytes`. A node that asks for them again any
/// sooner only adds to the load that delays them. See `journal/lagging-matchers.md`.
pub(in crate::chain) fn estimate_transit_us(tier: Tier, payload_bytes: usize) -> u64 {
    match tier {
        Tier::OrderLog => payload_bytes as u64 * MILLISECOND_US / RECEIVED_BYTES_PER_MILLISECOND,
        Tier::Settlement => 0,
    }
}

/// Returns how much longer the first pull of payloads waits. A quorum has those of a final block, so they
/// are probably on their way, and no vote waits for them.
fn compute_extra_delay_us<A: Application>(
    context: &Context<'_>,
    state: &ChainState,
    pooled: &PooledBlock<A::Payload>,
) -> u64 {
    let is_decoding = A::TIER == Tier::OrderLog && context.environment.is_decoding_batches;
    (if is_decoding { TRANSIT_DELAY_US } else { 0 }).max(if pooled.is_final {
        state.transit_us
    } else {
        0
    })
}

fn request_payloads<A: Application>(
    context: &mut Context<'_>,
    application: &A,
    pooled: &mut PooledBlock<A::Payload>,
    peers: impl IntoIterator<Item = NodeKey>,
) {
    pooled.fill_payloads(|digest| application.find_payload(digest));
    let digests = pooled.list_missing_payloads();
    if digests.is_empty() {
        return context.schedule_poll(context.now);
    }
    context.increment_counter("payload_pulls_total", 1);
    A::send_message(context, peers, ChainMessage::GetPayloads { digests });
}

/// A block does not state its payloads' sizes, so the newest ones stand in for those it lacks.
fn estimate_relay_us<P: Payload>(pool: &BlockPool<P>) -> u64 {
    let sizes = pool.iter_payloads().take(SIZE_SAMPLE_COUNT).map(Payload::count_bytes);
    sizes.max().unwrap_or(0) as u64 * MILLISECOND_US / RELAYED_BYTES_PER_MILLISECOND
}

/// A row receives each batch from one relay, so the first request goes to another row. A payload
/// that every row lacks spreads from the proposer's row along the columns, and then along the rows
/// to the columns whose holder is down. The signers of the last finality certificate go first.
fn select_grid_peers<A: Application>(
    context: &mut Context<'_>,
    state: &ChainState,
    voter: &Voter<A>,
    likely_holder: Option<NodeKey>,
    attempt_index: u32,
) -> Vec<NodeKey> {
    let signers = state.tip.as_ref().map(|tip| tip.proof.certificate.signature.get_signers());
    let is_signer = |peer: &NodeKey| {
        let member = voter.get_committee().and_then(|committee| committee.find_member(peer));
        signers.zip(member).is_some_and(|(signers, member)| signers.contains(member))
    };
    let [row_peer, column_peer] = voter.list_row_and_column().map(|mut peers| {
        peers.shuffle(&mut context.environment.rng);
        let get_rank = |peer: &NodeKey| {
            (context.environment.is_link_down(peer), !is_signer(peer), Some(*peer) == likely_holder)
        };
        peers.into_iter().min_by_key(get_rank)
    });
    let peers = match attempt_index {
        0 => [likely_holder.filter(is_signer).or(column_peer), None],
        1 => [column_peer, likely_holder.filter(|holder| Some(*holder) != column_peer)],
        _ => [column_peer, row_peer],
    };
    peers.into_iter().flatten().collect()
}

/// Alternates between the likely holder, a random peer and the proposer.
fn select_any_peer<A: Application>(
    context: &mut Context<'_>,
    state: &ChainState,
    voter: &Voter<A>,
    (likely_holder, proposer): (Option<NodeKey>, MemberIndex),
    attempt_index: u32,
) -> Vec<NodeKey> {
    let random_peer = context.environment.choose_peer(&state.sync_peers);
    let peer = match attempt_index % 4 {
        0 | 2 => likely_holder,
        3 => voter.get_committee().and_then(|committee| committee.find_node_key(proposer)),
        _ => None,
    };
    Vec::from_iter(peer.or(random_peer))
}

pub(in crate::chain) fn has_bounded_overhead(payload: &impl Payload) -> bool {
    let max_byte_count = payload.count_bytes().saturating_add(MAX_PAYLOAD_OVERHEAD_BYTES);
    borsh::object_length(payload).is_ok_and(|byte_count| byte_count <= max_byte_count)
}

#[cfg(test)]
mod tests {
    use bexley_types::Ed25519PublicKey;

    use super::*;

    #[test]
    fn each_member_of_a_group_pulls_from_another_peer_than_the_likely_holder() {
        for member_count in 1..=40 {
            let group = Vec::from_iter((0..member_count).map(|it| Ed25519PublicKey([it; 32])));
            for (member_index, member) in group.iter().enumerate() {
                let mut fetch = Fetch::default();
                let asks_other_peer = (0..20)
                    .filter(|index| list_distant_pullers(&group, View(0), *index).contains(member))
                    .any(|attempt_index| !fetch.take_holder_turn(attempt_index));
                assert!(asks_other_peer, "member {member_index} of {member_count}");
            }
        }
    }
}
