//! An account's requests execute in submission order, or are refused.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_client::{
    AttemptEvent, AttemptKind, Client, ClientOptions, Delivery, RefusalReason, Session,
    SubmitError, Trader, get_wall_time,
};
use bexley_types::*;
use tokio_util::sync::CancellationToken;

use crate::{
    mock::*,
    submission::{check_execution_order, create_long_timeout_options},
};

const MARKET: MarketId = MarketId(0);
const CANCEL_ALL: Action = Action::CancelAll { market: None };

pub fn create_order(id: u64) -> NewOrder {
    NewOrder {
        client_order_id: ClientOrderId(id),
        market: MARKET,
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: 1,
        quantity_lots: id + 1,
    }
}

fn create_place(id: u64) -> Action {
    Action::Place(create_order(id))
}

fn create_cancel(id: u64) -> Action {
    Action::Cancel { client_order_id: ClientOrderId(id), market: MARKET }
}

/// Submits one request of account 0 per action, with its index as `request_id`.
fn submit_actions<A: IntoIterator<Item = Action>>(
    client: &Client,
    actions: A,
) -> Vec<impl Future<Output = Result<RequestAck, SubmitError>> + use<A>> {
    let submit_action = |(action, request_id)| {
        let mut signed = create_request(0, request_id);
        signed.request.actions = vec![action];
        limit_time(client.submit_request(signed))
    };
    actions.into_iter().zip(0..).map(submit_action).collect()
}

async fn connect_without_refusals(cluster: &MockCluster) -> Client {
    let max_burst_duration = Duration::MAX;
    cluster
        .connect_with(ClientOptions { max_burst_duration, ..create_long_timeout_options() })
        .await
}

fn list_executed_ids(cluster: &MockCluster) -> Vec<u64> {
    cluster.read(|state| state.acked_requests.iter().map(|(.., id)| *id).collect())
}

#[tokio::test]
async fn cancel_in_a_burst_passes_only_orders_that_it_cannot_remove() {
    const ORDER_COUNT: u64 = 20_000;
    for (cancel, runs_ahead) in [
        (create_cancel(ORDER_COUNT), true),
        (create_cancel(ORDER_COUNT - 1), false),
        (CANCEL_ALL, false),
        (Action::ScheduleCancelAll { trigger_at: None }, false),
    ] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, Fault::Paused);
        let outcomes = submit_actions(&client, (0..ORDER_COUNT).map(create_place).chain([cancel]));
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.set_fault(MATCHERS, Fault::None);
        for outcome in outcomes {
            outcome.await.unwrap();
        }
        let mut ids = list_executed_ids(&cluster);
        assert_eq!(ids.last() != Some(&ORDER_COUNT), runs_ahead, "{cancel:?}");
        ids.retain(|id| *id != ORDER_COUNT);
        assert!(ids.is_sorted(), "{cancel:?}");
    }
}

#[tokio::test]
async fn a_copy_of_an_earlier_request_lets_no_later_one_pass() {
    for origin in ["pending", "acked", "another client's", "looked up"] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        let create_order = |request_id| {
            let mut signed = create_request(0, request_id);
            signed.request.actions = vec![create_place(request_id)];
            signed
        };
        let relay_order = |request_id, source_id| {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let on_outcome = move |outcome| _ = sender.send(outcome);
            client.enqueue_relayed_request(create_order(request_id), source_id, on_outcome);
            limit_time(receiver)
        };
        if origin == "looked up" {
            let rejection = RequestError::Expired { log_time: get_wall_time() };
            cluster.set_fault(MATCHERS, Fault::RefusesRequests(rejection));
            relay_order(50, 1).await.unwrap().unwrap_err();
        }
        cluster.set_fault(MATCHERS, Fault::RefusesSomeOnce(RequestError::SettlementBacklog));
        let copy_source_id = u64::from(origin == "another client's");
        match origin {
            "pending" | "looked up" => drop(relay_order(1, 0)),
            "acked" => drop(relay_order(1, 0).await),
            _ => drop(cluster.connect().await.submit_request(create_order(1)).await),
        }
        // The matcher refuses request 50 once, and knows the ID of the request after it.
        for outcome in [relay_order(50, 0), relay_order(1, copy_source_id), relay_order(2, 0)] {
            outcome.await.unwrap().expect(origin);
        }
        let mut ids = list_executed_ids(&cluster);
        ids.retain(|id| *id != 1);
        assert_eq!(ids, [50, 2], "{origin}");
    }
}

