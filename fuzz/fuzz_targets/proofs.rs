//! Fill proofs and balance proofs, in Borsh and JSON, through the verifier.
#![no_main]

use std::sync::LazyLock;

use bexley_client::Verifier;
use bexley_fuzz::exchange::create_genesis;
use bexley_ledger::fixtures::TestChain;
use bexley_types::*;
use serde_json::{Value, from_slice, from_value};

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| from_slice(include_bytes!("../../docs/protocol-vectors.json")).unwrap());
static NATIVE_VERIFIER: LazyLock<Verifier> = LazyLock::new(|| {
    Verifier::new(&from_value(VECTORS["genesis"]["value"].clone()).unwrap()).unwrap()
});
static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::from_genesis(create_genesis(4)));
static FAKE_VERIFIER: LazyLock<Verifier> = LazyLock::new(|| {
    Verifier::with_crypto(&CHAIN.genesis.header, CHAIN.genesis.crypto.clone()).unwrap()
});

fn sign_header(header: &BlockHeader) -> FinalityProof {
    CHAIN.finalize_block(Block::from_header(header.clone()), Vec::new()).proof
}

/// Repairs the commitments and the finality proof, so that the later checks see the mutations.
fn forge_fill_proof(mut proof: FillProof) -> FillProof {
    let BlockExtract { header, proof: finality, batches } = &mut proof.block;
    header.payload_digests.clear();
    for BatchExtract { header: batch, receipts } in batches {
        batch.chain_id = CHAIN.genesis.chain_id;
        batch.parent_digest = header.payload_digests.last().copied().unwrap_or(Digest::ZERO);
        let root = receipts.first().and_then(|proven| proven.path.compute_root(&proven.receipt));
        batch.receipts_root = root.unwrap_or(Digest::ZERO);
        header.payload_digests.push(batch.compute_digest());
    }
    if let BlockContent::Settlement(content) = &mut header.content {
        let set_digest = proof.matcher_set.compute_digest();
        content.batch_runs.iter_mut().for_each(|run| run.matcher_set_digest = set_digest);
    }
    *finality = sign_header(header);
    proof
}

fn forge_balance_proof(mut proof: BalanceProof) -> BalanceProof {
    let root = proof.path.compute_root(&proof.chunk);
    // Without its header, only the checkpoint at height 0 verifies.
    let height = BlockHeight(0);
    proof.checkpoint_header.take_if(|proven| proven.path.leaf_index == 0);
    proof.header.checkpoints.published = root.map(|root| Checkpoint { height, root });
    BalanceProof { proof: sign_header(&proof.header), ..proof }
}

fn run_input(input: &[u8]) {
    if let Some(proof) = decode_value(input).ok().or_else(|| from_slice(input).ok()) {
        _ = NATIVE_VERIFIER.verify_fill_proof(&proof);
        let FillProof { block, matcher_set, .. } = &forge_fill_proof(proof.clone());
        _ = FAKE_VERIFIER.verify_block_extract(block, std::slice::from_ref(matcher_set));
        _ = FAKE_VERIFIER.verify_fill_proof(&forge_fill_proof(proof));
    }
    if let Some(proof) = decode_value(input).ok().or_else(|| from_slice(input).ok()) {
        _ = NATIVE_VERIFIER.verify_balance_proof(&proof);
        _ = FAKE_VERIFIER.verify_balance_proof(&forge_balance_proof(proof));
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let entries =
        [&VECTORS["fill_proofs"][0], &VECTORS["fill_proofs"][1], &VECTORS["balance_proof"]];
    let create_forms = |proof: &Value| {
        [hex::decode(proof["borsh"].as_str().unwrap()).unwrap(), proof["value"].to_string().into()]
    };
    entries.iter().flat_map(|entry| create_forms(&entry["proof"])).collect()
}

bexley_fuzz::define_target!(run_input, create_seeds);
