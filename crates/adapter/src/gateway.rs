//! A client of the gateway's REST and WebSocket API. Each call has a timeout and a size limit.

use std::{iter::successors, time::Duration};

use axum::{body::Bytes, http::Uri};
use bexley_api::{MessageBody, ServerMessage, Status};
use futures_util::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async, tungstenite::Message};

use crate::error::{ApiError, ApiResult, BoxedError};

const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The gateway sends a ping every 20 s.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RESPONSE_BYTES: usize = 32 << 20;

pub struct GatewayClient {
    /// The URL after its scheme.
    location: String,
    client: Client<HttpConnector, Empty<Bytes>>,
}

pub struct GatewayStream {
    socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    idle_deadline: Instant,
}

impl GatewayClient {
    /// Returns `None` unless `url` starts with `http://`.
    pub fn new(url: &str) -> Option<Self> {
        let location = url.strip_prefix("http://")?.trim_end_matches('/').to_owned();
        Some(Self { location, client: Client::builder(TokioExecutor::new()).build_http() })
    }

    /// `path` is relative to `/v1`, and includes the query.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> ApiResult<T> {
        run_with_timeout(async {
            let uri: Uri = format!("http://{}/v1{path}", self.location).parse()?;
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
        match self.get_status().await?.first_fill_height.0 {
            ..=1 => Ok(()),
            height => Err(ApiError::for_gateway(format!(
                "it has deleted the fills below height {height}; use a gateway with fill_retention_hours = 0"
            ))),
        }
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
        let url = format!("ws://{}/v1/stream", self.location);
        let (socket, _) = run_with_timeout(async { Ok(connect_async(url).await?) }).await?;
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
