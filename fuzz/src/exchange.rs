//! A ledger and a matching engine without consensus, and valid inputs for them.

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_matching::{EngineRestorer, MatchingEngine, RestoreError};
use bexley_types::*;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::signing::{sign_request, sign_transaction};

pub fn create_genesis(validator_count: u64) -> TestGenesis {
    let parameters = ChainParameters {
        checkpoint_interval_us: 80 * MILLISECOND_US,
        checkpoint_delay_us: 20 * MILLISECOND_US,
        ..ChainParameters::default()
    };
    let config = TestConfig { validator_count, parameters, ..TestConfig::default() };
    TestGenesis::new(FakeCrypto::new_shared(), config)
}

/// Consecutive indexes give crossing orders of every kind, and each other action.
pub fn create_order_request(index: u64, now: Timestamp) -> Request {
    use {SelfTradeMode::*, TimeInForce::*};
    let (expires_at, market) = (now.add_us(SECOND_US), MarketId(0));
    let (client_order_id, price_ticks) = (ClientOrderId(index), 1_000 - index % 2);
    let times_in_force = [Gtc, Gtc, GoodTillTime { expires_at }, Ioc, PostOnly, Fok];
    let order = NewOrder {
        client_order_id,
        market,
        side: [Side::Buy, Side::Sell][index as usize % 2],
        time_in_force: times_in_force[index as usize % 6],
        self_trade_mode: [CancelMaker, CancelTaker, CancelBoth][index as usize % 3],
        price_ticks,
        quantity_lots: 10 - index % 2 * 3,
    };
    let other_actions = [
        Action::Amend { client_order_id, market, price_ticks, quantity_lots: 20 },
        Action::Unlock { asset: AssetId(0), amount: Amount(5) },
        Action::ScheduleCancelAll { trigger_at: Some(expires_at) },
        Action::Cancel { client_order_id, market },
        Action::CancelAll { market: Some(MarketId(1)) },
        Action::ScheduleSessionCancel { trigger_at: Some(expires_at) },
        Action::SuspendKey { public_key: Ed25519PublicKey([1; 32]), next_nonce: index },
        Action::FenceAccount,
        Action::MoveLocked { recipient: AccountId(9), asset: AssetId(0), amount: Amount(3) },
    ];
    // The sequences alternate, so that some requests are late.
    let (session_id, sequence) = (SessionId(1), now.0 + index % 2);
    let header =
        SessionHeader { session_id, sequence, floor: now.0, requires_switch: index % 7 == 6 };
    let options = OrderOptions {
        trigger: (index % 5 == 1)
            .then_some(Trigger { direction: TriggerDirection::Below, price_ticks: 990 }),
        oco_with: (index % 25 == 6).then(|| ClientOrderId(index - 6)),
        ..OrderOptions::default()
    };
    let mut actions =
        vec![Action::create_placement(order, options), other_actions[index as usize % 9]];
    actions.extend((!index.is_multiple_of(4)).then_some(Action::Session(header)));
    Request {
        book_generation: BookGeneration(0),
        account: AccountId(index as u32 % 3),
        public_key: Ed25519PublicKey::ZERO,
        request_id: index,
        expires_at,
        actions,
    }
}

