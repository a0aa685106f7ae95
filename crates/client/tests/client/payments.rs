//! A payment executes once, under rules versions 3 and 4 and across the activation.

use std::time::Duration;

use bexley_client::{
    ClientError, ClientOptions, FinalPayment, FinalTransaction, Payment, PaymentMismatch,
    PendingPayment, SequenceChoice, derive_idempotency_key, sign_deposit, sign_keyed_command,
};
use bexley_crypto::{CryptoProvider, NativeCrypto};
use bexley_ledger::fixtures::derive_fixture_seed;
use bexley_types::{
    AccountId, Amount, AssetId, Deposit, ErrorCode, GovernanceOperation, IssuerOperation,
    KeyedOperation, LedgerTime, OwnerOperation, RulesActivation, RulesVersion, SECOND_US,
    TransactionEffect, TransactionError,
};

use crate::{
    ledger::create_short_timeout_options,
    mock::*,
    outcomes::{create_trader, get_next_nonce},
};

const VERSIONS: [RulesVersion; 2] = [RulesVersion::V3, RulesVersion::V4];
const RECIPIENT: AccountId = AccountId(2);
const HOUR_US: u64 = 3_600 * SECOND_US;

fn create_transfer(atoms: u64) -> OwnerOperation {
    OwnerOperation::Transfer { recipient: RECIPIENT, asset: AssetId(0), amount: Amount(atoms) }
}

pub fn create_payment(operation: OwnerOperation) -> Payment {
    Payment::new(KeyedOperation::Owner { account: AccountId(1), operation })
}

fn get_received_atoms(cluster: &MockCluster) -> u64 {
    let get_atoms =
        |state: &ClusterState, account| state.chain.get_account(account).balances[0].available.0;
    cluster.read(|state| get_atoms(state, RECIPIENT) - get_atoms(state, AccountId(3)))
}

/// Each call has a new client, as another process does.
pub async fn execute_payment(
    cluster: &MockCluster,
    payment: &Payment,
    store: &mut Option<PendingPayment>,
) -> Result<FinalPayment, ClientError> {
    let signer = cluster.read(|state| match payment.operation {
        KeyedOperation::Owner { account, .. } => state.chain.genesis.create_owner(account),
        KeyedOperation::Issuer { .. } => state.chain.genesis.issuer.clone(),
    });
    cluster.connect().await.execute_payment(&*signer, payment, store).await
}

/// Returns the store after an unknown outcome, as a restart reads it.
pub async fn fail_payment(
    cluster: &MockCluster,
    payment: &Payment,
    fault: Fault,
) -> Option<PendingPayment> {
    let mut store = None;
    cluster.set_fault(VALIDATORS, fault);
    let result = execute_payment(cluster, payment, &mut store).await;
    assert!(matches!(result, Err(ClientError::TransactionOutcomeUnknown { .. })), "{result:?}");
    cluster.set_fault(VALIDATORS, Fault::None);
    serde_json::from_str(&serde_json::to_string(&store).unwrap()).unwrap()
}

pub fn activate_version_4(cluster: &MockCluster) {
    cluster.update(|state| {
        let height = bexley_types::BlockHeight(state.chain.header.height.0 + 2);
        let activation = RulesActivation { version: RulesVersion::V4, height };
        let proposal = state.chain.create_proposal(GovernanceOperation::ActivateRules(activation));
        state.commit_transaction(proposal).unwrap();
        while state.chain.ledger.get_view().rules_version < RulesVersion::V4 {
            state.commit_empty_blocks(1);
        }
    });
}

/// The ledger clock advances by at most a second in each block.
fn pass_time(cluster: &MockCluster, step_us: u64, step_count: u64) {
    cluster.update(|state| {
        for _ in 0..step_count {
            state.blocks.push(state.chain.commit_block(step_us, &[], &[]).unwrap().into());
        }
    });
}

