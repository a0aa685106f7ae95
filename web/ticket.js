// The order form, and cancels.

import { client, sleep } from "./api.js";
import { DOUBLE_CLICK_MS, getElement, getField, ignoreRepeatedInput } from "./dom.js";
import { rewordError } from "./messages.js";
import { createRetryHandler, reportOutcome } from "./outcomes.js";
import { lookUpOrder, submitActions } from "./requests.js";
import { formatAmount } from "./units.js";
import { ActionError, createPlaceAction, getResult, isOpen } from "./vendor/bexley.js";

const HISTORY_TIMEOUT_MS = 3000;

/** Sends one order at a time, with the values that the form has when it is submitted. */
export class Ticket {
  /** @type {Trader | undefined} */
  #trader;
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
      const [trader, market] = [this.#trader, this.#market];
      if (this.#isBusy || !trader || !market) return;
      this.#setBusy(true);
      const placement = reportOutcome((showProgress) =>
        placeOrder(trader, market, openOrders.list, showProgress).catch(rewordError({ market })),
      );
      await Promise.all([placement, sleep(DOUBLE_CLICK_MS)]);
      this.#setBusy(false);
    };
  }

  /** @param {Trader | undefined} trader */
  setTrader(trader) {
    this.#trader = trader;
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
      disabled: !this.#trader || !this.#market,
      // A disabled button would lose the keyboard focus.
      ariaDisabled: this.#isBusy ? "true" : null,
      textContent: this.#trader ? "Sign and place order" : "Load a key to trade",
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

/** Returns how many of the account's orders in `market` a self-trade closed in the block `logHeight`.
 * @param {number} account @param {bigint} logHeight @param {number} market */
async function countSelfTrades(account, logHeight, market) {
  const query = { updated_after: logHeight - 1n, limit: 1 };
  const signal = AbortSignal.timeout(HISTORY_TIMEOUT_MS);
  const { orders } = await client.getOrderHistory(account, query, { signal });
  return orders.filter(
    (it) => it.sequence === logHeight && it.market === market && it.close_reason === "self_trade",
  ).length;
}

/** @param {Trader} trader @param {Market} listing @param {Order[]} restingOrders
 * @param {(text: string) => void} showProgress */
async function placeOrder(trader, listing, restingOrders, showProgress) {
  const { market, symbol, tick, lot } = listing;
  const side = /** @type {Side} */ (getField("ticket", "side").value);
  const type = /** @type {"gtc"} */ (getField("ticket", "timeInForce").value);
  const { priceTicks, quantityLots } = parseTerms(listing);
  const terms = { market, side, price_ticks: priceTicks, quantity_lots: quantityLots };
  const action = createPlaceAction({ ...terms, time_in_force: { type } });
  const subject = `${side} ${lot.formatCount(quantityLots)} ${symbol} at ${tick.formatCount(priceTicks)}`;
  showProgress(`Sending: ${subject}`);
  const onRetry = createRetryHandler(showProgress, subject);
  const { ack, hasExpired, status, refusal } = await submitActions(trader, [action], onRetry);
  const lookup =
    ack || hasExpired ? undefined : await lookUpOrder(trader, action.client_order_id, status);
  if (lookup && !lookup.order && !lookup.isComplete) {
    throw new Error(
      `Outcome unknown: ${subject}. It is not open; check My fills before you repeat it`,
    );
  }
  const order = ack ? getResult(ack) : lookup?.order?.status !== "rejected" && lookup?.order;
  if (!order || !("filled_lots" in order)) throw new Error(`Not placed: ${subject}${refusal}`);
  const [filled, resting] = [order.filled_lots, order.resting_lots].map((lots) =>
    lot.formatCount(lots),
  );
  /** @param {Order} own */
  const isCrossed = (own) =>
    own.market === market &&
    own.side !== side &&
    (side === "buy" ? own.price_ticks <= priceTicks : own.price_ticks >= priceTicks);
  // The order's outcome is known, so a failed read only omits the note.
  const cancelledCount =
    ack && restingOrders.some(isCrossed)
      ? await countSelfTrades(trader.account, ack.log_height, market).catch(console.warn)
      : 0;
  const note = cancelledCount ? `. It cancelled ${cancelledCount} of your own orders` : "";
  if (order.filled_lots === 0n && order.resting_lots === 0n)
    return `Not filled: ${subject} traded nothing, and is not open${note}`;
  return `Accepted: ${filled} filled, ${resting} resting (${subject})${note}`;
}

/** @param {Trader} trader @param {Order} order @param {string} subject */
export function cancelOrder(trader, order, subject) {
  return reportOutcome(async (showProgress) => {
    const { client_order_id, market } = order;
    showProgress(`Cancelling: ${subject}`);
    const onRetry = createRetryHandler(showProgress, `cancel ${subject}`);
    /** @type {Action} */
    const action = { type: "cancel", client_order_id, market };
    const { ack, status, refusal } = await submitActions(trader, [action], onRetry);
    if (!ack) {
      const { order } = await lookUpOrder(trader, client_order_id, status);
      if (order && isOpen(order)) throw new Error(`Still open: ${subject}${refusal}`);
      return `${order?.status === "cancelled" ? "Cancelled" : "No longer open"}: ${subject}`;
    }
    const [result] = ack.results;
    if (result.type !== "error") return `Cancelled: ${subject}`;
    if (result.reason !== "order_not_resting") rewordError({})(new ActionError(result));
    throw new Error(`No longer open: ${subject} had already filled or been cancelled`);
  });
}
