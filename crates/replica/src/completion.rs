//! The results of jobs.

use bexley_types::client_protocol::Response;

use crate::{
    Caller,
    chain::{Application, ChainCompletion},
    frame_decoder::FrameDecoded,
    matcher::{BatchesChecked, CertificateFormed, OrderLogApplication, RequestsChecked},
    settlement::{CertificateChecked, SettlementApplication, TrackerCompletion},
    validator::{SubmissionChecked, VerifiedTransactions},
};

pub(crate) enum Completion {
    Settlement(ChainCompletion<SettlementApplication>),
    OrderLog(ChainCompletion<OrderLogApplication>),
    Tracker(TrackerCompletion),
    FrameDecoded(FrameDecoded),
    BalanceProofRead(Caller, Response),
    LedgerViewCreated(Caller, Response),
    Validator(ValidatorCompletion),
    Matcher(MatcherCompletion),
}

pub(crate) enum ValidatorCompletion {
    CertificateChecked(CertificateChecked),
    SubmissionChecked(SubmissionChecked),
    TransactionsVerified(VerifiedTransactions),
    ScheduleVerified { governance_nonce: u64, is_valid: bool },
    KeysErased,
}

pub(crate) enum MatcherCompletion {
    RequestsChecked(RequestsChecked),
    BatchesChecked(BatchesChecked),
    CertificateFormed(CertificateFormed),
}

impl<A: Application> From<ChainCompletion<A>> for Completion {
    fn from(completion: ChainCompletion<A>) -> Self {
        A::wrap_completion(completion)
    }
}

impl From<ValidatorCompletion> for Completion {
    fn from(completion: ValidatorCompletion) -> Self {
        Self::Validator(completion)
    }
}

impl From<MatcherCompletion> for Completion {
    fn from(completion: MatcherCompletion) -> Self {
        Self::Matcher(completion)
    }
}

impl From<TrackerCompletion> for Completion {
    fn from(completion: TrackerCompletion) -> Self {
        Self::Tracker(completion)
    }
}
