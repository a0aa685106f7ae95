//! The gateway's access to its own follower node and to the cluster.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_client::{
    Anchor, Client, ClientError, ClientOptions, FinalTransaction, NodeConnection, NodeEndpoint,
    RefusalReason, SubmitError, get_wall_time,
};
use bexley_node::{NodeHandle, Staleness};
use bexley_types::{
    Action, BlockHeight, ChainId, Epoch, GenesisHeader, MAX_REQUEST_LIFETIME_US, MatcherSet,
    Member, Request, RequestAck, SettlementBlock, SignedAddressRecord, SignedRequest, Tier,
    Timestamp, Transaction, ValidatorHandover, ValidatorSet,
    client_protocol::{CallError, NodeStatus, Query, Response},
    decode_value,
};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, join, ready},
    stream::{self, BoxStream},
};
use tokio::sync::{SetOnce, oneshot};
use tokio_util::sync::CancellationToken;

use crate::{
    account_shares::AccountShares,
    key_queues::{KeyChange, KeyPermit, KeyQueues},
    limits::{is_key_unlisted, list_valid_keys},
    request_outcome::may_be_replay,
    signatures::{verify_request, verify_transaction},
};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// Ends the SDK's search for the outcome of an old transaction, which can read the whole chain.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(90);
/// A request that has waited longer in `KeyQueues` is refused, which bounds those queues.
const MAX_KEY_QUEUE_DELAY: Duration = Duration::from_secs(10);
/// How long a request with an unlisted key may delay the later ones in `KeyQueues`. A new key may be
/// listed by then.
const MAX_UNLISTED_KEY_DELAY: Duration = Duration::from_millis(250);
/// How long a cancel waits in `KeyQueues` before the refused orders ahead of it end, as in the SDK.
const MAX_CANCEL_DELAY: Duration = Duration::from_millis(250);

/// Tests and benchmarks implement it without a cluster.
pub trait Backend: Send + Sync {
    fn get_genesis(&self) -> Arc<GenesisHeader>;

    fn get_status(&self) -> NodeStatus;

    fn get_staleness(&self) -> Staleness;

    /// How far the follower has confirmed that the system clock is ahead of the order log.
    fn get_clock_lead_us(&self) -> u64 {
        0
    }

    /// The system clock without its lead, which the follower underestimates by about a second.
    fn get_current_time(&self) -> Timestamp {
        Timestamp(get_wall_time().0.saturating_sub(self.get_clock_lead_us()))
    }

    /// A time that no order log block which is final now exceeds, unless the system clock is slow.
    fn get_max_log_time(&self) -> Timestamp {
        self.get_current_time()
    }

    fn query(&self, query: Query) -> BoxFuture<'_, Response>;

    /// Asks another node for its status. It may never return.
    fn probe_node(&self, endpoint: NodeEndpoint) -> BoxFuture<'_, Option<NodeStatus>>;

    /// Returns a block that the follower still stores. It blocks.
    fn read_local_block(&self, height: BlockHeight) -> Option<SettlementBlock>;

    /// Streams verified blocks from other nodes. It never ends.
    fn stream_archived_blocks(
        &self,
        from_height: BlockHeight,
    ) -> BoxStream<'_, Arc<SettlementBlock>>;

    /// Like `stream_archived_blocks`, but faster for many blocks. It may end after `heights`.
    fn stream_archived_range(
        &self,
        heights: Range<BlockHeight>,
    ) -> BoxStream<'_, Arc<SettlementBlock>> {
        self.stream_archived_blocks(heights.start)
    }

    /// Waits until the two calls below can reach the cluster. It may never return.
    fn wait_for_connection(&self) -> BoxFuture<'_, ()> {
        ready(()).boxed()
    }

    /// The call itself queues `request`, so requests are relayed in the order of the calls.
    fn submit_request(
        &self,
        request: SignedRequest,
        source_id: u64,
    ) -> BoxFuture<'_, Result<RequestAck, ClientError>>;

    /// Checks the signatures, as `submit_transaction` does.
    fn verify_transaction(&self, _transaction: &Transaction) -> Result<(), ClientError> {
        Ok(())
    }

    fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> BoxFuture<'_, Result<FinalTransaction, ClientError>>;
}

/// Returns the validator handovers that the follower has, from genesis on.
pub async fn list_handovers(
    backend: &dyn Backend,
) -> Result<Vec<Arc<ValidatorHandover>>, CallError> {
    let mut handovers = Vec::new();
    loop {
        match backend
            .query(Query::GetHandovers { first_epoch: Epoch(handovers.len() as u64) })
            .await
        {
            Response::Handovers(page) if page.is_empty() => return Ok(handovers),
            Response::Handovers(page) => handovers.extend(page),
            Response::Error(error) => return Err(error),
            response => unreachable!("expected Handovers, found {response:?}"),
        }
    }
}

