//! The withdrawal feed and statements.

use std::collections::BTreeMap;

use bexley_client::Verifier;
use bexley_crypto::FakeCrypto;
use bexley_types::*;
use serde_json::{Value, json};

use crate::harness::*;

type Totals = BTreeMap<u64, i128>;

fn commit_transaction(
    gateway: &TestGateway,
    create: impl FnOnce(&bexley_ledger::fixtures::TestChain) -> Transaction,
) {
    let mut cluster = gateway.cluster.lock();
    let transaction = create(&cluster.chain);
    cluster.commit_block(1_000, &[transaction]);
}

fn withdraw_funds(gateway: &TestGateway, asset: u16, atoms: u64) {
    let (asset, amount) = (AssetId(asset), Amount(atoms));
    let operation = OwnerOperation::Withdraw { asset, amount, destination: "<b>=1".into() };
    commit_transaction(gateway, |chain| chain.create_command(AccountId(SELLER), operation));
}

fn run_issuer_operation(gateway: &TestGateway, operation: IssuerOperation) {
    commit_transaction(gateway, |chain| {
        let deposit_sequence = chain.ledger.get_view().assets[0].next_deposit_sequence;
        let command = IssuerCommand {
            asset: AssetId(0),
            deposit_sequence,
            operation,
            reference: "r1".into(),
        };
        chain.genesis.sign_issuer_command(command)
    });
}

fn create_refund(payout_sequence: u64, atoms: u64) -> IssuerOperation {
    IssuerOperation::Refund { payout_sequence, account: AccountId(SELLER), amount: Amount(atoms) }
}

fn list_withdrawals(gateway: &TestGateway, query: &str, field: &str) -> Vec<String> {
    list_fields(&gateway.get_json(&format!("/v1/withdrawals?{query}"))["withdrawals"], field)
}

#[test]
fn numbers_the_withdrawals_that_took_effect_and_proves_each() {
    // Later rules refuse a mismatched refund.
    let mut gateway =
        TestGateway::start_with(|config, _| config.rules_version = bexley_types::RulesVersion::V3);
    for (asset, atoms) in [(0, 1), (0, u64::MAX), (1, 2), (0, 3), (0, 4), (0, 5)] {
        withdraw_funds(&gateway, asset, atoms);
    }
    run_issuer_operation(&gateway, IssuerOperation::MarkPaid { payout_sequence: 1 });
    run_issuer_operation(&gateway, create_refund(1, 1));
    run_issuer_operation(&gateway, create_refund(2, 3));
    run_issuer_operation(&gateway, create_refund(3, 40));
    for deletes_index in [false, true] {
        gateway.restart_gateway(deletes_index);
        assert_eq!(list_withdrawals(&gateway, "", "amount"), ["1", "2", "3", "4", "5"]);
        assert_eq!(list_withdrawals(&gateway, "", "payout_sequence"), ["1", "1", "2", "3", "4"]);
        let expected = ["paid", "pending", "refunded", "mismatched_refund", "pending"];
        assert_eq!(list_withdrawals(&gateway, "", "status"), expected);
    }
    let list_sequences = |query| list_withdrawals(&gateway, query, "withdrawal_sequence");
    assert_eq!(list_sequences("asset=0&after=0&limit=2"), ["1", "3"]);
    assert_eq!(list_sequences("before=5&limit=2"), ["3", "4"]);
    assert!(list_sequences("after=18446744073709551615").is_empty());
    assert_eq!(gateway.get_json("/v1/withdrawals?after=0&limit=2")["next_cursor"], "2");
    for path in ["/0", "/6", "/6/proof", "?asset=99"] {
        gateway.call(&format!("/v1/withdrawals{path}"), None, 404);
    }

    let genesis = gateway.cluster.lock().chain.genesis.header.clone();
    let verifier = Verifier::with_crypto(&genesis, FakeCrypto::new_shared()).unwrap();
    let (row, proof) = ("/v1/withdrawals/3", "/v1/withdrawals/3/proof");
    let proof = serde_json::from_value(gateway.get_json(proof)["json"].clone()).unwrap();
    let (verified, row) =
        (json!(verifier.verify_withdrawal_proof(&proof).unwrap()), gateway.get_json(row));
    for field in ["account", "asset", "amount", "destination", "digest"] {
        assert_eq!(verified[field], row[field], "{field}");
    }
    assert_eq!(row["reference"], "r1");
}