/// Runs the `keyless_cases` of the table that all clients share.
#[tokio::test]
async fn a_trader_tells_a_retry_from_a_new_payment_or_refuses() {
    let table: serde_json::Value =
        serde_json::from_str(include_str!("../../../../tests/payment-cases.json")).unwrap();
    let run_case = async |version, case: &serde_json::Value| {
        let cluster = MockCluster::start_with_rules(version).await;
        let client = cluster.connect().await;
        let (trader, mut unknown) = (create_trader(&cluster, client.clone()), None);
        for step in case["steps"].as_array().unwrap() {
            let Some(atoms) = step["transfer"].as_u64() else {
                let (digest, from_height) = unknown.unwrap();
                match step.as_str().unwrap() {
                    "lookup" => drop(client.find_transaction(digest, Some(from_height)).await),
                    "lookup_by_other_client" => {
                        let client = cluster.connect().await;
                        client.find_transaction(digest, Some(from_height)).await.unwrap().unwrap();
                    }
                    _ => trader.forget_payment(digest).await,
                }
                continue;
            };
            let fault = match step["fault"].as_str() {
                Some("lost_reply") => Fault::InventsRefusal,
                Some(_) => Fault::RefusesTransactions,
                None => Fault::None,
            };
            cluster.set_fault(VALIDATORS, fault);
            let outcome = match trader.execute_operation(create_transfer(atoms)).await {
                Ok(_) => "success",
                Err(ClientError::AmbiguousPayment { .. }) => "ambiguous",
                Err(ClientError::TransactionOutcomeUnknown { digest, from_height, .. }) => {
                    unknown = Some((digest, from_height));
                    "unknown"
                }
                Err(error) => panic!("{error}"),
            };
            cluster.set_fault(VALIDATORS, Fault::None);
            assert_eq!(outcome, step["expected"], "{version} {} {step}", case["name"]);
        }
        assert_eq!(get_received_atoms(&cluster), case["paid"], "{version} {}", case["name"]);
    };
    let cases = table["keyless_cases"].as_array().unwrap().iter();
    let runs = cases.flat_map(|case| VERSIONS.map(|version| run_case(version, case)));
    futures_util::future::join_all(runs).await;
}

/// Makes a transfer whose outcome is unknown, and returns the result of an equal one after `delay`.
async fn repeat_transfer_after(
    cluster: &MockCluster,
    fault: Fault,
    delay: Duration,
) -> Result<FinalTransaction, ClientError> {
    let trader = create_trader(cluster, cluster.connect().await);
    cluster.set_fault(VALIDATORS, fault);
    let result = trader.execute_operation(create_transfer(5)).await;
    assert!(matches!(result, Err(ClientError::TransactionOutcomeUnknown { .. })), "{result:?}");
    cluster.set_fault(VALIDATORS, Fault::None);
    // The mock makes no idle block, and a lookup waits for the first one after the submission.
    cluster.update(|state| state.commit_empty_blocks(2));
    tokio::time::pause();
    tokio::time::advance(delay).await;
    tokio::time::resume();
    trader.execute_operation(create_transfer(5)).await
}

#[tokio::test]
async fn a_late_equal_call_is_a_repetition_only_if_the_payment_has_not_succeeded() {
    let delay = Duration::from_secs(301);
    let cluster = MockCluster::start_with_rules(RulesVersion::V4).await;
    let result = repeat_transfer_after(&cluster, Fault::InventsRefusal, delay).await;
    assert!(matches!(result, Err(ClientError::AmbiguousPayment { .. })), "{result:?}");
    assert_eq!(get_received_atoms(&cluster), 5);
    repeat_transfer_after(&cluster, Fault::RefusesTransactions, delay).await.unwrap();
    assert_eq!(get_received_atoms(&cluster), 10);
}

