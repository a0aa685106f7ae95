//! A fixed cluster history into which a fuzz input injects frames.
//!
//! The history has trading, transactions, checkpoints, pruning and a matcher rotation. The last
//! validator starts late without a vote log, and the new matcher starts late with an empty disk.

use std::{collections::BTreeMap, sync::OnceLock};

use bexley_ledger::fixtures::{TestCommittee, TestGenesis};
use bexley_replica::{MatcherMessage, PeerMessage};
use bexley_types::{client_protocol::*, *};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    cluster::{Cluster, SentFrame},
    decode_items,
    exchange::{create_genesis, create_order_request, list_transactions},
    join_items,
    signing::{ByzantineMember, sign_request, sign_transaction},
};

/// The validators are ready by then, even if the late one leads the first view.
const TRANSACTION_TICK: u8 = 9;
const LATE_START_TICK: u8 = 16;
const ROTATION_TICK: u8 = 20;
pub const TICK_COUNT: u8 = 40;
/// A run continues this long after its last injection.
const TRAILING_TICK_COUNT: u8 = 4;
const ALL_NODES: u8 = u8::MAX;
const UNREGISTERED_PEER: u8 = u8::MAX - 1;
/// A frame of this sender is a `ClientFrame`.
pub const CLIENT: u8 = u8::MAX;
const FRAMES_PER_SEED: usize = 2;
/// Of both epochs.
const MATCHER_COUNT: usize = 5;

/// Precedes each frame of an input. A frame arrives before the `position`th frame of `tick`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub tick: u8,
    position: u16,
    /// Any index above the nodes' is an unregistered peer, except `CLIENT`.
    pub sender: u8,
    /// Any index above the nodes' selects every node.
    pub recipient: u8,
    /// Whether the frame at `position` is dropped.
    is_replacement: bool,
    /// How many pending jobs and syncs complete before the frame arrives.
    completion_count: u8,
}

pub type RoutedFrame = (Route, Bytes);

pub struct Scenario {
    pub genesis: TestGenesis,
    next_matchers: TestCommittee,
    history: OnceLock<Vec<RoutedFrame>>,
}

impl Scenario {
    pub fn new(validator_count: u64) -> Self {
        Self::from_genesis(create_genesis(validator_count))
    }

    pub fn from_genesis(genesis: TestGenesis) -> Self {
        let next_matchers = genesis.create_matchers(Epoch(1), 1..5);
        Self { genesis, next_matchers, history: OnceLock::new() }
    }

    pub fn create_cluster(&self) -> Cluster {
        Cluster::new(&self.genesis, &self.next_matchers)
    }

    pub fn get_validator_count(&self) -> usize {
        self.genesis.validators.set.members.len()
    }

    /// Returns every frame of the undisturbed history, after checking that the rotation completes.
    pub fn get_history(&self) -> &[RoutedFrame] {
        self.history.get_or_init(|| {
            let (cluster, frames) = self.run_cluster(Vec::new(), TICK_COUNT, |_| true);
            for status in (0..cluster.node_keys.len()).filter_map(|i| cluster.get_status(i)) {
                assert!(status.is_ready && status.matcher_epoch == Epoch(1), "{status:?}");
            }
            frames
        })
    }

    /// Returns the history in short sequences of one link's frames. Some are repeated for every
    /// recipient, from an unregistered peer, or ahead of pending jobs.
    pub fn create_seeds(&self, is_selected: impl Fn(&Route) -> bool) -> Vec<Vec<u8>> {
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for entry @ (route, _) in self.get_history().iter().filter(|(r, _)| is_selected(r)) {
            links.entry((route.sender, route.recipient)).or_default().push(entry);
        }
        let windows = links.values().flat_map(|frames| frames.chunks(FRAMES_PER_SEED));
        let mut seeds = Vec::new();
        for (index, window) in windows.enumerate() {
            let mut add_seed = |convert_route: fn(Route) -> Route| {
                let frames =
                    window.iter().map(|(route, frame)| (convert_route(*route), frame.clone()));
                seeds.push(encode_frames(frames));
            };
            add_seed(|route| route);
            match index % 8 {
                0 => add_seed(|route| Route { recipient: ALL_NODES, ..route }),
                1 | 2 => {
                    add_seed(|route| Route { sender: route.sender.max(UNREGISTERED_PEER), ..route })
                }
                3 => add_seed(|route| Route { completion_count: 0, ..route }),
                4 => add_seed(|route| Route { completion_count: 1, ..route }),
                _ => {}
            }
        }
        seeds
    }

