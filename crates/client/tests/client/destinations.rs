//! Only the issuer reads a withdrawal's destination, and a repetition is the same withdrawal.

use bexley_client::{ClientError, DecryptionError, DecryptionKeys, Payment};
use bexley_crypto::{CryptoProvider, NativeCrypto};
use bexley_ledger::fixtures::derive_fixture_seed;
use bexley_types::{
    AccountId, AssetId, IssuerOperation, KeyedOperation, RulesVersion, TransactionError,
    Withdrawal, encode_value,
};

use crate::{mock::*, outcomes::*, payments::*};

const DESTINATION: &str = "IBAN DE02 1203";

fn list_withdrawals(cluster: &MockCluster) -> Vec<Withdrawal> {
    cluster.read(|state| {
        let transactions = state.blocks.iter().flat_map(|block| block.block.get_transactions());
        transactions.filter_map(|executed| executed.to_withdrawal()).collect()
    })
}

fn decrypt(
    cluster: &MockCluster,
    name: &str,
    withdrawal: &Withdrawal,
) -> Result<String, DecryptionError> {
    let chain_id = cluster.read(|state| state.chain.genesis.chain_id);
    DecryptionKeys::new([derive_fixture_seed(name, 0)]).read_destination(&chain_id, withdrawal)
}

async fn set_encryption_key(cluster: &MockCluster, name: Option<&str>) {
    let create_signer = |name| NativeCrypto.create_ed25519_signer(&derive_fixture_seed(name, 0));
    let encryption_key = name.map(|name| create_signer(name).get_public_key());
    let operation = IssuerOperation::SetEncryptionKey { encryption_key };
    let payment = Payment::new(KeyedOperation::Issuer {
        asset: AssetId(0),
        operation,
        reference: String::new(),
    });
    let client = cluster.connect().await;
    client.execute_payment(&*create_signer("issuer"), &payment, &mut None).await.unwrap();
}

#[tokio::test]
async fn blocks_reveal_neither_a_destination_nor_its_length_nor_its_reuse() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let destinations = [DESTINATION, DESTINATION, &"ü".repeat(64), "x"];
    for destination in destinations {
        trader.execute_operation(create_withdrawal(destination)).await.unwrap();
    }
    let signed = trader.sign_operation(create_withdrawal(DESTINATION), None).await.unwrap();
    client.submit_transaction(signed).await.unwrap();
    let bytes = cluster.read(|state| encode_value(&state.blocks));
    assert!(!bytes.windows(4).any(|window| window == b"IBAN"));
    let withdrawals = list_withdrawals(&cluster);
    for (withdrawal, expected) in withdrawals.iter().zip(destinations) {
        assert_eq!(decrypt(&cluster, "issuer", withdrawal).as_deref(), Ok(expected));
        assert_eq!(withdrawal.destination.len(), withdrawals[0].destination.len());
    }
    let [first, second] =
        [0, 1].map(|index| withdrawals[index].parse_encrypted_destination().unwrap().ciphertext);
    assert!(first.chunks(16).zip(second.chunks(16)).take(12).all(|(left, right)| left != right));
}

#[tokio::test]
async fn a_ciphertext_opens_only_with_its_key_account_and_asset() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    trader.execute_operation(create_withdrawal(DESTINATION)).await.unwrap();
    let withdrawal = list_withdrawals(&cluster).remove(0);
    assert!(matches!(
        decrypt(&cluster, "other", &withdrawal),
        Err(DecryptionError::MissingKey { .. })
    ));
    // The prefix, the key, and the shortest ciphertext that the ledger accepts.
    let truncated = withdrawal.destination[.."encrypted:".len() + 2 * (32 + 48)].to_owned();
    for copy in [
        Withdrawal { account: AccountId(2), ..withdrawal.clone() },
        Withdrawal { asset: AssetId(1), ..withdrawal.clone() },
        Withdrawal { destination: truncated, ..withdrawal.clone() },
    ] {
        assert_eq!(decrypt(&cluster, "issuer", &copy), Err(DecryptionError::InvalidCiphertext));
    }
}

