const YIELD_INTERVAL_MS = 30;

export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal?.reason as Error);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abort);
      resolve();
    }, durationMs);
    signal?.addEventListener("abort", abort, { once: true });
  });
}

/** Returns a function that lets other tasks run during a long computation. It uses no timer, which
 * a background tab would delay by a second or more. */
export function createYielder() {
  let dueAtMs = performance.now() + YIELD_INTERVAL_MS;
  return async () => {
    if (performance.now() < dueAtMs) return;
    const { port1, port2 } = new MessageChannel();
    await new Promise((resolve) => {
      port1.onmessage = resolve;
      port2.postMessage(null);
    });
    port1.close();
    dueAtMs = performance.now() + YIELD_INTERVAL_MS;
  };
}
