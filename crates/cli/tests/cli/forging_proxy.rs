//! Proxies on a test cluster's client ports, through which one node gives false answers.

use std::{
    fs,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use bexley_cluster::{PortReservation, operator::NodeKeys, reserve_ports};
use bexley_network::{ClientAcceptor, FrameReader, FrameWriter, connect_to_node};
use bexley_types::{
    NodeKey,
    client_protocol::{Call, ClientFrame, Response, ServerFrame},
    decode_value, encode_value,
};
use tokio::{net::TcpListener, runtime::Runtime};

use crate::support::{TestCluster, Workspace};

type Forgery = fn(&mut Response);

/// The faulty node is the first whose response `forge` changes, so a command cannot avoid it.
struct Fault {
    forge: Forgery,
    node_key: Option<NodeKey>,
}

pub struct ProxiedCluster {
    pub test: TestCluster,
    fault: Arc<Mutex<Fault>>,
    _runtime: Runtime,
    _ports: PortReservation,
}

impl ProxiedCluster {
    pub fn start(options: &str) -> Self {
        let test = TestCluster::generate(Workspace::new(), options);
        let (cluster, chain_id) = (&test.cluster, test.cluster.genesis.compute_chain_id());
        let fault = Arc::new(Mutex::new(Fault { forge: |_| {}, node_key: None }));
        let (runtime, ports) = (Runtime::new().unwrap(), reserve_ports(14).unwrap());
        for (node, port) in cluster.manifest.nodes.iter().zip(ports.base_port..) {
            let (path, address) = (cluster.get_config_path(node), format!("127.0.0.1:{port}"));
            let settings = format!(
                "\nclient_listen_address = {address:?}\npublic_client_address = {:?}\n#",
                node.client_address
            );
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replace("\nclient_listen_address", &settings)).unwrap();
            let keys = NodeKeys::for_config(&cluster.load_node_config(node).unwrap());
            let seed = keys.key_directory.read_node_seed().unwrap();
            let listener = runtime.block_on(TcpListener::bind(&node.client_address)).unwrap();
            let (node_key, fault) = (node.node_key, fault.clone());
            runtime.spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    let (address, fault) = (address.clone(), fault.clone());
                    let acceptor = ClientAcceptor::new(&seed, chain_id);
                    tokio::spawn(async move {
                        let inner = connect_to_node(&address, &node_key, &chain_id).await?;
                        let outer = acceptor.accept(stream).await?;
                        let forge = |frame: &_| fault.lock().unwrap().forge_frame(node_key, frame);
                        tokio::select! {
                            result = forward_frames(outer.0, inner.1, request_whole_lists) => result,
                            result = forward_frames(inner.0, outer.1, forge) => result,
                        }
                    });
                }
            });
        }
        test.start_nodes(None);
        Self { test, fault, _runtime: runtime, _ports: ports }
    }

    /// Applies the current forgery at `node_key` only.
    pub fn set_faulty_node(&self, node_key: NodeKey) {
        self.fault.lock().unwrap().node_key = Some(node_key);
    }

    /// Makes the previous faulty node honest.
    pub fn set_forgery(&self, forge: Forgery) -> &TestCluster {
        *self.fault.lock().unwrap() = Fault { forge, node_key: None };
        &self.test
    }
}

impl Fault {
    fn forge_frame(&mut self, node_key: NodeKey, bytes: &[u8]) -> Vec<u8> {
        let mut frame: ServerFrame = decode_value(bytes).unwrap();
        (self.forge)(&mut frame.response);
        let forged = encode_value(&frame);
        let is_faulty = forged != bytes && *self.node_key.get_or_insert(node_key) == node_key;
        if is_faulty { forged } else { bytes.to_vec() }
    }
}

/// Makes each node answer like one of wire version 2, so that a forgery of `Ledger` also reaches a page's read.
fn request_whole_lists(bytes: &[u8]) -> Vec<u8> {
    let mut frame: ClientFrame = decode_value(bytes).unwrap();
    if let Call::Query(query) = &mut frame.call
        && let Some(substitute) = query.to_wire_version_2()
    {
        *query = substitute;
    }
    encode_value(&frame)
}

async fn forward_frames(
    mut reader: FrameReader,
    mut writer: FrameWriter,
    transform: impl Fn(&[u8]) -> Vec<u8>,
) -> Result<()> {
    loop {
        writer.queue_frame(&transform(&reader.read_frame().await?.context("closed")?));
        writer.flush().await?;
    }
}
