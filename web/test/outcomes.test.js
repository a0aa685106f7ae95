// The page reports an order's true outcome, whatever happens to the responses.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cluster, RESPONSE_FAULTS, runBexley, sendBadGateway } from "./support.js";

const RELAY = /v1\/requests/;
const cluster = new Cluster(" --standby-validators 4");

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

test("reports an order whose resend by the browser is rate limited", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  const refusal = { status: 429, json: { code: "rate_limited", reason: null, message: "retry" } };
  await page.route(RELAY, (route) => route.fetch().then(() => route.fulfill(refusal)), {
    times: 1,
  });
  await tab.placeOrder();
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
  const message = "the account is above its allowance";
  const json = { code: "rate_limited", reason: "allowance_exceeded", message };
  await page.route(RELAY, (route) => route.fulfill({ status: 429, json }));
  await tab.placeOrder();
  await tab.waitForText("#ticket-result:not(.failure)", json.message);
  await tab.waitForText("#ticket-result.failure", /Not placed.*above its allowance/);
});

test("takes no refusal as final while a copy of the order can execute", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  for (const [index, json] of [
    { code: "rate_limited", reason: "allowance_exceeded", message: "retry" },
    { code: "request_refused", reason: "overloaded", message: "retry" },
  ].entries()) {
    const refuse = (route) => route.fetch().then(() => route.fulfill({ status: 429, json }));
    await page.route(RELAY, refuse, { times: 1 });
    await tab.placeOrder(`0.00${index + 1}`);
    await tab.waitForText("#ticket-result", new RegExp(`^Accepted.*0.00${index + 1}\\)|^retry`));
    assert.match(await page.textContent("#ticket-result"), /^Accepted/);
  }
  assert.equal(cluster.countOpenOrders(trader), 2);
});

test("says what happened to a cancelled order, and to an order of a revoked key", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  await tab.placeOrder();
  await tab.waitForText("#ticket-result", "Accepted");
  await page.route(
    RELAY,
    (route) => {
      cluster.runCommand(`order cancel-all --account ${trader.account}`);
      return route.continue();
    },
    { times: 1 },
  );
  await page.click("#orders button");
  await tab.waitForText("#ticket-result", /No longer open: buy .* had already filled or been/);
  cluster.runCommand(
    `account revoke-key --account ${trader.account} --public-key ${trader.publicKey}`,
  );
  await cluster.waitForMatchers();
  await tab.placeOrder();
  await tab.waitForText("#ticket-result.failure", /Not placed.*this key has been revoked/);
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

test("claims no cancellation of an own order that it did not reach", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(trader.account, "sell", 900);
  cluster.placeOrder((await cluster.createTrader()).account, "sell", 899);
  await tab.waitForText("#orders", "0.900");
  await page.selectOption("[name=timeInForce]", "ioc");
  await page.fill("[name=quantity]", "0.001");
  await tab.placeOrder("0.9");
  await tab.waitForText("#ticket-result", "Accepted");
  assert.doesNotMatch(await page.textContent("#ticket-result"), /own orders/);
  assert.equal(cluster.countOpenOrders(trader), 1);
  cluster.runCommand(`order cancel-all --account ${trader.account}`);
});

test("places a tab's orders in one session", async (context) => {
  const { trader, tab } = await cluster.openTraderTab(context);
  for (const price of ["0.011", "0.012"]) {
    await tab.placeOrder(price);
    await tab.waitForText("#ticket-result", new RegExp(`Accepted.*${price}`));
  }
  const path = `accounts/${trader.account}/sessions`;
  const { orders } = await cluster.waitForJson(path, (it) => it.orders.length === 2);
  assert.equal(orders[0].session_id, orders[1].session_id);
});

test("shows an unfilled order and a cancelled own order, inside the viewport", async (context) => {
  const viewport = { width: 1280, height: 800 };
  const { trader, tab, page } = await cluster.openTraderTab(context, undefined, { viewport });
  cluster.placeOrder(trader.account, "sell", 900);
  await tab.waitForText("#orders", "0.900");
  await page.selectOption("[name=timeInForce]", "ioc");
  await tab.placeOrder("0.9");
  await tab.waitForText("#ticket-result", /Not filled: .* cancelled 1 of your own orders/);
  await page.evaluate(() => scrollTo(0, 480));
  assert.ok((await page.locator("#ticket-result").boundingBox()).y >= 0);
  await tab.placeOrder("");
  assert.equal(await page.textContent("#ticket-result"), "");
});

test("new trades do not scroll the page", async (context) => {
  const tab = await cluster.openTab(context, undefined, { viewport: { width: 1280, height: 800 } });
  for (let tradeCount = 1; tradeCount <= 8; tradeCount++) {
    cluster.placeOrder(90, "sell", 700);
    cluster.placeOrder(91, "buy", 700);
    await tab.page
      .locator("#trades .settled")
      .nth(tradeCount - 1)
      .waitFor();
    if (tradeCount === 5) await tab.page.evaluate(() => scrollTo(0, 480));
  }
  assert.equal(await tab.page.evaluate(() => scrollY), 480);
});

test("an expired receipt shows no payment, even without its proof", async (context) => {
  const tab = await cluster.openTab(context);
  cluster.placeOrder(90, "sell", 700);
  cluster.placeOrder(91, "buy", 700);
  await tab.page.route(/\/proof/, sendBadGateway);
  await tab.page.route(/v1\/receipts/, async (route) => {
    const json = await (await route.fetch()).json();
    for (const item of [json, ...json.fills]) item.status = "expired";
    await route.fulfill({ json });
  });
  await tab.search("0-0-1");
  await tab.waitForText("#record[open]", /Nothing was paid.*Did not pay.*none.*No proof yet/);
});

test("verifies the account's fills, and marks one that differs from its proof", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(90, "sell", 700);
  cluster.placeOrder(trader.account, "buy", 700);
  await tab.movePointerAway();
  await page.locator("#fills .settled.verified").waitFor();
  await page.route(/v1\/(receipts|accounts\/\d+\/fills)/, async (route) => {
    const json = await (await route.fetch()).json();
    for (const fill of json.fills) fill.quantity_lots = "2";
    await route.fulfill({ json });
  });
  await page.reload();
  await page.locator("#fills .unproven").click();
  await tab.waitForText("#receipt-verification.failure", "the proof has quantity_lots 1, not 2");
});

test("a proof verifies from genesis alone after a change of the validators", async (context) => {
  cluster.runCommand("admin rotate-validators");
  cluster.placeOrder(90, "sell", 700, 1);
  cluster.placeOrder(91, "buy", 700, 1);
  const tab = await cluster.openTab(context);
  await tab.search("0-1-1");
  const [download] = await Promise.all([
    tab.page.waitForEvent("download"),
    tab.page.click("#receipt-proof"),
  ]);
  await tab.waitForText("#receipt-verification", "Verified in this browser: fill 0-1-1 is settled");
  const directory = join(cluster.directory, "verifier");
  cpSync(join(cluster.directory, "genesis.json"), join(directory, "genesis.json"));
  const commandArguments = ["proof", "verify", await download.path(), "--genesis", "genesis.json"];
  assert.equal(runBexley(directory, ...commandArguments).outcome, "settled");
});
