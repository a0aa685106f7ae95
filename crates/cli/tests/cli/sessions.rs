//! Sessions, their switches and the account fence, through the SDK and the commands.

use std::time::Duration;

use bexley_client::{
    Client, ClientError, ClientOptions, Delivery, NodeConnection, Session, Trader, sign_request,
};
use bexley_crypto::{CryptoProvider, NativeCrypto, SecretSeed, derive_test_seed};
use bexley_types::{
    client_protocol::{Query, Response},
    *,
};
use tokio::runtime::Runtime;

use crate::support::{TestCluster, wait_until};

const ACCOUNT: AccountId = AccountId(0);
const PLACE: &str =
    "order place --account 0 --market 0 --side buy --price-ticks 100 --quantity-lots 1";

fn create_order(id: u64) -> NewOrder {
    NewOrder {
        client_order_id: ClientOrderId(id),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: 100,
        quantity_lots: 1,
    }
}

fn get_status(test: &TestCluster, id: u64) -> String {
    let order = test.call(&format!("order show --account 0 --client-order-id {id}"));
    order["status"].as_str().unwrap().to_owned()
}

struct Sdk {
    client: Client,
    trader: Trader,
    seed: SecretSeed,
    runtime: Runtime,
}

impl Sdk {
    fn connect(test: &TestCluster) -> Self {
        let runtime = Runtime::new().unwrap();
        let client = runtime
            .block_on(test.cluster.open_anchor().connect_client(ClientOptions::default()))
            .unwrap();
        let seed = derive_test_seed(test.cluster.manifest.account_seed, ACCOUNT);
        let trader =
            Trader::new(client.clone(), ACCOUNT, NativeCrypto.create_ed25519_signer(&seed));
        Self { client, trader, seed, runtime }
    }

    /// Signs an order of `session_id` that is still on its way.
    fn sign_delayed_order(&self, session_id: SessionId, id: u64) -> SignedRequest {
        let mut request = self.trader.sign_actions(vec![Action::Place(create_order(id))]).request;
        request.expires_at = self.client.get_log_time().add_us(50 * SECOND_US);
        Session::new(session_id, Delivery::Shared).add_header(
            &mut request,
            false,
            self.client.get_log_time(),
        );
        sign_request(
            &*NativeCrypto.create_ed25519_signer(&self.seed),
            self.client.get_chain_id(),
            request,
        )
    }

    #[track_caller]
    fn assert_superseded(&self, signed: SignedRequest) {
        let identity = signed.request.get_identity();
        let ack = self.runtime.block_on(self.client.submit_request(signed)).unwrap();
        assert!(matches!(ack.results[..], [Err(ActionError::Superseded { .. })]), "{ack:?}");
        let status = self.runtime.block_on(self.client.get_request_status(identity));
        assert!(matches!(&status, Ok(RequestStatus::Executed(it)) if *it == ack), "{status:?}");
    }
}

#[test]
fn a_cancel_command_supersedes_the_delayed_order_of_an_earlier_command() {
    let test = TestCluster::start("");
    let sdk = Sdk::connect(&test);
    test.call(PLACE);
    let mut session_id = None;
    wait_until("a matcher lists the order's session", || {
        session_id = sdk.runtime.block_on(async {
            let matcher = NodeConnection::open(
                (&sdk.client.get_matcher_set().members[0]).into(),
                *sdk.client.get_chain_id(),
            );
            match matcher
                .query(Query::GetSessions { account: ACCOUNT, min_log_height: BlockHeight(0) })
                .await
            {
                Ok(Response::Sessions { sessions, .. }) => {
                    Some(sessions?.orders.first()?.session.session_id)
                }
                _ => None,
            }
        });
        session_id.is_some()
    });
    let [own, foreign] = [(session_id.unwrap(), 1), (SessionId(7), 2)]
        .map(|(session_id, id)| sdk.sign_delayed_order(session_id, id));
    assert_eq!(test.call("order cancel-all --account 0")["order_count"], 1);
    sdk.assert_superseded(own);
    sdk.runtime.block_on(sdk.trader.place_order(create_order(3))).unwrap();
    assert_eq!(test.call("order fence --account 0")["order_count"], 1);
    sdk.assert_superseded(foreign);
    test.assert_call_failure(
        "order show --account 0 --client-order-id 9",
        "its outcome is unknown",
    );
}

