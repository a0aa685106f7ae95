use axum::{
    Json,
    extract::{Path, Query},
    routing::get,
};
use bexley_api::ErrorCode;
use serde_json::{Value, json};

use super::*;
use crate::gateway::tests::{create_candle, create_fill, create_routes, serve_routes};

/// Returns one fill in each of `markets`, each in its own block, at intervals of `interval_us`.
fn create_history(markets: &[u16], interval_us: u64) -> Vec<Fill> {
    let create_entry = |(index, market): (usize, &u16)| {
        let sequence = markets[..=index].iter().filter(|id| *id == market).count();
        let mut fill = create_fill(*market, sequence as u64, index as u64 + 1);
        fill["time_us"] =
            json!((1_800_000_000 * SECOND_US + index as u64 * interval_us).to_string());
        serde_json::from_value(fill).unwrap()
    };
    markets.iter().enumerate().map(create_entry).collect()
}

/// The gateway has deleted the first `deleted_count` of `fills`.
async fn serve_history(fills: &[Fill], deleted_count: usize) -> GatewayClient {
    let fills: &[Fill] = fills.to_vec().leak();
    let get_trades = async move |Path(market): Path<u16>, Query(query): Query<Value>| {
        let parse_cursor = |name: &str| {
            query[name].as_str().map(|id| id.rsplit('-').next().unwrap().parse().unwrap_or(0))
        };
        let (after, before) = (parse_cursor("after"), parse_cursor("before"));
        let sequences = after.unwrap_or(0) + 1..before.unwrap_or(u64::MAX);
        let page = (fills[deleted_count..].iter())
            .filter(|fill| fill.market == market && sequences.contains(&fill.fill_sequence.0));
        let limit = query["limit"].as_str().unwrap().parse().unwrap();
        let page = crate::history::limit_items(page.collect(), limit, after.is_some());
        Json(json!({ "fills": page, "certified": [], "indexed_height": fills.len().to_string() }))
    };
    let get_fill = async move |Path(id): Path<String>| {
        let fill = fills[deleted_count..].iter().find(|fill| fill.id.to_string() == id);
        fill.map(Json).ok_or(bexley_api::ApiError::new(ErrorCode::FillPruned, ""))
    };
    let list_candles = async move |Path(market): Path<u16>, Query(query): Query<Value>| {
        let [interval_s, end_us, limit] = ["interval_s", "end_time_us", "limit"]
            .map(|name| query[name].as_str().unwrap().parse::<u64>().unwrap());
        let interval_us = interval_s * SECOND_US;
        let starts_us = (fills.iter().filter(|fill| fill.market == market))
            .map(|fill| fill.time_us.0 - fill.time_us.0 % interval_us)
            .filter(|start_us| (end_us - limit * interval_us..end_us).contains(start_us));
        Json(Value::from_iter(starts_us.map(create_candle)))
    };
    let router = create_routes(&(deleted_count + 1).to_string(), false)
        .route("/v1/markets/{market}/trades", get(get_trades))
        .route("/v1/markets/{market}/candles", get(list_candles))
        .route("/v1/fills/{id}", get(get_fill));
    serve_routes(router).await
}

fn create_periods() -> PairPeriods {
    PairPeriods { markets: vec![0, 1, 2], ..Default::default() }
}

#[tokio::test]
async fn ids_depend_neither_on_the_first_read_nor_on_deleted_fills() {
    for (markets, expected_steps) in [
        ([0, 0, 0, 2, 2, 2, 2, 2], [0, 0, 0, 2, 2, 2, 2, 2]),
        ([0, 0, 1, 1, 0, 0, 2, 1], [0, 0, 1, 1, 2, 2, 3, 4]),
        ([2, 0, 1, 0, 1, 1, 0, 0], [2, 3, 4, 5, 6, 6, 7, 7]),
    ] {
        for interval_us in [1_100_000, 4_000_700_000, 2_000_000_300_000] {
            let fills = create_history(&markets, interval_us);
            for (first_index, deleted_count) in [(0, 0), (7, 0), (3, 3), (5, 5), (7, 7)] {
                let mut periods = create_periods();
                for (index, fill) in fills.iter().enumerate().skip(first_index) {
                    let gateway = serve_history(&fills[..=index], deleted_count).await;
                    periods.extend_to_fill(&gateway, fill).await.unwrap();
                    let expected_id = expected_steps[index] * OFFSET_STEP + fill.fill_sequence.0;
                    assert_eq!(periods.get_trade_id(fill), expected_id, "{markets:?} {index}");
                }
            }
        }
    }
}

