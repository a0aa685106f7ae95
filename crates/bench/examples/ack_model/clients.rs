//! Replays the trace through the SDK's `ClientSession`s, as `bench` does.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use anyhow::Result;
use bexley_cluster::Cluster;
use bexley_crypto::{NativeCrypto, derive_test_seed};
use bexley_replica::{Caller, Input};
use bexley_session::{
    AttemptEvent, AttemptKind, ClientSession, Clocks, Delivery, Driver, LinkTag, RequestOutcome,
    Session, Submission, SubmissionOptions, TICK_INTERVAL,
};
use bexley_types::{
    BookGeneration, Ed25519PublicKey, Ed25519Signature, Member, MonotonicTime, Request, SECOND_US,
    SessionId, SignedRequest,
    client_protocol::{Call, ClientFrame, Response, ServerFrame},
};
use bexley_workload::trace::{TraceReader, TraceRow};

use crate::{Event, Model, START_US, report::Outcome};

/// `bench` wakes at this interval.
const SEND_INTERVAL_US: u64 = 500;
const TIMEOUT_US: u64 = 10 * SECOND_US;
const REQUEST_BYTES: usize = 190;
const RESPONSE_BYTES: usize = 50;

#[derive(Default)]
pub struct ModelDriver {
    tags: Vec<LinkTag>,
    next_write_at: MonotonicTime,
    frames: Vec<(usize, ClientFrame)>,
    /// Each request's ID, whether it is a cancel, and whether it has an ack.
    outcomes: Vec<(u64, bool, bool)>,
    /// Each request's ID.
    sent_ids: Vec<u64>,
    /// The matchers' errors, by name.
    pub error_counts: BTreeMap<String, u64>,
}

impl Driver for ModelDriver {
    type Caller = ();

    fn open_connection(&mut self, tag: LinkTag, _: &Member) {
        self.tags.resize(self.tags.len().max(tag.link_index + 1), tag);
        self.tags[tag.link_index] = tag;
    }

    fn close_connection(&mut self, _: usize) {}

    fn send_frame(&mut self, link_index: usize, frame: ClientFrame) {
        self.frames.push((link_index, frame));
    }

    fn report_outcome(&mut self, (): (), request: &Request, outcome: RequestOutcome) {
        self.outcomes.push((request.request_id, request.is_cancel_only(), outcome.is_ok()));
    }

    fn get_book_generation(&self) -> BookGeneration {
        BookGeneration(0)
    }

    fn has_sessions(&self) -> bool {
        true
    }

    fn report_attempt(&mut self, event: AttemptEvent<'_>) {
        match event.kind {
            AttemptKind::Sent => self.sent_ids.push(event.request.request.request_id),
            AttemptKind::Answered(Response::Request(Err(error))) => {
                let name = format!("{error:?}").split(' ').next().unwrap_or_default().into();
                *self.error_counts.entry(name).or_default() += 1;
            }
            _ => {}
        }
    }
}

pub type Client = ClientSession<ModelDriver>;

pub fn create_client(cluster: &Cluster) -> Client {
    let matchers = cluster.genesis.matchers.clone().into();
    Client::new(ModelDriver::default(), SubmissionOptions::default(), matchers, MonotonicTime(0))
}

pub struct Load {
    rows: VecDeque<TraceRow>,
    public_keys: Vec<Ed25519PublicKey>,
    session: Session,
    /// By `request_id`: the time in the trace, and that of the first attempt.
    times_us: Vec<(u64, Option<u64>)>,
}

impl Load {
    pub fn read_trace(cluster: &Cluster, mut reader: TraceReader) -> Result<Self> {
        let crypto = NativeCrypto::new_shared();
        let mut public_keys = vec![Ed25519PublicKey::ZERO; cluster.manifest.account_count as usize];
        let mut rows = VecDeque::new();
        while let Some(row) = reader.read_row()? {
            let key = &mut public_keys[row.account.0 as usize];
            if *key == Ed25519PublicKey::ZERO {
                let seed = derive_test_seed(cluster.manifest.account_seed, row.account);
                *key = crypto.create_ed25519_signer(&seed).get_public_key();
            }
            rows.push_back(row);
        }
        let session = Session::new(SessionId(1), Delivery::Presigned);
        Ok(Self { rows, public_keys, session, times_us: Vec::new() })
    }
}

