//! The stand-in for the network that both implementations use: one unbounded queue of encoded
//! frames per validator, with no delay, loss, socket or encryption.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Yields the sender's index and the frame.
pub type Inbox = UnboundedReceiver<(usize, Bytes)>;

#[derive(Default)]
pub struct Traffic {
    pub frame_count: AtomicU64,
    pub byte_count: AtomicU64,
}

#[derive(Clone)]
pub struct Transport {
    queues: Arc<[UnboundedSender<(usize, Bytes)>]>,
    traffic: Arc<Traffic>,
}

impl Transport {
    pub fn new(validator_count: usize, traffic: Arc<Traffic>) -> (Self, Vec<Inbox>) {
        let (queues, inboxes): (Vec<_>, _) =
            (0..validator_count).map(|_| unbounded_channel()).unzip();
        (Self { queues: queues.into(), traffic }, inboxes)
    }

    pub fn send_frame(&self, sender: usize, recipients: impl Iterator<Item = usize>, frame: Bytes) {
        let mut frame_count = 0;
        for recipient in recipients {
            // A queue closes only when the run ends.
            _ = self.queues[recipient].send((sender, frame.clone()));
            frame_count += 1;
        }
        self.traffic.frame_count.fetch_add(frame_count, Ordering::Relaxed);
        self.traffic.byte_count.fetch_add(frame_count * frame.len() as u64, Ordering::Relaxed);
    }
}
