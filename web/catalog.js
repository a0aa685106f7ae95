// The assets and markets. Governance adds to them, and changes fees and statuses, at any time.

import { getJson } from "./api.js";
import { describeMarket } from "./units.js";

/** A refresh reads this many items at the end of a list, and around the selected one. */
const REFRESHED_COUNT = 100;
const MAX_PAGE_COUNT = 1000;

/** Reads new items into `items`, and again those near its end and `selectedIndex`. Whole lists of
 * 10,000 markets and assets are 6 MB.
 * @template T @param {string} path @param {T[]} items @param {number} selectedIndex */
async function refreshList(path, items, selectedIndex) {
  /** Returns whether the page is full.
   * @param {number} start @param {number} limit */
  const readPage = async (start, limit) => {
    /** @type {T[]} */
    const page = await getJson(`${path}?limit=${limit}${start > 0 ? `&after=${start - 1}` : ""}`);
    items.splice(start, page.length, ...page);
    return page.length === limit;
  };
  const [selectedStart, lastStart] = [selectedIndex, items.length].map(
    (index) => index - (index % REFRESHED_COUNT),
  );
  if (selectedStart < lastStart) await readPage(selectedStart, REFRESHED_COUNT);
  for (let start = lastStart; await readPage(start, MAX_PAGE_COUNT);) start += MAX_PAGE_COUNT;
}

/** Dispatches `change` when a market is listed, or a selected one changes. */
export class Catalog extends EventTarget {
  /** @type {Asset[]} */
  assets = [];
  /** @type {Market[]} */
  markets = [];
  /** A refresh keeps these two current. */
  selectedAsset = 0;
  selectedMarket = 0;
  /** @type {Listing[]} */
  #listings = [];
  /** The listing from which each of `markets` was made.
   * @type {Listing[]} */
  #describedListings = [];

  async refreshListings() {
    // Assets are read second, so they include those of every market.
    await refreshList("markets", this.#listings, this.selectedMarket);
    const listings = [...this.#listings];
    await refreshList("assets", this.assets, this.selectedAsset);
    let hasChanged = false;
    listings.forEach((listing, index) => {
      const previous = this.#describedListings[index];
      this.#describedListings[index] = listing;
      if (previous === listing || JSON.stringify(previous) === JSON.stringify(listing)) return;
      this.markets[index] = describeMarket(listing, this.assets);
      hasChanged = true;
    });
    if (hasChanged) this.dispatchEvent(new Event("change"));
  }
}
