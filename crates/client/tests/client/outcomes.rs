//! Transaction outcomes and the values that transactions are signed against, with lying nodes.

use bexley_client::{Client, ClientError, Trader, get_wall_time};
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, ClientOrderId, Digest, Ed25519PublicKey, ErrorCode,
    GovernanceOperation, LedgerTime, MarketId, MarketStatus, OwnerOperation, Timestamp, TradingKey,
    Transaction, TransactionError, client_protocol::AccountSelector,
};

use crate::{
    ledger::{create_short_timeout_options, create_transfer},
    mock::*,
};

const ACCOUNT: AccountSelector = AccountSelector::Id(AccountId(1));

pub fn create_trader(cluster: &MockCluster, client: Client) -> Trader {
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    Trader::new(client, AccountId(1), signer)
}

pub fn get_next_nonce(cluster: &MockCluster) -> u64 {
    cluster.read(|state| state.chain.ledger.get_account_view(ACCOUNT).unwrap().next_nonce)
}

pub fn create_withdrawal(destination: &str) -> OwnerOperation {
    OwnerOperation::Withdraw {
        asset: AssetId(0),
        amount: Amount(1),
        destination: destination.into(),
    }
}

#[tokio::test]
async fn reports_the_true_outcome_whichever_validator_lies() {
    for fault in [Fault::InventsSuccess, Fault::InventsRefusal, Fault::InventsFailure] {
        let cluster = MockCluster::start().await;
        cluster.update(|state| state.commit_empty_blocks(1));
        let client = cluster.connect().await;
        for (liar, height) in VALIDATORS.zip(2..) {
            cluster.set_fault(VALIDATORS, Fault::None);
            cluster.set_fault([liar], fault);
            let result = client.submit_transaction(create_transfer(&cluster, 5)).await;
            assert_eq!(result.unwrap().height, BlockHeight(height), "{fault:?}");
            assert_eq!(get_next_nonce(&cluster), height - 1, "{fault:?}");
        }
    }
}

#[tokio::test]
async fn reports_a_claim_without_a_block_as_unknown() {
    for (fault, refusal) in [
        (Fault::InventsSuccess, None),
        (Fault::InventsRefusal, Some(TransactionError::SupplyOverflow)),
    ] {
        let cluster = MockCluster::start().await;
        cluster.update(|state| state.commit_empty_blocks(1));
        let client = cluster.connect_with(create_short_timeout_options()).await;
        cluster.set_fault(VALIDATORS, fault);
        let transaction = create_transfer(&cluster, 5);
        let (digest, from_height) = (transaction.compute_digest(), BlockHeight(2));
        let expected = ClientError::TransactionOutcomeUnknown { digest, from_height, refusal };
        assert_eq!(client.submit_transaction(transaction).await, Err(expected));
    }
}

#[tokio::test]
async fn finds_an_old_transaction_by_its_digest_or_by_resubmission() {
    let cluster = MockCluster::start().await;
    let transaction = create_transfer(&cluster, 5);
    cluster.update(|state| {
        state.commit_empty_blocks(2);
        state.commit_transaction(transaction.clone()).unwrap();
        // A second copy fails, and must not hide the first.
        state.commit_empty_blocks(70);
        state.commit_transaction(transaction.clone()).unwrap_err();
    });
    let (client, digest) = (cluster.connect().await, transaction.compute_digest());
    for from_height in [None, Some(BlockHeight(0)), Some(BlockHeight(3))] {
        let record = client.find_transaction(digest, from_height).await.unwrap().unwrap();
        assert_eq!((record.height, record.outcome.is_ok()), (BlockHeight(3), true));
    }
    assert_eq!(client.find_transaction(digest, Some(BlockHeight(4))).await, Ok(None));
    assert_eq!(client.find_transaction(Digest::ZERO, None).await, Ok(None));
    assert_eq!(client.submit_transaction(transaction).await.unwrap().height, BlockHeight(3));
}

