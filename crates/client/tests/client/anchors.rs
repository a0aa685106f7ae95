//! What a client without an anchor of its own remembers between runs.

use std::{path::Path, time::Duration};

use bexley_client::{Client, ClientError, ClientOptions, get_wall_time};
use bexley_ledger::fixtures::TestChain;

use crate::mock::*;

async fn start_current_cluster() -> MockCluster {
    let cluster = MockCluster::start().await;
    cluster.update(|state| {
        let elapsed_us = get_wall_time().get_us_since(state.chain.header.timestamp);
        state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
    });
    cluster
}

async fn connect(
    cluster: &MockCluster,
    directory: &Path,
    options: ClientOptions,
) -> Result<Client, ClientError> {
    let genesis = cluster.read(|state| (*state.chain.genesis.header).clone());
    let anchor_directory = Some(directory.to_owned());
    Client::connect_with_options(genesis, ClientOptions { anchor_directory, ..options }).await
}

#[tokio::test]
async fn a_restarted_client_refuses_a_fork_of_retired_validators() {
    let (cluster, directory) = (start_current_cluster().await, tempfile::tempdir().unwrap());
    cluster.rotate_validators();
    connect(&cluster, directory.path(), ClientOptions::default()).await.unwrap();
    cluster.update(|state| {
        state.chain = TestChain::from_genesis(state.chain.genesis.clone());
        (state.blocks, state.handovers) = Default::default();
        state.commit_empty_blocks(10);
    });
    // A client that has never seen the handover cannot tell.
    cluster.connect().await;
    let options =
        ClientOptions { operation_timeout: Duration::from_secs(2), ..ClientOptions::default() };
    let error = connect(&cluster, directory.path(), options).await.err();
    assert!(matches!(error, Some(ClientError::Unavailable { .. })), "{error:?}");
}

#[tokio::test]
async fn only_an_anchor_with_a_handover_is_stored_and_expires() {
    let (cluster, directory) = (start_current_cluster().await, tempfile::tempdir().unwrap());
    let strict_options =
        ClientOptions { max_anchor_age: Duration::ZERO, ..ClientOptions::default() };
    let options = ClientOptions {
        ledger_refresh_interval: Duration::from_millis(50),
        ..ClientOptions::default()
    };
    let _running_client = connect(&cluster, directory.path(), options).await.unwrap();
    connect(&cluster, directory.path(), strict_options.clone()).await.unwrap();
    cluster.rotate_validators();
    let path = cluster
        .read(|state| directory.path().join(format!("{}.json", state.chain.genesis.chain_id)));
    cluster.wait_until(|_| path.exists()).await;
    let error = connect(&cluster, directory.path(), strict_options).await.err();
    assert!(matches!(error, Some(ClientError::AnchorExpired { .. })), "{error:?}");
}