#[tokio::test]
async fn slow_submission_task_refuses_the_overdue_orders_ahead_of_a_cancel() {
    // More than the task takes in one step, and less than a link's window, so no backlog forms.
    const ORDER_COUNT: u64 = 10_000;
    const TASK_DELAY: Duration = Duration::from_millis(200);
    let refusal = SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded));
    for (max_burst_duration, expected_error) in [(TASK_DELAY, Some(refusal)), (Duration::MAX, None)]
    {
        let mut options = ClientOptions { max_burst_duration, ..create_long_timeout_options() };
        // The observer runs on the submission task.
        options.attempt_observer = Some(Arc::new(|event| {
            if event.request.request.request_id == 0 {
                std::thread::sleep(TASK_DELAY);
            }
        }));
        let submit_burst = async {
            loop {
                let cluster = MockCluster::start().await;
                let client = cluster.connect_with(options.clone()).await;
                let submitted_at = Instant::now();
                let actions = (0..ORDER_COUNT).map(create_place).chain([create_cancel(0)]);
                let outcomes = submit_actions(&client, actions);
                // The task shares this thread, so a slow setup would make the first order overdue.
                if submitted_at.elapsed() < max_burst_duration / 2 {
                    break (cluster, outcomes);
                }
            }
        };
        let (cluster, mut outcomes) = limit_time(submit_burst).await;
        outcomes.pop().unwrap().await.unwrap();
        assert_eq!(outcomes.pop().unwrap().await.err(), expected_error);
        outcomes.swap_remove(0).await.unwrap();
        let ids = list_executed_ids(&cluster);
        assert!(ids.is_sorted());
        assert_eq!(ids.contains(&(ORDER_COUNT - 1)), expected_error.is_none());
    }
}

#[tokio::test]
async fn slow_submission_task_stops_retrying_orders() {
    let cluster = MockCluster::start().await;
    let max_burst_duration = Duration::ZERO;
    let options = ClientOptions { max_burst_duration, ..create_long_timeout_options() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::SettlementBacklog));
    let mut signed = create_request(0, 1);
    signed.request.actions = vec![create_place(1)];
    let (expires_at, outcome) = (signed.request.expires_at, client.submit_request(signed));
    // Its ack shows that the order has left the channel.
    limit_time(client.submit_request(create_request(1, 0))).await.unwrap();
    let delay_task = async {
        loop {
            drop(submit_actions(&client, [create_place(0)]));
            // The submission task shares this thread.
            std::thread::sleep(Duration::from_millis(100));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let outcome = tokio::select! { outcome = outcome => outcome, outcome = delay_task => outcome };
    assert!(matches!(outcome, Err(SubmitError::Refused(_))), "{outcome:?}");
    assert!(get_wall_time() < expires_at, "the order was retried until expires_at");
}

#[tokio::test]
async fn cancel_keeps_its_position_if_overtaking_is_off() {
    const ORDER_COUNT: u64 = 20_000;
    let cluster = MockCluster::start().await;
    let options = ClientOptions {
        permits_cancel_overtaking: false,
        max_burst_duration: Duration::MAX,
        ..create_long_timeout_options()
    };
    let client = cluster.connect_with(options).await;
    let actions = (0..ORDER_COUNT).map(create_place).chain([create_cancel(ORDER_COUNT)]);
    for outcome in submit_actions(&client, actions) {
        outcome.await.unwrap();
    }
    assert!(list_executed_ids(&cluster).is_sorted());
}

#[tokio::test]
async fn no_request_overtakes_one_that_is_retried() {
    use RequestError::{InvalidSignature, Overloaded, SettlementBacklog, Syncing};
    for error in [Overloaded, SettlementBacklog, Syncing, InvalidSignature] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, Fault::RefusesSomeOnce(error));
        // Every hundredth request is a cancel that could run ahead, but must not fall behind.
        let actions = (0..500)
            .map(|id| if id % 100 == 0 { create_cancel(1 << 40) } else { create_place(id) });
        for outcome in submit_actions(&client, actions) {
            outcome.await.unwrap();
        }
        let ids = list_executed_ids(&cluster);
        let find_index = |id: u64| ids.iter().position(|other| *other == id).unwrap();
        for id in (1..500).filter(|id| id % 100 != 0) {
            assert!((0..id).all(|earlier| find_index(earlier) < find_index(id)), "{error}: {id}");
        }
    }
}

