// The order book, from a snapshot and its updates.

import { createElement, createScheduler, createSpan, getElement, listenForPress } from "./dom.js";

const VISIBLE_LEVEL_COUNT = 24;

/** @typedef {Map<bigint, bigint>} Levels Quantities by price. */

/** Returns the best levels as `[price, quantity, cumulative quantity]`.
 * @param {Levels} levels @param {number} direction */
function listBestLevels(levels, direction) {
  const entries = [...levels].sort(([left], [right]) => (left < right ? -direction : direction));
  let total = 0n;
  return entries
    .slice(0, VISIBLE_LEVEL_COUNT)
    .map(([price, quantity]) => [price, quantity, (total += quantity)]);
}

/** @param {Market} market @param {{bids: Levels, asks: Levels}} book */
function renderBook({ tick, lot }, book) {
  const [bids, asks] = [listBestLevels(book.bids, -1), listBestLevels(book.asks, 1)];
  const maxTotal = Math.max(...[bids, asks].map((levels) => Number(levels.at(-1)?.[2] ?? 0)));
  /** @param {Side} side @param {bigint[]} level */
  const createLevel = (side, [price, quantity, total]) => {
    const sizes = [quantity, total].map((lots) => createSpan("", lot.formatCount(lots)));
    const priceCell = createSpan(side, tick.formatCount(price));
    const row = createElement("div", { className: "level" }, priceCell, ...sizes);
    row.style.setProperty("--depth", `${(100 * Number(total)) / maxTotal}%`);
    return row;
  };
  getElement("bids").replaceChildren(...bids.map((level) => createLevel("buy", level)));
  getElement("asks").replaceChildren(...asks.map((level) => createLevel("sell", level)));
  const hasSpread = bids.length > 0 && asks.length > 0;
  const spread = hasSpread ? tick.formatCount(asks[0][0] - bids[0][0]) : "–";
  getElement("spread").textContent = `Spread ${spread}`;
}

/** @param {Stream} stream @param {Market} market
 * @param {(price: string) => void} onPriceSelect @param {AbortSignal} signal */
export function showBook(stream, market, onPriceSelect, signal) {
  const book = { bids: new Map(), asks: new Map() };
  const scheduleRender = createScheduler(() => renderBook(market, book), signal);
  /** @param {string} type @param {Record<string, Uint64[][]>} data */
  const applyMessage = (type, data) => {
    for (const [side, levels] of Object.entries(book)) {
      if (type === "book_snapshot") levels.clear();
      for (const [price, quantity] of data[side].map((level) => level.map(BigInt))) {
        if (quantity === 0n) levels.delete(price);
        else levels.set(price, quantity);
      }
    }
    scheduleRender();
  };
  stream.subscribe(`book:${market.market}`, applyMessage, { signal });
  /** @param {HTMLElement} row */
  const selectPrice = (row) => onPriceSelect(row.children[0].textContent);
  listenForPress(getElement("book-panel"), ".level:not(.heading)", selectPrice, signal);
  renderBook(market, book);
}
