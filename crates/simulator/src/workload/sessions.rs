//! Traders that run the SDK's `ClientSession`, over connections that stall, break and lie.
//!
//! They share one account that no other client uses, and place bids that never fill. So only a cancel
//! closes an order, and `SessionChecker` knows which orders must rest.

use std::{collections::BTreeMap, sync::Arc};

use bexley_replica::{Caller, Input};
use bexley_session::{
    ClientSession, Clocks, Delivery, Driver, LinkTag, RequestOutcome, Session, Submission,
    SubmissionOptions, TICK_INTERVAL,
};
use bexley_types::{
    Action, BookGeneration, MarketId, MatcherSet, Member, MonotonicTime, NewOrder, NodeKey,
    Request, RequestError, SessionId, Side,
    client_protocol::{Call, ClientFrame, Query, Response, ServerFrame},
};

use crate::{
    checkers::{SESSION_ACCOUNT, SubmittedRequest},
    cluster::{NodeId, ProcessEvent},
    report::CheckResult,
    scenario::SessionFaults,
    simulation::{Event, Simulation},
};

const CLIENT_COUNT: usize = 2;
/// Above the `connection_id` of every other simulated client.
const FIRST_CONNECTION_ID: u64 = 1_000;
/// The `call_id` of a status probe at the matcher. The checkers' IDs start at 1.
const PROBE_CALL_ID: u64 = 0;

pub(crate) enum SessionEvent {
    Tick,
    /// `None` ends the connection.
    Frame {
        client_index: usize,
        tag: LinkTag,
        frame: Option<ServerFrame>,
    },
}

enum Command {
    Open(LinkTag, NodeKey),
    Send(usize, ClientFrame),
    Finish(Request, RequestOutcome),
}

/// Collects what a `ClientSession` asks for, until the simulation applies it.
#[derive(Default)]
struct SimulatedDriver {
    commands: Vec<Command>,
    book_generation: BookGeneration,
    has_sessions: bool,
}

impl Driver for SimulatedDriver {
    type Caller = ();

    fn open_connection(&mut self, tag: LinkTag, matcher: &Member) {
        self.commands.push(Command::Open(tag, matcher.node_key));
    }

    /// The frames on their way still arrive.
    fn close_connection(&mut self, _link_index: usize) {}

    fn send_frame(&mut self, link_index: usize, frame: ClientFrame) {
        self.commands.push(Command::Send(link_index, frame));
    }

    fn report_outcome(&mut self, (): (), request: &Request, outcome: RequestOutcome) {
        self.commands.push(Command::Finish(request.clone(), outcome));
    }

    fn get_book_generation(&self) -> BookGeneration {
        self.book_generation
    }

    fn has_sessions(&self) -> bool {
        self.has_sessions
    }
}

struct Connection {
    client_index: usize,
    tag: LinkTag,
    /// With its `start_count`. `None` once the connection has ended.
    node: Option<(NodeId, u32)>,
    /// The earliest arrival of the next frame, at the matcher and at the client.
    arrival_times_us: [u64; 2],
}

struct SessionClient {
    session: Session,
    submissions: ClientSession<SimulatedDriver>,
    matchers: Arc<MatcherSet>,
    /// By link index.
    connection_ids: BTreeMap<usize, u64>,
    last_order: Option<NewOrder>,
}

#[derive(Default)]
pub(crate) struct SessionClients {
    clients: Vec<SessionClient>,
    connections: BTreeMap<u64, Connection>,
    /// The client's `call_id` for each of the checkers'.
    call_ids: BTreeMap<u64, u64>,
}

impl Simulation {
    pub fn start_session_clients(&mut self) {
        let matchers = Arc::new(self.checkers.get_last_epoch().matcher_set.clone());
        for client_index in 0..CLIENT_COUNT {
            let options = SubmissionOptions {
                requires_ack_quorum: self.random.draw_bool(20),
                ..SubmissionOptions::default()
            };
            let now = MonotonicTime(self.get_now_us());
            self.session_clients.clients.push(SessionClient {
                session: Session::new(SessionId(1 + client_index as u64), Delivery::Ordered),
                submissions: ClientSession::new(
                    SimulatedDriver::default(),
                    options,
                    matchers.clone(),
                    now,
                ),
                matchers: matchers.clone(),
                connection_ids: BTreeMap::new(),
                last_order: None,
            });
        }
        let SessionFaults { has_faulty_connections, has_byzantine_matcher, .. } =
            self.scenario.session_faults;
        self.checkers.sessions.has_honest_matchers =
            !has_byzantine_matcher && self.scenario.behaviors.is_empty();
        self.checkers.sessions.is_fault_free = !has_faulty_connections;
        self.events.schedule_after(0, Event::Session(SessionEvent::Tick));
    }

