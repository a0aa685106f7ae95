// Connects the panels to the selected market and the loaded key.

import { clearAccount, showAccount } from "./account.js";
import { Catalog } from "./catalog.js";
import { showCluster } from "./cluster.js";
import { createElement, getElement } from "./dom.js";
import { startExplorer } from "./explorer.js";
import { FundsDialog, resumePendingCommand } from "./funds.js";
import { manageKeys } from "./keys.js";
import { showMarket } from "./market.js";
import { OpenOrders } from "./orders.js";
import { startPolling } from "./polling.js";
import { enableArrowKeys } from "./rows.js";
import { Stream } from "./stream.js";
import { Ticket } from "./ticket.js";

const CATALOG_INTERVAL_MS = 3000;
const MARKET_STORAGE_KEY = "market";

const [stream, catalog, openOrders] = [new Stream(), new Catalog(), new OpenOrders()];
const [ticket, funds] = [new Ticket(openOrders), new FundsDialog(catalog)];
const sources = { stream, catalog, openOrders };
const marketMenu = /** @type {HTMLSelectElement} */ (getElement("market"));
let [marketController, accountController] = [new AbortController(), new AbortController()];

function selectMarket() {
  const market = catalog.markets[marketMenu.selectedIndex];
  sessionStorage.setItem(MARKET_STORAGE_KEY, String(market.market));
  catalog.selectedMarket = market.market;
  marketController.abort();
  marketController = new AbortController();
  ticket.setMarket(market);
  showMarket({ ...sources, signal: marketController.signal }, market, (price) =>
    ticket.setPrice(price),
  );
}

function addMarketOptions() {
  const wasEmpty = marketMenu.length === 0;
  const newMarkets = catalog.markets.slice(marketMenu.length);
  marketMenu.append(...newMarkets.map(({ symbol }) => createElement("option", {}, symbol)));
  if (!wasEmpty || newMarkets.length === 0) return;
  const storedIndex = Number(sessionStorage.getItem(MARKET_STORAGE_KEY));
  marketMenu.selectedIndex = storedIndex < marketMenu.length ? storedIndex : 0;
  selectMarket();
}

/** @param {number} [account] @param {Trader} [trader] @param {boolean} [isDemo] */
function selectAccount(account, trader, isDemo) {
  accountController.abort();
  accountController = new AbortController();
  ticket.setTrader(trader);
  funds.setTrader(trader);
  clearAccount();
  if (account === undefined) return;
  resumePendingCommand(account);
  const note = isDemo ? ", demo" : trader ? "" : ", read-only";
  getElement("account-name").textContent = `Account ${account}${note}`;
  showAccount({ ...sources, signal: accountController.signal }, account, trader, (state) => {
    ticket.setNeedsLock(state.needsLock);
    funds.setHasLock(state.hasLock);
  });
}

marketMenu.onchange = selectMarket;
catalog.addEventListener("change", addMarketOptions);
startPolling(marketMenu, () => catalog.refreshListings(), undefined, CATALOG_INTERVAL_MS);
for (const id of ["trades-area", "fills-area"]) enableArrowKeys(getElement(id));
startExplorer(catalog);
showCluster(stream);
manageKeys(selectAccount);
