use bexley_types::*;
use proptest::prelude::*;

use crate::samples::*;

/// Returns a varint of any width, which may be padded, too long or too large for its field.
fn generate_varint() -> impl Strategy<Value = Vec<u8>> {
    let encode = |(septets, last_byte): (Vec<u8>, u8)| {
        septets.into_iter().map(|septet| septet | 0x80).chain([last_byte]).collect()
    };
    prop_oneof![
        30 => (0..2_u8).prop_map(|byte| vec![byte]),
        3 => (prop::collection::vec(any::<u8>(), 0..11), 0..20_u8).prop_map(encode),
        1 => (prop::collection::vec(Just(0), 0..11), Just(0)).prop_map(encode),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn decodes_exactly_what_postcard_decodes(
        varints in prop::sample::select(&[2, 6, 7, 14][..])
            .prop_flat_map(|count| prop::collection::vec(generate_varint(), count)),
        removed_byte_count in prop_oneof![4 => Just(0), 1 => 0..3_usize],
    ) {
        let mut bytes = varints.concat();
        bytes.truncate(bytes.len() - removed_byte_count);
        let expected = postcard::take_from_bytes::<Receipt>(&bytes).ok();
        let expected = expected.filter(|(_, rest)| rest.is_empty()).map(|(receipt, _)| receipt);
        prop_assert_eq!(Receipt::decode(&bytes).ok(), expected);
        prop_assert_eq!(Receipt::decode_id(&bytes), postcard::from_bytes(&bytes).ok());
    }
}

proptest! {
    #[test]
    fn round_trips_and_refuses_other_lengths(values: Vec<(u32, u64, u64)>) {
        let fills = values.into_iter().map(|(account, price_ticks, quantity_lots)| Fill {
            maker_account: AccountId(account),
            price_ticks,
            quantity_lots,
            ..create_fill()
        });
        let receipt = create_receipt(fills.collect());
        let bytes = receipt.encode();
        prop_assert_eq!(Receipt::decode(&bytes), Ok(receipt.clone()));
        let truncated = &bytes[..bytes.len() - 1];
        prop_assert!(Receipt::decode(truncated).is_err());
        prop_assert_eq!(Receipt::decode_id(truncated), Some((receipt.market, receipt.sequence)));
        prop_assert!(Receipt::decode(&[&bytes[..], &[0]].concat()).is_err());
    }
}

/// The sample has 2 million accounts, 300 markets and sequences in the hundreds of millions.
#[test]
fn a_typical_fill_takes_18_bytes_and_a_receipt_18_more() {
    let count_bytes =
        |fill_count| create_receipt(vec![create_fill(); fill_count]).encode().len() + 2;
    assert_eq!([1, 2, 100].map(count_bytes), [1, 2, 100].map(|fill_count| 18 + 18 * fill_count));
}

#[test]
fn the_largest_receipt_fits_a_batch() {
    let (account, client_order_id) = (AccountId(u32::MAX), ClientOrderId(u64::MAX));
    let fill = Fill {
        maker_account: account,
        maker_client_order_id: client_order_id,
        taker_account: account,
        taker_client_order_id: client_order_id,
        taker_side: Side::Sell,
        price_ticks: u64::MAX,
        quantity_lots: u64::MAX,
    };
    let encode = |fill_count| create_receipt(vec![fill; fill_count]).encode();
    assert_eq!(encode(2).len() - encode(1).len(), 51);
    assert!(BatchBody::default().try_append(&encode(MAX_FILLS_PER_RECEIPT)));
}

#[test]
fn refuses_a_fill_count_beyond_the_input() {
    let mut bytes = create_receipt(Vec::new()).encode();
    bytes.pop();
    bytes.extend([0xff; 8].into_iter().chain([0x7f]));
    assert!(Receipt::decode(&bytes).is_err());
}

#[test]
fn a_full_batch_body_refuses_a_receipt_and_stays_unchanged() {
    let mut body = BatchBody::default();
    assert!(!body.try_append(&[0; 1 << 16]));
    (0..4).for_each(|_| assert!(body.try_append(&[0; MAX_BATCH_BODY_BYTES / 4 - 2])));
    let full_body = body.clone();
    assert!(!body.try_append(&[]));
    assert_eq!(body, full_body);
}

#[test]
fn looks_up_outcomes_at_range_boundaries() {
    let block = create_block();
    let outcomes: Vec<_> = block.iter_receipts().map(|(.., outcome)| outcome).collect();
    assert_eq!(outcomes, [ReceiptOutcome::Settled, ReceiptOutcome::Expired]);
    let mut content = block.block.get_header().as_settlement().unwrap().clone();
    content.receipt_failures = vec![create_expired_range(0, 1, 2), create_expired_range(2, 0, 1)];
    let receipts = (0..4).flat_map(|batch| (0..4).map(move |receipt| (batch, receipt)));
    let failed =
        receipts.filter(|id| content.get_receipt_outcome(id.0, id.1) != ReceiptOutcome::Settled);
    assert_eq!(failed.collect::<Vec<_>>(), [(0, 1), (0, 2), (2, 0)]);
}

#[test]
fn refuses_a_batch_of_receipts_shorter_than_any_valid_one() {
    let body = ReceiptBody::Unlock { account: AccountId(0), asset: AssetId(0), atoms: 0 };
    let shortest = Receipt { market: MarketId::UNLOCK, sequence: 0, body }.encode();
    for (receipt, is_decodable) in [(&shortest[..], true), (&shortest[1..], false)] {
        let mut body = BatchBody::default();
        while body.try_append(receipt) {}
        let header = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let bytes = encode_value(&ReceiptBatch::new(header, body));
        assert_eq!(decode_value::<ReceiptBatch>(&bytes).is_ok(), is_decodable);
    }
}
