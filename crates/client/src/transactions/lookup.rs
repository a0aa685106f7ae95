//! Finds transactions in verified blocks. Nodes have no index of them, so a search takes time in
//! proportion to the blocks that it reads.

use std::ops::Range;

use bexley_types::{
    Block, BlockHeight, Digest, ErrorCode, Transaction, TransactionError, TransactionOutcome,
    client_protocol::AccountSelector,
};

use super::outcome::{FinalOutcome, find_outcome, has_consumed_sequence};
use crate::{Client, ClientError, get_wall_time};

/// The backward search doubles its window from this many blocks.
const FIRST_WINDOW_LENGTH: u64 = 64;

/// A transaction with its final outcome, from the verified block `height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionRecord {
    pub height: BlockHeight,
    pub transaction: Transaction,
    pub outcome: TransactionOutcome,
}

impl Client {
    /// Searches the blocks from `from_height` to the newest, or without it backward from the
    /// newest. After `None` the transaction can still execute, until it expires or its sequence is used.
    pub async fn find_transaction(
        &self,
        digest: Digest,
        from_height: Option<BlockHeight>,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        self.directory.read_initial_ledger().await?;
        let end = self.get_next_height().0;
        let find = |block: &Block| {
            let executed = block.get_transactions().iter().find(|executed| {
                let transaction = &executed.transaction;
                has_consumed_sequence(executed)
                    && (transaction.compute_digest() == digest
                        || transaction.compute_intent_digest() == Some(digest))
            })?;
            Some(TransactionRecord {
                height: block.get_header().height,
                transaction: executed.transaction.clone(),
                outcome: executed.outcome.clone(),
            })
        };
        let search = async {
            match from_height {
                Some(start) => self.search_forward(start.0..end, &find).await,
                None => self.search_backward(end, &find).await,
            }
        };
        self.run_with_timeout(format!("the search for transaction {digest}"), search).await
    }

    /// Searches outward from `height` for the block that consumed the sequence of `transaction`.
    pub(super) async fn search_outcome(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Option<FinalOutcome> {
        let find = |block: &Block| find_outcome(transaction, block);
        let search = async {
            tokio::select! {
                found = self.search_forward(height.0..u64::MAX, &find) => found,
                Some(found) = self.search_backward(height.0, &find) => Some(found),
            }
        };
        tokio::time::timeout(self.directory.options.operation_timeout, search).await.ok()?
    }

    /// Searches from `height` to the newest block, and waits for no later one.
    pub(super) async fn search_final_blocks(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Option<FinalOutcome> {
        let search = async {
            let end = self.get_ledger().await.ok()?.height.next();
            self.search_forward(height.0..end.0, &|block| find_outcome(transaction, block)).await
        };
        tokio::time::timeout(self.directory.options.operation_timeout, search).await.ok()?
    }

    /// Returns a failure if a verified block is past an owner's command's `expires_at`, and f + 1
    /// validators at or after that block report that its nonce is unused.
    pub(super) async fn confirm_expiry(
        &self,
        transaction: &Transaction,
        refusals: &[TransactionError],
    ) -> Option<FinalOutcome> {
        let Transaction::Owner { command, .. } = transaction else { return None };
        let error = TransactionError::from(ErrorCode::TransactionExpired);
        let expires_at = command
            .expires_at
            .filter(|time| *time < get_wall_time() || refusals.contains(&error))?;
        let confirm = async {
            let height = self.get_ledger().await.ok()?.height;
            let mut blocks = self.stream_blocks(height);
            let header = loop {
                let header = blocks.recv().await.block.get_header().clone();
                if header.timestamp > expires_at {
                    break header;
                }
            };
            self.directory.settlement_height.raise_to(header.height);
            let selector = AccountSelector::Id(command.account);
            let next_nonce = self.get_account_credentials(selector).await.ok()??.next_nonce;
            (next_nonce <= command.nonce).then_some((header.height, Err(error)))
        };
        tokio::time::timeout(self.directory.options.operation_timeout, confirm).await.ok()?
    }

    async fn search_forward<T>(
        &self,
        heights: Range<u64>,
        find: &impl Fn(&Block) -> Option<T>,
    ) -> Option<T> {
        // The genesis block is implicit.
        let heights = heights.start.max(1)..heights.end;
        let mut blocks = self.stream_blocks(BlockHeight(heights.start));
        for _ in heights {
            if let Some(found) = find(&blocks.recv().await.block) {
                return Some(found);
            }
        }
        None
    }

    async fn search_backward<T>(
        &self,
        mut end: u64,
        find: &impl Fn(&Block) -> Option<T>,
    ) -> Option<T> {
        let mut window_length = FIRST_WINDOW_LENGTH;
        while end > 1 {
            let start = end.saturating_sub(window_length);
            if let Some(found) = self.search_forward(start..end, find).await {
                return Some(found);
            }
            (end, window_length) = (start, window_length.saturating_mul(2));
        }
        None
    }
}
