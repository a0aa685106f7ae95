//! Races settlement against expiry, refund and each of a trader's operations on a lock.
//!
//! While batches are held, one group of traders after another gets a receipt and, at the same time,
//! shortens its lock as far as it can. The groups' deadlines are thus a block or less apart. In the
//! middle of those deadlines, the batches are released and every trader acts. So each action meets
//! receipts and locks at each distance before and after their deadlines.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use bexley_client::Trader;
use bexley_cluster::accounts::{QUOTE_ASSET, create_market};
use bexley_types::{
    Action, ActionEffect, ActionError, Amount, LedgerTime, NewOrder, OwnerOperation,
    ReceiptOutcome, RequestError, Side, TimeInForce,
    client_protocol::{Query, Response},
};
use futures_util::future::try_join_all;

use super::{RECEIPT_TTL_US, Size, get_clock_at, reset_lock_deadline, withdraw_funds};
use crate::harness::{Harness, PRICE_TICKS};

/// Orders are refused once the oldest receipt has used half of its TTL.
const START_SPAN_US: u64 = RECEIPT_TTL_US * 2 / 5;
/// On a slow machine, a round's release can miss the deadlines. Every round is checked.
const MAX_ROUND_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Race {
    /// The trader does nothing more, and the ledger refunds.
    Refund,
    Withdraw,
    Relock,
    Extend,
    /// The receipt is a certified unlock instead of a fill, and the trader withdraws.
    Unlock,
}

const RACES: [Race; 5] = [Race::Refund, Race::Withdraw, Race::Relock, Race::Extend, Race::Unlock];

pub struct Racer {
    trader: Trader,
    race: Race,
    /// `None` if the shortened lock reached the matchers first, so that they issued no receipt.
    outcome: Option<ReceiptOutcome>,
    /// What the account owns of the base asset and of the quote asset, by the client's records.
    expected_amounts: [Amount; 2],
    last_lock_deadline: LedgerTime,
}

pub async fn run_races(harness: &Harness, size: Size) -> Result<Vec<Racer>> {
    let mut racers = Vec::new();
    for _ in 0..MAX_ROUND_COUNT {
        racers.extend(run_round(harness, size.select_value(16, 64)).await?);
        if has_both_outcomes(&racers) {
            break;
        }
    }
    let count_racers = |outcome| racers.iter().filter(|racer| racer.outcome == outcome).count();
    let claim = format_args!(
        "each of {RACES:?} raced a receipt that settled and one that expired: {} settled, {} \
         expired, {} not issued",
        count_racers(Some(ReceiptOutcome::Settled)),
        count_racers(Some(ReceiptOutcome::Expired)),
        count_racers(None)
    );
    harness.report.check_claim(has_both_outcomes(&racers), claim);
    Ok(racers)
}

fn has_both_outcomes(racers: &[Racer]) -> bool {
    let is_settled = |racer: &Racer| Some((racer.race, racer.outcome? == ReceiptOutcome::Settled));
    racers.iter().filter_map(is_settled).collect::<BTreeSet<_>>().len() == 2 * RACES.len()
}

async fn run_round(harness: &Harness, group_count: u64) -> Result<Vec<Racer>> {
    let (buyer, canceller) = (harness.create_probe()?, harness.create_probe()?);
    harness.place_order(&buyer, Side::Buy, group_count * RACES.len() as u64).await?;
    let resting = NewOrder { price_ticks: 1, ..harness.create_probe_order(Side::Buy, 1) };
    canceller.place_order(resting).await?;
    harness.hold_batches().await?;
    let first_start = harness.lock_history().get_clock();
    let release_time = first_start.add_us(RECEIPT_TTL_US + START_SPAN_US / 3);
    let runs = (0..group_count).flat_map(|group| {
        let start = first_start.add_us(START_SPAN_US * group / group_count);
        RACES.map(|race| run_racer(harness, race, start, release_time))
    });
    let release = async {
        check_backpressure(harness, &canceller).await?;
        harness.wait_for_clock(release_time).await?;
        harness.release_batches().await
    };
    let (racers, ()) = tokio::try_join!(try_join_all(runs), release)?;
    buyer.cancel_all_orders(None).await?;
    Ok(racers)
}

async fn check_backpressure(harness: &Harness, trader: &Trader) -> Result<()> {
    let (matchers, _) = harness.split_matchers(&harness.get_active_set().await?);
    let connection = harness.open_connection(matchers[0]);
    let mut order = harness.create_probe_order(Side::Buy, 1);
    (order.client_order_id.0, order.price_ticks, order.time_in_force) = (1, 1, TimeInForce::Ioc);
    let error = RequestError::SettlementBacklog;
    harness
        .wait_for("SettlementBacklog", async || {
            let query = Query::SubmitRequest(trader.sign_actions(vec![Action::Place(order)]));
            (connection.query(query).await == Ok(Response::Request(Err(error)))).then_some(())
        })
        .await?;
    let cancelled_count = trader.cancel_all_orders(None).await?;
    let claim = format_args!("with settlement stalled, a cancel works and an order gets: {error}");
    harness.report.check_claim(cancelled_count == 1 && error.is_retryable(), claim);
    Ok(())
}

