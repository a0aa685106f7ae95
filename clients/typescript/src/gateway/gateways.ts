// HTTP calls to one of several gateways, and the failover between them.

import { GatewayError, hasCode } from "../errors.js";
import type { Hex } from "../protocol/borsh.js";
import { sleep } from "../timers.js";
import type { Parser } from "./json.js";
import { ApiError, Status } from "./views.js";

/** Short enough that a request, which expires after 10 s, can still be sent to another gateway. */
export const FAILOVER_TIMEOUT_MS = 3000;
/** Above the gateway's timeout for an archive, so that its error arrives. */
const SINGLE_GATEWAY_TIMEOUT_MS = 15_000;
/** A body can have many megabytes. */
const READ_BODY_TIMEOUT_MS = 60_000;
/** A gateway that hangs delays the selection by this much, if another one has a current log. */
const COMPARISON_TIMEOUT_MS = 1000;
const [MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS] = [50, 1000];

/** Another gateway may not have these errors. */
const FAILOVER_CODES = [
  "chain_mismatch",
  "connection_failed",
  "history_gap",
  "internal",
  "outcome_unknown",
  "syncing",
  "unavailable",
  "unknown_cursor",
];
export const TEMPORARY_CODES = [
  "connection_failed",
  "rate_limited",
  "syncing",
  "unavailable",
  "unknown_cursor",
];
/** A proxy's error can have a `code` too, and says nothing about the outcome. */
const GATEWAY_CODES = [
  ...FAILOVER_CODES,
  "body_too_large",
  "fill_pruned",
  "fill_void",
  "invalid_argument",
  "method_not_allowed",
  "not_found",
  "rate_limited",
  "request_refused",
  "request_rejected",
  "too_many_subscriptions",
  "transaction_failed",
];

export interface CallOptions {
  signal?: AbortSignal;
  /** How long the whole call may take, with its retries of temporary errors. With 0, each of its
   * steps makes one attempt. */
  timeoutMs?: number;
  /** The `performance.now()` at which an enclosing call ends. With it, `timeoutMs` bounds only the
   * retries, and aborts no attempt. */
  deadlineMs?: number;
}

interface AttemptOptions extends CallOptions {
  /** Makes the call a POST. */
  borsh?: Hex;
  /** Until the response's headers arrive. */
  attemptTimeoutMs?: number;
}

export const getRetryDelay = (attemptIndex: number, error?: GatewayError) =>
  Math.max(
    error?.retryAfterMs ?? 0,
    Math.min(MIN_RETRY_DELAY_MS * 2 ** attemptIndex, MAX_RETRY_DELAY_MS) * (1 - Math.random() / 4),
  );

export const getRemainingMs = ({ deadlineMs = Infinity }: CallOptions) =>
  Math.max(deadlineMs - performance.now(), 0);

const rankStatus = (status: Status) =>
  4 * status.book_generation +
  (status.is_ready ? 3 : 2 - +status.is_log_stale - +status.is_settlement_stale);

/** Uses one gateway until it fails, and then the next. */
export class Gateways {
  #urls: string[];
  /** The gateways that have reported `chainId`. */
  readonly #checkedUrls = new Set<string>();

