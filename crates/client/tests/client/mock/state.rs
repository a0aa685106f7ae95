//! The state that all mock nodes share, and their answers.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bexley_client::get_wall_time;
use bexley_ledger::fixtures::{TestChain, create_fill};
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, BatchExtract, Block, BlockExtract, BlockHeader,
    BlockHeight, CertifiedExtract, FeeRates, FinalHeader, FinalityProof, MarketId, MemberIndex,
    OrderEffect, ProvenReceipt, QuorumSignature, Receipt, ReceiptBatch, ReceiptBody, Request,
    RequestAck, RequestError, RequestStatus, SECOND_US, SettlementBlock, SignerBitmap, Tier,
    Timestamp, Transaction, TransactionOutcome, Vote, VoteCertificate,
    client_protocol::{
        CallError, ChainStatus, LogPosition, NodeStatus, OrderBookView, OrderView, Query, Response,
        Subscription,
    },
};

use super::{ALL_NODES, MATCHERS, STANDBY_MATCHERS};

pub const ACK_LOG_HEIGHT: BlockHeight = BlockHeight(77);
pub const FALSE_HEIGHT: BlockHeight = BlockHeight(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Closes every connection.
    Down,
    /// Keeps connections open, and reads and sends nothing.
    Paused,
    /// Sends its responses 200 ms late.
    Slow,
    /// Answers only `GetStatus`.
    IgnoresCalls,
    /// Handles the requests that it receives only once this fault has ended.
    DefersRequests,
    RefusesRequests(RequestError),
    /// Rejects each request with the key of `create_request`.
    RejectsZeroKey,
    /// Refuses every request but a cancel. `SettlementBacklog` also spares one that includes a cancel.
    RefusesOrders(RequestError),
    /// Answers every request but a cancel as a matcher with a stale ledger does.
    HasStaleLedger,
    /// Refuses the first attempt of each request whose ID is a multiple of 50.
    RefusesSomeOnce(RequestError),
    /// Takes request 0, whose execution fails the first time.
    FailsFirstRequestInLog(RequestError),
    ForgesAcks,
    /// Refuses each transaction with `Overloaded`.
    HasFullPool,
    /// Refuses each transaction, and executes none.
    RefusesTransactions,
    /// Executes a transaction and then goes down.
    CrashesAfterTransaction,
    /// Answers reads at height 0, ignoring their minimum height.
    Stale,
    /// Its last order log block is this many seconds old.
    LagsBySeconds(u64),
    PrunedBelow(u64),
    OmitsReceiptsAt(u64),
    ForgesBlocks,
    /// Reports `FALSE_HEIGHT` in each ack, read and transaction response.
    InflatesHeights,
    /// Like `InflatesHeights`, and in its final headers too.
    ForgesHeaders,
    /// Reports the members of epoch 0 as those of the newest epoch.
    ForgesMatcherSet,
    ForgesGeneration,
    /// Reports the latest possible time in its final headers.
    ForgesTimestamps,
    /// Answers `GetLedger` with the genesis state.
    HidesRotation,
    /// Answers each request with `Unavailable`, as a matcher does that has already relayed it.
    AbandonsRequests,
    /// Follows each response with acks for the first few call IDs.
    SendsUnsolicitedAcks,
    /// Executes no transaction, and reports each as applied in the newest block.
    InventsSuccess,
    /// Executes a transaction, and reports a failure with no block.
    InventsRefusal,
    /// Executes a transaction, and reports a failure in its block.
    InventsFailure,
    /// Refuses every transaction as expired.
    ClaimsExpiry,
    /// Reports a false owner key, nonce, ledger clock, deposit sequence, rules version and log time.
    ForgesViews,
    HidesAccounts,
    /// Its ledger view has the lowest generation start, governance nonce and rules version.
    UnderstatesLedger,
    UnderstatesHeight,
    /// Its ledger view and its final header are of height 1.
    ReplaysFirstHeader,
    /// Like `ReplaysFirstHeader`, and it is not ready.
    HaltsAtFirstBlock,
    /// Also sends the certified batches that have settled, and omits every receipt from blocks.
    ReplaysSettledBatches,
    /// Its order log is one block behind, and it answers only the first `GetOrder`.
    LagsByOneBlock,
    /// It has the books of generation 0.
    MissesClosure,
    /// Sends a block only for a permit.
    ThrottlesBlocks,
}

