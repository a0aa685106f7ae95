//! Ledger transactions.
//!
//! A transaction that fails `check_transaction` changes nothing. Any other consumes its sequence and its idempotency key,
//! and completes the refund of an expired sender, even if its operation then fails. Each
//! operation makes its fallible checks before its first write.

use std::{cmp::Ordering, sync::Arc};

use bexley_types::{
    AccountId, Amount, Approval, AssetId, Ed25519PublicKey, ErrorCode, GovernanceKeys,
    GovernanceOperation, MAX_CLOSURE_CANCEL_COUNT, MAX_TRADING_KEYS_PER_ACCOUNT,
    MAX_WITHDRAWAL_DESTINATION_BYTES, OwnerCommand, OwnerOperation, PauseCommand, Sender,
    Timestamp, TradingKey, Transaction, TransactionEffect, TransactionError, TransactionOutcome,
    check_reference,
};

use crate::{
    BlockError, Ledger, LockStatus, SignatureVerifier,
    account_record::{Credentials, TradingKeys},
    account_store::Write,
    amount_table::BalanceKind::Available,
    error::{Failure, require_argument},
    idempotency::IdempotencyKeys,
    ledger::{ChainContext, Globals},
    write_set::{WriteLog, WriteSet},
};

/// The cache lines of this many transfers fit in the L1 cache.
const PREFETCH_GROUP_LENGTH: usize = 32;

impl Ledger {
    /// Checks authorization and sequence, or that a seal can apply, against the newest state. It
    /// checks no signature.
    pub fn check_transaction(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        self.check_required_rules(transaction)?;
        match transaction {
            Transaction::Deposit { .. } | Transaction::Issuer { .. } => {
                let sender = self.authorize_sender(transaction)?;
                self.check_sender_sequence(sender, transaction.get_sender_sequence())
            }
            &Transaction::Owner { command: OwnerCommand { nonce, expires_at, .. }, .. }
            | &Transaction::Pause { command: PauseCommand { nonce, expires_at, .. }, .. } => {
                let sender = self.authorize_sender(transaction)?;
                self.check_sender_sequence(sender, Some(nonce))?;
                self.check_expiry(expires_at)
            }
            Transaction::Keyed { command, .. } => self.check_keyed_command(transaction, command),
            Transaction::Governance { proposal, approvals } => {
                self.check_approvals(approvals)?;
                check_sequence(proposal.nonce, self.globals.next_governance_nonce)?;
                self.check_expiry(proposal.expires_at)
            }
            Transaction::Readiness { report, .. } => {
                Ok(self.globals.extended.validators.check_report(report)?)
            }
            Transaction::Handover(proof) => {
                Ok(self.globals.extended.validators.check_handover(proof)?)
            }
            Transaction::Seal { seal, .. } => self
                .globals
                .epoch_registry
                .check_seal(seal, self.get_replay_position())
                .map(drop)
                .map_err(|failure| failure.into_error(self.get_rules_version())),
        }
    }

    /// Requires that the sender's current key is the signer's, in the newest state.
    pub fn authorize_sender(&self, transaction: &Transaction) -> Result<Sender, TransactionError> {
        let (sender, signer_key) =
            transaction.get_signer().ok_or(TransactionError::Unauthorized)?;
        require_authorization(match sender {
            Sender::Account(account) => {
                let is_owner = self.accounts.get_keys().has_owner_key(account, signer_key);
                is_owner.ok_or(TransactionError::UnknownAccount { account })?
            }
            Sender::Issuer(asset) => {
                self.globals.listings.get_asset(asset)?.asset.issuer_key == *signer_key
                    && !self.globals.extended.settings.frozen_assets.contains(&asset)
            }
            Sender::Guardian => {
                self.globals.pauses.guardian.is_some_and(|it| it.public_key == *signer_key)
            }
        })?;
        Ok(sender)
    }

    /// `sender` exists.
    pub(super) fn check_sender_sequence(
        &self,
        sender: Sender,
        sequence: Option<u64>,
    ) -> Result<(), TransactionError> {
        let Some(sequence) = sequence else { return Ok(()) };
        let expected = match sender {
            Sender::Account(account) => {
                self.accounts.get_row(account).expect("it exists").get_next_nonce()
            }
            Sender::Issuer(asset) => self.globals.listings.get_asset(asset)?.next_deposit_sequence,
            Sender::Guardian => self.globals.pauses.next_nonce,
        };
        check_sequence(sequence, expected)
    }

