//! Finds transactions in verified blocks. Nodes have no index of them, so a search takes time in
//! proportion to the blocks that it reads.

use std::{ops::Range, pin::pin, sync::atomic::Ordering::Relaxed};

use bexley_types::{
    Block, BlockHeight, Digest, ErrorCode, Sender, Timestamp, Transaction, TransactionError,
    client_protocol::{AccountSelector, IdRange},
};
use futures_util::StreamExt;
use tokio::time::timeout;

use super::outcome::{Decision, TransactionRecord, find_decision, find_record, has_same_sequence};
use crate::{Client, ClientError, FinalTransaction, get_wall_time, ledger_pages::PageRead};

/// The backward search doubles its window from this many blocks.
const FIRST_WINDOW_LENGTH: u64 = 64;

impl Client {
    /// Searches the blocks from `from_height` to the newest, or without it backward from the
    /// newest. After `None` the transaction can still execute, until it expires or its sequence is used.
    /// Once this has returned a `Trader`'s pending payment as a success, an equal call is an
    /// `AmbiguousPayment`.
    pub async fn find_transaction(
        &self,
        digest: Digest,
        from_height: Option<BlockHeight>,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let is_match = |transaction: &Transaction| {
            transaction.compute_digest() == digest
                || transaction.compute_intent_digest() == Some(digest)
        };
        let record = self.find_matching_transaction(from_height, is_match).await?;
        if let Some(Ok(success)) = record.as_ref().map(TransactionRecord::to_payment) {
            super::PENDING_DIGESTS.record_success(success);
        }
        Ok(record)
    }

    /// Searches backward from the newest block for the proposal that has used `nonce`.
    pub async fn find_proposal(
        &self,
        nonce: u64,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let is_match = |transaction: &Transaction| matches!(transaction, Transaction::Governance { proposal, .. } if proposal.nonce == nonce);
        self.find_matching_transaction(None, is_match).await
    }

    pub(crate) async fn find_matching_transaction(
        &self,
        from_height: Option<BlockHeight>,
        is_match: impl Fn(&Transaction) -> bool,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        self.directory.read_initial_ledger().await?;
        let find = |block: &Block| find_record(block, &is_match);
        let record = self.search_to_newest(from_height, &find).await?;
        if let Some(record) = &record
            && self.get_verifier().is_retired_height(record.height)
            && self.search_retired_block(record.height, find).await.as_ref() != Some(record)
        {
            return Err(ClientError::TransactionOutcomeUnknown {
                digest: record.transaction.compute_digest(),
                from_height: from_height.unwrap_or(BlockHeight(1)),
                refusal: None,
            });
        }
        Ok(record)
    }

    /// Searches from `from_height`, or backward. `None` covers each block that was final before the call.
    async fn search_to_newest<T>(
        &self,
        from_height: Option<BlockHeight>,
        find: &impl Fn(&Block) -> Option<T>,
    ) -> Result<Option<T>, ClientError> {
        let mut end = self.get_search_end().0;
        let found = match from_height {
            Some(start) => {
                // The node that reported `end` may not have reached `start`.
                end = end.max(start.0.saturating_add(1));
                self.search_forward(start.0..end, find).await?
            }
            None => self.search_backward(end, find).await?,
        };
        if found.is_some() {
            return Ok(found);
        }
        self.confirm_search_end().await?;
        self.search_forward(end..self.get_search_end().0, find).await
    }

    /// Raises `get_search_end` past the blocks that a node can hide behind an older header.
    async fn confirm_search_end(&self) -> Result<(), ClientError> {
        let (directory, called_at) = (&self.directory, get_wall_time());
        // This needs no clock, but fails unless f + 1 members of one committee answer.
        self.get_agreed_ledger().await?;
        directory.sample_ledgers_until(|| false).await;
        if directory.is_ledger_recent() && directory.ledger_timestamp.load(Relaxed) < called_at.0 {
            // A faulty leader can withhold a finalization from the other nodes until the next one.
            let mut blocks = self.stream_transactions(self.get_search_end());
            let wait =
                async { while blocks.recv().await.block.get_header().timestamp < called_at {} };
            timeout(directory.options.attempt_timeout.saturating_mul(2), wait).await.ok();
        }
        Ok(())
    }

    /// Returns the height after the newest verified header.
    fn get_search_end(&self) -> BlockHeight {
        self.get_next_height().max(self.directory.ledger_header_height.get().next())
    }

