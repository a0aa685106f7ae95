//! Nodes that report a false matcher set, book generation, height, ack or batch.

use std::time::Duration;

use bexley_client::{
    Client, ClientError, ClientOptions, FillCursor, SubmitError, VerificationError, get_wall_time,
};
use bexley_ledger::fixtures::assemble_batch;
use bexley_types::{
    AccountId, Amount, AssetId, BatchHeader, BlockHeight, BookGeneration, ClientOrderId, Epoch,
    EpochStatus, FillId, GovernanceOperation, MarketId, RequestError, SECOND_US,
    client_protocol::AccountSelector,
};

use crate::{ledger::create_short_timeout_options, mock::*};

const ACCOUNT: AccountSelector = AccountSelector::Id(AccountId(1));

async fn start_rotated_cluster() -> MockCluster {
    let cluster = MockCluster::start().await;
    cluster.rotate_matchers();
    cluster
}

async fn read_log_height(client: &Client) -> BlockHeight {
    client.get_order(AccountId(0), ClientOrderId(0)).await.unwrap().0.log_height
}

#[tokio::test]
async fn adopts_the_ledger_of_the_only_honest_node() {
    use Fault::{ForgesGeneration, ForgesHeaders, ForgesMatcherSet, InflatesHeights};
    for fault in [ForgesMatcherSet, ForgesGeneration, InflatesHeights, ForgesHeaders] {
        let cluster = start_rotated_cluster().await;
        cluster.set_fault(ALL_NODES, fault);
        cluster.set_fault([VALIDATORS.start], Fault::None);
        let client = cluster.connect().await;
        let expected_set = cluster.read(|state| state.chain.matchers[&Epoch(1)].set.clone());
        assert_eq!(*client.get_matcher_set(), expected_set, "{fault:?}");
        assert_eq!(client.get_book_generation(), BookGeneration(0), "{fault:?}");
        assert_eq!(client.get_ledger().await.unwrap().height, BlockHeight(2), "{fault:?}");
    }
}

#[tokio::test]
async fn refuses_to_connect_when_every_node_forges_the_set() {
    let cluster = start_rotated_cluster().await;
    cluster.set_fault(ALL_NODES, Fault::ForgesMatcherSet);
    let genesis = cluster.read(|state| (*state.chain.genesis.header).clone());
    let options = ClientOptions { operation_timeout: Duration::from_secs(3), ..Default::default() };
    let error = Client::connect_with_options(genesis, options).await.err().unwrap();
    let ClientError::Unavailable { last_error, .. } = error else { panic!("{error}") };
    assert_eq!(
        *last_error,
        VerificationError::LedgerViewMismatch { height: BlockHeight(2) }.into()
    );
}

#[tokio::test]
async fn asks_further_nodes_when_the_first_ledger_is_old() {
    let cluster = start_rotated_cluster().await;
    cluster.set_fault(VALIDATORS, Fault::HidesRotation);
    assert_eq!(cluster.connect().await.get_matcher_set().epoch, Epoch(1));
}

#[tokio::test]
async fn finds_the_only_validator_that_shows_a_rotation() {
    for honest_node in VALIDATORS {
        let cluster = start_rotated_cluster().await;
        cluster.set_fault(ALL_NODES, Fault::HidesRotation);
        cluster.set_fault([honest_node], Fault::None);
        // Each client starts at a random node.
        for _ in 0..4 {
            assert_eq!(cluster.connect().await.get_matcher_set().epoch, Epoch(1));
        }
    }
}

