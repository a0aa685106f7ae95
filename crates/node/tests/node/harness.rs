//! A node whose replica passes its inputs to the test, and emits the outputs that the test queues.

use std::{
    fs,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bexley_crypto::NativeCrypto;
use bexley_network::{FrameReader, FrameWriter, connect_to_node};
use bexley_node::{
    NodeConfig, NodeError, NodeHandle, NodeOptions, NodeRole, keys::KeyDirectory, start_node,
};
use bexley_replica::{Caller, Input, Now, Output, Replica, ReplicaSetup};
use bexley_storage::write_snapshot_file;
use bexley_types::{client_protocol::*, merkle::MerkleTree, *};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use crate::fixtures::{create_genesis, create_request};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn await_result<T>(future: impl Future<Output = T>) -> T {
    timeout(TEST_TIMEOUT, future).await.expect("no result within TEST_TIMEOUT")
}

pub async fn wait_until(mut is_satisfied: impl AsyncFnMut() -> bool) {
    await_result(async {
        while !is_satisfied().await {
            sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

pub async fn connect_client(
    node: &NodeHandle,
    node_key: &NodeKey,
) -> Option<(FrameReader, FrameWriter)> {
    let address = node.get_addresses().client.to_string();
    connect_to_node(&address, node_key, &node.get_genesis().compute_chain_id()).await.ok()
}

/// Makes the replica emit_outputs the queued outputs. As a cancel, it passes a full query queue.
fn create_trigger() -> Query {
    create_request(u64::MAX, true)
}

struct ScriptedReplica {
    inputs: mpsc::UnboundedSender<Input>,
    outputs: Arc<Mutex<Vec<Output>>>,
    status: NodeStatus,
}

fn is_answered_at_once(input: &Input) -> bool {
    !matches!(input, Input::RequestReceived { signed, .. } if Some(signed) != create_trigger().get_request())
}

impl Replica for ScriptedReplica {
    fn handle_input(&mut self, _: Now, input: Input, outputs: &mut Vec<Output>) {
        match input {
            Input::QueryReceived { caller, query: Query::GetStatus }
            | Input::RequestReceived { caller, .. }
                if is_answered_at_once(&input) =>
            {
                outputs.append(&mut self.outputs.lock());
                let response = Response::Status(Box::new(self.get_status()));
                outputs.push(Output::Respond { caller, response });
            }
            input => _ = self.inputs.send(input),
        }
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Output>) {}

    fn get_deadline(&self) -> MonotonicTime {
        MonotonicTime::MAX
    }

    fn get_status(&self) -> NodeStatus {
        self.status.clone()
    }
}

pub fn create_ready_status() -> NodeStatus {
    NodeStatus {
        is_ready: true,
        matcher_epoch: Epoch(0),
        book_generation: BookGeneration(0),
        settlement: ChainStatus {
            height: BlockHeight(42),
            block_digest: Digest::ZERO,
            timestamp: Timestamp(UNIX_EPOCH.elapsed().unwrap().as_micros() as u64),
            view: View(0),
            is_voting: true,
            is_leader: false,
            is_archive: false,
        },
        order_log: None,
        log_position: None,
        accepts_requests: false,
        unresolved_receipt_count: 0,
    }
}

/// A node's genesis files, node key and configuration.
pub struct NodeFiles {
    pub directory: TempDir,
    pub config: NodeConfig,
    pub node_key: NodeKey,
    /// What the scripted replica reports.
    pub status: NodeStatus,
}

impl NodeFiles {
    pub fn create(role: NodeRole) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let mut config = NodeConfig::new("test-0", role, address, address);
        config.metrics_address = Some(address);
        // The scripted replica makes no block, and must not become stale during a test.
        config.settlement.idle_block_interval_us = 3_600 * SECOND_US;
        config.resolve_paths(directory.path());
        let manifest =
            write_snapshot_file(&config.genesis_snapshot_file, &mut [vec![1]].into_iter());
        let genesis = create_genesis(MerkleTree::new(manifest.unwrap()).get_root());
        fs::write(&config.genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
        let seed = KeyDirectory::new(&config.key_directory).create_node_seed().unwrap();
        let node_key = NativeCrypto::new_shared().create_ed25519_signer(&seed).get_public_key();
        Self { directory, config, node_key, status: create_ready_status() }
    }

    /// `load_state` stands for the replay.
    pub fn try_start(
        &self,
        handles_signals: bool,
        load_state: impl FnOnce(ReplicaSetup) -> Result<(), String> + Send + 'static,
    ) -> Result<TestNode, NodeError> {
        let (input_sender, inputs) = mpsc::unbounded_channel();
        let outputs = Arc::default();
        let replica = ScriptedReplica {
            inputs: input_sender,
            outputs: Arc::clone(&outputs),
            status: self.status.clone(),
        };
        let mut options = NodeOptions::new(|setup, _, _| {
            load_state(setup).map(|()| Box::new(replica) as Box<dyn Replica>)
        });
        options.handles_signals = handles_signals;
        let handle = start_node(self.config.clone(), options)?;
        Ok(TestNode { handle, node_key: self.node_key, inputs, outputs })
    }

    pub async fn start(&self) -> TestNode {
        self.start_and_inspect(|_| ()).await.0
    }

    pub async fn start_and_inspect<T: Send + 'static>(
        &self,
        inspect_setup: impl FnOnce(ReplicaSetup) -> T + Send + 'static,
    ) -> (TestNode, T) {
        let (sender, receiver) = oneshot::channel();
        let load_state = |setup| sender.send(inspect_setup(setup)).map_err(|_| String::new());
        let node = self.try_start(false, load_state).unwrap();
        node.wait_until_ready().await;
        (node, receiver.await.unwrap())
    }
}

pub struct TestNode {
    pub handle: NodeHandle,
    pub node_key: NodeKey,
    inputs: mpsc::UnboundedReceiver<Input>,
    outputs: Arc<Mutex<Vec<Output>>>,
}

impl TestNode {
    pub async fn wait_until_ready(&self) {
        wait_until(async || self.handle.get_status().is_ready).await;
    }

    /// Returns once the driver has applied `outputs`.
    pub async fn emit_outputs(&self, outputs: impl IntoIterator<Item = Output>) {
        self.outputs.lock().extend(outputs);
        await_result(self.handle.query(create_trigger())).await;
    }

    pub async fn receive_input(&mut self) -> Input {
        await_result(self.inputs.recv()).await.expect("the replica is running")
    }

    pub async fn receive_query(&mut self) -> (Caller, Query) {
        match self.receive_input().await {
            Input::QueryReceived { caller, query } => (caller, query),
            Input::RequestReceived { caller, signed, predecessor_ids } => match predecessor_ids[..]
            {
                [] => (caller, Query::SubmitRequest(signed)),
                _ => (caller, Query::SubmitRequestAfter { signed, predecessor_ids }),
            },
            Input::DiskSpaceLow => Box::pin(self.receive_query()).await,
            _ => panic!("expected a query"),
        }
    }

    pub async fn connect(&self) -> TestClient {
        self.try_connect().await.expect("the node accepts the connection")
    }

    pub async fn try_connect(&self) -> Option<TestClient> {
        let (reader, writer) = connect_client(&self.handle, &self.node_key).await?;
        Some(TestClient { reader, writer })
    }

    /// Returns the whole HTTP response.
    pub async fn fetch_page(&self, path: &str) -> String {
        let mut stream =
            TcpStream::connect(self.handle.get_addresses().metrics.unwrap()).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut response = String::new();
        await_result(stream.read_to_string(&mut response)).await.unwrap();
        response
    }

    pub async fn wait_for_metric(&self, line: &str) {
        wait_until(async || self.fetch_page("/metrics").await.lines().any(|text| text == line))
            .await;
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.handle.stop();
        _ = self.handle.wait();
    }
}

pub struct TestClient {
    reader: FrameReader,
    writer: FrameWriter,
}

impl TestClient {
    pub async fn send_frame(&mut self, frame: &[u8]) {
        self.writer.queue_frame(frame);
        // The node may close the connection before it has read a refused frame.
        _ = self.writer.flush().await;
    }

    pub async fn send_call(&mut self, call_id: u64, call: Call) {
        self.send_frame(&encode_value(&ClientFrame { call_id, call })).await;
    }

    /// Sends the call together with the next one.
    pub fn queue_call(&mut self, call_id: u64, call: Call) {
        self.writer.queue_frame(&encode_value(&ClientFrame { call_id, call }));
    }

    pub async fn subscribe(&mut self, call_id: u64, subscription: Subscription) {
        self.send_call(call_id, Call::Subscribe(subscription)).await;
    }

    pub async fn receive_frame(&mut self) -> ServerFrame {
        let frame = await_result(self.reader.read_frame()).await.unwrap().expect("an open stream");
        decode_value(&frame).unwrap()
    }

    pub async fn receive_response(&mut self, expected_call_id: u64) -> Response {
        let ServerFrame { call_id, response } = self.receive_frame().await;
        assert_eq!(call_id, expected_call_id, "{response:?}");
        response
    }

    /// Asserts that the next response is that of a new query, which follows every earlier call.
    pub async fn assert_idle(&mut self) {
        self.send_call(u64::MAX, Call::Query(Query::GetStatus)).await;
        assert!(matches!(self.receive_response(u64::MAX).await, Response::Status(_)));
    }
}
