// Places and cancels orders, and words their outcomes.

import { client, getErrorMessage } from "./api.js";
import { rewordError } from "./messages.js";
import { createRetryHandler, reportOutcome } from "./outcomes.js";
import { lookUpOrder, submitActions } from "./requests.js";
import { formatAmount } from "./units.js";
import { ActionError, isOpen } from "./vendor/bexley.js";

const HISTORY_TIMEOUT_MS = 3000;

/** Returns how many of the account's orders in `market` a self-trade closed in the block `logHeight`.
 * @param {number} account @param {bigint} logHeight @param {number} market */
async function countSelfTrades(account, logHeight, market) {
  const query = { updated_after: logHeight - 1n, limit: 1 };
  const signal = AbortSignal.timeout(HISTORY_TIMEOUT_MS);
  const { orders } = await client.getOrderHistory(account, query, { signal });
  return orders.filter(
    (it) => it.sequence === logHeight && it.market === market && it.close_reason === "self_trade",
  ).length;
}

/** Returns a line for each of `orders`, which go in one request. It throws them if one was not placed.
 * @param {Trader} trader @param {Market} market @param {TicketOrder[]} orders
 * @param {Order[]} openOrders @param {(text: string) => void} showProgress */
export async function placeOrders(trader, market, orders, openOrders, showProgress) {
  const subject = orders.map((order) => order.subject).join("; ");
  showProgress(`Sending: ${subject}`);
  const actions = orders.map(({ action }) => action);
  const outcome = await submitActions(trader, actions, createRetryHandler(showProgress, subject));
  const results = await Promise.allSettled(
    orders.map((order, index) =>
      describePlacement(
        trader,
        market,
        order,
        outcome.ack?.results[index],
        outcome,
        openOrders,
      ).catch(rewordError({ market })),
    ),
  );
  const lines = results.map((result, index) =>
    result.status === "fulfilled"
      ? result.value
      : getErrorMessage(result.reason) + (orders.length > 1 ? ` (${orders[index].subject})` : ""),
  );
  if (results.some(({ status }) => status === "rejected")) throw new Error(lines.join("\n"));
  return lines.join("\n");
}

/** @param {Trader} trader @param {Market} listing @param {TicketOrder} order
 * @param {import("./vendor/bexley.js").ActionResult | undefined} result
 * @param {Awaited<ReturnType<typeof submitActions>>} outcome @param {Order[]} openOrders */
async function describePlacement(
  trader,
  { lot, quote },
  { action, subject },
  result,
  outcome,
  openOrders,
) {
  const { ack, hasExpired, status, refusal } = outcome;
  if (result?.type === "error") throw new ActionError(result);
  const lookup =
    ack || hasExpired ? undefined : await lookUpOrder(trader, action.client_order_id, status);
  if (lookup && !lookup.order && !lookup.isComplete) {
    throw new Error(
      `Outcome unknown: ${subject}. It is not open; check My fills before you repeat it`,
    );
  }
  const order = result?.type === "order" ? result : lookup?.order;
  if (!order || lookup?.order?.status === "rejected")
    throw new Error(`Not placed: ${subject}${refusal}`);
  const { market, side, price_ticks } = action;
  /** @param {Order} own */
  const isCrossed = (own) =>
    own.market === market &&
    own.side !== side &&
    (side === "buy" ? own.price_ticks <= price_ticks : own.price_ticks >= price_ticks);
  const isStop = "trigger" in action && action.trigger !== null;
  // The order's outcome is known, so a failed read only omits the note.
  const cancelledCount =
    ack && !isStop && openOrders.some(isCrossed)
      ? await countSelfTrades(trader.account, ack.log_height, market).catch(console.warn)
      : 0;
  const note = cancelledCount ? `. It cancelled ${cancelledCount} of your own orders` : "";
  if (order.filled_lots === 0n && order.resting_lots === 0n)
    return `Not filled: ${subject} traded nothing, and is not open${note}`;
  const [filled, resting] = [order.filled_lots, order.resting_lots].map((it) =>
    lot.formatCount(it),
  );
  const atoms = "filled_quote" in order && order.filled_quote;
  const value = atoms ? ` for ${formatAmount(atoms, quote)}` : "";
  return `Accepted: ${filled} filled${value}, ${resting} ${isStop ? "waiting" : "resting"} (${subject})${note}`;
}

/** @param {Trader} trader @param {Order} order @param {string} subject */
export function cancelOrder(trader, order, subject) {
  return reportOutcome(async (showProgress) => {
    const { client_order_id, market } = order;
    showProgress(`Cancelling: ${subject}`);
    const onRetry = createRetryHandler(showProgress, `cancel ${subject}`);
    /** @type {Action} */
    const action = { type: "cancel", client_order_id, market };
    const { ack, status, refusal } = await submitActions(trader, [action], onRetry);
    if (!ack) {
      const { order } = await lookUpOrder(trader, client_order_id, status);
      if (order && isOpen(order)) throw new Error(`Still open: ${subject}${refusal}`);
      return `${order?.status === "cancelled" ? "Cancelled" : "No longer open"}: ${subject}`;
    }
    const [result] = ack.results;
    if (result.type !== "error") return `Cancelled: ${subject}`;
    if (result.reason !== "order_not_resting") rewordError({})(new ActionError(result));
    throw new Error(`No longer open: ${subject} had already filled or been cancelled`);
  });
}
