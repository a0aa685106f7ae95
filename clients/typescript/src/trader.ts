import { type Chain, SESSION_RULES_VERSION } from "./chain.js";
import { ActionError, BexleyError, CodecError } from "./errors.js";
import type { CallOptions } from "./gateway/gateways.js";
import { type ActionResult, type RequestAck, getBookGeneration } from "./gateway/views.js";
import { type Operation, type PaymentOptions } from "./payments.js";
import { executePayment, signOperation } from "./payments.js";
import { encode, encodeHex } from "./protocol/borsh.js";
import { type Action, AnyAction, Request, SignedRequest, hasOrder } from "./protocol/requests.js";
import { type SigningKey, generateId, generateSeed } from "./protocol/signing.js";
import { snapshotOperation, snapshotOptions, snapshotValue } from "./protocol/snapshots.js";
import { type FundsAction, type ReceiptOptions, waitForReceipt } from "./receipts.js";
import { type SubmitOptions, relayRequest } from "./requests.js";
import { Session } from "./session.js";
import { Unlocker } from "./shortfalls.js";
import { waitForMatchers } from "./transactions.js";

const MAX_ACTION_COUNT = 256;
const SESSION_ACTION_TYPES = ["fence_account", "schedule_session_cancel"];
const REQUEST_LIFETIME_US = 10_000_000n;

type Funds = { asset: number; amount: bigint };
type Place = Extract<Action, { type: "place" | "place_with_options" }>;
type OrderFields = Omit<Extract<Place, { type: "place_with_options" }>, "type">;
/** By default it has a random ID, rests until it is cancelled, cancels own orders that it reaches, and
 * has no options. See "Order options" in docs/trading-rules.md. */
export type NewOrder = Pick<OrderFields, "market" | "side" | "price_ticks" | "quantity_lots"> &
  Partial<OrderFields>;

export type PlacedOrder = Extract<ActionResult, { type: "order" }> & {
  client_order_id: bigint;
  fill_ids: string[];
};

/** It refuses an unknown field, since a stop with a misspelled `trigger` would trade at once. */
export function createPlaceAction(order: NewOrder): Place {
  const { market, side, price_ticks, quantity_lots, client_order_id = generateId() } = order;
  const { time_in_force = { type: "gtc" }, self_trade_mode = "cancel_maker" } = order;
  const { trigger = null, oco_with = null, replaces = null, max_quote_atoms = null } = order;
  const terms = { market, side, price_ticks, quantity_lots, time_in_force, self_trade_mode };
  const options = { trigger, oco_with, replaces, max_quote_atoms };
  const fields = { client_order_id, ...terms, ...options };
  const unknownName = Object.keys(order).find((name) => !(name in fields));
  if (unknownName) throw new CodecError(`an order has no field ${unknownName}`);
  return Object.values(options).some((value) => value !== null)
    ? { type: "place_with_options", ...fields }
    : { type: "place", client_order_id, ...terms };
}

/** Returns the first result of `ack`, or throws `ActionError`. */
export function getResult({ results: [result] }: RequestAck) {
  if (result.type === "error") throw new ActionError(result);
  return result;
}

/** One key of one account, and one session. `Client.createTrader` returns it. */
export class Trader {
  /** While it is set, an order that can rest needs an armed `schedule_session_cancel`. */
  requiresSwitch = false;
  readonly #chain: Chain;
  readonly #key: SigningKey;
  readonly #session = new Session();

