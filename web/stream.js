// The panels' subscriptions.

import { client, retryCall } from "./api.js";

export class Stream {
  /** A subscription is missing until the gateway has confirmed it.
   * @type {Set<{subscription?: import("./vendor/bexley.js").Subscription}>} */
  #entries = new Set();

  get isOpen() {
    return [...this.#entries].some(({ subscription }) => subscription?.isLive);
  }

  /** Whether the gateway delivers every topic. */
  get isSubscribed() {
    return [...this.#entries].every(({ subscription }) => subscription?.isLive);
  }

  /** Calls `onMessage` for each message after the cursor `after`, until `signal` aborts.
   * @param {string} topic @param {(message: Message) => void} onMessage
   * @param {{after?: string, signal?: AbortSignal}} options */
  async subscribe(topic, onMessage, { after, signal }) {
    /** @type {{subscription?: import("./vendor/bexley.js").Subscription}} */
    const entry = {};
    const readMessages = async () => {
      entry.subscription = await client.subscribe(topic, { after, signal, timeoutMs: Infinity });
      for await (const message of entry.subscription) {
        after = message.cursor ?? after;
        onMessage(message);
      }
    };
    this.#entries.add(entry);
    // It fails only once `signal` has aborted.
    await retryCall(readMessages, signal).catch(() => {});
    this.#entries.delete(entry);
  }
}
