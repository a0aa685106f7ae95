//! Finds the block that executed a transaction.

use std::sync::atomic::Ordering::{Acquire, Release};

use bexley_client::{get_replaced_owner_key, has_consumed_sequence};
use bexley_types::{
    AccountId, BlockHeader, BlockHeight, Digest, Ed25519PublicKey, HashDomain, IssuerOperation,
    KeyedCommand, OwnerOperation, SettlementBlock, Transaction, TransactionOutcome, hash_value,
};
use fjall::{Keyspace, OwnedWriteBatch};
use serde::{Deserialize, Serialize};

use super::{Index, IndexError, funds::FundsEntries, read_value, writes::encode_value};

/// A release that adds a kind of digest changes these keys, so that earlier blocks are indexed again.
const UNINDEXED_HEIGHT_KEY: &str = "unindexed_transaction_height_v2";
/// The last block that is indexed, or that `UNINDEXED_HEIGHT_KEY` covers.
pub(super) const LAST_HEIGHT_KEY: &str = "last_transaction_height_v2";

/// Of the copies of one transaction, the least is the one to report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransactionLocation {
    has_failed: bool,
    pub height: BlockHeight,
    /// In the block's transactions.
    pub index: u32,
}

pub struct TransactionRecord {
    pub(super) digest: Digest,
    pub(super) location: TransactionLocation,
    pub(super) funds: FundsEntries,
    outcome: TransactionOutcome,
    intent_digest: Option<Digest>,
    lock_digest: Option<Digest>,
    /// Absent for the blocks that 0.3.0 indexed. A miss moves no funds, so it causes no backfill.
    key_digest: Option<Digest>,
    issuer_digest: Option<Digest>,
    payment_digest: Option<Digest>,
    sequence_digest: Option<Digest>,
    /// Absent for the blocks that 0.3.3 indexed, which precede every deposit that needs it.
    replaced_key_digest: Option<Digest>,
}

impl TransactionRecord {
    fn iter_digests(&self) -> impl Iterator<Item = Digest> {
        [
            Some(self.digest),
            self.intent_digest,
            self.lock_digest,
            self.key_digest,
            self.issuer_digest,
            self.payment_digest,
            self.sequence_digest,
            self.replaced_key_digest,
        ]
        .into_iter()
        .flatten()
    }
}

/// Identifies the commands with the sender and the idempotency key of `command`.
pub fn compute_payment_digest(command: &KeyedCommand) -> Digest {
    /// No variant of `Transaction` has this index.
    const PAYMENT_TAG: u8 = 0xfd;
    hash_value(
        HashDomain::Transaction,
        &(PAYMENT_TAG, command.get_sender(), command.idempotency_key),
    )
}

/// Returns whether a client that repeats `transaction` by its sequence may sign another form of it,
/// and so cannot compute another of its digests.
pub fn has_other_form(transaction: &Transaction) -> bool {
    let (owner, issuer) = (transaction.get_owner_operation(), transaction.get_issuer_operation());
    transaction.get_keyed_command().is_some()
        || matches!(owner, Some((_, OwnerOperation::WithdrawEncrypted { .. })))
        || matches!(issuer, Some((_, IssuerOperation::DepositToAccount { .. }, _)))
}

/// A client that has lost a nonce needs the proof of the owner's command that took it.
fn needs_sequence_digest(transaction: &Transaction) -> bool {
    has_other_form(transaction) || transaction.get_owner_operation().is_some()
}

/// Identifies the nonce or the `deposit_sequence` of `transaction`.
pub fn compute_sequence_digest(transaction: &Transaction) -> Option<Digest> {
    /// No variant of `Transaction` has this index.
    const SEQUENCE_TAG: u8 = 0xfc;
    let (sender, sequence) = (transaction.get_signer()?.0, transaction.get_sender_sequence()?);
    Some(hash_value(HashDomain::Transaction, &(SEQUENCE_TAG, sender, sequence)))
}

/// Identifies the transaction that replaced `owner_key` as the key of `account`.
pub fn compute_replaced_key_digest(account: AccountId, owner_key: &Ed25519PublicKey) -> Digest {
    /// No variant of `Transaction` has this index.
    const REPLACED_KEY_TAG: u8 = 0xfb;
    hash_value(HashDomain::Transaction, &(REPLACED_KEY_TAG, account, owner_key))
}

