//! Every matcher withholds, reorders and duplicates requests, while traders cancel each order
//! without waiting for its ack.

use std::time::Duration;

use anyhow::{Context, Result};
use bexley_client::Trader;
use bexley_node::NodeRole;
use bexley_types::{Action, ActionError, ClientOrderId, NewOrder, Side};
use futures_util::future::{join_all, try_join_all};

use super::Size;
use crate::{
    harness::Harness,
    node::{MAX_COPY_DELAY_US, control::FaultCommand},
};

const ORDERS_PER_ROUND: u64 = 4;
const ROUND_COUNT: u64 = 25;

#[derive(Default)]
struct Outcomes {
    executed_count: u64,
    superseded_count: u64,
    unanswered_count: u64,
    /// Orders that executed in a later block than their cancel or a later order.
    late_count: u64,
    /// Cancels without an ack.
    lost_count: u64,
}

pub async fn run_checks(harness: &Harness, size: Size) -> Result<()> {
    // The load expects that none of its orders is superseded.
    harness.finish_load().await?;
    for node in harness.list_nodes(NodeRole::Matcher) {
        harness.open_connection(node).query(FaultCommand::ReorderRequests.to_query()).await?;
    }
    let traders = (0..size.select_value(200, 2_000)).map(|_| harness.create_probe());
    let traders: Vec<_> = traders.collect::<Result<_>>()?;
    let outcomes = join_all(traders.iter().map(|trader| run_rounds(harness, trader))).await;
    let sum = |get_count: fn(&Outcomes) -> u64| outcomes.iter().map(get_count).sum::<u64>();
    let (late_count, lost_count) = (sum(|it| it.late_count), sum(|it| it.lost_count));
    let (executed_count, superseded_count) =
        (sum(|it| it.executed_count), sum(|it| it.superseded_count));
    let claim = format_args!(
        "{executed_count} orders executed, {superseded_count} were superseded and {} got no ack; \
         {late_count} executed after their cancel or a later order, and {lost_count} cancels got no ack",
        sum(|it| it.unanswered_count)
    );
    let is_exercised = executed_count > 0 && superseded_count > 0;
    harness.report.check_claim(is_exercised && late_count == 0 && lost_count == 0, claim);

    tokio::time::sleep(Duration::from_micros(2 * MAX_COPY_DELAY_US)).await;
    let count_open_orders = async |trader: &Trader| {
        let (_, view) = harness.get_client().get_trading_account(trader.get_account_id()).await?;
        view.map(|view| view.open_orders.len()).context("a probe account does not exist")
    };
    let resting_count: usize =
        try_join_all(traders.iter().map(count_open_orders)).await?.iter().sum();
    let claim = format_args!("after the last withheld copy, {resting_count} orders rest");
    harness.report.check_claim(resting_count == 0, claim);
    harness.check_audit(true).await
}

/// Even traders end each round with a cancel-all, and odd ones cancel its orders by ID.
async fn run_rounds(harness: &Harness, trader: &Trader) -> Outcomes {
    let (market, mut outcomes) = (harness.get_probe_market(), Outcomes::default());
    let cancels_all = (trader.get_account_id().0 / u32::from(market.0 + 1)).is_multiple_of(2);
    let template = harness.create_probe_order(Side::Buy, 1);
    for round in 0..ROUND_COUNT {
        let ids = (round * ORDERS_PER_ROUND..(round + 1) * ORDERS_PER_ROUND).map(ClientOrderId);
        let create_order =
            |client_order_id| Action::Place(NewOrder { client_order_id, ..template });
        let orders = join_all(ids.clone().map(|id| trader.submit_actions(vec![create_order(id)])));
        let cancel = trader.submit_actions(match cancels_all {
            true => vec![Action::CancelAll { market: Some(market) }],
            false => {
                ids.map(|client_order_id| Action::Cancel { client_order_id, market }).collect()
            }
        });
        let (orders, cancel) = tokio::join!(orders, cancel);
        let Ok(mut max_height) = cancel.map(|ack| ack.log_height) else {
            outcomes.lost_count += 1;
            continue;
        };
        for outcome in orders.into_iter().rev() {
            match outcome.map(|ack| (ack.log_height, ack.results[0])) {
                Ok((_, Err(ActionError::Superseded { .. }))) => outcomes.superseded_count += 1,
                Ok((log_height, Ok(_))) => {
                    outcomes.executed_count += 1;
                    outcomes.late_count += u64::from(log_height > max_height);
                    max_height = max_height.min(log_height);
                }
                _ => outcomes.unanswered_count += 1,
            }
        }
    }
    outcomes
}
