//! Each test forges one defect into a chain that the validators signed, and expects its check.

use std::sync::Arc;

use bexley_cluster::ClusterManifest;
use bexley_crypto::NativeCrypto;
use bexley_ledger::{
    BlockInput, BlockResult,
    fixtures::{
        TestChain, TestConfig, create_fill, create_fills_receipt, create_move_receipt,
        create_unlock_receipt,
        order_log::{create_log_block, create_request},
    },
};
use bexley_matching::MatchingEngine;
use bexley_types::*;

use super::{
    bookkeeping::Bookkeeper,
    chain::{BlockChecker, ChainAuditor, ChainSummary},
    history::compute_checkpoint_root,
    validators::{ValidatorState, compare_validators},
    *,
};

const FEE_RATES: FeeRates = FeeRates { maker_ppm: 1_000, taker_ppm: 2_000 };

struct Fixture {
    chain: TestChain,
    blocks: Vec<Arc<SettlementBlock>>,
}

fn create_receipt(sequence: u64, quantity_lots: u64) -> Receipt {
    create_fills_receipt(
        MarketId(0),
        sequence,
        FEE_RATES,
        vec![create_fill(1, 2, 777, quantity_lots)],
    )
}

fn audit_range(start: LedgerState, blocks: &[Arc<SettlementBlock>]) -> RangeResult {
    let digest_heights = (0..10).map(BlockHeight).collect();
    let recording = Recording { digest_heights, has_batches: true };
    let mut auditor = ChainAuditor::new(start, &recording, &[]).unwrap();
    blocks.chunks(3).for_each(|chunk| auditor.check_blocks(chunk));
    auditor.finish()
}

impl Fixture {
    fn new_empty() -> Self {
        Self::with_rules(RulesVersion::NEWEST)
    }

    fn with_rules(rules_version: RulesVersion) -> Self {
        let parameters = ChainParameters { receipt_ttl_us: 2 * SECOND_US, ..Default::default() };
        let config = TestConfig { parameters, rules_version, ..TestConfig::default() };
        Self { chain: TestChain::new(NativeCrypto::new_shared(), config), blocks: Vec::new() }
    }

    /// Receipt 0 of market 0 has settled.
    fn new() -> Self {
        let mut fixture = Self::new_empty();
        let batch = fixture.chain.create_batch(&[create_receipt(0, 3)]);
        fixture.commit_block(&[], &[batch]);
        fixture
    }

    fn commit_block(&mut self, transactions: &[Transaction], batches: &[ReceiptBatch]) {
        let block = self.chain.commit_block(1_000, transactions, batches).unwrap();
        assert!(block.block.get_transactions().iter().all(|entry| entry.outcome.is_ok()));
        self.blocks.push(Arc::new(block));
    }

    fn commit_command(&mut self, account: u32, operation: OwnerOperation) {
        self.commit_block(&[self.chain.create_command(AccountId(account), operation)], &[]);
    }

    fn advance_clock(&mut self, seconds: u64) {
        self.blocks.extend(self.chain.advance_clock(seconds * SECOND_US).into_iter().map(Arc::new));
    }

    /// Rotates to the next epoch, whose seal lists the last `listed_count` batches.
    fn rotate_matchers(&mut self, listed_count: usize) {
        let schedule = self.chain.create_schedule(4..8);
        self.commit_block(&[schedule], &[]);
        self.commit_block(&[self.chain.create_seal(listed_count)], &[]);
    }

    /// Appends a signed block that no ledger executed, in which everything succeeds.
    fn forge_block(
        &mut self,
        transactions: &[Transaction],
        batches: &[ReceiptBatch],
        batch_runs: Vec<BatchRun>,
    ) {
        let timestamp = self.chain.header.timestamp;
        let input = BlockInput { timestamp, transactions, batch_runs: &[], batches };
        let content =
            SettlementContent { batch_runs, ..self.chain.header.as_settlement().unwrap().clone() };
        let outcomes = vec![Ok(TransactionEffect::Applied); transactions.len()];
        self.blocks.push(Arc::new(
            self.chain.sign_block(input, BlockResult { content, outcomes, fill_count: 0 }),
        ));
    }

