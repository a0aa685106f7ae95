//! Commands that move funds are safe to repeat, and their defaults lose nothing.

use std::{
    fs,
    process::{Command, Stdio},
};

use bexley_client::{ClientOptions, ReceiptStatus, Trader, get_wall_time, sign_request};
use bexley_cluster::keys::load_signer;
use bexley_types::{Amount, AssetId, Request, SECOND_US, Timestamp};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::{TestCluster, wait_until};

fn start_with_account() -> TestCluster {
    start_with_options("")
}

/// It signs the transactions, and writes the journals, of the releases up to 0.3.3.
fn start_under_version_3() -> TestCluster {
    start_with_options("--rules-version 3")
}

fn start_with_options(options: &str) -> TestCluster {
    let test = TestCluster::start(options);
    test.create_key("alice.key");
    test.call("account deposit --key alice.key --asset 0 --amount 1000");
    test
}

fn get_account(test: &TestCluster) -> Value {
    test.call("account show --key alice.key")["account"].clone()
}

fn wait_for_balance(test: &TestCluster, available: u64, locked: u64) {
    let (available, locked) = (available.to_string(), locked.to_string());
    let expected = json!([{ "asset": 0, "available": available, "locked": locked }]);
    wait_until("the balance is the expected one", || get_account(test)["balances"] == expected);
}

fn list_journals(test: &TestCluster) -> Vec<std::path::PathBuf> {
    let chain_id = test.cluster.genesis.compute_chain_id();
    let directory = test.get_path(&format!(".local/share/bexley/payments/{chain_id}"));
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "jsonl")).collect()
}

const PAYMENTS: [&str; 5] = [
    "deposit --amount 100",
    "withdraw --amount 1 --destination bank",
    "transfer --amount 10 --recipient 0",
    "lock --amount 50",
    "unlock --amount 20",
];

#[test]
fn repeats_a_payment_only_under_a_new_idempotency_key() {
    let test = start_with_account();
    for payment in PAYMENTS {
        let command = format!("account {payment} --asset 0 --key alice.key");
        test.call(&command);
        test.assert_call_failure(&command, "the same command executed at height");
        let second = format!("{command} --idempotency-key {}", &payment[..4]);
        assert_eq!(test.call(&second), test.call(&second));
    }
    wait_for_balance(&test, 1000 + 2 * (100 - 1 - 10 - 50 + 20), 2 * (50 - 20));
    test.assert_call_failure(
        "account lock --amount 51 --asset 0 --key alice.key --idempotency-key lock",
        "already names another command",
    );
}

#[test]
fn resumes_a_payment_that_was_killed_before_its_outcome() {
    let test = start_with_account();
    for payment in PAYMENTS {
        let (command, old_paths) =
            (format!("account {payment} --asset 0 --key alice.key"), list_journals(&test));
        let result = test.call(&command);
        // Truncating the last line leaves what a crash during its write would.
        let path = list_journals(&test).into_iter().find(|path| !old_paths.contains(path)).unwrap();
        let text = fs::read(&path).unwrap();
        fs::write(&path, &text[..text.len() - 5]).unwrap();
        assert_eq!(test.call(&command), result, "{payment}");
    }
    wait_for_balance(&test, 1000 + 100 - 1 - 10 - 50 + 20, 50 - 20);
}

#[test]
fn withdraws_once_across_an_outage_and_finds_the_transaction() {
    let test = start_with_account();
    let withdraw = "account withdraw --asset 0 --amount 7 --destination bank --key alice.key";
    test.call("cluster stop --node validator-0,validator-1");
    let old_paths = list_journals(&test);
    let mut command = test.create_command(&format!("{withdraw} --directory net"));
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until("the withdrawal is signed", || {
        let mut paths = list_journals(&test).into_iter().filter(|path| !old_paths.contains(path));
        paths.any(|path| fs::read_to_string(path).unwrap().contains("pending"))
    });
    process.kill().and_then(|()| process.wait()).unwrap();
    for command in ["ledger", "account show --key alice.key"] {
        wait_until("the view is marked as stale", || test.call(command)["is_stale"] == true);
    }
    test.start_nodes(None);
    let result = test.call(withdraw);
    wait_for_balance(&test, 993, 0);

    let digest = result["digest"].as_str().unwrap();
    let found = test.call(&format!("transaction show {digest}"));
    assert_eq!((&found["height"], &found["effect"]), (&result["height"], &json!("applied")));
    let missing = format!("transaction show {} --from-height {}", "00".repeat(32), found["height"]);
    test.assert_call_failure(&missing, "no searched block holds");
}

