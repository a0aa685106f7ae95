//! The handle to a whole cluster.

use std::sync::Arc;

use bexley_types::{
    BookGeneration, ChainId, GenesisHeader, LedgerTime, MatcherSet, RequestAck, SessionId,
    SignedRequest, Timestamp,
};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    Anchor, ClientError, ClientOptions, SubmitError, VerificationError, Verifier,
    anchor_store::AnchorStore, blocking::run_blocking, directory::Directory,
    session_signer::SessionSigner, session_support::SessionSupport, submission::SubmissionQueue,
};

/// Cloning is cheap. Its tasks end once every clone and stream is dropped and every request has
/// its outcome.
#[derive(Clone)]
pub struct Client {
    pub(crate) directory: Arc<Directory>,
    pub(crate) submissions: SubmissionQueue,
    pub(crate) session: Arc<SessionSigner>,
}

impl Client {
    /// Returns once a node has proven the current matcher set.
    pub async fn connect(genesis: GenesisHeader) -> Result<Self, ClientError> {
        Self::connect_with_options(genesis, ClientOptions::default()).await
    }

    pub async fn connect_with_options(
        genesis: GenesisHeader,
        mut options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let chain_id = genesis.compute_chain_id();
        let (anchor_store, mut options) =
            run_blocking(move || (AnchorStore::attach(&mut options, &chain_id), options)).await;
        let anchor = options.anchor.take();
        anchor.iter().try_for_each(|anchor| anchor.check_age(options.max_anchor_age))?;
        let (handovers, address_records, matchers) = anchor
            .map(|anchor| (anchor.handovers, anchor.address_records, anchor.matchers))
            .unwrap_or_default();
        let create_directory = move || {
            let verifier = Verifier::new(&genesis)?;
            verifier.add_handovers(&handovers)?;
            Ok::<_, VerificationError>(Directory::new(genesis, options, verifier))
        };
        let directory = Arc::new(run_blocking(create_directory).await?);
        directory.add_address_records(address_records).await;
        if let Some(matchers) = matchers {
            directory.add_matcher_candidates(matchers);
        }
        directory.read_initial_ledger().await?;
        if let Some(store) = anchor_store {
            let anchor = directory.get_anchor();
            run_blocking(move || store.store_anchor(anchor)).await;
        }
        let session_support = Arc::new(SessionSupport::read(&directory).await);
        let submissions = SubmissionQueue::start(directory.clone(), session_support, None);
        let ClientOptions { session_id, shares_session, .. } = directory.options;
        let session = Arc::new(SessionSigner::new(session_id, shares_session));
        Ok(Self { submissions, session, directory })
    }

    /// Returns a client with its own session, request queue and connection to each matcher. It
    /// shares this client's verifier and view of the ledger. It must run inside a Tokio runtime.
    pub fn clone_with_new_connections(&self) -> Self {
        let (directory, parent) = (self.directory.clone(), Some(self.submissions.clone()));
        let session_support = self.submissions.session_support.clone();
        let submissions = SubmissionQueue::start(directory.clone(), session_support, parent);
        let session = Arc::new(SessionSigner::new(None, false));
        Self { submissions, session, directory }
    }

    /// Returns the session in which this client's traders sign, once `has_sessions`.
    pub fn get_session_id(&self) -> SessionId {
        self.session.get_session_id()
    }

    /// Returns whether the network runs rules version 4 or a later one.
    pub fn has_sessions(&self) -> bool {
        self.submissions.session_support.is_active()
    }

    /// Returns the value for `ClientOptions::anchor` in a later run.
    pub fn get_anchor(&self) -> Anchor {
        self.directory.get_anchor()
    }

    pub fn get_genesis(&self) -> &GenesisHeader {
        &self.directory.genesis
    }

    pub fn get_chain_id(&self) -> &ChainId {
        &self.directory.chain_id
    }

    pub fn get_verifier(&self) -> &Arc<Verifier> {
        &self.directory.verifier
    }

    /// Returns the newest set that the client has read from the ledger.
    pub fn get_matcher_set(&self) -> Arc<MatcherSet> {
        self.directory.get_matcher_set()
    }

    /// Returns the newest generation that the client has read from the ledger.
    pub fn get_book_generation(&self) -> BookGeneration {
        self.directory.get_cached_ledger().book_generation
    }

    /// Returns the ledger clock of a recent verified header. It does not count from 1970.
    pub fn get_ledger_time(&self) -> LedgerTime {
        self.directory.get_cached_ledger().ledger_clock
    }

    /// Returns the time from which to compute a request's or an order's expiry: this machine's, or
    /// the order log's if that is ahead.
    pub fn get_log_time(&self) -> Timestamp {
        self.directory.log_clock.get_time()
    }

    /// Queues `request` without waiting, from any thread. The same bytes are retried until
    /// `expires_at`. An account's requests execute in the order of these calls, or not at all. Only
    /// a cancel may run ahead. It passes an order that it removes only if both have a session header.
    ///
    /// `on_outcome` runs exactly once, normally on the submission task, so it must not block.
    pub fn enqueue_request(
        &self,
        request: SignedRequest,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) {
        self.submissions.enqueue(request, None, None, Box::new(on_outcome));
    }

    /// Like [`Self::enqueue_request`], for a request from an untrusted source such as a connection.
    /// Any key can name any account, so an unanswered request with an invalid key ends after 10 s,
    /// or once another key and source wait for it. It then stays ordered only with the requests of
    /// its key or its `source_id`.
    pub fn enqueue_relayed_request(
        &self,
        request: SignedRequest,
        source_id: u64,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) {
        self.submissions.enqueue(request, Some(source_id), None, Box::new(on_outcome));
    }

    /// Like [`Self::enqueue_relayed_request`]. Once `cancellation_token` is cancelled, `request` ends as
    /// `Refused` instead of waiting for a retry. That applies only if it contains no cancel, has no
    /// unanswered attempt, and is its account's last pending request with this `source_id`.
    /// With an unanswered attempt, it is instead treated as if a cancel waited behind it.
    pub fn enqueue_abortable_request(
        &self,
        request: SignedRequest,
        source_id: u64,
        cancellation_token: CancellationToken,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) {
        self.submissions.enqueue(
            request,
            Some(source_id),
            Some(cancellation_token),
            Box::new(on_outcome),
        );
    }

    /// Like [`Self::enqueue_request`]: the request is queued by this call, not by the first poll.
    pub fn submit_request(
        &self,
        request: SignedRequest,
    ) -> impl Future<Output = Result<RequestAck, SubmitError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_request(request, |outcome| drop(sender.send(outcome)));
        async { receiver.await.unwrap_or(Err(SubmitError::Timeout)) }
    }

    /// Runs `verify` off the reactor threads.
    pub(crate) async fn run_verifier<T: Send + 'static>(
        &self,
        verify: impl FnOnce(&Verifier) -> Result<T, VerificationError> + Send + 'static,
    ) -> Result<T, VerificationError> {
        let verifier = self.directory.verifier.clone();
        run_blocking(move || verify(&verifier)).await
    }

    /// Runs `wait`, and fails with `WaitTimeout` after `operation_timeout`.
    pub(crate) async fn run_with_timeout<T>(
        &self,
        condition: String,
        wait: impl Future<Output = T>,
    ) -> Result<T, ClientError> {
        let timeout = self.directory.options.operation_timeout;
        let result = tokio::time::timeout(timeout, wait).await;
        result.map_err(|_| ClientError::WaitTimeout { timeout, condition })
    }
}
