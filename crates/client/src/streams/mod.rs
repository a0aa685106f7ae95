//! Streams that resume across failover with no gap and no duplicate.

mod block_range;
mod blocks;
mod fill_proof;
mod fill_tracker;
mod fills;
mod subscriber;

pub use fill_tracker::{FillEvent, FillStatus};
pub use fills::FillCursor;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// An endless stream. It retries until it is dropped, and a slow reader only pauses it.
pub struct EventStream<T> {
    events: mpsc::Receiver<T>,
    _task: AbortOnDropHandle<()>,
}

impl<T> EventStream<T> {
    fn spawn<F>(capacity: usize, produce: impl FnOnce(mpsc::Sender<T>) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, events) = mpsc::channel(capacity);
        Self { events, _task: AbortOnDropHandle::new(tokio::spawn(produce(sender))) }
    }

    /// Cancel-safe. It waits for as long as no node serves the next item.
    pub async fn recv(&mut self) -> T {
        self.events.recv().await.expect("the producer runs until the stream or its runtime ends")
    }
}
