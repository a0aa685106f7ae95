//! Keyed commands, and the ledger's settings.

use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const RELAY: &str = "/v1/transactions";

fn create_transfer(gateway: &TestGateway, key_number: u64, atoms: u64) -> KeyedCommand {
    let (recipient, asset, amount) = (AccountId(BUYER), AssetId(0), Amount(atoms));
    let operation = OwnerOperation::Transfer { recipient, asset, amount };
    let operation = KeyedOperation::Owner { account: AccountId(SELLER), operation };
    gateway.cluster.lock().chain.create_keyed_command(key_number, operation)
}

fn sign_command(gateway: &TestGateway, command: &KeyedCommand) -> Transaction {
    gateway.cluster.lock().chain.genesis.sign_keyed_command(command.clone())
}

fn look_up(gateway: &TestGateway, sender_path: &str, command: &KeyedCommand) -> Value {
    gateway.get_json(&format!("/v1/{sender_path}/payments/{}", command.idempotency_key))["payment"]
        .clone()
}

#[test]
fn a_repeated_keyed_command_gets_its_first_outcome() {
    let gateway = TestGateway::start();
    for (key_number, atoms, status) in [(1, 5, 200), (2, u64::MAX, 422)] {
        let transaction = sign_command(&gateway, &create_transfer(&gateway, key_number, atoms));
        let expected = gateway.relay_value(RELAY, &transaction, status);
        // A block with a refused copy must not replace the outcome.
        gateway.cluster.lock().commit_block(0, std::slice::from_ref(&transaction));
        gateway.settle_fills();
        assert_eq!(gateway.relay_value(RELAY, &transaction, status), expected);
    }
}

#[test]
fn a_lookup_by_key_names_the_first_transaction() {
    let gateway = TestGateway::start();
    let (first, account_path) = (create_transfer(&gateway, 1, 5), format!("accounts/{SELLER}"));
    assert_eq!(look_up(&gateway, &account_path, &first), Value::Null);
    let too_long = KeyedCommand { retain_until: Timestamp(u64::MAX), ..first.clone() };
    let repetition = KeyedCommand { retain_until: first.retain_until.add_us(1), ..first.clone() };
    let transactions = [&too_long, &first, &repetition].map(|it| sign_command(&gateway, it));
    let block = gateway.cluster.lock().commit_block(0, &transactions);
    gateway.settle_fills();
    let expected = json!({
        "digest": transactions[1].compute_digest().to_string(),
        "height": block.get_header().height.to_string(),
        "intent_digest": first.compute_intent_digest().to_string(),
        "failure_reason": null,
    });
    assert_eq!(look_up(&gateway, &account_path, &first), expected);
    assert_eq!(look_up(&gateway, &format!("accounts/{BUYER}"), &first), Value::Null);
    assert_eq!(look_up(&gateway, "assets/0", &first), Value::Null);
    for refused in [&transactions[0], &transactions[2]] {
        gateway.call(&format!("{RELAY}/{}", refused.compute_digest()), None, 404);
    }
}

#[test]
fn a_dead_keyed_command_is_refused_only_if_its_key_never_executed() {
    let gateway = TestGateway::start();
    let executed = KeyedCommand { sequence: Some(0), ..create_transfer(&gateway, 1, 5) };
    gateway.relay_value(RELAY, &sign_command(&gateway, &executed), 200);
    gateway.settle_fills();
    // The mock's validators now report success for whatever is relayed to them.
    gateway.cluster.lock().remote_execution_height = Some(BlockHeight(1));
    let other = create_transfer(&gateway, 2, 5);
    for (command, expected) in [
        (KeyedCommand { sequence: Some(0), ..other.clone() }, json!(["sequence_used", null])),
        (
            KeyedCommand { expires_at: Timestamp(1), ..other },
            json!(["rejected", "transaction_expired"]),
        ),
    ] {
        let error = gateway.relay_value(RELAY, &sign_command(&gateway, &command), 422);
        assert_eq!(json!([error["reason"], error["details"]["code"]]), expected);
    }
    let repetition = KeyedCommand { expires_at: Timestamp(1), ..executed };
    gateway.relay_value(RELAY, &sign_command(&gateway, &repetition), 200);
}

#[test]
fn reports_the_lease_the_encryption_keys_and_the_closure_setting() {
    let gateway = TestGateway::start();
    assert_eq!(gateway.get_json("/v1/rules")["ledger_lease_us"], "300000000");
    let asset = &gateway.get_json("/v1/assets")[0];
    assert_eq!(asset["encryption_key"], asset["issuer_key"]);
    let operation = OwnerOperation::SetCancelAfterClosure { timeout_us: Some(30 * SECOND_US) };
    let command = OwnerCommand::new(AccountId(SELLER), 0, operation);
    let transaction = gateway.cluster.lock().chain.genesis.sign_command(command);
    gateway.relay_value(RELAY, &transaction, 200);
    let timeouts = [SELLER, BUYER].map(|account| {
        gateway.get_json(&format!("/v1/accounts/{account}/settings"))["cancel_after_closure_us"]
            .clone()
    });
    assert_eq!(timeouts, [json!("30000000"), Value::Null]);
    gateway.call("/v1/accounts/999999/settings", None, 404);
}
