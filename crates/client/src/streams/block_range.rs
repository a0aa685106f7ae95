//! Reads many final settlement blocks in order, from several nodes and on several cores.

use std::{ops::Range, sync::Arc};

use bexley_types::{BlockHeight, SettlementBlock};
use futures_util::{Stream, stream};

use super::{
    EventStream,
    blocks::{ChainReader, FIRST_HEIGHT},
};
use crate::Client;

/// Reader `i` takes every `READER_COUNT`th stripe of consecutive blocks, from stripe `i` on.
const READER_COUNT: u64 = 4;
/// Each reader queues one stripe. At 60,000 fills a second that is about 8 MiB.
const STRIPE_BLOCK_COUNT: u64 = 128;

impl Client {
    /// Yields the verified blocks of `heights`, except the implicit block 0. Like
    /// [`Self::stream_blocks`], it waits for a block until a node serves it.
    pub fn stream_block_range(
        &self,
        heights: Range<BlockHeight>,
    ) -> impl Stream<Item = Arc<SettlementBlock>> + use<> {
        let (start, end) = (heights.start.max(FIRST_HEIGHT).0, heights.end.0);
        let readers: Vec<_> = (0..READER_COUNT)
            .map(|index| {
                self.spawn_stripe_reader(
                    index,
                    start.saturating_add(index * STRIPE_BLOCK_COUNT)..end,
                )
            })
            .collect();
        stream::unfold((readers, start..end), move |(mut readers, mut heights)| async move {
            let stripe_index = (heights.next()? - start) / STRIPE_BLOCK_COUNT;
            let block = readers[(stripe_index % READER_COUNT) as usize].recv().await;
            Some((block, (readers, heights)))
        })
    }

    fn spawn_stripe_reader(
        &self,
        index: u64,
        heights: Range<u64>,
    ) -> EventStream<Arc<SettlementBlock>> {
        let mut reader = ChainReader::new(self.clone(), None, FIRST_HEIGHT);
        // The first reader starts at the nodes that the client's last stream used.
        if index > 0 {
            reader.set_first_node(index as usize);
        }
        EventStream::spawn(STRIPE_BLOCK_COUNT as usize, |sender| async move {
            for start in heights.clone().step_by((READER_COUNT * STRIPE_BLOCK_COUNT) as usize) {
                reader.seek_height(BlockHeight(start));
                for _ in 0..STRIPE_BLOCK_COUNT.min(heights.end - start) {
                    if sender.send(reader.read_verified().await).await.is_err() {
                        return;
                    }
                }
            }
        })
    }
}