  constructor(
    urls: string[],
    readonly chainId: Hex,
    readonly timeoutMs: number,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url)))
      throw new TypeError(`urls is [${urls.join(", ")}]; expected at least one, with http(s)://`);
    this.#urls = urls.map((url) => `${url.replace(/\/+$/, "")}/v1/`);
  }

  get count() {
    return this.#urls.length;
  }

  get currentUrl() {
    return this.#urls[0];
  }

  /** Starts `timeoutMs`, which then bounds every step that gets the result. */
  addDeadline<T extends CallOptions>(options: T): T {
    const { timeoutMs = this.timeoutMs, deadlineMs } = options;
    if (timeoutMs === 0 || deadlineMs !== undefined) return options;
    return { ...options, deadlineMs: performance.now() + timeoutMs };
  }

  reportError(url: string, error: unknown) {
    if (!hasCode(error, ...FAILOVER_CODES)) return;
    // Another chain's gateway may take its address.
    if (error.code === "connection_failed") this.#checkedUrls.delete(url);
    this.skipGateway(url);
  }

  skipGateway(url: string) {
    if (this.#urls[0] === url) this.#urls = [...this.#urls.slice(1), url];
  }

  /** Calls `attempt` with the current URL, and moves on if that gateway is at fault. */
  async runAttempt<T>(
    attempt: (url: string) => T | Promise<T>,
    options: CallOptions = {},
  ): Promise<T> {
    const { signal, deadlineMs } = options;
    const url = this.currentUrl;
    try {
      if (!this.#checkedUrls.has(url)) await this.#readStatus(url, { signal, deadlineMs });
      return await attempt(url);
    } catch (error) {
      this.reportError(url, error);
      throw error;
    }
  }

  callOnce<T>(path: string, parse: Parser<T>, options: AttemptOptions = {}): Promise<T> {
    return this.runAttempt((url) => this.#callUrl(url + path, parse, options), options);
  }

  /** One `GET` from the gateway `url`, without a failover. */
  readFrom<T>(url: string, path: string, parse: Parser<T>, options: CallOptions) {
    return this.#callUrl(url + path, parse, options);
  }

  /** A `GET` that retries temporary errors and `extraCodes`. */
  read<T>(path: string, parse: Parser<T>, options: CallOptions = {}, extraCodes: string[] = []) {
    return this.retryCall((options) => this.callOnce(path, parse, options), options, extraCodes);
  }

  /** `call` gets `options` with their deadline. */
  async retryCall<T>(
    call: (options: CallOptions) => Promise<T>,
    options: CallOptions,
    extraCodes: string[] = [],
  ) {
    options = this.addDeadline(options);
    const retryDeadlineMs = performance.now() + (options.timeoutMs ?? this.timeoutMs);
    let previous: GatewayError | undefined;
    for (let attemptIndex = 0; ; attemptIndex++) {
      try {
        return await call(options);
      } catch (error) {
        const isTemporary =
          hasCode(error, ...TEMPORARY_CODES, ...extraCodes) ||
          (hasCode(error, "chain_mismatch") && this.count > 1) ||
          (hasCode(error, ...FAILOVER_CODES) && attemptIndex + 1 < this.count);
        if (!isTemporary) throw error;
        const [delayMs, remainingMs] = [
          getRetryDelay(attemptIndex, error),
          getRemainingMs(options),
        ];
        // An attempt that the deadline has aborted says less than the one before it.
        if (remainingMs === 0 && error.code === "connection_failed") throw previous ?? error;
        if (performance.now() >= retryDeadlineMs) throw error;
        await sleep(Math.min(delayMs, remainingMs), options.signal);
        if (delayMs >= remainingMs) throw error;
        previous = error;
      }
    }
  }

  /** Moves to a gateway that is ready, or else to the least stale one, and returns its status.
   * A stale gateway answers `/status` without an error, and may follow books that are closed. */
  async selectGateway({ signal, deadlineMs }: CallOptions = {}): Promise<Status> {
    const readCandidate = (url: string, attemptTimeoutMs: number) =>
      this.#readStatus(url, { signal, deadlineMs, attemptTimeoutMs }).then((status) => ({
        url,
        status,
      }));
    const [currentUrl, ...otherUrls] = this.#urls;
    const [current] = await Promise.allSettled([readCandidate(currentUrl, this.#attemptTimeoutMs)]);
    const status = current.status === "fulfilled" ? current.value.status : undefined;
    if (status?.is_ready) return status;
    const timeoutMs = status?.is_log_stale === false ? COMPARISON_TIMEOUT_MS : FAILOVER_TIMEOUT_MS;
    const others = await Promise.allSettled(otherUrls.map((url) => readCandidate(url, timeoutMs)));
    const [best] = [current, ...others]
      .flatMap((it) => (it.status === "fulfilled" ? [it.value] : []))
      .sort((left, right) => rankStatus(right.status) - rankStatus(left.status));
    if (!best) throw (current as PromiseRejectedResult).reason;
    this.#urls = [best.url, ...this.#urls.filter((url) => url !== best.url)];
    return best.status;
  }

  get #attemptTimeoutMs() {
    return this.count > 1 ? FAILOVER_TIMEOUT_MS : SINGLE_GATEWAY_TIMEOUT_MS;
  }

  async #readStatus(url: string, options: AttemptOptions) {
    const status = await this.#callUrl(`${url}status`, Status, options).catch((cause) => {
      // Otherwise a wrong base path would make every account absent.
      if (!hasCode(cause, "not_found")) throw cause;
      throw new GatewayError(
        { code: "chain_mismatch", message: `no gateway is at ${url}` },
        { cause },
      );
    });
    if (status.chain_id !== this.chainId) {
      this.#checkedUrls.delete(url);
      const message = `${url} has chain ID ${status.chain_id}; expected ${this.chainId}`;
      throw new GatewayError({ code: "chain_mismatch", message });
    }
    this.#checkedUrls.add(url);
    return status;
  }

  async #callUrl<T>(url: string, parse: Parser<T>, options: AttemptOptions): Promise<T> {
    const { signal, borsh, attemptTimeoutMs = this.#attemptTimeoutMs } = options;
    const controller = new AbortController();
    const abort = () => controller.abort();
    const post = borsh !== undefined && {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ borsh }),
    };
    // A timer can fire up to 1 ms early.
    const startTimer = (timeoutMs: number) =>
      setTimeout(abort, Math.min(timeoutMs, getRemainingMs(options) + 2));
    let [timer, problem] = [startTimer(attemptTimeoutMs), "the gateway did not answer"];
    signal?.addEventListener("abort", abort);
    let failure;
    try {
      signal?.throwIfAborted();
      const response = await fetch(url, { ...post, signal: controller.signal });
      problem = `the gateway's response is invalid (HTTP status ${response.status})`;
      if (!post) {
        clearTimeout(timer);
        timer = startTimer(READ_BODY_TIMEOUT_MS);
      }
      const body: unknown = await response.json();
      if (response.ok) return parse(body, "the response");
      failure = ApiError(body, "the error");
      if (!GATEWAY_CODES.includes(failure.code)) throw new Error(failure.message);
    } catch (error) {
      signal?.throwIfAborted();
      const cause = new Error(`${url} failed`, { cause: error });
      throw new GatewayError({ code: "connection_failed", message: problem }, { cause });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
    throw new GatewayError(failure);
  }
}
