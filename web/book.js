// The order book, from a snapshot and its updates, with the levels of the user's orders marked.

import { createElement, createScheduler, createSpan, getElement, setText } from "./dom.js";
import { RowList, enableArrowKeys } from "./rows.js";

const MAX_LEVEL_COUNT = 200;

/** @typedef {Map<bigint, bigint>} Levels Quantities by price. */
/** @typedef {{price: bigint, quantity: bigint, total: bigint, ownLots: bigint}} Level */

const area = getElement("book");
enableArrowKeys(area, () => area.querySelector("#bids .level"));

/** @param {Levels} levels @param {Side} side @param {Order[]} ownOrders @returns {Level[]} */
function listBestLevels(levels, side, ownOrders) {
  /** @type {Levels} */
  const ownLevels = new Map();
  for (const order of ownOrders.filter((order) => order.side === side)) {
    const price = order.price_ticks;
    ownLevels.set(price, (ownLevels.get(price) ?? 0n) + order.resting_lots);
  }
  const direction = side === "buy" ? -1 : 1;
  const entries = [...levels].sort(([left], [right]) => (left < right ? -direction : direction));
  let total = 0n;
  return entries.slice(0, MAX_LEVEL_COUNT).map(([price, quantity]) => {
    total += quantity;
    return { price, quantity, total, ownLots: ownLevels.get(price) ?? 0n };
  });
}

/** @param {PanelContext} context @param {Market} market @param {(price: string) => void} onPriceSelect */
export function showBook({ stream, openOrders, signal }, { market, tick, lot }, onPriceSelect) {
  /** @type {{bids: Levels, asks: Levels}} */
  const book = { bids: new Map(), asks: new Map() };
  let maxTotal = 1;
  /** @param {HTMLElement} row @param {Level} [level] */
  const updateRow = (row, level) => {
    setText(row.children[1], level ? lot.formatCount(level.quantity) : "–");
    setText(row.children[2], level ? lot.formatCount(level.total) : "–");
    row.style.setProperty("--depth", `${(100 * Number(level?.total ?? 0)) / maxTotal}%`);
    row.classList.toggle("own", Boolean(level?.ownLots));
    row.title = level?.ownLots ? `Your orders: ${lot.formatCount(level.ownLots)}` : "";
  };
  /** @param {string} id @param {Side} side */
  const createList = (id, side) => {
    /** @param {Level} level */
    const createRow = ({ price }) => {
      const text = tick.formatCount(price);
      const onclick = () => onPriceSelect(text);
      const cells = [createSpan(side, text), createSpan(""), createSpan("")];
      const properties = { className: "level", role: "button", tabIndex: -1, onclick };
      return createElement("div", properties, ...cells);
    };
    const onRelease = () => scheduleRender();
    return new RowList(getElement(id), { area, signal, onRelease, createRow, updateRow });
  };
  const lists = [createList("bids", "buy"), createList("asks", "sell")];
  const renderBook = () => {
    const ownOrders = openOrders.list.filter(
      (it) => it.market === market && it.status === "resting",
    );
    const bids = listBestLevels(book.bids, "buy", ownOrders);
    const asks = listBestLevels(book.asks, "sell", ownOrders);
    maxTotal = Math.max(1, ...[bids, asks].map((levels) => Number(levels.at(-1)?.total ?? 0)));
    [bids, asks].forEach((levels, index) =>
      lists[index].renderItems(new Map(levels.map((level) => [String(level.price), level]))),
    );
    const [bid, ask] = [bids, asks].map(([best]) => (best ? tick.formatCount(best.price) : "–"));
    const ticks = bids[0] && asks[0] && asks[0].price - bids[0].price;
    // Only an auction's book crosses.
    const spread = ticks <= 0n ? "crossed" : `spread ${ticks ? tick.formatCount(ticks) : "–"}`;
    setText(getElement("spread"), `${bid} / ${ask} · ${spread}`);
  };
  const scheduleRender = createScheduler(renderBook, signal);
  /** @param {Message} message */
  const applyMessage = ({ type, data }) => {
    if (type !== "book_snapshot" && type !== "book_update") return;
    for (const side of /** @type {const} */ (["bids", "asks"])) {
      const levels = book[side];
      if (type === "book_snapshot") levels.clear();
      for (const [price, quantity] of data[side]) {
        if (quantity === 0n) levels.delete(price);
        else levels.set(price, quantity);
      }
    }
    scheduleRender();
  };
  stream.subscribe(`book:${market}`, applyMessage, { signal });
  openOrders.addEventListener("change", scheduleRender, { signal });
  renderBook();
}
