// A candle and volume chart of settled fills.

import { getJson } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { startPolling } from "./polling.js";
import { formatTime } from "./units.js";

const INTERVALS_S = { "1s": 1, "5s": 5, "1m": 60, "15m": 900, "1h": 3600, "1d": 86400 };
const CANDLE_WIDTH = 10;
const MAX_CANDLE_COUNT = 300;
const CANDLES_PER_LABEL = 12;
const PRICE_LINE_COUNT = 6;
const AXIS = { width: 68, height: 24 };
/** The vertical extent of the prices and the height of the volumes, as fractions of the plot. */
const LAYOUT = { priceTop: 0.05, priceBottom: 0.8, volume: 0.15 };

/** @typedef {ReturnType<typeof createPlot>} Plot */

const canvas = /** @type {HTMLCanvasElement} */ (getElement("chart"));
let intervalS = 1;

/** @param {string} name */
const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
/** @param {Candle} candle */
const getCandleColor = (candle) =>
  getColor(Number(candle.close_ticks) >= Number(candle.open_ticks) ? "buy" : "sell");

/** @param {Candle[]} candles */
function createPlot(candles) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  context.textBaseline = "middle";
  const [width, height] = [canvas.clientWidth - AXIS.width, canvas.clientHeight - AXIS.height];
  const low = Math.max(0, Math.min(...candles.map((candle) => Number(candle.low_ticks))) - 1);
  const high = Math.max(...candles.map((candle) => Number(candle.high_ticks))) + 1;
  const priceHeight = LAYOUT.priceBottom - LAYOUT.priceTop;
  /** @param {number | Uint64} ticks */
  const getY = (ticks) =>
    Math.round(height * (LAYOUT.priceTop + (priceHeight * (high - Number(ticks))) / (high - low)));
  /** @param {number} index */
  const getX = (index) => width - (candles.length - index) * CANDLE_WIDTH;
  return { context, width, height, low, high, getX, getY };
}

/** @param {Plot} plot @param {Market} market @param {Candle[]} candles */
function drawAxes({ context, width, height, low, high, getX, getY }, market, candles) {
  /** @param {[number, number, number, number]} rectangle
   * @param {string} label @param {number} labelX @param {number} labelY */
  const drawLine = (rectangle, label, labelX, labelY) => {
    context.fillStyle = getColor("raised");
    context.fillRect(...rectangle);
    context.fillStyle = getColor("muted");
    context.fillText(label, labelX, labelY);
  };
  for (let index = 0; index < PRICE_LINE_COUNT; index++) {
    const ticks = Math.round(low + ((high - low) * index) / (PRICE_LINE_COUNT - 1));
    drawLine([0, getY(ticks), width, 1], market.tick.formatCount(ticks), width + 8, getY(ticks));
  }
  for (let index = candles.length - 4; index >= 0; index -= CANDLES_PER_LABEL) {
    const timeUs = candles[index].start_time_us;
    const label =
      intervalS < 3600 ? formatTime(timeUs) : new Date(Number(timeUs) / 1000).toLocaleDateString();
    drawLine([getX(index), 0, 1, height], label, getX(index) - 24, height + AXIS.height / 2);
  }
}

/** @param {Plot} plot @param {Candle[]} candles */
function drawCandles({ context, height, getX, getY }, candles) {
  const maxVolume = Math.max(...candles.map((candle) => Number(candle.volume_lots)));
  candles.forEach((candle, index) => {
    const [x, openY, closeY] = [getX(index), getY(candle.open_ticks), getY(candle.close_ticks)];
    context.fillStyle = getCandleColor(candle);
    const highY = getY(candle.high_ticks);
    context.fillRect(x, highY, 1, getY(candle.low_ticks) - highY);
    context.fillRect(x - 3, Math.min(openY, closeY), 7, Math.abs(openY - closeY) + 1);
    context.globalAlpha = 0.35;
    context.fillRect(
      x - 3,
      height,
      7,
      (-height * LAYOUT.volume * Number(candle.volume_lots)) / maxVolume,
    );
    context.globalAlpha = 1;
  });
}

/** @param {Plot} plot @param {Market} market @param {Candle} candle */
function drawLastPrice({ context, width, getY }, market, candle) {
  const y = getY(candle.close_ticks);
  context.fillStyle = getCandleColor(candle);
  for (let x = 0; x < width; x += 6) context.fillRect(x, y, 2, 1);
  context.fillRect(width + 2, y - 9, AXIS.width - 6, 18);
  context.fillStyle = getColor("background");
  context.fillText(market.tick.formatCount(candle.close_ticks), width + 8, y);
}

/** @param {Market} market @param {AbortSignal} signal */
async function refreshChart(market, signal) {
  const fittingCount = Math.floor((canvas.clientWidth - AXIS.width) / CANDLE_WIDTH);
  const limit = Math.max(1, Math.min(fittingCount, MAX_CANDLE_COUNT));
  const path = `markets/${market.market}/candles?interval_s=${intervalS}&limit=${limit}`;
  const candles = await getJson(path, signal);
  const plot = createPlot(candles);
  canvas.dataset.candleCount = String(candles.length);
  if (candles.length === 0) {
    plot.context.fillStyle = getColor("muted");
    plot.context.fillText("No settled fill in this period", 12, 20);
    return;
  }
  drawAxes(plot, market, candles);
  drawCandles(plot, candles);
  drawLastPrice(plot, market, candles.at(-1));
}

/** @param {() => void} onChange */
function renderIntervals(onChange) {
  /** @param {[string, number]} interval */
  const createButton = ([label, durationS]) => {
    const onclick = () => {
      intervalS = durationS;
      renderIntervals(onChange);
      onChange();
    };
    return createElement(
      "button",
      { ariaPressed: String(durationS === intervalS), onclick },
      label,
    );
  };
  getElement("intervals").replaceChildren(...Object.entries(INTERVALS_S).map(createButton));
}

/** @param {Market} market @param {AbortSignal} signal */
export function showChart(market, signal) {
  let intervalController = new AbortController();
  const restartChart = () => {
    intervalController.abort();
    intervalController = new AbortController();
    const intervalSignal = AbortSignal.any([signal, intervalController.signal]);
    // This clears the candles of the previous market or interval.
    createPlot([]);
    delete canvas.dataset.candleCount;
    startPolling(canvas, () => refreshChart(market, intervalSignal), intervalSignal);
  };
  renderIntervals(restartChart);
  restartChart();
}
