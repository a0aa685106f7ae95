// Valid and tampered proofs, without a cluster.

import assert from "node:assert/strict";
import { test } from "node:test";

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ProofError, Verifier, decodeGenesis } from "bexley";

import { applyChange, createFinalizeMessage } from "../dist/proofs/validators.js";
import * as blocks from "../dist/protocol/blocks.js";
import { decode, encodeHex, list } from "../dist/protocol/borsh.js";
import { MatcherSet } from "../dist/protocol/genesis.js";
import { hashValue } from "../dist/protocol/hashes.js";
import * as transactions from "../dist/protocol/transactions.js";
import { createMemoryStorage, readText } from "./support.js";

const { FillProof, HeaderRange, TimeProof, ValidatorHandover, hashHeader } = blocks;
const { ExecutedTransaction, TransactionProof } = transactions;
const vectors = JSON.parse(readText("../../../docs/protocol-vectors.json"));
const genesis = decodeGenesis(vectors.genesis.borsh);
const verifier = new Verifier(genesis);
const proofHex = vectors.fill_proofs[1].proof.borsh;

/** Returns a copy of `value` with `update` applied to the field at the dotted `path`. */
function replaceField(value, path, update) {
  const [copy, names] = [structuredClone(value), path.split(".")];
  const [name, parent] = [names.pop(), names.reduce((it, name) => it[name], copy)];
  parent[name] = typeof update === "function" ? update(parent[name]) : update;
  return copy;
}

const expectRefusal = (promise, message) =>
  assert.rejects(promise, { name: "ProofError", message });

test("verifies a settled and a rejected fill", async () => {
  for (const { proof, expected } of vectors.fill_proofs) {
    const fill = await verifier.verifyFillProof(proof.borsh);
    const { height, epoch, signer_count, validator_signer_count, receipt_sequence } = expected;
    const fields = { height, epoch, signer_count, validator_signer_count, receipt_sequence };
    for (const [name, value] of Object.entries({ ...expected.fill, ...fields }))
      assert.equal(String(fill[name]), String(value), name);
    assert.equal(fill.id, `0-0-${expected.fill_id.fill_sequence}`);
    const outcome =
      fill.status === "settled" ? "settled" : { [fill.status]: fill.rejection_reason };
    assert.deepEqual(outcome, expected.outcome);
  }
});

const FINALITY = "proof.certificate.signature";
const RECEIPT = "batches.0.receipts.0";
const RUN = "header.content.batch_runs.0";
const OTHER_SIGNATURE = genesis.validators[0].proof_of_possession;
for (const [path, update, message] of [
  ["protocol_version", 2, /protocol_version/],
  ["fill_id.fill_sequence", 3n, /no receipt/],
  ["fill_id.market", 1, /no receipt/],
  ["fill_id.book_generation", 1, /no receipt/],
  [`${RECEIPT}.receipt`, (hex) => `${hex.slice(0, -2)}01`, /receipts_root/],
  [`${RECEIPT}.path.leaf_index`, 0, /receipts_root/],
  [`${RECEIPT}.path.leaf_index`, 3, /leaf_count/],
  [`${RECEIPT}.path.leaf_count`, 4, /receipts_root/],
  [`${RECEIPT}.path.siblings`, (it) => it.slice(0, 1), /lacks a sibling/],
  [`${RECEIPT}.path.siblings`, (it) => [...it, ...it], /unused siblings/],
  ["batches.0.receipts", (it) => [...it, ...it], /ascend/],
  ["batches", (it) => it.slice(0, 1), /payload_digests/],
  ["batches.1.header.deadline", 1n, /payload_digests/],
  [`${RUN}.batch_count`, 1, /batch_runs/],
  [`${RUN}.epoch`, 1n, /not of epoch/],
  [`${RUN}.certificate.signature`, OTHER_SIGNATURE, /signature is invalid/],
  ["header.content.receipt_failures", [], /not a descendant/],
  ["header.content.receipt_failures.0.outcome.reason", "unexpected_sequence", /no receipt/],
  ["header.epoch", 1n, /no handover/],
  ["proof.descendants", [], /does not finalize/],
  ["proof.certificate.vote.type", "notarize", /does not finalize/],
  ["proof.certificate.vote.view", 9n, /signature is invalid/],
  ["proof.certificate.epoch", 1n, /not of epoch 0/],
  [FINALITY, { type: "list", signers: "07", signatures: [] }, /not an aggregate/],
  [`${FINALITY}.signers`, "03", /quorum is 3/],
  [`${FINALITY}.signers`, "13", /bitmap/],
  [`${FINALITY}.signers`, "0700", /bitmap/],
  [`${FINALITY}.signers`, "0b", /signature is invalid/],
  [`${FINALITY}.signature`, "c0".padEnd(96, "0"), /infinity/],
  [`${FINALITY}.signature`, "0".repeat(96), /subgroup/],
  [`${FINALITY}.signature`, `${"80".padEnd(94, "0")}04`, /subgroup/],
  ["matcher_set.epoch", 1n, /matcher_set/],
  ["matcher_set.members", (it) => it.reverse(), /matcher_set/],
]) {
  test(`refuses a proof with another ${path}: ${message.source}`, () => {
    const proof = replaceField(decode(FillProof, proofHex), path, update);
    return expectRefusal(verifier.verifyFillProof(encodeHex(FillProof, proof)), message);
  });
}