/// One of each kind that leaves the epochs unchanged. Their governance nonces start at 0.
pub fn list_transactions(genesis: &TestGenesis) -> Vec<Transaction> {
    use {GovernanceOperation::*, OwnerOperation::*};
    let (asset, amount, lock_deadline) = (AssetId(0), Amount(7), LedgerTime(0));
    let (public_key, market) = (genesis.create_owner(AccountId(8)).get_public_key(), MarketId(1));
    let encrypted_destination = EncryptedDestination {
        encryption_key: genesis.issuer.get_public_key(),
        ciphertext: vec![1; 48],
    };
    let owner_operations = [
        Withdraw { asset, amount, destination: "bank".into() },
        Transfer { recipient: AccountId(2), asset, amount },
        Lock { asset, amount, lock_deadline },
        SetLockDeadline { lock_deadline: LedgerTime(900 * SECOND_US) },
        AddTradingKey(TradingKey::new(public_key, Some(Timestamp::MAX))),
        RevokeTradingKey { public_key: genesis.issuer.get_public_key() },
        WithdrawEncrypted { asset, amount, encrypted_destination },
        SetCancelAfterClosure { timeout_us: Some(SECOND_US) },
    ];
    let governance_operations = [
        ListAsset(Asset { symbol: "NEW".into(), decimals: 2, issuer_key: public_key }),
        ListMarket(Market { base_asset: AssetId(3), ..genesis.config.market }),
        SetFeeRates { market, fee_rates: FeeRates { maker_ppm: 1, taker_ppm: 2 } },
        SetMarketStatus { market, status: MarketStatus::Halted },
        SetLedgerLease { lease_us: 20 * SECOND_US },
        genesis.create_guardian_operation(SECOND_US),
    ];
    let commands = owner_operations.into_iter().zip(0..).map(|(operation, nonce)| {
        genesis.sign_command(OwnerCommand::new(AccountId(1), nonce, operation))
    });
    let proposals = (governance_operations.into_iter().zip(0..))
        .map(|(operation, nonce)| genesis.sign_proposal(GovernanceProposal::new(nonce, operation)));
    let deposit = Deposit { asset, deposit_sequence: 0, owner_key: public_key, amount };
    let account = AccountId(1);
    let issuer_operations = [
        IssuerOperation::DepositToAccount { account, amount },
        IssuerOperation::Refund { payout_sequence: 1, account, amount },
        IssuerOperation::MarkPaid { payout_sequence: 2 },
    ];
    let transfer = KeyedOperation::Owner {
        account,
        operation: Transfer { recipient: AccountId(2), asset, amount },
    };
    let keyed_operations = (issuer_operations.into_iter())
        .map(|operation| KeyedOperation::Issuer { asset, operation, reference: "r".into() })
        .chain([transfer.clone(), transfer]);
    let keyed_commands = keyed_operations.zip([0, 1, 2, 3, 3]).map(|(operation, key)| {
        let expires_at = genesis.header.timestamp.add_us(SECOND_US);
        genesis.sign_keyed_command(KeyedCommand {
            idempotency_key: IdempotencyKey([key; 16]),
            expires_at,
            retain_until: expires_at,
            sequence: None,
            detail_digest: DetailDigest::ZERO,
            operation,
        })
    });
    // The deposit opens account 8, so the sub-account is 9.
    let family_commands = [EnableAutomaticLock, CreateSubaccount { name: "a".into() }]
        .into_iter()
        .zip(0..)
        .map(|(it, nonce)| genesis.sign_command(OwnerCommand::new(AccountId(2), nonce, it)));
    let pause =
        PauseCommand { nonce: 0, expires_at: None, markets: Some(vec![market]), duration_us: 9 };
    let single_transactions = [genesis.sign_deposit(deposit), genesis.sign_pause(pause)];
    (commands.chain(proposals).chain(single_transactions))
        .chain(keyed_commands)
        .chain(family_commands)
        .collect()
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Executes a log block with this request.
    Execute { elapsed_us: u32, request: Request },
    /// Settles the unresolved batches after these transactions, and executes that block.
    Settle { elapsed_us: u32, transactions: Vec<Transaction> },
}

pub fn list_steps(genesis: &TestGenesis) -> Vec<Step> {
    let create_step = |index| Step::Execute {
        elapsed_us: 4_000,
        request: create_order_request(index, genesis.header.timestamp),
    };
    let settlement = Step::Settle { elapsed_us: 1_000, transactions: list_transactions(genesis) };
    (0..6).map(create_step).chain([settlement]).chain((6..14).map(create_step)).collect()
}

pub struct Exchange {
    pub chain: TestChain,
    pub engine: MatchingEngine,
    log_header: BlockHeader,
}

impl Exchange {
    pub fn new(genesis: &TestGenesis) -> Self {
        let chain = TestChain::from_genesis(genesis.clone());
        let log_header = BlockHeader::create_order_log_anchor(&chain.header, Epoch(0));
        let mut engine = MatchingEngine::new(chain.ledger.clone(), &log_header);
        engine.set_event_recording(true);
        Self { chain, engine, log_header }
    }

