//! Turns a payment into the transaction that the network's rules version calls for.

use bexley_types::{
    AccountId, CALLER_KEY_RETENTION_US, DEFAULT_COMMAND_LIFETIME_US, DEFAULT_KEY_RETENTION_US,
    Deposit, DetailDigest, IdempotencyKey, IssuerCommand, IssuerOperation, KeyedCommand,
    KeyedOperation, OwnerCommand, OwnerOperation, ProtocolConfig, SECOND_US, Sender, Timestamp,
    Transaction, TransactionError, check_reference, client_protocol::AccountSelector,
};

use super::{
    PAYMENT_LIFETIME_US, Payment, PaymentCall, PendingPayment, SequenceChoice, refuse_argument,
};
use crate::{
    AccountCredentials, Client, ClientError, DestinationSalt, SecretDestination, get_wall_time,
    sign_deposit, sign_issuer_command, sign_keyed_command, sign_owner_command,
    transactions::refuse_transaction,
};

/// The failed payments that one caller's key can have within its retention.
const MAX_KEY_FAILURE_COUNT: u32 = 64;
/// The local clock counts only this far past the ledger's, so a fast one gets no refusal.
const MAX_CLOCK_LEAD_US: u64 = 120 * SECOND_US;

/// Returns the ledger's key for a caller's `text`, after `failure_count` failed payments with it.
pub fn derive_idempotency_key(text: &str, failure_count: u32) -> IdempotencyKey {
    let input = [&failure_count.to_le_bytes(), text.as_bytes()].concat();
    let hash = blake3::derive_key("bexley idempotency key v1", &input);
    IdempotencyKey(*hash.first_chunk().expect("a hash is longer"))
}

fn derive_idempotency_keys(text: &str) -> impl Iterator<Item = IdempotencyKey> {
    (0..MAX_KEY_FAILURE_COUNT).map(|count| derive_idempotency_key(text, count))
}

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
    /// This call has already unlocked the shortfall of `failed_key`.
    pub(super) async fn sign_payment(
        &self,
        failed_key: Option<IdempotencyKey>,
    ) -> Result<PendingPayment, ClientError> {
        let Self { client, payment, .. } = self;
        let from_height = client.get_next_height();
        let create_pending = |transaction, from_height| PendingPayment {
            transaction,
            from_height,
            replaced: Vec::new(),
        };
        if !payment.is_supported() {
            return Err(refuse_argument(
                "the operation is no payment; use Trader::execute_operation",
            ));
        }
        // These would lose a promise under outdated rules.
        let needs_current_rules = payment.idempotency_key.is_some()
            || matches!(payment.operation, KeyedOperation::Issuer { .. });
        let config = client.read_protocol_config(needs_current_rules).await?;
        let is_keyed = config.has_idempotency_keys
            && (payment.idempotency_key.is_some() || !payment.has_chosen_sequence());
        let next_sequence = self.read_next_sequence(is_keyed).await?;
        let sequence = match payment.sequence {
            SequenceChoice::Chosen(sequence) => sequence,
            _ => next_sequence,
        };
        let is_used = sequence < next_sequence;
        let sign_without_key = async || {
            Ok(create_pending(
                self.sign_with_sequence(config, sequence, is_used).await?,
                from_height,
            ))
        };
        if !is_keyed {
            return sign_without_key().await;
        }
        let has_sequence =
            payment.sequence != SequenceChoice::Any || payment.operation.requires_sequence();
        let sequence = has_sequence.then_some(sequence);
        let Some(text) = &payment.idempotency_key else {
            let key = IdempotencyKey(rand::random());
            return Ok(create_pending(
                self.sign_with_key(key, DEFAULT_KEY_RETENTION_US, sequence).await?,
                from_height,
            ));
        };
        let mut last_failure = None;
        for key in derive_idempotency_keys(text) {
            let record = client.get_idempotency_record(payment.operation.get_sender(), key).await?;
            if record.as_ref().is_some_and(|record| record.outcome.is_err()) {
                last_failure = record.filter(|_| failed_key != Some(key)).map(|it| (key, it));
                continue;
            }
            if record.is_none() && is_used {
                // These bytes cannot execute, and find the transaction that has the sequence.
                return sign_without_key().await;
            }
            if let (None, Some((key, failure))) = (&record, &last_failure) {
                let failed = self.sign_with_key(*key, CALLER_KEY_RETENTION_US, sequence).await?;
                self.complete_unlock(&failed, failure).await;
            }
            let transaction = self.sign_with_key(key, CALLER_KEY_RETENTION_US, sequence).await?;
            let Some(height) = record.map(|record| record.height) else {
                return Ok(create_pending(transaction, from_height));
            };
            let first = client.read_slot_user(&transaction, height).await?;
            if !self.has_same_terms(&first).await? {
                return Err(refuse_transaction(TransactionError::IdempotencyKeyConflict {
                    height,
                }));
            }
            return Ok(create_pending(first.transaction, height));
        }
        Err(refuse_argument(&format!(
            "{MAX_KEY_FAILURE_COUNT} payments with this idempotency_key have failed within 24 hours"
        )))
    }

    /// Returns whether `executed`, which has used a slot of this payment, has its idempotency key.
    pub(super) fn has_same_key(&self, executed: &Transaction) -> bool {
        executed.get_keyed_command().is_some_and(|command| match &self.payment.idempotency_key {
            Some(text) => derive_idempotency_keys(text).any(|key| key == command.idempotency_key),
            None => !self.payment.has_chosen_sequence(),
        })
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
        retention_us: u64,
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
            (now.add_us(DEFAULT_COMMAND_LIFETIME_US), now.add_us(retention_us));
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
        (!is_equal).then_some(PendingPayment {
            transaction,
            from_height: pending.from_height,
            replaced,
        })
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