#[tokio::test]
async fn keeps_order_across_a_failover_to_matchers_that_refuse() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions { max_burst_duration: Duration::MAX, ..ClientOptions::default() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::RefusesSomeOnce(RequestError::Overloaded));
    cluster.set_fault([0], Fault::Paused);
    let outcomes = submit_actions(&client, (0..1_000).map(create_place));
    for (index, outcome) in outcomes.into_iter().enumerate() {
        outcome.await.unwrap();
        if index == 300 {
            cluster.set_fault([0], Fault::None);
        }
    }
    check_execution_order(&cluster);
}

#[tokio::test]
async fn request_that_failed_in_the_log_is_not_retried_after_its_successor() {
    for error in [
        RequestError::SettlementBacklog,
        RequestError::UnauthorizedKey { account: AccountId(0) },
        RequestError::ExpiryTooFar { log_time: get_wall_time() },
    ] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, Fault::FailsFirstRequestInLog(error));
        let mut outcomes = submit_actions(&client, [0, 1].map(create_place));
        outcomes.pop().unwrap().await.unwrap();
        let refusal = SubmitError::Refused(RefusalReason::Request(error));
        assert_eq!(outcomes.pop().unwrap().await, Err(refusal));
        assert_eq!(list_executed_ids(&cluster), [1]);
    }
}

#[tokio::test]
async fn cancel_ends_the_refused_orders_that_it_may_not_pass() {
    for (cancel, error) in [
        (CANCEL_ALL, RequestError::SettlementBacklog),
        (create_cancel(0), RequestError::Overloaded),
    ] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, Fault::RefusesOrders(error));
        let mut outcomes = submit_actions(&client, [create_place(0), cancel]);
        outcomes.pop().unwrap().await.unwrap();
        cluster.set_fault(MATCHERS, Fault::None);
        let refusal = SubmitError::Refused(RefusalReason::Request(error));
        assert_eq!(outcomes.pop().unwrap().await, Err(refusal));
    }
}

#[tokio::test]
async fn requotes_end_an_order_that_a_settlement_backlog_refuses() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    let error = RequestError::SettlementBacklog;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(error));
    let order = submit_actions(&client, [create_place(0)]).remove(0);
    let requotes = [1, 2].map(|id| {
        let mut signed = create_request(0, id);
        signed.request.expires_at = get_wall_time().add_us(30 * SECOND_US);
        signed.request.actions = vec![create_cancel(10 + id), create_place(id)];
        client.submit_request(signed)
    });
    for requote in requotes {
        limit_time(requote).await.unwrap();
    }
    assert_eq!(order.await, Err(SubmitError::Refused(RefusalReason::Request(error))));
}

#[tokio::test]
async fn cancel_does_not_end_a_requote_in_a_settlement_backlog() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::SettlementBacklog));
    let [order, requote, cancel] = [
        (0, vec![create_place(0)]),
        (1, vec![create_cancel(10), create_place(1)]),
        (2, vec![create_cancel(0)]),
    ]
    .map(|(request_id, actions)| {
        let mut signed = create_request(0, request_id);
        signed.request.expires_at = get_wall_time().add_us(30 * SECOND_US);
        signed.request.actions = actions;
        client.submit_request(signed)
    });
    limit_time(cancel).await.unwrap();
    limit_time(requote).await.unwrap();
    assert!(matches!(order.await, Err(SubmitError::Refused(_))));
}

