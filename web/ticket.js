// The order form, and cancels.

import { getJson, sleep } from "./api.js";
import { DOUBLE_CLICK_MS, getElement, getField, ignoreRepeatedInput } from "./dom.js";
import { rewordError } from "./messages.js";
import { createRetryHandler, reportOutcome } from "./outcomes.js";
import { submitAction } from "./requests.js";
import { encodeCancel, encodePlace, generateId } from "./signing.js";
import { formatAmount } from "./units.js";

const [HISTORY_TIMEOUT_MS, HISTORY_POLL_INTERVAL_MS] = [3000, 50];

/** Sends one order at a time, with the values that the form has when it is submitted. */
export class Ticket {
  /** @type {Signer | undefined} */
  #signer;
  /** @type {Market | undefined} */
  #market;
  #isBusy = false;

  /** @param {import("./orders.js").OpenOrders} openOrders */
  constructor(openOrders) {
    const form = getElement("ticket");
    ignoreRepeatedInput(form, "#submit");
    form.oninput = () => this.#renderEstimate();
    // The browser reports an empty field without a `submit` event.
    form.addEventListener("invalid", () => reportOutcome(async () => ""), { capture: true });
    form.onsubmit = async (event) => {
      event.preventDefault();
      const [signer, market] = [this.#signer, this.#market];
      if (this.#isBusy || !signer || !market) return;
      this.#setBusy(true);
      const placement = reportOutcome((showProgress) =>
        placeOrder(signer, market, openOrders.list, showProgress).catch(rewordError({ market })),
      );
      await Promise.all([placement, sleep(DOUBLE_CLICK_MS)]);
      this.#setBusy(false);
    };
  }

  /** @param {Signer | undefined} signer */
  setSigner(signer) {
    this.#signer = signer;
    this.#renderButton();
  }

  /** @param {Market} market */
  setMarket(market) {
    this.#market = market;
    this.setPrice("");
    getElement("price-unit").textContent = market.quote.symbol;
    getElement("quantity-unit").textContent = market.base.symbol;
    this.#renderButton();
  }

  /** @param {string} price */
  setPrice(price) {
    getField("ticket", "price").value = price;
    this.#renderEstimate();
  }

  #renderEstimate() {
    let text = "";
    try {
      if (this.#market) {
        const { priceTicks, quantityLots } = parseTerms(this.#market);
        const atoms = priceTicks * quantityLots * BigInt(this.#market.quote_atoms_per_tick_lot);
        text = `Value ${formatAmount(atoms, this.#market.quote)}`;
      }
    } catch {
      // The submission reports an invalid field.
    }
    getElement("order-value").textContent = text;
  }

  /** @param {boolean} isBusy */
  #setBusy(isBusy) {
    this.#isBusy = isBusy;
    this.#renderButton();
  }

  #renderButton() {
    Object.assign(getElement("submit"), {
      disabled: !this.#signer || !this.#market,
      // A disabled button would lose the keyboard focus.
      ariaDisabled: this.#isBusy ? "true" : null,
      textContent: this.#signer ? "Sign and place order" : "Load a key to trade",
    });
  }
}

/** @param {Market} market */
function parseTerms({ tick, lot }) {
  return {
    priceTicks: tick.parseCount("price", getField("ticket", "price").value),
    quantityLots: lot.parseCount("size", getField("ticket", "quantity").value),
  };
}

/** Returns how many of the account's orders in `market` a self-trade closed in the block of an order.
 * @param {number} account @param {bigint} clientOrderId @param {number} market */
async function countSelfTrades(account, clientOrderId, market) {
  const timeout = AbortSignal.timeout(HISTORY_TIMEOUT_MS);
  /** @type {(query: string) => Promise<OrderRecord[]>} */
  const listOrders = async (query) =>
    (await getJson(`accounts/${account}/order-history?${query}`, timeout)).orders;
  // A gateway executes a block a little later than the matcher that acked it.
  let placed;
  while (!(placed = (await listOrders(`client_order_id=${clientOrderId}`))[0]))
    await sleep(HISTORY_POLL_INTERVAL_MS);
  const [height] = placed.order_id.split("-");
  const changed = await listOrders(`updated_after=${BigInt(height) - 1n}&limit=1`);
  return changed.filter(
    (it) => it.sequence === height && it.market === market && it.close_reason === "self_trade",
  ).length;
}

/** @param {Signer} signer @param {Market} listing @param {Order[]} restingOrders
 * @param {(text: string) => void} showProgress */
async function placeOrder(signer, listing, restingOrders, showProgress) {
  const { market, symbol, tick, lot } = listing;
  const [side, timeInForce] = ["side", "timeInForce"].map((name) => getField("ticket", name).value);
  const { priceTicks, quantityLots } = parseTerms(listing);
  const clientOrderId = generateId();
  const action = encodePlace({
    clientOrderId,
    market,
    side,
    timeInForce,
    priceTicks,
    quantityLots,
  });
  const subject = `${side} ${lot.formatCount(quantityLots)} ${symbol} at ${tick.formatCount(priceTicks)}`;
  showProgress(`Sending: ${subject}`);
  const onRetry = createRetryHandler(showProgress, subject);
  const { result, lookup, refusal } = await submitAction(signer, action, clientOrderId, onRetry);
  if (lookup && !lookup.order && !lookup.isComplete) {
    throw new Error(
      `Outcome unknown: ${subject}. It is not open; check My fills before you repeat it`,
    );
  }
  const order = result ?? lookup?.order;
  if (!order || order.status === "rejected") throw new Error(`Not placed: ${subject}${refusal}`);
  const [filled, resting] = [order.filled_lots, order.resting_lots].map((lots) =>
    lot.formatCount(lots),
  );
  /** @param {Order} own */
  const isCrossed = (own) =>
    own.market === market &&
    own.side !== side &&
    (side === "buy"
      ? BigInt(own.price_ticks) <= priceTicks
      : BigInt(own.price_ticks) >= priceTicks);
  // The order's outcome is known, so a failed read only omits the note.
  const cancelledCount = restingOrders.some(isCrossed)
    ? await countSelfTrades(signer.account, clientOrderId, market).catch(console.warn)
    : 0;
  const note = cancelledCount ? `. It cancelled ${cancelledCount} of your own orders` : "";
  if (order.filled_lots === "0" && order.resting_lots === "0")
    return `Not filled: ${subject} traded nothing, and is not open${note}`;
  return `Accepted: ${filled} filled, ${resting} resting (${subject})${note}`;
}

/** @param {Signer} signer @param {Order} order @param {string} subject */
export function cancelOrder(signer, order, subject) {
  return reportOutcome(async (showProgress) => {
    const clientOrderId = BigInt(order.client_order_id);
    const action = encodeCancel(clientOrderId, order.market);
    showProgress(`Cancelling: ${subject}`);
    const onRetry = createRetryHandler(showProgress, `cancel ${subject}`);
    const { lookup, refusal } = await submitAction(signer, action, clientOrderId, onRetry).catch(
      (error) => {
        if (error.reason !== "order_not_resting") return rewordError({})(error);
        throw new Error(`No longer open: ${subject} had already filled or been cancelled`);
      },
    );
    const status = lookup ? lookup.order?.status : "cancelled";
    if (status === "resting") throw new Error(`Still open: ${subject}${refusal}`);
    return `${status === "cancelled" ? "Cancelled" : "No longer open"}: ${subject}`;
  });
}
