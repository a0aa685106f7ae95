use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::time::sleep;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Trading continues, and reads get a quarter of a core.
fn start_pacer() -> Arc<Pacer> {
    let pacer = Arc::new(Pacer::new(0.25, MILLISECOND));
    pacer.state.lock().trading_until = Instant::now() + Duration::from_secs(3_600);
    pacer
}

/// Returns the number of turns, each of a millisecond, that the connections have had.
fn start_flood(pacer: &Arc<Pacer>, host: u8, connection_count: usize) -> Arc<AtomicU32> {
    let turn_count = Arc::new(AtomicU32::new(0));
    for _ in 0..connection_count {
        let (pacer, turn_count) = (Arc::clone(pacer), Arc::clone(&turn_count));
        tokio::spawn(async move {
            let mut flow = Flow::new([10, 0, 0, host].into());
            loop {
                pacer.wait_for_turn(&mut flow).await.cost = MILLISECOND;
                turn_count.fetch_add(1, Relaxed);
            }
        });
    }
    turn_count
}

#[tokio::test(start_paused = true)]
async fn addresses_share_the_limit_equally_whatever_their_connections() {
    let pacer = start_pacer();
    let turn_counts = [(1, 1), (2, 100)].map(|(host, count)| start_flood(&pacer, host, count));
    sleep(Duration::from_secs(40)).await;
    for turn_count in turn_counts.map(|count| count.load(Relaxed)) {
        assert!((4_800..5_200).contains(&turn_count), "{turn_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_light_connection_overtakes_a_flood_from_its_own_address() {
    let pacer = start_pacer();
    let turn_count = start_flood(&pacer, 1, 256);
    let mut flow = Flow::new([10, 0, 0, 1].into());
    sleep(Duration::from_secs(10)).await;
    let first_count = turn_count.load(Relaxed);
    for _ in 0..100 {
        pacer.wait_for_turn(&mut flow).await.cost = MILLISECOND / 50;
    }
    let average_wait = (turn_count.load(Relaxed) - first_count) / 100;
    assert!(average_wait <= 8, "{average_wait}");
}

#[tokio::test(start_paused = true)]
async fn reads_are_not_slowed_without_trading() {
    let (pacer, started_at) = (Pacer::new(0.25, MILLISECOND), Instant::now());
    let mut flow = Flow::new([10, 0, 0, 1].into());
    for _ in 0..100 {
        pacer.wait_for_turn(&mut flow).await.cost = MILLISECOND;
    }
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}