    /// Applies the argument rules of the newest version, whichever is in force, and refuses to
    /// activate rules that this build lacks. A node calls it before it pools a transaction.
    pub fn check_admission(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        self.authorize_late_repetition(transaction)?;
        if self.check_transaction(transaction).is_err_and(|error| {
            matches!(error, TransactionError::SequenceUsed { .. })
                || error.get_first_height().is_some()
        }) {
            // It may have executed, so its own effect must not be the reason for a refusal.
            return Ok(());
        }
        if let Transaction::Handover(_) = transaction {
            return Err(ErrorCode::UnexpectedHandover.into());
        }
        if let Transaction::Governance { proposal, .. } = transaction
            && let GovernanceOperation::ActivateRules(activation) = proposal.operation
            && !activation.version.is_supported()
        {
            return Err(ErrorCode::UnsupportedRules.into());
        }
        check_arguments(&self.globals, transaction)?;
        Ok(transaction.check_text()?)
    }

    fn check_expiry(&self, expires_at: Option<Timestamp>) -> Result<(), TransactionError> {
        let is_valid = expires_at.is_none_or(|expires_at| self.globals.timestamp <= expires_at);
        is_valid.then_some(()).ok_or(ErrorCode::TransactionExpired.into())
    }

    fn check_required_rules(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        let is_active = transaction.get_required_rules_version() <= self.get_rules_version();
        is_active.then_some(()).ok_or(ErrorCode::RulesNotActive.into())
    }

    /// Requires at least `threshold` approvals, each from a different governance key.
    pub(crate) fn check_approvals(&self, approvals: &[Approval]) -> Result<(), TransactionError> {
        let GovernanceKeys { keys, threshold } =
            self.globals.extended.settings.get_governance(&self.chain.genesis);
        let is_new_governor = |(index, approval): (usize, &Approval)| {
            keys.contains(&approval.public_key)
                && approvals[..index].iter().all(|other| other.public_key != approval.public_key)
        };
        let has_threshold = approvals.len() >= usize::from(*threshold).max(1);
        require_authorization(has_threshold && approvals.iter().enumerate().all(is_new_governor))
    }

    pub(super) fn run_transactions(
        &mut self,
        transactions: &[Transaction],
        mut verifier: Option<&mut SignatureVerifier>,
        log: &mut WriteLog,
    ) -> Result<Vec<TransactionOutcome>, BlockError> {
        if self.globals.extended.validators.get_end().is_some()
            && !matches!(transactions.first(), Some(Transaction::Handover(_)))
        {
            return Err(BlockError::MissingHandover);
        }
        let to_block_error = |(index, error)| BlockError::InvalidTransaction { index, error };
        if let Some(verifier) = verifier.as_deref_mut() {
            verifier.verify_signatures(self, transactions).map_err(to_block_error)?;
        }
        let mut outcomes = Vec::with_capacity(transactions.len());
        for (index, transaction) in transactions.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_GROUP_LENGTH) {
                let end = transactions.len().min(index + PREFETCH_GROUP_LENGTH);
                self.prefetch_accounts(&transactions[index..end]);
            }
            self.check_required_rules(transaction)
                .map_err(|error| to_block_error((index, error)))?;
            let admission = self.check_transaction(transaction);
            if let (Transaction::Handover(_), Err(error)) = (transaction, &admission) {
                return Err(to_block_error((index, error.clone())));
            }
            // An earlier transaction may activate the set that certifies a seal.
            if let (Ok(()), Some(verifier)) = (&admission, verifier.as_deref_mut()) {
                verifier
                    .verify_seal(self, transaction)
                    .map_err(|error| to_block_error((index, error)))?;
            }
            let writes = WriteSet::new(&mut self.accounts, log);
            let mut executor = Executor {
                chain: &self.chain,
                globals: &mut self.globals,
                idempotency_keys: &mut self.idempotency_keys,
                writes,
            };
            outcomes.push(admission.and_then(|()| match transaction {
                Transaction::Keyed { command, .. } => {
                    executor.run_keyed_command(transaction, command)
                }
                _ => executor.compute_outcome(transaction),
            }));
        }
        Ok(outcomes)
    }

    /// Overlaps the cache misses of `transactions`, of which a transfer has about six. It accepts any ID.
    fn prefetch_accounts(&self, transactions: &[Transaction]) {
        let operations = transactions.iter().filter_map(Transaction::get_owner_operation);
        let transfers = operations.clone().filter_map(|(sender, operation)| match *operation {
            OwnerOperation::Transfer { recipient, asset, .. } => Some(([sender, recipient], asset)),
            _ => None,
        });
        let amounts = transfers.flat_map(|(accounts, asset)| accounts.map(|it| (it, asset)));
        for (sender, operation) in operations {
            self.accounts.get_keys().prefetch_account(sender);
            self.accounts.prefetch_row(sender);
            if let OwnerOperation::Transfer { recipient, .. } = *operation {
                self.accounts.prefetch_row(recipient);
            }
        }
        amounts.clone().for_each(|(account, _)| self.accounts.prefetch_overlay_row(account));
        for (account, asset) in amounts {
            if let Some(row) = self.accounts.get_row(account) {
                row.prefetch_available_amount(asset);
            }
        }
    }
}

