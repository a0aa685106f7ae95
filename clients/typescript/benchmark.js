// Usage: BEXLEY=bexley CHROMIUM=/usr/bin/chromium node benchmark.js DIRECTORY
//
// Times the client in Node.js and in Chromium, on the running generated cluster in DIRECTORY, and with
// the genesis of 1,000 validators. It needs `npm ci` in web/ too.

import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { launchBrowser, runBexley } from "../../web/test/support.js";
import { TimeProof } from "./dist/protocol/blocks.js";
import { decode, encodeHex } from "./dist/protocol/borsh.js";

/** It also runs in the browser, so it uses only its argument. */
async function measureClient({ moduleUrl, url, genesisText, seed, largeGenesisText, largeProof }) {
  const bexley = await import(moduleUrl);
  const { Client, SigningKey, Verifier, createPlaceAction, generateSeed, parseGenesis } = bexley;
  const results = {};
  const measure = async (name, count, run) => {
    const times = [];
    for (let index = 0; index < count; index++) {
      const startMs = performance.now();
      await run();
      times.push(performance.now() - startMs);
    }
    times.sort((left, right) => left - right);
    const getQuantile = (share) => +times[Math.floor(share * count)].toFixed(1);
    results[name] = count > 1 ? `${getQuantile(0.5)} / ${getQuantile(0.99)}` : getQuantile(0);
  };
  const anchorStorage = { getItem: () => null, setItem() {} };
  const client = new Client({ urls: [url], genesis: parseGenesis(genesisText), anchorStorage });
  const keys = [0, 1].map((account) => SigningKey.deriveTestKey(BigInt(seed), account));
  const [seller, buyer] = await Promise.all(keys.map((key) => client.createTrader(key)));
  const order = { market: 0, price_ticks: 700n, quantity_lots: 1n };
  const createAction = () =>
    createPlaceAction({ ...order, side: "buy", time_in_force: { type: "ioc" } });
  await measure("signature", 300, () => keys[0].signPayload("request", "", new Uint8Array(120)));
  await measure("ack of 1 order", 300, () => buyer.submitActions([createAction()]));
  await measure("ack of 256 orders", 20, () =>
    buyer.submitActions(Array.from({ length: 256 }, createAction)),
  );

  await seller.placeOrder({ ...order, side: "sell", quantity_lots: 1000n });
  const sweep = await buyer.placeOrder({ ...order, side: "buy", quantity_lots: 1000n });
  await measure("first verified fill", 1, () => client.getVerifiedFill(sweep.fill_ids[0]));
  const { borsh } = await client.getJson(`fills/${sweep.fill_ids[0]}/proof`);
  await measure("fill proof", 30, () => client.verifier.verifyFillProof(borsh));
  const transfer = { type: "transfer", recipient: 1, asset: 0, amount: 1n };
  await measure("verified payment", 20, () =>
    seller.executeOperation(transfer, { idempotencyKey: generateSeed() }),
  );

  const largeGenesis = parseGenesis(largeGenesisText);
  const verifier = new Verifier(largeGenesis, { isGenesisVerified: true });
  // The signature is another chain's, so the last step of the check fails.
  const verifyLargeProof = () =>
    verifier.verifyTimeProof(largeProof).catch((error) => {
      if (!error.message.includes("aggregate signature is invalid")) throw error;
    });
  await measure("first certificate of 667", 1, verifyLargeProof);
  await measure("later certificate of 667", 20, verifyLargeProof);
  await measure("genesis of 1,000, after that", 1, () =>
    new Verifier(largeGenesis).getValidatorEpoch(),
  );
  return results;
}

const [directory] = process.argv.slice(2);
const readFile = (...path) => readFileSync(join(...path), "utf8");
const { url } = runBexley(directory, "cluster", "status").nodes.find((it) => it.role === "gateway");
const largeDirectory = mkdtempSync(join(tmpdir(), "bexley-benchmark-"));
runBexley(largeDirectory, ..."cluster init --directory . --validators 1000".split(" "));
const timeProof = decode(TimeProof, (await (await fetch(`${url}/v1/time/proof`)).json()).borsh);
timeProof.settlement.proof.certificate.signature.signers = `${"ff".repeat(83)}07`.padEnd(250, "0");
const input = {
  url,
  genesisText: readFile(directory, "genesis.json"),
  seed: JSON.parse(readFile(directory, "cluster.json")).account_seed,
  largeGenesisText: readFile(largeDirectory, "genesis.json"),
  largeProof: encodeHex(TimeProof, timeProof),
};
rmSync(largeDirectory, { recursive: true });

const node = await measureClient({ ...input, moduleUrl: "bexley" });
const browser = await launchBrowser();
const page = await browser.newPage();
await page.goto(`${url}/v1/status`);
const chromium = await page.evaluate(measureClient, { ...input, moduleUrl: "/vendor/bexley.js" });
await browser.close();
console.log("Milliseconds, as p50 / p99 where a step is repeated");
console.table(
  Object.fromEntries(
    Object.keys(node).map((it) => [it, { node: node[it], chromium: chromium[it] }]),
  ),
);