#[tokio::test]
async fn a_query_from_any_id_returns_each_later_trade_once() {
    let fills = create_history(&[0, 0, 1, 0, 2, 1, 1, 0], 1);
    let (gateway, mut periods) = (serve_history(&fills, 0).await, create_periods());
    periods.extend_to_present(&gateway).await.unwrap();
    let all_ids = Vec::from_iter(fills.iter().map(|fill| periods.get_trade_id(fill)));
    assert!(all_ids.is_sorted_by(|previous, next| previous < next));
    for first_id in all_ids.iter().flat_map(|id| [id - 1, *id, id + 1, id + 1_000]) {
        let query = TradeQuery { first_trade_id: Some(first_id), limit: 9, ..Default::default() };
        let mut ids = Vec::new();
        for query in periods.split_query(query) {
            let fills = query.list_fills(&gateway).await.unwrap();
            ids.extend(fills.iter().map(|fill| periods.get_trade_id(fill)));
        }
        assert_eq!(ids, all_ids[all_ids.partition_point(|id| *id < first_id)..]);
    }
}

#[tokio::test]
async fn markets_with_interleaved_fills_keep_fixed_offsets() {
    let fills = create_history(&[0, 1].repeat(MAX_PERIOD_COUNT), 1);
    let (gateway, mut periods) = (serve_history(&fills, 0).await, create_periods());
    periods.extend_to_present(&gateway).await.unwrap();
    assert_eq!([2, 3].map(|index| periods.get_trade_id(&fills[index])), [2, OFFSET_STEP + 2]);
}

#[tokio::test]
async fn an_expired_fill_starts_no_period() {
    let mut fills = create_history(&[0, 1, 0, 1, 0, 0], SECOND_US);
    for index in [1, 5] {
        fills[index].status = bexley_api::FillStatus::Expired;
    }
    let (gateway, mut periods) = (serve_history(&fills, 0).await, create_periods());
    periods.extend_to_present(&gateway).await.unwrap();
    let ids = [0, 2, 3, 4].map(|index| periods.get_trade_id(&fills[index]));
    assert_eq!(ids, [1, 2, OFFSET_STEP + 2, 2 * OFFSET_STEP + 3]);
}

/// Compares the IDs of the last two `fills`. Between them, the adapter restarts, and the gateway
/// deletes `deleted_count` fills.
async fn assert_last_id_ascends(fills: &[Fill], deleted_count: usize) {
    let mut ids = Vec::new();
    for (fills, deleted_count) in [(&fills[..fills.len() - 1], 0), (fills, deleted_count)] {
        let (gateway, mut periods) = (serve_history(fills, deleted_count).await, create_periods());
        periods.extend_to_present(&gateway).await.unwrap();
        ids.push(periods.get_trade_id(fills.last().unwrap()));
    }
    assert!(ids[0] < ids[1], "the trade IDs descend: {ids:?}");
}

/// A known issue: see `journal/reopened-market-reverses-trade-ids.md`.
#[tokio::test]
#[should_panic(expected = "the trade IDs descend")]
async fn ids_ascend_after_32_changes_of_the_market() {
    assert_last_id_ascends(&create_history(&[0, 1].repeat(17)[..33], SECOND_US), 0).await;
}

/// A known issue: see `journal/reopened-market-reverses-trade-ids.md`.
#[tokio::test]
#[should_panic(expected = "the trade IDs descend")]
async fn ids_ascend_after_several_deleted_changes_in_one_second() {
    assert_last_id_ascends(&create_history(&[0, 1, 0, 1, 1], 300_000), 4).await;
}
