import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { type Hex, bytes32, decode, encode, struct, u32, u64 } from "./borsh.js";
import { deriveKey } from "./hashes.js";

const MESSAGE_PREFIX = new TextEncoder().encode("\0bexley\x01\0");
const SIGNING_DOMAINS = {
  request: 0,
  ownerCommand: 1,
  batch: 4,
  vote: 6,
  possession: 9,
  keyedCommand: 20,
  destinationSecret: 21,
};
type SigningDomain = keyof typeof SIGNING_DOMAINS;

export const createMessage = (domain: SigningDomain, chainId: Hex, payload: Uint8Array) =>
  concatBytes(MESSAGE_PREFIX, Uint8Array.of(SIGNING_DOMAINS[domain]), hexToBytes(chainId), payload);

/** Returns the secret of a new key, as a key file holds it. */
export const generateSeed = (): Hex => bytesToHex(randomBytes(32));

/** Returns a random u64, such as a `client_order_id`. */
export const generateId = () => decode(u64, randomBytes(8));

/** An Ed25519 key. It does not use WebCrypto, which may randomize a signature: a repeated
 * withdrawal is recognized by a hash of one. */
export class SigningKey {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;

  /** `seed` has 64 hexadecimal digits, like a key file. */
  constructor(seed: Hex) {
    this.#seed = bytes32.write(seed.trim(), "the key");
    this.publicKey = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  /** Returns the owner key of a generated cluster's account. `cluster.json` has `account_seed`. */
  static deriveTestKey(accountSeed: bigint, account: number): SigningKey {
    const material = encode(struct({ accountSeed: u64, account: u32 }), { accountSeed, account });
    return new SigningKey(deriveKey("bexley generated test account v1", material, 32));
  }

  signPayload(domain: SigningDomain, chainId: Hex, payload: Uint8Array): Hex {
    return bytesToHex(ed25519.sign(createMessage(domain, chainId, payload), this.#seed));
  }
}
