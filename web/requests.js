// Signs an action once, and determines its outcome even if responses are lost.

import {
  CallError,
  RETRY_DELAY_MS,
  getErrorCode,
  getErrorMessage,
  getJson,
  relayBytes,
  sleep,
} from "./api.js";
import { describeError } from "./messages.js";
import { signRequest } from "./signing.js";

const REQUEST_LIFETIME_MS = 10_000;
/** Bounds the delay from the click to the signature. */
const STATUS_TIMEOUT_MS = 3000;
const RELAY_TIMEOUT_MS = 4000;
const GENERATION_SHIFT = 40n;
/** The codes with which the gateway reports that it relayed no copy that can execute. */
const REFUSAL_CODES = ["invalid_argument", "rate_limited", "request_refused", "request_rejected"];

/** Returns the order as of a log time after `expiresAtUs`, or undefined before that time.
 * `isComplete` is false if the matchers may have discarded the order's record.
 * @param {string} path @param {bigint} expiresAtUs @param {number} bookGeneration */
async function lookUpOrder(path, expiresAtUs, bookGeneration) {
  /** @type {{sequence: Uint64, time_us: Uint64, order: Order | null}} */
  const { sequence, time_us, order } = await getJson(path);
  if (BigInt(time_us) <= expiresAtUs) return undefined;
  const { result_retention_us } = (await getJson("genesis")).json.parameters;
  const isRetained = BigInt(time_us) < expiresAtUs + BigInt(result_retention_us);
  const isSameGeneration = BigInt(sequence) >> GENERATION_SHIFT === BigInt(bookGeneration);
  return { order, isComplete: isRetained && isSameGeneration };
}

/** Returns the action's `result`. If no ack arrives before the request expires, it returns a
 * `lookup` of the order `clientOrderId` instead, with the first `refusal` of a retry. It throws
 * only if the action did not execute. An action without an order is sent until the matchers report
 * its expiry, so that `lookup.isComplete` means that it did not execute.
 * @param {Signer} signer @param {number[]} action @param {bigint | undefined} clientOrderId
 * @param {(refusal: string) => void} onRetry Called while the outcome is unknown. */
export async function submitAction(signer, action, clientOrderId, onRetry) {
  /** @type {Status} */
  const status = await getJson("status", AbortSignal.timeout(STATUS_TIMEOUT_MS)).catch((error) => {
    throw new Error(`Not sent: ${getErrorMessage(error)}`);
  });
  // The log's time stays ahead for a while after the matchers' clocks were.
  const nowUs = Math.max(Number(status.server_time_us), Number(status.log_time_us));
  const expiresAtUs = BigInt(nowUs) + BigInt(1000 * REQUEST_LIFETIME_MS);
  const expiresAtMs = performance.now() + REQUEST_LIFETIME_MS;
  const signedRequest = await signRequest(signer, status, expiresAtUs, action);
  const orderPath = `accounts/${signer.account}/orders/${clientOrderId ?? 0}`;
  let [refusal, isExpired] = ["", false];
  // The matchers execute the same bytes at most once, and answer a retry with the first result.
  for (let isFirstAttempt = true; ; isFirstAttempt = false) {
    const timeout = AbortSignal.timeout(RELAY_TIMEOUT_MS);
    const ack = await relayBytes("requests", signedRequest, timeout).catch((error) => {
      if (!REFUSAL_CODES.includes(getErrorCode(error) ?? "")) return;
      // Any other refusal says nothing about an earlier copy, which the browser may have sent itself.
      if (isFirstAttempt && error.code === "invalid_argument") throw error;
      isExpired ||= error.reason === "expired" || error.code === "request_refused";
      refusal ||= ` (${describeError(error)})`;
    });
    const result = ack?.results?.[0];
    if (result?.type === "error") throw new CallError(result);
    if (result) return { result, bookGeneration: status.book_generation };
    onRetry(refusal);
    if (performance.now() > expiresAtMs) {
      const lookup = await lookUpOrder(orderPath, expiresAtUs, status.book_generation).catch(
        console.warn,
      );
      const isConclusive = clientOrderId !== undefined || isExpired || !lookup?.isComplete;
      if (lookup && isConclusive)
        return { lookup, refusal, bookGeneration: status.book_generation };
    }
    await sleep(RETRY_DELAY_MS);
  }
}
