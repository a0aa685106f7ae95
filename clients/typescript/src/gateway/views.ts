// The gateway's answers. Each is its claim, and `/openapi.json` describes every field.

import type { Side } from "../protocol/requests.js";
import { type Parser, boolean, integer, list, number, oneOf, option } from "./json.js";
import { string, struct, union } from "./json.js";

const side = oneOf<Side>();
const details = option(struct({}) as Parser<Record<string, string>>);
const POSITION_FIELDS = { sequence: integer, time_us: integer };

export const ApiError = struct({
  code: string,
  message: string,
  reason: option(string),
  retry_after_ms: option(number),
  details,
});

export const Encoded = struct({ borsh: string });

export const Status = struct({
  chain_id: string,
  server_time_us: integer,
  is_ready: boolean,
  is_log_stale: boolean,
  is_settlement_stale: boolean,
  book_generation: number,
  matcher_epoch: integer,
  height: integer,
  indexed_height: integer,
  settlement_time_us: integer,
  ledger_clock_us: integer,
  log_height: integer,
  log_time_us: integer,
  log_settlement_height: integer,
  fill_count: integer,
  fills_per_s: number,
  match_to_final_p50_ms: option(number),
  match_to_final_p99_ms: option(number),
});
export type Status = ReturnType<typeof Status>;

export const Rules = struct({ rules_version: number });

export const Asset = struct({
  asset: number,
  symbol: string,
  decimals: number,
  supply: integer,
  issuer_key: string,
  encryption_key: option(string),
});
export type Asset = ReturnType<typeof Asset>;

export const Market = struct({
  market: number,
  symbol: string,
  status: string,
  base_asset: number,
  quote_asset: number,
  base_atoms_per_lot: integer,
  quote_atoms_per_tick_lot: integer,
  max_price_ticks: integer,
  max_quantity_lots: integer,
  min_notional: integer,
  maker_fee_ppm: number,
  taker_fee_ppm: number,
});
export type Market = ReturnType<typeof Market>;

const balances = list(
  struct({
    asset: number,
    available: integer,
    locked: integer,
    reserved: integer,
    pending: integer,
  }),
);

export const Account = struct({
  account: number,
  owner_key: string,
  next_nonce: integer,
  height: integer,
  log_height: integer,
  lock_deadline_ledger_us: integer,
  trading_keys: list(struct({ public_key: string, expires_at_us: option(integer) })),
  balances,
});
export type Account = ReturnType<typeof Account>;

const auction = option(
  struct({ ends_at_us: integer, price_ticks: option(integer), volume_lots: integer }),
);

export const AuctionStatus = struct({
  ...POSITION_FIELDS,
  auction,
  duration_us: option(integer),
  breaker_move_ppm: option(number),
  breaker_window_us: option(integer),
  breaker_price_ticks: option(list(integer)),
});
export type AuctionStatus = ReturnType<typeof AuctionStatus>;

export const AccountSettings = struct({
  cancel_after_closure_us: option(integer),
  has_automatic_lock: option(boolean),
  parent: option(number),
  subaccounts: option(list(struct({ account: number, name: string }))),
});
export type AccountSettings = ReturnType<typeof AccountSettings>;

/** Each level is `[price_ticks, quantity_lots]`. */
const levels = list(list(integer));
const BOOK_FIELDS = {
  market: number,
  ...POSITION_FIELDS,
  first_time_us: option(integer),
  bids: levels,
  asks: levels,
};
export const Book = struct(BOOK_FIELDS);
export type Book = ReturnType<typeof Book>;

const OPEN_STATUSES = ["resting", "untriggered", "triggered"] as const;
const orderStatus = oneOf<
  (typeof OPEN_STATUSES)[number] | "filled" | "cancelled" | "expired" | "rejected"
>();
const ORDER_FIELDS = {
  client_order_id: integer,
  market: number,
  side,
  time_in_force: string,
  expires_at_us: option(integer),
  price_ticks: integer,
  quantity_lots: integer,
  filled_lots: integer,
  resting_lots: integer,
  close_reason: option(string),
  trigger: option(struct({ direction: oneOf<"above" | "below">(), price_ticks: integer })),
  oco_with: option(integer),
};
const Order = struct({ ...ORDER_FIELDS, status: orderStatus });
export type Order = ReturnType<typeof Order>;

/** Returns whether the order can still fill. */
export const isOpen = ({ status }: Pick<Order, "status">) =>
  OPEN_STATUSES.some((open) => open === status);

export const OrderList = struct({ ...POSITION_FIELDS, orders: list(Order) });

export const OrderLookup = struct({
  ...POSITION_FIELDS,
  order: option(Order),
  absent_after_us: integer,
});
export type OrderLookup = ReturnType<typeof OrderLookup>;

const OrderRecord = struct({
  ...ORDER_FIELDS,
  order_id: string,
  status: option(orderStatus),
  rejection_reason: option(string),
  filled_quote: option(integer),
  session_id: option(integer),
  created_us: option(integer),
  updated_us: integer,
  sequence: integer,
});
export type OrderRecord = ReturnType<typeof OrderRecord>;

