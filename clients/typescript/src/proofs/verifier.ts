import { CodecError, ProofError, requireProof } from "../errors.js";
import { type BlockHeader, type FinalityProof, hashHeader } from "../protocol/blocks.js";
import { FillProof, HeaderRange, TimeProof } from "../protocol/blocks.js";
import { type Codec, type Hex, bytes32, decode, list } from "../protocol/borsh.js";
import { Genesis, MatcherSet } from "../protocol/genesis.js";
import { hashValue } from "../protocol/hashes.js";
import type { ReceiptFill } from "../protocol/receipts.js";
import { ExecutedTransaction, Transaction } from "../protocol/transactions.js";
import { BlockRange, TransactionProof, isDecisive } from "../protocol/transactions.js";
import { verifyGenesisMembers, verifySignatureList } from "./certificates.js";
import { verifyFillInHeader } from "./fills.js";
import { ValidatorHistory, createFinalizeMessage } from "./validators.js";

const MAX_DESCENDANT_COUNT = 1024;

/** The subset of `localStorage` that keeps the verified validator handovers between runs. */
export interface AnchorStorage {
  getItem(key: string): string | null;
  setItem(key: string, value: string): void;
}

export interface VerifierOptions {
  anchorStorage?: AnchorStorage;
  /** Skips the genesis members' proofs of possession, which take 6 to 20 ms each. Set it only for a
   * file that `bexley admin verify-genesis` or a node has accepted. See journal/typescript-client.md. */
  isGenesisVerified?: boolean;
  /** Returns Borsh handovers, starting with the one that ends validator `epoch`. */
  fetchHandovers?: (epoch: bigint) => Promise<Hex[]>;
}

/** A final fill. It moved funds only if its `status` is `settled`. */
export interface VerifiedFill extends ReceiptFill {
  id: string;
  status: "settled" | "expired" | "rejected";
  rejection_reason: string | null;
  height: bigint;
  /** The matchers' epoch. */
  epoch: bigint;
  /** The time of the order log block that closed the fill's batch. */
  log_time: bigint;
  signer_count: number;
  validator_epoch: bigint;
  validator_signer_count: number;
}

export type ProvenTransaction = ExecutedTransaction & { digest: Hex; header: BlockHeader };

function decodeProof<T>(codec: Codec<T>, proof: Hex): T {
  try {
    return decode(codec, proof);
  } catch (cause) {
    throw cause instanceof CodecError ? new ProofError(cause.message, { cause }) : cause;
  }
}

function getSettlementContent({ content }: BlockHeader) {
  requireProof(content.type !== "order_log", "the header is not a settlement block's");
  return content;
}

/** Checks `transactions` against `header`, and returns the one outcome of `digest` among them. */
function findExecution(digest: Hex, header: BlockHeader, transactions: ExecutedTransaction[]) {
  getSettlementContent(header);
  requireProof(
    hashValue("transactionList", list(ExecutedTransaction), transactions) ===
      header.transactions_digest,
    "the transactions differ from transactions_digest",
  );
  return transactions.find(
    (it) => isDecisive(it) && hashValue("transaction", Transaction, it.transaction) === digest,
  );
}

/** Verifies Borsh proofs from the genesis header alone. Each method throws `ProofError`. */
export class Verifier {
  readonly chainId: Hex;
  readonly #genesis: Genesis;
  readonly #options: VerifierOptions;
  readonly #validators: ValidatorHistory;
  readonly #anchorKey: string;
  /** By a retired block's digest, its last linked descendant, from which a later call resumes. */
  readonly #descendants = new Map<Hex, BlockHeader>();
  #anchorLoad?: Promise<void>;
  #lastUpdate: Promise<unknown> = Promise.resolve();

  constructor(genesis: Genesis, options: VerifierOptions = {}) {
    this.chainId = hashValue("genesis", Genesis, genesis);
    this.#genesis = genesis;
    this.#options = options;
    this.#validators = new ValidatorHistory(this.chainId, genesis.validators);
    this.#anchorKey = `bexley-anchor-${this.chainId}`;
  }

