//! The relay of transactions, and their lookup by digest.

use std::{io::Write, net::TcpStream, num::NonZeroU32};

use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

fn create_transfer(gateway: &TestGateway, nonce: u64, atoms: u64) -> Transaction {
    let (recipient, asset, amount) = (AccountId(BUYER), AssetId(0), Amount(atoms));
    let operation = OwnerOperation::Transfer { recipient, asset, amount };
    let command = OwnerCommand::new(AccountId(SELLER), nonce, operation);
    gateway.cluster.lock().chain.genesis.sign_command(command)
}

fn look_up(gateway: &TestGateway, transaction: &Transaction, status: u16) -> Value {
    gateway.call(&format!("/v1/transactions/{}", transaction.compute_digest()), None, status)
}

#[test]
fn a_lookup_reports_the_copy_that_executed_with_its_block() {
    let gateway = TestGateway::start();
    let [first, second, overdraft] = [(0, 1), (1, 1), (2, u64::MAX)]
        .map(|(nonce, atoms)| create_transfer(&gateway, nonce, atoms));
    gateway.cluster.lock().commit_block(0, std::slice::from_ref(&second));
    gateway.settle_fills();
    look_up(&gateway, &second, 404);
    let block = gateway.cluster.lock().commit_block(0, &[first, second.clone(), overdraft.clone()]);
    gateway.cluster.lock().commit_block(0, std::slice::from_ref(&second));
    gateway.settle_fills();
    let lookup = look_up(&gateway, &second, 200);
    assert_eq!(json!([lookup["height"], lookup["failure_reason"]]), json!(["4", null]));
    let bytes = hex::decode(lookup["proof"].as_str().unwrap()).unwrap();
    assert_eq!(decode_value::<(Block, FinalityProof)>(&bytes).unwrap().0, block);
    assert_eq!(look_up(&gateway, &overdraft, 200)["failure_reason"], "insufficient_funds");
}

#[test]
fn a_repeated_transaction_gets_its_first_outcome() {
    let gateway = TestGateway::start();
    let [transfer, conflict] = [1, 2].map(|atoms| create_transfer(&gateway, 0, atoms));
    let result = gateway.relay_value("/v1/transactions", &transfer, 200);
    gateway.settle_fills();
    assert_eq!(gateway.relay_value("/v1/transactions", &transfer, 200), result);
    assert_eq!(gateway.relay_value("/v1/transactions", &conflict, 422)["reason"], "sequence_used");
}

#[test]
fn a_repeated_transaction_needs_no_block() {
    let gateway = TestGateway::start();
    let [transfer, overdraft] =
        [(0, 1), (1, u64::MAX)].map(|(nonce, atoms)| create_transfer(&gateway, nonce, atoms));
    let relay_both = || {
        [(&transfer, 200), (&overdraft, 422)]
            .map(|(value, status)| gateway.relay_value("/v1/transactions", value, status))
    };
    let expected = relay_both();
    gateway.settle_fills();
    gateway.cluster.lock().first_local_height = BlockHeight(u64::MAX);
    gateway.cluster.lock().archive_end_height = BlockHeight(0);
    assert_eq!(relay_both(), expected);
}

#[test]
fn a_repeated_transaction_is_relayed_while_the_index_is_rebuilt() {
    let mut gateway = TestGateway::start();
    let transfer = create_transfer(&gateway, 0, 1);
    let mut cluster = gateway.cluster.lock();
    // The follower executes the transfer, but the index cannot get its block.
    cluster.is_publishing = false;
    let height = cluster.commit_block(0, std::slice::from_ref(&transfer)).get_header().height;
    (cluster.first_local_height, cluster.archive_end_height) = (height.next(), BlockHeight(0));
    cluster.remote_execution_height = Some(height);
    drop(cluster);
    let expected = gateway.relay_value("/v1/transactions", &transfer, 200);
    gateway.replace_gateway(true);
    assert_eq!(gateway.relay_value("/v1/transactions", &transfer, 200), expected);
}

#[test]
fn a_proposal_with_many_more_approvals_than_governors_is_not_relayed() {
    let gateway = TestGateway::start();
    let operation =
        GovernanceOperation::SetMarketStatus { market: MarketId(0), status: MarketStatus::Halted };
    let valid = gateway.cluster.lock().chain.create_proposal(operation);
    let mut oversized = valid.clone();
    let Transaction::Governance { approvals, .. } = &mut oversized else { unreachable!() };
    approvals.resize(100, approvals[0]);
    assert_eq!(
        gateway.relay_value("/v1/transactions", &oversized, 400)["code"],
        "invalid_argument"
    );
    gateway.relay_value("/v1/transactions", &valid, 200);
}

