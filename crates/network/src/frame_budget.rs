//! Limits the memory that the incomplete frames of all client connections hold together.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::NetworkError;

const MAX_TOTAL_BYTES: usize = 128 << 20;
/// Always allowed, so that a flood cannot stop ordinary requests or cancels.
const MIN_CONNECTION_BYTES: usize = 4 << 10;

/// One connection's part of `total_bytes`, which it returns when dropped.
pub(crate) struct FrameBudget {
    total_bytes: Arc<AtomicUsize>,
    buffered_bytes: usize,
}

impl FrameBudget {
    pub fn new(total_bytes: Arc<AtomicUsize>) -> Self {
        Self { total_bytes, buffered_bytes: 0 }
    }

    /// After an error, the connection must close.
    pub fn set_buffered_bytes(&mut self, byte_count: usize) -> Result<(), NetworkError> {
        let previous_bytes = std::mem::replace(&mut self.buffered_bytes, byte_count);
        if byte_count < previous_bytes {
            self.total_bytes.fetch_sub(previous_bytes - byte_count, Relaxed);
        } else if let added_bytes @ 1.. = byte_count - previous_bytes {
            let buffered_bytes = self.total_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
            if buffered_bytes > MAX_TOTAL_BYTES && byte_count > MIN_CONNECTION_BYTES {
                let limit_bytes = MAX_TOTAL_BYTES;
                return Err(NetworkError::BufferOverflow { buffered_bytes, limit_bytes });
            }
        }
        Ok(())
    }
}

impl Drop for FrameBudget {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.buffered_bytes, Relaxed);
    }
}
