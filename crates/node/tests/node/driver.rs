use bexley_node::{NodeError, NodeRole};
use bexley_replica::{Event, Input, Job, JobPriority, Metric, Output};
use bexley_storage::register_epoch_key;
use bexley_types::*;
use bytes::Bytes;

use crate::{fixtures::*, harness::*};

#[tokio::test]
async fn delivers_peer_frames_in_order() {
    let files = [NodeRole::Validator; 2].map(NodeFiles::create);
    let (sender_node, mut recipient) = (files[0].start().await, files[1].start().await);
    for (node, peer) in [(&sender_node, &recipient), (&recipient, &sender_node)] {
        let address = peer.handle.get_addresses().peer.to_string();
        node.emit_outputs([Output::AddPeer { peer: peer.node_key, address, is_persistent: false }])
            .await;
    }
    let recipients = vec![recipient.node_key];
    let send_frame = |index| Output::SendFrame {
        recipients: recipients.clone(),
        frame: Bytes::from(vec![index; 10]),
    };
    sender_node.emit_outputs((0..100).map(send_frame)).await;
    assert!(matches!(
        recipient.receive_input().await,
        Input::LinkChanged { is_connected: true, source: Some(source), .. } if source.is_loopback()
    ));
    for index in 0..100 {
        let Input::FrameReceived { sender, frame } = recipient.receive_input().await else {
            panic!("expected frame {index}");
        };
        assert_eq!((sender, &frame[..]), (sender_node.node_key, &[index; 10][..]));
    }
    // Each frame has a 4-byte prefix.
    recipient.wait_for_metric("bexley_peer_received_bytes_total 1400").await;
}

#[tokio::test]
async fn synced_records_and_blocks_survive_a_restart() {
    let files = NodeFiles::create(NodeRole::Validator);
    register_epoch_key(
        &files.config.data_directory,
        Epoch(0),
        &bexley_types::BlsPublicKey([1; 96]),
    )
    .unwrap();
    let mut node = files.start().await;
    let records = vec![vec![1], vec![2, 2]];
    node.emit_outputs(
        records.iter().cloned().map(Output::AppendVoteRecord).chain([Output::SyncVoteLog]),
    )
    .await;
    assert!(matches!(node.receive_input().await, Input::VoteLogSynced { record_count: 2 }));
    node.wait_for_metric("bexley_vote_log_sync_seconds_count 1").await;
    node.emit_outputs(finalize_empty_blocks(1..4)).await;
    drop(node);

    let (node, recovered_records) = files.start_and_inspect(|setup| setup.vote_records).await;
    assert_eq!(recovered_records, records);
    assert!(node.handle.get_store().read_block(Tier::Settlement, BlockHeight(3)).is_some());
}

#[tokio::test]
async fn tells_a_validator_repeatedly_that_disk_space_is_low() {
    let mut files = NodeFiles::create(NodeRole::Validator);
    files.config.limits.min_available_disk_bytes = 1 << 62;
    let mut node = files.start().await;
    for _ in 0..2 {
        assert!(matches!(node.receive_input().await, Input::DiskSpaceLow));
    }
}

#[tokio::test]
async fn publishes_events_within_the_process() {
    let files = NodeFiles::create(NodeRole::Matcher);
    let node = files.start().await;
    let mut events = node.handle.subscribe_events();
    node.emit_outputs(execute_log_block(1)).await;
    assert!(matches!(
        events.try_recv(),
        Ok(Event::OrderLogExecuted { height: BlockHeight(1), .. })
    ));
}

#[tokio::test]
async fn exports_replica_and_process_metrics() {
    let files = NodeFiles::create(NodeRole::Validator);
    let node = files.start().await;
    let metrics = [
        Metric::Counter { name: "fills_applied_total", increment: 2 },
        Metric::Counter { name: "fills_applied_total", increment: 3 },
        Metric::Gauge { name: "matcher_epoch", value: 7 },
        Metric::Duration { name: "stage_match_seconds", duration_us: 1_100 },
    ];
    node.emit_outputs(metrics.map(Output::RecordMetric)).await;
    let page = node.fetch_page("/metrics").await;
    for expected in [
        "\nbexley_fills_applied_total 5\n",
        "\nbexley_receipts_rejected_total 0\n",
        "\nbexley_damaged_blocks_total 0\n",
        "\nbexley_matcher_epoch 7\n",
        "\nbexley_stage_match_seconds_bucket{le=\"0.001\"} 0\n",
        "\nbexley_stage_match_seconds_bucket{le=\"0.00125\"} 1\n",
        "\nbexley_stage_match_seconds_bucket{le=\"10\"} 1\n",
        "\nbexley_settlement_height 42\n",
        "\nprocess_cpu_seconds_total ",
        "\nprocess_resident_memory_bytes ",
    ] {
        assert!(page.contains(expected), "{expected} is not in {page}");
    }
}

#[tokio::test]
async fn exports_the_unresolved_receipt_count_of_the_status() {
    let mut files = NodeFiles::create(NodeRole::Matcher);
    files.status.order_log = Some(files.status.settlement.clone());
    files.status.unresolved_receipt_count = 7;
    let page = files.start().await.fetch_page("/metrics").await;
    assert!(page.contains("\nbexley_unresolved_receipts 7\n"), "{page}");
}

#[tokio::test]
async fn runs_jobs_on_their_own_threads_and_stops_if_one_panics() {
    let files = NodeFiles::create(NodeRole::Validator);
    for (priority, expected) in [
        (JobPriority::Critical, "critical"),
        (JobPriority::Read, "read"),
        (JobPriority::Background, "background"),
    ] {
        let node = files.start().await;
        let (sender, receiver) = std::sync::mpsc::channel();
        let job: Job = Box::new(move |store| {
            let thread_name = std::thread::current().name().map(String::from);
            sender.send((thread_name, store.read_snapshot_chunk(SnapshotId::GENESIS, 0))).unwrap();
            panic!("an injected failure");
        });
        node.emit_outputs([Output::RunJob { priority, job }]).await;
        assert_eq!(receiver.recv().unwrap(), (Some(expected.into()), Some(vec![1])));
        assert!(matches!(*node.handle.wait().unwrap_err(), NodeError::Panicked { .. }));
    }
}
