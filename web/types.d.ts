// The fields of the gateway's JSON that the page reads. `/openapi.json` describes them.

type Uint64 = string;
type Action = import("./vendor/bexley.js").Action;
type Fill = import("./vendor/bexley.js").Fill;
type Message = import("./vendor/bexley.js").Message;
type Order = import("./vendor/bexley.js").Order;
type Side = import("./vendor/bexley.js").Side;
type Status = import("./vendor/bexley.js").Status;
type Trader = import("./vendor/bexley.js").Trader;
type VerifiedFill = import("./vendor/bexley.js").VerifiedFill;

/** From the `blocks` topic, or from a page of blocks. */
interface Block {
  height: Uint64 | bigint;
  time_us: Uint64 | bigint;
  digest: string;
  ledger_clock_us: Uint64 | bigint;
  proposer: number;
  signer_bitmap: string;
  receipt_count: number;
  fill_count: number;
}

interface Epoch {
  epoch: Uint64;
  status: string | null;
  quorum_size: number;
  members: unknown[];
}

interface MemberStatus {
  client_address: string;
  state: "voting" | "not_voting" | "syncing" | "down";
}

interface MemberReport {
  validators: MemberStatus[];
  matchers: MemberStatus[];
}

interface Asset {
  asset: number;
  issuer_key: string;
  encryption_key: string | null;
  symbol: string;
  decimals: number;
}

interface Listing {
  market: number;
  symbol: string;
  status: string;
  base_asset: number;
  quote_asset: number;
  base_atoms_per_lot: Uint64;
  quote_atoms_per_tick_lot: Uint64;
  maker_fee_ppm: number;
  taker_fee_ppm: number;
}

interface Candle {
  start_time_us: Uint64;
  open_ticks: Uint64;
  high_ticks: Uint64;
  low_ticks: Uint64;
  close_ticks: Uint64;
  volume_lots: Uint64;
}

interface Balance {
  asset: number;
  available: Uint64;
  locked: Uint64;
  reserved: Uint64;
  pending: Uint64;
}

interface Account {
  account: number;
  height: Uint64;
  log_height: Uint64;
  owner_key: string;
  lock_deadline_ledger_us: Uint64;
  trading_keys: { public_key: string; expires_at_us: Uint64 | null }[];
  balances: Balance[];
}

interface Receipt {
  market: number;
  epoch: Uint64;
  status: string;
  rejection_reason: string | null;
  height: Uint64;
  batch_digest: string;
  certified_batch_digest: string;
  deadline_ledger_us: Uint64;
  certificate: { signers: number[]; signature: string };
  fills: Fill[];
  unlock: { account: number; asset: number; amount: Uint64 } | null;
}

// The page's own types.

type Market = ReturnType<typeof import("./units.js").describeMarket>;
type Catalog = import("./catalog.js").Catalog;
type Stream = import("./stream.js").Stream;

interface LockState {
  hasAutomaticLock: boolean;
  /** The account has an automatic lock, or locked funds. */
  hasLock: boolean;
  /** The account has funds, and none of them are locked. */
  needsLock: boolean;
}

interface TicketOrder {
  action: ReturnType<typeof import("./vendor/bexley.js").createPlaceAction>;
  subject: string;
}

/** A signed lock or withdrawal, which the browser stores until it has an outcome. */
interface PendingCommand {
  storageKey: string;
  transaction: string;
  description: string;
  /** The funds that it needs, while an unlock of them may be under way. */
  unlock?: { asset: number; amount: Uint64; startedAtMs: number };
}

interface RecordContext {
  catalog: Catalog;
  signal: AbortSignal;
}

/** Loads a page of the explorer. It runs again until `isFinal`. */
type RecordLoader = (
  context: RecordContext,
  ...values: string[]
) => Promise<{ content: Node[]; isFinal: boolean }>;

/** What a panel reads from. `signal` aborts when the panel's market or account is replaced. */
interface PanelContext {
  stream: Stream;
  openOrders: import("./orders.js").OpenOrders;
  catalog: Catalog;
  signal: AbortSignal;
}