#[tokio::test]
async fn a_store_refuses_another_payment_of_the_same_amount() {
    use SequenceChoice::{Any, Chosen};
    let create_named = |key: &str| Payment {
        idempotency_key: Some(key.into()),
        ..create_payment(create_transfer(5))
    };
    let create_withdrawal = |destination: &str| {
        let (asset, amount, destination) = (AssetId(0), Amount(5), destination.into());
        create_payment(OwnerOperation::Withdraw { asset, amount, destination })
    };
    let create_chosen =
        |nonce| Payment { sequence: Chosen(nonce), ..create_payment(create_transfer(5)) };
    let create_referenced = |reference: &str| {
        let operation = IssuerOperation::DepositToAccount { account: RECIPIENT, amount: Amount(5) };
        let (asset, reference) = (AssetId(0), reference.into());
        Payment::new(KeyedOperation::Issuer { asset, operation, reference })
    };
    for version in VERSIONS {
        for (first, other) in [
            (create_named("invoice-1"), create_named("invoice-2")),
            (create_named("invoice-1"), create_payment(create_transfer(5))),
            (create_withdrawal("bank-1"), create_withdrawal("bank-2")),
            (create_chosen(0), create_chosen(1)),
            (create_referenced("wire-1"), create_referenced("wire-2")),
            (create_deposit(RECIPIENT, Any, Some("a")), create_deposit(RECIPIENT, Any, Some("b"))),
        ] {
            let (cluster, mut store) = (MockCluster::start_with_rules(version).await, None);
            let success = execute_payment(&cluster, &first, &mut store).await.unwrap();
            let result = execute_payment(&cluster, &other, &mut store).await;
            assert_eq!(result, Err(ClientError::OtherPendingPayment), "{version} {other:?}");
            assert_eq!(execute_payment(&cluster, &first, &mut store).await, Ok(success));
        }
    }
}

#[tokio::test]
async fn a_stored_failure_does_not_hide_a_later_success_of_its_key_at_any_age() {
    for hour_count in [0, 30] {
        let cluster = MockCluster::start().await;
        let funds = cluster.read(|it| it.chain.get_account(AccountId(1)).balances[0].available.0);
        let payment = create_named_transfer(funds + 1);
        let mut store = fail_payment(&cluster, &payment, Fault::InventsRefusal).await;
        let deposit = create_deposit(AccountId(1), SequenceChoice::Any, None);
        execute_payment(&cluster, &deposit, &mut None).await.unwrap();
        let first = execute_payment(&cluster, &payment, &mut None).await.unwrap();
        pass_time(&cluster, HOUR_US, hour_count);
        assert_eq!(execute_payment(&cluster, &payment, &mut store).await, Ok(first));
    }
}

#[tokio::test]
async fn a_success_is_found_after_the_ledger_has_removed_its_earlier_failures() {
    for index in [3, 4, 63] {
        let (cluster, payment) = (MockCluster::start().await, create_named_transfer(5));
        cluster.update(|state| {
            let mut command = state.chain.create_keyed_command(0, payment.operation.clone());
            command.idempotency_key = derive_idempotency_key("wire", index);
            state.commit_transaction(state.chain.genesis.sign_keyed_command(command)).unwrap();
        });
        execute_payment(&cluster, &payment, &mut None).await.unwrap();
        assert_eq!(get_received_atoms(&cluster), 5, "{index}");
    }
}

#[tokio::test]
async fn a_key_that_pays_before_the_check_of_funds_has_not_failed() {
    let cluster = MockCluster::start().await;
    for _ in 0..2 {
        execute_payment(&cluster, &create_named_transfer(u64::MAX), &mut None).await.unwrap_err();
    }
    let funds = cluster.read(|it| it.chain.get_account(AccountId(1)).balances[0].available.0);
    let payment = create_named_transfer(funds);
    cluster.update(|state| {
        let mut command = state.chain.create_keyed_command(0, payment.operation.clone());
        command.idempotency_key = derive_idempotency_key("wire", 2);
        state.concurrent_transaction = Some(state.chain.genesis.sign_keyed_command(command));
    });
    execute_payment(&cluster, &payment, &mut None).await.unwrap();
    assert_eq!(get_received_atoms(&cluster), funds);
}

