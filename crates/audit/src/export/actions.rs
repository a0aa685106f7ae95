//! Replays the order log, and writes the actions that reached a book. `docs/auditing.md` lists
//! how an action that a trace cannot express is written.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use anyhow::{Context, Error, Result, bail, ensure};
use bexley_cluster::Cluster;
use bexley_ledger::Ledger;
use bexley_matching::MatchingEngine;
use bexley_types::{
    AccountId, Action, ActionEffect, ActionError, ActionResult, BlockHeight, BookGeneration,
    ClientOrderId, Ed25519PublicKey, Epoch, LogPayload, MarketId, NewOrder, OrderOptions,
    ProtocolConfig, Request, RequestResult, SelfTradeMode, SessionHeader, SessionId, TimeInForce,
};
use bexley_workload::trace::{TraceRow, TraceWriter};

use crate::{
    chain::{BlockChecker, ChainSummary},
    epochs::EpochChecker,
    history::{
        ChainReader, ChainSources, Freshness, OrderLogReplay, VerifiedChain,
        list_settlement_archives, load_genesis_ledger,
    },
    rematch::verify_signatures,
};

type OrderPrices = HashMap<(AccountId, ClientOrderId), u64>;

/// Finds the requests that executed after a later one of their session, and so spared its orders.
#[derive(Default)]
pub struct LateRequests {
    max_sequences: HashMap<(BookGeneration, AccountId, SessionId, Option<Ed25519PublicKey>), u64>,
    /// A trace cannot express which orders these spared.
    pub cancel_all_count: u64,
    /// The rules of the block whose requests are recorded next. `None` stands for version 4.
    pub config: Option<&'static ProtocolConfig>,
}

impl LateRequests {
    /// Returns whether `request` is late.
    fn record_request(&mut self, request: &Request) -> bool {
        let Some(header) = request.get_session() else { return false };
        let signer = self.config.filter(|it| it.binds_sessions_to_keys).map(|_| request.public_key);
        let is_resuming = header.floor == SessionHeader::RESUMING_FLOOR
            && self.config.is_some_and(|it| it.has_resuming_cancels);
        let key = (request.book_generation, request.account, header.session_id, signer);
        let max_sequence = self.max_sequences.entry(key).or_default();
        *max_sequence = header.sequence.max(*max_sequence);
        let is_late = header.sequence < *max_sequence && !is_resuming;
        let is_cancel_all =
            |action: &&Action| matches!(action, Action::CancelAll { .. } | Action::FenceAccount);
        if is_late {
            self.cancel_all_count += request.actions.iter().filter(is_cancel_all).count() as u64;
        }
        is_late
    }
}

/// Also returns the count of batches up to the block `counted_height`, and its matcher epoch.
fn summarize_settlement(
    cluster: &Cluster,
    genesis_ledger: &Ledger,
    counted_height: BlockHeight,
) -> Result<(ChainSummary, usize, Epoch)> {
    let mut chain =
        VerifiedChain::open(cluster, Freshness::MayBeStale, "Verifying the settlement chain")?;
    let (mut summary, mut batch_count, mut epoch) = (ChainSummary::default(), 0, Epoch(0));
    let mut epochs = EpochChecker::new(genesis_ledger)?;
    while let Some(block) = chain.read_block()? {
        let header = block.block.get_header();
        let content = header.as_settlement().expect("read_block checks the tier");
        epochs.check_block(&block, content).map_err(Error::msg)?;
        // The validators that finalized the block have verified these.
        epochs.take_certificate_checks();
        summary.record_digests(&block);
        if header.height <= counted_height {
            (batch_count, epoch) = (summary.batches.len(), content.matcher_epoch);
        }
    }
    chain.verify_finality()?;
    ensure!(
        summary.block_digests.len() as u64 >= counted_height.0,
        "the archives no longer reach settlement block {counted_height}"
    );
    summary.matcher_committees = epochs.into_committees();
    Ok((summary, batch_count, epoch))
}