    pub fn handle_session_event(&mut self, event: SessionEvent) -> CheckResult {
        let now = MonotonicTime(self.get_now_us());
        match event {
            SessionEvent::Frame { client_index, tag, frame } => {
                self.session_clients.clients[client_index]
                    .submissions
                    .handle_frames([(tag, frame)], now);
                self.apply_session_commands(client_index)
            }
            SessionEvent::Tick => {
                self.events
                    .schedule_at((now + TICK_INTERVAL).0, Event::Session(SessionEvent::Tick));
                (0..CLIENT_COUNT)
                    .try_for_each(|client_index| self.tick_session_client(client_index, now))
            }
        }
    }

    fn tick_session_client(&mut self, client_index: usize, now: MonotonicTime) -> CheckResult {
        let client = &mut self.session_clients.clients[client_index];
        let (ledger, driver) = (&self.checkers.ledger, client.submissions.get_driver_mut());
        driver.book_generation = ledger.get_book_generation();
        driver.has_sessions = ledger.get_protocol_config().has_sessions;
        let matchers = &self.checkers.get_last_epoch().matcher_set;
        if matchers.epoch != client.matchers.epoch {
            client.matchers = Arc::new(matchers.clone());
            client.submissions.replace_matchers(client.matchers.clone(), now);
        }
        client.submissions.handle_tick(now);
        for connection_id in client.connection_ids.values().copied().collect::<Vec<_>>() {
            self.disturb_connection(connection_id);
        }
        if !self.clients.is_stopped && self.random.draw_bool(10) {
            (0..self.random.draw_integer(1..6))
                .for_each(|_| self.submit_session_request(client_index));
            let wall_time = self.get_wall_time();
            let submissions = &mut self.session_clients.clients[client_index].submissions;
            submissions.start_submissions(Clocks { now, wall_time, log_time: wall_time });
        }
        self.apply_session_commands(client_index)
    }

    fn generate_session_actions(&mut self, client_index: usize) -> Vec<Action> {
        let market = MarketId(self.random.draw_index(2) as u16);
        let mut order = NewOrder { quantity_lots: 2, ..self.create_order(market, Side::Buy, 500) };
        let last_order = &mut self.session_clients.clients[client_index].last_order;
        let NewOrder { client_order_id, market: last_market, .. } = last_order.unwrap_or(order);
        let cancel = Action::Cancel { client_order_id, market: last_market };
        let cancel_all =
            Action::CancelAll { market: self.random.choose_item(&[None, Some(market)]) };
        let mut actions = match self.random.draw_index(10) {
            0..2 => return vec![cancel],
            2 => return vec![cancel_all],
            3 => vec![cancel],
            4 => vec![cancel_all],
            _ => Vec::new(),
        };
        if self.random.draw_bool(20) {
            (order.client_order_id, order.market) = (client_order_id, last_market);
        }
        *last_order = Some(order);
        actions.push(Action::Place(order));
        actions
    }

    fn submit_session_request(&mut self, client_index: usize) {
        let actions = self.generate_session_actions(client_index);
        let (mut signed, wall_time) =
            (self.sign_request(SESSION_ACCOUNT, actions), self.get_wall_time());
        let config = self.checkers.ledger.get_protocol_config();
        let is_presigned = self.random.draw_bool(self.scenario.session_faults.presigned_percent);
        let has_session = config.has_sessions && !is_presigned;
        let client = &mut self.session_clients.clients[client_index];
        if has_session {
            client.session.add_header(&mut signed.request, false, wall_time);
            let message = signed.request.create_signing_message(&self.genesis.chain_id);
            signed.signature = self.genesis.create_owner(SESSION_ACCOUNT).sign_message(&message);
        }
        let submitted = SubmittedRequest {
            client_index,
            has_session,
            has_ordered_refusals: config.records_backlogged_requests,
        };
        self.checkers.sessions.record_submission(&signed.request, submitted);
        let queued_at = MonotonicTime(self.events.get_now_us());
        client.submissions.add_submissions([Submission {
            request: signed,
            source_id: None,
            caller: (),
            queued_at,
        }]);
    }

