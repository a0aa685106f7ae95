// The account's open orders. A row stays in the document while its order is open, so that an
// update between a press and its release does not discard the click.

import {
  DOUBLE_CLICK_MS,
  createElement,
  createRow,
  createSpan,
  getElement,
  ignoreRepeatedInput,
  renderTable,
} from "./dom.js";
import { cancelOrder } from "./ticket.js";

const SIZE_COLUMN_INDEX = 3;

/** @param {Order} order @param {Market} market @param {Signer} [signer] */
function createOrderRow(order, { symbol, tick }, signer) {
  const price = tick.formatCount(order.price_ticks);
  const button = createElement("button", { disabled: !signer }, "Cancel");
  button.onclick = async () => {
    if (!signer) return;
    button.disabled = true;
    // The next row moves under the pointer when this one is removed.
    const table = getElement("orders");
    table.inert = true;
    setTimeout(() => (table.inert = false), DOUBLE_CLICK_MS);
    await cancelOrder(signer, order, `${order.side} ${symbol} at ${price}`);
    button.disabled = false;
  };
  return createRow([symbol, createSpan(order.side, order.side), price, "", button]);
}

/** @param {PanelContext} context @param {number} account @param {Signer} [signer] */
export function showOrders({ stream, catalog, signal }, account, signer) {
  const table = getElement("orders");
  /** @type {Map<string, Order>} */
  const orders = new Map();
  /** @type {Map<string, HTMLTableRowElement>} */
  let rows = new Map();
  const renderOrders = () => {
    const previousRows = rows;
    rows = new Map();
    for (const order of orders.values()) {
      const market = catalog.markets[order.market];
      if (!market) continue;
      const key = [order.client_order_id, order.market, order.side, order.price_ticks].join();
      const row = previousRows.get(key) ?? table.appendChild(createOrderRow(order, market, signer));
      row.cells[SIZE_COLUMN_INDEX].textContent = market.lot.formatCount(order.resting_lots);
      rows.set(key, row);
    }
    previousRows.forEach((row, key) => rows.has(key) || row.remove());
  };
  /** @param {string} type @param {{orders: Order[]}} data */
  const applyMessage = (type, data) => {
    if (type === "orders_snapshot") orders.clear();
    for (const order of data.orders) {
      if (order.status === "resting") orders.set(order.client_order_id, order);
      // A rejected order may have the ID of a resting one.
      else if (order.status !== "rejected") orders.delete(order.client_order_id);
    }
    renderOrders();
  };
  renderTable(table, ["Market", "Side", "Price", "Resting", ""], []);
  ignoreRepeatedInput(table, "button", signal);
  catalog.addEventListener("change", renderOrders, { signal });
  stream.subscribe(`orders:${account}`, applyMessage, { signal });
}
