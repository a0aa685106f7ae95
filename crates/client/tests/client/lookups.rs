//! Searches of old blocks, order lookups, and the state that a read must not go below.

use std::time::Duration;

use bexley_client::{
    Client, ClientError, ClientOptions, OrderLookup, SubmitError, Trader, get_wall_time,
};
use bexley_ledger::fixtures::TestChain;
use bexley_types::{
    client_protocol::{AccountSelector, OrderStatus, OrderView},
    *,
};

use crate::{
    fill_stream::close_epoch_by_force,
    ledger::{create_short_timeout_options, create_transfer},
    mock::*,
    ordering::create_order,
};

fn create_trader(cluster: &MockCluster, client: &Client) -> Trader {
    create_trader_of(cluster, client, AccountId(1))
}

fn create_trader_of(cluster: &MockCluster, client: &Client, account: AccountId) -> Trader {
    let signer = cluster.read(|state| state.chain.genesis.create_owner(account));
    Trader::new(client.clone(), account, signer)
}

#[tokio::test]
async fn search_that_makes_progress_outlasts_the_operation_timeout() {
    let cluster = MockCluster::start().await;
    let transaction = create_transfer(&cluster, 5);
    cluster.update(|state| {
        state.commit_transaction(transaction.clone()).unwrap();
        state.commit_receipt(create_receipt(0, 1..2));
        state.commit_empty_blocks(100);
    });
    let client = cluster.connect_with(create_short_timeout_options()).await;
    cluster.set_fault(ALL_NODES, Fault::ThrottlesBlocks);
    let outcome = cluster.run_throttled(client.submit_transaction(transaction)).await;
    assert_eq!(outcome.unwrap().height, BlockHeight(1));
    let fill_id =
        FillId { book_generation: BookGeneration(0), market: MarketId(0), fill_sequence: 1 };
    let proof = cluster.run_throttled(client.get_fill_proof(fill_id, None)).await;
    assert_eq!(proof.unwrap().block.header.height, BlockHeight(2));
}

#[tokio::test]
async fn takes_a_retired_epochs_outcome_only_from_a_linked_block() {
    for is_forged in [false, true] {
        let cluster = MockCluster::start().await;
        let (executed, other) = (create_transfer(&cluster, 5), create_transfer(&cluster, 6));
        cluster.update(|state| {
            state.commit_transaction(executed.clone()).unwrap();
            if is_forged {
                let mut fork = TestChain::from_genesis(state.chain.genesis.clone());
                state.blocks[0] =
                    fork.commit_block(1, std::slice::from_ref(&other), &[]).unwrap().into();
            }
        });
        cluster.rotate_validators();
        let transaction = if is_forged { other } else { executed };
        let client = cluster.connect().await;
        match client.find_transaction(transaction.compute_digest(), None).await {
            Ok(Some(record)) => assert_eq!((record.height, is_forged), (BlockHeight(1), false)),
            Err(ClientError::TransactionOutcomeUnknown { .. }) if is_forged => {}
            result => panic!("{result:?}"),
        }
        match client.submit_transaction(transaction).await {
            Ok(outcome) => assert_eq!((outcome.height, is_forged), (BlockHeight(1), false)),
            Err(ClientError::TransactionOutcomeUnknown { from_height, .. }) if is_forged => {
                assert_eq!(from_height, BlockHeight(1), "its nonce was used before the call");
            }
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn repeated_owner_key_change_returns_the_first_outcome() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, &cluster.connect().await);
    let new_owner = cluster.read(|state| state.chain.genesis.create_owner(AccountId(900)));
    let first = trader.replace_owner_key(&*new_owner).await.unwrap();
    assert_eq!(trader.replace_owner_key(&*new_owner).await, Ok(first));
    let other_owner = cluster.read(|state| state.chain.genesis.create_owner(AccountId(901)));
    assert!(trader.replace_owner_key(&*other_owner).await.is_err());
}

#[tokio::test]
async fn reads_pruned_blocks_from_a_listed_archive_that_is_no_member() {
    let cluster = MockCluster::start().await;
    let node = STANDBY_MATCHERS.start;
    cluster.update(|state| {
        let set = state.chain.genesis.create_matchers(Epoch(1), node as u64..node as u64 + 4).set;
        let address = cluster.addresses[node].clone();
        let node_key = set.members[0].node_key;
        let archives =
            vec![ArchiveNode { node_key, peer_address: address.clone(), client_address: address }];
        let operation = GovernanceOperation::SetArchives { tier: Tier::Settlement, archives };
        state.commit_transaction(state.chain.create_proposal(operation)).unwrap();
    });
    cluster.set_fault(MATCHERS.chain(VALIDATORS), Fault::PrunedBelow(2));
    let mut blocks = cluster.connect().await.stream_blocks(BlockHeight(1));
    assert_eq!(limit_time(blocks.recv()).await.block.get_header().height, BlockHeight(1));
}

#[tokio::test]
async fn finds_an_account_id_without_validators() {
    let cluster = MockCluster::start().await;
    cluster.set_fault(VALIDATORS, Fault::Down);
    let owner = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    let account = cluster.connect().await.find_account_id(owner.get_public_key()).await;
    assert_eq!(account, Ok(Some(AccountId(1))));
}

#[tokio::test]
async fn reports_no_absence_of_an_order_that_the_matchers_may_have_forgotten() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    // The retention is 30 s.
    for (id, age_s) in [(2, 31), (3, 0), (1, 0)] {
        let mut signed = create_request(0, id);
        signed.request.actions = vec![Action::Place(create_order(id))];
        signed.request.expires_at = Timestamp(get_wall_time().0 - age_s * SECOND_US);
        // It is refused if no link is ready within its last second.
        limit_time(async {
            while client.submit_request(signed.clone()).await != Err(SubmitError::Timeout) {}
        })
        .await;
    }
    let find_order = async |id| client.find_order(AccountId(0), ClientOrderId(id)).await;
    let is_unknown = |result| matches!(result, Err(ClientError::OrderOutcomeUnknown { .. }));
    assert_eq!(find_order(1).await, Ok(None));
    assert!(is_unknown(find_order(2).await));
    cluster.update(|state| {
        let elapsed_us = get_wall_time().get_us_since(state.chain.header.timestamp);
        state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
    });
    close_epoch_by_force(&cluster);
    client.get_ledger().await.unwrap();
    for id in [3, 4] {
        assert!(is_unknown(find_order(id).await), "{id}");
    }
}

