//! Compares the orders that the client sent, and their acks, with the final fills.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::SubmitError;
use bexley_types::{
    AccountId, ActionEffect, ActionError, BlockHeight, BookGeneration, ClientOrderId, FillId,
    NewOrder, ReceiptOutcome, RequestAck, SECOND_US,
};

use super::History;

/// Marks the fills that a compromised quorum invents.
pub const INJECTED_ORDER_ID: ClientOrderId = ClientOrderId(u64::MAX);

/// An error that names a delay has a different text for each order.
const MAX_DESCRIBED_ERROR_COUNT: usize = 8;

type OrderKey = (AccountId, ClientOrderId);

#[derive(Default)]
pub struct OrderLog {
    /// Each fill that an ack names, with its taker.
    acked_fills: Vec<(FillId, OrderKey)>,
    /// The quantity of each order that got no ack, and so executed at most once.
    unacked_lots: HashMap<OrderKey, u64>,
    /// The count of such orders, by their error and the second of the load in which they were due.
    error_counts: BTreeMap<String, BTreeMap<u64, u64>>,
    pending: BTreeSet<(ClientOrderId, AccountId)>,
    pub acked_count: u64,
    /// The acked orders that failed with `SettlementBacklog` or `LockDeadlineTooNear`.
    pub failed_count: u64,
    first_error: Option<String>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct FillCounts {
    pub settled_count: u64,
    pub expired_count: u64,
    pub void_count: u64,
}

impl OrderLog {
    pub fn count_unacked_orders(&self) -> usize {
        self.unacked_lots.len()
    }

    pub fn describe_errors(&self) -> impl Iterator<Item = String> {
        let errors = self.error_counts.iter().take(MAX_DESCRIBED_ERROR_COUNT);
        errors
            .map(|(error, counts)| format!("orders without an ack by second, {counts:?}: {error}"))
    }

    pub fn record_order(&mut self, account: AccountId, order: &NewOrder) {
        self.pending.insert((order.client_order_id, account));
    }

    pub fn has_outcomes_below(&self, end_id: u64) -> bool {
        self.pending.first().is_none_or(|(id, _)| id.0 >= end_id)
    }

    pub fn record_outcome(
        &mut self,
        account: AccountId,
        order: &NewOrder,
        outcome: &Result<RequestAck, SubmitError>,
    ) {
        let key = (account, order.client_order_id);
        self.pending.remove(&(order.client_order_id, account));
        self.acked_count += u64::from(outcome.is_ok());
        match outcome.as_ref().map(|ack| (ack.log_height, &ack.results[..])) {
            Ok((log_height, [Ok(ActionEffect::Order(effect))])) => {
                let book_generation = BookGeneration::from_log_height(log_height);
                let sequences = (effect.first_fill_sequence..).take(effect.fill_count as usize);
                let create_id =
                    |fill_sequence| FillId { book_generation, market: order.market, fill_sequence };
                self.acked_fills.extend(sequences.map(|sequence| (create_id(sequence), key)));
            }
            Ok((_, [Err(ActionError::SettlementBacklog | ActionError::LockDeadlineTooNear)])) => {
                self.failed_count += 1;
            }
            Ok(_) | Err(SubmitError::Rejected(_)) => {
                self.first_error.get_or_insert(format!("the valid order {key:?} got {outcome:?}"));
            }
            Err(error) => {
                self.unacked_lots.insert(key, order.quantity_lots);
                let counts = self.error_counts.entry(error.to_string()).or_default();
                *counts.entry(order.client_order_id.0 / SECOND_US).or_default() += 1;
            }
        }
    }

    /// Returns whether `history` has every acked fill of `book_generation`.
    pub fn is_resolved(&self, history: &History, book_generation: BookGeneration) -> bool {
        let mut ids = self.acked_fills.iter().rev().map(|(id, _)| *id);
        ids.all(|id| id.book_generation != book_generation || history.find_fill(id).is_some())
    }

    /// Checks that acks and the fills after `start_height` correspond one to one. Only the fills
    /// of a generation before `book_generation` may be void.
    pub fn check_fills(
        &self,
        history: &History,
        start_height: BlockHeight,
        book_generation: BookGeneration,
    ) -> Result<FillCounts> {
        if let Some(error) = &self.first_error {
            bail!("{error}");
        }
        let (mut counts, mut acked_ids) = (FillCounts::default(), HashSet::new());
        for &(id, key) in &self.acked_fills {
            ensure!(acked_ids.insert(id), "two acks name {id:?}");
            let Some(found) = history.find_fill(id) else {
                ensure!(id.book_generation < book_generation, "the acked {id:?} is not final");
                counts.void_count += 1;
                continue;
            };
            let taker = (found.fill.taker_account, found.fill.taker_client_order_id);
            ensure!(taker == key, "{id:?} was acked to {key:?}, but its taker is {taker:?}");
            match found.outcome {
                ReceiptOutcome::Settled => counts.settled_count += 1,
                ReceiptOutcome::Expired => counts.expired_count += 1,
                ReceiptOutcome::Rejected(reason) => bail!("{id:?} was rejected: {reason}"),
            }
        }
        self.check_unacked_fills(history, start_height, &acked_ids).map(|()| counts)
    }

    fn check_unacked_fills(
        &self,
        history: &History,
        start_height: BlockHeight,
        acked_ids: &HashSet<FillId>,
    ) -> Result<()> {
        let mut remaining_lots = self.unacked_lots.clone();
        for (id, found) in history.iter_fills() {
            let key = (found.fill.taker_account, found.fill.taker_client_order_id);
            if found.height > start_height && key.1 != INJECTED_ORDER_ID && !acked_ids.contains(&id)
            {
                let lots =
                    remaining_lots.get_mut(&key).filter(|lots| **lots >= found.fill.quantity_lots);
                *lots.with_context(|| {
                    format!("no single execution of {key:?} explains {id:?}")
                })? -= found.fill.quantity_lots;
            }
        }
        Ok(())
    }
}
