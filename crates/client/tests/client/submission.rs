use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bexley_client::{
    AttemptKind, Client, ClientError, ClientOptions, RefusalReason, SubmitError, Trader,
    get_wall_time,
};
use bexley_types::{
    AccountId, Action, ActionError, BookGeneration, ClientOrderId, Epoch, MarketId, RequestError,
    Side, SignedRequest, Timestamp, client_protocol::Response,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use crate::mock::*;

/// Submits `request_ids`, round-robin over `account_count` accounts, without waiting.
fn submit_requests(
    client: &Client,
    account_count: u32,
    request_ids: std::ops::Range<u64>,
) -> impl Future<Output = ()> + use<> {
    let requests = request_ids.map(|id| create_request(id as u32 % account_count, id));
    let outcomes: Vec<_> = requests.map(|request| client.submit_request(request)).collect();
    limit_time(async {
        for outcome in outcomes {
            assert_eq!(outcome.await.unwrap().log_height, ACK_LOG_HEIGHT);
        }
    })
}

/// Asserts that each account's requests first executed in order, and returns the nodes that acked.
pub fn check_execution_order(cluster: &MockCluster) -> BTreeSet<usize> {
    let acked_requests = cluster.read(|state| state.acked_requests.clone());
    let mut executed = BTreeSet::new();
    for (_, account, request_id) in &acked_requests {
        let has_later = executed.range((*account, *request_id)..(account.next(), 0)).count() > 0;
        let is_first_attempt = executed.insert((*account, *request_id));
        assert!(!(is_first_attempt && has_later), "request {request_id} was overtaken");
    }
    acked_requests.iter().map(|(node, ..)| *node).collect()
}

/// Options under which a slow test machine causes no failover.
pub fn create_long_timeout_options() -> ClientOptions {
    let timeout = Duration::from_secs(600);
    ClientOptions { silence_timeout: timeout, attempt_timeout: timeout, ..ClientOptions::default() }
}

fn create_expiring_request() -> SignedRequest {
    let mut signed = create_request(0, 0);
    signed.request.expires_at = get_wall_time().add_us(2_000_000);
    signed
}

#[tokio::test]
async fn spreads_accounts_and_keeps_each_on_one_matcher() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_long_timeout_options()).await;
    submit_requests(&client, 8, 0..4_000).await;
    assert_eq!(check_execution_order(&cluster), MATCHERS.collect());
    let acked_requests = cluster.read(|state| state.acked_requests.clone());
    let routes: BTreeSet<_> = acked_requests.iter().map(|(node, id, _)| (id, node)).collect();
    assert_eq!((acked_requests.len(), routes.len()), (4_000, 8));
}

#[tokio::test]
#[should_panic(expected = "request 1 was overtaken")]
async fn order_checker_detects_reordering() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.acked_requests = vec![(0, AccountId(0), 2), (0, AccountId(0), 1)]);
    check_execution_order(&cluster);
}

#[tokio::test]
async fn fails_over_in_order_from_each_kind_of_failed_matcher() {
    let refusals = [RequestError::Syncing, RequestError::NoQuorum].map(Fault::RefusesRequests);
    for fault in [Fault::Down, Fault::Paused, Fault::IgnoresCalls].into_iter().chain(refusals) {
        let cluster = MockCluster::start().await;
        let client = cluster.connect().await;
        submit_requests(&client, 8, 0..80).await;
        cluster.set_fault([0, 1], fault);
        cluster.update(|state| state.acked_requests.clear());
        let earlier = submit_requests(&client, 8, 80..800);
        tokio::task::yield_now().await;
        tokio::join!(earlier, submit_requests(&client, 8, 800..1_600));
        assert!(check_execution_order(&cluster).is_subset(&[2, 3].into()), "{fault:?}");
    }
}

