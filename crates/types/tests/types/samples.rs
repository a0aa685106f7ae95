//! Fixed values. `tests/fixtures/wire_formats.txt` holds their encodings.

use bexley_types::*;

pub const CHAIN_ID: ChainId = ChainId([0xc1; 32]);
pub const PUBLIC_KEY: Ed25519PublicKey = Ed25519PublicKey([0xa1; 32]);
pub const SIGNATURE: Ed25519Signature = Ed25519Signature([0x51; 64]);

pub fn create_fill() -> Fill {
    Fill {
        maker_account: AccountId(1_999_999),
        maker_client_order_id: ClientOrderId(1_000_000),
        taker_account: AccountId(1_000_000),
        taker_client_order_id: ClientOrderId(2_000_000),
        taker_side: Side::Sell,
        price_ticks: 100_000,
        quantity_lots: 250,
    }
}

pub fn create_receipt(fills: Vec<Fill>) -> Receipt {
    let fee_rates = FeeRates { maker_ppm: 200, taker_ppm: 500 };
    let body = ReceiptBody::Fills { first_fill_sequence: 200_000_000, fee_rates, fills };
    Receipt { market: MarketId(299), sequence: 100_000_000, body }
}

pub fn create_batch() -> ReceiptBatch {
    let header = BatchHeader {
        chain_id: CHAIN_ID,
        epoch: Epoch(1),
        book_generation: BookGeneration(2),
        batch_sequence: 3,
        parent_digest: Digest([4; 32]),
        deadline: LedgerTime(5),
        receipt_count: 0,
        receipts_root: Digest::ZERO,
        log_block_digest: Digest([6; 32]),
        log_time: Timestamp(7),
    };
    let unlock = ReceiptBody::Unlock { account: AccountId(8), asset: AssetId(9), atoms: 10 };
    let unlock = Receipt { market: MarketId::UNLOCK, sequence: 11, body: unlock };
    let mut body = BatchBody::default();
    assert!(body.try_append(&create_receipt(vec![create_fill()]).encode()));
    assert!(body.try_append(&unlock.encode()));
    ReceiptBatch::new(header, body)
}

pub fn create_request() -> SignedRequest {
    let (client_order_id, market) = (ClientOrderId(1), MarketId(2));
    let actions = vec![
        Action::Place(NewOrder {
            client_order_id,
            market,
            side: Side::Sell,
            time_in_force: TimeInForce::GoodTillTime { expires_at: Timestamp(3) },
            self_trade_mode: SelfTradeMode::CancelBoth,
            price_ticks: 4,
            quantity_lots: 5,
        }),
        Action::Amend { client_order_id, market, price_ticks: 6, quantity_lots: 7 },
        Action::Cancel { client_order_id, market },
        Action::CancelAll { market: Some(market) },
        Action::ScheduleCancelAll { trigger_at: None },
        Action::Unlock { asset: AssetId(8), amount: Amount(9) },
    ];
    let request = Request {
        book_generation: BookGeneration(10),
        account: AccountId(11),
        public_key: PUBLIC_KEY,
        request_id: 12,
        expires_at: Timestamp(13),
        actions,
    };
    SignedRequest { request, signature: SIGNATURE }
}

pub fn create_deposit() -> Deposit {
    Deposit { asset: AssetId(1), deposit_sequence: 2, owner_key: PUBLIC_KEY, amount: Amount(3) }
}

pub fn create_genesis() -> GenesisHeader {
    let member = Member {
        node_key: PUBLIC_KEY,
        bls_key: BlsPublicKey([0xb1; 96]),
        proof_of_possession: BlsSignature([0xb2; 48]),
        peer_address: "node.example:1".into(),
        client_address: "node.example:2".into(),
    };
    GenesisHeader {
        protocol_version: GENESIS_FORMAT_VERSION,
        chain_name: "sample".into(),
        timestamp: Timestamp(1),
        parameters: ChainParameters::default(),
        governance: GovernanceKeys { keys: vec![PUBLIC_KEY], threshold: 1 },
        validators: vec![member.clone()],
        matchers: MatcherSet { epoch: Epoch(0), members: vec![member] },
        state_root: Digest([2; 32]),
    }
}

/// Its second receipt expired.
pub fn create_block() -> SettlementBlock {
    let (batch, mut header) = (create_batch(), BlockHeader::from_genesis(&create_genesis()));
    let certificate = AggregateCertificate {
        signers: SignerBitmap(vec![7]),
        signature: BlsSignature([0xb3; 48]),
    };
    // The chain ID hashes the default parameters, which may change without a change of format.
    (header.parent_digest, header.payload_digests) = (Digest([1; 32]), vec![batch.get_digest()]);
    let BlockContent::Settlement(content) = &mut header.content else { unreachable!() };
    let matcher_set_digest = create_genesis().matchers.compute_digest();
    let run = BatchRun {
        epoch: Epoch(1),
        matcher_set_digest,
        batch_count: 1,
        certificate: certificate.clone(),
    };
    content.batch_runs.push(run);
    content.receipt_failures.push(create_expired_range(0, 1, 1));
    let transaction = Transaction::Deposit {
        deposit: create_deposit(),
        issuer_key: PUBLIC_KEY,
        signature: SIGNATURE,
    };
    let outcome = Ok(TransactionEffect::Deposited { account: AccountId(4) });
    let block = Block::new(header, vec![ExecutedTransaction { transaction, outcome }]);
    let (vote, signature) =
        (Vote::Finalize(block.get_reference()), QuorumSignature::Aggregate(certificate));
    let certificate = VoteCertificate { epoch: Epoch(0), vote, signature };
    let proof = FinalityProof { descendants: Vec::new(), certificate };
    SettlementBlock { block, proof, payloads: vec![batch] }
}

pub fn create_expired_range(
    batch_index: u32,
    first_receipt_index: u32,
    receipt_count: u32,
) -> ReceiptFailureRange {
    let outcome = ReceiptOutcome::Expired;
    ReceiptFailureRange { batch_index, first_receipt_index, receipt_count, outcome }
}