#[tokio::test]
async fn unfunded_repetitions_use_no_further_keys() {
    let (cluster, mut store) = (MockCluster::start().await, None);
    for _ in 0..4 {
        let result = execute_payment(&cluster, &create_named_transfer(u64::MAX), &mut store).await;
        assert!(result.unwrap_err().to_string().contains("atoms are required"));
    }
    execute_payment(&cluster, &create_named_transfer(5), &mut store).await.unwrap();
    let key = store.unwrap().transaction.get_keyed_command().unwrap().idempotency_key;
    assert_eq!(key, derive_idempotency_key("wire", 2));
}

#[tokio::test]
async fn of_two_equal_deposits_that_signed_one_sequence_only_one_succeeds() {
    let cluster = MockCluster::start().await;
    let payment = create_deposit(RECIPIENT, SequenceChoice::Chosen(0), None);
    let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
    let first = execute_payment(&cluster, &payment, &mut None).await.unwrap();
    let result = execute_payment(&cluster, &payment, &mut store).await;
    assert_eq!((result, store), (Err(ClientError::AmbiguousDeposit { payment: first }), None));
}

#[tokio::test]
async fn a_chosen_nonce_does_not_join_the_payments_of_two_keys() {
    let cluster = MockCluster::start().await;
    let first = Payment { sequence: SequenceChoice::Chosen(0), ..create_named_transfer(5) };
    execute_payment(&cluster, &first, &mut None).await.unwrap();
    let other = Payment { idempotency_key: Some("other".into()), ..first };
    let result = execute_payment(&cluster, &other, &mut None).await;
    let Err(ClientError::TransactionFailed { error, .. }) = result else { panic!("{result:?}") };
    assert_eq!(error, TransactionError::SequenceUsed { expected: 1 });
}

#[tokio::test]
async fn a_paid_key_is_reported_to_a_replaced_owner_key() {
    let (cluster, payment) = (MockCluster::start().await, create_named_transfer(5));
    let first = execute_payment(&cluster, &payment, &mut None).await.unwrap();
    let new_owner = NativeCrypto.create_ed25519_signer(&derive_fixture_seed("new", 0));
    create_trader(&cluster, cluster.connect().await).replace_owner_key(&*new_owner).await.unwrap();
    assert_eq!(execute_payment(&cluster, &payment, &mut None).await, Ok(first));
}

#[tokio::test]
async fn a_repeated_lock_fails_instead_of_undoing_a_later_deadline() {
    for version in VERSIONS {
        let cluster = MockCluster::start_with_rules(version).await;
        let trader = create_trader(&cluster, cluster.connect().await);
        let get_account = || cluster.read(|state| state.chain.get_account(AccountId(1)));
        let initial_atoms = get_account().balances[0].locked.0;
        cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
        trader.lock_funds(AssetId(0), Amount(1), LedgerTime(720 * HOUR_US)).await.unwrap_err();
        cluster.set_fault(VALIDATORS, Fault::None);
        let lock_deadline = LedgerTime(HOUR_US);
        let owner = create_trader(&cluster, cluster.connect().await);
        owner.execute_operation(OwnerOperation::SetLockDeadline { lock_deadline }).await.unwrap();
        let result = trader.lock_funds(AssetId(0), Amount(1), LedgerTime(721 * HOUR_US)).await;
        assert!(
            matches!(
                result,
                Err(ClientError::PaymentMismatch {
                    mismatch: PaymentMismatch::ShortLock { .. },
                    ..
                })
            ),
            "{result:?}"
        );
        let account = get_account();
        assert_eq!(
            (account.lock_deadline, account.balances[0].locked.0),
            (lock_deadline, initial_atoms + 1)
        );
    }
}

