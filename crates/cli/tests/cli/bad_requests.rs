//! Malformed, oversized, unsigned and unfunded requests get typed errors and change nothing.

use bexley_client::Trader;
use bexley_cluster::NodeEntry;
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_network::connect_to_node;
use bexley_terminal::block_on;
use bexley_types::{
    AccountId, Action, ChainId, Ed25519Signature, RequestError, SignedRequest,
    client_protocol::{
        Call, CallError, ClientFrame, MAX_CLIENT_FRAME_BYTES, Query, Response, ServerFrame,
    },
    decode_value, encode_value,
};
use serde_json::Value;

use crate::support::{TIMEOUT, TestCluster, wait_until};

async fn send_frame(node: &NodeEntry, chain_id: &ChainId, frame: &[u8]) -> Response {
    let (mut reader, mut writer) =
        connect_to_node(&node.client_address, &node.node_key, chain_id).await.unwrap();
    writer.queue_frame(frame);
    // The node may close the connection before it has read an oversized frame.
    let _ = writer.flush().await;
    let frame = tokio::time::timeout(TIMEOUT, reader.read_frame()).await.unwrap().unwrap().unwrap();
    decode_value::<ServerFrame>(&frame).unwrap().response
}

fn encode_request(request: SignedRequest) -> Vec<u8> {
    encode_value(&ClientFrame { call_id: 1, call: Call::Query(Query::SubmitRequest(request)) })
}

/// Each request would cancel the account's resting order if it executed.
async fn send_bad_frames(test: &TestCluster) -> anyhow::Result<()> {
    let client = test.cluster.connect_client().await?;
    let (node, chain_id) = (test.cluster.find_node("matcher-0")?, *client.get_chain_id());
    let seed = derive_test_seed(test.cluster.manifest.account_seed, AccountId(0));
    let trader = Trader::new(client, AccountId(0), NativeCrypto.create_ed25519_signer(&seed));
    let sign_cancels = |count| trader.sign_actions(vec![Action::CancelAll { market: None }; count]);

    let frame = encode_request(sign_cancels(1));
    for malformed_frame in [&frame[..frame.len() - 1], &[&frame[..], &[0]].concat(), &[0xff; 40]] {
        let response = send_frame(node, &chain_id, malformed_frame).await;
        assert!(matches!(response, Response::Error(CallError::Malformed { .. })), "{response:?}");
    }
    let response =
        send_frame(node, &chain_id, &encode_request(sign_cancels(MAX_CLIENT_FRAME_BYTES / 2)))
            .await;
    assert!(matches!(response, Response::Error(CallError::FrameTooLarge { .. })), "{response:?}");
    let unsigned_request = SignedRequest { signature: Ed25519Signature::ZERO, ..sign_cancels(1) };
    for (request, expected_error) in [
        (sign_cancels(257), RequestError::InvalidActionCount { action_count: 257 }),
        (unsigned_request, RequestError::InvalidSignature),
    ] {
        let response = send_frame(node, &chain_id, &encode_request(request)).await;
        assert_eq!(response, Response::Request(Err(expected_error)));
    }
    Ok(())
}

fn read_state(test: &TestCluster) -> [Value; 3] {
    let mut account = test.call("account show --account 0");
    [
        account["account"]["balances"].take(),
        account["trading"].take(),
        test.call("market book --market 0"),
    ]
}

#[test]
fn bad_requests_change_nothing() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 5);
    let mut initial_state = read_state(&test);
    wait_until("the views show the order", || {
        initial_state = read_state(&test);
        initial_state[1]["open_orders"][0].is_object() && initial_state[2]["asks"][0].is_object()
    });

    block_on(send_bad_frames(&test)).unwrap();
    for (options, expected_text) in [
        ("--market 0 --price-ticks 10000000 --quantity-lots 1000000", "are spendable"),
        ("--market 0 --price-ticks 18446744073709551615 --quantity-lots 2", "price_ticks must be"),
        ("--market 0 --price-ticks 100 --quantity-lots 0", "quantity_lots must be"),
        ("--market 9 --price-ticks 100 --quantity-lots 1", "market 9 is not listed"),
        ("--market 0 --price-ticks 1.5 --quantity-lots 1", "--price-ticks"),
    ] {
        test.assert_call_failure(
            &format!("order place --account 0 --side buy {options}"),
            expected_text,
        );
    }
    let withdraw = "account withdraw --account 0 --asset 0 --amount 1000000001 --destination bank";
    test.assert_call_failure(withdraw, "are available");
    test.assert_call_failure("market fills --market 9", "not listed");
    test.assert_call_failure("proof verify proof.json --account 1", "only `proof balance` takes");

    assert_eq!(read_state(&test), initial_state);
    assert_eq!(test.buy_and_prove()["fill_id"]["fill_sequence"], 1);
}
