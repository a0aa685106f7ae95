//! The verified blocks that a client has read last for its transactions. Concurrent transactions
//! share each block's download, its verification and the search for it.

use std::collections::VecDeque;

use bexley_types::{Block, BlockHeight, Transaction};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::outcome::{Decision, Slot, find_decision, has_consumed_sequence, list_slots};

const MAX_BLOCK_COUNT: usize = 1_024;
/// More than one `attempt_timeout` of a busy chain, and about 20 MiB of transfers.
const MAX_TRANSACTION_COUNT: usize = 65_536;
/// Each search has up to three connections of its own.
const MAX_STARTING_SEARCH_COUNT: usize = 4;

pub(crate) struct RecentBlocks {
    cache: Mutex<BlockCache>,
    pub(super) search_permits: Semaphore,
}

#[derive(Default)]
struct BlockCache {
    blocks: HashMap<BlockHeight, Block>,
    insertion_order: VecDeque<BlockHeight>,
    heights: HashMap<Slot, BlockHeight>,
    transaction_count: usize,
}

impl Default for RecentBlocks {
    fn default() -> Self {
        Self { cache: Mutex::default(), search_permits: Semaphore::new(MAX_STARTING_SEARCH_COUNT) }
    }
}

fn list_used_slots(block: &Block) -> impl Iterator<Item = Slot> {
    let consumers = block.get_transactions().iter().filter(|it| has_consumed_sequence(it));
    consumers.flat_map(|executed| list_slots(&executed.transaction))
}

impl RecentBlocks {
    pub(super) fn get_block(&self, height: BlockHeight) -> Option<Block> {
        self.cache.lock().blocks.get(&height).cloned()
    }

    pub(super) fn find_decision(&self, transaction: &Transaction) -> Option<Decision> {
        let height = *self.cache.lock().heights.get(&list_slots(transaction).next()?)?;
        find_decision(transaction, &self.get_block(height)?)
    }

    pub(super) fn insert_block(&self, block: &Block) {
        let (cache, height) = (&mut *self.cache.lock(), block.get_header().height);
        if cache.blocks.contains_key(&height) {
            return;
        }
        cache.blocks.insert(height, block.clone());
        cache.insertion_order.push_back(height);
        cache.transaction_count += block.get_transactions().len();
        cache.heights.extend(list_used_slots(block).map(|slot| (slot, height)));
        while cache.blocks.len() > MAX_BLOCK_COUNT
            || cache.transaction_count > MAX_TRANSACTION_COUNT
        {
            let oldest =
                (cache.insertion_order.pop_front().and_then(|it| cache.blocks.remove(&it)))
                    .expect("the cache is over its limit");
            cache.transaction_count -= oldest.get_transactions().len();
            for slot in list_used_slots(&oldest) {
                cache.heights.remove(&slot);
            }
        }
    }
}
