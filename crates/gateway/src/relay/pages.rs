//! Reads snapshots and older messages from the first gateway that can supply them.

use std::{
    error::Error,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, to_bytes},
    http::uri::Authority,
};
use bexley_api::{ApiError, ApiResult, ErrorCode, Topic, TopicName, Uint64};
use futures_util::future::{BoxFuture, Shared};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::item::RelayedItem;

const MAX_CONCURRENT_READS: usize = 32;
/// A gateway waits up to two seconds for a height.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(100);
const MAX_PAGE_BYTES: usize = 64 << 20;

pub type SharedPage = Shared<BoxFuture<'static, ApiResult<Arc<Page>>>>;

/// See `StreamPage`.
pub struct Page {
    pub items: Vec<RelayedItem>,
    pub cursor: String,
    pub complete_height: Option<u64>,
}

#[derive(Deserialize)]
struct EncodedPage<'a> {
    #[serde(borrow)]
    messages: Vec<&'a RawValue>,
    cursor: String,
    complete_height: Option<Uint64>,
}

pub struct PageReader {
    pub gateways: Vec<Authority>,
    client: Client<HttpConnector, Body>,
    permits: Semaphore,
    /// Of the first gateway that answered.
    pub chain_id: OnceLock<String>,
    /// The gateways that have shown `chain_id` since their last failure.
    checked_gateways: Mutex<foldhash::HashSet<Authority>>,
}

/// Returns whether another gateway, or this one later, may give an answer in place of `error`.
pub fn is_transient(error: &ApiError) -> bool {
    use ErrorCode::*;
    matches!(error.code, UnknownCursor | RateLimited | Internal | Syncing | Unavailable)
}

/// It names no gateway, because a client gets it.
fn describe_failure(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, format!("the relay cannot read from a gateway: {error}"))
}

fn decode_page(body: &[u8]) -> serde_json::Result<Page> {
    let EncodedPage { messages, cursor, complete_height } = serde_json::from_slice(body)?;
    let decode_item = |it: &RawValue| RelayedItem::new(it.get(), &serde_json::from_str(it.get())?);
    let items = messages.into_iter().map(decode_item).collect::<Result<_, _>>()?;
    Ok(Page { items, cursor, complete_height: complete_height.map(|height| height.0) })
}

impl PageReader {
    pub fn new(gateways: Vec<Authority>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let (chain_id, checked_gateways) = Default::default();
        Self {
            gateways,
            client,
            permits: Semaphore::new(MAX_CONCURRENT_READS),
            chain_id,
            checked_gateways,
        }
    }

    /// Asks each gateway once, from the one at `first_index`. If all fail, it prefers an error that
    /// says more than `unavailable`.
    pub async fn read_page(
        &self,
        first_index: usize,
        topic: Topic,
        after: Option<String>,
    ) -> ApiResult<Page> {
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair("topic", &TopicName(topic).to_string())
            .extend_pairs(after.map(|after| ("after", after)))
            .finish();
        let (_permit, mut errors) = (self.permits.acquire().await, Vec::new());
        for gateway in self.gateways.iter().cycle().skip(first_index).take(self.gateways.len()) {
            match self.read_from_gateway(gateway, &query).await {
                // Another gateway may retain more.
                Err(error) if is_transient(&error) || error.code == ErrorCode::FillPruned => {
                    errors.push(error);
                }
                result => return result,
            }
        }
        let error = errors.into_iter().min_by_key(|error| error.code == ErrorCode::Unavailable);
        Err(error.expect("a relay has a gateway"))
    }

    async fn read_from_gateway(&self, gateway: &Authority, query: &str) -> ApiResult<Page> {
        if !self.checked_gateways.lock().contains(gateway) {
            self.check_chain(gateway).await?;
        }
        let body = self.call_gateway(gateway, &format!("stream/page?{query}")).await?;
        decode_page(&body).map_err(describe_failure)
    }

    /// A cursor of one chain would select other items of another.
    pub async fn check_chain(&self, gateway: &Authority) -> ApiResult<()> {
        #[derive(Deserialize)]
        struct Status {
            chain_id: String,
        }
        let body = self.call_gateway(gateway, "status").await?;
        let Status { chain_id } = serde_json::from_slice(&body).map_err(describe_failure)?;
        let expected = self.chain_id.get_or_init(|| chain_id.clone());
        if chain_id != *expected {
            return Err(describe_failure(format!("its chain ID is {chain_id}, not {expected}")));
        }
        self.checked_gateways.lock().insert(gateway.clone());
        Ok(())
    }

    async fn call_gateway(&self, gateway: &Authority, path: &str) -> ApiResult<Bytes> {
        let send_request = || async {
            let url = format!("http://{gateway}/v1/{path}").parse()?;
            let (head, body) = self.client.get(url).await?.into_parts();
            let body = to_bytes(Body::new(body), MAX_PAGE_BYTES).await?;
            Ok::<ApiResult<Bytes>, Box<dyn Error + Send + Sync>>(match head.status.is_success() {
                true => Ok(body),
                false => Err(serde_json::from_slice(&body)?),
            })
        };
        loop {
            let result = timeout(READ_TIMEOUT, send_request()).await.map_err(Into::into).flatten();
            let result = result.unwrap_or_else(|error| {
                self.checked_gateways.lock().remove(gateway);
                Err(describe_failure(error))
            });
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::RateLimited) {
                return result;
            }
            sleep(RATE_LIMIT_DELAY).await;
        }
    }
}
