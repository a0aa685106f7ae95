//! The SDK's `ClientSession` and every matcher's `Admission`, around a model of the order log.
//!
//! The model has no processor limit except that of execution, so it shows how the queues and windows
//! interact. See `journal/overload-control.md`.

mod backpressure;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_session::*;
use bexley_types::{client_protocol::*, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Admission, EXPIRY_INTERVAL_US, Inspection, PipelineWork, WaitingRequest};
use crate::{
    Caller,
    matcher::{predecessors::BatchedRequests, tests::create_amend},
};

const STEP_US: u64 = MILLISECOND_US;
const START: Timestamp = Timestamp(1_000 * SECOND_US);
/// From the end of a view until its block is final.
const FINALITY_US: u64 = 5 * MILLISECOND_US;
const MAX_UNEXECUTED_BLOCK_COUNT: usize = 5;
const ACCOUNT_COUNT: f64 = 100_000.0;
/// They have five of twelve home matchers.
const MAKER_ACCOUNTS: [u32; 8] = [1_200, 1_212, 1_225, 1_237, 1_250, 1_262, 1_275, 1_288];

#[derive(Clone)]
struct Scenario {
    matcher_count: usize,
    client_count: usize,
    /// Actions a second. A view takes a further half of its block's execution time.
    capacity: u64,
    /// Each view takes a random time from this range, apart from its block.
    empty_view_ms: Range<u64>,
    /// The part of the actions that eight accounts send.
    maker_percent: u32,
    /// Each phase's duration in ms, and its actions a second.
    phases: Vec<(u64, u64)>,
    cancel_percent: u32,
    /// How long after its order a cancel is sent.
    cancel_delay_us: u64,
    stall_ms: Range<u64>,
}

struct Outcome {
    sent_at: MonotonicTime,
    latency_us: u64,
    is_cancel: bool,
    is_acked: bool,
}

#[derive(Default)]
struct ModelDriver {
    now: MonotonicTime,
    tags: Vec<LinkTag>,
    frames: Vec<(usize, ClientFrame)>,
    outcomes: Vec<Outcome>,
}

impl Driver for ModelDriver {
    type Caller = MonotonicTime;

    fn open_connection(&mut self, tag: LinkTag, _matcher: &Member) {
        self.tags.push(tag);
    }

    fn close_connection(&mut self, _link_index: usize) {
        unreachable!("every probe is answered");
    }

    fn send_frame(&mut self, link_index: usize, frame: ClientFrame) {
        self.frames.push((link_index, frame));
    }

    fn report_outcome(
        &mut self,
        sent_at: MonotonicTime,
        request: &Request,
        outcome: RequestOutcome,
    ) {
        let (latency_us, is_cancel) = (self.now.get_us_since(sent_at), request.is_cancel_only());
        self.outcomes.push(Outcome { sent_at, latency_us, is_cancel, is_acked: outcome.is_ok() });
    }

    fn get_book_generation(&self) -> BookGeneration {
        BookGeneration(0)
    }

    fn has_sessions(&self) -> bool {
        true
    }
}

fn create_status() -> NodeStatus {
    NodeStatus {
        is_ready: true,
        matcher_epoch: Epoch(0),
        book_generation: BookGeneration(0),
        settlement: ChainStatus {
            height: BlockHeight(0),
            block_digest: Digest::ZERO,
            timestamp: START,
            view: View(0),
            is_voting: false,
            is_leader: false,
            is_archive: false,
        },
        order_log: None,
        log_position: None,
        accepts_requests: true,
        unresolved_receipt_count: 0,
    }
}

/// The matcher's index, and its requests.
type Batch = (usize, Vec<WaitingRequest>);

