//! No cancel of a session is dropped, or waits for long behind an order.

use std::{sync::Arc, time::Duration};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_session::*;
use bexley_types::{client_protocol::*, *};

const CANCEL_ALL: Action = Action::CancelAll { market: None };
const ORDER: Action = Action::Unlock { asset: AssetId(0), amount: Amount(1) };
const START: Timestamp = Timestamp(1_000 * SECOND_US);

struct Attempt {
    link_index: usize,
    call_id: u64,
    request_id: u64,
    predecessor_ids: Vec<u64>,
}

#[derive(Default)]
struct RecordingDriver {
    tags: Vec<LinkTag>,
    unanswered: Vec<Attempt>,
    outcomes: Vec<(u64, RequestOutcome)>,
}

impl Driver for RecordingDriver {
    type Caller = ();

    fn open_connection(&mut self, tag: LinkTag, _matcher: &Member) {
        self.tags.push(tag);
    }

    fn close_connection(&mut self, _link_index: usize) {}

    fn send_frame(&mut self, link_index: usize, ClientFrame { call_id, call }: ClientFrame) {
        let (signed, predecessor_ids) = match call {
            Call::Query(Query::SubmitRequest(signed)) => (signed, Vec::new()),
            Call::Query(Query::SubmitRequestAfter { signed, predecessor_ids }) => {
                (signed, predecessor_ids)
            }
            _ => return,
        };
        let request_id = signed.request.request_id;
        self.unanswered.push(Attempt { link_index, call_id, request_id, predecessor_ids });
    }

    fn report_outcome(&mut self, (): (), request: &Request, outcome: RequestOutcome) {
        self.outcomes.push((request.request_id, outcome));
    }

    fn get_book_generation(&self) -> BookGeneration {
        BookGeneration(0)
    }

    fn has_sessions(&self) -> bool {
        true
    }
}

struct Fixture {
    client: ClientSession<RecordingDriver>,
    session: Session,
    now: MonotonicTime,
    request_count: u64,
    source_id: Option<u64>,
    account: AccountId,
}

fn create_ack() -> Response {
    Response::Request(Ok(RequestAck { log_height: BlockHeight(1), results: Vec::new() }))
}

fn create_refusal(error: RequestError) -> Response {
    Response::Request(Err(error))
}

fn create_abandonment() -> Response {
    Response::Error(CallError::Unavailable { reason: String::new() })
}

impl Fixture {
    /// No timeout of a link ends within a test.
    fn new() -> Self {
        let genesis = TestGenesis::new(FakeCrypto::new_shared(), TestConfig::default());
        let (timeout, now) = (Duration::from_secs(600), MonotonicTime(0));
        let options = SubmissionOptions {
            silence_timeout: timeout,
            attempt_timeout: timeout,
            ..Default::default()
        };
        let client = ClientSession::new(
            RecordingDriver::default(),
            options,
            Arc::new(genesis.matchers.set),
            now,
        );
        let session = Session::new(SessionId(1), Delivery::Ordered);
        Self { client, session, now, request_count: 0, source_id: None, account: AccountId(0) }
    }

    /// Returns the `request_id`.
    fn add_request(&mut self, action: Action, has_session: bool) -> u64 {
        let (request_id, wall_time) = (self.request_count, START.add_us(self.now.0));
        self.request_count += 1;
        let mut request = Request {
            book_generation: BookGeneration(0),
            account: self.account,
            public_key: Ed25519PublicKey::ZERO,
            request_id,
            expires_at: wall_time.add_us(50 * SECOND_US),
            actions: vec![action],
        };
        if has_session {
            self.session.add_header(&mut request, false, wall_time);
        }
        let request = SignedRequest { request, signature: Ed25519Signature::ZERO };
        self.client.add_submissions([Submission {
            request,
            source_id: self.source_id,
            caller: (),
            queued_at: self.now,
        }]);
        request_id
    }

    fn start_submissions(&mut self) {
        let wall_time = START.add_us(self.now.0);
        self.client.start_submissions(Clocks { now: self.now, wall_time, log_time: wall_time });
    }