#[test]
fn refuses_unsafe_arguments_and_expires_keys() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 1 --key alice.key --duration-s 1800000000";
    test.assert_call_failure(lock, "not from 1970");
    let withdraw = "account withdraw --asset 0 --key alice.key";
    test.assert_call_failure(&format!("{withdraw} --amount 1 --destination="), "is empty");
    // A payment that failed is not a repetition.
    for _ in 0..2 {
        let command = format!("{withdraw} --amount 1001 --destination bank");
        test.assert_call_failure(&command, "1001 atoms are required");
    }
    wait_for_balance(&test, 1000, 0);
    let add_key =
        format!("account add-key --key alice.key --public-key {}", test.create_key("bot.key"));
    test.call(&add_key);
    wait_until("the key expires", || get_account(&test)["trading_keys"][0]["expires_at"].is_u64());
    test.call(&format!("{add_key} --no-expiry"));
    wait_until("the key has no expiry", || {
        get_account(&test)["trading_keys"][0]["expires_at"].is_null()
    });
}

#[test]
fn makes_each_of_several_concurrent_identical_payments() {
    let test = start_with_account();
    let transfer = "account transfer --asset 0 --amount 10 --recipient 0 --key alice.key";
    std::thread::scope(|scope| {
        for key in ["a", "b", "c", "c"] {
            let test = &test;
            scope.spawn(move || test.call(&format!("{transfer} --idempotency-key {key}")));
        }
    });
    wait_for_balance(&test, 970, 0);
    test.assert_call_failure(&format!("{transfer} --nonce 0"), "already used");
}

#[test]
fn repeats_a_deposit_after_the_owner_key_is_replaced() {
    let test = start_with_account();
    let account = get_account(&test)["account"].clone();
    let deposit = format!("account deposit --account {account} --asset 0 --amount 5");
    let named_deposit = format!("{deposit} --idempotency-key wire");
    test.call(&deposit);
    let first = test.call(&named_deposit);
    test.create_key("new.key");
    let replace_key = "account set-owner-key --key alice.key --new-key new.key";
    assert_eq!(test.call(replace_key), test.call(replace_key));
    test.assert_call_failure(&deposit, "the same command executed at height");
    assert_eq!(test.call(&named_deposit), first);
    assert_eq!(test.call(&format!("{named_deposit} --issuer-key new.key")), first);
}

