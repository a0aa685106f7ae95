// Waits for the receipt of an unlock or a move.

import type { Chain } from "./chain.js";
import { BexleyError, hasCode } from "./errors.js";
import type { CallOptions } from "./gateway/gateways.js";
import { FundsReceipt, type RequestAck, getBookGeneration } from "./gateway/views.js";
import type { Action } from "./protocol/requests.js";

const FUNDS_MARKET = 65535;

export type FundsAction = Extract<Action, { type: "unlock" | "move_locked" }>;

export interface ReceiptOptions extends CallOptions {
  /** The action's index in its request. A request of several actions needs it. */
  actionIndex?: number;
}

/** Returns whether the receipt has settled, and false once it cannot. */
export async function waitForReceipt(
  { gateways }: Chain,
  account: number,
  action: FundsAction,
  { log_height, results }: RequestAck,
  options: ReceiptOptions,
): Promise<boolean> {
  const { actionIndex } = options;
  const result =
    actionIndex === undefined && results.length > 1 ? undefined : results[actionIndex ?? 0];
  if (!result)
    throw new TypeError(`actionIndex is ${actionIndex}; expected 0 to ${results.length - 1}`);
  if (result.type === "error") return false;
  if (!("receipt_sequence" in result))
    throw new TypeError(`result ${result.type} is of another action`);
  const path = `receipts/${FUNDS_MARKET}/${result.receipt_sequence}`;
  /** A height at which the ack's book generation has ended. */
  let endHeight: bigint | undefined;
  const readReceipt = async (options: CallOptions) => {
    const status = await gateways.selectGateway(options);
    if (status.book_generation > getBookGeneration(log_height)) endHeight ??= status.height;
    try {
      const receipt = await gateways.callOnce(path, FundsReceipt, options);
      const body = action.type === "unlock" ? receipt.unlock : receipt.locked_move;
      // A forced closure voids a receipt, and a later one takes its sequence.
      if (receipt.book_generation !== getBookGeneration(log_height)) return false;
      if (
        body?.account !== account ||
        body.asset !== action.asset ||
        body.amount !== BigInt(action.amount) ||
        body.recipient !== ("recipient" in action ? action.recipient : null)
      )
        throw new BexleyError(`receipt ${result.receipt_sequence} is of another action`);
      return receipt.status === "settled";
    } catch (error) {
      const hasEnded = endHeight !== undefined && status.indexed_height >= endHeight;
      if (hasEnded && hasCode(error, "not_found")) return false;
      throw error;
    }
  };
  return gateways.retryCall(readReceipt, options, ["not_found"]);
}
