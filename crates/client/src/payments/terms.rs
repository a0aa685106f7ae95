//! Tells whether a transaction that another process has signed is the same payment.

use bexley_types::{
    AccountId, Amount, AssetId, DetailDigest, Ed25519PublicKey, IssuerOperation, KeyedOperation,
    LedgerTime, OwnerOperation, Transaction, TransactionEffect, client_protocol::AccountSelector,
};

use super::{
    PaymentCall, PendingPayment, SequenceChoice, derive_idempotency_key, keys::has_caller_key,
    signing::create_reference,
};
use crate::{ClientError, DestinationSalt, SecretDestination, TransactionRecord};

fn get_operation(transaction: &Transaction) -> Option<KeyedOperation> {
    if let Some((account, operation)) = transaction.get_owner_operation() {
        return Some(KeyedOperation::Owner { account, operation: operation.clone() });
    }
    let (asset, operation, reference) = transaction.get_issuer_operation()?;
    Some(KeyedOperation::Issuer { asset, operation, reference: reference.into() })
}

/// Returns the account and the signer of a `SetOwnerKey`.
pub fn get_replaced_owner_key(transaction: &Transaction) -> Option<(AccountId, &Ed25519PublicKey)> {
    let (account, OwnerOperation::SetOwnerKey { .. }) = transaction.get_owner_operation()? else {
        return None;
    };
    Some((account, transaction.get_signer()?.1))
}

/// Removes what two signings of one payment can encode differently.
fn remove_details(mut operation: KeyedOperation) -> KeyedOperation {
    use {IssuerOperation::*, OwnerOperation::*};
    let create_withdrawal =
        |asset: AssetId, amount: Amount| Withdraw { asset, amount, destination: String::new() };
    match &mut operation {
        KeyedOperation::Owner { operation, .. } => match operation {
            Lock { lock_deadline, .. } => *lock_deadline = LedgerTime(0),
            Withdraw { asset, amount, .. } | WithdrawEncrypted { asset, amount, .. } => {
                *operation = create_withdrawal(*asset, *amount);
            }
            _ => {}
        },
        KeyedOperation::Issuer { operation, reference, .. } => {
            reference.clear();
            if let Deposit { amount, .. } | DepositToAccount { amount, .. } = *operation {
                *operation = Deposit { owner_key: Ed25519PublicKey::ZERO, amount };
            }
        }
    }
    operation
}