    /// Each attempt gets the result of `answer`, or stays unanswered.
    fn run_for_ms(&mut self, duration_ms: u64, answer: impl Fn(&Attempt) -> Option<Response>) {
        let end = self.now.add_us(duration_ms * MILLISECOND_US);
        while self.now < end {
            self.start_submissions();
            let RecordingDriver { tags, unanswered, .. } = self.client.get_driver_mut();
            let mut frames = Vec::new();
            unanswered.retain(|attempt| {
                let Some(response) = answer(attempt) else { return true };
                frames.push((
                    tags[attempt.link_index],
                    Some(ServerFrame { call_id: attempt.call_id, response }),
                ));
                false
            });
            self.client.handle_frames(frames, self.now);
            self.now = self.now + TICK_INTERVAL;
            self.client.handle_tick(self.now);
        }
    }

    fn is_sent_alone(&mut self, request_id: u64) -> bool {
        let attempts = &self.client.get_driver_mut().unanswered;
        attempts.iter().any(|it| it.request_id == request_id && it.predecessor_ids.is_empty())
    }

    fn find_outcome(&mut self, request_id: u64) -> Option<RequestOutcome> {
        let outcomes = &self.client.get_driver_mut().outcomes;
        outcomes.iter().find(|(id, _)| *id == request_id).map(|(_, outcome)| outcome.clone())
    }
}

#[test]
fn a_cancel_passes_a_delayed_intake_unless_an_order_has_no_session() {
    for (wait_ms, has_session, expected) in
        [(30, true, true), (29, true, false), (250, false, false)]
    {
        let mut fixture = Fixture::new();
        fixture.add_request(ORDER, has_session);
        (0..20_000).for_each(|_| _ = fixture.add_request(ORDER, true));
        let cancel = fixture.add_request(CANCEL_ALL, true);
        fixture.now = MonotonicTime(wait_ms * MILLISECOND_US);
        fixture.start_submissions();
        assert_eq!(fixture.is_sent_alone(cancel), expected, "{wait_ms} ms, {has_session}");
    }
}