#[tokio::test]
async fn sends_a_backlog_in_order_and_at_most_one_window_to_a_matcher_that_ignores_it() {
    let cluster = MockCluster::start().await;
    cluster.set_fault([0], Fault::IgnoresCalls);
    let ignored_count = Arc::new(Mutex::new(0));
    let ignoring_key = cluster.read(|state| state.chain.genesis.matchers.set.members[0].node_key);
    let counter = ignored_count.clone();
    let options = ClientOptions {
        attempt_observer: Some(Arc::new(move |event| {
            let is_sent = matches!(event.kind, AttemptKind::Sent);
            *counter.lock() += u32::from(is_sent && *event.matcher == ignoring_key);
        })),
        ..ClientOptions::default()
    };
    let client = cluster.connect_with(options).await;
    submit_requests(&client, 1, 0..20_000).await;
    assert!(!check_execution_order(&cluster).contains(&0));
    // The requests are cancels, which have the larger window.
    assert!(*ignored_count.lock() <= 16_384);
}

fn create_order_request(request_id: u64) -> SignedRequest {
    let mut signed = create_request(0, request_id);
    let (client_order_id, market) = (ClientOrderId(1), MarketId(0));
    signed.request.actions =
        vec![Action::Amend { client_order_id, market, price_ticks: 1, quantity_lots: 1 }];
    signed
}

#[tokio::test]
async fn moves_a_backlog_of_orders_in_order() {
    let cluster = MockCluster::start().await;
    cluster.set_fault([0], Fault::IgnoresCalls);
    let options = ClientOptions { max_burst_duration: Duration::MAX, ..ClientOptions::default() };
    let client = cluster.connect_with(options).await;
    let outcomes: Vec<_> =
        (0..10_000).map(|id| client.submit_request(create_order_request(id))).collect();
    for outcome in outcomes {
        assert!(limit_time(outcome).await.is_ok());
    }
    assert!(!check_execution_order(&cluster).contains(&0));
}

#[tokio::test]
async fn sends_the_orders_of_an_outage_in_order_and_refuses_none() {
    let cluster = MockCluster::start().await;
    let max_burst_duration = Duration::from_secs(60);
    let options = ClientOptions { max_burst_duration, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::Syncing));
    // More than may await a resend, so the others wait in a backlog.
    let outcomes: Vec<_> =
        (0..20_000).map(|id| client.submit_request(create_order_request(id))).collect();
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.set_fault(MATCHERS, Fault::None);
    for outcome in outcomes {
        limit_time(outcome).await.unwrap();
    }
    check_execution_order(&cluster);
}

#[tokio::test]
async fn refuses_orders_under_sustained_overload_long_before_they_expire() {
    // Request 12,288 exceeds the window.
    for (fault, index) in
        [(Fault::RefusesRequests(RequestError::Overloaded), 0), (Fault::IgnoresCalls, 12_288)]
    {
        let cluster = MockCluster::start().await;
        let max_burst_duration = Duration::from_millis(100);
        let options = ClientOptions { max_burst_duration, ..create_long_timeout_options() };
        let client = cluster.connect_with(options).await;
        cluster.set_fault(MATCHERS, fault);
        // A client that takes 100 ms to start them refuses earlier ones, and then sends the last.
        let mut outcomes: FuturesUnordered<_> =
            (0..=index).map(|id| client.submit_request(create_order_request(id))).collect();
        let refusal = SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded));
        assert_eq!(limit_time(outcomes.next()).await, Some(Err(refusal)));
    }
}

/// Counts the attempts that a client sends, and those that are answered with `Overloaded`.
#[derive(Clone, Default)]
struct AttemptCounts(Arc<Mutex<(u64, u64)>>);

impl AttemptCounts {
    async fn connect(&self, cluster: &MockCluster, max_burst_duration: Duration) -> Client {
        let counts = self.0.clone();
        let options = ClientOptions {
            attempt_observer: Some(Arc::new(move |event| match event.kind {
                AttemptKind::Sent => counts.lock().0 += 1,
                AttemptKind::Answered(Response::Request(Err(RequestError::Overloaded))) => {
                    counts.lock().1 += 1;
                }
                _ => {}
            })),
            max_burst_duration,
            ..create_long_timeout_options()
        };
        cluster.connect_with(options).await
    }