#[test]
fn a_success_is_reported_only_once_it_is_recorded() {
    let test = start_with_account();
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    let deposit = "account deposit --asset 0 --amount 5 --key alice.key";
    let first = test.call(deposit);
    edit_journals(&test, |records| records.truncate(1));
    let run_with_size_limit = |byte_count: u64| {
        let command = test.create_command(&format!("{deposit} --directory net"));
        let script = format!("trap '' XFSZ; exec prlimit --fsize={byte_count} \"$@\"");
        let output = (Command::new("sh").args(["-c", &script, "sh"]).arg(command.get_program()))
            .args(command.get_args())
            .current_dir(test.get_path(""))
            .env("XDG_DATA_HOME", test.get_path(".local/share"))
            .output()
            .unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let pending_bytes = fs::metadata(&list_journals(&test)[0]).unwrap().len();
    let message = run_with_size_limit(pending_bytes + 10);
    assert!(message.contains("but that is not recorded"), "{message}");
    assert_eq!(test.call(deposit), first);

    // The file has space for a new payment, but not for its outcome.
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    let message = run_with_size_limit(pending_bytes + 100);
    assert!(message.contains("cannot write") && !message.contains("moved"), "{message}");
    wait_for_balance(&test, 1005, 0);
}

#[test]
fn a_deposit_refuses_two_recipients() {
    let test = start_with_account();
    let deposit = "account deposit --asset 0 --amount 5 --account 1 --owner";
    let owner_key = test.create_key("other.key");
    test.assert_call_failure(&format!("{deposit} {owner_key}"), "--owner excludes --account");
}

#[test]
fn signs_a_distinct_reference_for_each_deposit() {
    let test = start_with_account();
    let references = ["a", "b"].map(|key| {
        let deposit = "account deposit --key alice.key --asset 0 --amount 5";
        let result = test.call(&format!("{deposit} --idempotency-key {key}"));
        let found = test.call(&format!("transaction show {}", result["digest"].as_str().unwrap()));
        found.to_string().split_once("auto-").expect("a generated reference").1[..32].to_owned()
    });
    assert_ne!(references[0], references[1]);
}

#[test]
fn reports_no_success_for_an_unlock_without_an_ack() {
    let test = start_with_account();
    test.call("account lock --asset 0 --amount 50 --key alice.key");
    let (unlock, old_paths) =
        ("account unlock --asset 0 --amount 20 --key alice.key", list_journals(&test));
    test.call(unlock);
    // The journal becomes that of a request that no matcher accepts, beside another client's unlock.
    let path = list_journals(&test).into_iter().find(|path| !old_paths.contains(path)).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let mut record: Value = serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
    record["stage"]["pending"]["signed"]["signature"] = json!("00".repeat(64));
    record["stage"]["pending"]["signed"]["request"]["public_key"] =
        json!(test.create_key("other.key").to_string());
    let directory = path.parent().unwrap();
    fs::remove_dir_all(directory).and_then(|()| fs::create_dir(directory)).unwrap();
    fs::write(&path, record.to_string()).unwrap();
    test.assert_call_failure(unlock, "may be another client's");
}

#[test]
fn a_refused_unlock_ends_once_its_request_expires() {
    let test = start_with_account();
    let unlock = "account unlock --asset 0 --amount 20 --key alice.key";
    let old_paths = list_journals(&test);
    assert!(!test.is_call_successful(unlock), "nothing is locked");
    let path = list_journals(&test).into_iter().find(|path| !old_paths.contains(path)).unwrap();
    test.call("account lock --asset 0 --amount 50 --key alice.key");
    // The journal becomes that of a request which no matcher took before its expiry.
    let text = fs::read_to_string(&path).unwrap();
    let mut record: Value = serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
    let signed = &mut record["stage"]["pending"]["signed"];
    let mut request: Request = serde_json::from_value(signed["request"].take()).unwrap();
    request.request_id ^= 1;
    request.expires_at = Timestamp(get_wall_time().0 - 6 * SECOND_US);
    let signer = load_signer(&test.get_path("alice.key")).unwrap();
    *signed = json!(sign_request(&*signer, &test.cluster.genesis.compute_chain_id(), request));
    fs::write(&path, record.to_string()).unwrap();
    test.assert_call_failure(unlock, "did not settle, and moved no funds: it expired");
    test.call(unlock);
    wait_for_balance(&test, 970, 30);
}

#[test]
fn an_unlock_is_void_after_a_forced_closure() {
    let (test, runtime) = (start_with_account(), Runtime::new().unwrap());
    test.call("account lock --asset 0 --amount 50 --key alice.key");
    let anchor = test.cluster.open_anchor();
    let client = runtime.block_on(anchor.connect_client(ClientOptions::default())).unwrap();
    let signer = load_signer(&test.get_path("alice.key")).unwrap();
    let account = runtime.block_on(client.find_account_id(signer.get_public_key())).unwrap();
    let trader = Trader::new(client.clone(), account.unwrap(), signer);
    let unlock_funds =
        || runtime.block_on(async { trader.unlock_funds(AssetId(0), Amount(7)).await }).unwrap();
    let wait_for_status =
        |receipt| runtime.block_on(client.wait_for_unlock_receipt(receipt)).unwrap().status;
    let list_names = |role| (0..4).map(move |index| format!("{role}-{index}"));
    let kill_nodes = |role| {
        let names = Vec::from_iter(list_names(role)).join(" --node ");
        test.call(&format!("cluster stop --kill --node {names}"));
    };
    let (unlock, old_paths) =
        ("account unlock --asset 0 --amount 20 --key alice.key", list_journals(&test));
    test.call(unlock);
    let settled = unlock_funds();
    assert_eq!(wait_for_status(settled), ReceiptStatus::Settled);

    kill_nodes("validator");
    let voided = unlock_funds();
    kill_nodes("matcher");
    list_names("validator").for_each(|name| test.spawn_node(&name));
    wait_until("the validators answer", || test.is_call_successful("ledger"));
    execute_proposal(&test, "close-epoch --epoch 0 --drain-period-ms 0");
    assert_eq!(
        [voided, settled].map(wait_for_status),
        [ReceiptStatus::Void, ReceiptStatus::Settled]
    );

    // The journal becomes that of an interrupted command whose ack had the void receipt.
    let path = list_journals(&test).into_iter().find(|path| !old_paths.contains(path)).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let mut record: Value = serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
    record["stage"]["pending"]["receipt_sequence"] = json!(voided.sequence);
    fs::write(&path, record.to_string()).unwrap();
    test.assert_call_failure(unlock, "it is void after a forced closure");
}

/// Applies `edit` to the records of each journal file.
fn edit_journals(test: &TestCluster, edit: impl Fn(&mut Vec<Value>)) {
    for path in list_journals(test) {
        let text = fs::read_to_string(&path).unwrap();
        let mut records = text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
        edit(&mut records);
        fs::write(path, records.iter().map(|record| format!("\n{record}")).collect::<String>())
            .unwrap();
    }
}

/// Leaves the files as an earlier release writes them, after this one has indexed none.
fn remove_aliases(test: &TestCluster) {
    edit_journals(test, |records| {
        records
            .iter_mut()
            .for_each(|record| drop(record.as_object_mut().unwrap().remove("arguments")));
    });
    for entry in fs::read_dir(list_journals(test)[0].parent().unwrap()).unwrap() {
        let path = entry.unwrap().path();
        match path.extension().and_then(|extension| extension.to_str()) {
            Some("alias") => fs::remove_file(path).unwrap(),
            Some("json") => fs::write(path, r#"{ "issuer_keys": [], "deposits": [] }"#).unwrap(),
            _ => {}
        }
    }
}

fn execute_proposal(test: &TestCluster, operation: &str) {
    test.call(&format!("governance propose {operation} --output proposal.json"));
    for index in 0..2 {
        test.call(&format!(
            "governance sign proposal.json --key net/keys/governance-{index}.key --output {index}.json"
        ));
    }
    test.call("governance submit proposal.json --approvals 0.json 1.json");
    for name in ["proposal.json", "0.json", "1.json"] {
        fs::remove_file(test.get_path(name)).unwrap();
    }
}

fn replace_keys(test: &TestCluster) {
    test.create_key("new.key");
    test.call("account set-owner-key --key alice.key --new-key new.key");
    fs::rename(test.get_path("new.key"), test.get_path("alice.key")).unwrap();
    let issuer_key = test.create_key("issuer.key");
    execute_proposal(test, &format!("set-issuer --asset 0 --issuer-key {issuer_key}"));
    fs::rename(test.get_path("issuer.key"), test.get_path("net/keys/issuer.key")).unwrap();
}

#[test]
fn finds_an_earlier_releases_journal_after_both_keys_were_replaced() {
    let test = start_under_version_3();
    let deposit = format!("account deposit --account {} --asset 0", get_account(&test)["account"]);
    let commands = ["5 --idempotency-key wire", "7 --idempotency-key pending", "7", "9"]
        .map(|arguments| format!("{deposit} --amount {arguments}"));
    let results = commands.each_ref().map(|command| test.call(command));
    replace_keys(&test);
    test.call("admin upgrade");
    remove_aliases(&test);
    edit_journals(&test, |records| {
        if records[0]["command"]["deposit"]["funds"]["amount"] == "7" {
            records.truncate(1);
        }
    });
    for (command, result) in commands.iter().zip(&results).take(3) {
        assert_eq!(test.call(command), *result, "{command}");
    }
    test.assert_call_failure(&commands[3], "the same command executed at height");
    let other_deposit = "account deposit --account 0 --asset 0 --amount 9";
    test.assert_call_failure(&format!("{other_deposit} --idempotency-key wire"), "another command");
    test.call(other_deposit);
    wait_for_balance(&test, 1000 + 5 + 7 + 7 + 9, 0);
}

#[test]
fn signs_an_unsent_deposit_again_with_the_current_keys() {
    let test = start_under_version_3();
    let account = get_account(&test)["account"].clone();
    let deposit =
        format!("account deposit --account {account} --asset 0 --amount 5 --idempotency-key a");
    test.call(&deposit);
    remove_aliases(&test);
    // The journal becomes that of a deposit that no validator has received.
    edit_journals(&test, |records| {
        records.truncate(1);
        let transaction = &mut records[0]["stage"]["pending"]["transaction"];
        transaction["issuer"]["command"]["deposit_sequence"] = json!(2);
    });
    replace_keys(&test);
    assert_eq!(test.call(&deposit)["effect"]["deposited"]["account"], account);
    wait_for_balance(&test, 1010, 0);
}

#[test]
fn prints_the_first_result_for_a_chosen_nonce_after_the_repetition_window() {
    let test = start_with_account();
    let transfer = "account transfer --asset 0 --amount 10 --recipient 0 --key alice.key --nonce 0";
    let first = test.call(transfer);
    edit_journals(&test, |records| records.last_mut().unwrap()["recorded_at"] = json!(0));
    assert_eq!(test.call(transfer), first);
}

#[test]
fn repeats_a_lock_by_its_nonce_on_another_machine() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 10 --key alice.key --nonce 0";
    let first = test.call(lock);
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    assert_eq!(test.call(lock), first);
}

#[test]
fn reports_a_repeated_lock_as_applied_only_if_the_deadline_covers_its_duration() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 10 --key alice.key --nonce 0 --duration-s";
    let first = test.call(&format!("{lock} 6000"));
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    test.assert_call_failure(&format!("{lock} 7000"), "do not lock again");
    test.call("account set-lock-deadline --key alice.key --duration-s 7000");
    assert_eq!(test.call(&format!("{lock} 7000")), first);
    wait_for_balance(&test, 990, 10);
}

