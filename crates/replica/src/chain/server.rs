//! Answers peers' requests for blocks, payloads and snapshots, within a budget per requester.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    marker::PhantomData,
    mem::discriminant,
};

use bexley_types::{
    BlockHeight, Digest, MAX_PAYLOADS_PER_BLOCK, MonotonicTime, NodeKey, Payload, SECOND_US,
    SnapshotId, Store,
};

use super::{
    Application, ChainCompletion, backlog::BlockPool, history::History,
    response_limit::MAX_LIMIT_BYTES, state::ChainState, voter::Voter,
};
use crate::{
    ChainMessage, JobPriority, ProvenBlock,
    budget::Budget,
    context::{Context, Requester},
};

pub(super) const MAX_HISTORY_BLOCK_COUNT: usize = 256;
const _: () = assert!(MAX_LIMIT_BYTES <= crate::list_limits::MAX_LEADING_PAYLOAD_BYTES);
const RESPONSE_BYTES_PER_SECOND: u64 = 128 << 20;
/// Each request also costs this much, which limits a peer to 2,048 requests per second.
const REQUEST_COST_BYTES: usize = 64 << 10;
const MAX_READ_JOB_COUNT: usize = 16;
const MAX_PENDING_LIMIT_COUNT: usize = 256;
const SUBSCRIPTION_LEASE_US: u64 = 3 * SECOND_US;
/// Registered peers and others each have this many subscriptions, and half of the read jobs.
const MAX_SUBSCRIBER_COUNT: usize = 32;

/// A peer has one read job of each kind, because it asks for tips while it downloads a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadKind {
    Blocks,
    Snapshot,
}

impl ReadKind {
    /// A request and its response have the same kind.
    fn from_message<P>(message: &ChainMessage<P>) -> Self {
        match message {
            ChainMessage::GetManifest { .. }
            | ChainMessage::Manifest { .. }
            | ChainMessage::GetChunks { .. }
            | ChainMessage::Chunks { .. } => Self::Snapshot,
            _ => Self::Blocks,
        }
    }
}

struct Subscriber {
    with_payloads: bool,
    requester: Requester,
    expires_at: MonotonicTime,
}

/// What the answers come from.
pub(super) struct ServedData<'a, A: Application> {
    pub state: &'a ChainState,
    pub application: &'a A,
    pub pool: &'a BlockPool<A::Payload>,
    pub voter: &'a Voter<A>,
    pub history: &'a mut History<A>,
}

impl<A: Application> ServedData<'_, A> {
    /// Scans the pool once, whatever the number of `digests`.
    fn find_payloads(&self, mut digests: BTreeSet<Digest>) -> impl Iterator<Item = A::Payload> {
        let pooled = self.pool.iter_payloads().filter(|it| digests.remove(&it.get_digest()));
        let pooled: Vec<_> = pooled.cloned().collect();
        let others =
            digests.into_iter().filter_map(|digest| self.application.find_payload(&digest));
        pooled.into_iter().chain(others)
    }
}

pub(super) struct Server<A> {
    response_bytes: Budget<Requester>,
    /// The peers with a read job in progress. The requester is charged even if the link closes.
    readers: BTreeMap<(NodeKey, ReadKind), Requester>,
    /// Each `LimitResponse` whose request has yet to arrive, oldest first.
    pending_limits: VecDeque<(NodeKey, usize)>,
    subscribers: BTreeMap<NodeKey, Subscriber>,
    /// The nodes that get an announcement of each block that this node proposed, or finalized near them.
    proposal_subscribers: Vec<NodeKey>,
    application: PhantomData<A>,
}

impl<A: Application> Server<A> {
    pub fn new() -> Self {
        Self {
            response_bytes: Budget::new(RESPONSE_BYTES_PER_SECOND),
            readers: BTreeMap::new(),
            pending_limits: VecDeque::new(),
            subscribers: BTreeMap::new(),
            proposal_subscribers: Vec::new(),
            application: PhantomData,
        }
    }

    pub fn set_proposal_subscribers(&mut self, node_keys: Vec<NodeKey>) {
        self.proposal_subscribers = node_keys;
    }

    /// Returns whether `requester` may add a subscription. At the limit of its class, it displaces
    /// one of a host that has at least two more.
    fn reserve_subscription(&mut self, requester: Requester) -> bool {
        let same_class = (self.subscribers.iter())
            .filter(|(_, other)| discriminant(&other.requester) == discriminant(&requester));
        if same_class.clone().count() < MAX_SUBSCRIBER_COUNT {
            return true;
        }
        let count_subscriptions =
            |owner| self.subscribers.values().filter(|other| other.requester == owner).count();
        let largest = same_class.map(|(key, other)| (count_subscriptions(other.requester), *key));
        let displaced =
            largest.max().filter(|(count, _)| *count > count_subscriptions(requester) + 1);
        displaced.and_then(|(_, key)| self.subscribers.remove(&key)).is_some()
    }

