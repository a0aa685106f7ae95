// Signs an owner's or an issuer's operation, and executes it once for an idempotency key.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Chain, SESSION_RULES_VERSION, getMax, getMin } from "./chain.js";
import { BexleyError, CodecError, GatewayError, OutcomeUnknownError } from "./errors.js";
import { TransactionFailedError, hasCode, requireProof } from "./errors.js";
import { type CallOptions, getRemainingMs, getRetryDelay } from "./gateway/gateways.js";
import { list } from "./gateway/json.js";
import { Asset, PaymentLookup, type Status } from "./gateway/views.js";
import { checkDeposit, checkIdempotencyKey, checkOperation } from "./protocol/arguments.js";
import { type Hex, encode, encodeHex, string, u32 } from "./protocol/borsh.js";
import { computeCommitment, sealDestination } from "./protocol/destinations.js";
import { deriveKey } from "./protocol/hashes.js";
import { type SigningKey, generateSeed } from "./protocol/signing.js";
import { KeyedCommand, OwnerCommand } from "./protocol/transactions.js";
import { type OwnerOperation, type Terms, Transaction } from "./protocol/transactions.js";
import { CALLER_KEY_RETENTION_US, type KnownProof, type KnownTransaction } from "./repetitions.js";
import { checkLockDuration, createReference, getCommitment, isSamePayment } from "./repetitions.js";
import { getSigningTime, readSettings } from "./repetitions.js";
import type { SubmitOptions } from "./requests.js";
import type { Unlocker } from "./shortfalls.js";
import { sleep } from "./timers.js";
import { fetchOutcome, getSuccess, isDisplacement, isExpiry } from "./transactions.js";
import { describeFailure, relayTransaction } from "./transactions.js";

const KEY_BYTES = 16;
const MAX_FAILURE_COUNT = 64;
/** Further unfunded attempts are not sent, so that they use no key. */
const MAX_UNFUNDED_ATTEMPT_COUNT = 2;
const MIN_COMMAND_LIFETIME_US = 5_000_000n;
const COMMAND_LIFETIME_US = 60_000_000n;
const RANDOM_KEY_RETENTION_US = 120_000_000n;
const MAX_LOCK_DURATION_US = 20n * 365n * 86_400_000_000n;
/** Validators refuse times that are far ahead of their chain. */
const MAX_CLOCK_LEAD_US = 120_000_000n;
const UNORDERED_TYPES = ["transfer", "withdraw", "withdraw_encrypted"];

type Select<Type> = Extract<OwnerOperation, { type: Type }>;

/** What an account's owner can sign. */
export type Operation =
  | Select<"transfer" | "add_trading_key" | "revoke_trading_key" | "set_cancel_after_closure">
  | Select<"enable_automatic_lock" | "create_subaccount">
  /** The destination is encrypted to the issuer. `allow_public` is needed if it has no key. */
  | (Select<"withdraw"> & { allow_public?: boolean })
  /** Extends the account's lock to at least `duration_us` from now. */
  | { type: "lock"; asset: number; amount: bigint; duration_us: bigint }
  /** Ends the lock, even an automatic one, after `duration_us` or at least the receipts' lifetime. */
  | { type: "set_lock_deadline"; duration_us: bigint };

export type Deposit = { asset: number; amount: bigint; reference?: string } & (
  { account: number } | { owner_key: Hex }
);

export type Payment = { signer: SigningKey } & (
  { account: number; operation: Operation } | { deposit: Deposit }
);

export interface PaymentOptions extends SubmitOptions {
  /** Identifies the payment for all clients, for 24 hours from its first use. */
  idempotencyKey: string;
}

/** The ledger also records a failure, so the next attempt needs another key. */
export function deriveIdempotencyKey(text: string, failureCount: number): Hex {
  const material = concatBytes(encode(u32, failureCount), utf8ToBytes(text));
  return deriveKey("bexley idempotency key v1", material, KEY_BYTES);
}

