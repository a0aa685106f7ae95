//! One HTTP call per connection, from a chosen loopback address.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use bexley_cluster::{Cluster, NodeProcess};
use bexley_node::NodeRole;
use bexley_types::{SignedRequest, encode_value};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

/// So that an unread response stays in the gateway, and not in this machine's kernel.
const RECEIVE_BUFFER_BYTES: u32 = 16 << 10;

#[derive(Clone, Copy)]
pub struct GatewayClient {
    gateway_address: SocketAddr,
    source_address: Ipv4Addr,
}

impl GatewayClient {
    /// A gateway limits each source address separately.
    pub fn new(cluster: &Cluster, source_address: Ipv4Addr) -> Result<Self> {
        let url = (cluster.list_nodes(NodeRole::Gateway))
            .filter(|node| NodeProcess::find(&cluster.get_node_directory(node)).is_some())
            .find_map(|node| node.url.as_deref())
            .context("the cluster has no gateway that runs on this machine")?;
        let port = url.rsplit(':').next().unwrap_or_default().parse()?;
        let gateway_address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        Ok(Self { gateway_address, source_address })
    }

    /// `target` is a method and a path. The caller reads the response, or does not.
    pub async fn start_call(self, target: &str, body: &str) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket.bind((self.source_address, 0).into())?;
        let mut stream = socket.connect(self.gateway_address).await?;
        let call = format!(
            "{target} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            self.gateway_address,
            body.len()
        );
        stream.write_all(call.as_bytes()).await?;
        Ok(stream)
    }

    pub async fn submit_request(self, signed: &SignedRequest) -> Result<()> {
        let body = format!(r#"{{"borsh":"{}"}}"#, hex::encode(encode_value(signed)));
        self.complete_call("POST /v1/requests", &body).await
    }

    /// Fails unless the status is 200.
    pub async fn complete_call(self, target: &str, body: &str) -> Result<()> {
        let mut response = Vec::new();
        self.start_call(target, body).await?.read_to_end(&mut response).await?;
        let last_line = response.rsplit(|byte| *byte == b'\n').next().unwrap_or_default();
        ensure!(response.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(last_line));
        Ok(())
    }
}
