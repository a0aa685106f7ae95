// The account's balances, open orders and fills.

import { getJson } from "./api.js";
import { createElement, createRow, createSpan, getElement, renderTable } from "./dom.js";
import { showFills } from "./fills.js";
import { showOrders } from "./orders.js";
import { startPolling } from "./polling.js";
import { Unit, formatTime } from "./units.js";

const MIN_BALANCE_DECIMALS = 3;

/** @param {PanelContext} context @param {number} account */
async function refreshBalances({ catalog, signal }, account) {
  /** @type {Account} */
  const { balances } = await getJson(`accounts/${account}`, signal);
  if (balances.some(({ asset }) => asset >= catalog.assets.length)) await catalog.refreshListings();
  signal.throwIfAborted();
  /** @param {Balance} balance */
  const createBalanceRow = ({ asset, available, locked, reserved, pending }) => {
    const unit = Unit.forAsset(catalog.assets[asset]);
    const held = BigInt(reserved) + BigInt(pending);
    const spendable = BigInt(locked) > held ? BigInt(locked) - held : 0n;
    const amounts = [spendable, held, available].map((atoms) =>
      unit.formatTrimmed(atoms, MIN_BALANCE_DECIMALS),
    );
    return createRow([catalog.assets[asset].symbol, ...amounts]);
  };
  const headings = ["Asset", "Tradable", "In orders", "Unlocked"];
  renderTable(getElement("balances"), headings, balances.map(createBalanceRow));
}

export function clearAccount() {
  for (const id of ["account-name", "balances", "orders", "fills"])
    getElement(id).replaceChildren();
}

/** @param {PanelContext} context @param {number} account @param {Signer} [signer] */
export function showAccount(context, account, signer) {
  startPolling(getElement("balances"), () => refreshBalances(context, account), context.signal);
  showOrders(context, account, signer);
  showFills(context, {
    table: getElement("fills"),
    path: `accounts/${account}/fills`,
    topic: `fills:${account}`,
    headings: ["Market", "Price", "Size"],
    createCells: (fill, { symbol, tick, lot }) => {
      const isBuyer = (fill.taker_account === account) === (fill.taker_side === "buy");
      const side = isBuyer ? "buy" : "sell";
      return [
        createElement("span", { title: formatTime(fill.time_us) }, symbol),
        createSpan(side, `${side} ${tick.formatCount(fill.price_ticks)}`),
        lot.formatCount(fill.quantity_lots),
      ];
    },
  });
}
