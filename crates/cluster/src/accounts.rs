//! The genesis ledger of a generated cluster: its markets and funded test accounts.

use std::{cmp::Reverse, path::Path};

use anyhow::{Context, Result};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_ledger::{AllowanceMultipliers, GenesisLedgerBuilder};
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{
    AccountId, Amount, Asset, AssetId, Ed25519PublicKey, FeeRates, LedgerTime,
    MAX_ALLOWANCE_GRANT_COUNT, Market, MarketStatus, SECOND_US, client_protocol::BalanceView,
};
use bexley_workload::trace::{TraceFunding, compute_trace_funding};
use rayon::prelude::*;

pub const QUOTE_ASSET: AssetId = AssetId(0);
const BALANCES_PER_ACCOUNT: usize = 3;
/// Locked in each balance on top of what a trace needs, and available in the quote asset.
const DEFAULT_AMOUNT: Amount = Amount(1_000_000_000);
/// Ten years of ledger time.
const LOCK_DEADLINE: LedgerTime = LedgerTime(3_650 * 86_400 * SECOND_US);
const KEYS_PER_TASK: usize = 4_096;

pub struct TestLedger {
    account_count: u32,
    markets: Vec<Market>,
    pub funding: TraceFunding,
}

impl TestLedger {
    pub fn new(account_count: u32, market_count: u16, trace: Option<&Path>) -> Result<Self> {
        let mut markets: Vec<_> = (1..=market_count).map(AssetId).map(create_market).collect();
        let funding = trace.map(|path| compute_trace_funding(path, account_count, &mut markets));
        Ok(Self { account_count, funding: funding.transpose()?.unwrap_or_default(), markets })
    }

    /// The fee account follows the test accounts, and holds nothing.
    pub fn build_ledger(
        &self,
        account_seed: u64,
        issuer_key: Ed25519PublicKey,
        fee_account_key: Ed25519PublicKey,
        expiring_locks: Option<(AccountId, LedgerTime)>,
    ) -> Result<GenesisLedgerBuilder> {
        let mut builder = GenesisLedgerBuilder::new();
        builder.add_asset(Asset { symbol: "USD".into(), decimals: 6, issuer_key });
        for (index, market) in self.markets.iter().enumerate() {
            builder.add_asset(Asset { symbol: format!("COIN{index}"), decimals: 6, issuer_key });
            builder.add_market(*market);
        }
        let mut trace_amounts = self.funding.locked_amounts.as_slice();
        let owner_keys = derive_owner_keys(account_seed, self.account_count);
        for (account, owner_key) in (0..).map(AccountId).zip(owner_keys) {
            let amount_count = trace_amounts.iter().take_while(|entry| entry.0 == account).count();
            let (own_amounts, rest) = trace_amounts.split_at(amount_count);
            let expiry = expiring_locks.filter(|(first_account, _)| account >= *first_account);
            builder.add_account(
                owner_key,
                expiry.map_or(LOCK_DEADLINE, |(_, deadline)| deadline),
                &self.list_balances(account, own_amounts)?,
            );
            trace_amounts = rest;
        }
        builder.add_account(fee_account_key, LedgerTime(0), &[]);
        Ok(builder)
    }

    /// Only the busiest accounts get a multiplier of their own if the ledger cannot hold them all.
    pub fn select_allowances(&self, mut default_multiplier: u32) -> Result<AllowanceMultipliers> {
        let mut grants = self.funding.allowance_multipliers.clone();
        grants.sort_by_key(|(_, multiplier)| Reverse(*multiplier));
        if let Some((_, multiplier)) = grants.get(MAX_ALLOWANCE_GRANT_COUNT) {
            default_multiplier = default_multiplier.max(*multiplier);
        }
        let mut allowances = AllowanceMultipliers::default();
        if default_multiplier > 1 {
            allowances.set_multiplier(None, default_multiplier)?;
        }
        for (account, multiplier) in grants.into_iter().filter(|grant| grant.1 > default_multiplier)
        {
            allowances.set_multiplier(Some(account), multiplier)?;
        }
        Ok(allowances)
    }

    /// Returns the quote asset, the trace's assets, and further base assets up to three balances.
    fn list_balances(
        &self,
        account: AccountId,
        trace_amounts: &[(AccountId, AssetId, Amount)],
    ) -> Result<Vec<BalanceView>> {
        let create_balance = |asset, locked| {
            let available = if asset == QUOTE_ASSET { DEFAULT_AMOUNT } else { Amount::ZERO };
            BalanceView { asset, available, locked }
        };
        let mut balances = Vec::with_capacity(BALANCES_PER_ACCOUNT);
        for (_, asset, amount) in trace_amounts {
            let locked = (amount.checked_add(DEFAULT_AMOUNT))
                .with_context(|| format!("the trace needs too many atoms of asset {asset}"))?;
            balances.push(create_balance(*asset, locked));
        }
        let get_base_asset = |offset: usize| {
            self.markets[(account.0 as usize + offset) % self.markets.len()].base_asset
        };
        for asset in [QUOTE_ASSET, get_base_asset(0), get_base_asset(1)] {
            let has_capacity = asset == QUOTE_ASSET || balances.len() < BALANCES_PER_ACCOUNT;
            if has_capacity && balances.iter().all(|balance| balance.asset != asset) {
                balances.push(create_balance(asset, DEFAULT_AMOUNT));
            }
        }
        Ok(balances)
    }
}

/// The largest order is worth 10^13 quote atoms, a millionth of the supply limit.
pub fn create_market(base_asset: AssetId) -> Market {
    Market {
        base_asset,
        quote_asset: QUOTE_ASSET,
        base_atoms_per_lot: 1_000,
        quote_atoms_per_tick_lot: 1,
        max_price_ticks: 10_000_000,
        max_quantity_lots: 1_000_000,
        fee_rates: FeeRates { maker_ppm: 200, taker_ppm: 500 },
        status: MarketStatus::Open,
    }
}

fn derive_owner_keys(account_seed: u64, account_count: u32) -> Vec<Ed25519PublicKey> {
    let progress = create_progress_bar("Deriving test account keys", account_count.into());
    let mut keys = vec![Ed25519PublicKey::ZERO; account_count as usize];
    keys.par_chunks_mut(KEYS_PER_TASK).enumerate().for_each(|(task_index, keys)| {
        for (index, key) in (task_index * KEYS_PER_TASK..).zip(&mut *keys) {
            let seed = derive_test_seed(account_seed, AccountId(index as u32));
            *key = NativeCrypto.create_ed25519_signer(&seed).get_public_key();
        }
        progress.inc(keys.len() as u64);
    });
    keys
}