#[tokio::test]
async fn a_stored_payment_executes_once_whether_or_not_its_first_attempt_did() {
    for (version, activates) in [(VERSIONS[0], false), (VERSIONS[0], true), (VERSIONS[1], false)] {
        for fault in [Fault::InventsRefusal, Fault::RefusesTransactions] {
            let cluster = MockCluster::start_with_rules(version).await;
            let payment = create_payment(create_transfer(5));
            let mut store = fail_payment(&cluster, &payment, fault).await;
            if activates {
                activate_version_4(&cluster);
            }
            let first = execute_payment(&cluster, &payment, &mut store).await.unwrap();
            assert_eq!(execute_payment(&cluster, &payment, &mut store).await, Ok(first));
            let result =
                execute_payment(&cluster, &create_payment(create_transfer(6)), &mut store).await;
            assert_eq!(result, Err(ClientError::OtherPendingPayment));
            assert_eq!(get_received_atoms(&cluster), 5, "{version} {fault:?}");
        }
    }
}

#[tokio::test]
async fn a_stored_payment_whose_nonce_another_took_is_signed_again() {
    for version in VERSIONS {
        let cluster = MockCluster::start_with_rules(version).await;
        let payment =
            Payment { sequence: SequenceChoice::Next, ..create_payment(create_transfer(5)) };
        let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
        execute_payment(&cluster, &payment, &mut None).await.unwrap();
        execute_payment(&cluster, &payment, &mut store).await.unwrap();
        assert_eq!((get_received_atoms(&cluster), get_next_nonce(&cluster)), (10, 2));
    }
}

#[tokio::test]
async fn a_stored_payment_executes_once_after_its_expiry_and_after_its_retention() {
    for sequence in [SequenceChoice::Any, SequenceChoice::Next] {
        for fault in [Fault::InventsRefusal, Fault::RefusesTransactions] {
            // The mock's clock is behind, so a command expires after 180 s and is retained for 240 s.
            for elapsed_s in [200, 400] {
                let cluster = MockCluster::start().await;
                let payment = Payment { sequence, ..create_payment(create_transfer(5)) };
                let mut store = fail_payment(&cluster, &payment, fault).await;
                pass_time(&cluster, SECOND_US, elapsed_s);
                execute_payment(&cluster, &payment, &mut store).await.unwrap();
                assert_eq!(get_received_atoms(&cluster), 5, "{sequence:?} {fault:?} {elapsed_s}");
            }
        }
    }
}

#[tokio::test]
async fn a_keyed_transaction_gets_its_outcome_after_the_ledger_has_forgotten_its_key() {
    let cluster = MockCluster::start().await;
    let (payment, mut store) = (create_payment(create_transfer(5)), None);
    let first = execute_payment(&cluster, &payment, &mut store).await.unwrap();
    pass_time(&cluster, SECOND_US, 400);
    let (client, transaction) = (cluster.connect().await, store.unwrap().transaction);
    let command = transaction.get_keyed_command().unwrap();
    assert_eq!(
        client.get_idempotency_record(command.get_sender(), command.idempotency_key).await,
        Ok(None)
    );
    assert_eq!(client.submit_transaction(transaction).await, Ok(first.transaction));
}

#[tokio::test]
async fn a_payment_that_did_not_execute_within_an_hour_fails() {
    let cluster = MockCluster::start().await;
    let payment = create_payment(create_transfer(5));
    let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
    pass_time(&cluster, HOUR_US, 2);
    let result = execute_payment(&cluster, &payment, &mut store).await;
    let Err(ClientError::TransactionFailed { error, .. }) = result else { panic!("{result:?}") };
    assert_eq!(
        (error, store, get_received_atoms(&cluster)),
        (ErrorCode::TransactionExpired.into(), None, 0)
    );
}

#[tokio::test]
async fn a_deposit_that_did_not_execute_is_signed_again_at_any_age() {
    let cluster = MockCluster::start().await;
    let operation = IssuerOperation::DepositToAccount { account: RECIPIENT, amount: Amount(5) };
    let payment = Payment::new(KeyedOperation::Issuer {
        asset: AssetId(0),
        operation,
        reference: String::new(),
    });
    let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
    pass_time(&cluster, HOUR_US, 48);
    execute_payment(&cluster, &payment, &mut store).await.unwrap();
    assert_eq!(get_received_atoms(&cluster), 5);
}

