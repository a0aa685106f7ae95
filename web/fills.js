// A live table of fills. A row changes in place when its fill becomes final.

import { waitForJson } from "./api.js";
import { createRow, createScheduler, createSpan, listenForPress, renderTable } from "./dom.js";
import { showReceipt } from "./receipt.js";

const ROW_COUNT = 60;

/** @param {Fill} left @param {Fill} right */
const compareNewestFirst = (left, right) =>
  Number(right.time_us) - Number(left.time_us) ||
  right.market - left.market ||
  Number(right.fill_sequence) - Number(left.fill_sequence);

/** `path` gives the newest page, and `topic` continues from it.
 * @param {PanelContext} context
 * @param {{table: HTMLElement, path: string, topic: string, headings: string[],
 *   createCells: (fill: Fill, market: Market) => (Node | string)[]}} options */
export async function showFills(
  { stream, catalog, signal },
  { table, path, topic, headings, createCells },
) {
  /** @type {Map<string, Fill>} */
  const fills = new Map();
  /** @param {Fill} fill */
  const createFillRow = (fill) => {
    const cells = createCells(fill, catalog.markets[fill.market]);
    const row = createRow([...cells, createSpan(`status ${fill.status}`, fill.status)]);
    row.dataset.fillId = fill.id;
    return row;
  };
  const removeOldFills = () => {
    const sortedFills = [...fills.values()].sort(compareNewestFirst);
    sortedFills.splice(ROW_COUNT).forEach(({ id }) => fills.delete(id));
    return sortedFills;
  };
  const render = () => {
    const listedFills = removeOldFills().filter(({ market }) => market < catalog.markets.length);
    renderTable(table, [...headings, "Status"], listedFills.map(createFillRow));
  };
  const scheduleRender = createScheduler(render, signal);
  /** @param {Fill} fill */
  const addFill = (fill) => {
    if (fill.status === "certified" && fills.has(fill.id)) return;
    fills.set(fill.id, fill);
    // A background tab does not render.
    if (fills.size > 2 * ROW_COUNT) removeOldFills();
    scheduleRender();
  };
  /** @param {number} bookGeneration */
  const voidEarlierFills = (bookGeneration) => {
    for (const fill of fills.values())
      if (fill.status === "certified" && Number.parseInt(fill.id) < bookGeneration)
        addFill({ ...fill, status: "void" });
  };
  render();
  catalog.addEventListener("change", scheduleRender, { signal });
  listenForPress(table, "[data-fill-id]", (row) => showReceipt(String(row.dataset.fillId)), signal);
  const page = await waitForJson(`${path}?limit=${ROW_COUNT}`, signal).catch(() => null);
  if (signal.aborted) return;
  [...page.fills, ...page.certified].forEach(addFill);
  /** @type {import("./stream.js").MessageHandler} */
  const applyMessage = (type, data) => {
    if (type === "fill") addFill(data);
    if (type === "generation_started") voidEarlierFills(data.book_generation);
  };
  stream.subscribe(topic, applyMessage, { after: page.fills.at(-1)?.id ?? "start", signal });
}
