use std::time::{Duration, Instant};

use bexley_client::{RefusalReason, SubmitError};
use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, create_fill, create_fills_receipt};
use bexley_types::*;
use bexley_workload::trace::{TraceRow, TraceWriter};

use super::{
    distribution::Distribution,
    measurements::RunSettings,
    node_metrics::{MetricChange, Scrape, compute_quantile_ms},
    plan::RequestPlanner,
    recorder::{Recorder, RequestOutcome},
    *,
};

const AMEND: Action = Action::Amend {
    client_order_id: ClientOrderId(1),
    market: MarketId(0),
    price_ticks: 1,
    quantity_lots: 1,
};

fn create_recorder(warmup_us: u64) -> Recorder {
    let settings = RunSettings { warmup_us, timeout_us: 10 * SECOND_US, ..RunSettings::default() };
    Recorder::new(Measurements { settings, ..Measurements::default() })
}

fn create_outcome(time_us: u64, result: Result<ActionResult, SubmitError>) -> RequestOutcome {
    RequestOutcome {
        rows: vec![TraceRow { time_us, account: AccountId(1), action: AMEND }],
        book_generation: BookGeneration(0),
        send_lag_us: 0,
        result: result
            .map(|result| RequestAck { log_height: BlockHeight(1), results: vec![result] }),
    }
}

fn create_filled_outcome(
    time_us: u64,
    first_fill_sequence: u64,
    fill_count: u32,
) -> RequestOutcome {
    let effect = OrderEffect { first_fill_sequence, fill_count, ..OrderEffect::default() };
    create_outcome(time_us, Ok(Ok(ActionEffect::Order(effect))))
}

/// Returns one block per entry, with the next fill of market 0. An oversized fill is rejected.
fn create_blocks<const N: usize>(quantities: [u64; N]) -> [SettlementBlock; N] {
    let mut chain = TestChain::new(FakeCrypto::new_shared(), TestConfig::default());
    std::array::from_fn(|index| {
        let fills = vec![create_fill(1, 2, 1, quantities[index])];
        let batch = chain.create_batch(&[create_fills_receipt(
            MarketId(0),
            index as u64,
            FeeRates::default(),
            fills,
        )]);
        chain.commit_block(0, &[], &[batch]).unwrap()
    })
}

fn create_report(recorder: Recorder) -> BenchReport {
    BenchReport::new(&recorder.into_measurements())
}

#[test]
fn a_miss_ranks_above_every_sample() {
    let mut distribution = Distribution::default();
    assert_eq!(distribution.compute_percentiles().p50, None);
    (1..=99).for_each(|latency_ms| distribution.record_latency(Some(latency_ms * 1_000)));
    distribution.record_latency(None);
    let values = distribution.compute_percentiles();
    assert!((50.0..50.4).contains(&values.p50.unwrap()), "{values:?}");
    assert_eq!((values.p99, values.p999, values.max), (Some(99.0), None, None));
    distribution.record_latency(None);
    assert_eq!(distribution.compute_percentiles().p99, None);
}

#[test]
fn final_needs_the_ack_and_the_block_of_the_last_fill() {
    let (mut recorder, blocks) = (create_recorder(0), create_blocks([1, 1, 1]));
    recorder.record_outcome(2_000, &create_filled_outcome(1_000, 1, 2));
    recorder.record_block(10_000, &blocks[0]);
    assert!(recorder.has_waiting_orders());
    recorder.record_block(41_000, &blocks[1]);
    recorder.record_block(50_000, &blocks[2]);
    recorder.record_outcome(60_000, &create_filled_outcome(59_900, 3, 1));
    assert!(!recorder.has_waiting_orders());
    let report = create_report(recorder);
    assert_eq!((report.final_ms.p50, report.final_ms.max), (Some(0.1), Some(40.0)));
    assert_eq!((report.fill_count, report.max_final_gap_ms), (3, Some(31.0)));
}

#[test]
fn a_fill_that_does_not_settle_in_time_is_a_miss() {
    let (mut recorder, blocks) = (create_recorder(0), create_blocks([1, 1 << 40, 1 << 40]));
    recorder.record_outcome(1, &create_filled_outcome(0, 2, 1));
    blocks.iter().for_each(|block| recorder.record_block(1_000, block));
    recorder.record_outcome(2_000, &create_filled_outcome(0, 3, 1));
    recorder.record_outcome(2_000, &create_filled_outcome(0, 4, 1));
    recorder.expire_orders(11 * SECOND_US + 1_000);
    let report = create_report(recorder);
    assert_eq!((report.fill_count, report.final_miss_count, report.final_ms.p50), (1, 3, None));
    assert_eq!(report.max_final_gap_ms, Some(11_000.0));
}