#[tokio::test]
async fn reports_a_proposal_that_executed_with_other_approvals_as_applied() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let (market, status) = (MarketId(0), MarketStatus::Halted);
    let operation = GovernanceOperation::SetMarketStatus { market, status };
    let transaction = cluster.read(|state| state.chain.create_proposal(operation));
    let mut copy = transaction.clone();
    let Transaction::Governance { approvals, .. } = &mut copy else { unreachable!() };
    approvals.reverse();
    assert_ne!(copy, transaction);
    cluster.update(|state| state.commit_transaction(copy)).unwrap();
    assert_eq!(client.submit_transaction(transaction).await.unwrap().height, BlockHeight(1));
}

#[tokio::test]
async fn executes_an_operation_once_if_it_is_repeated_after_an_unknown_outcome() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
    let result = trader.execute_operation(create_withdrawal("bank")).await;
    assert!(matches!(result, Err(ClientError::TransactionOutcomeUnknown { .. })), "{result:?}");
    cluster.set_fault(VALIDATORS, Fault::None);
    for expected_nonce in [1, 2] {
        trader.execute_operation(create_withdrawal("bank")).await.unwrap();
        assert_eq!(get_next_nonce(&cluster), expected_nonce);
    }
}

#[tokio::test]
async fn sends_no_operation_with_an_unsafe_argument() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let lock_deadline = LedgerTime(get_wall_time().0);
    for (operation, code) in [
        (create_withdrawal(" "), ErrorCode::EmptyDestination),
        (create_withdrawal("\u{200b}"), ErrorCode::UnprintableDestination),
        (create_withdrawal("\u{feff}bank"), ErrorCode::UnprintableDestination),
        (OwnerOperation::SetLockDeadline { lock_deadline }, ErrorCode::LockDeadlineTooLate),
    ] {
        let expected = ClientError::TransactionFailed { height: None, error: code.into() };
        assert_eq!(trader.execute_operation(operation).await, Err(expected));
    }
    let key = TradingKey::new(Ed25519PublicKey::ZERO, Some(Timestamp(9)));
    let error = trader.execute_operation(OwnerOperation::AddTradingKey(key)).await.unwrap_err();
    assert!(error.to_string().contains("in the past"), "{error}");
    assert_eq!(get_next_nonce(&cluster), 0);
}

#[tokio::test]
async fn finds_the_block_of_a_command_with_an_argument_that_only_rules_version_1_accepts() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let (signer, operation) = (
        cluster.read(|state| state.chain.genesis.create_owner(AccountId(1))),
        create_withdrawal("bank\n"),
    );
    let command = bexley_types::OwnerCommand {
        account: AccountId(1),
        nonce: 0,
        operation: operation.clone(),
        expires_at: None,
    };
    let signed = bexley_client::sign_owner_command(&*signer, client.get_chain_id(), command);
    let result = client.submit_transaction(signed.clone()).await;
    assert!(
        matches!(result, Err(ClientError::TransactionFailed { height: None, .. })),
        "{result:?}"
    );
    // The mock's rules fail it, which uses its nonce as well.
    let error = cluster.update(|state| state.commit_transaction(signed.clone())).unwrap_err();
    let expected = ClientError::TransactionFailed { height: Some(BlockHeight(1)), error };
    assert_eq!(client.submit_transaction(signed.clone()).await, Err(expected));
    assert_eq!(trader.sign_operation(operation, Some(0)).await, Ok(signed));
}

#[tokio::test]
async fn takes_no_signed_value_and_no_absence_from_one_node() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(1));
    let client = cluster.connect().await;
    let (account, ledger) = cluster.read(|state| {
        (state.chain.ledger.get_account_view(ACCOUNT).unwrap(), state.chain.ledger.get_view())
    });
    for liars in MATCHERS.zip(VALIDATORS).map(<[usize; 2]>::from) {
        cluster.set_fault(ALL_NODES, Fault::None);
        cluster.set_fault(liars, Fault::ForgesViews);
        let credentials = client.get_account_credentials(ACCOUNT).await.unwrap().unwrap();
        assert_eq!((credentials.owner_key, credentials.next_nonce), (account.owner_key, 0));
        let issuer = client.get_issuer_credentials(AssetId(0)).await.unwrap().unwrap();
        assert_eq!(issuer.next_deposit_sequence, 0);
        assert_eq!(client.get_ledger().await.unwrap().ledger_clock, ledger.ledger_clock);
        let (position, _) = client.get_order(AccountId(1), ClientOrderId(0)).await.unwrap();
        assert!(position.log_time <= get_wall_time());
        cluster.set_fault(liars, Fault::HidesAccounts);
        assert_eq!(client.get_account(ACCOUNT).await, Ok(Some(account.clone())));
    }
}

