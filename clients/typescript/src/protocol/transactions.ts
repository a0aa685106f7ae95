// The variants of rules versions 1 to 3 have no length, so finding a transaction in a block needs
// the layout of each.

import { AggregateCertificate, BlockHeader, FinalityProof } from "./blocks.js";
import { HANDOVER_PROOF_FIELDS, ValidatorChange } from "./blocks.js";
import { type Infer, bytes, bytes16, bytes32, bytes64, list, option, string } from "./borsh.js";
import { struct, tagged, u16, u32, u64, u8, union } from "./borsh.js";
import { GovernanceKeys, MatcherSet } from "./genesis.js";

const FUNDS_FIELDS = { asset: u16, amount: u64 };
const SIGNER_FIELDS = { signer_key: bytes32, signature: bytes64 };
const Expiry = tagged(0xff, u64);

export const OwnerOperation = union(
  {
    withdraw: { ...FUNDS_FIELDS, destination: string },
    transfer: { recipient: u32, ...FUNDS_FIELDS },
    lock: { ...FUNDS_FIELDS, lock_deadline: u64 },
    set_lock_deadline: { lock_deadline: u64 },
    add_trading_key: {
      public_key: bytes32,
      limits: tagged(2, list(struct({ market: u16, max_quantity_lots: u64 }))),
      expires_at: option(u64),
    },
    revoke_trading_key: { public_key: bytes32 },
    set_owner_key: { owner_key: bytes32, signature: bytes64 },
    withdraw_encrypted: { ...FUNDS_FIELDS, encryption_key: bytes32, ciphertext: bytes },
    set_cancel_after_closure: { timeout_us: option(u64) },
    enable_automatic_lock: {},
    create_subaccount: { name: string },
  },
  7,
);
export type OwnerOperation = Infer<typeof OwnerOperation>;

const IssuerOperation = union(
  {
    deposit: { owner_key: bytes32, amount: u64 },
    mark_paid: { payout_sequence: u64 },
    refund: { payout_sequence: u64, account: u32, amount: u64 },
    deposit_to_account: { account: u32, amount: u64 },
    set_encryption_key: { encryption_key: option(bytes32) },
  },
  3,
);

export const OwnerCommand = struct({
  account: u32,
  nonce: u64,
  expires_at: Expiry,
  operation: OwnerOperation,
});

/** The protocol's `KeyedOperation`. */
export const Terms = union(
  {
    owner: { account: u32, operation: OwnerOperation },
    issuer: { asset: u16, operation: IssuerOperation, reference: string },
  },
  0,
);
export type Terms = Exclude<Infer<typeof Terms>, { type: "unknown" }>;

export const KeyedCommand = struct({
  idempotency_key: bytes16,
  expires_at: u64,
  retain_until: u64,
  sequence: option(u64),
  detail_digest: bytes16,
  terms: Terms,
});

const ASSET_FIELDS = { symbol: string, decimals: u8, issuer_key: bytes32 };
const FEE_FIELDS = { maker_ppm: u32, taker_ppm: u32 };
const MARKET_FIELDS = {
  base_asset: u16,
  quote_asset: u16,
  base_atoms_per_lot: u64,
  quote_atoms_per_tick_lot: u64,
  max_price_ticks: u64,
  max_quantity_lots: u64,
  ...FEE_FIELDS,
  status: u8,
};
const ArchiveNode = struct({ node_key: bytes32, peer_address: string, client_address: string });
const GovernanceOperation = union(
  {
    list_asset: ASSET_FIELDS,
    list_market: MARKET_FIELDS,
    set_fee_rates: { market: u16, ...FEE_FIELDS },
    set_market_status: { market: u16, status: u8 },
    schedule_matchers: { set: MatcherSet },
    close_epoch: { epoch: u64, expected_status: u8, drain_period_us: u64 },
    activate_rules: { version: u16, height: u64 },
    list_asset_with_terms: { ...ASSET_FIELDS, max_supply: u64, external_decimals: u8 },
    set_allowance: { account: option(u32), multiplier: u32 },
    schedule_validators: { change: ValidatorChange },
    set_governors: { governors: GovernanceKeys },
    set_issuer: { asset: u16, issuer_key: option(bytes32) },
    set_fee_account: { account: u32 },
    set_limits: { max_open_orders_per_account: u32, max_unresolved_receipts: u64 },
    delist_market: { market: u16 },
    set_archives: { tier: u8, archives: list(ArchiveNode) },
    set_market_limits: {
      market: u16,
      min_notional: u64,
      trading_key_band_ppm: option(u32),
      owner_key_band_ppm: option(u32),
      drift_ppm_per_second: u32,
    },
    set_reference_price: { market: u16, price_ticks: u64 },
    set_fee_tier: { tier: u8, ...FEE_FIELDS },
    assign_fee_tier: { tier: option(u8), accounts: list(u32) },
    list_market_with_price: { ...MARKET_FIELDS, reference_price_ticks: u64 },
  },
  21,
);

