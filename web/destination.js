// Encrypts a withdrawal's destination to its issuer with HPKE. See docs/protocol.md.

import { decodeHex, encodeInteger } from "./signing.js";

const FIELD_PRIME = 2n ** 255n - 19n;
const PADDED_BYTES = 129;
const COMMITMENT_BYTES = 16;

/** @param {bigint} base @param {bigint} exponent @returns {bigint} */
function computePower(base, exponent) {
  if (exponent === 0n) return 1n;
  const evenPower = computePower((base * base) % FIELD_PRIME, exponent / 2n);
  return exponent % 2n === 0n ? evenPower : (evenPower * base) % FIELD_PRIME;
}

/** Returns the X25519 form of an Ed25519 public key: u = (1 + y) / (1 - y), as in RFC 7748.
 * @param {string} publicKey */
function convertPublicKey(publicKey) {
  const bits = decodeHex(publicKey).reduceRight((value, byte) => 256n * value + BigInt(byte), 0n);
  const y = BigInt.asUintN(255, bits) % FIELD_PRIME;
  const u = ((1n + y) * computePower(FIELD_PRIME + 1n - y, FIELD_PRIME - 2n)) % FIELD_PRIME;
  return new Uint8Array(encodeInteger(u, 32));
}

/** Returns the `ciphertext` of an `EncryptedDestination`. The page only repeats stored bytes, so its
 * commitment is zeros, which other clients read as none.
 * @param {string} destination @param {string} encryptionKey
 * @param {{chainId: string, account: number, asset: number}} binding */
export async function encryptDestination(destination, encryptionKey, { chainId, account, asset }) {
  const hpke = await import("./vendor/hpke.js");
  const suite = new hpke.CipherSuite(
    hpke.KEM_DHKEM_X25519_HKDF_SHA256,
    hpke.KDF_HKDF_SHA256,
    hpke.AEAD_AES_128_GCM,
  );
  const info = new Uint8Array([
    ...new TextEncoder().encode("bexley-destination"),
    ...decodeHex(chainId),
    ...encodeInteger(account, 4),
    ...encodeInteger(asset, 2),
  ]);
  const [text, plaintext] = [new TextEncoder().encode(destination), new Uint8Array(PADDED_BYTES)];
  plaintext.set([text.length, ...text]);
  const recipient = await suite.DeserializePublicKey(convertPublicKey(encryptionKey));
  const { encapsulatedSecret, ciphertext } = await suite.Seal(recipient, plaintext, { info });
  const commitment = new Uint8Array(COMMITMENT_BYTES);
  return [...encapsulatedSecret, ...ciphertext, ...commitment];
}
