// The page on a chain whose lists have several pages.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support.js";

const MARKET_COUNT = Number(process.env.MARKET_COUNT ?? 1200);
const cluster = new Cluster(` --markets ${MARKET_COUNT}`);

test("every market is listed, and a refresh reads only a few", async (context) => {
  const tab = await cluster.openTab(context);
  await tab.page.selectOption("#market", { index: MARKET_COUNT - 1 });
  await tab.page.selectOption("#market", { index: 1050 });
  const pageLengths = [];
  tab.page.on("response", async (response) => {
    if (/v1\/(markets|assets)\?/.test(response.url()))
      pageLengths.push((await response.json().catch(() => [])).length);
  });
  cluster.passProposal("set-market-status --market 1050 --status halted");
  await tab.waitForText("#ticker", "halted");
  assert.equal(Math.max(...pageLengths), 100);
});
