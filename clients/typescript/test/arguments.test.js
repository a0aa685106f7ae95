// A call signs exactly what it was given when it was made, or refuses.

import assert from "node:assert/strict";
import { test } from "node:test";

import { SigningKey, createPlaceAction } from "bexley";

import { ClientCluster, startProxy } from "./support.js";

const BID = { market: 0, side: "buy", price_ticks: 5n, quantity_lots: 1n };
const INDEXES = [0, 1, 2];
const cluster = new ClientCluster();
const loadIssuerKey = () => new SigningKey(cluster.readFile("keys/issuer.key"));

test("a loop can reuse the objects of its payments and their options", async () => {
  const client = cluster.createClient();
  const trader = await cluster.createFundedTrader(client);
  const readAvailable = async (index) =>
    (await client.findAccount(50 + index)).balances[0].available;
  const initialAtoms = await Promise.all(INDEXES.map(readAvailable));
  const [transfer, deposit, options] = [{ type: "transfer", asset: 0 }, { asset: 0 }, {}];
  const calls = INDEXES.flatMap((index) => {
    Object.assign(transfer, { recipient: 50 + index, amount: BigInt(1 + index) });
    Object.assign(deposit, { account: 50 + index, amount: BigInt(100 + 100 * index) });
    options.idempotencyKey = `invoice-${index}`;
    return [
      trader.executeOperation(transfer, options),
      trader.signOperation(transfer).then((signed) => client.submitTransaction(signed)),
      client.deposit(loadIssuerKey(), deposit, options),
    ];
  });
  await Promise.all(calls);
  const credits = INDEXES.map(async (index) => (await readAvailable(index)) - initialAtoms[index]);
  assert.deepEqual(await Promise.all(credits), [102n, 204n, 306n]);
});

test("a loop can reuse its array of actions, and an action's nested fields", async () => {
  const client = cluster.createClient();
  const trader = await cluster.createFundedTrader(client);
  const [actions, time_in_force] = [[], { type: "gtc" }];
  const calls = INDEXES.map((index) => {
    actions[0] = createPlaceAction({ ...BID, price_ticks: BigInt(1 + index), time_in_force });
    return trader.submitActions(actions);
  });
  trader.requiresSwitch = true;
  time_in_force.type = "ioc";
  await Promise.all(calls);
  const orders = await client.listOrders(trader.account);
  assert.deepEqual(orders.map((it) => it.price_ticks).sort(), [1n, 2n, 3n]);
  await trader.submitAction({ ...orders[0], type: "cancel" });
});

test("a field or an option that would be ignored is refused, and nothing is sent", async (context) => {
  const proxy = await startProxy(context, cluster.url);
  const client = cluster.createClient({ urls: [proxy.url] });
  const trader = await cluster.createFundedTrader(client);
  const [funds, options] = [{ asset: 0, amount: 1n }, { idempotencyKey: "refused" }];
  const transfer = { type: "transfer", recipient: 50, ...funds };
  const withdrawal = { type: "withdraw", destination: "bank", ...funds };
  const lock = { type: "lock", duration_us: 1n, ...funds };
  const deposit = { account: 50, ...funds };
  const time_in_force = { type: "gtc", expires_at: 1n };
  for (const [name, call] of Object.entries({
    side: () => trader.submitAction({ type: "cancel_all", market: null, side: "buy" }),
    trigger: () => trader.submitAction({ ...createPlaceAction(BID), trigger: {} }),
    expires_at: () => trader.placeOrder({ ...BID, time_in_force }),
    requiresSwitch: () => trader.placeOrder(BID, { requiresSwitch: true }),
    account: () => trader.executeOperation({ ...transfer, account: 7 }, options),
    nonce: () => trader.executeOperation(transfer, { ...options, nonce: 0n }),
    idempotencyKey: () => trader.signOperation(transfer, options),
    lock_deadline: () => trader.signOperation({ ...lock, lock_deadline: 1n }),
    allow_public: () => trader.signOperation({ ...withdrawal, allow_public: "false" }),
    deposit_sequence: () =>
      client.deposit(loadIssuerKey(), { ...deposit, deposit_sequence: 0n }, options),
  }))
    await assert.rejects(call, { name: "CodecError", message: new RegExp(name) });
  assert.ok(!proxy.paths.some((path) => /(requests|transactions)$/.test(path)));
});

test("idempotency keys that UTF-8 cannot tell apart are refused", async () => {
  const trader = await cluster.createFundedTrader(cluster.createClient());
  const transfer = { type: "transfer", recipient: 60, asset: 0, amount: 1n };
  await trader.executeOperation(transfer, { idempotencyKey: "key-\ufffd" });
  for (const idempotencyKey of ["key-\ud800", "key-\ud801"])
    await assert.rejects(trader.executeOperation(transfer, { idempotencyKey }), {
      name: "CodecError",
    });
});
