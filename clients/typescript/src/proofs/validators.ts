// The validators of every epoch, as a chain of handovers from the genesis header.

import { requireProof } from "../errors.js";
import { type BlockHeader, type FinalityProof, Tier, Vote } from "../protocol/blocks.js";
import { type ValidatorChange, ValidatorHandover, hashHeader } from "../protocol/blocks.js";
import { type Hex, type Infer, decode, encode, struct, u64 } from "../protocol/borsh.js";
import { MatcherSet, type Member } from "../protocol/genesis.js";
import { hashValue } from "../protocol/hashes.js";
import { createMessage } from "../protocol/signing.js";
import { verifyCertificate } from "./certificates.js";

const VotePayload = struct({ tier: Tier, epoch: u64, vote: Vote });

/** New members take the indexes of removed ones, and the last members fill the rest. */
export function applyChange(members: Member[], { removed, added }: Infer<typeof ValidatorChange>) {
  const indexes = new Map(members.map(({ node_key }, index) => [node_key, index]));
  const freeIndexes = [...members.keys()].filter((it) => removed.includes(members[it].node_key));
  const result = [...members];
  for (const member of added)
    result[indexes.get(member.node_key) ?? freeIndexes.shift() ?? result.length] = member;
  for (const index of freeIndexes.reverse()) {
    result[index] = result[result.length - 1];
    result.pop();
  }
  return result;
}

/** Returns what a quorum must have signed. Throws for the proof of another block. */
export function createFinalizeMessage(
  chainId: Hex,
  tier: Tier,
  header: BlockHeader,
  { descendants, certificate: { epoch, vote } }: FinalityProof,
): Uint8Array {
  let digest = hashHeader(header);
  for (const descendant of descendants) {
    const message = `block ${descendant.height} is not a descendant`;
    requireProof(descendant.parent_digest === digest, message);
    digest = hashHeader(descendant);
  }
  requireProof(
    vote.type === "finalize" && vote.digest === digest,
    `the certificate does not finalize block digest ${digest}`,
  );
  requireProof(epoch === header.epoch, `the certificate is not of epoch ${header.epoch}`);
  return createMessage("vote", chainId, encode(VotePayload, { tier, epoch, vote }));
}

export class ValidatorHistory {
  /** The arguments of `addHandover` so far. */
  readonly handovers: Hex[] = [];
  /** The blocks that the handovers name, which retired keys therefore cannot replace. */
  readonly handoverDigests = new Set<Hex>();
  /** By epoch, for those that have ended. */
  readonly ends: { last_height: bigint; ledger_clock: bigint }[] = [];
  readonly #sets: Member[][];

  constructor(
    readonly chainId: Hex,
    genesisValidators: Member[],
  ) {
    this.#sets = [genesisValidators];
  }

  /** Returns the newest known epoch. */
  getEpoch(): bigint {
    return BigInt(this.ends.length);
  }

  /** Throws unless the Borsh `handover` ends the newest epoch. Calls must not overlap. */
  async addHandover(handover: Hex) {
    const { change, header, certificate } = decode(ValidatorHandover, handover);
    const [epoch, { content }] = [this.getEpoch(), header];
    requireProof(
      header.epoch === epoch && content.type === "epoch_end",
      `the handover does not end validator epoch ${epoch}`,
    );
    await this.#verifySigners(header, { descendants: [], certificate });
    const members = applyChange(this.#sets[Number(epoch)], change);
    const digest = hashValue("matcherSet", MatcherSet, { epoch: epoch + 1n, members });
    requireProof(
      digest === content.next_set_digest,
      "the handover's change gives another set than next_set_digest",
    );
    this.handovers.push(handover);
    this.handoverDigests.add(hashHeader(header)).add(header.parent_digest);
    this.ends.push(content);
    this.#sets.push(members);
  }

  /** Returns the count of validators that signed. Retired keys cannot extend the chain. */
  async verifyFinality(header: BlockHeader, proof: FinalityProof): Promise<number> {
    const { epoch, height, content } = header;
    requireProof(epoch <= this.getEpoch(), `validator epoch ${epoch} is unknown`);
    requireProof(
      height > (this.ends[Number(epoch) - 1]?.last_height ?? -1n) &&
        height <= (this.ends[Number(epoch)]?.last_height ?? height) &&
        (content.type !== "epoch_end" || height === content.last_height),
      `block ${height} is outside the heights of validator epoch ${epoch}`,
    );
    return this.#verifySigners(header, proof);
  }

  #verifySigners(header: BlockHeader, proof: FinalityProof) {
    const message = createFinalizeMessage(this.chainId, "settlement", header, proof);
    const { signature } = proof.certificate;
    requireProof(signature.type === "aggregate", "the finality certificate is not an aggregate");
    return verifyCertificate(this.#sets[Number(header.epoch)], message, signature);
  }
}
