//! Reads the account's final fills from the REST pages after the stored cursor.
//!
//! A fill is counted only once the order log has reached its block, so that its proceeds can be
//! spent, and after the order change in which it matched, so that it gets the right order.

use std::time::Duration;

use bexley_api::{Fill, FillId, FillPage, OrderLookup, Status};
use bexley_types::SECOND_US;
use tokio::time::{Instant, sleep, timeout};

use super::{BLOCK_END_INDEX, OwnFill, get_generation, store::FillOrigin};
use crate::{
    error::{ApiError, ApiResult},
    gateway::CALL_TIMEOUT,
    parameters::MAX_LIMIT,
    state::AdapterState,
};

/// The matchers may lack a final block for as long as they are cut off from the validators.
const LOG_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A silent order stream fails before this.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// These bound the lookups of other clients' orders that closed while the stream was down.
const MAX_LOOKUP_COUNT: usize = 1_000;
const MAX_LOOKUP_AGE_US: u64 = 600 * SECOND_US;

#[derive(Default)]
pub struct FillReader {
    /// The fill that waits for its order change, and the end of that wait.
    delayed_fill: Option<(FillId, Instant)>,
    remaining_lookup_count: usize,
}

impl FillReader {
    /// For a stream that resumes, and so may have missed changes.
    pub(super) fn allow_lookups(&mut self) {
        self.remaining_lookup_count = MAX_LOOKUP_COUNT;
    }

    /// Returns `false` if `fill` must wait for its order change.
    async fn prepare_order(&mut self, state: &AdapterState, fill: &Fill) -> ApiResult<bool> {
        match state.orders.find_fill_origin(fill)? {
            FillOrigin::Known => return Ok(true),
            FillOrigin::Missed => {}
            FillOrigin::InTransit => {
                self.delayed_fill.take_if(|(id, _)| id.0 != fill.id.0);
                let delay = (fill.id, Instant::now() + MAX_CHANGE_DELAY);
                return Ok(Instant::now() >= self.delayed_fill.get_or_insert(delay).1);
            }
        }
        let age_us = state.client.get_log_time().0.saturating_sub(fill.time_us.0);
        if self.remaining_lookup_count > 0 && age_us < MAX_LOOKUP_AGE_US {
            self.remaining_lookup_count -= 1;
            let OrderLookup { sequence, time_us, order } =
                state.look_up_order(OwnFill::new(fill, state.account).native_id, 0).await?;
            if let Some(view) = order.filter(|it| it.market == fill.market && it.filled_lots.0 > 0)
                && get_generation(sequence.0) == fill.id.0.book_generation
            {
                state.orders.apply_view(&view, (sequence.0, BLOCK_END_INDEX), time_us.0)?;
            }
        }
        Ok(true)
    }
}

/// Returns once every fill that the gateway has indexed, up to `min_height` at least, is counted.
pub async fn wait_for_fills(state: &AdapterState, min_height: u64) -> ApiResult<()> {
    let read = async {
        while !read_new_fills(state, min_height).await? {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    };
    timeout(CALL_TIMEOUT, read).await.map_err(ApiError::for_gateway)?
}

/// Returns `false` if it stopped at a fill that cannot be counted yet, or if the last page is of
/// a height below `min_height`. Behind a load balancer, it may be older than an earlier answer.
pub(super) async fn read_new_fills(state: &AdapterState, min_height: u64) -> ApiResult<bool> {
    let mut reader = state.fill_reader.lock().await;
    loop {
        let cursor =
            state.orders.get_fill_cursor().map_or("start".into(), |cursor| cursor.id.to_string());
        let path = format!("/accounts/{}/fills?after={cursor}&limit={MAX_LIMIT}", state.account);
        let page: FillPage = state.gateway.get_json(&path).await?;
        // The gateway refuses any other cursor that precedes a deleted fill.
        if cursor == "start" {
            state.gateway.check_retention().await?;
        }
        let get_height = |fill: &Fill| fill.height.unwrap_or_default().0;
        if let Some(height) = page.fills.last().map(get_height) {
            let deadline = Instant::now() + LOG_WAIT_TIMEOUT;
            let has_ended = |status: &Status| {
                status.log_settlement_height.0 >= height || Instant::now() >= deadline
            };
            let status = state.gateway.wait_for_status(has_ended).await?;
            state.raise_min_log_height(status.log_height.0);
            for fill in &page.fills {
                if get_height(fill) > status.log_settlement_height.0
                    || !reader.prepare_order(state, fill).await?
                {
                    return Ok(false);
                }
                state.orders.apply_final_fill(fill)?;
            }
        }
        if page.next_cursor.is_none() {
            return Ok(page.indexed_height.is_none_or(|height| height.0 >= min_height));
        }
    }
}
