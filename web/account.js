// The loaded account's balances, open orders and fills.

import { getJson, startPolling } from "./api.js";
import { createElement, createRow, createSpan, getElement, renderTable } from "./dom.js";
import { showFills } from "./fills.js";
import { Unit, formatTime } from "./units.js";

const BALANCE_INTERVAL_MS = 1000;
const BALANCE_DECIMALS = 3;

async function refreshBalances(account, assets, signal) {
  const { balances } = await getJson(`accounts/${account}`, signal);
  const createBalanceRow = ({ asset, available, locked, reserved, pending }) => {
    const unit = Unit.forAsset(assets[asset]);
    const held = BigInt(reserved) + BigInt(pending);
    const spendable = BigInt(locked) > held ? BigInt(locked) - held : 0n;
    const formatAtoms = (atoms) => {
      const text = unit.formatCount(atoms, Math.min(unit.decimals, BALANCE_DECIMALS));
      return createElement("span", { title: unit.formatCount(atoms) }, text);
    };
    return createRow([assets[asset].symbol, ...[spendable, held, available].map(formatAtoms)]);
  };
  const headings = ["Asset", "Tradable", "In orders", "Unlocked"];
  renderTable(getElement("balances"), headings, balances.map(createBalanceRow));
}

function showOrders({ stream, markets, account, cancelOrder, signal }) {
  const orders = new Map();
  const createOrderRow = (order) => {
    const { symbol, tick, lot } = markets[order.market];
    const button = createElement("button", { onclick: () => cancelOrder(order) }, "Cancel");
    const [price, size] = [
      tick.formatCount(order.price_ticks),
      lot.formatCount(order.resting_lots),
    ];
    return createRow([symbol, createSpan(order.side, order.side), price, size, button]);
  };
  const applyMessage = (type, data) => {
    if (type === "orders_snapshot") orders.clear();
    for (const order of data.orders) {
      if (order.status === "resting") orders.set(order.client_order_id, order);
      else orders.delete(order.client_order_id);
    }
    const headings = ["Market", "Side", "Price", "Resting", ""];
    renderTable(getElement("orders"), headings, [...orders.values()].map(createOrderRow));
  };
  stream.subscribe(`orders:${account}`, applyMessage, { signal });
}

export function showAccount({ stream, assets, markets, account, cancelOrder, signal }) {
  getElement("account-name").textContent = `Account ${account}`;
  startPolling(() => refreshBalances(account, assets, signal), BALANCE_INTERVAL_MS, signal);
  showOrders({ stream, markets, account, cancelOrder, signal });
  const createCells = (fill) => {
    const { symbol, tick, lot } = markets[fill.market];
    const side = (fill.taker_account === account) === (fill.taker_side === "buy") ? "buy" : "sell";
    const price = createSpan(side, `${side} ${tick.formatCount(fill.price_ticks)}`);
    return [
      createElement("span", { title: formatTime(fill.time_us) }, symbol),
      price,
      lot.formatCount(fill.quantity_lots),
    ];
  };
  showFills({
    stream,
    signal,
    table: getElement("fills"),
    path: `accounts/${account}/fills`,
    topic: `fills:${account}`,
    headings: ["Market", "Price", "Size"],
    createCells,
  });
}
