use std::collections::BTreeSet;

use bexley_types::{
    AccountId, Action, BookGeneration, ClientOrderId, Digest, Ed25519PublicKey,
    MAX_REQUEST_LIFETIME_US, MarketId, NodeKey, Request, RequestBatch, RequestError, SignedRequest,
    Timestamp,
    client_protocol::{CallError, Response},
};

use super::{
    admission::{Admission, MIN_WINDOW_ACTION_COUNT, OVERLOAD_ACTION_COUNT, WaitingRequest},
    ingress::Ingress,
    request_pool::{CheckState, RequestPool},
};
use crate::{
    Caller,
    completion::{Completion, MatcherCompletion},
    tests::{Fixture, START},
};

const HONEST: NodeKey = Ed25519PublicKey([1; 32]);
const BYZANTINE: NodeKey = Ed25519PublicKey([2; 32]);
const CANCEL: Action = Action::CancelAll { market: None };

fn sign_request(fixture: &Fixture, actions: Vec<Action>) -> SignedRequest {
    let owner = fixture.genesis.create_owner(AccountId(1));
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(1),
        public_key: owner.get_public_key(),
        request_id: 1,
        expires_at: Timestamp(0),
        actions,
    };
    let signature = owner.sign_message(&request.create_signing_message(&fixture.genesis.chain_id));
    SignedRequest { request, signature }
}

fn create_batches<const COUNT: usize>(fixture: &Fixture) -> [RequestBatch; COUNT] {
    std::array::from_fn(|nonce| {
        RequestBatch::new(nonce as u128, vec![sign_request(fixture, vec![CANCEL])])
    })
}

fn list_proposable(pool: &RequestPool) -> Vec<RequestBatch> {
    pool.iter_proposable(BTreeSet::new()).cloned().collect()
}

#[test]
fn proposes_a_batch_only_after_its_predecessor() {
    let (mut pool, [first, second]) = (RequestPool::new(), create_batches(&Fixture::new()));
    pool.add_batch(START, HONEST, second.clone(), Some(first.get_digest()), CheckState::Valid);
    assert_eq!(list_proposable(&pool), []);
    pool.record_commit(START, &[first.get_digest()]);
    pool.add_batch(START, HONEST, first, None, CheckState::Valid);
    assert_eq!(list_proposable(&pool), [second]);
}

#[test]
fn a_copy_with_a_false_predecessor_does_not_block_the_batch() {
    let (mut pool, [batch]) = (RequestPool::new(), create_batches(&Fixture::new()));
    for (origin, previous) in
        [(BYZANTINE, Some(Digest::ZERO)), (HONEST, None), (BYZANTINE, Some(Digest::ZERO))]
    {
        pool.add_batch(START, origin, batch.clone(), previous, CheckState::Valid);
    }
    assert_eq!(list_proposable(&pool), [batch]);
}

#[test]
fn an_invalid_batch_does_not_invalidate_the_others_of_its_job() {
    let (mut fixture, mut pool) = (Fixture::new(), RequestPool::new());
    let [valid] = create_batches(&fixture);
    let mut forged = sign_request(&fixture, vec![CANCEL]);
    forged.request.request_id += 1;
    let invalid = [forged, sign_request(&fixture, Vec::new())]
        .map(|signed| RequestBatch::new(0, vec![signed]));
    for batch in [&invalid[0], &valid, &invalid[1]] {
        pool.add_batch(START, BYZANTINE, batch.clone(), None, CheckState::Queued);
    }
    pool.require_check(START, &valid);
    pool.start_checks(&mut fixture.create_context(), false);
    for completion in fixture.run_jobs() {
        let Completion::Matcher(MatcherCompletion::BatchesChecked(checked)) = completion else {
            unreachable!()
        };
        pool.finish_checks(START, checked);
    }
    assert!(invalid.iter().all(|batch| pool.require_check(START, batch) == CheckState::Invalid));
    assert_eq!(list_proposable(&pool), [valid]);
}

#[test]
fn one_origin_cannot_fill_the_request_pool() {
    let (fixture, mut pool) = (Fixture::new(), RequestPool::new());
    let requests = vec![sign_request(&fixture, vec![CANCEL; 256]); 256];
    let batches: Vec<_> =
        (0..200).map(|nonce| RequestBatch::new(nonce, requests.clone())).collect();
    for batch in &batches {
        pool.add_batch(START, BYZANTINE, batch.clone(), None, CheckState::Valid);
    }
    assert!(pool.find_batch(&batches[199].get_digest()).is_none());
    pool.add_batch(START, HONEST, batches[199].clone(), None, CheckState::Valid);
    assert!(pool.find_batch(&batches[199].get_digest()).is_some());
    pool.record_commit(START.add_us(MAX_REQUEST_LIFETIME_US + 1), &[]);
    assert_eq!(list_proposable(&pool), []);
}

#[test]
fn ingress_accepts_cancels_under_overload_and_answers_each_caller() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let unlock = Action::Unlock { asset: Default::default(), amount: Default::default() };
    let caller = Caller { connection_id: 0, call_id: 0 };
    let mut add_request =
        |action| ingress.add_request(START, caller, sign_request(&fixture, vec![action; 256]));
    let accepted_count = (0..10_000).take_while(|_| add_request(unlock).is_ok()).count();
    assert_eq!(add_request(unlock), Err(RequestError::Overloaded));
    assert_eq!(add_request(CANCEL), Ok(()));
    ingress.refuse_all(&mut fixture.create_context(), RequestError::NoQuorum);
    let responses =
        fixture.outputs.iter().filter(|output| matches!(output, crate::Output::Respond { .. }));
    assert_eq!(responses.count(), accepted_count + 1);
}