#[tokio::test]
async fn a_cancel_passes_unrelated_orders_in_the_submission_channel() {
    let cluster = MockCluster::start().await;
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let attempt_sender = sender.clone();
    let options = ClientOptions {
        max_burst_duration: Duration::ZERO,
        attempt_observer: Some(Arc::new(move |_| _ = attempt_sender.send("attempt"))),
        ..create_long_timeout_options()
    };
    let client = cluster.connect_with(options).await;
    drop(submit_actions(&client, (0..20_000).map(create_place)));
    let mut last_order = create_request(0, 20_000);
    last_order.request.actions = vec![create_place(20_000)];
    client.enqueue_request(last_order, move |_| _ = sender.send("refusal"));
    drop(client.submit_request(create_request(1, 0)));
    // The submission task shares this thread.
    std::thread::sleep(Duration::from_millis(100));
    let first_event = limit_time(events.recv()).await;
    assert_eq!(first_event, Some("attempt"), "the cancel waited for the refusal of every order");
}

#[tokio::test]
async fn request_of_a_future_generation_does_not_block_its_account() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    let error = RequestError::FutureGeneration { book_generation: BookGeneration(0) };
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(error));
    let mut signed = create_request(0, 0);
    signed.request.book_generation = BookGeneration(9);
    let refusal = SubmitError::Refused(RefusalReason::Request(error));
    assert_eq!(limit_time(client.submit_request(signed.clone())).await, Err(refusal));
    cluster.set_fault([1], Fault::AbandonsRequests);
    signed.request.account = AccountId(1);
    assert_eq!(limit_time(client.submit_request(signed)).await, Err(SubmitError::Timeout));
}

#[tokio::test]
async fn refuses_a_keys_requests_while_its_unanswered_one_has_a_future_generation() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    let error = RequestError::FutureGeneration { book_generation: BookGeneration(0) };
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(error));
    cluster.set_fault([0], Fault::AbandonsRequests);
    let [first, second] = [0, 1].map(|request_id| {
        let mut signed = create_request(0, request_id);
        signed.request.book_generation = BookGeneration(1);
        signed
    });
    assert_eq!(relay_request(&client, first, 0).await, Err(SubmitError::Timeout));
    cluster.set_fault(MATCHERS, Fault::None);
    let outcome = relay_request(&client, second, 0).await;
    assert!(matches!(outcome, Err(SubmitError::Refused(_))), "the later request got {outcome:?}");
    // A cancel in the current generation's books is not affected.
    relay_request(&client, create_request(0, 2), 0).await.unwrap();
}

fn relay_request(
    client: &Client,
    signed: SignedRequest,
    source_id: u64,
) -> impl Future<Output = Result<RequestAck, SubmitError>> + use<> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    client.enqueue_relayed_request(signed, source_id, |outcome| drop(sender.send(outcome)));
    async { limit_time(receiver).await.unwrap() }
}

/// Relays a request of account 0.
fn relay_abortable(
    client: &Client,
    (request_id, actions): (u64, &[Action]),
    source_id: u64,
    cancellation_token: &CancellationToken,
) -> impl Future<Output = Result<RequestAck, SubmitError>> + use<> {
    let (mut signed, (sender, receiver)) =
        (create_request(0, request_id), tokio::sync::oneshot::channel());
    signed.request.actions = actions.to_vec();
    let on_outcome = |outcome| drop(sender.send(outcome));
    client.enqueue_abortable_request(signed, source_id, cancellation_token.clone(), on_outcome);
    async { limit_time(receiver).await.unwrap() }
}

