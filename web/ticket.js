// The order form.

import { sleep } from "./api.js";
import { DOUBLE_CLICK_MS, getElement, getField, ignoreRepeatedInput, setText } from "./dom.js";
import { enableAutomaticLock } from "./funds.js";
import { reportOutcome } from "./outcomes.js";
import { placeOrders } from "./placement.js";
import { Unit, formatAmount } from "./units.js";
import { createPlaceAction } from "./vendor/bexley.js";

/** An order for an amount has no other bound on its size. */
const UNLIMITED_LOTS = 2n ** 64n - 1n;

/** @param {string} name */
const getValue = (name) => getField("ticket", name).value;

/** Sends one order at a time, with the values that the form has when it is submitted. */
export class Ticket {
  /** @type {Trader | undefined} */
  #trader;
  /** @type {Market | undefined} */
  #market;
  #isBusy = false;
  #isForAmount = false;
  /** While it is set, the button says that an order first locks the funds. */
  #needsLock = false;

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
      const placement = reportOutcome(async (showProgress) => {
        const orders = parseOrders(market);
        if (this.#needsLock) await enableAutomaticLock(trader, showProgress);
        this.setNeedsLock(false);
        return placeOrders(trader, market, orders, openOrders.list, showProgress);
      });
      await Promise.all([placement, sleep(DOUBLE_CLICK_MS)]);
      this.#setBusy(false);
    };
  }

  /** @param {Trader | undefined} trader */
  setTrader(trader) {
    this.#trader = trader;
    this.setNeedsLock(false);
  }

  /** @param {boolean} needsLock */
  setNeedsLock(needsLock) {
    this.#needsLock = needsLock && Boolean(this.#trader?.isOwner);
    this.#renderButton();
  }

  /** @param {Market} market */
  setMarket(market) {
    this.#market = market;
    for (const name of ["trigger", "takeProfit"]) getField("ticket", name).value = "";
    this.setPrice("");
    for (const unit of document.querySelectorAll(".price-unit"))
      unit.textContent = market.quote.symbol;
    this.#renderButton();
  }

  /** @param {string} price */
  setPrice(price) {
    getField("ticket", "price").value = price;
    this.#renderEstimate();
  }

  #renderEstimate() {
    const market = this.#market;
    if (!market) return;
    const isForAmount = getValue("timeInForce") === "amount";
    // A size in one asset must not become one in the other.
    if (this.#isForAmount !== isForAmount) getField("ticket", "quantity").value = "";
    this.#isForAmount = isForAmount;
    getElement("quantity-unit").textContent = (isForAmount ? market.quote : market.base).symbol;
    let text = "";
    try {
      const [{ action }] = parseOrders(market);
      const atoms =
        action.price_ticks * action.quantity_lots * BigInt(market.quote_atoms_per_tick_lot);
      text = this.#isForAmount
        ? "At this price or better"
        : `Value ${formatAmount(atoms, market.quote)}`;
      if (getValue("timeInForce") === "stop")
        text += ". At the stop, it becomes a limit order at the price";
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
    });
    const text = this.#needsLock ? "Lock my funds and place order" : "Sign and place order";
    setText(getElement("submit"), this.#trader ? text : "Load a key to trade");
  }
}

/** Returns the form's order, and after a stop its take-profit if it has one.
 * @param {Market} listing @returns {TicketOrder[]} */
function parseOrders({ market, symbol, tick, lot, quote }) {
  const [side, type] = [/** @type {Side} */ (getValue("side")), getValue("timeInForce")];
  const price_ticks = tick.parseCount("price", getValue("price"));
  /** @param {string} size @param {bigint} ticks */
  const describeOrder = (size, ticks) => `${side} ${size} at ${tick.formatCount(ticks)}`;
  if (type === "amount") {
    const max_quote_atoms = Unit.forAsset(quote).parseCount("size", getValue("quantity"));
    const terms = { market, side, price_ticks, quantity_lots: UNLIMITED_LOTS, max_quote_atoms };
    const action = createPlaceAction({ ...terms, time_in_force: { type: "ioc" } });
    const size = `${symbol} for up to ${formatAmount(max_quote_atoms, quote)}`;
    return [{ action, subject: describeOrder(size, price_ticks) }];
  }
  const quantity_lots = lot.parseCount("size", getValue("quantity"));
  const terms = { market, side, price_ticks, quantity_lots };
  const size = `${lot.formatCount(quantity_lots)} ${symbol}`;
  const subject = describeOrder(size, price_ticks);
  if (type !== "stop") {
    const time_in_force = { type: /** @type {"gtc"} */ (type) };
    return [{ action: createPlaceAction({ ...terms, time_in_force }), subject }];
  }
  const stopTicks = tick.parseCount("stop", getValue("trigger"));
  const direction = side === "sell" ? "below" : "above";
  const action = createPlaceAction({ ...terms, trigger: { direction, price_ticks: stopTicks } });
  const stop = { action, subject: `${subject}, stop ${tick.formatCount(stopTicks)}` };
  if (getValue("takeProfit").trim() === "") return [stop];
  const profitTicks = tick.parseCount("take-profit", getValue("takeProfit"));
  if (side === "sell" ? profitTicks <= stopTicks : profitTicks >= stopTicks)
    throw new Error(`the stop of a ${side} must be ${direction} its take-profit`);
  const profit = { ...terms, price_ticks: profitTicks, oco_with: action.client_order_id };
  const profitSubject = `${describeOrder(size, profitTicks)}, take-profit`;
  return [stop, { action: createPlaceAction(profit), subject: profitSubject }];
}
