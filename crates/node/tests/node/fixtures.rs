//! Well-formed, unsigned values. The driver checks no signature.

use std::sync::Arc;

use bexley_crypto::NativeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_replica::{Event, Output};
use bexley_types::{client_protocol::Query, *};

pub fn create_genesis(state_root: Digest) -> GenesisHeader {
    let genesis = TestGenesis::new(NativeCrypto::new_shared(), TestConfig::default());
    GenesisHeader { state_root, ..GenesisHeader::clone(&genesis.header) }
}

fn create_certificate() -> AggregateCertificate {
    AggregateCertificate { signers: SignerBitmap::new(4), signature: BlsSignature::ZERO }
}

/// Returns a batch with one receipt for each entry of `markets`.
pub fn create_batch(generation: u32, batch_sequence: u64, markets: &[u16]) -> ReceiptBatch {
    let mut body = BatchBody::default();
    for (market, sequence) in markets.iter().zip(0..) {
        let unlock = ReceiptBody::Unlock { account: AccountId(1), asset: AssetId(0), atoms: 1 };
        assert!(
            body.try_append(
                &Receipt { market: MarketId(*market), sequence, body: unlock }.encode()
            )
        );
    }
    let header = BatchHeader {
        chain_id: ChainId::ZERO,
        epoch: Epoch(0),
        book_generation: BookGeneration(generation),
        batch_sequence,
        parent_digest: Digest::ZERO,
        deadline: LedgerTime(0),
        receipt_count: 0,
        receipts_root: Digest::ZERO,
        log_block_digest: Digest::ZERO,
        log_time: Timestamp(0),
    };
    ReceiptBatch::new(header, body)
}

pub fn create_block<P: Payload>(
    height: u64,
    generation: u32,
    payloads: Vec<P>,
) -> FinalizedBlock<P> {
    let mut header = BlockHeader::from_genesis(&create_genesis(Digest::ZERO));
    header.height = BlockHeight(height);
    header.payload_digests = payloads.iter().map(P::get_digest).collect();
    if let BlockContent::Settlement(content) = &mut header.content {
        content.book_generation = BookGeneration(generation);
    }
    let block = Block::new(header, Vec::new());
    let certificate = VoteCertificate {
        epoch: Epoch(0),
        vote: Vote::Finalize(block.get_reference()),
        signature: QuorumSignature::Aggregate(create_certificate()),
    };
    FinalizedBlock {
        block,
        proof: FinalityProof { descendants: Vec::new(), certificate },
        payloads,
    }
}

pub fn finalize_block(block: SettlementBlock) -> [Output; 2] {
    let (height, encoded_block) = (block.block.get_header().height, encode_value(&block));
    let event = Event::SettlementFinalized(Arc::new(block));
    [Output::AppendBlock { tier: Tier::Settlement, height, encoded_block }, Output::Publish(event)]
}

pub fn finalize_empty_blocks(heights: impl Iterator<Item = u64>) -> impl Iterator<Item = Output> {
    heights.flat_map(|height| finalize_block(create_block(height, 0, Vec::new())))
}

pub fn execute_log_block(height: u64) -> [Output; 2] {
    let encoded_block = encode_value(&create_block::<LogPayload>(height, 0, Vec::new()));
    let height = BlockHeight(height);
    let position = bexley_types::client_protocol::LogPosition {
        log_height: height,
        log_time: Default::default(),
        settlement_height: BlockHeight(0),
        book_generation: Default::default(),
    };
    let event = Event::OrderLogExecuted { height, position, book_events: Arc::default() };
    [Output::AppendBlock { tier: Tier::OrderLog, height, encoded_block }, Output::Publish(event)]
}

pub fn certify_batch(batch: ReceiptBatch) -> Output {
    Output::Publish(Event::BatchCertified(CertifiedBatch {
        batch,
        certificate: create_certificate(),
    }))
}

pub fn create_request(request_id: u64, is_cancel: bool) -> Query {
    let action = match is_cancel {
        true => Action::CancelAll { market: None },
        false => Action::Unlock { asset: AssetId(0), amount: Amount::default() },
    };
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(1),
        public_key: Ed25519PublicKey::ZERO,
        request_id,
        expires_at: Timestamp(0),
        actions: vec![action],
    };
    Query::SubmitRequest(SignedRequest { request, signature: Ed25519Signature::ZERO })
}