async function readAsset(chain: Chain, asset: number, options: CallOptions) {
  const path = `assets?limit=1${asset > 0 ? `&after=${asset - 1}` : ""}`;
  const [listed] = await chain.gateways.read(path, list(Asset), options);
  if (listed?.asset !== asset)
    throw new GatewayError({ code: "not_found", message: `asset ${asset} is not listed` });
  return listed;
}

/** Validators refuse another key without a block, so nothing would prove the failure. */
async function checkIssuer(chain: Chain, payment: Payment, options: CallOptions) {
  if (!("deposit" in payment)) return;
  const { asset } = payment.deposit;
  if ((await readAsset(chain, asset, options)).issuer_key !== payment.signer.publicKey)
    throw new BexleyError(`nothing was sent, because the key is not asset ${asset}'s issuer key`);
}

async function createOperation(
  chain: Chain,
  status: Status,
  { signer, account, operation }: Extract<Payment, { operation: Operation }>,
  idempotency_key: Hex,
  options: CallOptions,
): Promise<OwnerOperation> {
  if (operation.type === "lock" || operation.type === "set_lock_deadline") {
    const { duration_us } = operation;
    if (!(duration_us >= 0n && duration_us <= MAX_LOCK_DURATION_US))
      throw new CodecError(`duration_us is ${duration_us}; expected 0 to 20 years`);
    // The clock is at most the time since genesis, so a false gateway cannot lock funds for years.
    const maxClock = getMax(chain.getTime("settlement") - chain.genesis.timestamp, 0n);
    const lock_deadline = getMin(status.ledger_clock_us, maxClock) + BigInt(duration_us);
    return { ...operation, lock_deadline };
  }
  if (operation.type !== "withdraw") return operation;
  const { asset, amount, destination } = operation;
  const { encryption_key } = await readAsset(chain, asset, options);
  if (!encryption_key) {
    if (operation.allow_public) return operation;
    throw new BexleyError(`asset ${asset} has no encryption key, and allow_public is not set`);
  }
  const { chainId } = chain.verifier;
  const withdrawal = {
    account,
    asset,
    destination,
    salt: { type: "key", idempotency_key } as const,
  };
  const ciphertext =
    (await sealDestination(chainId, encryption_key, withdrawal)) +
    computeCommitment(signer, chainId, withdrawal);
  return { type: "withdraw_encrypted", asset, amount, encryption_key, ciphertext };
}

function createDepositTerms(deposit: Deposit, key: Hex): Terms {
  const operation =
    "account" in deposit
      ? ({ ...deposit, type: "deposit_to_account" } as const)
      : ({ ...deposit, type: "deposit" } as const);
  const reference = deposit.reference || createReference(key);
  return { type: "issuer", asset: deposit.asset, operation, reference };
}

async function createKeyedTransaction(
  chain: Chain,
  payment: Payment,
  idempotency_key: Hex,
  { retentionUs, maxExpiresAt }: { retentionUs: bigint; maxExpiresAt?: bigint },
  options: CallOptions,
): Promise<KnownTransaction> {
  if ("deposit" in payment) checkDeposit(payment.deposit);
  else checkOperation(payment.operation);
  const status = await chain.readStatus(options);
  let [terms, sequence]: [Terms?, bigint?] = [];
  if ("deposit" in payment) {
    terms = createDepositTerms(payment.deposit, idempotency_key);
  } else {
    const { account } = payment;
    const operation = await createOperation(chain, status, payment, idempotency_key, options);
    terms = { type: "owner", account, operation };
    if (chain.rulesVersion < SESSION_RULES_VERSION || !UNORDERED_TYPES.includes(operation.type))
      sequence = (await chain.readLedgerAccount(account, options)).next_nonce;
  }
  const now = getMin(chain.getTime("settlement"), status.settlement_time_us + MAX_CLOCK_LEAD_US);
  const expiresAt = now + COMMAND_LIFETIME_US;
  const command = {
    idempotency_key,
    expires_at: getMin(expiresAt, maxExpiresAt ?? expiresAt),
    retain_until: now + retentionUs,
    sequence: sequence ?? null,
    detail_digest: getCommitment(terms),
    terms,
  };
  const { signer } = payment;
  const payload = encode(KeyedCommand, command);
  const signature = signer.signPayload("keyedCommand", chain.verifier.chainId, payload);
  return { type: "keyed", command, signer_key: signer.publicKey, signature };
}

