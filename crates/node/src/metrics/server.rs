//! The HTTP endpoints `/metrics`, `/health` and `/ready`.
//!
//! A client that is not on loopback needs the bearer token, except for `/ready`. Connections are
//! limited in count and duration, so they cannot take the descriptors that storage and peers need.

use std::{hint::black_box, net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE},
    },
    middleware::{Next, from_fn},
    response::IntoResponse,
    routing::get,
};
use bexley_crypto::SecretSeed;
use bexley_types::client_protocol::NodeStatus;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use serde::Serialize;
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::sampled::sample_metrics;
use crate::{Staleness, context::NodeContext};

const MAX_CONNECTION_COUNT: usize = 64;
/// A connection serves one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn serve_metrics(
    context: Arc<NodeContext>,
    listener: TcpListener,
    token: Option<SecretSeed>,
) {
    let router =
        Router::new().route("/metrics", get(get_metrics)).route("/health", get(get_health));
    let (router, token) = (router.with_state(context.clone()), token.map(|token| token.0));
    let is_ready = move || context.status.list_unready_causes().is_empty();
    let probe_router = create_probe_router(is_ready);
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let authorize_request = move |request: Request, next: Next| async move {
            if is_authorized(address.ip(), request.headers(), token) {
                return Ok(next.run(request).await);
            }
            let message = "expected the token of metrics_token_file in an Authorization header\n";
            Err((StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], message))
        };
        let router = router.clone().route_layer(from_fn(authorize_request));
        let service = TowerToHyperService::new(router.merge(probe_router.clone()));
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move { drop((timeout(CONNECTION_TIMEOUT, connection).await, permit)) });
    }
}

/// Serves `/ready`, which reveals nothing else, for load balancers and container probes.
pub fn create_probe_router(is_ready: impl Fn() -> bool + Clone + Send + Sync + 'static) -> Router {
    let answer_probe = async move || match is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    Router::new().route("/ready", get(answer_probe))
}

pub(super) fn is_authorized(client: IpAddr, headers: &HeaderMap, token: Option<[u8; 32]>) -> bool {
    let compare_tokens = || {
        let text = headers.get(AUTHORIZATION)?.as_bytes().strip_prefix(b"Bearer ")?;
        let mut actual = [0; 32];
        hex::decode_to_slice(text, &mut actual).ok()?;
        // The duration must not depend on the index of the first difference.
        let pairs = actual.into_iter().zip(token?);
        Some(pairs.fold(0, |difference, (left, right)| black_box(difference | left ^ right)) == 0)
    };
    client.to_canonical().is_loopback() || compare_tokens() == Some(true)
}

async fn get_metrics(State(context): State<Arc<NodeContext>>) -> impl IntoResponse {
    // Encoding takes about a millisecond, which must not delay clients.
    let encode_text =
        move || context.metrics.registry.encode_text() + &sample_metrics(&context).encode_text();
    let text = tokio::task::spawn_blocking(encode_text).await;
    text.map(|text| ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
        .map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}

#[derive(Serialize)]
struct Health {
    #[serde(flatten)]
    status: NodeStatus,
    #[serde(flatten)]
    staleness: Staleness,
    unready_causes: Vec<&'static str>,
    /// It does not change the status code, because such a member still serves clients.
    voting_obstacle: Option<ObstacleView>,
}

#[derive(Serialize)]
struct ObstacleView {
    cause: &'static str,
    description: &'static str,
}

async fn get_health(State(context): State<Arc<NodeContext>>) -> impl IntoResponse {
    let (mut status, staleness) = (context.status.get_status(), context.status.get_staleness());
    let unready_causes = context.status.list_unready_causes();
    status.is_ready = unready_causes.is_empty();
    let code = if status.is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let voting_obstacle = (context.status.get_readiness().voting_obstacle)
        .map(|it| ObstacleView { cause: it.get_cause(), description: it.get_description() });
    (code, Json(Health { status, staleness, unready_causes, voting_obstacle }))
}