/// Returns the row count. `time_us` is log time since the first row.
pub fn export_actions(cluster: &Cluster, freshness: Freshness, path: &Path) -> Result<u64> {
    // In this order, the log's end follows each counted batch and precedes the summary's end.
    let counted_height = list_settlement_archives(cluster, freshness)?[0].height;
    let (sources, witnesses) = ChainSources::for_order_log(cluster)?;
    let archives = sources.into_archives()?;
    let ledger = load_genesis_ledger(cluster)?;
    let (summary, batch_count, epoch) = summarize_settlement(cluster, &ledger, counted_height)?;
    if freshness == Freshness::Current {
        let members = summary.matcher_committees[epoch.0 as usize].get_members();
        witnesses.check_end(members, archives[0].height).with_context(|| {
            format!("cannot establish that order log block {} is the newest", archives[0].height)
        })?;
    }
    let mut replay = OrderLogReplay::new(cluster, ledger, &summary.block_digests);
    let generations = summary.batches[..batch_count].iter().map(|(generation, _)| *generation);
    let mut expected_batches = generations.zip(0..).peekable();
    let blocks = ChainReader::open_whole(&archives, "Exporting actions");
    let mut writer = TraceWriter::create(path)?;
    let (mut first_timestamp, mut time_us, mut inexact_count) = (None, 0, 0u64);
    let mut late_requests = LateRequests::default();
    for block in blocks {
        let block = block?;
        let header = block.block.get_header();
        let committee =
            (summary.matcher_committees.get(header.epoch.0 as usize)).with_context(|| {
                format!("the settlement chain does not activate epoch {}", header.epoch)
            })?;
        late_requests.config = Some(replay.get_engine().get_ledger().get_protocol_config());
        let prices = read_kept_prices(replay.get_engine(), &block.payloads);
        let (signature_result, result) =
            rayon::join(|| verify_signatures(&block, committee), || replay.execute_block(&block));
        let result = signature_result.and(result)?;
        for batch in result.closed_batches.iter().map(|batch| batch.get_header()) {
            expected_batches.next_if_eq(&(batch.book_generation, batch.batch_sequence));
        }
        let results = result.list_results();
        let market_count = replay.get_engine().get_ledger().get_markets().len() as u16;
        for (account, action) in list_executed_actions(
            header.height,
            &block.payloads,
            &results,
            prices,
            &mut late_requests,
        ) {
            let origin = *first_timestamp.get_or_insert(header.timestamp);
            time_us = header.timestamp.get_us_since(origin).max(time_us);
            let (trace_actions, is_exact) = convert_action(action, market_count);
            inexact_count += u64::from(!is_exact);
            for action in trace_actions {
                writer.write_row(&TraceRow { time_us, account, action })?;
            }
        }
    }
    if let Some((generation, sequence)) = expected_batches.next() {
        bail!("no archive has the actions behind batch {sequence} of book generation {generation}");
    }
    inexact_count += late_requests.cancel_all_count;
    if inexact_count > 0 {
        eprintln!(
            "warning: {inexact_count} actions have an expiry, a self-trade mode, a trigger, a \
             one-cancels-other pair, a scheduled cancel or a late cancel-all, which a trace cannot \
             express; replaying it may give other fills"
        );
    }
    writer.finish()
}

/// Returns the price in `engine` of each order that `payloads` amend with `KEEP_PRICE_TICKS`.
fn read_kept_prices(engine: &MatchingEngine, payloads: &[LogPayload]) -> OrderPrices {
    let mut prices = OrderPrices::new();
    for payload in payloads {
        let LogPayload::Requests(batch) = payload else { continue };
        for request in batch.get_requests().iter().map(|signed| &signed.request) {
            for action in &request.actions {
                if let Action::AmendTotal { client_order_id, price_ticks, .. } = *action
                    && price_ticks == Action::KEEP_PRICE_TICKS
                    && let Some(view) = engine.get_order(request.account, client_order_id)
                {
                    prices.insert((request.account, client_order_id), view.order.price_ticks);
                }
            }
        }
    }
    prices
}

/// Omits retries, which return the result of an earlier block or of an earlier copy in this one.
/// `prices` are those before the block.
pub fn list_executed_actions(
    height: BlockHeight,
    payloads: &[LogPayload],
    results: &[Vec<RequestResult>],
    mut prices: OrderPrices,
    late_requests: &mut LateRequests,
) -> Vec<(AccountId, Action)> {
    let (mut actions, mut request_keys) = (Vec::new(), HashSet::new());
    for (payload, results) in payloads.iter().zip(results) {
        let LogPayload::Requests(batch) = payload else { continue };
        for (signed, result) in batch.get_requests().iter().zip(results) {
            let request = &signed.request;
            if let Ok(ack) = result
                && ack.log_height == height
                && request_keys.insert((request.account, request.request_id))
            {
                // A late cancel or amend may have spared a newer order with its ID.
                let is_late = late_requests.record_request(request);
                let pairs = request.actions.iter().zip(&ack.results);
                let reached = pairs.filter(|(_, result)| match result {
                    Err(ActionError::OrderNotResting { .. }) if is_late => false,
                    _ => has_reached_book(result),
                });
                let resolved = reached.flat_map(|(action, result)| {
                    resolve_options(*action, result).into_iter().map(move |action| (action, result))
                });
                actions.extend(resolved.map(|(action, result)| {
                    let action = resolve_total_quantity(action, result);
                    (request.account, resolve_price(&mut prices, request.account, action, result))
                }));
            }
        }
    }
    actions
}

