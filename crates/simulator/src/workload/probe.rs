//! The trade and the transaction that must complete after the faults heal.

use bexley_types::{
    AccountId, Action, ActionEffect, Amount, AssetId, FillId, MarketId, NewOrder, OwnerCommand,
    OwnerOperation, ReceiptOutcome, Request, RequestAck, Side, client_protocol::Query,
};

use crate::simulation::Simulation;

const SELLER: AccountId = AccountId(1);
const BUYER: AccountId = AccountId(2);
const MARKET: MarketId = MarketId(0);

#[derive(Default)]
pub(super) struct Probe {
    fills: Vec<FillId>,
    attempt_count: u64,
    transfer_nonce: u64,
}

impl Probe {
    pub fn record_ack(&mut self, request: &Request, ack: &RequestAck) {
        if let [.., Ok(ActionEffect::Order(effect))] = ack.results[..]
            && [SELLER, BUYER].contains(&request.account)
            && effect.fill_count > 0
        {
            let (book_generation, fill_sequence) =
                (request.book_generation, effect.first_fill_sequence);
            self.fills.push(FillId { book_generation, market: MARKET, fill_sequence });
        }
    }
}

impl Simulation {
    /// Makes the probe require a new trade and a new transaction.
    pub fn restart_probe(&mut self) {
        self.clients.probe.fills.clear();
        self.clients.probe.transfer_nonce =
            self.checkers.balances.accounts[SELLER.0 as usize].next_nonce;
    }

    /// Repeats whatever part of the probe is incomplete, and returns a description of it.
    pub fn run_probe(&mut self) -> Option<String> {
        let nonce = self.clients.probe.transfer_nonce;
        let is_transaction_final =
            self.checkers.balances.accounts[SELLER.0 as usize].next_nonce > nonce;
        if !is_transaction_final {
            let operation =
                OwnerOperation::Transfer { recipient: BUYER, asset: AssetId(0), amount: Amount(1) };
            let command = OwnerCommand::new(SELLER, nonce, operation);
            self.send_query(Query::SubmitTransaction(Box::new(self.genesis.sign_command(command))));
        }
        let mut fills =
            self.clients.probe.fills.iter().filter_map(|id| self.checkers.receipts.find_fill(id));
        if !fills.any(|(_, outcome)| *outcome == ReceiptOutcome::Settled) {
            self.send_probe_order();
            return Some(format!("none of {} acked fills settles", self.clients.probe.fills.len()));
        }
        (!is_transaction_final).then(|| "a transfer does not become final".to_owned())
    }

    fn send_probe_order(&mut self) {
        self.clients.probe.attempt_count += 1;
        let is_sale = self.clients.probe.attempt_count.is_multiple_of(2);
        let (account, side) = if is_sale { (SELLER, Side::Sell) } else { (BUYER, Side::Buy) };
        let order: NewOrder = self.create_order(MARKET, side, 1_000);
        let signed = self.sign_request(account, vec![Action::Place(order)]);
        self.send_query(Query::SubmitRequest(signed));
    }
}
