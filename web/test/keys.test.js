// The key never leaves the page, and the page trades only the account that the user chose.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cluster, TIMEOUT_MS, holdResponses } from "./support.js";

const cluster = new Cluster();

/** Makes the gateway of `page` offer the issuer's key, as that of `bexley demo` does. */
function offerDemoKey(page, released) {
  const seed = readFileSync(join(cluster.directory, "keys/issuer.key"), "utf8").trim();
  return page.route(/demo-key/, async (route) => {
    await released;
    await route.fulfill({ json: { seed } });
  });
}

const SYNCING = { status: 503, json: { code: "syncing", message: "the gateway is syncing" } };
const FAILED_STARTS = {
  "the gateway syncs": (page) => page.route(/\/v1\//, (route) => route.fulfill(SYNCING)),
  "a script does not load": (page) => page.route(/main\.js/, (route) => route.abort()),
};
for (const [cause, prepare] of Object.entries(FAILED_STARTS)) {
  test(`sends no key while ${cause}`, async (context) => {
    const [tab, key, requests] = [await cluster.openTab(context, prepare), cluster.createKey(), []];
    tab.page.on("request", (request) => requests.push(request.url() + request.postData()));
    await tab.submitKey(key);
    await tab.page.$eval("#key-form", (form) => form.submit());
    await tab.page.goto(`${cluster.url}/icon.svg`).catch(() => {});
    assert.ok(requests.length > 0);
    assert.deepEqual(
      requests.filter((text) => text.includes(key.seed)),
      [],
    );
  });
}

test("asks for a key if the gateway has no demo key", async (context) => {
  const { page } = await cluster.openTab(context);
  await page.locator("#key-details[open]").waitFor();
  assert.ok(await page.isDisabled("#submit"));
  assert.ok(await page.isHidden("#load-demo-key"));
});

test("refuses a wrong or expired key, and unloads the previous one", async (context) => {
  const expired = await cluster.createTrader(" --lifetime-s 3");
  const { trader, tab, page } = await cluster.openTraderTab(context);
  await page.waitForTimeout(3000);
  for (const [key, message] of [
    [{ ...trader, account: 99 }, "not the owner key or a trading key of account 99"],
    [{ seed: trader.seed }, "this key owns no account"],
    [{ ...trader, account: "../status" }, "the account is not a number"],
    [expired, /expired|not the owner key or a trading key of account \d$/],
  ]) {
    await tab.submitKey(key);
    await tab.waitForText("#ticket-result.failure", message);
    assert.ok(await page.isDisabled("#submit"));
    assert.equal(await page.textContent("#account-name"), "");
    assert.equal(await page.inputValue("[name=account]"), String(key.account ?? ""));
  }
});

test("a reload keeps the account and the market, and loads no demo key", async (context) => {
  const [trader, tab] = [
    await cluster.createTrader(),
    await cluster.openTab(context, offerDemoKey),
  ];
  const { page } = tab;
  await tab.waitForText("#balances", "USD90000.0000.00010000.000");
  await tab.loadKey(trader);
  await page.selectOption("#market", "COIN1/USD");
  await page.reload();
  await tab.waitForPolls(/ticker/);
  assert.ok(await page.isDisabled("#submit"));
  assert.equal(await page.textContent("#account-name"), `Account ${trader.account}, read-only`);
  assert.equal(await page.inputValue("#market"), "COIN1/USD");
  const storage = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  assert.ok(!storage.includes(trader.seed));
  await page.click("#load-demo-key");
  await tab.waitForText("#account-name", ", demo");
});

test("each demo visitor gets an account, and keeps it after a reload", async (context) => {
  const tabs = await Promise.all([0, 1].map(() => cluster.openTab(context, offerDemoKey)));
  const readName = async (tab) => {
    await tab.waitForText("#balances", "COIN0900.0000.000100.000");
    return tab.page.textContent("#account-name");
  };
  const names = await Promise.all(tabs.map(readName));
  assert.notEqual(names[0], names[1]);
  await tabs[0].page.reload();
  assert.equal(await readName(tabs[0]), names[0]);
});

test("a slow demo key does not replace the user's key", async (context) => {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  const trader = await cluster.createTrader();
  const tab = await cluster.openTab(context, (page) => offerDemoKey(page, released));
  await tab.loadKey(trader);
  release();
  await tab.waitForPolls(/ticker/);
  assert.equal(await tab.page.textContent("#account-name"), `Account ${trader.account}`);
});

test("a slow load does not replace a later key", async (context) => {
  const [first, second] = [await cluster.createTrader(), await cluster.createTrader()];
  const tab = await cluster.openTab(context);
  await tab.waitForState("live");
  const { held, release } = await holdResponses(tab.page, `**/accounts/${first.account}`);
  await tab.submitKey(first);
  await held;
  await tab.loadKey(second);
  release();
  await tab.waitForPolls(/ticker/);
  assert.equal(await tab.page.textContent("#account-name"), `Account ${second.account}`);
});

test("two tabs open one demo account, even if a read fails", async (context) => {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  const { page } = await cluster.openTab(context, (page) => offerDemoKey(page, released));
  const otherPage = await page.context().newPage();
  otherPage.setDefaultTimeout(TIMEOUT_MS);
  await offerDemoKey(otherPage, released);
  // A write to localStorage can reach another tab late. Here it never does.
  await page.evaluate(() => (Storage.prototype.getItem = () => null));
  await otherPage.addInitScript(() => (Storage.prototype.getItem = () => null));
  await otherPage.goto(cluster.url);
  await page.context().route(/v1\/rules/, (route) => route.abort(), { times: 1 });
  release();
  const readName = (page) => page.locator("#account-name", { hasText: "demo" }).textContent();
  assert.equal(await readName(page), await readName(otherPage));
});
