//! A matcher that withholds, reorders and duplicates its clients' requests.

use bexley_types::RequestBatch;

use crate::simulation::Simulation;

const MAX_CAPTURED_REQUEST_COUNT: usize = 64;
/// A replacement batch holds up to this many more requests than the genuine one.
const MAX_EXTRA_REQUEST_COUNT: usize = 3;

impl Simulation {
    /// Captures the requests of `batch`, and returns a random sample of all captured ones.
    pub(super) fn reorder_requests(&mut self, batch: &RequestBatch) -> RequestBatch {
        let (captured, random) = (&mut self.adversary.captured_requests, &mut self.random);
        captured.extend(batch.get_requests().iter().cloned());
        captured.drain(..captured.len().saturating_sub(MAX_CAPTURED_REQUEST_COUNT));
        let request_count =
            1 + random.draw_index(batch.get_requests().len() + MAX_EXTRA_REQUEST_COUNT);
        let draw_request = |_| {
            // Half of the draws are among the newest requests, which have not executed yet.
            let max_age = random.choose_item(&[batch.get_requests().len() + 2, captured.len()]);
            let age = random.draw_index(max_age.min(captured.len()));
            captured[captured.len() - 1 - age].clone()
        };
        let requests = (0..request_count).map(draw_request).collect();
        RequestBatch::new(random.draw_integer(0..u64::MAX).into(), requests)
    }
}
