//! Turns a payment into the transaction that the network's rules version calls for.

use bexley_types::{
    AccountId, CALLER_KEY_RETENTION_US, DEFAULT_COMMAND_LIFETIME_US, DEFAULT_KEY_RETENTION_US,
    Deposit, DetailDigest, IdempotencyKey, IssuerCommand, IssuerOperation, KeyedCommand,
    KeyedOperation, OwnerCommand, OwnerOperation, ProtocolConfig, SECOND_US, Sender, Timestamp,
    Transaction, TransactionError, check_reference, client_protocol::AccountSelector,
};

use super::{
    PAYMENT_LIFETIME_US, Payment, PaymentCall, PendingPayment, SequenceChoice,
    keys::{KeyState, check_idempotency_key, derive_idempotency_key, has_caller_key},
    refuse_argument,
};
use crate::{
    AccountCredentials, Client, ClientError, DestinationSalt, SecretDestination, get_wall_time,
    sign_deposit, sign_issuer_command, sign_keyed_command, sign_owner_command,
    transactions::refuse_transaction,
};

/// The local clock counts only this far past the ledger's, so a fast one gets no refusal.
const MAX_CLOCK_LEAD_US: u64 = 120 * SECOND_US;

/// A deposit without a `reference` gets one from `key`, which keeps equal deposits apart.
pub(super) fn create_reference(
    operation: &IssuerOperation,
    reference: &str,
    key: Option<IdempotencyKey>,
) -> String {
    use IssuerOperation::{Deposit, DepositToAccount};
    match (operation, reference, key) {
        (Deposit { .. } | DepositToAccount { .. }, "", Some(key)) => format!("auto-{key}"),
        _ => reference.to_owned(),
    }
}

impl Client {
    /// Returns the expiry of a command with a nonce. Its random part keeps two payments apart that
    /// have an equal operation and nonce.
    pub(crate) async fn compute_expiry(&self) -> Result<Option<Timestamp>, ClientError> {
        let ledger = self.directory.get_cached_ledger();
        let lifetime_us = PAYMENT_LIFETIME_US + rand::random_range(0..SECOND_US);
        // A chain whose time is ahead must not block withdrawals.
        let expires_at = get_wall_time().max(ledger.timestamp).add_us(lifetime_us);
        Ok(self.has_rule(|config| config.has_command_expiry).await?.then_some(expires_at))
    }
}