    pub fn list_subscribers(&self) -> Vec<NodeKey> {
        self.subscribers.keys().copied().collect()
    }

    /// Returns whether `peer` is within its budget, and if so charges it for `request_count` requests.
    pub fn admit_requests(
        &mut self,
        context: &Context<'_>,
        peer: &NodeKey,
        request_count: usize,
    ) -> bool {
        let (budget, requester) =
            (&mut self.response_bytes, context.environment.get_requester(peer));
        let is_admitted = budget.has_allowance(context.now, &requester);
        if is_admitted {
            budget.charge_sender(context.now, requester, request_count * REQUEST_COST_BYTES);
        }
        is_admitted
    }

    pub fn serve_request(
        &mut self,
        context: &mut Context<'_>,
        data: ServedData<'_, A>,
        peer: NodeKey,
        request: ChainMessage<A::Payload>,
    ) {
        let limit_bytes = self.take_limit_bytes(&peer);
        if let ChainMessage::LimitResponse { limit_bytes } = request {
            return self.add_pending_limit(peer, limit_bytes as usize);
        }
        if !self.admit_requests(context, &peer, 1) {
            return;
        }
        let response = match request {
            ChainMessage::GetBlock { digest } => {
                data.pool.find_block(&digest).cloned().map(ChainMessage::Block)
            }
            ChainMessage::GetPayloads { digests } => {
                let digests = digests.into_iter().take(MAX_PAYLOADS_PER_BLOCK).collect();
                let payloads = collect_response(
                    data.find_payloads(digests),
                    limit_bytes,
                    Payload::count_bytes,
                );
                (!payloads.is_empty()).then_some(ChainMessage::Payloads(payloads))
            }
            ChainMessage::GetDurableHeights { heights } => data
                .history
                .confirm_heights(context, data.state, heights)
                .map(ChainMessage::DurableHeights),
            ChainMessage::GetStoredHeights => {
                let held = data.history.list_held_heights(context);
                let runs = held.into_iter().rev().take(MAX_HISTORY_BLOCK_COUNT);
                Some(ChainMessage::StoredHeights(runs.collect()))
            }
            ChainMessage::GetView { nonce } => (data
                .voter
                .get_committee()
                .zip(data.voter.get_view()))
            .filter(|_| data.voter.is_voting())
            .map(|(set, view)| ChainMessage::CurrentView { epoch: set.get_epoch(), nonce, view }),
            ChainMessage::Subscribe { with_payloads } => {
                return self.add_subscriber(context, peer, with_payloads);
            }
            request => return self.start_read_job(context, data.state, peer, request, limit_bytes),
        };
        if let Some(response) = response {
            self.send_response(context, peer, context.environment.get_requester(&peer), response);
        }
    }

    fn add_pending_limit(&mut self, peer: NodeKey, limit_bytes: usize) {
        if self.pending_limits.len() == MAX_PENDING_LIMIT_COUNT {
            self.pending_limits.pop_front();
        }
        self.pending_limits.push_back((peer, limit_bytes.min(MAX_LIMIT_BYTES)));
    }

    fn take_limit_bytes(&mut self, peer: &NodeKey) -> usize {
        let index = self.pending_limits.iter().position(|(sender, _)| sender == peer);
        let pending = index.and_then(|index| self.pending_limits.remove(index));
        pending.map_or(MAX_LIMIT_BYTES, |(_, limit_bytes)| limit_bytes)
    }

    fn start_read_job(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        peer: NodeKey,
        request: ChainMessage<A::Payload>,
        limit_bytes: usize,
    ) {
        let job_limit = MAX_READ_JOB_COUNT >> u32::from(!context.environment.is_registered(&peer));
        let reader = (peer, ReadKind::from_message(&request));
        if self.readers.len() >= job_limit || self.readers.contains_key(&reader) {
            return;
        }
        self.readers.insert(reader, context.environment.get_requester(&peer));
        let (tip, height) = (state.tip.clone(), state.get_height());
        context.run_job(JobPriority::Read, move |store| {
            let response = Self::read_response(store, request, limit_bytes, tip, height);
            ChainCompletion::<A>::ResponseRead { peer, response }
        });
    }