#[tokio::test]
async fn idle_client_adopts_a_forced_rotation() {
    let cluster = MockCluster::start().await;
    let ledger_refresh_interval = Duration::from_secs(3_600);
    let options = ClientOptions { ledger_refresh_interval, ..Default::default() };
    let client = cluster.connect_with(options).await;
    cluster.set_fault(MATCHERS, Fault::Down);
    let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
    let closure = GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us: 0 };
    cluster.update(|state| state.commit_transaction(state.chain.create_proposal(closure)).unwrap());
    cluster.schedule_standby_matchers();
    limit_time(async {
        while client.get_matcher_set().epoch == epoch {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert_eq!(client.get_book_generation(), BookGeneration(1));
}

#[tokio::test]
async fn false_heights_in_responses_do_not_block_later_reads() {
    for fault in [Fault::InflatesHeights, Fault::ForgesHeaders] {
        let cluster = MockCluster::start().await;
        cluster.update(|state| state.commit_empty_blocks(1));
        let client = cluster.connect().await;
        cluster.set_fault(ALL_NODES, fault);
        cluster.set_fault([MATCHERS.start, VALIDATORS.start], Fault::None);
        let deposit =
            cluster.read(|state| state.chain.create_deposit(AccountId(1), AssetId(0), Amount(5)));
        assert_eq!(client.submit_transaction(deposit).await.unwrap().height, BlockHeight(2));
        assert!(client.get_account(ACCOUNT).await.unwrap().is_some());
        assert_eq!(read_log_height(&client).await, ACK_LOG_HEIGHT);
        cluster.set_fault(ALL_NODES, Fault::None);
        assert!(client.get_account(ACCOUNT).await.unwrap().is_some());
        assert_eq!(read_log_height(&client).await, ACK_LOG_HEIGHT);
    }
}

#[tokio::test]
async fn false_height_in_an_ack_fails_one_read_and_blocks_no_other() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::InflatesHeights);
    assert_eq!(client.submit_request(create_request(0, 0)).await.unwrap().log_height, FALSE_HEIGHT);
    cluster.set_fault(MATCHERS, Fault::None);
    let first_read = client.get_order(AccountId(0), ClientOrderId(0)).await;
    assert!(matches!(
        first_read,
        Err(bexley_client::ClientError::AckNotReached { acked_height: FALSE_HEIGHT, .. })
    ));
    assert_eq!(read_log_height(&client).await, ACK_LOG_HEIGHT);
}

#[tokio::test]
async fn reads_at_the_height_of_a_single_ack_and_never_below_a_proven_one() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions { operation_timeout: Duration::from_secs(3), ..Default::default() };
    let client = cluster.connect_with(options).await;
    client.submit_request(create_request(0, 0)).await.unwrap();
    cluster.set_fault(MATCHERS.skip(1), Fault::Stale);
    assert_eq!(read_log_height(&client).await, ACK_LOG_HEIGHT);
    cluster.set_fault(MATCHERS, Fault::Stale);
    assert!(client.get_order(AccountId(0), ClientOrderId(0)).await.is_err());
}

#[tokio::test]
async fn ignores_an_ack_from_a_matcher_that_did_not_get_the_request() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault([0], Fault::IgnoresCalls);
    cluster.set_fault([3], Fault::SendsUnsolicitedAcks);
    let ack = client.submit_request(create_request(0, 0)).await.unwrap();
    assert_eq!(ack.log_height, ACK_LOG_HEIGHT);
}

#[tokio::test]
async fn never_reports_a_relayed_request_as_refused() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::AbandonsRequests);
    let mut signed = create_request(0, 0);
    signed.request.expires_at = get_wall_time().add_us(2 * SECOND_US);
    assert_eq!(client.submit_request(signed).await, Err(SubmitError::Timeout));
}

#[tokio::test]
async fn ignores_a_batch_that_retired_keys_certified() {
    let cluster = start_rotated_cluster().await;
    cluster.update(|state| {
        let header = BatchHeader { epoch: Epoch(0), ..state.chain.create_batch_header() };
        state.chain.batches.push(assemble_batch(header, [create_receipt(0, 1..2).encode()]));
        state.chain.create_batch(&[create_receipt(0, 1..2)]);
    });
    let (book_generation, market) = (BookGeneration(0), MarketId(0));
    let next_fill = FillId { book_generation, market, fill_sequence: 1 };
    let mut fills =
        cluster.connect().await.stream_fills(FillCursor { next_fill, height_hint: None });
    assert_eq!(limit_time(fills.recv()).await.epoch, Epoch(1));
}

#[tokio::test]
async fn never_reports_a_relayed_request_as_rejected_for_a_reason_that_can_pass() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let error = RequestError::UnauthorizedKey { account: AccountId(0) };
    cluster.set_fault(MATCHERS, Fault::RefusesRequests(error));
    cluster.set_fault([0], Fault::AbandonsRequests);
    assert_eq!(client.submit_request(create_request(0, 0)).await, Err(SubmitError::Timeout));
}

