// Converts a fill topic's first cursor for a gateway of release 0.4.0, which refuses a height.

import { GatewayError } from "../errors.js";
import { type Parser, integer, struct } from "./json.js";
import { FillPage } from "./views.js";

const IndexedHeights = struct({ first_fill_height: integer, indexed_height: integer });

/** Returns `undefined` unless `cursor` is a height in the form of a fill ID. */
export function parseHeightCursor(cursor = "") {
  const [, height] = /^4294967295-\d+-(\d+)$/.exec(cursor) ?? [];
  return height ? BigInt(height) : undefined;
}

/** Returns the cursor after `height` on the gateway of `readPath`, for immediate use. */
export async function convertHeightCursor(
  readPath: <T>(path: string, parse: Parser<T>) => Promise<T>,
  topic: string,
  height: bigint,
) {
  if ((await readPath("status", IndexedHeights)).indexed_height < height) {
    const message = `the cursor is of height ${height}, which this gateway lacks`;
    throw new GatewayError({ code: "unknown_cursor", message });
  }
  const [name, id] = topic.split(":");
  const path = name === "fills" ? `accounts/${id}/fills` : `markets/${id}/trades`;
  for (let query = ""; ;) {
    const { fills, next_cursor } = await readPath(`${path}?limit=1000${query}`, FillPage);
    const fill = fills.filter((it) => it.height !== null && it.height <= height).at(-1);
    if (fill) return fill.id;
    if (next_cursor === null) break;
    query = `&before=${next_cursor}`;
  }
  if ((await readPath("status", IndexedHeights)).first_fill_height <= height + 1n) return "start";
  const message = `the fills after height ${height} are older than fill_retention_hours`;
  throw new GatewayError({ code: "fill_pruned", message });
}
