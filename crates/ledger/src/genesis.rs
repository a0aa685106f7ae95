//! Builds the chunks of the ledger at height 0.
//!
//! The builder accepts any values. `LedgerRestorer` applies the rules, so a generator restores
//! its chunks once before it publishes them. It refuses keys of small order, for which anyone can
//! sign, but not keys that are off the curve, for which nobody can.

use std::sync::Arc;

use bexley_types::{
    AccountId, Amount, Asset, AssetId, Ed25519PublicKey, LedgerTime, Market, MarketId, Member,
    MemberRegions, RulesVersion, client_protocol::BalanceView,
};

use crate::{
    ACCOUNTS_PER_CHUNK, AllowanceMultipliers, LockStatus,
    account_record::{AccountRecord, Credentials},
    amount_table::{AmountKey, BalanceKind},
    extended_state::ExtendedState,
    ledger::Globals,
    listings::{AssetRecord, Listings},
    regions::RegionRegistry,
    snapshot::{AccountChunk, encode_chunks},
};

#[derive(Clone, Default)]
pub struct GenesisLedgerBuilder {
    assets: Vec<Asset>,
    markets: Vec<Market>,
    /// Indexed by asset. A sum that saturates fails the restorer's supply check.
    supplies: Vec<u64>,
    account_count: u32,
    /// The encoded records of each `ACCOUNTS_PER_CHUNK` accounts.
    account_groups: Vec<Vec<u8>>,
    extended: ExtendedState,
    ledger_lease_us: Option<u64>,
    regions: RegionRegistry,
}

impl GenesisLedgerBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn set_rules_version(&mut self, version: RulesVersion) {
        self.extended.rules.version = version;
    }

    /// It needs rules version 2.
    pub fn set_allowances(&mut self, allowances: AllowanceMultipliers) {
        self.extended.allowances = Arc::new(allowances);
    }

    /// It needs rules version 4.
    pub fn set_ledger_lease_us(&mut self, lease_us: u64) {
        self.ledger_lease_us = Some(lease_us);
    }

    /// Ignores a region of any other node. It needs rules version 4.
    pub fn set_regions(
        &mut self,
        validators: &[Member],
        matchers: &[Member],
        regions: &MemberRegions,
    ) {
        self.regions = RegionRegistry::for_genesis(validators, matchers, regions);
    }

    /// States the reference price of every market so far. It needs rules version 2.
    pub fn set_reference_prices(&mut self, price_ticks: u64) {
        let markets = (0..self.markets.len() as u16).map(MarketId);
        Arc::make_mut(&mut self.extended.settings).reference_prices =
            markets.map(|market| (market, price_ticks)).collect();
    }

    /// Applies to the markets so far. It needs rules version 2.
    #[cfg(feature = "test-fixtures")]
    pub(crate) fn set_trading_terms(&mut self, terms: &crate::fixtures::TradingTerms) {
        self.extended.market_limits = Arc::new(vec![terms.limits; self.markets.len()]);
        let fee_tiers = Arc::make_mut(&mut self.extended.fee_tiers);
        for (tier, account) in &terms.tier_members {
            fee_tiers.set_tier(*tier);
            fee_tiers.assign_tier(Some(tier.tier), &[*account]).expect("the tier exists");
        }
    }

    pub fn add_asset(&mut self, asset: Asset) -> AssetId {
        self.assets.push(asset);
        AssetId((self.assets.len() - 1) as u16)
    }

    pub fn add_market(&mut self, market: Market) -> MarketId {
        self.markets.push(market);
        MarketId((self.markets.len() - 1) as u16)
    }

    /// `balances` may be in any order, with each asset at most once.
    pub fn add_account(
        &mut self,
        owner_key: Ed25519PublicKey,
        lock_deadline: LedgerTime,
        balances: &[BalanceView],
    ) -> AccountId {
        let mut record = AccountRecord {
            credentials: Credentials { owner_key, ..Credentials::default() },
            lock: LockStatus { deadline: lock_deadline, generation: 0 },
            entries: Vec::with_capacity(2 * balances.len()),
        };
        for &BalanceView { asset, available, locked } in balances {
            let amounts = [(BalanceKind::Available, available), (BalanceKind::Locked, locked)];
            for (kind, amount) in amounts.into_iter().filter(|it| it.1 != Amount::ZERO) {
                record.entries.push((AmountKey::new(kind, asset), amount));
                let index = usize::from(asset.0);
                self.supplies.resize(self.supplies.len().max(index + 1), 0);
                self.supplies[index] = self.supplies[index].saturating_add(amount.0);
            }
        }
        record.entries.sort_unstable_by_key(|(key, _)| *key);
        let group_index = (self.account_count / ACCOUNTS_PER_CHUNK) as usize;
        self.account_groups.resize(group_index + 1, Vec::new());
        record.append_encoding(&mut self.account_groups[group_index]);
        self.account_count += 1;
        if self.account_count.is_multiple_of(ACCOUNTS_PER_CHUNK) {
            self.account_groups[group_index].shrink_to_fit();
        }
        AccountId(self.account_count - 1)
    }

    /// Returns the genesis chunks, whose Merkle root is `GenesisHeader::state_root`.
    pub fn build(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let supplies = self.supplies.into_iter().chain(std::iter::repeat(0)).map(Amount);
        let assets = (self.assets.into_iter().zip(supplies))
            .map(|(asset, supply)| AssetRecord {
                asset: Arc::new(asset),
                supply,
                next_deposit_sequence: 0,
            })
            .collect();
        let listings = Listings { assets, markets: Arc::new(self.markets) };
        let (account_count, extended) = (self.account_count, self.extended);
        let mut globals = Globals { listings, account_count, extended, ..Globals::default() };
        (globals.ledger_lease_us, globals.regions) = (self.ledger_lease_us, self.regions);
        if globals.get_protocol_config().has_encryption_keys {
            for (record, index) in globals.listings.assets.iter().zip(0..) {
                globals.encryption_keys.set(AssetId(index), Some(record.asset.issuer_key));
            }
        }
        let (groups, config) = (self.account_groups.into_iter(), globals.get_protocol_config());
        let account_chunks = groups.zip(0..).flat_map(move |(record_bytes, index)| {
            let first_account = AccountId(index * ACCOUNTS_PER_CHUNK);
            let record_count = ACCOUNTS_PER_CHUNK.min(account_count - first_account.0);
            AccountChunk { first_account, record_count, record_bytes: &record_bytes }
                .split_group(config)
        });
        encode_chunks(None, globals, Default::default(), Default::default(), account_chunks)
    }
}