#[tokio::test]
async fn reports_no_earlier_order_for_a_request_that_reused_its_id() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let order = create_order(0);
    let view = OrderView { order, status: OrderStatus::Filled, filled_lots: 1, resting_lots: 0 };
    cluster.update(|state| state.order = Some(view));
    for (request_id, expected) in [(1, Some(view)), (2, None)] {
        let mut signed = create_request(0, request_id);
        signed.request.actions = vec![Action::Place(order)];
        signed.request.expires_at = get_wall_time();
        limit_time(async {
            while client.submit_request(signed.clone()).await != Err(SubmitError::Timeout) {}
        })
        .await;
        cluster.update(|state| state.executed_request_ids = Some(vec![1]));
        assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(expected));
    }
}

#[tokio::test]
async fn reports_the_order_of_another_attempt_with_the_same_id() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let order = create_order(0);
    let view = OrderView { order, status: OrderStatus::Filled, filled_lots: 1, resting_lots: 0 };
    cluster.update(|state| state.order = Some(view));
    for attempts in [[(1, false), (2, false)], [(3, false), (4, true)]] {
        for (request_id, is_acked) in attempts {
            cluster
                .set_fault(MATCHERS, if is_acked { Fault::None } else { Fault::AbandonsRequests });
            let mut signed = create_request(0, request_id);
            signed.request.actions = vec![Action::Place(order)];
            if !is_acked {
                signed.request.expires_at = get_wall_time();
            }
            let expected_error = (!is_acked).then_some(SubmitError::Timeout);
            limit_time(async {
                while client.submit_request(signed.clone()).await.err() != expected_error {}
            })
            .await;
        }
        cluster.update(|state| state.executed_request_ids = Some(vec![1]));
        assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(Some(view)));
    }
}

/// Submits an order that expired `age_us` ago, and gets no answer.
async fn submit_unanswered_order(client: &Client, request_id: u64, age_us: u64) {
    submit_unanswered_action(client, Action::Place(create_order(0)), request_id, age_us).await;
}

async fn submit_unanswered_action(client: &Client, action: Action, request_id: u64, age_us: u64) {
    let mut signed = create_request(0, request_id);
    signed.request.actions = vec![action];
    signed.request.expires_at.0 = get_wall_time().0 - age_us;
    limit_time(async {
        while client.submit_request(signed.clone()).await != Err(SubmitError::Timeout) {}
    })
    .await;
}

