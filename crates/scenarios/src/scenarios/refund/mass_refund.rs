//! Every account that does not trade has the same `lock_deadline` from genesis.

use anyhow::{Result, bail};
use bexley_cluster::{InitOptions, accounts::QUOTE_ASSET};
use bexley_types::{
    AccountId, Amount, LedgerTime, SECOND_US, Timestamp,
    client_protocol::{AccountSelector, Query, Response},
};

use super::{Size, get_clock_at, withdraw_funds};
use crate::{harness::Harness, history::LatencyComparison};

const SAMPLE_COUNT: u32 = 200;
/// The baseline windows, as multiples of the window length from the window with the refund.
const BASELINE_OFFSETS: [i64; 5] = [-3, -2, -1, 1, 2];

fn get_lock_deadline(size: Size) -> LedgerTime {
    LedgerTime(size.select_value(4, 35) * SECOND_US)
}

pub fn add_expiring_accounts(options: &mut InitOptions, size: Size) {
    options.expiring_locks = Some((AccountId(options.accounts), get_lock_deadline(size)));
    options.accounts += size.select_value(20_000, 2_000_000);
}

pub async fn run_checks(harness: &Harness, size: Size) -> Result<()> {
    let (lock_deadline, window_us) =
        (get_lock_deadline(size), size.select_value(SECOND_US / 2, 4 * SECOND_US));
    let locked_count = check_samples(harness, lock_deadline).await?;
    let claim =
        format_args!("{locked_count} of {SAMPLE_COUNT} sampled accounts were read while locked");
    harness.report.check_timing(locked_count == SAMPLE_COUNT, claim);
    harness.wait_for_clock(lock_deadline).await?;
    let height = harness.lock_history().find_height_after(lock_deadline);
    let refunded_at = harness.lock_history().get_block(height).received_at;
    let create_window = |offset: i64| {
        let start =
            (refunded_at.0 - window_us / 4).saturating_add_signed(offset * window_us as i64);
        Timestamp(start)..Timestamp(start + window_us)
    };
    let baseline_windows = BASELINE_OFFSETS.map(create_window);
    harness.wait_for_orders_until(baseline_windows[BASELINE_OFFSETS.len() - 1].end).await?;

    let first_account = harness.sender.account_count;
    let locked_count = check_samples(harness, lock_deadline).await?;
    let trader = harness.sender.create_trader(AccountId(first_account));
    let available = harness.get_balance(trader.get_account_id(), QUOTE_ASSET).await?.available;
    let (_, is_withdrawn) = withdraw_funds(&trader, QUOTE_ASSET, available).await?;
    let claim = format_args!(
        "block {height} refunded {} accounts: {locked_count} of {SAMPLE_COUNT} samples are still \
         locked, and one withdrew its {available} atoms",
        harness.get_cluster().manifest.account_count - first_account
    );
    harness.report.check_claim(locked_count == 0 && is_withdrawn, claim);
    let comparison = LatencyComparison {
        baseline: harness.measure_windows(&baseline_windows),
        faulty: harness.measure_windows(&[create_window(0)]),
    };
    harness.report.check_timing(comparison.is_within_limit(), comparison);
    Ok(())
}

/// Returns how many samples are locked. Fails unless each is locked exactly up to the deadline.
async fn check_samples(harness: &Harness, lock_deadline: LedgerTime) -> Result<u32> {
    let accounts = harness.sender.account_count..harness.get_cluster().manifest.account_count;
    let (validators, mut locked_count) = (harness.connect_validators().await?, 0);
    for connection in validators.iter().cycle().take(SAMPLE_COUNT as usize) {
        let selector = AccountSelector::Id(AccountId(rand::random_range(accounts.clone())));
        let query = Query::GetAccount { selector, min_height: Default::default() };
        let response = harness.send_query(connection, query).await??;
        let Response::Account { height, account: Some(view) } = response else {
            bail!("{selector:?} got {response:?}");
        };
        let should_be_locked = get_clock_at(harness, height).await? <= lock_deadline;
        if view.balances.iter().any(|balance| (balance.locked > Amount::ZERO) != should_be_locked) {
            bail!("block {height} has {view:?}, but lock_deadline is {lock_deadline}");
        }
        locked_count += u32::from(should_be_locked);
    }
    Ok(locked_count)
}
