// A candle and volume chart of settled fills. Only here do prices become floating-point numbers.

import { getJson } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { startPolling } from "./polling.js";
import { formatTime } from "./units.js";
import {
  CandlestickSeries,
  HistogramSeries,
  TickMarkType,
  createChart,
} from "./vendor/lightweight-charts.js";

const INTERVALS_S = { "1s": 1, "5s": 5, "1m": 60, "15m": 900, "1h": 3600, "1d": 86400 };
const CANDLE_COUNT = 300;
const KEY_STEP_CANDLE_COUNT = 10;

/** @typedef {import("./vendor/lightweight-charts.js").UTCTimestamp} Seconds */

const element = getElement("chart");
let intervalS = 1;

/** @param {string} name */
const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const [upColor, downColor, lineColor] = ["buy", "sell", "raised"].map(getColor);

/** The library's own labels are in UTC, and the rest of the page is in local time.
 * @param {Seconds} time @param {TickMarkType} type */
function formatTickMark(time, type) {
  const date = new Date(1000 * time);
  const isDate = type < TickMarkType.Time && intervalS >= 60;
  return isDate ? date.toLocaleDateString("en-GB") : date.toLocaleTimeString("en-GB");
}

const chart = createChart(element, {
  autoSize: true,
  // The logo needs an inline style, which the security policy forbids. The heading has the link.
  layout: {
    attributionLogo: false,
    background: { color: getColor("panel") },
    textColor: getColor("muted"),
    fontSize: 11,
  },
  grid: { vertLines: { color: lineColor }, horzLines: { color: lineColor } },
  rightPriceScale: { borderColor: lineColor, scaleMargins: { top: 0.05, bottom: 0.2 } },
  timeScale: {
    borderColor: lineColor,
    barSpacing: 9,
    timeVisible: true,
    tickMarkFormatter: formatTickMark,
  },
  localization: {
    locale: "en-GB",
    timeFormatter: (/** @type {Seconds} */ time) => formatTime(1e6 * time),
  },
  handleScroll: { vertTouchDrag: false },
});
const priceSeries = chart.addSeries(CandlestickSeries, {
  upColor,
  downColor,
  wickUpColor: upColor,
  wickDownColor: downColor,
  borderVisible: false,
});
const volumeSeries = chart.addSeries(HistogramSeries, {
  color: getColor("border"),
  priceScaleId: "",
  lastValueVisible: false,
  priceLineVisible: false,
});
volumeSeries.priceScale().applyOptions({ scaleMargins: { top: 0.85, bottom: 0 } });

element.addEventListener("keydown", (event) => {
  const scale = chart.timeScale();
  const direction = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  const factor = { "+": 1.25, "-": 0.8 }[event.key];
  if (direction)
    scale.scrollToPosition(scale.scrollPosition() + direction * KEY_STEP_CANDLE_COUNT, false);
  if (factor) scale.applyOptions({ barSpacing: scale.options().barSpacing * factor });
});

/** @param {Market} market @param {Candle[]} candles */
function renderCandles({ tick, lot }, candles) {
  /** @param {Candle} candle */
  const getTime = (candle) => /** @type {Seconds} */ (Number(candle.start_time_us) / 1e6);
  /** @param {Candle} candle */
  const convertPrices = (candle) => {
    const ticks = [candle.open_ticks, candle.high_ticks, candle.low_ticks, candle.close_ticks];
    const [open, high, low, close] = ticks.map((count) => Number(tick.formatCount(count)));
    return { time: getTime(candle), open, high, low, close };
  };
  /** @param {Candle} candle */
  const convertVolume = (candle) => ({
    time: getTime(candle),
    value: Number(lot.formatCount(candle.volume_lots)),
  });
  priceSeries.setData(candles.map(convertPrices));
  volumeSeries.setData(candles.map(convertVolume));
}

/** @param {Market} market @param {AbortSignal} signal */
async function refreshChart(market, signal) {
  const path = `markets/${market.market}/candles?interval_s=${intervalS}&limit=${CANDLE_COUNT}`;
  const candles = await getJson(path, signal);
  signal.throwIfAborted();
  renderCandles(market, candles);
  element.dataset.candleCount = String(candles.length);
}

/** @param {() => void} onChange */
function renderIntervals(onChange) {
  const buttons = Object.entries(INTERVALS_S).map(([label, durationS]) => {
    const button = createElement("button", { ariaPressed: String(durationS === intervalS) }, label);
    button.onclick = () => {
      intervalS = durationS;
      for (const other of buttons) other.ariaPressed = String(other === button);
      onChange();
    };
    return button;
  });
  getElement("intervals").replaceChildren(...buttons);
}

/** @param {Market} market @param {AbortSignal} signal */
export function showChart(market, signal) {
  let intervalController = new AbortController();
  const restartChart = () => {
    intervalController.abort();
    intervalController = new AbortController();
    const intervalSignal = AbortSignal.any([signal, intervalController.signal]);
    renderCandles(market, []);
    chart.timeScale().resetTimeScale();
    priceSeries.priceScale().setAutoScale(true);
    delete element.dataset.candleCount;
    startPolling(element, () => refreshChart(market, intervalSignal), intervalSignal);
  };
  // The library needs a power of ten, which a tick need not be.
  const precision = Math.min(market.tick.decimals, 15);
  const minMove = Number(`1e-${precision}`);
  priceSeries.applyOptions({ priceFormat: { type: "price", precision, minMove } });
  renderIntervals(restartChart);
  restartChart();
}
