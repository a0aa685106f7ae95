// The assets and markets. Governance adds to them, and changes fees and statuses, at any time.

import { getJson } from "./api.js";
import { describeMarket } from "./units.js";

/** Dispatches `change` when a market is listed or changes. */
export class Catalog extends EventTarget {
  /** @type {Asset[]} */
  assets = [];
  /** @type {Market[]} */
  markets = [];
  #listingsText = "";

  async refreshListings() {
    // Assets are read second, so they include those of every market.
    /** @type {Listing[]} */
    const listings = await getJson("markets");
    this.assets = await getJson("assets");
    const listingsText = JSON.stringify(listings);
    if (listingsText === this.#listingsText) return;
    this.#listingsText = listingsText;
    this.markets = listings.map((listing) => describeMarket(listing, this.assets));
    this.dispatchEvent(new Event("change"));
  }
}
