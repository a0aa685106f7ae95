// A payment executes once, and its outcome comes from a verified block.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { SigningKey, generateSeed } from "bexley";

import { deriveIdempotencyKey } from "../dist/payments.js";
import { decode, encode, encodeHex } from "../dist/protocol/borsh.js";
import { BlockRange, KeyedCommand, Transaction } from "../dist/protocol/transactions.js";
import { ClientCluster, RESPONSE_FAULTS, patchJson, startProxy } from "./support.js";

const RELAY = /v1\/transactions$/;
const TRANSFER = { type: "transfer", recipient: 99, asset: 0, amount: 10n };
const WITHDRAWAL = { type: "withdraw", asset: 0, amount: 10n, destination: "Köln" };
const LOCK = { type: "lock", asset: 0, amount: 10n, duration_us: 86_400_000_000n };
const cluster = new ClientCluster();

const getIssuerKey = () => new SigningKey(cluster.readFile("keys/issuer.key"));

/** Returns the owner of a new account with 100 available atoms. */
async function openAccount(context) {
  const proxy = await startProxy(context, cluster.url);
  const [client, owner] = [cluster.createClient({ urls: [proxy.url] }), cluster.createKey()];
  const deposit = { asset: 0, amount: 100n, owner_key: owner.publicKey };
  await client.deposit(getIssuerKey(), deposit, { idempotencyKey: owner.publicKey });
  const key = new SigningKey(owner.seed);
  const trader = await client.createTrader(key);
  const getAvailable = async () => (await client.findAccount(trader.account)).balances[0].available;
  const execute = (operation, idempotencyKey, options) =>
    trader.executeOperation(operation, { idempotencyKey, ...options });
  return { proxy, client, owner, key, trader, getAvailable, execute };
}

