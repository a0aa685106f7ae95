import type { AnchorStorage } from "../proofs/verifier.js";

export const openWebSocket = (url: string) => new WebSocket(url);

/** A worker has no `localStorage`. */
export const getDefaultAnchorStorage = (): AnchorStorage | undefined => globalThis.localStorage;