#[test]
fn a_relayed_transaction_whose_answer_is_lost_gets_its_outcome_from_the_index() {
    let gateway = TestGateway::start();
    gateway.cluster.lock().loses_transaction_outcomes = true;
    let result = gateway.relay_value("/v1/transactions", &create_transfer(&gateway, 0, 1), 200);
    assert_eq!(result["height"], "2");
}

/// Posts `future` on `max_weight_per_second` connections, which get no answer.
fn fill_pending_limit(
    create_future: impl FnOnce(&TestGateway) -> Transaction,
) -> (TestGateway, Transaction, Vec<TcpStream>) {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = NonZeroU32::new(50).unwrap();
    });
    gateway.cluster.lock().loses_transaction_outcomes = true;
    let future = create_future(&gateway);
    let body = json!({ "borsh": hex::encode(encode_value(&future)) }).to_string();
    let head = "POST /v1/transactions HTTP/1.1\r\nHost: test\r\nContent-Type: application/json";
    let mut connections: Vec<_> = (0..50).map(|_| gateway.open_connection()).collect();
    for connection in &mut connections {
        write!(connection, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    }
    // The mock commits one block for each.
    wait_until("all are relayed", || gateway.send_call("/v1/status", None).1["height"] == "51");
    // Restores the budget of submissions.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gateway.cluster.lock().remote_execution_height = Some(BlockHeight(52));
    (gateway, future, connections)
}

fn create_deposit(gateway: &TestGateway, deposit_sequence: u64) -> Transaction {
    let genesis = &gateway.cluster.lock().chain.genesis;
    let (owner_key, amount) = (genesis.issuer.get_public_key(), Amount(7));
    genesis.sign_deposit(Deposit { asset: AssetId(0), deposit_sequence, owner_key, amount })
}

#[test]
fn the_limit_on_pending_commands_exempts_the_next_nonce_and_deposits() {
    let (gateway, future, connections) = fill_pending_limit(|it| create_transfer(it, 1, 1));
    assert_eq!(gateway.relay_value("/v1/transactions", &future, 429)["code"], "rate_limited");
    gateway.relay_value("/v1/transactions", &create_transfer(&gateway, 0, 1), 200);
    let deposit = gateway.cluster.lock().chain.create_deposit(AccountId(1), AssetId(0), Amount(7));
    gateway.relay_value("/v1/transactions", &deposit, 200);
    drop(connections);
    let body = json!({ "borsh": hex::encode(encode_value(&future)) }).to_string();
    wait_until("a permit is free", || gateway.send_call("/v1/transactions", Some(&body)).0 == 200);
}

#[test]
fn the_limit_on_pending_transactions_counts_deposits_and_unknown_accounts() {
    let (gateway, future, _connections) = fill_pending_limit(|it| create_deposit(it, 1_000));
    let operation = OwnerOperation::RevokeTradingKey { public_key: Ed25519PublicKey::ZERO };
    let command = OwnerCommand::new(AccountId(1_000_000), 0, operation);
    let unknown = gateway.cluster.lock().chain.genesis.sign_command(command);
    for transaction in [future, unknown] {
        gateway.relay_value("/v1/transactions", &transaction, 429);
    }
    let operation = GovernanceOperation::SetFeeAccount { account: AccountId(1) };
    let proposal = gateway.cluster.lock().chain.create_proposal(operation);
    for transaction in [proposal, create_transfer(&gateway, 0, 1)] {
        gateway.relay_value("/v1/transactions", &transaction, 200);
    }
}

#[test]
fn the_limit_on_pending_commands_exempts_the_successor_of_one_that_the_follower_lacks() {
    let (gateway, _, _connections) = fill_pending_limit(|it| create_transfer(it, 9, 1));
    let [first, second] = [0, 1].map(|nonce| create_transfer(&gateway, nonce, 1));
    gateway.relay_value("/v1/transactions", &first, 200);
    // The follower gets the block once the gateway has read the old nonce for its limit.
    gateway.cluster.lock().delayed_transaction = Some((first, 2));
    gateway.relay_value("/v1/transactions", &second, 200);
}

