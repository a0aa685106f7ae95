//! A `Backend` whose blocks the test makes by hand.

use std::sync::Arc;

use bexley_client::{ClientError, FinalTransaction, NodeEndpoint, SubmitError, get_wall_time};
use bexley_crypto::FakeCrypto;
use bexley_gateway::Backend;
use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_matching::MatchingEngine;
use bexley_node::Staleness;
use bexley_replica::Event;
use bexley_types::{client_protocol::*, *};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::{self, BoxStream},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{broadcast, watch};

/// The default `receipt_batch_interval_us`, so that each log block closes its own batch.
const BLOCK_INTERVAL_US: u64 = 10 * MILLISECOND_US;

pub struct MockCluster(Mutex<ClusterState>);

pub struct ClusterState {
    pub chain: TestChain,
    pub events: broadcast::Sender<Event>,
    /// While it is false, the gateway misses events.
    pub is_publishing: bool,
    /// If set, the members report it instead of the follower's status.
    pub member_status: Option<NodeStatus>,
    pub is_ready: bool,
    /// While it is false, the gateway has no connection to the cluster.
    pub is_connected: watch::Sender<bool>,
    /// If set, a relayed transaction succeeds in this block, which the follower lacks.
    pub remote_execution_height: Option<BlockHeight>,
    /// If set, a relayed transaction executes, but the SDK never finds its outcome.
    pub loses_transaction_outcomes: bool,
    /// If set, the matchers execute no relayed request.
    pub submit_error: Option<SubmitError>,
    /// If set, it counts the relayed requests of unknown accounts, which get no answer.
    pub unanswered_count: Option<usize>,
    /// If set, `unanswered_count` also applies to the requests with this ID.
    pub replayed_request_id: Option<u64>,
    /// While it is false, the follower answers reads of the ledger's accounts with `Syncing`.
    pub is_ledger_readable: bool,
    /// While it is false, the follower answers reads of the order log with `Syncing`.
    pub is_log_readable: bool,
    /// Executed by the matchers. The follower executes its block once the test takes it from here.
    pub delayed_request: Option<SignedRequest>,
    /// The follower commits it after answering that many `GetAccount` queries.
    pub delayed_transaction: Option<(Transaction, usize)>,
    /// Counts the gateway's calls of `get_max_log_time`.
    pub clock_read_count: usize,
    pub clock_lead_us: u64,
    pub staleness: Staleness,
    /// The follower has pruned the blocks below this height, and only the archives have them.
    pub first_local_height: BlockHeight,
    /// The archives supply no block from this height on.
    pub archive_end_height: BlockHeight,
    pub engine: MatchingEngine,
    log_header: BlockHeader,
    blocks: Vec<Arc<SettlementBlock>>,
    unsettled_batches: Vec<ReceiptBatch>,
}

impl MockCluster {
    pub fn new(mut config: TestConfig) -> Self {
        config.timestamp = Timestamp(get_wall_time().0 - 60 * SECOND_US);
        config.parameters.max_clock_step_us = u64::MAX;
        // Tests skip minutes without a round trip through settlement.
        config.ledger_lease_us = Some(config.parameters.receipt_ttl_us / 2);
        let chain = TestChain::new(FakeCrypto::new_shared(), config);
        let (engine, log_header) = create_engine(&chain);
        Self(Mutex::new(ClusterState {
            chain,
            events: broadcast::Sender::new(1 << 16),
            is_publishing: true,
            member_status: None,
            is_ready: true,
            is_connected: watch::Sender::new(true),
            remote_execution_height: None,
            loses_transaction_outcomes: false,
            submit_error: None,
            unanswered_count: None,
            replayed_request_id: None,
            is_ledger_readable: true,
            is_log_readable: true,
            delayed_request: None,
            delayed_transaction: None,
            clock_read_count: 0,
            clock_lead_us: 0,
            staleness: Staleness::default(),
            first_local_height: BlockHeight(0),
            archive_end_height: BlockHeight(u64::MAX),
            engine,
            log_header,
            blocks: Vec::new(),
            unsettled_batches: Vec::new(),
        }))
    }

