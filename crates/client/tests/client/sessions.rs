//! When a trader signs a session header, and what it holds.

use std::{sync::Arc, time::Duration};

use bexley_client::{AttemptKind, ClientOptions, Trader, get_wall_time};
use bexley_types::{AccountId, Action, SECOND_US, SessionHeader, SessionId};
use parking_lot::Mutex;

use crate::{mock::*, ordering::create_order, submission::create_long_timeout_options};

type Headers = Arc<Mutex<Vec<Option<SessionHeader>>>>;

/// Also returns the header of each attempt.
async fn connect_trader(cluster: &MockCluster) -> (Trader, Headers) {
    connect_session(cluster, None).await
}

async fn connect_session(
    cluster: &MockCluster,
    session_id: Option<SessionId>,
) -> (Trader, Headers) {
    let headers = Headers::default();
    let observed = headers.clone();
    let options = ClientOptions {
        attempt_observer: Some(Arc::new(move |event| {
            if matches!(event.kind, AttemptKind::Sent) {
                observed.lock().push(event.request.request.get_session().copied());
            }
        })),
        session_id,
        status_interval: Duration::from_millis(20),
        ..create_long_timeout_options()
    };
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    (Trader::new(cluster.connect_with(options).await, AccountId(1), signer), headers)
}

#[tokio::test]
async fn a_trader_starts_its_session_once_the_matchers_report_the_activation() {
    let cluster = MockCluster::start().await;
    cluster.set_fault(MATCHERS, Fault::UnderstatesLedger);
    let (trader, headers) = connect_trader(&cluster).await;
    trader.place_order(create_order(0)).await.unwrap();
    assert_eq!(*headers.lock(), [None]);
    cluster.set_fault(MATCHERS, Fault::None);
    limit_time(async {
        while headers.lock().last() == Some(&None) {
            trader.place_order(create_order(0)).await.unwrap();
        }
    })
    .await;
    let presigned = trader.sign_actions(vec![Action::CancelAll { market: None }]);
    assert_eq!(presigned.request.get_session(), None);
}

#[tokio::test]
async fn a_cancel_signs_the_floor_of_the_oldest_pending_order_whatever_single_nodes_claim() {
    let cluster = MockCluster::start().await;
    cluster.set_fault(VALIDATORS.chain([0]), Fault::UnderstatesLedger);
    let (trader, headers) = connect_trader(&cluster).await;
    let [first, second] = [0, 1].map(|id| trader.place_order(create_order(id)));
    tokio::try_join!(first, second, trader.cancel_all_orders(None)).unwrap();
    trader.cancel_all_orders(None).await.unwrap();
    let headers: Vec<_> = headers.lock().iter().map(|header| header.unwrap()).collect();
    assert!(headers.is_sorted_by(|earlier, later| earlier.sequence < later.sequence));
    let floors: Vec<_> = headers.iter().map(|header| header.floor).collect();
    assert_eq!(floors, [0, 1, 0, 3].map(|index| headers[index].sequence));
}

#[tokio::test]
async fn a_sequence_follows_the_log_whatever_the_local_clock_and_one_matcher_say() {
    for (clock_lead_s, clock_lag_s) in [(30, 0), (0, 40)] {
        for faulty_matcher in MATCHERS {
            let cluster = MockCluster::start().await;
            cluster.update(|it| (it.clock_lead_s, it.clock_lag_s) = (clock_lead_s, clock_lag_s));
            cluster.set_fault([faulty_matcher], Fault::LagsBySeconds(100));
            let get_log_time_us =
                || get_wall_time().0 + clock_lead_s * SECOND_US - clock_lag_s * SECOND_US;
            let min_sequence = get_log_time_us();
            let (trader, headers) = connect_trader(&cluster).await;
            trader.cancel_all_orders(None).await.unwrap();
            let sequence = headers.lock()[0].unwrap().sequence;
            assert!((min_sequence..=get_log_time_us()).contains(&sequence));
        }
    }
}

#[tokio::test]
async fn the_first_cancel_of_a_fixed_session_spares_no_order_of_an_earlier_process() {
    let cluster = MockCluster::start().await;
    let (trader, headers) = connect_session(&cluster, Some(SessionId(77))).await;
    trader.cancel_all_orders(None).await.unwrap();
    assert_eq!(headers.lock()[0].unwrap().floor, SessionHeader::RESUMING_FLOOR);
}