test("refuses a proof of another chain, and a truncated or extended one", async () => {
  const other = new Verifier({ ...genesis, timestamp: 1n });
  await expectRefusal(other.verifyFillProof(proofHex), /chain_id/);
  await assert.rejects(verifier.verifyFillProof(`${proofHex}00`), ProofError);
  for (let length = 0; length < proofHex.length; length += 29)
    await assert.rejects(verifier.verifyFillProof(proofHex.slice(0, length)), ProofError);
});

test("refuses a genesis with a cancelling key, swapped proofs or a repeated key", async () => {
  const G2 = bls.G2.Point;
  const cancelKeys = ([first, ...others]) => {
    const key = others.reduce((sum, it) => sum.subtract(G2.fromHex(it.bls_key)), G2.BASE);
    return [{ ...first, bls_key: key.toHex() }, ...others];
  };
  const swapProofs = (members) =>
    members.map((it, index) => ({
      ...it,
      proof_of_possession: members[index ^ 1].proof_of_possession,
    }));
  for (const [path, update, message] of [
    ["validators", cancelKeys, /proof_of_possession/],
    ["matchers.members", cancelKeys, /proof_of_possession/],
    ["validators", swapProofs, /proof_of_possession/],
    ["validators", (members) => [...members, members[0]], /repeats/],
  ]) {
    const anchorStorage = createMemoryStorage();
    const invalid = new Verifier(replaceField(genesis, path, update), { anchorStorage });
    await expectRefusal(invalid.getValidatorEpoch(), message);
    assert.equal(anchorStorage.items.size, 0);
  }
});

test("applies a change of the validators as the protocol specifies", () => {
  const createMembers = (names) => [...names].map((node_key) => ({ node_key }));
  for (const [removed, added, expected] of [
    ["bd", "x", "axce"],
    ["ab", "", "dec"],
    ["e", "cxy", "abcdxy"],
  ]) {
    const change = { removed: [...removed], added: createMembers(added) };
    assert.deepEqual(applyChange(createMembers("abcde"), change), createMembers(expected));
  }
});

/** A chain whose validators of epoch 0 retire after block 10. The test has every key. */
function createRetiredChain() {
  const createSet = (epoch) =>
    genesis.validators.map((member, index) => ({
      ...member,
      bls_key: bls.G2.Point.BASE.multiply(10n * epoch + BigInt(index + 1)).toHex(),
    }));
  const chainGenesis = { ...genesis, validators: createSet(0n) };
  const { chainId } = new Verifier(chainGenesis);
  const template = decode(FillProof, proofHex).header;
  const finalize = (fields) => {
    const header = { ...template, ...fields };
    const vote = { type: "finalize", view: 1n, height: header.height, digest: hashHeader(header) };
    const proof = { descendants: [], certificate: { epoch: header.epoch, vote } };
    const message = createFinalizeMessage(chainId, "settlement", header, proof);
    const point = bls.shortSignatures.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
    const signature = point.multiply(40n * header.epoch + 10n).toHex();
    proof.certificate.signature = { type: "aggregate", signers: "0f", signature };
    return { header, proof };
  };
  const next_set_digest = hashValue("matcherSet", MatcherSet, {
    epoch: 1n,
    members: createSet(1n),
  });
  const content = { ...template.content, type: "epoch_end", last_height: 10n, next_set_digest };
  const headers = [finalize({ height: 8n }).header];
  for (const fields of [{ height: 9n }, { height: 10n, content }])
    headers.push({ ...template, ...fields, parent_digest: hashHeader(headers.at(-1)) });
  const { header, proof } = finalize(headers.at(-1));
  const change = { epoch: 1n, removed: [], added: createSet(1n) };
  const handover = { change, header, certificate: proof.certificate };
  const createVerifier = (options) =>
    new Verifier(chainGenesis, {
      isGenesisVerified: true,
      fetchHandovers: async () => [encodeHex(ValidatorHandover, handover)],
      ...options,
    });
  const proveTime = (fields) =>
    encodeHex(TimeProof, {
      settlement: finalize(fields),
      matcher_set_digests: [],
      matcher_set: genesis.matchers,
      order_log: null,
    });
  return { finalize, headers, handover, createVerifier, proveTime };
}

