// Tables of fills. In a live one, a row changes in place when its fill becomes final.

import { waitForJson } from "./api.js";
import { createRow, createScheduler, createSpan, renderTable, setText } from "./dom.js";
import { describeLeg } from "./legs.js";
import { RowList } from "./rows.js";
import { formatTime } from "./units.js";

const ROW_COUNT = 60;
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

/** @param {HTMLTableRowElement} row @param {Fill} [fill] */
function updateFillRow(row, fill) {
  const label = /** @type {HTMLElement} */ (row.querySelector(".status"));
  const status = fill?.status ?? (label.textContent === "certified" ? "unknown" : undefined);
  if (status === undefined) return;
  label.className = `status ${status}`;
  setText(label, status);
}

/** `path` gives the newest page, and `topic` continues from it.
 * @param {PanelContext} context
 * @param {{table: HTMLElement, path: string, topic: string, columns: Columns}} options */
export async function showFills({ stream, catalog, signal }, { table, path, topic, columns }) {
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
  const status = await waitForJson("status", signal).catch(() => null);
  if (signal.aborted) return;
  // A gateway keeps no void fill, so the browser stores those that it has seen.
  const storageKey = `void-fills-${status.chain_id}-${topic}`;
  /** @returns {Fill[]} */
  const readVoidFills = () => JSON.parse(localStorage.getItem(storageKey) ?? "[]");
  /** @param {Fill} fill */
  const addFill = (fill) => {
    if (fill.status === "void" && topic.startsWith("fills:")) {
      const others = readVoidFills().filter(({ id }) => id !== fill.id);
      localStorage.setItem(storageKey, JSON.stringify([...others, fill].slice(-ROW_COUNT)));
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
  const page = await waitForJson(`${path}?limit=${ROW_COUNT}`, signal).catch(() => null);
  if (signal.aborted) return;
  [...readVoidFills(), ...page.fills, ...page.certified].forEach(addFill);
  /** @type {import("./stream.js").MessageHandler} */
  const applyMessage = (type, data) => {
    if (type === "fill") addFill(data);
    if (type === "generation_started") voidEarlierFills(data.book_generation);
  };
  stream.subscribe(topic, applyMessage, { after: page.fills.at(-1)?.id ?? "start", signal });
}