/// Leaves the journal of a `lock --duration-s 7000` that executed 1,000 s after it was signed.
fn execute_delayed_lock(test: &TestCluster, lock: &str) -> Value {
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    let result = test.call(&format!("{lock} --duration-s 6000"));
    edit_journals(test, |records| {
        records.truncate(1);
        records[0]["command"]["lock"]["duration_s"] = json!(7000);
    });
    result
}

#[test]
fn a_resumed_lock_that_executed_late_gets_its_whole_duration() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 10 --key alice.key --idempotency-key a";
    let first = execute_delayed_lock(&test, lock);
    assert_eq!(test.call(&format!("{lock} --duration-s 7000")), first);
    wait_until("the deadline is raised", || {
        get_account(&test)["lock_deadline"].as_u64().unwrap() >= 7000 * SECOND_US
    });
    wait_for_balance(&test, 990, 10);
}

#[test]
fn a_resumed_lock_does_not_undo_a_later_deadline() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 10 --key alice.key --idempotency-key a";
    execute_delayed_lock(&test, lock);
    test.call("account set-lock-deadline --key alice.key --duration-s 1000");
    for _ in 0..2 {
        test.assert_call_failure(&format!("{lock} --duration-s 7000"), "do not lock again");
    }
    wait_until("no further command has executed", || get_account(&test)["next_nonce"] == 2);
}