/// Returns the newest validators that the follower knows.
pub async fn read_validators(backend: &dyn Backend) -> Result<Vec<Member>, CallError> {
    let mut set =
        ValidatorSet { epoch: Epoch(0), members: backend.get_genesis().validators.clone() };
    for handover in list_handovers(backend).await? {
        handover.change.apply_to(&mut set).expect("the follower has verified it");
    }
    Ok(set.members)
}

pub async fn list_address_records(backend: &dyn Backend) -> Vec<SignedAddressRecord> {
    match backend.query(Query::GetAddresses).await {
        Response::Addresses(records) => records,
        _ => Vec::new(),
    }
}

pub struct NodeBackend {
    node: NodeHandle,
    chain_id: ChainId,
    client: SetOnce<Client>,
    account_shares: AccountShares,
    key_queues: KeyQueues,
}

impl NodeBackend {
    pub fn new(node: NodeHandle) -> Self {
        Self {
            chain_id: node.get_genesis().compute_chain_id(),
            node,
            client: SetOnce::new(),
            account_shares: AccountShares::default(),
            key_queues: KeyQueues::default(),
        }
    }

    /// The follower is this gateway's source of trust, so its anchor never counts as expired.
    async fn read_anchor(&self) -> Anchor {
        let address_records = list_address_records(self).await;
        let handovers = list_handovers(self).await.unwrap_or_default();
        let matchers = self.find_rotated_matchers().await;
        Anchor { verified_at: get_wall_time(), handovers, address_records, matchers }
    }

    /// Returns `None` for the set of genesis, and while the follower is syncing.
    async fn find_rotated_matchers(&self) -> Option<MatcherSet> {
        let query = Query::GetLedger { min_height: BlockHeight(0) };
        let Response::Ledger(mut ledger) = self.query(query).await else { return None };
        Some(ledger.epochs.pop()?.matcher_set).filter(|set| set.epoch > Epoch(0))
    }

    /// Returns once the follower knows members or addresses that `known` lacks.
    async fn wait_for_newer_anchor(&self, known: Anchor) {
        loop {
            tokio::time::sleep(RECONNECT_DELAY).await;
            let Anchor { handovers, address_records, matchers, .. } = self.read_anchor().await;
            if handovers.len() > known.handovers.len()
                || address_records != known.address_records
                || (matchers.is_some() && matchers != known.matchers)
            {
                return;
            }
        }
    }

