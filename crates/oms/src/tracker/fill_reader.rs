//! What the reads of the account's fills keep between two pages.

use bexley_api::FillId;
use tokio::time::Instant;

#[derive(Default)]
pub struct FillReader {
    /// The fill that waits for its order change, and the end of that wait.
    pub(super) delayed_fill: Option<(FillId, Instant)>,
    pub(super) remaining_lookup_count: usize,
}