#[tokio::test]
async fn an_abort_ends_refused_orders_but_not_the_copy_of_another_source() {
    for fault in [
        Fault::RefusesOrders(RequestError::SettlementBacklog),
        Fault::RefusesRequests(RequestError::NoQuorum),
    ] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, fault);
        let cancellation_tokens = [(); 2].map(|()| CancellationToken::new());
        let [first, second, copy] = [(0, 0), (1, 0), (0, 1)].map(|(id, source_id)| {
            let cancellation_token = &cancellation_tokens[source_id as usize];
            relay_abortable(&client, (id, &[create_place(id)]), source_id, cancellation_token)
        });
        cancellation_tokens[0].cancel();
        for outcome in [first.await, second.await] {
            assert!(matches!(outcome, Err(SubmitError::Refused(_))), "{fault:?}: {outcome:?}");
        }
        cluster.set_fault(MATCHERS, Fault::None);
        copy.await.unwrap();
        assert_eq!(list_executed_ids(&cluster), [0], "{fault:?}");
    }
}

#[tokio::test]
async fn an_abort_keeps_a_cancel_and_the_order_before_it_in_an_outage() {
    for cancel_actions in [&[CANCEL_ALL][..], &[create_cancel(0), create_place(1)]] {
        let cluster = MockCluster::start().await;
        let client = connect_without_refusals(&cluster).await;
        cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::NoQuorum));
        let cancellation_token = CancellationToken::new();
        cancellation_token.cancel();
        let [order, cancel, last_order] =
            [(0, &[create_place(0)][..]), (1, cancel_actions), (2, &[create_place(2)])]
                .map(|request| relay_abortable(&client, request, 0, &cancellation_token));
        assert!(matches!(last_order.await, Err(SubmitError::Refused(_))));
        cluster.set_fault(MATCHERS, Fault::None);
        cancel.await.unwrap();
        order.await.unwrap();
        assert_eq!(list_executed_ids(&cluster), [0, 1]);
    }
}

#[tokio::test]
async fn an_abort_keeps_an_order_with_an_unanswered_attempt() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    cluster.set_fault(MATCHERS, Fault::RefusesOrders(RequestError::SettlementBacklog));
    cluster.set_fault([0], Fault::AbandonsRequests);
    let cancellation_token = CancellationToken::new();
    cancellation_token.cancel();
    let order = relay_abortable(&client, (0, &[create_place(0)]), 0, &cancellation_token);
    // Account 4 also starts on matcher 0, so its ack follows that matcher's answer to `order`.
    limit_time(client.submit_request(create_request(4, 0))).await.unwrap();
    cluster.set_fault([0], Fault::RefusesOrders(RequestError::SettlementBacklog));
    let next_order = relay_abortable(&client, (1, &[create_place(1)]), 0, &cancellation_token);
    assert!(matches!(next_order.await, Err(SubmitError::Refused(_))));
    cluster.set_fault(MATCHERS, Fault::None);
    order.await.unwrap();
}

fn create_other_key_request(request_id: u64) -> SignedRequest {
    let mut signed = create_request(0, request_id);
    signed.request.public_key.0[0] = 1;
    signed
}

#[tokio::test]
async fn request_of_another_key_waits_while_an_unanswered_one_can_become_valid() {
    let check_order = async |fault| {
        let cluster = MockCluster::start().await;
        let silence_timeout = Duration::from_secs(60);
        let client =
            cluster.connect_with(ClientOptions { silence_timeout, ..Default::default() }).await;
        cluster.set_fault(MATCHERS, Fault::RejectsZeroKey);
        cluster.set_fault([0], fault);
        // The lifetime exceeds the 10 s for which a relayed request waits.
        let (mut first, expires_at) =
            (create_request(0, 0), get_wall_time().add_us(15 * SECOND_US));
        (first.request.expires_at, first.request.actions) = (expires_at, vec![create_place(0)]);
        let first = client.submit_request(first);
        limit_time(client.submit_request(create_other_key_request(1))).await.unwrap();
        assert!(get_wall_time() > expires_at, "{fault:?}");
        assert_eq!(first.await, Err(SubmitError::Timeout));
    };
    tokio::join!(check_order(Fault::IgnoresCalls), check_order(Fault::AbandonsRequests));
}

