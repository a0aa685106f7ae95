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
import { MAX_REQUEST_LIFETIME_US, finishRequest, startRequest } from "./session.js";
import { isCancel, signRequest } from "./signing.js";

const REQUEST_LIFETIME_MS = 10_000;
/** Bounds the delay from the click to the signature. */
const STATUS_TIMEOUT_MS = 3000;
const RELAY_TIMEOUT_MS = 4000;
const FIRST_RULES_VERSION_WITH_SESSIONS = 4;
const GENERATION_SHIFT = 40n;
/** The codes with which the gateway reports that it relayed no copy that can execute. */
const REFUSAL_CODES = ["invalid_argument", "rate_limited", "request_refused", "request_rejected"];

/** It never decreases, so a tab that has used its session keeps using it. */
let rulesVersion = 0;

/** Returns the status, and reads the rules version until it has sessions. */
async function readStatus() {
  const timeout = AbortSignal.timeout(STATUS_TIMEOUT_MS);
  const hasSessions = rulesVersion >= FIRST_RULES_VERSION_WITH_SESSIONS;
  // A cancel must work while the gateway cannot read its ledger.
  const rules = hasSessions ? undefined : getJson("rules", timeout).catch(console.warn);
  /** @type {Status} */
  const status = await getJson("status", timeout);
  rulesVersion = Math.max((await rules)?.rules_version ?? 0, rulesVersion);
  return status;
}

/** Returns the order as of a log time after `expiresAtUs`, or undefined before that time.
 * `isComplete` is false if the record of the action may have been discarded.
 * @param {string} path @param {bigint} expiresAtUs @param {number} bookGeneration
 * @param {boolean} hasOrder */
async function lookUpOrder(path, expiresAtUs, bookGeneration, hasOrder) {
  /** @type {{sequence: Uint64, time_us: Uint64, order: Order | null, absent_after_us: Uint64}} */
  const { sequence, time_us, order, absent_after_us } = await getJson(path);
  if (BigInt(time_us) <= expiresAtUs) return undefined;
  const { result_retention_us } = (await getJson("genesis")).json.parameters;
  // An action without an order has only the matchers' result.
  const isRetained =
    BigInt(time_us) < expiresAtUs + BigInt(result_retention_us) ||
    (hasOrder && BigInt(absent_after_us) < expiresAtUs - MAX_REQUEST_LIFETIME_US);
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
  const status = await readStatus().catch((error) => {
    throw new Error(`Not sent: ${getErrorMessage(error)}`);
  });
  // The log's time stays ahead for a while after the matchers' clocks were.
  const nowUs = Math.max(Number(status.server_time_us), Number(status.log_time_us));
  const hasSessions = rulesVersion >= FIRST_RULES_VERSION_WITH_SESSIONS;
  const header = hasSessions ? startRequest(BigInt(nowUs), isCancel(action)) : undefined;
  const expiresAtUs = (header?.sequence ?? BigInt(nowUs)) + BigInt(1000 * REQUEST_LIFETIME_MS);
  try {
    const signedRequest = await signRequest(signer, status, expiresAtUs, action, header);
    return await relayRequest(
      { signer, status, signedRequest, expiresAtUs },
      clientOrderId,
      onRetry,
    );
  } finally {
    if (header) finishRequest(header);
  }
}

/** @param {{signer: Signer, status: Status, signedRequest: string, expiresAtUs: bigint}} request
 * @param {bigint | undefined} clientOrderId @param {(refusal: string) => void} onRetry */
async function relayRequest(
  { signer, status, signedRequest, expiresAtUs },
  clientOrderId,
  onRetry,
) {
  const expiresAtMs = performance.now() + REQUEST_LIFETIME_MS;
  const orderPath = `accounts/${signer.account}/orders/${clientOrderId ?? 0}`;
  const hasOrder = clientOrderId !== undefined;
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
      const lookup = await lookUpOrder(
        orderPath,
        expiresAtUs,
        status.book_generation,
        hasOrder,
      ).catch(console.warn);
      const isConclusive = hasOrder || isExpired || !lookup?.isComplete;
      if (lookup && isConclusive)
        return { lookup, refusal, bookGeneration: status.book_generation };
    }
    await sleep(RETRY_DELAY_MS);
  }
}
