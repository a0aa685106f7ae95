//! The end of a lock's life: refunds in bulk, at each boundary, and with either tier down.

mod mass_refund;
mod race;

use std::time::Duration;

use anyhow::Result;
use bexley_client::{ClientError, Trader};
use bexley_cluster::InitOptions;
use bexley_node::NodeRole;
use bexley_types::{
    Amount, AssetId, BlockHeight, LedgerTime, MILLISECOND_US, OwnerOperation, ReceiptOutcome,
    TransactionError,
};

use super::Size;
use crate::harness::Harness;

const RECEIPT_TTL_US: u64 = 8_000 * MILLISECOND_US;
/// A receipt lives for at least 40 blocks, however slow they are.
const MAX_CLOCK_STEP_MS: u64 = 200;

pub fn configure_cluster(options: &mut InitOptions, size: Size) {
    options.parameters.receipt_ttl_ms = Some(RECEIPT_TTL_US / MILLISECOND_US);
    options.parameters.max_clock_step_ms = Some(MAX_CLOCK_STEP_MS);
    mass_refund::add_expiring_accounts(options, size);
}

pub async fn run_checks(harness: &Harness, size: Size) -> Result<()> {
    mass_refund::run_checks(harness, size).await?;
    check_validator_outage(harness).await?;
    let racers = race::run_races(harness, size).await?;
    harness.finish_load().await?;
    harness.kill_nodes(&harness.list_nodes(NodeRole::Matcher))?;
    check_exit(harness).await?;
    race::check_final_withdrawals(harness, &racers).await?;
    harness.check_audit(true).await
}

async fn check_validator_outage(harness: &Harness) -> Result<()> {
    let validators = harness.list_nodes(NodeRole::Validator);
    harness.hold_batches().await?;
    let fill_id = harness.create_probe_fill().await?;
    harness.kill_nodes(&validators)?;
    harness.set_hold(None).await?;
    let outage = Duration::from_micros(RECEIPT_TTL_US * 5 / 4);
    tokio::time::sleep(outage).await;
    harness.start_nodes(&validators).await?;
    let outcome = harness.wait_for_fill(fill_id).await?.outcome;
    harness.wait_for_orders_until(bexley_client::get_wall_time()).await?;
    let expired_count = harness.lock_history().expired_receipt_count;
    let claim = format_args!(
        "after {outage:?} without validators, 1.25 times receipt_ttl, a fill from before is \
         {outcome:?} and {expired_count} receipts have expired"
    );
    harness.report.check_claim((outcome, expired_count) == (ReceiptOutcome::Settled, 0), claim);
    Ok(())
}

async fn get_clock_at(harness: &Harness, height: BlockHeight) -> Result<LedgerTime> {
    harness
        .wait_for_history(&format!("block {height}"), |history| history.get_height() >= height)
        .await?;
    Ok(harness.lock_history().get_block(height).clock)
}

/// Sets the nearest `lock_deadline` that the ledger allows, and returns it.
async fn reset_lock_deadline(harness: &Harness, trader: &Trader) -> Result<LedgerTime> {
    let operation = OwnerOperation::SetLockDeadline { lock_deadline: LedgerTime(0) };
    let height = trader.execute_operation(operation).await?.height;
    Ok(get_clock_at(harness, height).await?.add_us(RECEIPT_TTL_US))
}

/// Returns the withdrawal's block, and whether the funds were available.
async fn withdraw_funds(
    trader: &Trader,
    asset: AssetId,
    amount: Amount,
) -> Result<(BlockHeight, bool)> {
    let operation = OwnerOperation::Withdraw { asset, amount, destination: "scenario".into() };
    match trader.execute_operation(operation).await {
        Ok(transaction) => Ok((transaction.height, true)),
        Err(ClientError::TransactionFailed {
            height: Some(height),
            error: TransactionError::InsufficientFunds { .. },
        }) => Ok((height, false)),
        Err(error) => Err(error.into()),
    }
}

/// A trader with a ten-year lock shortens it, and then tries to withdraw in block after block.
async fn check_exit(harness: &Harness) -> Result<()> {
    let (trader, asset) = (harness.create_probe()?, harness.get_probe_asset());
    let locked = harness.get_balance(trader.get_account_id(), asset).await?.locked;
    let lock_deadline = reset_lock_deadline(harness, &trader).await?;
    let mut refusal_count = 0;
    let (is_withdrawn, is_past_deadline) = loop {
        let (height, is_withdrawn) = withdraw_funds(&trader, asset, locked).await?;
        let is_past_deadline = get_clock_at(harness, height).await? > lock_deadline;
        if is_withdrawn || is_past_deadline {
            break (is_withdrawn, is_past_deadline);
        }
        refusal_count += 1;
    };
    let claim = format_args!(
        "with every matcher dead, {refusal_count} withdrawals of {locked} locked atoms failed up to \
         lock_deadline, and the first one after it succeeded"
    );
    harness.report.check_claim(is_withdrawn && is_past_deadline, claim);
    Ok(())
}
