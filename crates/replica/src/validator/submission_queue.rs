//! The transactions that await their check. Clients, and the accounts of each peer, take turns.

use bexley_types::{AccountId, MAX_TRANSACTIONS_PER_BLOCK};

use crate::{
    round_robin::RoundRobinQueue,
    settlement::{Submission, Submitter},
};

/// A new leader gets every waiting transaction at once, from its predecessor and from its first validator.
/// The node limits the pending calls of clients.
const MAX_PEER_TRANSACTION_COUNT: usize = 8 * MAX_TRANSACTIONS_PER_BLOCK;

type Source = (Submitter, Option<AccountId>);

#[derive(Default)]
pub(super) struct SubmissionQueue {
    submissions: RoundRobinQueue<Source, Submission>,
    peer_transaction_count: usize,
}

impl SubmissionQueue {
    /// Returns how many transactions one peer's message may add. It is a part of the free room, so
    /// that long messages leave some for short ones. A peer repeats what was dropped.
    pub fn get_peer_capacity(&self) -> usize {
        MAX_PEER_TRANSACTION_COUNT.saturating_sub(self.peer_transaction_count).div_ceil(4)
    }

    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty()
    }

    pub fn push_back(&mut self, submission: Submission) {
        self.peer_transaction_count += usize::from(is_from_peer(&submission));
        self.submissions.push_back(get_source(&submission), submission);
    }

    pub fn push_front(&mut self, submission: Submission) {
        self.peer_transaction_count += usize::from(is_from_peer(&submission));
        self.submissions.push_front(get_source(&submission), submission);
    }

    pub fn pop_front(&mut self) -> Option<Submission> {
        let submission = self.submissions.pop_front()?;
        self.peer_transaction_count -= usize::from(is_from_peer(&submission));
        Some(submission)
    }
}

/// A peer forwards for many clients, and has checked the accounts. A client can name any account.
fn get_source(submission: &Submission) -> Source {
    let owner = submission.transaction.get_owner_operation().filter(|_| is_from_peer(submission));
    (submission.submitter, owner.map(|(account, _)| account))
}

fn is_from_peer(submission: &Submission) -> bool {
    matches!(submission.submitter, Submitter::Peer(_))
}

#[cfg(test)]
mod tests {
    use bexley_types::{Ed25519PublicKey, LedgerTime, OwnerCommand, OwnerOperation};

    use super::*;
    use crate::{settlement::Forwarding, tests::Fixture};

    #[test]
    fn one_accounts_long_messages_neither_exclude_nor_delay_another_account() {
        let (fixture, mut queue) = (Fixture::new(), SubmissionQueue::default());
        let [busy, quiet] = [1, 2].map(AccountId).map(|account| {
            let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
            fixture.genesis.sign_command(OwnerCommand::new(account, 0, operation))
        });
        let submitter = Submitter::Peer(Ed25519PublicKey([1; 32]));
        for (transaction, message_length) in [(&busy, 1_024); 24].into_iter().chain([(&quiet, 1)]) {
            for _ in 0..queue.get_peer_capacity().min(message_length) {
                let transaction = transaction.clone();
                queue.push_back(Submission {
                    transaction,
                    submitter,
                    caller: None,
                    forwarding: Forwarding::Never,
                });
            }
        }
        let checked: Vec<_> =
            std::iter::from_fn(|| queue.pop_front()).map(|it| it.transaction).collect();
        assert!(checked.len() <= MAX_PEER_TRANSACTION_COUNT && checked[1] == quiet);
        assert_eq!(queue.get_peer_capacity(), MAX_PEER_TRANSACTION_COUNT / 4);
    }
}