#[tokio::test]
async fn reports_no_earlier_order_after_several_unanswered_attempts() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let order = create_order(0);
    let view = OrderView { order, status: OrderStatus::Filled, filled_lots: 1, resting_lots: 0 };
    cluster.update(|state| state.order = Some(view));
    for request_id in [1, 2] {
        submit_unanswered_order(&client, request_id, 0).await;
    }
    cluster.update(|state| state.executed_request_ids = Some(Vec::new()));
    for _ in 0..2 {
        assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(None));
    }
    for request_id in [3, 4] {
        submit_unanswered_order(&client, request_id, 0).await;
    }
    cluster.update(|state| state.executed_request_ids = Some(vec![3]));
    let unfilled_ioc = Ok(ActionEffect::Order(OrderEffect::default()));
    for result in [Err(ActionError::SettlementBacklog), unfilled_ioc] {
        cluster.update(|state| state.retained_results = vec![result]);
        let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
        assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
    }
}

/// Returns a client whose requests get no answer, of a cluster that shows a closed order.
async fn start_with_closed_order(status: OrderStatus, filled_lots: u64) -> (MockCluster, Client) {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let view = OrderView { order: create_order(0), status, filled_lots, resting_lots: 0 };
    cluster.update(|state| state.order = Some(view));
    (cluster, client)
}

#[tokio::test]
async fn a_late_lookup_neither_reports_nor_denies_an_excluded_order() {
    let (cluster, client) = start_with_closed_order(OrderStatus::Filled, 1).await;
    submit_unanswered_order(&client, 1, 0).await;
    cluster.update(|state| state.executed_request_ids = Some(Vec::new()));
    assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(None));
    // By now, another client may have placed an equal order.
    cluster.update(|state| state.clock_lead_s = 3_600);
    let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
    // An equal order of a later request is not the excluded one.
    cluster.set_fault(MATCHERS, Fault::None);
    create_trader_of(&cluster, &client, AccountId(0)).place_order(create_order(0)).await.unwrap();
    let expected = cluster.read(|state| state.order);
    assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(expected));
}

#[tokio::test]
async fn a_closed_order_does_not_decide_a_forgotten_attempt() {
    let (cluster, client) = start_with_closed_order(OrderStatus::Filled, 1).await;
    submit_unanswered_order(&client, 1, 3_600 * SECOND_US).await;
    cluster.update(|state| state.executed_request_ids = Some(Vec::new()));
    let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
    submit_unanswered_order(&client, 2, 0).await;
    cluster.update(|state| state.executed_request_ids = Some(vec![2]));
    let effect = OrderEffect { filled_lots: 1, ..OrderEffect::default() };
    cluster.update(|state| state.retained_results = vec![Ok(ActionEffect::Order(effect))]);
    let expected = cluster.read(|state| state.order);
    assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(expected));
}

#[tokio::test]
async fn an_absence_is_unknown_after_the_retention_of_an_amend() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let (client_order_id, market) = (ClientOrderId(0), MarketId(0));
    let amend = Action::Amend { client_order_id, market, price_ticks: 2, quantity_lots: 2 };
    submit_unanswered_action(&client, amend, 1, 3_600 * SECOND_US).await;
    let result = client.find_order(AccountId(0), client_order_id).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
    let order = create_order(0);
    let view = OrderView { order, status: OrderStatus::Cancelled, filled_lots: 0, resting_lots: 0 };
    for expected in [Some(view), None] {
        cluster.update(|state| state.order = expected);
        assert_eq!(client.find_order(AccountId(0), client_order_id).await, Ok(expected));
    }
}

#[tokio::test]
async fn an_order_is_not_excluded_after_an_unanswered_amend_has_executed() {
    for has_failed in [false, true] {
        let (cluster, client) = start_with_closed_order(OrderStatus::Filled, 1).await;
        let (client_order_id, market) = (ClientOrderId(0), MarketId(0));
        let amend = Action::Amend { client_order_id, market, price_ticks: 2, quantity_lots: 2 };
        submit_unanswered_action(&client, amend, 1, 0).await;
        submit_unanswered_order(&client, 2, 0).await;
        cluster.update(|state| {
            state.executed_request_ids = Some(vec![1]);
            state.retained_results = vec![Ok(ActionEffect::Order(OrderEffect::default()))];
        });
        let result = client.find_order(AccountId(0), client_order_id).await;
        assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
        let failure = Err(ActionError::OrderNotResting { client_order_id });
        cluster.update(|state| match has_failed {
            true => state.retained_results = vec![failure],
            false => state.executed_request_ids = Some(Vec::new()),
        });
        assert_eq!(client.find_order(AccountId(0), client_order_id).await, Ok(None));
    }
}

