// Refreshes an element repeatedly, and marks it while its data is not current.

import { sleep } from "./api.js";

/** Data that has not advanced for this long is stale. */
export const STALE_AFTER_MS = 5000;
export const POLL_INTERVAL_MS = 1000;

export const hasStaleElement = () => document.querySelector(".stale") !== null;

/** Runs `refresh` until `signal` aborts. `element` has the class `stale` from a failed or slow
 * call until a successful one.
 * @param {Element} element @param {() => Promise<unknown>} refresh @param {AbortSignal} [signal] */
export async function startPolling(element, refresh, signal, intervalMs = POLL_INTERVAL_MS) {
  /** @param {boolean} isStale */
  const setStale = (isStale) => signal?.aborted || element.classList.toggle("stale", isStale);
  signal?.addEventListener("abort", () => element.classList.remove("stale"));
  while (!signal?.aborted) {
    const timer = setTimeout(() => setStale(true), STALE_AFTER_MS);
    try {
      await refresh();
      setStale(false);
    } catch (error) {
      setStale(true);
      if (!signal?.aborted) console.warn(error);
    }
    clearTimeout(timer);
    await sleep(intervalMs);
  }
}
