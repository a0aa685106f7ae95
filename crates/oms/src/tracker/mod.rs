//! Keeps the order store equal to the gateway's state, across disconnections and restarts.
//!
//! Order changes come from the order history, and then from the WebSocket. Fills come only from the REST pages after the stored
//! cursor; a `fill` message merely triggers that read.

mod catch_up;
mod fill_reader;
mod fills;

pub use fill_reader::FillReader;
pub use fills::wait_for_fills;
use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use bexley_api::{FillStatus, MessageBody, OrderList, OrderLookup, Status};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use self::{
    catch_up::read_missed_orders,
    fills::{read_new_fills, skip_deleted_fills},
};
use crate::{
    cancel_switch::observe_switch,
    error::{OrderError, OrderResult},
    gateway::GatewayStream,
    manager::{OrderManager, SharedManager},
    orders::{BookState, OrderRecord, get_generation},
};

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// How soon a fill that could not be counted is read again.
const FILL_RETRY_DELAY: Duration = Duration::from_millis(50);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn follow_account(manager: SharedManager) {
    let chain_id = manager.client.get_chain_id().to_string();
    loop {
        let retry_at = Instant::now() + RECONNECT_DELAY;
        let Err(error) = follow_connection(&manager).await;
        let was_synced = manager.is_synced.send_replace(false);
        manager.gateway.record_failure(was_synced);
        let gateway = manager.gateway.get_url();
        tracing::warn!(%error, gateway, "cannot follow the account; selecting the next gateway");
        sleep_until(retry_at).await;
        while let Err(error) = manager.gateway.select_gateway(&chain_id, manager.account).await {
            tracing::warn!(%error, "no gateway is usable");
            sleep(RECONNECT_DELAY).await;
        }
    }
}

async fn follow_connection(manager: &OrderManager) -> OrderResult<Infallible> {
    let status = manager.gateway.get_status().await?;
    let is_resumed = manager.orders.get_order_cursor()?.is_some();
    read_missed_orders(manager, &status, 0).await?;
    let mut stream = manager.gateway.open_stream().await?;
    // The replay has each missed change with its time, if the gateway retains them. The second
    // subscription's snapshot then marks its end.
    if let Some(cursor) = manager.orders.get_order_cursor()? {
        stream.subscribe_topic(&format!("orders:{}", manager.account), Some(cursor)).await?;
        while !matches!(stream.receive_message().await?.1, MessageBody::Subscribed) {}
    }
    if is_resumed {
        manager.fill_reader.lock().await.allow_lookups();
    }
    for topic in ["fills", "orders"] {
        stream.subscribe_topic(&format!("{topic}:{}", manager.account), None).await?;
    }
    let (snapshot_signal, fill_signal) = (Notify::new(), Notify::new());
    tokio::select! {
        result = read_messages(manager, &status, &mut stream, &snapshot_signal, &fill_signal) => result,
        result = observe_switch(manager) => result,
        result = async {
            snapshot_signal.notified().await;
            skip_deleted_fills(manager, &status).await?;
            look_up_absent_orders(manager).await?;
            reconcile_repeatedly(manager, &fill_signal).await
        } => result,
    }
}

async fn read_messages(
    manager: &OrderManager,
    status: &Status,
    stream: &mut GatewayStream,
    snapshot_signal: &Notify,
    fill_signal: &Notify,
) -> OrderResult<Infallible> {
    loop {
        match stream.receive_message().await?.1 {
            MessageBody::OrdersSnapshot(list) => {
                // A snapshot moves the cursor, and omits the orders that have closed since it.
                read_missed_orders(manager, status, list.sequence.0).await?;
                manager.orders.apply_orders(&list, true)?;
                mark_absent_orders(manager, &list)?;
                snapshot_signal.notify_one();
            }
            MessageBody::OrdersUpdate(list) => manager.orders.apply_orders(&list, false)?,
            MessageBody::Fill(fill) if !matches!(fill.status, FillStatus::Certified) => {
                fill_signal.notify_one();
            }
            _ => {}
        }
    }
}

/// Schedules a lookup of each resting order that `snapshot` lacks.
fn mark_absent_orders(manager: &OrderManager, snapshot: &OrderList) -> OrderResult<()> {
    let keys: BTreeSet<_> =
        snapshot.orders.iter().map(|view| (view.market, view.client_order_id.0)).collect();
    for record in manager.orders.list_open_records()? {
        if record.book_state == BookState::Resting && !keys.contains(&record.get_native_key()) {
            manager.orders.update_record(record.key, |record| record.lookup_time_us = Some(0))?;
        }
    }
    Ok(())
}

