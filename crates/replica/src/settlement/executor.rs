//! The ledger with its speculative blocks. The application moves it into the job that executes a block.

use std::collections::VecDeque;

use bexley_ledger::{BlockError, BlockInput, Ledger, SignatureVerifier};
use bexley_types::{
    BatchRun, Block, BlockContent, BlockHeader, ExecutedTransaction, Payload, ReceiptBatch,
    SettlementBlock, Transaction, TransactionError,
};

use crate::chain::{CompleteBlock, apply_checkpoint_suspension};

pub(crate) struct Executor {
    pub ledger: Ledger,
    pub verifier: SignatureVerifier,
    /// The ledger's speculative blocks, oldest first, with their fill counts.
    speculative: VecDeque<(Block, u64)>,
}

impl Executor {
    pub fn new(ledger: Ledger, verifier: SignatureVerifier) -> Self {
        Self { ledger, verifier, speculative: VecDeque::new() }
    }

    pub fn has_speculative_transactions(&self) -> bool {
        self.speculative.iter().any(|(block, _)| !block.get_transactions().is_empty())
    }

    fn revert_to_depth(&mut self, depth: usize) {
        while self.speculative.len() > depth {
            self.speculative.pop_back();
            self.ledger.revert_block();
        }
    }

    /// Makes `blocks` the ledger's speculative blocks, checking those that are not yet.
    pub fn switch_to_branch(
        &mut self,
        blocks: &[CompleteBlock<ReceiptBatch>],
    ) -> Result<(), BlockError> {
        let shared_depth = (self.speculative.iter().zip(blocks))
            .take_while(|((executed, _), next)| executed.get_digest() == next.block.get_digest())
            .count();
        self.revert_to_depth(shared_depth);
        for CompleteBlock { block, payloads } in &blocks[shared_depth..] {
            let fill_count = self.ledger.execute_proposal(block, payloads, &mut self.verifier)?;
            self.speculative.push_back((block.clone(), fill_count));
        }
        Ok(())
    }

    /// Executes as much of the selection as forms a valid block, and completes `header` with the
    /// result. `reject_transaction` gets each transaction that no block can hold.
    pub fn build_block(
        &mut self,
        parent: &BlockHeader,
        mut header: BlockHeader,
        mut transactions: Vec<Transaction>,
        (mut batch_runs, mut payloads): (Vec<BatchRun>, Vec<ReceiptBatch>),
        mut reject_transaction: impl FnMut(&Transaction, TransactionError),
    ) -> Result<CompleteBlock<ReceiptBatch>, BlockError> {
        let result = loop {
            let input = BlockInput {
                timestamp: header.timestamp,
                transactions: &transactions,
                batch_runs: &batch_runs,
                batches: &payloads,
            };
            match self.ledger.execute_block(input, &mut self.verifier) {
                Ok(result) => break result,
                Err(BlockError::InvalidTransaction { index, error }) => {
                    reject_transaction(&transactions.remove(index), error);
                }
                // A seal or a closure in this block excludes the batches.
                Err(_) if !payloads.is_empty() => (batch_runs, payloads) = Default::default(),
                Err(error) => return Err(error),
            }
        };
        header.payload_digests = payloads.iter().map(Payload::get_digest).collect();
        header.content = BlockContent::Settlement(result.content);
        header.checkpoints = apply_checkpoint_suspension(parent, &header, header.checkpoints);
        let executed = (transactions.into_iter().zip(result.outcomes))
            .map(|(transaction, outcome)| ExecutedTransaction { transaction, outcome });
        let block = Block::new(header, executed.collect());
        self.speculative.push_back((block.clone(), result.fill_count));
        Ok(CompleteBlock { block, payloads })
    }

    /// Returns whether `commit_block` has nothing to execute for `block`.
    pub fn is_executed(&self, block: &Block) -> bool {
        self.speculative.front().is_some_and(|(first, _)| first.get_digest() == block.get_digest())
    }

    /// Returns the number of fills that settled.
    pub fn commit_block(&mut self, finalized: &SettlementBlock) -> Result<u64, BlockError> {
        if self.is_executed(&finalized.block)
            && let Some((_, fill_count)) = self.speculative.pop_front()
        {
            self.ledger.finalize_block();
            return Ok(fill_count);
        }
        self.revert_to_depth(0);
        self.ledger.apply_finalized_block(finalized)
    }
}
