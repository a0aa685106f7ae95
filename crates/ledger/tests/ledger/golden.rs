//! Pins the snapshots and state digests of the released rules versions, which are consensus data.

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::{
    GovernanceOperation::*,
    merkle::{MerkleTree, hash_leaf},
    *,
};

use crate::support::*;

/// Hashes the root of each snapshot, and so each block's `state_digest`.
struct Recorder {
    chain: TestChain,
    roots: Vec<Digest>,
}

fn compute_root(chunks: &[Vec<u8>]) -> Digest {
    MerkleTree::new(chunks.iter().map(|chunk| hash_leaf(chunk)).collect()).get_root()
}

impl Recorder {
    fn new(rules_version: RulesVersion) -> Self {
        let config = TestConfig { rules_version, account_count: 300, ..create_config() };
        let chain = TestChain::new(create_crypto(), config);
        Self { roots: vec![compute_root(&chain.genesis.chunks)], chain }
    }

    /// Continues on the restored ledger, so the digest also covers the decoder.
    fn record_snapshot(&mut self) {
        let chunks = encode_state(&self.chain.ledger);
        self.roots.push(compute_root(&chunks));
        self.chain.ledger = self.chain.genesis.restore_ledger(chunks).unwrap();
    }

    fn record_transaction(&mut self, transaction: Transaction) {
        self.chain.commit_transaction(transaction).unwrap();
        self.record_snapshot();
    }

    fn record_proposal(&mut self, operation: GovernanceOperation) {
        self.record_transaction(self.chain.create_proposal(operation));
    }

    fn record_version_1_operations(&mut self) {
        let (asset, amount) = (QUOTE, Amount(7));
        let trading_key = TradingKey::new(Ed25519PublicKey([1; 32]), Some(Timestamp(9)));
        for operation in [
            create_withdrawal(asset, 5),
            create_withdrawal(asset, 6),
            OwnerOperation::Transfer { recipient: AccountId(299), asset, amount },
            OwnerOperation::Lock { asset, amount, lock_deadline: LedgerTime(1_000 * TTL_US) },
            OwnerOperation::AddTradingKey(trading_key),
        ] {
            self.record_transaction(self.chain.create_command(BUYER, operation));
        }
        let account = AccountId(self.chain.ledger.get_account_count());
        self.record_transaction(self.chain.create_deposit(account, asset, amount));
        let batches = create_trade_batches(&mut self.chain, 2);
        self.chain.commit_block(1, &[], &batches[..1]).unwrap();
        rotate_matchers(&mut self.chain, 1);
        self.record_snapshot();
        self.chain.commit_block(1, &[], &batches[1..]).unwrap();
        self.record_snapshot();
    }

    fn record_version_2_operations(&mut self) {
        let (market, version) = (MarketId(1), self.chain.ledger.get_rules_version().0);
        let issuer_key = self.chain.genesis.issuer.get_public_key();
        let asset = Asset { symbol: format!("V{version}"), decimals: 12, issuer_key };
        let terms = AssetTerms { max_supply: Amount(100), external_decimals: 18 };
        let limits = MarketLimits { min_notional: Amount(3), ..MarketLimits::DEFAULT };
        for operation in [
            ListAssetWithTerms { asset, terms },
            SetAllowance { account: Some(SELLER), multiplier: 7 },
            SetMarketLimits { market, limits },
            SetReferencePrice { market, price_ticks: 5 },
            SetFeeTier(FeeTier { tier: 1, fee_rates: FEE_RATES }),
            AssignFeeTier { tier: Some(1), accounts: vec![SELLER] },
            SetFeeAccount { account: AccountId(3) },
            SetIssuer { asset: BASE, issuer_key: None },
            DelistMarket { market },
        ] {
            self.record_proposal(operation);
        }
        let outcome = run_command(&mut self.chain, SELLER, create_withdrawal(QUOTE, 1));
        let Ok(TransactionEffect::Withdrawn { payout_sequence }) = outcome else { panic!() };
        self.record_transaction(self.chain.genesis.sign_issuer_command(IssuerCommand {
            asset: QUOTE,
            deposit_sequence: self.chain.ledger.get_view().assets[0].next_deposit_sequence,
            operation: IssuerOperation::MarkPaid { payout_sequence },
            reference: String::new(),
        }));
        let first_node = 10 * u64::from(version);
        self.chain.rotate_validators(first_node..first_node + 1);
        let (change, next) = self.chain.create_validator_change(first_node + 1..first_node + 2);
        self.record_proposal(ScheduleValidators(change));
        self.record_transaction(self.chain.create_readiness_report(&next, 0));
    }

