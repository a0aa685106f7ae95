// The page's client of the gateway that served it. No other script runs before it exists.

import { Client, GatewayError, decodeGenesis } from "./vendor/bexley.js";

export const RETRY_DELAY_MS = 1000;
const CALL_TIMEOUT_MS = 15_000;
const GENESIS_TIMEOUT_MS = 60_000;

/** @param {unknown} error */
export const getErrorCode = (error) => (error instanceof GatewayError ? error.code : undefined);

/** @param {unknown} error */
export const getErrorMessage = (error) => (error instanceof Error ? error.message : String(error));

/** @param {number} durationMs */
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Retries while the gateway syncs or restarts.
 * @template T @param {() => Promise<T>} call @param {AbortSignal} [signal] */
export async function retryCall(call, signal) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (signal?.aborted) throw error;
      await sleep(RETRY_DELAY_MS);
    }
  }
}

async function fetchGenesis() {
  const response = await fetch("v1/genesis", { signal: AbortSignal.timeout(GENESIS_TIMEOUT_MS) });
  return decodeGenesis((await response.json()).borsh);
}

export const client = new Client({
  urls: [new URL(".", location.href).href],
  genesis: await retryCall(fetchGenesis),
  // The gateway has verified it, and a false gateway could as well serve another page.
  isGenesisVerified: true,
  timeoutMs: CALL_TIMEOUT_MS,
});

/** Makes one attempt.
 * @param {string} path @param {AbortSignal} [signal] @returns {Promise<any>} */
export const getJson = (path, signal) => client.getJson(path, { signal, timeoutMs: 0 });

/** @param {string} path @param {AbortSignal} [signal] */
export const waitForJson = (path, signal) => retryCall(() => getJson(path, signal), signal);