#[tokio::test]
async fn a_payment_executes_although_the_cached_ledger_is_hours_old() {
    let cluster = MockCluster::start().await;
    let hour = Duration::from_micros(HOUR_US);
    let options = ClientOptions {
        status_interval: hour,
        ledger_refresh_interval: hour,
        ..ClientOptions::default()
    };
    let trader = create_trader(&cluster, cluster.connect_with(options).await);
    pass_time(&cluster, HOUR_US, 2);
    trader.execute_operation(create_transfer(5)).await.unwrap();
    assert_eq!(get_received_atoms(&cluster), 5);
}

fn create_named_transfer(atoms: u64) -> Payment {
    Payment { idempotency_key: Some("wire".into()), ..create_payment(create_transfer(atoms)) }
}

#[tokio::test]
async fn an_idempotency_key_pays_once_for_all_processes_and_a_failure_leaves_it_free() {
    let cluster = MockCluster::start().await;
    for _ in 0..2 {
        let error = execute_payment(&cluster, &create_named_transfer(u64::MAX), &mut None)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("atoms are required"), "{error}");
    }
    let payment = create_named_transfer(5);
    let mut stores =
        [fail_payment(&cluster, &payment, Fault::RefusesTransactions).await, None, None];
    pass_time(&cluster, SECOND_US, 1);
    let calls = stores.iter_mut().rev().map(|store| execute_payment(&cluster, &payment, store));
    let results = futures_util::future::try_join_all(calls).await.unwrap();
    assert_eq!(results, [results[0]; 3]);
    let error = TransactionError::IdempotencyKeyConflict { height: results[0].transaction.height };
    let expected = ClientError::TransactionFailed { height: None, error };
    assert_eq!(
        execute_payment(&cluster, &create_named_transfer(6), &mut None).await,
        Err(expected)
    );
    assert_eq!(get_received_atoms(&cluster), 5);
}

#[tokio::test]
async fn a_stored_payment_finds_another_processs_later_use_of_its_key_after_the_retention() {
    let cluster = MockCluster::start().await;
    let payment = create_named_transfer(5);
    let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
    pass_time(&cluster, HOUR_US, 2);
    let first = execute_payment(&cluster, &payment, &mut None).await.unwrap();
    pass_time(&cluster, HOUR_US, 30);
    assert_eq!(execute_payment(&cluster, &payment, &mut store).await, Ok(first));
}

#[tokio::test]
async fn a_pending_deposit_credits_its_account_after_an_owner_key_change() {
    for version in VERSIONS {
        let cluster = MockCluster::start_with_rules(version).await;
        let operation =
            IssuerOperation::DepositToAccount { account: AccountId(1), amount: Amount(5) };
        let payment = Payment::new(KeyedOperation::Issuer {
            asset: AssetId(0),
            operation,
            reference: String::new(),
        });
        let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
        let new_owner = NativeCrypto.create_ed25519_signer(&derive_fixture_seed("new", 0));
        create_trader(&cluster, cluster.connect().await)
            .replace_owner_key(&*new_owner)
            .await
            .unwrap();
        // A validator has kept the first transaction.
        let delayed = store.clone().unwrap().transaction;
        let effect = cluster.update(|state| state.commit_transaction(delayed)).unwrap();
        let result = execute_payment(&cluster, &payment, &mut store).await;
        if version == RulesVersion::V3 {
            assert!(matches!(result, Err(ClientError::PaymentMismatch { .. })), "{result:?}");
        } else {
            let expected = TransactionEffect::Deposited { account: AccountId(1) };
            assert_eq!((effect, result.unwrap().transaction.effect), (expected, expected));
        }
    }
}

