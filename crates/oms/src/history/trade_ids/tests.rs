use axum::{
    Json,
    extract::{Path, Query},
    routing::get,
};
use bexley_api::{ErrorCode, MarketRun, Uint64};
use serde_json::{Value, json};

use super::*;
use crate::gateway::tests::{create_fill, create_routes, serve_routes};

/// Returns one fill in each of `markets`, each in its own block.
fn create_history(markets: &[u16]) -> Vec<Fill> {
    let create_entry = |(index, market): (usize, &u16)| {
        let sequence = markets[..=index].iter().filter(|id| *id == market).count();
        serde_json::from_value(create_fill(*market, sequence as u64, index as u64 + 1)).unwrap()
    };
    markets.iter().enumerate().map(create_entry).collect()
}

async fn serve_history(fills: &[Fill]) -> GatewayClient {
    let fills: &[Fill] = fills.to_vec().leak();
    let get_trades = async move |Path(market): Path<u16>, Query(query): Query<Value>| {
        let parse_cursor = |name: &str| {
            query[name].as_str().map(|id| id.rsplit('-').next().unwrap().parse().unwrap_or(0))
        };
        let (after, before) = (parse_cursor("after"), parse_cursor("before"));
        let sequences = after.unwrap_or(0) + 1..before.unwrap_or(u64::MAX);
        let page = (fills.iter())
            .filter(|fill| fill.market == market && sequences.contains(&fill.fill_sequence.0));
        let limit = query["limit"].as_str().unwrap().parse().unwrap();
        let page = crate::history::limit_items(page.collect(), limit, after.is_some());
        Json(json!({ "fills": page, "certified": [], "indexed_height": fills.len().to_string() }))
    };
    let get_fill = async move |Path(id): Path<String>| {
        let fill = fills.iter().find(|fill| fill.id.to_string() == id);
        fill.map(Json).ok_or(bexley_api::ApiError::new(ErrorCode::FillPruned, ""))
    };
    let router = create_routes("1", false)
        .route("/v1/markets/{market}/trades", get(get_trades))
        .route("/v1/fills/{id}", get(get_fill));
    serve_routes(router).await
}

fn create_table(fills: &[Fill]) -> MarketRuns {
    let runs = fills.chunk_by(|left, right| left.market == right.market).map(|run| MarketRun {
        market: run[0].market,
        first_fill: Some(run[0].id),
        last_fill: Some(run[run.len() - 1].id),
    });
    MarketRuns { indexed_height: Uint64(0), runs: runs.collect(), is_truncated: false }
}

/// Returns the ID that each fill gets while it is the newest, which it must keep.
fn list_ids(fills: &[Fill]) -> Vec<u64> {
    let final_runs = PairRuns::new(vec![0, 1, 2], &create_table(fills));
    let ids = fills.iter().enumerate().map(|(index, fill)| {
        let id = PairRuns::new(vec![0, 1, 2], &create_table(&fills[..=index])).get_trade_id(fill);
        assert_eq!(final_runs.get_trade_id(fill), id);
        id
    });
    ids.collect()
}

#[test]
fn the_first_runs_keep_their_released_ids() {
    for (markets, expected_steps) in [
        ([0, 0, 0, 2, 2, 2, 2, 2], [0, 0, 0, 2, 2, 2, 2, 2]),
        ([0, 0, 1, 1, 0, 0, 2, 1], [0, 0, 1, 1, 2, 2, 3, 4]),
        ([2, 0, 1, 0, 1, 1, 0, 0], [2, 3, 4, 5, 6, 6, 7, 7]),
    ] {
        let fills = create_history(&markets);
        let expected = fills.iter().zip(expected_steps);
        let expected = expected.map(|(fill, steps)| steps * OFFSET_STEP + fill.fill_sequence.0);
        assert_eq!(list_ids(&fills), Vec::from_iter(expected));
    }
}

#[test]
fn ids_ascend_after_32_changes_of_the_market() {
    let ids = list_ids(&create_history(&[0, 0, 0, 1].repeat(100)));
    assert!(ids.is_sorted_by(|previous, next| previous < next));
    assert_eq!(ids[63], 31 * OFFSET_STEP + 16);
    assert!(ids[ids.len() - 1] < 1 << 53);
}

#[tokio::test]
async fn a_query_from_any_id_returns_each_later_trade_once() {
    let fills = create_history(&[0, 0, 1, 0, 2, 1, 1].repeat(8));
    let (gateway, all_ids) = (serve_history(&fills).await, list_ids(&fills));
    let runs = PairRuns::new(vec![0, 1, 2], &create_table(&fills));
    let first_ids = all_ids[..7].iter().chain(&all_ids[40..]);
    for first_id in first_ids.flat_map(|id| [id - 1, *id, id + 1, id + 1_000]) {
        let query = TradeQuery { first_trade_id: Some(first_id), limit: 9, ..Default::default() };
        let mut ids = Vec::new();
        for query in runs.split_query(query).0 {
            let fills = query.list_fills(&gateway).await.unwrap();
            ids.extend(fills.iter().map(|fill| runs.get_trade_id(fill)));
        }
        assert_eq!(ids, all_ids[all_ids.partition_point(|id| *id < first_id)..]);
    }
}

#[test]
fn markets_with_interleaved_fills_keep_fixed_offsets() {
    let fills = create_history(&[0, 1, 0, 1]);
    let runs =
        PairRuns::new(vec![0, 1], &MarketRuns { is_truncated: true, ..create_table(&fills) });
    assert_eq!([2, 3].map(|index| runs.get_trade_id(&fills[index])), [2, OFFSET_STEP + 2]);
}

#[test]
fn a_run_without_fill_ids_holds_the_retained_fills_of_its_market() {
    let fills = create_history(&[0, 1, 0, 0, 1]);
    let mut table = create_table(&fills);
    table.runs[..3].iter_mut().for_each(|run| run.first_fill = None);
    let runs = PairRuns::new(vec![0, 1, 2], &table);
    assert_eq!([3, 4].map(|index| runs.get_trade_id(&fills[index])), list_ids(&fills)[3..]);
}
