// The packed client, installed outside the checkout as docs/typescript.md describes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { buildSync } from "esbuild";

import { ClientCluster, readText } from "./support.js";

const SOURCE_DIRECTORY = join(import.meta.dirname, "..");
const manual = readText("../../../docs/typescript.md");
/** The cluster has a block of 64 ports, and uses fewer than 62. */
const getOrigins = () => [62, 63].map((offset) => `http://127.0.0.1:${cluster.basePort + offset}`);
const cluster = new ClientCluster("", () => {
  const path = join(cluster.directory, "nodes/gateway-0/config.toml");
  const settings = `allowed_origins = ["${getOrigins()[0]}"]\ntrusted_proxies = ["127.0.0.1"]`;
  writeFileSync(path, readFileSync(path, "utf8").replace("[gateway]", `$&\n${settings}`));
});
const appDirectory = mkdtempSync(join(tmpdir(), "bexley-app-"));

const readExample = (language) => new RegExp(`\`\`\`${language}\\n([^]*?)\`\`\``).exec(manual)[1];
const runProgram = (program, programArguments, options) =>
  execFileSync(program, programArguments, { cwd: appDirectory, encoding: "utf8", ...options });

function compileFile(name, options) {
  const common = "--strict --target es2022 --outDir out";
  const compiler = join(SOURCE_DIRECTORY, "node_modules/.bin/tsc");
  runProgram(compiler, [name, ...`${common} ${options}`.split(" ")], { stdio: "inherit" });
}

before(() => {
  cpSync(SOURCE_DIRECTORY, join(appDirectory, "bexley/clients/typescript"), {
    recursive: true,
    filter: (path) => !/\/(node_modules|dist|[^/]*\.tgz)$/.test(path),
  });
  writeFileSync(join(appDirectory, "package.json"), '{"type": "module"}');
  const env = { ...process.env, npm_config_audit: "false", npm_config_prefer_offline: "true" };
  runProgram("bash", ["-euo", "pipefail", "-c", readExample("sh")], { env, stdio: "pipe" });
});

after(() => rmSync(appDirectory, { recursive: true }));

test("has the version of the workspace", () => {
  const [, version] = /^version = "(.+)"$/m.exec(readText("../../../Cargo.toml"));
  assert.equal(JSON.parse(readText("../package.json")).version, version);
});

test("the manual's example type-checks and runs", () => {
  writeFileSync(join(appDirectory, "example.ts"), readExample("ts"));
  const typeRoots = join(SOURCE_DIRECTORY, "node_modules/@types");
  compileFile("example.ts", `--module nodenext --typeRoots ${typeRoots} --types node`);
  const env = { ...process.env, XDG_DATA_HOME: join(cluster.directory, "data") };
  const options = { cwd: cluster.directory, env };
  const output = runProgram(
    process.execPath,
    [join(appDirectory, "out/example.js"), cluster.url],
    options,
  );
  assert.match(output, /^2 lots settled in block \d+\npaid in block \d+\n$/);
});

async function startNginx(context, appOrigin, gatewayOrigin) {
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  const configuration = `
    daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off; ${temporaryPaths.join(" ")}
      types { text/html html; text/javascript js; }
      server { listen ${new URL(appOrigin).host}; root .; }
      server {
        listen ${new URL(gatewayOrigin).host};
        location / {
          proxy_pass ${cluster.url};
          proxy_http_version 1.1;
          proxy_set_header Upgrade $http_upgrade;
          proxy_set_header Connection $http_connection;
          proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
        }
      }
    }`;
  writeFileSync(join(appDirectory, "nginx.conf"), configuration);
  const nginx = spawn("nginx", ["-p", appDirectory, "-c", "nginx.conf", "-e", "nginx.log"]);
  context.after(() => nginx.kill() && once(nginx, "exit"));
  await cluster.createClient({ urls: [gatewayOrigin] }).getStatus();
}

test("an app behind nginx trades and verifies, across a gateway restart", async (context) => {
  const [appOrigin, gatewayOrigin] = getOrigins();
  cpSync(join(import.meta.dirname, "app"), appDirectory, { recursive: true });
  cpSync(join(cluster.directory, "genesis.json"), join(appDirectory, "genesis.json"));
  compileFile("app.ts", "--module es2022 --moduleResolution bundler");
  buildSync({
    entryPoints: [join(appDirectory, "out/app.js")],
    outfile: join(appDirectory, "app.js"),
    bundle: true,
    format: "esm",
    define: { GATEWAY_URL: JSON.stringify(gatewayOrigin) },
  });
  await startNginx(context, appOrigin, gatewayOrigin);
  const trader = await cluster.createTrader("", 50);
  const tab = await cluster.openTab(context, undefined, undefined, appOrigin);
  const { page } = tab;
  await page.locator("body[data-is-ready]").waitFor();
  await page.fill("[name=seed]", trader.seed);
  await page.fill("[name=account]", String(trader.account));
  await page.click("form button");

  await page.click("#buy");
  await tab.waitForText("#orders", "700 resting");
  cluster.placeOrder(90, "sell", 700, 1);
  await tab.waitForText("#orders", "700 filled");
  await tab.waitForText("#fills", "at 700 settled");
  await page.click("#buy");
  await tab.waitForText("#orders", "701 resting");

  cluster.runCommand("cluster stop --kill --node gateway-0");
  cluster.placeOrder(90, "sell", 701, 1);
  await page.click("#buy");
  await tab.waitForText("#result", "retrying 702");
  cluster.runCommand("cluster start --node gateway-0");
  await tab.waitForText("#result", "placed 702");
  cluster.placeOrder(90, "sell", 702, 1);
  // A gap in the restarted gateway's history can hide how an order closed, but not its fills.
  await tab.waitForText("#orders", /701 (filled|unknown)702 (filled|unknown)$/);
  await tab.waitForText("#fills", "at 702 settled");
  const fills = await page.locator("#fills li").allTextContents();
  assert.deepEqual(
    fills.map((text) => text.replace(/^\S+ /, "")),
    ["at 700 settled", "at 701 settled", "at 702 settled"],
  );
  assert.equal(cluster.countOpenOrders(trader), 0);
});