  /** @internal */
  constructor(
    chain: Chain,
    key: SigningKey,
    readonly account: number,
    readonly isOwner: boolean,
  ) {
    [this.#chain, this.#key] = [chain, key];
  }

  /** Throws like `submitAction`. */
  async placeOrder(order: NewOrder, options: SubmitOptions = {}): Promise<PlacedOrder> {
    const action = createPlaceAction(order);
    const ack = await this.submitActions([action], options);
    const result = getResult(ack) as Extract<ActionResult, { type: "order" }>;
    const prefix = `${getBookGeneration(ack.log_height)}-${action.market}-`;
    const getFillId = (_: unknown, index: number) =>
      prefix + (result.first_fill_sequence + BigInt(index));
    const fill_ids = Array.from({ length: result.fill_count }, getFillId);
    return { ...result, client_order_id: action.client_order_id, fill_ids };
  }

  /** Throws like `submitActions`, or `ActionError` if the matchers reject `action`. */
  async submitAction(action: Action, options: SubmitOptions = {}) {
    return getResult(await this.submitActions([action], options));
  }

  /** Signs one request, and sends it until it has an outcome. Concurrent calls may execute in any
   * order, but no order executes after a later cancel that covers it.
   *
   * Only after `OutcomeUnknownError` may the request have executed. */
  async submitActions(actions: Action[], options: SubmitOptions = {}): Promise<RequestAck> {
    return this.#submitRequest(actions, generateId(), snapshotOptions(options));
  }

  async #submitRequest(actions: Action[], request_id: bigint, options: SubmitOptions) {
    if (!(actions.length >= 1 && actions.length <= MAX_ACTION_COUNT))
      throw new CodecError(
        `actions has ${actions.length} items; expected 1 to ${MAX_ACTION_COUNT}`,
      );
    actions = actions.map((action) => snapshotValue(AnyAction, action, "an action"));
    const { requiresSwitch } = this;
    const chain = this.#chain;
    options = chain.gateways.addDeadline(options);
    const position = this.#session.reservePosition(hasOrder(actions));
    try {
      await chain.refreshOldStatus(options);
      options.signal?.throwIfAborted();
      const now = chain.getTime("order_log");
      const hasSession = this.#needsSession(actions);
      if (requiresSwitch && !hasSession && position.hasOrder)
        throw new BexleyError(`requiresSwitch needs rules version ${SESSION_RULES_VERSION}`);
      const header = hasSession
        ? this.#session.createHeader(position, now, requiresSwitch)
        : undefined;
      const request = {
        book_generation: chain.bookGeneration,
        account: this.account,
        public_key: this.#key.publicKey,
        request_id,
        expires_at: (header?.sequence ?? now) + REQUEST_LIFETIME_US,
        actions: header ? [...actions, header] : actions,
      };
      const payload = encode(Request, request);
      const signature = this.#key.signPayload("request", chain.verifier.chainId, payload);
      const signed = encodeHex(SignedRequest, { request, signature });
      return await relayRequest(chain, request, signed, options);
    } finally {
      this.#session.finishRequest(position);
    }
  }

  /** While the rules are unknown, an order fails rather than go without a session. A cancel that
   * follows no order needs none, and must also work under older rules. */
  #needsSession(actions: Action[]) {
    if (this.#chain.rulesVersion >= SESSION_RULES_VERSION) return true;
    const hasSessionAction = actions.some(({ type }) => SESSION_ACTION_TYPES.includes(type));
    return (
      this.#chain.isRulesVersionUnknown &&
      (hasSessionAction || hasOrder(actions) || this.#session.hasOrderOrSequence)
    );
  }

  /** Returns whether the unlock or the move `action`, which got `ack`, has settled. The answer is the
   * gateway's claim, and false is final. */
  waitForReceipt(action: FundsAction, ack: RequestAck, options: ReceiptOptions = {}) {
    return waitForReceipt(this.#chain, this.account, { ...action }, ack, options);
  }

  /** Executes `operation` once for `idempotencyKey`. After any error but `TransactionFailedError`,
   * repeat the call. Under an automatic lock, it unlocks what a payment lacks. A revocation returns
   * once the matchers have it. */
  async executeOperation(operation: Operation, options: PaymentOptions) {
    const [chain, payment] = [this.#chain, this.#createPayment(operation)];
    const terms = payment.operation;
    options = await chain.startVerifyingCall(snapshotOptions(options, "idempotencyKey"));
    const isDebit = terms.type === "transfer" || terms.type === "withdraw";
    const unlocker = isDebit ? this.#createUnlocker(terms) : undefined;
    const verified = await executePayment(chain, payment, options, unlocker);
    await waitForMatchers(chain, verified, options);
    return verified;
  }

  /** Returns a transaction to store and then pass to `Client.submitTransaction`, any number of times.
   * It expires after a minute. */
  async signOperation(operation: Operation, options: CallOptions = {}): Promise<string> {
    const payment = this.#createPayment(operation);
    options = await this.#chain.startVerifyingCall(snapshotOptions(options));
    return signOperation(this.#chain, payment, options);
  }

  /** Under an automatic lock, unlocks what a transfer or a withdrawal of `signOperation` lacks. Call
   * it once, after storing that. It takes at most half of `timeoutMs`, and ignores errors, since the
   * payment may still succeed. */
  async unlockForPayment(funds: Funds, options: CallOptions = {}): Promise<void> {
    const key = generateSeed().slice(0, 32);
    const attempt = { key, failureCount: 0, canExecute: () => Promise.resolve(true) };
    options = this.#chain.gateways.addDeadline(snapshotOptions(options));
    await this.#createUnlocker(funds).unlockFunds(attempt, options);
  }

  #createUnlocker({ asset, amount }: Funds) {
    const debit = { signer: this.#key, account: this.account, asset, amount };
    return new Unlocker(this.#chain, debit, this.#submitUnlock.bind(this));
  }

  async #submitUnlock(action: FundsAction, requestId: bigint, options: CallOptions) {
    const ack = await this.#submitRequest([action], requestId, options);
    return this.waitForReceipt(action, ack, options);
  }

  /** Validators refuse another key without a block, so nothing would prove the failure. */
  #createPayment(operation: Operation) {
    if (!this.isOwner)
      throw new BexleyError(`${operation.type} needs the owner key of account ${this.account}`);
    return { signer: this.#key, account: this.account, operation: snapshotOperation(operation) };
  }
}
