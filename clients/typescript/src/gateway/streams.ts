// The WebSockets that carry a client's subscriptions, and resume each from its cursor.

import { openWebSocket } from "#platform";
import { GatewayError } from "../errors.js";
import {
  type CallOptions,
  type Gateways,
  TEMPORARY_CODES,
  getRetryDelay,
  getRemainingMs,
} from "./gateways.js";
import { convertHeightCursor, parseHeightCursor } from "./height-cursors.js";
import { option, string, struct } from "./json.js";
import { Subscription } from "./subscription.js";
import { MessageBody } from "./views.js";

const MAX_TOPIC_COUNT = 1024;
const RESUBSCRIBE_DELAY_MS = 1000;
const [MIN_IDLE_TIMEOUT_MS, MAX_IDLE_TIMEOUT_MS] = [5000, 60_000];
/** A browser cannot send a ping. The gateway answers an `unsubscribe`, and no market has this number. */
const HEARTBEAT_TOPIC = "book:65535";
const Envelope = struct({ topic: option(string), cursor: option(string) });

const TOPIC_PATTERN =
  /^(?:blocks|markets|book:(\d+)(?::(?:5|20|100))?|(?:book_orders|trades|aggregated_trades):(\d+)|(?:orders|fills|balances):(\d+))$/;

/** The gateway's error for such a topic does not name its subscription. */
export function checkTopic(topic: string) {
  const [match, book, market, account] = TOPIC_PATTERN.exec(topic) ?? [];
  const isInRange = Number(book ?? market ?? 0) < 0xffff && Number(account ?? 0) < 2 ** 32;
  if (!match || !isInRange || /:0\d/.test(topic))
    throw new GatewayError({ code: "invalid_argument", message: `topic "${topic}" is invalid` });
}

class Connection {
  readonly subscriptions = new Map<string, Subscription>();
  /** Why the last attempt to subscribe failed. */
  lastError = new GatewayError({ code: "connection_failed", message: "no gateway has answered" });
  /** The topics whose messages belong to an ended subscription, until `unsubscribed` arrives. */
  readonly #endingTopics = new Set<string>();
  /** The gateways that have answered a subscription's current cursor with `fill_pruned`. */
  readonly #prunedUrls = new WeakMap<Subscription, Set<string>>();
  /** The subscriptions whose last request had a converted cursor. */
  readonly #convertedSubscriptions = new WeakSet<Subscription>();
  #socket?: WebSocket;
  #url = "";
  /** Aborts the current attempt to connect. */
  #controller = new AbortController();
  #timer?: ReturnType<typeof setTimeout>;
  #idleTimeoutMs = MIN_IDLE_TIMEOUT_MS;
  #failureCount = 0;

  constructor(private readonly gateways: Gateways) {}

  /** Returns the function that removes it. */
  addSubscription(subscription: Subscription) {
    const { topic } = subscription;
    this.subscriptions.set(topic, subscription);
    if (this.subscriptions.size === 1) this.#connect();
    this.#subscribe(topic);
    return () => {
      this.subscriptions.delete(topic);
      if (this.subscriptions.size === 0) return this.#disconnect();
      if (!this.#endingTopics.has(topic) && this.#send({ op: "unsubscribe", topic }))
        this.#endingTopics.add(topic);
    };
  }

  #connect() {
    const { signal } = (this.#controller = new AbortController());
    const openSocket = (url: string) => {
      signal.throwIfAborted();
      this.#url = url;
      const socket = (this.#socket = openWebSocket(`${url.replace("http", "ws")}stream`));
      socket.onopen = () => this.subscriptions.forEach((_, topic) => this.#subscribe(topic));
      socket.onmessage = ({ data }) => this.#handleMessage(data as string);
      socket.onclose = () => this.#handleFailure("the WebSocket closed");
      socket.onerror = () => {}; // `close` follows.
      this.#startIdleTimer();
    };
    this.gateways.runAttempt(openSocket, { signal }).catch((error: GatewayError) => {
      if (!signal.aborted) this.#reconnect(error);
    });
  }

  /** A hung gateway does not complete the closing handshake, so nothing waits for that. */
  #disconnect() {
    this.#controller.abort();
    clearTimeout(this.#timer);
    if (this.#socket) this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket?.close();
    this.#socket = undefined;
    this.#endingTopics.clear();
    for (const subscription of this.subscriptions.values()) subscription.isLive = false;
  }

  #reconnect(error: GatewayError) {
    this.lastError = error;
    this.#disconnect();
    this.#timer = setTimeout(() => this.#connect(), getRetryDelay(this.#failureCount++));
  }

  #handleFailure(message: string) {
    const error = new GatewayError({ code: "connection_failed", message });
    this.gateways.reportError(this.#url, error);
    this.#reconnect(error);
  }

  #startIdleTimer() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#send({ op: "unsubscribe", topic: HEARTBEAT_TOPIC });
      this.#timer = setTimeout(() => {
        // The gateway may have been sending a snapshot that takes longer on this link.
        if (this.#socket?.readyState === this.#socket?.OPEN)
          this.#idleTimeoutMs = Math.min(2 * this.#idleTimeoutMs, MAX_IDLE_TIMEOUT_MS);
        this.#handleFailure("the WebSocket is silent");
      }, this.#idleTimeoutMs);
    }, MIN_IDLE_TIMEOUT_MS);
  }

