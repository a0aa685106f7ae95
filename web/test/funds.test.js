// An owner locks, unlocks and withdraws, each once, and reads every message in the market's units.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, RESPONSE_FAULTS, holdResponses, sendBadGateway } from "./support.js";

const RELAY = /v1\/transactions$/;
const cluster = new Cluster();

const openOwnerTab = async (context) => cluster.openTraderTab(context, await cluster.createOwner());

async function openLockedOwnerTab(context) {
  const opened = await openOwnerTab(context);
  await opened.tab.moveFunds("Lock", { amount: "10" });
  await opened.tab.waitForText("#ticket-result", "Locked 10 USD");
  await cluster.waitForMatchers();
  return opened;
}

function getAvailableAtoms({ account }) {
  return cluster.runCommand(`account show --account ${account}`).account.balances[0].available;
}

/** Accepts the adjacent dates too, because the test may run at midnight. */
function waitForLockEnd(tab, dayCount) {
  const formatDate = (offset) =>
    new Date(Date.now() + (dayCount + offset) * 86_400_000).toLocaleDateString("en-GB");
  return tab.waitForText("#lock-deadline", new RegExp([-1, 0, 1].map(formatDate).join("|")));
}

test("locks, trades, unlocks and withdraws", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  await tab.moveFunds("Lock", { amount: "60.5", days: "3" });
  await tab.waitForText("#ticket-result", "Locked 60.5 USD");
  await tab.waitForText("#balances", "USD60.5000.00039.500");
  await waitForLockEnd(tab, 3);
  await tab.waitForText("#submit", "Sign and place order");
  await cluster.waitForMatchers();
  await tab.placeOrder("135");
  await tab.waitForText("#ticket-result", "it needs 135 USD, but only 60.5 USD is tradable");
  await tab.placeOrder("10");
  await tab.waitForText("#balances", "USD50.50010.00039.500");
  await tab.moveFunds("Unlock", { amount: "51" });
  await tab.waitForText(
    "#funds[open] #funds-error",
    "it needs 51 USD, but only 50.5 USD is tradable",
  );
  await page.click("#funds-all");
  await page.waitForFunction(() => document.querySelector("#funds-amount").value === "50.5");
  await page.click("#funds-submit");
  await tab.waitForText("#ticket-result", "Unlocked 50.5 USD");
  await tab.moveFunds("Withdraw", { amount: "91", destination: "bank" });
  await tab.waitForText(
    "#funds[open] #funds-error",
    "it needs 91 USD, but only 90 USD is unlocked",
  );
  await page.selectOption("#funds-asset", "1");
  assert.equal(await page.inputValue("#funds-amount"), "");
  await page.keyboard.press("Escape");
  // Without the balance, the ledger refuses the amount.
  await page.route(/min_height/, sendBadGateway, { times: 1 });
  await tab.moveFunds("Withdraw", { amount: "91", destination: "bank" });
  await tab.waitForText("#ticket-result", "it needs 91 USD, but only 90 USD is unlocked");
  await tab.moveFunds("Withdraw", { amount: "89.25", destination: "Zürich <b>" });
  await tab.waitForText("#ticket-result", "Withdrew 89.25 USD to Zürich <b>, in block");
  assert.equal(getAvailableAtoms(trader), "750000");
  await tab.moveFunds("Lock", { amount: "0", days: "800" });
  await tab.waitForText("#ticket-result", "Extended the lock");
  await waitForLockEnd(tab, 800);
});

test("a first order locks the funds, and a withdrawal unlocks what it needs", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  await tab.waitForText("#submit", "Lock my funds and place order");
  await page.route(RELAY, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tab.placeOrder("10");
  await tab.waitForText("#ticket-result", "Accepted: 0.000 filled, 1.000 resting");
  await tab.waitForText("#lock-deadline", "Locked automatically");
  await tab.moveFunds("Withdraw", { amount: "91", destination: "bank" });
  await tab.waitForText("#funds[open] #funds-error", "it needs 91 USD, but only 90 USD is free");
  await page.keyboard.press("Escape");
  await tab.moveFunds("Withdraw", { amount: "30", destination: "bank" });
  await tab.waitForText("#ticket-result", "Withdrew 30 USD");
  await tab.waitForText("#balances", "USD60.00010.0000.000");
  page.on("dialog", (dialog) => dialog.accept());
  await cluster.runWhilePaused("matcher", async () => {
    await page.click("#end-lock");
    await tab.waitForText("#ticket-result", "Ended the lock");
  });
  await tab.waitForText("#lock-deadline", "Locked until about");
  assert.equal(getAvailableAtoms(trader), "0");
});

test("a trading key is told that its account has no locked funds", async (context) => {
  const [owner, key] = [await cluster.createOwner(), cluster.createKey()];
  cluster.runCommand(`account add-key --key ${owner.file} --public-key ${key.publicKey}`);
  await cluster.waitForJson(`accounts/${owner.account}`, (it) => it.trading_keys?.length);
  const { tab } = await cluster.openTraderTab(context, { ...key, account: owner.account });
  await tab.placeOrder("1");
  await tab.waitForText("#ticket-result.failure", /Lock|tradable/);
});