#[test]
fn an_index_without_transactions_numbers_old_withdrawals_first() {
    let mut gateway = TestGateway::start_with(|config, _| config.rules_version = RulesVersion::V1);
    withdraw_funds(&gateway, 0, 1);
    // The index writes a checkpoint with the first block of each second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gateway.settle_fills();
    let directory = gateway.stop_gateway().join("index-v2/keys");
    std::fs::remove_file(directory.join(bexley_database::SYNCED_BATCH_FILE)).unwrap();
    let database = fjall::Database::builder(directory).open().unwrap();
    let open_keyspace = |name| database.keyspace(name, Default::default).unwrap();
    database.delete_keyspace(open_keyspace("funds")).unwrap();
    open_keyspace("metadata").remove("unindexed_transaction_height_v2").unwrap();
    drop(database);
    withdraw_funds(&gateway, 0, 2);
    gateway.restart_gateway(false);
    wait_until("it is indexed", || gateway.send_call("/v1/withdrawals", None).0 != 503);
    assert_eq!(list_withdrawals(&gateway, "", "amount"), ["1", "2"]);
    assert_eq!(list_withdrawals(&gateway, "", "status"), ["untracked"; 2]);
}

fn parse_atoms(value: &Value) -> i128 {
    value.as_str().unwrap().parse().unwrap()
}

fn parse_totals(side: &Value) -> Totals {
    let rows = side["balances"].as_array().unwrap().iter();
    rows.map(|row| (row["asset"].as_u64().unwrap(), parse_atoms(&row["balance"]))).collect()
}

fn read_ledger_totals(gateway: &TestGateway, account: u32) -> Totals {
    let view = gateway.cluster.lock().chain.get_account(AccountId(account));
    view.iter_totals().map(|(asset, atoms)| (asset.0.into(), atoms)).collect()
}

/// Checks that each page adds up. Returns the opening balances, the rows and the closing balances.
fn read_statement(
    gateway: &TestGateway,
    account: u32,
    query: &str,
) -> (Totals, Vec<Value>, Totals) {
    let path = format!("/v1/accounts/{account}/statement?{query}");
    let mut page = gateway.get_json(&path);
    let (opening, mut rows) = (parse_totals(&page["opening"]), Vec::new());
    let mut totals = opening.clone();
    loop {
        assert_eq!(parse_totals(&page["opening"]), totals);
        for row in page["rows"].as_array().unwrap() {
            let total = totals.entry(row["asset"].as_u64().unwrap()).or_default();
            *total += parse_atoms(&row["amount"]);
            assert_eq!(*total, parse_atoms(&row["balance"]));
            rows.push(row.clone());
        }
        assert_eq!(parse_totals(&page["closing"]), totals);
        let Some(cursor) = page["next_cursor"].as_str() else { return (opening, rows, totals) };
        page = gateway.get_json(&format!("{path}&after={cursor}"));
    }
}

