// The page reports an order's true outcome, whatever happens to the responses.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, RESPONSE_FAULTS, sendBadGateway } from "./support.js";

const RELAY = /v1\/requests/;
const cluster = new Cluster();

for (const [name, failResponse] of Object.entries(RESPONSE_FAULTS)) {
  test(`reports an order and a cancel whose first response is ${name}`, async (context) => {
    const { trader, tab, page } = await cluster.openTraderTab(context);
    const failOnce = () =>
      page.route(RELAY, (route) => route.fetch().then(() => failResponse(route)), { times: 1 });
    await failOnce();
    await tab.placeOrder();
    await tab.waitForText("#ticket-result:not(.failure)", "Accepted: 0.000 filled, 1.000 resting");
    assert.equal(cluster.countOpenOrders(trader), 1);
    await failOnce();
    await page.click("#orders button");
    await tab.waitForText("#ticket-result:not(.failure)", "Cancelled");
    assert.equal(cluster.countOpenOrders(trader), 0);
  });
}

test("looks an order up if every retry is refused", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  const refusal = { status: 429, json: { code: "rate_limited", message: "retry" } };
  await page.route(RELAY, (route) => route.fulfill(refusal));
  await page.route(RELAY, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tab.placeOrder();
  await tab.waitForText("#ticket-result", "may have executed");
  assert.ok(await page.isDisabled("#submit"));
  await tab.waitForText("#ticket-result:not(.failure)", "1.000 resting");
  assert.equal(cluster.countOpenOrders(trader), 1);
});

test("reports an order and a cancel that never reached the gateway", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(trader.account, "buy", 1);
  await page.route(RELAY, sendBadGateway);
  await tab.placeOrder();
  await page.click("#orders button");
  await tab.waitForText("#ticket-result.failure", /Not placed: buy 1.000[^]*Still open: buy/);
  assert.equal(cluster.countOpenOrders(trader), 1);
});

test("shows why the gateway refused an order", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  const json = { code: "rate_limited", message: "the account is above its allowance" };
  await page.route(RELAY, (route) => route.fulfill({ status: 429, json }));
  await tab.placeOrder();
  await tab.waitForText("#ticket-result.failure", json.message);
  await page.route(RELAY, sendBadGateway, { times: 1 });
  await tab.placeOrder();
  await tab.waitForText("#ticket-result.failure", /Not placed.*above its allowance/);
});

test("does not send an order late after the gateway hung", async (context) => {
  const { trader, tab } = await cluster.openTraderTab(context);
  await cluster.runWhilePaused("gateway", async () => {
    await tab.placeOrder();
    await tab.waitForText("#ticket-result.failure", "Not sent");
  });
  await tab.waitForState("live");
  assert.equal(cluster.countOpenOrders(trader), 0);
});
