//! What a `ClientSession` takes from its owner, and asks of it.

use bexley_types::{
    BlockHeight, BookGeneration, Member, MonotonicTime, NodeKey, Request, RequestAck,
    SignedRequest, Timestamp,
    client_protocol::{ClientFrame, Response},
};

use crate::SubmitError;

pub type RequestOutcome = Result<RequestAck, SubmitError>;

/// One reading of the client's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub now: MonotonicTime,
    pub wall_time: Timestamp,
    /// `wall_time`, or the order log's time if that is known to be ahead.
    pub log_time: Timestamp,
}

pub struct Submission<Caller> {
    pub request: SignedRequest,
    /// Set for a request that is relayed from an untrusted source.
    pub source_id: Option<u64>,
    pub caller: Caller,
    pub queued_at: MonotonicTime,
}

/// Identifies a connection, so that a replaced one's frames are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkTag {
    /// The matcher's index in its set.
    pub link_index: usize,
    pub opened_at: MonotonicTime,
}

#[derive(Clone, Copy, Debug)]
pub struct AttemptEvent<'a> {
    pub request: &'a SignedRequest,
    pub matcher: &'a NodeKey,
    pub kind: AttemptKind<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum AttemptKind<'a> {
    Sent,
    /// Responses that arrive after the request's outcome are not reported.
    Answered(&'a Response),
    /// The client stopped waiting for this matcher. The attempt may still execute.
    Abandoned,
}

/// Owns the connections and the view of the ledger. No method may block.
pub trait Driver {
    /// Whoever awaits the outcome of a request.
    type Caller;

    /// The connection's frames and its end go to `ClientSession::handle_frames`, with `tag`.
    fn open_connection(&mut self, tag: LinkTag, matcher: &Member);

    fn close_connection(&mut self, link_index: usize);

    /// Frames must arrive in order, or the connection must fail.
    fn send_frame(&mut self, link_index: usize, frame: ClientFrame);

    /// Runs exactly once for each submission.
    fn report_outcome(&mut self, caller: Self::Caller, request: &Request, outcome: RequestOutcome);

    fn get_book_generation(&self) -> BookGeneration;

    /// Returns whether the network's rules have sessions, so that a matcher without them lags.
    fn has_sessions(&self) -> bool;

    /// Returns whether the source of a relayed request no longer awaits its outcome.
    fn is_cancelled(&self, _caller: &Self::Caller) -> bool {
        false
    }

    /// A matcher's answer suggests a new matcher set or book generation.
    fn request_ledger_refresh(&mut self) {}

    fn report_attempt(&mut self, _event: AttemptEvent<'_>) {}

    /// Takes one matcher's unverified claim.
    fn report_ack_height(&mut self, _link_index: usize, _log_height: BlockHeight) {}

    /// Takes one matcher's unverified claim, from an `Expired` answer.
    fn report_log_time(&mut self, _log_time: Timestamp) {}
}
