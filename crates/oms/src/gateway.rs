//! A client of the gateways' REST and WebSocket API. Each call has a timeout and a size limit.
//!
//! All calls go to one gateway, so that no answer is older than an earlier one. Only the tracker
//! selects another, and it then starts its reads again.

use std::{
    collections::BTreeSet,
    error::Error,
    io,
    iter::successors,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_api::{Account, ErrorCode, MessageBody, ServerMessage, Status};
use futures_util::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Uri, body::Bytes, http::uri::InvalidUri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{
        Client,
        connect::{HttpConnector, dns::GaiResolver},
    },
    rt::TokioExecutor,
};
use parking_lot::Mutex;
use rustls::ClientConfig;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;
use tokio::{
    net::TcpStream,
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_tungstenite::{
    Connector, MaybeTlsStream, WebSocketStream, client_async_tls_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};
use tower_service::Service;

use crate::{
    error::{BoxedError, OrderError, OrderResult, StartError},
    tls::create_tls_config,
};

/// The most items in a page.
pub const MAX_LIMIT: usize = 1000;
pub const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A stream fails after 8 s of silence, like a call.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_UNANSWERED_PROBE_COUNT: u32 = 3;
/// The gateway answers it without weight. A ping would close the socket of a rate-limited address.
const PROBE_CALL: &str = r#"{"op":"unsubscribe","topic":"blocks"}"#;
pub const RATE_LIMIT_DELAY: Duration = Duration::from_millis(10);
const MAX_CONCURRENT_RETRY_COUNT: usize = 16;
/// Each takes a file descriptor, as does each idle connection.
const MAX_CONCURRENT_CALL_COUNT: usize = 128;
/// The addresses of a host name share it, so a silent one leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A snapshot of a million orders is one frame, and their cancellation one page of the history.
const MAX_MESSAGE_BYTES: usize = 512 << 20;

type HttpClient = Client<HttpsConnector<HttpConnector>, Empty<Bytes>>;

pub struct GatewayClient {
    urls: Vec<String>,
    /// Counts the selections. Modulo the number of `urls`, it is the index of the gateway in use.
    pub selection: watch::Sender<usize>,
    /// Whether no usable gateway retained every fill at the last selection.
    accepts_pruning: AtomicBool,
    /// The gateways with which the tracker has failed to synchronize since it last succeeded.
    failed_urls: Mutex<BTreeSet<String>>,
    tls_config: Arc<ClientConfig>,
    client: Mutex<HttpClient>,
    /// Rate-limited calls repeat in the order of their arrival, so that none starves.
    retry_permits: Semaphore,
    call_permits: Semaphore,
}

pub struct GatewayStream {
    socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    next_probe_at: Instant,
    unanswered_probe_count: u32,
}

impl GatewayClient {
    /// `urls` is not empty. It trusts the system's certificates, or those in `SSL_CERT_FILE`.
    pub fn new(urls: &[String]) -> Result<Self, StartError> {
        let has_scheme = |url: &&String| url.starts_with("http://") || url.starts_with("https://");
        if let Some(url) = urls.iter().find(|url| !has_scheme(url)) {
            let reason = format!("{url} does not start with http:// or https://");
            return Err(StartError::Gateway { reason });
        }
        let tls_config = create_tls_config();
        Ok(Self {
            urls: urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            selection: watch::Sender::new(urls.len() - 1),
            accepts_pruning: false.into(),
            failed_urls: Default::default(),
            client: create_http_client(&tls_config).into(),
            tls_config: Arc::new(tls_config),
            retry_permits: Semaphore::new(MAX_CONCURRENT_RETRY_COUNT),
            call_permits: Semaphore::new(MAX_CONCURRENT_CALL_COUNT),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.urls[*self.selection.borrow() % self.urls.len()]
    }

    /// Records that the tracker's connection to the gateway in use has failed.
    pub fn record_failure(&self, was_synced: bool) {
        let mut failed_urls = self.failed_urls.lock();
        match was_synced {
            true => failed_urls.clear(),
            false => _ = failed_urls.insert(self.get_url().to_owned()),
        }
    }

    /// Selects the next gateway that follows `chain_id` and has current data, and returns its view
    /// of `account`. It prefers one that retains every fill, unless it is in `failed_urls`. It
    /// tries the one in use last, and at the start the first one first.
    pub async fn select_gateway(
        &self,
        chain_id: &str,
        account: u32,
    ) -> Result<Account, StartError> {
        self.discard_connections();
        let (first_selection, mut reasons) = (*self.selection.borrow() + 1, Vec::new());
        let (mut is_transient, mut candidate) = (false, None);
        for selection in (first_selection..).take(self.urls.len()) {
            let url = &self.urls[selection % self.urls.len()];
            match self.check_gateway(url, chain_id, account).await {
                Ok((status, view)) => {
                    let has_pruned = check_first_fill(&status).is_err();
                    if !has_pruned && !self.failed_urls.lock().contains(url) {
                        candidate = Some((selection, view, false));
                        break;
                    }
                    candidate.get_or_insert((selection, view, has_pruned));
                }
                Err(error) => {
                    is_transient |= matches!(error, OrderError::Gateway { is_transient: true, .. });
                    reasons.push(format!("{url}: {error}"));
                }
            }
        }
        if let Some((selection, view, has_pruned)) = candidate {
            reasons.iter().for_each(|reason| tracing::warn!("skipped the gateway {reason}"));
            self.accepts_pruning.store(has_pruned, Relaxed);
            self.selection.send_replace(selection);
            return Ok(view);
        }
        let reason = reasons.join("; ");
        Err(match is_transient {
            true => StartError::GatewayNotReady { reason },
            false => StartError::Gateway { reason },
        })
    }

    /// `is_ready` is false during a settlement halt, in which trading continues. So this makes the
    /// reads that the tracker needs instead.
    async fn check_gateway(
        &self,
        url: &str,
        chain_id: &str,
        account: u32,
    ) -> OrderResult<(Status, Account)> {
        let status: Status = self.get_json_from(url, "/status").await?;
        if status.chain_id != chain_id {
            let reason = format!("its chain ID is {}; expected {chain_id}", status.chain_id);
            return Err(OrderError::for_gateway(reason));
        }
        check_log_current(&status)?;
        let path = format!("/accounts/{account}");
        self.get_json_from::<IgnoredAny>(url, &format!("{path}/fills?limit=1")).await?;
        Ok((status, self.get_json_from(url, &path).await?))
    }

    /// A fault that silences one pooled connection, such as a NAT's restart, silences all of them.
    fn discard_connections(&self) {
        *self.client.lock() = create_http_client(&self.tls_config);
    }

    /// `path` is relative to `/v1`, and includes the query.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> OrderResult<T> {
        self.get_json_from(self.get_url(), path).await
    }

    async fn get_json_from<T: DeserializeOwned>(&self, url: &str, path: &str) -> OrderResult<T> {
        let (mut last_refusal, mut permit) = (None, None);
        let call = timeout(CALL_TIMEOUT, async {
            loop {
                match self.send_call(url, path).await.map_err(describe_failure)? {
                    Err(error) if error.code == ErrorCode::RateLimited => {
                        last_refusal = Some(error)
                    }
                    result => return result.map_err(OrderError::from),
                }
                if permit.is_none() {
                    permit = self.retry_permits.acquire().await.ok();
                }
                sleep(RATE_LIMIT_DELAY).await;
            }
        });
        call.await.unwrap_or_else(|elapsed| {
            Err(last_refusal.map(OrderError::from).unwrap_or_else(|| {
                self.discard_connections();
                describe_failure(elapsed.into())
            }))
        })
    }

    async fn send_call<T: DeserializeOwned>(
        &self,
        url: &str,
        path: &str,
    ) -> Result<bexley_api::ApiResult<T>, BoxedError> {
        let uri: Uri = format!("{url}/v1{path}").parse()?;
        let _permit = self.call_permits.acquire().await?;
        let response = self.client.lock().get(uri);
        let (head, body) = response.await?.into_parts();
        let body = Limited::new(body, MAX_MESSAGE_BYTES).collect().await?.to_bytes();
        Ok(match head.status.is_success() {
            true => Ok(serde_json::from_slice(&body)?),
            false => match serde_json::from_slice(&body) {
                // A proxy answers for a gateway that is down.
                Err(_) if head.status.is_server_error() => {
                    return Err(format!("the HTTP status is {}", head.status).into());
                }
                error => Err(error?),
            },
        })
    }

    pub async fn get_status(&self) -> OrderResult<Status> {
        self.get_json("/status").await
    }

    /// Fails if the gateway's order log is stale, or if it has begun to delete fills since its selection.
    pub async fn check_health(&self) -> OrderResult<Status> {
        let status = self.get_status().await?;
        if !self.accepts_pruning.load(Relaxed) {
            check_first_fill(&status)?;
        }
        check_log_current(&status).map(|()| status)
    }

    /// Fails if the gateway has deleted fills, because its pages would then omit them silently.
    pub async fn check_retention(&self) -> OrderResult<()> {
        check_first_fill(&self.get_status().await?)
    }

    pub async fn wait_for_status(
        &self,
        is_expected: impl Fn(&Status) -> bool,
    ) -> OrderResult<Status> {
        run_with_timeout(async {
            loop {
                let status = self.get_status().await?;
                if is_expected(&status) {
                    return Ok(status);
                }
                sleep(STATUS_POLL_INTERVAL).await;
            }
        })
        .await
    }

    pub async fn open_stream(&self) -> OrderResult<GatewayStream> {
        let url = format!("{}/v1/stream", self.get_url().replacen("http", "ws", 1));
        let connector = Some(Connector::Rustls(self.tls_config.clone()));
        let limit = Some(MAX_MESSAGE_BYTES);
        let config = WebSocketConfig::default().max_frame_size(limit).max_message_size(limit);
        let connect = async {
            let stream = create_tcp_connector(GaiResolver::new())
                .call(self.get_url().parse()?)
                .await?
                .into_inner();
            Ok(client_async_tls_with_config(url, stream, Some(config), connector).await?)
        };
        let (socket, _) = run_with_timeout(connect).await?;
        let next_probe_at = Instant::now() + PROBE_INTERVAL;
        Ok(GatewayStream { socket, next_probe_at, unanswered_probe_count: 0 })
    }
}

impl GatewayStream {
    pub async fn subscribe_topic(&mut self, topic: &str, after: Option<u64>) -> OrderResult<()> {
        let after = after.map(|height| height.to_string());
        let call = json!({ "op": "subscribe", "topic": topic, "after": after });
        self.send_text(call.to_string()).await
    }

    async fn send_probe(&mut self) -> OrderResult<()> {
        if self.unanswered_probe_count == MAX_UNANSWERED_PROBE_COUNT {
            return Err(OrderError::for_gateway(format!(
                "the stream was silent for {CALL_TIMEOUT:?}"
            )));
        }
        self.unanswered_probe_count += 1;
        self.next_probe_at = Instant::now() + PROBE_INTERVAL;
        self.send_text(PROBE_CALL.into()).await
    }

    async fn send_text(&mut self, text: String) -> OrderResult<()> {
        let message = Message::text(text);
        run_with_timeout(async { Ok(self.socket.send(message).await?) }).await
    }

    /// Returns a topic and its message. An `error` message is an `Err`. It is cancel-safe.
    pub async fn receive_message(&mut self) -> OrderResult<(String, MessageBody)> {
        loop {
            let Ok(frame) = timeout_at(self.next_probe_at, self.socket.next()).await else {
                self.send_probe().await?;
                continue;
            };
            let frame = frame.ok_or_else(|| OrderError::for_gateway("the stream was closed"))?;
            (self.next_probe_at, self.unanswered_probe_count) =
                (Instant::now() + PROBE_INTERVAL, 0);
            let Message::Text(text) = frame.map_err(OrderError::for_gateway)? else { continue };
            let ServerMessage { topic, body, .. } =
                serde_json::from_str(&text).map_err(OrderError::for_gateway)?;
            return match body {
                MessageBody::Error(error) => Err(error.into()),
                MessageBody::Unsubscribed => continue,
                body => Ok((topic.map(|topic| topic.to_string()).unwrap_or_default(), body)),
            };
        }
    }
}

fn create_tcp_connector<R>(resolver: R) -> HttpConnector<R> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector
}

fn create_http_client(tls_config: &ClientConfig) -> HttpClient {
    let connector = HttpsConnectorBuilder::new().with_tls_config(tls_config.clone());
    let connector = connector
        .https_or_http()
        .enable_http1()
        .wrap_connector(create_tcp_connector(GaiResolver::new()));
    Client::builder(TokioExecutor::new())
        .pool_max_idle_per_host(MAX_CONCURRENT_CALL_COUNT / 2)
        .build(connector)
}

fn check_log_current(status: &Status) -> OrderResult<()> {
    match status.is_log_stale {
        true => Err(bexley_api::ApiError::for_stale("the order log").into()),
        false => Ok(()),
    }
}

fn check_first_fill(status: &Status) -> OrderResult<()> {
    check_fills_after(status, 0)
}

/// Fails unless the gateway retains the fills of every block above `last_height`.
pub fn check_fills_after(status: &Status, last_height: u64) -> OrderResult<()> {
    match status.first_fill_height.0 {
        height if height.saturating_sub(1) <= last_height => Ok(()),
        height => {
            let message = format!(
                "it has deleted the fills below height {height}; use a gateway with fill_retention_hours = 0"
            );
            Err(bexley_api::ApiError::new(ErrorCode::FillPruned, message).into())
        }
    }
}

async fn run_with_timeout<T>(call: impl Future<Output = Result<T, BoxedError>>) -> OrderResult<T> {
    timeout(CALL_TIMEOUT, call).await.map_err(OrderError::for_gateway)?.map_err(describe_failure)
}

fn describe_failure(error: BoxedError) -> OrderError {
    let causes = successors(error.source(), |&cause| cause.source());
    let reason = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
    OrderError::Gateway { reason, code: None, is_transient: !is_misconfiguration(&*error) }
}

/// Returns whether `error` shows a malformed URL, a TLS mismatch, or a server that is no gateway.
fn is_misconfiguration(error: &(dyn Error + 'static)) -> bool {
    // The `source` of an `io::Error` skips the error that it wraps.
    let wrapped = error.downcast_ref().and_then(io::Error::get_ref).map(|it| it as &dyn Error);
    error.is::<InvalidUri>()
        || error.is::<rustls::Error>()
        || error.is::<serde_json::Error>()
        || wrapped.or(error.source()).is_some_and(is_misconfiguration)
}

#[cfg(test)]
pub mod tests;