#[tokio::test]
async fn a_resting_order_is_reported_only_after_the_expiry_of_an_unanswered_cancel_all() {
    const LOG_LAG_S: u64 = 3;
    for market in [None, Some(create_order(0).market)] {
        let (cluster, client) = start_with_closed_order(OrderStatus::Resting, 0).await;
        let min_time = get_wall_time().add_us(LOG_LAG_S * SECOND_US);
        submit_unanswered_action(&client, Action::CancelAll { market }, 1, 0).await;
        // A client that knows of the lag ends the request only once the log has passed its expiry.
        cluster.update(|state| state.clock_lag_s = LOG_LAG_S);
        let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
        assert_eq!(result, Ok(cluster.read(|state| state.order)));
        assert!(get_wall_time() > min_time, "the log has not reached expires_at");
    }
}

#[tokio::test]
async fn a_late_ack_does_not_decide_a_later_attempt() {
    let (cluster, client) = start_with_closed_order(OrderStatus::Filled, 1).await;
    let mut first = create_request(0, 1);
    (first.request.actions, first.request.expires_at) =
        (vec![Action::Place(create_order(0))], get_wall_time());
    let submit_first = async |expected_error| {
        while client.submit_request(first.clone()).await.err() != expected_error {}
    };
    limit_time(submit_first(Some(SubmitError::Timeout))).await;
    submit_unanswered_order(&client, 2, 0).await;
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(submit_first(None)).await;
    cluster.update(|state| state.executed_request_ids = Some(vec![1]));
    assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(None));
}

/// Looks an order up whose `gtc` retry self-trade prevention cancelled without a fill.
async fn find_after_self_trade_retry(
    first_effect: Option<OrderEffect>,
) -> Result<Option<OrderStatus>, ClientError> {
    let (cluster, client) = start_with_closed_order(OrderStatus::Cancelled, 0).await;
    submit_unanswered_order(&client, 1, 0).await;
    cluster.set_fault(MATCHERS, Fault::None);
    cluster.update(|state| state.order_effect = Some(OrderEffect::default()));
    create_trader_of(&cluster, &client, AccountId(0)).place_order(create_order(0)).await.unwrap();
    cluster.update(|state| {
        state.executed_request_ids = Some(Vec::from_iter(first_effect.map(|_| 1)));
        state.retained_results = Vec::from_iter(first_effect.map(|it| Ok(ActionEffect::Order(it))));
    });
    Ok(client.find_order(AccountId(0), ClientOrderId(0)).await?.map(|view| view.status))
}

#[tokio::test]
async fn reports_a_retry_that_self_trade_prevention_cancelled() {
    assert_eq!(find_after_self_trade_retry(None).await, Ok(Some(OrderStatus::Cancelled)));
}

#[tokio::test]
async fn a_retry_that_self_trade_prevention_cancelled_hides_no_executed_attempt() {
    let effect = OrderEffect { filled_lots: 1, resting_lots: 1, ..OrderEffect::default() };
    let result = find_after_self_trade_retry(Some(effect)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test]
async fn a_rejected_retry_does_not_decide_a_forgotten_attempt() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    submit_unanswered_order(&client, 1, 3_600 * SECOND_US).await;
    submit_unanswered_order(&client, 2, 0).await;
    let order = create_order(0);
    let view = OrderView { order, status: OrderStatus::Rejected, filled_lots: 0, resting_lots: 0 };
    cluster.update(|state| state.order = Some(view));
    cluster.update(|state| state.executed_request_ids = Some(vec![2]));
    let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test]
async fn an_absence_is_unknown_after_the_retention_of_an_earlier_attempt() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    for (request_id, age_us) in [(1, 3_600 * SECOND_US), (2, 0)] {
        submit_unanswered_order(&client, request_id, age_us).await;
    }
    let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test]