    fn forge_batch(&mut self, batch: ReceiptBatch) {
        let batches = [batch];
        self.forge_block(&[], &batches, self.chain.create_runs(&batches));
    }

    fn run_audit(&self) -> (AuditReport, ChainSummary) {
        let start = LedgerState::from_genesis(self.chain.genesis.create_ledger());
        let result = audit_range(start.clone(), &self.blocks);
        self.check_split_audits(start, &result.report);
        (result.report, result.summary)
    }

    /// Two ranges must find what one does, at each boundary that has a valid state.
    fn check_split_audits(&self, genesis: LedgerState, expected: &AuditReport) {
        let list_findings = |report: &AuditReport| {
            let violations =
                report.violations.iter().filter(|it| !it.message.contains("stored checkpoint"));
            let checks: BTreeSet<_> = violations.map(|it| format!("{:?}", it.check)).collect();
            let counts =
                [report.fill_count, report.settled_receipt_count, report.mismatched_refund_count];
            (checks, expected.passed.then_some((counts, report.height, report.matcher_epoch)))
        };
        let mut state = genesis.clone();
        for (block, block_count) in self.blocks.iter().zip(1..self.blocks.len()) {
            let header = block.block.get_header().clone();
            if state.ledger.apply_finalized_block(block).is_err() {
                return;
            }
            state.header = header;
            let (earlier, later) = self.blocks.split_at(block_count);
            let mut result = audit_range(genesis.clone(), earlier);
            result.append_range(audit_range(state.clone(), later));
            assert_eq!(list_findings(&result.report), list_findings(expected), "{block_count}");
        }
    }

    #[track_caller]
    fn assert_violation(&self, check: Check, text: &str) {
        assert_reported(&self.run_audit().0, check, text);
    }
}

#[track_caller]
fn assert_reported(report: &AuditReport, check: Check, text: &str) {
    let is_expected = |entry: &Violation| entry.check == check && entry.message.contains(text);
    assert!(!report.passed && report.violations.iter().any(is_expected), "{report}");
}

#[test]
fn passes_a_chain_with_every_kind_of_event() {
    let (mut fixture, asset, amount) = (Fixture::new(), AssetId(0), Amount(500));
    fixture.commit_block(&[fixture.chain.create_deposit(AccountId(8), asset, Amount(900))], &[]);
    fixture.commit_command(8, OwnerOperation::Lock { asset, amount, lock_deadline: LedgerTime(0) });
    fixture.commit_command(1, OwnerOperation::Transfer { recipient: AccountId(8), asset, amount });
    fixture.commit_command(2, OwnerOperation::Withdraw { asset, amount, destination: "x".into() });
    fixture.commit_command(3, OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) });
    let expired_batch = fixture.chain.create_batch(&[create_receipt(1, 1)]);
    fixture.advance_clock(3);
    let unlock = create_unlock_receipt(0, AccountId(4), asset, 7);
    let old_batch =
        fixture.chain.create_batch(&[create_receipt(2, 1 << 40), create_receipt(3, 5), unlock]);
    fixture.rotate_matchers(2);
    let new_batch = fixture.chain.create_batch(&[create_receipt(4, 9)]);
    fixture.commit_block(&[], &[expired_batch, old_batch, new_batch]);
    let (report, _) = fixture.run_audit();
    assert!(report.passed, "{report}");
    let receipt_counts =
        [report.settled_receipt_count, report.expired_receipt_count, report.rejected_receipt_count];
    assert_eq!((report.fill_count, receipt_counts, report.matcher_epoch), (3, [4, 1, 1], Epoch(1)));
}