pub struct ClusterState {
    pub chain: TestChain,
    pub faults: Vec<Fault>,
    /// From height 1.
    pub blocks: Vec<Arc<SettlementBlock>>,
    /// The node, account and `request_id` of each acked attempt, in order.
    pub acked_requests: Vec<(usize, AccountId, u64)>,
    /// Lookups report these instead of `acked_requests`, which an attempt can join after its call's timeout.
    pub executed_request_ids: Option<Vec<u64>>,
    /// The node, account and `request_id` of each attempt that a node put in the log.
    logged_requests: BTreeSet<(usize, AccountId, u64)>,
    refused_request_ids: BTreeSet<u64>,
    /// The node that last sent a block.
    pub block_source: Option<usize>,
    pub unsubscribe_count: usize,
    pub deferred_request_count: usize,
    /// How far every node's log time is behind the local clock.
    pub clock_lag_s: u64,
    /// How far every node's log time is ahead of the local clock.
    pub clock_lead_s: u64,
    pub book_read_count: usize,
    pub status_read_count: usize,
    pub account_read_count: usize,
    pub connection_count: usize,
    pub transaction_attempt_count: usize,
    /// No node can read the blocks below this height, as during an outage of the history store.
    pub unavailable_end: BlockHeight,
    pub block_permit_count: usize,
    order_read_count: usize,
    /// Every node's answer to `GetBalanceProof`.
    pub balance_proof: Option<bexley_types::BalanceProof>,
    /// Every node's answer to `GetOrder`.
    pub order: Option<OrderView>,
    /// The results in each answer to `GetRequestAck`.
    pub retained_results: Vec<bexley_types::ActionResult>,
    /// Replaces the effect of each `Place`, which otherwise rests.
    pub order_effect: Option<OrderEffect>,
    /// Every node's answer to `GetOrderBook`.
    pub book: Option<OrderBookView>,
    pub handovers: Vec<Arc<bexley_types::ValidatorHandover>>,
    /// It executes just before the next `GetAccountSettings`.
    pub concurrent_transaction: Option<Transaction>,
}

pub fn extract_batch(batch: &ReceiptBatch, market: Option<MarketId>) -> BatchExtract {
    let tree = batch.get_body().build_tree();
    let receipts = (batch.get_body().iter().zip(0..))
        .filter(|(bytes, _)| Receipt::decode_id(bytes).map(|id| id.0) == market)
        .map(|(bytes, index)| ProvenReceipt {
            receipt: bytes.into(),
            path: tree.create_path(index),
        });
    BatchExtract { header: *batch.get_header(), receipts: receipts.collect() }
}

pub fn extract_block(block: &SettlementBlock, market: Option<MarketId>) -> BlockExtract {
    let batches = block.payloads.iter().map(|batch| extract_batch(batch, market)).collect();
    BlockExtract { header: block.block.get_header().clone(), proof: block.proof.clone(), batches }
}

/// Returns a receipt of market 0 in which each fill's quantity is its `fill_sequence`.
pub fn create_receipt(sequence: u64, fill_sequences: Range<u64>) -> Receipt {
    let body = ReceiptBody::Fills {
        first_fill_sequence: fill_sequences.start,
        fee_rates: FeeRates::default(),
        fills: fill_sequences.map(|quantity_lots| create_fill(1, 2, 100, quantity_lots)).collect(),
    };
    Receipt { market: MarketId(0), sequence, body }
}

