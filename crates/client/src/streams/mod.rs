//! Streams that resume across failover with no gap and no duplicate.

mod block_range;
mod blocks;
mod extracts;
mod fill_proof;
mod fill_tracker;
mod fills;
mod outage;
mod source_lag;
mod subscriber;
mod unlock_receipts;

pub(crate) use blocks::ChainItem;
pub use fill_tracker::{FillEvent, FillStatus};
pub use fills::FillCursor;
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;
pub use unlock_receipts::{IssuedReceipt, ReceiptStatus, ResolvedReceipt};

use crate::ClientError;

/// An endless stream. It retries until it is dropped, and a slow reader only pauses it.
pub struct EventStream<T> {
    events: mpsc::Receiver<T>,
    outages: watch::Receiver<Option<ClientError>>,
    _task: AbortOnDropHandle<()>,
}

impl<T> EventStream<T> {
    fn spawn<F>(capacity: usize, produce: impl FnOnce(mpsc::Sender<T>) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, events) = mpsc::channel(capacity);
        let outages = watch::channel(None).1;
        Self { events, outages, _task: AbortOnDropHandle::new(tokio::spawn(produce(sender))) }
    }

    /// Cancel-safe. It waits for as long as no node serves the next item.
    pub async fn recv(&mut self) -> T {
        self.events.recv().await.expect("the producer runs until the stream or its runtime ends")
    }
}

impl EventStream<FillEvent> {
    /// Like [`Self::recv`], but fails with `BlockUnavailable` once running nodes have served no final
    /// block that the stream needs for half of `operation_timeout`. The stream keeps retrying.
    pub async fn recv_available(&mut self) -> Result<FillEvent, ClientError> {
        let mut outages = self.outages.clone();
        let wait_for_outage = async { outages.wait_for(Option::is_some).await.ok()?.clone() };
        tokio::select! {
            biased;
            event = self.recv() => Ok(event),
            Some(error) = wait_for_outage => Err(error),
        }
    }
}
