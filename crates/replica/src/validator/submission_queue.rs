//! The transactions that await their check. Their submitters take turns.

use bexley_types::MAX_TRANSACTIONS_PER_BLOCK;

use crate::{
    round_robin::RoundRobinQueue,
    settlement::{Submission, Submitter},
};

/// The node limits the pending calls of clients.
const MAX_PEER_TRANSACTION_COUNT: usize = 4 * MAX_TRANSACTIONS_PER_BLOCK;

#[derive(Default)]
pub(super) struct SubmissionQueue {
    submissions: RoundRobinQueue<Submitter, Submission>,
    peer_transaction_count: usize,
}

impl SubmissionQueue {
    /// Returns how many transactions one peer's message may add. It is a part of the free room, so
    /// that long messages leave some for short ones. A peer repeats what was dropped.
    pub fn get_peer_capacity(&self) -> usize {
        MAX_PEER_TRANSACTION_COUNT.saturating_sub(self.peer_transaction_count).div_ceil(4)
    }

    pub fn push_back(&mut self, submission: Submission) {
        self.peer_transaction_count += usize::from(is_from_peer(&submission));
        self.submissions.push_back(submission.submitter, submission);
    }

    pub fn push_front(&mut self, submission: Submission) {
        self.peer_transaction_count += usize::from(is_from_peer(&submission));
        self.submissions.push_front(submission.submitter, submission);
    }

    pub fn pop_front(&mut self) -> Option<Submission> {
        let submission = self.submissions.pop_front()?;
        self.peer_transaction_count -= usize::from(is_from_peer(&submission));
        Some(submission)
    }
}

fn is_from_peer(submission: &Submission) -> bool {
    matches!(submission.submitter, Submitter::Peer(_))
}

#[cfg(test)]
mod tests {
    use bexley_types::{AccountId, Ed25519PublicKey, LedgerTime, OwnerCommand, OwnerOperation};

    use super::*;
    use crate::tests::Fixture;

    #[test]
    fn a_peers_long_messages_neither_exclude_nor_delay_another_submitter() {
        let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
        let command = OwnerCommand { account: AccountId(1), nonce: 0, operation };
        let (transaction, mut queue) =
            (Fixture::new().genesis.sign_command(command), SubmissionQueue::default());
        let [busy, quiet] = [1, 2].map(|byte| Submitter::Peer(Ed25519PublicKey([byte; 32])));
        for (submitter, message_length) in [(busy, 1_024); 16].into_iter().chain([(quiet, 1)]) {
            for _ in 0..queue.get_peer_capacity().min(message_length) {
                let transaction = transaction.clone();
                queue.push_back(Submission {
                    transaction,
                    submitter,
                    caller: None,
                    should_forward: false,
                });
            }
        }
        let submitters: Vec<_> =
            std::iter::from_fn(|| queue.pop_front()).map(|it| it.submitter).collect();
        assert!(
            submitters.len() <= MAX_PEER_TRANSACTION_COUNT
                && submitters[..3] == [busy, quiet, busy]
        );
        assert_eq!(queue.get_peer_capacity(), MAX_TRANSACTIONS_PER_BLOCK);
    }
}