  /** Returns whether the socket is open. */
  #send(message: object): boolean {
    if (!this.#socket || this.#socket.readyState !== this.#socket.OPEN) return false;
    this.#socket.send(JSON.stringify(message));
    return true;
  }

  #subscribe(topic: string) {
    const subscription = this.subscriptions.get(topic);
    if (subscription && !this.#endingTopics.has(topic))
      this.#send({ op: "subscribe", topic, after: subscription.receivedCursor });
  }

  #handleMessage(text: string) {
    this.#startIdleTimer();
    let message;
    try {
      const json: unknown = JSON.parse(text);
      message = { ...Envelope(json, "the message"), ...MessageBody(json, "the message") };
    } catch (error) {
      return this.#handleFailure(`a message is invalid: ${(error as Error).message}`);
    }
    const topic = message.topic ?? "";
    const subscription = this.subscriptions.get(topic);
    if (message.type === "unsubscribed") {
      if (this.#endingTopics.delete(topic)) this.#subscribe(topic);
    } else if (!subscription || this.#endingTopics.has(topic)) {
      if (message.type === "error" && !topic) this.lastError = new GatewayError(message.data);
    } else if (message.type === "error") {
      const isConverted = this.#convertedSubscriptions.delete(subscription);
      const height = parseHeightCursor(subscription.receivedCursor);
      if (message.data.code === "unknown_cursor" && height !== undefined && !isConverted)
        void this.#subscribeAfterHeight(subscription, height);
      else this.#handleError(subscription, new GatewayError(message.data));
    } else if (message.type === "subscribed") {
      subscription.isLive = true;
      this.#prunedUrls.delete(subscription);
      this.#convertedSubscriptions.delete(subscription);
      subscription.onChange();
      if ([...this.subscriptions.values()].every(({ isLive }) => isLive)) this.#failureCount = 0;
    } else {
      subscription.addMessage(message);
    }
  }

  async #subscribeAfterHeight(subscription: Subscription, height: bigint) {
    const [{ topic }, { signal }, url] = [subscription, this.#controller, this.#url];
    const isCurrent = () => !signal.aborted && this.subscriptions.get(topic) === subscription;
    subscription.isLive = false;
    try {
      const after = await convertHeightCursor(
        (path, parse) => this.gateways.readFrom(url, path, parse, { signal }),
        topic,
        height,
      );
      if (isCurrent() && this.#send({ op: "subscribe", topic, after }))
        this.#convertedSubscriptions.add(subscription);
    } catch (error) {
      if (!isCurrent()) return;
      if (error instanceof GatewayError) this.#handleError(subscription, error);
      else this.#handleFailure(`the cursor's conversion failed: ${(error as Error).message}`);
    }
  }

  #handleError(subscription: Subscription, error: GatewayError) {
    if (error.code === "fill_pruned") {
      // Another gateway may retain more.
      const urls = new Set(this.#prunedUrls.get(subscription)).add(this.#url);
      if (urls.size < this.gateways.count) {
        this.#prunedUrls.set(subscription, urls);
        this.gateways.skipGateway(this.#url);
        return this.#reconnect(error);
      }
    }
    if (!TEMPORARY_CODES.includes(error.code)) return subscription.end(error);
    [subscription.isLive, this.lastError] = [false, error];
    this.gateways.reportError(this.#url, error);
    if (this.gateways.currentUrl !== this.#url) return this.#reconnect(error);
    const socket = this.#socket;
    setTimeout(() => {
      const isCurrent = this.subscriptions.get(subscription.topic) === subscription;
      if (isCurrent && socket === this.#socket) this.#subscribe(subscription.topic);
    }, RESUBSCRIBE_DELAY_MS);
  }
}

export class Streams {
  readonly #connections: Connection[] = [];

  constructor(private readonly gateways: Gateways) {}

  /** Returns once a gateway has confirmed the subscription. */
  async subscribe(topic: string, after: string | undefined, options: CallOptions) {
    const { signal, timeoutMs = this.gateways.timeoutMs } = options;
    signal?.throwIfAborted();
    let [connection, timer]: [Connection?, ReturnType<typeof setTimeout>?] = [];
    const attach = (subscription: Subscription) =>
      (connection = this.#selectConnection(topic)).addSubscription(subscription);
    return new Promise<Subscription>((resolve, reject) => {
      const onChange = (error?: Error) => (error ? reject(error) : resolve(subscription));
      const subscription = new Subscription(topic, after, attach, onChange, signal);
      if (timeoutMs < Infinity)
        timer = setTimeout(
          () => subscription.end(connection?.lastError),
          Math.min(timeoutMs, getRemainingMs(options)),
        );
    }).finally(() => clearTimeout(timer));
  }

  /** A connection has at most one subscription to a topic. */
  #selectConnection(topic: string) {
    const index = this.#connections.findIndex(
      ({ subscriptions }) => !subscriptions.has(topic) && subscriptions.size < MAX_TOPIC_COUNT,
    );
    if (index < 0) this.#connections.push(new Connection(this.gateways));
    return this.#connections.at(index) as Connection;
  }
}
