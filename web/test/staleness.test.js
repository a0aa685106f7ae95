// The page never presents old data as current.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, sendBadGateway } from "./support.js";

const LIT_MEMBERS = "#cluster-panel :is(.signer, .proposer)";
const cluster = new Cluster();

const OUTAGES = {
  validator: "settlement is stalled",
  matcher: "trading is stalled",
  gateway: "reconnecting",
};
for (const [role, state] of Object.entries(OUTAGES)) {
  test(`is not live while every ${role} is paused`, async (context) => {
    const tab = await cluster.openTab(context);
    cluster.placeOrder(90, "sell", 700);
    cluster.placeOrder(91, "buy", 700);
    await tab.waitForText("#matchers-caption", /[34] of 4 signed/);
    await cluster.runWhilePaused(role, async () => {
      await tab.waitForState(state);
      await tab.page.locator("body.outdated").waitFor();
      const selector = role === "matcher" ? "#matchers .signer" : LIT_MEMBERS;
      await tab.page.locator(selector).first().waitFor({ state: "detached" });
    });
    await tab.waitForState("live");
    await tab.waitForText("#validators-caption", /[34] of 4 signed/);
  });
}

test("is never live if it opens on a halted chain", async (context) => {
  await cluster.runWhilePaused("validator", async () => {
    const tab = await cluster.openTab(context);
    await tab.page.locator("#connection", { hasNotText: "connecting" }).waitFor();
    assert.equal(await tab.page.textContent("#connection"), "settlement is stalled");
    assert.equal(await tab.page.locator(LIT_MEMBERS).count(), 0);
  });
});

test("does not show unknown orders as none if it opens without the matchers", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.loadKey(await cluster.createTrader());
  await tab.page.route(/v1\/accounts\/\d+$/, async (route) => {
    const account = await (await route.fetch()).json();
    await route.fulfill({ json: { ...account, log_height: "0" } });
  });
  await cluster.runWhilePaused("matcher", async () => {
    await tab.waitForState("trading is stalled");
    await tab.page.reload();
    await tab.waitForText("#balances", /unknown\s*unknown/);
    await tab.waitForText("#orders", "Not known yet");
  });
  await tab.page.unrouteAll({ behavior: "wait" });
  await tab.page.locator("#orders caption").waitFor({ state: "detached" });
});

test("names the members that are down", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.waitForText("#member-problems", "Every member votes");
  const stopped = cluster.nodes.filter(({ name }) => ["validator-2", "matcher-1"].includes(name));
  stopped.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  try {
    const [matcher, validator] = stopped.map(({ client_address }) => client_address);
    const text = `Validator 2 \\(${validator}\\) is down\\sMatcher 1 \\(${matcher}\\) is down`;
    await tab.waitForText("#member-problems", new RegExp(`^${text}$`));
    await tab.page.locator("#validators :nth-child(3).down").waitFor();
  } finally {
    stopped.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  }
  await tab.waitForText("#member-problems", "Every member votes");
});

test("replaces a WebSocket that stops delivering", async (context) => {
  const sockets = [];
  const tab = await cluster.openTab(context, (page) =>
    page.routeWebSocket(/stream/, (socket) => sockets.push(socket.connectToServer())),
  );
  await tab.waitForState("live");
  sockets.forEach((socket) => socket.onMessage(() => {}));
  cluster.placeOrder(90, "sell", 4321);
  await tab.waitForState("reconnecting");
  await tab.waitForText("#asks", "4.321");
  await tab.waitForState("live");
});

test("marks a panel whose calls fail or hang", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  await page.route(/ticker/, sendBadGateway);
  await page.route(/accounts\/\d+$/, () => {});
  await tab.waitForState("some data is stale");
  for (const id of ["summary", "balances"]) await page.locator(`#${id}.stale`).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await tab.waitForState("live");
});

test("an open receipt follows its fill to settlement", async (context) => {
  const { tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(90, "sell", 700);
  await cluster.runWhilePaused("validator", async () => {
    await tab.placeOrder("0.7");
    await page.click("#fills tr:has(.certified)");
    await tab.waitForText("#record[open]", "certified, not final");
    await page.route(/\/proof/, sendBadGateway, { times: 1 });
  });
  await tab.waitForText("#record[open]", "Statussettled");
  await page.locator("#receipt-proof").waitFor();
});

test("shows an asset, a market, fees and a halt that came after it loaded", async (context) => {
  const owner = cluster.createKey();
  const deposit = `account deposit --owner ${owner.publicKey} --amount 5000`;
  cluster.runCommand(`${deposit} --asset 0`);
  const tab = await cluster.openTab(context);
  await tab.waitForState("live");
  await tab.submitKey(owner);
  await tab.waitForText("#balances", "USD");
  const issuer = `--issuer-key ${owner.publicKey}`;
  cluster.passProposal(`list-asset --symbol GOLD --decimals 3 ${issuer}`);
  cluster.runCommand(`${deposit} --asset 3 --issuer-key ${owner.file}`);
  await tab.waitForText("#balances", "GOLD0.0000.0005.000");
  cluster.runCommand(`account lock --asset 3 --amount 5000 --key ${owner.file}`);
  cluster.passProposal("set-auction-rules --duration-ms 0");
  cluster.passProposal(
    "list-market --base-asset 3 --quote-asset 0 --base-atoms-per-lot 1000 " +
      "--quote-atoms-per-tick-lot 100 --max-price-ticks 1000 --max-quantity-lots 1000 " +
      "--maker-ppm 200 --taker-ppm 500",
  );
  await tab.page.selectOption("#market", "GOLD/USD");
  await tab.page.click(".sides label:has([value=sell])");
  await tab.placeOrder("0.05");
  await tab.waitForText("#orders", "GOLD/USDsell");
  cluster.passProposal("set-fee-rates --market 2 --maker-ppm 100 --taker-ppm 900");
  await tab.waitForText("#ticker", "0.01% / 0.09%");
  cluster.passProposal("set-market-status --market 2 --status halted");
  await tab.waitForText("#ticker", "halted");
});
