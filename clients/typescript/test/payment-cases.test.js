// Runs the table of payment cases that all clients share.

import assert from "node:assert/strict";
import { test } from "node:test";

import { SigningKey } from "bexley";

import { ClientCluster, readText, startProxy } from "./support.js";

const TABLE = JSON.parse(readText("../../../tests/payment-cases.json"));
const ABILITIES = [undefined, "unsent", "owner_deposit", "clock"];
const OUTCOMES = {
  OutcomeUnknownError: "unknown",
  LockDeadlineError: "short_lock",
  CodecError: "refused",
  idempotency_key_conflict: "conflict",
  insufficient_funds: "insufficient_funds",
};
const cluster = new ClientCluster(" --allowance-multiplier 100");

const getIssuerKey = () => new SigningKey(cluster.readFile("keys/issuer.key"));

async function executeStep(client, { owner, account }, step, signal) {
  const { type, destination, duration_s, key } = step;
  const [funds, options] = [
    { asset: 0, amount: BigInt(step.amount) },
    { idempotencyKey: `${account}-${key}`, signal },
  ];
  if (type.startsWith("deposit")) {
    const recipient = type === "deposit" ? { account } : { owner_key: owner.publicKey };
    return client.deposit(getIssuerKey(), { ...funds, ...recipient }, options);
  }
  const fields = {
    transfer: { recipient: 0 },
    withdraw: { destination },
    lock: { duration_us: BigInt(duration_s ?? 0) * 1_000_000n },
  };
  const trader = await client.createTrader(new SigningKey(owner.seed), account);
  return trader.executeOperation({ type, ...funds, ...fields[type] }, options);
}

/** A fault ends the call once it has sent its transaction. */
async function findOutcome(context, payer, step) {
  const [proxy, controller] = [await startProxy(context, cluster.url), new AbortController()];
  const interrupt = async (forward) => {
    if (step.fault === "lost_reply") await forward();
    controller.abort();
  };
  if (step.fault) proxy.addRule(/v1\/transactions$/, interrupt);
  const client = cluster.createClient({ urls: [proxy.url] });
  return executeStep(client, payer, step, controller.signal).then(
    () => "success",
    (error) => OUTCOMES[error.name] ?? OUTCOMES[error.reason] ?? error,
  );
}

async function findOutcomeBesideOthers(context, payer, step) {
  let [isDone, paymentCount] = [!step.concurrent_amount, 0];
  const payRepeatedly = async () => {
    const client = cluster.createClient();
    while (!isDone) {
      const other = { type: "transfer", amount: step.concurrent_amount };
      await executeStep(client, payer, { ...other, key: step.key + paymentCount++ });
    }
  };
  const outcome = findOutcome(context, payer, step).finally(() => (isDone = true));
  await Promise.all([payRepeatedly(), payRepeatedly()]);
  return outcome;
}

/** Waits until the gateway has every block that was final before the call. */
function waitForNextBlock(getTime) {
  const minTime = BigInt(getTime()) * 1000n;
  return cluster.waitForJson("status", (it) => BigInt(it.settlement_time_us) > minTime);
}

for (const { name, requires, steps, balance } of TABLE.cases) {
  if (!ABILITIES.includes(requires)) continue;
  test(name, async (context) => {
    const [client, owner, getTime] = [cluster.createClient(), cluster.createKey(), Date.now];
    const deposit = { asset: 0, amount: BigInt(TABLE.initial_atoms), owner_key: owner.publicKey };
    const options = { idempotencyKey: owner.publicKey };
    const { account } = (await client.deposit(getIssuerKey(), deposit, options)).effect;
    const values = {
      ACCOUNT: account,
      SEQUENCE: (await client.getJson("assets"))[0].next_deposit_sequence,
      KEY_FILE: owner.file,
      NEW_KEY_PATH: cluster.createKey().file,
    };
    let offsetMs = 0;
    context.mock.method(Date, "now", () => getTime() + offsetMs);
    for (const step of steps) {
      offsetMs = (step.clock_offset_s ?? 0) * 1000;
      if (step.command) {
        cluster.runCommand(`account ${step.command.replace(/[A-Z_]+/g, (it) => values[it])}`);
      } else {
        const outcome = await findOutcomeBesideOthers(context, { owner, account }, step);
        assert.equal(outcome, step.expected ?? "unknown", JSON.stringify(step));
      }
      await waitForNextBlock(getTime);
    }
    const [actual] = (await client.findAccount(account)).balances;
    for (const [kind, atoms] of Object.entries(balance))
      assert.equal(actual?.[kind] ?? 0n, BigInt(atoms), kind);
  });
}