/// Omits the outcomes that say nothing about another copy of the same transaction.
pub fn list_transactions(block: &SettlementBlock) -> Vec<TransactionRecord> {
    let BlockHeader { height, timestamp, .. } = *block.block.get_header();
    (block.block.get_transactions().iter().zip(0..))
        .filter(|(executed, _)| match executed.transaction {
            Transaction::Keyed { .. } => executed.is_recorded(),
            _ => has_consumed_sequence(executed),
        })
        .map(|(executed, index)| {
            let has_failed = executed.outcome.is_err();
            TransactionRecord {
                digest: executed.transaction.compute_digest(),
                location: TransactionLocation { has_failed, height, index },
                funds: FundsEntries::new(executed, timestamp),
                outcome: executed.outcome.clone(),
                intent_digest: executed.transaction.compute_intent_digest(),
                lock_digest: executed.transaction.compute_lock_digest(),
                key_digest: executed.transaction.compute_key_digest(),
                issuer_digest: executed.transaction.compute_issuer_digest(),
                payment_digest: executed
                    .transaction
                    .get_keyed_command()
                    .map(compute_payment_digest),
                sequence_digest: compute_sequence_digest(&executed.transaction)
                    .filter(|_| needs_sequence_digest(&executed.transaction)),
                replaced_key_digest: get_replaced_owner_key(&executed.transaction)
                    .filter(|_| !has_failed)
                    .map(|(account, key)| compute_replaced_key_digest(account, key)),
            }
        })
        .collect()
}

/// If an earlier release wrote the block `written_height`, before an upgrade or after a rollback,
/// the index lacks digests of the blocks up to it.
pub(super) fn load_unindexed_height(
    metadata: &Keyspace,
    written_height: BlockHeight,
) -> Result<BlockHeight, IndexError> {
    let is_covered = read_value(metadata, LAST_HEIGHT_KEY)? >= Some(written_height);
    let stored_height = read_value(metadata, UNINDEXED_HEIGHT_KEY)?;
    let height = stored_height.filter(|_| is_covered).unwrap_or(written_height);
    metadata.insert(UNINDEXED_HEIGHT_KEY, encode_value(&height))?;
    metadata.insert(LAST_HEIGHT_KEY, encode_value(&written_height))?;
    Ok(height)
}

fn create_transaction_key(digest: Digest, has_failed: bool, height: BlockHeight) -> Vec<u8> {
    [&digest.0[..], &[has_failed.into()], &height.0.to_be_bytes()].concat()
}

impl Index {
    /// Prefers the copy that succeeded, and then the first. Releases up to 0.3.0 stored no outcome.
    pub fn find_transaction(
        &self,
        digest: Digest,
    ) -> Result<Option<(TransactionLocation, Option<TransactionOutcome>)>, IndexError> {
        let state = self.get_state();
        let records = state.staged.iter().flat_map(|entries| &entries.transactions);
        let staged = records
            .filter(|record| record.iter_digests().any(|other| other == digest))
            .map(|record| (record.location, Some(record.outcome.clone())));
        let keys = create_transaction_key(digest, false, BlockHeight(0))
            ..=create_transaction_key(digest, true, BlockHeight(u64::MAX));
        let decode_entry = |entry: fjall::Guard| {
            let value = entry.value()?;
            let (location, outcome_bytes) = postcard::take_from_bytes(&value)?;
            Ok::<_, IndexError>((location, bexley_types::decode_value(outcome_bytes).ok()))
        };
        let written = self.transactions.range(keys).next().map(decode_entry).transpose()?;
        Ok(staged.chain(written).min_by_key(|(location, _)| *location))
    }

    /// `find_transaction` misses the blocks from 1 to the returned height.
    pub fn get_unindexed_transaction_height(&self) -> BlockHeight {
        BlockHeight(self.unindexed_transaction_height.load(Acquire))
    }

    /// Adds `records`, which must complete the transactions of every block above `unindexed_height`.
    pub fn backfill_transactions(
        &self,
        records: &[TransactionRecord],
        unindexed_height: BlockHeight,
    ) -> Result<(), IndexError> {
        let mut batch = self.database.batch();
        self.insert_transactions(&mut batch, records);
        batch.insert(&self.metadata, UNINDEXED_HEIGHT_KEY, encode_value(&unindexed_height));
        self.batches.commit_batch(batch)?;
        // No block is written between the numbering and the new height.
        let writer = self.writer.lock();
        if unindexed_height.0 == 0 {
            self.number_withdrawals(&writer)?;
        }
        self.unindexed_transaction_height.store(unindexed_height.0, Release);
        Ok(())
    }

    pub(super) fn insert_transactions(
        &self,
        batch: &mut OwnedWriteBatch,
        records: &[TransactionRecord],
    ) {
        for record @ TransactionRecord { location, .. } in records {
            self.insert_funds(batch, record);
            // Earlier releases ignore the bytes after the location.
            let value =
                [encode_value(location), bexley_types::encode_value(&record.outcome)].concat();
            for digest in record.iter_digests() {
                let key = create_transaction_key(digest, location.has_failed, location.height);
                batch.insert(&self.transactions, key, &value[..]);
            }
        }
    }
}
