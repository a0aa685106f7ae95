// Sends a signed transaction, and verifies its outcome.

import { type Chain, getMax } from "./chain.js";
import { GatewayError, OutcomeUnknownError, TransactionFailedError, hasCode } from "./errors.js";
import { type CallOptions, FAILOVER_TIMEOUT_MS } from "./gateway/gateways.js";
import { struct } from "./gateway/json.js";
import { Encoded, TransactionLookup } from "./gateway/views.js";
import type { ProvenTransaction } from "./proofs/verifier.js";
import type { BlockHeader } from "./protocol/blocks.js";
import { type Hex, decode, encodeHex } from "./protocol/borsh.js";
import { hashValue } from "./protocol/hashes.js";
import { Transaction, type TransactionEffect } from "./protocol/transactions.js";
import type { SubmitOptions } from "./requests.js";

/** A gateway can learn of a failure before it has the block. */
const FAILURE_PROOF_TIMEOUT_MS = 3000;
const RELAY_TIMEOUT_MS = 10_000;
const TRADING_PREREQUISITES = [
  "lock",
  "enable_automatic_lock",
  "add_trading_key",
  "create_subaccount",
];
const DISPLACEMENT_REASONS = ["sequence_used", "already_executed", "idempotency_key_conflict"];

/** Returns whether a gateway claims that other bytes have used the nonce or the idempotency key. */
export const isDisplacement = (error: unknown) =>
  hasCode(error, "transaction_failed") && DISPLACEMENT_REASONS.includes(error.reason ?? "");

export const isExpiry = (error: unknown) =>
  hasCode(error, "transaction_failed") && error.details.code === "transaction_expired";

/** A transaction that has succeeded in a verified block. */
export interface VerifiedTransaction {
  digest: Hex;
  height: bigint;
  effect: TransactionEffect;
  /** As it executed. For a repetition, that is the first attempt's. */
  transaction: Transaction;
}

/** `minEpoch` is the validator epoch that was known when the caller's operation started. */
export async function fetchOutcome(
  chain: Chain,
  digest: Hex,
  minEpoch: bigint,
  options: CallOptions,
): Promise<ProvenTransaction> {
  const path = `transactions/${digest}`;
  const { proof } = await chain.gateways.read(path, TransactionLookup, options, ["not_found"]);
  const proven = await chain.verifier.verifyTransactionProof(digest, proof);
  await confirmHeader(chain, proven.header, minEpoch, options);
  return proven;
}

/** Rules out that retired validators have forged `header`. */
async function confirmHeader(
  chain: Chain,
  header: BlockHeader,
  minEpoch: bigint,
  options: CallOptions,
) {
  const { gateways, verifier } = chain;
  const deadlineMs = performance.now() + gateways.timeoutMs;
  await verifier.verifyDescendants(header, minEpoch, async (height) => {
    if (performance.now() > deadlineMs) {
      const message = `block ${header.height} is too far from the end of its retired epoch`;
      throw new GatewayError({ code: "unavailable", message });
    }
    return (await gateways.read(`headers/${height}/proof`, Encoded, options, ["not_found"])).borsh;
  });
  chain.minHeight = getMax(chain.minHeight, header.height);
}

/** Throws `TransactionFailedError` for a failure. */
export function getSuccess(proven: ProvenTransaction): VerifiedTransaction {
  const { digest, header, outcome, transaction } = proven;
  if (outcome.type === "success")
    return { digest, height: header.height, effect: outcome.effect, transaction };
  throw describeFailure(proven);
}

export function describeFailure({ header, outcome }: ProvenTransaction) {
  if (outcome.type === "success") throw new TypeError("the outcome is a success");
  const { type: reason, ...values } = outcome.error;
  const details = Object.fromEntries(
    Object.entries<string | number | bigint | { type: string }>(values).map(([name, value]) => [
      name,
      typeof value === "object" ? value.type : String(value),
    ]),
  );
  const message = `the transaction failed in block ${header.height}: ${details.code ?? reason}`;
  return new TransactionFailedError({ message, reason, details });
}

/** Sends `signed`, and returns the result of `findOutcome`, which throws `not_found` while there is
 * none. Every failure is an `OutcomeUnknownError`: a gateway that refuses the transaction may have
 * forwarded it, so the refusal is only that error's `cause`. */