    fn record_version_4_operations(&mut self) {
        let transfer = |atoms| KeyedOperation::Owner {
            account: BUYER,
            operation: OwnerOperation::Transfer {
                recipient: SELLER,
                asset: QUOTE,
                amount: Amount(atoms),
            },
        };
        let operation = IssuerOperation::DepositToAccount { account: SELLER, amount: Amount(7) };
        let deposit = KeyedOperation::Issuer { asset: BASE, operation, reference: String::new() };
        // A success, its repetition, a conflict, a failure and its repetition.
        let transfers = [(1, 5), (1, 5), (1, 6), (2, u64::MAX), (2, u64::MAX)];
        let operations = transfers.map(|(key_number, atoms)| (key_number, transfer(atoms)));
        for (key_number, operation) in operations.into_iter().chain([(3, deposit)]) {
            let command = self.chain.create_keyed_command(key_number, operation);
            _ = self.chain.commit_transaction(self.chain.sign_keyed_command(command));
            self.record_snapshot();
        }
        self.chain.create_subaccount(BUYER, "desk");
        for operation in [
            OwnerOperation::EnableAutomaticLock,
            OwnerOperation::SetCancelAfterClosure { timeout_us: Some(60 * SECOND_US) },
        ] {
            self.record_transaction(self.chain.create_command(SELLER, operation));
        }
        self.record_transaction(self.chain.create_deposit(SELLER, QUOTE, Amount(7)));
        self.record_proposal(self.chain.genesis.create_guardian_operation(60 * SECOND_US));
        self.record_transaction(self.chain.create_pause(None, SECOND_US));
    }
}

/// Never edit the expected digests.
#[test]
fn released_rules_keep_their_snapshots_and_state_digests() {
    let actual = [1, 2, 3].map(|first_version| {
        let mut recorder = Recorder::new(RulesVersion(first_version));
        for version in (first_version..=3).map(RulesVersion) {
            let activation = RulesActivation { version, height: BlockHeight(0) };
            recorder.record_proposal(ActivateRules(activation));
            recorder.record_version_1_operations();
            if version != RulesVersion::V1 {
                recorder.record_version_2_operations();
            }
        }
        hash_value(HashDomain::StateDigest, &recorder.roots).to_string()
    });
    let expected = [
        "d021f00b61559f92a86a437daf567ed163fc9e142a3988bf6cdda69fa9477784",
        "7a3f3f6d7e5eaf1426908a7878af9f90d8d80922564c22a0c8e6840da2ea3c98",
        "f74451720c29891b48ecba0d79070635a81bf1249e6ba3dfbeeafc2298ae781e",
    ];
    assert_eq!(actual, expected);
}

/// Release 0.4.0 produced the expected digests. Never edit them.
#[test]
fn rules_version_4_keeps_its_snapshots_and_state_digests() {
    let actual = [3, 4].map(|first_version| {
        let mut recorder = Recorder::new(RulesVersion(first_version));
        let activation = RulesActivation { version: RulesVersion::V4, height: BlockHeight(0) };
        recorder.record_proposal(ActivateRules(activation));
        recorder.record_version_1_operations();
        recorder.record_version_2_operations();
        recorder.record_version_4_operations();
        hash_value(HashDomain::StateDigest, &recorder.roots).to_string()
    });
    let expected = [
        "a21eb6f49ed0550c4e66d20adec7af5e0e465552d4ffabcca9228cfa1ac30bf7",
        "5af770d845c8011c5bcc7a79ec65a26b64cde167bc2d7a070c76a6849893bdef",
    ];
    assert_eq!(actual, expected);
}
