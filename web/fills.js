// A live table of fills. A row changes in place when its fill becomes final.

import { waitForJson } from "./api.js";
import { createRow, createScheduler, createSpan, listenForPress, renderTable } from "./dom.js";
import { showReceipt } from "./receipt.js";

const ROW_COUNT = 60;

/** `path` gives the newest page, and `topic` continues from it. */
export async function showFills({ stream, table, path, topic, headings, createCells, signal }) {
  const fills = new Map();
  const createFillRow = (fill) => {
    const row = createRow([...createCells(fill), createSpan(`status ${fill.status}`, fill.status)]);
    row.dataset.fillId = fill.id;
    return row;
  };
  const render = () =>
    renderTable(table, [...headings, "Status"], [...fills.values()].reverse().map(createFillRow));
  const scheduleRender = createScheduler(render, signal);
  const addFill = (fill) => {
    fills.set(fill.id, fill);
    if (fills.size > ROW_COUNT) fills.delete(fills.keys().next().value);
    scheduleRender();
  };
  render();
  listenForPress(table, "[data-fill-id]", (row) => showReceipt(row.dataset.fillId), signal);
  const page = await waitForJson(`${path}?limit=${ROW_COUNT}`, signal).catch(() => null);
  if (signal.aborted) return;
  [...page.fills, ...page.certified].forEach(addFill);
  const after = page.fills.at(-1)?.id ?? "start";
  const voidEarlierFills = ({ book_generation }) => {
    for (const fill of fills.values())
      if (fill.status === "certified" && Number.parseInt(fill.id) < book_generation)
        addFill({ ...fill, status: "void" });
  };
  const handlers = { fill: addFill, generation_started: voidEarlierFills };
  stream.subscribe(topic, (type, data) => handlers[type]?.(data), { after, signal });
}
