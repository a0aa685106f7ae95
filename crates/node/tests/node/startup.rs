use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt, sync::mpsc};

use bexley_node::{
    NodeError, NodeRole,
    keys::{KeyDirectory, create_seed_file},
};
use bexley_replica::Output;
use bexley_storage::register_epoch_key;
use bexley_types::{client_protocol::*, *};
use rustix::process::{Signal, getpid, kill_process};

use crate::{fixtures::*, harness::*};

fn get_start_error(files: &NodeFiles) -> NodeError {
    files.try_start(false, |_| Ok(())).err().expect("the node refuses to start")
}

#[test]
fn refuses_another_version_or_genesis_root() {
    let files = NodeFiles::create(NodeRole::Validator);
    let genesis = serde_json::to_vec(&create_genesis(Digest::ZERO)).unwrap();
    fs::write(&files.config.genesis_file, genesis).unwrap();
    assert!(matches!(get_start_error(&files), NodeError::GenesisRoot { .. }));
    fs::write(&files.config.genesis_file, r#"{"protocol_version": 99}"#).unwrap();
    assert!(matches!(get_start_error(&files), NodeError::ProtocolVersion { version: 99, .. }));
}

#[test]
fn refuses_a_readable_epoch_key() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let keys = KeyDirectory::new(files.directory.path().join("keys"));
    create_seed_file(keys.get_epoch_key_path(Epoch(7))).unwrap();
    fs::set_permissions(keys.get_epoch_key_path(Epoch(7)), fs::Permissions::from_mode(0o604))
        .unwrap();
    assert!(matches!(get_start_error(&files), NodeError::KeyPermissions { .. }));
}

#[tokio::test]
async fn refuses_a_used_port_or_data_directory() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    assert!(matches!(get_start_error(&files), NodeError::Storage(_)));
    drop(node);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    files.config.client_listen_address = listener.local_addr().unwrap();
    let error = get_start_error(&files);
    assert!(matches!(error, NodeError::Listen { field: "client_listen_address", .. }), "{error}");
}

#[tokio::test]
async fn answers_syncing_during_the_replay() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let (replay_sender, replay_receiver) = mpsc::channel();
    let load_state = move |_| replay_receiver.recv().map_err(|error| error.to_string());
    let node = files.try_start(false, load_state).unwrap();
    let mut client = node.connect().await;
    client.send_call(1, Call::Query(create_request(1, false))).await;
    assert_eq!(client.receive_response(1).await, Response::Request(Err(RequestError::Syncing)));
    client.subscribe(2, Subscription::Blocks { from_height: BlockHeight(1) }).await;
    assert_eq!(client.receive_response(2).await, Response::Error(CallError::Syncing));
    client.send_call(3, Call::Query(Query::GetStatus)).await;
    assert!(
        matches!(client.receive_response(3).await, Response::Status(status) if !status.is_ready)
    );
    assert!(node.fetch_page("/health").await.starts_with("HTTP/1.0 503"));
    assert!(node.fetch_page("/ready").await.starts_with("HTTP/1.0 503"));

    replay_sender.send(()).unwrap();
    node.wait_until_ready().await;
    assert!(node.fetch_page("/health").await.starts_with("HTTP/1.0 200"));
    assert!(node.fetch_page("/ready").await.starts_with("HTTP/1.0 200"));
}

#[tokio::test]
async fn a_node_without_blocks_or_peers_is_unhealthy_and_refuses_reads() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    files.config.settlement.idle_block_interval_us = 200 * MILLISECOND_US;
    let node = files.start().await;
    wait_until(async || node.fetch_page("/health").await.starts_with("HTTP/1.0 503")).await;
    assert!(node.fetch_page("/health").await.contains(r#""is_settlement_stale":true"#));
    node.wait_for_metric("bexley_ready 0").await;
    let mut client = node.connect().await;
    client.send_call(1, Call::Query(Query::GetLedger { min_height: BlockHeight(0) })).await;
    assert_eq!(client.receive_response(1).await, Response::Error(CallError::Syncing));
}

#[tokio::test]
async fn reports_a_replica_that_fails() {
    let files = NodeFiles::create(NodeRole::Validator);
    let failed_node = files.try_start(false, |_| Err("bad snapshot".into())).unwrap();
    assert!(failed_node.handle.wait().unwrap_err().to_string().contains("bad snapshot"));
    drop(failed_node);

    let node = files.start().await;
    node.emit_outputs([Output::Stop { reason: "diverged".into() }]).await;
    assert!(node.handle.wait().unwrap_err().to_string().contains("diverged"));
    assert!(!node.handle.get_status().is_ready);
}

#[tokio::test]
async fn stops_cleanly_on_a_signal() {
    let files = NodeFiles::create(NodeRole::Validator);
    for signal in [Signal::TERM, Signal::INT] {
        let node = files.try_start(true, |_| Ok(())).unwrap();
        node.wait_until_ready().await;
        // Each of these ends a process that does not handle it.
        for ignored in [Signal::HUP, Signal::USR1, Signal::USR2] {
            kill_process(getpid(), ignored).unwrap();
        }
        kill_process(getpid(), signal).unwrap();
        assert!(node.handle.wait().is_ok());
    }
}

#[tokio::test]
async fn loads_an_epoch_key_that_appears_later() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let (_node, key_source) = files.start_and_inspect(|setup| setup.keys).await;
    assert!(key_source.load_epoch_key(Epoch(1)).is_none());
    create_seed_file(KeyDirectory::new(&files.config.key_directory).get_epoch_key_path(Epoch(1)))
        .unwrap();
    let key = key_source.load_epoch_key(Epoch(1)).unwrap();
    assert!(!key.has_complete_vote_log);
    let data_directory = &files.config.data_directory;
    register_epoch_key(data_directory, Epoch(1), &bexley_types::BlsPublicKey([1; 96])).unwrap();
    assert!(!key_source.load_epoch_key(Epoch(1)).unwrap().has_complete_vote_log);
    register_epoch_key(data_directory, Epoch(1), &key.signer.get_public_key()).unwrap();
    assert!(key_source.load_epoch_key(Epoch(1)).unwrap().has_complete_vote_log);
}

#[test]
fn refuses_an_invalid_genesis_matcher_set() {
    let files = NodeFiles::create(NodeRole::Validator);
    let mut genesis = create_genesis(Digest::ZERO);
    genesis.matchers.members.clear();
    fs::write(&files.config.genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
    let error = get_start_error(&files).to_string();
    assert!(error.contains(&format!("outside 4..={MAX_MATCHER_COUNT}")), "{error}");
}