    /// If the first frame has one recipient, only that node runs, on its recorded frames. That is
    /// several times faster than the whole cluster, but no other node reacts.
    pub fn inject_frames(&self, input: &[u8], is_selected: impl Fn(&Route) -> bool) {
        let mut frames = self.decode_frames(input).unwrap_or_default();
        frames.retain(|(route, _)| is_selected(route));
        let Some(last_tick) = frames.iter().map(|(route, _)| route.tick).max() else { return };
        let tick_count = TICK_COUNT.min(last_tick.saturating_add(TRAILING_TICK_COUNT));
        let recipient = frames[0].0.recipient;
        let runs_all_nodes = usize::from(recipient) >= self.get_validator_count() + MATCHER_COUNT;
        if !runs_all_nodes {
            self.merge_history(recipient, &mut frames);
        }
        self.run_cluster(frames, tick_count, |index| {
            runs_all_nodes || index == usize::from(recipient)
        });
    }

    fn merge_history(&self, recipient: u8, frames: &mut Vec<RoutedFrame>) {
        let replacements = frames.iter().map(|(route, _)| route).filter(|r| r.is_replacement);
        let replaced: Vec<_> = replacements.map(Route::get_time).collect();
        let inbox = self.get_history().iter().filter(|(route, _)| {
            route.recipient == recipient
                && route.sender != CLIENT
                && !replaced.contains(&route.get_time())
        });
        frames.extend(inbox.cloned());
    }

    /// The first frame's sender is Byzantine, and signs its own frames again.
    pub fn decode_frames(&self, input: &[u8]) -> Option<Vec<RoutedFrame>> {
        let mut byzantine_sender = None;
        let decode_frame = |(route, frame): (Route, &[u8])| {
            if route.sender == CLIENT {
                return Some((route, self.sign_call(decode_padded(frame)?).into()));
            }
            let mut message: PeerMessage = decode_padded(frame)?;
            if let PeerMessage::Matcher(MatcherMessage::Requests { batch, .. }) = &message {
                let stored = decode_value::<RequestBatch>(&encode_value(batch));
                assert_eq!(
                    stored.as_ref(),
                    Ok(batch),
                    "a received batch does not decode from disk"
                );
            }
            if *byzantine_sender.get_or_insert(route.sender) == route.sender {
                self.find_member(&route).inspect(|member| member.sign_peer_message(&mut message));
            }
            Some((route, encode_value(&message).into()))
        };
        decode_items(input).map(decode_frame).collect()
    }

    fn find_member(&self, route: &Route) -> Option<ByzantineMember<'_>> {
        let (genesis, sender) = (&self.genesis, usize::from(route.sender));
        let (committee, member_index) = match sender.checked_sub(self.get_validator_count()) {
            None => (&genesis.validators, sender),
            Some(index @ 0..4) => (&genesis.matchers, index),
            Some(4) => (&self.next_matchers, 3),
            Some(_) => return None,
        };
        Some(ByzantineMember { genesis, committee, member_index })
    }

    /// A call with an odd `call_id` keeps its signatures.
    fn sign_call(&self, mut frame: ClientFrame) -> Vec<u8> {
        match &mut frame.call {
            _ if frame.call_id % 2 == 1 => {}
            Call::Query(Query::SubmitRequest(signed)) => {
                *signed = sign_request(&self.genesis, signed.request.clone())
            }
            Call::Query(Query::SubmitTransaction(transaction)) => {
                **transaction = sign_transaction(&self.genesis, (**transaction).clone())
            }
            _ => {}
        }
        encode_value(&frame)
    }

    /// Runs the nodes that `is_started` accepts. Returns the frames that were not injected.
    pub fn run_cluster(
        &self,
        mut injections: Vec<RoutedFrame>,
        tick_count: u8,
        is_started: impl Fn(usize) -> bool,
    ) -> (Cluster, Vec<RoutedFrame>) {
        injections.sort_by_key(|(route, _)| route.get_time());
        let mut injections = injections.into_iter().peekable();
        let (mut cluster, mut recorded) = (self.create_cluster(), Vec::new());
        for tick in 0..tick_count {
            cluster.tick = tick;
            self.start_due_nodes(&mut cluster, &is_started);
            cluster.poll_nodes();
            let mut calls = self.list_calls(&cluster).into_iter();
            for position in 0.. {
                if cluster.sent_frames.is_empty() {
                    cluster.deliver_completions(usize::MAX);
                }
                let next = calls.next().or_else(|| cluster.sent_frames.pop_front());
                let end = (tick, if next.is_some() { position } else { u16::MAX });
                let (mut is_replaced, mut has_injected) = (false, false);
                while let Some((route, frame)) = injections.next_if(|(r, _)| r.get_time() <= end) {
                    (is_replaced, has_injected) = (is_replaced | route.is_replacement, true);
                    inject_frame(&mut cluster, route, frame);
                }
                match next {
                    Some(sent) if !is_replaced => {
                        recorded.extend(describe_frame(tick, position, &sent));
                        cluster.deliver_completions(usize::MAX);
                        deliver_frame(&mut cluster, sent);
                    }
                    None if !has_injected => break,
                    _ => {}
                }
            }
        }
        (cluster, recorded)
    }

    fn start_due_nodes(&self, cluster: &mut Cluster, is_started: impl Fn(usize) -> bool) {
        let (late_validator, node_count) =
            (self.get_validator_count() - 1, cluster.node_keys.len());
        for index in (0..node_count).filter(|index| is_started(*index)) {
            let is_late = index == late_validator || index == node_count - 1;
            if cluster.tick == if is_late { LATE_START_TICK } else { 0 } {
                // A mutated genesis header may be refused. `get_history` checks the valid one.
                _ = cluster.start_node(index, index != late_validator);
            }
        }
    }

    fn list_calls(&self, cluster: &Cluster) -> Vec<SentFrame> {
        let (tick, matcher) = (cluster.tick, self.get_validator_count() + 1);
        let mut queries = Vec::new();
        if tick % 2 == 1 {
            let request = create_order_request(u64::from(tick / 2), cluster.get_now().wall);
            queries.push((matcher, Query::SubmitRequest(sign_request(&self.genesis, request))));
        }
        let operation = GovernanceOperation::ScheduleMatchers(self.next_matchers.set.clone());
        let transactions = match tick {
            TRANSACTION_TICK => list_transactions(&self.genesis),
            ROTATION_TICK => {
                let is_proposal = |entry: &_| matches!(entry, Transaction::Governance { .. });
                let nonce =
                    list_transactions(&self.genesis).into_iter().filter(is_proposal).count();
                vec![self.genesis.sign_proposal(GovernanceProposal::new(nonce as u64, operation))]
            }
            _ => Vec::new(),
        };
        queries.extend(transactions.into_iter().map(|t| (0, Query::SubmitTransaction(t.into()))));
        let create_frame = |(recipient, query)| SentFrame {
            sender: CLIENT.into(),
            recipients: vec![recipient],
            frame: encode_query(query),
        };
        queries.into_iter().map(create_frame).collect()
    }
}

