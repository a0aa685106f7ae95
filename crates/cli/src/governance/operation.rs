//! The command-line form of each `GovernanceOperation`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bexley_cluster::{
    keys::parse_public_key,
    operator::{create_lease_parser, read_members, read_regions},
};
use bexley_types::{
    AccountId, Amount, Asset, AssetId, AssetTerms, AuctionRules, BlockHeight, Breaker,
    Ed25519PublicKey, Epoch, EpochStatus, FeeRates, FeeTier, GovernanceKeys, GovernanceOperation,
    Guardian, ListingChange, MAX_ALLOWANCE_MULTIPLIER, MAX_AUCTION_DURATION_US,
    MAX_DECIMALS_WITHOUT_TERMS, MILLISECOND_US, Market, MarketId, MarketLimits, MarketStatus,
    MatcherSet, MemberRegion, RulesActivation, RulesVersion, SECOND_US, Tier, ValidatorChange,
    client_protocol::LedgerView,
};
use clap::{Args, CommandFactory, FromArgMatches, Parser, Subcommand, ValueEnum, value_parser};

use super::pause::create_pause_parser;

#[derive(Subcommand)]
pub enum OperationOptions {
    /// List an asset
    ListAsset(AssetOptions),
    /// List a market. Only its fees, limits and status can change later
    ListMarket(MarketOptions),
    /// Change a market's fees
    SetFeeRates {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        #[command(flatten)]
        fees: FeeOptions,
    },
    /// Change a market's minimum order value or price bands. An omitted option keeps its value, so
    /// working offline needs all four
    SetMarketLimits {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        #[command(flatten)]
        limits: LimitOptions,
    },
    /// Move the center of a market's price bands. It follows the book from there
    SetReferencePrice {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        /// The new reference price
        #[arg(long)]
        price_ticks: u64,
    },
    /// Make markets open, reopen and resume after a large move with an auction
    SetAuctionRules(AuctionOptions),
    /// Create or change a fee tier. Its accounts pay the lower of its rates and each market's
    SetFeeTier {
        /// From 0 to 255
        #[arg(long)]
        tier: u8,
        #[command(flatten)]
        fees: FeeOptions,
    },
    /// Move accounts to a fee tier
    AssignFeeTier {
        /// A tier from `set-fee-tier` [default: none, so they pay the markets' rates]
        #[arg(long)]
        tier: Option<u8>,
        /// The accounts' IDs
        #[arg(long, value_name = "ACCOUNT", num_args = 1.., required = true)]
        accounts: Vec<AccountId>,
    },
    /// Open or halt a market, or make it cancel-only
    SetMarketStatus {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        /// Halting empties the book
        #[arg(long)]
        status: StatusOption,
    },
    /// Set or replace the next matcher set
    ScheduleMatchers {
        /// The `next_epoch` that `bexley ledger` shows
        #[arg(long)]
        epoch: Epoch,
        /// The records from `admin create-member --epoch`
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        members: Vec<PathBuf>,
    },
    /// Set or replace the next change of the validators. Without --add, --remove and --regions,
    /// cancel it
    ScheduleValidators {
        /// One more than the `validator_epoch` that `bexley ledger` shows
        #[arg(long)]
        epoch: Epoch,
        /// The records from `admin create-member --epoch`. That of a current member replaces its
        /// key and addresses
        #[arg(long, value_name = "FILE", num_args = 1..)]
        add: Vec<PathBuf>,
        /// The node keys of the members that leave
        #[arg(long, value_name = "HEX", num_args = 1.., value_parser = parse_public_key)]
        remove: Vec<Ed25519PublicKey>,
        /// New regions for validators and matchers that keep their keys. Any other keeps its region
        #[arg(long, value_name = "HEX=NAME", num_args = 1.., value_parser = parse_member_region)]
        regions: Vec<MemberRegion>,
    },
    /// Close an epoch by force. This discards the books, and voids later epochs and the schedule
    CloseEpoch {
        /// The epoch to close
        #[arg(long)]
        epoch: Epoch,
        /// Expect the epoch to be sealed instead of active
        #[arg(long)]
        sealed: bool,
        /// How long its receipts can still settle: 0 for compromised keys, at most the receipt TTL
        #[arg(long)]
        drain_period_ms: u32,
    },
    /// Schedule a newer rules version. Every node must run a release that has it
    ActivateRules {
        /// The version in force cancels the schedule [default: this binary's newest]
        #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(RulesVersion::NEWEST.0)))]
        rules_version: Option<u16>,
        /// The first block under the new rules [default: the one after the proposal's]
        #[arg(long)]
        height: Option<BlockHeight>,
    },
    /// Multiply an account's allowance of 50 actions and 1 transaction a second
    SetAllowance {
        /// The account's ID [default: every account that has no multiplier of its own]
        #[arg(long)]
        account: Option<AccountId>,
        /// Up to 1000000; 0 removes the setting
        #[arg(long, value_parser = value_parser!(u32).range(..=i64::from(MAX_ALLOWANCE_MULTIPLIER)))]
        multiplier: u32,
    },
    /// Replace the governors and their threshold
    SetGovernors {
        /// Every governor's public key, including those that stay
        #[arg(long, value_name = "HEX", num_args = 1.., required = true, value_parser = parse_public_key)]
        keys: Vec<Ed25519PublicKey>,
        /// The approvals that a proposal needs
        #[arg(long)]
        threshold: u16,
    },
    /// Set the key that can pause markets by itself, and refill its budget. Another key ends every pause
    SetGuardian {
        /// The guardian's public key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key, required_unless_present = "remove")]
        public_key: Option<Ed25519PublicKey>,
        /// Its budget, which refills in a day: the longest time during which any market is paused
        #[arg(long, default_value_t = 3_600, value_parser = create_pause_parser())]
        max_pause_s: u64,
        /// Remove the guardian
        #[arg(long, conflicts_with_all = ["public_key", "max_pause_s"])]
        remove: bool,
    },
    /// Replace the key that signs an asset's deposits, and any encryption key, and end any freeze
    SetIssuer {
        /// The asset's ID
        #[arg(long)]
        asset: AssetId,
        /// The new public key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        issuer_key: Ed25519PublicKey,
    },
    /// Stop an asset's deposits until `set-issuer`
    FreezeIssuer {
        /// The asset's ID
        #[arg(long)]
        asset: AssetId,
    },
    /// Credit later fees to another account
    SetFeeAccount {
        /// The account's ID
        #[arg(long)]
        account: AccountId,
    },
    /// Change the limits on new orders
    SetLimits {
        /// Resting orders above a lower limit stay
        #[arg(long)]
        max_open_orders_per_account: u32,
        /// New orders are refused above this many receipts that await settlement
        #[arg(long)]
        max_unresolved_receipts: u64,
    },
    /// Set how old the ledger on which an order executes may be. It bounds how long a revoked key
    /// can trade, and how long orders match without the validators
    SetLedgerLease {
        /// From 2000 to 86400000; a new chain has 10000
        #[arg(long, value_parser = create_lease_parser())]
        lease_ms: u64,
    },
    /// Replace the archives of one chain. Without --members, each node uses its configured ones
    SetArchives {
        /// The chain that they keep
        #[arg(long)]
        chain: ChainOption,
        /// The records from `admin create-member`, including those of the archives that stay
        #[arg(long, value_name = "FILE", num_args = 1..)]
        members: Vec<PathBuf>,
    },
    /// List, change or retire up to 2048 assets and markets: all of them, or none
    ChangeListings {
        /// Each line has the arguments of one `list-asset`, `list-market`, `set-fee-rates`,
        /// `set-market-limits` with all four values, `set-market-status` or `delist-market`
        #[arg(long, value_name = "FILE")]
        file: PathBuf,
    },
    /// Halt a market permanently
    DelistMarket {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
    },
}

