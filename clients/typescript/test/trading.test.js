// A request has one true outcome, whatever happens to its responses.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { OutcomeUnknownError, SigningKey, createPlaceAction, generateSeed, isOpen } from "bexley";

import { decode } from "../dist/protocol/borsh.js";
import { SignedRequest } from "../dist/protocol/requests.js";
import { ClientCluster, RESPONSE_FAULTS, patchJson, startProxy } from "./support.js";

const RELAY = /v1\/requests$/;
const BID = { market: 0, side: "buy", price_ticks: 5n, quantity_lots: 1n };
const cluster = new ClientCluster(" --gateways 2 --markets 3");

async function connectThroughProxy(context, otherUrls = []) {
  const proxy = await startProxy(context, cluster.url);
  const client = cluster.createClient({ urls: [proxy.url, ...otherUrls] });
  return { proxy, client, trader: await cluster.createFundedTrader(client) };
}

const parseRequest = (body) => decode(SignedRequest, JSON.parse(body).borsh).request;

describe("requests", { concurrency: true }, () => {
  test("places, amends, reads and cancels, with exact 64-bit values", async () => {
    const client = cluster.createClient();
    const trader = await cluster.createFundedTrader(client);
    const [{ account }, client_order_id] = [trader, 2n ** 64n - 1n];
    const placed = await trader.placeOrder({ ...BID, market: 1, client_order_id });
    assert.deepEqual([placed.resting_lots, placed.fill_ids], [1n, []]);
    const ids = { client_order_id, market: 1 };
    const terms = { price_ticks: 6n, total_quantity_lots: 3n };
    await trader.submitAction({ type: "amend_total", ...ids, ...terms });
    assert.deepEqual((await client.getBook(1)).bids, [[6n, 3n]]);
    const [order] = await client.listOrders(account);
    assert.equal(order.client_order_id, client_order_id);
    assert.ok((await client.findAccount(account)).balances[0].reserved > 0n);
    await trader.submitAction({ type: "cancel", ...ids });
    assert.equal((await client.lookUpOrder(account, client_order_id)).order.status, "cancelled");
    await assert.rejects(trader.submitAction({ type: "cancel", ...ids }), {
      name: "ActionError",
      reason: "order_not_resting",
      details: { client_order_id: String(client_order_id) },
    });
    await assert.rejects(trader.submitActions([]), /expected 1 to 256/);
    assert.equal((await client.listMarkets({ after: 0 }))[0].symbol, "COIN1/USD");
  });

  test("places a stop with a take-profit, replaces one, and buys for an amount", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context);
    const ask = { market: 2, side: "sell", quantity_lots: 10n };
    const trigger = { direction: "below", price_ticks: 95n };
    const stop = createPlaceAction({ ...ask, price_ticks: 90n, trigger });
    const oco_with = stop.client_order_id;
    const profit = createPlaceAction({ ...ask, price_ticks: 120n, oco_with });
    await assert.rejects(trader.submitAction({ ...stop, type: "place" }), /has no field trigger/);
    proxy.addRule(RELAY, RESPONSE_FAULTS.lost, 1);
    await trader.submitActions([stop, profit]);
    const replaces = profit.client_order_id;
    await trader.placeOrder({ ...ask, price_ticks: 110n, oco_with, replaces });
    const lookUpStop = async () => (await client.lookUpOrder(trader.account, oco_with)).order;
    const order = await lookUpStop();
    assert.deepEqual([order.status, order.trigger, isOpen(order)], ["untriggered", trigger, true]);

    const [, , { quote_atoms_per_tick_lot }] = await client.listMarkets();
    const lotAtoms = 110n * quote_atoms_per_tick_lot;
    const buyer = await cluster.createFundedTrader(client);
    const bid = { ...ask, side: "buy", price_ticks: 110n, time_in_force: { type: "ioc" } };
    const bought = await buyer.placeOrder({ ...bid, max_quote_atoms: 4n * lotAtoms - 1n });
    assert.deepEqual([bought.filled_lots, bought.filled_quote], [3n, 3n * lotAtoms]);
    assert.equal((await lookUpStop()).status, "cancelled");
  });

  test("tells an absent account from an unavailable one", async (context) => {
    const { proxy, client } = await connectThroughProxy(context);
    assert.equal(await client.findAccount(9999), undefined);
    const key = new SigningKey(generateSeed());
    await assert.rejects(client.createTrader(key), /owns no account/);
    await assert.rejects(client.createTrader(key, 0), /not the owner key or a trading key/);
    proxy.addRule(/accounts/, () => ({ status: 404, text: "<h1>Not Found</h1>" }));
    await assert.rejects(client.findAccount(0, { timeoutMs: 0 }), { code: "connection_failed" });
    proxy.addRule(
      /status/,
      patchJson(() => ({ chain_id: "00" })),
    );
    await assert.rejects(client.getStatus(), { code: "chain_mismatch" });
    const unknownPath = JSON.stringify({ code: "not_found", message: "no such path" });
    proxy.addRule(/status/, () => ({ status: 404, text: unknownPath }));
    await assert.rejects(client.findAccount(0), { code: "chain_mismatch", message: /no gateway/ });
  });

  for (const [name, failResponse] of Object.entries(RESPONSE_FAULTS)) {
    test(`places once if the first response is ${name}`, async (context) => {
      const { proxy, client, trader } = await connectThroughProxy(context);
      proxy.addRule(RELAY, failResponse, 1);
      assert.equal((await trader.placeOrder(BID)).resting_lots, 1n);
      assert.equal((await client.listOrders(trader.account)).length, 1);
    });
  }

  test("moves to the next gateway from one that hangs", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context, [cluster.urls[1]]);
    proxy.addRule(/./, (forward) => forward().then(() => new Promise(() => {})));
    await trader.placeOrder(BID);
    assert.equal((await client.listOrders(trader.account)).length, 1);
  });

  test("leaves a stale gateway, and one of another chain", async (context) => {
    for (const fields of [{ is_ready: false, is_log_stale: true }, { chain_id: "00" }]) {
      const proxy = await startProxy(context, cluster.url);
      proxy.addRule(
        /status/,
        patchJson(() => fields),
      );
      const client = cluster.createClient({ urls: [proxy.url, cluster.urls[1]] });
      await (await cluster.createFundedTrader(client)).placeOrder(BID);
      assert.ok(!proxy.paths.some((path) => RELAY.test(path)));
    }
  });

  test("looks an executed request up if every response is lost", async (context) => {
    const { proxy, trader } = await connectThroughProxy(context);
    proxy.addRule(RELAY, RESPONSE_FAULTS.lost);
    assert.equal((await trader.placeOrder(BID)).resting_lots, 1n);
  });

  test("reports a refusal as final only after the expiry", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context);
    let request;
    proxy.addRule(RELAY, (_, body) => {
      request = parseRequest(body);
      return { status: 429, json: { code: "rate_limited", message: "retry" } };
    });
    const error = await trader.placeOrder(BID).catch((error) => error);
    assert.deepEqual([error.name, error.cause.code], ["RequestExpiredError", "rate_limited"]);
    assert.ok((await client.getStatus()).log_time_us > request.expires_at);
  });

  test("resolves an unknown outcome through another client", async (context) => {
    const { proxy, trader } = await connectThroughProxy(context);
    proxy.addRule(RELAY, RESPONSE_FAULTS.lost);
    const client = cluster.createClient();
    const controller = new AbortController();
    const onRetry = () => controller.abort();
    for (const options of [{ timeoutMs: 0 }, { signal: controller.signal, onRetry }]) {
      const error = await trader.placeOrder(BID, options).catch((error) => error);
      assert.ok(error instanceof OutcomeUnknownError);
      const { results } = await client.resubmitRequest(error.signed);
      assert.equal(results[0].resting_lots, 1n);
    }
    assert.equal((await client.listOrders(trader.account)).length, 2);
  });

  test("does not return the ack of books that have closed", async (context) => {
    const other = await startProxy(context, cluster.urls[1]);
    const { proxy, trader } = await connectThroughProxy(context, [other.url]);
    proxy.addRule(RELAY, RESPONSE_FAULTS.lost, 1);
    other.addRule(
      /status/,
      patchJson(() => ({ is_ready: false, is_log_stale: true })),
    );
    proxy.addRule(
      /status/,
      patchJson(() => ({ book_generation: 1 })),
    );
    await assert.rejects(trader.placeOrder(BID), /unknown: book_generation 0 has ended/);
  });

  test("a withheld order does not execute after a later cancel", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context);
    let cancel;
    proxy.addRule(RELAY, async (forward, body) => {
      if (parseRequest(body).actions[0].type === "place")
        await (cancel ??= trader.submitAction({ type: "cancel_all", market: null }));
      return forward();
    });
    await assert.rejects(trader.placeOrder(BID), { reason: "superseded" });
    assert.deepEqual(await client.listOrders(trader.account), []);
  });

  test("an order has a session while the gateway cannot read the rules", async (context) => {
    const proxy = await startProxy(context, cluster.url);
    proxy.addRule(/rules/, () => ({ status: 503, json: { code: "unavailable", message: "" } }));
    const trader = await cluster.createFundedTrader(cluster.createClient({ urls: [proxy.url] }));
    let actionTypes;
    proxy.addRule(RELAY, (forward, body) => {
      actionTypes = parseRequest(body).actions.map(({ type }) => type);
      return forward();
    });
    await trader.placeOrder(BID);
    assert.deepEqual(actionTypes, ["place", "session"]);
  });

  test("concurrent orders do not supersede each other", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context);
    let others;
    const placeOthersFirst = (forward) =>
      (others = Promise.all(Array.from({ length: 20 }, () => trader.placeOrder(BID)))).then(
        forward,
      );
    proxy.addRule(RELAY, placeOthersFirst, 1);
    await trader.placeOrder(BID);
    // After 3 s the first order is resent, and can then end before the others.
    await others;
    assert.equal((await client.listOrders(trader.account)).length, 21);
  });

  test("with requiresSwitch, an order rests only while the switch is armed", async () => {
    const client = cluster.createClient();
    const trader = await cluster.createFundedTrader(client);
    trader.requiresSwitch = true;
    await assert.rejects(trader.placeOrder(BID), { reason: "switch_not_armed" });
    const trigger_at = client.getTime() + 600_000_000n;
    await trader.submitAction({ type: "schedule_session_cancel", trigger_at });
    assert.equal((await trader.placeOrder(BID)).resting_lots, 1n);
  });

  test("signs no later expiry for a gateway that claims a later time", async (context) => {
    const { proxy, client, trader } = await connectThroughProxy(context);
    const future = String(BigInt(Date.now() + 3_600_000) * 1000n);
    proxy.addRule(
      /status/,
      patchJson(() => ({ server_time_us: future, log_time_us: future })),
    );
    await client.getStatus();
    assert.equal((await trader.placeOrder(BID)).resting_lots, 1n);
  });
});