/// Precedes the count of the missed fills, which would close an order at its old quantity even if
/// another client has raised it.
async fn look_up_absent_orders(manager: &OrderManager) -> OrderResult<()> {
    let retention_us = manager.get_catalog().result_retention_us;
    for record in manager.orders.list_open_records()? {
        if record.is_own
            && record.book_state == BookState::Resting
            && record.lookup_time_us.is_some()
        {
            let lookup = manager.look_up_order(record.native_id, 0).await?;
            if lookup.order.is_some() {
                manager
                    .orders
                    .update_record(record.key, |it| it.apply_lookup(&lookup, retention_us))?;
            }
        }
    }
    Ok(())
}

async fn reconcile_repeatedly(
    manager: &OrderManager,
    fill_signal: &Notify,
) -> OrderResult<Infallible> {
    loop {
        let mut has_all_fills = read_new_fills(manager, 0).await?;
        let status = manager.gateway.check_health().await?;
        look_up_orders(manager, &status).await?;
        follow_book_generation(manager, &status).await?;
        drain_closed_orders(manager).await?;
        manager.is_synced.send_if_modified(|is_synced| !std::mem::replace(is_synced, true));
        let deadline = Instant::now() + RECONCILE_INTERVAL;
        while Instant::now() < deadline {
            let wake_at = if has_all_fills { deadline } else { Instant::now() + FILL_RETRY_DELAY };
            if timeout_at(wake_at, fill_signal.notified()).await.is_ok() || !has_all_fills {
                has_all_fills = read_new_fills(manager, 0).await?;
            }
        }
    }
}

/// The SDK adopts a new generation when it reads the ledger. Otherwise it would learn of one only
/// from the ambiguous failure of the next order. Fails if the gateway follows a closed generation.
async fn follow_book_generation(manager: &OrderManager, status: &Status) -> OrderResult<()> {
    let generation = manager.client.get_book_generation().0;
    if status.book_generation > generation {
        manager.refresh_catalog().await?;
    } else if status.is_settlement_stale && status.book_generation < generation {
        return Err(OrderError::for_gateway(format!(
            "it has not reached book generation {generation}"
        )));
    }
    Ok(())
}

/// Resolves the orders and amends that got no ack, and the orders that closed while the stream was
/// down or with their generation.
async fn look_up_orders(manager: &OrderManager, status: &Status) -> OrderResult<()> {
    let (log_height, log_time_us) = (status.log_height.0, status.log_time_us.0);
    let retention_us = manager.get_catalog().result_retention_us;
    for record in manager.orders.list_open_records()? {
        let expiries = record.pending_amends.iter().map(|amend| amend.expires_at_us);
        let is_due = expiries.chain(record.lookup_time_us).any(|time_us| time_us < log_time_us);
        let is_void = record.book_state == BookState::Resting
            && record.get_generation() < get_generation(log_height);
        let lookup = if is_void {
            OrderLookup {
                sequence: status.log_height,
                time_us: status.log_time_us,
                order: None,
                absent_after_us: None,
            }
        } else if is_due {
            manager.look_up_order(record.native_id, log_height).await?
        } else {
            continue;
        };
        manager.orders.update_record(record.key, |it| it.apply_lookup(&lookup, retention_us))?;
    }
    Ok(())
}

/// Finalizes the closed orders whose matched quantity is unknown, or includes void fills.
async fn drain_closed_orders(manager: &OrderManager) -> OrderResult<()> {
    let mut records = manager.orders.list_open_records()?;
    records.retain(OrderRecord::is_off_book);
    let Some(log_height) = records.iter().map(|record| record.log_height).max() else {
        return Ok(());
    };
    let account = manager.get_account(log_height).await?;
    let last_fill = manager.orders.get_fill_cursor();
    // `pending` omits the fills up to this height, which the gateway's index may not have reached.
    let height = account.log_settlement_height.0;
    manager.gateway.wait_for_status(|status| status.indexed_height.0 >= height).await?;
    if !read_new_fills(manager, height).await? {
        return Ok(());
    }
    for OrderRecord { key, log_height, .. } in records {
        manager.orders.update_record(key, |record| {
            if record.log_height == log_height && record.is_off_book() {
                record.drain_fills(&account, last_fill);
            }
        })?;
    }
    Ok(())
}