test("follows a handover once, stores it, and then distrusts the retired keys", async () => {
  const { createVerifier, proveTime } = createRetiredChain();
  const anchorStorage = createMemoryStorage();
  const first = createVerifier({ anchorStorage });
  const current = proveTime({ epoch: 1n, height: 11n, timestamp: 5n });
  for (const times of await Promise.all([1, 2].map(() => first.verifyTimeProof(current))))
    assert.equal(times.settlement, 5n);
  const second = createVerifier({ anchorStorage, fetchHandovers: undefined });
  assert.equal((await second.verifyTimeProof(proveTime({ height: 9n }))).settlement, 0n);
  await expectRefusal(second.verifyTimeProof(proveTime({ height: 11n })), /outside the heights/);
  await expectRefusal(second.verifyTimeProof(proveTime({ epoch: 1n, height: 10n })), /outside/);
  for (const [key, value] of anchorStorage.items) anchorStorage.setItem(key, value.slice(0, -2));
  await expectRefusal(
    createVerifier({ anchorStorage }).getValidatorEpoch(),
    /anchor .* is invalid/,
  );
});

test("refuses a handover to another set", async () => {
  const { createVerifier, handover, proveTime } = createRetiredChain();
  const forged = encodeHex(ValidatorHandover, replaceField(handover, "change.added", []));
  const verifier = createVerifier({ fetchHandovers: async () => [forged] });
  await expectRefusal(verifier.verifyTimeProof(proveTime({ epoch: 1n })), /next_set_digest/);
});

test("accepts a retired epoch's block only if it leads to the handover", async () => {
  const { createVerifier, finalize, headers, proveTime } = createRetiredChain();
  const verifier = createVerifier();
  await verifier.verifyTimeProof(proveTime({ epoch: 1n, height: 11n }));
  const encodeRange = (headers) =>
    encodeHex(HeaderRange, { headers, proof: finalize(headers.at(-1)).proof });
  const fetchRange = async () => encodeRange(headers.slice(1));
  await verifier.verifyDescendants(headers[0], 1n, fetchRange);
  let forged = { ...headers[0], timestamp: 1n };
  await expectRefusal(verifier.verifyDescendants(forged, 1n, fetchRange), /does not follow/);
  const extendForgery = async (height) =>
    encodeRange([(forged = { ...forged, height, parent_digest: hashHeader(forged) })]);
  await expectRefusal(verifier.verifyDescendants(forged, 1n, extendForgery), /outside/);
});

test("takes only the entry that used a transaction's key as its outcome", async () => {
  const { createVerifier, finalize } = createRetiredChain();
  const { commands } = vectors.keyed_commands;
  const repeated = commands.find(({ outcome }) => outcome.value.Err?.already_executed);
  const [first, repetition] = [commands[0], repeated].map(({ transaction, outcome }) =>
    decode(ExecutedTransaction, transaction.borsh + outcome.borsh),
  );
  const verify = (transactions, signedTransactions = transactions) => {
    const digest = hashValue("transactionList", list(ExecutedTransaction), signedTransactions);
    const proof = { ...finalize({ transactions_digest: digest }), transactions };
    const borsh = encodeHex(TransactionProof, proof);
    return createVerifier().verifyTransactionProof(commands[0].digest, borsh);
  };
  assert.equal((await verify([repetition, first])).outcome.type, "success");
  await expectRefusal(verify([repetition]), /did not execute/);
  await expectRefusal(verify([first], [repetition]), /transactions_digest/);
});
