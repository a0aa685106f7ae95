//! Submits ledger transactions.
//!
//! A retry sends the same bytes, which execute at most once. A validator's answer only says where
//! to look: every outcome comes from a verified block. A validator that refuses a transaction may
//! still have forwarded it, so a refusal without a block leaves the outcome unknown.

mod lookup;
mod outcome;
mod owner;

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use bexley_crypto::{CryptoProvider, Ed25519Check, Ed25519Signer, NativeCrypto};
use bexley_types::{
    AccountId, Block, BlockHeight, Deposit, FinalHeader, IssuerCommand, NodeKey, Transaction,
    TransactionEffect, TransactionError,
    client_protocol::{
        AccountSelector, CallError, MAX_CLIENT_FRAME_BYTES, Query, Response, Subscription,
    },
    compute_fault_limit, encode_value,
};
pub use lookup::TransactionRecord;
use outcome::{FinalOutcome, find_outcome};
pub use outcome::{has_consumed_sequence, has_same_sequence};
pub(crate) use owner::PendingCommands;
use parking_lot::Mutex;

use crate::{
    Client, ClientError, NodeConnection, Verifier, directory::NodeGroup, error::match_response,
    evidence::SAMPLE_SIZE, sign_deposit, sign_issuer_command,
};

/// Concurrent transactions of one block share its download and verification.
const MAX_CACHED_BLOCK_COUNT: usize = 16;

/// A transaction that succeeded in the verified final block `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FinalTransaction {
    pub height: BlockHeight,
    pub effect: TransactionEffect,
}

/// One call's attempts.
struct Submission {
    transaction: Transaction,
    min_height: BlockHeight,
    sent_count: AtomicU32,
    refusals: Mutex<BTreeMap<NodeKey, TransactionError>>,
}

impl Client {
    /// Signs `deposit` with a random `reference`, so that an equal deposit of another process that has
    /// read the same `deposit_sequence` is another transaction. Rules version 1 has no references.
    pub async fn sign_unique_deposit(
        &self,
        issuer: &dyn Ed25519Signer,
        deposit: Deposit,
    ) -> Result<Transaction, ClientError> {
        if !self.has_rule(|config| config.has_issuer_commands).await? {
            return Ok(sign_deposit(issuer, self.get_chain_id(), deposit));
        }
        let reference = format!("auto-{:032x}", rand::random::<u128>());
        let command = IssuerCommand { reference, ..deposit.into() };
        Ok(sign_issuer_command(issuer, self.get_chain_id(), command))
    }

    /// Returns once `transaction` is final. If it has executed before, it returns that outcome.
    pub async fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<FinalTransaction, ClientError> {
        let mut result = self.resubmit_transaction(transaction, self.get_next_height()).await;
        // Both are the refusals of a transaction that has executed before this call.
        if let Err(ClientError::TransactionOutcomeUnknown {
            from_height,
            refusal: Some(TransactionError::SequenceUsed { .. } | TransactionError::Unauthorized),
            ..
        }) = &mut result
        {
            *from_height = BlockHeight(1);
        }
        result
    }

    /// Returns a height at or before the block of any transaction that is signed after this call.
    pub fn get_next_height(&self) -> BlockHeight {
        self.directory.settlement_height.get().next()
    }

    /// Like [`Self::submit_transaction`], but finds an old outcome sooner. `from_height` is
    /// [`Self::get_next_height`] from before the first submission.
    pub async fn resubmit_transaction(
        &self,
        transaction: Transaction,
        from_height: BlockHeight,
    ) -> Result<FinalTransaction, ClientError> {
        let digest = transaction.compute_digest();
        let result = self.resolve_transaction(transaction, from_height).await;
        if let Ok(_) | Err(ClientError::TransactionFailed { .. }) = result {
            self.pending_digests.lock().remove(&digest);
        }
        result
    }