#[tokio::test]
async fn a_revocation_succeeds_only_once_the_matchers_have_it() {
    for version in VERSIONS {
        let cluster = MockCluster::start_with_rules(version).await;
        let trader =
            create_trader(&cluster, cluster.connect_with(create_short_timeout_options()).await);
        let new_owner = NativeCrypto.create_ed25519_signer(&derive_fixture_seed("new", 0));
        let public_key =
            cluster.read(|state| state.chain.genesis.create_owner(RECIPIENT)).get_public_key();
        trader.add_trading_key(public_key).await.unwrap();
        for (replaces_owner, expected_nonce) in [(false, 2), (true, 3)] {
            let revoke = async || match replaces_owner {
                true => trader.replace_owner_key(&*new_owner).await,
                false => {
                    trader.execute_operation(OwnerOperation::RevokeTradingKey { public_key }).await
                }
            };
            cluster.set_fault([0, 1], Fault::Stale);
            let result = revoke().await;
            assert!(matches!(result, Err(ClientError::WaitTimeout { .. })), "{result:?}");
            cluster.set_fault([1], Fault::None);
            revoke().await.unwrap();
            assert_eq!(get_next_nonce(&cluster), expected_nonce);
        }
    }
}

#[tokio::test]
async fn sets_and_removes_the_cancel_after_a_closure_under_rules_version_4() {
    let cluster = MockCluster::start_with_rules(RulesVersion::V3).await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let timeout = Some(Duration::from_secs(5));
    let error = trader.set_cancel_after_closure(timeout).await.unwrap_err();
    assert!(error.to_string().contains("needs rules version 4"), "{error}");
    activate_version_4(&cluster);
    for timeout in [timeout, None] {
        trader.set_cancel_after_closure(timeout).await.unwrap();
        assert_eq!(client.get_cancel_after_closure(AccountId(1)).await, Ok(timeout));
    }
}

#[tokio::test]
async fn a_stored_payment_ignores_a_use_of_its_key_after_its_own_retention() {
    for atoms in [1, u64::MAX] {
        let cluster = MockCluster::start().await;
        let (payment, mut store) = (create_payment(create_transfer(5)), None);
        let first = execute_payment(&cluster, &payment, &mut store).await.unwrap();
        pass_time(&cluster, SECOND_US, 400);
        let transaction = &store.as_ref().unwrap().transaction;
        let mut command = transaction.get_keyed_command().unwrap().clone();
        let (owner, timestamp) = cluster.read(|state| {
            (state.chain.genesis.create_owner(AccountId(1)), state.chain.header.timestamp)
        });
        command.expires_at = timestamp.add_us(60 * SECOND_US);
        command.retain_until = command.expires_at;
        command.operation = create_payment(create_transfer(atoms)).operation;
        let reuse = sign_keyed_command(&*owner, cluster.connect().await.get_chain_id(), command);
        let outcome = cluster.update(|state| state.commit_transaction(reuse));
        assert_eq!(outcome.is_ok(), atoms == 1, "{outcome:?}");
        assert_eq!(execute_payment(&cluster, &payment, &mut store).await, Ok(first));
    }
}

fn create_deposit(account: AccountId, sequence: SequenceChoice, key: Option<&str>) -> Payment {
    let operation = IssuerOperation::DepositToAccount { account, amount: Amount(5) };
    let operation =
        KeyedOperation::Issuer { asset: AssetId(0), operation, reference: String::new() };
    Payment { sequence, idempotency_key: key.map(Into::into), ..Payment::new(operation) }
}