#[test]
fn refusals_and_timeouts_are_misses_but_rejections_are_acks() {
    let mut recorder = create_recorder(0);
    for result in [
        Ok(Err(ActionError::PostOnlyWouldCross)),
        Ok(Err(ActionError::SettlementBacklog)),
        Err(SubmitError::Refused(RefusalReason::Request(RequestError::Overloaded))),
        Err(SubmitError::Timeout),
        Err(SubmitError::Rejected(RequestError::InvalidSignature)),
    ] {
        recorder.record_outcome(5, &create_outcome(0, result));
    }
    let report = create_report(recorder);
    let counts =
        [report.acked_count, report.refused_count, report.timeout_count, report.invalid_count];
    assert_eq!((report.action_count, counts), (5, [1, 2, 1, 1]));
    assert_eq!((report.ack_ms.miss_count, report.final_ms.miss_count), (4, 4));
    assert_eq!(report.error_counts["Overloaded"], 1);
}

#[test]
fn shards_merge_without_their_warmup() {
    let shards = [0, 1].map(|index| {
        let mut recorder = create_recorder(SECOND_US);
        recorder.record_outcome(900_000, &create_filled_outcome(0, 0, 0));
        let scheduled_us = 2 * SECOND_US - 100 * u64::from(index + 1);
        recorder.record_outcome(2 * SECOND_US, &create_filled_outcome(scheduled_us, 0, 0));
        let measurements =
            Measurements { shard: Shard { index, count: 2 }, ..recorder.into_measurements() };
        serde_json::from_str::<Measurements>(&serde_json::to_string(&measurements).unwrap())
            .unwrap()
    });
    assert!(Measurements::merge_shards(vec![shards[0].clone()]).is_err());
    assert!(Measurements::merge_shards(vec![shards[0].clone(); 2]).is_err());
    let report = BenchReport::new(&Measurements::merge_shards(shards.to_vec()).unwrap());
    assert_eq!((report.action_count, report.actions_per_s), (4, 2.0));
    assert_eq!((report.ack_ms.p50, report.ack_ms.max), (Some(0.1), Some(0.2)));
}

#[test]
fn plans_each_row_once_and_never_before_its_time() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = TraceWriter::create(file.path()).unwrap();
    let rows: Vec<_> = (0..3_000)
        .map(|index| TraceRow {
            time_us: index.into(),
            account: AccountId(index % 3),
            action: AMEND,
        })
        .collect();
    rows.iter().for_each(|row| writer.write_row(row).unwrap());
    writer.finish().unwrap();
    for (batch_window_us, expected_count) in [(None, 3_000), (Some(1_000), 18)] {
        let requests = [0, 1].map(|index| {
            let planner =
                RequestPlanner::open(file.path(), Shard { index, count: 2 }, batch_window_us);
            planner.unwrap().plan_requests(4_000).unwrap()
        });
        let requests: Vec<_> = requests.into_iter().flatten().collect();
        assert!(
            requests
                .iter()
                .all(|request| request.rows.iter().all(|row| row.time_us <= request.send_time_us))
        );
        let mut planned_rows: Vec<_> =
            requests.iter().flat_map(|request| request.rows.clone()).collect();
        planned_rows.sort_by_key(|row| row.time_us);
        assert_eq!((requests.len(), planned_rows == rows), (expected_count, true));
    }
}

#[test]
fn node_metrics_cover_only_the_time_between_scrapes() {
    let start = Instant::now();
    let create_scrape = |seconds, cpu_seconds, [fast, slow]: [u32; 2]| Scrape {
        time: start + Duration::from_secs(seconds),
        text: format!(
            "# HELP\nprocess_cpu_seconds_total {cpu_seconds}\nbexley_lag_bucket{{le=\"0.002\"}} {fast}\n\
             bexley_lag_bucket{{le=\"0.5\"}} {slow}\nbexley_lag_bucket{{le=\"+Inf\"}} {slow}\n"
        ),
    };
    let before = create_scrape(0, 5, [0, 1_000]);
    let change = MetricChange::new(&before, &create_scrape(4, 7, [90, 1_100])).unwrap();
    assert_eq!(change.compute_rate("process_cpu_seconds_total"), 0.5);
    let quantiles = [0.5, 0.99].map(|quantile| compute_quantile_ms(&[&change], "lag", quantile));
    assert_eq!(quantiles, [Some(2.0), Some(500.0)]);
    assert!(MetricChange::new(&before, &create_scrape(4, 1, [0, 0])).is_none());
}