#[test]
fn a_resumed_lock_with_a_nonce_fails_if_it_executed_late() {
    let test = start_with_account();
    let lock = "account lock --asset 0 --amount 10 --key alice.key --idempotency-key a --nonce 0";
    execute_delayed_lock(&test, lock);
    for _ in 0..2 {
        test.assert_call_failure(&format!("{lock} --duration-s 7000"), "do not lock again");
    }
    wait_for_balance(&test, 990, 10);
}

#[test]
fn distinguishes_deposits_of_one_sequence_by_their_reference() {
    let test = start_with_account();
    let deposit = "account deposit --asset 0 --amount 5 --key alice.key --deposit-sequence 1";
    let first = test.call(deposit);
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    test.assert_call_failure(
        deposit,
        &format!("equal deposit {}", first["digest"].as_str().unwrap()),
    );
    test.assert_call_failure(&format!("{deposit} --reference other"), "already used");
    wait_for_balance(&test, 1005, 0);
}

#[test]
fn a_sequence_and_a_reference_identify_a_deposit_under_any_idempotency_key() {
    let test = start_with_account();
    let deposit = "account deposit --asset 0 --amount 5 --key alice.key --deposit-sequence";
    let first = test.call(&format!("{deposit} 1 --reference wire --idempotency-key a"));
    for options in ["", "--idempotency-key b"] {
        assert_eq!(test.call(&format!("{deposit} 1 --reference wire {options}")), first);
    }
    test.assert_call_failure(&format!("{deposit} 1 --reference wire"), "new --deposit-sequence");
    test.call(&format!("{deposit} 2 --idempotency-key c"));
    test.assert_call_failure(&format!("{deposit} 2 --idempotency-key d"), "already used");
    wait_for_balance(&test, 1010, 0);
}

#[test]
fn a_reference_with_an_invisible_character_fails_and_leaves_its_idempotency_key_free() {
    let test = start_with_account();
    let deposit = "account deposit --asset 0 --amount 5 --key alice.key --idempotency-key a";
    test.assert_call_failure(&format!("{deposit} --reference \u{feff}wire"), "nothing was sent");
    test.call(&format!("{deposit} --reference wire"));
    wait_for_balance(&test, 1005, 0);
}

#[test]
fn a_deposit_that_is_repeated_under_a_new_issuer_key_reports_the_executed_digest() {
    let test = start_with_account();
    let deposit =
        "account deposit --account 1 --asset 0 --amount 5 --deposit-sequence 1 --reference wire";
    let first = test.call(deposit);
    replace_keys(&test);
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    assert_eq!(test.call(deposit), first);
}

