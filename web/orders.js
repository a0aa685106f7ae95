// The account's open orders.

import {
  createElement,
  createRow,
  createScheduler,
  createSpan,
  getElement,
  ignoreRepeatedInput,
  renderTable,
  setText,
} from "./dom.js";
import { cancelOrder } from "./placement.js";
import { RowList } from "./rows.js";
import { isOpen } from "./vendor/bexley.js";

const SIZE_COLUMN_INDEX = 3;

/** The open orders of the shown account. It dispatches `change`. */
export class OpenOrders extends EventTarget {
  /** @type {Order[]} */
  list = [];

  /** @param {Order[]} list */
  replaceOrders(list) {
    this.list = list;
    this.dispatchEvent(new Event("change"));
  }
}

/** By market, then as in the book. A snapshot lists orders in another order than their updates.
 * @param {Order} left @param {Order} right */
const compareOrders = (left, right) =>
  left.market - right.market ||
  Number(right.price_ticks - left.price_ticks) ||
  Number(left.client_order_id - right.client_order_id);

/** @param {Order} order @param {Market} market @param {Trader} [trader] */
function createOrderRow(order, { symbol, tick }, trader) {
  const stop = order.trigger ? `, stop ${tick.formatCount(order.trigger.price_ticks)}` : "";
  const price =
    tick.formatCount(order.price_ticks) + (order.status === "triggered" ? ", triggered" : stop);
  const subject = `${order.side} ${symbol} at ${price}`;
  const properties = { disabled: !trader, ariaLabel: `Cancel ${subject}` };
  const button = createElement("button", properties, "Cancel");
  const row = createRow([symbol, createSpan(order.side, order.side), price, "", button]);
  // A disabled button would lose the keyboard focus.
  button.onclick = async () => {
    if (!trader || button.ariaDisabled || row.className === "closed") return;
    button.ariaDisabled = "true";
    await cancelOrder(trader, order, subject);
    button.ariaDisabled = null;
  };
  return row;
}

/** @param {PanelContext} context @param {number} account @param {Trader} [trader] */
export function showOrders({ stream, catalog, openOrders, signal }, account, trader) {
  const table = getElement("orders");
  /** @type {Map<bigint, Order>} */
  const orders = new Map();
  /** @param {Order} order */
  const getKey = (order) =>
    [order.client_order_id, order.market, order.side, order.price_ticks, order.status].join();
  const scheduleRender = createScheduler(() => {
    const listed = [...orders.values()].filter(({ market }) => catalog.markets[market]);
    openOrders.replaceOrders(listed.sort(compareOrders));
    rows.renderItems(new Map(openOrders.list.map((order) => [getKey(order), order])));
  }, signal);
  /** @type {RowList<Order, HTMLTableRowElement>} */
  const rows = new RowList(renderTable(table, ["Market", "Side", "Price", "Resting", ""], []), {
    area: table,
    signal,
    onRelease: scheduleRender,
    createRow: (order) => createOrderRow(order, catalog.markets[order.market], trader),
    updateRow: (row, order) => {
      const size = order && catalog.markets[order.market].lot.formatCount(order.resting_lots);
      setText(row.cells[SIZE_COLUMN_INDEX], size ?? "closed");
      row.className = order ? "" : "closed";
    },
  });
  const caption = createElement("caption", {}, "Not known yet: orders may be resting");
  table.prepend(caption);
  /** @param {Message} message */
  const applyMessage = ({ type, data }) => {
    if (type !== "orders_snapshot" && type !== "orders_update") return;
    caption.remove();
    if (type === "orders_snapshot") orders.clear();
    for (const order of data.orders) {
      if (isOpen(order)) orders.set(order.client_order_id, order);
      // A rejected order may have the ID of a resting one.
      else if (order.status !== "rejected") orders.delete(order.client_order_id);
    }
    scheduleRender();
  };
  ignoreRepeatedInput(table, "button", signal);
  catalog.addEventListener("change", scheduleRender, { signal });
  signal.addEventListener("abort", () => openOrders.replaceOrders([]));
  stream.subscribe(`orders:${account}`, applyMessage, { signal });
}
