// Follows an account's order history, across gaps and gateways.

import { hasCode } from "./errors.js";
import type { Subscription } from "./gateway/subscription.js";
import type { OrderHistoryPage, OrderRecord } from "./gateway/views.js";
import { sleep } from "./timers.js";

const PAGE_ORDER_COUNT = 1000;
/** A page has the weight of 20 reads. */
const MIN_READ_INTERVAL_MS = 50;
const UNCHECKED_READ_INTERVAL_MS = 500;

export interface OrderHistoryQuery {
  after?: string;
  before?: string;
  updated_after?: bigint;
  client_order_id?: bigint;
  limit?: number;
}

export interface OrderHistoryUpdate {
  /** Each replaces your copy with its `order_id`. */
  orders: OrderRecord[];
  /** The blocks that the gateway did not record. An order that closed in one may be missing. */
  gaps: OrderHistoryPage["gaps"];
  /** Pass it as `after` to continue from here. It is null while a listing has further pages. */
  cursor: bigint | null;
}

/** `changes` is the account's `orders` topic, which tells when to read. */
export async function* followHistory(
  fetchPage: (query: OrderHistoryQuery) => Promise<OrderHistoryPage>,
  changes: Subscription,
  after: bigint | undefined,
): AsyncGenerator<OrderHistoryUpdate, void> {
  const limit = PAGE_ORDER_COUNT;
  /** The orders that rested before a gap. The gateway's check of one sends no message. */
  const uncheckedIds = new Set<string>();

  async function readPage(query: OrderHistoryQuery) {
    const page = await fetchPage(query);
    if (query.after === "start") uncheckedIds.clear();
    for (const { order_id, status, close_reason } of page.orders) {
      if (status === null && close_reason === null) uncheckedIds.add(order_id);
      else uncheckedIds.delete(order_id);
    }
    return page;
  }

  async function* listOrders() {
    let page = await readPage({ after: "start", limit });
    const cursor = page.sequence;
    for (; page.next_cursor; page = await readPage({ after: page.next_cursor, limit }))
      yield { orders: page.orders, gaps: page.gaps, cursor: null };
    yield { orders: page.orders, gaps: page.gaps, cursor };
    return cursor;
  }

  async function* listChanges(cursor: bigint) {
    for (;;) {
      let page;
      try {
        page = await readPage({ updated_after: cursor, limit });
      } catch (error) {
        if (!hasCode(error, "history_gap")) throw error;
        cursor = yield* listOrders();
        continue;
      }
      const { orders, gaps, next_cursor, sequence } = page;
      cursor = next_cursor ? BigInt(next_cursor) : sequence;
      if (orders.length > 0) yield { orders, gaps, cursor };
      if (next_cursor) continue;
      if (uncheckedIds.size === 0) return cursor;
      await sleep(UNCHECKED_READ_INTERVAL_MS);
    }
  }

  try {
    let cursor = after ?? (yield* listOrders());
    // The topic starts with a snapshot, so the first read needs no change.
    for await (const message of changes) {
      if (message.type === "orders_update" && message.data.sequence <= cursor) continue;
      cursor = yield* listChanges(cursor);
      await sleep(MIN_READ_INTERVAL_MS);
    }
  } finally {
    changes.close();
  }
}
