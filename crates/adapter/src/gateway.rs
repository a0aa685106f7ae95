//! A client of the gateways' REST and WebSocket API. Each call has a timeout and a size limit.
//!
//! All calls go to one gateway, so that no answer is older than an earlier one. Only the tracker
//! selects another, and it then starts its reads again.

use std::{iter::successors, sync::Arc, time::Duration};

use axum::{body::Bytes, http::Uri};
use bexley_api::{MessageBody, ServerMessage, Status};
use futures_util::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Empty, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_tungstenite::{
    Connector, MaybeTlsStream, WebSocketStream, connect_async_tls_with_config, tungstenite::Message,
};

use crate::error::{ApiError, ApiResult, BoxedError, StartError};

const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The gateway sends a ping every 20 s.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RESPONSE_BYTES: usize = 32 << 20;

pub struct GatewayClient {
    urls: Vec<String>,
    /// Counts the selections. Modulo the number of `urls`, it is the index of the gateway in use.
    pub selection: watch::Sender<usize>,
    tls_config: Arc<ClientConfig>,
    client: Client<HttpsConnector<HttpConnector>, Empty<Bytes>>,
}

pub struct GatewayStream {
    socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    idle_deadline: Instant,
}

impl GatewayClient {
    /// `urls` is not empty. It trusts the system's certificates, or those in `SSL_CERT_FILE`.
    pub fn new(urls: &[String]) -> Result<Self, StartError> {
        let has_scheme = |url: &&String| url.starts_with("http://") || url.starts_with("https://");
        if let Some(url) = urls.iter().find(|url| !has_scheme(url)) {
            let reason = format!("{url} does not start with http:// or https://");
            return Err(StartError::Gateway { reason });
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        #[allow(deprecated, reason = "the ring provider has no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls_config = (ClientConfig::builder_with_provider(provider))
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls_config.clone());
        Ok(Self {
            urls: urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            selection: watch::Sender::new(urls.len() - 1),
            tls_config: Arc::new(tls_config),
            client: Client::builder(TokioExecutor::new())
                .build(connector.https_or_http().enable_http1().build()),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.urls[*self.selection.borrow() % self.urls.len()]
    }

    /// Selects the next gateway that follows `chain_id` and retains every fill. It tries the one in
    /// use last, and at the start the first one first.
    pub async fn select_gateway(&self, chain_id: &str) -> Result<(), StartError> {
        let (first_selection, mut reasons) = (*self.selection.borrow() + 1, Vec::new());
        for selection in (first_selection..).take(self.urls.len()) {
            let url = &self.urls[selection % self.urls.len()];
            match self.check_gateway(url, chain_id).await {
                Ok(()) => {
                    reasons
                        .iter()
                        .for_each(|reason| tracing::warn!("skipped the gateway {reason}"));
                    self.selection.send_replace(selection);
                    return Ok(());
                }
                Err(error) => reasons.push(format!("{url}: {error}")),
            }
        }
        Err(StartError::Gateway { reason: reasons.join("; ") })
    }

    async fn check_gateway(&self, url: &str, chain_id: &str) -> ApiResult<()> {
        let status: Status = self.get_json_from(url, "/status").await?;
        if status.chain_id != chain_id {
            let reason = format!("its chain ID is {}; expected {chain_id}", status.chain_id);
            return Err(ApiError::for_gateway(reason));
        }
        check_first_fill(&status)
    }

    /// `path` is relative to `/v1`, and includes the query.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> ApiResult<T> {
        self.get_json_from(self.get_url(), path).await
    }

    async fn get_json_from<T: DeserializeOwned>(&self, url: &str, path: &str) -> ApiResult<T> {
        run_with_timeout(async {
            let uri: Uri = format!("{url}/v1{path}").parse()?;
            let (head, body) = self.client.get(uri).await?.into_parts();
            let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await?.to_bytes();
            if !head.status.is_success() {
                let error: bexley_api::ApiError = serde_json::from_slice(&body)?;
                return Err(error.message.into());
            }
            Ok(serde_json::from_slice(&body)?)
        })
        .await
    }

    pub async fn get_status(&self) -> ApiResult<Status> {
        self.get_json("/status").await
    }

    /// Fails if the gateway has deleted fills, because its pages would then omit them silently.
    pub async fn check_retention(&self) -> ApiResult<()> {
        check_first_fill(&self.get_status().await?)
    }

    pub async fn wait_for_status(
        &self,
        is_expected: impl Fn(&Status) -> bool,
    ) -> ApiResult<Status> {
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

    pub async fn open_stream(&self) -> ApiResult<GatewayStream> {
        let url = format!("{}/v1/stream", self.get_url().replacen("http", "ws", 1));
        let connector = Some(Connector::Rustls(self.tls_config.clone()));
        let connect = connect_async_tls_with_config(url, None, true, connector);
        let (socket, _) = run_with_timeout(async { Ok(connect.await?) }).await?;
        Ok(GatewayStream { socket, idle_deadline: Instant::now() + STREAM_IDLE_TIMEOUT })
    }
}

impl GatewayStream {
    pub async fn subscribe_topic(&mut self, topic: &str, after: Option<u64>) -> ApiResult<()> {
        let after = after.map(|height| height.to_string());
        let call = json!({ "op": "subscribe", "topic": topic, "after": after });
        let message = Message::text(call.to_string());
        run_with_timeout(async { Ok(self.socket.send(message).await?) }).await
    }

    /// Returns a topic and its message. An `error` message is an `Err`. It is cancel-safe.
    pub async fn receive_message(&mut self) -> ApiResult<(String, MessageBody)> {
        loop {
            let frame = timeout_at(self.idle_deadline, self.socket.next()).await;
            let frame = frame.map_err(ApiError::for_gateway)?;
            let frame = frame.ok_or_else(|| ApiError::for_gateway("the stream was closed"))?;
            self.idle_deadline = Instant::now() + STREAM_IDLE_TIMEOUT;
            let Message::Text(text) = frame.map_err(ApiError::for_gateway)? else { continue };
            let ServerMessage { topic, body, .. } =
                serde_json::from_str(&text).map_err(ApiError::for_gateway)?;
            return match body {
                MessageBody::Error(error) => Err(ApiError::for_gateway(error.message)),
                body => Ok((topic.map(|topic| topic.to_string()).unwrap_or_default(), body)),
            };
        }
    }
}

fn check_first_fill(status: &Status) -> ApiResult<()> {
    match status.first_fill_height.0 {
        ..=1 => Ok(()),
        height => Err(ApiError::for_gateway(format!(
            "it has deleted the fills below height {height}; use a gateway with fill_retention_hours = 0"
        ))),
    }
}

async fn run_with_timeout<T>(call: impl Future<Output = Result<T, BoxedError>>) -> ApiResult<T> {
    timeout(CALL_TIMEOUT, call).await.map_err(ApiError::for_gateway)?.map_err(|error| {
        let causes = successors(error.source(), |cause| cause.source());
        match causes.last() {
            Some(cause) => ApiError::for_gateway(cause),
            None => ApiError::for_gateway(error),
        }
    })
}

#[cfg(test)]
mod tests;
