// Connects the panels to the selected market and the loaded key.

import { showAccount } from "./account.js";
import { Stream, getJson, waitForJson } from "./api.js";
import { showCluster } from "./cluster.js";
import { createElement, getElement } from "./dom.js";
import { showMarket } from "./market.js";
import { importSeed } from "./signing.js";
import { cancelOrder, placeOrder, reportOutcome } from "./ticket.js";
import { describeMarket } from "./units.js";

const stream = new Stream((isConnected) => {
  const state = isConnected ? "live" : "reconnecting";
  Object.assign(getElement("connection"), { className: state, textContent: state });
});
showCluster(stream);

// Assets are read second, so they include those of every market.
const listings = await waitForJson("markets");
const assets = await waitForJson("assets");
const markets = listings.map((market) => describeMarket(market, assets));
const getSelectedMarket = () => markets[getElement("market").selectedIndex];
let marketController, accountController, signer;

function selectMarket() {
  marketController?.abort();
  marketController = new AbortController();
  showMarket(stream, getSelectedMarket(), marketController.signal);
}

/** Without `accountText`, `seed` must be an owner key. */
async function loadKey(seed, accountText) {
  const keys = await importSeed(seed);
  const path = accountText
    ? `accounts/${encodeURIComponent(accountText)}`
    : `owners/${keys.publicKey}`;
  const { account } = await getJson(path);
  signer = { account, ...keys };
  accountController?.abort();
  accountController = new AbortController();
  const cancel = (order) => reportOutcome(() => cancelOrder(signer, order));
  showAccount({
    stream,
    assets,
    markets,
    account,
    cancelOrder: cancel,
    signal: accountController.signal,
  });
  Object.assign(getElement("submit"), { disabled: false, textContent: "Sign and place order" });
  getElement("key-details").open = false;
  return `Loaded the key of account ${account}`;
}

function handleSubmit(formId, run) {
  getElement(formId).onsubmit = (event) => {
    event.preventDefault();
    reportOutcome(() => run(event.target));
  };
}

handleSubmit("ticket", () => placeOrder(signer, getSelectedMarket()));
handleSubmit("key-form", (form) => {
  const [seed, account] = [form.elements.seed.value.trim(), form.elements.account.value.trim()];
  form.reset();
  return loadKey(seed, account);
});
getElement("market").append(...markets.map(({ symbol }) => createElement("option", {}, symbol)));
getElement("market").onchange = selectMarket;
if (markets.length > 0) selectMarket();

const demoKey = await waitForJson("demo-key");
if (demoKey) reportOutcome(() => loadKey(demoKey.seed));
else getElement("key-details").open = true;