#[test]
fn accounts_for_keyed_commands_and_finds_a_key_that_executes_twice() {
    let (mut fixture, asset, amount) = (Fixture::new(), AssetId(0), Amount(5));
    let (account, encryption_key) = (AccountId(1), fixture.chain.genesis.issuer.get_public_key());
    let encrypted_destination = EncryptedDestination { encryption_key, ciphertext: vec![1; 48] };
    let owner_operations = [
        OwnerOperation::Transfer { recipient: AccountId(2), asset, amount },
        OwnerOperation::Lock { asset, amount, lock_deadline: LedgerTime(0) },
        OwnerOperation::WithdrawEncrypted { asset, amount, encrypted_destination },
    ];
    let issuer_operations = [
        IssuerOperation::DepositToAccount { account, amount },
        IssuerOperation::Refund { payout_sequence: 1, account, amount },
    ];
    let operations = (owner_operations
        .map(|operation| KeyedOperation::Owner { account, operation }))
    .into_iter()
    .chain(issuer_operations.map(|operation| KeyedOperation::Issuer {
        asset,
        operation,
        reference: "r".into(),
    }));
    let commands = operations
        .zip(0..)
        .map(|(operation, key)| fixture.chain.create_keyed_command(key, operation));
    let transactions: Vec<_> =
        commands.map(|it| fixture.chain.genesis.sign_keyed_command(it)).collect();
    fixture.commit_block(&transactions, &[]);
    let repetitions = fixture.chain.commit_block(1, &transactions, &[]).unwrap();
    fixture.blocks.push(Arc::new(repetitions));
    let (report, _) = fixture.run_audit();
    assert!(report.passed && report.mismatched_refund_count == 0, "{report}");

    let executed = fixture.blocks.iter().flat_map(|block| block.block.get_transactions());
    let changes = executed.flat_map(ExecutedTransaction::list_balance_changes);
    let actual: Vec<_> =
        changes.filter(|it| it.account == account).map(|it| (it.kind, it.atoms)).collect();
    use ChangeKind::*;
    assert_eq!(actual, [(Transfer, -5), (Withdrawal, -5), (Deposit, 5), (Refund, 5)]);

    fixture.forge_block(&transactions[..1], &[], Vec::new());
    fixture.assert_violation(Check::AtMostOnce, "executes twice");
}

#[test]
fn finds_a_missing_block_and_a_foreign_finality_certificate() {
    let mut fixture = Fixture::new();
    fixture.advance_clock(2);
    let removed = fixture.blocks.remove(1);
    fixture.assert_violation(Check::HashChain, "parent_digest");
    let proof = &mut Arc::make_mut(&mut fixture.blocks[0]).proof;
    proof.certificate.signature = removed.proof.certificate.signature.clone();
    fixture.assert_violation(Check::Finality, "signature is invalid");
}

#[test]
fn counts_a_refund_that_differs_from_its_withdrawal_under_version_3() {
    let (mut fixture, asset, amount) =
        (Fixture::with_rules(RulesVersion::V3), AssetId(0), Amount(5));
    for (account, sequence) in [(1, 0), (2, 1)] {
        fixture
            .commit_command(1, OwnerOperation::Withdraw { asset, amount, destination: "x".into() });
        let (payout_sequence, account) = (sequence + 1, AccountId(account));
        let operation = IssuerOperation::Refund { payout_sequence, account, amount };
        let command =
            IssuerCommand { asset, deposit_sequence: sequence, operation, reference: "".into() };
        fixture.commit_block(&[fixture.chain.genesis.sign_issuer_command(command)], &[]);
    }
    let (report, _) = fixture.run_audit();
    assert!(report.passed && report.mismatched_refund_count == 1, "{report}");
}

