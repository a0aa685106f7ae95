// The gateway's REST API, and its WebSocket, which resumes each topic from its cursor.

const RETRY_DELAY_MS = 1000;

async function fetchJson(path, options) {
  const response = await fetch(`v1/${path}`, options);
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { code: body.code });
  return body;
}

export const getJson = (path, signal) => fetchJson(path, { signal });

export function relayBytes(path, borsh) {
  const headers = { "content-type": "application/json" };
  return fetchJson(path, { method: "POST", headers, body: JSON.stringify({ borsh }) });
}

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Retries while the gateway syncs or restarts. */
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

/** Runs `refresh` now and then after each `intervalMs`, until `signal` aborts. */
export async function startPolling(refresh, intervalMs, signal) {
  while (!signal?.aborted) {
    await refresh().catch((error) => signal?.aborted || console.warn(error));
    await sleep(intervalMs);
  }
}

export class Stream {
  #socket;
  #subscriptions = new Map();

  constructor(onStateChange) {
    const url = new URL("v1/stream", location.href);
    url.protocol = url.protocol.replace("http", "ws");
    const connect = () => {
      this.#socket = new WebSocket(url);
      this.#socket.onmessage = (event) => this.#handleMessage(JSON.parse(event.data));
      this.#socket.onopen = () => {
        onStateChange(true);
        this.#subscriptions.forEach((_, topic) => this.#sendSubscription(topic));
      };
      this.#socket.onclose = () => {
        onStateChange(false);
        setTimeout(connect, RETRY_DELAY_MS);
      };
    };
    connect();
  }

  /** Calls `onMessage(type, data)` for each message after the cursor `after`. */
  subscribe(topic, onMessage, { after, signal } = {}) {
    this.#subscriptions.set(topic, { onMessage, after });
    this.#sendSubscription(topic);
    signal?.addEventListener("abort", () => {
      this.#subscriptions.delete(topic);
      this.#sendMessage({ op: "unsubscribe", topic });
    });
  }

  #sendSubscription(topic) {
    const subscription = this.#subscriptions.get(topic);
    if (!subscription) return;
    subscription.isConfirmed = false;
    this.#sendMessage({ op: "subscribe", topic, after: subscription.after });
  }

  #sendMessage(message) {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  #handleMessage({ topic, cursor, type, data }) {
    const subscription = this.#subscriptions.get(topic);
    if (!subscription) return;
    if (type === "error") {
      setTimeout(() => this.#sendSubscription(topic), RETRY_DELAY_MS);
    } else if (type === "subscribed") {
      subscription.isConfirmed = true;
    } else if (subscription.isConfirmed && type !== "unsubscribed") {
      subscription.after = cursor ?? subscription.after;
      subscription.onMessage(type, data);
    }
  }
}