async fn reports_the_absence_of_an_order_long_after_a_forced_closure() {
    let cluster = MockCluster::start().await;
    close_epoch_by_force(&cluster);
    assert_eq!(cluster.connect().await.find_order(AccountId(0), ClientOrderId(0)).await, Ok(None));
}

#[tokio::test]
async fn reads_no_book_of_a_discarded_generation() {
    let cluster = MockCluster::start().await;
    close_epoch_by_force(&cluster);
    let client = cluster.connect().await;
    for current_node in STANDBY_MATCHERS {
        cluster.set_fault(STANDBY_MATCHERS, Fault::MissesClosure);
        cluster.set_fault([current_node], Fault::None);
        let (position, _) = client.get_order_book(MarketId(0), 1).await.unwrap();
        assert_eq!(position.book_generation, BookGeneration(1));
    }
}

#[tokio::test]
async fn reads_no_state_below_that_of_a_confirmed_read() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::Down);
    cluster.set_fault([0], Fault::LagsByOneBlock);
    client.get_order_book(MarketId(0), 1).await.unwrap();
    cluster.set_fault(MATCHERS.skip(1), Fault::None);
    client.get_order(AccountId(0), ClientOrderId(0)).await.unwrap();
    assert_eq!(client.get_order_book(MarketId(0), 1).await.unwrap().0.log_height, ACK_LOG_HEIGHT);
    let transaction = create_transfer(&cluster, 5);
    cluster.update(|state| state.commit_transaction(transaction)).unwrap();
    client.get_account_credentials(AccountSelector::Id(AccountId(1))).await.unwrap();
    assert_eq!(client.get_next_height(), BlockHeight(2));
}

#[tokio::test]
async fn follows_an_order_log_that_alone_is_ahead() {
    let cluster = MockCluster::start().await;
    let log_time = get_wall_time().add_us(3_600 * SECOND_US);
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(RequestError::Expired { log_time }));
    let client = cluster.connect().await;
    cluster.update(|state| state.clock_lead_s = 3_600);
    client.submit_request(create_request(0, 0)).await.unwrap_err();
    limit_time(async {
        while client.get_log_time() < log_time {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn reports_each_new_anchor() {
    let cluster = MockCluster::start().await;
    let (sender, mut handover_counts) = tokio::sync::watch::channel(0);
    let observe = move |anchor: bexley_client::Anchor| _ = sender.send(anchor.handovers.len());
    let options = ClientOptions {
        anchor_observer: Some(std::sync::Arc::new(observe)),
        ledger_refresh_interval: Duration::from_millis(50),
        ..ClientOptions::default()
    };
    let _client = cluster.connect_with(options).await;
    cluster.rotate_validators();
    limit_time(handover_counts.wait_for(|count| *count == 1)).await.unwrap();
}

#[tokio::test]
async fn finds_a_transaction_above_an_understated_ledger_height() {
    let cluster = MockCluster::start().await;
    let transaction = create_transfer(&cluster, 5);
    cluster.update(|state| {
        state.commit_empty_blocks(2);
        state.commit_transaction(transaction.clone()).unwrap();
    });
    cluster.set_fault(ALL_NODES, Fault::UnderstatesHeight);
    let record = cluster.connect().await.find_transaction(transaction.compute_digest(), None).await;
    assert_eq!(record.unwrap().map(|it| it.height), Some(BlockHeight(3)));
}

#[tokio::test]
async fn takes_no_generation_start_or_governance_value_from_one_validator() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| {
        state.commit_empty_blocks(1);
        let elapsed_us = get_wall_time().get_us_since(state.chain.header.timestamp);
        state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
    });
    close_epoch_by_force(&cluster);
    let expected = cluster.read(|state| state.chain.ledger.get_view());
    // A client reads the ledger from one random validator, so each of them lies.
    cluster.set_fault(VALIDATORS, Fault::UnderstatesLedger);
    let client = cluster.connect().await;
    let result = client.find_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{result:?}");
    for liar in VALIDATORS {
        cluster.set_fault(VALIDATORS, Fault::None);
        cluster.set_fault([liar], Fault::UnderstatesLedger);
        let ledger = client.get_governance_ledger().await.unwrap();
        assert_eq!(ledger.next_governance_nonce, expected.next_governance_nonce);
        assert_eq!(ledger.rules_version, expected.rules_version);
    }
}

#[tokio::test]
async fn finds_a_transaction_above_a_recent_header_that_a_validator_replays() {
    for honest_node in VALIDATORS {
        let cluster = MockCluster::start().await;
        let transaction = create_transfer(&cluster, 5);
        cluster.update(|state| {
            let elapsed_us = get_wall_time().get_us_since(state.chain.header.timestamp);
            state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
            state.commit_transaction(transaction.clone()).unwrap();
        });
        // A client starts at one random validator.
        cluster.set_fault(ALL_NODES, Fault::ReplaysFirstHeader);
        let client = cluster.connect().await;
        cluster.set_fault([honest_node], Fault::None);
        let record = client.find_transaction(transaction.compute_digest(), None).await;
        assert_eq!(record.unwrap().map(|it| it.height), Some(BlockHeight(2)));
    }
}

#[tokio::test]
async fn confirms_an_expiry_only_by_more_than_f_matchers_within_the_retention() {
    let cluster = MockCluster::start().await;
    let (client, mut signed) = (cluster.connect().await, create_request(0, 0));
    signed.request.expires_at = get_wall_time();
    // The retention is 30 s. The other matchers ack.
    for (matcher_count, age_s, expected) in [(1, 1, false), (4, 1, true), (4, 30, false)] {
        let log_time = signed.request.expires_at.add_us(age_s * SECOND_US);
        let fault = Fault::RefusesRequests(RequestError::Expired { log_time });
        cluster.set_fault(MATCHERS.take(matcher_count), fault);
        assert_eq!(client.confirm_request_expiry(&signed).await, expected);
    }
}

#[tokio::test]
async fn an_executed_order_is_unknown_and_not_absent_after_its_retention() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, &cluster.connect().await);
    trader.place_order(create_order(0)).await.unwrap();
    let view = OrderView {
        order: create_order(1),
        status: OrderStatus::Filled,
        filled_lots: 2,
        resting_lots: 0,
    };
    cluster.update(|state| state.order = Some(view));
    assert_eq!(trader.look_up_order(ClientOrderId(1)).await, Ok(OrderLookup::Found(view)));
    cluster.update(|state| state.order = None);
    for id in [0, 1].map(ClientOrderId) {
        let result = trader.get_order(id).await;
        assert!(matches!(result, Err(ClientError::OrderOutcomeUnknown { .. })), "{id}: {result:?}");
    }
    assert_eq!(trader.get_order(ClientOrderId(2)).await, Ok(None));
    for id in [0, 1, 2].map(ClientOrderId) {
        let result = trader.look_up_order(id).await;
        assert!(matches!(result, Ok(OrderLookup::Unknown { .. })), "{id}: {result:?}");
    }
}

