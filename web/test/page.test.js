// Drives the page of a real `bexley demo` cluster. The tests share one page, and run in order.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { delimiter, dirname } from "node:path";
import { after, before, test } from "node:test";

import { BEXLEY, DATA_DIRECTORY, TIMEOUT_MS, launchBrowser, runBexley } from "./support.js";

const { SCREENSHOT } = process.env;
const SCREENSHOT_CANDLE_COUNT = 62;

let demo, browser, page, url, directory;
const problems = [];

function startDemo() {
  const env = { ...process.env, TMPDIR: DATA_DIRECTORY };
  demo = spawn(BEXLEY, ["demo"], { env, stdio: ["ignore", "ignore", "pipe"] });
  let output = "";
  return new Promise((resolve, reject) => {
    demo.on("exit", () => reject(new Error(`the demo exited:\n${output}`)));
    demo.stderr.on("data", (chunk) => {
      const match = / at (http:\S+)\n[^]*BEXLEY_DIRECTORY=(.+)\n/.exec((output += chunk));
      if (match) resolve(match.slice(1));
    });
  });
}

const runCommand = (...commandArguments) => runBexley(directory, ...commandArguments);

const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function placeOrder(side, price, quantity, expectedResult) {
  await page.locator(".sides label", { hasText: side }).click();
  await page.fill("[name=price]", price);
  await page.fill("[name=quantity]", quantity);
  await page.click("#submit");
  await waitForText("#ticket-result", expectedResult);
}

before(async () => {
  [url, directory] = await startDemo();
  browser = await launchBrowser();
  page = await browser.newPage({ viewport: { width: 1440, height: 700 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.stack));
  page.on("request", (request) => request.url().includes(url) || problems.push(request.url()));
  await page.goto(url);
});

after(async () => {
  await browser?.close();
  if (demo.kill("SIGINT")) await once(demo, "exit");
});

test("shows a live book, a chart and the cluster", async () => {
  await waitForText("#connection", "live");
  await waitForText("#spread", /\d/);
  const firstBids = await page.textContent("#bids");
  await page.locator("#bids", { hasNotText: firstBids }).waitFor();
  await page.locator('#chart[data-candle-count]:not([data-candle-count="0"])').waitFor();
  await waitForText("#validators-caption", /[34] of 4 signed/);
  await waitForText("#matchers-caption", /(9|1\d) of 12 signed/);
  await waitForText("#cluster", /p50\d+ ms/);
});

test("shows a fill as certified until the validators settle it", async () => {
  const { nodes } = runCommand("cluster", "status");
  const validators = nodes.filter(({ role }) => role === "validator");
  await waitForText("#submit", "Sign and place order");
  validators.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  try {
    await placeOrder("Buy", "150", "0.002", "0.002 filled");
    await waitForText("#fills .status", "certified");
  } finally {
    validators.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  }
  await waitForText("#fills .status", "settled");
  assert.equal(await page.locator("#fills [data-fill-id]").count(), 1);
});

test("shows a receipt's signers, and downloads a proof that verifies", async () => {
  await page.locator("#fills [data-fill-id]").first().click();
  await waitForText("#record[open]", "of 12, quorum 9");
  assert.ok((await page.locator("#receipt-signers .signer").count()) >= 9);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.click("#receipt-proof"),
  ]);
  const { outcome, fill } = runCommand("proof", "verify", await download.path());
  assert.deepEqual([outcome, fill.quantity_lots], ["settled", 2]);
  await page.keyboard.press("Escape");
});

test('signs "25.2" and "25.20" as the same price, and cancels', async () => {
  for (const price of ["25.2", "25.20"]) await placeOrder("Buy", price, "1", "1.000 resting");
  const rows = page.locator("#orders tr", { hasText: "COIN0/USDbuy25.2001.000" });
  await rows.nth(1).waitFor();
  await rows.first().getByRole("button").click();
  await page.mouse.move(0, 0);
  await rows.nth(1).waitFor({ state: "detached" });
  assert.equal(await rows.count(), 1);
});

test("shows errors, and keeps markup in them as text", async () => {
  await placeOrder("Sell", "9000", "899", "899.000 resting");
  await placeOrder(
    "Sell",
    "9000",
    "899",
    "it needs 899 COIN0, but only 1.001999 COIN0 is tradable",
  );
  await page.locator("#orders tr", { hasText: "9000.000" }).getByRole("button").click();
  await waitForText("#ticket-result", "Cancelled");
  const markup = "<img src=x onerror=alert(1)>";
  await placeOrder("Buy", markup, "1", markup);
  assert.equal(await page.locator("#ticket-result *").count(), 0);
});

test("resumes after a gateway restart, and switches markets", async () => {
  runCommand("cluster", "stop", "--node", "gateway-0");
  await waitForText("#connection", "reconnecting");
  runCommand("cluster", "start", "--node", "gateway-0");
  const lastId = await page.locator("#trades [data-fill-id]").first().getAttribute("data-fill-id");
  await page.locator(`#trades [data-fill-id="0-0-${Number(lastId.split("-")[2]) + 20}"]`).waitFor();
  const listIds = (rows) => rows.map((row) => Number(row.dataset.fillId.split("-")[2]));
  const sequences = await page.$$eval("#trades [data-fill-id]:has(.settled)", listIds);
  assert.equal(new Set(sequences).size, Math.max(...sequences) - Math.min(...sequences) + 1);
  await page.selectOption("#market", "COIN1/USD");
  await page.locator('#trades [data-fill-id^="0-1-"]').first().waitFor();
  assert.equal(await page.locator('#trades [data-fill-id^="0-0-"]').count(), 0);
});

test("the manual's example runs", () => {
  const manual = readFileSync(new URL("../../docs/gateway.md", import.meta.url), "utf8");
  const [, script] = /```sh\n([^]*?)```/.exec(manual);
  const PATH = dirname(BEXLEY) + delimiter + process.env.PATH;
  const env = { PATH, BEXLEY_DIRECTORY: directory };
  const output = execFileSync("bash", ["-euo", "pipefail", "-c", script], {
    env,
    encoding: "utf8",
  });
  assert.match(output, /"symbol":"COIN0\/USD".*"bids".*"id":"0-0-1"/);
});

test("raises no exception, and loads nothing from another origin", async () => {
  if (SCREENSHOT) await saveScreenshot();
  assert.deepEqual(problems, []);
});

async function saveScreenshot() {
  await page.selectOption("#market", "COIN0/USD");
  await page.waitForTimeout(SCREENSHOT_CANDLE_COUNT * 1000);
  await placeOrder("Sell", "90", "6", "filled");
  await placeOrder("Sell", "103.5", "4", "resting");
  await placeOrder("Buy", "110", "8", "filled");
  await placeOrder("Buy", "97.25", "2.5", "resting");
  await page.screenshot({ path: SCREENSHOT });
}
