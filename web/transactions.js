// Stores an owner's signed command, and sends it until its outcome is known.

import { RETRY_DELAY_MS, client, getErrorCode, getErrorMessage, sleep } from "./api.js";
import { OutcomeUnknownError, TransactionFailedError } from "./vendor/bexley.js";

/** The commands whose outcomes this tab reports.
 * @type {Set<string>} */
export const sentTransactions = new Set();

/** It throws only if the transaction has no effect. The gateway serves this page, so its report of a
 * failure counts even where no block proves it, as for a command that has expired.
 * @param {string} transaction @param {() => void} onRetry @param {boolean} isNew */
async function submitTransaction(transaction, onRetry, isNew) {
  for (let isFirstAttempt = isNew; ; isFirstAttempt = false) {
    try {
      return await client.submitTransaction(transaction, { onRetry });
    } catch (error) {
      if (error instanceof TransactionFailedError) throw error;
      const cause = error instanceof OutcomeUnknownError ? error.cause : undefined;
      const code = getErrorCode(cause);
      if (code === "transaction_failed" || (isFirstAttempt && code === "invalid_argument"))
        throw cause;
    }
    onRetry();
    await sleep(RETRY_DELAY_MS);
  }
}

/** @param {number} account */
const getStorageKey = (account) => `pending-command-${client.chainId}-${account}`;

/** Returns the account's command without an outcome, from before a reload or from another tab.
 * @param {number} account @returns {PendingCommand | null} */
export const findPendingCommand = (account) =>
  JSON.parse(localStorage.getItem(getStorageKey(account)) ?? "null");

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

/** @param {Trader} trader @param {import("./vendor/bexley.js").Operation} operation
 * @param {() => void} onRetry @param {string} description Names it after a reload. */
export async function submitOperation(trader, operation, onRetry, description) {
  const transaction = await trader.signOperation(operation).catch((error) => {
    throw new Error(`Not sent: ${getErrorMessage(error)}`);
  });
  const command = { storageKey: getStorageKey(trader.account), transaction, description };
  await navigator.locks.request(command.storageKey, () => {
    if (findPendingCommand(trader.account))
      throw new Error(`Not sent: ${description}, because an earlier operation had no confirmation`);
    localStorage.setItem(command.storageKey, JSON.stringify(command));
  });
  return resolveCommand(command, onRetry, true);
}