/** Returns a transaction that executes at most once, within a minute, and the height from which a
 * search for it starts. */
export async function signOperation(
  chain: Chain,
  payment: Extract<Payment, { operation: Operation }>,
  options: CallOptions,
): Promise<string> {
  const [signed, height] = await Promise.all([
    signTransaction(chain, payment, options),
    chain.proveHeight(options),
  ]);
  return `${signed}@${height + 1n}`;
}

async function signTransaction(
  chain: Chain,
  payment: Extract<Payment, { operation: Operation }>,
  options: CallOptions,
): Promise<Hex> {
  await chain.readRules(options);
  const key = generateSeed().slice(0, 2 * KEY_BYTES);
  const keyed = await createKeyedTransaction(
    chain,
    payment,
    key,
    { retentionUs: RANDOM_KEY_RETENTION_US },
    options,
  );
  const { terms, sequence, expires_at } = keyed.command;
  if (chain.rulesVersion >= SESSION_RULES_VERSION || terms.type !== "owner" || sequence === null)
    return encodeHex(Transaction, keyed);
  const command = { ...terms, nonce: sequence, expires_at };
  const payload = encode(OwnerCommand, command);
  const signature = payment.signer.signPayload("ownerCommand", chain.verifier.chainId, payload);
  return encodeHex(Transaction, { ...keyed, type: "owner", command, signature });
}

const getSenderPath = (terms: Terms) =>
  terms.type === "owner" ? `accounts/${terms.account}` : `assets/${terms.asset}`;

/** Returns the first transaction with the sender and the key of `own`, if it decides the payment. Its
 * absence is the gateway's claim, which is safe because the ledger refuses a second one. */
async function findFirstUse(
  chain: Chain,
  payment: Payment,
  own: KnownTransaction["command"],
  minEpoch: bigint,
  options: CallOptions,
) {
  const path = `${getSenderPath(own.terms)}/payments/${own.idempotency_key}`;
  const digest = (await chain.gateways.read(path, PaymentLookup, options)).payment?.digest;
  if (digest === undefined) return undefined;
  const proven = await fetchOutcome(chain, digest, minEpoch, options);
  const { transaction } = proven;
  requireProof(
    transaction.type === "keyed" &&
      transaction.command.idempotency_key === own.idempotency_key &&
      transaction.command.terms.type !== "unknown" &&
      getSenderPath(transaction.command.terms) === getSenderPath(own.terms),
    `transaction ${digest} does not have the idempotency key`,
  );
  const first = proven as KnownProof;
  const hasSucceeded = first.outcome.type === "success";
  const isSame = await isSamePayment(chain, payment, own, first, options);
  // After `retain_until`, the proof may be of an earlier use of the key, which binds no new command.
  const { retain_until } = first.transaction.command;
  if (hasSucceeded && !isSame && retain_until < own.expires_at) return undefined;
  const isEnding = !hasSucceeded && retain_until < getSigningTime(own) + MIN_COMMAND_LIFETIME_US;
  return { proven: first, hasSucceeded, isSame, isEnding };
}

/** Returns the index of a key after `index` whose success a gateway claims. The records of earlier
 * failures end first, so it can be any. */