export async function relayTransaction<T>(
  { gateways }: Chain,
  signed: Hex,
  options: SubmitOptions,
  findOutcome: (options: CallOptions) => Promise<T>,
): Promise<T> {
  const attemptOptions = { ...options, borsh: signed, attemptTimeoutMs: RELAY_TIMEOUT_MS };
  const postTransaction = () =>
    gateways.callOnce("transactions", struct({}), attemptOptions).catch((error: GatewayError) => {
      if (error.code !== "transaction_failed") options.onRetry?.(undefined);
      throw error;
    });
  let refusal: GatewayError | undefined;
  try {
    await gateways
      .retryCall(postTransaction, options, ["internal", "outcome_unknown"])
      .catch((error) => {
        if (!(error instanceof GatewayError)) throw error;
        refusal = error;
      });
    const refusalTimeoutMs =
      isDisplacement(refusal) || isExpiry(refusal) ? 0 : FAILURE_PROOF_TIMEOUT_MS;
    const timeoutMs = refusal && options.timeoutMs !== 0 ? refusalTimeoutMs : options.timeoutMs;
    return await findOutcome({ ...options, timeoutMs });
  } catch (error) {
    // Unless the lookup is negative, the transaction itself may have used its nonce.
    const cause = hasCode(error, "not_found") ? (refusal ?? error) : error;
    throw new OutcomeUnknownError(signed, cause as Error);
  }
}

/** `stored` is a transaction's Borsh, optionally with `@` and a height before which no block has it. */
export async function submitTransaction(chain: Chain, stored: string, options: SubmitOptions) {
  const [, signed, fromHeight] = /^(.*?)(?:@([1-9]\d*))?$/s.exec(stored) as (string | undefined)[];
  const transaction = decode(Transaction, signed as Hex);
  if (transaction.type !== "owner" && transaction.type !== "keyed")
    throw new TypeError(`the transaction's type is ${transaction.type}; expected owner or keyed`);
  const digest = hashValue("transaction", Transaction, transaction);
  const minEpoch = await chain.verifier.getValidatorEpoch();
  const findOutcome = (options: CallOptions) => fetchOutcome(chain, digest, minEpoch, options);
  try {
    return getSuccess(await relayTransaction(chain, signed as Hex, options, findOutcome));
  } catch (error) {
    if (!(error instanceof OutcomeUnknownError)) throw error;
    const unknown = new OutcomeUnknownError(stored, error.cause as Error);
    const { expires_at } = transaction.command;
    if (!fromHeight || expires_at === null) throw unknown;
    if (!isExpiry(error.cause) && chain.getTime("settlement") <= expires_at) throw unknown;
    // No block states that a transaction has expired, so only the blocks of its lifetime prove that.
    const fetchRange = async (height: bigint) =>
      (await chain.gateways.read(`blocks/${height}/proof`, Encoded, options, ["not_found"])).borsh;
    const { header, executed } = await chain.verifier
      .searchBlocks(digest, BigInt(fromHeight), expires_at, fetchRange)
      .then(async (result) => {
        await confirmHeader(chain, result.lastHeader, minEpoch, options);
        return result;
      })
      .catch(() => Promise.reject(unknown));
    if (executed) return getSuccess({ ...executed, digest, header });
    const message = `the transaction expired before block ${header.height} without executing`;
    const details = { code: "transaction_expired" };
    throw new TransactionFailedError({ message, reason: "rejected", details });
  }
}

/** Waits briefly until orders can use a lock or a key, and for `timeoutMs` until a revoked key cannot
 * trade. */
export async function waitForMatchers(
  chain: Chain,
  { height, transaction }: VerifiedTransaction,
  options: CallOptions,
) {
  if (transaction.type !== "keyed" && transaction.type !== "owner") return;
  const terms = transaction.type === "keyed" ? transaction.command.terms : transaction.command;
  if (!("account" in terms)) return;
  const { type } = terms.operation;
  if (TRADING_PREREQUISITES.includes(type)) {
    const readOptions = {
      ...options,
      timeoutMs: 0,
      signal: AbortSignal.timeout(FAILOVER_TIMEOUT_MS),
    };
    await chain.readLedgerAccount(terms.account, readOptions).catch(() => {});
  } else if (type === "revoke_trading_key") {
    const checkMatchers = async (options: CallOptions) => {
      if ((await chain.gateways.selectGateway(options)).log_settlement_height >= height) return;
      const message = `the revocation is final in block ${height}, which the matchers lack`;
      throw new GatewayError({ code: "unavailable", message });
    };
    await chain.gateways.retryCall(checkMatchers, options).catch((error: Error) => {
      throw new OutcomeUnknownError(encodeHex(Transaction, transaction), error);
    });
  }
}
