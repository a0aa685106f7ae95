// Waits for the receipt of an unlock or a move.

import type { Chain } from "./chain.js";
import { hasCode } from "./errors.js";
import type { CallOptions } from "./gateway/gateways.js";
import { FundsReceipt, type RequestAck, getBookGeneration } from "./gateway/views.js";
import type { Action } from "./protocol/requests.js";

const FUNDS_MARKET = 65535;

export type FundsAction = Extract<Action, { type: "unlock" | "move_locked" }>;

/** Returns whether the receipt has settled, and false once it cannot. */
export function waitForReceipt(
  { gateways }: Chain,
  account: number,
  action: FundsAction,
  { log_height, results: [result] }: RequestAck,
  options: CallOptions,
): Promise<boolean> {
  if (!("receipt_sequence" in result)) return Promise.resolve(false);
  const path = `receipts/${FUNDS_MARKET}/${result.receipt_sequence}`;
  /** A height at which the ack's book generation has ended. */
  let endHeight: bigint | undefined;
  const readReceipt = async () => {
    const status = await gateways.selectGateway(options.signal);
    if (status.book_generation > getBookGeneration(log_height)) endHeight ??= status.height;
    try {
      const receipt = await gateways.callOnce(path, FundsReceipt, options);
      const body = action.type === "unlock" ? receipt.unlock : receipt.locked_move;
      // A forced closure voids a receipt, and a later one takes its sequence.
      return (
        receipt.book_generation === getBookGeneration(log_height) &&
        receipt.status === "settled" &&
        body?.account === account &&
        body.asset === action.asset &&
        body.amount === BigInt(action.amount) &&
        body.recipient === ("recipient" in action ? action.recipient : null)
      );
    } catch (error) {
      const hasEnded = endHeight !== undefined && status.indexed_height >= endHeight;
      if (hasEnded && hasCode(error, "not_found")) return false;
      throw error;
    }
  };
  return gateways.retryCall(readReceipt, options, ["not_found"]);
}
