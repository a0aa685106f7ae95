//! Keeps the order store equal to the gateway's state, across disconnections and restarts.
//!
//! Order changes come from the order history, and then from the WebSocket. Fills come only from the REST pages after the stored
//! cursor; a `fill` message merely triggers that read.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use bexley_api::{FillStatus, MessageBody, OrderList, OrderLookup, Status};
use bexley_types::MAX_REQUEST_LIFETIME_US;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    BLOCK_END_INDEX, BookState, OrderRecord,
    catch_up::read_missed_orders,
    fills::{read_new_fills, skip_deleted_fills},
    get_generation,
};
use crate::{
    cancel_switch::observe_switch,
    error::{ApiError, ApiResult},
    gateway::GatewayStream,
    state::{AdapterState, SharedState},
};

const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// How soon a fill that could not be counted is read again.
const FILL_RETRY_DELAY: Duration = Duration::from_millis(50);
const RECONCILE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn follow_account(state: SharedState) {
    let chain_id = state.client.get_chain_id().to_string();
    loop {
        let retry_at = Instant::now() + RECONNECT_DELAY;
        let Err(error) = follow_connection(&state).await;
        let was_synced = state.is_synced.send_replace(false);
        state.gateway.record_failure(was_synced);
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
    let status = state.gateway.get_status().await?;
    let is_resumed = state.orders.get_order_cursor()?.is_some();
    read_missed_orders(state, &status).await?;
    let mut stream = state.gateway.open_stream().await?;
    // The replay has each missed change with its time, if the gateway retains them. The second
    // subscription's snapshot then marks its end.
    if let Some(cursor) = state.orders.get_order_cursor()? {
        stream.subscribe_topic(&format!("orders:{}", state.account), Some(cursor)).await?;
        while !matches!(stream.receive_message().await?.1, MessageBody::Subscribed) {}
    }
    if is_resumed {
        state.fill_reader.lock().await.allow_lookups();
    }
    for topic in ["fills", "orders"] {
        stream.subscribe_topic(&format!("{topic}:{}", state.account), None).await?;
    }
    let (snapshot_signal, fill_signal) = (Notify::new(), Notify::new());
    tokio::select! {
        result = read_messages(state, &mut stream, &snapshot_signal, &fill_signal) => result,
        result = observe_switch(state) => result,
        result = async {
            snapshot_signal.notified().await;
            skip_deleted_fills(state, &status).await?;
            look_up_absent_orders(state).await?;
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

/// Precedes the count of the missed fills, which would close an order at its old quantity even if
/// another client has raised it.
async fn look_up_absent_orders(state: &AdapterState) -> ApiResult<()> {
    let retention_us = state.get_catalog().result_retention_us;
    for record in state.orders.list_open_records()? {
        if record.is_own
            && record.book_state == BookState::Resting
            && record.lookup_time_us.is_some()
        {
            let lookup = state.look_up_order(record.native_id, 0).await?;
            if lookup.order.is_some() {
                state
                    .orders
                    .update_record(record.key, |it| it.apply_lookup(&lookup, retention_us))?;
            }
        }
    }
    Ok(())
}

async fn reconcile_repeatedly(state: &AdapterState, fill_signal: &Notify) -> ApiResult<Infallible> {
    loop {
        let mut has_all_fills = read_new_fills(state, 0).await?;
        let status = state.gateway.check_health().await?;
        look_up_orders(state, &status).await?;
        follow_book_generation(state, &status).await?;
        drain_closed_orders(state).await?;
        state.is_synced.send_if_modified(|is_synced| !std::mem::replace(is_synced, true));
        let deadline = Instant::now() + RECONCILE_INTERVAL;
        while Instant::now() < deadline {
            let wake_at = if has_all_fills { deadline } else { Instant::now() + FILL_RETRY_DELAY };
            if timeout_at(wake_at, fill_signal.notified()).await.is_ok() || !has_all_fills {
                has_all_fills = read_new_fills(state, 0).await?;
            }
        }
    }
}

/// The SDK adopts a new generation when it reads the ledger. Otherwise it would learn of one only
/// from the ambiguous failure of the next order. Fails if the gateway follows a closed generation.
async fn follow_book_generation(state: &AdapterState, status: &Status) -> ApiResult<()> {
    let generation = state.client.get_book_generation().0;
    if status.book_generation > generation {
        state.refresh_catalog().await?;
    } else if status.is_settlement_stale && status.book_generation < generation {
        return Err(ApiError::for_gateway(format!(
            "it has not reached book generation {generation}"
        )));
    }
    Ok(())
}

/// Resolves the orders and amends that got no ack, and the orders that closed while the stream was
/// down or with their generation.
async fn look_up_orders(state: &AdapterState, status: &Status) -> ApiResult<()> {
    let (log_height, log_time_us) = (status.log_height.0, status.log_time_us.0);
    let retention_us = state.get_catalog().result_retention_us;
    for record in state.orders.list_open_records()? {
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
            state.look_up_order(record.native_id, log_height).await?
        } else {
            continue;
        };
        state.orders.update_record(record.key, |it| it.apply_lookup(&lookup, retention_us))?;
    }
    Ok(())
}

impl OrderRecord {
    /// `retention_us` is the chain's `result_retention_us`.
    pub(super) fn apply_lookup(&mut self, lookup: &OrderLookup, retention_us: u64) {
        let (log_height, time_us) = (lookup.sequence.0, lookup.time_us.0);
        // The matchers of a closed generation may run on, and know no order of a later one.
        if log_height < self.log_height || get_generation(log_height) < self.book_generation {
            return;
        }
        let was_off_book = self.is_off_book();
        let is_of_generation = self.is_own || get_generation(log_height) == self.get_generation();
        let view = lookup.order.as_ref().filter(|it| it.market == self.key.0 && is_of_generation);
        if let Some(view) = view.filter(|_| !was_off_book) {
            self.apply_view(view, (log_height, BLOCK_END_INDEX));
        }
        // A resting order would have been found, whenever it was placed.
        let is_definite = self.book_state == BookState::Resting
            || self.lookup_time_us.is_some_and(|expiry_us| expiry_us < time_us);
        // Only the rejection of a later order with its ID remains of an accepted order.
        let is_absent = view.is_none_or(|it| BookState::from(it.status) == BookState::Rejected);
        if is_absent && is_definite && !self.is_off_book() {
            let expiry_us = self.lookup_time_us.unwrap_or(0);
            let first_execution_us = expiry_us.saturating_sub(MAX_REQUEST_LIFETIME_US);
            let is_covered = time_us <= expiry_us.saturating_add(retention_us)
                || lookup.absent_after_us.is_some_and(|it| it.0 < first_execution_us);
            self.mark_missing(log_height, !is_covered);
        }
        self.pending_amends.retain(|amend| amend.expires_at_us >= time_us);
        // The time at which it was cancelled or expired is lost, so this is an upper bound.
        let lots = self.terms.as_ref().map(|terms| terms.quantity_lots);
        if !was_off_book && self.is_off_book() && lots != Some(self.matched_lots) {
            self.updated_us = self.updated_us.max(time_us);
        }
    }
}

/// Finalizes the closed orders whose matched quantity is unknown, or includes void fills.
async fn drain_closed_orders(state: &AdapterState) -> ApiResult<()> {
    let mut records = state.orders.list_open_records()?;
    records.retain(OrderRecord::is_off_book);
    let Some(log_height) = records.iter().map(|record| record.log_height).max() else {
        return Ok(());
    };
    let account = state.get_account(log_height).await?;
    let last_fill = state.orders.get_fill_cursor();
    // `pending` omits the fills up to this height, which the gateway's index may not have reached.
    let height = account.log_settlement_height.0;
    state.gateway.wait_for_status(|status| status.indexed_height.0 >= height).await?;
    if !read_new_fills(state, height).await? {
        return Ok(());
    }
    for OrderRecord { key, log_height, .. } in records {
        state.orders.update_record(key, |record| {
            if record.log_height == log_height && record.is_off_book() {
                record.drain_fills(&account, last_fill);
            }
        })?;
    }
    Ok(())
}