#[tokio::test]
async fn a_signed_deposit_repeats_one_that_named_the_account_of_its_owner_key() {
    let cluster = MockCluster::start().await;
    let payment = create_deposit(RECIPIENT, SequenceChoice::Chosen(0), None);
    let first = execute_payment(&cluster, &payment, &mut None).await.unwrap();
    let client = cluster.connect().await;
    let submit_deposit = async |account| {
        let (issuer, owner) = cluster
            .read(|it| (it.chain.genesis.issuer.clone(), it.chain.genesis.create_owner(account)));
        let owner_key = owner.get_public_key();
        let deposit =
            Deposit { asset: AssetId(0), deposit_sequence: 0, owner_key, amount: Amount(5) };
        client.submit_transaction(sign_deposit(&*issuer, client.get_chain_id(), deposit)).await
    };
    assert_eq!(submit_deposit(RECIPIENT).await, Ok(first.transaction));
    let error = TransactionError::SequenceUsed { expected: 1 };
    let height = Some(first.transaction.height);
    assert_eq!(
        submit_deposit(AccountId(3)).await,
        Err(ClientError::TransactionFailed { height, error })
    );
}

#[tokio::test]
async fn a_key_and_a_chosen_sequence_each_identify_the_payment() {
    use SequenceChoice::{Any, Chosen};
    let create_payments = |sequence, key: Option<&str>| {
        let idempotency_key = key.map(Into::into);
        let transfer = Payment { sequence, idempotency_key, ..create_payment(create_transfer(5)) };
        [transfer, create_deposit(RECIPIENT, sequence, key)]
    };
    let key = Some("wire");
    for (index, payment) in create_payments(Chosen(0), key).iter().enumerate() {
        let cluster = MockCluster::start().await;
        let first = execute_payment(&cluster, payment, &mut None).await.unwrap();
        for (sequence, key) in [(Chosen(0), key), (Chosen(1), key), (Any, key), (Chosen(0), None)] {
            let repetition = &create_payments(sequence, key)[index];
            let result = execute_payment(&cluster, repetition, &mut None).await;
            let expected = match (index, key) {
                (1, None) => Err(ClientError::AmbiguousDeposit { payment: first }),
                _ => Ok(first),
            };
            assert_eq!(result, expected, "{repetition:?}");
        }
        assert_eq!(get_received_atoms(&cluster), 5);
    }
}

#[tokio::test]
async fn a_stored_payment_with_a_key_keeps_its_chosen_sequence_at_any_age() {
    for other_atoms in [None, Some(5), Some(6)] {
        let cluster = MockCluster::start().await;
        let sequence = SequenceChoice::Chosen(0);
        let payment = Payment { sequence, ..create_named_transfer(5) };
        let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
        pass_time(&cluster, HOUR_US, 2);
        if let Some(atoms) = other_atoms {
            let other = Payment { sequence, ..create_payment(create_transfer(atoms)) };
            execute_payment(&cluster, &other, &mut None).await.unwrap();
        }
        let result = execute_payment(&cluster, &payment, &mut store).await;
        assert_eq!(result.is_ok(), other_atoms != Some(6), "{result:?}");
        let expected = (other_atoms.unwrap_or(5), 1);
        assert_eq!((get_received_atoms(&cluster), get_next_nonce(&cluster)), expected);
    }
}

#[tokio::test]
async fn a_deposit_to_a_replaced_owner_key_is_not_reported_as_another_payment() {
    let cluster = MockCluster::start().await;
    let (account, amount) = (AccountId(1), Amount(5));
    let create_payment = |operation| Payment {
        sequence: SequenceChoice::Chosen(0),
        ..Payment::new(KeyedOperation::Issuer {
            asset: AssetId(0),
            operation,
            reference: "wire".into(),
        })
    };
    let payment = create_payment(IssuerOperation::DepositToAccount { account, amount });
    execute_payment(&cluster, &payment, &mut None).await.unwrap();
    let new_owner = NativeCrypto.create_ed25519_signer(&derive_fixture_seed("new", 0));
    create_trader(&cluster, cluster.connect().await).replace_owner_key(&*new_owner).await.unwrap();
    let owner_key = cluster.read(|it| it.chain.genesis.create_owner(account)).get_public_key();
    let payment = create_payment(IssuerOperation::Deposit { owner_key, amount });
    let result = execute_payment(&cluster, &payment, &mut None).await;
    assert!(matches!(result, Err(ClientError::TransactionOutcomeUnknown { .. })), "{result:?}");
}
