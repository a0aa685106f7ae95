// The signed order of one account's requests. See "Sessions" in docs/protocol.md.

import type { SessionHeader } from "./protocol/requests.js";
import { generateId } from "./protocol/signing.js";

export const MAX_REQUEST_LIFETIME_US = 60_000_000n;

export class Session {
  readonly id = generateId() || 1n;
  #lastSequence = 0n;
  /** The sequences of the requests that have an order and no outcome, in ascending order. */
  readonly #pendingSequences = new Set<bigint>();

  /** Returns the next header. HTTP calls may overtake each other, so its floor supersedes no pending
   * request. */
  startRequest(now: bigint, hasOrder: boolean, requires_switch: boolean): SessionHeader {
    // No matcher has recorded a sequence that is further ahead, as after a correction of the clock.
    const isAhead = this.#lastSequence >= now && this.#lastSequence < now + MAX_REQUEST_LIFETIME_US;
    if (this.#lastSequence >= now && !isAhead) this.#pendingSequences.clear();
    const sequence = (this.#lastSequence = isAhead ? this.#lastSequence + 1n : now);
    const [floor = sequence] = this.#pendingSequences;
    if (hasOrder) this.#pendingSequences.add(sequence);
    return { type: "session", session_id: this.id, sequence, floor, requires_switch };
  }

  finishRequest({ sequence }: SessionHeader) {
    this.#pendingSequences.delete(sequence);
  }
}