#[derive(Args)]
pub struct AssetOptions {
    /// 1 to 16 ASCII capitals and digits
    #[arg(long)]
    symbol: String,
    /// One unit is 10^decimals atoms
    #[arg(long)]
    decimals: u8,
    /// The public key that signs deposits
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    issuer_key: Ed25519PublicKey,
    /// The most whole units that the ledger may hold; required above 9 decimals [default: 2^64 - 1
    /// atoms]
    #[arg(long, value_name = "UNITS", value_parser = value_parser!(u64).range(1..))]
    max_supply: Option<u64>,
    /// The asset's decimals outside the ledger, for the issuer's conversions [default: --decimals]
    #[arg(long, requires = "max_supply")]
    external_decimals: Option<u8>,
}

impl AssetOptions {
    fn into_operation(self) -> Result<GovernanceOperation> {
        let Self { symbol, decimals, issuer_key, max_supply, external_decimals } = self;
        let asset = Asset { symbol, decimals, issuer_key };
        let Some(units) = max_supply else {
            ensure!(
                decimals <= MAX_DECIMALS_WITHOUT_TERMS,
                "with --decimals {decimals}, the supply stops at {} units; state --max-supply, \
                 or list fewer --decimals and set --external-decimals {decimals}",
                10u64.checked_pow(decimals.into()).map_or(0, |atoms| u64::MAX / atoms)
            );
            return Ok(GovernanceOperation::ListAsset(asset));
        };
        let atoms = 10u64.checked_pow(decimals.into()).and_then(|atoms| atoms.checked_mul(units));
        let max_supply = atoms.map(Amount).with_context(|| {
            format!(
                "--max-supply {units} with --decimals {decimals} exceeds 2^64 - 1 atoms; list at \
                 most --decimals {} and set --external-decimals {decimals}",
                (u64::MAX / units).ilog10()
            )
        })?;
        let external_decimals = external_decimals.unwrap_or(decimals);
        let terms = AssetTerms { max_supply, external_decimals };
        Ok(GovernanceOperation::ListAssetWithTerms { asset, terms })
    }
}

