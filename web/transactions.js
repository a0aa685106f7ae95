// Sends a ledger transaction until its outcome is known. Its nonce lets it execute at most once.

import { RETRY_DELAY_MS, getErrorCode, getJson, relayBytes, sleep } from "./api.js";
import { encodeExpiry, signOwnerCommand } from "./signing.js";

const RELAY_TIMEOUT_MS = 10_000;
const COMMAND_LIFETIME_US = 3_600_000_000n;
const FIRST_RULES_VERSION_WITH_EXPIRY = 2;
/** The codes with which the gateway reports that it did not relay this copy. */
const REFUSAL_CODES = ["invalid_argument", "rate_limited"];

/** The block of this page's last transaction. An older account could have a nonce that is used. */
let lastHeight = 0n;

/** It throws only if the transaction has no effect.
 * @param {string} transaction @param {() => void} onRetry Called while the outcome is unknown.
 * @returns {Promise<{height: Uint64, account: number | null}>} */
export async function submitTransaction(transaction, onRetry) {
  for (let isFirstAttempt = true; ; isFirstAttempt = false) {
    try {
      const timeout = AbortSignal.timeout(RELAY_TIMEOUT_MS);
      const result = await relayBytes("transactions", transaction, timeout);
      if (BigInt(result.height) > lastHeight) lastHeight = BigInt(result.height);
      return result;
    } catch (error) {
      const code = getErrorCode(error) ?? "";
      if (code === "transaction_failed" || (isFirstAttempt && REFUSAL_CODES.includes(code)))
        throw error;
    }
    onRetry();
    await sleep(RETRY_DELAY_MS);
  }
}

/** Signs the operation that `createOperation` encodes, with the account's next nonce.
 * @param {Signer} signer @param {(status: Status) => number[]} createOperation
 * @param {() => void} onRetry */
export async function submitOwnerCommand(signer, createOperation, onRetry) {
  const paths = ["status", "rules", `accounts/${signer.account}?min_height=${lastHeight}`];
  const [status, { rules_version }, { next_nonce }] = await Promise.all(
    paths.map((path) => getJson(path)),
  ).catch((error) => {
    throw new Error(`Not sent: ${error.message}`);
  });
  const expiresAtUs = BigInt(status.server_time_us) + COMMAND_LIFETIME_US;
  const expiry = rules_version < FIRST_RULES_VERSION_WITH_EXPIRY ? [] : encodeExpiry(expiresAtUs);
  const operation = [...expiry, ...createOperation(status)];
  const transaction = await signOwnerCommand(signer, status, next_nonce, operation);
  return submitTransaction(transaction, onRetry);
}
