use bexley_types::*;

use crate::samples::*;

const HEADER: SessionHeader =
    SessionHeader { session_id: SessionId(7), sequence: 100, floor: 90, requires_switch: true };

#[test]
fn a_new_variant_has_its_length_after_its_index() {
    let action = Action::ScheduleSessionCancel { trigger_at: Some(Timestamp(5)) };
    let expected = [8, 9, 0, 0, 0, 1, 5, 0, 0, 0, 0, 0, 0, 0];
    assert_eq!(encode_value(&action), expected);
    assert_eq!(decode_value(&expected), Ok(action));
    assert_eq!(encode_value(&Action::FenceAccount), [9, 0, 0, 0, 0]);
    assert_eq!(encode_value(&Action::CancelAll { market: None }), [3, 0]);
    assert_eq!(encode_value(&RequestError::PredecessorMissing), [15]);
    assert_eq!(encode_value(&RequestError::InvalidSession), [16, 0, 0, 0, 0]);
}

#[test]
fn a_wrong_length_or_an_unknown_index_does_not_decode() {
    let encodings: [&[u8]; 4] =
        [&[9, 1, 0, 0, 0, 0], &[8, 0, 0, 0, 0, 0], &[9, 255, 255, 255, 255], &[200, 0, 0, 0, 0]];
    for bytes in encodings {
        assert!(decode_value::<Action>(bytes).is_err(), "{bytes:?}");
    }
}

#[test]
fn the_header_is_not_one_of_the_actions() {
    let mut request = create_request().request;
    request.actions = vec![Action::CancelAll { market: None }];
    request.set_session(SessionHeader { floor: 0, ..HEADER });
    request.set_session(HEADER);
    assert_eq!(request.get_actions(), [Action::CancelAll { market: None }]);
    assert_eq!(request.get_session(), Some(&HEADER));
    assert!(request.is_cancel_only());
    assert_eq!(request.estimate_work(), 1);
    assert_eq!(request.get_required_rules_version(), RulesVersion::V4);
}

#[test]
fn a_header_is_valid_only_as_the_last_action_and_within_its_bounds() {
    let is_valid = |actions: &[Action], expires_at| {
        let (actions, expires_at) = (actions.to_vec(), Timestamp(expires_at));
        Request { actions, expires_at, ..create_request().request }.has_valid_session()
    };
    let (header, last_expiry) = (Action::Session(HEADER), 100 + MAX_REQUEST_LIFETIME_US);
    let results = [99, 100, last_expiry, last_expiry + 1].map(|time| is_valid(&[header], time));
    assert_eq!(results, [false, true, true, false]);
    assert!(!is_valid(&[header, Action::FenceAccount], 100));
    assert!(!is_valid(&[header, header], 100));
    assert!(!is_valid(&[Action::Session(SessionHeader { floor: 101, ..HEADER })], 200));
    let session_id = SessionId(0);
    assert!(!is_valid(&[Action::Session(SessionHeader { session_id, ..HEADER })], 100));
}

#[test]
fn a_client_of_wire_version_3_gets_a_late_cancel_as_a_plain_one() {
    let create_response = |effect| {
        let ack = RequestAck { log_height: BlockHeight(1), results: vec![Ok(effect)] };
        client_protocol::Response::Request(Ok(ack))
    };
    let plain = create_response(ActionEffect::Cancelled { order_count: 2 });
    let late = create_response(ActionEffect::CancelledOlder { order_count: 2, spared_count: 1 });
    assert_eq!(plain.to_wire_version_3(), None);
    assert_eq!(late.to_wire_version_3(), Some(plain));
}

#[test]
fn an_ack_for_wire_version_2_has_only_its_errors() {
    use {ActionError::*, client_protocol::Response};
    let (market, client_order_id) = (MarketId(1), ClientOrderId(2));
    let create_response = |errors: &[ActionError]| {
        let results = errors.iter().copied().map(Err).collect();
        Response::Request(Ok(RequestAck { log_height: BlockHeight(3), results }))
    };
    let auction_error = MarketInAuction { market, ends_at: Timestamp(4) };
    let response =
        create_response(&[auction_error, OrderNotAmendable { client_order_id }, TimeInPast]);
    let expected = create_response(&[
        MarketNotOpen { market },
        InvalidQuantity { max_quantity_lots: 0 },
        TimeInPast,
    ]);
    assert_eq!(response.to_wire_version_2().as_ref(), Some(&expected));
    assert_eq!((response.to_wire_version_3(), expected.to_wire_version_2()), (None, None));
}