struct Model {
    scenario: Scenario,
    now: MonotonicTime,
    rng: ChaCha8Rng,
    session: Session,
    clients: Vec<ClientSession<ModelDriver>>,
    matchers: Vec<(Admission, BatchedRequests)>,
    /// By client.
    responses: Vec<Vec<(usize, ServerFrame)>>,
    request_count: u64,
    /// Each with its due time.
    cancels: VecDeque<(MonotonicTime, AccountId, Action)>,
    view_ends_at: MonotonicTime,
    /// The batches that left with the last view's votes.
    sent_batches: Vec<Batch>,
    /// Each with the time of its results.
    blocks: VecDeque<(MonotonicTime, Vec<Batch>)>,
    executor_free_at: MonotonicTime,
    /// When each block's execution starts and ends.
    executions: VecDeque<Range<MonotonicTime>>,
    height: BlockHeight,
}

impl Model {
    fn new(scenario: Scenario) -> Self {
        let config =
            TestConfig { matcher_count: scenario.matcher_count as u64, ..TestConfig::default() };
        let set = Arc::new(TestGenesis::new(FakeCrypto::new_shared(), config).matchers.set);
        let now = MonotonicTime(0);
        let create_client = |_| {
            ClientSession::new(
                ModelDriver::default(),
                SubmissionOptions::default(),
                set.clone(),
                now,
            )
        };
        let create_matcher = |_| {
            let mut admission = Admission::default();
            admission.set_matcher_count(scenario.matcher_count);
            (admission, BatchedRequests::default())
        };
        Self {
            now,
            rng: ChaCha8Rng::seed_from_u64(0),
            session: Session::new(SessionId(1), Delivery::Presigned),
            clients: (0..scenario.client_count).map(create_client).collect(),
            matchers: (0..scenario.matcher_count).map(create_matcher).collect(),
            responses: vec![Vec::new(); scenario.client_count],
            request_count: 0,
            cancels: VecDeque::new(),
            view_ends_at: now,
            sent_batches: Vec::new(),
            blocks: VecDeque::new(),
            executor_free_at: now,
            executions: VecDeque::new(),
            height: BlockHeight(0),
            scenario,
        }
    }

    fn submit_action(&mut self, account: AccountId, action: Action) {
        self.request_count += 1;
        let wall_time = START.add_us(self.now.0);
        let mut request = Request {
            book_generation: BookGeneration(0),
            account,
            public_key: Ed25519PublicKey::ZERO,
            request_id: self.request_count,
            expires_at: wall_time.add_us(10 * SECOND_US),
            actions: vec![action],
        };
        self.session.add_header(&mut request, false, wall_time);
        let request = SignedRequest { request, signature: Ed25519Signature::ZERO };
        let index = account.0 as usize / self.matchers.len() % self.clients.len();
        let submission =
            Submission { request, source_id: None, caller: self.now, queued_at: self.now };
        self.clients[index].add_submissions([submission]);
    }

    /// The accounts follow Zipf's law.
    fn generate_actions(&mut self, rate: u64) {
        let percent = self.scenario.cancel_percent;
        for _ in 0..rate * STEP_US / SECOND_US * u64::from(100 - percent) / 100 {
            let maker_percent = self.scenario.maker_percent;
            let account = match maker_percent > 0 && self.rng.random_ratio(maker_percent, 100) {
                true => AccountId(MAKER_ACCOUNTS[self.rng.random_range(0..MAKER_ACCOUNTS.len())]),
                false => AccountId(ACCOUNT_COUNT.powf(self.rng.random()) as u32),
            };
            let order = create_amend(self.request_count);
            self.submit_action(account, order);
            if self.rng.random_ratio(percent, 100 - percent) {
                let (client_order_id, market) = order.get_order_key().unwrap();
                let due_at = self.now.add_us(self.scenario.cancel_delay_us);
                self.cancels.push_back((
                    due_at,
                    account,
                    Action::Cancel { client_order_id, market },
                ));
            }
        }
        while let Some((_, account, cancel)) = self.cancels.pop_front_if(|it| it.0 <= self.now) {
            self.submit_action(account, cancel);
        }
    }