test("trades with a local clock that is an hour slow or fast", async (context) => {
  const { now } = Date;
  const clock = context.mock.method(Date, "now");
  for (const offsetMs of [-3_600_000, 3_600_000]) {
    clock.mock.mockImplementation(() => now() + offsetMs);
    const trader = await cluster.createFundedTrader(cluster.createClient());
    assert.equal((await trader.placeOrder(BID)).resting_lots, 1n);
  }
});

test("an order that waits for a status does not outlive a later cancel", async (context) => {
  const client = cluster.createClient();
  const trader = await cluster.createFundedTrader(client);
  const { now } = Date;
  context.mock.method(Date, "now", () => now() + 11_000);
  // A deadline below that of the status read makes the order's wait end after the cancel's.
  const order = trader.placeOrder(BID, { timeoutMs: 5_999 }).catch((error) => error);
  await trader.submitAction({ type: "cancel_all", market: null });
  await order;
  assert.deepEqual(await client.listOrders(trader.account), []);
});

test("getTime does not follow a step of the local clock", async (context) => {
  const client = cluster.createClient();
  await client.getStatus();
  const [before, { now }] = [client.getTime(), Date];
  context.mock.method(Date, "now", () => now() + 3_600_000);
  assert.ok(client.getTime() - before < 1_800_000_000n);
});