export const OrderHistoryPage = struct({
  ...POSITION_FIELDS,
  orders: list(OrderRecord),
  next_cursor: option(string),
  gaps: list(
    struct({ after_sequence: integer, to_sequence: integer, after_us: integer, to_us: integer }),
  ),
});
export type OrderHistoryPage = ReturnType<typeof OrderHistoryPage>;

export const Fill = struct({
  id: string,
  status: oneOf<"certified" | "settled" | "expired" | "rejected" | "void">(),
  market: number,
  fill_sequence: integer,
  receipt_sequence: integer,
  epoch: integer,
  height: option(integer),
  time_us: integer,
  price_ticks: integer,
  quantity_lots: integer,
  taker_side: side,
  taker_account: number,
  taker_client_order_id: integer,
  taker_fee_ppm: number,
  maker_account: number,
  maker_client_order_id: integer,
  maker_fee_ppm: number,
  taker_fee: option(integer),
  taker_fee_asset: option(number),
  maker_fee: option(integer),
  maker_fee_asset: option(number),
});
export type Fill = ReturnType<typeof Fill>;

export const FillPage = struct({
  fills: list(Fill),
  certified: list(Fill),
  next_cursor: option(string),
});
export type FillPage = ReturnType<typeof FillPage>;

export const BlockSummary = struct({
  height: integer,
  digest: string,
  matcher_epoch: integer,
  time_us: integer,
  ledger_clock_us: integer,
  proposer: number,
  signer_bitmap: string,
  receipt_count: number,
  fill_count: number,
});
export type BlockSummary = ReturnType<typeof BlockSummary>;

const ActionResult = union({
  order: {
    filled_lots: integer,
    resting_lots: integer,
    first_fill_sequence: integer,
    fill_count: number,
    filled_quote: option(integer),
    replaced_filled_lots: option(integer),
  },
  /** `spared_count` is set if a late cancel left orders of later requests of its session open. */
  cancelled: { order_count: number, spared_count: option(number) },
  cancel_scheduled: {},
  unlock_issued: { receipt_sequence: integer },
  move_issued: { receipt_sequence: integer },
  key_suspended: {},
  error: { reason: string, message: string, details },
});
export type ActionResult = ReturnType<typeof ActionResult>;

export const RequestAck = struct({ log_height: integer, results: list(ActionResult) });
export type RequestAck = ReturnType<typeof RequestAck>;

export const RequestLookup = struct({
  status: oneOf<"executed" | "pending" | "never_executed" | "unknown">(),
  ack: option(RequestAck),
});

const funds = option(
  struct({ account: number, recipient: option(number), asset: number, amount: integer }),
);
export const FundsReceipt = struct({
  status: string,
  book_generation: number,
  unlock: funds,
  locked_move: funds,
});

export const PaymentLookup = struct({
  payment: option(struct({ digest: string, failure_reason: option(string) })),
  succeeded_keys: option(list(string)),
});
export const TransactionLookup = struct({ proof: string });

const QUEUED_FIELDS = {
  priority: integer,
  account: number,
  client_order_id: integer,
  lots: integer,
};
const queues = list(struct({ price_ticks: integer, orders: list(struct(QUEUED_FIELDS)) }));
const QueueChange = union({
  add: { ...QUEUED_FIELDS, side, price_ticks: integer },
  reduce: { priority: integer, lots: integer },
  remove: { priority: integer },
});
const BOOK_ORDERS_FIELDS = { market: number, ...POSITION_FIELDS, checksum: integer };
const MarketStatuses = struct({
  ...POSITION_FIELDS,
  markets: list(struct({ market: number, status: string, auction })),
});

export const MessageBody = union({
  subscribed: {},
  unsubscribed: {},
  error: { data: ApiError },
  book_snapshot: { data: Book },
  book_update: { data: struct({ ...BOOK_FIELDS, previous_sequence: integer }) },
  book_orders_snapshot: { data: struct({ ...BOOK_ORDERS_FIELDS, bids: queues, asks: queues }) },
  book_orders_update: { data: struct({ ...BOOK_ORDERS_FIELDS, changes: list(QueueChange) }) },
  balances_snapshot: { data: struct({ ...POSITION_FIELDS, settlement_height: integer, balances }) },
  markets_snapshot: { data: MarketStatuses },
  markets_update: { data: MarketStatuses },
  orders_snapshot: { data: OrderList },
  orders_update: { data: OrderList },
  fill: { data: Fill },
  generation_started: { data: struct({ book_generation: number }) },
  aggregated_trades: {
    data: struct({
      height: integer,
      time_us: integer,
      first_time_us: integer,
      last_price_ticks: integer,
      buys: levels,
      sells: levels,
    }),
  },
  block: { data: BlockSummary },
});

/** An order log height holds its book generation above this many bits. */
const GENERATION_SHIFT = 40n;
export const getBookGeneration = (logHeight: bigint) => Number(logHeight >> GENERATION_SHIFT);
