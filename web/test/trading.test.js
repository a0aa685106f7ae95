// One user action sends one request, and a panel shows only what the user selected last.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, holdResponses } from "./support.js";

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
  await clickTwice(page, buttons.first(), () => tab.waitForText("#orders", "closed"));
  await tab.waitForPolls(/ticker/);
  assert.equal(cluster.countOpenOrders(trader), 2);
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
  assert.equal(await page.textContent("#record-title"), `Fill ${openId}`);
  assert.match(await page.textContent("#record table"), new RegExp(`fee of${openId}91taker`));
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

test("places a stop with a take-profit, and buys for an amount", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  await page.selectOption("#market", "COIN1/USD");
  await page.click(".sides label:has([value=sell])");
  await page.selectOption("[name=timeInForce]", "stop");
  await page.fill("[name=trigger]", "95");
  for (const [takeProfit, expectedText] of [
    ["94", /the stop of a sell must be below its take-profit/],
    ["20000", /Accepted: 0.000 filled, 1.000 waiting[^]*price must be from.*take-profit\)/],
    ["110", /waiting \(sell 1.000 COIN1.USD at 90.000, stop 95.000\)\sAccepted.*take-profit/],
  ]) {
    await page.fill("[name=takeProfit]", takeProfit);
    await tab.placeOrder("90");
    await tab.waitForText("#ticket-result", expectedText);
  }
  assert.equal(cluster.countOpenOrders(trader), 3);
  const stops = page.locator("#orders tr", { hasText: "90.000, stop 95.000" });
  await stops.nth(1).waitFor();

  const buyer = await cluster.openTraderTab(context);
  await buyer.page.selectOption("#market", "COIN1/USD");
  await buyer.page.selectOption("[name=timeInForce]", "amount");
  assert.equal(await buyer.page.inputValue("[name=quantity]"), "");
  await buyer.page.fill("[name=quantity]", "55.1");
  await buyer.tab.placeOrder("110");
  await buyer.tab.waitForText("#ticket-result", "Accepted: 0.500 filled for 55 USD");
  await tab.movePointerAway();
  await stops.nth(1).waitFor({ state: "detached" });
  await stops.getByRole("button").click();
  await tab.waitForText("#ticket-result", "Cancelled: sell COIN1/USD at 90.000, stop 95.000");
  assert.equal(cluster.countOpenOrders(trader), 1);
});
