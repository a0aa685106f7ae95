//! Removes the keys of pruned blocks during compaction. Reads ignore them until then.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bexley_database::MARKER_PREFIX;
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};

use super::{FILL_HEIGHTS_KEYSPACE, FILL_RUNS_KEYSPACE, RECEIPTS_KEYSPACE, runs::parse_run_height};

#[derive(Clone)]
struct HeightFilter {
    first_height: Arc<AtomicU64>,
    /// Otherwise the value is the height.
    is_height_in_key: bool,
}

/// The filter removes each entry whose height is below `first_height`.
pub fn create_filter(keyspace: &str, first_height: Arc<AtomicU64>) -> Option<Arc<dyn Factory>> {
    let is_height_in_key = match keyspace {
        FILL_RUNS_KEYSPACE => true,
        FILL_HEIGHTS_KEYSPACE | RECEIPTS_KEYSPACE => false,
        _ => return None,
    };
    Some(Arc::new(HeightFilter { first_height, is_height_in_key }))
}

impl Factory for HeightFilter {
    fn name(&self) -> &str {
        "first_height"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for HeightFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        if item.key().starts_with(&MARKER_PREFIX) {
            return Ok(Verdict::Keep);
        }
        let height = if self.is_height_in_key {
            Some(parse_run_height(item.key()).0)
        } else {
            postcard::from_bytes(&item.value()?).ok()
        };
        let is_pruned = height.is_some_and(|height| height < self.first_height.load(Relaxed));
        // It needs no tombstone, because every version of a key has the same height.
        Ok(if is_pruned { Verdict::Destroy } else { Verdict::Keep })
    }
}
