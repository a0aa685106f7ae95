//! Reads the account's final fills from the REST pages after the stored cursor.
//!
//! A fill is counted only once the order log has reached its block, so that its proceeds can be
//! spent, and after the order change in which it matched, so that it gets the right order.

use std::time::Duration;

use bexley_api::{ErrorCode, Fill, FillPage, OrderLookup, Status};
use bexley_types::SECOND_US;
use tokio::time::{Instant, sleep, timeout};

use super::FillReader;
use crate::{
    error::{OrderError, OrderResult},
    fill_fields::get_native_id,
    gateway::{CALL_TIMEOUT, MAX_LIMIT, check_fills_after},
    manager::OrderManager,
    orders::{BLOCK_END_INDEX, BookState, FillOrigin, OrderRecord, get_generation},
};

/// Every fill of the account up to this settlement height is counted, or is of no open order.
const COUNTED_HEIGHT_KEY: &str = "counted_fill_height";
/// The matchers may lack a final block for as long as they are cut off from the validators.
const LOG_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A silent order stream fails before this.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// These bound the lookups of other clients' orders that closed while the stream was down.
const MAX_LOOKUP_COUNT: usize = 1_000;
const MAX_LOOKUP_AGE_US: u64 = 600 * SECOND_US;

impl FillReader {
    /// For a stream that resumes, and so may have missed changes.
    pub(super) fn allow_lookups(&mut self) {
        self.remaining_lookup_count = MAX_LOOKUP_COUNT;
    }

    /// Returns `false` if `fill` must wait for its order change.
    async fn prepare_order(&mut self, manager: &OrderManager, fill: &Fill) -> OrderResult<bool> {
        match manager.orders.find_fill_origin(fill)? {
            FillOrigin::Known => return Ok(true),
            FillOrigin::Missed => {}
            FillOrigin::InTransit => {
                self.delayed_fill.take_if(|(id, _)| id.0 != fill.id.0);
                let delay = (fill.id, Instant::now() + MAX_CHANGE_DELAY);
                return Ok(Instant::now() >= self.delayed_fill.get_or_insert(delay).1);
            }
        }
        let age_us = manager.client.get_log_time().0.saturating_sub(fill.time_us.0);
        if self.remaining_lookup_count > 0 && age_us < MAX_LOOKUP_AGE_US {
            self.remaining_lookup_count -= 1;
            let OrderLookup { sequence, time_us, order, .. } =
                manager.look_up_order(get_native_id(fill, manager.account), 0).await?;
            if let Some(view) = order.filter(|it| it.market == fill.market && it.filled_lots.0 > 0)
                && get_generation(sequence.0) == fill.id.0.book_generation
            {
                manager.orders.apply_view(&view, (sequence.0, BLOCK_END_INDEX), time_us.0)?;
            }
        }
        Ok(true)
    }
}

/// Returns once every fill that the gateway has indexed, up to `min_height` at least, is counted.
pub async fn wait_for_fills(manager: &OrderManager, min_height: u64) -> OrderResult<()> {
    let read = async {
        while !read_new_fills(manager, min_height).await? {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    };
    timeout(CALL_TIMEOUT, read).await.map_err(OrderError::for_gateway)?
}

fn get_counted_height(manager: &OrderManager) -> OrderResult<u64> {
    Ok(manager.orders.find_metadata(COUNTED_HEIGHT_KEY)?.unwrap_or(0))
}

fn raise_counted_height(manager: &OrderManager, height: u64) -> OrderResult<()> {
    if height > get_counted_height(manager)? {
        manager.orders.set_metadata(COUNTED_HEIGHT_KEY, &height);
    }
    Ok(())
}

/// Returns whether the gateway has deleted fills that may not have been counted.
pub(super) fn has_deleted_new_fills(manager: &OrderManager, status: &Status) -> OrderResult<bool> {
    Ok(check_fills_after(status, get_counted_height(manager)?).is_err())
}

/// Lets the reads skip the fills that the gateway had deleted at `status`, if no open order can
/// have one. The stored orders must be of a snapshot that is later than `status`.
pub(super) async fn skip_deleted_fills(manager: &OrderManager, status: &Status) -> OrderResult<()> {
    let mut reader = manager.fill_reader.lock().await;
    let has_all_fills = |record: &OrderRecord| {
        record.book_state == BookState::Resting
            && record.lookup_time_us.is_none()
            && record.totals.final_lots == record.matched_lots
    };
    if has_deleted_new_fills(manager, status)?
        && manager.orders.list_open_records()?.iter().all(has_all_fills)
    {
        // A lookup could add a closed order whose first fills are deleted.
        reader.remaining_lookup_count = 0;
        raise_counted_height(manager, status.first_fill_height.0 - 1)?;
    }
    Ok(())
}

/// Fails if the gateway has deleted a fill that may not have been counted.
async fn read_next_page(manager: &OrderManager) -> OrderResult<FillPage> {
    let path = format!("/accounts/{}/fills?limit={MAX_LIMIT}", manager.account);
    let cursor = manager.orders.get_fill_cursor();
    if let Some(cursor) = cursor {
        match manager.gateway.get_json(&format!("{path}&after={}", cursor.id)).await {
            Err(error) if error.get_gateway_code() == Some(ErrorCode::FillPruned) => {}
            result => return result,
        }
    }
    let selection = *manager.gateway.selection.borrow();
    let page: FillPage = manager.gateway.get_json(&format!("{path}&after=start")).await?;
    check_fills_after(&manager.gateway.get_status().await?, get_counted_height(manager)?)?;
    let first_height = page.fills.first().and_then(|fill| fill.height);
    let has_counted_fill = cursor.zip(first_height).is_some_and(|(it, first)| first.0 <= it.height);
    if has_counted_fill || selection != *manager.gateway.selection.borrow() {
        return Err(OrderError::for_gateway("the answers are of different gateways"));
    }
    Ok(page)
}

/// Returns `false` if it stopped at a fill that cannot be counted yet, or if the last page is of
/// a height below `min_height`. Behind a load balancer, it may be older than an earlier answer.
pub(super) async fn read_new_fills(manager: &OrderManager, min_height: u64) -> OrderResult<bool> {
    let mut reader = manager.fill_reader.lock().await;
    loop {
        let page = read_next_page(manager).await?;
        let get_height = |fill: &Fill| fill.height.unwrap_or_default().0;
        if let Some(height) = page.fills.last().map(get_height) {
            let deadline = Instant::now() + LOG_WAIT_TIMEOUT;
            let has_ended = |status: &Status| {
                status.log_settlement_height.0 >= height || Instant::now() >= deadline
            };
            let status = manager.gateway.wait_for_status(has_ended).await?;
            manager.submitter.raise_min_log_height(status.log_height.0);
            for fill in &page.fills {
                if get_height(fill) > status.log_settlement_height.0
                    || !reader.prepare_order(manager, fill).await?
                {
                    return Ok(false);
                }
                manager.orders.apply_final_fill(fill)?;
            }
        }
        if page.next_cursor.is_none() {
            raise_counted_height(manager, page.indexed_height.unwrap_or_default().0)?;
            return Ok(page.indexed_height.is_none_or(|height| height.0 >= min_height));
        }
    }
}
