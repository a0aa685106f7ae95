//! Checks the signatures of submitted transactions in batches, on a worker thread.

use std::collections::BTreeSet;

use bexley_crypto::CryptoProvider;
use bexley_ledger::append_signature_checks;
use bexley_types::{ChainId, Digest, TransactionError, client_protocol::Response};

use crate::settlement::{CheckedTransactions, Submission};

/// It bounds the invalid signatures that one submitter can have checked before it is charged.
const MAX_BATCH_LENGTH: usize = 64;

#[derive(Default)]
pub(crate) struct VerifiedTransactions {
    pub valid: Vec<(Submission, Digest)>,
    /// The invalid ones, and as unchecked, their submitters' transactions in later batches.
    pub others: CheckedTransactions,
}

pub(super) fn verify_transactions(
    crypto: &dyn CryptoProvider,
    chain_id: &ChainId,
    submissions: Vec<(Submission, Digest)>,
) -> VerifiedTransactions {
    let (mut verified, mut submissions) =
        (VerifiedTransactions::default(), submissions.into_iter());
    let mut failed_submitters = BTreeSet::new();
    while submissions.len() > 0 {
        let (mut batch, mut checks, mut batch_indexes) = (Vec::new(), Vec::new(), Vec::new());
        for (submission, digest) in submissions.by_ref().take(MAX_BATCH_LENGTH) {
            if failed_submitters.contains(&submission.submitter) {
                verified.others.unchecked.push(submission);
                continue;
            }
            append_signature_checks(&mut checks, &submission.transaction, chain_id);
            batch_indexes.resize(checks.len(), batch.len());
            batch.push((submission, digest));
        }
        let invalid_checks = crypto.find_invalid_ed25519(&checks).into_iter();
        let invalid_indexes: BTreeSet<_> = invalid_checks.map(|it| batch_indexes[it]).collect();
        for (index, (submission, digest)) in batch.into_iter().enumerate() {
            if invalid_indexes.contains(&index) {
                failed_submitters.insert(submission.submitter);
                let outcome = Err(TransactionError::InvalidSignature);
                verified
                    .others
                    .refused
                    .push((submission, Response::Transaction { height: None, outcome }));
            } else {
                verified.valid.push((submission, digest));
            }
        }
    }
    verified
}

#[cfg(test)]
mod tests {
    use bexley_types::{AccountId, LedgerTime, OwnerCommand, OwnerOperation, Transaction};

    use super::*;
    use crate::{
        settlement::{Forwarding, Submitter},
        tests::Fixture,
    };

    #[test]
    fn an_invalid_signature_fails_only_its_transaction_and_ends_its_submitters_checks() {
        let genesis = Fixture::new().genesis;
        let create_submission = |nonce: u64| {
            let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
            let mut transaction =
                genesis.sign_command(OwnerCommand::new(AccountId(1), nonce, operation));
            if let (Transaction::Owner { signature, .. }, 3 | 5 | 101) = (&mut transaction, nonce) {
                signature.0[0] ^= 1;
            }
            let (submitter, digest) =
                (Submitter::Client { connection_id: nonce % 2 }, transaction.compute_digest());
            (
                Submission {
                    transaction,
                    submitter,
                    caller: None,
                    forwarding: Forwarding::UntilResolved,
                },
                digest,
            )
        };
        let submissions = (0..128).map(create_submission).collect();
        let VerifiedTransactions { valid, others } =
            verify_transactions(&*genesis.crypto, &genesis.chain_id, submissions);
        let get_nonce = |it: &Submission| it.transaction.get_sender_sequence().unwrap();
        assert!(others.refused.iter().map(|it| get_nonce(&it.0)).eq([3, 5]));
        assert!(others.unchecked.iter().map(get_nonce).eq((65..128).step_by(2)));
        let expected = (0..128).filter(|it| it % 2 == 0 || *it < 64 && ![3, 5].contains(it));
        assert!(valid.iter().map(|it| get_nonce(&it.0)).eq(expected));
        assert!(valid.iter().all(|(it, digest)| it.transaction.compute_digest() == *digest));
    }
}