#[tokio::test]
async fn refuses_a_balance_proof_older_than_a_known_block() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_short_timeout_options()).await;
    cluster.update(|state| {
        state.balance_proof = Some(crate::protocol_vectors::create_balance_proof(&mut state.chain));
        state.commit_empty_blocks(1);
    });
    let error = client.get_balance_proof(AccountId(1)).await.unwrap_err();
    assert!(error.to_string().contains("below min_height"), "{error}");
}

#[tokio::test]
async fn adds_a_trading_key_that_expires() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(2)));
    trader.add_trading_key(signer.get_public_key()).await.unwrap();
    let account = cluster.read(|state| state.chain.ledger.get_account_view(ACCOUNT).unwrap());
    let lifetime_us =
        account.trading_keys[0].expires_at.unwrap().get_us_since(client.get_log_time());
    assert_eq!(lifetime_us.div_ceil(86_400 * bexley_types::SECOND_US), 90);
}

#[tokio::test]
async fn reports_an_expired_command_as_failed_only_if_it_never_executed() {
    for has_executed in [false, true] {
        let cluster = MockCluster::start().await;
        let client = cluster.connect_with(create_short_timeout_options()).await;
        let signed = create_trader(&cluster, client.clone());
        let signed = signed.sign_operation(create_withdrawal("bank"), None).await.unwrap();
        let Transaction::Owner { command, .. } = &signed else { unreachable!() };
        cluster.update(|state| {
            if has_executed {
                state.commit_transaction(signed.clone()).unwrap();
            }
            let expires_at = command.expires_at.unwrap();
            let elapsed_us = expires_at.next().get_us_since(state.chain.header.timestamp);
            state.blocks.push(state.chain.commit_block(elapsed_us, &[], &[]).unwrap().into());
        });
        cluster.set_fault(VALIDATORS, Fault::ClaimsExpiry);
        let error = client.submit_transaction(signed).await.unwrap_err();
        let expiry = ClientError::TransactionFailed {
            height: Some(BlockHeight(1)),
            error: ErrorCode::TransactionExpired.into(),
        };
        let is_unknown = matches!(error, ClientError::TransactionOutcomeUnknown { .. });
        assert_eq!((error == expiry, is_unknown), (!has_executed, has_executed), "{error}");
    }
}

#[tokio::test]
async fn signs_equal_bytes_only_for_a_given_nonce() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let sign = async |nonce| trader.sign_operation(create_withdrawal("bank"), nonce).await.unwrap();
    assert_eq!(sign(Some(0)).await, sign(Some(0)).await);
    let transactions = [sign(None).await, sign(None).await, sign(None).await];
    assert!(transactions.iter().any(|transaction| *transaction != transactions[0]));
}

#[tokio::test]
async fn reports_a_repetition_by_nonce_as_the_payment_that_executed() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let first = trader.execute_operation(create_withdrawal("bank")).await;
    let repetition = trader.sign_operation(create_withdrawal("bank"), Some(0)).await.unwrap();
    assert_eq!(client.submit_transaction(repetition).await, Ok(first.unwrap()));
}

#[tokio::test]
async fn reports_no_success_for_a_lock_with_another_deadline() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let submit_lock = async |amount, lock_deadline| {
        let lock = OwnerOperation::Lock { asset: AssetId(0), amount, lock_deadline };
        client.submit_transaction(trader.sign_operation(lock, Some(0)).await.unwrap()).await
    };
    let first = submit_lock(Amount(1), LedgerTime(1)).await.unwrap();
    assert_eq!(submit_lock(Amount(1), LedgerTime(1)).await, Ok(first));
    assert!(submit_lock(Amount(1), LedgerTime(2)).await.is_err());
}

