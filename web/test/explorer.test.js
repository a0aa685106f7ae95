// An auditor finds blocks, receipts, fills and accounts, by a search or by a URL.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support.js";

const cluster = new Cluster();

/** Returns the settled fill of `lotCount` lots at 100 USD, which account `buyer` takes from 90. */
async function createFill(buyer, lotCount) {
  const terms = `--market 0 --price-ticks 100000 --quantity-lots ${lotCount}`;
  cluster.runCommand(`order place --account 90 --side sell ${terms}`);
  cluster.runCommand(`order place --account ${buyer} --side buy ${terms}`);
  const page = await cluster.waitForJson(`accounts/${buyer}/fills`, ({ fills }) => fills?.length);
  return page.fills[0];
}

test("a fill's URL shows what its receipt binds", async (context) => {
  const [fill, tab] = [await createFill(91, 1500), await cluster.openTab(context)];
  await tab.page.goto(`${cluster.url}/#/fills/${fill.id}`);
  await tab.page.reload();
  await tab.waitForText("#record[open]", "StatussettledMarketCOIN0/USD");
  const rows = await tab.page.$$eval("#record tbody tr", (rows) =>
    rows.map((row) => [...row.cells].map((cell) => cell.textContent).join("|")),
  );
  assert.deepEqual(rows, [
    `${fill.id}|91|taker, buy|100.000|150 USD|1.5 COIN0|0.00075 COIN0`,
    `${fill.id}|90|maker, sell|100.000|1.5 COIN0|150 USD|0.03 USD`,
  ]);
  await tab.waitForText("#record", /Deadline20\d\d-.* UTC, \d+\.\d s after that block/);
  await tab.page.click(`#record a[href="#/blocks/${fill.height}"]`);
  await tab.waitForText("#record", `Receipts (1)0/${fill.receipt_sequence}`);
  await tab.page.goBack();
  await tab.waitForText("#record-title", `Fill ${fill.id}`);
  await tab.page.keyboard.press("Escape");
  await tab.page.waitForURL(`${cluster.url}/`);
});

test("the search field finds each kind of record", async (context) => {
  const [fill, owner] = [await createFill(92, 2), await cluster.createOwner()];
  const { height } = cluster.runCommand(`account lock --asset 0 --amount 5 --key ${owner.file}`);
  const tab = await cluster.openTab(context);
  await tab.waitForText("#cluster", "Block");
  await cluster.getJson(`accounts/${owner.account}?min_height=${height}`);
  const { page } = tab;
  await tab.search(`block ${height}`);
  const digest = (await page.getAttribute("#record a[href*=transactions]", "href")).slice(-64);
  for (const [query, choice, expected] of [
    [` ${fill.id} `, null, "0.2 USD0.002 COIN0"],
    [`Receipt 0/${fill.receipt_sequence}`, null, "0.2 USD0.002 COIN0"],
    ["account 92", null, new RegExp(`${fill.id}.*COIN0/USDbuy100.0000.0020.000001 COIN0settled`)],
    [fill.height, "block", `Receipts (1)0/${fill.receipt_sequence}`],
    [owner.publicKey.toUpperCase(), "owner", `Account${owner.account}As of`],
    [digest, "transaction", `executedFinal in block${height}`],
    ["account 4000000", null, "account 4000000 was not found"],
    ["<img src=x>", null, "Enter a block's height"],
  ]) {
    await page.keyboard.press("Escape");
    await tab.search(query);
    if (choice) await page.locator("#record a", { hasText: choice }).click();
    await tab.waitForText("#record[open]", expected);
  }
  await page.goto(`${cluster.url}/#/blocks/../../openapi.json`);
  await tab.waitForText("#record-title", "Unknown address");
});

test("an account's fills show times and fees, and reach back to the first", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  for (let index = 0; index < 70; index++) cluster.placeOrder(90, "sell", 100_000, 1);
  await page.selectOption("#market", "COIN1/USD");
  await page.fill("[name=quantity]", "0.07");
  await tab.placeOrder("100");
  await page.locator('#fills [data-fill-id="0-1-70"] .settled').waitFor();
  await tab.waitForText("#fills tbody tr", /\d\d:\d\d:\d\dCOIN1\/USDbuy100.0000.0010.000001 COIN1/);
  for (const link of ["#older-fills", "#older-trades"]) {
    await page.click(link);
    const ids = [];
    for (const firstId of ["0-1-70", "0-1-20"]) {
      await tab.waitForText("#record tbody a", firstId);
      ids.push(...(await page.locator("#record tbody a").allTextContents()));
      if (ids.length < 70) await page.locator("#record").getByText("Older fills").click();
    }
    assert.deepEqual(
      ids,
      Array.from({ length: 70 }, (_, index) => `0-1-${70 - index}`),
    );
    await tab.waitForText("#record", "no older fill");
    await page.keyboard.press("Escape");
  }
  assert.equal(await page.getAttribute("#older-fills", "href"), `#/accounts/${trader.account}`);
});

test("shows the error of a gateway that waits 10 s for an archive", async (context) => {
  const tab = await cluster.openTab(context);
  const json = { code: "unavailable", message: "no archive supplied block 1 in 10s" };
  await tab.page.route(/v1\/blocks\/1$/, async (route) => {
    await sleep(10_100);
    await route.fulfill({ status: 503, json });
  });
  await tab.search("block 1");
  await tab.waitForText("#record[open]", json.message);
});

test("shows a receipt's whole amounts at 390 px", async (context) => {
  cluster.placeOrder(90, "sell", 313_313, 1);
  cluster.placeOrder(91, "buy", 313_313, 1);
  const tab = await cluster.openTab(context, undefined, { viewport: { width: 390, height: 800 } });
  await tab.page.evaluate(() => (location.hash = "/fills/0-1-1"));
  await tab.waitForText("#record[open]", "Less a fee of");
  const cutTexts = await tab.page.$$eval("#record td", (cells) => {
    const { right } = document.querySelector("#record").getBoundingClientRect();
    const hasSplitWord = (cell) =>
      [...(cell.firstChild.data ?? "").matchAll(/[\d.]+/g)].some(({ index, 0: word }) => {
        const range = new Range();
        range.setStart(cell.firstChild, index);
        range.setEnd(cell.firstChild, index + word.length);
        return range.getClientRects().length > 1;
      });
    const isCut = (cell) =>
      hasSplitWord(cell) ||
      cell.scrollWidth > cell.clientWidth ||
      cell.getBoundingClientRect().right > right;
    return cells.filter(isCut).map((cell) => cell.textContent);
  });
  assert.deepEqual(cutTexts, []);
});

test("a receipt offers a proof, and says how to check it", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.search("0/0");
  await tab.waitForText(
    "#record",
    /the gateway's claim.*Download the proof.*--genesis genesis.json/,
  );
});

test("a number that is out of range finds no record", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.search("account 99999999999");
  await tab.waitForText("#record", "there is no such record");
});