    fn apply_session_commands(&mut self, client_index: usize) -> CheckResult {
        let driver = self.session_clients.clients[client_index].submissions.get_driver_mut();
        for command in std::mem::take(&mut driver.commands) {
            let client = &mut self.session_clients.clients[client_index];
            match command {
                Command::Open(tag, node_key) => self.open_connection(client_index, tag, node_key),
                Command::Send(link_index, frame) => {
                    let connection_id = client.connection_ids[&link_index];
                    self.send_to_matcher(connection_id, frame);
                }
                Command::Finish(request, outcome) => {
                    if let Some(header) = request.get_session() {
                        client.session.finish_request(request.account, header.sequence);
                    }
                    let log_tip = self.checkers.chains.get_tip(bexley_types::Tier::OrderLog);
                    let times = (self.get_wall_time(), log_tip.timestamp);
                    self.checkers.sessions.check_outcome(
                        &request,
                        &outcome,
                        times,
                        &mut self.coverage,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// A member that attacks consensus takes no connection.
    fn open_connection(&mut self, client_index: usize, tag: LinkTag, node_key: NodeKey) {
        let SessionClients { clients, connections, .. } = &mut self.session_clients;
        let connection_id = FIRST_CONNECTION_ID + connections.len() as u64;
        let node = (self.nodes_by_key.get(&node_key).map(|nodes| nodes[0]))
            .filter(|node| !self.nodes[*node].is_byzantine && self.nodes[*node].process.is_some())
            .map(|node| (node, self.nodes[node].start_count));
        connections.insert(
            connection_id,
            Connection { client_index, tag, node, arrival_times_us: [0; 2] },
        );
        clients[client_index].connection_ids.insert(tag.link_index, connection_id);
        if node.is_none() {
            self.send_to_client(connection_id, None);
        }
    }

    fn get_connection(&mut self, connection_id: u64) -> &mut Connection {
        self.session_clients.connections.get_mut(&connection_id).expect("no connection is removed")
    }

    /// Ends the connection to a process that has ended, and draws its faults.
    fn disturb_connection(&mut self, connection_id: u64) {
        let Some((node, start_count)) = self.get_connection(connection_id).node else { return };
        let is_faulty = self.scenario.session_faults.has_faulty_connections && !self.is_healed();
        let has_ended =
            self.nodes[node].process.is_none() || self.nodes[node].start_count != start_count;
        if has_ended || (is_faulty && self.random.draw_index(150) == 0) {
            self.coverage.record_path("session.connection_ended");
            self.send_to_client(connection_id, None);
            self.get_connection(connection_id).node = None;
        } else if is_faulty && self.random.draw_index(75) == 0 {
            self.coverage.record_path("session.connection_stalled");
            let end_us = self.get_now_us() + self.random.draw_duration(100..3_000);
            let direction = self.random.draw_index(2);
            let arrival_us = &mut self.get_connection(connection_id).arrival_times_us[direction];
            *arrival_us = end_us.max(*arrival_us);
        }
    }

    fn draw_arrival_time(&mut self, connection_id: u64, direction: usize) -> u64 {
        let time_us = self.get_now_us() + self.random.draw_integer(1..self.scenario.latency_us);
        let arrival_us = &mut self.get_connection(connection_id).arrival_times_us[direction];
        *arrival_us = time_us.max(*arrival_us);
        *arrival_us
    }

    fn send_to_client(&mut self, connection_id: u64, frame: Option<ServerFrame>) {
        let time_us = self.draw_arrival_time(connection_id, 1);
        let Connection { client_index, tag, .. } = *self.get_connection(connection_id);
        self.events
            .schedule_at(time_us, Event::Session(SessionEvent::Frame { client_index, tag, frame }));
    }

    fn send_to_matcher(&mut self, connection_id: u64, ClientFrame { call_id, call }: ClientFrame) {
        let Connection { node, tag, .. } = *self.get_connection(connection_id);
        let (Some((node, start_count)), Call::Query(mut query)) = (node, call) else { return };
        if self.nodes[node].process.is_none() || self.nodes[node].start_count != start_count {
            return;
        }
        let mut time_us = self.draw_arrival_time(connection_id, 0);
        let mut caller = Caller { connection_id, call_id: PROBE_CALL_ID };
        if let Query::SubmitRequest(signed) | Query::SubmitRequestAfter { signed, .. } = &query {
            self.checkers.sessions.record_attempt(&signed.request, &mut self.coverage);
            let plain_query = Query::SubmitRequest(signed.clone());
            caller.call_id = self.checkers.calls.record_call(node, plain_query.clone());
            let is_byzantine =
                self.scenario.session_faults.has_byzantine_matcher && tag.link_index == 0;
            if is_byzantine && !self.is_healed() && self.random.draw_bool(30) {
                // It refuses the request or says nothing, and submits it later without its predecessors.
                self.coverage.record_path("session.request_withheld");
                (query, time_us) = (plain_query, time_us + self.random.draw_duration(0..2_000));
                if self.random.draw_bool(70) {
                    let error = self
                        .random
                        .choose_item(&[RequestError::Overloaded, RequestError::InvalidSignature]);
                    self.send_to_client(
                        connection_id,
                        Some(ServerFrame { call_id, response: Response::Request(Err(error)) }),
                    );
                }
            } else {
                self.session_clients.call_ids.insert(caller.call_id, call_id);
            }
        }
        self.schedule_process_event(
            node,
            time_us,
            ProcessEvent::Input(Input::from_call(caller, query).into()),
        );
    }

    /// Returns whether `response` answers a status probe, which the checkers do not know.
    pub fn forward_session_response(&mut self, caller: Caller, response: &Response) -> bool {
        if caller.connection_id < FIRST_CONNECTION_ID || self.session_clients.clients.is_empty() {
            return false;
        }
        let is_probe = caller.call_id == PROBE_CALL_ID;
        let call_id = self.session_clients.call_ids.remove(&caller.call_id);
        if let Some(call_id) = call_id.or(is_probe.then_some(PROBE_CALL_ID))
            && self.get_connection(caller.connection_id).node.is_some()
        {
            self.send_to_client(
                caller.connection_id,
                Some(ServerFrame { call_id, response: response.clone() }),
            );
        }
        is_probe
    }
}
