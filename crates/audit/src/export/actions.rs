//! Replays the order log, and writes the actions that reached a book. `docs/benchmarking.md` lists
//! how an action that a trace cannot express is written.

use std::{collections::HashSet, path::Path};

use anyhow::Result;
use bexley_cluster::Cluster;
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, ActionResult, BlockHeight, LogPayload, MarketId,
    NewOrder, RequestResult, SelfTradeMode, TimeInForce,
};
use bexley_workload::trace::{TraceRow, TraceWriter};

use crate::history::{ChainReader, OrderLogReplay, load_genesis_ledger};

/// Returns the row count. `time_us` is log time since the first row.
pub fn export_actions(cluster: &Cluster, path: &Path) -> Result<u64> {
    let mut replay = OrderLogReplay::new(cluster, load_genesis_ledger(cluster)?);
    let blocks = ChainReader::open(cluster, BlockHeight(0), "Exporting actions")?;
    let mut writer = TraceWriter::create(path)?;
    let (mut first_timestamp, mut time_us, mut inexact_count) = (None, 0, 0u64);
    for block in blocks {
        let block = block?;
        let (header, results) =
            (block.block.get_header(), replay.execute_block(&block)?.list_results());
        let market_count = replay.get_engine().get_ledger().get_markets().len() as u16;
        for (account, action) in list_executed_actions(header.height, &block.payloads, &results) {
            let origin = *first_timestamp.get_or_insert(header.timestamp);
            time_us = header.timestamp.get_us_since(origin).max(time_us);
            let (trace_actions, is_exact) = convert_action(action, market_count);
            inexact_count += u64::from(!is_exact);
            for action in trace_actions {
                writer.write_row(&TraceRow { time_us, account, action })?;
            }
        }
    }
    if inexact_count > 0 {
        eprintln!(
            "warning: {inexact_count} actions have an expiry, a self-trade mode or a scheduled \
             cancel, which a trace cannot express; replaying it may give other fills"
        );
    }
    writer.finish()
}

/// Omits retries, which return the result of an earlier block or of an earlier copy in this one.
pub fn list_executed_actions(
    height: BlockHeight,
    payloads: &[LogPayload],
    results: &[Vec<RequestResult>],
) -> Vec<(AccountId, Action)> {
    let (mut actions, mut request_keys) = (Vec::new(), HashSet::new());
    for (payload, results) in payloads.iter().zip(results) {
        let LogPayload::Requests(batch) = payload else { continue };
        for (signed, result) in batch.get_requests().iter().zip(results) {
            let request = &signed.request;
            if let Ok(ack) = result
                && ack.log_height == height
                && request_keys.insert((request.account, request.request_id))
            {
                let pairs = request.actions.iter().zip(&ack.results);
                let reached = pairs.filter(|(_, result)| has_reached_book(result));
                actions.extend(reached.map(|(action, result)| {
                    (request.account, resolve_total_quantity(*action, result))
                }));
            }
        }
    }
    actions
}

/// Returns the action on the remaining quantity that an `AmendTotal` amounted to.
fn resolve_total_quantity(action: Action, result: &ActionResult) -> Action {
    let Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots } = action
    else {
        return action;
    };
    let quantity_lots = match result {
        Ok(ActionEffect::Order(effect)) => effect.filled_lots + effect.resting_lots,
        // No rejection by the matching rules depends on an amend's quantity.
        _ => total_quantity_lots,
    };
    match quantity_lots {
        0 => Action::Cancel { client_order_id, market },
        _ => Action::Amend { client_order_id, market, price_ticks, quantity_lots },
    }
}

/// Any other error, such as insufficient funds, is raised before the matching rules apply.
fn has_reached_book(result: &ActionResult) -> bool {
    use ActionError::{FokNotFillable, OrderNotResting, PostOnlyWouldCross};
    matches!(result, Ok(_) | Err(OrderNotResting { .. } | PostOnlyWouldCross | FokNotFillable))
}

/// Returns the closest trace actions, and whether they have the same effect on the books.
pub fn convert_action(action: Action, market_count: u16) -> (Vec<Action>, bool) {
    match action {
        Action::Place(order) => {
            let time_in_force = match order.time_in_force {
                TimeInForce::GoodTillTime { .. } => TimeInForce::Gtc,
                other => other,
            };
            let converted =
                NewOrder { time_in_force, self_trade_mode: SelfTradeMode::default(), ..order };
            (vec![Action::Place(converted)], converted == order)
        }
        Action::CancelAll { market: None } => {
            let markets = (0..market_count).map(|index| Some(MarketId(index)));
            (markets.map(|market| Action::CancelAll { market }).collect(), true)
        }
        Action::Amend { .. } | Action::Cancel { .. } | Action::CancelAll { .. } => {
            (vec![action], true)
        }
        Action::AmendTotal { .. } | Action::ScheduleCancelAll { .. } => (Vec::new(), false),
        Action::Unlock { .. } => (Vec::new(), true),
    }
}