#[tokio::test]
async fn reports_no_absence_before_reading_from_height() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_short_timeout_options()).await;
    let result = client.find_transaction(Digest::ZERO, Some(BlockHeight(1))).await;
    assert!(matches!(result, Err(ClientError::WaitTimeout { .. })), "{result:?}");
}

#[tokio::test]
async fn signs_unique_transactions_although_a_node_understated_the_rules_version() {
    let cluster = MockCluster::start().await;
    cluster.set_fault(ALL_NODES, Fault::ForgesViews);
    let client = cluster.connect().await;
    cluster.set_fault(ALL_NODES, Fault::None);
    let trader = create_trader(&cluster, client.clone());
    let signed = trader.sign_operation(create_withdrawal("bank"), None).await.unwrap();
    assert!(matches!(signed, Transaction::Owner { command, .. } if command.expires_at.is_some()));
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    let (asset, owner_key) = (AssetId(0), signer.get_public_key());
    let deposit =
        bexley_types::Deposit { asset, deposit_sequence: 0, owner_key, amount: Amount(1) };
    let sign = async || client.sign_unique_deposit(&*signer, deposit).await.unwrap();
    assert_ne!(sign().await, sign().await);
}

#[tokio::test]
async fn lock_that_is_repeated_with_a_later_deadline_raises_it_and_locks_once() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let get_account =
        || cluster.read(|state| state.chain.ledger.get_account_view(ACCOUNT).unwrap());
    let initial = get_account();
    let later_deadline = initial.lock_deadline.add_us(2 * Trader::LOCK_DEADLINE_TOLERANCE_US);
    // The second deadline is below the account's, and must not replace it.
    for (lock_count, deadline) in [(1, later_deadline), (2, LedgerTime(later_deadline.0 - 1))] {
        cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
        trader.lock_funds(AssetId(0), Amount(1), LedgerTime(1)).await.unwrap_err();
        cluster.set_fault(VALIDATORS, Fault::None);
        trader.lock_funds(AssetId(0), Amount(1), deadline).await.unwrap();
        let account = get_account();
        assert_eq!(account.lock_deadline, later_deadline);
        assert_eq!(account.balances[0].locked.0, initial.balances[0].locked.0 + lock_count);
    }
}

#[tokio::test]
async fn raising_the_lock_deadline_keeps_a_later_one_that_is_set_concurrently() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let owner = create_trader(&cluster, cluster.connect().await);
    // The owner's command executes before each poll of the call in turn, until the call is first.
    for poll_index in 1.. {
        let lock_deadline = cluster.read(|state| {
            state.chain.ledger.get_account_view(ACCOUNT).unwrap().lock_deadline.add_us(2)
        });
        let operation = OwnerOperation::SetLockDeadline { lock_deadline };
        let transaction = owner.sign_operation(operation, None).await.unwrap();
        let (nonce, mut poll_count, mut has_executed) = (get_next_nonce(&cluster), 0, false);
        let mut call = std::pin::pin!(trader.raise_lock_deadline(LedgerTime(lock_deadline.0 - 1)));
        let result = std::future::poll_fn(|context| {
            poll_count += 1;
            if poll_count == poll_index && get_next_nonce(&cluster) == nonce {
                cluster.update(|state| state.commit_transaction(transaction.clone())).unwrap();
                has_executed = true;
            }
            call.as_mut().poll(context)
        })
        .await;
        let account = cluster.read(|state| state.chain.ledger.get_account_view(ACCOUNT).unwrap());
        if !has_executed {
            assert!(result.unwrap().is_some());
            return assert_eq!(account.lock_deadline.add_us(1), lock_deadline);
        }
        assert_eq!(account.lock_deadline, lock_deadline, "poll_index {poll_index}");
    }
}

#[tokio::test]
async fn repeated_key_addition_executes_again_only_for_another_lifetime() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let public_key =
        cluster.read(|state| state.chain.genesis.create_owner(AccountId(2))).get_public_key();
    let now = bexley_client::get_wall_time();
    let create_operation = |lifetime_s: u64| {
        let expires_at = now.add_us(lifetime_s * bexley_types::SECOND_US);
        OwnerOperation::AddTradingKey(TradingKey::new(public_key, Some(expires_at)))
    };
    for (lifetime_s, execution_count) in [(86_430, 1), (3_600, 2), (172_800, 2)] {
        let expected_nonce = get_next_nonce(&cluster) + execution_count;
        cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
        trader.execute_operation(create_operation(86_400)).await.unwrap_err();
        cluster.set_fault(VALIDATORS, Fault::None);
        trader.execute_operation(create_operation(lifetime_s)).await.unwrap();
        assert_eq!(get_next_nonce(&cluster), expected_nonce, "lifetime_s {lifetime_s}");
    }
}

