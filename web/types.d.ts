// The fields of the gateway's JSON that the page reads. `/openapi.json` describes them.

type Uint64 = string;
type Side = "buy" | "sell";

interface Status {
  chain_id: string;
  protocol_version: number;
  server_time_us: Uint64;
  log_time_us: Uint64;
  is_ready: boolean;
  settlement_time_us: Uint64;
  ledger_clock_us: Uint64;
  matcher_epoch: Uint64;
  book_generation: number;
  height: Uint64;
  indexed_height: Uint64;
  log_height: Uint64;
  fill_count: Uint64;
  fills_per_s: number;
  match_to_final_p50_ms: number | null;
  match_to_final_p99_ms: number | null;
}

interface Block {
  height: Uint64;
  time_us: Uint64;
  digest: string;
  ledger_clock_us: Uint64;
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
  next_deposit_sequence: Uint64;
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

interface Order {
  client_order_id: Uint64;
  market: number;
  side: Side;
  price_ticks: Uint64;
  filled_lots: Uint64;
  resting_lots: Uint64;
  status: string;
}

interface Fill {
  id: string;
  market: number;
  fill_sequence: Uint64;
  status: string;
  time_us: Uint64;
  price_ticks: Uint64;
  quantity_lots: Uint64;
  taker_side: Side;
  taker_account: number;
  maker_account: number;
  taker_fee_ppm: number;
  maker_fee_ppm: number;
  receipt_sequence: Uint64;
  height: Uint64 | null;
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

interface KeyPair {
  privateKey: CryptoKey;
  publicKey: string;
}

interface Signer extends KeyPair {
  account: number;
  isOwner: boolean;
}

interface SessionHeader {
  sessionId: bigint;
  sequence: bigint;
  floor: bigint;
}

/** A signed lock or withdrawal, which the browser stores until it has an outcome. */
interface PendingCommand {
  storageKey: string;
  transaction: string;
  description: string;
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

interface OrderRecord {
  order_id: string;
  market: number;
  sequence: Uint64;
  close_reason: string | null;
}
