// A withdrawal and its unlock are one payment: across tabs, a reload and an outage of either tier.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, Tab, holdResponses } from "./support.js";

const [REQUESTS, TRANSACTIONS] = [/v1\/requests$/, /v1\/transactions$/];
const WITHDRAWAL = { amount: "7", destination: "bank" };
const cluster = new Cluster(" --receipt-ttl-ms 40000");

/** The account has 100 USD, all of it locked by `lockCommand`. */
async function openOwnerTab(context, lockCommand = "enable-automatic-lock") {
  const owner = await cluster.createOwner();
  cluster.runCommand(`account ${lockCommand} --key ${owner.file}`);
  await cluster.waitForMatchers();
  const opened = await cluster.openTraderTab(context, owner);
  opened.page.on("dialog", (dialog) => dialog.accept());
  await opened.tab.waitForText("#balances", "USD100.0000.0000.000");
  return opened;
}

async function openSecondTab({ page, trader }) {
  const tab = new Tab(await page.context().newPage());
  await tab.page.goto(cluster.url);
  await tab.loadKey(trader);
  return tab;
}

function getBalance({ account }) {
  const [balance] = cluster.runCommand(`account show --account ${account}`).account.balances;
  return { locked: balance.locked, available: balance.available };
}

/** Withdraws, and runs `run` while the unlock has its ack but cannot settle. */
async function runBeforeSettlement({ tab, page }, run) {
  let reportRoute;
  const heldRoute = new Promise((resolve) => (reportRoute = resolve));
  await page.route(REQUESTS, reportRoute, { times: 1 });
  await tab.moveFunds("Withdraw", WITHDRAWAL);
  const route = await heldRoute;
  await cluster.runWhilePaused("validator", async () => {
    const isAck = (response) => REQUESTS.test(response.url()) && response.ok();
    await Promise.all([page.waitForResponse(isAck), route.continue()]);
    await run();
  });
}

test("a second tab refuses a withdrawal while the first one's unlock has not settled", async (context) => {
  const opened = await openOwnerTab(context);
  const [{ trader, tab, page }, secondTab] = [opened, await openSecondTab(opened)];
  await runBeforeSettlement({ tab, page }, async () => {
    await secondTab.moveFunds("Withdraw", WITHDRAWAL);
    await secondTab.waitForText("#ticket-result", /no confirmation/i);
    assert.match(await secondTab.page.textContent("#ticket-result"), /^Not sent: withdraw 7 USD/);
  });
  await tab.waitForText("#ticket-result", "Withdrew 7 USD");
  await secondTab.waitForText("#ticket-result", "Executed: withdraw 7 USD");
  assert.deepEqual(getBalance(trader), { locked: "93000000", available: "0" });
});

test("a second tab refuses a withdrawal that it got before the first one's outcome", async (context) => {
  const opened = await openOwnerTab(context);
  const [{ trader, tab, page }, secondTab] = [opened, await openSecondTab(opened)];
  const outcome = await holdResponses(page, TRANSACTIONS);
  await tab.moveFunds("Withdraw", WITHDRAWAL);
  await outcome.held;
  const settings = await holdResponses(secondTab.page, /settings/);
  await secondTab.moveFunds("Withdraw", WITHDRAWAL);
  outcome.release();
  await tab.waitForText("#ticket-result", "Withdrew 7 USD");
  settings.release();
  await secondTab.waitForText("#ticket-result", /Not sent|Withdrew/);
  assert.deepEqual(getBalance(trader), { locked: "93000000", available: "0" });
});

test("a reload after the unlock's ack finishes the withdrawal, without the key", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  let transactionCount = 0;
  page.on("request", (request) => (transactionCount += TRANSACTIONS.test(request.url())));
  await runBeforeSettlement({ tab, page }, async () => {
    cluster.runCommand("cluster stop --kill --node gateway-0");
    cluster.startWithoutWaiting("--node gateway-0");
    await cluster.waitForJson("status", Boolean);
    await page.reload();
    await tab.waitForText("#ticket-result", /may have executed.*withdraw 7 USD/);
    await tab.waitForPolls(/v1\/status/);
    assert.equal(transactionCount, 0, "the withdrawal has overtaken its unlock");
  });
  await tab.waitForText("#ticket-result", "Executed: withdraw 7 USD");
  assert.deepEqual(getBalance(trader), { locked: "93000000", available: "0" });
});

test("a withdrawal leaves a concurrent payment the funds that it has unlocked", async (context) => {
  const { trader, tab, page } = await openOwnerTab(context);
  const funds = `--key ${trader.file} --asset 0 --amount 7000000`;
  cluster.runCommand(`account unlock ${funds}`);
  await tab.waitForText("#balances", "USD93.0000.0007.000");
  // The other payment spends its funds between the page's first read and its transaction.
  await page.route(
    /assets\?limit=1$/,
    (route) => {
      cluster.runCommand(`account transfer ${funds} --recipient 0`);
      return route.continue();
    },
    { times: 1 },
  );
  await tab.moveFunds("Withdraw", WITHDRAWAL);
  await tab.waitForText("#ticket-result", /Withdrew|Refused/);
  assert.deepEqual(getBalance(trader), { locked: "86000000", available: "0" });
});

test("without the matchers, a withdrawal ends, and either lock has an exit", async (context) => {
  const automatic = await openOwnerTab(context);
  const fixed = await openOwnerTab(context, "lock --asset 0 --amount 100000000 --duration-s 86400");
  await cluster.runWhilePaused("matcher", async () => {
    await automatic.tab.moveFunds("Withdraw", WITHDRAWAL);
    await automatic.tab.waitForText("#ticket-result", "may have executed");
    await fixed.tab.moveFunds("Withdraw", WITHDRAWAL);
    await fixed.tab.waitForText("#funds[open] #funds-error", "only 0 USD is unlocked");
    assert.ok(await fixed.page.getByText("select End the lock").isVisible());
    await fixed.page.keyboard.press("Escape");
    for (const { tab, page } of [automatic, fixed]) {
      await page.click("#end-lock");
      await tab.waitForText("#ticket-result", "Ended the lock");
    }
    await automatic.tab.waitForText("#ticket-result", /Refused: .* end the lock and wait/);
    for (const { trader, tab } of [automatic, fixed]) {
      const path = `accounts/${trader.account}`;
      await cluster.waitForJson(path, (it) => it.balances?.[0].available === "100000000");
      await tab.moveFunds("Withdraw", WITHDRAWAL);
      await tab.waitForText("#ticket-result", "Withdrew 7 USD");
      assert.deepEqual(getBalance(trader), { locked: "0", available: "93000000" });
    }
  });
});
