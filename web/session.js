// This tab's trading session, by which the matchers keep its requests in order. See docs/protocol.md.

import { generateId } from "./signing.js";

export const MAX_REQUEST_LIFETIME_US = 60_000_000n;

const sessionId = generateId() || 1n;
let lastSequence = 0n;
/** The sequences of the orders and unlocks without an outcome, in ascending order.
 * @type {Set<bigint>} */
const pendingSequences = new Set();

/** Returns the header of the next request. HTTP calls may overtake each other, so its floor
 * supersedes no pending one.
 * @param {bigint} nowUs @param {boolean} isCancel @returns {SessionHeader} */
export function startRequest(nowUs, isCancel) {
  // No matcher has recorded a sequence that is so far ahead, as after a correction of the clock.
  const isAhead = lastSequence >= nowUs && lastSequence < nowUs + MAX_REQUEST_LIFETIME_US;
  const sequence = (lastSequence = isAhead ? lastSequence + 1n : nowUs);
  const floor = [...pendingSequences].find((pending) => pending < sequence) ?? sequence;
  if (!isCancel) pendingSequences.add(sequence);
  return { sessionId, sequence, floor };
}

/** @param {SessionHeader} header */
export const finishRequest = ({ sequence }) => pendingSequences.delete(sequence);