test("keeps the dialog open on invalid input, and sends nothing", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  for (const [button, fields, message] of [
    ["Withdraw", { amount: "1 5", destination: "bank" }, "not a decimal number"],
    ["Withdraw", { amount: "0.0000001", destination: "bank" }, "not a multiple of 0.000001"],
    ["Withdraw", { amount: "1", destination: " " }, "the destination must have 1 to 128 bytes"],
    ["Withdraw", { amount: "1", destination: "a\u{1d173}" }, "an invisible one"],
    ["Withdraw", { amount: "1", destination: "a\u{fe0f}" }, "an invisible one"],
    ["Unlock", { amount: "0" }, "the amount is zero"],
    ["Lock", { amount: "1", days: "0" }, "days must be from 1"],
  ]) {
    await tab.moveFunds(button, fields);
    await tab.waitForText("#funds[open] #funds-error", message);
    await page.keyboard.press("Escape");
  }
  assert.equal((await cluster.getJson(`accounts/${trader.account}`)).next_nonce, "0");
});

test("withdraws once, whatever happens to the first response", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  for (const [name, failResponse] of Object.entries(RESPONSE_FAULTS)) {
    await page.route(RELAY, (route) => route.fetch().then(() => failResponse(route)), { times: 1 });
    await tab.moveFunds("Withdraw", { amount: "10", destination: name });
    await tab.waitForText("#ticket-result:not(.failure)", `Withdrew 10 USD to ${name}`);
  }
  assert.equal(getAvailableAtoms(trader), "60000000");
});

test("withdraws once if the browser's own resend is rate limited", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  const refusal = { status: 429, json: { code: "rate_limited", message: "retry" } };
  await page.route(RELAY, (route) => route.fetch().then(() => route.fulfill(refusal)), {
    times: 1,
  });
  await tab.moveFunds("Withdraw", { amount: "10", destination: "bank" });
  await tab.waitForText("#ticket-result:not(.failure)", "Withdrew 10 USD");
  assert.equal(getAvailableAtoms(trader), "90000000");
});

test("allows no second withdrawal while the outcome of one is unknown", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  await page.route(RELAY, sendBadGateway);
  await tab.moveFunds("Withdraw", { amount: "10", destination: "bank" });
  await tab.waitForText("#ticket-result", "may have executed");
  assert.ok(await page.isDisabled("button[value=withdraw]"));
  await page.unroute(RELAY);
  await tab.waitForText("#ticket-result", "Withdrew 10 USD");
  assert.equal(getAvailableAtoms(trader), "90000000");
});

test("a withdrawal expires after a minute", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  await page.route(/v1\/status/, async (route) => {
    const json = await (await route.fetch()).json();
    const server_time_us = String(BigInt(json.server_time_us) - 70_000_000n);
    await route.fulfill({ json: { ...json, server_time_us, settlement_time_us: "0" } });
  });
  await tab.moveFunds("Withdraw", { amount: "10", destination: "bank" });
  await tab.waitForText("#ticket-result.failure", "did not reach the validators in time");
  assert.equal(getAvailableAtoms(trader), "100000000");
});

test("only the issuer reads a destination, unless the page has said otherwise", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  const withdraw = async (amount, destination, expectedText) => {
    await page.click("button[value=withdraw]");
    await tab.waitForText("#funds-privacy", expectedText);
    await page.keyboard.press("Escape");
    await tab.moveFunds("Withdraw", { amount, destination });
    await tab.waitForText("#ticket-result", `Withdrew ${amount} USD`);
    const isOwn = (it) => it.account === trader.account && it.amount === `${amount}000000`;
    const feed = await cluster.waitForJson("withdrawals?asset=0", (it) =>
      it.withdrawals?.some(isOwn),
    );
    return feed.withdrawals.find(isOwn);
  };
  const { digest, destination } = await withdraw("10", "Köln 1203", "Only the issuer");
  assert.match(destination, /^encrypted:[0-9a-f]+$/);
  assert.match(JSON.stringify(cluster.runCommand(`withdrawal show ${digest}`)), /"Köln 1203"/);

  await page.route(/v1\/assets/, async (route) => {
    const assets = await (await route.fetch()).json();
    await route.fulfill({ json: assets.map((asset) => ({ ...asset, encryption_key: null })) });
  });
  await page.reload();
  await tab.loadKey(trader);
  assert.equal((await withdraw("20", "bank", "public for ever")).destination, "bank");
});

test("a trading key moves no funds, and gets the market's limits in units", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  assert.ok(await page.isDisabled("button[value=withdraw]"));
  assert.ok(await page.isVisible("#funds-note"));
  await tab.placeOrder("10000.001");
  await tab.waitForText("#ticket-result", "the price must be from 0.001 to 10000.000 USD");
  cluster.passProposal("set-market-limits --market 0 --min-notional 2500000");
  const { height } = cluster.passProposal("set-reference-price --market 0 --price-ticks 100000");
  await cluster.waitForMatchers(height);
  await tab.placeOrder("1");
  await tab.waitForText("#ticket-result", "an order must be worth at least 2.5 USD");
  await tab.placeOrder("200");
  await tab.waitForText("#ticket-result", /the limit is now \d+\.\d{3} USD/);
});

