// The gateway's WebSocket, which resumes each topic from its cursor.

import { RETRY_DELAY_MS } from "./api.js";

/** The page follows `blocks`, so a connection without a message for this long is replaced. */
const IDLE_TIMEOUT_MS = 10_000;

/** @typedef {(type: string, data: any) => void} MessageHandler */

export class Stream {
  #socket = this.#openSocket();
  /** @type {Map<string, {onMessage: MessageHandler, after?: string, isConfirmed?: boolean}>} */
  #subscriptions = new Map();

  get isOpen() {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  /** Whether the gateway has confirmed every subscription. */
  get isSubscribed() {
    return this.isOpen && [...this.#subscriptions.values()].every((entry) => entry.isConfirmed);
  }

  /** Calls `onMessage(type, data)` for each message after the cursor `after`.
   * @param {string} topic @param {MessageHandler} onMessage
   * @param {{after?: string, signal?: AbortSignal}} options */
  subscribe(topic, onMessage, { after, signal }) {
    this.#subscriptions.set(topic, { onMessage, after });
    this.#sendSubscription(topic);
    signal?.addEventListener("abort", () => {
      this.#subscriptions.delete(topic);
      this.#sendMessage({ op: "unsubscribe", topic });
    });
  }

  #openSocket() {
    const url = new URL("v1/stream", location.href);
    url.protocol = url.protocol.replace("http", "ws");
    const socket = new WebSocket(url);
    // A hung gateway does not complete the closing handshake, so this does not wait for `close`.
    const replaceSocket = () => {
      clearTimeout(idleTimer);
      socket.onmessage = socket.onclose = null;
      socket.close();
      setTimeout(() => (this.#socket = this.#openSocket()), RETRY_DELAY_MS);
    };
    let idleTimer = setTimeout(replaceSocket, IDLE_TIMEOUT_MS);
    socket.onopen = () => this.#subscriptions.forEach((_, topic) => this.#sendSubscription(topic));
    socket.onclose = replaceSocket;
    socket.onmessage = (event) => {
      clearTimeout(idleTimer);
      idleTimer = setTimeout(replaceSocket, IDLE_TIMEOUT_MS);
      this.#handleMessage(JSON.parse(event.data));
    };
    return socket;
  }

  /** @param {string} topic */
  #sendSubscription(topic) {
    const subscription = this.#subscriptions.get(topic);
    if (!subscription) return;
    subscription.isConfirmed = false;
    this.#sendMessage({ op: "subscribe", topic, after: subscription.after });
  }

  /** @param {object} message */
  #sendMessage(message) {
    if (this.isOpen) this.#socket.send(JSON.stringify(message));
  }

  /** @param {{topic: string, cursor: string | null, type: string, data: unknown}} message */
  #handleMessage({ topic, cursor, type, data }) {
    const subscription = this.#subscriptions.get(topic);
    if (!subscription) return;
    if (type === "error") {
      subscription.isConfirmed = false;
      setTimeout(() => this.#sendSubscription(topic), RETRY_DELAY_MS);
    } else if (type === "subscribed") {
      subscription.isConfirmed = true;
    } else if (subscription.isConfirmed && type !== "unsubscribed") {
      subscription.after = cursor ?? subscription.after;
      subscription.onMessage(type, data);
    }
  }
}
