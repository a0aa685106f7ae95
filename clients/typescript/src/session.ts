// The signed order of one account's requests. See "Sessions" in docs/protocol.md.

import type { SessionHeader } from "./protocol/requests.js";
import { generateId } from "./protocol/signing.js";

export const MAX_REQUEST_LIFETIME_US = 60_000_000n;

/** A call's index among its session's requests. It has a sequence once it or a later call signs. */
export interface Position {
  readonly hasOrder: boolean;
  sequence?: bigint;
}

export class Session {
  readonly id = generateId() || 1n;
  #lastSequence = 0n;
  /** The calls without a sequence, oldest first. */
  readonly #waitingPositions = new Set<Position>();
  /** The sequences of the requests that have an order and no outcome, in ascending order. */
  readonly #pendingSequences = new Set<bigint>();

  /** Whether it has signed a request, or a call with an order waits to. */
  get hasOrderOrSequence() {
    return this.#lastSequence > 0n || [...this.#waitingPositions].some((it) => it.hasOrder);
  }

  /** Call it before the call first waits, and `finishRequest` at its end. */
  reservePosition(hasOrder: boolean): Position {
    const position = { hasOrder };
    this.#waitingPositions.add(position);
    return position;
  }

  /** Gives each earlier call that still waits a lower sequence first. HTTP calls may overtake each
   * other, so the floor supersedes no pending request. */
  createHeader(position: Position, now: bigint, requires_switch: boolean): SessionHeader {
    while (position.sequence === undefined) {
      const [oldest] = this.#waitingPositions;
      this.#waitingPositions.delete(oldest);
      oldest.sequence = this.#advanceSequence(now);
      if (oldest.hasOrder) this.#pendingSequences.add(oldest.sequence);
    }
    const { sequence } = position;
    const [oldestSequence = sequence] = this.#pendingSequences;
    const floor = oldestSequence < sequence ? oldestSequence : sequence;
    return { type: "session", session_id: this.id, sequence, floor, requires_switch };
  }

  finishRequest(position: Position) {
    this.#waitingPositions.delete(position);
    if (position.sequence !== undefined) this.#pendingSequences.delete(position.sequence);
  }

  #advanceSequence(now: bigint) {
    // No matcher has recorded a sequence that is further ahead, as after a correction of the clock.
    const isAhead = this.#lastSequence >= now && this.#lastSequence < now + MAX_REQUEST_LIFETIME_US;
    if (this.#lastSequence >= now && !isAhead) this.#pendingSequences.clear();
    return (this.#lastSequence = isAhead ? this.#lastSequence + 1n : now);
  }
}
