//! Keeps the order store equal to the gateway's state, across disconnections and restarts.
//!
//! Order changes come from the WebSocket. Fills come only from the REST pages after the stored
//! cursor; a `fill` message merely triggers that read.

use std::{
    collections::BTreeSet, convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration,
};

use bexley_api::{FillPage, FillStatus, MessageBody, OrderList, OrderLookup, Status};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{BookState, OrderRecord};
use crate::{
    error::ApiResult,
    gateway::GatewayStream,
    parameters::MAX_LIMIT,
    state::{AdapterState, SharedState},
    time::get_time_us,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn follow_account(state: SharedState) {
    let chain_id = state.client.get_chain_id().to_string();
    loop {
        let retry_at = Instant::now() + RECONNECT_DELAY;
        let Err(error) = follow_connection(&state).await;
        state.is_synced.send_replace(false);
        let gateway = state.gateway.get_url();
        tracing::warn!(%error, gateway, "cannot follow the account; selecting the next gateway");
        sleep_until(retry_at).await;
        while let Err(error) = state.gateway.select_gateway(&chain_id, state.account).await {
            tracing::warn!(%error, "no gateway is usable");
            sleep(RECONNECT_DELAY).await;
        }
    }
}

async fn follow_connection(state: &AdapterState) -> ApiResult<Infallible> {
    let mut stream = state.gateway.open_stream().await?;
    // The replay has each missed change with its time, if the gateway retains them. The second
    // subscription's snapshot then marks its end.
    if let Some(cursor) = state.orders.get_order_cursor()? {
        stream.subscribe_topic(&format!("orders:{}", state.account), Some(cursor)).await?;
        while !matches!(stream.receive_message().await?.1, MessageBody::Subscribed) {}
    }
    for topic in ["fills", "orders"] {
        stream.subscribe_topic(&format!("{topic}:{}", state.account), None).await?;
    }
    let (snapshot_signal, fill_signal) = (Notify::new(), Notify::new());
    tokio::select! {
        result = read_messages(state, &mut stream, &snapshot_signal, &fill_signal) => result,
        result = async {
            snapshot_signal.notified().await;
            reconcile_repeatedly(state, &fill_signal).await
        } => result,
    }
}

async fn read_messages(
    state: &AdapterState,
    stream: &mut GatewayStream,
    snapshot_signal: &Notify,
    fill_signal: &Notify,
) -> ApiResult<Infallible> {
    loop {
        match stream.receive_message().await?.1 {
            MessageBody::OrdersSnapshot(list) => {
                state.orders.apply_orders(&list, true)?;
                mark_absent_orders(state, &list)?;
                snapshot_signal.notify_one();
            }
            MessageBody::OrdersUpdate(list) => state.orders.apply_orders(&list, false)?,
            MessageBody::Fill(fill) if !matches!(fill.status, FillStatus::Certified) => {
                fill_signal.notify_one();
            }
            _ => {}
        }
    }
}

/// Schedules a lookup of each resting order that `snapshot` lacks.
fn mark_absent_orders(state: &AdapterState, snapshot: &OrderList) -> ApiResult<()> {
    let keys: BTreeSet<_> =
        snapshot.orders.iter().map(|view| (view.market, view.client_order_id.0)).collect();
    for record in state.orders.list_open_records()? {
        if record.book_state == BookState::Resting && !keys.contains(&record.get_native_key()) {
            state.orders.update_record(record.key, |record| record.lookup_time_us = Some(0))?;
        }
    }
    Ok(())
}

async fn reconcile_repeatedly(state: &AdapterState, fill_signal: &Notify) -> ApiResult<Infallible> {
    loop {
        read_new_fills(state).await?;
        look_up_orders(state).await?;
        follow_book_generation(state).await?;
        drain_closed_orders(state).await?;
        state.is_synced.send_if_modified(|is_synced| !std::mem::replace(is_synced, true));
        let deadline = Instant::now() + RECONCILE_INTERVAL;
        while Instant::now() < deadline {
            if timeout(RECONCILE_INTERVAL, fill_signal.notified()).await.is_ok() {
                read_new_fills(state).await?;
            }
        }
    }
}

/// Counts a fill only once the order log has reached its block, so its proceeds can be spent.
pub async fn read_new_fills(state: &AdapterState) -> ApiResult<()> {
    let _guard = state.fill_reader.lock().await;
    loop {
        let cursor =
            state.orders.get_fill_cursor().map_or("start".into(), |cursor| cursor.id.to_string());
        let path = format!("/accounts/{}/fills?after={cursor}&limit={MAX_LIMIT}", state.account);
        let page: FillPage = state.gateway.get_json(&path).await?;
        // The gateway refuses any other cursor that precedes a deleted fill.
        if cursor == "start" {
            state.gateway.check_retention().await?;
        }
        if let Some(height) = page.fills.last().and_then(|fill| fill.height) {
            let has_reached = |status: &Status| status.log_settlement_height.0 >= height.0;
            let status = state.gateway.wait_for_status(has_reached).await?;
            state.raise_min_log_height(status.log_height.0);
        }
        page.fills.iter().try_for_each(|fill| state.orders.apply_final_fill(fill))?;
        if page.next_cursor.is_none() {
            return Ok(());
        }
    }
}

/// The SDK adopts a new generation when it reads the ledger. Otherwise it would learn of one only
/// from the ambiguous failure of the next order.
async fn follow_book_generation(state: &AdapterState) -> ApiResult<()> {
    let status = state.gateway.check_health().await?;
    state.log_time_us.fetch_max(status.log_time_us.0, Relaxed);
    if status.book_generation > state.client.get_book_generation().0 {
        state.refresh_catalog().await?;
    }
    Ok(())
}

async fn look_up_order(
    state: &AdapterState,
    native_id: u64,
    min_log_height: u64,
) -> ApiResult<OrderLookup> {
    let path =
        format!("/accounts/{}/orders/{native_id}?min_log_height={min_log_height}", state.account);
    state.gateway.get_json(&path).await
}

/// Resolves the orders that got no ack, or that closed while the stream was down.
async fn look_up_orders(state: &AdapterState) -> ApiResult<()> {
    let now_us = get_time_us();
    let is_due =
        |record: &OrderRecord| record.lookup_time_us.is_some_and(|time_us| time_us < now_us);
    let records = state.orders.list_open_records()?;
    for OrderRecord { key, native_id, .. } in records.into_iter().filter(is_due) {
        let OrderLookup { sequence, time_us, order } = look_up_order(state, native_id, 0).await?;
        state.orders.update_record(key, |record| {
            let Some(lookup_time_us) = record.lookup_time_us else { return };
            if let Some(view) = order.filter(|view| view.market == key.0) {
                record.apply_view(&view, sequence.0);
            } else if time_us.0 > lookup_time_us && sequence.0 >= record.log_height {
                record.mark_missing(sequence.0);
            }
            // The time at which it was cancelled or expired is lost, so this is an upper bound.
            let lots = record.terms.as_ref().map(|terms| terms.quantity_lots);
            if record.is_off_book() && lots != Some(record.matched_lots) {
                record.updated_us = record.updated_us.max(time_us.0);
            }
        })?;
    }
    Ok(())
}

/// Finalizes the closed orders whose matched quantity is unknown, or includes void fills.
///
/// Their fills are all final once the account has no pending debit. A busy account always has one,
/// but fills become final in match order, so a final fill later than `closed_by_us` also shows it.
async fn drain_closed_orders(state: &AdapterState) -> ApiResult<()> {
    let mut records = state.orders.list_open_records()?;
    records.retain(OrderRecord::is_off_book);
    let Some(log_height) = records.iter().map(|record| record.log_height).max() else {
        return Ok(());
    };
    let first_id = records[0].native_id;
    let account = state.get_account(log_height).await?;
    let has_pending_debit = account.balances.iter().any(|balance| balance.pending.0 > 0);
    let fill_time_us = state.orders.get_fill_cursor().map_or(0, |cursor| cursor.time_us);
    let log_time_us = look_up_order(state, first_id, log_height).await?.time_us.0;
    // `pending` omits the fills up to this height, which the gateway's index may not have reached.
    let height = account.log_settlement_height.0;
    state.gateway.wait_for_status(|status| status.indexed_height.0 >= height).await?;
    read_new_fills(state).await?;
    records.iter().try_for_each(|OrderRecord { key, log_height, .. }| {
        state.orders.update_record(*key, |record| {
            if record.log_height == *log_height {
                let closed_by_us = *record.closed_by_us.get_or_insert(log_time_us);
                record.is_drained = !has_pending_debit || fill_time_us > closed_by_us;
            }
        })
    })
}