#[tokio::test]
async fn refuses_a_keys_requests_while_its_unanswered_one_can_become_valid() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    let error = RequestError::UnauthorizedKey { account: AccountId(0) };
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(error));
    cluster.set_fault([0], Fault::AbandonsRequests);
    assert_eq!(relay_request(&client, create_request(0, 0), 0).await, Err(SubmitError::Timeout));
    cluster.set_fault(MATCHERS, Fault::None);
    for (signed, source_id) in [(create_request(0, 1), 1), (create_other_key_request(2), 0)] {
        let outcome = relay_request(&client, signed, source_id).await;
        assert!(matches!(outcome, Err(SubmitError::Refused(_))), "{outcome:?}");
    }
    relay_request(&client, create_other_key_request(3), 1).await.unwrap();
}

#[tokio::test]
async fn unanswered_order_with_an_invalid_key_does_not_block_another_source() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::RejectsZeroKey);
    cluster.set_fault([0], Fault::Paused);
    let (mut order, mut cancel) = (create_request(0, 0), create_other_key_request(1));
    order.request.actions = vec![create_place(0)];
    order.request.expires_at = get_wall_time().add_us(58 * SECOND_US);
    cancel.request.actions = vec![CANCEL_ALL];
    cancel.request.expires_at = get_wall_time().add_us(8 * SECOND_US);
    let order = relay_request(&client, order, 0);
    relay_request(&client, cancel, 1).await.unwrap();
    assert_eq!(order.await, Err(SubmitError::Timeout));
    cluster.set_fault(1..4, Fault::None);
    let outcome = relay_request(&client, create_request(0, 2), 2).await;
    assert!(matches!(outcome, Err(SubmitError::Refused(_))), "{outcome:?}");
}

#[tokio::test]
async fn refuses_the_key_of_an_unanswered_request_that_ended_with_its_source() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::RejectsZeroKey);
    cluster.set_fault([0], Fault::Paused);
    let relay_order = |request_id, key_byte, source_id| {
        let mut signed = create_request(0, request_id);
        signed.request.public_key.0[0] = key_byte;
        signed.request.actions = vec![create_place(request_id)];
        signed.request.expires_at = get_wall_time().add_us(58 * SECOND_US);
        relay_request(&client, signed, source_id)
    };
    let outcomes = [relay_order(0, 0, 0), relay_order(1, 1, 0)];
    let (started, unrelated) = (relay_order(2, 1, 1), relay_order(3, 2, 2));
    unrelated.await.unwrap();
    for outcome in outcomes {
        assert_eq!(outcome.await, Err(SubmitError::Timeout));
    }
    assert!(started.await.is_err() && relay_order(4, 1, 3).await.is_err());
    assert_eq!(list_executed_ids(&cluster), [3]);
}

#[tokio::test]
async fn trader_submits_in_call_order_whatever_the_order_of_awaiting() {
    let cluster = MockCluster::start().await;
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    let trader = Trader::new(cluster.connect().await, AccountId(1), signer);
    let place = trader.place_order(create_order(0));
    trader.cancel_all_orders(None).await.unwrap();
    assert_eq!(list_executed_ids(&cluster).len(), 2);
    assert_eq!(place.await.unwrap().resting_lots, 1);
}