/// The argument rules that version 2 added.
fn check_arguments(globals: &Globals, transaction: &Transaction) -> Result<(), ErrorCode> {
    if let Some((_, operation)) = transaction.get_owner_operation() {
        operation.check_arguments(globals.clock)
    } else if let Some((.., reference)) = transaction.get_issuer_operation() {
        check_reference(reference)
    } else if let Transaction::Governance { proposal, .. } = transaction {
        proposal.operation.check_arguments(&globals.listings.markets)
    } else if let Transaction::Pause { command, .. } = transaction {
        command.check_arguments()
    } else {
        Ok(())
    }
}

fn require_authorization(is_authorized: bool) -> Result<(), TransactionError> {
    if is_authorized { Ok(()) } else { Err(TransactionError::Unauthorized) }
}

fn check_sequence(actual: u64, expected: u64) -> Result<(), TransactionError> {
    match actual.cmp(&expected) {
        Ordering::Less => Err(TransactionError::SequenceUsed { expected }),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(TransactionError::SequenceAhead { expected }),
    }
}

pub(super) struct Executor<'a> {
    pub chain: &'a ChainContext,
    pub globals: &'a mut Globals,
    pub idempotency_keys: &'a mut IdempotencyKeys,
    pub writes: WriteSet<'a>,
}

