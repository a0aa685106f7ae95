//! Commands that report a change of the guardian or the governors.

use serde_json::Value;

use crate::support::TestCluster;

/// Returns the arguments that submit the proposal, which governors 0 and 1 have signed.
fn sign_proposal(test: &TestCluster, name: &str, operation: &str) -> String {
    test.call(&format!("governance propose {operation} --output {name}"));
    for index in 0..2 {
        test.call(&format!(
            "governance sign {name} --key net/keys/governance-{index}.key --output {name}{index}"
        ));
    }
    format!("governance submit {name} --approvals {name}0 {name}1")
}

fn pass_proposal(test: &TestCluster, name: &str, operation: &str) -> Value {
    test.call(&sign_proposal(test, name, operation))
}

#[test]
fn a_pause_fails_unless_the_matchers_confirm_it_or_their_lease_ends() {
    let test = TestCluster::start("--ledger-lease-ms 120000");
    let key = test.create_key("guardian.key");
    pass_proposal(&test, "guardian", &format!("set-guardian --public-key {key}"));
    test.call("cluster stop --node matcher-0,matcher-1");
    let arguments = "governance pause --key guardian.key --all-markets --duration-s 600";
    test.assert_call_failure(arguments, "the matchers have not confirmed it");
}

#[test]
fn a_change_of_the_governors_voids_a_proposal_whose_signers_remain() {
    let test = TestCluster::start("");
    let queued = sign_proposal(&test, "queued", "delist-market --market 1 --nonce 1");
    let [first, second] = [0, 1]
        .map(|index| test.run_text(&format!("key show --key net/keys/governance-{index}.key")));
    let keys = format!("{first} {second} {}", test.create_key("third.key"));
    pass_proposal(&test, "change", &format!("set-governors --keys {keys} --threshold 2"));
    test.assert_call_failure(&queued, "this proposal is void");
    pass_proposal(&test, "later", "delist-market --market 1");
    test.call("audit");
}
