// The page works with a pointer, with a keyboard alone, and on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support.js";

const PHONE = { viewport: { width: 375, height: 667 }, isMobile: true, hasTouch: true };
const MAX_TAB_COUNT = 60;
const cluster = new Cluster();

const listPrices = (page) => page.locator("#bids .level :first-child").allTextContents();

/** Presses Tab until the focus is on `selector`. */
async function tabTo(page, selector) {
  for (let count = 0; count < MAX_TAB_COUNT; count++) {
    await page.keyboard.press("Tab");
    if (await page.evaluate((target) => document.activeElement.matches(target), selector)) return;
  }
  assert.fail(`${MAX_TAB_COUNT} presses of Tab do not reach ${selector}`);
}

test("the book scrolls, marks the user's orders, and holds still under the pointer", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  for (let ticks = 101; ticks <= 130; ticks++) cluster.placeOrder(90, "buy", ticks);
  await tab.placeOrder("0.1");
  const ownLevel = page.locator("#bids .level.own");
  assert.equal(await ownLevel.getAttribute("title"), "Your orders: 1.000");
  const bestLevel = page.locator("#bids .level", { hasText: "0.130" });
  await bestLevel.hover();
  const [prices, box] = [await listPrices(page), await bestLevel.boundingBox()];
  cluster.placeOrder(91, "sell", 130);
  cluster.placeOrder(90, "buy", 135);
  await tab.waitForText("#spread", "0.135");
  assert.deepEqual([await listPrices(page), await bestLevel.boundingBox()], [prices, box]);
  assert.equal(await bestLevel.textContent(), "0.130––");
  await page.mouse.wheel(0, 2000);
  await page.waitForFunction(() => document.querySelector("#bids").scrollTop > 200);
  await ownLevel.click();
  assert.equal(await page.inputValue("[name=price]"), "0.100");
  await tab.movePointerAway();
  await tab.waitForText("#bids .level:first-child", "0.135");
});

test("trades hold still under the pointer", async (context) => {
  const tab = await cluster.openTab(context);
  const firstRow = tab.page.locator("#trades tbody tr").first();
  await firstRow.hover();
  const fillId = await firstRow.getAttribute("data-fill-id");
  cluster.placeOrder(91, "sell", 135);
  await tab.page.locator("#trades .held").waitFor();
  assert.equal(await firstRow.getAttribute("data-fill-id"), fillId);
  await tab.movePointerAway();
  await tab.waitForText("#trades tbody tr:first-child", "0.135");
});

test("a keyboard alone loads a key, locks, trades, cancels and opens a receipt", async (context) => {
  const [owner, tab] = [await cluster.createOwner(), await cluster.openTab(context)];
  const { page } = tab;
  const { keyboard } = page;
  await page.locator("#key-details[open]").waitFor();
  await tab.waitForText("#bids", "0.129");
  await tabTo(page, "[name=seed]");
  await keyboard.type(`${owner.seed}\n`);
  await tab.waitForText("#ticket-result", "Loaded the key");
  await tabTo(page, "button[value=lock]");
  await keyboard.press("Enter");
  await tabTo(page, "[name=amount]");
  await keyboard.type("50\n");
  await tab.waitForText("#balances", "USD50.000");
  await tabTo(page, "#book");
  for (const key of ["ArrowDown", "ArrowDown", "ArrowDown", "ArrowUp", "Enter"])
    await keyboard.press(key);
  assert.equal(await page.inputValue("[name=price]"), "0.128");
  await tabTo(page, "#submit");
  await keyboard.press("Enter");
  await tab.waitForText("#orders", "0.128");
  await tabTo(page, "#orders button");
  await keyboard.press("Enter");
  await tab.waitForText("#ticket-result", "Cancelled");
  await tabTo(page, "#trades-area");
  for (const key of ["ArrowDown", "Enter"]) await keyboard.press(key);
  await page.locator("#receipt-proof").waitFor();
  await tabTo(page, "#receipt-proof");
  await keyboard.press("Escape");
  await tabTo(page, "#intervals button:last-child");
  await Promise.all([page.waitForRequest(/interval_s=86400/), keyboard.press("Enter")]);
  await tabTo(page, "#chart");
});

test("every panel and button fits 1440 x 700", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  await tab.waitForText("#balances", "USD");
  const listOverflows = (elements) =>
    elements.flatMap((element) => {
      const { right, bottom } = element.getBoundingClientRect();
      const isClipped =
        element.scrollWidth > element.clientWidth + 1 ||
        element.scrollHeight > element.clientHeight + 1;
      return isClipped || right > innerWidth || bottom > innerHeight ? [element.id] : [];
    });
  assert.deepEqual(await page.$$eval("section, #submit, #funds-buttons", listOverflows), []);
});

test("a phone trades by touch, with no horizontal scrolling", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context, undefined, PHONE);
  await page.locator("#bids .level", { hasText: "0.129" }).tap();
  await page.tap(".sides label:has([value=sell])");
  await page.tap("#submit");
  await tab.waitForText("#ticket-result", "0.001 filled, 0.999 resting");
  await page.tap("#orders button");
  await tab.waitForText("#ticket-result", "Cancelled");
  const { y, height } = await page.locator("#ticket-result").boundingBox();
  assert.ok(y >= 0 && y + height <= PHONE.viewport.height + 1);
  await page.tap("#fills tr:has(.settled)");
  await page.locator("#receipt-proof").waitFor();
  const widths = await page.evaluate(() => [document.documentElement.scrollWidth, innerWidth]);
  assert.deepEqual(widths, [PHONE.viewport.width, PHONE.viewport.width]);
});

test("a tap on the message bar does not press the button under it", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context, undefined, PHONE);
  await tab.placeOrder();
  await tab.waitForText("#ticket-result", "Accepted");
  await page.locator("#submit:not([aria-disabled]):enabled").waitFor();
  await page.$eval("#submit", (button) =>
    scrollBy(0, button.getBoundingClientRect().bottom - innerHeight),
  );
  const { x, y, width, height } = await page.locator("#submit").boundingBox();
  const point = [x + width / 2, y + height - 4];
  const getTargetId = (point) => document.elementFromPoint(...point).id;
  assert.equal(await page.evaluate(getTargetId, point), "ticket-result");
  await page.touchscreen.tap(...point);
  await tab.waitForPolls(/v1\/status/);
  assert.equal(cluster.countOpenOrders(trader), 1);
});

test("the order button keeps the focus, and open orders keep their order", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  for (const price of ["0.002", "0.003", "0.001"]) {
    await page.fill("[name=price]", price);
    await page.locator("#submit:not([aria-disabled]):enabled").press("Enter");
    await tab.waitForText("#orders", price);
    assert.equal(await page.evaluate(() => document.activeElement.id), "submit");
  }
  const prices = await page.locator("#orders td:nth-child(3)").allTextContents();
  assert.deepEqual(prices, ["0.003", "0.002", "0.001"]);
});

test("every chart button fits 320 px", async (context) => {
  const viewport = { width: 320, height: 568 };
  const { page } = await cluster.openTab(context, undefined, { ...PHONE, viewport });
  const { x, width } = await page.locator("#intervals button").last().boundingBox();
  assert.ok(x + width <= viewport.width - 4, `the last button ends at ${x + width} px`);
});