    /// Submits `transaction` and finds its outcome, but leaves it in `pending_digests`.
    async fn resolve_transaction(
        &self,
        transaction: Transaction,
        from_height: BlockHeight,
    ) -> Result<FinalTransaction, ClientError> {
        check_frame_size(&transaction)?;
        (self.check_transaction(&transaction))
            .map_err(|error| ClientError::TransactionFailed { height: None, error })?;
        if let Transaction::Owner { command, .. } = &transaction
            && let Err(code) = command.operation.check_arguments(self.get_ledger_time())
        {
            let nonce = command.expires_at.is_none().then_some(command.nonce);
            self.refuse_unless_used(command.account, nonce, code.into()).await?;
        }
        let submission = Submission {
            transaction,
            min_height: self.directory.settlement_height.get(),
            sent_count: AtomicU32::new(0),
            refusals: Mutex::default(),
        };
        let attempt = |node| self.attempt_transaction(node, &submission);
        let result = self.directory.call_with_failover(NodeGroup::Validators, attempt).await;
        let Submission { transaction, min_height, sent_count, refusals } = submission;
        let sent_count = sent_count.into_inner() as usize;
        let refusals: Vec<_> = refusals.into_inner().into_values().collect();
        let is_sequence_used = |error: &_| matches!(error, TransactionError::SequenceUsed { .. });
        let found = match result {
            Ok(Some(found)) => Some(found),
            Err(error) if sent_count == 0 => return Err(error),
            _ if refusals.iter().any(is_sequence_used) => {
                match self.search_outcome(&transaction, from_height).await {
                    Some((height, _)) if !self.is_credible(height, from_height) => {
                        self.search_retired_block(height, |it| find_outcome(&transaction, it)).await
                    }
                    found => found,
                }
            }
            // An earlier attempt may have executed before its key was replaced.
            _ if refusals.contains(&TransactionError::Unauthorized)
                && (sent_count > refusals.len() || from_height <= min_height) =>
            {
                let found = self.search_final_blocks(&transaction, from_height).await;
                found.filter(|(height, _)| self.is_credible(*height, from_height))
            }
            _ => None,
        };
        let found = match found {
            Some(found) => Some(found),
            None => self.confirm_expiry(&transaction, &refusals).await,
        };
        match found {
            Some((height, Ok(effect))) => Ok(FinalTransaction { height, effect }),
            Some((height, Err(error))) => {
                Err(ClientError::TransactionFailed { height: Some(height), error })
            }
            None => Err(ClientError::TransactionOutcomeUnknown {
                digest: transaction.compute_digest(),
                from_height,
                refusal: refusals.into_iter().next(),
            }),
        }
    }

    /// Fails with `error`, unless `nonce` is that of a command without an expiry and is used. That
    /// command may have executed at an earlier time, or under rules version 1.
    async fn refuse_unless_used(
        &self,
        account: AccountId,
        nonce: Option<u64>,
        error: TransactionError,
    ) -> Result<(), ClientError> {
        if let Some(nonce) = nonce
            && let Some(credentials) =
                self.get_account_credentials(AccountSelector::Id(account)).await?
            && nonce < credentials.next_nonce
        {
            return Ok(());
        }
        Err(ClientError::TransactionFailed { height: None, error })
    }

