//! The reasons for which a transaction fails, as blocks record them from rules version 2 on.
//!
//! A block commits to the variant's index, and not to its text.

use crate::{
    MAX_ALLOWANCE_GRANT_COUNT, MAX_ALLOWANCE_MULTIPLIER, MAX_ARCHIVE_COUNT, MAX_ASSET_COUNT,
    MAX_AUTOMATIC_LOCK_ASSET_COUNT, MAX_CIPHERTEXT_BYTES, MAX_CLOSURE_CANCEL_COUNT,
    MAX_DECIMALS_WITHOUT_TERMS, MAX_LIMITS_PER_KEY, MAX_LISTING_CHANGE_COUNT,
    MAX_LOCK_DURATION_YEARS, MAX_MARKET_COUNT, MAX_PAUSED_MARKET_COUNT, MAX_REFERENCE_BYTES,
    MAX_RESOLVED_RUN_COUNT, MAX_SUBACCOUNT_NAME_BYTES, MAX_SUBACCOUNTS_PER_ACCOUNT,
    MAX_SYMBOL_BYTES, MAX_TIERED_ACCOUNT_COUNT, MAX_TRADING_KEYS_PER_ACCOUNT, MAX_VALIDATOR_COUNT,
    MAX_WITHDRAWAL_DESTINATION_BYTES, MIN_CIPHERTEXT_BYTES, MIN_COMMITTEE_SIZE,
    framing::framed_enum,
};

