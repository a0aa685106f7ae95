import { getDefaultAnchorStorage } from "#platform";
import { Chain, type ClientOptions } from "./chain.js";
import { BexleyError, hasCode, requireProof } from "./errors.js";
import type { CallOptions } from "./gateway/gateways.js";
import { type Parser, list, string, struct } from "./gateway/json.js";
import { Streams, checkTopic } from "./gateway/streams.js";
import * as views from "./gateway/views.js";
import { type OrderHistoryQuery, followHistory } from "./order-history.js";
import { type Deposit, type PaymentOptions, executePayment } from "./payments.js";
import type { Verifier } from "./proofs/verifier.js";
import { type Hex, bytes32, decode, encodeHex } from "./protocol/borsh.js";
import { SignedRequest } from "./protocol/requests.js";
import type { SigningKey } from "./protocol/signing.js";
import { snapshotDeposit, snapshotOptions } from "./protocol/snapshots.js";
import { type SubmitOptions, relayRequest } from "./requests.js";
import { Trader } from "./trader.js";
import { submitTransaction, waitForMatchers } from "./transactions.js";

const StreamPage = struct({ cursor: string });

export interface PageQuery {
  after?: string | number;
  before?: string;
  limit?: number;
}

export type FillSource = { account: number } | { market: number };

/** A client of one or more gateways. Its reads include its earlier writes, and retry temporary
 * errors. They return `undefined` only for what a current gateway reports as absent. */
export class Client {
  readonly chainId: Hex;
  /** It fetches the validator handovers that a proof needs. */
  readonly verifier: Verifier;
  readonly #chain: Chain;
  readonly #streams: Streams;

  /** It makes no call yet. */
  constructor(options: ClientOptions) {
    const anchorStorage = options.anchorStorage ?? getDefaultAnchorStorage();
    this.#chain = new Chain({ ...options, anchorStorage });
    this.#streams = new Streams(this.#chain.gateways);
    this.verifier = this.#chain.verifier;
    this.chainId = this.verifier.chainId;
  }

  /** Checks `key` against the account. Without `account`, it must be an owner key. */
  async createTrader(key: SigningKey, account?: number, options: CallOptions = {}) {
    options = this.#chain.gateways.addDeadline(options);
    const view = await this.findAccount(account ?? key.publicKey, options);
    if (!view && account === undefined)
      throw new BexleyError("this key owns no account; for a trading key, also give its account");
    if (!view) throw new BexleyError(`account ${account} does not exist`);
    await this.getStatus(options);
    const isOwner = view.owner_key === key.publicKey;
    const listed = view.trading_keys.find(({ public_key }) => public_key === key.publicKey);
    if (!isOwner && !listed)
      throw new BexleyError(`this key is not the owner key or a trading key of account ${account}`);
    if (!isOwner && listed?.expires_at_us && listed.expires_at_us < this.getTime())
      throw new BexleyError(`this trading key of account ${account} has expired`);
    return new Trader(this.#chain, key, view.account, isOwner);
  }

  /** Returns the matchers' Unix time in microseconds, from which to compute an expiry or a trigger. */
  getTime(): bigint {
    return this.#chain.getTime("order_log");
  }

  /** Moves to a gateway that is ready. Without one, it returns the least stale status. */
  getStatus(options: CallOptions = {}): Promise<views.Status> {
    return this.#chain.readStatus(options);
  }

  /** Returns the unchecked JSON of any `GET` under `/v1/`, such as `markets/0/candles?interval_s=60`. */
  getJson(path: string, options: CallOptions = {}): Promise<unknown> {
    return this.#chain.gateways.read(path, (json) => json, options);
  }

  listAssets(query: PageQuery = {}, options: CallOptions = {}): Promise<views.Asset[]> {
    return this.#read("assets", query, list(views.Asset), options);
  }

  listMarkets(query: PageQuery = {}, options: CallOptions = {}): Promise<views.Market[]> {
    return this.#read("markets", query, list(views.Market), options);
  }

  getBook(market: number, depth = 100, options: CallOptions = {}): Promise<views.Book> {
    return this.#readLog(`markets/${market}/book`, { depth }, views.Book, options);
  }

  getAuction(market: number, options: CallOptions = {}): Promise<views.AuctionStatus> {
    return this.#readLog(`markets/${market}/auction`, {}, views.AuctionStatus, options);
  }

  /** Takes an account's number or its owner key. */
  async findAccount(
    id: number | Hex,
    options: CallOptions = {},
  ): Promise<views.Account | undefined> {
    const path = typeof id === "string" ? `owners/${encodeHex(bytes32, id)}` : `accounts/${id}`;
    const query = { min_height: this.#chain.minHeight || undefined };
    return this.#readLog(path, query, views.Account, options).catch((error) => {
      if (!hasCode(error, "not_found")) throw error;
      return undefined;
    });
  }

