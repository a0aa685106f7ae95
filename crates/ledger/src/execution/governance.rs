//! Governance operations. Each makes its fallible checks before its first write.

use std::sync::Arc;

use bexley_types::{
    Asset, AssetId, ErrorCode, GovernanceOperation, GovernanceProposal, RulesActivation,
    TransactionEffect,
};

use super::transactions::Executor;
use crate::{
    error::{Failure, require_argument},
    listings::check_fee_rates,
};

impl Executor<'_> {
    pub(super) fn run_governance_operation(
        &mut self,
        proposal: &GovernanceProposal,
    ) -> Result<TransactionEffect, Failure> {
        let parameters = &self.chain.genesis.parameters;
        match proposal.operation {
            GovernanceOperation::ListAsset(ref asset) => {
                return Ok(TransactionEffect::AssetListed { asset: self.list_asset(asset)? });
            }
            GovernanceOperation::ListAssetWithTerms { ref asset, terms } => {
                let asset = self.list_asset(asset)?;
                Arc::make_mut(&mut self.globals.extended.asset_terms).insert(asset, terms);
                return Ok(TransactionEffect::AssetListed { asset });
            }
            GovernanceOperation::ListMarket(market) => {
                let market =
                    self.globals.listings.add_market(market, parameters.max_fee_rate_ppm)?;
                self.globals.replay_record.add_market();
                return Ok(TransactionEffect::MarketListed { market });
            }
            GovernanceOperation::SetFeeRates { market, fee_rates } => {
                check_fee_rates(fee_rates, parameters.max_fee_rate_ppm)?;
                self.globals.listings.get_market_mut(market)?.fee_rates = fee_rates;
            }
            GovernanceOperation::SetMarketStatus { market, status } => {
                self.globals.listings.get_market_mut(market)?.status = status;
            }
            GovernanceOperation::ScheduleMatchers(ref set) => {
                Arc::make_mut(&mut self.globals.epoch_registry).schedule_set(set)?;
            }
            GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us } => {
                let limit = parameters.receipt_ttl_us;
                require_argument(drain_period_us <= limit, ErrorCode::DrainPeriodTooLong, || {
                    format!("drain_period_us {drain_period_us} exceeds receipt_ttl_us {limit}")
                })?;
                let registry = Arc::make_mut(&mut self.globals.epoch_registry);
                registry.close_epoch(
                    epoch,
                    expected_status,
                    self.globals.clock,
                    drain_period_us,
                )?;
            }
            GovernanceOperation::SetAllowance { account, multiplier } => {
                account.map(|account| self.get_lock(account)).transpose()?;
                Arc::make_mut(&mut self.globals.extended.allowances)
                    .set_multiplier(account, multiplier)?;
            }
            GovernanceOperation::ScheduleValidators(ref change) => {
                let validators = &mut self.globals.extended.validators;
                validators.schedule_change(&self.chain.genesis, change, proposal.nonce)?;
            }
            GovernanceOperation::ActivateRules(RulesActivation { version, height }) => {
                let height = height.max(self.globals.height.next());
                self.globals.extended.rules.schedule_rules(RulesActivation { version, height })?;
            }
        }
        Ok(TransactionEffect::Applied)
    }

    fn list_asset(&mut self, asset: &Asset) -> Result<AssetId, Failure> {
        self.check_public_key("issuer_key", &asset.issuer_key)?;
        self.globals.listings.add_asset(asset.clone())
    }
}