impl PaymentCall<'_> {
    /// Returns whether `pending` may be this payment's. A change of a key leaves some terms incomparable.
    pub(super) fn is_stored_in(&self, pending: &PendingPayment) -> bool {
        let (Self { payment, .. }, stored) = (self, &pending.transaction);
        let has_sequence = match payment.sequence {
            SequenceChoice::Chosen(sequence) => stored.get_sender_sequence() == Some(sequence),
            _ => true,
        };
        let has_identity = match (&payment.idempotency_key, stored.get_keyed_command()) {
            (Some(_), Some(_)) => self.has_same_key(stored),
            (Some(text), None) => {
                let key = derive_idempotency_key(text, 0);
                has_sequence && pending.idempotency_key.is_none_or(|it| it == key)
            }
            (None, command) => {
                let has_key =
                    command.is_some_and(has_caller_key) || pending.idempotency_key.is_some();
                has_sequence && (payment.has_chosen_sequence() || !has_key)
            }
        };
        has_identity && self.has_same_funds(stored) && !self.has_other_details(stored)
    }

    /// Returns whether `stored`, which has the same funds, names another destination or reference.
    fn has_other_details(&self, stored: &Transaction) -> bool {
        use IssuerOperation::{Deposit, DepositToAccount};
        let (operation, reference) = match &self.payment.operation {
            KeyedOperation::Owner { operation, .. } => {
                // `sign_with_sequence` removes a destination that must not be sent.
                let is_probe = matches!(
                    stored.get_owner_operation(),
                    Some((_, OwnerOperation::Withdraw { destination, .. })) if destination.is_empty()
                );
                return !is_probe && self.compare_destinations(operation, stored) == Some(false);
            }
            KeyedOperation::Issuer { operation, reference, .. } => (*operation, reference),
        };
        stored.get_issuer_operation().is_some_and(|(_, stored_operation, stored_reference)| {
            let is_comparable = !matches!(
                (operation, stored_operation),
                (Deposit { .. }, DepositToAccount { .. })
                    | (DepositToAccount { .. }, Deposit { .. })
            );
            let is_drawn = reference.is_empty() && stored_reference.starts_with("auto-");
            (is_comparable && operation != stored_operation)
                || (reference != stored_reference && !is_drawn)
        })
    }

    /// Compares the sender, the kind, the asset and the amount, which no change of a key affects.
    fn has_same_funds(&self, transaction: &Transaction) -> bool {
        get_operation(transaction).map(remove_details)
            == Some(remove_details(self.payment.operation.clone()))
    }

    /// `record` has used this payment's idempotency key or chosen sequence. A lock's deadline and a
    /// deposit's credited account are checked afterwards, because the funds have moved in any case.
    pub(crate) async fn has_same_terms(
        &self,
        record: &TransactionRecord,
    ) -> Result<bool, ClientError> {
        if !self.has_same_funds(&record.transaction) {
            return Ok(false);
        }
        match &self.payment.operation {
            KeyedOperation::Owner { operation, .. } => {
                match self.compare_destinations(operation, &record.transaction) {
                    None if record.outcome.is_ok() => Err(ClientError::IncomparableWithdrawal {
                        digest: record.transaction.compute_digest(),
                        height: record.height,
                    }),
                    is_same => Ok(is_same == Some(true)),
                }
            }
            KeyedOperation::Issuer { operation, reference, .. } => {
                let key = record.transaction.get_keyed_command().map(|it| it.idempotency_key);
                let key = key.filter(|_| self.has_same_key(&record.transaction));
                // A payment with a chosen sequence draws no reference.
                let references = [reference, &create_reference(operation, reference, key)];
                match record.transaction.get_issuer_operation() {
                    Some((_, executed, other)) if references.iter().any(|it| *it == other) => {
                        self.has_same_recipient(*operation, executed, record).await
                    }
                    _ => Ok(false),
                }
            }
        }
    }

    /// Returns whether `transaction`, which has the same funds, has the destination of `requested`, or
    /// `None` if the signer cannot tell.
    fn compare_destinations(
        &self,
        requested: &OwnerOperation,
        transaction: &Transaction,
    ) -> Option<bool> {
        use OwnerOperation::{Withdraw, WithdrawEncrypted};
        let Some((account, executed)) = transaction.get_owner_operation() else {
            return Some(false);
        };
        let (Withdraw { asset, destination, .. }, WithdrawEncrypted { encrypted_destination, .. }) =
            (requested, executed)
        else {
            return Some(requested == executed || matches!(requested, OwnerOperation::Lock { .. }));
        };
        if transaction.get_signer().is_some_and(|(_, key)| *key != self.signer.get_public_key())
            || encrypted_destination.ciphertext.ends_with(&DetailDigest::ZERO.0)
        {
            return None;
        }
        let salt = match transaction {
            Transaction::Keyed { command, .. } => DestinationSalt::Key(command.idempotency_key),
            _ => DestinationSalt::Nonce(transaction.get_sender_sequence().unwrap_or_default()),
        };
        let chain_id = self.client.get_chain_id();
        let secret =
            SecretDestination::new(self.signer, chain_id, (account, *asset), salt, destination);
        Some(secret.is_encrypted_in(encrypted_destination))
    }

    async fn has_same_recipient(
        &self,
        requested: IssuerOperation,
        executed: IssuerOperation,
        record: &TransactionRecord,
    ) -> Result<bool, ClientError> {
        use IssuerOperation::{Deposit, DepositToAccount};
        Ok(match (requested, executed) {
            // The account's owner key may have been replaced since.
            (DepositToAccount { .. }, Deposit { .. }) => record.outcome.is_ok(),
            (Deposit { owner_key, .. }, DepositToAccount { .. }) => {
                let selector = AccountSelector::OwnerKey(owner_key);
                let owner = self.client.get_account_credentials(selector).await?;
                let Ok(TransactionEffect::Deposited { account }) = record.outcome else {
                    return Ok(false);
                };
                let is_replacement =
                    |it: &Transaction| get_replaced_owner_key(it) == Some((account, &owner_key));
                owner.is_some_and(|it| it.account == account)
                    || (self.client.find_matching_transaction(Some(record.height), is_replacement))
                        .await?
                        .is_some()
            }
            _ => requested == executed,
        })
    }
}