async function findSuccess(
  chain: Chain,
  terms: Terms,
  index: number,
  options: PaymentOptions,
): Promise<number | undefined> {
  const [key, ...laterKeys] = Array.from({ length: MAX_FAILURE_COUNT - index }, (_, offset) =>
    deriveIdempotencyKey(options.idempotencyKey, index + offset),
  );
  const readLookup = (suffix: string) =>
    chain.gateways.read(`${getSenderPath(terms)}/payments/${suffix}`, PaymentLookup, options);
  const lookup = await readLookup(`${key}?later_keys=${laterKeys.join()}`).catch((error) => {
    // A gateway of release 0.4.0 refuses `later_keys`.
    if (!hasCode(error, "invalid_argument")) throw error;
  });
  const hasSucceeded = async (key: Hex) => {
    if (lookup?.succeeded_keys) return lookup.succeeded_keys.includes(key);
    const { payment } = await readLookup(key);
    return Boolean(payment && !payment.failure_reason);
  };
  const offset = (await Promise.all(laterKeys.map(hasSucceeded))).indexOf(true);
  return offset < 0 ? undefined : index + 1 + offset;
}

async function findShortfall(chain: Chain, payment: Payment, options: CallOptions) {
  if ("deposit" in payment || !("amount" in payment.operation)) return;
  const { asset, amount } = payment.operation;
  const { balances } = await chain.readLedgerAccount(payment.account, options);
  const isAutomatic = (await readSettings(chain, payment.account, options)).has_automatic_lock;
  const balance = balances.find((it) => it.asset === Number(asset));
  const available = balance ? balance.available + (isAutomatic ? balance.locked : 0n) : 0n;
  if (available >= amount) return;
  return new TransactionFailedError({
    message: `nothing was sent: ${amount} atoms are required, but ${available} are there`,
    reason: "insufficient_funds",
    details: { required: String(amount), available: String(available) },
  });
}

/** It stores nothing. Every attempt with one key expires within the first one's retention, so at most
 * one executes, and the next key is used only after a verified failure. `options` have their deadline. */
