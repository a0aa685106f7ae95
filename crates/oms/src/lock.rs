//! Whether the account can trade, and the renewal of its lock deadline.
//!
//! The deadline returns the funds if the matchers fail. So it is renewed only while the order log
//! advances, and only by a short step. The gateway is not trusted, so it has no part in a renewal.

use std::time::Duration;

use bexley_api::{Account, Status};
use bexley_client::Trader;
use bexley_types::{AccountId, LedgerTime, SECOND_US, Timestamp};
use tokio::time::{sleep, timeout};

use crate::{
    error::BoxedError,
    manager::{OrderManager, SharedManager},
};

pub const RENEWAL_ADVICE: &str = "Run `bexley account enable-automatic-lock` with the owner key. Or \
    renew it with `bexley account set-lock-deadline`, or start the adapter with --owner-key. After the \
    deadline, run `bexley account lock`.";

/// The remaining trading time below which the deadline is renewed, or a warning is logged.
const MIN_TRADING_TIME_US: u64 = 1800 * SECOND_US;
const RENEWED_TRADING_TIME_US: u64 = 3600 * SECOND_US;
const MAX_LOG_LAG_US: u64 = 5 * SECOND_US;
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the earliest lock deadline with which an account can trade at `clock`.
fn get_min_deadline(manager: &OrderManager, clock: LedgerTime) -> LedgerTime {
    clock.add_us(manager.client.get_genesis().parameters.receipt_ttl_us)
}

/// Whether the lock deadline and the signing key both allow an order.
pub fn can_trade(manager: &OrderManager, account: &Account, status: &Status) -> bool {
    let public_key = manager.submitter.get_public_key().to_string();
    let is_trading_key = account.trading_keys.iter().any(|key| {
        key.public_key == public_key
            && key.expires_at_us.is_none_or(|time| account.log_time_us.0 <= time.0)
    });
    let min_deadline = get_min_deadline(manager, LedgerTime(status.ledger_clock_us.0.0));
    (is_trading_key || account.owner_key == public_key)
        && account.lock_deadline_ledger_us.0.0 >= min_deadline.0
}

/// `owner` signs with the owner key. Without it, this only warns.
pub async fn maintain_lock(manager: SharedManager, owner: Option<Trader>) {
    loop {
        let result = timeout(RENEWAL_TIMEOUT, renew_lock(&manager, owner.as_ref())).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::warn!(%error, "cannot check or renew the lock deadline");
        }
        sleep(if owner.is_some() { CHECK_INTERVAL } else { WARNING_INTERVAL }).await;
    }
}

async fn renew_lock(manager: &OrderManager, owner: Option<&Trader>) -> Result<(), BoxedError> {
    let (client, account) = (&manager.client, AccountId(manager.account));
    let ledger = client.get_trading_ledger().await?;
    let view = client.get_trading_permissions(account).await?;
    let view = view.ok_or("the account does not exist")?;
    let trading_time_us =
        view.lock_deadline.get_us_since(get_min_deadline(manager, ledger.ledger_clock));
    if trading_time_us >= MIN_TRADING_TIME_US || !view.has_locked_funds {
        return Ok(());
    }
    let Some(owner) = owner else {
        let remaining_s = trading_time_us / SECOND_US;
        tracing::warn!(remaining_s, "the lock deadline ends trading. {RENEWAL_ADVICE}");
        return Ok(());
    };
    // The signed deadline comes from a verified block, so that no node can lock the funds longer.
    let block = client.stream_blocks(ledger.height).recv().await;
    let header = block.block.get_header();
    let clock = header.as_settlement().expect("a verified block has this tier").ledger_clock;
    let lock_deadline = get_min_deadline(manager, clock).add_us(RENEWED_TRADING_TIME_US);
    client.wait_for_log_time(Timestamp(header.timestamp.0.saturating_sub(MAX_LOG_LAG_US))).await?;
    // Matchers that are cut off from the validators can settle nothing.
    client.wait_for_settlement_height(header.height).await?;
    // The owner may have set a later deadline during these waits.
    if owner.raise_lock_deadline(lock_deadline).await?.is_some() {
        tracing::info!(%lock_deadline, "renewed the lock deadline");
    }
    Ok(())
}
