// Subscriptions and the order history continue without a gap or a duplicate.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Subscription } from "../dist/gateway/subscription.js";
import { followHistory } from "../dist/order-history.js";
import WebSocket from "ws";
import { ClientCluster, startProxy } from "./support.js";

const BID = { market: 0, side: "buy", price_ticks: 5n, quantity_lots: 1n };
const cluster = new ClientCluster(" --gateways 2");

/** Reads from `iterator` until `isLast`, and leaves it open. */
async function readUntil(iterator, isLast) {
  for (const values = []; ;) {
    values.push((await iterator.next()).value);
    if (isLast(values.at(-1))) return values;
  }
}

async function readFinalIds(iterator, lastId) {
  const isFinal = ({ data }) => data.status === "settled";
  const messages = await readUntil(iterator, (it) => isFinal(it) && it.data.id === lastId);
  return messages.filter(isFinal).map(({ data }) => data.id);
}

for (const fault of ["closeWebSockets", "pauseWebSockets"]) {
  test(`delivers each final fill once across ${fault}`, async (context) => {
    const proxy = await startProxy(context, cluster.url);
    const client = cluster.createClient({ urls: [proxy.url, cluster.urls[1]] });
    const subscription = await client.subscribe("trades:0");
    context.after(subscription.close);
    const iterator = subscription[Symbol.asyncIterator]();
    proxy[fault]();
    const other = cluster.createClient();
    const ids = [await cluster.createFill(other), await cluster.createFill(other)];
    assert.deepEqual(await readFinalIds(iterator, ids[1]), ids);
    proxy.closeWebSockets();
    const id = await cluster.createFill(other);
    assert.deepEqual(await readFinalIds(iterator, id), [id]);
  });
}

test("subscriptions to one topic have their own cursors", async (context) => {
  const client = cluster.createClient();
  const ids = [await cluster.createFill(client, 1), await cluster.createFill(client, 1)];
  await client.getVerifiedFill(ids[1]);
  context.after((await client.subscribe("blocks")).close);
  (await client.subscribe("trades:1", { after: "start" })).close();
  const cursors = [ids[0], "start"];
  const subscriptions = await Promise.all(
    cursors.map((after) => client.subscribe("trades:1", { after })),
  );
  for (const [index, subscription] of subscriptions.entries()) {
    context.after(subscription.close);
    const iterator = subscription[Symbol.asyncIterator]();
    assert.deepEqual(await readFinalIds(iterator, ids[1]), ids.slice(1 - index));
  }
});

test("parses each topic's messages", async (context) => {
  const client = cluster.createClient();
  const expectedTypes = {
    "book:0": "book_update",
    "book:0:5": "book_snapshot",
    "book_orders:0": "book_orders_update",
    "aggregated_trades:0": "aggregated_trades",
    "orders:90": "orders_update",
    "balances:90": "balances_snapshot",
    "fills:90": "fill",
    markets: "markets_snapshot",
    blocks: "block",
  };
  const topics = Object.keys(expectedTypes);
  const subscriptions = await Promise.all(topics.map((topic) => client.subscribe(topic)));
  subscriptions.forEach(({ close }) => context.after(close));
  await cluster.createFill(client);
  await (await cluster.createFundedTrader(client)).placeOrder(BID);
  for (const subscription of subscriptions) {
    const isExpected = ({ type }) => type === expectedTypes[subscription.topic];
    const { data } = (await readUntil(subscription[Symbol.asyncIterator](), isExpected)).at(-1);
    const text = JSON.stringify(data, (_, value) => (typeof value === "bigint" ? 0 : value));
    assert.doesNotMatch(text, /(?<!"signer_bitmap":)"\d+"/, subscription.topic);
  }
});

test("refuses an invalid topic or cursor, and ends at an abort", async (context) => {
  const client = cluster.createClient();
  for (const topic of ["book:0:7", "book:70000", "book:00", "trade:0"])
    await assert.rejects(client.subscribe(topic), { code: "invalid_argument" });
  await assert.rejects(client.subscribe("book:99"), { code: "not_found" });
  await assert.rejects(client.subscribe("trades:0", { after: "x" }), { code: "invalid_argument" });
  const proxy = await startProxy(context, cluster.url);
  proxy.addRule(/./, () => {});
  const offline = cluster.createClient({ urls: [proxy.url], timeoutMs: 200 });
  await assert.rejects(offline.subscribe("book:0"), { code: "connection_failed" });
  const controller = new AbortController();
  for await (const { type } of await client.subscribe("book:0", { signal: controller.signal })) {
    assert.equal(type, "book_snapshot");
    controller.abort();
  }
});