    /// Returns the transaction of block `height` that consumed the nonce or `deposit_sequence` of
    /// `transaction`.
    pub async fn find_sequence_consumer(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let find =
            |block: &Block| find_record(block, |other| has_same_sequence(transaction, other));
        self.search_forward(height.0..height.0.saturating_add(1), &find).await
    }

    /// Finds the block that consumed the sequence of `transaction`. After a failover, thousands of
    /// transactions need the same few blocks, so searches start in turn and share what they read.
    pub(super) async fn search_outcome(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Option<Decision> {
        let (recent_blocks, options) = (&self.directory.recent_blocks, &self.directory.options);
        let permit =
            timeout(options.operation_timeout, recent_blocks.search_permits.acquire()).await;
        if let Some(decision) = recent_blocks.find_decision(transaction) {
            return Some(decision);
        }
        let (permit, mut search) = (permit.ok()?, pin!(self.search_outward(transaction, height)));
        if let Ok(found) = timeout(options.attempt_timeout, &mut search).await {
            return found;
        }
        drop(permit);
        search.await
    }

    /// One validator's claim starts this search, so that of the blocks before `height` outlasts
    /// `operation_timeout` only if f + 1 validators confirm that claim.
    async fn search_outward(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Option<Decision> {
        let find = |block: &Block| {
            if !block.get_transactions().is_empty() {
                self.directory.recent_blocks.insert_block(block);
            }
            find_decision(transaction, block)
        };
        let (end, duration) =
            (self.get_search_end().max(height).0, self.directory.options.operation_timeout);
        let future_search = timeout(duration, self.search_forward(end..u64::MAX, &find));
        let is_forward_done = tokio::sync::Notify::new();
        let forward_search = async {
            let found = self.search_forward(height.0..end, &find).await;
            is_forward_done.notify_one();
            found
        };
        let backward_search = async {
            // Most searches are for a lost answer, and need no earlier block.
            timeout(self.directory.options.attempt_timeout, is_forward_done.notified()).await.ok();
            let mut search = pin!(self.search_backward(height.0, &find));
            match timeout(duration, &mut search).await {
                Ok(result) => result,
                Err(_) if self.is_sequence_used(transaction).await? => search.await,
                Err(_) => Ok(None),
            }
        };
        tokio::select! {
            Ok(Some(found)) = forward_search => Some(found),
            Ok(Ok(Some(found))) = future_search => Some(found),
            Ok(Some(found)) = backward_search => Some(found),
            else => None,
        }
    }

    /// Returns what f + 1 validators report.
    pub(super) async fn is_sequence_used(
        &self,
        transaction: &Transaction,
    ) -> Result<bool, ClientError> {
        if let Transaction::Governance { proposal, .. } = transaction {
            return self
                .check_ledger_condition(PageRead::SUMMARY, |it| {
                    it.next_governance_nonce > proposal.nonce
                })
                .await;
        }
        let Some(((sender, _), sequence)) =
            transaction.get_signer().zip(transaction.get_sender_sequence())
        else {
            return Ok(false);
        };
        match sender {
            Sender::Account(account) => {
                let account = self.get_account_credentials(AccountSelector::Id(account)).await?;
                Ok(account.is_some_and(|account| account.next_nonce > sequence))
            }
            Sender::Guardian => {
                Ok(self.get_market_controls(IdRange::NONE).await?.next_guardian_nonce > sequence)
            }
            Sender::Issuer(asset) => {
                self.check_ledger_condition(PageRead::for_asset(asset), |ledger| {
                    ledger
                        .assets
                        .first()
                        .is_some_and(|asset| asset.next_deposit_sequence > sequence)
                })
                .await
            }
        }
    }

    /// Returns `decision`, or that of the block which the current validators' blocks link to.
    pub(super) async fn confirm_credibility(
        &self,
        transaction: &Transaction,
        decision: Decision,
        from_height: BlockHeight,
    ) -> Option<Decision> {
        if self.is_credible(decision.height, from_height) {
            return Some(decision);
        }
        self.search_retired_block(decision.height, |block| find_decision(transaction, block)).await
    }

    /// Applies `find` to the block `height` of retired validators, if parent digests link that block
    /// to one of the current validators. Their keys could sign any other block.
    pub(super) async fn search_retired_block<T>(
        &self,
        height: BlockHeight,
        find: impl Fn(&Block) -> Option<T>,
    ) -> Option<T> {
        let handovers = self.get_verifier().get_handovers();
        let last_height = handovers.last()?.proof.header.get_epoch_end()?.last_height;
        let mut blocks = pin!(self.stream_block_range(height..last_height.next().next()));
        let duration = self.directory.options.operation_timeout;
        let first = timeout(duration, blocks.next()).await.ok()??;
        let mut digest = first.block.get_header().compute_digest();
        while let Some(child) = timeout(duration, blocks.next()).await.ok()? {
            let header = child.block.get_header();
            if header.parent_digest != digest {
                return None;
            }
            digest = header.compute_digest();
        }
        find(&first.block)
    }

    /// Searches backward from the newest block for a successful transaction.
    pub(crate) async fn find_success(
        &self,
        is_match: impl Fn(&Transaction) -> bool,
    ) -> Result<Option<FinalTransaction>, ClientError> {
        let find = |block: &Block| {
            let mut matches =
                block.get_transactions().iter().filter(|it| is_match(&it.transaction));
            let effect = matches.find_map(|executed| executed.outcome.clone().ok())?;
            Some(FinalTransaction { height: block.get_header().height, effect })
        };
        self.search_to_newest(None, &find).await
    }

    /// Searches from `from_height` to the newest block for a successful transaction.
    pub(crate) async fn find_successful_record(
        &self,
        from_height: BlockHeight,
        is_match: impl Fn(&Transaction) -> bool,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let find = |block: &Block| {
            let mut successes = block.get_transactions().iter().filter(|it| it.outcome.is_ok());
            let executed = successes.find(|it| is_match(&it.transaction))?;
            Some((block.get_header().height, executed.transaction.clone()))
        };
        match self.search_to_newest(Some(from_height), &find).await? {
            Some((height, transaction)) => {
                self.read_slot_user(&transaction, height).await.map(Some)
            }
            None => Ok(None),
        }
    }

    /// Searches from `height` to the newest block, and waits for no later one.
    pub(super) async fn search_final_blocks(
        &self,
        transaction: &Transaction,
        height: BlockHeight,
    ) -> Option<Decision> {
        self.get_ledger().await.ok()?;
        let end = self.get_search_end();
        self.search_forward(height.0..end.0, &|block| find_decision(transaction, block))
            .await
            .ok()?
    }

    /// Returns a failure if a verified block is past an owner's command's `expires_at`, and f + 1
    /// validators at or after that block report that its nonce is unused.
    pub(super) async fn confirm_expiry(
        &self,
        transaction: &Transaction,
        refusals: &[TransactionError],
    ) -> Option<Decision> {
        let Transaction::Owner { command, .. } = transaction else { return None };
        let height = self.wait_for_expiry(command.expires_at?, refusals).await?;
        let outcome = Err(ErrorCode::TransactionExpired.into());
        let is_used = self.is_sequence_used(transaction).await.ok()?;
        (!is_used).then_some(Decision { height, outcome, record: None })
    }

    /// Returns the height of a verified block after `expires_at`. It waits for one only if the cached
    /// ledger or a validator claims that the time has passed.
    pub(super) async fn wait_for_expiry(
        &self,
        expires_at: Timestamp,
        refusals: &[TransactionError],
    ) -> Option<BlockHeight> {
        if self.directory.get_cached_ledger().timestamp <= expires_at
            && !refusals.contains(&ErrorCode::TransactionExpired.into())
        {
            return None;
        }
        let wait = async {
            let mut blocks = self.stream_transactions(self.get_ledger().await.ok()?.height);
            loop {
                let finalized = blocks.recv().await;
                if finalized.block.get_header().timestamp > expires_at {
                    return Some(finalized.block.get_header().height);
                }
            }
        };
        timeout(self.directory.options.operation_timeout, wait).await.ok()?
    }

    /// Fails only if no block arrives for `operation_timeout`.
    pub(super) async fn search_forward<T>(
        &self,
        heights: Range<u64>,
        find: &impl Fn(&Block) -> Option<T>,
    ) -> Result<Option<T>, ClientError> {
        // The genesis block is implicit.
        let heights = heights.start.max(1)..heights.end;
        let mut blocks = self.stream_transactions(BlockHeight(heights.start));
        for height in heights {
            let condition = format!("block {height} of the search for a transaction");
            let finalized = self.run_with_timeout(condition, blocks.recv()).await?;
            if let Some(found) = find(&finalized.block) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub(super) async fn search_backward<T>(
        &self,
        mut end: u64,
        find: &impl Fn(&Block) -> Option<T>,
    ) -> Result<Option<T>, ClientError> {
        let mut window_length = FIRST_WINDOW_LENGTH;
        while end > 1 {
            let start = end.saturating_sub(window_length);
            if let Some(found) = self.search_forward(start..end, find).await? {
                return Ok(Some(found));
            }
            (end, window_length) = (start, window_length.saturating_mul(2));
        }
        Ok(None)
    }
}