export async function executePayment(
  chain: Chain,
  payment: Payment,
  options: PaymentOptions,
  unlocker?: Unlocker,
) {
  const { idempotencyKey: text, timeoutMs = chain.gateways.timeoutMs, signal } = options;
  if (typeof text !== "string" || !text) throw new TypeError("idempotencyKey is missing or empty");
  // UTF-8 would replace a lone surrogate, so the lookup could find another key's payment.
  string.write(text, "idempotencyKey");
  await chain.readRules(options);
  if (chain.rulesVersion < SESSION_RULES_VERSION)
    throw new BexleyError(`idempotencyKey needs rules version ${SESSION_RULES_VERSION}`);
  const minEpoch = await chain.verifier.getValidatorEpoch();
  // A failed key can be used again after its retention, so no later key's command may outlive that.
  let maxExpiresAt: bigint | undefined;
  let unknown: OutcomeUnknownError | undefined;
  /** The failure of this call's attempt. It is thrown only if no later key has succeeded. */
  let failure: TransactionFailedError | undefined;
  let preparedKey: Hex | undefined;
  let claimedKey: Hex | undefined;
  for (let failureCount = 0, attemptIndex = 0; failureCount < MAX_FAILURE_COUNT;) {
    const key = deriveIdempotencyKey(text, failureCount);
    let own: KnownTransaction, first;
    let hasSent = false;
    const findUse = (options: CallOptions) =>
      findFirstUse(chain, payment, own.command, minEpoch, options);
    const requireFirstUse = async (options: CallOptions) => {
      const found = await findUse(options);
      if (found) return found;
      throw new GatewayError({ code: "not_found", message: "no block has the idempotency key" });
    };
    try {
      own = await createKeyedTransaction(
        chain,
        payment,
        key,
        { retentionUs: CALLER_KEY_RETENTION_US, maxExpiresAt },
        options,
      );
      first = await findUse(options);
      if ((!first || first.isEnding) && !failure && preparedKey !== key) {
        const index = await findSuccess(chain, own.command.terms, failureCount, options);
        if (index !== undefined) {
          [failureCount, claimedKey] = [index, deriveIdempotencyKey(text, index)];
          continue;
        }
      }
      // The keys before this one have not failed, so it is not free.
      if (key === claimedKey && !first?.hasSucceeded)
        throw new OutcomeUnknownError(
          encodeHex(Transaction, own),
          new Error("no proof shows the success that a gateway has claimed"),
        );
      if (first?.isEnding && !failure) {
        // A copy with this key would extend the failure's record by a day.
        const cause = new Error("it failed, and its key is free once the ledger has removed that");
        if (timeoutMs === 0 || getRemainingMs(options) < 2000)
          throw new OutcomeUnknownError(encodeHex(Transaction, own), cause);
        await sleep(1000, signal);
        [failureCount, maxExpiresAt] = [0, undefined];
        continue;
      }
      if (!first && !failure) {
        // An earlier release may have paid with this text, so the lookup comes first.
        checkIdempotencyKey(text);
        await checkIssuer(chain, payment, options);
        if (preparedKey !== key) {
          preparedKey = key;
          const canExecute = async (options: CallOptions) => !(await findUse(options));
          const shortfall =
            failureCount >= MAX_UNFUNDED_ATTEMPT_COUNT &&
            (await findShortfall(chain, payment, options));
          // Another attempt with this key may have spent the funds since its record was read.
          if (shortfall && (await canExecute(options))) throw shortfall;
          if (shortfall) continue;
          if (await unlocker?.unlockFunds({ key, failureCount, canExecute }, options)) continue;
        }
        hasSent = true;
        first = await relayTransaction(chain, encodeHex(Transaction, own), options, (options) =>
          chain.gateways.retryCall(requireFirstUse, options, ["not_found"]),
        );
      }
    } catch (error) {
      if (!(error instanceof OutcomeUnknownError)) throw unknown ?? error;
      // Only a command that has expired, or that other bytes have displaced, needs a new signature.
      const { cause } = error;
      const [hasExpired, isLate] = [isExpiry(cause), timeoutMs === 0 || !getRemainingMs(options)];
      if (!(hasExpired || isDisplacement(cause)) || isLate) throw error;
      if (hasExpired) [failureCount, maxExpiresAt] = [0, undefined];
      unknown = error;
      await sleep(Math.min(getRetryDelay(attemptIndex++), getRemainingMs(options)), signal).catch(
        () => {},
      );
      continue;
    }
    if (!first) throw failure as TransactionFailedError;
    const { proven, hasSucceeded, isSame } = first;
    const isOwn = proven.transaction.signature === own.signature;
    if (hasSucceeded) {
      if (!(isSame || isOwn)) throw describeConflict(text, proven.header.height, isSame, own);
      if (!isOwn) await checkLockDuration(chain, payment, proven, options);
      return getSuccess(proven);
    }
    // Concurrent calls share the failure of their attempt.
    if (isOwn || (isSame && (hasSent || (unknown && key === preparedKey)))) {
      failure = describeFailure(proven);
      if (await unlocker?.canRetry(failure, options)) failure = undefined;
    }
    const { retain_until } = proven.transaction.command;
    maxExpiresAt = getMin(retain_until, maxExpiresAt ?? retain_until);
    // A later key may have succeeded.
    unknown = failure && new OutcomeUnknownError(encodeHex(Transaction, own), failure);
    failureCount++;
  }
  throw new BexleyError(`idempotencyKey "${text}" has failed ${MAX_FAILURE_COUNT} times`);
}

function describeConflict(
  text: string,
  height: bigint,
  isSame: boolean | undefined,
  own: Transaction,
) {
  const prefix = `in block ${height}, idempotencyKey "${text}" made`;
  if (isSame === undefined)
    return new OutcomeUnknownError(
      encodeHex(Transaction, own),
      new Error(`${prefix} a payment of this amount`),
    );
  const [reason, details] = ["idempotency_key_conflict", { height: String(height) }];
  return new TransactionFailedError({ message: `${prefix} another payment`, reason, details });
}
