//! The commitments and limits that decoding checks.

use std::fmt::Debug;

use bexley_types::*;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::samples::*;

fn expect_decode_error<T: BorshDeserialize + Debug>(value: &impl BorshSerialize, expected: &str) {
    let error = decode_value::<T>(&encode_value(value)).unwrap_err();
    assert!(error.reason.contains(expected), "{error}, expected {expected}");
}

/// Checks that every truncation fails, and that every flipped bit fails or changes the digest.
fn check_commitment<T>(value: &T, get_digest: impl Fn(&T) -> Digest)
where
    T: BorshSerialize + BorshDeserialize + PartialEq + Debug,
{
    let bytes = encode_value(value);
    assert_eq!(&decode_value::<T>(&bytes).unwrap(), value);
    assert!((0..bytes.len()).all(|length| decode_value::<T>(&bytes[..length]).is_err()));
    assert!(decode_value::<T>(&[&bytes[..], &[0]].concat()).is_err());
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        let digest = decode_value::<T>(&altered).ok().map(|decoded| get_digest(&decoded));
        assert_ne!(digest, Some(get_digest(value)), "bit {bit} is not committed");
    }
}

#[test]
fn digests_commit_to_every_encoded_bit() {
    check_commitment(&create_batch(), Payload::get_digest);
    check_commitment(&create_block().block, Block::get_digest);
    check_commitment(&RequestBatch::new(1, vec![create_request()]), RequestBatch::get_digest);
}

/// A block has many valid finality proofs, so its digest excludes them.
#[test]
#[should_panic(expected = "is not committed")]
fn commitment_checker_detects_an_uncommitted_field() {
    check_commitment(&create_block(), |block| block.block.get_digest());
}

#[test]
fn refuses_payloads_that_the_header_does_not_list() {
    let other_batch = ReceiptBatch::new(*create_batch().get_header(), BatchBody::default());
    for payloads in [vec![], vec![other_batch], vec![create_batch(); 2]] {
        let block = SettlementBlock { payloads, ..create_block() };
        expect_decode_error::<SettlementBlock>(&block, "payloads differ");
    }
}

#[test]
fn enforces_each_block_limit_exactly() {
    let sample = create_block().block;
    let create_sized_block = |[payload_count, consensus_bytes, transaction_count]: [usize; 3]| {
        let header = BlockHeader {
            payload_digests: vec![Digest::ZERO; payload_count],
            consensus_data: vec![0; consensus_bytes],
            ..sample.get_header().clone()
        };
        Block::new(header, vec![sample.get_transactions()[0].clone(); transaction_count])
    };
    let limits = [MAX_PAYLOADS_PER_BLOCK, MAX_CONSENSUS_DATA_BYTES, MAX_TRANSACTIONS_PER_BLOCK];
    assert!(decode_value::<Block>(&encode_value(&create_sized_block(limits))).is_ok());
    for index in 0..limits.len() {
        let mut sizes = limits;
        sizes[index] += 1;
        expect_decode_error::<Block>(&create_sized_block(sizes), "exceeds its limit");
    }
}

#[test]
fn refuses_oversized_and_misframed_batches() {
    let header = *create_batch().get_header();
    expect_decode_error::<ReceiptBatch>(&(header, vec![0u8; MAX_BATCH_BODY_BYTES + 2]), "exceeds");
    expect_decode_error::<ReceiptBatch>(&(header, vec![5u8, 0, 1]), "ends inside a receipt");
    expect_decode_error::<ReceiptBatch>(&(header, vec![1u8, 0, 1]), "differs from receipt_count");
    let request_count = MAX_REQUEST_BATCH_BYTES / encode_value(&create_request()).len() + 1;
    let batch = RequestBatch::new(0, vec![create_request(); request_count]);
    expect_decode_error::<RequestBatch>(&batch, "exceeds");
}

#[test]
fn refuses_a_length_prefix_beyond_the_input() {
    assert!(decode_value::<Vec<SignedRequest>>(&u32::MAX.to_le_bytes()).is_err());
    assert!(decode_value::<RequestBatch>(&u32::MAX.to_le_bytes()).is_err());
}

#[test]
fn bitmaps_have_an_exact_length_and_no_spare_bit() {
    let (mut left, mut right) = (SignerBitmap::new(12), SignerBitmap::new(12));
    left.insert(MemberIndex(0));
    right.insert(MemberIndex(11));
    assert!(left.is_disjoint(&right));
    left.merge(&right);
    assert!(!left.is_disjoint(&right));
    assert_eq!(left.iter().collect::<Vec<_>>(), [MemberIndex(0), MemberIndex(11)]);
    assert_eq!(
        [8, 11, 12, 16, 17].map(|n| left.is_well_formed(n)),
        [false, false, true, true, false]
    );
}
