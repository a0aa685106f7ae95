use std::{collections::BTreeSet, sync::Arc};

use bexley_crypto::ValidatorHistory;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_matching::{LogBlockResult, MatchingEngine};
use bexley_types::{
    AccountId, Action, Block, BlockHeader, BookGeneration, ClientOrderId, Digest, Ed25519PublicKey,
    Epoch, LogPayload, MAX_REQUEST_LIFETIME_US, MarketId, NodeKey, Request, RequestBatch,
    RequestError, RulesVersion, SignedRequest, Timestamp,
    client_protocol::{CallError, Response},
};

use super::{
    OrderLogApplication,
    admission::Inspection,
    ingress::Ingress,
    request_pool::{CheckState, RequestPool},
};
use crate::{
    Caller,
    chain::{Application, Branch, Build, CompleteBlock, Verdict},
    completion::{Completion, MatcherCompletion},
    tests::{Fixture, START},
};

const HONEST: NodeKey = Ed25519PublicKey([1; 32]);
const BYZANTINE: NodeKey = Ed25519PublicKey([2; 32]);
const CANCEL: Action = Action::CancelAll { market: None };

pub(super) fn create_amend(id: u64) -> Action {
    let (client_order_id, market) = (ClientOrderId(id), MarketId(0));
    Action::Amend { client_order_id, market, price_ticks: 1, quantity_lots: 1 }
}

fn create_anchor(fixture: &Fixture) -> BlockHeader {
    BlockHeader::create_order_log_anchor(
        &BlockHeader::from_genesis(&fixture.genesis.header),
        Epoch(0),
    )
}

pub(super) fn create_engine(fixture: &Fixture) -> MatchingEngine {
    MatchingEngine::new(fixture.genesis.create_ledger(), &create_anchor(fixture))
}

/// Executes one block with one batch, at the time of genesis.
pub(super) fn execute_requests(
    fixture: &Fixture,
    engine: &mut MatchingEngine,
    requests: Vec<SignedRequest>,
) -> (BlockHeader, LogBlockResult) {
    let batch = RequestBatch::new(0, requests);
    let header =
        BlockHeader { payload_digests: vec![batch.get_digest()], ..create_anchor(fixture) };
    let block = Block::new(header.clone(), Vec::new());
    (header, engine.execute_block_requests(&block, &[LogPayload::Requests(batch)]))
}

pub(crate) fn sign_request(fixture: &Fixture, actions: Vec<Action>) -> SignedRequest {
    let owner = fixture.genesis.create_owner(AccountId(1));
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(1),
        public_key: owner.get_public_key(),
        request_id: 1,
        expires_at: fixture.genesis.header.timestamp,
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
    pool.iter_proposable(BTreeSet::new(), 4, |_, _| false).cloned().collect()
}

#[test]
fn the_settlement_chains_block_prevails_over_a_proposed_one() {
    let mut fixture = Fixture::new();
    let (crypto, anchor) = (fixture.genesis.crypto.clone(), create_anchor(&fixture));
    let validators =
        Arc::new(ValidatorHistory::new(crypto.clone(), &fixture.genesis.header).unwrap());
    let [genuine, forged] = [1, 2].map(|elapsed_us| {
        let mut chain = TestChain::new(crypto.clone(), TestConfig::default());
        Arc::new(chain.commit_block(elapsed_us, &[], &[]).unwrap())
    });
    for blocks in [[&forged, &genuine], [&genuine, &forged]] {
        let engine = create_engine(&fixture);
        let mut books = OrderLogApplication::new(
            &fixture.create_context(),
            &anchor,
            engine,
            validators.clone(),
        );
        for block in blocks {
            books.add_settlement_block(START, block.clone(), *block == forged);
        }
        let is_held =
            [&genuine, &forged].map(|it| books.find_payload(&it.block.get_digest()).is_some());
        assert_eq!(is_held, [true, false]);
    }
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
    // A quarter of the signatures go to the first job.
    let later_batch = RequestBatch::new(1, vec![sign_request(&fixture, Vec::new()); 9]);
    for batch in [&invalid[0], &valid, &invalid[1], &later_batch] {
        pool.add_batch(START, BYZANTINE, batch.clone(), None, CheckState::Queued);
    }
    pool.require_check(START, &valid);
    pool.start_checks(&mut fixture.create_context(), true);
    assert_eq!(fixture.outputs.len(), 2);
    assert!(pool.has_unchecked_batch(START));
    for completion in fixture.run_jobs() {
        let Completion::Matcher(MatcherCompletion::BatchesChecked(checked)) = completion else {
            unreachable!()
        };
        pool.finish_checks(START, checked);
    }
    assert!(!pool.has_unchecked_batch(START));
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
fn ingress_answers_each_caller_once_whatever_its_stage() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let unlock = Action::Unlock { asset: Default::default(), amount: Default::default() };
    for (call_id, action) in (0..).zip([unlock; 1_000].into_iter().chain([create_amend(0), unlock]))
    {
        let caller = Caller { connection_id: 0, call_id };
        ingress
            .add_request(START, caller, sign_request(&fixture, vec![action]), Vec::new())
            .unwrap();
    }
    ingress.validate_requests(&mut fixture.create_context(), |it| it.actions == [unlock]);
    ingress.refuse_all(&mut fixture.create_context(), RequestError::NoQuorum);
    let mut call_ids: Vec<_> =
        list_responses(&fixture).iter().map(|(call_id, _)| *call_id).collect();
    call_ids.sort_unstable();
    assert_eq!(call_ids, Vec::from_iter(0..1_002));
}

