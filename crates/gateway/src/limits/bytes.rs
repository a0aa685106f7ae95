//! Limits the memory of the bodies and messages that are not yet received or written.

use std::sync::Arc;

use bexley_api::{ApiError, ApiResult, ErrorCode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::AddressLimits;

pub const MAX_TOTAL_BYTES: usize = 512 << 20;
pub const MAX_TOTAL_REQUEST_BYTES: usize = 256 << 20;
pub const MAX_ADDRESS_BYTES: usize = 64 << 20;
/// Always allowed, so that a flood cannot stop ordinary requests and their acks.
pub const MAX_UNCOUNTED_BYTES: usize = 32 << 10;

/// Dropping it returns the bytes.
pub struct ByteReservation {
    _permits: [OwnedSemaphorePermit; 2],
}

impl AddressLimits {
    /// Returns `None` if `byte_count` is too small to count.
    pub fn reserve_bytes(&self, byte_count: usize) -> ApiResult<Option<ByteReservation>> {
        if byte_count <= MAX_UNCOUNTED_BYTES {
            return Ok(None);
        }
        let semaphores = [&self.byte_permits, &self.shared.byte_permits];
        acquire_bytes(semaphores, byte_count, MAX_TOTAL_BYTES).map(Some)
    }

    /// For a WebSocket's request, until its answer is written.
    pub fn reserve_request_bytes(&self, byte_count: usize) -> ApiResult<ByteReservation> {
        let semaphores = [&self.request_byte_permits, &self.shared.request_byte_permits];
        acquire_bytes(semaphores, byte_count, MAX_TOTAL_REQUEST_BYTES)
    }
}

fn acquire_bytes(
    [own, shared]: [&Arc<Semaphore>; 2],
    byte_count: usize,
    max_total_bytes: usize,
) -> ApiResult<ByteReservation> {
    let permit_count = byte_count.min(MAX_ADDRESS_BYTES) as u32;
    let own = own.clone().try_acquire_many_owned(permit_count).map_err(|_| {
        let message = format!("{MAX_ADDRESS_BYTES} bytes are in transit for this address");
        ApiError::new(ErrorCode::RateLimited, message)
    })?;
    let shared = shared.clone().try_acquire_many_owned(permit_count).map_err(|_| {
        let message = format!("{max_total_bytes} bytes are in transit for all clients; retry");
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    Ok(ByteReservation { _permits: [own, shared] })
}
