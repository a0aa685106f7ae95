import { type Infer, bool, bytes, bytes32, bytes48, bytes64, enumeration } from "./borsh.js";
import { list, option, struct, u16, u32, u64, union } from "./borsh.js";
import { MatcherSet, Member } from "./genesis.js";
import { MerklePath, hashValue } from "./hashes.js";

const CERTIFICATE_FIELDS = { signers: bytes, signature: bytes48 };
export const AggregateCertificate = struct(CERTIFICATE_FIELDS);
export type AggregateCertificate = Infer<typeof AggregateCertificate>;

export const ReceiptOutcome = union({
  settled: {},
  expired: {},
  rejected: {
    reason: enumeration(
      "malformed",
      "unknown_market",
      "unexpected_sequence",
      "unknown_account",
      "fee_rate_too_high",
      "overflow",
      "lock_deadline_too_near",
      "insufficient_locked_funds",
    ),
  },
});
export type ReceiptOutcome = Infer<typeof ReceiptOutcome>;

const SETTLEMENT_FIELDS = {
  batch_runs: list(
    struct({
      epoch: u64,
      matcher_set_digest: bytes32,
      batch_count: u32,
      certificate: AggregateCertificate,
    }),
  ),
  receipt_failures: list(
    struct({
      batch_index: u32,
      first_receipt_index: u32,
      receipt_count: u32,
      outcome: ReceiptOutcome,
    }),
  ),
  ledger_clock: u64,
  state_digest: bytes32,
  matcher_epoch: u64,
  matcher_sets_digest: bytes32,
  book_generation: u32,
};

export const BlockHeader = struct({
  epoch: u64,
  view: u64,
  height: u64,
  parent_view: u64,
  parent_digest: bytes32,
  proposer: u16,
  timestamp: u64,
  consensus_data: bytes,
  checkpoints: struct({
    published: option(struct({ height: u64, root: bytes32 })),
    started_height: u64,
    started_at: u64,
  }),
  payload_digests: list(bytes32),
  transactions_digest: bytes32,
  content: union({
    settlement: SETTLEMENT_FIELDS,
    order_log: { settlement_height: u64, ends_epoch: bool },
    epoch_end: { ...SETTLEMENT_FIELDS, last_height: u64, next_set_digest: bytes32 },
  }),
});
export type BlockHeader = Infer<typeof BlockHeader>;
export type SettlementContent = Exclude<BlockHeader["content"], { type: "order_log" }>;

export const hashHeader = (header: BlockHeader) => hashValue("block", BlockHeader, header);

export const Tier = enumeration("settlement", "order_log");
export type Tier = Infer<typeof Tier>;

const REFERENCE_FIELDS = { view: u64, height: u64, digest: bytes32 };
export const Vote = union({
  notarize: REFERENCE_FIELDS,
  nullify: { view: u64 },
  finalize: REFERENCE_FIELDS,
});
const VoteCertificate = struct({
  epoch: u64,
  vote: Vote,
  signature: union({
    aggregate: CERTIFICATE_FIELDS,
    list: { signers: bytes, signatures: list(bytes64) },
  }),
});

export const FinalityProof = struct({
  descendants: list(BlockHeader),
  certificate: VoteCertificate,
});
export type FinalityProof = Infer<typeof FinalityProof>;

export const ValidatorChange = struct({ epoch: u64, removed: list(bytes32), added: list(Member) });
export const HANDOVER_PROOF_FIELDS = { header: BlockHeader, certificate: VoteCertificate };
export const ValidatorHandover = struct({ change: ValidatorChange, ...HANDOVER_PROOF_FIELDS });

export const BatchHeader = struct({
  chain_id: bytes32,
  epoch: u64,
  book_generation: u32,
  batch_sequence: u64,
  parent_digest: bytes32,
  deadline: u64,
  receipt_count: u32,
  receipts_root: bytes32,
  log_block_digest: bytes32,
  log_time: u64,
});

export const FillProof = struct({
  protocol_version: u16,
  fill_id: struct({ book_generation: u32, market: u16, fill_sequence: u64 }),
  header: BlockHeader,
  proof: FinalityProof,
  batches: list(
    struct({ header: BatchHeader, receipts: list(struct({ receipt: bytes, path: MerklePath })) }),
  ),
  matcher_set: MatcherSet,
});
export type FillProof = Infer<typeof FillProof>;

const FinalHeader = struct({ header: BlockHeader, proof: FinalityProof });
export const TimeProof = struct({
  settlement: FinalHeader,
  matcher_set_digests: list(bytes32),
  matcher_set: MatcherSet,
  order_log: option(FinalHeader),
});

/** `proof` is that of the last header. */
export const HeaderRange = struct({ headers: list(BlockHeader), proof: FinalityProof });
