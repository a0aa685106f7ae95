// A generated cluster, whose gateway has no demo key, and a browser tab for each test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, statfsSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

export const { BEXLEY } = process.env;
export const TIMEOUT_MS = Number(process.env.TIMEOUT_MS ?? 120_000);
const MIN_FREE_BYTES = 2 ** 31;
const hasFreeSpace = (path) =>
  existsSync(path) && statfsSync(path).bavail * statfsSync(path).bsize >= MIN_FREE_BYTES;
/** On a disk that builds saturate, the syncs of a cluster stall it for longer than a request lives. */
export const DATA_DIRECTORY = hasFreeSpace("/dev/shm") ? "/dev/shm" : tmpdir();
const [FIRST_PORT, BLOCK_PORT_COUNT] = [10_240, 64];
const POLL_INTERVAL_MS = 100;
const BROWSER_ARGUMENTS = ["--disable-background-networking", "--disable-component-update"];

export const launchBrowser = () =>
  chromium.launch({ executablePath: process.env.CHROMIUM, args: BROWSER_ARGUMENTS });

export function runBexley(directory, ...commandArguments) {
  const env = { ...process.env, BEXLEY_DIRECTORY: directory };
  const options = { env, cwd: directory, stdio: "pipe" };
  return JSON.parse(execFileSync(BEXLEY, [...commandArguments, "--json"], options));
}

/** Returns a bound socket, whose port starts a block that is reserved as in crates/cluster/src/ports.rs.
 * Otherwise two files that start together could choose the same ports. */
async function reservePorts(port = FIRST_PORT) {
  const socket = createSocket("udp4").bind(port, "127.0.0.1");
  const isBound = await once(socket, "listening").then(
    () => true,
    () => false,
  );
  if (isBound) return socket;
  socket.close();
  return reservePorts(port + BLOCK_PORT_COUNT);
}

/** Runs for the tests of one file. */
export class Cluster {
  directory = mkdtempSync(join(DATA_DIRECTORY, "bexley-web-"));
  #nextAccount = 0;
  #fileCount = 0;
  #ports;
  #browser;

  /** `configure` runs before the nodes start. */
  constructor(extraOptions = "", configure = () => {}) {
    before(async () => {
      this.#ports = await reservePorts();
      this.basePort = this.#ports.address().port;
      const options = `--result-retention-ms 60000 --base-port ${this.basePort}`;
      this.runCommand(`cluster init --directory . --matchers 4 ${options}${extraOptions}`);
      configure();
      this.runCommand("cluster start");
      this.nodes = this.runCommand("cluster status").nodes;
      this.url = this.nodes.find(({ role }) => role === "gateway").url;
    });
    after(async () => {
      await this.#browser?.then((browser) => browser.close()).catch(console.error);
      this.runCommand("cluster stop");
      this.#ports.close();
      rmSync(this.directory, { recursive: true });
    });
  }

  runCommand(line) {
    return runBexley(this.directory, ...line.split(" "));
  }

  /** Starts nodes that cannot become ready. */
  startWithoutWaiting(options) {
    try {
      this.runCommand(`cluster start --timeout-s 1 ${options}`);
    } catch {
      // The nodes keep running after the timeout.
    }
  }

  /** Waits until each node of `names` answers, which it does long before it is ready. */
  async waitForAnswers(names) {
    const deadlineMs = performance.now() + TIMEOUT_MS;
    const isSilent = (node) => names.includes(node.name) && node.settlement_height === 0;
    while (this.runCommand("cluster status").nodes.some(isSilent)) {
      assert.ok(performance.now() < deadlineMs, `one of ${names} does not answer`);
      await sleep(POLL_INTERVAL_MS);
    }
  }

  createKey() {
    const file = `${this.#fileCount++}.key`;
    const { public_key } = this.runCommand(`key create --output ${file}`);
    const seed = readFileSync(join(this.directory, file), "utf8").trim();
    return { file, seed, publicKey: public_key };
  }

  /** Returns an unused funded account, with a trading key. */
  async createTrader(keyOptions = "", account = this.#nextAccount++) {
    const trader = { ...this.createKey(), account };
    const line = `account add-key --account ${trader.account} --public-key ${trader.publicKey}`;
    const { height } = this.runCommand(line + keyOptions);
    await this.getJson(`accounts/${trader.account}?min_height=${height}`);
    return trader;
  }

  /** Returns a new account with 100 USD, none of it locked, and its owner key. */
  async createOwner() {
    const owner = this.createKey();
    this.runCommand(`account deposit --asset 0 --amount 100000000 --owner ${owner.publicKey}`);
    const { account } = await this.waitForJson(`owners/${owner.publicKey}`, (it) => it.balances);
    return { ...owner, account };
  }

  placeOrder(account, side, priceTicks, market = 0) {
    const terms = `--market ${market} --side ${side} --price-ticks ${priceTicks} --quantity-lots 1`;
    return this.runCommand(`order place --account ${account} ${terms}`);
  }

  passProposal(operation) {
    const proposal = `${this.#fileCount++}.json`;
    this.runCommand(`governance propose ${operation} --output ${proposal}`);
    const approvals = [0, 1].map((index) => {
      const key = `keys/governance-${index}.key`;
      this.runCommand(`governance sign ${proposal} --key ${key} --output ${index}-${proposal}`);
      return `${index}-${proposal}`;
    });
    return this.runCommand(`governance submit ${proposal} --approvals ${approvals.join(" ")}`);
  }

