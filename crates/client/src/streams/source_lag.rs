//! Finds a matcher that has final blocks sooner than a subscription's node sends them.
//!
//! An overloaded node keeps sending, so no timeout leaves it. Late blocks start a comparison, and only a
//! verified header ends the subscription. See `journal/slow-block-sources.md`.

use std::{sync::Arc, time::Duration};

use bexley_types::{BlockHeader, BlockHeight, MILLISECOND_US, Tier, Timestamp};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    NodeConnection,
    directory::{Directory, NodeGroup},
    get_wall_time,
    options::compute_backoff,
};

/// A block is late if it is this much older on arrival than the stream's best one, which excludes the
/// clock's error. Another node must be this far ahead.
const MIN_LAG_US: u64 = 100 * MILLISECOND_US;
/// The waiting time between two comparisons doubles within these limits, until a block is on time.
const MIN_WAIT: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_millis(1_600);

#[derive(Default)]
pub struct LagMonitor {
    /// How long the reader has waited for its node since the last comparison. A reader that is slow itself
    /// does not wait.
    pub wait_duration: Duration,
    min_age_us: Option<i128>,
    last_block: (BlockHeight, Timestamp),
    comparison_count: u32,
    /// In `NodeGroup::Matchers`.
    candidate_index: usize,
    /// Open while that matcher keeps up.
    candidate: Option<NodeConnection>,
    comparison: Option<AbortOnDropHandle<Option<BlockHeader>>>,
}

impl LagMonitor {
    /// `header` is verified, and comes from `source`.
    pub fn record_block(
        &mut self,
        directory: &Arc<Directory>,
        source: &NodeConnection,
        header: &BlockHeader,
    ) {
        self.last_block = (header.height, header.timestamp);
        let age_us = i128::from(get_wall_time().0) - i128::from(header.timestamp.0);
        let min_age_us = *self.min_age_us.insert(self.min_age_us.unwrap_or(age_us).min(age_us));
        if age_us - min_age_us < MIN_LAG_US.into() {
            self.comparison_count = 0;
        } else if self.comparison.is_none()
            && self.wait_duration >= compute_backoff(MIN_WAIT, self.comparison_count, MAX_WAIT)
        {
            self.wait_duration = Duration::ZERO;
            self.comparison_count = self.comparison_count.saturating_add(1);
            let (node, directory) = (self.connect_candidate(directory, source), directory.clone());
            let height = header.height;
            self.comparison = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                directory.fetch_final_header(&node, Tier::Settlement, height).await.ok()
            })));
        }
    }

    fn connect_candidate(
        &mut self,
        directory: &Directory,
        source: &NodeConnection,
    ) -> NodeConnection {
        let source_key = source.get_endpoint().node_key;
        let select_matcher = |index| directory.select_node(NodeGroup::Matchers, index);
        if select_matcher(self.candidate_index).node_key == source_key {
            self.skip_candidate();
        }
        let endpoint = select_matcher(self.candidate_index);
        self.candidate.take_if(|node| node.get_endpoint().node_key != endpoint.node_key);
        self.candidate.get_or_insert_with(|| directory.open_connection(endpoint)).clone()
    }

    fn skip_candidate(&mut self) {
        (self.candidate_index, self.candidate) = (self.candidate_index + 1, None);
    }

    /// Returns the index in `NodeGroup::Matchers` of a node that is ahead, once one is found. The caller
    /// polls it only while its node has no block ready. It is cancel-safe.
    pub async fn wait_for_faster_matcher(&mut self) -> usize {
        if let Some(comparison) = &mut self.comparison {
            let header = comparison.await.ok().flatten();
            self.comparison = None;
            let (last_height, last_timestamp) = self.last_block;
            // The next block may be on its way, however long the chain was idle before it.
            let is_ahead = |header: &BlockHeader| {
                header.height > last_height.next()
                    && header.timestamp.get_us_since(last_timestamp) >= MIN_LAG_US
            };
            if header.as_ref().is_some_and(is_ahead) {
                self.candidate = None;
                return self.candidate_index;
            }
            // The source and the candidate may both be slow.
            if header.is_none() || self.comparison_count > 1 {
                self.skip_candidate();
            }
        }
        std::future::pending().await
    }
}
