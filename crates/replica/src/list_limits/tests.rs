use bexley_types::*;

use crate::{ChainMessage, PeerMessage};

fn is_decodable(message: ChainMessage<LogPayload>) -> bool {
    decode_value::<PeerMessage>(&encode_value(&PeerMessage::OrderLog(message))).is_ok()
}

#[test]
fn refuses_more_items_than_a_block_holds() {
    let create_message = |item_count| ChainMessage::Chunks {
        height: BlockHeight(0),
        first_index: 0,
        chunks: vec![Vec::new(); item_count],
    };
    let max_item_count = MAX_PAYLOADS_PER_BLOCK.max(MAX_TRANSACTIONS_PER_BLOCK);
    assert!(is_decodable(create_message(max_item_count)));
    assert!(!is_decodable(create_message(max_item_count + 1)));
}

#[test]
fn refuses_more_payload_bytes_than_a_block_holds() {
    let request = Request {
        book_generation: BookGeneration(0),
        account: AccountId(0),
        public_key: Ed25519PublicKey::ZERO,
        request_id: 0,
        expires_at: Timestamp(0),
        actions: vec![Action::CancelAll { market: None }; 130_000],
    };
    let signed = SignedRequest { request, signature: Ed25519Signature::ZERO };
    let payload = LogPayload::Requests(RequestBatch::new(0, vec![signed]));
    let max_count = super::MAX_LEADING_PAYLOAD_BYTES / payload.count_bytes() + 1;
    assert!(is_decodable(ChainMessage::Payloads(vec![payload.clone(); max_count])));
    assert!(!is_decodable(ChainMessage::Payloads(vec![payload; max_count + 1])));
}
