// Stores an owner's signed command, and sends it until its outcome is known.

import { RETRY_DELAY_MS, client, getErrorCode, getErrorMessage, sleep } from "./api.js";
import { STALE_AFTER_MS } from "./polling.js";
import { OutcomeUnknownError, TransactionFailedError } from "./vendor/bexley.js";

const COMMAND_LIFETIME_MS = 60_000;
/** The share that `unlockForPayment` takes. */
const UNLOCK_TIMEOUT_MS = COMMAND_LIFETIME_MS / 2;

/** @typedef {import("./vendor/bexley.js").Operation} Operation */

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

/** Stores `command`, or deletes it if `isPending` is false, unless it is no longer the stored one.
 * @param {number} account @param {PendingCommand} command @param {boolean} isPending */
function updateCommand(account, command, isPending) {
  if (findPendingCommand(account)?.transaction !== command.transaction) return;
  if (isPending) localStorage.setItem(command.storageKey, JSON.stringify(command));
  else localStorage.removeItem(command.storageKey);
}

/** Sends a stored command, and deletes it once it has an outcome.
 * @param {number} account @param {PendingCommand} command @param {() => void} onRetry */
const resolveCommand = (account, command, onRetry, isNew = false) =>
  submitTransaction(command.transaction, onRetry, isNew).finally(() =>
    updateCommand(account, command, false),
  );

/** Returns whether the stored command would overtake its unlock, and so fail.
 * @param {number} account @param {PendingCommand} command */
async function isAwaitingUnlock(account, { storageKey, transaction }) {
  const stored = findPendingCommand(account);
  if (stored?.transaction !== transaction || !stored.unlock) return false;
  const { asset, amount, startedAtMs } = stored.unlock;
  if (Math.abs(Date.now() - startedAtMs) > UNLOCK_TIMEOUT_MS) return false;
  if ((await navigator.locks.query()).held?.some(({ name }) => name === storageKey)) return true;
  // The tab that sent the unlock has closed.
  const view = await client.findAccount(account, { timeoutMs: 0 }).catch(() => undefined);
  return !view?.balances.some((it) => it.asset === asset && it.available >= BigInt(amount));
}

/** Finishes the command of a closed tab or another tab. It needs no key, and sends no unlock.
 * @param {number} account @param {PendingCommand} command @param {() => void} onRetry */
export async function resumeCommand(account, command, onRetry) {
  sentTransactions.add(command.transaction);
  while (await isAwaitingUnlock(account, command)) await sleep(RETRY_DELAY_MS);
  return resolveCommand(account, command, onRetry);
}

/** @param {Trader} trader @param {Operation} operation */
const signOperation = (trader, operation) =>
  trader.signOperation(operation).catch((error) => {
    throw new Error(`Not sent: ${getErrorMessage(error)}`);
  });

/** Sends an operation that moves no funds. It is not stored, so no pending command blocks it.
 * @param {Trader} trader @param {Operation} operation @param {() => void} onRetry */
export const submitSetting = async (trader, operation, onRetry) =>
  submitTransaction(await signOperation(trader, operation), onRetry, true);

/** @param {string} description */
export const createPendingError = (description) =>
  new Error(`Not sent: ${description}, because an earlier operation had no confirmation`);

/** Signs and stores a command, and only then unlocks what it lacks.
 * @param {Trader} trader @param {Operation} operation @param {() => void} onRetry
 * @param {string} description @returns {Promise<PendingCommand>} */
async function prepareCommand(trader, operation, onRetry, description) {
  const transaction = await signOperation(trader, operation);
  const command = { storageKey: getStorageKey(trader.account), transaction, description };
  const debit = operation.type === "withdraw" ? operation : undefined;
  const unlock = debit && {
    asset: debit.asset,
    amount: `${debit.amount}`,
    startedAtMs: Date.now(),
  };
  localStorage.setItem(command.storageKey, JSON.stringify({ ...command, unlock }));
  sentTransactions.add(transaction);
  if (!debit) return command;
  const timer = setTimeout(onRetry, STALE_AFTER_MS);
  await trader.unlockForPayment(debit, { timeoutMs: COMMAND_LIFETIME_MS });
  clearTimeout(timer);
  updateCommand(trader.account, command, true);
  return command;
}

/** @param {Trader} trader @param {Operation} operation @param {() => void} onRetry
 * @param {string} description Names it after a reload. It is stored as plain text. */
export async function submitOperation(trader, operation, onRetry, description) {
  const { account } = trader;
  const options = { ifAvailable: true };
  const command = await navigator.locks.request(getStorageKey(account), options, (lock) => {
    if (!lock || findPendingCommand(account)) throw createPendingError(description);
    return prepareCommand(trader, operation, onRetry, description);
  });
  return resolveCommand(account, command, onRetry, true);
}