#[test]
fn a_withdrawal_with_a_used_nonce_is_looked_up_whatever_its_destination() {
    let test = TestCluster::start("");
    let withdrawal = "account withdraw --account 2 --asset 0 --amount 1 --nonce 0 --destination";
    for character in ['\u{feff}', '\u{1d173}'] {
        let output = test
            .create_command(&format!("{withdrawal} {character}bank --directory net"))
            .output()
            .unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains("invisible") && !message.contains("unknown"), "{message}");
    }
    test.call(&format!("{withdrawal} bank"));
    test.assert_call_failure(&format!("{withdrawal} \u{feff}bank"), "already used");
}

#[test]
fn an_uncredited_deposit_is_not_reported_as_a_repetition() {
    let test = start_with_account();
    let deposit = "account deposit --asset 0 --amount 5 --key alice.key --deposit-sequence 1";
    test.call(deposit);
    let arguments = format!("{deposit} --reference wire --directory net");
    let output = test.create_command(&arguments).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("by another command") && !message.contains("pay once"), "{message}");
    test.assert_call_failure(deposit, "new --deposit-sequence");
}

#[test]
fn repeats_a_deposit_by_its_sequence_on_another_machine_after_an_owner_key_change() {
    let test = start_with_account();
    let account = get_account(&test)["account"].clone();
    let deposit = format!("account deposit --account {account} --asset 0 --deposit-sequence 1");
    let first = test.call(&format!("{deposit} --amount 5 --reference a"));
    test.create_key("new.key");
    test.call("account set-owner-key --key alice.key --new-key new.key");
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    for terms in ["--amount 6 --reference a", "--amount 5 --reference b"] {
        test.assert_call_failure(&format!("{deposit} {terms}"), "already used");
    }
    assert_eq!(test.call(&format!("{deposit} --amount 5 --reference a")), first);
}

#[test]
fn repeats_a_deposit_to_an_account_for_its_replaced_owner_key() {
    let test = start_with_account();
    let account = get_account(&test)["account"].clone();
    let deposit = "account deposit --asset 0 --amount 5 --deposit-sequence 1";
    let first = test.call(&format!("{deposit} --account {account}"));
    let [_, other_key] = ["new.key", "other.key"].map(|name| test.create_key(name));
    test.call("account set-owner-key --key alice.key --new-key new.key");
    fs::remove_dir_all(test.get_path(".local")).unwrap();
    test.assert_call_failure(&format!("{deposit} --owner {other_key}"), "already used");
    let old_key = load_signer(&test.get_path("alice.key")).unwrap().get_public_key();
    let expected = format!("equal deposit {}", first["digest"].as_str().unwrap());
    test.assert_call_failure(&format!("{deposit} --owner {old_key}"), &expected);
}

#[test]
fn a_deposit_credits_its_account_after_a_concurrent_owner_key_change() {
    let test = start_with_account();
    let account = get_account(&test)["account"].clone();
    let deposit = format!("account deposit --account {account} --asset 0 --amount 5");
    // The ledger refuses the deposit while the issuer key is frozen, so it stays pending.
    execute_proposal(&test, "freeze-issuer --asset 0");
    let old_paths = list_journals(&test);
    test.assert_call_failure(&deposit, "the outcome is unknown");
    let path = list_journals(&test).into_iter().find(|path| !old_paths.contains(path)).unwrap();
    let record: Value = serde_json::from_str(&fs::read_to_string(path).unwrap()).unwrap();
    let transaction =
        serde_json::from_value(record["stage"]["pending"]["transaction"].clone()).unwrap();
    test.create_key("new.key");
    test.call("account set-owner-key --key alice.key --new-key new.key");
    let issuer_key = load_signer(&test.get_path("net/keys/issuer.key")).unwrap().get_public_key();
    execute_proposal(&test, &format!("set-issuer --asset 0 --issuer-key {issuer_key}"));
    let submit =
        async { Ok(test.cluster.connect_client().await?.submit_transaction(transaction).await?) };
    let success = bexley_terminal::block_on(submit).unwrap();
    assert_eq!(json!(success.effect)["deposited"]["account"], account);
    assert_eq!(test.call(&deposit)["height"], json!(success.height));
}

#[test]
fn an_idempotency_key_pays_once_on_every_machine() {
    let test = start_with_account();
    for payment in &PAYMENTS[..4] {
        let command = format!(
            "account {payment} --asset 0 --key alice.key --idempotency-key {}",
            &payment[..4]
        );
        let first = test.call(&command);
        fs::remove_dir_all(test.get_path(".local")).unwrap();
        test.assert_call_failure(
            &command.replace("--amount ", "--amount 1"),
            "names another command",
        );
        assert_eq!(test.call(&command), first, "{payment}");
    }
    wait_for_balance(&test, 1000 + 100 - 1 - 10 - 50, 50);
}

