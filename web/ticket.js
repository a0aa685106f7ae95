// Signs orders and cancels, relays them, and shows their results.

import { getJson, relayBytes } from "./api.js";
import { getElement } from "./dom.js";
import { encodeCancel, encodePlace, generateId, signRequest } from "./signing.js";

/** Shows the text that `run` returns, or its error. */
export async function reportOutcome(run) {
  const output = getElement("ticket-result");
  Object.assign(output, { className: "", textContent: "" });
  try {
    output.textContent = await run();
  } catch (error) {
    Object.assign(output, { className: "failure", textContent: error.message });
  }
}

async function submitAction(signer, action) {
  const signedRequest = await signRequest(signer, await getJson("status"), action);
  const [result] = (await relayBytes("requests", signedRequest)).results;
  if (result.type === "error") throw new Error(result.message);
  return result;
}

export async function placeOrder(signer, { market, tick, lot }) {
  const { side, timeInForce, price, quantity } = Object.fromEntries(
    new FormData(getElement("ticket")),
  );
  const [priceTicks, quantityLots] = [
    tick.parseCount("price", price),
    lot.parseCount("size", quantity),
  ];
  const order = {
    clientOrderId: generateId(),
    market,
    side,
    timeInForce,
    priceTicks,
    quantityLots,
  };
  const result = await submitAction(signer, encodePlace(order));
  const [filled, resting] = [result.filled_lots, result.resting_lots].map((lots) =>
    lot.formatCount(lots),
  );
  return `Accepted: ${filled} filled, ${resting} resting`;
}

export async function cancelOrder(signer, order) {
  await submitAction(signer, encodeCancel(order.client_order_id, order.market));
  return "Cancelled";
}
