use bexley_types::*;

/// The digests key the cache of verified signatures, so each must cover its whole transaction.
#[test]
fn compute_digests_equals_compute_digest_for_every_length() {
    let create_withdrawal = |length: usize| {
        let (asset, amount, destination) = (AssetId(1), Amount(2), "d".repeat(length));
        let operation = OwnerOperation::Withdraw { asset, amount, destination };
        Transaction::Owner {
            command: OwnerCommand { account: AccountId(3), nonce: 4, expires_at: None, operation },
            owner_key: Ed25519PublicKey([5; 32]),
            signature: Ed25519Signature([length as u8; 64]),
        }
    };
    // Each group mixes lengths on both sides of the lanes' limit of 511 bytes.
    let transactions: Vec<_> = (0..1_100).map(|it| create_withdrawal(it * 37 % 1_100)).collect();
    let expected: Vec<_> = transactions.iter().map(Transaction::compute_digest).collect();
    for count in (0..70).chain([transactions.len()]) {
        assert_eq!(Transaction::compute_digests(&transactions[..count]), expected[..count]);
    }
}