impl ClusterState {
    pub fn new(chain: TestChain) -> Self {
        Self {
            chain,
            faults: vec![Fault::None; ALL_NODES.len()],
            blocks: Vec::new(),
            acked_requests: Vec::new(),
            executed_request_ids: None,
            logged_requests: BTreeSet::new(),
            refused_request_ids: BTreeSet::new(),
            block_source: None,
            unsubscribe_count: 0,
            deferred_request_count: 0,
            clock_lag_s: 0,
            clock_lead_s: 0,
            book_read_count: 0,
            status_read_count: 0,
            account_read_count: 0,
            connection_count: 0,
            transaction_attempt_count: 0,
            unavailable_end: BlockHeight(0),
            block_permit_count: 0,
            order_read_count: 0,
            balance_proof: None,
            order: None,
            retained_results: Vec::new(),
            order_effect: None,
            book: None,
            handovers: Vec::new(),
            concurrent_transaction: None,
        }
    }

    pub fn commit_batches(&mut self, batches: &[ReceiptBatch]) {
        self.blocks.push(self.chain.commit_block(1, &[], batches).unwrap().into());
    }

    pub fn commit_receipt(&mut self, receipt: Receipt) {
        let batch = self.chain.create_batch(&[receipt]);
        self.commit_batches(&[batch]);
    }

    pub fn commit_empty_blocks(&mut self, block_count: usize) {
        (0..block_count).for_each(|_| self.commit_batches(&[]));
    }

    pub fn commit_transaction(&mut self, transaction: Transaction) -> TransactionOutcome {
        let block = self.chain.commit_block(1, &[transaction], &[]).unwrap();
        let outcome = block.block.get_transactions()[0].outcome.clone();
        self.blocks.push(block.into());
        outcome
    }

    fn is_active_matcher(&self, node: usize) -> bool {
        let has_rotated = self.chain.ledger.get_epochs().len() > 1;
        if has_rotated { STANDBY_MATCHERS } else { MATCHERS }.contains(&node)
    }

    fn get_position(&self, node: usize) -> LogPosition {
        let is_current = u64::from(self.faults[node] != Fault::Stale);
        let lag_s = if let Fault::LagsBySeconds(lag_s) = self.faults[node] { lag_s } else { 0 };
        LogPosition {
            log_height: BlockHeight(
                ACK_LOG_HEIGHT.0 * is_current
                    - u64::from(self.faults[node] == Fault::LagsByOneBlock),
            ),
            log_time: Timestamp(get_wall_time().0 - (lag_s + self.clock_lag_s) * SECOND_US)
                .add_us(self.clock_lead_s * SECOND_US),
            settlement_height: BlockHeight(self.chain.header.height.0 * is_current),
            book_generation: match self.faults[node] {
                Fault::MissesClosure => bexley_types::BookGeneration(0),
                _ => self.chain.ledger.get_book_generation(),
            },
        }
    }

    fn get_status(&self, node: usize) -> NodeStatus {
        let (header, position) = (&self.chain.header, self.get_position(node));
        NodeStatus {
            is_ready: true,
            matcher_epoch: header.as_settlement().unwrap().matcher_epoch,
            book_generation: position.book_generation,
            settlement: ChainStatus {
                height: position.settlement_height,
                block_digest: header.compute_digest(),
                timestamp: header.timestamp,
                view: header.view,
                is_voting: true,
                is_leader: false,
                is_archive: true,
            },
            order_log: None,
            log_position: Some(position),
            accepts_requests: self.is_active_matcher(node),
            unresolved_receipt_count: 0,
        }
    }

    pub fn answer_query(&mut self, node: usize, query: Query) -> Option<Response> {
        self.book_read_count += usize::from(matches!(query, Query::GetOrderBook { .. }));
        // Like a node of wire version 2, it answers a page with the whole lists, which the faults forge.
        let query = query.to_wire_version_2().unwrap_or(query);
        self.account_read_count += usize::from(matches!(query, Query::GetAccount { .. }));
        self.transaction_attempt_count += usize::from(matches!(query, Query::SubmitTransaction(_)));
        self.status_read_count += usize::from(matches!(query, Query::GetStatus));
        let is_settings_read = matches!(query, Query::GetAccountSettings { .. });
        if let Some(transaction) = self.concurrent_transaction.take_if(|_| is_settings_read) {
            self.commit_transaction(transaction).unwrap();
        }
        let mut response = self.create_response(node, query)?;
        super::forgery::forge_response(self, self.faults[node], &mut response);
        Some(response)
    }