#[test]
fn cancels_that_waited_in_the_intake_pass_it_in_order_once_it_is_delayed() {
    let mut fixture = Fixture::new();
    (0..20_000).for_each(|_| _ = fixture.add_request(ORDER, true));
    let cancels = [(); 2].map(|()| fixture.add_request(CANCEL_ALL, true));
    fixture.account = AccountId(1);
    let other_cancel = fixture.add_request(CANCEL_ALL, false);
    for (wait_ms, expected) in [(0, vec![other_cancel]), (30, cancels.into())] {
        fixture.now = MonotonicTime(wait_ms * MILLISECOND_US);
        fixture.start_submissions();
        let attempts = fixture
            .client
            .get_driver_mut()
            .unanswered
            .extract_if(.., |it| it.request_id >= cancels[0]);
        assert_eq!(attempts.map(|it| it.request_id).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_faster_matcher_gets_a_copy_of_a_sessions_cancel_while_its_own_is_slow() {
    let mut fixture = Fixture::new();
    let send_request = |fixture: &mut Fixture, account, action, has_session| {
        fixture.account = AccountId(account);
        let request_id = fixture.add_request(action, has_session);
        fixture.start_submissions();
        let attempts = fixture.client.get_driver_mut().unanswered.iter();
        let attempts = attempts.filter(|it| it.request_id == request_id);
        (request_id, attempts.map(|it| it.link_index).collect::<Vec<_>>())
    };
    for account in 0..4 {
        assert_eq!(send_request(&mut fixture, account, CANCEL_ALL, true).1, [account as usize]);
    }
    let answer_fast_links = |it: &Attempt| (it.link_index != 3).then(create_ack);
    fixture.run_for_ms(40, answer_fast_links);
    let (cancel, link_indexes) = send_request(&mut fixture, 3, CANCEL_ALL, true);
    assert!(matches!(link_indexes[..], [3, 0..3]), "{link_indexes:?}");
    assert_eq!(send_request(&mut fixture, 3, ORDER, true).1, [3]);
    assert_eq!(send_request(&mut fixture, 7, CANCEL_ALL, false).1, [3]);
    assert_eq!(send_request(&mut fixture, 1, CANCEL_ALL, true).1, [1]);
    fixture.run_for_ms(20, answer_fast_links);
    assert!(matches!(fixture.find_outcome(cancel), Some(Ok(_))));

    // The late ack of the original gives no second outcome, and one fast ack ends the copies.
    fixture.run_for_ms(20, |_| Some(create_ack()));
    let outcomes = &fixture.client.get_driver_mut().outcomes;
    assert_eq!(outcomes.iter().filter(|(id, _)| *id == cancel).count(), 1);
    for expected_count in [2, 1] {
        assert_eq!(send_request(&mut fixture, 3, CANCEL_ALL, true).1.len(), expected_count);
        fixture.run_for_ms(20, |_| Some(create_ack()));
    }
}

#[test]
fn a_cancel_passes_a_delayed_backlog_at_once_unless_an_order_has_no_session() {
    for sessionless_index in [None, Some(0), Some(15_000)] {
        let mut fixture = Fixture::new();
        (0..20_000)
            .for_each(|index| _ = fixture.add_request(ORDER, Some(index) != sessionless_index));
        fixture.run_for_ms(200, |_| None);
        let cancel = fixture.add_request(CANCEL_ALL, true);
        fixture.start_submissions();
        for duration_ms in [0, 300] {
            fixture.run_for_ms(duration_ms, |_| None);
            let expected = sessionless_index.is_none();
            assert_eq!(fixture.is_sent_alone(cancel), expected, "{sessionless_index:?}");
        }
    }
}

#[test]
fn a_cancel_passes_an_unanswered_order_only_if_both_have_a_session() {
    for sessions in [[true, true], [false, true], [true, false]] {
        let mut fixture = Fixture::new();
        let order = fixture.add_request(ORDER, sessions[0]);
        let cancel = fixture.add_request(CANCEL_ALL, sessions[1]);
        fixture.run_for_ms(400, |attempt| {
            Some(match attempt.link_index {
                0 if attempt.request_id == order => create_abandonment(),
                _ if attempt.request_id == order => create_refusal(RequestError::LedgerStale),
                _ if attempt.predecessor_ids.is_empty() => create_ack(),
                _ => create_refusal(RequestError::PredecessorMissing),
            })
        });
        let outcome = fixture.find_outcome(cancel);
        assert_eq!(
            outcome.map(|it| it.is_ok()),
            (sessions == [true; 2]).then_some(true),
            "{sessions:?}"
        );
    }
}

#[test]
fn a_matcher_that_refuses_a_cancel_and_acks_its_successor_does_not_end_it() {
    let overloaded = RequestError::Overloaded;
    let rejected = RequestError::InvalidSignature;
    for (has_session, error) in [(true, overloaded), (false, overloaded), (false, rejected)] {
        let mut fixture = Fixture::new();
        let cancel = fixture.add_request(CANCEL_ALL, true);
        fixture.add_request(ORDER, has_session);
        fixture.run_for_ms(200, |attempt| {
            match (attempt.link_index, attempt.request_id == cancel) {
                (0, true) => Some(create_refusal(error)),
                _ => Some(create_ack()),
            }
        });
        assert!(matches!(fixture.find_outcome(cancel), Some(Ok(_))), "{has_session}, {error}");
    }
}

#[test]
fn a_cancel_for_a_pending_order_outlasts_the_allowance_and_a_lagging_activation() {
    let lag_error = RequestError::UnsupportedAction { required_version: RulesVersion::V4 };
    for error in [RequestError::AllowanceExceeded { retry_after_us: 1 }, lag_error] {
        let mut fixture = Fixture::new();
        let order = fixture.add_request(ORDER, true);
        let cancel = fixture.add_request(CANCEL_ALL, true);
        fixture.run_for_ms(1_000, |it| {
            Some(if it.request_id == order { create_ack() } else { create_refusal(error) })
        });
        fixture.run_for_ms(2_000, |_| Some(create_ack()));
        assert!(matches!(fixture.find_outcome(cancel), Some(Ok(_))), "{error}");
    }
}

#[test]
fn a_relayed_cancel_is_not_refused_for_a_sessions_order_that_can_become_valid() {
    for has_session in [true, false] {
        let mut fixture = Fixture::new();
        fixture.source_id = Some(0);
        let order = fixture.add_request(ORDER, has_session);
        let rejection = create_refusal(RequestError::UnauthorizedKey { account: AccountId(0) });
        fixture.run_for_ms(200, |it| {
            Some(if it.link_index == 0 { create_abandonment() } else { rejection.clone() })
        });
        assert_eq!(fixture.find_outcome(order), Some(Err(SubmitError::Timeout)));
        let cancel = fixture.add_request(CANCEL_ALL, true);
        fixture.run_for_ms(200, |_| Some(create_ack()));
        assert_eq!(fixture.find_outcome(cancel).unwrap().is_ok(), has_session);
    }
}

#[test]
fn an_unanswered_order_that_a_cancel_has_passed_gets_its_result_above_the_allowance() {
    let mut fixture = Fixture::new();
    let order = fixture.add_request(ORDER, true);
    fixture.add_request(CANCEL_ALL, true);
    let marker = compute_unacked_attempt_marker(order);
    // The order's matcher answers only after the cancel's ack.
    fixture.run_for_ms(400, |attempt| {
        (attempt.request_id != order).then(|| match attempt.predecessor_ids[..] {
            [] => create_ack(),
            _ => create_refusal(RequestError::PredecessorMissing),
        })
    });
    fixture.run_for_ms(400, |attempt| {
        Some(match attempt.link_index {
            0 => create_abandonment(),
            _ if attempt.predecessor_ids.contains(&marker) => create_ack(),
            _ => create_refusal(RequestError::AllowanceExceeded { retry_after_us: 60 * SECOND_US }),
        })
    });
    assert!(matches!(fixture.find_outcome(order), Some(Ok(_))));
}

/// Matchers that have just restarted report the log time from before their outage. The order would
/// otherwise hold its caller, and any cancel without a session, for that long.
#[test]
fn an_unanswered_order_ends_at_its_expiry_once_a_stalled_log_has_resumed() {
    let mut fixture = Fixture::new();
    let order = fixture.add_request(ORDER, true);
    fixture.run_for_ms(100, |_| None);
    for lag_s in [60, 0] {
        let log_time = Timestamp(START.0 + fixture.now.0 - lag_s * SECOND_US);
        let chain = ChainStatus {
            height: BlockHeight(1),
            block_digest: Digest::ZERO,
            timestamp: log_time,
            view: View(1),
            is_voting: true,
            is_leader: false,
            is_archive: false,
        };
        let status = Response::Status(Box::new(NodeStatus {
            is_ready: true,
            matcher_epoch: Epoch(0),
            book_generation: BookGeneration(0),
            settlement: chain.clone(),
            order_log: Some(chain),
            log_position: Some(LogPosition {
                log_height: BlockHeight(1),
                log_time,
                settlement_height: BlockHeight(1),
                book_generation: BookGeneration(0),
            }),
            accepts_requests: true,
            unresolved_receipt_count: 0,
        }));
        let frame = ServerFrame { call_id: u64::MAX - 1, response: status };
        let tags = fixture.client.get_driver_mut().tags.clone();
        let frames = tags.into_iter().map(|tag| (tag, Some(frame.clone())));
        fixture.client.handle_frames(frames, fixture.now);
        fixture.run_for_ms(24_000, |_| None);
        assert_eq!(fixture.find_outcome(order), None);
    }
    fixture.run_for_ms(4_000, |_| None);
    assert_eq!(fixture.find_outcome(order), Some(Err(SubmitError::Timeout)));
}

#[test]
fn an_order_that_is_refused_until_its_expiry_has_a_definite_outcome() {
    for latency_ms in (20..=200).step_by(20) {
        let mut fixture = Fixture::new();
        let order = fixture.add_request(ORDER, true);
        while fixture.find_outcome(order).is_none() {
            fixture.start_submissions();
            let log_time = START.add_us(fixture.now.0);
            let error = match fixture.now.0 > 50 * SECOND_US {
                true => RequestError::Expired { log_time },
                false => RequestError::SettlementBacklog,
            };
            if !fixture.client.get_driver_mut().unanswered.is_empty() {
                fixture.run_for_ms(latency_ms, |_| None);
            }
            fixture.run_for_ms(20, |_| Some(create_refusal(error)));
        }
        let outcome = fixture.find_outcome(order);
        assert!(matches!(outcome, Some(Err(SubmitError::Refused(_)))), "{latency_ms}: {outcome:?}");
    }
}
