//! The checks of an action's market, terms, lock and funds. They change nothing.

use bexley_ledger::LockStatus;
use bexley_types::{AccountId, ActionError, Amount, Market, MarketId, MarketStatus, Timestamp};

use super::{PreTradeRisk, funds::BalanceKey};

impl PreTradeRisk {
    pub fn find_market(&self, market: MarketId) -> Result<&Market, ActionError> {
        let markets = self.ledger.get_markets();
        markets.get(usize::from(market.0)).ok_or(ActionError::UnknownMarket { market })
    }

    pub fn check_market_open(&self, id: MarketId) -> Result<&Market, ActionError> {
        let market = self.find_market(id)?;
        (market.status == MarketStatus::Open)
            .then_some(market)
            .ok_or(ActionError::MarketNotOpen { market: id })
    }

    pub fn check_terms(
        &self,
        id: MarketId,
        price_ticks: u64,
        lots: u64,
    ) -> Result<(), ActionError> {
        check_market_limits(self.check_market_open(id)?, price_ticks, lots)
    }

    /// An amend that is no reduction must also pass `check_market_open`.
    pub fn check_amend_terms(
        &self,
        id: MarketId,
        price_ticks: u64,
        lots: u64,
    ) -> Result<(), ActionError> {
        let market = self.find_market(id)?;
        if market.status != MarketStatus::CancelOnly
            || !self.ledger.get_protocol_config().allows_cancel_only_reductions
        {
            self.check_market_open(id)?;
        }
        check_market_limits(market, price_ticks, lots)
    }

    pub fn check_future_time(&self, time: Option<Timestamp>) -> Result<(), ActionError> {
        match time {
            Some(time) if time <= self.get_log_time() => Err(ActionError::TimeInPast),
            _ => Ok(()),
        }
    }

    pub fn check_lock(&self, account: AccountId) -> Result<LockStatus, ActionError> {
        (self.ledger.get_trading_lock(account))
            .filter(|lock| !self.is_lock_too_near(lock.deadline))
            .ok_or(ActionError::LockDeadlineTooNear)
    }

    /// `released_atoms` is the reservation of the order that the action replaces.
    pub fn check_funds(
        &self,
        (account, asset): BalanceKey,
        required: Amount,
        released_atoms: u64,
    ) -> Result<(), ActionError> {
        if required.0 <= released_atoms {
            return Ok(());
        }
        let claimed_atoms = self.funds.get_claimed_atoms((account, asset));
        let spendable = (self.ledger.get_locked(account, asset))
            .saturating_sub(Amount(claimed_atoms - released_atoms));
        if required > spendable {
            return Err(ActionError::InsufficientFunds { asset, required, spendable });
        }
        Ok(())
    }
}

/// After this check, no amount of the order or of a fill at its price overflows.
pub fn check_market_limits(
    market: &Market,
    price_ticks: u64,
    lots: u64,
) -> Result<(), ActionError> {
    let Market { max_price_ticks, max_quantity_lots, .. } = *market;
    if !(1..=max_price_ticks).contains(&price_ticks) {
        return Err(ActionError::InvalidPrice { max_price_ticks });
    }
    if !(1..=max_quantity_lots).contains(&lots) {
        return Err(ActionError::InvalidQuantity { max_quantity_lots });
    }
    let amounts =
        market.compute_base_amount(lots).and(market.compute_quote_amount(price_ticks, lots));
    amounts.map(|_| ()).ok_or(ActionError::InvalidAmount)
}
