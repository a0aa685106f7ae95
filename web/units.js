// Exact conversion between decimal text and ticks, lots or atoms. No amount becomes a float.

const MAX_UINT64 = 2n ** 64n - 1n;
const MAX_DISPLAY_DECIMALS = 12;

/** A unit whose size is `numerator / denominator`. */
export class Unit {
  constructor(numerator, denominator) {
    this.numerator = numerator;
    this.denominator = denominator;
    this.decimals = 0;
    const isExact = () => (numerator * 10n ** BigInt(this.decimals)) % denominator === 0n;
    while (!isExact() && this.decimals < MAX_DISPLAY_DECIMALS) this.decimals++;
  }

  static forAsset(asset) {
    return new Unit(1n, 10n ** BigInt(asset.decimals));
  }

  /** Truncates to `decimals`. */
  formatCount(count, decimals = this.decimals) {
    const scaled = (BigInt(count) * this.numerator * 10n ** BigInt(decimals)) / this.denominator;
    const digits = scaled.toString().padStart(decimals + 1, "0");
    return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
  }

  /** Throws instead of rounding. */
  parseCount(name, text) {
    const [, whole, fraction = ""] = /^(?=.*\d)(\d*)(?:\.(\d*))?$/.exec(text.trim()) ?? [];
    if (whole === undefined) throw new Error(`${name} "${text}" is not a decimal number`);
    const dividend = BigInt(whole + fraction) * this.denominator;
    const divisor = 10n ** BigInt(fraction.length) * this.numerator;
    if (dividend % divisor !== 0n) {
      throw new Error(`${name} ${text} is not a multiple of ${this.formatCount(1)}`);
    }
    if (dividend / divisor > MAX_UINT64) throw new Error(`${name} ${text} is too large`);
    return dividend / divisor;
  }
}

/** Adds the assets and units to a market of the API. */
export function describeMarket(market, assets) {
  const [base, quote] = [assets[market.base_asset], assets[market.quote_asset]];
  const [baseScale, quoteScale] = [base, quote].map((asset) => 10n ** BigInt(asset.decimals));
  const lotAtoms = BigInt(market.base_atoms_per_lot);
  const tickLotAtoms = BigInt(market.quote_atoms_per_tick_lot);
  const tick = new Unit(tickLotAtoms * baseScale, quoteScale * lotAtoms);
  const [lot, tickLot] = [new Unit(lotAtoms, baseScale), new Unit(tickLotAtoms, quoteScale)];
  return { ...market, base, quote, tick, lot, tickLot };
}

export function formatTime(timeUs) {
  return new Date(Number(timeUs) / 1000).toLocaleTimeString("en-GB");
}