  /** Returns the newest epoch whose validators are known. */
  async getValidatorEpoch(): Promise<bigint> {
    await (this.#anchorLoad ??= this.#loadAnchor());
    return this.#validators.getEpoch();
  }

  /** Check the result's `id`. */
  async verifyFillProof(borsh: Hex): Promise<VerifiedFill> {
    const proof = decodeProof(FillProof, borsh);
    const { header } = proof;
    const content = getSettlementContent(header);
    const { deadline, ...fill } = await verifyFillInHeader(this.chainId, proof, content);
    const validator_signer_count = await this.#verifyFinality(header, proof.proof);
    const end = this.#validators.ends[Number(header.epoch)];
    requireProof(
      !end || deadline <= end.ledger_clock + this.#genesis.parameters.receipt_ttl_us,
      `the receipt is newer than the end of validator epoch ${header.epoch}`,
    );
    return {
      ...fill,
      height: header.height,
      validator_epoch: header.epoch,
      validator_signer_count,
    };
  }

  /** Verifies the `proof` of `/v1/transactions/{digest}`, for an owner's or a keyed command. */
  async verifyTransactionProof(digest: Hex, borsh: Hex): Promise<ProvenTransaction> {
    const { header, transactions, proof } = decodeProof(TransactionProof, borsh);
    const executed = findExecution(digest, header, transactions);
    requireProof(executed, `block ${header.height} did not execute transaction ${digest}`);
    await this.#verifyFinality(header, proof);
    return { ...executed, digest, header };
  }

  /** Searches every block from `fromHeight` on for the transaction `digest`. It returns the block
   * that executed it, or else the first after `expiresAt`. `fetchRange` takes a first height. */
  async searchBlocks(
    digest: Hex,
    fromHeight: bigint,
    expiresAt: bigint,
    fetchRange: (height: bigint) => Promise<Hex>,
  ): Promise<{ header: BlockHeader; lastHeader: BlockHeader; executed?: ExecutedTransaction }> {
    let [height, parentDigest]: [bigint, Hex?] = [fromHeight];
    for (;;) {
      const { blocks, proof } = decodeProof(BlockRange, await fetchRange(height));
      const lastHeader = blocks.at(-1)?.header;
      requireProof(lastHeader, `the range at block ${height} is empty`);
      let result;
      for (const { header, transactions } of blocks) {
        requireProof(
          header.height === height &&
            header.parent_digest === (parentDigest ?? header.parent_digest),
          `block ${header.height} does not follow block ${height - 1n}`,
        );
        [height, parentDigest] = [height + 1n, hashHeader(header)];
        const executed = findExecution(digest, header, transactions);
        if (executed || header.timestamp > expiresAt) result ??= { header, lastHeader, executed };
      }
      await this.#verifyFinality(lastHeader, proof);
      if (result) return result;
    }
  }

  /** Retired keys can sign any block of their epoch. So it requires that parent digests link `header`
   * to a handover, or to a block of `minEpoch` or later. `fetchRange` takes a first height. */
  async verifyDescendants(
    header: BlockHeader,
    minEpoch: bigint,
    fetchRange: (height: bigint) => Promise<Hex>,
  ) {
    const firstDigest = hashHeader(header);
    header = this.#descendants.get(firstDigest) ?? header;
    let digest = hashHeader(header);
    while (header.epoch < minEpoch && !this.#validators.handoverDigests.has(digest)) {
      const range = await fetchRange(header.height + 1n);
      // A forged range must not block the next call.
      this.#descendants.delete(firstDigest);
      const { headers, proof } = decodeProof(HeaderRange, range);
      requireProof(headers.length > 0, `the range after block ${header.height} is empty`);
      for (const child of headers) {
        requireProof(
          child.height === header.height + 1n && child.parent_digest === digest,
          `block ${child.height} does not follow block ${header.height}`,
        );
        [header, digest] = [child, hashHeader(child)];
        if (this.#validators.handoverDigests.has(digest)) break;
      }
      // It also limits a forged range to the heights of its epoch.
      if (!this.#validators.handoverDigests.has(digest)) await this.#verifyFinality(header, proof);
      this.#descendants.set(firstDigest, header);
      if (this.#descendants.size > MAX_DESCENDANT_COUNT)
        this.#descendants.delete(this.#descendants.keys().next().value as Hex);
    }
  }

  /** Returns the proven time of each chain and the settlement height, or 0. */
  async verifyTimeProof(
    borsh: Hex,
  ): Promise<{ settlement: bigint; order_log: bigint; height: bigint }> {
    const { settlement, matcher_set_digests, matcher_set, order_log } = decodeProof(
      TimeProof,
      borsh,
    );
    const { header } = settlement;
    await this.#verifyFinality(header, settlement.proof);
    // Retired keys can sign any timestamp.
    if (header.epoch < this.#validators.getEpoch())
      return { settlement: 0n, order_log: 0n, height: 0n };
    const votes = order_log?.proof.certificate.signature;
    // The headers disagree during a rotation of the matchers, which must not stop a withdrawal.
    const hasCurrentLog =
      order_log?.header.epoch === matcher_set.epoch &&
      order_log.header.content.type === "order_log" &&
      votes?.type === "list" &&
      matcher_set_digests.at(-1) === hashValue("matcherSet", MatcherSet, matcher_set) &&
      hashValue("matcherSetList", list(bytes32), matcher_set_digests) ===
        getSettlementContent(header).matcher_sets_digest;
    if (!hasCurrentLog)
      return { settlement: header.timestamp, order_log: 0n, height: header.height };
    const { header: logHeader, proof } = order_log;
    const message = createFinalizeMessage(this.chainId, "order_log", logHeader, proof);
    verifySignatureList(matcher_set.members, message, votes);
    return { settlement: header.timestamp, order_log: logHeader.timestamp, height: header.height };
  }

  async #verifyFinality(header: BlockHeader, proof: FinalityProof) {
    if (header.epoch > (await this.getValidatorEpoch())) {
      const update = this.#lastUpdate.then(() => this.#followValidators(header.epoch));
      this.#lastUpdate = update.catch(() => {});
      await update;
    }
    return this.#validators.verifyFinality(header, proof);
  }

  async #followValidators(epoch: bigint) {
    while (this.#validators.getEpoch() < epoch) {
      const handovers = await this.#options.fetchHandovers?.(this.#validators.getEpoch());
      requireProof(handovers?.length, `no handover leads to validator epoch ${epoch}`);
      for (const handover of handovers) await this.#validators.addHandover(handover);
      this.#storeAnchor();
    }
  }

  /** An anchor, even one without handovers, also records that the genesis members were verified. */
  async #loadAnchor() {
    const handovers = this.#readAnchor();
    if (!handovers && !this.#options.isGenesisVerified) {
      await verifyGenesisMembers(this.#genesis);
      this.#storeAnchor();
    }
    for (const handover of handovers ?? []) {
      await this.#validators.addHandover(handover).catch((cause: Error) => {
        throw new ProofError(`anchor ${this.#anchorKey} is invalid: ${cause.message}`, { cause });
      });
    }
  }

  #readAnchor(): Hex[] | undefined {
    return this.#options.anchorStorage?.getItem(this.#anchorKey)?.split("\n").filter(Boolean);
  }

  /** A failure only costs the next run its protection, so it must not hide an outcome. */
  #storeAnchor() {
    const { handovers } = this.#validators;
    try {
      if (handovers.length > (this.#readAnchor()?.length ?? -1))
        this.#options.anchorStorage?.setItem(this.#anchorKey, handovers.join("\n"));
    } catch (error) {
      console.warn(`anchor ${this.#anchorKey} is not stored:`, error);
    }
  }
}