#[tokio::test]
async fn an_unanswered_order_is_never_executed_only_within_its_retention() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    submit_unanswered_order(&client, 1, 0).await;
    let look_up_order = || client.look_up_order(AccountId(0), ClientOrderId(0));
    for _ in 0..2 {
        assert_eq!(look_up_order().await, Ok(OrderLookup::NeverExecuted));
    }
    cluster.update(|state| state.clock_lead_s = 3_600);
    let result = look_up_order().await;
    assert!(matches!(result, Ok(OrderLookup::Unknown { .. })), "{result:?}");
}

#[tokio::test]
async fn takes_no_request_status_from_one_matcher() {
    let cluster = MockCluster::start().await;
    let (client, signed) = (cluster.connect().await, create_request(0, 0));
    cluster.set_fault([0], Fault::ForgesAcks);
    cluster.set_fault(1..4, Fault::Slow);
    let status = client.get_request_status(signed.request.get_identity()).await;
    assert_eq!(status, Ok(RequestStatus::NeverExecuted));
}

#[tokio::test]
async fn a_confirmed_ledger_has_the_supply_of_a_deposit_that_its_client_has_not_seen() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    for read_index in 0..3 {
        cluster.update(|state| {
            let (asset, amount) = (bexley_types::AssetId(0), bexley_types::Amount(1));
            let deposit = state.chain.create_deposit(AccountId(0), asset, amount);
            state.blocks.push(state.chain.commit_block(1, &[deposit], &[]).unwrap().into());
        });
        let ledger = match read_index {
            0 => client.get_governance_ledger().await,
            1 => client.get_agreed_ledger().await,
            _ => client.get_trading_ledger().await,
        };
        assert_eq!(ledger.unwrap().assets, cluster.read(|it| it.chain.ledger.get_view().assets));
    }
}