#[test]
fn a_mismatched_refund_is_a_violation_only_for_a_withdrawal_under_version_4() {
    let (mut fixture, asset, amount) =
        (Fixture::with_rules(RulesVersion::V3), AssetId(0), Amount(5));
    let activation = RulesActivation { version: RulesVersion::V4, height: BlockHeight(0) };
    let withdrawal = OwnerOperation::Withdraw { asset, amount, destination: "x".into() };
    let transactions = [
        fixture.chain.create_proposal(GovernanceOperation::ActivateRules(activation)),
        fixture.chain.create_command(AccountId(1), withdrawal.clone()),
    ];
    fixture.commit_block(&transactions, &[]);
    fixture.commit_command(1, withdrawal);
    let [old_refund, new_refund] = [0, 1].map(|deposit_sequence| {
        let (payout_sequence, account) = (deposit_sequence + 1, AccountId(2));
        let operation = IssuerOperation::Refund { payout_sequence, account, amount };
        let command = IssuerCommand { asset, deposit_sequence, operation, reference: "".into() };
        fixture.chain.genesis.sign_issuer_command(command)
    });
    fixture.commit_block(&[old_refund], &[]);
    let (report, _) = fixture.run_audit();
    assert!(report.passed && report.mismatched_refund_count == 1, "{report}");
    fixture.forge_block(&[new_refund], &[], Vec::new());
    fixture.assert_violation(Check::Balances, "the refund of payout_sequence 2 of asset 0");
}

#[test]
fn finds_an_unreadable_block() {
    let mut processed = Vec::new();
    let result =
        process_chunks([Ok(1), Err(anyhow::anyhow!("corrupt")), Ok(3)].into_iter(), |chunk| {
            processed.extend_from_slice(chunk);
            true
        });
    assert_eq!((result.unwrap_err().check, processed), (Check::History, vec![1]));
}

#[test]
fn finds_a_batch_without_a_certificate_of_its_epoch() {
    let mut fixture = Fixture::new();
    fixture.rotate_matchers(0);
    let batches = [fixture.chain.create_batch(&[create_receipt(1, 1)])];
    let old_run = fixture.chain.genesis.matchers.create_run(&batches);
    for (runs, text) in [
        (vec![], "have none"),
        (vec![old_run.clone()], "another chain or epoch"),
        (vec![BatchRun { epoch: Epoch(1), ..old_run }], "signature is invalid"),
    ] {
        fixture.forge_block(&[], &batches, runs);
        fixture.assert_violation(Check::MatcherCertificate, text);
        fixture.blocks.pop();
    }
}

#[test]
fn finds_a_batch_after_its_seal_or_closure() {
    let mut fixture = Fixture::new();
    let batch = fixture.chain.create_batch(&[create_receipt(1, 1)]);
    fixture.chain.batches.pop();
    fixture.rotate_matchers(0);
    fixture.forge_batch(batch.clone());
    fixture.assert_violation(Check::EpochSeal, "omits batch");

    let mut fixture = Fixture::new();
    let closure = GovernanceOperation::CloseEpoch {
        epoch: Epoch(0),
        expected_status: EpochStatus::Active,
        drain_period_us: 0,
    };
    fixture.commit_block(&[fixture.chain.create_proposal(closure)], &[]);
    fixture.forge_batch(batch);
    fixture.assert_violation(Check::EpochSeal, "is closed");
}

#[test]
fn finds_a_seal_that_another_set_signed() {
    let mut fixture = Fixture::new();
    let schedule = fixture.chain.create_schedule(4..8);
    fixture.commit_block(&[schedule], &[]);
    let Transaction::Seal { seal, .. } = fixture.chain.create_seal(0) else { panic!("not a seal") };
    let forged = fixture.chain.matchers[&Epoch(1)].sign_seal(&fixture.chain.genesis.chain_id, seal);
    fixture.forge_block(&[forged], &[], vec![]);
    fixture.assert_violation(Check::EpochSeal, "signature is invalid");
}

#[test]
fn finds_receipts_that_must_not_settle() {
    let with_sequence = |receipt| Receipt { sequence: 1, ..receipt };
    for (receipt, check, text) in [
        (create_receipt(0, 1), Check::AtMostOnce, "reuses receipt 0"),
        (with_sequence(create_receipt(0, 1)), Check::AtMostOnce, "reuses fill_sequence 1"),
        (create_receipt(2, 1), Check::MatchOrder, "skips receipt 1"),
        (with_sequence(create_receipt(2, 1)), Check::MatchOrder, "jumps from fill 1 to 3"),
        (create_receipt(1, 1 << 30), Check::Balances, "cannot change Locked"),
        (create_receipt(1, 1), Check::Execution, "differs from its header"),
    ] {
        let mut fixture = Fixture::new();
        let batch = fixture.chain.create_batch(&[receipt]);
        fixture.forge_batch(batch);
        fixture.assert_violation(check, text);
    }
}

