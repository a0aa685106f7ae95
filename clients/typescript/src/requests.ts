// Sends a signed request until its outcome is known. The matchers execute it at most once.

import { type Chain, getMax } from "./chain.js";
import { GatewayError, OutcomeUnknownError, RequestExpiredError, hasCode } from "./errors.js";
import { type CallOptions, FAILOVER_TIMEOUT_MS } from "./gateway/gateways.js";
import { getRemainingMs, getRetryDelay } from "./gateway/gateways.js";
import { RequestAck, RequestLookup } from "./gateway/views.js";
import type { Hex } from "./protocol/borsh.js";
import type { Request } from "./protocol/requests.js";
import { sleep } from "./timers.js";

export interface SubmitOptions extends CallOptions {
  /** Called after each attempt without an outcome, with the first refusal of a gateway, if any. */
  onRetry?: (refusal: GatewayError | undefined) => void;
}

const REFUSAL_CODES = ["rate_limited", "request_refused", "request_rejected"];
/** After these, the book generation or the log's time may have changed. */
const STATUS_CHANGE_CODES = ["outcome_unknown", "request_refused", "request_rejected"];

/** No refusal is final before the request's expiry, because an earlier copy may still execute. A
 * browser also resends a call by itself, so even the first attempt may not be the first copy.
 * `options` have their deadline. */
export async function relayRequest(
  chain: Chain,
  request: Request,
  signed: Hex,
  options: SubmitOptions,
): Promise<RequestAck> {
  const { signal, timeoutMs = chain.gateways.timeoutMs, deadlineMs, onRetry } = options;
  const { account, request_id, book_generation, expires_at, actions } = request;
  const lookupPath =
    `accounts/${account}/requests/${request_id}` +
    `?book_generation=${book_generation}&expires_at_us=${expires_at}`;
  const attemptOptions = { signal, deadlineMs, attemptTimeoutMs: FAILOVER_TIMEOUT_MS };
  const expiresAtMs = performance.now() + Number(expires_at - chain.getTime("order_log")) / 1000;
  let refusal: GatewayError | undefined;

  const createUnknownError = (message: string) =>
    new OutcomeUnknownError(signed, new GatewayError({ code: "outcome_unknown", message }));
  const postRequest = () =>
    chain.gateways.callOnce("requests", RequestAck, { ...attemptOptions, borsh: signed });
  const lookUpRequest = async () => {
    const { status, ack } = await chain.gateways.callOnce(
      lookupPath,
      RequestLookup,
      attemptOptions,
    );
    if (status === "never_executed")
      throw new RequestExpiredError("the request expired without executing", { cause: refusal });
    if (status === "unknown") throw createUnknownError("the matchers no longer have its result");
    return ack ?? postRequest();
  };
  /** The orders of closed books are gone, and their fills may be void. */
  const checkGeneration = () => {
    if (chain.bookGeneration > book_generation)
      throw createUnknownError(`book_generation ${book_generation} has ended`);
  };

  for (let attemptIndex = 0; ; attemptIndex++) {
    try {
      const isExpired = performance.now() > expiresAtMs || refusal?.code === "request_refused";
      const ack = await (isExpired ? lookUpRequest() : postRequest());
      const actionCount = actions.filter(({ type }) => type !== "session").length;
      if (ack.results.length !== actionCount) {
        const message = `the ack has ${ack.results.length} results for ${actionCount} actions`;
        throw new GatewayError({ code: "connection_failed", message });
      }
      // The failure that caused a retry may be the partition that caused a forced closure.
      if (attemptIndex > 0 && chain.gateways.count > 1) await chain.refreshStatus(options);
      checkGeneration();
      chain.minLogHeight = getMax(chain.minLogHeight, ack.log_height);
      return ack;
    } catch (error) {
      if (signal?.aborted) throw new OutcomeUnknownError(signed, signal.reason as Error);
      if (!(error instanceof GatewayError)) throw error;
      if (hasCode(error, ...REFUSAL_CODES)) refusal ??= error;
      if (error.reason === "unsupported_action") chain.isRulesVersionUnknown = false;
      if (hasCode(error, ...STATUS_CHANGE_CODES)) {
        await chain.refreshStatus(options);
        checkGeneration();
      }
      if (timeoutMs === 0 || getRemainingMs(options) === 0)
        throw new OutcomeUnknownError(signed, refusal ?? error);
      onRetry?.(refusal);
      // The matchers keep a result only briefly, so no delay passes the expiry by much.
      const maxDelayMs = Math.max(expiresAtMs - performance.now(), getRetryDelay(attemptIndex));
      const delayMs = Math.min(
        getRetryDelay(attemptIndex, error),
        maxDelayMs,
        getRemainingMs(options),
      );
      await sleep(delayMs, signal).catch(() => {});
    }
  }
}
