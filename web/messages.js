// Words the protocol's errors for a trader, in the units that the page shows.

import { getErrorMessage } from "./api.js";
import { formatAmount } from "./units.js";
import { ReasonError } from "./vendor/bexley.js";

/** By `reason`, or by the `code` of a rejected transaction.
 * @type {Record<string, string | undefined>} */
const GENERAL_TEXTS = {
  unauthorized_key: "this key has been revoked or has expired; load another one",
  unauthorized: "this key no longer owns the account, so no funds moved",
  sequence_used: "another operation of this account executed first, so no funds moved",
  transaction_expired: "it did not reach the validators in time, so no funds moved",
  encryption_key_mismatch: "the issuer has just changed its encryption key, so no funds moved",
  open_withdrawal_limit_reached: "the issuer must first pay earlier withdrawals, so no funds moved",
  settlement_backlog: "trading is paused until settlement catches up; cancels still work",
  superseded: "a later cancel or order of this account executed first",
};

/** @param {ReasonError} error */
const findGeneralText = ({ reason, details }) => GENERAL_TEXTS[details.code ?? reason];

/** @param {unknown} error */
export const describeError = (error) =>
  (error instanceof ReasonError && findGeneralText(error)) || getErrorMessage(error);

/** @param {ReasonError} error @param {Market} market */
function describeOrderError({ reason, details }, { base, quote, symbol, tick, lot }) {
  /** @param {string} ticks */
  const formatPrice = (ticks) => `${tick.formatCount(ticks)} ${quote.symbol}`;
  /** @param {string} lots */
  const formatSize = (lots) => `${lot.formatCount(lots)} ${base.symbol}`;
  switch (reason) {
    case "invalid_price":
      return `the price must be from ${tick.formatCount(1)} to ${formatPrice(details.max_price_ticks)}`;
    case "invalid_quantity":
      return `the size must be from ${lot.formatCount(1)} to ${formatSize(details.max_quantity_lots)}`;
    case "below_min_notional":
      return `an order must be worth at least ${formatAmount(details.min_notional, quote)}`;
    case "outside_price_band":
      return `the price is too far from the market; the limit is now ${formatPrice(details.edge_ticks)}`;
    case "key_limit_exceeded":
      return details.max_quantity_lots === "0"
        ? `this key may not trade ${symbol}`
        : `this key may trade at most ${formatSize(details.max_quantity_lots)} per order`;
    case "trigger_already_reached":
      return "the market has already reached the stop";
    case "max_quote_too_small":
      return `the amount must be at least ${formatAmount(details.lot_quote_atoms, quote)}`;
    case "order_not_resting":
      return "its stop is not open";
    case "market_in_auction":
      return `${symbol} is in an auction, which takes only orders that can rest`;
    case "market_not_open":
      return `${symbol} takes no new orders`;
    case "post_only_would_cross":
      return "a post-only order at this price would trade at once";
    case "fok_not_fillable":
      return "the book cannot fill the whole size at this price";
    default:
      return undefined;
  }
}

/** @param {bigint | Uint64} requiredAtoms @param {bigint | Uint64} atoms
 * @param {string} column Of the balances. @param {Asset} asset */
export const describeShortfall = (requiredAtoms, atoms, column, asset) =>
  `it needs ${formatAmount(requiredAtoms, asset)}, but only ${formatAmount(atoms, asset)} is ${column}`;

/** @param {ReasonError} error @param {Asset | undefined} asset */
function describeFundsError({ reason, details }, asset) {
  if (reason === "insufficient_funds" && asset) {
    const [atoms, column] =
      "spendable" in details ? [details.spendable, "tradable"] : [details.available, "unlocked"];
    return describeShortfall(details.required, atoms, column, asset);
  }
  if (reason === "invalid_amount") return "the amount is zero or too large";
  if (reason === "lock_deadline_too_near")
    return "no funds are locked, or the lock ends too soon; use Lock, with the owner key";
  return undefined;
}

/** Returns a rejection handler that rewords an error about `market`, or else about `asset`.
 * @param {{market?: Market, asset?: Asset}} subject @returns {(error: unknown) => never} */
export const rewordError =
  ({ market, asset }) =>
  (error) => {
    if (!(error instanceof ReasonError)) throw error;
    const isBase = Number(error.details.asset) === market?.base_asset;
    const text =
      (market && describeOrderError(error, market)) ??
      describeFundsError(error, asset ?? (isBase ? market?.base : market?.quote)) ??
      findGeneralText(error);
    throw text ? new Error(`Refused: ${text}`) : error;
  };