#[test]
fn finds_a_replayed_batch() {
    let mut fixture = Fixture::new();
    fixture.forge_batch(fixture.chain.batches[0].clone());
    fixture.assert_violation(Check::AtMostOnce, "batch_sequence 0");
}

#[test]
fn finds_a_settlement_after_the_refund() {
    let mut fixture = Fixture::new();
    fixture.commit_command(1, OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) });
    fixture.advance_clock(3);
    let batch = fixture.chain.create_batch(&[create_receipt(1, 1)]);
    fixture.forge_batch(batch);
    fixture.assert_violation(Check::Balances, "account 1 settles at clock");
}

fn create_move(fixture: &mut Fixture, sequence: u64, accounts: (u32, u32)) -> ReceiptBatch {
    let accounts = (AccountId(accounts.0), AccountId(accounts.1));
    fixture.chain.create_batch(&[create_move_receipt(sequence, accounts, AssetId(0), 2)])
}

/// Sub-account 8 has moved part of an incoming transfer to its parent, account 1.
fn create_family_fixture() -> Fixture {
    let (mut fixture, asset, amount) = (Fixture::new(), AssetId(0), Amount(5));
    fixture.commit_command(1, OwnerOperation::EnableAutomaticLock);
    fixture.commit_command(1, OwnerOperation::CreateSubaccount { name: "a".into() });
    fixture.commit_command(2, OwnerOperation::Transfer { recipient: AccountId(8), asset, amount });
    fixture.advance_clock(3);
    let batch = create_move(&mut fixture, 0, (8, 1));
    fixture.commit_block(&[], &[batch]);
    fixture
}

#[test]
fn finds_a_move_out_of_a_family() {
    let mut fixture = create_family_fixture();
    let (report, _) = fixture.run_audit();
    assert!(report.passed && report.settled_receipt_count == 2, "{report}");
    let batch = create_move(&mut fixture, 1, (1, 2));
    fixture.forge_batch(batch);
    fixture.assert_violation(Check::Balances, "leaves its family");
}

#[test]
fn finds_a_move_after_the_automatic_locks_have_ended() {
    let mut fixture = create_family_fixture();
    fixture.advance_clock(2 * AUTOMATIC_LOCK_TTL_COUNT + 1);
    // `run_audit` would also audit two ranges for each of these blocks.
    let genesis = LedgerState::from_genesis(fixture.chain.genesis.create_ledger());
    let report = audit_range(genesis.clone(), &fixture.blocks).report;
    assert!(report.passed, "{report}");
    let batch = create_move(&mut fixture, 1, (8, 1));
    fixture.forge_batch(batch);
    let report = audit_range(genesis, &fixture.blocks).report;
    assert_reported(&report, Check::Balances, "account 8 settles at clock");
}

#[test]
fn finds_a_ledger_whose_balances_or_supply_differ() {
    let mut fixture = Fixture::new();
    let genesis_ledger = fixture.chain.genesis.create_ledger();
    let violation = Bookkeeper::new(&genesis_ledger).compare_balances(&fixture.chain.ledger);
    assert_eq!(violation.unwrap_err().check, Check::Balances);

    let mut bookkeeper = Bookkeeper::new(&genesis_ledger);
    let block = &fixture.blocks[0];
    bookkeeper.check_block(block, block.block.get_header().as_settlement().unwrap()).unwrap();
    fixture.commit_block(&[fixture.chain.create_deposit(AccountId(8), AssetId(0), Amount(1))], &[]);
    assert_eq!(
        bookkeeper.compare_balances(&fixture.chain.ledger).unwrap_err().check,
        Check::Supply
    );
}

