//! Checks the batches and transactions that are submitted to a validator.
//!
//! An invalid signature or certificate is charged to its submitter, which bounds the wasted CPU.

use bexley_types::{
    CertifiedBatch, MILLISECOND_US, Payload, Transaction,
    client_protocol::{CallError, Response},
};

use super::{
    Validator,
    transaction_signatures::{VerifiedTransactions, verify_transactions},
};
use crate::{
    BatchDelivery, Caller, JobPriority, PeerMessage,
    chain::Application,
    completion::ValidatorCompletion,
    context::Context,
    settlement::{
        BatchSource, CheckedTransactions, LedgerOutcome, Submission, Submitter,
        is_invalid_signature,
    },
};

/// Per client connection or peer. A pairing takes 1.6 ms, so one sender wastes under 1% of a core.
pub(super) const INVALID_SUBMISSIONS_PER_SECOND: u64 = 4;
/// For all clients together, because a client can open new connections.
pub(super) const TOTAL_INVALID_SUBMISSIONS_PER_SECOND: u64 = 32;
const MAX_SUBMISSION_JOB_COUNT: usize = 4;
/// A block can wait for the executor's checks of one group, which take up to about 2 ms.
const MAX_TRANSACTIONS_PER_CHECK: usize = 1_024;
/// The executor itself checks the signatures of a transaction without a sender.
const SENDERLESS_TRANSACTION_WEIGHT: usize = 32;
/// Lets a group form whose signatures are worth a batch. A transaction after a pause does not wait.
const MIN_CHECK_INTERVAL_US: u64 = 4 * MILLISECOND_US;

/// Checking a seal takes a pairing, and only matchers produce one.
fn is_costly_for_client(submission: &Submission) -> bool {
    submission.caller.is_some() && matches!(submission.transaction, Transaction::Seal { .. })
}

pub(crate) struct SubmissionChecked {
    caller: Caller,
    certified: CertifiedBatch,
    result: Result<(), String>,
}

impl Validator {
    pub(super) fn submit_batch(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        certified: CertifiedBatch,
    ) -> Result<(), CallError> {
        let digest = certified.batch.get_digest();
        let committee = self.ledger.find_batch_committee(&certified.batch).map_err(|error| {
            context.increment_counter("batches_refused_total", 1);
            CallError::BatchRefused { reason: error.to_string() }
        })?;
        let submitter = Submitter::Client { connection_id: caller.connection_id };
        if self.submission_job_count >= MAX_SUBMISSION_JOB_COUNT
            || !self.invalid_submissions.has_allowance(context.now, &submitter)
            || !self.total_invalid_submissions.has_allowance(context.now, &())
        {
            return Err(CallError::Overloaded);
        }
        self.submission_job_count += 1;
        context.run_job(JobPriority::Deferred, move |_| {
            let result = committee.verify_batch_certificate(&digest, &certified.certificate);
            let result = result.map_err(|error| error.to_string());
            ValidatorCompletion::SubmissionChecked(SubmissionChecked { caller, certified, result })
        });
        Ok(())
    }

    pub(super) fn finish_submission(
        &mut self,
        context: &mut Context<'_>,
        checked: SubmissionChecked,
    ) {
        let SubmissionChecked { caller, certified, result } = checked;
        self.submission_job_count -= 1;
        context.increment_counter("pairing_checks_total", 1);
        if let Err(reason) = result {
            let submitter = Submitter::Client { connection_id: caller.connection_id };
            self.invalid_submissions.charge_sender(context.now, submitter, 1);
            self.total_invalid_submissions.charge_sender(context.now, (), 1);
            context.increment_counter("batches_refused_total", 1);
            return context
                .send_response(caller, Response::Error(CallError::BatchRefused { reason }));
        }
        let (origin, sent_at) = (context.environment.node_key, context.wall_time);
        let delivery =
            BatchDelivery { certified: certified.clone(), origin, should_relay: false, sent_at };
        context.send_message(self.chain.get_leader(), &PeerMessage::ReceiptBatch(delivery));
        self.add_batch(
            context,
            BatchSource { is_indirect: false, sender: origin, origin },
            certified,
            true,
        );
        context.send_response(caller, Response::BatchAccepted);
    }