    async fn wait_until(&self, condition: impl Fn((u64, u64)) -> bool) {
        limit_time(async {
            while !condition(*self.0.lock()) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn an_outage_does_not_count_toward_the_refusal_of_an_order() {
    let (cluster, counts) = (MockCluster::start().await, AttemptCounts::default());
    let max_burst_duration = Duration::from_secs(15);
    let client = counts.connect(&cluster, max_burst_duration).await;
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::NoQuorum));
    let outcome = client.submit_request(create_order_request(0));
    tokio::time::sleep(max_burst_duration).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::Overloaded));
    counts.wait_until(|(_, refusal_count)| refusal_count >= 2).await;
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(outcome).await.unwrap();
}

#[tokio::test]
async fn retries_an_order_beyond_the_burst_duration_while_the_ledger_is_stale() {
    let (cluster, counts) = (MockCluster::start().await, AttemptCounts::default());
    let client = counts.connect(&cluster, Duration::from_secs(4)).await;
    cluster.set_fault(MATCHERS, Fault::HasStaleLedger);
    let outcome = client.submit_request(create_order_request(0));
    // The delays before attempt 12 add up to over 6 s.
    counts.wait_until(|(sent_count, _)| sent_count >= 12).await;
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(outcome).await.unwrap();
}

#[tokio::test]
async fn a_cancel_all_ends_the_orders_and_requotes_that_await_the_ledger() {
    let cluster = MockCluster::start().await;
    let client = AttemptCounts::default().connect(&cluster, Duration::MAX).await;
    cluster.set_fault(MATCHERS, Fault::HasStaleLedger);
    let cancel_all = Action::CancelAll { market: None };
    let [order, mut requote, mut cancel] = [0, 1, 2].map(create_order_request);
    requote.request.actions.insert(0, cancel_all);
    cancel.request.actions = vec![cancel_all];
    let [order, requote, cancel] = [order, requote, cancel].map(|it| client.submit_request(it));
    limit_time(cancel).await.unwrap();
    for outcome in [order.await, requote.await] {
        assert_eq!(
            outcome,
            Err(SubmitError::Refused(RefusalReason::Request(RequestError::LedgerStale)))
        );
    }
}

#[tokio::test]
async fn restores_the_window_without_acks_after_the_matchers_held_orders() {
    const ORDER_COUNT: u64 = 200;
    let (cluster, counts) = (MockCluster::start().await, AttemptCounts::default());
    let client = counts.connect(&cluster, Duration::MAX).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::Overloaded));
    let held_order = client.submit_request(create_order_request(0));
    counts.wait_until(|(_, refusal_count)| refusal_count >= 4).await;
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(held_order).await.unwrap();
    cluster.set_fault(MATCHERS, Fault::IgnoresCalls);
    let expected_count = counts.0.lock().0 + ORDER_COUNT;
    let _outcomes: Vec<_> =
        (1..=ORDER_COUNT).map(|id| client.submit_request(create_order_request(id))).collect();
    counts.wait_until(|(sent_count, _)| sent_count >= expected_count).await;
}