#[test]
fn checks_checkpoint_roots() {
    let (mut fixture, height) = (Fixture::new_empty(), BlockHeight(1));
    fixture.commit_block(&[], &[]);
    let edit_last_block = |fixture: &mut Fixture, edit: &dyn Fn(&mut CheckpointState)| {
        let last = fixture.blocks.pop().unwrap();
        let mut header = last.block.get_header().clone();
        edit(&mut header.checkpoints);
        fixture.chain.header = header.clone();
        fixture.blocks.push(Arc::new(
            fixture.chain.finalize_block(Block::new(header, Vec::new()), Vec::new()),
        ));
    };
    edit_last_block(&mut fixture, &|state| state.started_height = height);
    let root = compute_checkpoint_root(&fixture.chain.header, &fixture.chain.ledger);
    fixture.commit_block(&[], &[]);
    edit_last_block(&mut fixture, &|state| state.published = Some(Checkpoint { height, root }));
    let (report, _) = fixture.run_audit();
    assert!(report.passed && report.checkpoint_count == 1, "{report}");
    let genesis = LedgerState::from_genesis(fixture.chain.genesis.create_ledger());
    let header = fixture.blocks[0].block.get_header().clone();
    let mut genuine = LedgerState { header, ..genesis.clone() };
    genuine.ledger.apply_finalized_block(&fixture.blocks[0]).unwrap();
    let forged = LedgerState { ledger: genesis.ledger.clone(), ..genuine.clone() };
    let mut unread = audit_range(genesis.clone(), &[]);
    unread.report.add_violations([Violation::new(Check::History, "a block is missing")]);
    unread.append_range(audit_range(genuine.clone(), &fixture.blocks[1..]));
    let mut violations = unread.report.violations.iter();
    assert!(violations.all(|it| it.check != Check::Checkpoint), "{}", unread.report);
    let [genuine, forged] = [genuine, forged].map(|start| {
        let mut result = audit_range(genesis.clone(), &fixture.blocks[..1]);
        result.append_range(audit_range(start, &fixture.blocks[1..]));
        result.report
    });
    assert!(genuine.passed && genuine.checkpoint_count == 1, "{genuine}");
    assert_reported(&forged, Check::Checkpoint, "the stored checkpoint has root");
    // A range that starts after a publication must notice that a later block changes its root.
    fixture.commit_block(&[], &[]);
    edit_last_block(&mut fixture, &|state| {
        state.published = Some(Checkpoint { height, root: Digest::ZERO })
    });
    fixture.assert_violation(Check::Checkpoint, "height 1 has root");
}

#[test]
fn finds_a_validator_with_another_state() {
    let (mut report, summary) = Fixture::new().run_audit();
    let state_digest = summary.state_digests[&BlockHeight(1)];
    let states = [1, 0, 9].map(|height| ValidatorState {
        name: format!("validator-{height}"),
        height: BlockHeight(height),
        state_digest,
    });
    compare_validators(&states, &summary.state_digests, &mut report);
    assert_eq!((report.validator_count, report.violations.len()), (2, 1));
    assert_reported(&report, Check::ValidatorState, "validator-0");
}

/// Returns a finalized first log block in which account 2 buys `quantity_lots` from account 1.
fn create_trade_block(chain: &TestChain, quantity_lots: u64, buyer_key: u32) -> OrderLogBlock {
    let genesis = &chain.genesis;
    let requests = [(1, 1, Side::Sell), (2, buyer_key, Side::Buy)].map(|(account, key, side)| {
        let order = NewOrder {
            client_order_id: ClientOrderId(1),
            market: MarketId(0),
            side,
            time_in_force: TimeInForce::Gtc,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: 100,
            quantity_lots,
        };
        let public_key = genesis.create_owner(AccountId(account)).get_public_key();
        let expires_at = genesis.header.timestamp.add_us(10 * SECOND_US);
        let request = Request {
            public_key,
            expires_at,
            ..create_request(AccountId(account), 0, Action::Place(order)).request
        };
        bexley_client::sign_request(
            &*genesis.create_owner(AccountId(key)),
            &genesis.chain_id,
            request,
        )
    });
    let anchor =
        BlockHeader::create_order_log_anchor(&BlockHeader::from_genesis(&genesis.header), Epoch(0));
    create_log_block(genesis, &anchor, SECOND_US / 2, requests.to_vec())
}

