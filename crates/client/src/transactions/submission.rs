//! Sends one transaction to successive validators, until a verified block decides it or enough of
//! them have refused it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use bexley_types::{
    Block, BlockHeight, BlockTransactions, NodeKey, Transaction, TransactionError,
    client_protocol::{CallError, Query, Response, Subscription},
    compute_fault_limit,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    outcome::{Decision, find_decision, find_first_height},
    window::WindowPermit,
};
use crate::{
    Client, ClientError, NodeConnection, directory::NodeGroup, evidence::SAMPLE_SIZE,
    streams::ChainItem,
};

/// Over 1.5 s of a pipelined chain, since a fetch from a distant validator takes 0.5 s.
const MAX_FETCHED_BLOCK_COUNT: u64 = 64;
/// A call waits for the fetch in progress and for its own. With one `attempt_timeout` for both, each
/// waiting call would start a fetch just before its timeout, and none would finish.
const MAX_AWAITED_FETCH_COUNT: u32 = 3;
/// Over 6 s of a pipelined chain.
const MAX_SEARCHED_BLOCK_COUNT: usize = 256;
const UNPROVEN_OUTCOME: ClientError =
    ClientError::UnexpectedResponse { expected: "an outcome in a final block" };

pub(super) enum Answer {
    Decided(Box<Decision>),
    /// A verified block shows that the idempotency key has its outcome at this height.
    KeyUsedAt(BlockHeight),
    Undecided,
}

pub(super) struct SubmissionReport {
    pub answer: Answer,
    /// Validators' claims, which no block confirms.
    pub refusals: Vec<TransactionError>,
    pub has_unanswered_attempt: bool,
}

/// One call's attempts.
struct Submission<'a> {
    transaction: &'a Transaction,
    permit: WindowPermit<'a>,
    /// A validator below this height would refuse a valid nonce or a new account.
    min_height: BlockHeight,
    sent_count: AtomicU32,
    refusals: Mutex<BTreeMap<NodeKey, TransactionError>>,
}

