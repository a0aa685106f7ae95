// Tables of fills. In a live one, a row changes in place when its fill becomes final.

import { RETRY_DELAY_MS, client, getErrorMessage, retryCall, sleep } from "./api.js";
import { createRow, createScheduler, createSpan, renderTable, setText } from "./dom.js";
import { describeLeg } from "./legs.js";
import { compareFills } from "./proofs.js";
import { RowList } from "./rows.js";
import { formatTime } from "./units.js";
import { ProofError } from "./vendor/bexley.js";

const ROW_COUNT = 60;
/** A proof has the weight of 20 reads. */
const PROOF_INTERVAL_MS = 200;
/** While the table is held, the statuses of its rows stay current for this many later fills. */
const MAX_HELD_FILL_COUNT = 2000;

/** The last fills that this tab saw as certified, because a gateway keeps no void fill.
 * @type {Map<string, Fill>} */
export const certifiedFills = new Map();

/** @param {Fill} fill */
export function recordFill(fill) {
  if (fill.height === null) certifiedFills.set(fill.id, fill);
  else certifiedFills.delete(fill.id);
  const [oldestId] = certifiedFills.keys();
  if (certifiedFills.size > MAX_HELD_FILL_COUNT) certifiedFills.delete(oldestId);
}

/** @typedef {Record<string, (fill: Fill, market: Market) => Node | string>} Columns By heading. */

/** @type {Columns} */
export const TRADE_COLUMNS = {
  Price: (fill, { tick }) => createSpan(fill.taker_side, tick.formatCount(fill.price_ticks)),
  Size: (fill, { lot }) => lot.formatCount(fill.quantity_lots),
  Time: (fill) => formatTime(fill.time_us),
};

/** @param {number} account @returns {Columns} */
export function createAccountColumns(account) {
  /** @param {Fill} fill */
  const getRole = (fill) => (fill.taker_account === account ? "taker" : "maker");
  return {
    Time: TRADE_COLUMNS.Time,
    Market: (_, { symbol }) => symbol,
    Side: (fill, market) => {
      const { side } = describeLeg(fill, market, getRole(fill));
      return createSpan(side, side);
    },
    Price: (fill, { tick }) => tick.formatCount(fill.price_ticks),
    Size: TRADE_COLUMNS.Size,
    Fee: (fill, market) => describeLeg(fill, market, getRole(fill)).fee,
  };
}

/** @param {Fill} left @param {Fill} right */
const compareNewestFirst = (left, right) =>
  Number(right.time_us) - Number(left.time_us) ||
  right.market - left.market ||
  Number(right.fill_sequence) - Number(left.fill_sequence);

/** @param {Fill} fill @param {Market} market @param {Columns} columns */
function createFillRow(fill, market, columns) {
  const cells = Object.values(columns).map((createCell) => createCell(fill, market));
  const row = createRow([...cells, createSpan("status")]);
  row.dataset.fillId = fill.id;
  row.tabIndex = -1;
  row.onclick = () => (location.hash = `/fills/${fill.id}`);
  return row;
}

/** By a final fill, null if its proof has verified, and otherwise why it has not.
 * @type {WeakMap<Fill, string | null>} */
const proofProblems = new WeakMap();

/** @param {HTMLTableRowElement} row @param {Fill} [fill] */
function updateFillRow(row, fill) {
  const label = /** @type {HTMLElement} */ (row.querySelector(".status"));
  const problem = fill && proofProblems.get(fill);
  const claim = fill?.status ?? (label.textContent === "certified" ? "unknown" : undefined);
  if (claim === undefined) return;
  const status = problem ? "unproven" : claim;
  label.className = `status ${status}${problem === null ? " verified" : ""}`;
  label.title = problem === null ? "This page has verified its proof" : (problem ?? "");
  setText(label, status);
}

/** Verifies the newest final fill of `listFills` that has no result, until `signal` aborts.
 * @param {() => Fill[]} listFills @param {() => void} onResult @param {AbortSignal} signal */