#[derive(Args)]
pub struct MarketOptions {
    /// The ID of the asset that is bought and sold
    #[arg(long)]
    base_asset: AssetId,
    /// The ID of the asset that prices are in
    #[arg(long)]
    quote_asset: AssetId,
    /// The base atoms in one lot
    #[arg(long)]
    base_atoms_per_lot: u64,
    /// The quote atoms that one lot costs at a price of one tick
    #[arg(long)]
    quote_atoms_per_tick_lot: u64,
    /// The highest price of an order
    #[arg(long)]
    max_price_ticks: u64,
    /// The largest quantity of an order
    #[arg(long)]
    max_quantity_lots: u64,
    /// The center of the price bands at the start [default: the first fill or quotes, which anyone
    /// can make]
    #[arg(long)]
    reference_price_ticks: Option<u64>,
    #[command(flatten)]
    fees: FeeOptions,
}

#[derive(Args)]
pub struct AuctionOptions {
    /// The market's ID [default: every market without rules of its own, including later ones]
    #[arg(long)]
    market: Option<MarketId>,
    /// How long an auction collects orders, up to an hour. With 0, there is none
    #[arg(long, required_unless_present = "remove", value_parser = value_parser!(u64).range(..=MAX_AUCTION_DURATION_US / MILLISECOND_US))]
    duration_ms: Option<u64>,
    /// Start an auction instead of a fill this far from the window's first reference price, in parts
    /// per million [default: no breaker]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    breaker_move_ppm: Option<u32>,
    /// The length of the breaker's window
    #[arg(long, default_value_t = 60, requires = "breaker_move_ppm", value_parser = value_parser!(u32).range(1..))]
    breaker_window_s: u32,
    /// Remove the setting instead
    #[arg(long, conflicts_with_all = ["duration_ms", "breaker_move_ppm"])]
    remove: bool,
}

impl From<AuctionOptions> for GovernanceOperation {
    fn from(options: AuctionOptions) -> Self {
        let window_us = u64::from(options.breaker_window_s) * SECOND_US;
        let rules = options.duration_ms.map(|duration_ms| AuctionRules {
            duration_us: duration_ms * MILLISECOND_US,
            breaker: options.breaker_move_ppm.map(|move_ppm| Breaker { move_ppm, window_us }),
        });
        Self::SetAuctionRules { market: options.market, rules }
    }
}

#[derive(Args)]
pub struct FeeOptions {
    /// The maker's fee, in parts per million. A negative one is a rebate, up to the taker's fee
    #[arg(long, allow_negative_numbers = true)]
    maker_ppm: i32,
    /// The taker's fee, in parts per million
    #[arg(long)]
    taker_ppm: u32,
}

#[derive(Args)]
pub struct LimitOptions {
    /// The least value of an order, in atoms of the quote asset
    #[arg(long)]
    min_notional: Option<Amount>,
    /// How far past the reference price a trading key's order may be, in parts per million
    #[arg(long)]
    trading_key_band_ppm: Option<u32>,
    /// Let trading keys trade at any price. A stolen one can then give an account's funds away
    #[arg(long, conflicts_with = "trading_key_band_ppm")]
    no_trading_key_band: bool,
    /// The same band for an owner key
    #[arg(long)]
    owner_key_band_ppm: Option<u32>,
    /// Let owner keys trade at any price
    #[arg(long, conflicts_with = "owner_key_band_ppm")]
    no_owner_key_band: bool,
    /// How far the reference price follows the book in a second
    #[arg(long)]
    drift_ppm_per_second: Option<u32>,
}