    pub fn lock(&self) -> MutexGuard<'_, ClusterState> {
        self.0.lock()
    }
}

fn create_engine(chain: &TestChain) -> (MatchingEngine, BlockHeader) {
    let epoch = chain.ledger.get_epochs().last().unwrap().matcher_set.epoch;
    let anchor = BlockHeader::create_order_log_anchor(&chain.header, epoch);
    let mut engine = MatchingEngine::new(chain.ledger.clone(), &anchor);
    engine.set_event_recording(true);
    (engine, anchor)
}

impl ClusterState {
    /// The engine verifies no signature.
    pub fn create_request(&self, account: u32, actions: Vec<Action>) -> SignedRequest {
        let request = Request {
            book_generation: self.engine.get_position().book_generation,
            account: AccountId(account),
            public_key: self.chain.genesis.create_owner(AccountId(account)).get_public_key(),
            request_id: self.log_header.height.0,
            expires_at: self.log_header.timestamp.add_us(10 * SECOND_US),
            actions,
        };
        SignedRequest { request, signature: Ed25519Signature::ZERO }
    }

    pub fn execute_request(&mut self, request: SignedRequest) -> RequestResult {
        let payload = LogPayload::Requests(RequestBatch::new(0, vec![request]));
        self.execute_log_block(BLOCK_INTERVAL_US, payload).remove(0)
    }

    /// Commits a block with `transactions` and every unsettled batch, `elapsed_us` later.
    pub fn commit_block(&mut self, elapsed_us: u64, transactions: &[Transaction]) -> Block {
        let batches = std::mem::take(&mut self.unsettled_batches);
        let block = self.publish_block(elapsed_us, transactions, &batches);
        self.execute_log_block(elapsed_us, LogPayload::Settlement(block.clone()));
        block.block.clone()
    }

    /// Closes epoch 0 by force, so its unsettled batches are void and the books restart.
    pub fn force_rotation(&mut self) {
        self.unsettled_batches.clear();
        let close = self.chain.create_proposal(GovernanceOperation::CloseEpoch {
            epoch: Epoch(0),
            expected_status: EpochStatus::Active,
            drain_period_us: 0,
        });
        self.publish_block(SECOND_US, &[close], &[]);
        let schedule = self.chain.create_schedule(10..14);
        self.publish_block(SECOND_US, &[schedule], &[]);
        self.chain.batches.clear();
        (self.engine, self.log_header) = create_engine(&self.chain);
        self.commit_block(SECOND_US, &[]);
        // The generation's first batch starts its ledger lease.
        self.commit_block(0, &[]);
    }

    pub fn publish_block(
        &mut self,
        elapsed_us: u64,
        transactions: &[Transaction],
        batches: &[ReceiptBatch],
    ) -> Arc<SettlementBlock> {
        let block = Arc::new(self.chain.commit_block(elapsed_us, transactions, batches).unwrap());
        self.blocks.push(block.clone());
        self.publish_event(Event::SettlementFinalized(block.clone()));
        block
    }

    pub fn execute_log_block(
        &mut self,
        elapsed_us: u64,
        payload: LogPayload,
    ) -> Vec<RequestResult> {
        let header = &mut self.log_header;
        (header.height, header.timestamp) =
            (header.height.next(), header.timestamp.add_us(elapsed_us));
        header.payload_digests = vec![payload.get_digest()];
        let block = Block::new(header.clone(), Vec::new());
        let result = self.engine.execute_block(&block, &[payload]).unwrap();
        let (position, book_events) = (self.engine.get_position(), result.events.into());
        let height = position.log_height;
        self.publish_event(Event::OrderLogExecuted { height, position, book_events });
        for batch in result.closed_batches {
            let certificate = self.chain.matchers[&batch.get_header().epoch].certify_batch(&batch);
            self.unsettled_batches.push(batch.clone());
            self.publish_event(Event::BatchCertified(CertifiedBatch { batch, certificate }));
        }
        result.results[0].to_vec()
    }

    fn publish_event(&self, event: Event) {
        if self.is_publishing {
            let _ = self.events.send(event);
        }
    }

