// The client across changes of the rules, the matchers and the validators. The tests run in order.

import assert from "node:assert/strict";
import { test } from "node:test";

import { SigningKey, Verifier, parseGenesis } from "bexley";

import { ClientCluster, createMemoryStorage, startProxy } from "./support.js";

const BID = { market: 0, side: "buy", price_ticks: 5n, quantity_lots: 1n };
const TRANSFER = { type: "transfer", recipient: 99, asset: 0, amount: 10n };
const cluster = new ClientCluster(" --rules-version 3 --standby-matchers 4 --standby-validators 4");
const anchorStorage = createMemoryStorage();
let client, owner, ownerKey;

test("trades and pays under rules version 3, and uses sessions from version 4 on", async () => {
  client = cluster.createClient({ anchorStorage });
  ownerKey = new SigningKey((await cluster.createOwner()).seed);
  owner = await client.createTrader(ownerKey);
  const signed = await owner.signOperation(TRANSFER);
  assert.deepEqual(await client.submitTransaction(signed), await client.submitTransaction(signed));
  await assert.rejects(owner.executeOperation(TRANSFER, { idempotencyKey: "a" }), /version 4/);
  const trader = await cluster.createFundedTrader(client);
  await trader.placeOrder(BID);

  cluster.passProposal("activate-rules --rules-version 4");
  await cluster.waitForJson("rules", ({ rules_version }) => rules_version === 4);
  await cluster.waitForMatchers();
  await client.getStatus();
  await trader.placeOrder(BID);
  const { orders } = await client.getOrderHistory(trader.account);
  assert.deepEqual(
    orders.map(({ session_id }) => session_id !== null),
    [false, true],
  );
});

test("verifies fills and payments from the genesis, across rotations", async (context) => {
  const pay = (trader) => trader.executeOperation(TRANSFER, { idempotencyKey: "a" });
  const [ids, payment] = [[await cluster.createFill(client)], await pay(owner)];
  for (const committee of ["matchers", "validators", "validators"]) {
    cluster.runCommand(`admin rotate-${committee}`);
    ids.push(await cluster.createFill(client));
    await client.getVerifiedFill(ids.at(-1));
  }
  const newClient = cluster.createClient();
  const fills = await Promise.all(ids.map((id) => newClient.getVerifiedFill(id)));
  assert.deepEqual(
    fills.map((it) => `${it.status} ${it.epoch} ${it.validator_epoch}`),
    ["settled 0 0", "settled 1 0", "settled 1 1", "settled 1 2"],
  );
  assert.deepEqual(await pay(owner), payment);
  // A repetition reads no header again that an earlier call has linked.
  const proxy = await startProxy(context, cluster.url);
  const repeater = await cluster
    .createClient({ urls: [proxy.url], anchorStorage })
    .createTrader(ownerKey);
  for (const readsHeaders of [true, false]) {
    proxy.paths.length = 0;
    assert.deepEqual(await pay(repeater), payment);
    assert.equal(proxy.paths.join().includes("headers/"), readsHeaders);
  }
  const offline = new Verifier(parseGenesis(cluster.readFile("genesis.json")), { anchorStorage });
  const { borsh } = await client.getJson(`fills/${ids[3]}/proof`);
  assert.deepEqual(await offline.verifyFillProof(borsh), fills[3]);
});

test("trades again after a forced closure", async () => {
  const trader = await cluster.createFundedTrader(client);
  cluster.runCommand("admin rotate-matchers --force --drain-period-ms 1000");
  await cluster.waitForJson("status", (it) => it.book_generation === 1 && it.is_ready);
  // Only a client whose last status is recent signs for the closed books.
  await trader.placeOrder(BID).catch((error) => assert.equal(error.name, "OutcomeUnknownError"));
  const id = await cluster.createFill(client);
  assert.equal(id, "1-0-1");
  assert.equal((await client.getVerifiedFill(id)).status, "settled");
});