impl LimitOptions {
    /// Returns `None` if an option is omitted and `current` is `None`.
    fn apply_to(&self, current: Option<&MarketLimits>) -> Option<MarketLimits> {
        let select_band = |band_ppm: Option<u32>, is_removed: bool| {
            (is_removed || band_ppm.is_some()).then_some(band_ppm)
        };
        Some(MarketLimits {
            min_notional: self.min_notional.or(current.map(|it| it.min_notional))?,
            trading_key_band_ppm: select_band(self.trading_key_band_ppm, self.no_trading_key_band)
                .or(current.map(|it| it.trading_key_band_ppm))?,
            owner_key_band_ppm: select_band(self.owner_key_band_ppm, self.no_owner_key_band)
                .or(current.map(|it| it.owner_key_band_ppm))?,
            drift_ppm_per_second: (self.drift_ppm_per_second)
                .or(current.map(|it| it.drift_ppm_per_second))?,
        })
    }
}

/// The advice for a proposal whose omitted options cannot be read from the ledger.
pub const OMITTED_OPTIONS_HINT: &str = "an omitted option keeps its value, which the ledger must show \
    at the proposal's nonce; otherwise state the minimum notional, both bands and the drift";

#[derive(Clone, Copy, ValueEnum)]
pub enum StatusOption {
    Open,
    #[value(alias = "cancel_only")]
    CancelOnly,
    Halted,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ChainOption {
    Settlement,
    OrderLog,
}

impl OperationOptions {
    pub fn list_validator_records(&self) -> Vec<PathBuf> {
        match self {
            Self::ScheduleValidators { add, .. } => add.clone(),
            _ => Vec::new(),
        }
    }

    /// Returns whether it omits a value that the operation replaces, and that must therefore be kept.
    pub fn needs_current_values(&self) -> bool {
        matches!(self, Self::SetMarketLimits { limits, .. } if limits.apply_to(None).is_none())
    }

