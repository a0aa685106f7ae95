//! Accepts connections, answers their handshakes, and passes each WebSocket to the next worker.

use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{Request, State},
    response::Response,
    routing::get,
};
use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_node::{ConnectionLimit, ConnectionPermit};
use foldhash::HashMap;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use rustix::process::{Resource, getrlimit};
use serde_json::{Value, json};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc::UnboundedSender,
    time::interval,
};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tower_layer::Layer;

use super::{RelaySettings, channels::Channels, link::Link};
use crate::{
    limits::RateLimit,
    listener::{accept_stream, create_http_builder},
};

/// For the connections to the gateways, and those of the workers' runtimes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;
const ADDRESS_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// What a connection holds of its address's limits.
pub struct Peer {
    pub rate_limit: Arc<RateLimit>,
    _permit: ConnectionPermit,
    /// Its count is that of the connections.
    _token: Arc<()>,
}

pub struct UpgradedSocket {
    pub stream: std::net::TcpStream,
    pub unread_bytes: Vec<u8>,
    pub peer: Arc<Peer>,
}

struct Listener {
    channels: Arc<Channels>,
    workers: Vec<UnboundedSender<UpgradedSocket>>,
    upgrade_count: AtomicUsize,
    token: Arc<()>,
}

pub async fn accept_connections(
    listener: TcpListener,
    settings: RelaySettings,
    channels: Arc<Channels>,
    workers: Vec<UnboundedSender<UpgradedSocket>>,
) {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let descriptor_count = descriptor_count - RESERVED_DESCRIPTOR_COUNT.min(descriptor_count / 2);
    let max_connections = descriptor_count.min(settings.max_connections as u64) as usize;
    tracing::info!(max_connections, "the lesser of --max-connections and the descriptors applies");
    let limit = ConnectionLimit::without_descriptor_reserve(
        max_connections,
        settings.max_connections_per_address,
    );
    let state =
        Arc::new(Listener { channels, workers, upgrade_count: 0.into(), token: Arc::new(()) });
    let router = Router::new()
        .route("/v1/stream", get(open_stream))
        .route("/v1/status", get(get_status))
        .fallback(async || {
            ApiError::new(ErrorCode::NotFound, "a relay serves only /v1/stream and /v1/status")
        })
        .with_state(state.clone());
    let (builder, mut cleanup_timer) = (create_http_builder(), interval(ADDRESS_CLEANUP_INTERVAL));
    let mut rate_limits = HashMap::<IpAddr, Arc<RateLimit>>::default();
    loop {
        let (stream, source) = tokio::select! {
            connection = accept_stream(&listener) => connection,
            _ = cleanup_timer.tick() => {
                rate_limits.retain(|_, limit| Arc::strong_count(limit) > 1 || !limit.is_idle());
                continue;
            }
        };
        let Some(_permit) = limit.acquire_permit(source) else { continue };
        let create_limit = || RateLimit::new(settings.max_weight_per_second).into();
        let rate_limit = rate_limits.entry(source).or_insert_with(create_limit).clone();
        let peer = Arc::new(Peer { rate_limit, _permit, _token: state.token.clone() });
        let service = TowerToHyperService::new(Extension(peer).layer(router.clone()));
        tokio::spawn(builder.serve_connection(TokioIo::new(stream), service).with_upgrades());
    }
}

async fn get_status(State(state): State<Arc<Listener>>) -> Json<Value> {
    Json(json!({
        "chain_id": state.channels.pages.chain_id.get(),
        "is_ready": state.channels.links.iter().all(Link::is_connected),
        "connection_count": Arc::strong_count(&state.token) - 1,
        "topic_count": state.channels.count_topics(),
    }))
}

async fn open_stream(
    State(state): State<Arc<Listener>>,
    Extension(peer): Extension<Arc<Peer>>,
    request: Request,
) -> ApiResult<Response> {
    let response =
        create_response_with_body(&request, Body::empty).map_err(ApiError::for_argument)?;
    tokio::spawn(async move {
        let upgraded = hyper::upgrade::on(request).await.ok()?;
        let parts =
            upgraded.downcast::<TokioIo<TcpStream>>().expect("the listener made the stream");
        let (stream, unread_bytes) =
            (parts.io.into_inner().into_std().ok()?, parts.read_buf.to_vec());
        let worker =
            &state.workers[state.upgrade_count.fetch_add(1, Relaxed) % state.workers.len()];
        worker.send(UpgradedSocket { stream, unread_bytes, peer }).ok()
    });
    Ok(response)
}