/// Pads `frame` with zeros and ignores trailing bytes, so that a changed enum index still decodes.
fn decode_padded<T: BorshDeserialize>(frame: &[u8]) -> Option<T> {
    T::deserialize(&mut &[frame, &[0; 512]].concat()[..]).ok()
}

pub fn encode_query(query: Query) -> Bytes {
    encode_value(&ClientFrame { call_id: 0, call: Call::Query(query) }).into()
}

pub fn encode_frames(frames: impl IntoIterator<Item = RoutedFrame>) -> Vec<u8> {
    join_items(frames.into_iter().map(|(route, frame)| [&encode_value(&route), &*frame].concat()))
}

impl Route {
    fn get_time(&self) -> (u8, u16) {
        (self.tick, self.position)
    }

    pub fn for_client(tick: u8) -> Self {
        Self {
            tick,
            position: 0,
            sender: CLIENT,
            recipient: ALL_NODES,
            is_replacement: false,
            completion_count: u8::MAX,
        }
    }
}

fn describe_frame(tick: u8, position: u16, sent: &SentFrame) -> impl Iterator<Item = RoutedFrame> {
    let sender = sent.sender as u8;
    sent.recipients.iter().map(move |index| {
        let route = Route {
            position,
            sender,
            recipient: *index as u8,
            is_replacement: true,
            ..Route::for_client(tick)
        };
        (route, sent.frame.clone())
    })
}

fn inject_frame(cluster: &mut Cluster, route: Route, frame: Bytes) {
    cluster.deliver_completions(route.completion_count.into());
    let (recipient, node_count) = (usize::from(route.recipient), cluster.node_keys.len());
    let recipients =
        if recipient < node_count { vec![recipient] } else { (0..node_count).collect() };
    deliver_frame(cluster, SentFrame { sender: route.sender.into(), recipients, frame });
}

fn deliver_frame(cluster: &mut Cluster, SentFrame { sender, recipients, frame }: SentFrame) {
    let unregistered_key = Ed25519PublicKey([sender as u8; 32]);
    let sender_key = cluster.node_keys.get(sender).copied().unwrap_or(unregistered_key);
    for recipient in recipients {
        if sender != usize::from(CLIENT) {
            cluster.deliver_frame(sender_key, recipient, frame.clone());
        } else if let Ok(ClientFrame { call: Call::Query(query), .. }) = decode_value(&frame) {
            cluster.submit_query(recipient, query);
        }
    }
}
