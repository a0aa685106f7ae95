//! Submits ledger transactions.
//!
//! A retry sends the same bytes, which execute at most once. A validator's answer only says where
//! to look: every outcome comes from a verified block. A validator that refuses a transaction may
//! still have forwarded it, so a refusal without a block leaves the outcome unknown.

mod keyed;
mod lookup;
mod outcome;
mod owner;
mod pending_commands;
mod recent_blocks;
mod revocation;
mod submission;
mod window;

use bexley_crypto::{CryptoProvider, Ed25519Check, Ed25519Signer, NativeCrypto};
use bexley_types::{
    AccountId, BlockHeight, Deposit, IssuerCommand, IssuerOperation, Transaction, TransactionError,
    check_reference,
    client_protocol::{AccountSelector, CallError, MAX_CLIENT_FRAME_BYTES},
    encode_value,
};
pub(crate) use outcome::Decision;
pub use outcome::{TransactionRecord, has_consumed_sequence, has_same_sequence};
use pending_commands::PENDING_DIGESTS;
pub(crate) use pending_commands::PendingCommands;
pub(crate) use recent_blocks::RecentBlocks;
use submission::{Answer, SubmissionReport};
pub(crate) use window::TransactionWindow;

use crate::{
    Client, ClientError, FinalPayment, FinalTransaction, sign_deposit, sign_issuer_command,
};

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
        self.report_outcome(&transaction, None).await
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
        self.report_outcome(&transaction, Some(from_height)).await
    }

    async fn report_outcome(
        &self,
        transaction: &Transaction,
        from_height: Option<BlockHeight>,
    ) -> Result<FinalTransaction, ClientError> {
        let success = self.decide_transaction(transaction, from_height).await?.to_result()?;
        let digest = transaction.compute_digest();
        PENDING_DIGESTS.record_success(FinalPayment { transaction: success, digest });
        Ok(success)
    }

    /// Submits `transaction`, which no block before `from_height` holds, and finds its outcome.
    pub(crate) async fn decide_transaction(
        &self,
        transaction: &Transaction,
        from_height: Option<BlockHeight>,
    ) -> Result<Decision, ClientError> {
        check_frame_size(transaction)?;
        // A transaction that the window refuses costs no signature check.
        let permit = self.acquire_window_permit().await?;
        self.check_transaction(transaction).map_err(refuse_transaction)?;
        if let Transaction::Owner { command, .. } = transaction
            && let Err(code) = command.operation.check_arguments(self.get_ledger_time())
        {
            let nonce = command.expires_at.is_none().then_some(command.nonce);
            self.refuse_unless_used(command.account, nonce, code.into()).await?;
        }
        let next_height = self.get_next_height();
        let SubmissionReport { answer, refusals, has_unanswered_attempt } =
            self.send_transaction(transaction, permit).await?;
        let search_height = from_height.unwrap_or(next_height);
        let is_unauthorized = refusals.contains(&TransactionError::Unauthorized);
        let is_used = refusals.iter().any(|it| matches!(it, TransactionError::SequenceUsed { .. }));
        let found = match (answer, transaction.get_keyed_command()) {
            (Answer::Decided(decision), _) => Some(*decision),
            (Answer::KeyUsedAt(height), _) => {
                let record = self.read_slot_user(transaction, height).await;
                record.ok().map(|record| Decision::new(transaction, record))
            }
            (Answer::Undecided, Some(command)) => {
                self.decide_keyed_command((transaction, command), from_height, &refusals).await
            }
            (Answer::Undecided, None) if is_used => {
                match self.search_outcome(transaction, search_height).await {
                    Some(found) => {
                        self.confirm_credibility(transaction, found, search_height).await
                    }
                    None => None,
                }
            }
            // An earlier attempt may have executed before its key was replaced.
            _ if is_unauthorized && (has_unanswered_attempt || search_height < next_height) => {
                let found = self.search_final_blocks(transaction, search_height).await;
                found.filter(|found| self.is_credible(found.height, search_height))
            }
            _ => None,
        };
        let found = match found {
            None => self.confirm_expiry(transaction, &refusals).await,
            Some(found) => self.match_account_deposit(transaction, found).await,
        };
        // These refusals are those of a transaction that may have executed before this call.
        let is_old = is_used
            || is_unauthorized
            || transaction.get_keyed_command().is_some() && !refusals.is_empty();
        found.ok_or_else(|| ClientError::TransactionOutcomeUnknown {
            digest: transaction.compute_digest(),
            from_height: from_height.unwrap_or(if is_old { BlockHeight(1) } else { next_height }),
            refusal: refusals.into_iter().next(),
        })
    }

    /// A deposit to an owner key has also executed if its `deposit_sequence` has made an equal one
    /// to that key's account. Returns `None` if that is unknown.
    async fn match_account_deposit(
        &self,
        transaction: &Transaction,
        mut decision: Decision,
    ) -> Option<Decision> {
        use IssuerOperation::{Deposit, DepositToAccount};
        if let (Err(TransactionError::SequenceUsed { .. }), Some(record)) =
            (&decision.outcome, &decision.record)
            && let Some((asset, Deposit { owner_key, amount }, reference)) =
                transaction.get_issuer_operation()
            && let Some(executed @ (_, DepositToAccount { account, .. }, _)) =
                record.transaction.get_issuer_operation()
            && executed == (asset, DepositToAccount { account, amount }, reference)
        {
            match self.get_account_credentials(AccountSelector::OwnerKey(owner_key)).await.ok()? {
                Some(owner) if owner.account == account => {
                    decision.outcome = record.outcome.clone()
                }
                // The key may have owned `account`.
                None if !reference.is_empty() && record.outcome.is_ok() => return None,
                _ => {}
            }
        }
        Some(decision)
    }

    /// Fails with `error`, unless `nonce` is that of a command without an expiry and is used. That
    /// command may have executed at an earlier time, or under rules version 1.
    pub(crate) async fn refuse_unless_used(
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
        Err(refuse_transaction(error))
    }

    /// Checks the signatures, and the arguments of an issuer's command.
    fn check_transaction(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        if let Some((.., reference)) = transaction.get_issuer_operation() {
            check_reference(reference)?;
        }
        let chain_id = self.get_chain_id();
        let (message, signatures) = match transaction {
            Transaction::Deposit { deposit, issuer_key, signature } => {
                (deposit.create_signing_message(chain_id), vec![(*issuer_key, *signature)])
            }
            Transaction::Issuer { command, issuer_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*issuer_key, *signature)])
            }
            Transaction::Owner { command, owner_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*owner_key, *signature)])
            }
            Transaction::Keyed { command, signer_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*signer_key, *signature)])
            }
            Transaction::Pause { command, guardian_key, signature } => {
                (command.create_signing_message(chain_id), vec![(*guardian_key, *signature)])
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
}

/// Returns the error of a transaction that this client does not send.
pub(crate) fn refuse_transaction(error: impl Into<TransactionError>) -> ClientError {
    ClientError::TransactionFailed { height: None, error: error.into() }
}

fn check_frame_size(transaction: &Transaction) -> Result<(), CallError> {
    /// The `call_id` and two enum tags.
    const FRAME_OVERHEAD_BYTES: usize = 10;
    let byte_count = (encode_value(transaction).len() + FRAME_OVERHEAD_BYTES) as u64;
    let limit = MAX_CLIENT_FRAME_BYTES as u64;
    if byte_count > limit { Err(CallError::FrameTooLarge { byte_count, limit }) } else { Ok(()) }
}