    fn answer_query(&self, query: Query) -> Response {
        let (engine, position) = (&self.engine, self.engine.get_position());
        match query {
            Query::GetTradingAccount { .. } | Query::GetRequestAck(_) if !self.is_log_readable => {
                Response::Error(CallError::Syncing)
            }
            Query::GetAccount { .. } if !self.is_ledger_readable => {
                Response::Error(CallError::Syncing)
            }
            Query::GetRequestAck(request) => {
                Response::RequestAck { position, ack: engine.find_retained_ack(&request) }
            }
            Query::GetOrderBook { min_log_height, .. }
            | Query::GetBookOrders { min_log_height, .. }
            | Query::GetBalances { min_log_height, .. }
            | Query::GetTradingAccount { min_log_height, .. }
                if min_log_height > position.log_height =>
            {
                Response::Error(CallError::Behind { height: position.log_height })
            }
            Query::GetBookOrders { .. }
            | Query::GetBalances { .. }
            | Query::GetOpenOrders { .. }
            | Query::GetMarketStatuses { .. } => engine.answer_stream_query(&query),
            Query::GetLedger { .. } | Query::GetLastLedger => {
                Response::Ledger(Box::new(self.chain.ledger.get_view()))
            }
            Query::GetAuctionStatus { market, .. } => Response::AuctionStatus {
                position,
                status: engine.get_auction_status(market).map(Box::new),
            },
            Query::GetLedgerSettings { .. } => {
                Response::LedgerSettings(Box::new(self.chain.ledger.get_settings_view()))
            }
            Query::GetMarketControls { markets, .. } => Response::MarketControls(Box::new(
                self.chain.ledger.create_finalized_head().get_market_controls(markets),
            )),
            Query::GetAccountSettings { account, .. } => Response::AccountSettings {
                height: self.chain.header.height,
                settings: self.chain.ledger.get_account_settings(account),
            },
            Query::GetNextReceiptSequence { market, .. } => Response::NextReceiptSequence {
                height: self.chain.header.height,
                sequence: self.chain.ledger.get_finalized_receipt_sequence(market),
            },
            Query::GetIdempotencyRecord { sender, idempotency_key, .. } => {
                Response::IdempotencyRecord {
                    height: self.chain.header.height,
                    timestamp: self.chain.header.timestamp,
                    record: self.chain.ledger.get_idempotency_record(sender, idempotency_key),
                }
            }
            Query::GetAccount { selector, .. } => Response::Account {
                height: self.chain.header.height,
                account: self.chain.ledger.get_account_view(selector).map(Box::new),
            },
            Query::GetTradingAccount { account, .. } => Response::TradingAccount {
                position,
                account: engine.get_trading_account(account).map(Box::new),
            },
            Query::GetOrder { account, client_order_id, .. } => Response::Order {
                position,
                order: engine.get_order(account, client_order_id).map(Box::new),
            },
            Query::GetSessions { account, .. } => Response::Sessions {
                position,
                sessions: engine.get_sessions(account).map(Box::new),
            },
            Query::GetRequestStatus { request } => {
                Response::RequestStatus { position, status: engine.get_request_status(&request) }
            }
            Query::GetOrderBook { market, max_level_count, .. } => Response::OrderBook {
                position,
                book: engine.get_order_book(market, max_level_count as usize).map(Box::new),
            },
            Query::GetFinalHeader { tier: Tier::Settlement } if !self.blocks.is_empty() => {
                let tip = self.blocks.last().unwrap();
                let (header, proof) = (tip.block.get_header().clone(), tip.proof.clone());
                Response::FinalHeader(Box::new(FinalHeader { header, proof }))
            }
            Query::GetAddresses => Response::Addresses(Vec::new()),
            Query::GetHandovers { .. } => Response::Handovers(Vec::new()),
            _ => Response::Error(CallError::Unsupported),
        }
    }
}

