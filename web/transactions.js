// Sends a ledger transaction until its outcome is known. Its nonce lets it execute at most once.

import { RETRY_DELAY_MS, getErrorCode, getJson, relayBytes, sleep } from "./api.js";
import { encodeExpiry, signKeyedCommand, signOwnerCommand } from "./signing.js";

const RELAY_TIMEOUT_MS = 10_000;
const SYNC_TIMEOUT_MS = 10_000;
const BALANCE_TIMEOUT_MS = 3000;
const COMMAND_LIFETIME_US = 3_600_000_000n;
const [KEYED_LIFETIME_US, KEY_RETENTION_US] = [60_000_000n, 120_000_000n];
const FIRST_RULES_VERSION_WITH_EXPIRY = 2;
const FIRST_RULES_VERSION_WITH_KEYS = 4;

/** The block of this page's last transaction. An older account could have a nonce that is used. */
let lastHeight = 0n;
/** The commands whose outcomes this tab reports.
 * @type {Set<string>} */
export const sentTransactions = new Set();

/** It throws only if the transaction has no effect.
 * @param {string} transaction @param {() => void} onRetry Called while the outcome is unknown.
 * @returns {Promise<{height: Uint64, account: number | null}>} */
export async function submitTransaction(transaction, onRetry, isNew = true) {
  for (let isFirstAttempt = isNew; ; isFirstAttempt = false) {
    try {
      const timeout = AbortSignal.timeout(RELAY_TIMEOUT_MS);
      const result = await relayBytes("transactions", transaction, timeout);
      if (BigInt(result.height) > lastHeight) lastHeight = BigInt(result.height);
      return result;
    } catch (error) {
      const code = getErrorCode(error) ?? "";
      // `rate_limited` is no outcome even for the first attempt, since the browser may have resent it.
      if (code === "transaction_failed" || (isFirstAttempt && code === "invalid_argument"))
        throw error;
    }
    onRetry();
    await sleep(RETRY_DELAY_MS);
  }
}

/** Returns the account, with the effects of this page's transactions.
 * @param {number} account @returns {Promise<Account>} */
export const readOwnAccount = (account) =>
  getJson(`accounts/${account}?min_height=${lastHeight}`, AbortSignal.timeout(BALANCE_TIMEOUT_MS));

/** @param {Status} status @param {number} account */
const getStorageKey = (status, account) => `pending-command-${status.chain_id}-${account}`;

/** Returns the account's command without an outcome, from before a reload or from another tab.
 * @param {Status} status @param {number} account @returns {PendingCommand | null} */
export const findPendingCommand = (status, account) =>
  JSON.parse(localStorage.getItem(getStorageKey(status, account)) ?? "null");

/** Sends a stored command, and deletes it once it has an outcome.
 * @param {PendingCommand} command @param {() => void} onRetry */
export function resolveCommand(command, onRetry, isNew = false) {
  const { storageKey, transaction } = command;
  sentTransactions.add(transaction);
  return submitTransaction(transaction, onRetry, isNew).finally(() => {
    if (localStorage.getItem(storageKey) === JSON.stringify(command))
      localStorage.removeItem(storageKey);
  });
}

/** The gateway answers `syncing` from when the matchers stop until it finds their log stale.
 * @param {string} path @returns {Promise<any>} */
function getSyncedJson(path, deadlineMs = performance.now() + SYNC_TIMEOUT_MS) {
  return getJson(path).catch(async (error) => {
    if (getErrorCode(error) !== "syncing" || performance.now() > deadlineMs) throw error;
    await sleep(RETRY_DELAY_MS);
    return getSyncedJson(path, deadlineMs);
  });
}

/** @param {Signer} signer @param {Status} status @param {number} rulesVersion @param {Uint64} nonce
 * @param {number[]} operation */
function signCommand(signer, status, rulesVersion, nonce, operation) {
  // A chain whose time is ahead must not block withdrawals.
  const nowUs = BigInt(Math.max(Number(status.server_time_us), Number(status.settlement_time_us)));
  if (rulesVersion >= FIRST_RULES_VERSION_WITH_KEYS) {
    const times = {
      expiresAtUs: nowUs + KEYED_LIFETIME_US,
      retainUntilUs: nowUs + KEY_RETENTION_US,
    };
    return signKeyedCommand(signer, status, nonce, operation, times);
  }
  const hasExpiry = rulesVersion >= FIRST_RULES_VERSION_WITH_EXPIRY;
  const expiry = hasExpiry ? encodeExpiry(nowUs + COMMAND_LIFETIME_US) : [];
  return signOwnerCommand(signer, status, nonce, [...expiry, ...operation]);
}

/** Signs the operation that `createOperation` encodes, with the account's next nonce.
 * @param {Signer} signer @param {(status: Status) => number[] | Promise<number[]>} createOperation
 * @param {() => void} onRetry @param {string} description Names it after a reload. */
export async function submitOwnerCommand(signer, createOperation, onRetry, description) {
  const paths = ["status", "rules", `accounts/${signer.account}?min_height=${lastHeight}`];
  const [status, { rules_version }, { next_nonce }] = await Promise.all(
    paths.map((path) => getSyncedJson(path)),
  ).catch((error) => {
    throw new Error(`Not sent: ${error.message}`);
  });
  const operation = await createOperation(status);
  const transaction = await signCommand(signer, status, rules_version, next_nonce, operation);
  const command = { storageKey: getStorageKey(status, signer.account), transaction, description };
  await navigator.locks.request(command.storageKey, () => {
    if (findPendingCommand(status, signer.account))
      throw new Error(`Not sent: ${description}, because an earlier operation had no confirmation`);
    localStorage.setItem(command.storageKey, JSON.stringify(command));
  });
  return resolveCommand(command, onRetry, true);
}
