//! Runs the table of payment cases, which all clients share, through the commands and the SDK.

use std::{
    collections::HashMap,
    fs,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
};

use bexley_client::{
    ClientError, ClientOptions, Payment, PaymentStore, PendingPayment, SequenceChoice,
};
use bexley_cluster::keys::load_signer;
use bexley_types::{
    AccountId, Amount, AssetId, IssuerOperation, KeyedOperation, OwnerOperation, SECOND_US,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::{TestCluster, wait_until};

/// The text of each error, and the outcome that it stands for.
const OUTCOMES: [(&str, &str); 7] = [
    ("atoms are required", "insufficient_funds"),
    ("already names another command", "conflict"),
    ("IdempotencyKeyConflict", "conflict"),
    ("invisible character", "refused"),
    ("may be this payment or another", "ambiguous"),
    ("do not lock again", "short_lock"),
    ("the store was interrupted", "unknown"),
];

struct Case<'a> {
    test: &'a TestCluster,
    account: u64,
    key_file: String,
    sequence: u64,
    /// By machine and key.
    stores: Mutex<HashMap<String, Option<PendingPayment>>>,
}

/// Keeps only its first pending payment if there is a `fault`, as after a crash.
struct FaultyStore<'a> {
    pending: Option<PendingPayment>,
    fault: Option<&'a str>,
}

impl PaymentStore for FaultyStore<'_> {
    type Error = ClientError;

    fn load_pending(&mut self) -> Result<Option<PendingPayment>, ClientError> {
        Ok(self.pending.clone())
    }

    fn save_pending(&mut self, pending: Option<&PendingPayment>) -> Result<(), ClientError> {
        if self.fault.is_none() || self.pending.is_none() {
            self.pending = pending.cloned();
        }
        match self.fault {
            Some("unsent") => Err(ClientError::NotFound("the store was interrupted".into())),
            _ => Ok(()),
        }
    }
}

impl Case<'_> {
    fn get_key(&self, step: &Value) -> Option<String> {
        step["key"].as_str().map(|key| format!("{}-{key}", self.account))
    }

    fn pay_with_command(&self, step: &Value) -> Result<(), String> {
        let Self { test, account, key_file, .. } = self;
        let arguments = match step["type"].as_str().unwrap() {
            "transfer" => format!("transfer --key {key_file} --recipient 0"),
            "withdraw" => {
                let destination = step["destination"].as_str().unwrap();
                format!("withdraw --key {key_file} --destination {destination}")
            }
            "lock" => format!("lock --key {key_file} --duration-s {}", step["duration_s"]),
            "deposit" => format!("deposit --account {account}"),
            _ => format!("deposit --key {key_file}"),
        };
        let amount = &step["amount"];
        let mut command = test.create_command(&format!(
            "account {arguments} --asset 0 --amount {amount} --directory net"
        ));
        command.args(self.get_key(step).map(|key| format!("--idempotency-key={key}")));
        if step["has_sequence"] == true {
            command.arg(format!("--deposit-sequence={}", self.sequence));
        }
        let directory =
            test.get_path(&format!("{account}{}", step["machine"].as_str().unwrap_or("A")));
        let chain_id = test.cluster.genesis.compute_chain_id();
        let list_journals = || {
            let entries = fs::read_dir(directory.join(format!("bexley/payments/{chain_id}")));
            let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
            Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == "jsonl")))
        };
        let old_paths = list_journals();
        let output = command.env("XDG_DATA_HOME", &directory).output().unwrap();
        if step["fault"] == "lost_reply" {
            let path = list_journals().into_iter().find(|it| !old_paths.contains(it)).unwrap();
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.trim_start().lines().next().unwrap()).unwrap();
        }
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn pay_with_sdk(&self, step: &Value) -> Result<(), String> {
        let runtime = Runtime::new().unwrap();
        let anchor = self.test.cluster.open_anchor();
        let client = runtime.block_on(anchor.connect_client(ClientOptions::default())).unwrap();
        let (account, asset) = (AccountId(self.account as u32), AssetId(0));
        let amount = Amount(step["amount"].as_u64().unwrap());
        let owner = load_signer(&self.test.get_path(&self.key_file)).unwrap();
        let issuer = load_signer(&self.test.get_path("net/keys/issuer.key")).unwrap();
        let lock_duration_us = step["duration_s"].as_u64().map(|it| it * SECOND_US);
        let by_owner = |operation| (&owner, KeyedOperation::Owner { account, operation });
        let by_issuer = |operation| {
            (&issuer, KeyedOperation::Issuer { asset, operation, reference: String::new() })
        };
        let (signer, operation) = match step["type"].as_str().unwrap() {
            "transfer" => {
                by_owner(OwnerOperation::Transfer { recipient: AccountId(0), asset, amount })
            }
            "withdraw" => {
                let destination = step["destination"].as_str().unwrap().into();
                by_owner(OwnerOperation::Withdraw { asset, amount, destination })
            }
            "lock" => {
                let lock_deadline = client.get_ledger_time().add_us(lock_duration_us.unwrap());
                by_owner(OwnerOperation::Lock { asset, amount, lock_deadline })
            }
            "deposit" => by_issuer(IssuerOperation::DepositToAccount { account, amount }),
            _ => by_issuer(IssuerOperation::Deposit { owner_key: owner.get_public_key(), amount }),
        };
        let sequence = match step["has_sequence"] == true {
            true => SequenceChoice::Chosen(self.sequence),
            false => SequenceChoice::Any,
        };
        let idempotency_key = self.get_key(step);
        let payment = Payment { operation, idempotency_key, sequence, lock_duration_us };
        let name = format!("{} {}", step["machine"].as_str().unwrap_or("A"), step["key"]);
        let pending = self.stores.lock().unwrap().remove(&name).flatten();
        let mut store = FaultyStore { pending, fault: step["fault"].as_str() };
        let result = runtime.block_on(client.execute_payment(&**signer, &payment, &mut store));
        self.stores.lock().unwrap().insert(name, store.pending);
        result.map(drop).map_err(|error| format!("{error} ({error:?})"))
    }

    fn run_step(&self, step: &Value, pay: Payer) {
        if let Some(command) = step["command"].as_str() {
            let command = (command.replace("KEY_FILE", &self.key_file))
                .replace("NEW_KEY_PATH", &format!("new-{}", self.key_file))
                .replace("ACCOUNT", &self.account.to_string())
                .replace("SEQUENCE", &self.sequence.to_string());
            self.test.call(&format!("account {command}"));
            return;
        }
        let (is_done, payment_count) = (AtomicBool::new(false), AtomicU32::new(0));
        let pay_concurrently = |amount: &Value| {
            while !is_done.load(Relaxed) {
                let key = format!("{}{}", step["key"], payment_count.fetch_add(1, Relaxed));
                pay(self, &json!({ "type": "transfer", "amount": amount, "key": key })).unwrap();
            }
        };
        let result = thread::scope(|scope| {
            for amount in [step.get("concurrent_amount"); 2].into_iter().flatten() {
                scope.spawn(move || pay_concurrently(amount));
            }
            let result = pay(self, step);
            is_done.store(true, Relaxed);
            result
        });
        let outcome = result.as_ref().map_or_else(
            |error| OUTCOMES.iter().find(|it| error.contains(it.0)).map_or("other", |it| it.1),
            |()| "success",
        );
        if step.get("fault").is_none() {
            assert_eq!(outcome, step["expected"], "{step}: {result:?}");
        }
    }
}