    /// Returns the state after `list_steps`.
    pub fn create_sample(genesis: &TestGenesis) -> Self {
        let mut exchange = Self::new(genesis);
        list_steps(genesis).into_iter().for_each(|step| exchange.apply_step(step));
        exchange
    }

    pub fn apply_step(&mut self, step: Step) {
        let (Step::Execute { elapsed_us, .. } | Step::Settle { elapsed_us, .. }) = step;
        self.log_header.timestamp = self.log_header.timestamp.add_us(elapsed_us.into());
        let payload = match step {
            Step::Execute { request, .. } => {
                let signed = sign_request(&self.chain.genesis, request);
                _ = self.engine.check_request(&signed.request, self.log_header.timestamp);
                Some(LogPayload::Requests(RequestBatch::new(0, vec![signed])))
            }
            Step::Settle { transactions, .. } => self.settle_batches(transactions),
        };
        self.log_header.height = self.log_header.height.next();
        let block = Block::new(self.log_header.clone(), Vec::new());
        self.engine.execute_block(&block, payload.as_slice()).unwrap();
    }

    /// Panics if the ledger rejects a receipt: the engine must issue only payable ones.
    fn settle_batches(&mut self, transactions: Vec<Transaction>) -> Option<LogPayload> {
        let transactions = transactions.into_iter().filter(|entry| !closes_epoch(entry));
        let transactions = transactions.map(|entry| sign_transaction(&self.chain.genesis, entry));
        let transactions: Vec<_> = transactions.collect();
        let batches = Vec::from(self.engine.get_unresolved_batches().clone());
        let elapsed_us = self.log_header.timestamp.get_us_since(self.chain.header.timestamp);
        let block = self.chain.commit_block(elapsed_us, &transactions, &batches).ok()?;
        for (_, receipt, outcome) in block.iter_receipts() {
            assert!(!matches!(outcome, ReceiptOutcome::Rejected(_)), "{receipt:?}: {outcome:?}");
        }
        Some(LogPayload::Settlement(block.into()))
    }
}

/// A new book generation needs a new engine.
fn closes_epoch(transaction: &Transaction) -> bool {
    matches!(transaction, Transaction::Governance { proposal, .. }
        if matches!(proposal.operation, GovernanceOperation::CloseEpoch { .. }))
}

pub fn restore_engine(
    genesis: &TestGenesis,
    chunks: impl IntoIterator<Item = impl AsRef<[u8]>>,
) -> Result<MatchingEngine, RestoreError> {
    let mut restorer = EngineRestorer::new(genesis.header.clone(), genesis.crypto.clone());
    chunks.into_iter().try_for_each(|chunk| restorer.add_chunk(chunk.as_ref()))?;
    restorer.finish()
}

/// Reads every view, and checks that the engine's snapshot restores to an equal one.
pub fn check_engine(genesis: &TestGenesis, engine: &MatchingEngine) {
    for index in 0..3 {
        engine.get_trading_account(AccountId(index));
        engine.get_sessions(AccountId(index));
        engine.get_order_book(MarketId(index as u16), 10);
        (0..16).for_each(|id| _ = engine.get_order(AccountId(index), ClientOrderId(id)));
    }
    let chunks: Vec<_> = engine.capture_snapshot().collect();
    assert!(restore_engine(genesis, &chunks).unwrap().capture_snapshot().eq(chunks));
}

/// Reads every view, and checks that the ledger's snapshot restores to an equal one.
pub fn check_ledger(genesis: &TestGenesis, ledger: bexley_ledger::Ledger) {
    for account in (0..ledger.get_view().account_count).map(AccountId) {
        ledger.get_account_view(client_protocol::AccountSelector::Id(account)).unwrap();
        ledger.get_account_settings(account).unwrap();
    }
    let chunks: Vec<_> = ledger.into_chunks().collect();
    assert!(genesis.restore_ledger(&chunks).unwrap().into_chunks().eq(chunks));
}