    /// `ledger` is the state on which the proposal will execute, if that is known.
    pub fn into_operation(self, ledger: Option<&LedgerView>) -> Result<GovernanceOperation> {
        Ok(match self {
            Self::ListAsset(options) => options.into_operation()?,
            Self::ActivateRules { rules_version, height } => {
                GovernanceOperation::ActivateRules(RulesActivation {
                    version: rules_version.map_or(RulesVersion::NEWEST, RulesVersion),
                    height: height.unwrap_or_default(),
                })
            }
            Self::ListMarket(options) => match (options.reference_price_ticks, options.into()) {
                (None, market) => GovernanceOperation::ListMarket(market),
                (Some(reference_price_ticks), market) => {
                    GovernanceOperation::ListMarketWithPrice { market, reference_price_ticks }
                }
            },
            Self::SetFeeRates { market, fees } => {
                GovernanceOperation::SetFeeRates { market, fee_rates: fees.into() }
            }
            Self::SetMarketLimits { market, limits } => {
                let index = usize::from(market.0);
                ensure!(
                    ledger.is_none_or(|it| index < it.markets.len()),
                    "market {market} is not listed"
                );
                let current =
                    ledger.map(|it| it.market_limits.get(index).unwrap_or(&MarketLimits::DEFAULT));
                let limits = limits.apply_to(current).context(OMITTED_OPTIONS_HINT)?;
                GovernanceOperation::SetMarketLimits { market, limits }
            }
            Self::SetLedgerLease { lease_ms } => {
                GovernanceOperation::SetLedgerLease { lease_us: lease_ms * MILLISECOND_US }
            }
            Self::SetReferencePrice { market, price_ticks } => {
                GovernanceOperation::SetReferencePrice { market, price_ticks }
            }
            Self::SetAuctionRules(options) => options.into(),
            Self::SetFeeTier { tier, fees } => {
                GovernanceOperation::SetFeeTier(FeeTier { tier, fee_rates: fees.into() })
            }
            Self::AssignFeeTier { tier, accounts } => {
                GovernanceOperation::AssignFeeTier { tier, accounts }
            }
            Self::SetMarketStatus { market, status } => {
                GovernanceOperation::SetMarketStatus { market, status: status.into() }
            }
            Self::ScheduleMatchers { epoch, members } => {
                let set = MatcherSet { epoch, members: read_members(&members)? };
                GovernanceOperation::for_matcher_set(set, read_regions(&members)?)
            }
            Self::SetAllowance { account, multiplier } => {
                GovernanceOperation::SetAllowance { account, multiplier }
            }
            Self::SetGovernors { keys, threshold } => {
                GovernanceOperation::SetGovernors(GovernanceKeys { keys, threshold })
            }
            Self::SetGuardian { public_key, max_pause_s, .. } => {
                let max_pause_us = max_pause_s * SECOND_US;
                GovernanceOperation::SetGuardian {
                    guardian: public_key.map(|public_key| Guardian { public_key, max_pause_us }),
                }
            }
            Self::SetIssuer { asset, issuer_key } => {
                GovernanceOperation::SetIssuer { asset, issuer_key: Some(issuer_key) }
            }
            Self::FreezeIssuer { asset } => {
                GovernanceOperation::SetIssuer { asset, issuer_key: None }
            }
            Self::SetFeeAccount { account } => GovernanceOperation::SetFeeAccount { account },
            Self::SetLimits { max_open_orders_per_account, max_unresolved_receipts } => {
                GovernanceOperation::SetLimits {
                    max_open_orders_per_account,
                    max_unresolved_receipts,
                }
            }
            Self::SetArchives { chain, members } => GovernanceOperation::SetArchives {
                tier: match chain {
                    ChainOption::Settlement => Tier::Settlement,
                    ChainOption::OrderLog => Tier::OrderLog,
                },
                archives: read_members(&members)?.into_iter().map(Into::into).collect(),
            },
            Self::ChangeListings { file } => {
                GovernanceOperation::ChangeListings { changes: read_listing_changes(&file)? }
            }
            Self::DelistMarket { market } => GovernanceOperation::DelistMarket { market },
            Self::ScheduleValidators { epoch, add, remove, mut regions } => {
                let change = ValidatorChange { epoch, removed: remove, added: read_members(&add)? };
                regions.extend(read_regions(&add)?);
                GovernanceOperation::for_validator_change(change, regions)
            }
            Self::CloseEpoch { epoch, sealed, drain_period_ms } => {
                GovernanceOperation::CloseEpoch {
                    epoch,
                    expected_status: if sealed { EpochStatus::Sealed } else { EpochStatus::Active },
                    drain_period_us: u64::from(drain_period_ms) * MILLISECOND_US,
                }
            }
        })
    }
}

/// One line of the file of `change-listings`.
#[derive(Parser)]
#[command(no_binary_name = true)]
struct ListingLine {
    #[command(subcommand)]
    operation: OperationOptions,
}

fn read_listing_changes(path: &Path) -> Result<Vec<ListingChange>> {
    const OTHER_OPERATION: &str = "this operation needs a proposal of its own";
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut parser = ListingLine::command();
    let mut parse_line = |line: &str| {
        let matches = parser.try_get_matches_from_mut(line.split_whitespace())?;
        let operation = ListingLine::from_arg_matches(&matches)?.operation;
        ensure!(!matches!(operation, OperationOptions::ChangeListings { .. }), OTHER_OPERATION);
        let operation = operation.into_operation(None)?;
        operation.check_arguments(&[])?;
        ListingChange::from_operation(operation).context(OTHER_OPERATION)
    };
    (text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()))
        .map(|(line, number)| {
            parse_line(line)
                .with_context(|| format!("line {number} of {} is invalid", path.display()))
        })
        .collect()
}

fn parse_member_region(text: &str) -> Result<MemberRegion> {
    let (node_key, region) =
        text.split_once('=').context("expected a node key, `=` and a region")?;
    Ok(MemberRegion { node_key: parse_public_key(node_key)?, region: region.parse()? })
}

impl From<MarketOptions> for Market {
    fn from(options: MarketOptions) -> Self {
        Self {
            base_asset: options.base_asset,
            quote_asset: options.quote_asset,
            base_atoms_per_lot: options.base_atoms_per_lot,
            quote_atoms_per_tick_lot: options.quote_atoms_per_tick_lot,
            max_price_ticks: options.max_price_ticks,
            max_quantity_lots: options.max_quantity_lots,
            fee_rates: options.fees.into(),
            status: MarketStatus::Open,
        }
    }
}

impl From<FeeOptions> for FeeRates {
    fn from(FeeOptions { maker_ppm, taker_ppm }: FeeOptions) -> Self {
        Self { maker_ppm, taker_ppm }
    }
}

impl From<StatusOption> for MarketStatus {
    fn from(status: StatusOption) -> Self {
        match status {
            StatusOption::Open => Self::Open,
            StatusOption::CancelOnly => Self::CancelOnly,
            StatusOption::Halted => Self::Halted,
        }
    }
}
