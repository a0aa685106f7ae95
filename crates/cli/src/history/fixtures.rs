//! Builds order log blocks for tests.

use bexley_ledger::fixtures::TestGenesis;
use bexley_types::{
    AccountId, Action, Block, BlockHeader, FinalityProof, LogPayload, MemberIndex, OrderLogBlock,
    QuorumSignature, Request, RequestBatch, SignedRequest, SignerBitmap, Tier, Timestamp, Vote,
    VoteCertificate,
};

/// Its key, signature and expiry are zero.
pub fn create_request(account: AccountId, request_id: u64, action: Action) -> SignedRequest {
    let request = Request {
        book_generation: Default::default(),
        account,
        public_key: bexley_types::Ed25519PublicKey([0; 32]),
        request_id,
        expires_at: Timestamp(0),
        actions: vec![action],
    };
    SignedRequest { request, signature: bexley_types::Ed25519Signature([0; 64]) }
}

/// Returns the child of `parent`, finalized by every genesis matcher.
pub fn create_log_block(
    genesis: &TestGenesis,
    parent: &BlockHeader,
    elapsed_us: u64,
    requests: Vec<SignedRequest>,
) -> OrderLogBlock {
    let batch = RequestBatch::new(0, requests);
    let header = BlockHeader {
        height: parent.height.next(),
        parent_digest: parent.compute_digest(),
        timestamp: parent.timestamp.add_us(elapsed_us),
        payload_digests: vec![batch.get_digest()],
        ..parent.clone()
    };
    let (block, epoch) = (Block::new(header, Vec::new()), parent.epoch);
    let (vote, matchers) = (Vote::Finalize(block.get_reference()), &genesis.matchers.node_signers);
    let message = vote.create_signing_message(&genesis.chain_id, Tier::OrderLog, epoch);
    let mut signers = SignerBitmap::new(matchers.len());
    (0..matchers.len() as u16).for_each(|index| signers.insert(MemberIndex(index)));
    let signatures = matchers.iter().map(|signer| signer.sign_message(&message)).collect();
    let certificate =
        VoteCertificate { epoch, vote, signature: QuorumSignature::List { signers, signatures } };
    let proof = FinalityProof { descendants: Vec::new(), certificate };
    OrderLogBlock { block, proof, payloads: vec![LogPayload::Requests(batch)] }
}
