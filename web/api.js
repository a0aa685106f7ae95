// The gateway's REST API.

export const RETRY_DELAY_MS = 1000;
/** Above the gateway's timeout for an archive, so that its error arrives. */
const READ_TIMEOUT_MS = 15_000;

/** A failed call. `code` is undefined unless the gateway itself answered. */
export class CallError extends Error {
  /** @param {{message: string, code?: string, reason?: string, details?: Record<string, string>}} body */
  constructor({ message, code, reason, details = {} }) {
    super(message);
    this.code = code;
    this.reason = reason;
    this.details = details;
  }
}

/** @param {unknown} error */
export const getErrorCode = (error) => (error instanceof CallError ? error.code : undefined);

/** @param {unknown} error */
export const getErrorMessage = (error) => (error instanceof Error ? error.message : String(error));

/** @param {string} path @param {RequestInit} options @returns {Promise<any>} */
async function fetchJson(path, options) {
  const response = await fetch(`v1/${path}`, options).catch(() => {
    throw new CallError({ message: "the gateway did not answer" });
  });
  const body = await response.json().catch(() => undefined);
  if (response.ok && body !== undefined) return body;
  if (typeof body?.code === "string") throw new CallError(body);
  throw new CallError({
    message: `the gateway's response is invalid (HTTP status ${response.status})`,
  });
}

/** @param {string} path @param {AbortSignal} [signal] */
export function getJson(path, signal) {
  const timeout = AbortSignal.timeout(READ_TIMEOUT_MS);
  return fetchJson(path, { signal: signal ? AbortSignal.any([signal, timeout]) : timeout });
}

/** @param {string} path @param {string} borsh @param {AbortSignal} signal */
export function relayBytes(path, borsh, signal) {
  const headers = { "content-type": "application/json" };
  return fetchJson(path, { method: "POST", headers, body: JSON.stringify({ borsh }), signal });
}

/** @param {number} durationMs */
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Retries while the gateway syncs or restarts.
 * @param {string} path @param {AbortSignal} [signal] */
export async function waitForJson(path, signal) {
  for (;;) {
    try {
      return await getJson(path, signal);
    } catch (error) {
      if (signal?.aborted) throw error;
      await sleep(RETRY_DELAY_MS);
    }
  }
}
