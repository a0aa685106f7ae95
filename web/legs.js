// What each account of a fill pays and receives, by the rules of docs/ledger.md.

import { formatAmount } from "./units.js";

const PPM = 1_000_000n;

/** Returns whether the fill has ended without moving funds.
 * @param {Fill} fill */
export const hasFailed = ({ status }) => status !== "settled" && status !== "certified";

/** Returns the amounts as text. A negative fee is a rebate.
 * @param {Fill} fill @param {Market} market @param {"maker" | "taker"} role */
export function describeLeg(fill, market, role) {
  const isBuyer = (role === "taker") === (fill.taker_side === "buy");
  const lots = BigInt(fill.quantity_lots);
  const base = { asset: market.base, atoms: lots * BigInt(market.base_atoms_per_lot) };
  const tickLots = lots * BigInt(fill.price_ticks);
  const quote = { asset: market.quote, atoms: tickLots * BigInt(market.quote_atoms_per_tick_lot) };
  const [paid, received] = isBuyer ? [quote, base] : [base, quote];
  const rate = BigInt(fill[`${role}_fee_ppm`]);
  return {
    account: fill[`${role}_account`],
    side: isBuyer ? "buy" : "sell",
    paid: formatAmount(paid.atoms, paid.asset),
    received: formatAmount(received.atoms, received.asset),
    fee: hasFailed(fill)
      ? "none"
      : rate < 0n
        ? `-${formatAmount((paid.atoms * -rate) / PPM, paid.asset)}`
        : formatAmount((received.atoms * rate + PPM - 1n) / PPM, received.asset),
  };
}