impl Client {
    pub(super) async fn acquire_window_permit(&self) -> Result<WindowPermit<'_>, ClientError> {
        let timeout = self.directory.options.max_burst_duration;
        self.directory.transaction_window.acquire_permit(timeout).await.ok_or_else(|| {
            ClientError::Unavailable { timeout, last_error: Box::new(CallError::Overloaded.into()) }
        })
    }

    /// Fails only if it has sent nothing.
    pub(super) async fn send_transaction(
        &self,
        transaction: &Transaction,
        permit: WindowPermit<'_>,
    ) -> Result<SubmissionReport, ClientError> {
        let directory = &*self.directory;
        let min_height = directory.settlement_height.get();
        let (sent_count, refusals) = Default::default();
        let submission = Submission { transaction, permit, min_height, sent_count, refusals };
        let attempt = |node| self.attempt_transaction(node, &submission);
        let result = directory.call_with_failover(NodeGroup::Validators, attempt).await;
        let sent_count = submission.sent_count.load(Relaxed) as usize;
        let answer = match result {
            Err(error) if sent_count == 0 => return Err(error),
            result => result.unwrap_or(Answer::Undecided),
        };
        if matches!(answer, Answer::Decided(_)) {
            submission.permit.record_outcome(directory.options.attempt_timeout);
        }
        let refusals = Vec::from_iter(submission.refusals.into_inner().into_values());
        Ok(SubmissionReport {
            answer,
            has_unanswered_attempt: sent_count > refusals.len(),
            refusals,
        })
    }

    /// Returns `Undecided` once so many validators have refused that another is unlikely to accept.
    async fn attempt_transaction(
        &self,
        node: NodeConnection,
        submission: &Submission<'_>,
    ) -> Result<Answer, ClientError> {
        let Submission { transaction, min_height, refusals, .. } = submission;
        // Another transaction may have fetched the block of an attempt that timed out.
        if let Some(answer) = self.find_cached_answer(submission) {
            return Ok(answer);
        }
        let attempt_timeout = self.directory.options.attempt_timeout;
        let read_height =
            |min| node.run_with_timeout(attempt_timeout, node.read_claimed_height(min));
        // Only a new connection reads a status here. An unreachable node thus gets no copy.
        let was_behind = read_height(BlockHeight(0)).await? < *min_height;
        let mut response = self.send_attempt(&node, submission).await?;
        if was_behind && response.as_ref().is_err_and(|it| it.get_first_height().is_none()) {
            let height = read_height(*min_height).await?;
            if height < *min_height {
                return Err(CallError::Behind { height }.into());
            }
            response = self.send_attempt(&node, submission).await?;
        }
        let claimed_height = match &response {
            Ok(height) => Some(*height),
            Err(error) => error.get_first_height(),
        };
        let timeout = attempt_timeout.saturating_mul(MAX_AWAITED_FETCH_COUNT);
        // An unanswered attempt has probably used the sequence. Collecting further refusals would take a
        // second each, and move the client's other transactions to another validator each time.
        if matches!(response, Err(TransactionError::SequenceUsed { .. }))
            && submission.sent_count.load(Relaxed) as usize > refusals.lock().len() + 1
            && let Ok(answer) =
                node.run_with_timeout(timeout, self.search_new_blocks(&node, submission)).await
        {
            return Ok(answer);
        }
        let mut result = Err(UNPROVEN_OUTCOME);
        if let Some(height) = claimed_height {
            let block = node.run_with_timeout(timeout, self.fetch_block(&node, height)).await;
            result = block.and_then(|block| {
                let decision =
                    find_decision(transaction, &block).map(Box::new).map(Answer::Decided);
                (decision.or_else(|| find_first_height(transaction, &block).map(Answer::KeyUsedAt)))
                    .filter(|_| self.is_credible(block.get_header().height, min_height.next()))
                    .ok_or(UNPROVEN_OUTCOME)
            });
        }
        let (Err(_), Err(refusal)) = (&result, response) else { return result };
        let mut refusals = refusals.lock();
        refusals.insert(node.get_endpoint().node_key, refusal);
        let fault_limit = compute_fault_limit(self.directory.get_validators().get_members().len());
        if refusals.len() >= SAMPLE_SIZE.min(fault_limit + 1) {
            Ok(Answer::Undecided)
        } else {
            result
        }
    }

    fn find_cached_answer(&self, submission: &Submission<'_>) -> Option<Answer> {
        let decision = self.directory.recent_blocks.find_decision(submission.transaction)?;
        self.is_credible(decision.height, submission.min_height.next())
            .then(|| Answer::Decided(decision.into()))
    }

    /// Searches the blocks from the call's start to the height that `node` has claimed.
    async fn search_new_blocks(
        &self,
        node: &NodeConnection,
        submission: &Submission<'_>,
    ) -> Result<Answer, ClientError> {
        let last_height = node.read_claimed_height(BlockHeight(0)).await?;
        for height in
            (submission.min_height.next().0..=last_height.0).take(MAX_SEARCHED_BLOCK_COUNT)
        {
            self.fetch_block(node, BlockHeight(height)).await?;
            if let Some(answer) = self.find_cached_answer(submission) {
                return Ok(answer);
            }
        }
        Err(UNPROVEN_OUTCOME)
    }

    /// Returns the height that `node` claims for the transaction's block, or its refusal.
    async fn send_attempt(
        &self,
        node: &NodeConnection,
        Submission { transaction, permit, sent_count, .. }: &Submission<'_>,
    ) -> Result<Result<BlockHeight, TransactionError>, ClientError> {
        let (options, sent_at) = (&self.directory.options, Instant::now());
        let timeout = (options.compute_attempt_timeout(sent_count.fetch_add(1, Relaxed)))
            .max(permit.compute_min_timeout(options.attempt_timeout));
        let query = node.query(Query::SubmitTransaction(Box::new((*transaction).clone())));
        let response = node.run_with_timeout(timeout, query).await;
        match response {
            Err(ClientError::Call(CallError::Overloaded)) => permit.record_overload(),
            Ok(Response::Transaction { height: Some(_), .. })
            | Err(ClientError::NodeTimeout { .. }) => permit.record_latency(sent_at.elapsed()),
            _ => {}
        }
        match response? {
            Response::Transaction { height: Some(height), .. } => Ok(Ok(height)),
            Response::Transaction { height: None, outcome: Err(error) } => Ok(Err(error)),
            _ => Err(UNPROVEN_OUTCOME),
        }
    }

    /// Returns a verified final block, which is the one at `height` if `node` is honest. It also
    /// reads the later blocks that the node's answers have named, and one signature proves them all,
    /// so a client that falls behind does less work for each block.
    async fn fetch_block(
        &self,
        node: &NodeConnection,
        height: BlockHeight,
    ) -> Result<Block, ClientError> {
        let recent_blocks = &self.directory.recent_blocks;
        if let Some(block) = recent_blocks.get_block(height) {
            return Ok(block);
        }
        let _guard = node.lock_header().await?;
        if let Some(block) = recent_blocks.get_block(height) {
            return Ok(block);
        }
        let blocks = self.download_blocks(node, height).await?;
        // Decoding has checked each block's transactions against its header.
        let is_linked = blocks.windows(2).all(|pair| {
            pair[1].block.get_header().parent_digest == pair[0].block.get_header().compute_digest()
        });
        let last = blocks.last().filter(|_| is_linked).ok_or(UNPROVEN_OUTCOME)?.clone();
        let proven_height = last.get_header().height;
        self.directory.follow_validators(node, last.get_header().epoch).await?;
        self.run_verifier(move |verifier| last.verify_finality(verifier, &[])).await?;
        self.directory.settlement_height.raise_to(proven_height);
        blocks.iter().for_each(|finalized| recent_blocks.insert_block(&finalized.block));
        Ok(blocks[0].block.clone())
    }

    /// Returns the unverified blocks from `height` that arrive within `attempt_timeout`: at least one.
    async fn download_blocks(
        &self,
        node: &NodeConnection,
        height: BlockHeight,
    ) -> Result<Vec<Arc<BlockTransactions>>, ClientError> {
        let mut blocks = Vec::new();
        let download = async {
            let last_height = (node.read_claimed_height(BlockHeight(0)).await?.0)
                .clamp(height.0, height.0.saturating_add(MAX_FETCHED_BLOCK_COUNT - 1));
            let mut responses =
                node.subscribe(Subscription::Transactions { from_height: height }).await?;
            for _ in height.0..=last_height {
                blocks.push(BlockTransactions::parse_response(responses.recv().await?)?);
            }
            Ok(())
        };
        match node.run_with_timeout(self.directory.options.attempt_timeout, download).await {
            Err(ClientError::NodeTimeout { .. }) if !blocks.is_empty() => Ok(blocks),
            result => result.map(|()| blocks),
        }
    }
}
