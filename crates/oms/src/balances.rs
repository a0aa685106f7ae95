//! The account's balances, and the time of their last change.

use bexley_api::Account;
use bexley_types::Asset;

use crate::catalog::format_atoms;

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

pub(crate) fn format_balance(account: &Account, id: u16, asset: &Asset) -> Balance {
    let index = account.balances.binary_search_by_key(&id, |balance| balance.asset);
    let balance = index.ok().map(|index| &account.balances[index]);
    let (total, claimed) = balance.map_or((0, 0), |balance| {
        (balance.locked.0, balance.reserved.0.saturating_add(balance.pending.0))
    });
    Balance {
        asset: asset.symbol.clone(),
        free: format_atoms(total.saturating_sub(claimed), asset),
        locked: format_atoms(claimed.min(total), asset),
    }
}