    /// Checks the signatures, and the arguments of an issuer's command.
    fn check_transaction(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        let chain_id = self.get_chain_id();
        let (message, signatures) = match transaction {
            Transaction::Deposit { deposit, issuer_key, signature } => {
                (deposit.create_signing_message(chain_id), vec![(*issuer_key, *signature)])
            }
            Transaction::Issuer { command, issuer_key, signature } => {
                command.check_arguments()?;
                (command.create_signing_message(chain_id), vec![(*issuer_key, *signature)])
            }
            Transaction::Owner { command, owner_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*owner_key, *signature)])
            }
            Transaction::Keyed { command, signer_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*signer_key, *signature)])
            }
            Transaction::Governance { proposal, approvals } => {
                let signatures = approvals.iter().map(|it| (it.public_key, it.signature));
                (proposal.create_signing_message(chain_id), signatures.collect())
            }
            Transaction::Seal { .. } | Transaction::Readiness { .. } | Transaction::Handover(_) => {
                return Ok(());
            }
        };
        let is_valid = signatures.into_iter().all(|(public_key, signature)| {
            let message = message.clone();
            NativeCrypto.verify_ed25519(&Ed25519Check { public_key, message, signature })
        });
        is_valid.then_some(()).ok_or(TransactionError::InvalidSignature)
    }

    /// Retired validators can sign another block for any of their heights. So such a block counts only
    /// from `from_height` on, where they were still the newest that this client knew.
    fn is_credible(&self, height: BlockHeight, from_height: BlockHeight) -> bool {
        height >= from_height || !self.get_verifier().is_retired_height(height)
    }

    /// Returns `None` once so many validators have refused that another is unlikely to accept.
    async fn attempt_transaction(
        &self,
        node: NodeConnection,
        submission: &Submission,
    ) -> Result<Option<FinalOutcome>, ClientError> {
        let Submission { transaction, min_height, sent_count, refusals } = submission;
        let options = &self.directory.options;
        // A validator that is behind would refuse a valid nonce or a new account.
        let status = node.run_with_timeout(options.attempt_timeout, node.get_status()).await?;
        if status.settlement.height < *min_height {
            return Err(CallError::Behind { height: status.settlement.height }.into());
        }
        let timeout = options.compute_attempt_timeout(sent_count.fetch_add(1, Relaxed));
        let query = node.query(Query::SubmitTransaction(Box::new(transaction.clone())));
        let unproven = ClientError::UnexpectedResponse { expected: "an outcome in a final block" };
        match node.run_with_timeout(timeout, query).await? {
            Response::Transaction { height: Some(height), .. } => {
                let fetch = self.fetch_block(&node, height);
                let block = node.run_with_timeout(options.attempt_timeout, fetch).await?;
                let outcome = find_outcome(transaction, &block);
                let outcome =
                    outcome.filter(|(height, _)| self.is_credible(*height, min_height.next()));
                outcome.map(Some).ok_or(unproven)
            }
            Response::Transaction { height: None, outcome: Err(error) } => {
                let mut refusals = refusals.lock();
                refusals.insert(node.get_endpoint().node_key, error);
                let fault_limit =
                    compute_fault_limit(self.directory.get_validators().get_members().len());
                let has_honest_refusal = refusals.len() >= SAMPLE_SIZE.min(fault_limit + 1);
                has_honest_refusal.then_some(None).ok_or(unproven)
            }
            _ => Err(unproven),
        }
    }

    /// Returns a verified final block, which is the one at `height` if `node` is honest.
    async fn fetch_block(
        &self,
        node: &NodeConnection,
        height: BlockHeight,
    ) -> Result<Block, ClientError> {
        let _guard = node.lock_header().await?;
        let cache = &self.directory.recent_blocks;
        if let Some(block) = cache.lock().get(&height) {
            return Ok(block.clone());
        }
        let subscription = Subscription::Blocks { from_height: height };
        let response = node.subscribe(subscription).await?.recv().await?;
        let finalized = match_response!(response, Response::Block(block) => block)?;
        // Decoding has checked the transactions against this header.
        let (block, proof) = (finalized.block.clone(), finalized.proof.clone());
        self.directory.follow_validators(node, block.get_header().epoch).await?;
        let final_header = FinalHeader { header: block.get_header().clone(), proof };
        let verify = move |verifier: &Verifier| verifier.verify_settlement_header(&final_header);
        self.run_verifier(verify).await?;
        let height = block.get_header().height;
        self.directory.settlement_height.raise_to(height);
        let mut cache = cache.lock();
        cache.insert(height, block.clone());
        if cache.len() > MAX_CACHED_BLOCK_COUNT {
            cache.pop_first();
        }
        Ok(block)
    }
}

fn check_frame_size(transaction: &Transaction) -> Result<(), CallError> {
    /// The `call_id` and two enum tags.
    const FRAME_OVERHEAD_BYTES: usize = 10;
    let byte_count = (encode_value(transaction).len() + FRAME_OVERHEAD_BYTES) as u64;
    let limit = MAX_CLIENT_FRAME_BYTES as u64;
    if byte_count > limit { Err(CallError::FrameTooLarge { byte_count, limit }) } else { Ok(()) }
}