    fn create_order_log_header(&self) -> FinalHeader {
        let epoch = self.chain.header.as_settlement().unwrap().matcher_epoch;
        let anchor = BlockHeader::create_order_log_anchor(&self.chain.header, epoch);
        let header = BlockHeader { height: ACK_LOG_HEIGHT, ..anchor };
        let vote = Vote::Finalize(Block::from_header(header.clone()).get_reference());
        let matchers = &self.chain.matchers[&epoch];
        let message =
            vote.create_signing_message(&self.chain.genesis.chain_id, Tier::OrderLog, epoch);
        let signatures = matchers.node_signers.iter().map(|signer| signer.sign_message(&message));
        let mut signers = SignerBitmap::new(MATCHERS.len());
        MATCHERS.for_each(|index| {
            signers.insert(MemberIndex(index as u16));
        });
        let signature = QuorumSignature::List { signers, signatures: signatures.collect() };
        let certificate = VoteCertificate { epoch, vote, signature };
        FinalHeader { header, proof: FinalityProof { descendants: Vec::new(), certificate } }
    }

    fn has_executed(&self, request_id: u64) -> bool {
        match &self.executed_request_ids {
            Some(ids) => ids.contains(&request_id),
            None => self.acked_requests.iter().any(|it| it.2 == request_id),
        }
    }

    fn create_response(&mut self, node: usize, query: Query) -> Option<Response> {
        let ledger = &self.chain.ledger;
        Some(match query {
            Query::GetStatus => Response::Status(self.get_status(node).into()),
            _ if self.faults[node] == Fault::IgnoresCalls => return None,
            Query::SubmitRequest(signed) | Query::SubmitRequestAfter { signed, .. }
                if self.faults[node] == Fault::HasStaleLedger
                    && !signed.request.is_cancel_only() =>
            {
                Response::Request(Err(RequestError::LedgerStale))
            }
            Query::SubmitRequest(signed) => {
                Response::Request(self.execute_request(node, &signed.request, &[]))
            }
            Query::SubmitRequestAfter { signed, predecessor_ids } => {
                Response::Request(self.execute_request(node, &signed.request, &predecessor_ids))
            }
            Query::SubmitTransaction(transaction) => {
                self.execute_transaction(node, *transaction)?
            }
            Query::GetLedger { .. } => Response::Ledger(ledger.get_view().into()),
            Query::GetAccount { selector, .. } if self.faults[node] == Fault::Stale => {
                let account = self.chain.genesis.create_ledger().get_account_view(selector);
                Response::Account { height: BlockHeight(0), account: account.map(Box::new) }
            }
            Query::GetAccount { selector, .. } => {
                let account = ledger.get_account_view(selector).map(Box::new);
                Response::Account { height: ledger.get_height(), account }
            }
            Query::GetFinalHeader { tier: Tier::OrderLog } => {
                Response::FinalHeader(self.create_order_log_header().into())
            }
            Query::GetFinalHeader { tier: Tier::Settlement } => match self.blocks.last() {
                Some(last) => {
                    let (header, proof) = (last.block.get_header().clone(), last.proof.clone());
                    Response::FinalHeader(FinalHeader { header, proof }.into())
                }
                None => Response::Error(CallError::Syncing),
            },
            Query::GetBalanceProof { .. } => {
                Response::BalanceProof(self.balance_proof.clone()?.into())
            }
            Query::GetOrder { .. }
                if self.faults[node] == Fault::LagsByOneBlock && self.order_read_count > 0 =>
            {
                return None;
            }
            Query::GetOrder { .. } => {
                self.order_read_count += 1;
                Response::Order {
                    position: self.get_position(node),
                    order: self.order.map(Box::new),
                }
            }
            Query::GetRequestAck(request) => {
                let is_acked = self.has_executed(request.request_id);
                let ack = RequestAck {
                    log_height: ACK_LOG_HEIGHT,
                    results: self.retained_results.clone(),
                };
                Response::RequestAck {
                    position: self.get_position(node),
                    ack: is_acked.then_some(ack),
                }
            }
            Query::GetRequestStatus { request } => {
                let is_acked = self.has_executed(request.request_id);
                let ack = RequestAck {
                    log_height: ACK_LOG_HEIGHT,
                    results: self.retained_results.clone(),
                };
                let status = match is_acked || self.faults[node] == Fault::ForgesAcks {
                    true => RequestStatus::Executed(ack),
                    false => RequestStatus::NeverExecuted,
                };
                Response::RequestStatus { position: self.get_position(node), status }
            }
            Query::GetOrderBook { .. } => Response::OrderBook {
                position: self.get_position(node),
                book: self.book.clone().map(Box::new),
            },
            Query::GetIdempotencyRecord { sender, idempotency_key, .. } => {
                Response::IdempotencyRecord {
                    height: ledger.get_height(),
                    timestamp: ledger.get_finalized_timestamp(),
                    record: ledger.get_idempotency_record(sender, idempotency_key),
                }
            }
            Query::GetLedgerSettings { assets, .. } => {
                Response::LedgerSettings(ledger.get_settings_page(assets).into())
            }
            Query::GetAccountSettings { account, .. } => Response::AccountSettings {
                height: ledger.get_height(),
                settings: ledger.get_account_settings(account),
            },
            Query::GetHandovers { .. } => Response::Handovers(self.handovers.clone()),
            _ => Response::Error(CallError::Unsupported),
        })
    }

