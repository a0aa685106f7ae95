//! The heights below which a client refuses to read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bexley_types::{BlockHeight, MAX_MATCHER_COUNT};

/// The highest proven height that the client has seen on one chain.
#[derive(Default)]
pub(crate) struct SeenHeight(AtomicU64);

impl SeenHeight {
    pub fn get(&self) -> BlockHeight {
        BlockHeight(self.0.load(Relaxed))
    }

    pub fn raise_to(&self, height: BlockHeight) {
        self.0.fetch_max(height.0, Relaxed);
    }

    pub fn reset(&self) {
        self.0.store(0, Relaxed);
    }
}

/// The `log_height` of each matcher's newest ack. It has no proof, so a read waits for it only for
/// a while. A matcher whose height was not reached is ignored until that height is proven.
pub(crate) struct AckedHeights([MatcherHeights; MAX_MATCHER_COUNT]);

#[derive(Default)]
struct MatcherHeights {
    acked: SeenHeight,
    unreached: SeenHeight,
}

impl Default for AckedHeights {
    fn default() -> Self {
        Self(std::array::from_fn(|_| MatcherHeights::default()))
    }
}

impl AckedHeights {
    pub fn record_ack(&self, member_index: usize, height: BlockHeight, proven: BlockHeight) {
        let matcher = &self.0[member_index];
        if matcher.unreached.get() <= proven {
            matcher.acked.raise_to(height);
        }
    }

    pub fn get_highest(&self) -> BlockHeight {
        self.0.iter().map(|matcher| matcher.acked.get()).max().unwrap_or_default()
    }

    /// Drops the acks at or above `height`, which no matcher has proven in time.
    pub fn discard_from(&self, height: BlockHeight) {
        for matcher in self.0.iter().filter(|matcher| matcher.acked.get() >= height) {
            matcher.unreached.raise_to(matcher.acked.get());
            matcher.acked.reset();
        }
    }

    /// Forgets which members were ignored, because the indexes now name another set.
    pub fn reset_members(&self) {
        self.0.iter().for_each(|matcher| matcher.unreached.reset());
    }
}
