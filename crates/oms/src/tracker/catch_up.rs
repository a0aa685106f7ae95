//! Reads the order changes that the adapter has missed from the gateway's order history.
//!
//! A record there identifies one order, even if its client order ID was reused, and tells when it was
//! placed. The tracker's lookups remain for the history's gaps.

use bexley_api::{BlockPage, ErrorCode, OrderHistoryPage, Status};
use bexley_types::client_protocol::MAX_BLOCK_AGE_US;

use super::fills::has_deleted_new_fills;
use crate::{error::OrderResult, gateway::MAX_LIMIT, manager::OrderManager};

/// Advances the store's order cursor to the gateway's present, and to `min_log_height` at least, unless
/// the gateway is of a release without an order history.
pub(super) async fn read_missed_orders(
    manager: &OrderManager,
    status: &Status,
    min_log_height: u64,
) -> OrderResult<()> {
    // No fill is counted meanwhile, because its order may be on a later page.
    let _reader = manager.fill_reader.lock().await;
    let last_deleted_us = find_last_deleted_us(manager, status).await?;
    let reader = HistoryReader { manager, last_deleted_us, min_log_height };
    match reader.read_orders().await {
        Err(error) if error.get_gateway_code() == Some(ErrorCode::NotFound) => Ok(()),
        result => result,
    }
}

/// Returns a log time after which no fill is both deleted and uncounted.
async fn find_last_deleted_us(manager: &OrderManager, status: &Status) -> OrderResult<Option<u64>> {
    if !has_deleted_new_fills(manager, status)? {
        return Ok(None);
    }
    let path = format!("/blocks?before={}&limit=1", status.first_fill_height);
    let page: BlockPage = manager.gateway.get_json(&path).await?;
    Ok(page.blocks.last().map(|block| block.time_us.0.saturating_add(MAX_BLOCK_AGE_US)))
}

struct HistoryReader<'a> {
    manager: &'a OrderManager,
    last_deleted_us: Option<u64>,
    min_log_height: u64,
}

impl HistoryReader<'_> {
    async fn read_orders(&self) -> OrderResult<()> {
        let mut cursor = match self.manager.orders.get_order_cursor()? {
            Some(cursor) => cursor,
            None => self.read_all_orders().await?,
        };
        loop {
            let page = self.apply_page(&format!("updated_after={cursor}&skip_gaps=true")).await?;
            let next_cursor = page.next_cursor.and_then(|text| text.parse().ok());
            cursor = cursor.max(next_cursor.unwrap_or(page.sequence.0));
            self.manager.orders.set_order_cursor(cursor);
            if next_cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// Reads them in the order of their placement. Returns a height that every page reflects.
    async fn read_all_orders(&self) -> OrderResult<u64> {
        let mut page = self.apply_page("after=start").await?;
        let first_height = page.sequence.0;
        while let Some(cursor) = page.next_cursor {
            page = self.apply_page(&format!("after={cursor}")).await?;
        }
        Ok(first_height)
    }

    async fn apply_page(&self, query: &str) -> OrderResult<OrderHistoryPage> {
        let OrderManager { account, gateway, orders, .. } = self.manager;
        let query = format!("limit={MAX_LIMIT}&min_log_height={}&{query}", self.min_log_height);
        let path = format!("/accounts/{account}/order-history?{query}");
        let mut page: OrderHistoryPage = gateway.get_json(&path).await?;
        page.orders.sort_by_key(|entry| entry.order_id);
        for entry in &page.orders {
            // Without its deleted fills, a closed order would show too low a quantity.
            let may_lack_fills = entry.close_reason.is_some()
                && (entry.filled_lots.0 > 0 || entry.status.is_none())
                && self
                    .last_deleted_us
                    .is_some_and(|it| entry.created_us.unwrap_or_default().0 <= it);
            orders.apply_history_entry(entry, !may_lack_fills)?;
            // A cancel does not wait for the page.
            tokio::task::consume_budget().await;
        }
        Ok(page)
    }
}