#[test]
fn the_switch_command_cancels_only_its_sessions_orders() {
    let test = TestCluster::start("");
    let place = format!("{PLACE} --session-id 5 --require-switch --client-order-id 1");
    test.assert_call_failure(&place, "switch is not armed");
    test.assert_call_failure(
        "order schedule-session-cancel --account 0 --after-s 1",
        "--session-id",
    );
    test.call("order schedule-session-cancel --account 0 --session-id 5 --after-s 600");
    test.call(&place);
    test.call(&format!("{PLACE} --client-order-id 2"));
    test.call("order schedule-session-cancel --account 0 --session-id 5 --after-s 2");
    wait_until("the switch has fired", || get_status(&test, 1) == "cancelled");
    assert_eq!(get_status(&test, 2), "resting");
}

#[test]
fn cancel_on_disconnect_keeps_orders_only_while_it_is_held() {
    // A stall of three quarters of it fires the switch by design.
    const TIMEOUT: Duration = Duration::from_secs(20);
    let test = TestCluster::start("");
    let Sdk { trader, runtime, client, .. } = &Sdk::connect(&test);
    test.call(&format!("{PLACE} --client-order-id 1"));
    let wait_beyond_timeout = || {
        let end = client.get_log_time().add_us(TIMEOUT.as_micros() as u64 + SECOND_US);
        runtime.block_on(client.wait_for_log_time(end)).unwrap();
    };
    let switch = runtime.block_on(trader.cancel_on_disconnect(TIMEOUT)).unwrap();
    runtime.block_on(trader.place_order(create_order(2))).unwrap();
    wait_beyond_timeout();
    runtime.block_on(switch.disarm()).unwrap();
    wait_beyond_timeout();
    assert_eq!(get_status(&test, 2), "resting");
    drop(runtime.block_on(trader.cancel_on_disconnect(TIMEOUT)).unwrap());
    wait_until("the switch has fired", || get_status(&test, 2) == "cancelled");
    let result = runtime.block_on(trader.place_order(create_order(3)));
    assert_eq!(result, Err(ClientError::Action(ActionError::SwitchNotArmed)));
    assert_eq!(get_status(&test, 1), "resting");
}

#[test]
fn a_burst_of_orders_and_unrelated_cancels_supersedes_nothing() {
    let test = TestCluster::start("");
    let Sdk { trader, runtime, .. } = &Sdk::connect(&test);
    let submit_pair = |id| {
        (
            trader.place_order(create_order(id)),
            trader.cancel_order(ClientOrderId(1 << 40), MarketId(0)),
        )
    };
    for (order, cancel) in (0..400).map(submit_pair).collect::<Vec<_>>() {
        runtime.block_on(order).unwrap();
        let result = runtime.block_on(cancel);
        assert!(
            matches!(result, Err(ClientError::Action(ActionError::OrderNotResting { .. }))),
            "{result:?}"
        );
    }
}

#[test]
fn an_owner_key_change_suspends_the_keys_of_its_family_while_the_validators_are_down() {
    let test = TestCluster::start("");
    let public_key = test.create_key("bot.key");
    test.create_key("new.key");
    let report = test.call("account create-subaccount --account 1 --name maker");
    let subaccount = &report["effect"]["subaccount_created"]["account"];
    test.call(&format!("account add-key --account 1 --public-key {public_key}"));
    test.call(&format!("account add-key --account 1 --subaccount maker --public-key {public_key}"));
    // The ledger lease stops no cancel, so only a suspension refuses these.
    let cancels = ["1", &subaccount.to_string()]
        .map(|id| format!("order cancel-all --account {id} --key bot.key"));
    for cancel in &cancels {
        wait_until("the matchers know the key", || test.is_call_successful(cancel));
    }
    test.call("cluster stop --node validator-0,validator-1,validator-2,validator-3");
    assert!(!test.is_call_successful("account set-owner-key --account 1 --new-key new.key"));
    cancels.iter().for_each(|cancel| test.assert_call_failure(cancel, "nor a valid trading key"));
}
