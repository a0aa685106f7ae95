//! Keeps a superseded snapshot while peers download it, which can take longer than a checkpoint.

use std::collections::BTreeMap;

use bexley_types::{BlockHeight, MonotonicTime, SECOND_US};

/// A lease ends this long after the last read.
const IDLE_TIMEOUT_US: u64 = 30 * SECOND_US;
/// It ends this long after its snapshot was superseded, whatever peers read.
const MAX_EXTENSION_US: u64 = 900 * SECOND_US;
const MAX_LEASED_COUNT: usize = 2;

#[derive(Default)]
struct Lease {
    read_at: MonotonicTime,
    superseded_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(super) struct SnapshotLeases(BTreeMap<BlockHeight, Lease>);

impl SnapshotLeases {
    /// The snapshot at `height` is stored.
    pub fn record_read(&mut self, now: MonotonicTime, height: BlockHeight) {
        self.0.entry(height).or_default().read_at = now;
    }

    /// Returns the heights below `published_height` whose snapshots stay.
    pub fn list_leased_heights(
        &mut self,
        now: MonotonicTime,
        published_height: BlockHeight,
    ) -> Vec<BlockHeight> {
        self.0.retain(|height, lease| {
            now.get_us_since(lease.read_at) < IDLE_TIMEOUT_US
                && (*height >= published_height
                    || now.get_us_since(*lease.superseded_at.get_or_insert(now)) < MAX_EXTENSION_US)
        });
        self.0.range(..published_height).rev().take(MAX_LEASED_COUNT).map(|it| *it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_the_number_and_the_duration_of_leases() {
        let mut leases = SnapshotLeases::default();
        let mut list_heights = |now_us, read_heights: &[u64]| {
            let now = MonotonicTime(now_us);
            read_heights.iter().for_each(|height| leases.record_read(now, BlockHeight(*height)));
            Vec::from_iter(leases.list_leased_heights(now, BlockHeight(4)).iter().map(|it| it.0))
        };
        assert_eq!(list_heights(0, &[1, 2, 3, 4]), [3, 2]);
        assert_eq!(list_heights(IDLE_TIMEOUT_US, &[2]), [2]);
        assert!(list_heights(MAX_EXTENSION_US, &[2]).is_empty());
    }
}
