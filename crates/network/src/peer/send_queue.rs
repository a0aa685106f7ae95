//! The frames that wait for one peer. A broadcast frame is shared, not copied, between queues.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::frame::{PREFIX_BYTES, encode_prefix};

/// An empty queue keeps capacity for this many frames.
const RETAINED_FRAME_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct SendQueue {
    frames: VecDeque<Bytes>,
    /// How much of the first frame has left, or `None` if its prefix has not.
    front_offset: Option<usize>,
    buffered_bytes: usize,
}

fn get_memory_bytes(frame: &Bytes) -> usize {
    frame.len() + size_of::<Bytes>()
}

impl SendQueue {
    pub fn push_frame(&mut self, frame: Bytes) {
        self.buffered_bytes += get_memory_bytes(&frame);
        self.frames.push_back(frame);
    }

    /// Moves encoded frames to `output` until it holds `limit_bytes`. The last may be partial.
    pub fn drain_into(&mut self, output: &mut Vec<u8>, limit_bytes: usize) {
        while let Some(frame) = self.frames.front() {
            if output.len() + PREFIX_BYTES >= limit_bytes {
                return;
            }
            let start = self.front_offset.take().unwrap_or_else(|| {
                output.extend_from_slice(&encode_prefix(frame));
                0
            });
            let end = frame.len().min(start + limit_bytes - output.len());
            output.extend_from_slice(&frame[start..end]);
            if end < frame.len() {
                self.front_offset = Some(end);
                return;
            }
            self.buffered_bytes -= get_memory_bytes(frame);
            self.frames.pop_front();
        }
        self.frames.shrink_to(RETAINED_FRAME_COUNT);
    }

    /// Makes a partly sent frame start again, for a new link.
    pub fn rewind_frame(&mut self) {
        self.front_offset = None;
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }
}
