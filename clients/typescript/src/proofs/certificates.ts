// Quorum certificates and proofs of possession. BLS signatures are in G1, and keys in G2.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { ProofError, requireProof } from "../errors.js";
import { type AggregateCertificate, Tier } from "../protocol/blocks.js";
import { type Hex, bytes32, bytes96, encode, string, struct, u16, u64 } from "../protocol/borsh.js";
import type { Genesis, Member } from "../protocol/genesis.js";
import { hashValue } from "../protocol/hashes.js";
import { createMessage, generateId } from "../protocol/signing.js";
import { createYielder } from "../timers.js";

const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const MIN_COMMITTEE_SIZE = 4;
const MAX_CACHED_KEY_COUNT = 4096;
const PAIRING_BATCH_SIZE = 8;

const [G1, G2, { Fp12 }] = [bls.G1.Point, bls.G2.Point, bls.fields];
const Registration = struct({ version: u16, chain_name: string });
const Possession = struct({ tier: Tier, epoch: u64, node_key: bytes32, bls_key: bytes96 });

/** `fromHex` checks the curve equation and the subgroup. */
function decodePoint<P extends { is0(): boolean }>(group: { fromHex(hex: Hex): P }, hex: Hex): P {
  let point;
  try {
    point = group.fromHex(hex);
  } catch (cause) {
    throw new ProofError("a signature or a key is not a point of its subgroup", { cause });
  }
  requireProof(!point.is0(), "a signature or a key is the point at infinity");
  return point;
}

const decodedKeys = new Map<Hex, typeof G2.BASE>();

function decodeKey(hex: Hex) {
  if (decodedKeys.size >= MAX_CACHED_KEY_COUNT) decodedKeys.clear();
  const key = decodedKeys.get(hex) ?? decodePoint(G2, hex);
  decodedKeys.set(hex, key);
  return key;
}

/** Requires a quorum. */
function listSigners(members: Member[], signers: Hex): Member[] {
  const bitmap = hexToBytes(signers);
  const isSet = (index: number) => (bitmap[index >> 3] >> (index % 8)) & 1;
  requireProof(
    bitmap.length === Math.ceil(members.length / 8) &&
      bitmap[members.length >> 3] >> (members.length % 8) === 0,
    `the signer bitmap does not match ${members.length} members`,
  );
  const listed = members.filter((_, index) => isSet(index));
  const quorumSize = members.length - Math.floor((members.length - 1) / 3);
  requireProof(
    listed.length >= quorumSize,
    `the certificate has ${listed.length} signers; the quorum is ${quorumSize}`,
  );
  return listed;
}

/** Returns the signer count. Throws unless a quorum has signed `message`. */
export async function verifyCertificate(
  members: Member[],
  message: Uint8Array,
  certificate: AggregateCertificate,
): Promise<number> {
  const [signers, yieldIfDue] = [listSigners(members, certificate.signers), createYielder()];
  const signature = decodePoint(G1, certificate.signature);
  let key = G2.ZERO;
  for (const { bls_key } of signers) {
    key = key.add(decodeKey(bls_key));
    await yieldIfDue();
  }
  requireProof(!key.is0(), "the aggregate key is the point at infinity");
  const point = bls.shortSignatures.hash(message, SIGNATURE_TAG);
  requireProof(
    bls.shortSignatures.verify(signature, point, key),
    "the aggregate signature is invalid",
  );
  return signers.length;
}

/** Like `verifyCertificate`, for the matchers' Ed25519 votes. */
export function verifySignatureList(
  members: Member[],
  message: Uint8Array,
  { signers, signatures }: { signers: Hex; signatures: Hex[] },
) {
  const isValid = ({ node_key }: Member, index: number) =>
    index < signatures.length &&
    ed25519.verify(hexToBytes(signatures[index]), message, hexToBytes(node_key));
  requireProof(listSigners(members, signers).every(isValid), "a matcher's signature is invalid");
}

/** Throws unless each member proves possession of a distinct BLS key. Otherwise one member could
 * choose a key that cancels the others, and sign for all. */
export async function verifyGenesisMembers({ chain_name, validators, matchers }: Genesis) {
  const registrationId = hashValue("genesis", Registration, { version: 0, chain_name });
  const committees = [
    ["settlement", validators],
    ["order_log", matchers.members],
  ] as const;
  const yieldIfDue = createYielder();
  // One product checks all proofs. Random weights keep their errors from cancelling.
  let [product, proofSum] = [Fp12.ONE, G1.ZERO];
  for (const [tier, members] of committees) {
    requireProof(
      new Set(members.map(({ bls_key }) => bls_key)).size >=
        Math.max(members.length, MIN_COMMITTEE_SIZE),
      `the genesis has under ${MIN_COMMITTEE_SIZE} members of tier ${tier}, or repeats a bls_key`,
    );
    for (let start = 0; start < members.length; start += PAIRING_BATCH_SIZE) {
      const pairs = members.slice(start, start + PAIRING_BATCH_SIZE).map((member) => {
        const payload = encode(Possession, { tier, epoch: 0n, ...member });
        const message = createMessage("possession", registrationId, payload);
        const weight = (generateId() << 64n) + generateId() + 1n;
        proofSum = proofSum.add(decodePoint(G1, member.proof_of_possession).multiplyUnsafe(weight));
        const point = bls.shortSignatures.hash(message, POSSESSION_TAG);
        return { g1: point.multiplyUnsafe(weight), g2: decodeKey(member.bls_key) };
      });
      product = Fp12.mul(product, bls.pairingBatch(pairs, false));
      await yieldIfDue();
    }
  }
  product = Fp12.mul(product, bls.pairing(proofSum.negate(), G2.BASE, false));
  requireProof(
    Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE),
    "a genesis member has an invalid proof_of_possession",
  );
}
