//! A genesis file, through the verifier and then the first blocks of a cluster.
#![no_main]

use std::sync::LazyLock;

use bexley_client::Verifier;
use bexley_fuzz::{create_input_file, exchange::create_genesis, scenario::Scenario};
use bexley_ledger::fixtures::TestGenesis;
use bexley_types::{GenesisHeader, decode_value, encode_value};

static GENESIS: LazyLock<TestGenesis> = LazyLock::new(|| create_genesis(4));

/// Borsh input is converted to JSON, because its mutations reach extreme values more often.
fn run_input(input: &[u8]) {
    let json = decode_value::<GenesisHeader>(input).map(|header| serde_json::to_vec(&header));
    let json = json.map_or(input.to_vec(), Result::unwrap);
    // It refuses the fake proofs of possession, which the verifier below checks instead.
    _ = bexley_node::read_genesis(create_input_file(&json));
    let Ok(header) = serde_json::from_slice::<GenesisHeader>(&json) else { return };
    let Ok(_) = Verifier::with_crypto(&header, GENESIS.crypto.clone()) else { return };
    let (chain_id, header) = (header.compute_chain_id(), header.into());
    let scenario = Scenario::from_genesis(TestGenesis { header, chain_id, ..GENESIS.clone() });
    scenario.run_cluster(Vec::new(), 8, |_| true);
}

bexley_fuzz::define_target!(run_input, || {
    vec![serde_json::to_vec(&GENESIS.header).unwrap(), encode_value(&GENESIS.header)]
});