framed_enum! {
    first_framed = SequenceRequired;
    #[derive(Copy, thiserror::Error)]
    pub enum ErrorCode {
        #[error("a public key is not on the curve or has small order")]
        InvalidPublicKey,
        #[error("2^32 - 1 accounts are already open")]
        AccountLimitReached,
        #[error("destination exceeds {MAX_WITHDRAWAL_DESTINATION_BYTES} bytes")]
        DestinationTooLong,
        #[error("public_key is not a trading key of the account")]
        UnknownTradingKey,
        #[error("the account already has {MAX_TRADING_KEYS_PER_ACCOUNT} trading keys")]
        TradingKeyLimitReached,
        #[error("drain_period_us exceeds receipt_ttl_us")]
        DrainPeriodTooLong,
        #[error("{MAX_ASSET_COUNT} assets are already listed, or 768 before rules version 4")]
        AssetLimitReached,
        #[error("symbol is not 1 to {MAX_SYMBOL_BYTES} ASCII capitals and digits")]
        InvalidSymbol,
        #[error("symbol is already listed")]
        DuplicateSymbol,
        #[error("{MAX_MARKET_COUNT} markets are already listed, or 4096 before rules version 4")]
        MarketLimitReached,
        #[error("base_asset equals quote_asset")]
        IdenticalAssets,
        #[error(
            "base_atoms_per_lot, quote_atoms_per_tick_lot, max_price_ticks or max_quantity_lots \
             is 0"
        )]
        ZeroMarketParameter,
        #[error("a fee rate exceeds max_fee_rate_ppm, or the rebate exceeds the taker's rate")]
        FeeRateTooHigh,
        #[error("epoch is not the next epoch")]
        UnexpectedEpoch,
        #[error("a bls_key was already used in an earlier epoch")]
        ReusedBlsKey,
        #[error("the epoch is not active")]
        EpochNotActive,
        #[error("the epoch is not sealed")]
        EpochNotSealed,
        #[error("schedule_digest is not that of the scheduled set")]
        ScheduleMismatch,
        #[error("the seal does not extend the chain of receipt batches")]
        SealMismatch,
        #[error("expected_status is neither active nor sealed")]
        InvalidExpectedStatus,
        #[error("the epoch precedes the current book_generation")]
        EpochOfEarlierGeneration,
        #[error("the transaction needs a newer rules version than the chain has activated")]
        RulesNotActive,
        #[error("version is below the rules version in force")]
        RulesDowngrade,
        #[error("this node's software lacks that rules version; upgrade every node first")]
        UnsupportedRules,
        #[error("the transaction's expires_at has passed")]
        TransactionExpired,
        #[error("destination is empty, so the issuer could not pay the withdrawal")]
        EmptyDestination,
        #[error("amount is 0")]
        ZeroAmount,
        #[error(
            "lock_deadline is more than {MAX_LOCK_DURATION_YEARS} years after the ledger clock, \
             which counts microseconds from genesis and not from 1970"
        )]
        LockDeadlineTooLate,
        #[error("a market of base_asset and quote_asset is already listed, and is not halted")]
        DuplicateMarket,
        #[error(
            "an asset with more than {MAX_DECIMALS_WITHOUT_TERMS} decimals must state its \
             max_supply, because a supply is at most 2^64 - 1 atoms"
        )]
        MaxSupplyRequired,
        #[error("max_supply is 0, or external_decimals is below decimals")]
        InvalidAssetTerms,
        #[error("the asset's supply would exceed its max_supply")]
        MaxSupplyExceeded,
        #[error("destination has a control character or an invisible one")]
        UnprintableDestination,
        #[error("multiplier exceeds {MAX_ALLOWANCE_MULTIPLIER}")]
        MultiplierTooHigh,
        #[error("{MAX_ALLOWANCE_GRANT_COUNT} accounts already have a multiplier")]
        AllowanceLimitReached,
        #[error("the change removes a node_key that is no validator's, or names one twice")]
        InvalidValidatorChange,
        #[error(
            "the validators would not be {MIN_COMMITTEE_SIZE} to {MAX_VALIDATOR_COUNT}, or would \
             repeat a bls_key, or an address is too long"
        )]
        InvalidValidatorSet,
        #[error("the report is not the first of a member of the scheduled validator set")]
        UnexpectedReport,
        #[error("a handover can only open the block after the end of its validator epoch")]
        UnexpectedHandover,
        #[error("a governor is listed twice, or threshold is not 1 to the number of governors")]
        InvalidGovernors,
        #[error("max_open_orders_per_account or max_unresolved_receipts is 0")]
        ZeroLimit,
        #[error("the market is delisted")]
        MarketDelisted,
        #[error("owner_key already owns an account")]
        OwnerKeyInUse,
        #[error("archives exceed {MAX_ARCHIVE_COUNT}, repeat a node_key, or have too long an address")]
        InvalidArchives,
        #[error("a trading key's limits name a market twice, or more than {MAX_LIMITS_PER_KEY}")]
        InvalidKeyLimits,
        #[error("price_ticks is not from 1 to the market's max_price_ticks")]
        InvalidReferencePrice,
        #[error("the fee tier does not exist")]
        UnknownFeeTier,
        #[error("more than {MAX_TIERED_ACCOUNT_COUNT} accounts would have a fee tier")]
        TieredAccountLimitReached,
        #[error("reference exceeds {MAX_REFERENCE_BYTES} bytes, or has a control or invisible character")]
        InvalidReference,
        #[error("the asset has no withdrawal with that payout_sequence")]
        UnknownWithdrawal,
        #[error("the withdrawal is already paid or refunded")]
        WithdrawalResolved,
        #[error(
            "the asset's paid and refunded withdrawals already form {MAX_RESOLVED_RUN_COUNT} \
             separate runs; first resolve the withdrawals between two runs"
        )]
        ResolvedRunLimitReached,
        #[error("the operation changes a setting, so its keyed command needs a sequence")]
        SequenceRequired,
        #[error(
            "retain_until is before expires_at or over 25 hours ahead, or expires_at is over 2 hours \
             ahead; check the client's clock"
        )]
        InvalidRetention,
        #[error("the sender has its limit of retained idempotency keys; retry once one has expired")]
        IdempotencyKeyLimitReached,
        #[error("account or amount differs from that of the withdrawal")]
        RefundMismatch,
        #[error(
            "the account has its limit of unresolved withdrawals of the asset; the issuer must first \
             mark some paid, or refund them"
        )]
        OpenWithdrawalLimitReached,
        #[error("encryption_key is not the asset's current encryption key")]
        EncryptionKeyMismatch,
        #[error("ciphertext is not {MIN_CIPHERTEXT_BYTES} to {MAX_CIPHERTEXT_BYTES} bytes")]
        InvalidCiphertext,
        #[error("lease_us is not from 2 seconds to 24 hours")]
        InvalidLease,
        #[error("timeout_us is 0")]
        ZeroTimeout,
        #[error("{MAX_CLOSURE_CANCEL_COUNT} accounts already have a cancel after a closure")]
        ClosureCancelLimitReached,
        #[error("regions name a node_key twice, or one that is no member")]
        InvalidRegions,
        #[error("changes does not have 1 to {MAX_LISTING_CHANGE_COUNT} elements")]
        InvalidListingChangeCount,
        #[error(
            "the account has available funds in over {MAX_AUTOMATIC_LOCK_ASSET_COUNT} assets; lock \
             some of them first"
        )]
        TooManyAvailableAssets,
        #[error("name is not 1 to {MAX_SUBACCOUNT_NAME_BYTES} of the characters a-z, 0-9, - and _")]
        InvalidSubaccountName,
        #[error(
            "the account already has {MAX_SUBACCOUNTS_PER_ACCOUNT} sub-accounts, or its share of the \
             ledger's limit"
        )]
        SubaccountLimitReached,
        #[error("the account is a sub-account; the operation applies only to its parent")]
        ParentAccountRequired,
        #[error("a pause's duration is not from 1 second to 12 hours")]
        InvalidPauseDuration,
        #[error("markets does not have 1 to {MAX_PAUSED_MARKET_COUNT} elements")]
        InvalidPausedMarketCount,
        #[error("the guardian has used its budget; wait, or have governance pass set-guardian again")]
        PauseBudgetExhausted,
        #[error("the block already holds a command of the guardian; sign another")]
        PauseTooFrequent,
        #[error(
            "duration_us exceeds an hour, or a breaker lacks a duration_us, a move_ppm or a window_us \
             of at least a second"
        )]
        InvalidAuctionRules,
        #[error("none of the markets is open or paused; a pause leaves the status that governance has set")]
        NoMarketToPause,
    }
}