#[tokio::test]
async fn busy_account_leaves_a_slow_matcher_in_order() {
    let cluster = MockCluster::start().await;
    let client = connect_without_refusals(&cluster).await;
    cluster.set_fault([0], Fault::Slow);
    let has_moved =
        || cluster.read(|state| state.acked_requests.iter().any(|it| it.0 != 0 && it.1.0 == 0));
    let mut outcomes = Vec::new();
    limit_time(async {
        while !has_moved() {
            for account in 0..4 {
                let mut signed = create_request(account, outcomes.len() as u64);
                signed.request.actions = vec![create_place(signed.request.request_id)];
                outcomes.push(client.submit_request(signed));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    for outcome in outcomes {
        limit_time(outcome).await.unwrap();
    }
    check_execution_order(&cluster);
}

#[tokio::test]
async fn scheduled_cancel_fails_over_without_the_attempt_timeout() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_long_timeout_options()).await;
    cluster.set_fault([0], Fault::IgnoresCalls);
    let mut signed = create_request(0, 0);
    let trigger_at = Some(get_wall_time().add_us(2 * SECOND_US));
    signed.request.actions = vec![Action::ScheduleCancelAll { trigger_at }];
    limit_time(client.submit_request(signed)).await.unwrap();
    assert!(!check_execution_order(&cluster).contains(&0));
}

#[tokio::test]
async fn relayed_scheduled_cancel_fails_over_with_only_its_account() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_long_timeout_options()).await;
    cluster.set_fault([0], Fault::IgnoresCalls);
    let [order, _other] = [0, 4].map(|account| client.submit_request(create_request(account, 0)));
    let mut signed = create_request(0, 1);
    let trigger_at = Some(get_wall_time().add_us(2 * SECOND_US));
    signed.request.actions = vec![Action::ScheduleCancelAll { trigger_at }];
    let (sender, renewal) = tokio::sync::oneshot::channel();
    client.enqueue_relayed_request(signed, 0, |outcome| _ = sender.send(outcome));
    limit_time(renewal).await.unwrap().unwrap();
    limit_time(order).await.unwrap();
    assert!(!check_execution_order(&cluster).contains(&0));
    assert!(cluster.read(|state| state.acked_requests.iter().all(|it| it.1 == AccountId(0))));
}

/// Matcher 0 holds the order, and the others answer as `fault` says.
async fn submit_cancel_behind_unanswered_order(
    cluster: &MockCluster,
    fault: Fault,
    cancel_lifetime_us: u64,
    session_id: Option<SessionId>,
) -> (
    Client,
    impl Future<Output = Result<RequestAck, SubmitError>>,
    tokio::sync::watch::Receiver<usize>,
) {
    let (sender, answer_count) = tokio::sync::watch::channel(0);
    let count_order_answers = move |event: AttemptEvent<'_>| {
        if event.request.request.request_id == 0 && matches!(event.kind, AttemptKind::Answered(_)) {
            sender.send_modify(|count| *count += 1);
        }
    };
    let options = ClientOptions {
        attempt_observer: Some(Arc::new(count_order_answers)),
        ..create_long_timeout_options()
    };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, fault);
    cluster.set_fault([0], Fault::AbandonsRequests);
    let [mut order, mut cancel] = [0, 1].map(|request_id| create_request(0, request_id));
    (order.request.actions, cancel.request.actions) = (vec![create_place(0)], vec![CANCEL_ALL]);
    cancel.request.expires_at = get_wall_time().add_us(cancel_lifetime_us);
    if let Some(session_id) = session_id {
        let mut session = Session::new(session_id, Delivery::Ordered);
        for signed in [&mut order, &mut cancel] {
            session.add_header(&mut signed.request, false, get_wall_time());
        }
    }
    drop(client.submit_request(order));
    limit_time(answer_count.clone().wait_for(|count| *count >= 2)).await.unwrap();
    cluster.set_fault([0], Fault::Down);
    let outcome = client.submit_request(cancel);
    (client, outcome, answer_count)
}

#[tokio::test]
async fn allowance_refusal_does_not_end_a_cancel_whose_order_is_retried() {
    let cluster = MockCluster::start().await;
    let fault = Fault::RefusesRequests(RequestError::AllowanceExceeded { retry_after_us: 1 });
    let (_client, cancel, mut answer_count) =
        submit_cancel_behind_unanswered_order(&cluster, fault, 50 * SECOND_US, None).await;
    limit_time(answer_count.wait_for(|count| *count >= 7)).await.unwrap();
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(cancel).await.unwrap();
}

#[tokio::test]
async fn a_sessions_cancel_passes_an_unanswered_order_that_no_block_takes() {
    let cluster = MockCluster::start().await;
    let fault = Fault::HasStaleLedger;
    let (_client, cancel, _) =
        submit_cancel_behind_unanswered_order(&cluster, fault, 20 * SECOND_US, Some(SessionId(1)))
            .await;
    limit_time(cancel).await.expect("the cancel expired behind the order");
}
