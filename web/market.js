// The panels of the selected market.

import { client, getJson } from "./api.js";
import { showBook } from "./book.js";
import { showChart } from "./chart.js";
import { createSpan, getElement, renderFields, setLink } from "./dom.js";
import { TRADE_COLUMNS, showFills } from "./fills.js";
import { startPolling } from "./polling.js";
import { formatTime } from "./units.js";

/** @param {Market} market @param {AbortSignal} signal */
async function refreshTicker({ market, tick, lot, tickLot, base, quote, ...listing }, signal) {
  const { last_price_ticks, day } = await getJson(`markets/${market}/ticker`, signal);
  const { auction } =
    listing.status === "auction" ? await client.getAuction(market, { signal, timeoutMs: 0 }) : {};
  const lastPrice = last_price_ticks === null ? "–" : tick.formatCount(last_price_ticks);
  const change = day ? (100 * (day.close_ticks - day.open_ticks)) / day.open_ticks : 0;
  const className = change < 0 ? "sell" : "buy";
  Object.assign(getElement("last-price"), { className, textContent: lastPrice });
  renderFields(getElement("ticker"), {
    ...(listing.status !== "open" && {
      Market: createSpan("failure", listing.status.replace("_", " ")),
    }),
    ...(auction && {
      [`At ${formatTime(auction.ends_at_us)}`]: auction.price_ticks
        ? `${lot.formatCount(auction.volume_lots)} would trade at ${tick.formatCount(auction.price_ticks)}`
        : "nothing would trade",
    }),
    "24h change": createSpan(className, `${change < 0 ? "" : "+"}${change.toFixed(2)}%`),
    "24h high": day ? tick.formatCount(day.high_ticks) : "–",
    "24h low": day ? tick.formatCount(day.low_ticks) : "–",
    [`24h volume (${base.symbol})`]: lot.formatCount(day?.volume_lots ?? 0),
    [`24h volume (${quote.symbol})`]: tickLot.formatTrimmed(day?.turnover_tick_lots ?? 0, 2),
    "Maker / taker fee": `${listing.maker_fee_ppm / 1e4}% / ${listing.taker_fee_ppm / 1e4}%`,
  });
}

/** @param {PanelContext} context @param {Market} market @param {(price: string) => void} onPriceSelect */
export function showMarket(context, market, onPriceSelect) {
  const { catalog, signal } = context;
  document.title = `${market.symbol} · Bexley`;
  getElement("last-price").textContent = "–";
  getElement("ticker").replaceChildren();
  startPolling(
    getElement("summary"),
    () => refreshTicker(catalog.markets[market.market], signal),
    signal,
  );
  showChart(market, signal);
  showBook(context, market, onPriceSelect);
  setLink("older-trades", `markets/${market.market}/trades`);
  const source = { market: market.market };
  showFills(context, { table: getElement("trades"), source, columns: TRADE_COLUMNS });
}