    fn read_response(
        store: &dyn Store,
        request: ChainMessage<A::Payload>,
        limit_bytes: usize,
        tip: Option<ProvenBlock>,
        committed_height: BlockHeight,
    ) -> ChainMessage<A::Payload> {
        let tier = A::TIER;
        match request {
            ChainMessage::GetHistory { from_height } => {
                let heights = (from_height.0..=committed_height.0).take(MAX_HISTORY_BLOCK_COUNT);
                let blocks =
                    heights.map_while(|height| store.read_block(tier, BlockHeight(height)));
                let encoded_blocks = collect_response(blocks, limit_bytes, Vec::len);
                ChainMessage::History { from_height, encoded_blocks, tip }
            }
            ChainMessage::GetAncestors { heights } => {
                let descending = (heights.start.0..heights.end.0).rev();
                let blocks = (descending.take(MAX_HISTORY_BLOCK_COUNT))
                    .map_while(|height| store.read_block(tier, BlockHeight(height)));
                let encoded_blocks = collect_response(blocks, limit_bytes, Vec::len);
                ChainMessage::Ancestors { end_height: heights.end, encoded_blocks }
            }
            ChainMessage::GetManifest { height } => {
                let manifest = store.read_snapshot_manifest(SnapshotId { tier, height });
                ChainMessage::Manifest { height, chunk_digests: manifest.unwrap_or_default() }
            }
            ChainMessage::GetChunks { height, first_index, chunk_count } => {
                let chunks =
                    (first_index..first_index.saturating_add(chunk_count)).map_while(|index| {
                        store.read_snapshot_chunk(SnapshotId { tier, height }, index)
                    });
                ChainMessage::Chunks {
                    height,
                    first_index,
                    chunks: collect_response(chunks, limit_bytes, Vec::len),
                }
            }
            _ => unreachable!("handle_message and serve_request take every other message"),
        }
    }

    pub fn send_read_response(
        &mut self,
        context: &mut Context<'_>,
        peer: NodeKey,
        response: ChainMessage<A::Payload>,
    ) {
        let reader = (peer, ReadKind::from_message(&response));
        let requester = self.readers.remove(&reader).expect("each read job has a reader");
        self.send_response(context, peer, requester, response);
    }

    fn send_response(
        &mut self,
        context: &mut Context<'_>,
        peer: NodeKey,
        requester: Requester,
        response: ChainMessage<A::Payload>,
    ) {
        let byte_count = borsh::object_length(&response).unwrap_or_default();
        self.response_bytes.charge_sender(context.now, requester, byte_count);
        A::send_message(context, [peer], response);
    }

    fn add_subscriber(&mut self, context: &Context<'_>, peer: NodeKey, with_payloads: bool) {
        let requester = context.environment.get_requester(&peer);
        let followers = &context.environment.config.followers;
        let subscribers = &mut self.subscribers;
        subscribers.retain(|key, subscriber| *key != peer && subscriber.expires_at > context.now);
        if followers.iter().any(|follower| follower.node_key == peer)
            || self.reserve_subscription(requester)
        {
            let expires_at = context.now.add_us(SUBSCRIPTION_LEASE_US);
            let subscriber = Subscriber { with_payloads, requester, expires_at };
            self.subscribers.insert(peer, subscriber);
        }
    }

    pub fn announce_block(
        &mut self,
        context: &mut Context<'_>,
        block: &ProvenBlock,
        payloads: &[A::Payload],
        is_root: bool,
    ) {
        self.subscribers.retain(|_, subscriber| subscriber.expires_at > context.now);
        let proposal_subscribers = if is_root { &self.proposal_subscribers[..] } else { &[] };
        for with_payloads in [false, true] {
            let subscribers = self.subscribers.iter();
            let recipients: BTreeSet<_> = subscribers
                .filter(|(_, subscriber)| subscriber.with_payloads == with_payloads)
                .map(|(key, _)| key)
                .chain(proposal_subscribers.iter().filter(|_| !with_payloads))
                .copied()
                .collect();
            if !recipients.is_empty() {
                let payloads = if with_payloads { payloads.to_vec() } else { Vec::new() };
                let (block, sent_at) = (block.clone(), context.wall_time);
                A::send_message(
                    context,
                    recipients,
                    ChainMessage::Announcement { block, payloads, sent_at },
                );
            }
        }
    }
}

/// Collects items until their sizes reach `limit_bytes`.
fn collect_response<T>(
    mut items: impl Iterator<Item = T>,
    limit_bytes: usize,
    count_bytes: impl Fn(&T) -> usize,
) -> Vec<T> {
    let (mut response, mut byte_count) = (Vec::new(), 0);
    while byte_count < limit_bytes
        && let Some(item) = items.next()
    {
        byte_count += count_bytes(&item);
        response.push(item);
    }
    response
}