    fn run_clients(&mut self) {
        let (now, wall_time) = (self.now, START.add_us(self.now.0));
        for (index, client) in self.clients.iter_mut().enumerate() {
            client.get_driver_mut().now = now;
            let tags = client.get_driver_mut().tags.clone();
            let frames = self.responses[index].drain(..);
            client.handle_frames(
                frames.map(|(link_index, frame)| (tags[link_index], Some(frame))),
                now,
            );
            client.start_submissions(Clocks { now, wall_time, log_time: wall_time });
            if now.0.is_multiple_of(TICK_INTERVAL.as_micros() as u64) {
                client.handle_tick(now);
            }
        }
    }

    fn respond(&mut self, matcher_index: usize, caller: Caller, response: Response) {
        let frame = ServerFrame { call_id: caller.call_id, response };
        self.responses[caller.connection_id as usize].push((matcher_index, frame));
    }

    /// Every inspection finds that the cancel removes nothing, which is the worst case.
    fn receive_frame(&mut self, connection_id: u64, matcher_index: usize, frame: ClientFrame) {
        let caller = Caller { connection_id, call_id: frame.call_id };
        let (signed, predecessor_ids) = match frame.call {
            Call::Query(Query::SubmitRequest(signed)) => (signed, Vec::new()),
            Call::Query(Query::SubmitRequestAfter { signed, predecessor_ids }) => {
                (signed, predecessor_ids)
            }
            _ => {
                return self.respond(
                    matcher_index,
                    caller,
                    Response::Status(create_status().into()),
                );
            }
        };
        let waiting =
            WaitingRequest { predecessor_ids, ..WaitingRequest::new(self.now, caller, signed) };
        let (admission, _) = &mut self.matchers[matcher_index];
        if let Some(waiting) = admission.add_request(self.now, waiting) {
            let inspection = Inspection {
                verdict: Ok(None),
                is_refusal_recordable: false,
                may_expire: false,
                removals: vec![false],
                claims: Vec::new(),
            };
            admission.add_request(
                self.now,
                WaitingRequest { inspection: Some(inspection.into()), ..waiting },
            );
        }
    }

    fn create_batch(&mut self, index: usize) -> Batch {
        let ((admission, batched), now) = (&mut self.matchers[index], self.now);
        let mut requests = Vec::new();
        admission.advance_cancels();
        for waiting in std::mem::take(&mut admission.released) {
            match batched.add_request(now, &waiting.signed.request, &waiting.predecessor_ids) {
                Ok(()) => requests.push(waiting),
                Err(error) => {
                    admission.answered.push((waiting.caller, Err(error)));
                    admission.finish_work(now, waiting.pipeline_work);
                }
            }
        }
        (index, requests)
    }

    fn run_log(&mut self) {
        let now = self.now;
        let is_stalled = self.scenario.stall_ms.contains(&(now.0 / MILLISECOND_US));
        if now >= self.view_ends_at && self.blocks.len() < MAX_UNEXECUTED_BLOCK_COUNT && !is_stalled
        {
            let batches = (0..self.matchers.len()).map(|index| self.create_batch(index)).collect();
            let block = std::mem::replace(&mut self.sent_batches, batches);
            let action_count: usize = block.iter().map(|(_, requests)| requests.len()).sum();
            let execution_us = action_count as u64 * SECOND_US / self.scenario.capacity;
            let empty_view_ms = match self.scenario.empty_view_ms.clone() {
                range if range.is_empty() => range.start,
                range => self.rng.random_range(range),
            };
            self.view_ends_at = now.add_us(empty_view_ms * MILLISECOND_US + execution_us / 2);
            let starts_at = self.executor_free_at.max(self.view_ends_at);
            self.executor_free_at = starts_at.add_us(execution_us);
            self.executions.push_back(starts_at..self.executor_free_at);
            self.blocks.push_back((
                self.executor_free_at.max(self.view_ends_at.add_us(FINALITY_US)),
                block,
            ));
        }
        while let Some((_, block)) =
            self.blocks.pop_front_if(|(executed_at, _)| *executed_at <= now)
        {
            self.height = self.height.next();
            for (index, requests) in block.into_iter().filter(|(_, requests)| !requests.is_empty())
            {
                let ((admission, _), mut work) =
                    (&mut self.matchers[index], PipelineWork::default());
                let latency_us = now.get_us_since(requests[0].released_at);
                for waiting in requests {
                    work.add_work(waiting.pipeline_work);
                    let ack = RequestAck { log_height: self.height, results: Vec::new() };
                    admission.answered.push((waiting.caller, Ok(ack)));
                }
                admission.record_batch(now, latency_us, work);
                admission.finish_work(now, work);
            }
        }
    }