fn list_responses(fixture: &Fixture) -> Vec<(u64, Response)> {
    let get_response = |output: &crate::Output| match output {
        crate::Output::Respond { caller, response } => Some((caller.call_id, response.clone())),
        _ => None,
    };
    fixture.outputs.iter().filter_map(get_response).collect()
}

/// Runs `validate_requests` before and after one task of inspections.
fn validate_with_engine(
    fixture: &mut Fixture,
    ingress: &mut Ingress,
    engine: &MatchingEngine,
    is_valid: fn(&Request) -> bool,
) {
    ingress.validate_requests(&mut fixture.create_context(), is_valid);
    let requests = ingress.start_inspections().unwrap();
    let inspect_request = |(id, request)| (id, Inspection::new(engine, &request, Timestamp(0)));
    ingress.record_inspections(requests.into_iter().map(inspect_request).collect());
    ingress.validate_requests(&mut fixture.create_context(), is_valid);
    assert!(ingress.start_inspections().is_none());
}

#[test]
fn a_request_that_needs_the_engine_delays_only_its_own_flow() {
    let (mut fixture, mut ingress, mut pool) = (Fixture::new(), Ingress::new(), RequestPool::new());
    let requests = [(0, CANCEL), (0, create_amend(1)), (1, create_amend(2))]
        .map(|(connection_id, action)| (connection_id, sign_request(&fixture, vec![action])));
    for (connection_id, signed) in requests.clone() {
        ingress
            .add_request(START, Caller { connection_id, call_id: 0 }, signed, Vec::new())
            .unwrap();
    }
    let engine = create_engine(&fixture);
    validate_with_engine(&mut fixture, &mut ingress, &engine, |request| !request.is_cancel_only());
    ingress.start_checks(&mut fixture.create_context(), false);
    ingress.send_new_batches(&mut fixture.create_context(), &mut pool, &[], false);
    assert_eq!(list_proposable(&pool)[0].get_requests(), [2, 0, 1].map(|i| requests[i].1.clone()));
}

#[test]
fn one_connections_inspections_do_not_delay_those_of_another() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    for (connection_id, action_count) in [(0, 256); 1_024].into_iter().chain([(1, 1); 200]) {
        let signed = sign_request(&fixture, vec![create_amend(1); action_count]);
        ingress
            .add_request(START, Caller { connection_id, call_id: 0 }, signed, Vec::new())
            .unwrap();
    }
    ingress.validate_requests(&mut fixture.create_context(), |_| false);
    let task = ingress.start_inspections().unwrap();
    let small_count = task.iter().filter(|(_, request)| request.actions.len() == 1).count();
    assert!(small_count == 200 && task.len() < 216 && task[1].1.actions.len() == 1);
}