    fn execute_request(
        &mut self,
        node: usize,
        request: &Request,
        predecessor_ids: &[u64],
    ) -> Result<RequestAck, RequestError> {
        let (account, id) = (request.account, request.request_id);
        let log_height = match self.faults[node] {
            _ if !self.is_active_matcher(node) => return Err(RequestError::NotActiveMatcher),
            Fault::RefusesRequests(error) => return Err(error),
            Fault::RejectsZeroKey if request.public_key == bexley_types::Ed25519PublicKey::ZERO => {
                return Err(RequestError::UnauthorizedKey { account });
            }
            Fault::RefusesOrders(RequestError::SettlementBacklog)
                if request.actions.iter().any(Action::is_cancel) =>
            {
                ACK_LOG_HEIGHT
            }
            Fault::RefusesOrders(error) if !request.is_cancel_only() => return Err(error),
            Fault::RefusesSomeOnce(error)
                if id % 50 == 0 && self.refused_request_ids.insert(id) =>
            {
                return Err(error);
            }
            Fault::ForgesAcks => BlockHeight(1),
            _ => ACK_LOG_HEIGHT,
        };
        if !predecessor_ids.iter().all(|id| self.logged_requests.contains(&(node, account, *id))) {
            return Err(RequestError::PredecessorMissing);
        }
        self.logged_requests.insert((node, account, id));
        if let Fault::FailsFirstRequestInLog(error) = self.faults[node]
            && id == 0
            && self.refused_request_ids.insert(id)
        {
            return Err(error);
        }
        self.acked_requests.push((node, request.account, request.request_id));
        let results = request.get_actions().iter().map(|action| match action {
            Action::Place(order) => {
                Ok(ActionEffect::Order(self.order_effect.unwrap_or(OrderEffect {
                    resting_lots: order.quantity_lots,
                    ..OrderEffect::default()
                })))
            }
            Action::Cancel { client_order_id, .. } => {
                Err(ActionError::OrderNotResting { client_order_id: *client_order_id })
            }
            _ => Ok(ActionEffect::Cancelled { order_count: request.request_id as u32 }),
        });
        Ok(RequestAck { log_height, results: results.collect() })
    }

