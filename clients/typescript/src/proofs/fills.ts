// The step numbers are those of "Fill proofs" in docs/protocol.md.

import { hexToBytes } from "@noble/hashes/utils.js";
import { ProofError, requireProof } from "../errors.js";
import { BatchHeader, type FillProof } from "../protocol/blocks.js";
import type { ReceiptOutcome, SettlementContent } from "../protocol/blocks.js";
import type { Hex } from "../protocol/borsh.js";
import { MatcherSet, PROTOCOL_VERSION } from "../protocol/genesis.js";
import { computeMerkleRoot, hashValue } from "../protocol/hashes.js";
import { listFills } from "../protocol/receipts.js";
import { createMessage } from "../protocol/signing.js";
import { verifyCertificate } from "./certificates.js";

/** Steps 2 to 8. The caller verifies the finality of `proof.header`. */
export async function verifyFillInHeader(
  chainId: Hex,
  proof: FillProof,
  content: SettlementContent,
) {
  const { protocol_version, matcher_set } = proof;
  requireProof(
    protocol_version === PROTOCOL_VERSION,
    `protocol_version ${protocol_version} is unsupported`,
  );
  const runs = assignRuns(chainId, proof, content);
  proof.batches.forEach(verifyReceiptPaths);
  const { batchIndex, ...fill } = findFill(proof, content);
  const { epoch, matcher_set_digest, certificate, lastDigest } = runs[batchIndex];
  requireProof(
    epoch === matcher_set.epoch &&
      matcher_set_digest === hashValue("matcherSet", MatcherSet, matcher_set),
    `matcher_set is not the set of epoch ${epoch}`,
  );
  const message = createMessage("batch", chainId, hexToBytes(matcher_set_digest + lastDigest));
  const signer_count = await verifyCertificate(matcher_set.members, message, certificate);
  const { deadline, log_time } = proof.batches[batchIndex].header;
  return { ...fill, epoch, signer_count, deadline, log_time };
}

/** Steps 2 and 3. Returns each batch's run, with the digest of that run's last batch. */
function assignRuns(chainId: Hex, proof: FillProof, { batch_runs }: SettlementContent) {
  const headers = proof.batches.map(({ header }) => header);
  const digests = headers.map((header) => hashValue("batch", BatchHeader, header));
  requireProof(
    digests.join() === proof.header.payload_digests.join(),
    "the batches differ from payload_digests",
  );
  const counts = batch_runs.map(({ batch_count }) => batch_count);
  requireProof(
    !counts.includes(0) && counts.reduce((sum, count) => sum + count, 0) === headers.length,
    "batch_runs do not split the batches",
  );
  let end = 0;
  return batch_runs.flatMap((run) => {
    const start = end;
    end += run.batch_count;
    return headers.slice(start, end).map((header, offset) => {
      const index = start + offset;
      requireProof(header.chain_id === chainId, `batch ${index} has another chain_id`);
      requireProof(header.epoch === run.epoch, `batch ${index} is not of epoch ${run.epoch}`);
      requireProof(
        offset === 0 ||
          (header.parent_digest === digests[index - 1] &&
            header.batch_sequence === headers[index - 1].batch_sequence + 1n),
        `batch ${index} does not follow batch ${index - 1}`,
      );
      return { ...run, lastDigest: digests[end - 1] };
    });
  });
}

/** Step 4. */
function verifyReceiptPaths({ header, receipts }: FillProof["batches"][number]) {
  let lastIndex = -1;
  for (const { receipt, path } of receipts) {
    requireProof(path.leaf_index > lastIndex, "the receipts' leaf_index does not ascend");
    lastIndex = path.leaf_index;
    requireProof(
      computeMerkleRoot(path, receipt) === header.receipts_root,
      `receipt ${path.leaf_index} does not lead to receipts_root`,
    );
  }
}

/** Steps 5 and 6. */
function findFill({ fill_id, batches }: FillProof, { receipt_failures }: SettlementContent) {
  const id = `${fill_id.book_generation}-${fill_id.market}-${fill_id.fill_sequence}`;
  for (const [batchIndex, { header, receipts }] of batches.entries()) {
    if (header.book_generation !== fill_id.book_generation) continue;
    for (const { receipt, path } of receipts) {
      const failure = receipt_failures.find((range) => {
        const offset = path.leaf_index - range.first_receipt_index;
        return range.batch_index === batchIndex && offset >= 0 && offset < range.receipt_count;
      });
      const outcome: ReceiptOutcome = failure?.outcome ?? { type: "settled" };
      if (outcome.type === "rejected" && outcome.reason === "unexpected_sequence") continue;
      const fill = listFills(receipt).find(
        (it) => it.market === fill_id.market && it.fill_sequence === fill_id.fill_sequence,
      );
      const rejection_reason = outcome.type === "rejected" ? outcome.reason : null;
      if (fill) return { batchIndex, id, ...fill, status: outcome.type, rejection_reason };
    }
  }
  throw new ProofError(`no receipt holds fill ${id}`);
}
