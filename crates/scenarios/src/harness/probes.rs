//! Single orders of unused accounts, in the market that the load leaves alone.

use anyhow::{Context, Result, bail, ensure};
use bexley_client::{SubmitError, Trader};
use bexley_cluster::NodeEntry;
use bexley_types::{
    AccountId, Action, ActionEffect, AssetId, BookGeneration, FillId, MarketId, NewOrder,
    RequestAck, RequestResult, Side, SignedRequest,
    client_protocol::{AccountSelector, BalanceView, Query, Response},
};
use tokio::sync::oneshot;

use super::{Harness, load::create_order};
use crate::history::FinalFill;

impl Harness {
    pub fn get_probe_market(&self) -> MarketId {
        MarketId(self.sender.market_count - 1)
    }

    pub fn get_probe_asset(&self) -> AssetId {
        AssetId(self.sender.market_count)
    }

    /// Returns a new account with locked funds in both assets of the probe market.
    pub fn create_probe(&self) -> Result<Trader> {
        let row = self.next_probe_row.replace(self.next_probe_row.get() + 1);
        ensure!(row < self.sender.count_rows(), "all {row} probe accounts are in use");
        let account = (row + 1) * u32::from(self.sender.market_count) - 1;
        Ok(self.sender.create_trader(AccountId(account)))
    }

    /// Its `client_order_id` is 0, which is in no latency window.
    pub fn create_probe_order(&self, side: Side, quantity_lots: u64) -> NewOrder {
        create_order(0, self.get_probe_market(), side, quantity_lots)
    }

    pub fn sign_order(&self, trader: &Trader, side: Side, quantity_lots: u64) -> SignedRequest {
        trader.sign_actions(vec![Action::Place(self.create_probe_order(side, quantity_lots))])
    }

    /// Submits one order, and records its outcome with the load's.
    pub async fn submit_order(&self, signed: SignedRequest) -> Result<RequestAck, SubmitError> {
        let (sender, receiver) = oneshot::channel();
        self.sender.send_order(signed, |outcome| drop(sender.send(outcome)));
        receiver.await.expect("the SDK reports every outcome")
    }

    /// Sends a request to one matcher until the result is not retryable. It records nothing.
    pub async fn send_request(
        &self,
        node: &NodeEntry,
        signed: &SignedRequest,
    ) -> Result<RequestResult> {
        let connection = self.open_connection(node);
        let get_result = async || match connection.query(Query::SubmitRequest(signed.clone())).await
        {
            Ok(Response::Request(Err(error))) if error.is_retryable() => None,
            Ok(Response::Request(result)) => Some(result),
            _ => None,
        };
        self.wait_for(&format!("a result from {}", node.name), get_result).await
    }

    /// Returns the order's fills.
    pub async fn place_order(&self, trader: &Trader, side: Side, lots: u64) -> Result<Vec<FillId>> {
        self.list_fill_ids(&self.submit_order(self.sign_order(trader, side, lots)).await?)
    }

    pub fn list_fill_ids(&self, ack: &RequestAck) -> Result<Vec<FillId>> {
        let [Ok(ActionEffect::Order(effect))] = ack.results[..] else {
            bail!("a probe order got {:?}", ack.results);
        };
        let (book_generation, market) =
            (BookGeneration::from_log_height(ack.log_height), self.get_probe_market());
        let sequences = (effect.first_fill_sequence..).take(effect.fill_count as usize);
        Ok(sequences
            .map(|fill_sequence| FillId { book_generation, market, fill_sequence })
            .collect())
    }

    /// Trades one lot between two new accounts. The probe book must be empty.
    pub async fn create_probe_fill(&self) -> Result<FillId> {
        self.place_order(&self.create_probe()?, Side::Sell, 1).await?;
        let fill_ids = self.place_order(&self.create_probe()?, Side::Buy, 1).await?;
        fill_ids.first().copied().context("two crossing probe orders did not trade")
    }

    pub async fn wait_for_fill(&self, id: FillId) -> Result<FinalFill> {
        self.wait_for(&format!("{id:?}"), async || self.lock_history().find_fill(id)).await
    }

    pub async fn get_balance(&self, account: AccountId, asset: AssetId) -> Result<BalanceView> {
        let view = self.get_client().get_account(AccountSelector::Id(account)).await?;
        let balances = view.with_context(|| format!("account {account} does not exist"))?.balances;
        let empty =
            BalanceView { asset, available: Default::default(), locked: Default::default() };
        Ok(balances.into_iter().find(|balance| balance.asset == asset).unwrap_or(empty))
    }
}