#[test]
fn resumes_the_payments_of_rules_version_3_after_the_activation() {
    let test = start_under_version_3();
    let commands = PAYMENTS.map(|payment| format!("account {payment} --asset 0 --key alice.key"));
    let results = Vec::from_iter(commands[..4].iter().map(|command| test.call(command)));
    edit_journals(&test, |records| records.truncate(1));
    test.call("admin upgrade");
    for (command, result) in commands.iter().zip(results) {
        assert_eq!(test.call(command), result, "{command}");
    }
    wait_for_balance(&test, 1000 + 100 - 1 - 10 - 50, 50);
}

#[test]
fn only_the_issuers_keys_decrypt_destinations_and_a_replacement_loses_none() {
    let test = start_with_account();
    // Returns the digest, and whether the command warned.
    let withdraw = |destination: &str| {
        let arguments = format!(
            "account withdraw --asset 0 --amount 1 --key alice.key --destination {destination} --directory net --json"
        );
        let output = test.create_command(&arguments).output().unwrap();
        let digest = serde_json::from_slice::<Value>(&output.stdout).unwrap()["digest"].take();
        (
            digest.as_str().unwrap().to_owned(),
            String::from_utf8(output.stderr).unwrap().contains("public for ever"),
        )
    };
    let (first, has_warned) = withdraw("=IBAN-1");
    assert!(
        !has_warned
            && !test.call(&format!("transaction show {first}")).to_string().contains("IBAN")
    );
    let public_key = test.create_key("payouts.key");
    test.call(&format!("withdrawal set-encryption-key --asset 0 --public-key {public_key}"));
    let (second, _) = withdraw("IBAN-2");
    test.call("withdrawal set-encryption-key --asset 0 --remove");
    assert!(withdraw("IBAN-3").1);

    assert_eq!(test.call(&format!("withdrawal show {first}"))["destination"], "=IBAN-1");
    test.assert_call_failure(&format!("withdrawal show {second}"), &public_key);
    let export_destinations = |options: &str| {
        let mut destinations = Vec::new();
        wait_until("the archive has each withdrawal", || {
            test.call(&format!(
                "export withdrawals --output out.csv --proof-directory proofs {options}"
            ));
            let text = fs::read_to_string(test.get_path("out.csv")).unwrap();
            destinations =
                text.lines().skip(1).map(|row| row.split(',').nth(5).unwrap().to_owned()).collect();
            destinations.len() == 3
        });
        destinations
    };
    let keys = "--decryption-key net/keys/issuer.key --decryption-key payouts.key";
    assert_eq!(export_destinations(keys), ["'=IBAN-1", "IBAN-2", "IBAN-3"]);
    assert!(export_destinations("")[1].starts_with(&format!("encrypted:{public_key}")));
    assert_eq!(
        test.call(&format!("proof verify proofs/withdrawal-2.json {keys}"))["destination"],
        "IBAN-2"
    );
    assert!(
        !fs::read_to_string(test.get_path("proofs/withdrawal-2.json")).unwrap().contains("IBAN")
    );
    // A refund needs no decryption.
    test.call(&format!("withdrawal refund {second}"));
    wait_for_balance(&test, 998, 0);
}

/// Returns the command that revokes a new trading key, and one that places an order with it.
fn add_trading_key(test: &TestCluster) -> (String, String) {
    let public_key = test.create_key("bot.key");
    test.call(&format!("account add-key --account 1 --public-key {public_key}"));
    let order = "order place --account 1 --key bot.key --market 0 --side buy --price-ticks 100 --quantity-lots 1";
    (format!("account revoke-key --account 1 --public-key {public_key}"), order.into())
}

#[test]
fn a_revocation_under_rules_version_3_fails_until_the_matchers_have_it() {
    let test = TestCluster::start("--rules-version 3");
    let (revoke, order) = add_trading_key(&test);
    test.call("cluster stop --node matcher-0,matcher-1");
    test.assert_call_failure(&revoke, "the key may still trade");
    test.start_nodes(None);
    test.call(&revoke);
    test.assert_call_failure(&order, "nor a valid trading key");
}

#[test]
fn a_revocation_suspends_its_key_while_the_validators_are_down() {
    let test = TestCluster::start("");
    let (revoke, order) = add_trading_key(&test);
    // The ledger lease stops no cancel, so only the suspension refuses this one.
    let cancel = "order cancel-all --account 1 --key bot.key";
    test.call(cancel);
    test.call("cluster stop --node validator-0,validator-1");
    test.assert_call_failure(&revoke, "the key is suspended, but");
    test.assert_call_failure(cancel, "nor a valid trading key");
    test.start_nodes(None);
    test.call(&revoke);
    wait_until("the matchers take orders", || {
        test.is_call_successful(&order.replace("--key bot.key", ""))
    });
    test.assert_call_failure(&order, "nor a valid trading key");
}

