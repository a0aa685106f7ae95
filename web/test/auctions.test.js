// The page during an auction.

import { test } from "node:test";

import { Cluster } from "./support.js";

const cluster = new Cluster();

test("shows an auction's crossed book and its indicative price", async (context) => {
  cluster.passProposal("set-auction-rules --market 0 --duration-ms 3600000");
  for (const status of ["halted", "open"])
    await cluster.waitForMatchers(
      cluster.passProposal(`set-market-status --market 0 --status ${status}`).height,
    );
  const { tab, page } = await cluster.openTraderTab(context);
  await tab.waitForText("#ticker", /auction.*nothing would trade/);
  cluster.placeOrder(90, "sell", 700);
  await tab.placeOrder("0.701");
  await tab.waitForText("#spread", "0.701 / 0.700 · crossed");
  await tab.waitForText("#ticker", /0\.001 would trade at 0\.70[01]/);
  await page.selectOption("[name=timeInForce]", "ioc");
  await tab.placeOrder("0.701");
  await tab.waitForText("#ticket-result.failure", "COIN0/USD is in an auction");
});
