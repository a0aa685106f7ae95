//! Committed blocks that retired keys may have forged. They are stored only once a descendant is trusted.

use std::collections::VecDeque;

use bexley_types::BlockHeader;

/// Beyond this, the oldest blocks are dropped, and the repairer fetches them again from their children.
const MAX_DEFERRED_BYTES: usize = 64 << 20;

/// Consecutive blocks, each with its encoding.
#[derive(Default)]
pub(super) struct DeferredBlocks {
    blocks: VecDeque<(BlockHeader, Vec<u8>)>,
    byte_count: usize,
}

impl DeferredBlocks {
    pub fn get_last_header(&self) -> Option<&BlockHeader> {
        self.blocks.back().map(|(header, _)| header)
    }

    pub fn push_block(&mut self, header: BlockHeader, encoded_block: Vec<u8>) {
        while self.byte_count > MAX_DEFERRED_BYTES
            && let Some((_, oldest)) = self.blocks.pop_front()
        {
            self.byte_count -= oldest.len();
        }
        self.byte_count += encoded_block.len();
        self.blocks.push_back((header, encoded_block));
    }

    pub fn take_blocks(&mut self) -> VecDeque<(BlockHeader, Vec<u8>)> {
        std::mem::take(self).blocks
    }
}
