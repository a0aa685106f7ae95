//! Stores committed blocks below the end of the log, where an append would discard later blocks.

use std::collections::VecDeque;

use bexley_types::BlockHeight;

use crate::{
    JobPriority,
    chain::{Application, ChainCompletion},
    context::Context,
};

/// Each insertion is one file and one sync.
const MAX_BLOCKS_PER_INSERTION: usize = 1_024;

#[derive(Default)]
pub(super) struct GapWriter {
    /// Runs of encoded blocks, each with its first height.
    runs: VecDeque<(BlockHeight, Vec<Vec<u8>>)>,
    is_writing: bool,
}

impl GapWriter {
    pub fn queue_block(&mut self, height: BlockHeight, encoded_block: Vec<u8>) {
        let run = self.runs.back_mut().filter(|(first_height, blocks)| {
            first_height.0 + blocks.len() as u64 == height.0
                && blocks.len() < MAX_BLOCKS_PER_INSERTION
        });
        match run {
            Some((_, blocks)) => blocks.push(encoded_block),
            None => self.runs.push_back((height, vec![encoded_block])),
        }
    }

    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>) {
        if let Some((first_height, blocks)) = self.runs.pop_front_if(|_| !self.is_writing) {
            self.is_writing = true;
            context.run_job(JobPriority::Read, move |store| {
                store.insert_blocks(A::TIER, first_height, &blocks);
                ChainCompletion::<A>::GapWritten
            });
        }
    }

    pub fn finish_write(&mut self) {
        self.is_writing = false;
    }
}
