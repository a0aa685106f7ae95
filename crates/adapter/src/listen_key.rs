//! The `listenKey`, which names the user data stream for older clients. An account has one at a time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{ApiError, ApiResult, Code};

const LIFETIME: Duration = Duration::from_secs(3600);

/// The key and its expiry.
#[derive(Default)]
pub struct ListenKey(Mutex<Option<(String, Instant)>>);

impl ListenKey {
    /// Extends and returns the current key, or else creates one.
    pub fn create_key(&self) -> String {
        let mut entry = self.0.lock();
        let current = entry.take().filter(|(_, expires_at)| Instant::now() < *expires_at);
        let key = current.map_or_else(|| hex::encode(rand::random::<[u8; 30]>()), |(key, _)| key);
        entry.insert((key, Instant::now() + LIFETIME)).0.clone()
    }

    pub fn check_key(&self, key: &str) -> ApiResult<()> {
        match &*self.0.lock() {
            Some((current, expires_at)) if current == key && Instant::now() < *expires_at => Ok(()),
            _ => Err(ApiError::new(Code::InvalidListenKey, "This listenKey does not exist.")),
        }
    }

    pub fn delete_key(&self) {
        self.0.lock().take();
    }
}