    fn take_outcomes(&mut self) -> Outcomes {
        let drivers = self.clients.iter_mut().map(ClientSession::get_driver_mut);
        Outcomes(drivers.flat_map(|driver| std::mem::take(&mut driver.outcomes)).collect())
    }

    fn run_step(&mut self, rate: u64) {
        self.now = self.now.add_us(STEP_US);
        self.generate_actions(rate);
        self.run_clients();
        for index in 0..self.clients.len() {
            for (link_index, frame) in
                std::mem::take(&mut self.clients[index].get_driver_mut().frames)
            {
                self.receive_frame(index as u64, link_index, frame);
            }
        }
        self.run_log();
        self.executions.retain(|execution| execution.end > self.now);
        let is_executing = self.executions.iter().any(|execution| execution.contains(&self.now));
        for index in 0..self.matchers.len() {
            let (admission, _) = &mut self.matchers[index];
            admission.record_utilization(self.now, is_executing);
            if admission.has_queue() && self.now.0.is_multiple_of(EXPIRY_INTERVAL_US) {
                admission.expire_requests(self.now);
            }
            for (caller, result) in std::mem::take(&mut admission.answered) {
                self.respond(index, caller, Response::Request(result));
            }
        }
    }
}

struct Outcomes(Vec<Outcome>);

impl Outcomes {
    fn simulate(scenario: Scenario) -> Self {
        let mut model = Model::new(scenario.clone());
        for (duration_ms, rate) in scenario.phases {
            (0..duration_ms * MILLISECOND_US / STEP_US).for_each(|_| model.run_step(rate));
        }
        while !model.clients.iter().all(ClientSession::is_idle) {
            model.run_step(0);
        }
        model.take_outcomes()
    }

    fn compute_p99_ms(&self, is_selected: impl Fn(&Outcome) -> bool) -> u64 {
        let mut latencies_us: Vec<_> =
            self.0.iter().filter(|it| is_selected(it)).map(|it| it.latency_us).collect();
        latencies_us.sort_unstable();
        latencies_us.get(latencies_us.len() * 99 / 100).map_or(0, |it| it / MILLISECOND_US)
    }

    fn count_outcomes(&self, is_selected: impl Fn(&Outcome) -> bool) -> u64 {
        self.0.iter().filter(|it| is_selected(it)).count() as u64
    }

    /// Returns the acks a second that arrived in `seconds`.
    fn compute_goodput(&self, seconds: Range<u64>) -> u64 {
        let is_counted = |it: &Outcome| {
            it.is_acked && seconds.contains(&((it.sent_at.0 + it.latency_us) / SECOND_US))
        };
        self.count_outcomes(is_counted) / (seconds.end - seconds.start)
    }
}

fn create_scenario(capacity: u64, phases: &[(u64, u64)]) -> Scenario {
    Scenario {
        matcher_count: 4,
        client_count: 2,
        capacity,
        empty_view_ms: 6..6,
        maker_percent: 0,
        phases: phases.into(),
        cancel_percent: 5,
        cancel_delay_us: SECOND_US,
        stall_ms: 0..0,
    }
}

