//! Automatic locks and sub-accounts, from a new key to the audit.

use bexley_client::{ClientError, ClientOptions, Payment, PaymentStore, PendingPayment};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::{AccountId, Amount, AssetId, KeyedOperation, OwnerOperation};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::support::TestCluster;

/// Returns the available and the locked atoms of asset 0.
fn get_funds(test: &TestCluster, selector: &str) -> [u64; 2] {
    let balance = &test.call(&format!("account show {selector}"))["account"]["balances"][0];
    ["available", "locked"].map(|name| balance[name].as_str().map_or(0, |it| it.parse().unwrap()))
}

#[test]
fn a_family_funds_its_strategies_trades_pays_and_changes_its_key() {
    let test = TestCluster::start("");
    let (parent, child) = ("--key a.key", "--key a.key --subaccount maker");
    test.create_key("a.key");
    test.call("account deposit --key a.key --asset 0 --amount 1000000");
    test.call("account enable-automatic-lock --key a.key");
    test.assert_call_failure(&format!("account show {child}"), "no sub-account named");
    test.assert_call_failure("account create-subaccount --key a.key --name A", "a-z");
    for _ in 0..2 {
        let report = test.call("account create-subaccount --key a.key --name maker");
        assert_eq!(report["effect"]["subaccount_created"]["account"], 6);
    }
    let settings = test.call(&format!("account show {child}"))["settings"].clone();
    assert_eq!((&settings["parent"], &settings["has_automatic_lock"]), (&json!(5), &json!(true)));

    // Equal deposits to accounts with one owner key are separate payments.
    for selector in ["--account 5", "--account 6", "--key a.key --subaccount maker --reference b"] {
        test.call(&format!("account deposit {selector} --asset 0 --amount 7"));
    }
    let funding = "account move-locked --key a.key --recipient maker --asset 0 --amount 500000 \
                   --idempotency-key first";
    assert_eq!(test.call(funding), test.call(funding));
    assert_eq!([parent, child].map(|it| get_funds(&test, it)), [[0, 500_007], [0, 500_014]]);
    let stranger = "account move-locked --key a.key --recipient 1 --asset 0 --amount 1";
    test.assert_call_failure(stranger, "not another account of the sender's family");

    let order = "--market 0 --price-ticks 100 --quantity-lots 1";
    test.call(&format!("order place {child} --side buy {order}"));
    assert_eq!(test.place_order(1, "sell", 1)["filled_lots"], 1);

    let withdrawal = "account withdraw --key a.key --asset 0 --destination bank --amount";
    let payment = format!("{withdrawal} 7 --idempotency-key second");
    assert_eq!(test.call(&payment), test.call(&payment));
    test.assert_call_failure(&format!("{withdrawal} 500001"), "the account's lock is automatic");
    assert_eq!(get_funds(&test, parent), [0, 500_000]);

    test.create_key("b.key");
    test.assert_call_failure(
        &format!("account set-owner-key {child} --new-key b.key"),
        "its parent",
    );
    test.call("account set-owner-key --key a.key --new-key b.key");
    test.assert_call_failure("order cancel-all --key a.key --account 6", "neither the owner key");
    test.call(
        "account move-locked --key b.key --subaccount maker --recipient 5 --asset 0 --amount 1",
    );

    for account in [5, 6] {
        test.call(&format!("export statement --account {account} --output {account}.csv"));
    }
    test.call("audit --rematch");
}

/// Calls its function between a payment's signing and its unlock.
struct InterruptingStore<F>(Option<F>);

impl<F: FnOnce()> PaymentStore for InterruptingStore<F> {
    type Error = ClientError;

    fn load_pending(&mut self) -> Result<Option<PendingPayment>, ClientError> {
        Ok(None)
    }

    fn save_pending(&mut self, pending: Option<&PendingPayment>) -> Result<(), ClientError> {
        if let Some(interrupt) = self.0.take_if(|_| pending.is_some()) {
            interrupt();
        }
        Ok(())
    }
}

#[test]
fn concurrent_repetitions_of_a_payment_unlock_its_shortfall_once() {
    let test = TestCluster::start("");
    test.call("account enable-automatic-lock --account 0");
    let [_, locked] = get_funds(&test, "--account 0");
    let account = AccountId(0);
    let seed = derive_test_seed(test.cluster.manifest.account_seed, account);
    let signer = NativeCrypto.create_ed25519_signer(&seed);
    let operation =
        OwnerOperation::Transfer { recipient: AccountId(1), asset: AssetId(0), amount: Amount(7) };
    let mut payment = Payment::new(KeyedOperation::Owner { account, operation });
    payment.idempotency_key = Some("a".into());
    let transfer =
        "account transfer --account 0 --recipient 1 --asset 0 --amount 7 --idempotency-key a";
    let mut repetition = None;
    let mut store = InterruptingStore(Some(|| repetition = Some(test.call(transfer))));
    let paid = Runtime::new().unwrap().block_on(async {
        let client = test.cluster.open_anchor().connect_client(ClientOptions::default()).await;
        client.unwrap().execute_payment(&*signer, &payment, &mut store).await.unwrap()
    });
    assert_eq!(repetition.unwrap()["digest"], paid.digest.to_string());
    assert_eq!(get_funds(&test, "--account 0"), [0, locked - 7]);
}
