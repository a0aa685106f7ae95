export type { ClientOptions } from "./chain.js";
export { Client, type FillSource, type PageQuery } from "./client.js";
export {
  ActionError,
  BexleyError,
  CodecError,
  GatewayError,
  LockDeadlineError,
  OutcomeUnknownError,
  ProofError,
  ReasonError,
  RequestExpiredError,
  TransactionFailedError,
} from "./errors.js";
export type { CallOptions } from "./gateway/gateways.js";
export type { Message, Subscription } from "./gateway/subscription.js";
export type {
  Account,
  AccountSettings,
  ActionResult,
  Asset,
  AuctionStatus,
  BlockSummary,
  Book,
  Fill,
  FillPage,
  Market,
  Order,
  OrderHistoryPage,
  OrderLookup,
  OrderRecord,
  RequestAck,
  Status,
} from "./gateway/views.js";
export { isOpen } from "./gateway/views.js";
export type { OrderHistoryQuery, OrderHistoryUpdate } from "./order-history.js";
export type { Deposit, Operation, PaymentOptions } from "./payments.js";
export type { AnchorStorage, VerifiedFill, VerifierOptions } from "./proofs/verifier.js";
export { Verifier } from "./proofs/verifier.js";
export type { Hex } from "./protocol/borsh.js";
export { checkDestination } from "./protocol/destinations.js";
export { type Genesis, decodeGenesis, parseGenesis } from "./protocol/genesis.js";
export type { Action, Side } from "./protocol/requests.js";
export { SigningKey, generateId, generateSeed } from "./protocol/signing.js";
export type { FundsAction, ReceiptOptions } from "./receipts.js";
export type { SubmitOptions } from "./requests.js";
export {
  type NewOrder,
  type PlacedOrder,
  type Trader,
  createPlaceAction,
  getResult,
} from "./trader.js";
export type { VerifiedTransaction } from "./transactions.js";
