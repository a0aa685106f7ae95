use bexley_types::*;

fn create_request(key: u8, number: u64, actions: Vec<Action>) -> SignedRequest {
    let request = Request {
        book_generation: BookGeneration(number as u32 % 3),
        account: AccountId(number as u32),
        public_key: Ed25519PublicKey([key; 32]),
        request_id: number,
        expires_at: Timestamp(!number),
        actions,
    };
    SignedRequest { request, signature: Ed25519Signature([number as u8; 64]) }
}

fn create_order(number: u64, time_in_force: TimeInForce) -> Action {
    Action::Place(NewOrder {
        client_order_id: ClientOrderId(number),
        market: MarketId(number as u16),
        side: Side::Sell,
        time_in_force,
        self_trade_mode: SelfTradeMode::CancelBoth,
        price_ticks: number,
        quantity_lots: number,
    })
}

fn encode_batch(batch: &RequestBatch) -> Vec<u8> {
    let mut bytes = Vec::new();
    batch.serialize_compactly(&mut bytes).unwrap();
    bytes
}

fn decode_batch(mut bytes: &[u8]) -> Result<RequestBatch, String> {
    RequestBatch::deserialize_compactly(&mut bytes).map_err(|error| error.to_string())
}

#[test]
fn restores_every_action_and_extreme_value() {
    let requests =
        [0, u64::MAX, 1, 1 << 63, 5].into_iter().zip([1, 2, 1, 3, 2]).map(|(number, key)| {
            let (client_order_id, market) = (ClientOrderId(number), MarketId(number as u16));
            let (price_ticks, time) = (number, Timestamp(number));
            let actions = vec![
                create_order(number, TimeInForce::GoodTillTime { expires_at: time }),
                Action::Amend { client_order_id, market, price_ticks, quantity_lots: 1 },
                Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots: 2 },
                Action::Cancel { client_order_id, market },
                Action::CancelAll { market: Some(market) },
                Action::ScheduleCancelAll { trigger_at: Some(time) },
                Action::Unlock { asset: AssetId(7), amount: Amount(number) },
                Action::ScheduleSessionCancel { trigger_at: Some(time) },
                Action::FenceAccount,
                Action::SuspendKey { public_key: Ed25519PublicKey([key; 32]), next_nonce: number },
                Action::Session(SessionHeader {
                    session_id: SessionId(number),
                    sequence: number,
                    floor: !number,
                    requires_switch: true,
                }),
            ];
            create_request(key, number, actions)
        });
    for batch in [RequestBatch::new(u128::MAX, requests.collect()), RequestBatch::new(1, vec![])] {
        assert_eq!(decode_batch(&encode_batch(&batch)), Ok(batch));
    }
}

#[test]
fn one_key_and_small_numbers_take_under_three_fifths_of_the_bytes() {
    let create = |number| create_request(1, number, vec![create_order(number, TimeInForce::Gtc)]);
    let batch = RequestBatch::new(0, (100_000..100_256).map(create).collect());
    assert!(encode_batch(&batch).len() * 5 < batch.count_bytes() * 3);
}

#[test]
fn the_stored_length_decides_the_limit() {
    for number in [1, u64::MAX] {
        let order = create_order(number, TimeInForce::Gtc);
        let create_batch =
            |count| RequestBatch::new(0, vec![create_request(1, 0, vec![order; count])]);
        let max_count =
            (MAX_REQUEST_BATCH_BYTES - create_batch(0).count_bytes()) / encode_value(&order).len();
        assert!(decode_batch(&encode_batch(&create_batch(max_count))).is_ok());
        let error = decode_batch(&encode_batch(&create_batch(max_count + 1))).unwrap_err();
        assert!(error.contains("exceeds"), "{error}");
    }
}

#[test]
fn refuses_inconsistent_lists() {
    let (key, signature) = (Ed25519PublicKey::ZERO, Ed25519Signature::ZERO);
    let decode = |key_count, signature_count, field_bytes| {
        let lists =
            (vec![key; key_count], vec![signature; signature_count], vec![0_u8; field_bytes]);
        decode_batch(&encode_value(&(0_u128, lists)))
    };
    assert_eq!(decode(1, 1, 6).unwrap().get_requests().len(), 1);
    assert!(decode(0, 1, 6).unwrap_err().contains("key_index 0"));
    assert!(decode(1, 1, 7).unwrap_err().contains("more fields"));
    assert!(decode(1, 2, 6).is_err());
    assert!(decode(1, 5_000, 30_000).unwrap_err().contains("exceeds"));
}

#[test]
fn refuses_a_key_that_no_request_uses() {
    for key_count in [0, 1] {
        let bytes =
            bexley_types::encode_value(&(0_u128, vec![[0_u8; 32]; key_count], 0_u32, 0_u32));
        assert_eq!(RequestBatch::deserialize_compactly(&mut &bytes[..]).is_ok(), key_count == 0);
    }
}

#[test]
fn refuses_keys_that_repeat_or_are_out_of_order() {
    for (keys, key_indexes, expected) in
        [([1, 2], [0, 1], true), ([1, 1], [0, 1], false), ([1, 2], [1, 0], false)]
    {
        let keys = keys.map(|key: u8| [key; 32]).to_vec();
        let fields = key_indexes.map(|index: u8| [index, 0, 0, 0, 0, 0]).concat();
        let bytes = encode_value(&(0_u128, keys, vec![[0_u8; 64]; 2], fields));
        assert_eq!(decode_batch(&bytes).is_ok(), expected, "{key_indexes:?}");
    }
}

#[test]
fn refuses_a_padded_varint() {
    for key_index in [&[0_u8][..], &[0x80, 0]] {
        let fields = [key_index, &[0; 5]].concat();
        let bytes =
            bexley_types::encode_value(&(0_u128, vec![[0_u8; 32]], vec![[0_u8; 64]], fields));
        assert_eq!(RequestBatch::deserialize_compactly(&mut &bytes[..]).is_ok(), key_index == [0]);
    }
}

#[test]
fn a_repeated_session_header_takes_8_bytes() {
    let count_bytes = |has_session: bool| {
        let create = |number| {
            let mut signed = create_request(1, number, vec![Action::CancelAll { market: None }]);
            let sequence = signed.request.expires_at.0 - 10 * SECOND_US;
            let (session_id, floor) = (SessionId(u64::MAX), sequence);
            let header = SessionHeader { session_id, sequence, floor, requires_switch: false };
            signed.request.actions.extend(has_session.then_some(Action::Session(header)));
            signed
        };
        encode_batch(&RequestBatch::new(0, (0..100).map(create).collect())).len()
    };
    assert_eq!(count_bytes(true) - count_bytes(false), 100 * 8 + 9);
}