    fn execute_transaction(&mut self, node: usize, transaction: Transaction) -> Option<Response> {
        if self.faults[node] == Fault::HasFullPool {
            return Some(Response::Error(CallError::Overloaded));
        }
        if self.faults[node] == Fault::RefusesTransactions {
            let outcome = Err(bexley_types::TransactionError::SupplyOverflow);
            return Some(Response::Transaction { height: None, outcome });
        }
        if self.faults[node] == Fault::InventsSuccess {
            let outcome = Ok(bexley_types::TransactionEffect::Applied);
            return Some(Response::Transaction { height: Some(self.chain.header.height), outcome });
        }
        let will_crash = self.faults[node] == Fault::CrashesAfterTransaction;
        let (height, outcome) = match self.chain.ledger.check_transaction(&transaction) {
            Err(error) => (None, Err(error)),
            Ok(()) => (Some(self.chain.header.height.next()), self.commit_transaction(transaction)),
        };
        if will_crash && height.is_some() {
            self.faults[node] = Fault::Down;
            return None;
        }
        Some(Response::Transaction { height, outcome })
    }

    /// Returns the subscription's items after the first `item_count`, and advances that count.
    pub fn list_items(
        &mut self,
        node: usize,
        subscription: &Subscription,
        item_count: &mut usize,
    ) -> Vec<Response> {
        let (market, from_height) = match *subscription {
            _ if self.faults[node] == Fault::IgnoresCalls => return Vec::new(),
            Subscription::Blocks { from_height } | Subscription::Transactions { from_height } => {
                (None, from_height)
            }
            Subscription::MarketBlocks { market, from_height } => (Some(market), from_height),
            Subscription::CertifiedReceipts { market } => {
                return self.list_certified_extracts(node, market, item_count);
            }
            Subscription::OrderLog { .. } => return vec![Response::Error(CallError::Unsupported)],
        };
        if from_height < self.unavailable_end {
            return vec![Response::Error(CallError::Unavailable {
                reason: "the store is down".into(),
            })];
        }
        let blocks = self.blocks.iter().skip(from_height.0 as usize - 1 + *item_count);
        let is_throttled = self.faults[node] == Fault::ThrottlesBlocks;
        let blocks = blocks.take(if is_throttled { self.block_permit_count } else { usize::MAX });
        let items: Vec<_> =
            (blocks.map(|block| match (self.serve_block(node, block, market), subscription) {
                (Response::Block(block), Subscription::Transactions { .. }) => {
                    Response::BlockTransactions(Arc::new((&*block).into()))
                }
                (response, _) => response,
            }))
            .collect();
        self.block_permit_count -= if is_throttled { items.len() } else { 0 };
        *item_count += items.len();
        self.block_source = if items.is_empty() { self.block_source } else { Some(node) };
        items
    }

    fn list_certified_extracts(
        &self,
        node: usize,
        market: MarketId,
        batch_count: &mut usize,
    ) -> Vec<Response> {
        let resolved_count = match self.faults[node] {
            Fault::ReplaysSettledBatches => 0,
            _ => self.chain.ledger.get_replay_position().next_batch_sequence as usize,
        };
        let batches = self.chain.batches.iter().skip(resolved_count.max(*batch_count));
        *batch_count = self.chain.batches.len();
        let extracts = batches.map(|batch| CertifiedExtract {
            batch: extract_batch(batch, Some(market)),
            certificate: self.chain.matchers[&batch.get_header().epoch].certify_batch(batch),
        });
        extracts.map(|extract| Response::CertifiedExtract(extract.into())).collect()
    }

    fn serve_block(
        &self,
        node: usize,
        block: &SettlementBlock,
        market: Option<MarketId>,
    ) -> Response {
        let (mut block, height) = (block.clone(), block.block.get_header().height.0);
        let mut selected_market = market;
        match self.faults[node] {
            Fault::PrunedBelow(first) if height < first => {
                return Response::Error(CallError::Pruned { first_height: BlockHeight(first) });
            }
            Fault::OmitsReceiptsAt(omitted) if height == omitted => selected_market = None,
            Fault::ReplaysSettledBatches => selected_market = None,
            Fault::ForgesBlocks => {
                let mut header = block.block.get_header().clone();
                header.timestamp = header.timestamp.next();
                block.block = Block::new(header, Vec::new());
            }
            _ => {}
        }
        match market {
            Some(_) => Response::BlockExtract(extract_block(&block, selected_market).into()),
            None => Response::Block(block.into()),
        }
    }
}
