import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { requireProof } from "../errors.js";
import { type Codec, type Hex, type Infer, bytes32, encode, list, struct, u32 } from "./borsh.js";

const HASH_DOMAINS = {
  leaf: 0,
  node: 1,
  genesis: 2,
  block: 3,
  batch: 4,
  transaction: 6,
  transactionList: 7,
  matcherSet: 8,
  root: 11,
  matcherSetList: 12,
};
type HashDomain = keyof typeof HASH_DOMAINS;

export const hashBytes = (domain: HashDomain, bytes: Uint8Array): Hex =>
  bytesToHex(blake3(concatBytes(Uint8Array.of(HASH_DOMAINS[domain]), bytes)));

export const hashValue = <T>(domain: HashDomain, codec: Codec<T>, value: NoInfer<T>) =>
  hashBytes(domain, encode(codec, value));

/** BLAKE3 in key derivation mode. */
export const deriveKey = (context: string, material: Uint8Array, byteCount: number): Hex =>
  bytesToHex(blake3(material, { context: utf8ToBytes(context), dkLen: byteCount }));

export const MerklePath = struct({ leaf_index: u32, leaf_count: u32, siblings: list(bytes32) });
const MerkleRoot = struct({ leaf_count: u32, node: bytes32 });

export function computeMerkleRoot(path: Infer<typeof MerklePath>, leaf: Hex): Hex {
  const { leaf_index, leaf_count } = path;
  requireProof(leaf_index < leaf_count, `leaf_index ${leaf_index} is not below leaf_count`);
  const siblings = path.siblings.toReversed();
  let node = hashBytes("leaf", hexToBytes(leaf));
  for (let [index, width] = [leaf_index, leaf_count]; width > 1;) {
    if (index % 2 === 1 || index + 1 < width) {
      const sibling = siblings.pop();
      requireProof(sibling, "the Merkle path lacks a sibling");
      node = hashBytes("node", hexToBytes(index % 2 === 1 ? sibling + node : node + sibling));
    }
    [index, width] = [Math.floor(index / 2), Math.ceil(width / 2)];
  }
  requireProof(siblings.length === 0, "the Merkle path has unused siblings");
  return hashValue("root", MerkleRoot, { leaf_count, node });
}