#[tokio::test]
async fn detects_a_paused_matcher_without_the_attempt_timeout() {
    let cluster = MockCluster::start().await;
    let silence_timeout = ClientOptions::default().silence_timeout;
    let options = ClientOptions { silence_timeout, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault([0], Fault::Paused);
    submit_requests(&client, 1, 0..10).await;
    assert!(!check_execution_order(&cluster).contains(&0));
}

#[tokio::test]
async fn returns_an_account_to_its_recovered_matcher() {
    let cluster = MockCluster::start().await;
    cluster.set_fault([0], Fault::Down);
    let client = cluster.connect().await;
    submit_requests(&client, 1, 0..1).await;
    cluster.set_fault([0], Fault::None);
    limit_time(async {
        for request_id in (1..).take_while(|_| !check_execution_order(&cluster).contains(&0)) {
            submit_requests(&client, 1, request_id..request_id + 1).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert!(check_execution_order(&cluster).len() > 1);
}

#[tokio::test]
async fn follows_a_rotation_with_requests_in_flight() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::Paused);
    let outcomes = submit_requests(&client, 8, 0..400);
    cluster.rotate_matchers();
    outcomes.await;
    assert!(check_execution_order(&cluster).is_subset(&STANDBY_MATCHERS.collect()));
    assert_eq!(client.get_matcher_set().epoch, Epoch(1));
}

#[tokio::test]
async fn retries_past_one_overloaded_or_falsely_rejecting_matcher() {
    for error in [RequestError::Overloaded, RequestError::InvalidSignature] {
        let cluster = MockCluster::start().await;
        cluster.set_fault([0], Fault::RefusesRequests(error));
        submit_requests(&cluster.connect().await, 1, 0..1).await;
        assert!(!check_execution_order(&cluster).contains(&0));
    }
}

#[tokio::test]
async fn distinguishes_rejection_refusal_and_timeout() {
    use {RequestError::*, SubmitError::*};
    let (expired, book_generation) = (Expired { log_time: Timestamp(1) }, BookGeneration(1));
    let refuse = |error| (Fault::RefusesRequests(error), Refused(RefusalReason::Request(error)));
    let cases = [
        (Fault::RefusesRequests(InvalidSignature), Rejected(InvalidSignature)),
        (Fault::RefusesRequests(expired), Rejected(expired)),
        (
            Fault::RefusesRequests(RequestError::OutcomeUnknown { book_generation }),
            SubmitError::OutcomeUnknown { book_generation },
        ),
        refuse(SettlementBacklog),
        refuse(AllowanceExceeded { retry_after_us: 1 }),
        (Fault::IgnoresCalls, Timeout),
    ];
    for (fault, expected) in cases {
        let cluster = MockCluster::start().await;
        let client = cluster.connect_with(create_long_timeout_options()).await;
        cluster.set_fault(MATCHERS, fault);
        let outcome = limit_time(client.submit_request(create_expiring_request())).await;
        assert_eq!(outcome, Err(expected));
    }
}

#[tokio::test]
async fn reports_a_timeout_if_an_unanswered_attempt_precedes_refusals() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::Overloaded));
    cluster.set_fault([0], Fault::Paused);
    assert_eq!(client.submit_request(create_expiring_request()).await, Err(SubmitError::Timeout));
}

#[tokio::test]
async fn ack_quorum_outvotes_a_forged_ack() {
    let cluster = MockCluster::start().await;
    cluster.set_fault([0], Fault::ForgesAcks);
    let trusting_client = cluster.connect_with(create_long_timeout_options()).await;
    let ack = trusting_client.submit_request(create_request(0, 0)).await.unwrap();
    assert_ne!(ack.log_height, ACK_LOG_HEIGHT);
    let options = ClientOptions { requires_ack_quorum: true, ..ClientOptions::default() };
    submit_requests(&cluster.connect_with(options).await, 1, 1..100).await;
}

#[tokio::test]
async fn reports_each_attempt_to_the_observer() {
    let cluster = MockCluster::start().await;
    cluster.set_fault([0], Fault::RefusesRequests(RequestError::Overloaded));
    let events = Arc::new(Mutex::new(Vec::new()));
    let (sink, set) =
        (events.clone(), cluster.read(|state| state.chain.genesis.matchers.set.clone()));
    let mut options = create_long_timeout_options();
    options.attempt_observer = Some(Arc::new(move |event| {
        let is_sent = matches!(event.kind, AttemptKind::Sent);
        sink.lock().push((set.find_member(event.matcher).unwrap().0, is_sent));
    }));
    submit_requests(&cluster.connect_with(options).await, 1, 0..1).await;
    assert_eq!(*events.lock(), [(0, true), (0, false), (1, true), (1, false)]);
}

