// An app on another origin than its gateway. The test builds it outside the checkout.

import { Client, RequestExpiredError, SigningKey, parseGenesis } from "bexley";

declare const GATEWAY_URL: string;

const genesis = parseGenesis(await (await fetch("genesis.json")).text());
const client = new Client({ urls: [GATEWAY_URL], genesis, timeoutMs: Infinity });
const form = document.forms[0];

const getElement = (id: string) => document.getElementById(id)!;
const createItem = (textContent: string) =>
  Object.assign(document.createElement("li"), { textContent });

async function showHistory(account: number) {
  const items = new Map<string, HTMLElement>();
  for await (const { orders } of client.followOrderHistory(account)) {
    for (const { order_id, price_ticks, status } of orders)
      items.set(order_id, createItem(`${price_ticks} ${status ?? "unknown"}`));
    getElement("orders").replaceChildren(...items.values());
  }
}

async function showFills(account: number) {
  for await (const { type, data } of await client.subscribe(`fills:${account}`, {
    after: "start",
  })) {
    if (type !== "fill" || data.status === "certified") continue;
    const { id, price_ticks, status } = await client.getVerifiedFill(data.id);
    getElement("fills").append(createItem(`${id} at ${price_ticks} ${status}`));
  }
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const trader = await client.createTrader(new SigningKey(form.seed.value), +form.account.value);
  let lastPrice = 699n;
  const onclick = async () => {
    const price_ticks = ++lastPrice;
    const onRetry = () => (getElement("result").textContent = `retrying ${price_ticks}`);
    const order = { market: 1, side: "buy", price_ticks, quantity_lots: 1n } as const;
    const placeOrder = (): Promise<unknown> =>
      trader.placeOrder(order, { onRetry }).catch((error) => {
        if (error instanceof RequestExpiredError) return placeOrder();
        throw error;
      });
    await placeOrder();
    getElement("result").textContent = `placed ${price_ticks}`;
  };
  Object.assign(getElement("buy"), { onclick, disabled: false });
  await Promise.all([showHistory(trader.account), showFills(trader.account)]);
};
document.body.dataset.isReady = "true";