type Payer = fn(&Case, &Value) -> Result<(), String>;

fn run_cases(abilities: &[&str], pay: Payer) {
    let table: Value =
        serde_json::from_str(include_str!("../../../../tests/payment-cases.json")).unwrap();
    let test = &TestCluster::start("");
    for (index, case) in table["cases"].as_array().unwrap().iter().enumerate() {
        if case["requires"].as_str().is_some_and(|it| !abilities.contains(&it)) {
            continue;
        }
        println!("{}", case["name"]);
        let key_file = format!("{index}.key");
        test.create_key(&key_file);
        test.create_key(&format!("new-{key_file}"));
        let atoms = &table["initial_atoms"];
        let deposit =
            test.call(&format!("account deposit --key {key_file} --asset 0 --amount {atoms}"));
        let account = deposit["effect"]["deposited"]["account"].as_u64().unwrap();
        let read_ledger = || test.call("ledger");
        wait_until("the ledger has the deposit", || {
            read_ledger()["height"].as_u64() >= deposit["height"].as_u64()
        });
        let sequence = read_ledger()["assets"][0]["next_deposit_sequence"].as_u64().unwrap();
        let state = Case { test, account, key_file, sequence, stores: Mutex::default() };
        case["steps"].as_array().unwrap().iter().for_each(|step| state.run_step(step, pay));
        wait_until(&format!("the balance is {}", case["balance"]), || {
            let view = test.call(&format!("account show --account {account}"));
            let balance = &view["account"]["balances"][0];
            (case["balance"].as_object().unwrap().iter()).all(|(name, atoms)| {
                balance[name].as_str().unwrap_or("0").parse() == Ok(atoms.as_u64().unwrap())
            })
        });
    }
}

#[test]
fn the_commands_give_each_case_its_outcome() {
    run_cases(&["owner_deposit", "sequence"], |case, step| case.pay_with_command(step));
}

#[test]
fn the_sdk_gives_each_case_its_outcome() {
    run_cases(&["owner_deposit", "sequence", "unsent"], |case, step| case.pay_with_sdk(step));
}
