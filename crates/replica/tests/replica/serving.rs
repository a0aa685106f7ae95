//! What a node gives to a peer that it does not know.

use bexley_ledger::fixtures::create_unlock_receipt;
use bexley_replica::*;
use bexley_types::*;

use crate::node::*;

const STRANGER: NodeKey = Ed25519PublicKey([7; 32]);

#[test]
fn frame_tags_identify_exactly_the_requests() {
    for tags in (0..8).flat_map(|first| (0..32).map(move |second| [first, second])) {
        let bytes = [&tags[..], &[0; 1_024]].concat();
        let Ok(message) = <PeerMessage as borsh::BorshDeserialize>::deserialize(&mut &bytes[..])
        else {
            assert!(!PeerMessage::is_request_frame(&bytes), "{tags:?}");
            continue;
        };
        let text = format!("{message:?}");
        let is_request = text.contains("(Get") || text.contains("(Subscribe");
        assert_eq!(PeerMessage::is_request_frame(&bytes), is_request, "{text}");
    }
}

#[test]
fn serves_a_repeated_payload_once() {
    let mut chain = create_chain();
    let mut node = TestNode::start(&chain, ReplicaConfig::new(Role::Validator), Default::default());
    let batch = chain.create_batch(&[create_unlock_receipt(0, AccountId(1), AssetId(0), 1)]);
    let block = chain.commit_block(1, &[], std::slice::from_ref(&batch)).unwrap();
    node.announce_block(&chain, block);
    let digests = vec![batch.get_digest(), Digest::ZERO, batch.get_digest()];
    node.receive_message(STRANGER, &PeerMessage::Settlement(ChainMessage::GetPayloads { digests }));
    let response = node.messages.iter().find(|(peer, _)| *peer == STRANGER);
    let Some((_, PeerMessage::Settlement(ChainMessage::Payloads(payloads)))) = response else {
        panic!("{response:?}")
    };
    assert_eq!(*payloads, [batch]);
}
