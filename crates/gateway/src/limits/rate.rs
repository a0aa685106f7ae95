//! A token bucket whose balance can be negative, for calls whose cost is known only afterward.

use std::{
    num::NonZeroU32,
    time::{Duration, Instant},
};

use bexley_api::{ApiError, ApiResult, ErrorCode};
use parking_lot::Mutex;

/// The bucket holds the weight of this long.
const MAX_BURST: Duration = Duration::from_secs(1);

pub struct RateLimit {
    /// When the bucket is full again.
    full_at: Mutex<Instant>,
    max_weight_per_second: NonZeroU32,
}

impl RateLimit {
    pub fn new(max_weight_per_second: NonZeroU32) -> Self {
        Self { full_at: Mutex::new(Instant::now()), max_weight_per_second }
    }

    /// Returns the time until `take_weight` succeeds.
    pub fn get_delay(&self) -> Duration {
        self.full_at.lock().saturating_duration_since(Instant::now() + MAX_BURST)
    }

    /// Fails only if the bucket has a negative balance, so that no call is too heavy to ever succeed.
    pub fn take_weight(&self, weight: u32) -> ApiResult<()> {
        let delay = self.get_delay();
        if !delay.is_zero() {
            let (limit, delay_ms) = (self.max_weight_per_second, delay.as_millis() + 1);
            let message = format!(
                "this address exceeds max_weight_per_second {limit}; retry in {delay_ms} ms"
            );
            let retry_after_ms = Some(delay_ms.try_into().unwrap_or(u32::MAX));
            return Err(ApiError {
                retry_after_ms,
                ..ApiError::new(ErrorCode::RateLimited, message)
            });
        }
        self.add_weight(weight);
        Ok(())
    }

    /// Like `take_weight`, without the cost of an error.
    pub fn try_take_weight(&self, weight: u32) -> bool {
        let is_allowed = self.get_delay().is_zero();
        if is_allowed {
            self.add_weight(weight);
        }
        is_allowed
    }

    pub fn add_weight(&self, weight: u32) {
        let refill_time = Duration::from_secs(weight.into()) / self.max_weight_per_second.get();
        let mut full_at = self.full_at.lock();
        *full_at = Instant::now().max(*full_at) + refill_time;
    }

    pub fn is_idle(&self) -> bool {
        *self.full_at.lock() <= Instant::now()
    }
}
