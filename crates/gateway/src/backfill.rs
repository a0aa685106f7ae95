//! Adds the transactions and digests that an index of an earlier release lacks, while the gateway serves.

use std::time::Duration;

use bexley_api::ApiResult;
use bexley_types::BlockHeight;

use crate::{
    index::{PageRange, list_transactions},
    state::SharedState,
};

const PAGE_BLOCK_COUNT: usize = 1_000;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub async fn index_earlier_transactions(state: SharedState) {
    while let height @ BlockHeight(1..) = state.index.get_unindexed_transaction_height() {
        if let Err(error) = index_page(&state, height).await {
            tracing::debug!(%height, error.message, "cannot index earlier transactions; retrying");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

async fn index_page(state: &SharedState, last_height: BlockHeight) -> ApiResult<()> {
    let range = PageRange::Before(Some(last_height.next()));
    let page = state.read_index(move |index| index.list_blocks(range, PAGE_BLOCK_COUNT)).await?;
    let mut records = Vec::new();
    for block in page.items.iter().filter(|block| block.transaction_count > 0) {
        records.extend(list_transactions(&*state.read_block(block.height).await?));
    }
    let unindexed_height = BlockHeight(page.next_cursor.map_or(0, |height| height.0 - 1));
    state.read_index(move |index| index.backfill_transactions(&records, unindexed_height)).await
}
