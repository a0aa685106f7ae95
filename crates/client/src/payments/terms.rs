//! Tells whether a transaction that another process has signed is the same payment.

use bexley_types::{
    AccountId, Amount, AssetId, DetailDigest, Ed25519PublicKey, IssuerOperation, KeyedOperation,
    LedgerTime, OwnerOperation, Transaction, TransactionEffect, client_protocol::AccountSelector,
};

use super::{PaymentCall, signing::create_reference};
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
    /// Compares the sender, the kind, the asset and the amount, which no change of a key affects.
    pub(super) fn has_same_funds(&self, transaction: &Transaction) -> bool {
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
            KeyedOperation::Owner { operation, .. } => self.has_same_destination(operation, record),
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

    fn has_same_destination(
        &self,
        requested: &OwnerOperation,
        TransactionRecord { transaction, height, outcome, .. }: &TransactionRecord,
    ) -> Result<bool, ClientError> {
        use OwnerOperation::{Withdraw, WithdrawEncrypted};
        let Some((account, executed)) = transaction.get_owner_operation() else { return Ok(false) };
        let (Withdraw { asset, destination, .. }, WithdrawEncrypted { encrypted_destination, .. }) =
            (requested, executed)
        else {
            return Ok(requested == executed || matches!(requested, OwnerOperation::Lock { .. }));
        };
        if transaction.get_signer().is_some_and(|(_, key)| *key != self.signer.get_public_key())
            || encrypted_destination.ciphertext.ends_with(&DetailDigest::ZERO.0)
        {
            let digest = transaction.compute_digest();
            let error = ClientError::IncomparableWithdrawal { digest, height: *height };
            return if outcome.is_ok() { Err(error) } else { Ok(false) };
        }
        let salt = match transaction {
            Transaction::Keyed { command, .. } => DestinationSalt::Key(command.idempotency_key),
            _ => DestinationSalt::Nonce(transaction.get_sender_sequence().unwrap_or_default()),
        };
        let chain_id = self.client.get_chain_id();
        let secret =
            SecretDestination::new(self.signer, chain_id, (account, *asset), salt, destination);
        Ok(secret.is_encrypted_in(encrypted_destination))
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