#[tokio::test]
async fn revocation_reports_its_success_after_two_unknown_outcomes() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let public_key =
        cluster.read(|state| state.chain.genesis.create_owner(AccountId(2))).get_public_key();
    let addition = OwnerOperation::AddTradingKey(TradingKey::new(public_key, None));
    trader.execute_operation(addition).await.unwrap();
    let revocation = OwnerOperation::RevokeTradingKey { public_key };
    cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
    trader.execute_operation(revocation.clone()).await.unwrap_err();
    cluster.set_fault(VALIDATORS, Fault::None);
    trader.execute_operation(create_withdrawal("bank")).await.unwrap();
    // The repetition signs a second revocation, and is dropped before it has that one's outcome.
    let nonce = get_next_nonce(&cluster);
    let mut call = Box::pin(trader.execute_operation(revocation.clone()));
    std::future::poll_fn(|context| match get_next_nonce(&cluster) > nonce {
        true => std::task::Poll::Ready(()),
        false => call.as_mut().poll(context).map(|result| panic!("the call returned {result:?}")),
    })
    .await;
    drop(call);
    assert_eq!(trader.execute_operation(revocation).await.unwrap().height, BlockHeight(2));
}

#[tokio::test]
async fn repeated_operation_restores_its_overwritten_state() {
    use OwnerOperation::{AddTradingKey, RevokeTradingKey, SetLockDeadline};
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let other_trader = create_trader(&cluster, cluster.connect().await);
    let get_state = || {
        let view = cluster.read(|state| state.chain.ledger.get_account_view(ACCOUNT).unwrap());
        (view.lock_deadline, view.trading_keys)
    };
    let execute_without_outcome = async |operation: &OwnerOperation| {
        cluster.set_fault(VALIDATORS, Fault::InventsRefusal);
        trader.execute_operation(operation.clone()).await.unwrap_err();
        cluster.set_fault(VALIDATORS, Fault::None);
    };
    let public_key =
        cluster.read(|state| state.chain.genesis.create_owner(AccountId(2))).get_public_key();
    let (add, revoke) =
        (AddTradingKey(TradingKey::new(public_key, None)), RevokeTradingKey { public_key });
    let [set_deadline, set_other_deadline] = [1, 2].map(|day_count| SetLockDeadline {
        lock_deadline: LedgerTime(day_count * 86_400 * bexley_types::SECOND_US),
    });
    trader.execute_operation(add.clone()).await.unwrap();
    for (operation, overwrite) in
        [(&revoke, &add), (&add, &revoke), (&set_deadline, &set_other_deadline)]
    {
        execute_without_outcome(operation).await;
        let expected_state = get_state();
        other_trader.execute_operation(overwrite.clone()).await.unwrap();
        trader.execute_operation(operation.clone()).await.unwrap();
        assert_eq!(get_state(), expected_state, "{operation:?}");
    }
    for operation in [&revoke, &add, &set_deadline] {
        execute_without_outcome(operation).await;
        let expected_nonce = get_next_nonce(&cluster);
        trader.execute_operation(operation.clone()).await.unwrap();
        assert_eq!(get_next_nonce(&cluster), expected_nonce, "{operation:?}");
    }
    execute_without_outcome(&revoke).await;
    let withdrawal = trader.execute_operation(create_withdrawal("bank")).await.unwrap();
    assert!(trader.execute_operation(revoke.clone()).await.unwrap().height < withdrawal.height);
    // This revocation fails in its block, because the key is absent.
    execute_without_outcome(&revoke).await;
    trader.execute_operation(add).await.unwrap();
    trader.execute_operation(revoke).await.unwrap();
    assert_eq!(get_state().1, []);
}