impl Model {
    pub fn is_load_finished(&self) -> bool {
        self.load.rows.is_empty() && self.clients.iter().all(Client::is_idle)
    }

    pub fn run_clients(&mut self) {
        let (now_us, clocks) = (self.now_us, self.get_clocks(self.now_us));
        let (now, wall_time) = (clocks.monotonic, clocks.wall);
        while let Some(row) = self.load.rows.pop_front_if(|row| START_US + row.time_us <= now_us) {
            let mut request = Request {
                book_generation: BookGeneration(0),
                account: row.account,
                public_key: self.load.public_keys[row.account.0 as usize],
                request_id: self.load.times_us.len() as u64,
                expires_at: wall_time.add_us(TIMEOUT_US),
                actions: vec![row.action],
            };
            self.load.times_us.push((START_US + row.time_us, None));
            self.load.session.add_header(&mut request, false, wall_time);
            let request = SignedRequest { request, signature: Ed25519Signature::ZERO };
            let index = row.account.0 as usize / self.matcher_count % self.clients.len();
            let submission = Submission { request, source_id: None, caller: (), queued_at: now };
            self.clients[index].add_submissions([submission]);
        }
        for index in 0..self.clients.len() {
            let client = &mut self.clients[index];
            if client.has_submissions() && now >= client.get_driver_mut().next_write_at {
                client.start_submissions(Clocks { now, wall_time, log_time: wall_time });
                // Tokio rounds a timer up by half a millisecond on average.
                let delay = client.get_write_interval().map(|it| it + Duration::from_micros(500));
                client.get_driver_mut().next_write_at = now + delay.unwrap_or_default();
            }
            if now_us.is_multiple_of(TICK_INTERVAL.as_micros() as u64) {
                self.clients[index].handle_tick(now);
            }
            self.flush_client(index);
        }
        self.schedule_event(now_us + SEND_INTERVAL_US, Event::RunClients);
    }

    /// `responses` is by client.
    pub fn send_responses(&mut self, node: usize, time_us: u64, responses: Vec<Vec<ServerFrame>>) {
        for (client, frames) in responses.into_iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let (link, byte_count) =
                ((node, self.nodes.len() + client), RESPONSE_BYTES * frames.len());
            self.send_packet(link, time_us, byte_count, Event::Responses { client, node, frames });
        }
    }

    pub fn receive_responses(&mut self, client: usize, node: usize, frames: Vec<ServerFrame>) {
        let tag = self.clients[client].get_driver_mut().tags[node];
        let frames = frames.into_iter().map(|frame| (tag, Some(frame)));
        self.clients[client].handle_frames(frames, MonotonicTime(self.now_us));
        self.flush_client(client);
    }

    pub fn close_client_link(&mut self, client: usize, node: usize) {
        let tag = self.clients[client].get_driver_mut().tags[node];
        self.clients[client].handle_frames([(tag, None)], MonotonicTime(self.now_us));
        self.flush_client(client);
    }

    fn flush_client(&mut self, index: usize) {
        let (driver, now_us) = (self.clients[index].get_driver_mut(), self.now_us);
        self.report.add_count("attempts", driver.sent_ids.len() as u64);
        for request_id in driver.sent_ids.drain(..) {
            self.load.times_us[request_id as usize].1.get_or_insert(now_us);
        }
        for (request_id, is_cancel, is_acked) in driver.outcomes.drain(..) {
            let (scheduled_us, sent_us) = self.load.times_us[request_id as usize];
            let sent_us = sent_us.unwrap_or(now_us);
            let outcome = Outcome { scheduled_us, sent_us, ended_us: now_us, is_cancel, is_acked };
            self.report.outcomes.push(outcome);
        }
        let mut queries: Vec<_> = (0..self.matcher_count).map(|_| Vec::new()).collect();
        for (node, ClientFrame { call_id, call }) in driver.frames.drain(..) {
            if let Call::Query(query) = call {
                let caller = Caller { connection_id: index as u64, call_id };
                queries[node].push(Input::from_call(caller, query));
            }
        }
        for (node, inputs) in queries.into_iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let (link, byte_count) =
                ((self.nodes.len() + index, node), REQUEST_BYTES * inputs.len());
            self.send_packet(link, now_us, byte_count, Event::Queries(node, inputs));
        }
    }
}