describe("payments", { concurrency: true }, () => {
  test("each kind executes once for its key, from concurrent clients", async (context) => {
    const { key, getAvailable, execute } = await openAccount(context);
    const other = await cluster.createClient().createTrader(key);
    for (const operation of [TRANSFER, WITHDRAWAL, LOCK]) {
      const idempotencyKey = operation.type;
      const results = await Promise.all([
        execute(operation, idempotencyKey),
        other.executeOperation(operation, { idempotencyKey }),
      ]);
      assert.deepEqual(results[1], results[0]);
      assert.deepEqual(await execute(operation, idempotencyKey), results[0]);
    }
    assert.equal(await getAvailable(), 70n);
  });

  test("concurrent locks each get a nonce", async (context) => {
    const { getAvailable, execute } = await openAccount(context);
    await Promise.all(["a", "b", "c"].map((key) => execute(LOCK, key)));
    assert.equal(await getAvailable(), 70n);
  });

  test("a used key refuses other terms, and a failure leaves it free", async (context) => {
    const { getAvailable, execute } = await openAccount(context);
    await assert.rejects(execute({ ...WITHDRAWAL, amount: 101n }, "a"), {
      name: "TransactionFailedError",
      reason: "insufficient_funds",
      details: { required: "101", available: "100" },
    });
    await execute(WITHDRAWAL, "a");
    await execute(TRANSFER, "b");
    for (const [operation, key] of [
      [{ ...WITHDRAWAL, destination: "Bonn" }, "a"],
      [{ ...WITHDRAWAL, amount: 11n }, "a"],
      [TRANSFER, "a"],
      [{ ...TRANSFER, recipient: 98 }, "b"],
    ])
      await assert.rejects(execute(operation, key), { reason: "idempotency_key_conflict" });
    assert.equal(await getAvailable(), 80n);
  });

  test("a used key refuses another deadline or expiry", async (context) => {
    const { client, execute } = await openAccount(context);
    const conflict = { reason: "idempotency_key_conflict" };
    const deadline = { type: "set_lock_deadline", duration_us: 30n * LOCK.duration_us };
    assert.deepEqual(await execute(deadline, "a"), await execute(deadline, "a"));
    for (const duration_us of [0n, 2n * deadline.duration_us])
      await assert.rejects(execute({ ...deadline, duration_us }, "a"), conflict);
    const { publicKey } = new SigningKey(generateSeed());
    const addKey = (lifetimeUs) => {
      const fields = { public_key: publicKey, expires_at: client.getTime() + lifetimeUs };
      return execute({ type: "add_trading_key", limits: null, ...fields }, "b");
    };
    await addKey(deadline.duration_us);
    await assert.rejects(addKey(LOCK.duration_us), conflict);
  });

  test("a deposit to an account is found for its replaced owner key", async (context) => {
    const { client, owner, trader } = await openAccount(context);
    const [newOwner, idempotencyKey] = [cluster.createKey(), `replaced-${trader.account}`];
    const deposit = (recipient) =>
      client.deposit(getIssuerKey(), { asset: 0, amount: 5n, ...recipient }, { idempotencyKey });
    const first = await deposit({ account: trader.account });
    const conflict = { reason: "idempotency_key_conflict" };
    await assert.rejects(deposit({ owner_key: newOwner.publicKey }), conflict);
    cluster.runCommand(`account set-owner-key --key ${owner.file} --new-key ${newOwner.file}`);
    const path = `accounts/${trader.account}`;
    await cluster.waitForJson(path, (it) => it.owner_key === newOwner.publicKey);
    assert.deepEqual(await deposit({ owner_key: owner.publicKey }), first);
  });

  test("shares its keys and its encryption with the commands", async (context) => {
    const { client, owner, trader, getAvailable, execute } = await openAccount(context);
    const withdraw = (key) =>
      cluster.runCommand(
        `account withdraw --key ${owner.file} --asset 0 --amount 10 --destination Köln` +
          ` --idempotency-key ${key}`,
      );
    const { digest, height } = await execute(WITHDRAWAL, "a");
    assert.equal(BigInt(withdraw("a").height), height);
    assert.match(JSON.stringify(cluster.runCommand(`withdrawal show ${digest}`)), /"Köln"/);
    assert.equal(BigInt(withdraw("b").height), (await execute(WITHDRAWAL, "b")).height);
    const [{ account }, idempotencyKey] = [trader, `deposit-${trader.account}`];
    const line = `account deposit --account ${account} --asset 0 --amount 5`;
    cluster.runCommand(`${line} --idempotency-key ${idempotencyKey}`);
    await client.deposit(getIssuerKey(), { account, asset: 0, amount: 5n }, { idempotencyKey });
    assert.equal(await getAvailable(), 85n);
  });

  test("pays once, whatever happens to the first response", async (context) => {
    const { proxy, getAvailable, execute } = await openAccount(context);
    for (const [name, failResponse] of Object.entries(RESPONSE_FAULTS)) {
      proxy.addRule(RELAY, failResponse, 1);
      await execute(TRANSFER, name);
    }
    assert.equal(await getAvailable(), 50n);
  });

  test("a gateway that hides an execution causes no failure and no second one", async (context) => {
    const { proxy, getAvailable, execute } = await openAccount(context);
    const json = { code: "transaction_failed", reason: "insufficient_funds", message: "no" };
    proxy.addRule(RELAY, (forward) => forward().then(() => ({ status: 422, json })));
    proxy.addRule(
      /payments/,
      patchJson(() => ({ payment: null })),
    );
    proxy.addRule(/transactions\//, () => ({ status: 404, json: { ...json, code: "not_found" } }));
    for (let index = 0; index < 2; index++)
      await assert.rejects(execute(TRANSFER, "a"), { name: "OutcomeUnknownError" });
    proxy.clearRules();
    await execute(TRANSFER, "a");
    assert.equal(await getAvailable(), 90n);
  });

  test("takes no other transaction's proof as a success", async (context) => {
    const { proxy, client, trader, getAvailable, execute } = await openAccount(context);
    const { digest } = await execute(TRANSFER, "a");
    const json = await client.getJson(`transactions/${digest}`);
    proxy.addRule(/transactions/, () => ({ json }));
    const signed = await trader.signOperation(TRANSFER);
    await assert.rejects(client.submitTransaction(signed), /unknown: block \d+ did not execute/);
    proxy.addRule(
      /payments/,
      patchJson(() => ({ payment: { digest } })),
    );
    await assert.rejects(execute(TRANSFER, "b"), /does not have the idempotency key/);
    assert.equal(await getAvailable(), 90n);
  });

  test("a command does not outlive the retention of its text's failed key", async (context) => {
    const { client, key, trader, execute } = await openAccount(context);
    const retain_until = client.getTime() + 50_000_000n;
    const signed = await trader.signOperation({ ...TRANSFER, amount: 101n });
    const failing = decode(Transaction, signed.split("@")[0]);
    const idempotency_key = deriveIdempotencyKey("a", 0);
    Object.assign(failing.command, { idempotency_key, expires_at: retain_until, retain_until });
    const payload = encode(KeyedCommand, failing.command);
    failing.signature = key.signPayload("keyedCommand", client.chainId, payload);
    const failure = client.submitTransaction(encodeHex(Transaction, failing));
    await assert.rejects(failure, { reason: "insufficient_funds" });
    const { transaction } = await execute(TRANSFER, "a");
    assert.equal(transaction.command.expires_at, retain_until);
  });

  test("finds a success whose earlier failures the ledger has removed", async (context) => {
    const { proxy, client, key, trader, execute } = await openAccount(context);
    const paying = decode(Transaction, (await trader.signOperation(TRANSFER)).split("@")[0]);
    paying.command.idempotency_key = deriveIdempotencyKey("a", 63);
    const payload = encode(KeyedCommand, paying.command);
    paying.signature = key.signPayload("keyedCommand", client.chainId, payload);
    const first = await client.submitTransaction(encodeHex(Transaction, paying));
    assert.deepEqual(await execute(TRANSFER, "a"), first);
    const refusal = { code: "invalid_argument", message: "it takes no query parameter" };
    proxy.addRule(/later_keys/, () => ({ status: 400, json: refusal }));
    assert.deepEqual(await execute(TRANSFER, "a"), first);
  });

  test("unfunded repetitions use no further keys", async (context) => {
    const { execute } = await openAccount(context);
    for (let index = 0; index < 4; index++)
      await assert.rejects(execute({ ...TRANSFER, amount: 101n }, "a"), {
        reason: "insufficient_funds",
      });
    const { transaction } = await execute(TRANSFER, "a");
    assert.equal(transaction.command.idempotency_key, deriveIdempotencyKey("a", 2));
  });

  test("a key that pays before the check of funds has not failed", async (context) => {
    const { proxy, key, execute } = await openAccount(context);
    for (let index = 0; index < 2; index++)
      await assert.rejects(execute({ ...TRANSFER, amount: 101n }, "a"), {
        reason: "insufficient_funds",
      });
    const [transfer, other] = [
      { ...TRANSFER, amount: 100n },
      await cluster.createClient().createTrader(key),
    ];
    let first;
    proxy.addRule(/v1\/accounts\/\d+(\?|$)/, async (forward) => {
      await (first ??= other.executeOperation(transfer, { idempotencyKey: "a" }));
      return forward();
    });
    assert.deepEqual(await execute(transfer, "a"), await first);
  });

  test("under an automatic lock, a repeated payment unlocks and pays once", async (context) => {
    const { client, trader, execute } = await openAccount(context);
    await execute({ type: "enable_automatic_lock" }, "enable");
    assert.ok((await client.getAccountSettings(trader.account)).has_automatic_lock);
    const first = await execute(WITHDRAWAL, "a");
    assert.deepEqual(await execute(WITHDRAWAL, "a"), first);
    const excess = execute({ ...TRANSFER, amount: 91n }, "b");
    await assert.rejects(excess, { name: "TransactionFailedError", reason: "insufficient_funds" });
    const [{ available, locked }] = (await client.findAccount(trader.account)).balances;
    assert.deepEqual([available, locked], [0n, 90n]);
    await execute({ type: "set_lock_deadline", duration_us: 0n }, "end");
    assert.equal((await client.getAccountSettings(trader.account)).has_automatic_lock, false);
  });

  test("a repetition during an unlock unlocks nothing more", async (context) => {
    const { proxy, client, key, trader, execute } = await openAccount(context);
    await execute({ type: "enable_automatic_lock" }, "enable");
    const other = await cluster.createClient().createTrader(key);
    let repetition;
    proxy.addRule(/v1\/requests$/, async (forward) => {
      await (repetition ??= other.executeOperation(TRANSFER, { idempotencyKey: "a" }));
      return forward();
    });
    assert.deepEqual(await execute(TRANSFER, "a"), await repetition);
    const [{ available, locked }] = (await client.findAccount(trader.account)).balances;
    assert.deepEqual([available, locked], [0n, 90n]);
  });

  test("creates a sub-account once, and moves locked funds to it", async (context) => {
    const { proxy, client, key, trader, execute } = await openAccount(context);
    await execute({ type: "enable_automatic_lock" }, "enable");
    const operation = { type: "create_subaccount", name: "maker" };
    const { account } = (await execute(operation, "a")).effect;
    assert.equal((await execute(operation, "b")).effect.account, account);
    const { subaccounts } = await client.getAccountSettings(trader.account);
    assert.deepEqual(subaccounts, [{ account, name: "maker" }]);
    const move = { type: "move_locked", recipient: account, asset: 0, amount: 30n };
    const ack = await trader.submitActions([move]);
    assert.equal(await trader.waitForReceipt(move, ack), true);
    await assert.rejects(trader.waitForReceipt({ ...move, recipient: 0 }, ack), /another action/);
    const unlock = { type: "unlock", asset: 0, amount: 1n };
    const sharedAck = await trader.submitActions([{ ...unlock, amount: 2n ** 60n }, unlock]);
    assert.equal(await trader.waitForReceipt(unlock, sharedAck, { actionIndex: 1 }), true);
    assert.equal(await trader.waitForReceipt(unlock, sharedAck, { actionIndex: 0 }), false);
    await assert.rejects(trader.waitForReceipt(unlock, sharedAck), /actionIndex/);
    proxy.addRule(
      /receipts/,
      patchJson(() => ({ book_generation: 1 })),
      1,
    );
    assert.equal(await trader.waitForReceipt(move, ack), false);
    const maker = await client.createTrader(key, account);
    await maker.executeOperation({ ...TRANSFER, amount: 30n }, { idempotencyKey: "a" });
  });

  test("signs again after its command or its unlock has expired", async (context) => {
    const { proxy, execute } = await openAccount(context);
    await execute({ type: "enable_automatic_lock" }, "enable");
    proxy.addRule(
      /status/,
      patchJson(() => ({ settlement_time_us: "1" })),
      1,
    );
    let firstBody;
    proxy.addRule(/v1\/requests$/, (forward, body) => body !== (firstBody ??= body) && forward());
    assert.equal((await execute(TRANSFER, "a")).effect.type, "applied");
  });

  test("stored bytes execute once", async (context) => {
    const { client, trader, getAvailable } = await openAccount(context);
    const signed = await trader.signOperation(WITHDRAWAL);
    const first = await client.submitTransaction(signed);
    assert.deepEqual(await cluster.createClient().submitTransaction(signed), first);
    assert.equal(await getAvailable(), 90n);
  });

  test("only the blocks of its lifetime prove that stored bytes have expired", async (context) => {
    const { proxy, client, trader, getAvailable } = await openAccount(context);
    const executed = await trader.signOperation(TRANSFER);
    const success = await client.submitTransaction(executed);
    // An expiry is at most 180 s after this time, so that of `expired` is in a second.
    const settlement_time_us = String(client.getTime() - 179_000_000n);
    proxy.addRule(
      /status/,
      patchJson(() => ({ settlement_time_us })),
      1,
    );
    const expired = await trader.signOperation(TRANSFER);
    const { expires_at } = decode(Transaction, expired.split("@")[0]).command;
    await cluster.waitForJson("status", (it) => BigInt(it.settlement_time_us) > expires_at);
    const details = { code: "transaction_expired" };
    await assert.rejects(client.submitTransaction(expired), {
      name: "TransactionFailedError",
      details,
    });

    const json = { code: "transaction_failed", reason: "rejected", message: "no", details };
    proxy.addRule(RELAY, () => ({ status: 422, json }));
    proxy.addRule(/transactions\//, () => ({ status: 404, json: { ...json, code: "not_found" } }));
    assert.deepEqual(await client.submitTransaction(executed), success);
    const [unsent, unknown] = [
      await trader.signOperation(TRANSFER),
      { name: "OutcomeUnknownError" },
    ];
    await assert.rejects(client.submitTransaction(unsent, { timeoutMs: 500 }), unknown);
    for (const forgeBlocks of [
      (blocks) => blocks.slice(1),
      (blocks) => blocks.map((it) => ({ ...it, transactions: [] })),
      ([first]) => [{ ...first, header: { ...first.header, timestamp: 2n ** 60n } }],
    ]) {
      const forgeRange = ({ borsh }) => {
        const { blocks, proof } = decode(BlockRange, borsh);
        return { borsh: encodeHex(BlockRange, { blocks: forgeBlocks(blocks), proof }) };
      };
      proxy.addRule(/blocks/, patchJson(forgeRange));
      await assert.rejects(client.submitTransaction(executed), { ...unknown, signed: executed });
    }
    assert.equal(await getAvailable(), 90n);
  });

  test("a slow lookup after a refusal still proves the failure", async (context) => {
    const { proxy, execute } = await openAccount(context);
    proxy.addRule(/transactions\//, (forward) => setTimeout(3100).then(forward), 1);
    await assert.rejects(execute({ ...TRANSFER, amount: 101n }, "a"), {
      name: "TransactionFailedError",
    });
  });

  test("timeoutMs ends a call whose gateway is slow", async (context) => {
    const { proxy, client, trader, execute } = await openAccount(context);
    const signed = await trader.signOperation(TRANSFER);
    // The client's timer has started earlier and is shorter, so it fires first on any machine.
    proxy.addRule(/v1\/(transactions|requests|markets)/, (forward) =>
      setTimeout(1000).then(forward),
    );
    const options = { timeoutMs: 200 };
    const errors = await Promise.all(
      [
        client.submitTransaction(signed, options),
        execute(TRANSFER, "a", options),
        trader.submitAction({ type: "cancel_all", market: null }, options),
        client.getBook(0, 1, options),
      ].map((call) => call.catch((error) => error)),
    );
    for (const error of errors) assert.match(error.message, /the gateway did not answer/);
  });

  test("sends no invalid or unexpectedly public payment", async (context) => {
    const { proxy, client, key, trader, execute } = await openAccount(context);
    proxy.paths.length = 0;
    proxy.addRule(/assets\?/, async (forward) => ({
      json: (await forward()).json.map((asset) => ({ ...asset, encryption_key: null })),
    }));
    for (const [operation, message] of [
      [WITHDRAWAL, /allow_public/],
      [{ ...WITHDRAWAL, destination: "a\u200b" }, /invisible/],
      [{ ...WITHDRAWAL, asset: 77 }, /not listed/],
      [{ ...TRANSFER, amount: 0n }, /amount is 0/],
      [{ ...WITHDRAWAL, amount: 0n }, /amount is 0/],
      [{ type: "create_subaccount", name: "A" }, /name must/],
      [{ type: "set_cancel_after_closure", timeout_us: 0n }, /timeout_us is 0/],
      [{ ...TRANSFER, amount: 0.5 }, /amount is 0.5/],
      [{ ...LOCK, duration_us: BigInt(Date.now()) * 1000n }, /20 years/],
    ])
      await assert.rejects(execute(operation, "a"), message);
    await assert.rejects(trader.executeOperation(TRANSFER, {}), /idempotencyKey/);
    const deposit = { account: trader.account, asset: 0, amount: 1n };
    for (const [signer, fields, message] of [
      [key, {}, /issuer key/],
      [getIssuerKey(), { asset: 77 }, /not listed/],
      [getIssuerKey(), { owner_key: key.publicKey }, /not both/],
      [getIssuerKey(), { amount: 0n }, /amount is 0/],
      [getIssuerKey(), { reference: "a\n" }, /reference has/],
    ])
      await assert.rejects(
        client.deposit(signer, { ...deposit, ...fields }, { idempotencyKey: "invalid" }),
        message,
      );
    assert.ok(!proxy.paths.some((path) => RELAY.test(path)));
    await execute({ ...WITHDRAWAL, allow_public: true }, "a");
  });

  test("a trading key trades until it is revoked, and moves no funds", async (context) => {
    const client = cluster.createClient();
    const [owner, key] = [await cluster.createFundedTrader(client), new SigningKey(generateSeed())];
    const limits = [{ market: 0, max_quantity_lots: 2n }];
    const operation = { type: "add_trading_key", public_key: key.publicKey, limits };
    const digests = [];
    for (const lifetimeUs of [600_000_000n, 601_000_000n]) {
      const addition = { ...operation, expires_at: client.getTime() + lifetimeUs };
      digests.push((await owner.executeOperation(addition, { idempotencyKey: "a" })).digest);
    }
    assert.equal(digests[1], digests[0]);
    const trader = await client.createTrader(key, owner.account);
    const order = { market: 0, side: "buy", price_ticks: 5n, quantity_lots: 3n };
    await assert.rejects(trader.placeOrder(order), { reason: "key_limit_exceeded" });
    await assert.rejects(trader.signOperation(TRANSFER), /needs the owner key/);

    const proxy = await startProxy(context, cluster.url);
    proxy.addRule(
      /status/,
      patchJson(() => ({ log_settlement_height: "0" })),
    );
    const signed = await owner.signOperation({ ...operation, type: "revoke_trading_key" });
    await client.submitTransaction(signed);
    const lagging = cluster.createClient({ urls: [proxy.url] });
    await assert.rejects(lagging.submitTransaction(signed, { timeoutMs: 0 }), /matchers lack/);
    await assert.rejects(client.createTrader(key, owner.account), /not the owner key/);
  });
});
