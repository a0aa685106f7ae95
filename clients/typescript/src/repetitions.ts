// Tells whether the transaction that has used an idempotency key is the same payment.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Chain, getMax } from "./chain.js";
import { LockDeadlineError, hasCode } from "./errors.js";
import type { CallOptions } from "./gateway/gateways.js";
import { integer, struct } from "./gateway/json.js";
import { AccountSettings } from "./gateway/views.js";
import type { Deposit, Payment } from "./payments.js";
import type { ProvenTransaction } from "./proofs/verifier.js";
import { type Hex, encode, encodeHex, u32 } from "./protocol/borsh.js";
import { COMMITMENT_BYTES, computeCommitment } from "./protocol/destinations.js";
import { hashBytes } from "./protocol/hashes.js";
import { type KeyedTransaction, Terms } from "./protocol/transactions.js";

export const CALLER_KEY_RETENTION_US = 86_400_000_000n;
const NO_COMMITMENT = "00".repeat(COMMITMENT_BYTES);
/** Two signings of one duration differ by at most this much, besides their delays. */
const DURATION_TOLERANCE_US = 10_000_000n;
const REPLACED_KEY_TAG = 0xfb;

export type KnownTransaction = KeyedTransaction & { command: { terms: Terms } };
export type KnownProof = ProvenTransaction & { transaction: KnownTransaction };
type KnownCommand = KnownTransaction["command"];

export const getCommitment = ({ operation }: Terms) =>
  operation.type === "withdraw_encrypted"
    ? operation.ciphertext.slice(-NO_COMMITMENT.length)
    : NO_COMMITMENT;

/** Returns the reference of a deposit whose caller has given none. */
export const createReference = (key: Hex) => `auto-${key}`;

export const getSigningTime = ({ retain_until }: KnownCommand) =>
  retain_until - CALLER_KEY_RETENTION_US;
const getDistance = (left: bigint, right: bigint) => getMax(left - right, right - left);

function getLedgerClock({ header: { content } }: KnownProof) {
  if (content.type !== "settlement") throw new TypeError("the header is not a settlement block's");
  return content.ledger_clock;
}

/** Returns whether `first` made `payment`, which `own` signs, or undefined if this client cannot tell. */
export async function isSamePayment(
  chain: Chain,
  payment: Payment,
  own: KnownCommand,
  first: KnownProof,
  options: CallOptions,
): Promise<boolean | undefined> {
  if ("deposit" in payment) return isSameDeposit(chain, payment.deposit, first, options);
  const { command, signer_key } = first.transaction;
  const [requested, executed] = [payment.operation, command.terms.operation];
  if (requested.type === "withdraw") {
    const { asset, amount, destination } = requested;
    if (executed.type !== "withdraw" && executed.type !== "withdraw_encrypted") return false;
    if (executed.asset !== Number(asset) || executed.amount !== BigInt(amount)) return false;
    if (executed.type === "withdraw") return executed.destination === destination;
    const commitment = getCommitment(command.terms);
    if (commitment === NO_COMMITMENT || signer_key !== payment.signer.publicKey) return undefined;
    const salt = { type: "key", idempotency_key: command.idempotency_key } as const;
    const withdrawal = { account: payment.account, asset, destination, salt };
    return commitment === computeCommitment(payment.signer, chain.verifier.chainId, withdrawal);
  }
  // A repetition computes its times anew, so their durations are compared.
  if (requested.type === "set_lock_deadline" && executed.type === "set_lock_deadline") {
    const delayUs = getMax(first.header.timestamp - getSigningTime(command), 0n);
    const excessUs =
      BigInt(requested.duration_us) - (executed.lock_deadline - getLedgerClock(first));
    return -DURATION_TOLERANCE_US <= excessUs && excessUs <= delayUs + DURATION_TOLERANCE_US;
  }
  if (requested.type === "add_trading_key" && executed.type === "add_trading_key") {
    if (requested.expires_at && executed.expires_at) {
      const lifetimeUs = executed.expires_at - getSigningTime(command);
      const distanceUs = BigInt(requested.expires_at) - executed.expires_at;
      const elapsedUs = getSigningTime(own) - getSigningTime(command);
      const toleranceUs = DURATION_TOLERANCE_US + lifetimeUs / 100n;
      if ([0n, elapsedUs].every((it) => getDistance(distanceUs, it) > toleranceUs)) return false;
    }
  }
  const encodeIntent = (terms: Terms) => {
    const expires_at = "expires_at" in terms.operation && terms.operation.expires_at ? 0n : null;
    const operation = { ...terms.operation, lock_deadline: 0n, expires_at };
    return encodeHex(Terms, { ...terms, operation } as Terms);
  };
  return encodeIntent(own.terms) === encodeIntent(command.terms);
}

/** Either deposit can name the account or its owner key. One with a chosen sequence has drawn no
 * reference. */
async function isSameDeposit(
  chain: Chain,
  deposit: Deposit,
  { transaction, outcome, header }: KnownProof,
  options: CallOptions,
) {
  const { terms, idempotency_key } = transaction.command;
  const [executed, drawn] = [terms.operation, createReference(idempotency_key)];
  if (executed.type !== "deposit" && executed.type !== "deposit_to_account") return false;
  if (terms.type !== "issuer" || (terms.reference || drawn) !== (deposit.reference || drawn))
    return false;
  if (executed.amount !== BigInt(deposit.amount)) return false;
  if ("account" in deposit) {
    const credited = outcome.type === "success" ? outcome.effect : undefined;
    const { account } = { account: undefined, ...executed, ...credited };
    return account === Number(deposit.account);
  }
  const ownerKey = deposit.owner_key.toLowerCase();
  if (executed.type === "deposit") return executed.owner_key === ownerKey;
  if (outcome.type !== "success") return false;
  const { account } = executed;
  // A deposit to an owner key credits the parent.
  if ((await chain.readLedgerAccount(account, options)).owner_key === ownerKey)
    return (await readSettings(chain, account, options)).parent === null;
  const bytes = concatBytes(Uint8Array.of(REPLACED_KEY_TAG), encode(u32, account));
  const digest = hashBytes("transaction", concatBytes(bytes, hexToBytes(ownerKey)));
  try {
    const path = `transactions/${digest}`;
    const replacement = await chain.gateways.read(path, struct({ height: integer }), options);
    return replacement.height >= header.height;
  } catch (error) {
    if (hasCode(error, "not_found")) return false;
    throw error;
  }
}

export const readSettings = (chain: Chain, account: number, options: CallOptions) =>
  chain.gateways.read(`accounts/${account}/settings`, AccountSettings, options);

/** Throws `LockDeadlineError` if `first`, another call's lock, ends before `payment` would have. */
export async function checkLockDuration(
  chain: Chain,
  payment: Payment,
  first: KnownProof,
  options: CallOptions,
) {
  const executed = first.transaction.command.terms.operation;
  if ("deposit" in payment || payment.operation.type !== "lock" || executed.type !== "lock") return;
  const { account, operation } = payment;
  const minDeadline = getLedgerClock(first) + BigInt(operation.duration_us) - DURATION_TOLERANCE_US;
  if (executed.lock_deadline >= minDeadline) return;
  const { lock_deadline_ledger_us } = await chain.readLedgerAccount(account, options);
  if (lock_deadline_ledger_us >= minDeadline) return;
  if ((await readSettings(chain, account, options)).has_automatic_lock) return;
  throw new LockDeadlineError(
    `idempotencyKey locked this amount in block ${first.header.height} for less than duration_us;` +
      " do not lock again, but execute set_lock_deadline",
  );
}