#[test]
fn an_index_without_transactions_gets_them_from_the_archives() {
    let mut gateway = TestGateway::start();
    let transfer = create_transfer(&gateway, 0, 1);
    gateway.cluster.lock().commit_block(0, std::slice::from_ref(&transfer));
    // The index writes a checkpoint with the first block of each second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gateway.settle_fills();
    let expected = look_up(&gateway, &transfer, 200);
    let directory = gateway.stop_gateway().join("index-v2/keys");
    std::fs::remove_file(directory.join(bexley_database::SYNCED_BATCH_FILE)).unwrap();
    let database = fjall::Database::builder(directory).open().unwrap();
    let open_keyspace = |name| database.keyspace(name, Default::default).unwrap();
    database.delete_keyspace(open_keyspace("transactions")).unwrap();
    open_keyspace("metadata").remove("unindexed_transaction_height_v2").unwrap();
    // The previous release recorded with this key that its fewer kinds of digest were complete.
    open_keyspace("metadata").insert("unindexed_transaction_height", [0]).unwrap();
    drop(database);
    gateway.cluster.lock().first_local_height = BlockHeight(3);
    gateway.restart_gateway(false);
    let path = format!("/v1/transactions/{}", transfer.compute_digest());
    wait_until("the transaction is indexed", || gateway.send_call(&path, None).0 != 503);
    assert_eq!(gateway.get_json(&path), expected);
}

#[test]
fn a_failure_after_which_the_transaction_can_still_execute_is_not_its_outcome() {
    let gateway = TestGateway::start();
    let mut cluster = gateway.cluster.lock();
    let (owner_key, amount) = (cluster.chain.genesis.issuer.get_public_key(), Amount(1));
    let unlisted = Deposit { asset: AssetId(3), deposit_sequence: 0, owner_key, amount };
    let deposit = cluster.chain.genesis.sign_deposit(unlisted);
    cluster.commit_block(0, std::slice::from_ref(&deposit));
    drop(cluster);
    gateway.settle_fills();
    look_up(&gateway, &deposit, 404);
}

#[test]
fn a_repetition_by_nonce_gets_the_outcome_of_the_expiring_command() {
    let gateway = TestGateway::start();
    let repetition = create_transfer(&gateway, 0, 1);
    let Transaction::Owner { command, .. } = &repetition else { unreachable!() };
    let [first, other] = [u64::MAX, u64::MAX - 1].map(|time_us| {
        let command = OwnerCommand { expires_at: Some(Timestamp(time_us)), ..command.clone() };
        gateway.cluster.lock().chain.genesis.sign_command(command)
    });
    let result = gateway.relay_value("/v1/transactions", &first, 200);
    gateway.settle_fills();
    assert_eq!(gateway.relay_value("/v1/transactions", &repetition, 200), result);
    assert_eq!(gateway.relay_value("/v1/transactions", &other, 422)["reason"], "sequence_used");
}

#[test]
fn a_deposit_that_another_issuer_key_repeats_gets_its_first_outcome() {
    let gateway = TestGateway::start();
    let first = gateway.cluster.lock().chain.create_deposit(AccountId(1), AssetId(0), Amount(7));
    let result = gateway.relay_value("/v1/transactions", &first, 200);
    gateway.settle_fills();
    let mut repetition = first;
    let Transaction::Deposit { issuer_key, .. } = &mut repetition else { unreachable!() };
    *issuer_key = Ed25519PublicKey([1; 32]);
    assert_eq!(gateway.relay_value("/v1/transactions", &repetition, 200), result);
}

#[test]
fn a_lock_with_another_deadline_does_not_get_the_outcome_of_the_one_that_executed() {
    let gateway = TestGateway::start();
    let [first, other] = [3_600, 7_200].map(|deadline_s| {
        let lock_deadline = LedgerTime(deadline_s * SECOND_US);
        let lock = OwnerOperation::Lock { asset: AssetId(0), amount: Amount(1), lock_deadline };
        let command = OwnerCommand::new(AccountId(SELLER), 0, lock);
        gateway.cluster.lock().chain.genesis.sign_command(command)
    });
    gateway.relay_value("/v1/transactions", &first, 200);
    gateway.settle_fills();
    assert_eq!(gateway.relay_value("/v1/transactions", &other, 422)["reason"], "sequence_used");
}
