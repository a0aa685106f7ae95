//! `bexley relay`: serves the streams of gateways to many clients, and stores nothing. See `docs/relay.md`.
//!
//! | Threads | Work |
//! |---|---|
//! | `relay-upstream` | One subscription per topic at a gateway, and the pages of older messages |
//! | `relay-accept` | HTTP and WebSocket handshakes, at a lower priority |
//! | `relay-worker` | Each owns some clients, and writes to each one once per sweep |

mod channel;
mod channels;
mod client;
mod connection;
mod item;
mod link;
mod listener;
mod pages;
mod worker;

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    sync::Arc,
    thread,
};

use axum::http::{Uri, uri::Authority};
use bexley_node::AddressRange;
use clap::Args;
use tokio::runtime::{self, Runtime};

use crate::{GatewayError, listener::bind_listener, server::lower_thread_priority};
use channels::Channels;
use worker::Worker;

#[derive(Clone, Debug, Args)]
pub struct RelaySettings {
    /// The http:// URL of a gateway. Repeat it for failover; the first is tried first
    #[arg(long = "gateway", value_name = "URL", required = true, value_delimiter = ',', value_parser = parse_gateway_url)]
    pub gateways: Vec<Authority>,
    /// The address of the WebSocket endpoint, which has no TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9480")]
    pub listen: SocketAddr,
    /// The threads that write to clients [default: one per core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Further connections are closed at once, as are those beyond the descriptor limit
    #[arg(long, default_value_t = 250_000)]
    pub max_connections: usize,
    /// The connections of one IPv4 address or IPv6 /64
    #[arg(long, default_value_t = 12_000)]
    pub max_connections_per_address: usize,
    /// The rate limit of one address. A message weighs 1, and a gateway's read for it 4
    #[arg(long, default_value = "2000")]
    pub max_weight_per_second: NonZeroU32,
    /// A proxy's IP address or network. Limits count its requests for the client in X-Forwarded-For
    #[arg(long = "trusted-proxy", value_name = "ADDRESS", value_delimiter = ',')]
    pub trusted_proxies: Vec<AddressRange>,
}

fn parse_gateway_url(text: &str) -> Result<Authority, String> {
    let url = text.parse::<Uri>().ok().filter(|url| {
        url.scheme_str() == Some("http") && url.path() == "/" && url.query().is_none()
    });
    (url.and_then(|url| url.into_parts().authority)).ok_or("expected http://HOST:PORT".into())
}

/// Dropping it closes its connections, and must happen outside a Tokio runtime.
pub struct Relay {
    address: SocketAddr,
    _accept_runtime: Runtime,
    _upstream_runtime: Runtime,
    _workers: Vec<Worker>,
}

impl Relay {
    /// It returns before any gateway answers.
    pub fn start(settings: &RelaySettings) -> Result<Self, GatewayError> {
        let create_builder = |name| {
            let mut builder = runtime::Builder::new_multi_thread();
            builder.thread_name(name).worker_threads(1).enable_all();
            builder
        };
        let upstream_runtime = create_builder("relay-upstream").build()?;
        let accept_runtime =
            create_builder("relay-accept").on_thread_start(lower_thread_priority).build()?;
        let _runtime_guard = accept_runtime.enter();
        let (listener, address) = bind_listener(settings.listen).map_err(|source| {
            GatewayError::Bind { setting: "--listen", address: settings.listen, source }
        })?;
        let (channels, link_commands) =
            Channels::new(settings.gateways.clone(), upstream_runtime.handle().clone());
        let thread_count = settings.threads.map_or_else(thread::available_parallelism, Ok)?;
        let workers = (0..thread_count.get()).map(|_| Worker::spawn(channels.clone()));
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        for (link_index, commands) in link_commands.into_iter().enumerate() {
            upstream_runtime.spawn(link::run_link(channels.clone(), link_index, commands));
        }
        let batch_queues = workers.iter().map(|worker| worker.batches.clone()).collect();
        upstream_runtime.spawn(Arc::clone(&channels).publish_batches(batch_queues));
        upstream_runtime.spawn(Arc::clone(&channels).expire_channels());
        let socket_queues = workers.iter().map(|worker| worker.sockets.clone()).collect();
        accept_runtime.spawn(listener::accept_connections(
            listener,
            settings.clone(),
            channels,
            socket_queues,
        ));
        tracing::info!(%address, "the relay is listening");
        Ok(Self {
            address,
            _accept_runtime: accept_runtime,
            _upstream_runtime: upstream_runtime,
            _workers: workers,
        })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}