#[test]
fn answers_retries_without_the_log_once_they_flood_it() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let (mut engine, signed) = (create_engine(&fixture), sign_request(&fixture, vec![CANCEL; 256]));
    let (header, result) = execute_requests(&fixture, &mut engine, vec![signed.clone(); 8]);
    ingress.record_usage(START, &header, &result.usage);
    let expiring = Request { request_id: 2, ..signed.request.clone() };
    for (call_id, request) in (0..).zip([signed.request.clone(), expiring]) {
        let signed = SignedRequest { request, ..signed.clone() };
        ingress
            .add_request(START, Caller { connection_id: 0, call_id }, signed, Vec::new())
            .unwrap();
    }
    validate_with_engine(&mut fixture, &mut ingress, &engine, |_| true);
    let expected = [result.results[0].to_vec().remove(0), Err(RequestError::Overloaded)];
    assert_eq!(
        list_responses(&fixture),
        Vec::from_iter((0..).zip(expected.map(Response::Request)))
    );
}

#[test]
fn a_leader_gives_no_origin_much_more_than_the_median_origin() {
    let (fixture, mut pool) = (Fixture::new(), RequestPool::new());
    let requests = vec![sign_request(&fixture, vec![CANCEL; 256])];
    let create_batch = |nonce| RequestBatch::new(nonce, requests.clone());
    (0..100).for_each(|nonce| {
        pool.add_batch(START, BYZANTINE, create_batch(nonce), None, CheckState::Valid)
    });
    // A false claim does not charge a batch to the Byzantine share.
    for origin in [BYZANTINE, HONEST] {
        pool.add_batch(START, origin, create_batch(100), None, CheckState::Valid);
    }
    let proposed = list_proposable(&pool);
    assert_eq!(proposed, Vec::from_iter((0..8).chain([100]).map(create_batch)));
    let included = proposed.iter().map(RequestBatch::get_digest).collect();
    assert_eq!(pool.iter_proposable(included, 4, |_, _| false).count(), 0);

    for nonce in 200..220 {
        let origin = Ed25519PublicKey([3 + nonce as u8 % 2; 32]);
        pool.add_batch(START, origin, create_batch(nonce), None, CheckState::Valid);
    }
    assert_eq!(list_proposable(&pool).len(), 30 + 1 + 20);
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
        assert!(
            (1..=max_count)
                .contains(&pool.iter_proposable(BTreeSet::new(), 1, |_, _| false).count())
        );
    }
}

#[test]
fn a_lagging_pool_keeps_more_batches_until_a_snapshot_is_installed() {
    let requests = vec![sign_request(&Fixture::new(), vec![CANCEL; 256]); 256];
    let batches = Vec::from_iter((0..64).map(|nonce| RequestBatch::new(nonce, requests.clone())));
    let list_indexes = |pool: &RequestPool| -> Vec<_> {
        (0..64).filter(|index| pool.find_batch(&batches[*index].get_digest()).is_some()).collect()
    };
    let mut pool = RequestPool::new();
    pool.is_lagging = true;
    for batch in &batches {
        pool.add_batch(START, HONEST, batch.clone(), None, CheckState::Queued);
    }
    let kept = list_indexes(&pool);
    assert!((16..64).contains(&kept.len()), "{kept:?}");
    pool.trim_origins();
    let trimmed = list_indexes(&pool);
    assert!((1..=8).contains(&trimmed.len()) && kept.ends_with(&trimmed), "{trimmed:?}");
}

#[test]
fn a_request_in_a_batch_is_not_refused() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let (caller, signed) =
        (Caller { connection_id: 0, call_id: 0 }, sign_request(&fixture, vec![create_amend(1)]));
    ingress.add_request(START, caller, signed, Vec::new()).unwrap();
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

