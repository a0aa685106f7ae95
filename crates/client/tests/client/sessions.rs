//! When a trader signs a session header, and what it holds.

use std::{sync::Arc, time::Duration};

use bexley_client::{AttemptKind, ClientOptions, Trader};
use bexley_types::{AccountId, Action, SessionHeader};
use parking_lot::Mutex;

use crate::{mock::*, ordering::create_order, submission::create_long_timeout_options};

type Headers = Arc<Mutex<Vec<Option<SessionHeader>>>>;

/// Also returns the header of each attempt.
async fn connect_trader(cluster: &MockCluster) -> (Trader, Headers) {
    let headers = Headers::default();
    let observed = headers.clone();
    let options = ClientOptions {
        attempt_observer: Some(Arc::new(move |event| {
            if matches!(event.kind, AttemptKind::Sent) {
                observed.lock().push(event.request.request.get_session().copied());
            }
        })),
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
