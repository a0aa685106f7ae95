//! The frames that wait for one client's socket.
//!
//! Pushing never blocks. Subscriptions wait for capacity first, so only a client that does not
//! read its responses reaches a limit, and its connection is then closed.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use bexley_types::{
    client_protocol::{MAX_SERVER_FRAME_BYTES, Response},
    encode_value,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Subscriptions pause above this backlog.
const HIGH_WATER_BYTES: usize = 256 << 10;
const MAX_CONNECTION_BYTES: usize = 2 * MAX_SERVER_FRAME_BYTES;
/// Above this total for all connections, each one is limited to `MIN_CONNECTION_BYTES`.
const MAX_TOTAL_BYTES: usize = 1 << 30;
const MIN_CONNECTION_BYTES: usize = 16 << 10;

/// A `ServerFrame` whose encoded response may be shared among connections.
pub(super) struct OutboundFrame {
    pub call_id: u64,
    pub response: Bytes,
}

impl OutboundFrame {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.response.len()
    }
}

pub(crate) struct Outbox {
    state: Mutex<OutboxState>,
    total_byte_count: Arc<AtomicUsize>,
    frame_added: Notify,
    capacity_freed: Notify,
    overflowed: Notify,
    wire_version: u16,
}

#[derive(Default)]
struct OutboxState {
    frames: Vec<OutboundFrame>,
    /// Includes the frames that the writer has taken and not released.
    byte_count: usize,
    is_closed: bool,
}

impl Outbox {
    pub(super) fn new(total_byte_count: Arc<AtomicUsize>, wire_version: u16) -> Self {
        let (state, frame_added, capacity_freed, overflowed) = Default::default();
        Self { state, total_byte_count, frame_added, capacity_freed, overflowed, wire_version }
    }

    pub fn push_response(&self, call_id: u64, response: &Response) {
        let substitute = match self.wire_version {
            2 => response.to_wire_version_2(),
            3 => response.to_wire_version_3(),
            _ => None,
        };
        self.push_encoded(call_id, encode_value(substitute.as_ref().unwrap_or(response)).into());
    }

    pub fn push_encoded(&self, call_id: u64, response: Bytes) {
        let frame = OutboundFrame { call_id, response };
        let is_memory_low = self.total_byte_count.load(Ordering::Relaxed) > MAX_TOTAL_BYTES;
        let limit = if is_memory_low { MIN_CONNECTION_BYTES } else { MAX_CONNECTION_BYTES };
        let mut state = self.state.lock();
        if state.byte_count > limit {
            state.is_closed = true;
            self.overflowed.notify_one();
        }
        if !state.is_closed {
            state.byte_count += frame.count_bytes();
            self.total_byte_count.fetch_add(frame.count_bytes(), Ordering::Relaxed);
            state.frames.push(frame);
            self.frame_added.notify_one();
        }
    }

    pub async fn wait_for_capacity(&self) {
        loop {
            let capacity_freed = self.capacity_freed.notified();
            if self.state.lock().byte_count < HIGH_WATER_BYTES {
                return;
            }
            capacity_freed.await;
        }
    }

    pub(super) async fn wait_for_overflow(&self) {
        self.overflowed.notified().await;
    }

    /// Waits for frames. Returns `None` once the outbox is closed and empty.
    pub(super) async fn take_frames(&self) -> Option<Vec<OutboundFrame>> {
        loop {
            {
                let mut state = self.state.lock();
                if !state.frames.is_empty() {
                    return Some(std::mem::take(&mut state.frames));
                } else if state.is_closed {
                    return None;
                }
            }
            self.frame_added.notified().await;
        }
    }

    /// Records that taken frames of `byte_count` bytes are written.
    pub(super) fn release_bytes(&self, byte_count: usize) {
        self.state.lock().byte_count -= byte_count;
        self.total_byte_count.fetch_sub(byte_count, Ordering::Relaxed);
        self.capacity_freed.notify_waiters();
    }

    /// Refuses further frames. The queued ones can still be taken.
    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.frame_added.notify_one();
    }

    /// Frees the backlog after the writer has ended. Pending queries may outlive the connection.
    pub(super) fn discard_frames(&self) {
        let state = OutboxState { is_closed: true, ..OutboxState::default() };
        let byte_count = std::mem::replace(&mut *self.state.lock(), state).byte_count;
        self.total_byte_count.fetch_sub(byte_count, Ordering::Relaxed);
    }
}