#[test]
fn rematch_confirms_only_the_batches_of_a_final_log_of_signed_requests() {
    let mut fixture = Fixture::new_empty();
    let genesis = fixture.chain.genesis.clone();
    let log_block = create_trade_block(&fixture.chain, 5, 2);
    let anchor = BlockHeader::create_order_log_anchor(&fixture.chain.header, Epoch(0));
    let mut engine = MatchingEngine::new(genesis.create_ledger(), &anchor);
    let result = engine.execute_block(&log_block.block, &log_block.payloads).unwrap();
    fixture.commit_block(&[], &result.closed_batches);
    let manifest = ClusterManifest {
        relays: Vec::new(),
        version: 1,
        account_seed: 0,
        account_count: 8,
        market_count: 2,
        nodes: vec![],
    };
    let cluster =
        Cluster { directory: Default::default(), manifest, genesis: genesis.header.clone() };
    let rematch = |blocks: Vec<OrderLogBlock>| {
        let (mut report, summary) = fixture.run_audit();
        let mut rematcher = Rematcher::new(
            OrderLogReplay::new(&cluster, genesis.create_ledger(), &summary.block_digests),
            &summary,
        );
        rematcher.check_blocks(&blocks.into_iter().map(Arc::new).collect::<Vec<_>>());
        rematcher.finish(None, &mut report);
        report
    };
    let report = rematch(vec![log_block.clone()]);
    assert!(report.passed && report.rematched_receipt_count == Some(1), "{report}");
    let other_block = create_trade_block(&fixture.chain, 6, 2);
    let forged = TestChain::from_genesis(genesis.clone()).commit_block(7, &[], &[]).unwrap();
    let content = OrderLogContent { settlement_height: BlockHeight(1), ends_epoch: false };
    let header = BlockHeader {
        payload_digests: vec![forged.block.get_digest()],
        content: BlockContent::OrderLog(content),
        ..log_block.block.get_header().clone()
    };
    let payloads = vec![LogPayload::Settlement(Arc::new(forged))];
    let embedding_block =
        bexley_ledger::fixtures::order_log::finalize_log_block(&genesis, header, payloads);
    for (blocks, text) in [
        (vec![embedding_block], "settlement block 1 is not the final one"),
        (vec![], "does not produce batch 0"),
        (
            vec![OrderLogBlock { proof: other_block.proof.clone(), ..log_block.clone() }],
            "not final",
        ),
        (vec![other_block], "rematches as"),
        (vec![create_trade_block(&fixture.chain, 5, 3)], "invalid request signatures"),
        (vec![log_block.clone(), log_block], "has parent"),
    ] {
        assert_reported(&rematch(blocks), Check::Rematch, text);
    }
}

#[test]
fn follows_rebates_and_reports_one_above_the_taker_fee() {
    let create_rebated = |sequence, maker_ppm, taker_side| {
        let fills = vec![Fill { taker_side, ..create_fill(1, 2, 777, 13) }];
        create_fills_receipt(MarketId(0), sequence, FeeRates { maker_ppm, ..FEE_RATES }, fills)
    };
    let mut fixture = Fixture::new();
    let receipts = [create_rebated(1, -2_000, Side::Buy), create_rebated(2, -700, Side::Sell)];
    let batch = fixture.chain.create_batch(&receipts);
    fixture.commit_block(&[], &[batch]);
    let report = fixture.run_audit().0;
    assert!(report.passed && report.fill_count == 3, "{report}");
    let batch = fixture.chain.create_batch(&[create_rebated(3, -2_001, Side::Buy)]);
    fixture.forge_batch(batch);
    fixture.assert_violation(Check::Balances, "pay out more than they collect");
}
