// Decides whether the page is live. It is live only while it observes both chains advance.

import { getElement, setText } from "./dom.js";
import { STALE_AFTER_MS, hasStaleElement } from "./polling.js";

/** The times at which each source last advanced, on the browser's monotonic clock. */
export class Health {
  #stream;
  /** @type {Status | undefined} */
  #status;
  /** @type {number | undefined} */
  #firstStatusMs;
  #progressMs = {
    gateway: -Infinity,
    matchers: -Infinity,
    validators: -Infinity,
    blocks: -Infinity,
    stream: -Infinity,
  };
  /** The height of an earlier status, which the stream must reach to count as progress. */
  #targetHeight = 0n;

  /** @param {Stream} stream */
  constructor(stream) {
    this.#stream = stream;
  }

  /** @param {Status} status @param {Block | undefined} streamedBlock */
  recordStatus(status, streamedBlock) {
    const [previous, nowMs] = [this.#status ?? status, performance.now()];
    this.#status = status;
    this.#firstStatusMs ??= nowMs;
    this.#progressMs.gateway = nowMs;
    if (status.log_height > previous.log_height) this.#progressMs.matchers = nowMs;
    if (status.height > previous.height) this.#progressMs.validators = nowMs;
    const hasCaughtUp = streamedBlock && BigInt(streamedBlock.height) >= this.#targetHeight;
    if (hasCaughtUp) {
      this.#progressMs.blocks = nowMs;
      if (this.#stream.isSubscribed) this.#progressMs.stream = nowMs;
      this.#targetHeight = status.height;
    }
  }

  /** @param {"gateway" | "matchers" | "validators" | "blocks" | "stream"} source */
  isAdvancing(source) {
    return performance.now() - this.#progressMs[source] < STALE_AFTER_MS;
  }

  /** Returns the first cause of stale data, or undefined. */
  #findProblem() {
    if (!this.isAdvancing("gateway")) return "reconnecting";
    const [isMatching, isSettling] = [this.isAdvancing("matchers"), this.isAdvancing("validators")];
    if (!isMatching && !isSettling) return "stalled: no new blocks";
    if (!isMatching) return "trading is stalled";
    if (!isSettling) return "settlement is stalled";
    if (!this.#status?.is_ready) return "the gateway is syncing";
    if (!this.#stream.isOpen || !this.isAdvancing("stream")) return "reconnecting";
    return undefined;
  }

  renderState() {
    const problem = this.#findProblem();
    const isStarting = performance.now() - (this.#firstStatusMs ?? Infinity) < STALE_AFTER_MS;
    const panelState = hasStaleElement() ? "some data is stale" : "live";
    const state = problem && isStarting ? "connecting" : (problem ?? panelState);
    document.body.classList.toggle("outdated", problem !== undefined && !isStarting);
    const label = getElement("connection");
    label.className = state === "live" ? state : "";
    setText(label, state);
  }
}
