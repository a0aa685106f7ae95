//! An engine and a settlement chain, connected without consensus.

use std::sync::Arc;

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_matching::{EngineRestorer, LogBlockResult, MatchingEngine, RestoreError};
use bexley_types::{client_protocol::*, *};

pub const MARKET: MarketId = MarketId(0);
pub const QUOTE: AssetId = AssetId(0);
pub const BASE: AssetId = AssetId(1);
pub const ALICE: AccountId = AccountId(1);
pub const BOB: AccountId = AccountId(2);
pub const CAROL: AccountId = AccountId(3);
pub const RECEIPT_TTL_US: u64 = 100 * SECOND_US;
pub const REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;
/// The default `receipt_batch_interval_us`, so that each block closes its own batch.
pub const BLOCK_INTERVAL_US: u64 = 10 * MILLISECOND_US;

pub struct Exchange {
    pub chain: TestChain,
    pub engine: MatchingEngine,
    pub header: BlockHeader,
    /// Closed batches that no settlement block holds yet.
    pub unsubmitted_batches: Vec<ReceiptBatch>,
    /// Every executed log block with its result.
    pub history: Vec<(Block, Vec<LogPayload>, LogBlockResult)>,
    next_request_id: u64,
}

impl Exchange {
    pub fn new() -> Self {
        Self::with_config(|_| {})
    }

    pub fn with_config(configure: impl FnOnce(&mut TestConfig)) -> Self {
        let mut config = TestConfig::default();
        config.parameters.receipt_ttl_us = RECEIPT_TTL_US;
        config.parameters.max_clock_step_us = u64::MAX;
        config.ledger_lease_us = Some(RECEIPT_TTL_US / 2);
        configure(&mut config);
        let chain = TestChain::new(FakeCrypto::new_shared(), config);
        let header = BlockHeader::create_order_log_anchor(&chain.header, Epoch(0));
        let mut engine = MatchingEngine::new(chain.ledger.clone(), &header);
        engine.set_event_recording(true);
        let (unsubmitted_batches, history) = Default::default();
        Self { chain, engine, header, unsubmitted_batches, history, next_request_id: 0 }
    }

    pub fn get_log_time(&self) -> Timestamp {
        self.header.timestamp
    }

    pub fn create_request(&mut self, account: AccountId, actions: Vec<Action>) -> Request {
        self.next_request_id += 1;
        Request {
            book_generation: self.engine.get_position().book_generation,
            account,
            public_key: (self
                .chain
                .genesis
                .create_owner(self.chain.ledger.get_families().get_root(account)))
            .get_public_key(),
            request_id: self.next_request_id,
            expires_at: self.get_log_time().add_us(REQUEST_LIFETIME_US),
            actions,
        }
    }

    pub fn execute_block(&mut self, elapsed_us: u64, payloads: Vec<LogPayload>) -> LogBlockResult {
        self.header.height = self.header.height.next();
        self.header.timestamp = self.header.timestamp.add_us(elapsed_us);
        self.header.payload_digests = payloads.iter().map(Payload::get_digest).collect();
        let block = Block::new(self.header.clone(), Vec::new());
        let result = self.engine.execute_block(&block, &payloads).expect("the ledgers agree");
        self.unsubmitted_batches.extend(result.closed_batches.iter().cloned());
        self.history.push((block, payloads, result.clone()));
        result
    }

    pub fn get_last_result(&self) -> &LogBlockResult {
        &self.history.last().expect("a block was executed").2
    }

    pub fn submit_requests(&mut self, requests: Vec<Request>) -> Vec<RequestResult> {
        self.execute_block(BLOCK_INTERVAL_US, vec![create_payload(requests)]).results[0].to_vec()
    }

    pub fn submit_request(&mut self, request: &Request) -> RequestResult {
        self.submit_requests(vec![request.clone()]).remove(0)
    }

    /// Executes `actions` in one block.
    pub fn submit_actions(
        &mut self,
        account: AccountId,
        actions: impl IntoIterator<Item = impl ToAction>,
    ) -> Vec<ActionResult> {
        let actions: Vec<_> = actions.into_iter().map(ToAction::to_action).collect();
        let requests = (actions.chunks(MAX_ACTIONS_PER_REQUEST))
            .map(|actions| self.create_request(account, actions.to_vec()))
            .collect();
        let acks = self.submit_requests(requests).into_iter().map(|result| result.unwrap());
        acks.flat_map(|ack| ack.results).collect()
    }

    pub fn submit_action(&mut self, account: AccountId, action: impl ToAction) -> ActionResult {
        self.submit_actions(account, [action]).remove(0)
    }

    /// Returns the effect of a place or an amend that must succeed.
    pub fn enter_order(&mut self, account: AccountId, action: impl ToAction) -> OrderEffect {
        match self.submit_action(account, action) {
            Ok(ActionEffect::Order(effect)) => effect,
            other => panic!("expected an order effect, got {other:?}"),
        }
    }

    /// Commits a settlement block with up to `max_batch_count` batches, and does not log it.
    pub fn commit_settlement(
        &mut self,
        elapsed_us: u64,
        transactions: &[Transaction],
        max_batch_count: usize,
    ) -> Arc<SettlementBlock> {
        let batch_count = max_batch_count.min(self.unsubmitted_batches.len());
        let batches: Vec<_> = self.unsubmitted_batches.drain(..batch_count).collect();
        Arc::new(self.chain.commit_block(elapsed_us, transactions, &batches).unwrap())
    }

    /// Commits a settlement block and logs it. All clocks advance by `elapsed_us`.
    pub fn advance_settlement(
        &mut self,
        elapsed_us: u64,
        transactions: &[Transaction],
        max_batch_count: usize,
    ) -> Arc<SettlementBlock> {
        let block = self.commit_settlement(elapsed_us, transactions, max_batch_count);
        self.execute_block(elapsed_us, vec![LogPayload::Settlement(block.clone())]);
        block
    }