#[test]
fn a_statement_adds_up_to_the_ledger_for_traders_and_fee_accounts() {
    let gateway = TestGateway::start();
    let run_proposal =
        |operation| commit_transaction(&gateway, |chain| chain.create_proposal(operation));
    let accounts = [0, SELLER, BUYER, 3];
    let read_totals = || accounts.map(|account| read_ledger_totals(&gateway, account));
    let read_time = || gateway.cluster.lock().chain.header.timestamp.0 + 1;
    let genesis_totals = read_totals();
    gateway.make_trades(3);
    gateway.settle_fills_after(1_000);
    let (from_us, opening_totals) = (read_time(), read_totals());
    let fee_rates = FeeRates { maker_ppm: -1_000, taker_ppm: 2_000 };
    run_proposal(GovernanceOperation::SetFeeRates { market: MarketId(0), fee_rates });
    withdraw_funds(&gateway, 0, 7);
    run_issuer_operation(&gateway, create_refund(1, 7));
    let owner_key = gateway.cluster.lock().chain.get_account(AccountId(SELLER)).owner_key;
    run_issuer_operation(&gateway, IssuerOperation::Deposit { owner_key, amount: Amount(9) });
    for recipient in [SELLER, BUYER].map(AccountId) {
        let operation =
            OwnerOperation::Transfer { recipient, asset: AssetId(0), amount: Amount(2) };
        commit_transaction(&gateway, |chain| chain.create_command(AccountId(SELLER), operation));
    }
    gateway.make_trades(1);
    run_proposal(GovernanceOperation::SetFeeAccount { account: AccountId(3) });
    let (to_us, closing_totals) = (read_time(), read_totals());
    gateway.make_trades(2);
    gateway.settle_fills_after(1_000);

    let period = format!("from_us={from_us}&to_us={to_us}");
    for (index, account) in accounts.into_iter().enumerate() {
        let whole = read_statement(&gateway, account, "limit=5000");
        assert_eq!((&whole.0, &whole.2), (&genesis_totals[index], &read_totals()[index]));
        assert!(!whole.1.is_empty());
        assert_eq!(read_statement(&gateway, account, "limit=1"), whole);
        let (opening, _, closing) = read_statement(&gateway, account, &period);
        assert_eq!((&opening, &closing), (&opening_totals[index], &closing_totals[index]));
    }
    let rows = json!(read_statement(&gateway, SELLER, &period).1);
    let expected = "withdrawal refund deposit transfer transfer transfer fill rebate fill";
    assert_eq!(list_fields(&rows, "kind").join(" "), expected);
    assert_eq!(list_fields(&rows, "reference")[..3], ["<b>=1", "r1", "r1"]);
    for query in ["from_us=2&to_us=2", "to_us=18446744073709551615", "after=999", "limit=0"] {
        gateway.call(&format!("/v1/accounts/1/statement?{query}"), None, 400);
    }
    gateway.call("/v1/accounts/999/statement", None, 404);
}

#[test]
fn a_statement_opens_correctly_from_stored_balances() {
    let gateway = TestGateway::start_with(|config, settings| {
        (config.rules_version, settings.max_weight_per_second) =
            (RulesVersion::V1, 100_000.try_into().unwrap());
    });
    let mut expected = Vec::new();
    for _ in 0..100 {
        let height = gateway.cluster.lock().chain.header.height;
        expected.push((height, read_ledger_totals(&gateway, BUYER)));
        gateway.make_trades(250);
        gateway.cluster.lock().commit_block(1_000, &[]);
    }
    gateway.settle_fills();
    for (height, totals) in expected.into_iter().step_by(10) {
        let path = format!("/v1/accounts/{BUYER}/statement?after={height}&limit=1");
        assert_eq!(parse_totals(&gateway.get_json(&path)["opening"]), totals, "{height}");
    }
}

#[test]
fn a_statement_from_before_220000_fills_takes_one_call() {
    let gateway = TestGateway::start_with(|_, settings| {
        settings.max_weight_per_second = 1_000_000.try_into().unwrap();
    });
    for _ in 0..44 {
        (0..20).for_each(|_| gateway.make_trades(250));
        gateway.settle_fills();
    }
    let is_answered = |_: &u32| gateway.send_call("/v1/accounts/2/statement", None).0 == 200;
    let call_count = (1..10).find(is_answered).expect("each call continues the previous one");
    assert!(call_count == 1, "the statement took {call_count} calls");
}

#[test]
fn a_busy_accounts_balances_are_stored_before_its_first_statement() {
    let mut gateway = TestGateway::start();
    let fee_account = gateway.cluster.lock().chain.ledger.get_view().parameters.fee_account;
    let accounts = [BUYER, fee_account.0];
    let read_totals = |gateway: &TestGateway| {
        let height = gateway.cluster.lock().chain.header.height;
        (height, accounts.map(|account| read_ledger_totals(gateway, account)))
    };
    let mut expected = Vec::new();
    for _ in 0..17 {
        expected.push(read_totals(&gateway));
        (0..20).for_each(|_| gateway.make_trades(250));
        gateway.settle_fills();
    }
    for is_rebuilt in [false, true] {
        if is_rebuilt {
            gateway.restart_gateway(true);
        }
        for (index, account) in accounts.into_iter().enumerate() {
            wait_until("the balances are stored back to the first 20,000 fills", || {
                let height =
                    gateway.get_index().find_stored_height(AccountId(account), expected[4].0);
                height.unwrap().0 > 0
            });
            for (height, totals) in expected.iter().step_by(8) {
                let path = format!("/v1/accounts/{account}/statement?after={height}&limit=1");
                assert_eq!(parse_totals(&gateway.get_json(&path)["opening"]), totals[index]);
            }
        }
    }
}
