//! Checks the batches and transactions that are submitted to a validator.
//!
//! An invalid signature or certificate is charged to its submitter, which bounds the wasted CPU.

use bexley_ledger::BatchError;
use bexley_types::{
    CertifiedBatch, NodeKey, Payload, Transaction, TransactionError,
    client_protocol::{CallError, Response},
};

use super::Validator;
use crate::{
    BatchDelivery, Caller, JobPriority, PeerMessage,
    context::Context,
    settlement::{BatchSource, Executor, SettlementApplication},
};

/// Per client connection or peer. A pairing takes 1.6 ms, so one sender wastes under 1% of a core.
pub(super) const INVALID_SUBMISSIONS_PER_SECOND: u64 = 4;
/// For all clients together, because a client can open new connections.
pub(super) const TOTAL_INVALID_SUBMISSIONS_PER_SECOND: u64 = 32;
const MAX_SUBMISSION_JOB_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Submitter {
    Client { connection_id: u64 },
    Peer(NodeKey),
}

pub(super) struct SubmissionChecked {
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
        let executor = self.chain.application.executor.as_deref_mut();
        let Executor { ledger, verifier, .. } = executor.ok_or(CallError::Overloaded)?;
        let digest = certified.batch.get_digest();
        let set = ledger.check_batch_header(certified.batch.get_header(), &digest);
        let committee =
            set.map(|set| verifier.get_committee(set)).map_err(|error: BatchError| {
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
            SubmissionChecked {
                caller,
                certified,
                result: result.map_err(|error| error.to_string()),
            }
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

    /// Returns the response if the transaction is refused.
    pub(super) fn submit_transaction(
        &mut self,
        context: &Context<'_>,
        submitter: Submitter,
        caller: Option<Caller>,
        transaction: Transaction,
    ) -> Option<Response> {
        // Checking a seal takes a pairing, and only matchers produce one.
        let is_costly_for_client =
            caller.is_some() && matches!(transaction, Transaction::Seal { .. });
        if !self.invalid_submissions.has_allowance(context.now, &submitter)
            || (is_costly_for_client
                && !self.total_invalid_submissions.has_allowance(context.now, &()))
        {
            return Some(Response::Error(CallError::Overloaded));
        }
        let should_forward = match submitter {
            Submitter::Client { .. } => true,
            Submitter::Peer(peer) => self.matchers.contains(&peer),
        };
        let SettlementApplication { executor, transactions, .. } = &mut self.chain.application;
        let Some(Executor { ledger, verifier, .. }) = executor.as_deref_mut() else {
            return Some(Response::Error(CallError::Overloaded));
        };
        let refusal = transactions
            .add_transaction(context.now, (ledger, verifier), transaction, caller, should_forward)
            .err()?;
        if let Response::Transaction { outcome: Err(TransactionError::InvalidSignature), .. } =
            refusal
        {
            self.invalid_submissions.charge_sender(context.now, submitter, 1);
            self.total_invalid_submissions.charge_sender(
                context.now,
                (),
                is_costly_for_client.into(),
            );
        }
        Some(refusal)
    }
}
