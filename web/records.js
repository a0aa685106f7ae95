// The explorer's pages: blocks, transactions, accounts and pages of fills. Each is one gateway's claim.

import { fetchAccount, renderBalances } from "./account.js";
import { getJson } from "./api.js";
import { createElement, createFieldList, createLink, createRow, createTable } from "./dom.js";
import { TRADE_COLUMNS, createAccountColumns } from "./fills.js";
import { loadFill, loadReceipt } from "./receipts.js";
import { formatExactTime, listSigners } from "./units.js";

const PAGE_FILL_COUNT = 50;
const MAX_LISTED_RECEIPT_COUNT = 500;

/** @param {Node[]} links */
const joinLinks = (links) =>
  createElement("span", { className: "links" }, ...(links.length > 0 ? links : ["none"]));

/** @type {RecordLoader} */
async function loadBlock({ signal }, heightText) {
  const height = BigInt(heightText);
  /** @type {{summary: Block, parent_digest: string, state_digest: string,
   *   receipts: {market: number, sequence: Uint64}[],
   *   transactions: {digest: string, kind: string, failure_reason: string | null}[]}} */
  const { summary, receipts, ...block } = await getJson(`blocks/${height}`, signal);
  const receiptLinks = receipts
    .slice(0, MAX_LISTED_RECEIPT_COUNT)
    .map(({ market, sequence }) =>
      createLink(`receipts/${market}/${sequence}`, `${market}/${sequence}`),
    );
  const transactionLinks = block.transactions.map(({ digest, kind, failure_reason }) =>
    createLink(
      `transactions/${digest}`,
      `${kind} ${digest.slice(0, 8)}${failure_reason ? " (failed)" : ""}`,
    ),
  );
  const neighbors = [height - 1n, height + 1n].filter((neighbor) => neighbor > 0n);
  const shownText = receipts.length > receiptLinks.length ? `first ${receiptLinks.length} of ` : "";
  const fields = createFieldList({
    Time: formatExactTime(summary.time_us),
    Neighbors: joinLinks(neighbors.map((other) => createLink(`blocks/${other}`, `Block ${other}`))),
    Digest: summary.digest,
    Parent: block.parent_digest,
    State: block.state_digest,
    Proposer: `validator ${summary.proposer}`,
    "Signed by validators": listSigners(summary.signer_bitmap).join(", "),
    Fills: String(summary.fill_count),
    [`Receipts (${shownText}${receipts.length})`]: joinLinks(receiptLinks),
    Transactions: joinLinks(transactionLinks),
  });
  return { content: [fields], isFinal: true };
}

/** @type {RecordLoader} */
async function loadTransaction({ signal }, digest) {
  const { height, time_us, failure_reason } = await getJson(`transactions/${digest}`, signal);
  const fields = createFieldList({
    Digest: digest,
    Outcome: failure_reason ? `failed: ${failure_reason.replaceAll("_", " ")}` : "executed",
    "Final in block": createLink(`blocks/${height}`, height),
    Time: formatExactTime(time_us),
  });
  return { content: [fields], isFinal: true };
}

/** Returns a table of final fills, the newest first, and the link to the page before it.
 * @param {RecordContext} context @param {string | undefined} before
 * @param {{path: string, pagePath: string, columns: import("./fills.js").Columns}} options */
async function loadFillPage({ catalog, signal }, before, { path, pagePath, columns }) {
  const query = `limit=${PAGE_FILL_COUNT}${before ? `&before=${before}` : ""}`;
  /** @type {{fills: Fill[], next_cursor: string | null}} */
  const { fills, next_cursor } = await getJson(`${path}?${query}`, signal);
  if (fills.some(({ market }) => !catalog.markets[market])) await catalog.refreshListings();
  const rows = fills.toReversed().map((fill) => {
    const cells = Object.values(columns).map((create) =>
      create(fill, catalog.markets[fill.market]),
    );
    return createRow([createLink(`fills/${fill.id}`, fill.id), ...cells, fill.status]);
  });
  const olderLink = next_cursor && createLink(`${pagePath}?before=${next_cursor}`, "Older fills");
  return [
    createTable(["Fill", ...Object.keys(columns), "Status"], rows),
    createElement("p", {}, olderLink ?? "This gateway has no older fill."),
  ];
}

/** @type {RecordLoader} */
async function loadAccount(context, path, before) {
  const { catalog, signal } = context;
  const view = await fetchAccount(path, catalog, signal);
  const { account, trading_keys } = view;
  const fields = createFieldList({
    Account: createLink(`accounts/${account}`, String(account)),
    "As of block": createLink(`blocks/${view.height}`, view.height),
    "Owner key": view.owner_key,
    "Trading keys": trading_keys.map(({ public_key }) => public_key).join(", ") || "none",
    Lock: view.lockText || "none",
  });
  const balanceTable = createTable([], []);
  renderBalances(/** @type {HTMLElement} */ (balanceTable.firstChild), view, catalog);
  const [pagePath, columns] = [`accounts/${account}`, createAccountColumns(account)];
  const fills = await loadFillPage(context, before, {
    path: `${pagePath}/fills`,
    pagePath,
    columns,
  });
  return { content: [fields, balanceTable, ...fills], isFinal: true };
}

/** @type {RecordLoader} */
async function loadTrades(context, path, before) {
  const options = { path, pagePath: path, columns: TRADE_COLUMNS };
  return { content: await loadFillPage(context, before, options), isFinal: true };
}

/** Only a fragment that matches a `pattern` reaches the gateway. Its groups are `load`'s arguments.
 * @type {{pattern: RegExp, title: string, load: RecordLoader}[]} */
export const RECORD_ROUTES = [
  { pattern: /^fills\/(\d+-\d+-\d+)$/, title: "Fill $1", load: loadFill },
  { pattern: /^receipts\/(\d+)\/(\d+)$/, title: "Receipt $1/$2", load: loadReceipt },
  { pattern: /^blocks\/(\d+)$/, title: "Block $1", load: loadBlock },
  { pattern: /^transactions\/([0-9a-f]{64})$/, title: "Transaction", load: loadTransaction },
  {
    pattern: /^(accounts\/\d+|owners\/[0-9a-f]{64})(?:\?before=(\d+-\d+-\d+))?$/,
    title: "Account",
    load: loadAccount,
  },
  {
    pattern: /^(markets\/\d+\/trades)(?:\?before=(\d+-\d+-\d+))?$/,
    title: "Trades",
    load: loadTrades,
  },
];