    /// Submits up to `max_batch_count` batches, and returns their receipts' outcomes.
    pub fn settle_batches(&mut self, max_batch_count: usize) -> Vec<ReceiptOutcome> {
        let block = self.advance_settlement(0, &[], max_batch_count);
        block.iter_receipts().map(|(_, _, outcome)| outcome).collect()
    }

    /// Settles every batch, among them an empty one that renews the ledger lease.
    pub fn renew_lease(&mut self) {
        self.settle_batches(usize::MAX);
        self.execute_block(SECOND_US, Vec::new());
        self.settle_batches(usize::MAX);
    }

    pub fn commit_transaction(&mut self, transaction: Transaction) -> TransactionOutcome {
        self.advance_settlement(0, &[transaction], 0).block.get_transactions()[0].outcome.clone()
    }

    pub fn commit_command(&mut self, account: AccountId, operation: OwnerOperation) {
        self.commit_transaction(self.chain.create_command(account, operation)).unwrap();
    }

    pub fn create_subaccount(&mut self, parent: AccountId, name: &str) -> AccountId {
        self.commit_command(parent, OwnerOperation::CreateSubaccount { name: name.to_owned() });
        AccountId(self.chain.ledger.get_account_count() - 1)
    }

    pub fn commit_proposal(&mut self, operation: GovernanceOperation) {
        self.commit_transaction(self.chain.create_proposal(operation)).unwrap();
    }

    /// Closes epoch 0 by force, and starts a new set with empty books.
    pub fn start_second_generation(&mut self) {
        let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
        self.commit_proposal(GovernanceOperation::CloseEpoch {
            epoch,
            expected_status,
            drain_period_us: 0,
        });
        let schedule = self.chain.create_schedule(4..8);
        self.commit_transaction(schedule).unwrap();
        self.header = BlockHeader::create_order_log_anchor(&self.chain.header, Epoch(1));
        self.engine = MatchingEngine::new(self.chain.ledger.clone(), &self.header);
    }

    pub fn restore_engine(&self, chunks: &[Vec<u8>]) -> Result<MatchingEngine, RestoreError> {
        let genesis = &self.chain.genesis;
        let mut restorer = EngineRestorer::new(genesis.header.clone(), genesis.crypto.clone());
        chunks.iter().try_for_each(|chunk| restorer.add_chunk(chunk))?;
        let mut engine = restorer.finish()?;
        engine.set_event_recording(true);
        Ok(engine)
    }

    pub fn restart_engine(&mut self) {
        self.engine = self.restore_engine(&list_chunks(&self.engine)).unwrap();
    }

    /// Returns `(reserved, pending)`.
    pub fn get_claims(&self, account: AccountId, asset: AssetId) -> (u64, u64) {
        let funds = self.engine.get_trading_account(account).unwrap().funds;
        let view = funds.iter().find(|view| view.asset == asset);
        view.map_or((0, 0), |view| (view.reserved.0, view.pending.0))
    }

    pub fn get_order_status(&self, account: AccountId, id: u64) -> Option<OrderStatus> {
        self.engine.get_order(account, ClientOrderId(id)).map(|order| order.status)
    }

    /// Returns `(price_ticks, quantity_lots)` of each level of `MARKET`, best first.
    pub fn list_levels(&self, side: Side) -> Vec<(u64, u64)> {
        let book = self.engine.get_order_book(MARKET, usize::MAX).unwrap();
        let levels = if side == Side::Buy { book.bids } else { book.asks };
        levels.iter().map(|level| (level.price_ticks, level.quantity_lots)).collect()
    }
}

pub fn list_chunks(engine: &MatchingEngine) -> Vec<Vec<u8>> {
    engine.capture_snapshot().collect()
}

pub fn list_receipts(batches: &[ReceiptBatch]) -> Vec<Receipt> {
    let encoded_receipts = batches.iter().flat_map(|batch| batch.get_body().iter());
    encoded_receipts.map(|bytes| Receipt::decode(bytes).unwrap()).collect()
}

/// The engine verifies no signature.
pub fn create_payload(requests: Vec<Request>) -> LogPayload {
    let attach_signature = |request| SignedRequest { request, signature: Ed25519Signature::ZERO };
    LogPayload::Requests(RequestBatch::new(0, requests.into_iter().map(attach_signature).collect()))
}

pub trait ToAction {
    fn to_action(self) -> Action;
}

impl ToAction for Action {
    fn to_action(self) -> Action {
        self
    }
}

impl ToAction for NewOrder {
    fn to_action(self) -> Action {
        Action::Place(self)
    }
}

pub fn create_bid(id: u64, price_ticks: u64, quantity_lots: u64) -> NewOrder {
    NewOrder {
        client_order_id: ClientOrderId(id),
        market: MARKET,
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks,
        quantity_lots,
    }
}

pub fn create_ask(id: u64, price_ticks: u64, quantity_lots: u64) -> NewOrder {
    NewOrder { side: Side::Sell, ..create_bid(id, price_ticks, quantity_lots) }
}

pub fn set_time_in_force(time_in_force: TimeInForce, order: NewOrder) -> NewOrder {
    NewOrder { time_in_force, ..order }
}

pub fn create_cancel(id: u64) -> Action {
    Action::Cancel { client_order_id: ClientOrderId(id), market: MARKET }
}

pub fn create_amend(id: u64, price_ticks: u64, quantity_lots: u64) -> Action {
    Action::Amend { client_order_id: ClientOrderId(id), market: MARKET, price_ticks, quantity_lots }
}