#[test]
fn batches_keep_arrival_order_when_their_checks_finish_in_reverse() {
    let (mut fixture, mut ingress, mut pool) = (Fixture::new(), Ingress::new(), RequestPool::new());
    let sent: Vec<_> = (0..600).map(|id| sign_request(&fixture, vec![create_amend(id)])).collect();
    for signed in &sent {
        let caller = Caller { connection_id: 0, call_id: 0 };
        ingress.add_request(START, caller, signed.clone(), Vec::new()).unwrap();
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
    assert!(requests.eq(&sent));
}

#[test]
fn a_request_enters_a_batch_only_after_its_predecessors() {
    let (mut fixture, mut ingress) = (Fixture::new(), Ingress::new());
    let mut submit_requests = |ingress: &mut Ingress, requests: &[(u64, &[u64])]| {
        for (request_id, predecessor_ids) in requests {
            let mut signed = sign_request(&fixture, vec![create_amend(1)]);
            signed.request.request_id = *request_id;
            let message = signed.request.create_signing_message(&fixture.genesis.chain_id);
            signed.signature = fixture.genesis.create_owner(AccountId(1)).sign_message(&message);
            let caller = Caller { connection_id: 0, call_id: *request_id };
            ingress.add_request(START, caller, signed, predecessor_ids.to_vec()).unwrap();
        }
        ingress.validate_requests(&mut fixture.create_context(), |_| true);
        ingress.start_checks(&mut fixture.create_context(), false);
        ingress.refuse_all(&mut fixture.create_context(), RequestError::NoQuorum);
        let refusal = Response::Request(Err(RequestError::PredecessorMissing));
        let refused_ids = fixture.outputs.drain(..).filter_map(|output| match output {
            crate::Output::Respond { caller, response } if response == refusal => {
                Some(caller.call_id)
            }
            _ => None,
        });
        let refused_ids: Vec<_> = refused_ids.collect();
        fixture.now = fixture.now.add_us(bexley_types::SECOND_US);
        refused_ids
    };
    let requests: [(u64, &[u64]); 5] = [(1, &[]), (2, &[1]), (4, &[2, 3]), (5, &[4]), (3, &[2])];
    assert_eq!(submit_requests(&mut ingress, &requests), [4, 5]);
    // The batch with request 3 was abandoned, and may enter the log at any time.
    assert_eq!(submit_requests(&mut ingress, &[(4, &[3])]), [4]);
}

/// Returns the verdict on a block of `batches`, and how many of them this node proposes itself.
fn verify_and_build(rules_version: RulesVersion, batches: &[RequestBatch]) -> (Verdict, usize) {
    let mut fixture = Fixture::new();
    let (crypto, config) =
        (fixture.genesis.crypto.clone(), TestConfig { rules_version, ..TestConfig::default() });
    fixture.genesis = TestGenesis::new(crypto.clone(), config);
    let validators = Arc::new(ValidatorHistory::new(crypto, &fixture.genesis.header).unwrap());
    let (anchor, engine) = (create_anchor(&fixture), create_engine(&fixture));
    let context = &mut fixture.create_context();
    let mut books = OrderLogApplication::new(context, &anchor, engine, validators);
    for (batch, index) in batches.iter().zip(0..) {
        let origin = Ed25519PublicKey([index; 32]);
        books.get_request_pool().add_batch(START, origin, batch.clone(), None, CheckState::Valid);
    }
    let parent = Block::new(anchor.clone(), Vec::new());
    let branch = Branch { ancestors: Vec::new(), parent: parent.clone() };
    let payloads = batches.iter().cloned().map(LogPayload::Requests).collect();
    let verdict = books.verify_block(context, &branch, &CompleteBlock { block: parent, payloads });
    let Build::Finished(built) = books.build_block(context, &branch, anchor, true) else {
        panic!("no block was built")
    };
    (verdict, built.payloads.len())
}

#[test]
fn no_block_takes_an_action_of_rules_version_4_before_its_activation() {
    let signed = sign_request(&Fixture::new(), vec![Action::FenceAccount]);
    let batches = [RequestBatch::new(0, vec![signed])];
    assert!(matches!(verify_and_build(RulesVersion::V3, &batches), (Verdict::Pending(_), 0)));
    assert!(matches!(verify_and_build(RulesVersion::V4, &batches), (Verdict::Valid, 1)));
}

#[test]
fn a_block_exceeds_2_mib_only_from_rules_version_4() {
    let requests = vec![sign_request(&Fixture::new(), vec![create_amend(0)]); 1_000];
    let count_batches =
        |mib: usize| (mib << 20).div_ceil(RequestBatch::new(0, requests.clone()).count_bytes());
    // The limit on actions does not apply to these 32,000.
    let batches: Vec<_> = (0..32).map(|nonce| RequestBatch::new(nonce, requests.clone())).collect();
    let (verdict, proposed_count) = verify_and_build(RulesVersion::V3, &batches);
    assert!(matches!(verdict, Verdict::Pending(_)) && proposed_count == count_batches(2));
    assert!(matches!(
        verify_and_build(RulesVersion::V3, &batches[..proposed_count]).0,
        Verdict::Valid
    ));
    assert!(matches!(verify_and_build(RulesVersion::V4, &batches), (Verdict::Valid, 32)));
}