#[tokio::test]
async fn a_withdrawal_that_was_signed_for_a_replaced_key_executes_once_for_the_new_one() {
    let cluster = MockCluster::start().await;
    let payment = create_payment(create_withdrawal(DESTINATION));
    let mut store = fail_payment(&cluster, &payment, Fault::RefusesTransactions).await;
    set_encryption_key(&cluster, Some("other")).await;
    execute_payment(&cluster, &payment, &mut store).await.unwrap();
    let [withdrawal] = &list_withdrawals(&cluster)[..] else { panic!("expected one withdrawal") };
    assert_eq!(decrypt(&cluster, "other", withdrawal).as_deref(), Ok(DESTINATION));
}

#[tokio::test]
async fn a_repetition_by_key_or_nonce_is_recognized_under_any_encryption_key() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    let create_keyed = |destination| Payment {
        idempotency_key: Some("a".into()),
        sequence: bexley_client::SequenceChoice::Next,
        ..create_payment(create_withdrawal(destination))
    };
    let first = execute_payment(&cluster, &create_keyed(DESTINATION), &mut None).await.unwrap();
    let repeat_by_nonce = async |destination| {
        let signed = trader.sign_operation(create_withdrawal(destination), Some(0)).await?;
        client.submit_transaction(signed).await
    };
    for name in [Some("issuer"), Some("other"), None] {
        set_encryption_key(&cluster, name).await;
        assert_eq!(
            execute_payment(&cluster, &create_keyed(DESTINATION), &mut None).await,
            Ok(first)
        );
        assert_eq!(repeat_by_nonce(DESTINATION).await, Ok(first.transaction));
        let height = first.transaction.height;
        let error = TransactionError::IdempotencyKeyConflict { height };
        let expected = ClientError::TransactionFailed { height: None, error };
        assert_eq!(
            execute_payment(&cluster, &create_keyed("bank"), &mut None).await,
            Err(expected)
        );
        let error = TransactionError::SequenceUsed { expected: 1 };
        let expected = ClientError::TransactionFailed { height: Some(height), error };
        assert_eq!(repeat_by_nonce("bank").await, Err(expected));
    }
    assert_eq!(list_withdrawals(&cluster).len(), 1);
}

#[tokio::test]
async fn a_public_withdrawal_is_recognized_by_its_nonce_once_the_asset_has_a_key() {
    let cluster = MockCluster::start_with_rules(RulesVersion::V3).await;
    let client = cluster.connect().await;
    let trader = create_trader(&cluster, client.clone());
    assert_eq!(client.get_encryption_key(AssetId(0)).await, Ok(None));
    let first = trader.execute_operation(create_withdrawal(DESTINATION)).await.unwrap();
    activate_version_4(&cluster);
    set_encryption_key(&cluster, Some("issuer")).await;
    let signed = trader.sign_operation(create_withdrawal(DESTINATION), Some(0)).await.unwrap();
    assert_eq!(client.submit_transaction(signed).await, Ok(first));
    trader.execute_operation(create_withdrawal(DESTINATION)).await.unwrap();
    let is_encrypted = |withdrawal: &Withdrawal| withdrawal.parse_encrypted_destination().is_some();
    assert_eq!(Vec::from_iter(list_withdrawals(&cluster).iter().map(is_encrypted)), [false, true]);
}

#[tokio::test]
async fn a_withdrawal_without_a_commitment_is_not_reported_as_another_payment() {
    let cluster = MockCluster::start().await;
    let trader = create_trader(&cluster, cluster.connect().await);
    let signed = trader.sign_operation(create_withdrawal(DESTINATION), None).await.unwrap();
    let mut operation = signed.get_owner_operation().unwrap().1.clone();
    let bexley_types::OwnerOperation::WithdrawEncrypted { encrypted_destination, .. } =
        &mut operation
    else {
        panic!("{operation:?}")
    };
    *encrypted_destination.ciphertext.last_chunk_mut().unwrap() = [0; 16];
    trader.execute_operation(operation).await.unwrap();
    let result = trader.sign_operation(create_withdrawal(DESTINATION), Some(0)).await;
    assert!(matches!(result, Err(ClientError::IncomparableWithdrawal { .. })), "{result:?}");
}
