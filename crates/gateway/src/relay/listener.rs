//! Accepts connections, answers their handshakes, and passes each WebSocket to the next worker.

use std::{
    net::IpAddr,
    num::NonZeroU32,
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
use bexley_node::{ConnectionLimit, create_probe_router};
use foldhash::HashMap;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use parking_lot::Mutex;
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
    client_gate::{AdmittedRequest, AdmittedSocket, ClientGate},
    limits::RateLimit,
    listener::{accept_stream, create_http_builder},
};

/// For the connections to the gateways, and those of the workers' runtimes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;
const ADDRESS_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// What a connection holds of its address's limits.
pub struct Peer {
    pub rate_limit: Arc<RateLimit>,
    _admission: AdmittedRequest,
}

pub struct UpgradedSocket {
    pub stream: std::net::TcpStream,
    pub unread_bytes: Vec<u8>,
    pub peer: Arc<Peer>,
}

struct Listener {
    channels: Arc<Channels>,
    workers: Vec<UnboundedSender<UpgradedSocket>>,
    gate: ClientGate,
    rate_limits: Mutex<HashMap<IpAddr, Arc<RateLimit>>>,
    max_weight_per_second: NonZeroU32,
    upgrade_count: AtomicUsize,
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
    let socket_limit = ConnectionLimit::without_descriptor_reserve(max_connections, usize::MAX);
    let max_count = settings.max_connections_per_address;
    let state = Arc::new(Listener {
        channels: channels.clone(),
        workers,
        gate: ClientGate::new(&settings.trusted_proxies, socket_limit, max_count),
        rate_limits: Mutex::default(),
        max_weight_per_second: settings.max_weight_per_second,
        upgrade_count: 0.into(),
    });
    let message = "a relay serves only /v1/stream, /v1/status and /ready";
    let router = Router::new()
        .route("/v1/stream", get(open_stream))
        .route("/v1/status", get(get_status))
        .fallback(async move || ApiError::new(ErrorCode::NotFound, message))
        .with_state(state.clone())
        .merge(create_probe_router(move || is_ready(&channels)));
    let (builder, mut cleanup_timer) = (create_http_builder(), interval(ADDRESS_CLEANUP_INTERVAL));
    loop {
        let (stream, address) = tokio::select! {
            connection = accept_stream(&listener) => connection,
            _ = cleanup_timer.tick() => {
                let mut limits = state.rate_limits.lock();
                limits.retain(|_, limit| Arc::strong_count(limit) > 1 || !limit.is_idle());
                continue;
            }
        };
        let Some(socket) = state.gate.admit_socket(address) else { continue };
        let service = TowerToHyperService::new(Extension(socket).layer(router.clone()));
        tokio::spawn(builder.serve_connection(TokioIo::new(stream), service).with_upgrades());
    }
}

fn is_ready(channels: &Channels) -> bool {
    channels.links.iter().all(Link::is_connected)
}

async fn get_status(State(state): State<Arc<Listener>>) -> Json<Value> {
    Json(json!({
        "chain_id": state.channels.pages.chain_id.get(),
        "is_ready": is_ready(&state.channels),
        "connection_count": state.gate.count_sockets(),
        "topic_count": state.channels.count_topics(),
    }))
}

async fn open_stream(
    State(state): State<Arc<Listener>>,
    Extension(socket): Extension<Arc<AdmittedSocket>>,
    request: Request,
) -> ApiResult<Response> {
    let admission = state.gate.admit_request(socket, request.headers())?;
    let create_limit = || RateLimit::new(state.max_weight_per_second).into();
    let rate_limit =
        state.rate_limits.lock().entry(admission.source).or_insert_with(create_limit).clone();
    let peer = Arc::new(Peer { rate_limit, _admission: admission });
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