    /// Retries until a node answers, because a gateway may start before the cluster.
    pub async fn connect_client(self: Arc<Self>) {
        while !self.client.initialized() {
            let anchor = self.read_anchor().await;
            let anchor_change = self.wait_for_newer_anchor(anchor.clone());
            let options = ClientOptions { anchor: Some(anchor), ..ClientOptions::default() };
            let genesis = (*self.node.get_genesis()).clone();
            let result = tokio::select! {
                result = Client::connect_with_options(genesis, options) => result,
                () = anchor_change => continue,
            };
            match result {
                Ok(client) => drop(self.client.set(client)),
                Err(error) => tracing::warn!(%error, "cannot connect to the cluster; retrying"),
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// The request holds its part of its account's share even if the caller stops waiting. Dropping
    /// the future aborts it, so the SDK does not retry a refused order of a closed connection.
    fn enqueue_request(
        &self,
        signed: SignedRequest,
        source_id: u64,
    ) -> Result<impl Future<Output = Result<RequestAck, SubmitError>>, ClientError> {
        verify_request(&self.chain_id, &signed)?;
        let (client, shares) = (self.get_client()?.clone(), self.account_shares.clone());
        let (queue_id, key) = ((source_id, signed.request.account), signed.request.public_key);
        let expires_at = signed.request.expires_at;
        let has_cancel = signed.request.actions.iter().any(Action::is_cancel);
        // A lookup ignores the actions, but needs one.
        let identity =
            Request { actions: vec![Action::CancelAll { market: None }], ..signed.request };
        let ((sender, receiver), queued_at) = (oneshot::channel(), Instant::now());
        let cancellation_token = CancellationToken::new();
        let (abort_guard, queue_token) =
            (cancellation_token.clone().drop_guard(), cancellation_token.clone());
        let relay = move |key_permit: Option<KeyPermit>| {
            let share_permit = shares.acquire_permit(&signed.request);
            if key_permit.is_none()
                || share_permit.is_none()
                || queued_at.elapsed() > MAX_KEY_QUEUE_DELAY
            {
                _ = sender.send(Err(SubmitError::Refused(RefusalReason::AccountQueueFull)));
                return;
            }
            // The engine orders a session's requests, so no later request needs to wait for this one.
            let key_permit = key_permit.filter(|_| signed.request.get_session().is_none());
            client.enqueue_abortable_request(
                signed,
                source_id,
                cancellation_token,
                move |outcome| {
                    drop((share_permit, key_permit));
                    _ = sender.send(outcome);
                },
            );
        };
        let change =
            self.key_queues.enqueue_relay(queue_id, key, expires_at, queue_token, Box::new(relay));
        Ok(async move {
            let _abort_guard = abort_guard;
            let check_keys = async {
                if let Some(change) = change {
                    let check = self.check_key_change(identity, change.clone());
                    let abort_orders = async {
                        if has_cancel {
                            tokio::time::sleep(MAX_CANCEL_DELAY).await;
                            self.key_queues.abort_predecessors(&change);
                        }
                    };
                    join(check, abort_orders).boxed().await;
                }
                std::future::pending().await
            };
            tokio::select! {
                outcome = receiver => outcome.unwrap_or(Err(SubmitError::Timeout)),
                outcome = check_keys => outcome,
            }
        })
    }

    /// Ends the wait between two valid keys, and refuses a request that keeps waiting with an unlisted
    /// key, or that has ended. The SDK retries a refused order until it sees a cancel behind it, so that cancel must
    /// not wait for the order's outcome.
    async fn check_key_change(&self, request: Request, change: KeyChange) {
        let log_time = self.get_status().log_position.map(|position| position.log_time);
        let now = self.get_current_time().max(log_time.unwrap_or_default());
        if is_key_unlisted(self, &request, now).await {
            tokio::time::sleep(MAX_UNLISTED_KEY_DELAY).await;
            if is_key_unlisted(self, &request, now).await {
                return self.key_queues.refuse_request(change);
            }
        }
        // If the previous key is revoked, the SDK refuses the key of `request`, which a replay must
        // not cause. The lookup after the refusal finds its ack.
        let (account, min_expiry) = (request.account, now.max(change.max_expires_at));
        match may_be_replay(self, request).await {
            Some(true) => return self.key_queues.refuse_request(change),
            Some(false) => {}
            None => return,
        }
        // The previous key must not expire while one of its requests can be unanswered.
        if change.max_expires_at <= now.add_us(MAX_REQUEST_LIFETIME_US)
            && let Some(keys) = list_valid_keys(self, account, min_expiry).await
        {
            self.key_queues.allow_overlap(change, keys);
        }
    }

    fn get_client(&self) -> Result<&Client, CallError> {
        self.client.get().ok_or_else(|| CallError::Unavailable {
            reason: "the gateway cannot reach the cluster".into(),
        })
    }
}

impl Backend for NodeBackend {
    fn get_genesis(&self) -> Arc<GenesisHeader> {
        self.node.get_genesis()
    }

    fn get_status(&self) -> NodeStatus {
        self.node.get_status()
    }

    fn get_staleness(&self) -> Staleness {
        self.node.get_staleness()
    }

    fn get_clock_lead_us(&self) -> u64 {
        self.node.get_readiness().log_clock_lead_us
    }

    fn query(&self, query: Query) -> BoxFuture<'_, Response> {
        self.node.query(query).boxed()
    }

    fn probe_node(&self, endpoint: NodeEndpoint) -> BoxFuture<'_, Option<NodeStatus>> {
        async {
            NodeConnection::open(endpoint, self.chain_id).get_sync_status(Duration::MAX).await.ok()
        }
        .boxed()
    }

    fn read_local_block(&self, height: BlockHeight) -> Option<SettlementBlock> {
        decode_value(&self.node.get_store().read_block(Tier::Settlement, height)?).ok()
    }

    fn stream_archived_blocks(
        &self,
        from_height: BlockHeight,
    ) -> BoxStream<'_, Arc<SettlementBlock>> {
        let open_stream = async move {
            let blocks = self.client.wait().await.stream_blocks(from_height);
            stream::unfold(blocks, |mut blocks| async { Some((blocks.recv().await, blocks)) })
        };
        open_stream.flatten_stream().boxed()
    }

    fn stream_archived_range(
        &self,
        heights: Range<BlockHeight>,
    ) -> BoxStream<'_, Arc<SettlementBlock>> {
        let open_stream = async move { self.client.wait().await.stream_block_range(heights) };
        open_stream.flatten_stream().boxed()
    }

    fn wait_for_connection(&self) -> BoxFuture<'_, ()> {
        self.client.wait().map(drop).boxed()
    }

    fn submit_request(
        &self,
        request: SignedRequest,
        source_id: u64,
    ) -> BoxFuture<'_, Result<RequestAck, ClientError>> {
        let outcome = self.enqueue_request(request, source_id);
        async { Ok(outcome?.await?) }.boxed()
    }

    fn verify_transaction(&self, transaction: &Transaction) -> Result<(), ClientError> {
        verify_transaction(&self.chain_id, transaction)
    }

    fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> BoxFuture<'_, Result<FinalTransaction, ClientError>> {
        let submit = async {
            self.verify_transaction(&transaction)?;
            let (client, digest) = (self.get_client()?, transaction.compute_digest());
            let submission = client.submit_transaction(transaction);
            let from_height = BlockHeight(1);
            (tokio::time::timeout(TRANSACTION_TIMEOUT, submission).await).unwrap_or(Err(
                ClientError::TransactionOutcomeUnknown { digest, from_height, refusal: None },
            ))
        };
        submit.boxed()
    }
}