    /// Starts the checks of the oldest transactions: the executor checks them against the ledger and
    /// the pool, a worker checks the signatures of those that pass, and the executor adds them. One
    /// group is in the first two steps at a time, so each invalid signature is charged before the next group.
    pub(super) fn start_transaction_checks(&mut self, context: &mut Context<'_>) {
        if self.is_checking_transactions
            || self.unchecked_transactions.is_empty()
            || !context.is_due(self.next_check_at)
        {
            return;
        }
        let (mut group, mut weight, now) = (Vec::new(), 0, context.now);
        while weight < MAX_TRANSACTIONS_PER_CHECK
            && let Some(submission) = self.unchecked_transactions.pop_front()
        {
            if self.invalid_submissions.has_allowance(now, &submission.submitter)
                && (!is_costly_for_client(&submission)
                    || self.total_invalid_submissions.has_allowance(now, &()))
            {
                weight += submission
                    .transaction
                    .get_signer()
                    .map_or(SENDERLESS_TRANSACTION_WEIGHT, |_| 1);
                group.push(submission);
            } else if let Some(caller) = submission.caller {
                context.send_response(caller, Response::Error(CallError::Overloaded));
            }
        }
        if !group.is_empty() {
            self.is_checking_transactions = true;
            if weight < MAX_TRANSACTIONS_PER_CHECK {
                self.next_check_at = now.add_us(MIN_CHECK_INTERVAL_US);
            }
            let executor = self.ledger.get_executor();
            executor.submit_ordered_task(context, move |it| {
                LedgerOutcome::TransactionsChecked(it.add_transactions(now, group))
            });
        }
    }

    pub(super) fn finish_transaction_checks(
        &mut self,
        context: &mut Context<'_>,
        mut checked: CheckedTransactions,
    ) {
        let unverified = std::mem::take(&mut checked.unverified);
        self.return_transactions(context, checked);
        self.is_checking_transactions = !unverified.is_empty();
        if self.is_checking_transactions {
            let (crypto, chain_id) =
                (context.environment.crypto.clone(), context.environment.chain_id);
            context.run_job(JobPriority::Decoding, move |_| {
                let verified = verify_transactions(&*crypto, &chain_id, unverified);
                ValidatorCompletion::TransactionsVerified(verified)
            });
        }
    }

    pub(super) fn add_verified_transactions(
        &mut self,
        context: &mut Context<'_>,
        VerifiedTransactions { valid, others }: VerifiedTransactions,
    ) {
        self.return_transactions(context, others);
        let transactions = valid.iter().map(|(submission, _)| &submission.transaction);
        self.bundle_exchange.send_transactions(context, &self.chain, transactions);
        let ((group, digests), now) = (valid.into_iter().unzip(), context.now);
        let executor = self.ledger.get_executor();
        executor.submit_ordered_task(context, move |it| {
            it.add_verified_transactions(now, group, digests)
        });
        // The forwarding and the next group's check are queued now, ahead of later blocks.
        self.ledger.expect_transactions();
        self.is_checking_transactions = false;
    }

    /// Answers the refused transactions, and queues the unchecked ones again.
    pub(super) fn return_transactions(
        &mut self,
        context: &mut Context<'_>,
        checked: CheckedTransactions,
    ) {
        for (submission, refusal) in checked.refused {
            if is_invalid_signature(&refusal) {
                let total_cost = is_costly_for_client(&submission).into();
                self.invalid_submissions.charge_sender(context.now, submission.submitter, 1);
                self.total_invalid_submissions.charge_sender(context.now, (), total_cost);
            }
            if let Some(caller) = submission.caller {
                context.send_response(caller, refusal);
            } else if refusal == Response::Error(CallError::Overloaded) {
                context.increment_counter("forwarded_transactions_dropped_total", 1);
            }
        }
        for submission in checked.unchecked.into_iter().rev() {
            self.unchecked_transactions.push_front(submission);
        }
    }
}
