//! The matcher set loses its quorum permanently, and governance replaces it by force.

use std::time::Duration;

use anyhow::Result;
use bexley_client::{EventStream, FillCursor, FillEvent, FillStatus, SubmitError};
use bexley_cluster::NodeEntry;
use bexley_types::{
    Action, BookGeneration, CertifiedBatch, ClientOrderId, Epoch, EpochStatus, FillId,
    GovernanceOperation, RequestError, SECOND_US, Side,
    client_protocol::{Query, Response},
    compute_fault_limit,
};

use crate::harness::Harness;

/// At least 10 blocks, however slow they are.
const DRAIN_PERIOD_US: u64 = 10 * SECOND_US;
const STALLED_REQUEST_LIFETIME: Duration = Duration::from_secs(2);

pub async fn run_checks(harness: &Harness) -> Result<()> {
    let (client, report) = (harness.get_client(), &harness.report);
    let (old_nodes, new_nodes) = harness.split_matchers(&harness.get_active_set().await?);
    let market = harness.get_probe_market();
    let next_fill = FillId { book_generation: BookGeneration(0), market, fill_sequence: 1 };
    let mut fills = client.stream_fills(FillCursor { next_fill, height_hint: None });

    harness.raise_ledger_lease().await?;
    harness.hold_batches().await?;
    let drained_id = harness.create_probe_fill().await?;
    check_next_event(harness, &mut fills, drained_id, FillStatus::Certified).await?;
    let drain_end = harness.set_hold(Some(0)).await?;
    let void_id = harness.create_probe_fill().await?;
    check_next_event(harness, &mut fills, void_id, FillStatus::Certified).await?;
    let maker = harness.create_probe()?;
    let resting_request = harness.sign_order(&maker, Side::Sell, 1);
    harness.submit_order(resting_request.clone()).await?;

    let survivor_count = old_nodes.len() - compute_fault_limit(old_nodes.len()) - 1;
    harness.kill_nodes(&old_nodes[survivor_count..])?;
    report.print_note(format_args!("{survivor_count} of {} matchers are left", old_nodes.len()));
    check_stall(harness, &old_nodes[..survivor_count]).await?;
    let void_batch = close_epoch(harness, drain_end).await?;
    check_next_event(harness, &mut fills, drained_id, FillStatus::Settled).await?;
    let new_set = harness.rotate_matchers(&new_nodes).await?;
    check_next_event(harness, &mut fills, void_id, FillStatus::Void).await?;
    check_void_batch(harness, &void_batch).await?;
    harness.set_hold(None).await?;
    harness.wait_for_settlement_of(&new_set).await?;

    let (position, order) = client.get_order(maker.get_account_id(), ClientOrderId(0)).await?;
    let generation = position.book_generation;
    let claim = format_args!(
        "a lookup in book_generation {generation} finds {order:?} for an old resting order"
    );
    report.check_claim(generation == BookGeneration(1) && order.is_none(), claim);
    let retry = harness.send_request(new_nodes[0], &resting_request).await?;
    let expected = RequestError::OutcomeUnknown { book_generation: BookGeneration(1) };
    let is_unknown = retry == Err(expected);
    report.check_claim(is_unknown, format_args!("a retry of its request gets: {expected}"));

    let new_id = harness.create_probe_fill().await?;
    check_next_event(harness, &mut fills, new_id, FillStatus::Certified).await?;
    check_next_event(harness, &mut fills, new_id, FillStatus::Settled).await?;
    harness.finish_load().await?;
    harness.check_audit(true).await
}

async fn check_next_event(
    harness: &Harness,
    fills: &mut EventStream<FillEvent>,
    id: FillId,
    status: FillStatus,
) -> Result<()> {
    let event = harness.wait_for("a fill event", async || Some(fills.recv().await)).await?;
    let FillId { book_generation, fill_sequence, .. } = event.fill_id;
    let claim = format_args!(
        "the fill stream reports fill {fill_sequence} of book_generation {book_generation} as {:?}",
        event.status
    );
    harness.report.check_claim((event.fill_id, event.status) == (id, status), claim);
    Ok(())
}

/// A survivor that has not yet noticed the stall takes a request, whose outcome then stays open.
async fn check_stall(harness: &Harness, survivors: &[&NodeEntry]) -> Result<()> {
    let trader = harness.create_probe()?.with_request_lifetime(STALLED_REQUEST_LIFETIME);
    let actions = vec![Action::CancelAll { market: None }];
    let expected = Ok(Response::Request(Err(RequestError::NoQuorum)));
    for survivor in survivors {
        let connection = harness.open_connection(survivor);
        harness
            .wait_for("NoQuorum", async || {
                let query = Query::SubmitRequest(trader.sign_actions(actions.clone()));
                (connection.query(query).await == expected).then_some(())
            })
            .await?;
    }
    let outcome = trader.submit_actions(actions).await;
    let is_refused = matches!(outcome, Err(SubmitError::Refused(_)));
    let text = outcome.map_or_else(|error| error.to_string(), |ack| format!("{ack:?}"));
    harness.report.check_claim(
        is_refused,
        format_args!("each survivor answers NoQuorum, and the SDK: {text}"),
    );
    Ok(())
}

/// Releases the batches below `drain_end` during the drain, and returns the first one that is not.
async fn close_epoch(harness: &Harness, drain_end: u64) -> Result<CertifiedBatch> {
    harness
        .execute_governance(GovernanceOperation::CloseEpoch {
            epoch: Epoch(0),
            expected_status: EpochStatus::Active,
            drain_period_us: DRAIN_PERIOD_US,
        })
        .await?;
    harness.set_hold(Some(drain_end)).await?;
    harness.wait_for_batch(drain_end).await?;
    harness.get_held_batch().await
}

async fn check_void_batch(harness: &Harness, certified: &CertifiedBatch) -> Result<()> {
    let reasons = harness.submit_batch(&harness.connect_validators().await?, certified).await?;
    let claim = format_args!(
        "after the drain, the closed epoch's next genuine batch is refused: {:?}",
        reasons.as_ref().map(|reasons| &reasons[0])
    );
    harness.report.check_claim(reasons.is_some(), claim);
    Ok(())
}
