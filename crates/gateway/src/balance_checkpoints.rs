//! Stores the balances of busy accounts, so that no statement has to read far back for its opening.

use std::{collections::HashSet, time::Duration};

use bexley_api::ApiResult;
use bexley_types::AccountId;

use crate::{
    api::read_current_state,
    index::BUSY_ENTRY_COUNT,
    state::{GatewayState, SharedState},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub async fn store_balances_repeatedly(state: SharedState) {
    // Since their last stored balances, this process has counted every entry.
    let mut covered_accounts = HashSet::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (Ok(()), Ok(ledger)) = (state.check_index_synced(), state.get_ledger().await) else {
            continue;
        };
        for (account, entry_count) in state.index.take_busy_accounts(ledger.parameters.fee_account)
        {
            let has_gap = !covered_accounts.remove(&account) || entry_count > 2 * BUSY_ENTRY_COUNT;
            match store_balances(&state, account, has_gap).await {
                Ok(()) => _ = covered_accounts.insert(account),
                Err(error) => tracing::debug!(%account, ?error, "cannot store the balances"),
            }
        }
    }
}

/// With `has_gap`, it also stores balances back to the previous stored ones.
async fn store_balances(state: &SharedState, account: AccountId, has_gap: bool) -> ApiResult<()> {
    let (current, ledger) = read_current_state(state, account).await?;
    state.wait_for_transactions(current.0).await?;
    let (height, balances) = current.clone();
    let previous_height =
        state.read_index(move |index| index.find_stored_height(account, height)).await?;
    state.read_index(move |index| index.store_balances(account, height, &balances)).await?;
    let mut is_complete = !has_gap;
    while !is_complete {
        let (current, ledger) = (current.clone(), ledger.clone());
        let continue_search = move |state: &GatewayState| {
            let fee_account = state.backend.get_genesis().parameters.fee_account;
            let mut reader = state.index.open_statement(account, ledger, fee_account)?;
            let mut height = reader.get_first_height();
            height.0 = previous_height.0.max(height.0 - 1).min(current.0.0);
            reader.find_balances(height, current)
        };
        is_complete = state.run_blocking(continue_search).await??.is_some();
    }
    Ok(())
}