export const Transaction = union(
  {
    deposit: {
      asset: u16,
      deposit_sequence: u64,
      owner_key: bytes32,
      amount: u64,
      ...SIGNER_FIELDS,
    },
    owner: { command: OwnerCommand, ...SIGNER_FIELDS },
    governance: {
      nonce: u64,
      expires_at: Expiry,
      operation: GovernanceOperation,
      approvals: list(struct(SIGNER_FIELDS)),
    },
    seal: {
      epoch: u64,
      schedule_digest: bytes32,
      next_batch_sequence: u64,
      last_header_digest: bytes32,
      unresolved_digests: list(bytes32),
      final_log_height: u64,
      final_log_digest: bytes32,
      certificate: AggregateCertificate,
    },
    readiness: { node_key: bytes32, nonce: u64, vote_log_nonce: u64, signature: bytes64 },
    handover: HANDOVER_PROOF_FIELDS,
    issuer: {
      asset: u16,
      deposit_sequence: u64,
      operation: IssuerOperation,
      reference: string,
      ...SIGNER_FIELDS,
    },
    keyed: { command: KeyedCommand, ...SIGNER_FIELDS },
  },
  7,
);
export type Transaction = Infer<typeof Transaction>;
export type KeyedTransaction = Extract<Transaction, { type: "keyed" }>;

const ERROR_CODES = `
  invalid_public_key account_limit_reached destination_too_long unknown_trading_key
  trading_key_limit_reached drain_period_too_long asset_limit_reached invalid_symbol
  duplicate_symbol market_limit_reached identical_assets zero_market_parameter fee_rate_too_high
  unexpected_epoch reused_bls_key epoch_not_active epoch_not_sealed schedule_mismatch seal_mismatch
  invalid_expected_status epoch_of_earlier_generation rules_not_active rules_downgrade
  unsupported_rules transaction_expired empty_destination zero_amount lock_deadline_too_late
  duplicate_market max_supply_required invalid_asset_terms max_supply_exceeded
  unprintable_destination multiplier_too_high allowance_limit_reached invalid_validator_change
  invalid_validator_set unexpected_report unexpected_handover invalid_governors zero_limit
  market_delisted owner_key_in_use invalid_archives invalid_key_limits invalid_reference_price
  unknown_fee_tier tiered_account_limit_reached invalid_reference unknown_withdrawal
  withdrawal_resolved resolved_run_limit_reached sequence_required invalid_retention
  idempotency_key_limit_reached refund_mismatch open_withdrawal_limit_reached
  encryption_key_mismatch invalid_ciphertext invalid_lease zero_timeout
  closure_cancel_limit_reached invalid_regions invalid_listing_change_count too_many_available_assets
  invalid_subaccount_name subaccount_limit_reached parent_account_required invalid_pause_duration
  invalid_paused_market_count pause_budget_exhausted pause_too_frequent
  invalid_auction_rules no_market_to_pause`;
const ErrorCode = union(
  Object.fromEntries(Array.from(ERROR_CODES.matchAll(/\w+/g), ([code]) => [code, {}])),
  52,
);

const TransactionError = union(
  {
    invalid_signature: {},
    unauthorized: {},
    sequence_used: { expected: u64 },
    sequence_ahead: { expected: u64 },
    unknown_account: { account: u32 },
    unknown_asset: { asset: u16 },
    unknown_market: { market: u16 },
    insufficient_funds: { required: u64, available: u64 },
    supply_overflow: {},
    invalid_argument: { reason: string },
    epoch_conflict: { reason: string },
    rejected: { code: ErrorCode },
    allowance_exceeded: { retry_after_us: u64 },
    already_executed: { height: u64 },
    idempotency_key_conflict: { height: u64 },
  },
  13,
);

const TransactionEffect = union(
  {
    applied: {},
    deposited: { account: u32 },
    asset_listed: { asset: u16 },
    market_listed: { market: u16 },
    withdrawn: { payout_sequence: u64 },
    subaccount_created: { account: u32 },
  },
  5,
);
export type TransactionEffect = Infer<typeof TransactionEffect>;

export const ExecutedTransaction = struct({
  transaction: Transaction,
  outcome: union({ failure: { error: TransactionError }, success: { effect: TransactionEffect } }),
});
export type ExecutedTransaction = Infer<typeof ExecutedTransaction>;

const BLOCK_FIELDS = { header: BlockHeader, transactions: list(ExecutedTransaction) };
export const TransactionProof = struct({ ...BLOCK_FIELDS, proof: FinalityProof });
/** `proof` is that of the last block. */
export const BlockRange = struct({ blocks: list(struct(BLOCK_FIELDS)), proof: FinalityProof });

/** These errors and codes consume no nonce and no idempotency key. One of a later release may not. */
const REFUSALS = [
  "already_executed",
  "idempotency_key_conflict",
  "idempotency_key_limit_reached",
  "invalid_retention",
  "sequence_ahead",
  "sequence_required",
  "sequence_used",
  "transaction_expired",
  "unauthorized",
  "unknown",
];

/** Returns whether this entry is the one outcome of an owner's or a keyed command. A leader can also
 * include a copy too early or again, which decides nothing. */
export function isDecisive({ transaction, outcome }: ExecutedTransaction): boolean {
  if (transaction.type !== "owner" && transaction.type !== "keyed") return false;
  if (outcome.type === "success") return true;
  const { error } = outcome;
  const sender = transaction.type === "owner" ? transaction.command : transaction.command.terms;
  if (error.type === "unknown_account" && "account" in sender)
    return error.account !== sender.account;
  if (error.type === "unknown_asset" && "asset" in sender) return error.asset !== sender.asset;
  return !REFUSALS.includes(error.type === "rejected" ? error.code.type : error.type);
}