#[tokio::test]
async fn reads_no_book_from_a_matcher_that_is_cut_off() {
    let cluster = MockCluster::start().await;
    let (client, started_at) = (cluster.connect().await, get_wall_time());
    for current_node in MATCHERS {
        cluster.set_fault(MATCHERS, Fault::LagsBySeconds(600));
        cluster.set_fault([current_node], Fault::None);
        let (position, _) = client.get_order_book(MarketId(0), 1).await.unwrap();
        assert!(position.log_time >= started_at);
    }
    cluster.set_fault(MATCHERS, Fault::LagsBySeconds(600));
    let client = cluster.connect_with(create_short_timeout_options()).await;
    let error = client.get_order_book(MarketId(0), 1).await.unwrap_err();
    assert!(error.to_string().contains("last order log block is 600s old"), "{error}");
}

#[tokio::test]
async fn reports_an_order_as_missing_only_once_the_log_has_reached_the_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::LagsBySeconds(1));
    let called_at = get_wall_time();
    assert_eq!(client.find_order(AccountId(0), ClientOrderId(0)).await, Ok(None));
    assert!(get_wall_time() >= called_at.add_us(SECOND_US));
}

#[tokio::test]
async fn signs_by_the_logs_confirmed_time_if_both_chains_are_ahead() {
    let cluster = MockCluster::start().await;
    let (log_time, signer) = cluster.update(|state| {
        let ahead = get_wall_time().add_us(3_600 * SECOND_US);
        let elapsed_us = ahead.get_us_since(state.chain.header.timestamp);
        state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
        state.clock_lead_s = 3_600;
        (state.chain.header.timestamp, state.chain.genesis.create_owner(AccountId(1)))
    });
    cluster.set_fault(MATCHERS.take(1), Fault::ForgesTimestamps);
    let trader = bexley_client::Trader::new(cluster.connect().await, AccountId(1), signer);
    let lifetime_us = trader.sign_actions(Vec::new()).request.expires_at.get_us_since(log_time);
    assert!((10 * SECOND_US..60 * SECOND_US).contains(&lifetime_us), "{lifetime_us}");
}

#[tokio::test]
async fn refreshes_the_ledger_once_its_node_is_not_ready() {
    let cluster = MockCluster::start().await;
    let options = bexley_client::ClientOptions {
        status_interval: std::time::Duration::from_millis(1),
        ledger_refresh_interval: bexley_client::DAY,
        ..Default::default()
    };
    let client = cluster.connect_with(options).await;
    let initial_time = client.get_ledger_time();
    cluster.update(|state| state.commit_empty_blocks(1));
    cluster.update(|state| state.faults.fill(Fault::Stale));
    cluster.wait_until(|_| client.get_ledger_time() > initial_time).await;
}

#[tokio::test]
async fn reads_other_ledgers_once_its_node_is_not_ready() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(1));
    let options = bexley_client::ClientOptions {
        status_interval: std::time::Duration::from_millis(1),
        ledger_refresh_interval: bexley_client::DAY,
        ..crate::submission::create_long_timeout_options()
    };
    let client = cluster.connect_with(options).await;
    let initial_time = client.get_ledger_time();
    cluster.update(|state| {
        state.commit_empty_blocks(1);
        state.faults[VALIDATORS].fill(Fault::HaltsAtFirstBlock);
    });
    cluster.wait_until(|_| client.get_ledger_time() > initial_time).await;
}

#[tokio::test]
async fn polls_for_a_forced_closure_at_the_status_interval() {
    let cluster = MockCluster::start().await;
    let options = bexley_client::ClientOptions {
        status_interval: std::time::Duration::from_millis(1),
        ledger_refresh_interval: bexley_client::DAY,
        ..Default::default()
    };
    let client = cluster.connect_with(options).await;
    // At the default interval, this count takes twice the test's timeout.
    cluster.wait_until(|state| state.status_read_count > 600).await;
    crate::fill_stream::close_epoch_by_force(&cluster);
    cluster.wait_until(|_| client.get_book_generation().0 == 1).await;
}