impl Backend for MockCluster {
    fn probe_node(&self, _: NodeEndpoint) -> BoxFuture<'_, Option<NodeStatus>> {
        let status = self.lock().member_status.clone();
        ready(status.or_else(|| Some(self.get_status()))).boxed()
    }

    fn get_genesis(&self) -> Arc<GenesisHeader> {
        self.lock().chain.genesis.header.clone()
    }

    fn get_status(&self) -> NodeStatus {
        let state = self.lock();
        let (header, position) = (&state.chain.header, state.engine.get_position());
        NodeStatus {
            is_ready: state.is_ready,
            matcher_epoch: state.log_header.epoch,
            book_generation: position.book_generation,
            settlement: ChainStatus {
                height: header.height,
                block_digest: Digest::ZERO,
                timestamp: header.timestamp,
                view: header.view,
                is_voting: false,
                is_leader: false,
                is_archive: false,
            },
            order_log: None,
            log_position: Some(position),
            accepts_requests: false,
            unresolved_receipt_count: state.engine.get_unresolved_receipt_count(),
        }
    }

    fn get_staleness(&self) -> Staleness {
        self.lock().staleness
    }

    fn get_clock_lead_us(&self) -> u64 {
        self.lock().clock_lead_us
    }

    fn get_max_log_time(&self) -> Timestamp {
        let mut state = self.lock();
        state.clock_read_count += 1;
        let lag_us = if state.delayed_request.is_some() { BLOCK_INTERVAL_US } else { 0 };
        state.log_header.timestamp.add_us(lag_us)
    }

    fn query(&self, query: Query) -> BoxFuture<'_, Response> {
        let mut state = self.lock();
        let reads_account = matches!(query, Query::GetAccount { .. });
        let response = state.answer_query(query);
        let is_due = |(_, read_count): &mut (_, usize)| {
            *read_count -= usize::from(reads_account);
            *read_count == 0
        };
        if let Some((transaction, _)) = state.delayed_transaction.take_if(is_due) {
            state.commit_block(0, &[transaction]);
        }
        ready(response).boxed()
    }

    fn read_local_block(&self, height: BlockHeight) -> Option<SettlementBlock> {
        let state = self.lock();
        let block = state.blocks.get(height.0 as usize - 1)?;
        (height >= state.first_local_height).then(|| (**block).clone())
    }

    fn stream_archived_blocks(&self, height: BlockHeight) -> BoxStream<'_, Arc<SettlementBlock>> {
        let state = self.lock();
        let mut blocks = state.blocks[height.0 as usize - 1..].to_vec();
        blocks.retain(|block| block.block.get_header().height < state.archive_end_height);
        stream::iter(blocks).chain(stream::pending()).boxed()
    }

    fn wait_for_connection(&self) -> BoxFuture<'_, ()> {
        let mut is_connected = self.lock().is_connected.subscribe();
        async move { _ = is_connected.wait_for(|value| *value).await }.boxed()
    }

    fn submit_request(
        &self,
        request: SignedRequest,
        _source_id: u64,
    ) -> BoxFuture<'_, Result<RequestAck, ClientError>> {
        if let Some(error) = self.lock().submit_error.clone() {
            return ready(Err(error.into())).boxed();
        }
        let selector = bexley_types::client_protocol::AccountSelector::Id(request.request.account);
        let is_unknown = self.lock().chain.ledger.get_account_view(selector).is_none();
        let is_replay = self.lock().replayed_request_id == Some(request.request.request_id);
        if (is_unknown || is_replay)
            && let Some(count) = &mut self.lock().unanswered_count
        {
            *count += 1;
            return std::future::pending().boxed();
        }
        let result = self.lock().execute_request(request);
        ready(result.map_err(|error| SubmitError::Rejected(error).into())).boxed()
    }

    fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> BoxFuture<'_, Result<FinalTransaction, ClientError>> {
        if let Some(height) = self.lock().remote_execution_height {
            return ready(Ok(FinalTransaction { height, effect: TransactionEffect::Applied }))
                .boxed();
        }
        let block = self.lock().commit_block(0, &[transaction]);
        let height = block.get_header().height;
        if self.lock().loses_transaction_outcomes {
            return std::future::pending().boxed();
        }
        ready(match block.get_transactions()[0].outcome.clone() {
            Ok(effect) => Ok(FinalTransaction { height, effect }),
            Err(error) => Err(ClientError::TransactionFailed { height: Some(height), error }),
        })
        .boxed()
    }
}