#[tokio::test]
async fn bounds_pending_requests_and_finishes_them_after_drop() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions { max_pending_request_count: 2, ..ClientOptions::default() };
    let client = cluster.connect_with(options).await;
    submit_requests(&client, 1, 0..2).await;
    let accepted = submit_requests(&client, 1, 2..4);
    let refused = client.submit_request(create_order_request(4));
    drop(client);
    assert_eq!(refused.await, Err(SubmitError::Refused(RefusalReason::QueueFull)));
    accepted.await;
}

#[tokio::test]
async fn trader_returns_effects_and_action_errors() {
    let cluster = MockCluster::start().await;
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    let trader = Trader::new(cluster.connect().await, AccountId(1), signer);
    let (client_order_id, market) = (ClientOrderId(9), MarketId(0));
    let effect = trader.place_market_order(client_order_id, market, Side::Buy, 100, 5).await;
    assert_eq!(effect.unwrap().resting_lots, 5);
    let expected = ClientError::Action(ActionError::OrderNotResting { client_order_id });
    assert_eq!(trader.cancel_order(client_order_id, market).await, Err(expected));
    let expected = SubmitError::Rejected(RequestError::InvalidActionCount { action_count: 0 });
    assert_eq!(trader.submit_actions(Vec::new()).await, Err(expected));
}

#[tokio::test]
async fn rejection_waits_for_the_late_answer_of_a_slow_matcher() {
    let cluster = MockCluster::start().await;
    let error = RequestError::UnauthorizedKey { account: AccountId(0) };
    let (answer_sender, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let options = ClientOptions {
        attempt_observer: Some(Arc::new(move |event| {
            if matches!(event.kind, AttemptKind::Answered(_)) {
                answer_sender.send(()).ok();
            }
        })),
        ..ClientOptions::default()
    };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(error));
    cluster.set_fault([0], Fault::Paused);
    let outcome = client.submit_request(create_request(0, 0));
    for _ in 0..2 {
        limit_time(answers.recv()).await;
    }
    cluster.set_fault([0], Fault::RefusesRequests(error));
    assert_eq!(limit_time(outcome).await, Err(SubmitError::Rejected(error)));
}

#[tokio::test]
async fn a_full_queue_accepts_as_many_further_cancels() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions { max_pending_request_count: 2, ..ClientOptions::default() };
    let client = cluster.connect_with(options).await;
    let [.., refused_order] = [0, 1, 2].map(|id| client.submit_request(create_order_request(id)));
    let accepted_cancels = submit_requests(&client, 1, 3..5);
    for refused in [refused_order, client.submit_request(create_request(0, 5))] {
        assert_eq!(refused.await, Err(SubmitError::Refused(RefusalReason::QueueFull)));
    }
    accepted_cancels.await;
}

#[tokio::test]
async fn counts_both_answers_to_two_attempts_on_one_link() {
    let cluster = MockCluster::start().await;
    let options =
        ClientOptions { attempt_timeout: Duration::from_secs(1), ..create_long_timeout_options() };
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::Syncing));
    cluster.set_fault([0], Fault::DefersRequests);
    let client = cluster.connect_with(options).await;
    let outcome = client.submit_request(create_order_request(0));
    cluster.wait_until(|state| state.deferred_request_count >= 2).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::Overloaded));
    let outcome = limit_time(outcome).await;
    assert!(matches!(outcome, Err(SubmitError::Refused(_))), "{outcome:?}");
}