test("reports a withdrawal that had no outcome before a reload", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  await page.route(RELAY, (route) =>
    route
      .fetch()
      .then(() => route.abort())
      .catch(() => {}),
  );
  await tab.moveFunds("Withdraw", { amount: "30", destination: "bank" });
  await tab.waitForText("#ticket-result", "may have executed");
  page.on("dialog", (dialog) => dialog.accept());
  await page.reload();
  await tab.waitForText("#ticket-result", /may have executed.*withdraw 30 USD/);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /bank|62616e6b/);
  await tab.loadKey(trader);
  await tab.moveFunds("Withdraw", { amount: "30", destination: "bank" });
  await tab.waitForText("#ticket-result", "an earlier operation had no confirmation");
  await page.unroute(RELAY);
  await tab.waitForText("#ticket-result", "Executed: withdraw 30 USD");
  assert.equal(getAvailableAtoms(trader), "70000000");
});

test("a late balance for All does not replace a typed amount", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  const accountPattern = /accounts\/\d+(\?|$)/;
  const { release } = await holdResponses(page, accountPattern);
  await page.click("button[value=withdraw]");
  await page.click("#funds-all");
  await page.fill("#funds-amount", "25");
  await page.fill("[name=destination]", "bank");
  release();
  await tab.waitForPolls(accountPattern);
  await page.click("#funds-submit");
  await tab.waitForText("#ticket-result", "Withdrew");
  assert.equal(getAvailableAtoms(trader), "75000000");
});

test("withdraws twice without the matchers, and keeps the validators lit", async (context) => {
  const { tab, page } = await openOwnerTab(context);
  await cluster.runWhilePaused("matcher", async () => {
    for (const destination of ["first", "second"]) {
      await tab.moveFunds("Withdraw", { amount: "1", destination });
      await tab.waitForText("#ticket-result", `Withdrew 1 USD to ${destination}`);
    }
    await tab.waitForPolls(/v1\/status/, 16);
    await page.locator("#validators .signer").first().waitFor();
  });
  await tab.waitForState("live");
});

test("learns the outcome of an unlock after its request has expired", async (context) => {
  const { tab, page } = await openLockedOwnerTab(context);
  for (const [isDelivered, expectedText] of [
    [true, "Unlocked 1 USD"],
    [false, "Not unlocked: 1 USD"],
  ]) {
    await page.route(/v1\/requests/, sendBadGateway);
    if (isDelivered)
      await page.route(/v1\/requests/, (route) => route.fetch().then(() => route.abort()), {
        times: 1,
      });
    await tab.moveFunds("Unlock", { amount: "1" });
    // The page reads it once the request has expired.
    await page.waitForResponse(/accounts\/\d+\/requests/);
    await page.unroute(/v1\/requests/);
    await tab.waitForText("#ticket-result", expectedText);
  }
});

test("withdraws while an unlock waits for the matchers", async (context) => {
  const { tab, page } = await openLockedOwnerTab(context);
  await page.route(/v1\/requests/, sendBadGateway);
  await tab.moveFunds("Unlock", { amount: "1" });
  await tab.waitForText("#ticket-result", "may have executed");
  assert.ok(await page.isDisabled("button[value=unlock]"));
  assert.ok(await page.isEnabled("button[value=withdraw]"));
  await tab.moveFunds("Withdraw", { amount: "10", destination: "bank" });
  await tab.waitForText("#ticket-result", "Withdrew 10 USD");
});

test("reports an unlock whose receipt a forced closure made void", async (context) => {
  const { tab, page } = await openLockedOwnerTab(context);
  const results = [{ type: "unlock_issued", receipt_sequence: "999" }];
  await page.route(/v1\/requests/, (route) =>
    route.fulfill({ json: { log_height: "1", results } }),
  );
  await tab.moveFunds("Unlock", { amount: "1" });
  await tab.waitForPolls(/receipts/, 1);
  await page.route(/v1\/status/, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, book_generation: 1 } });
  });
  await tab.waitForText("#ticket-result.failure", "Not unlocked");
});

test("stops waiting for a receipt after an error that no retry can end", async (context) => {
  const { tab, page } = await openLockedOwnerTab(context);
  const results = [{ type: "unlock_issued", receipt_sequence: "999" }];
  await page.route("**/v1/requests", (route) =>
    route.fulfill({ json: { log_height: "1", results } }),
  );
  const json = { code: "fill_pruned", message: "receipt 999 is pruned" };
  await page.route(/receipts\/65535/, (route) => route.fulfill({ status: 410, json }));
  await tab.moveFunds("Unlock", { amount: "1" });
  await tab.waitForText("#ticket-result", /Outcome unknown: unlock .*is pruned/);
});