  getAccountSettings(account: number, options: CallOptions = {}): Promise<views.AccountSettings> {
    return this.#read(`accounts/${account}/settings`, {}, views.AccountSettings, options);
  }

  async listOrders(account: number, options: CallOptions = {}): Promise<views.Order[]> {
    return (await this.#readLog(`accounts/${account}/orders`, {}, views.OrderList, options)).orders;
  }

  /** A null `order` means that none with the ID rests, or has closed after `absent_after_us`. */
  lookUpOrder(
    account: number,
    clientOrderId: bigint,
    options: CallOptions = {},
  ): Promise<views.OrderLookup> {
    const path = `accounts/${account}/orders/${clientOrderId}`;
    return this.#readLog(path, {}, views.OrderLookup, options);
  }

  getOrderHistory(
    account: number,
    query: OrderHistoryQuery = {},
    options: CallOptions = {},
  ): Promise<views.OrderHistoryPage> {
    const path = `accounts/${account}/order-history`;
    return this.#readLog(path, query, views.OrderHistoryPage, options);
  }

  /** Yields every order of the account, or those that have changed since the cursor `after`, and then
   * each change. It waits out outages, and lists the orders again if every gateway has a gap. */
  async *followOrderHistory(
    account: number,
    { after, signal }: { after?: bigint; signal?: AbortSignal } = {},
  ) {
    const options = { signal, timeoutMs: Infinity };
    const readPage = (query: OrderHistoryQuery) => this.getOrderHistory(account, query, options);
    try {
      yield* followHistory(readPage, await this.subscribe(`orders:${account}`, options), after);
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  listFills(
    source: FillSource,
    query: PageQuery = {},
    options: CallOptions = {},
  ): Promise<views.FillPage> {
    const path =
      "account" in source ? `accounts/${source.account}/fills` : `markets/${source.market}/trades`;
    return this.#read(path, query, views.FillPage, options);
  }

  /** Subscribes to a topic such as `book:0`, after the cursor `after`. From its return on, the
   * subscription resumes on any gateway, and throws only an error that no retry can end. */
  async subscribe(topic: string, options: CallOptions & { after?: string } = {}) {
    checkTopic(topic);
    options = this.#chain.gateways.addDeadline(options);
    const after = options.after ?? (await this.#findNewestCursor(topic, options));
    return this.#streams.subscribe(topic, after, options);
  }

  /** Waits until the fill is final, and verifies its proof against the genesis header. */
  async getVerifiedFill(id: string, options: CallOptions = {}) {
    const { gateways, verifier } = this.#chain;
    const path = `fills/${encodeURIComponent(id)}/proof`;
    const { borsh } = await gateways.read(path, views.Encoded, options, ["not_found"]);
    const fill = await verifier.verifyFillProof(borsh);
    requireProof(fill.id === id, `the proof is of fill ${fill.id}; expected ${id}`);
    return fill;
  }

  /** Sends a request again, such as the `signed` of an `OutcomeUnknownError`. */
  async resubmitRequest(signed: Hex, options: SubmitOptions = {}): Promise<views.RequestAck> {
    const { request } = decode(SignedRequest, signed);
    options = this.#chain.gateways.addDeadline(snapshotOptions(options));
    await this.#chain.refreshOldStatus(options);
    return relayRequest(this.#chain, request, signed, options);
  }

  /** Sends a result of `Trader.signOperation`, which executes at most once, and verifies its outcome. */
  async submitTransaction(signed: string, options: SubmitOptions = {}) {
    options = await this.#chain.startVerifyingCall(snapshotOptions(options));
    const verified = await submitTransaction(this.#chain, signed, options);
    await waitForMatchers(this.#chain, verified, options);
    return verified;
  }

  /** Credits once for `idempotencyKey`, like `Trader.executeOperation`. */
  async deposit(issuerKey: SigningKey, deposit: Deposit, options: PaymentOptions) {
    const payment = { signer: issuerKey, deposit: snapshotDeposit(deposit) };
    options = await this.#chain.startVerifyingCall(snapshotOptions(options, "idempotencyKey"));
    return executePayment(this.#chain, payment, options);
  }

  /** Without a cursor, a disconnection before the first message would leave a gap. The other topics
   * start with a snapshot. */
  async #findNewestCursor(topic: string, options: CallOptions) {
    if (!/^(blocks|aggregated_trades|trades|fills)\b/.test(topic)) return undefined;
    return (await this.#read("stream/page", { topic }, StreamPage, options)).cursor;
  }

  #readLog<T>(path: string, query: object, parse: Parser<T>, options: CallOptions) {
    const min_log_height = this.#chain.minLogHeight || undefined;
    return this.#read(path, { ...query, min_log_height }, parse, options);
  }

  #read<T>(path: string, query: object, parse: Parser<T>, options: CallOptions) {
    const entries = Object.entries(query).filter(([, value]) => value !== undefined);
    const text = new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
    return this.#chain.gateways.read(text.size ? `${path}?${text}` : path, parse, options);
  }
}