impl Executor<'_> {
    pub(super) fn compute_outcome(&mut self, transaction: &Transaction) -> TransactionOutcome {
        let version = self.globals.extended.rules.version;
        self.run_transaction(transaction).map_err(|failure| failure.into_error(version))
    }

    fn run_transaction(&mut self, transaction: &Transaction) -> Result<TransactionEffect, Failure> {
        match transaction {
            Transaction::Deposit { .. }
            | Transaction::Issuer { .. }
            | Transaction::Owner { .. }
            | Transaction::Keyed { .. } => self.run_sender_transaction(transaction),
            Transaction::Governance { proposal, .. } => {
                self.globals.next_governance_nonce += 1;
                self.check_arguments(transaction)?;
                self.run_governance_operation(proposal)
            }
            Transaction::Pause { command, .. } => {
                let Globals { height, clock, pauses, listings, .. } = self.globals;
                let ends_at = pauses.run_command(command, (*height, *clock), listings)?;
                Ok(TransactionEffect::Paused { ends_at })
            }
            Transaction::Readiness { report, .. } => {
                self.globals.extended.validators.record_report(report);
                Ok(TransactionEffect::Applied)
            }
            Transaction::Handover(proof) => {
                self.globals.extended.validators.apply_handover(proof);
                self.globals.regions.apply_handover();
                Ok(TransactionEffect::Applied)
            }
            Transaction::Seal { seal, .. } => {
                let position = self.globals.replay_record.get_position();
                Arc::make_mut(&mut self.globals.epoch_registry).apply_seal(seal, position)?;
                Ok(TransactionEffect::Applied)
            }
        }
    }

    fn run_sender_transaction(
        &mut self,
        transaction: &Transaction,
    ) -> Result<TransactionEffect, Failure> {
        let has_sequence = transaction.get_sender_sequence().is_some();
        if let Some((account, operation)) = transaction.get_owner_operation() {
            if has_sequence {
                self.update_credentials(account, |credentials| credentials.next_nonce += 1);
            }
            self.complete_refund(account)?;
            self.check_arguments(transaction)?;
            return self.run_owner_operation(account, operation);
        }
        let (asset, operation, _) = transaction.get_issuer_operation().expect("an issuer signs it");
        if has_sequence {
            self.globals.listings.get_asset_mut(asset)?.next_deposit_sequence += 1;
        }
        self.check_arguments(transaction)?;
        self.run_issuer_operation(asset, operation)
    }

    fn check_arguments(&self, transaction: &Transaction) -> Result<(), ErrorCode> {
        if !self.globals.get_protocol_config().checks_transaction_arguments {
            return Ok(());
        }
        check_arguments(self.globals, transaction)
    }

    /// Under ZIP-215, anyone can sign for a key of small order.
    pub(super) fn check_public_key(
        &self,
        name: &str,
        key: &Ed25519PublicKey,
    ) -> Result<(), Failure> {
        require_argument(
            self.chain.crypto.is_valid_ed25519_key(key),
            ErrorCode::InvalidPublicKey,
            || format!("{name} {key} is not on the curve or has small order"),
        )
    }

    fn run_owner_operation(
        &mut self,
        account: AccountId,
        operation: &OwnerOperation,
    ) -> Result<TransactionEffect, Failure> {
        match *operation {
            OwnerOperation::Withdraw { asset, amount, ref destination } => {
                require_argument(
                    destination.len() <= MAX_WITHDRAWAL_DESTINATION_BYTES,
                    ErrorCode::DestinationTooLong,
                    || format!("destination exceeds {MAX_WITHDRAWAL_DESTINATION_BYTES} bytes"),
                )?;
                return self.withdraw_funds(account, asset, amount);
            }
            OwnerOperation::WithdrawEncrypted { asset, amount, ref encrypted_destination } => {
                self.globals.listings.get_asset(asset)?;
                if self.globals.encryption_keys.get(&asset)
                    != Some(&encrypted_destination.encryption_key)
                {
                    return Err(ErrorCode::EncryptionKeyMismatch.into());
                }
                return self.withdraw_funds(account, asset, amount);
            }
            OwnerOperation::SetCancelAfterClosure { timeout_us } => {
                let has_limit = !self.globals.get_protocol_config().allows_all_closure_cancels;
                let cancels = &mut self.globals.closure_cancels;
                let is_new = timeout_us.is_some() && cancels.get(&account).is_none();
                if has_limit && is_new && cancels.get_entries().len() >= MAX_CLOSURE_CANCEL_COUNT {
                    return Err(ErrorCode::ClosureCancelLimitReached.into());
                }
                cancels.set(account, timeout_us);
            }
            OwnerOperation::Transfer { recipient, asset, amount } => {
                self.get_lock(recipient)?;
                self.debit_available(account, asset, amount)?;
                self.credit_payment(recipient, asset, amount)?;
            }
            OwnerOperation::Lock { asset, amount, lock_deadline } => {
                self.lock_funds(account, (asset, amount), lock_deadline)?;
            }
            OwnerOperation::EnableAutomaticLock => self.enable_automatic_lock(account)?,
            OwnerOperation::CreateSubaccount { ref name } => {
                let account = self.create_subaccount(account, name)?;
                return Ok(TransactionEffect::SubaccountCreated { account });
            }
            OwnerOperation::SetLockDeadline { lock_deadline } => {
                self.set_lock_deadline(account, lock_deadline)?;
            }
            OwnerOperation::AddTradingKey(ref key) => {
                for limit in &key.limits {
                    self.globals.listings.get_market(limit.market)?;
                }
                self.check_public_key("public_key", &key.public_key)?;
                self.replace_trading_key(account, &key.public_key, Some(key))?;
            }
            OwnerOperation::RevokeTradingKey { public_key } => {
                self.replace_trading_key(account, &public_key, None)?;
            }
            OwnerOperation::SetOwnerKey { owner_key, .. } => {
                self.replace_owner_key(account, owner_key)?;
            }
        }
        Ok(TransactionEffect::Applied)
    }

    pub(super) fn get_lock(&self, account: AccountId) -> Result<LockStatus, TransactionError> {
        self.writes
            .get_accounts()
            .get_lock(account)
            .ok_or(TransactionError::UnknownAccount { account })
    }

    pub(super) fn update_credentials(
        &mut self,
        account: AccountId,
        update: impl FnOnce(&mut Credentials),
    ) {
        let credentials = self.writes.get_accounts().get_credentials(account);
        let mut credentials = Box::new(credentials.expect("the sender was checked"));
        update(&mut credentials);
        self.writes.apply_write(Write::Credentials { account, credentials });
    }

    pub(super) fn debit_available(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.globals.listings.get_asset(asset)?;
        self.writes.debit_balance(Available, account, asset, amount).ok_or_else(|| {
            let available = self.writes.get_accounts().get_balance(Available, account, asset);
            TransactionError::InsufficientFunds { required: amount, available }.into()
        })
    }

    fn replace_trading_key(
        &mut self,
        account: AccountId,
        public_key: &Ed25519PublicKey,
        replacement: Option<&TradingKey>,
    ) -> Result<(), Failure> {
        let old_keys = self.writes.get_accounts().get_keys().get_trading_keys(account).as_slice();
        let other_keys = old_keys.iter().filter(|key| key.public_key != *public_key);
        let keys: Vec<_> = other_keys.chain(replacement).cloned().collect();
        require_argument(
            replacement.is_some() || keys.len() < old_keys.len(),
            ErrorCode::UnknownTradingKey,
            || format!("public_key {public_key} is not a trading key of account {account}"),
        )?;
        require_argument(
            keys.len() <= MAX_TRADING_KEYS_PER_ACCOUNT,
            ErrorCode::TradingKeyLimitReached,
            || format!("account {account} already has {MAX_TRADING_KEYS_PER_ACCOUNT} trading keys"),
        )?;
        self.update_credentials(account, |credentials| {
            credentials.trading_keys = TradingKeys::new(keys)
        });
        self.globals.safeguards.end_suspension(account, *public_key);
        if replacement.is_none() {
            self.globals.safeguards.remove_schedule(account, *public_key);
        }
        Ok(())
    }
}