#[tokio::test]
async fn retries_a_refused_cancel_beyond_the_burst_duration() {
    let cluster = MockCluster::start().await;
    let (sender, mut attempts) = tokio::sync::mpsc::unbounded_channel();
    let options = ClientOptions {
        max_burst_duration: Duration::ZERO,
        attempt_observer: Some(Arc::new(move |event| {
            if matches!(event.kind, AttemptKind::Answered(_)) {
                sender.send(()).ok();
            }
        })),
        ..create_long_timeout_options()
    };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::Overloaded));
    let outcome = submit_requests(&client, 1, 0..1);
    for _ in 0..2 {
        limit_time(attempts.recv()).await;
    }
    cluster.set_fault(MATCHERS, Fault::None);
    outcome.await;
}

#[tokio::test]
async fn a_burst_includes_the_time_in_which_the_submission_task_did_not_run() {
    let cluster = MockCluster::start().await;
    let max_burst_duration = Duration::from_millis(200);
    let options = ClientOptions { max_burst_duration, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    let outcome = client.submit_request(create_order_request(0));
    // The submission task shares this thread.
    std::thread::sleep(max_burst_duration);
    let refusal = SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded));
    assert_eq!(limit_time(outcome).await, Err(refusal));
}

#[tokio::test]
async fn an_unanswered_order_stays_pending_until_it_expires_in_log_time() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.clock_lag_s = 4);
    let client = cluster.connect_with(create_long_timeout_options()).await;
    // Each link has then answered its first probe.
    submit_requests(&client, 4, 0..4).await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let (mut order, expires_at) = (create_order_request(4), get_wall_time().add_us(1_000_000));
    order.request.expires_at = expires_at;
    assert_eq!(limit_time(client.submit_request(order)).await, Err(SubmitError::Timeout));
    assert!(get_wall_time() > expires_at.add_us(4_000_000));
}

#[tokio::test]
async fn one_overloaded_matcher_does_not_end_a_requote_in_a_settlement_backlog() {
    let cluster = MockCluster::start().await;
    let options =
        ClientOptions { max_burst_duration: Duration::MAX, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::SettlementBacklog));
    cluster.set_fault([0], Fault::RefusesOrders(RequestError::Overloaded));
    let (order, cancel) =
        (Action::Place(crate::ordering::create_order(0)), Action::CancelAll { market: None });
    let mut requotes = Vec::new();
    // In each round of retries, one of the accounts uses matcher 0.
    for account in 0..4 {
        let [_, requote, _] = [(0, vec![order]), (1, vec![cancel, order]), (2, vec![cancel])].map(
            |(request_id, actions)| {
                let mut signed = create_request(account, request_id);
                signed.request.actions = actions;
                client.submit_request(signed)
            },
        );
        requotes.push(requote);
    }
    for requote in requotes {
        limit_time(requote).await.unwrap();
    }
}

#[tokio::test]
async fn one_overloaded_matcher_does_not_end_a_requote_that_starts_in_a_retry_delay() {
    let cluster = MockCluster::start().await;
    let options =
        ClientOptions { max_burst_duration: Duration::MAX, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::SettlementBacklog));
    cluster.set_fault([0], Fault::RefusesOrders(RequestError::Overloaded));
    let (order, cancel) =
        (Action::Place(crate::ordering::create_order(0)), Action::CancelAll { market: None });
    let submit_actions = |account, request_id, actions| {
        let mut signed = create_request(account, request_id);
        signed.request.actions = actions;
        client.submit_request(signed)
    };
    // Its ack shows that the client has had a refusal for the backlog.
    drop(submit_actions(5, 0, vec![order]));
    limit_time(submit_actions(5, 1, vec![cancel, order])).await.unwrap();
    (0..4).for_each(|account| drop(submit_actions(account, 0, vec![order])));
    // The delay between retries then exceeds the time for which a cancel waits.
    tokio::time::sleep(Duration::from_millis(1_400)).await;
    let requotes = [0, 1, 2, 3].map(|account| {
        let requote = submit_actions(account, 1, vec![cancel, order]);
        drop(submit_actions(account, 2, vec![cancel]));
        requote
    });
    for requote in requotes {
        limit_time(requote).await.unwrap();
    }
}
