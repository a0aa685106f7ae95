// Clients of a generated cluster, and a proxy that injects faults between them.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";

import { Client, SigningKey, parseGenesis } from "bexley";

import { Cluster, TIMEOUT_MS } from "../../../web/test/support.js";

export const readText = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

export function createMemoryStorage(items = new Map()) {
  return { items, getItem: (key) => items.get(key) ?? null, setItem: items.set.bind(items) };
}

export class ClientCluster extends Cluster {
  #nextAccount = 0;

  get urls() {
    return this.nodes.filter(({ role }) => role === "gateway").map(({ url }) => url);
  }

  readFile(path) {
    return readFileSync(join(this.directory, path), "utf8");
  }

  createClient(options) {
    return new Client({
      urls: this.urls,
      genesis: parseGenesis(this.readFile("genesis.json")),
      anchorStorage: createMemoryStorage(),
      timeoutMs: TIMEOUT_MS,
      ...options,
    });
  }

  getOwnerKey(account) {
    const { account_seed } = JSON.parse(this.readFile("cluster.json"));
    return SigningKey.deriveTestKey(BigInt(account_seed), account);
  }

  /** Returns the owner of an unused account with locked funds. */
  createFundedTrader(client) {
    return client.createTrader(this.getOwnerKey(this.#nextAccount++));
  }

  /** Returns the ID of a fill between two other accounts. */
  async createFill(client, market = 0) {
    const order = { market, price_ticks: 700n, quantity_lots: 1n };
    const [seller, buyer] = await Promise.all(
      [90, 91].map((account) => client.createTrader(this.getOwnerKey(account))),
    );
    await seller.placeOrder({ ...order, side: "sell" });
    return (await buyer.placeOrder({ ...order, side: "buy" })).fill_ids[0];
  }
}

/** Forwards to the gateway at `url`, except where a rule says otherwise. */
export async function startProxy(testContext, url) {
  let rules = [];
  const sockets = new Set();
  const server = createServer(async (request, response) => {
    const body = request.method === "POST" ? await text(request) : undefined;
    const forward = async () => {
      const headers = { "content-type": "application/json", connection: "close" };
      const answer = await fetch(url + request.url, { method: request.method, headers, body });
      return { status: answer.status, json: await answer.json() };
    };
    proxy.paths.push(request.url);
    const rule = rules.find((it) => it.pattern.test(request.url) && it.count-- > 0);
    const answer = await Promise.resolve((rule?.handle ?? forward)(forward, body)).catch(() => {});
    if (!answer) return response.destroy();
    response.writeHead(answer.status ?? 200).end(answer.text ?? JSON.stringify(answer.json));
  });
  server.on("upgrade", (request, socket) => {
    const upstream = connect(new URL(url).port, "127.0.0.1");
    const headers = Object.entries(request.headers).map((entry) => `${entry.join(": ")}\r\n`);
    upstream.write(`GET ${request.url} HTTP/1.1\r\n${headers.join("")}\r\n`);
    socket.pipe(upstream).pipe(socket);
    for (const it of [socket, upstream]) sockets.add(it.on("error", () => {}));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const proxy = {
    url: `http://127.0.0.1:${server.address().port}`,
    paths: [],
    /** `handle(forward, body)` returns `{status, json | text}`, or nothing to drop the connection. */
    addRule: (pattern, handle, count = Infinity) => rules.unshift({ pattern, handle, count }),
    clearRules: () => (rules = []),
    closeWebSockets: () => sockets.forEach((socket) => socket.destroy()),
    pauseWebSockets: () => sockets.forEach((socket) => socket.unpipe()),
  };
  testContext.after(() => {
    proxy.closeWebSockets();
    server.close().closeAllConnections();
  });
  return proxy;
}

/** Each replaces the response to a call that the gateway has executed. */
export const RESPONSE_FAULTS = {
  lost: (forward) => forward().then(() => {}),
  "a 502": (forward) => forward().then(() => ({ status: 502, text: "<h1>Bad Gateway</h1>" })),
  truncated: (forward) => forward().then(() => ({ text: '{"log_height":' })),
  "a proxy's JSON error": (forward) =>
    forward().then(() => ({ status: 403, json: { code: "forbidden", message: "no" } })),
  "a false refusal": (forward) =>
    forward().then(() => ({ status: 422, json: { code: "request_rejected", message: "no" } })),
};

/** Returns a rule's handler that merges `getFields(json)` into the gateway's answer. */
export const patchJson = (getFields) => async (forward) => {
  const { status, json } = await forward();
  return { status, json: { ...json, ...getFields(json) } };
};
