//! The account's balances, and the time of their last change.

use bexley_api::Account;
use bexley_types::Asset;

use crate::{catalog::format_atoms, error::ApiResult, state::AdapterState};

/// `free` can back a new order. `locked` backs open orders and unsettled fills.
#[derive(Clone, PartialEq, serde::Serialize)]
pub struct Balance {
    pub asset: String,
    pub free: String,
    pub locked: String,
}

#[derive(Clone, Default)]
pub struct BalanceSheet {
    /// Indexed by asset.
    pub balances: Vec<Balance>,
    pub updated_us: u64,
}

impl AdapterState {
    /// Returns every asset's balance, which includes each fill and each ack that was reported.
    pub async fn read_balances(&self) -> ApiResult<(Account, BalanceSheet)> {
        self.check_synced()?;
        let account = self.get_account(self.submitter.get_min_log_height()).await?;
        let mut catalog = self.get_catalog();
        if account.balances.iter().any(|entry| usize::from(entry.asset) >= catalog.assets.len()) {
            catalog = self.refresh_catalog().await?;
        }
        let assets = (0..=u16::MAX).zip(&catalog.assets);
        let balances = assets.map(|(id, asset)| format_balance(&account, id, asset)).collect();
        let mut sheet = self.balance_sheet.lock();
        if sheet.balances != balances {
            // No feed shows a lock or an unlock, so its time is that of the first read after it.
            let order_time_us = Some(self.orders.get_last_change_us());
            let updated_us = order_time_us.filter(|time_us| *time_us > sheet.updated_us);
            *sheet =
                BalanceSheet { balances, updated_us: updated_us.unwrap_or(account.log_time_us.0) };
        }
        Ok((account, sheet.clone()))
    }
}

fn format_balance(account: &Account, id: u16, asset: &Asset) -> Balance {
    let balance = account.balances.iter().find(|balance| balance.asset == id);
    let (total, claimed) = balance.map_or((0, 0), |balance| {
        (balance.locked.0, balance.reserved.0.saturating_add(balance.pending.0))
    });
    Balance {
        asset: asset.symbol.clone(),
        free: format_atoms(total.saturating_sub(claimed), asset),
        locked: format_atoms(claimed.min(total), asset),
    }
}
