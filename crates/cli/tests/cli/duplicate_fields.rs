//! A file that is signed or verified has one reading.

use std::fs;

use crate::support::TestCluster;

/// Inserts another `field` before the first one in the file `name`.
fn duplicate_field(test: &TestCluster, name: &str, field: &str) {
    let (path, key) = (test.get_path(name), format!("{field:?}:"));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replacen(&key, &format!("{key} 1, {key}"), 1)).unwrap();
}

#[test]
fn refuses_a_file_with_a_duplicate_field() {
    let test = TestCluster::start("");
    test.call("governance propose set-market-status --market 0 --status halted --output p");
    let sign = "governance sign p --key net/keys/governance-0.key --output";
    test.call(&format!("{sign} approval"));
    test.place_order(0, "sell", 1);
    test.place_order(1, "buy", 1);
    test.call("proof fill --market 0 --fill-sequence 1 --output proof");
    for (name, field, command) in [
        ("approval", "public_key", "governance submit p --approvals approval"),
        ("p", "market", &format!("{sign} second")),
        ("proof", "fill_sequence", "proof verify proof"),
        ("net/genesis.json", "threshold", "ledger"),
    ] {
        duplicate_field(&test, name, field);
        test.assert_call_failure(command, "duplicate field");
    }
}