impl PaymentCall<'_> {
    /// Returns a new attempt, or the transaction with which the payment's key has succeeded.
    pub(super) async fn sign_payment(&self) -> Result<PendingPayment, ClientError> {
        let Self { client, payment, .. } = self;
        let from_height = client.get_next_height();
        if !payment.is_supported() {
            return Err(refuse_argument(
                "the operation is no payment; use Trader::execute_operation",
            ));
        }
        // These would lose a promise under outdated rules.
        let needs_current_rules = payment.idempotency_key.is_some()
            || matches!(payment.operation, KeyedOperation::Issuer { .. });
        let config = client.read_protocol_config(needs_current_rules).await?;
        let (mut caller_key, mut max_expiry) = (None, Timestamp::MAX);
        // No refusal precedes this, because it would report a paid key as failed.
        if let Some(text) = payment.idempotency_key.as_ref().filter(|_| config.has_idempotency_keys)
        {
            match self.select_key(text).await? {
                (KeyState::Unused { key, .. }, end) => (caller_key, max_expiry) = (Some(key), end),
                (KeyState::Succeeded(first), _) => {
                    return Ok(PendingPayment::new(first.transaction, first.height));
                }
            }
        }
        payment.idempotency_key.as_deref().map_or(Ok(()), check_idempotency_key)?;
        // A drawn key tells equal deposits with one sequence apart, and leaves their terms equal.
        let is_keyed = config.has_idempotency_keys
            && (caller_key.is_some() || !payment.has_chosen_sequence() || self.lacks_reference());
        let next_sequence = self.read_next_sequence(is_keyed).await?;
        let sequence = match payment.sequence {
            SequenceChoice::Chosen(sequence) => sequence,
            _ => next_sequence,
        };
        let is_used = sequence < next_sequence;
        if is_used || !is_keyed {
            let transaction = self.sign_with_sequence(config, sequence, is_used).await?;
            let idempotency_key =
                payment.idempotency_key.as_ref().map(|text| derive_idempotency_key(text, 0));
            let pending =
                PendingPayment { idempotency_key, ..PendingPayment::new(transaction, from_height) };
            if is_used {
                self.check_sequence_user(&pending).await?;
            }
            return Ok(pending);
        }
        let has_sequence =
            payment.sequence != SequenceChoice::Any || payment.operation.requires_sequence();
        let (key, retention_us) = match caller_key {
            Some(key) => (key, CALLER_KEY_RETENTION_US),
            None => (IdempotencyKey(rand::random()), DEFAULT_KEY_RETENTION_US),
        };
        let transaction = self
            .sign_with_key(key, (max_expiry, retention_us), has_sequence.then_some(sequence))
            .await?;
        Ok(PendingPayment::new(transaction, from_height))
    }

    /// Returns whether the payment is a deposit without a reference.
    fn lacks_reference(&self) -> bool {
        use IssuerOperation::{Deposit, DepositToAccount};
        matches!(
            &self.payment.operation,
            KeyedOperation::Issuer { operation: Deposit { .. } | DepositToAccount { .. }, reference, .. }
                if reference.is_empty()
        )
    }

    /// Fails if the equal transaction that has used the sequence of `probe` may be another payment.
    /// `probe` is not stored yet, because a stored one counts as the caller's own.
    async fn check_sequence_user(&self, probe: &PendingPayment) -> Result<(), ClientError> {
        let has_two_names = self.payment.idempotency_key.is_some()
            && matches!(self.payment.operation, KeyedOperation::Owner { .. });
        if !(self.lacks_reference() || has_two_names) {
            return Ok(());
        }
        let Ok(record) = self.submit_pending(probe).await? else { return Ok(()) };
        match record.to_payment() {
            Ok(_) if self.has_same_key(&record.transaction) => Ok(()),
            Ok(payment) if self.lacks_reference() => Err(ClientError::AmbiguousDeposit { payment }),
            Ok(_) if record.transaction.get_keyed_command().is_some_and(has_caller_key) => {
                let expected = record.transaction.get_sender_sequence().map_or(0, |it| it + 1);
                let error = TransactionError::SequenceUsed { expected };
                Err(ClientError::TransactionFailed { height: Some(record.height), error })
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the signer has the account's owner key.
    pub(super) async fn read_account_credentials(
        &self,
        account: AccountId,
    ) -> Result<AccountCredentials, ClientError> {
        self.client.read_owner_credentials(account, self.signer, self.expected_credentials).await
    }

    /// Fails unless the signer is authorized. An outdated sequence costs a keyed command little.
    async fn read_next_sequence(&self, is_keyed: bool) -> Result<u64, ClientError> {
        let asset = match (self.payment.operation.get_sender(), self.expected_credentials) {
            (Sender::Account(_), Some(expected)) if is_keyed => return Ok(expected.next_nonce),
            (Sender::Account(account), _) => {
                return Ok(self.read_account_credentials(account).await?.next_nonce);
            }
            (Sender::Issuer(asset), _) => asset,
            (Sender::Guardian, _) => unreachable!("no keyed operation is the guardian's"),
        };
        let credentials = (self.client.get_issuer_credentials(asset).await?)
            .ok_or_else(|| refuse_transaction(TransactionError::UnknownAsset { asset }))?;
        if credentials.issuer_key != self.signer.get_public_key() {
            return Err(refuse_transaction(TransactionError::Unauthorized));
        }
        Ok(credentials.next_deposit_sequence)
    }

    async fn sign_with_key(
        &self,
        idempotency_key: IdempotencyKey,
        (max_expiry, retention_us): (Timestamp, u64),
        sequence: Option<u64>,
    ) -> Result<Transaction, ClientError> {
        let (mut operation, mut detail_digest) =
            (self.payment.operation.clone(), DetailDigest::ZERO);
        match &mut operation {
            KeyedOperation::Owner { account, operation } => {
                operation
                    .check_arguments(self.client.get_ledger_time())
                    .map_err(refuse_transaction)?;
                let salt = DestinationSalt::Key(idempotency_key);
                detail_digest = self.encrypt_destination(*account, operation, salt).await?;
            }
            KeyedOperation::Issuer { operation, reference, .. } => {
                let key = (!self.payment.has_chosen_sequence()).then_some(idempotency_key);
                *reference = create_reference(operation, reference, key);
            }
        }
        let mut ledger_time = self.client.directory.get_cached_ledger().timestamp;
        if get_wall_time() > ledger_time.add_us(MAX_CLOCK_LEAD_US) {
            // Either the local clock is fast, or the cached ledger is old.
            ledger_time = self.client.get_ledger().await?.timestamp;
        }
        let now = get_wall_time().clamp(ledger_time, ledger_time.add_us(MAX_CLOCK_LEAD_US));
        let (expires_at, retain_until) =
            (now.add_us(DEFAULT_COMMAND_LIFETIME_US).min(max_expiry), now.add_us(retention_us));
        let command = KeyedCommand {
            idempotency_key,
            expires_at,
            retain_until,
            sequence,
            detail_digest,
            operation,
        };
        check_text(sign_keyed_command(self.signer, self.client.get_chain_id(), command))
    }

    /// If `is_used`, the transaction only serves to find the one that has the sequence. That one may
    /// have arguments which were valid at its time, so none is checked.
    pub(crate) async fn sign_with_sequence(
        &self,
        config: &ProtocolConfig,
        sequence: u64,
        is_used: bool,
    ) -> Result<Transaction, ClientError> {
        let (Self { client, signer, payment, .. }, chain_id) = (self, self.client.get_chain_id());
        let transaction = match payment.operation.clone() {
            KeyedOperation::Owner { account, mut operation } => {
                if !is_used {
                    operation
                        .check_arguments(client.get_ledger_time())
                        .map_err(refuse_transaction)?;
                }
                match self
                    .encrypt_destination(account, &mut operation, DestinationSalt::Nonce(sequence))
                    .await
                {
                    // The text must not be sent, and a withdrawal to no destination cannot execute.
                    Err(ClientError::TransactionFailed { .. }) if is_used => {
                        if let OwnerOperation::Withdraw { destination, .. } = &mut operation {
                            destination.clear();
                        }
                    }
                    result => drop(result?),
                }
                let expires_at = if payment.has_chosen_sequence() {
                    None
                } else {
                    client.compute_expiry().await?
                };
                sign_owner_command(
                    *signer,
                    chain_id,
                    OwnerCommand { account, nonce: sequence, expires_at, operation },
                )
            }
            KeyedOperation::Issuer { asset, operation, reference } => {
                let operation = self.name_recipient(config, operation).await?;
                let is_unique = config.has_issuer_commands && !payment.has_chosen_sequence();
                let key = is_unique.then(|| IdempotencyKey(rand::random()));
                let reference = create_reference(&operation, &reference, key);
                match operation {
                    IssuerOperation::Deposit { owner_key, amount } if reference.is_empty() => {
                        sign_deposit(
                            *signer,
                            chain_id,
                            Deposit { asset, deposit_sequence: sequence, owner_key, amount },
                        )
                    }
                    _ => {
                        let command = IssuerCommand {
                            asset,
                            deposit_sequence: sequence,
                            operation,
                            reference,
                        };
                        sign_issuer_command(*signer, chain_id, command)
                    }
                }
            }
        };
        let required_version = transaction.get_required_rules_version();
        if required_version.get_config().has_idempotency_keys && !config.has_idempotency_keys {
            return Err(refuse_argument(&format!(
                "the operation needs rules version {required_version}"
            )));
        }
        if is_used { Ok(transaction) } else { check_text(transaction) }
    }

    /// Before rules version 4, a deposit can name only the account's current owner key.
    async fn name_recipient(
        &self,
        config: &ProtocolConfig,
        operation: IssuerOperation,
    ) -> Result<IssuerOperation, ClientError> {
        let IssuerOperation::DepositToAccount { account, amount } = operation else {
            return Ok(operation);
        };
        if config.has_account_deposits {
            return Ok(operation);
        }
        let owner = (self.client.get_account_credentials(AccountSelector::Id(account)).await?)
            .ok_or_else(|| refuse_transaction(TransactionError::UnknownAccount { account }))?;
        Ok(IssuerOperation::Deposit { owner_key: owner.owner_key, amount })
    }

    /// Encrypts `operation` if it is a `Withdraw` of an asset with a key, and returns its commitment.
    async fn encrypt_destination(
        &self,
        account: AccountId,
        operation: &mut OwnerOperation,
        salt: DestinationSalt,
    ) -> Result<DetailDigest, ClientError> {
        let OwnerOperation::Withdraw { asset, amount, ref destination } = *operation else {
            return Ok(DetailDigest::ZERO);
        };
        let Some(encryption_key) = self.client.get_encryption_key(asset).await? else {
            tracing::warn!(%asset, "the asset has no encryption key, so the destination will be public");
            return Ok(DetailDigest::ZERO);
        };
        let chain_id = self.client.get_chain_id();
        let secret =
            SecretDestination::new(self.signer, chain_id, (account, asset), salt, destination);
        let encrypted_destination =
            secret.encrypt_to(encryption_key).map_err(refuse_transaction)?;
        let commitment = secret.compute_commitment();
        *operation = OwnerOperation::WithdrawEncrypted { asset, amount, encrypted_destination };
        Ok(commitment)
    }

    /// A replaced issuer key can execute nothing, and a deposit to a replaced owner key would open
    /// another account. Returns `pending` with the current keys, if they differ. Both transactions
    /// need the same key or sequence, so at most one executes.
    pub(super) async fn replace_keys(&self, pending: &PendingPayment) -> Option<PendingPayment> {
        let old = &pending.transaction;
        let (_, _, reference) = old.get_issuer_operation()?;
        let next_sequence = self.read_next_sequence(false).await.ok()?;
        let transaction = match old {
            Transaction::Keyed { command, .. } => {
                sign_keyed_command(self.signer, self.client.get_chain_id(), command.clone())
            }
            _ if old.get_sender_sequence()? >= next_sequence => {
                let KeyedOperation::Issuer { asset, operation, .. } = self.payment.operation else {
                    return None;
                };
                let operation =
                    KeyedOperation::Issuer { asset, operation, reference: reference.into() };
                let sequence = old.get_sender_sequence()?;
                let payment = &Payment {
                    sequence: SequenceChoice::Chosen(sequence),
                    ..Payment::new(operation)
                };
                let config = self.client.read_protocol_config(true).await.ok()?;
                PaymentCall { payment, ..*self }
                    .sign_with_sequence(config, sequence, false)
                    .await
                    .ok()?
            }
            _ => return None,
        };
        let is_equal = (transaction.get_signer(), transaction.get_issuer_operation())
            == (old.get_signer(), old.get_issuer_operation());
        let replaced = pending.replaced.iter().chain([old]).cloned().collect();
        (!is_equal).then_some(PendingPayment { transaction, replaced, ..*pending })
    }
}

/// Once a transaction is sent, a validator's refusal would not prove that it never executes.
fn check_text(transaction: Transaction) -> Result<Transaction, ClientError> {
    if let Some((.., reference)) = transaction.get_issuer_operation() {
        check_reference(reference).map_err(refuse_transaction)?;
    }
    transaction.check_text().map_err(refuse_transaction)?;
    Ok(transaction)
}
