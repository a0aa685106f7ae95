//! Signs the adapter's requests, and queues them for the matchers.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bexley_client::{Client, ClientError, Delivery, Session, SubmitError, sign_request};
use bexley_crypto::Ed25519Signer;
use bexley_types::{
    AccountId, Action, ActionEffect, BookGeneration, Ed25519PublicKey, Request, RequestAck,
    RequestError, SessionId, Timestamp,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::session_id::{AdapterSession, derive_stop_session_id};

/// What a request states besides its actions.
#[derive(Clone, Copy)]
pub struct Envelope {
    pub book_generation: BookGeneration,
    pub expires_at_us: u64,
    pub has_session: bool,
    /// It applies only with `has_session`.
    pub requires_switch: bool,
    /// Selects the session of the stops and the order lists, which only a countdown arms. It applies
    /// only with `has_session`.
    pub outlives_switch: bool,
}

pub struct Submitter {
    client: Client,
    account: AccountId,
    signer: Arc<dyn Ed25519Signer>,
    pub session_id: SessionId,
    /// Held from a request's sequence until it is queued, so that both have the same order.
    queue_lock: Mutex<()>,
    /// By `Envelope::outlives_switch`.
    sessions: [Arc<Mutex<Session>>; 2],
    /// The order log height that includes every reported ack and fill. Reads wait for it.
    min_log_height: Arc<AtomicU64>,
}

impl Submitter {
    pub fn new(
        client: Client,
        account: AccountId,
        signer: Arc<dyn Ed25519Signer>,
        AdapterSession { session_id, is_resumed }: AdapterSession,
    ) -> Self {
        let create_session = if is_resumed { Session::resume } else { Session::new };
        let sessions = [session_id, derive_stop_session_id(session_id)]
            .map(|session_id| Arc::new(create_session(session_id, Delivery::Ordered).into()));
        let (queue_lock, min_log_height) = Default::default();
        Self { client, account, signer, session_id, queue_lock, sessions, min_log_height }
    }

    pub fn get_public_key(&self) -> Ed25519PublicKey {
        self.signer.get_public_key()
    }

    pub fn get_min_log_height(&self) -> u64 {
        self.min_log_height.load(Relaxed)
    }

    pub fn raise_min_log_height(&self, log_height: u64) {
        self.min_log_height.fetch_max(log_height, Relaxed);
    }

    /// Returns an envelope for the current generation and rules.
    pub fn create_envelope(&self, expires_at_us: u64) -> Envelope {
        Envelope {
            book_generation: self.client.get_book_generation(),
            expires_at_us,
            has_session: self.client.has_sessions(),
            requires_switch: false,
            outlives_switch: false,
        }
    }

    /// Signs and queues `action` now. The future returns its order log height and its effect.
    pub fn submit_action(
        &self,
        action: Action,
        envelope: Envelope,
    ) -> impl Future<Output = Result<(u64, ActionEffect), ClientError>> + use<> {
        let outcome = self.submit_actions(vec![action], envelope);
        async {
            let ack = outcome.await?;
            Ok((ack.log_height.0, ack.results[0]?))
        }
    }

    /// Signs and queues `actions` now. The ack has a result for each.
    pub fn submit_actions(
        &self,
        actions: Vec<Action>,
        envelope: Envelope,
    ) -> impl Future<Output = Result<RequestAck, ClientError>> + use<> {
        let (action_count, min_log_height) = (actions.len(), self.min_log_height.clone());
        let outcome = self.enqueue_request(actions, envelope);
        async move {
            let ack = outcome?.await.unwrap_or(Err(SubmitError::Timeout))?;
            if ack.results.len() != action_count {
                return Err(ClientError::UnexpectedResponse {
                    expected: "a result for each action",
                });
            }
            min_log_height.fetch_max(ack.log_height.0, Relaxed);
            Ok(ack)
        }
    }

    fn enqueue_request(
        &self,
        actions: Vec<Action>,
        Envelope { book_generation, expires_at_us, has_session, requires_switch, outlives_switch }: Envelope,
    ) -> Result<oneshot::Receiver<Result<RequestAck, SubmitError>>, SubmitError> {
        let (account, expires_at) = (self.account, Timestamp(expires_at_us));
        let (public_key, request_id) = (self.get_public_key(), rand::random());
        let mut request =
            Request { book_generation, account, public_key, request_id, expires_at, actions };
        let _guard = self.queue_lock.lock();
        let (session, now) =
            (self.sessions[usize::from(outlives_switch)].clone(), self.client.get_log_time());
        let header =
            has_session.then(|| session.lock().add_header(&mut request, requires_switch, now));
        let finish_request =
            move || header.inspect(|it| session.lock().finish_request(account, it.sequence));
        // A header postpones an expiry that has passed, but the caller's deadline is binding.
        if request.expires_at != expires_at {
            finish_request();
            return Err(SubmitError::Rejected(RequestError::Expired { log_time: now }));
        }
        let (sender, receiver) = oneshot::channel();
        let signed = sign_request(&*self.signer, self.client.get_chain_id(), request);
        self.client.enqueue_request(signed, move |outcome| {
            finish_request();
            _ = sender.send(outcome);
        });
        Ok(receiver)
    }
}