#[test]
fn a_revocation_without_matchers_succeeds_once_their_lease_has_ended() {
    let test = TestCluster::start("");
    let (revoke, order) = add_trading_key(&test);
    test.call("cluster stop --node matcher-0,matcher-1");
    let started_at = std::time::Instant::now();
    test.call(&revoke);
    assert!(started_at.elapsed().as_micros() > bexley_types::DEFAULT_LEDGER_LEASE_US.into());
    test.start_nodes(None);
    assert!(!test.is_call_successful(&order));
}

#[test]
fn sets_and_shows_the_cancel_after_a_closure() {
    let test = TestCluster::start("");
    for (option, expected) in [("--timeout-s 7", json!(7 * SECOND_US)), ("--remove", json!(null))] {
        test.call(&format!("account set-cancel-after-closure --account 1 {option}"));
        let settings = &test.call("account show --account 1")["settings"];
        assert_eq!(settings.get("cancel_after_closure_us"), Some(&expected));
    }
}

#[test]
fn fails_each_run_of_a_deposit_that_credited_a_replaced_owner_key() {
    let test = start_with_account();
    let account = get_account(&test)["account"].clone();
    test.create_key("new.key");
    test.call("account set-owner-key --key alice.key --new-key new.key");
    for (options, expected_balance) in
        [("--deposit-sequence 1", 5), ("--idempotency-key wire", 10), ("", 15)]
    {
        fs::remove_dir_all(test.get_path(".local")).unwrap();
        let deposit = format!("account deposit --asset 0 --amount 5 --reference wire {options}");
        // It signs what a deposit does that read the owner key before the replacement.
        let result = test.call(&format!("{deposit} --key alice.key"));
        let text = fs::read_to_string(&list_journals(&test)[0]).unwrap();
        let mut record: Value = serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
        record["arguments"] = record["command"].clone();
        record["arguments"]["deposit"]["owner"] = json!({ "account": account });
        fs::remove_dir_all(test.get_path(".local")).unwrap();
        // A run that cannot sign creates the journal file, whose content that pending record replaces.
        let deposit = format!("{deposit} --account {account}");
        assert!(!test.is_call_successful(&format!("{deposit} --issuer-key new.key")));
        edit_journals(&test, |records| *records = vec![record.clone()]);

        let credited_account = &result["effect"]["deposited"]["account"];
        let expected = format!("credited account {credited_account}, not --account {account}");
        for _ in 0..2 {
            test.assert_call_failure(&deposit, &expected);
        }
        if options.starts_with("--deposit-sequence") {
            fs::remove_dir_all(test.get_path(".local")).unwrap();
            test.assert_call_failure(&deposit, &expected);
        }
        wait_for_balance(&test, expected_balance, 0);
    }
    let balances = &test.call("account show --key new.key")["account"]["balances"];
    assert_eq!(balances[0]["available"], "1000");
}

#[test]
fn the_ledger_command_shows_the_lease_and_the_encryption_keys() {
    let test = TestCluster::start("--ledger-lease-ms 30000");
    let public_key = test.create_key("payouts.key");
    test.call(&format!("withdrawal set-encryption-key --asset 0 --public-key {public_key}"));
    test.call("withdrawal set-encryption-key --asset 1 --remove");
    let issuer_key = &test.call("ledger")["assets"][2]["asset"]["issuer_key"];
    let expected =
        json!({ "ledger_lease_us": 30_000_000, "encryption_keys": [public_key, null, issuer_key] });
    wait_until("the settings are reported", || test.call("ledger")["settings"] == expected);
    wait_until("the text has the settings", || {
        let text = test.run_text("ledger --directory net");
        text.contains("ledger_lease_us 30000000,") && text.contains(&public_key)
    });
    // One validator answers, and the settings need two.
    test.call("cluster stop --kill --node validator-1,validator-2,validator-3");
    assert_eq!(test.call("ledger")["settings"], Value::Null);
    assert!(test.run_text("ledger --directory net").contains("ledger_lease_us unavailable,"));
}

#[test]
fn the_ledger_command_shows_no_lease_or_encryption_key_under_version_3() {
    let test = TestCluster::start("--rules-version 3");
    let expected = json!({ "ledger_lease_us": null, "encryption_keys": [null, null, null] });
    wait_until("the settings are reported", || test.call("ledger")["settings"] == expected);
}
