import type { Infer, UnknownVariant } from "./borsh.js";
import { bool, bytes32, bytes64, enumeration, list, option } from "./borsh.js";
import { struct, u16, u32, u64, union } from "./borsh.js";

export const Side = enumeration("buy", "sell");
export type Side = Infer<typeof Side>;

const ORDER_FIELDS = { client_order_id: u64, market: u16 };
const NEW_ORDER_FIELDS = {
  ...ORDER_FIELDS,
  side: Side,
  time_in_force: union({
    gtc: {},
    good_till_time: { expires_at: u64 },
    ioc: {},
    fok: {},
    post_only: {},
  }),
  self_trade_mode: enumeration("cancel_maker", "cancel_taker", "cancel_both"),
  price_ticks: u64,
  quantity_lots: u64,
};

export const AnyAction = union(
  {
    place: NEW_ORDER_FIELDS,
    amend: { ...ORDER_FIELDS, price_ticks: u64, quantity_lots: u64 },
    cancel: ORDER_FIELDS,
    cancel_all: { market: option(u16) },
    schedule_cancel_all: { trigger_at: option(u64) },
    unlock: { asset: u16, amount: u64 },
    amend_total: { ...ORDER_FIELDS, price_ticks: u64, total_quantity_lots: u64 },
    session: { session_id: u64, sequence: u64, floor: u64, requires_switch: bool },
    schedule_session_cancel: { trigger_at: option(u64) },
    fence_account: {},
    suspend_key: { public_key: bytes32, next_nonce: u64 },
    move_locked: { recipient: u32, asset: u16, amount: u64 },
    place_with_options: {
      ...NEW_ORDER_FIELDS,
      trigger: option(struct({ direction: enumeration("above", "below"), price_ticks: u64 })),
      oco_with: option(u64),
      replaces: option(u64),
      max_quote_atoms: option(u64),
    },
    cancel_unfilled: ORDER_FIELDS,
  },
  7,
);
export type SessionHeader = Extract<Infer<typeof AnyAction>, { type: "session" }>;
export type Action = Exclude<Infer<typeof AnyAction>, SessionHeader | UnknownVariant>;

export const Request = struct({
  book_generation: u32,
  account: u32,
  public_key: bytes32,
  request_id: u64,
  expires_at: u64,
  actions: list(AnyAction),
});
export type Request = Infer<typeof Request>;

export const SignedRequest = struct({ request: Request, signature: bytes64 });

const CANCEL_TYPES: Action["type"][] = [
  "cancel",
  "cancel_all",
  "schedule_cancel_all",
  "schedule_session_cancel",
  "fence_account",
  "suspend_key",
];

/** Returns whether a session's floor can supersede one of `actions`. */
export const hasOrder = (actions: Action[]) =>
  actions.some(({ type }) => !CANCEL_TYPES.includes(type));
