//! What clients get back: one response per query, equal to the final chains' state.

use std::collections::BTreeMap;

use bexley_types::{
    AccountId, BalanceProof, BlockHeight, ClientOrderId, FillId, Request, RequestAck, RequestError,
    Tier, Transaction, TransactionOutcome,
    client_protocol::{AccountSelector, Query, Response},
};

use super::{Checkers, LogClaim, LogHeights, balances::Funds};
use crate::{
    cluster::NodeId,
    report::{CheckResult, create_violation, require},
};

#[derive(Default)]
pub(crate) struct CallChecker {
    pending: BTreeMap<(NodeId, u64), Query>,
    call_count: u64,
    /// The acked fills that have not reached the ledger yet, with their takers.
    unresolved_fills: BTreeMap<FillId, (AccountId, ClientOrderId)>,
}

impl CallChecker {
    /// Returns the call's ID.
    pub fn record_call(&mut self, node: NodeId, query: Query) -> u64 {
        self.call_count += 1;
        self.pending.insert((node, self.call_count), query);
        self.call_count
    }

    /// The connections to a process end with it.
    pub fn abandon_calls(&mut self, node: NodeId) {
        self.pending.retain(|(callee, _), _| *callee != node);
    }

    pub fn find_pending_call(&self) -> Option<(NodeId, &Query)> {
        self.pending.first_key_value().map(|((node, _), query)| (*node, query))
    }

    pub(super) fn record_acked_fills(&mut self, request: &Request, ack: &RequestAck) {
        for (action, result) in request.actions.iter().zip(&ack.results) {
            let Some((client_order_id, market)) = action.get_order_key() else { continue };
            let Some(effect) = result.ok().and_then(|it| it.get_order_effect()) else { continue };
            for fill_sequence in (effect.first_fill_sequence..).take(effect.fill_count as usize) {
                let id = FillId { book_generation: request.book_generation, market, fill_sequence };
                self.unresolved_fills.insert(id, (request.account, client_order_id));
            }
        }
    }
}

impl Checkers {
    /// Returns the query that `response` answers.
    pub fn check_response(
        &mut self,
        (node, log_heights): (NodeId, LogHeights),
        call_id: u64,
        response: &Response,
    ) -> CheckResult<Query> {
        let query = self.calls.pending.remove(&(node, call_id)).ok_or_else(|| {
            create_violation!(OneResponse, "node {node} answers call {call_id} again: {response:?}")
        })?;
        let is_correct = match (&query, response) {
            (
                Query::SubmitRequest(signed),
                Response::Request(Err(RequestError::Expired { log_time })),
            ) => {
                require!(
                    signed.request.expires_at < *log_time,
                    Retries,
                    "node {node} reports an expiry at {log_time}, which is not after expires_at"
                );
                self.check_log_claim(node, log_heights, LogClaim::Expiry(*log_time))?;
                true
            }
            (_, Response::Error(_)) | (Query::SubmitRequest(_), Response::Request(Err(_))) => true,
            (Query::SubmitRequest(signed), Response::Request(Ok(ack))) => {
                self.check_log_claim(
                    node,
                    log_heights,
                    LogClaim::Ack(signed.request.clone(), ack.clone()),
                )?;
                true
            }
            (Query::SubmitTransaction(transaction), Response::Transaction { height, outcome }) => {
                match (height, outcome, transaction.get_keyed_command()) {
                    (Some(height), ..) => self.has_outcome(*height, transaction, outcome),
                    (None, Err(error), Some(command)) if error.get_first_height().is_some() => {
                        self.balances.keys.is_repetition(command, error)
                    }
                    (None, ..) => outcome.is_err(),
                }
            }
            (
                Query::GetIdempotencyRecord { sender, idempotency_key, .. },
                Response::IdempotencyRecord { height, timestamp, record },
            ) => {
                let (id, block) = ((*sender, *idempotency_key), (*height, *timestamp));
                self.balances.keys.is_correct_record(id, block, record.as_ref())
            }
            (Query::SubmitBatch(_), Response::BatchAccepted) => true,
            (
                Query::GetAccount { selector: AccountSelector::Id(id), min_height },
                Response::Account { height, account },
            ) => {
                let funds = account.as_deref().map(Funds::from);
                height >= min_height && funds == self.balances.find_funds(*height, *id)
            }
            (Query::GetBalanceProof { .. }, Response::BalanceProof(proof)) => {
                self.is_valid_proof(proof)
            }
            (Query::GetOrderBook { min_log_height, .. }, Response::OrderBook { position, .. }) => {
                position.log_height >= *min_log_height
                    && self.chains.has_block(Tier::OrderLog, position.log_height)
            }
            _ => false,
        };
        require!(is_correct, Reads, "node {node} answers {query:?} with {response:?}");
        Ok(query)
    }

    fn has_outcome(
        &self,
        height: BlockHeight,
        transaction: &Transaction,
        outcome: &TransactionOutcome,
    ) -> bool {
        let block = self.chains.find_block(Tier::Settlement, height);
        (block.iter().flat_map(|block| block.get_transactions()))
            .any(|executed| executed.transaction == *transaction && executed.outcome == *outcome)
    }

    fn is_valid_proof(&self, proof: &BalanceProof) -> bool {
        let validators = self.get_committee(Tier::Settlement, proof.header.epoch);
        let root = proof.header.checkpoints.published.map(|checkpoint| checkpoint.root);
        validators.verify_finality(&proof.header, &proof.proof).is_ok()
            && proof.path.compute_root(&proof.chunk) == root
    }

    /// Returns an acked fill that is neither in the ledger nor void.
    pub fn find_unresolved_fill(&mut self) -> CheckResult<Option<FillId>> {
        while let Some((&id, &taker)) = self.calls.unresolved_fills.first_key_value() {
            match self.receipts.find_fill(&id) {
                Some((fill, _)) => require!(
                    (fill.taker_account, fill.taker_client_order_id) == taker,
                    AckedFills,
                    "{id:?} was acked to {taker:?}, but the ledger has {fill:?}"
                ),
                None if id.book_generation < self.ledger.get_book_generation() => {}
                None => return Ok(Some(id)),
            }
            self.calls.unresolved_fills.remove(&id);
        }
        Ok(None)
    }
}