#[cfg(test)]
mod tests {
    use bexley_crypto::FakeCrypto;
    use bexley_types::{BlockHeight, ChainParameters, GovernanceKeys, RulesActivation};

    use super::*;
    use crate::fixtures::{TestConfig, TestGenesis};

    #[test]
    fn a_genesis_ledger_cannot_override_its_header() {
        let assert_refused = |field: &str, modify: fn(&mut ExtendedState)| {
            let genesis = TestGenesis::new(FakeCrypto::new_shared(), TestConfig::default());
            let mut builder = genesis.config.create_builder(&genesis.crypto);
            builder.add_account(genesis.issuer.get_public_key(), LedgerTime(0), &[]);
            assert!(genesis.restore_ledger(builder.clone().build()).is_ok());
            modify(&mut builder.extended);
            let error = genesis.restore_ledger(builder.build()).err().expect(field);
            assert!(error.to_string().contains(field), "{error}");
        };
        assert_refused("governance", |state| {
            let governance = GovernanceKeys { keys: Vec::new(), threshold: 1 };
            Arc::make_mut(&mut state.settings).governance = Some(governance);
        });
        assert_refused("parameters", |state| {
            Arc::make_mut(&mut state.settings).parameters = Some(ChainParameters::default());
        });
        assert_refused("scheduled_rules", |state| {
            state.rules.scheduled =
                Some(RulesActivation { version: RulesVersion(9), height: BlockHeight(9) });
        });
        assert_refused("payouts", |state| _ = state.payouts.add_withdrawal(AssetId(0)));
        assert_refused("reference_prices", |state| {
            Arc::make_mut(&mut state.settings).reference_prices.insert(MarketId(2), 1);
        });
    }
}