async fn run_racer(
    harness: &Harness,
    race: Race,
    start: LedgerTime,
    release_time: LedgerTime,
) -> Result<Racer> {
    let (trader, base_asset) = (harness.create_probe()?, harness.get_probe_asset());
    let mut base = harness.get_balance(trader.get_account_id(), base_asset).await?.locked;
    let quote = harness.get_balance(trader.get_account_id(), QUOTE_ASSET).await?;
    let mut quote = Amount(quote.available.0 + quote.locked.0);
    harness.wait_for_clock(start).await?;
    let act_at_release = async {
        let lock_deadline = reset_lock_deadline(harness, &trader).await?;
        harness.wait_for_clock(release_time).await?;
        perform_action(harness, &trader, race, (base, lock_deadline)).await
    };
    let (outcome, action) =
        tokio::try_join!(resolve_receipt(harness, &trader, race), act_at_release)?;
    let is_sold = race != Race::Unlock && outcome == Some(ReceiptOutcome::Settled);
    if let Some(Withdrawal { is_paid, is_past_deadline }) = action.withdrawal {
        ensure!(
            is_paid == (is_past_deadline && !is_sold),
            "account {} withdrew its whole lock: {is_paid}, with is_past_deadline \
             {is_past_deadline} and the receipt {outcome:?}",
            trader.get_account_id()
        );
        base = if is_paid { Amount::ZERO } else { base };
    }
    if is_sold {
        let market = create_market(base_asset);
        let proceeds = Amount(PRICE_TICKS * market.quote_atoms_per_tick_lot);
        base.0 -= market.base_atoms_per_lot;
        quote.0 += proceeds.0 - proceeds.compute_fee(market.fee_rates.taker_ppm).0;
    }
    let last_lock_deadline = action.lock_deadline;
    Ok(Racer { trader, race, outcome, expected_amounts: [base, quote], last_lock_deadline })
}

/// Sells one lot or unlocks one atom, and returns the receipt's final outcome.
async fn resolve_receipt(
    harness: &Harness,
    trader: &Trader,
    race: Race,
) -> Result<Option<ReceiptOutcome>> {
    let ack = if race == Race::Unlock {
        let unlock = Action::Unlock { asset: harness.get_probe_asset(), amount: Amount(1) };
        trader.submit_actions(vec![unlock]).await?
    } else {
        harness.submit_order(harness.sign_order(trader, Side::Sell, 1)).await?
    };
    let outcome = match ack.results[..] {
        [Err(ActionError::LockDeadlineTooNear | ActionError::SettlementBacklog)] => {
            return Ok(None);
        }
        [Ok(ActionEffect::UnlockIssued { receipt_sequence })] => {
            let find_outcome = async || {
                harness.lock_history().unlock_outcomes.get(receipt_sequence as usize).copied()
            };
            harness.wait_for("an unlock's outcome", find_outcome).await?
        }
        _ => match harness.list_fill_ids(&ack)?[..] {
            [fill_id] => harness.wait_for_fill(fill_id).await?.outcome,
            _ => bail!("a sale of one lot got {ack:?}"),
        },
    };
    ensure!(!matches!(outcome, ReceiptOutcome::Rejected(_)), "{race:?} made a receipt {outcome:?}");
    Ok(Some(outcome))
}

struct Withdrawal {
    is_paid: bool,
    is_past_deadline: bool,
}

struct ActionResult {
    lock_deadline: LedgerTime,
    withdrawal: Option<Withdrawal>,
}

async fn perform_action(
    harness: &Harness,
    trader: &Trader,
    race: Race,
    (locked_base, mut lock_deadline): (Amount, LedgerTime),
) -> Result<ActionResult> {
    let mut withdrawal = None;
    match race {
        Race::Refund => {}
        Race::Withdraw | Race::Unlock => {
            let (height, is_paid) =
                withdraw_funds(trader, harness.get_probe_asset(), locked_base).await?;
            let is_past_deadline = get_clock_at(harness, height).await? > lock_deadline;
            withdrawal = Some(Withdrawal { is_paid, is_past_deadline });
        }
        Race::Relock => {
            let lock =
                OwnerOperation::Lock { asset: QUOTE_ASSET, amount: Amount(1), lock_deadline };
            let height = trader.execute_operation(lock).await?.height;
            lock_deadline = get_clock_at(harness, height).await?.add_us(RECEIPT_TTL_US);
        }
        Race::Extend => lock_deadline = reset_lock_deadline(harness, trader).await?,
    }
    Ok(ActionResult { lock_deadline, withdrawal })
}

/// An atom that was both settled and refunded, or neither, would change what can be withdrawn.
pub async fn check_final_withdrawals(harness: &Harness, racers: &[Racer]) -> Result<()> {
    let withdraw_all = async |racer: &Racer| {
        harness.wait_for_clock(racer.last_lock_deadline).await?;
        let mut is_exact = true;
        for (asset, amount) in
            [harness.get_probe_asset(), QUOTE_ASSET].into_iter().zip(racer.expected_amounts)
        {
            is_exact &= !withdraw_funds(&racer.trader, asset, Amount(amount.0 + 1)).await?.1;
            is_exact &=
                amount == Amount::ZERO || withdraw_funds(&racer.trader, asset, amount).await?.1;
        }
        anyhow::Ok(is_exact)
    };
    let results = try_join_all(racers.iter().map(withdraw_all)).await?;
    let exact_count = results.into_iter().filter(|is_exact| *is_exact).count();
    let claim = format_args!(
        "with every matcher dead, {exact_count} of {} racers withdrew exactly what their settled \
         receipts left them, and not one atom more",
        racers.len()
    );
    harness.report.check_claim(exact_count == racers.len(), claim);
    Ok(())
}