/// Returns the plain actions that `replaces` and `max_quote_atoms` amounted to.
fn resolve_options(action: Action, result: &ActionResult) -> Vec<Action> {
    let Action::PlaceWithOptions { mut order, options } = action else { return vec![action] };
    let Ok(ActionEffect::OrderWithOptions(effect)) = result else { return Vec::new() };
    if options.max_quote_atoms.is_some() {
        order.quantity_lots = effect.order.filled_lots;
    }
    let remaining_options = OrderOptions { replaces: None, max_quote_atoms: None, ..options };
    (options.replaces.into_iter())
        .map(|client_order_id| Action::Cancel { client_order_id, market: order.market })
        .chain(
            (order.quantity_lots > 0).then(|| Action::create_placement(order, remaining_options)),
        )
        .collect()
}

/// Returns the action on the remaining quantity that an `AmendTotal` amounted to.
fn resolve_total_quantity(action: Action, result: &ActionResult) -> Action {
    let Action::AmendTotal { client_order_id, market, price_ticks, total_quantity_lots } = action
    else {
        return action;
    };
    let quantity_lots = match result {
        Ok(ActionEffect::Order(effect)) => effect.filled_lots + effect.resting_lots,
        // No rejection by the matching rules depends on an amend's quantity.
        _ => total_quantity_lots,
    };
    match quantity_lots {
        0 => Action::Cancel { client_order_id, market },
        _ => Action::Amend { client_order_id, market, price_ticks, quantity_lots },
    }
}

/// Replaces `KEEP_PRICE_TICKS` with the order's price, and records any other price in `prices`.
fn resolve_price(
    prices: &mut OrderPrices,
    account: AccountId,
    mut action: Action,
    result: &ActionResult,
) -> Action {
    let Some((client_order_id, market)) = action.get_order_key() else { return action };
    if let Action::Place(NewOrder { price_ticks, .. })
    | Action::PlaceWithOptions { order: NewOrder { price_ticks, .. }, .. }
    | Action::Amend { price_ticks, .. } = &mut action
    {
        match (*price_ticks, result) {
            (Action::KEEP_PRICE_TICKS, Ok(_)) => *price_ticks = prices[&(account, client_order_id)],
            // The order was not resting, so a cancel has the same result.
            (Action::KEEP_PRICE_TICKS, Err(_)) => {
                return Action::Cancel { client_order_id, market };
            }
            (_, Ok(_)) => _ = prices.insert((account, client_order_id), *price_ticks),
            (_, Err(_)) => {}
        }
    }
    action
}

/// Any other error, such as insufficient funds, is raised before the matching rules apply.
fn has_reached_book(result: &ActionResult) -> bool {
    use ActionError::{FokNotFillable, OrderNotResting, PostOnlyWouldCross};
    matches!(result, Ok(_) | Err(OrderNotResting { .. } | PostOnlyWouldCross | FokNotFillable))
}

/// Returns the closest trace actions, and whether they have the same effect on the books.
pub fn convert_action(action: Action, market_count: u16) -> (Vec<Action>, bool) {
    match action {
        Action::Place(order) => {
            let time_in_force = match order.time_in_force {
                TimeInForce::GoodTillTime { .. } => TimeInForce::Gtc,
                other => other,
            };
            let converted =
                NewOrder { time_in_force, self_trade_mode: SelfTradeMode::default(), ..order };
            (vec![Action::Place(converted)], converted == order)
        }
        Action::PlaceWithOptions { order, options } if options.trigger.is_none() => {
            (convert_action(Action::Place(order), market_count).0, false)
        }
        Action::CancelAll { market: None } | Action::FenceAccount => {
            let markets = (0..market_count).map(|index| Some(MarketId(index)));
            (markets.map(|market| Action::CancelAll { market }).collect(), true)
        }
        // One that found a fill has not reached the book.
        Action::CancelUnfilled { client_order_id, market } => {
            (vec![Action::Cancel { client_order_id, market }], true)
        }
        Action::Amend { .. } | Action::Cancel { .. } | Action::CancelAll { .. } => {
            (vec![action], true)
        }
        Action::AmendTotal { .. }
        | Action::PlaceWithOptions { .. }
        | Action::ScheduleCancelAll { .. }
        | Action::ScheduleSessionCancel { .. } => (Vec::new(), false),
        Action::Unlock { .. }
        | Action::MoveLocked { .. }
        | Action::Session(_)
        | Action::SuspendKey { .. } => (Vec::new(), true),
    }
}
