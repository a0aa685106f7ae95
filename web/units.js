// Exact conversion between decimal text and ticks, lots or atoms. No amount becomes a float.

const MAX_UINT64 = 2n ** 64n - 1n;
/** The significant digits of a unit whose size is no finite decimal. */
const INEXACT_DIGIT_COUNT = 12;

/** A unit whose size is `numerator / denominator`. */
export class Unit {
  /** @param {bigint} numerator @param {bigint} denominator */
  constructor(numerator, denominator) {
    this.numerator = numerator;
    this.denominator = denominator;
    this.decimals = 0;
    /** @param {number} decimals */
    const scaleNumerator = (decimals) => numerator * 10n ** BigInt(decimals);
    /** @param {number} decimals */
    const isExact = (decimals) => scaleNumerator(decimals) % denominator === 0n;
    /** @param {number} decimals */
    const isPrecise = (decimals) =>
      String(scaleNumerator(decimals) / denominator).length >= INEXACT_DIGIT_COUNT;
    // A finite decimal has no more fractional digits than its denominator has bits.
    const hasEnoughDigits = isExact(denominator.toString(2).length) ? isExact : isPrecise;
    while (!hasEnoughDigits(this.decimals)) this.decimals++;
  }

  /** @param {Asset} asset */
  static forAsset(asset) {
    return new Unit(1n, 10n ** BigInt(asset.decimals));
  }

  /** @param {bigint | number | string} count */
  formatCount(count) {
    const { decimals } = this;
    const scaled = (BigInt(count) * this.numerator * 10n ** BigInt(decimals)) / this.denominator;
    const digits = scaled.toString().padStart(decimals + 1, "0");
    return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
  }

  /** Omits the trailing zeros after the first `minDecimals` fractional digits.
   * @param {bigint | number | string} count @param {number} minDecimals */
  formatTrimmed(count, minDecimals) {
    return this.formatCount(count).replace(new RegExp(`(\\.\\d{${minDecimals}}\\d*?)0+$`), "$1");
  }

  /** Throws instead of rounding. The decimal separator is a point or a comma.
   * @param {string} name @param {string} text */
  parseCount(name, text) {
    const [, whole, fraction = ""] = /^(?=.*\d)(\d*)(?:[.,](\d*))?$/.exec(text.trim()) ?? [];
    if (whole === undefined)
      throw new Error(`${name} "${text}" is not a decimal number, such as 1234.5 or 1234,5`);
    if (/^[1-9]\d{0,2},\d{3}$/.test(text.trim())) {
      const [grouped, decimal] = [whole + fraction, `${whole},${fraction}0`];
      throw new Error(`${name} "${text}" is ambiguous; enter ${grouped} or ${decimal}`);
    }
    const dividend = BigInt(whole + fraction) * this.denominator;
    const divisor = 10n ** BigInt(fraction.length) * this.numerator;
    if (dividend % divisor !== 0n) {
      throw new Error(`${name} ${text} is not a multiple of ${this.formatCount(1)}`);
    }
    if (dividend / divisor > MAX_UINT64) throw new Error(`${name} ${text} is too large`);
    return dividend / divisor;
  }
}

/** Adds the assets and units to a market of the API.
 * @param {Listing} market @param {Asset[]} assets */
export function describeMarket(market, assets) {
  const [base, quote] = [assets[market.base_asset], assets[market.quote_asset]];
  const [baseScale, quoteScale] = [base, quote].map((asset) => 10n ** BigInt(asset.decimals));
  const lotAtoms = BigInt(market.base_atoms_per_lot);
  const tickLotAtoms = BigInt(market.quote_atoms_per_tick_lot);
  const tick = new Unit(tickLotAtoms * baseScale, quoteScale * lotAtoms);
  const [lot, tickLot] = [new Unit(lotAtoms, baseScale), new Unit(tickLotAtoms, quoteScale)];
  return { ...market, base, quote, tick, lot, tickLot };
}

/** Returns text such as "12.5 USD".
 * @param {bigint | Uint64} atoms @param {Asset} asset */
export function formatAmount(atoms, asset) {
  const text = Unit.forAsset(asset).formatTrimmed(atoms, 0).replace(/\.$/, "");
  return `${text} ${asset.symbol}`;
}

/** Includes the date unless it is today.
 * @param {Uint64 | bigint | number} timeUs */
export function formatTime(timeUs) {
  const time = new Date(Number(timeUs) / 1000);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString("en-GB") : time.toLocaleString("en-GB");
}

/** @param {Uint64 | bigint} timeUs */
export const formatExactTime = (timeUs) =>
  new Date(Number(timeUs) / 1000).toISOString().replace("T", " ").replace("Z", " UTC");

/** Returns the Unix time of `ledgerTimeUs`, if the ledger clock does not pause between it and a block.
 * @param {Uint64} ledgerTimeUs @param {Uint64 | bigint} blockClockUs
 * @param {Uint64 | bigint} blockTimeUs */
export const convertLedgerTime = (ledgerTimeUs, blockClockUs, blockTimeUs) =>
  BigInt(ledgerTimeUs) - BigInt(blockClockUs) + BigInt(blockTimeUs);

/** Returns the indexes of the set bits.
 * @param {string} bitmap In hexadecimal. */
export function listSigners(bitmap) {
  /** @param {number} index */
  const isSigner = (index) =>
    (parseInt(bitmap.slice(2 * (index >> 3), 2 * (index >> 3) + 2), 16) >> (index % 8)) & 1;
  return [...Array(4 * bitmap.length).keys()].filter(isSigner);
}