#[test]
fn twice_the_capacity_keeps_the_goodput_and_the_cancels_and_refuses_without_delay() {
    let outcomes =
        Outcomes::simulate(create_scenario(60_000, &[(1_000, 15_000), (8_000, 120_000)]));
    for seconds in [2..5, 5..7, 7..9] {
        let goodput = outcomes.compute_goodput(seconds.clone());
        assert!(goodput >= 57_000, "goodput {goodput} in seconds {seconds:?}");
    }
    assert_eq!(outcomes.count_outcomes(|it| it.is_cancel && !it.is_acked), 0);
    let cancel_ms = outcomes.compute_p99_ms(|it| it.is_cancel);
    assert!(cancel_ms <= 200, "cancel p99 {cancel_ms} ms");
    let is_late_refusal = |it: &Outcome| !it.is_acked && it.sent_at.0 >= 7 * SECOND_US;
    let refusal_count = outcomes.count_outcomes(is_late_refusal);
    let immediate_count = outcomes.count_outcomes(|it| is_late_refusal(it) && it.latency_us == 0);
    assert!(immediate_count > refusal_count / 2, "{immediate_count} of {refusal_count} refusals");
    let refusal_ms = outcomes.compute_p99_ms(is_late_refusal);
    assert!(refusal_ms <= 150, "refusal p99 {refusal_ms} ms");
}

#[test]
fn no_cancel_is_lost_while_cancels_alone_take_most_of_the_capacity() {
    let scenario = create_scenario(60_000, &[(1_000, 15_000), (7_000, 105_000)]);
    let outcomes = Outcomes::simulate(Scenario { cancel_percent: 49, ..scenario });
    assert_eq!(outcomes.count_outcomes(|it| it.is_cancel && !it.is_acked), 0);
    let cancel_ms = outcomes.compute_p99_ms(|it| it.is_cancel);
    assert!(cancel_ms <= 1_000, "cancel p99 {cancel_ms} ms");
    let is_late_order = |it: &Outcome| !it.is_cancel && it.sent_at.0 >= 7 * SECOND_US;
    let order_count = outcomes.count_outcomes(|it| it.is_acked && is_late_order(it));
    assert!(order_count >= 3_000, "{order_count} orders in the last second");
}

#[test]
fn a_slow_and_uneven_log_refuses_nothing_at_half_the_capacity() {
    let scenario = create_scenario(120_000, &[(8_000, 60_000)]);
    let outcomes =
        Outcomes::simulate(Scenario { empty_view_ms: 5..90, maker_percent: 48, ..scenario });
    assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0);
    let late_ms = outcomes.compute_p99_ms(|it| it.sent_at.0 >= 7 * SECOND_US);
    assert!(late_ms <= 1_000, "ack p99 {late_ms} ms in the last second");
}

#[test]
fn the_backlog_of_a_stall_is_absorbed_at_half_the_capacity() {
    let scenario = create_scenario(40_000, &[(11_000, 20_000)]);
    let outcomes = Outcomes::simulate(Scenario { stall_ms: 1_000..5_000, ..scenario });
    assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0);
}

#[test]
fn cancels_pass_a_burst_that_holds_their_orders() {
    let scenario = create_scenario(300_000, &[(1_000, 25_000), (500, 450_000)]);
    let scenario = Scenario { client_count: 6, cancel_percent: 35, cancel_delay_us: 0, ..scenario };
    let outcomes = Outcomes::simulate(scenario);
    assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0);
    let [cancel_ms, order_ms] =
        [true, false].map(|is_cancel| outcomes.compute_p99_ms(|it| it.is_cancel == is_cancel));
    assert!(
        cancel_ms <= 130 && order_ms >= 400,
        "p99: cancels {cancel_ms} ms, orders {order_ms} ms"
    );
}
