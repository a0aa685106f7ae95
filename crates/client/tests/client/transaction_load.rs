//! The load that a client's transactions cause, with and without pressure.

use std::time::Duration;

use bexley_client::{Client, ClientError, ClientOptions};
use bexley_types::{
    AccountId, Amount, AssetId, OwnerCommand, OwnerOperation, Transaction,
    client_protocol::CallError,
};
use futures_util::future::{join_all, try_join_all};

use crate::{mock::*, outcomes::create_trader};

const TRANSFER: OwnerOperation =
    OwnerOperation::Transfer { recipient: AccountId(2), asset: AssetId(0), amount: Amount(1) };

fn create_transfers(cluster: &MockCluster, count: u64) -> Vec<Transaction> {
    let create_command = |nonce| OwnerCommand::new(AccountId(1), nonce, TRANSFER);
    cluster.read(|state| {
        (0..count).map(|nonce| state.chain.genesis.sign_command(create_command(nonce))).collect()
    })
}

/// The client makes no periodic read.
async fn connect_quiet_client(cluster: &MockCluster, options: ClientOptions) -> Client {
    let hour = Duration::from_secs(3_600);
    cluster
        .connect_with(ClientOptions {
            status_interval: hour,
            ledger_refresh_interval: hour,
            ..options
        })
        .await
}

#[tokio::test]
async fn a_payment_needs_no_status_and_no_account_of_its_own() {
    let cluster = MockCluster::start().await;
    let trader =
        create_trader(&cluster, connect_quiet_client(&cluster, ClientOptions::default()).await);
    let count_reads = || cluster.read(|state| state.status_read_count + state.account_read_count);
    let initial_count = count_reads();
    for _ in 0..100 {
        trader.execute_operation(TRANSFER).await.unwrap();
    }
    // The first payment reads the nonce from each validator, and the status of one.
    assert!(count_reads() - initial_count <= 16, "{} reads", count_reads() - initial_count);
}

#[tokio::test]
async fn overloaded_validators_keep_their_connections_and_get_one_window_of_transactions() {
    let cluster = MockCluster::start().await;
    let max_burst_duration = Duration::from_millis(500);
    let options = ClientOptions {
        operation_timeout: Duration::from_secs(3),
        max_burst_duration,
        ..ClientOptions::default()
    };
    let (client, transfers) =
        (connect_quiet_client(&cluster, options).await, create_transfers(&cluster, 2_000));
    cluster.set_fault(VALIDATORS, Fault::HasFullPool);
    let initial_count = cluster.read(|state| state.connection_count);
    let results = join_all(transfers.into_iter().map(|it| client.submit_transaction(it))).await;
    let last_error = Box::new(CallError::Overloaded.into());
    let unsent = Err(ClientError::Unavailable { timeout: max_burst_duration, last_error });
    assert!(results[..1_024].iter().all(|result| *result != unsent));
    assert!(results[1_024..].iter().all(|result| *result == unsent));
    // The shortest delays, of 10, 20, ... 320 and then 500 ms, permit 11 attempts in 3 s.
    assert!(cluster.read(|state| state.transaction_attempt_count) <= 11 * 1_024);
    assert!(cluster.read(|state| state.connection_count) <= initial_count + ALL_NODES.len());
}

#[tokio::test]
async fn timeouts_do_not_shrink_the_window() {
    let cluster = MockCluster::start().await;
    let max_burst_duration = Duration::from_millis(500);
    let options = ClientOptions {
        attempt_timeout: Duration::from_millis(500),
        operation_timeout: Duration::from_secs(2),
        max_burst_duration,
        ..ClientOptions::default()
    };
    let client = connect_quiet_client(&cluster, options).await;
    cluster.set_fault(VALIDATORS, Fault::IgnoresCalls);
    let last_error = Box::new(CallError::Overloaded.into());
    let unsent = Err(ClientError::Unavailable { timeout: max_burst_duration, last_error });
    for _ in 0..2 {
        let transfers = create_transfers(&cluster, 1_024).into_iter();
        let results = join_all(transfers.map(|it| client.submit_transaction(it))).await;
        assert!(results.iter().all(|result| result.is_err() && *result != unsent));
    }
}

#[tokio::test]
async fn a_slow_download_of_blocks_causes_no_second_attempt() {
    let cluster = MockCluster::start().await;
    let client = connect_quiet_client(&cluster, ClientOptions::default()).await;
    cluster.set_fault(VALIDATORS, Fault::ThrottlesBlocks);
    // Each gets its own block, and their download takes longer than `attempt_timeout`.
    let calls = create_transfers(&cluster, 48).into_iter().map(|it| client.submit_transaction(it));
    cluster.run_throttled(try_join_all(calls)).await.unwrap();
    assert_eq!(cluster.read(|state| state.transaction_attempt_count), 48);
}

#[tokio::test]
async fn one_refusal_leads_to_the_outcome_of_an_unanswered_attempt() {
    let cluster = MockCluster::start().await;
    let client = connect_quiet_client(&cluster, ClientOptions::default()).await;
    let transfer = create_transfers(&cluster, 1).remove(0);
    cluster.set_fault(VALIDATORS, Fault::CrashesAfterTransaction);
    let success = limit_time(client.submit_transaction(transfer)).await.unwrap();
    assert_eq!(success.height.0, 1);
    assert_eq!(cluster.read(|state| state.transaction_attempt_count), 2);
}

#[tokio::test]
async fn transactions_whose_answers_were_lost_share_their_searches() {
    let cluster = MockCluster::start().await;
    let client = connect_quiet_client(&cluster, ClientOptions::default()).await;
    let (transfers, from_height) = (create_transfers(&cluster, 400), client.get_next_height());
    cluster.update(|state| {
        for chunk in transfers.chunks(200) {
            state.blocks.push(state.chain.commit_block(1, chunk, &[]).unwrap().into());
        }
    });
    let initial_count = cluster.read(|state| state.connection_count);
    let calls = transfers.into_iter().map(|it| client.resubmit_transaction(it, from_height));
    let successes = limit_time(try_join_all(calls)).await.unwrap();
    assert_eq!((successes[199].height.0, successes[200].height.0), (1, 2));
    // Up to four searches for each block have three connections each.
    let connection_count = cluster.read(|state| state.connection_count) - initial_count;
    assert!(connection_count <= 24 + ALL_NODES.len(), "{connection_count} connections");
}
