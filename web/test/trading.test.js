// One user action sends one request, and the page reports its true outcome.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, holdResponses, sendBadGateway } from "./support.js";

const RELAY = /v1\/requests/;
const cluster = new Cluster();

/** Clicks twice at one position, with the ack between the clicks. */
async function clickTwice(page, locator, waitForAck) {
  await locator.hover();
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    if (clickCount === 1) await waitForAck();
  }
}

test("a cleared price stays empty", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(90, "sell", 700);
  cluster.placeOrder(91, "buy", 700);
  await tab.waitForText("#last-price", "0.700");
  await page.fill("[name=price]", "");
  await page.focus("[name=quantity]");
  await tab.waitForPolls(/ticker/);
  assert.equal(await page.inputValue("[name=price]"), "");
  await page.click("#submit");
  assert.equal(cluster.countOpenOrders(trader), 0);
});

test("a double click or a held Enter key places one order", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  await page.fill("[name=price]", "0.005");
  await clickTwice(page, page.locator("#submit"), () => page.waitForTimeout(1000));
  await tab.waitForPolls(/ticker/);
  assert.equal(cluster.countOpenOrders(trader), 1);
  await page.focus("[name=price]");
  for (let index = 0; index < 3; index++) {
    await page.keyboard.down("Enter");
    await tab.waitForPolls(/ticker/, 2);
  }
  await page.keyboard.up("Enter");
  assert.equal(cluster.countOpenOrders(trader), 2);
  await page.$eval("#ticket", (form) => [form.requestSubmit(), form.requestSubmit()]);
  await tab.waitForPolls(/ticker/);
  assert.equal(cluster.countOpenOrders(trader), 3);
});

test("a double click cancels one order", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  for (const priceTicks of [1, 2, 3]) cluster.placeOrder(trader.account, "buy", priceTicks);
  const buttons = page.locator("#orders button");
  await buttons.nth(2).waitFor();
  await clickTwice(page, buttons.first(), () => buttons.nth(2).waitFor({ state: "detached" }));
  await tab.waitForPolls(/ticker/);
  assert.equal(cluster.countOpenOrders(trader), 2);
});

const RESPONSE_FAULTS = {
  lost: (route) => route.abort(),
  "a 502": sendBadGateway,
  truncated: (route) => route.fulfill({ body: '{"log_height":' }),
  "withheld forever": () => {},
};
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

test("a slow response does not replace the open receipt", async (context) => {
  for (const priceTicks of [701, 702]) {
    cluster.placeOrder(90, "sell", priceTicks);
    cluster.placeOrder(91, "buy", priceTicks);
  }
  const tab = await cluster.openTab(context);
  const { page } = tab;
  const rows = [701, 702].map((ticks) =>
    page.locator("#trades tr:has(.settled)", { hasText: `0.${ticks}` }),
  );
  const [slowId, openId] = await Promise.all(rows.map((row) => row.getAttribute("data-fill-id")));
  const { held, release } = await holdResponses(page, `**/fills/${slowId}/proof`);
  await rows[0].click();
  await held;
  await page.keyboard.press("Escape");
  await rows[1].click();
  await page.locator("#receipt-proof").waitFor();
  release();
  await tab.waitForPolls(/ticker/);
  assert.ok((await page.textContent("#receipt-fields")).startsWith(`Fill${openId}Status`));
  assert.equal(await page.getAttribute("#receipt-proof", "download"), `fill-${openId}.json`);
});

test("shows no price of the previous market while the next one loads", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.waitForText("#last-price", "0.70");
  await tab.page.locator("#chart[data-candle-count]").waitFor();
  await tab.page.route(/markets\/1\//, () => {});
  await tab.page.selectOption("#market", "COIN1/USD");
  assert.equal(await tab.page.textContent("#last-price"), "–");
  assert.equal(await tab.page.getAttribute("#chart", "data-candle-count"), null);
});