  async getJson(path) {
    const response = await fetch(`${this.url}/v1/${path}`, { headers: { connection: "close" } });
    return response.json();
  }

  async waitForJson(path, isExpected) {
    const deadlineMs = performance.now() + TIMEOUT_MS;
    for (; ; await sleep(POLL_INTERVAL_MS)) {
      // A gateway that has just started may not listen yet.
      const body = await this.getJson(path).catch(() => undefined);
      if (body !== undefined && isExpected(body)) return body;
      assert.ok(performance.now() < deadlineMs, `${path} stays ${JSON.stringify(body)}`);
    }
  }

  /** Waits until the matchers have the settlement block `height`, or else the gateway's last one. */
  async waitForMatchers(height) {
    height ??= (await this.getJson("status")).height;
    await this.waitForJson("status", (it) => BigInt(it.log_settlement_height) >= BigInt(height));
  }

  /** Reads from the matchers, so it includes every acked request. */
  countOpenOrders({ account }) {
    return this.runCommand(`account show --account ${account}`).trading.open_orders.length;
  }

  /** Runs `run` while the nodes of `role` are paused. */
  async runWhilePaused(role, run) {
    const pids = this.nodes.filter((node) => node.role === role).map(({ pid }) => pid);
    pids.forEach((pid) => process.kill(pid, "SIGSTOP"));
    try {
      await run();
    } finally {
      pids.forEach((pid) => process.kill(pid, "SIGCONT"));
    }
  }

  /** `prepare` runs before the page loads. The tab fails its test if it raises an exception. */
  async openTab(testContext, prepare, contextOptions, url = this.url) {
    const viewport = { width: 1440, height: 700 };
    const browser = await (this.#browser ??= launchBrowser());
    const context = await browser.newContext({ viewport, ...contextOptions });
    const [page, exceptions] = [await context.newPage(), []];
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => exceptions.push(error.stack));
    testContext.after(async () => {
      await page.unrouteAll({ behavior: "ignoreErrors" });
      await context.close();
      assert.deepEqual(exceptions, []);
    });
    await prepare?.(page);
    await page.goto(url);
    return new Tab(page);
  }

  async openTraderTab(testContext, trader, contextOptions) {
    trader ??= await this.createTrader();
    const tab = await this.openTab(testContext, undefined, contextOptions);
    await tab.loadKey(trader);
    return { trader, tab, page: tab.page };
  }
}

export class Tab {
  constructor(page) {
    this.page = page;
  }

  waitForText(selector, hasText) {
    return this.page.locator(selector, { hasText }).first().waitFor();
  }

  waitForState(state) {
    return this.waitForText("#connection", new RegExp(`^${state}$`));
  }

  /** Waits for `count` responses whose URL matches `pattern`. */
  async waitForPolls(pattern, count = 3) {
    for (let index = 0; index < count; index++) await this.page.waitForResponse(pattern);
  }

  async submitKey({ seed, account = "" }) {
    await this.page.$eval("#key-details", (details) => (details.open = true));
    await this.page.fill("[name=seed]", seed);
    await this.page.fill("[name=account]", String(account));
    await this.page.press("[name=seed]", "Enter");
  }

  async loadKey(trader) {
    await this.page.locator("#market option").first().waitFor({ state: "attached" });
    await this.submitKey(trader);
    await this.waitForText("#ticket-result", `Loaded the key of account ${trader.account}`);
  }

  /** `button` is Lock, Unlock or Withdraw. */
  async moveFunds(button, fields) {
    await this.page.locator("#funds-buttons").getByText(button, { exact: true }).click();
    for (const [name, value] of Object.entries(fields))
      await this.page.fill(`#funds [name=${name}]`, value);
    await this.page.click("#funds-submit");
  }

  async search(query) {
    await this.page.fill("[name=query]", query);
    await this.page.press("[name=query]", "Enter");
  }

  /** A list under the pointer holds its rows. */
  movePointerAway() {
    return this.page.mouse.move(0, 0);
  }

  async placeOrder(price = "0.005") {
    await this.page.fill("[name=price]", price);
    await this.page.click("#submit");
  }
}

/** Holds the responses whose URL matches `pattern` until `release` is called. */
export async function holdResponses(page, pattern) {
  let release, reportHeld;
  const released = new Promise((resolve) => (release = resolve));
  const held = new Promise((resolve) => (reportHeld = resolve));
  await page.route(pattern, async (route) => {
    const response = await route.fetch();
    reportHeld();
    await released;
    await route.fulfill({ response });
  });
  return { held, release };
}

export const sendBadGateway = (route) =>
  route.fulfill({ status: 502, contentType: "text/html", body: "<h1>Bad Gateway</h1>" });

/** Each replaces the response to a call that the gateway has executed. */
export const RESPONSE_FAULTS = {
  lost: (route) => route.abort(),
  "a 502": sendBadGateway,
  truncated: (route) => route.fulfill({ body: '{"log_height":' }),
  "withheld forever": () => {},
};
