import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import NodeWebSocket from "ws";
import type { AnchorStorage } from "../proofs/verifier.js";

/** Above a snapshot of 1,000,000 orders. */
const MAX_MESSAGE_BYTES = 512 << 20;

/** Node.js 20 has no global `WebSocket`. */
export const openWebSocket = (url: string) =>
  new NodeWebSocket(url, { maxPayload: MAX_MESSAGE_BYTES }) as unknown as WebSocket;

export function getDefaultAnchorStorage(): AnchorStorage | undefined {
  const directory = join(process.env.XDG_DATA_HOME || join(homedir(), ".local/share"), "bexley");
  return {
    getItem(key) {
      const path = join(directory, key);
      return existsSync(path) ? readFileSync(path, "utf8") : null;
    },
    setItem(key, value) {
      const temporaryPath = join(directory, `${key}.${crypto.randomUUID()}.tmp`);
      mkdirSync(directory, { recursive: true });
      writeFileSync(temporaryPath, value, { flush: true });
      renameSync(temporaryPath, join(directory, key));
    },
  };
}
