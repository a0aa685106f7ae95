// After a forced closure, the page shows which fills were undone and which members are down.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support.js";

const cluster = new Cluster(" --standby-matchers 4");

/** Returns the options that select the nodes of `role` with `indexes`. */
const selectNodes = (role, indexes = [0, 1, 2, 3]) =>
  indexes.map((index) => `--node ${role}-${index}`).join(" ");

test("lists a void fill with its amounts, also after a reload", async (context) => {
  const { trader, tab, page } = await cluster.openTraderTab(context);
  cluster.placeOrder(90, "sell", 700);
  await tab.waitForState("live");
  // Every node that has the fill's certificate is down or paused until the closure.
  const standbys = selectNodes("matcher", [4, 5, 6, 7]);
  cluster.runCommand(`cluster stop --kill ${selectNodes("validator")} ${standbys}`);
  await tab.placeOrder("0.7");
  await tab.movePointerAway();
  await page.locator("#fills .certified").waitFor();
  cluster.runCommand(`cluster stop --kill ${selectNodes("matcher")}`);
  cluster.runCommand(`cluster start ${selectNodes("validator")}`);
  await cluster.runWhilePaused("gateway", async () => {
    cluster.startWithoutWaiting(standbys);
    await cluster.waitForAnswers([4, 5, 6, 7].map((index) => `matcher-${index}`));
    cluster.runCommand("admin rotate-matchers --force --drain-period-ms 2000");
  });
  await page.locator("#fills .void").waitFor();
  await page.reload();
  await page.locator("#fills .void").click();
  const legs = `${trader.account}taker, buy0.700.*90maker, sell`;
  await tab.waitForText("#record[open]", new RegExp(`void: nothing was paid.*${legs}`));
});

test("does not call a fill that never existed void", async (context) => {
  const tab = await cluster.openTab(context);
  for (const id of ["0-0-999999", "0-77-1"]) {
    await tab.page.evaluate((id) => (location.hash = `/fills/${id}`), id);
    await tab.waitForText("#record[open]", new RegExp(`${id}.*not found`, "s"));
  }
});

test("a restarted gateway names no retired matcher as down", async (context) => {
  cluster.runCommand(`cluster stop --node gateway-0 ${selectNodes("validator", [2, 3])}`);
  cluster.startWithoutWaiting("--node gateway-0");
  const tab = await cluster.openTab(context, () => cluster.waitForJson("members", Boolean));
  await tab.waitForText("#member-problems", /Validator 2 .* is down\sValidator 3 .* is down/);
  assert.doesNotMatch(await tab.page.textContent("#member-problems"), /Matcher .* is down/);
});