#[test]
fn limits_an_origin_by_entry_count_and_by_decoded_size() {
    let large = vec![sign_request(&Fixture::new(), vec![CANCEL; 256]); 256];
    for (requests, max_count) in [(Vec::new(), 8_192), (large, 8)] {
        let mut pool = RequestPool::new();
        for nonce in 0..2 * max_count {
            let batch = RequestBatch::new(nonce as u128, requests.clone());
            pool.add_batch(START, BYZANTINE, batch, None, CheckState::Valid);
        }
        assert!((1..=max_count).contains(&list_proposable(&pool).len()));
    }
}

#[test]
fn a_request_in_a_batch_is_not_refused() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let (caller, signed) =
        (Caller { connection_id: 0, call_id: 0 }, sign_request(&fixture, vec![CANCEL]));
    ingress.add_request(START, caller, signed).unwrap();
    ingress.validate_requests(&mut fixture.create_context(), |_| true);
    ingress.start_checks(&mut fixture.create_context(), false);
    ingress.refuse_all(&mut fixture.create_context(), RequestError::NoQuorum);
    assert!(matches!(
        fixture.outputs.last(),
        Some(crate::Output::Respond {
            response: Response::Error(CallError::Unavailable { .. }),
            ..
        })
    ));
}

/// Returns a request with `action_count` amends of order `id`, or with one cancel if that is 0.
fn create_waiting(fixture: &Fixture, id: u64, action_count: usize) -> WaitingRequest {
    let (client_order_id, market) = (ClientOrderId(id), MarketId(0));
    let amend = Action::Amend { client_order_id, market, price_ticks: 1, quantity_lots: 1 };
    let actions = match action_count {
        0 => vec![Action::Cancel { client_order_id, market }],
        _ => vec![amend; action_count],
    };
    let caller = Caller { connection_id: 0, call_id: id };
    WaitingRequest {
        caller,
        signed: sign_request(fixture, actions),
        received_at: START,
        released_at: START,
    }
}

fn take_released_ids(admission: &mut Admission) -> Vec<u64> {
    admission.released.drain(..).map(|waiting| waiting.caller.call_id).collect()
}

#[test]
fn a_cancel_overtakes_held_orders_but_follows_the_one_that_it_names() {
    let (fixture, mut admission) = (Fixture::new(), Admission::default());
    let orders = [(1, OVERLOAD_ACTION_COUNT), (2, 1), (3, 1), (4, 1)];
    for (id, action_count) in orders.into_iter().chain([(1, 0), (3, 0), (5, 1)]) {
        admission.add_request(START, create_waiting(&fixture, id, action_count));
    }
    assert_eq!(take_released_ids(&mut admission), [1, 1, 2, 3, 3]);
    let signed = sign_request(&fixture, vec![CANCEL]);
    admission.add_request(START, WaitingRequest { signed, ..create_waiting(&fixture, 6, 0) });
    admission.add_request(START, create_waiting(&fixture, 7, 1));
    assert_eq!(take_released_ids(&mut admission), [4, 5, 6]);
    admission.finish_actions(START, OVERLOAD_ACTION_COUNT);
    assert_eq!(take_released_ids(&mut admission), [7]);
}

#[test]
fn batches_keep_arrival_order_when_their_checks_finish_in_reverse() {
    let (mut fixture, mut ingress, mut pool) = (Fixture::new(), Ingress::new(), RequestPool::new());
    let waiting: Vec<_> = (0..600).map(|id| create_waiting(&fixture, id, 1)).collect();
    for WaitingRequest { caller, signed, .. } in &waiting {
        ingress.add_request(START, *caller, signed.clone()).unwrap();
    }
    ingress.validate_requests(&mut fixture.create_context(), |_| true);
    ingress.start_checks(&mut fixture.create_context(), false);
    for completion in fixture.run_jobs().into_iter().rev() {
        let Completion::Matcher(MatcherCompletion::RequestsChecked(checked)) = completion else {
            unreachable!()
        };
        ingress.finish_check(&mut fixture.create_context(), checked);
    }
    ingress.send_new_batches(&mut fixture.create_context(), &mut pool, &[], false);
    let batches = list_proposable(&pool);
    assert_eq!(batches.len(), 3);
    let requests = batches.iter().flat_map(RequestBatch::get_requests);
    assert!(requests.eq(waiting.iter().map(|waiting| &waiting.signed)));
}

/// Keeps a pipeline overloaded whose latency is `round_trip_us` plus 50 µs for each action in it.
/// Returns its final action count.
fn simulate_window(round_trip_us: u64) -> usize {
    let (fixture, mut admission, mut now) = (Fixture::new(), Admission::default(), START);
    let signed = create_waiting(&fixture, 1, 64).signed;
    let (caller, mut pipeline) = (Caller { connection_id: 0, call_id: 0 }, Vec::new());
    let mut request_count = 0;
    for _ in 0..5_000 {
        for _ in request_count..64 {
            let signed = signed.clone();
            admission.add_request(
                now,
                WaitingRequest { caller, signed, received_at: now, released_at: now },
            );
        }
        pipeline.extend(admission.released.drain(..).map(|_| now));
        let entered_at = pipeline.remove(0);
        now = now.max(entered_at.add_us(round_trip_us)).add_us(64 * 50);
        admission.record_batch(now, now.get_us_since(entered_at), 64);
        admission.finish_actions(now, 64);
        request_count = 63;
    }
    (pipeline.len() + admission.released.len()) * 64
}

#[test]
fn the_window_covers_the_round_trip_and_a_bounded_queue() {
    let (near_count, distant_count) = (simulate_window(10_000), simulate_window(100_000));
    assert!((MIN_WINDOW_ACTION_COUNT..1_200).contains(&near_count), "{near_count}");
    assert!((2_000..3_600).contains(&distant_count), "{distant_count}");
}