async function verifyFills(listFills, onResult, signal) {
  /** A fill whose proof is unavailable must not block the others.
   * @type {WeakMap<Fill, number>} */
  const retryTimesMs = new WeakMap();
  /** @param {Fill} fill */
  const isDue = (fill) =>
    fill.height !== null &&
    !proofProblems.has(fill) &&
    (retryTimesMs.get(fill) ?? 0) < performance.now();
  for (; !signal.aborted; await sleep(PROOF_INTERVAL_MS)) {
    const fill = listFills().find(isDue);
    if (!fill) continue;
    try {
      compareFills(fill, await client.getVerifiedFill(fill.id, { signal, timeoutMs: 0 }));
      proofProblems.set(fill, null);
    } catch (error) {
      if (error instanceof ProofError) proofProblems.set(fill, getErrorMessage(error));
      retryTimesMs.set(fill, performance.now() + 10 * RETRY_DELAY_MS);
    }
    onResult();
  }
}

/** Shows the newest page of `source`, and continues from it. It verifies an account's fills.
 * @param {PanelContext} context
 * @param {{table: HTMLElement, source: import("./vendor/bexley.js").FillSource, columns: Columns}} options */
export async function showFills({ stream, catalog, signal }, { table, source, columns }) {
  const topic = "account" in source ? `fills:${source.account}` : `trades:${source.market}`;
  /** @type {Map<string, Fill>} */
  const fills = new Map();
  const getCapacity = () => (rows.isHeld ? MAX_HELD_FILL_COUNT : ROW_COUNT);
  const removeOldFills = () => {
    const sortedFills = [...fills.values()].sort(compareNewestFirst);
    sortedFills.splice(getCapacity()).forEach(({ id }) => fills.delete(id));
    return sortedFills;
  };
  const scheduleRender = createScheduler(() => {
    const listedFills = removeOldFills().filter(({ market }) => market < catalog.markets.length);
    rows.renderItems(new Map(listedFills.map((fill) => [fill.id, fill])));
  }, signal);
  /** @type {RowList<Fill, HTMLTableRowElement>} */
  const rows = new RowList(renderTable(table, [...Object.keys(columns), "Status"], []), {
    area: table,
    signal,
    onRelease: scheduleRender,
    createRow: (fill) => createFillRow(fill, catalog.markets[fill.market], columns),
    updateRow: updateFillRow,
  });
  // A gateway keeps no void fill, so the browser stores those that it has seen.
  const storageKey = `void-fills-${client.chainId}-${topic}`;
  /** @returns {Fill[]} */
  const readVoidFills = () => JSON.parse(localStorage.getItem(storageKey) ?? "[]");
  /** @param {Fill} fill */
  const addFill = (fill) => {
    if (fill.status === "void" && "account" in source) {
      const others = readVoidFills().filter(({ id }) => id !== fill.id);
      const text = JSON.stringify([...others, fill].slice(-ROW_COUNT), (_, value) =>
        typeof value === "bigint" ? String(value) : value,
      );
      localStorage.setItem(storageKey, text);
    }
    if (fill.status === "certified" && fills.has(fill.id)) return;
    fills.set(fill.id, fill);
    recordFill(fill);
    // A background tab does not render.
    if (fills.size > 2 * MAX_HELD_FILL_COUNT) removeOldFills();
    scheduleRender();
  };
  /** @param {number} bookGeneration */
  const voidEarlierFills = (bookGeneration) => {
    for (const fill of fills.values())
      if (fill.status === "certified" && Number.parseInt(fill.id) < bookGeneration)
        addFill({ ...fill, status: "void" });
  };
  catalog.addEventListener("change", scheduleRender, { signal });
  const readPage = () => client.listFills(source, { limit: ROW_COUNT }, { signal, timeoutMs: 0 });
  const page = await retryCall(readPage, signal).catch(() => null);
  if (!page || signal.aborted) return;
  [...readVoidFills(), ...page.fills, ...page.certified].forEach(addFill);
  if ("account" in source) verifyFills(removeOldFills, scheduleRender, signal);
  /** @param {Message} message */
  const applyMessage = ({ type, data }) => {
    if (type === "fill") addFill(data);
    if (type === "generation_started") voidEarlierFills(data.book_generation);
  };
  stream.subscribe(topic, applyMessage, { after: page.fills.at(-1)?.id ?? "start", signal });
}
