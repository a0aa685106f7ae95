// Sends actions until the gateway tells their outcome.

import { client, getErrorMessage } from "./api.js";
import { describeError } from "./messages.js";
import { OutcomeUnknownError, RequestExpiredError } from "./vendor/bexley.js";

/** Bounds the delay from the click to the signature. */
const STATUS_TIMEOUT_MS = 3000;

/** @param {unknown} refusal */
const formatRefusal = (refusal) => (refusal ? ` (${describeError(refusal)})` : "");

/** Returns the `ack`. Without one, the request has ended: `hasExpired` if it did not execute, and
 * otherwise the matchers can no longer tell. `refusal` is the gateway's first, as a suffix of a message.
 * @param {Trader} trader @param {Action[]} actions
 * @param {(refusal: string) => void} onRetry Called while the outcome is unknown. */
export async function submitActions(trader, actions, onRetry) {
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS);
  const status = await client.getStatus({ signal, timeoutMs: 0 }).catch((error) => {
    throw new Error(
      `Not sent: ${signal.aborted ? "the gateway did not answer" : getErrorMessage(error)}`,
    );
  });
  let refusal = "";
  try {
    const ack = await trader.submitActions(actions, {
      timeoutMs: Infinity,
      onRetry: (error) => onRetry((refusal = formatRefusal(error))),
    });
    return { ack, status, refusal };
  } catch (error) {
    const hasExpired = error instanceof RequestExpiredError;
    if (hasExpired || error instanceof OutcomeUnknownError) return { hasExpired, status, refusal };
    throw error;
  }
}

/** Looks up an order of a request whose result the matchers no longer have. `isComplete` is false if
 * the order's record may have been discarded too.
 * @param {Trader} trader @param {bigint} clientOrderId @param {Status} status Read before the request. */
export async function lookUpOrder({ account }, clientOrderId, status) {
  const lookup = await client.lookUpOrder(account, clientOrderId, { timeoutMs: Infinity });
  return { order: lookup.order, isComplete: lookup.absent_after_us < status.log_time_us };
}