test("starts at the current cursor, and asks the next gateway after fill_pruned", async (context) => {
  const client = cluster.createClient();
  const { send } = WebSocket.prototype;
  const cursors = [];
  context.mock.method(WebSocket.prototype, "send", function (text) {
    const { topic, after } = JSON.parse(text);
    if (topic !== "fills:9" || cursors.push(after) > 1) return send.call(this, text);
    const data = { code: "fill_pruned", message: "" };
    queueMicrotask(() => this.onmessage({ data: JSON.stringify({ topic, type: "error", data }) }));
  });
  (await client.subscribe("fills:9")).close();
  assert.match(cursors[0], /^4294967295-0-\d+$/);
  assert.deepEqual(cursors, [cursors[0], cursors[0]]);
});

test("converts a height cursor for a gateway of release 0.4.0", async (context) => {
  const client = cluster.createClient();
  const { send } = WebSocket.prototype;
  const cursors = [];
  context.mock.method(WebSocket.prototype, "send", function (text) {
    const { topic, after } = JSON.parse(text);
    if (!after?.startsWith("4294967295-")) {
      if (after) cursors.push(after);
      return send.call(this, text);
    }
    const data = { code: "unknown_cursor", message: "" };
    queueMicrotask(() => this.onmessage({ data: JSON.stringify({ topic, type: "error", data }) }));
  });
  const createFinalFill = async () => {
    const id = await cluster.createFill(client);
    await client.getVerifiedFill(id);
    return id;
  };
  const previousId = await createFinalFill();
  const { fills } = await client.listFills({ market: 0 }, { limit: 1 });
  const id = await createFinalFill();
  const after = `4294967295-0-${fills[0].height}`;
  const subscription = await client.subscribe("trades:0", { after });
  context.after(subscription.close);
  assert.deepEqual(await readFinalIds(subscription[Symbol.asyncIterator](), id), [id]);
  (await client.subscribe("fills:9")).close();
  assert.deepEqual(cursors, [previousId, "start"]);
});

test("a slow reader leaves its topic, and resumes from its cursor", async () => {
  const events = [];
  const attach = ({ receivedCursor }) => {
    events.push(receivedCursor);
    if (receivedCursor !== "0") queueMicrotask(subscription.close);
    return () => events.push("detached");
  };
  const subscription = new Subscription("blocks", "0", attach, () => {});
  let count = 0;
  while (events.length < 2) subscription.addMessage({ cursor: String(++count) });
  const cursors = [];
  for await (const { cursor } of subscription) cursors.push(cursor);
  assert.equal(cursors.length, count);
  assert.deepEqual(events, ["0", "detached", String(count), "detached"]);
});

test("reads an order again until the gateway has checked it after a gap", async () => {
  const statuses = [null, null, "resting"];
  const readPage = async () => ({
    orders: [{ order_id: "1-0", status: statuses.shift(), close_reason: null }],
    sequence: 1n,
    next_cursor: null,
  });
  const changes = Object.assign([{ type: "orders_snapshot" }], { close() {} });
  let lastStatus;
  for await (const { orders } of followHistory(readPage, changes)) lastStatus = orders[0].status;
  assert.equal(lastStatus, "resting");
});

test("follows the order history over pages, a restart and a gap", async (context) => {
  const proxy = await startProxy(context, cluster.url);
  const [client, other] = [proxy.url, cluster.urls[1]].map((url) =>
    cluster.createClient({ urls: [url] }),
  );
  const trader = await cluster.createFundedTrader(other);
  const place = { ...BID, type: "place", time_in_force: { type: "gtc" } };
  for (let start = 0; start < 1250; start += 250) {
    const createAction = (_, index) => ({
      ...place,
      self_trade_mode: "cancel_maker",
      client_order_id: start + index,
    });
    await trader.submitActions(Array.from({ length: 250 }, createAction));
  }
  const controller = new AbortController();
  context.after(() => controller.abort());
  const updates = client.followOrderHistory(trader.account, { signal: controller.signal });
  const orders = new Map();
  const applyUntil = (isExpected) =>
    readUntil(updates, (update) => {
      for (const order of update.orders) orders.set(order.client_order_id, order.status);
      return update.cursor !== null && isExpected();
    });
  const [{ cursor }] = (await applyUntil(() => orders.size === 1250)).slice(-1);

  cluster.runCommand("cluster stop --kill --node gateway-0");
  await trader.submitAction({ type: "cancel", market: 0, client_order_id: 7n });
  cluster.runCommand("cluster start --node gateway-0");
  await applyUntil(() => orders.get(7n) !== "resting");

  const json = { code: "history_gap", message: "the history has a gap" };
  proxy.addRule(/updated_after/, () => ({ status: 410, json }), 1);
  await trader.submitAction({ type: "cancel", market: 0, client_order_id: 8n });
  orders.clear();
  await applyUntil(() => orders.size === 1250);
  assert.equal(orders.get(8n), "cancelled");

  for await (const update of other.followOrderHistory(trader.account, { after: cursor })) {
    assert.equal(update.orders[0].client_order_id, 7n);
    break;
  }
});
