// Encrypts a withdrawal's destination to its issuer. See "Encrypted destinations" in docs/protocol.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import * as hpke from "hpke";
import { CodecError } from "../errors.js";
import { type Hex, type Infer, bytes16, bytes32, encode, string } from "./borsh.js";
import { struct, u16, u32, u64, union } from "./borsh.js";
import { deriveKey } from "./hashes.js";
import type { SigningKey } from "./signing.js";

const MAX_DESTINATION_BYTES = 128;
export const COMMITMENT_BYTES = 16;
/** The ledger cannot check an encrypted destination, and an issuer does not pay one with these. */
export const INVISIBLE_CHARACTER =
  /[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u2028\u2029\u2800]/u;

const Binding = struct({ chainId: bytes32, account: u32, asset: u16 });
const Secret = struct({
  account: u32,
  asset: u16,
  salt: union({ nonce: { nonce: u64 }, key: { idempotency_key: bytes16 } }),
  destination: string,
});
type Withdrawal = Infer<typeof Secret>;

export function checkDestination(destination: string) {
  const byteCount = encode(string, destination).length - 4;
  if (!destination.trim() || byteCount > MAX_DESTINATION_BYTES)
    throw new CodecError(`the destination must have 1 to ${MAX_DESTINATION_BYTES} bytes`);
  if (INVISIBLE_CHARACTER.test(destination))
    throw new CodecError("the destination has a control character or an invisible one");
}

/** It makes a repetition recognizable, but nobody without `ownerKey` can test a guess. */
export function computeCommitment(ownerKey: SigningKey, chainId: Hex, withdrawal: Withdrawal): Hex {
  const secret = ownerKey.signPayload("destinationSecret", chainId, encode(Secret, withdrawal));
  return deriveKey("bexley destination commitment v1", hexToBytes(secret), COMMITMENT_BYTES);
}

/** Returns an `EncryptedDestination`'s `ciphertext`, without the commitment that ends it. */
export async function sealDestination(chainId: Hex, encryptionKey: Hex, withdrawal: Withdrawal) {
  const suite = new hpke.CipherSuite(
    hpke.KEM_DHKEM_X25519_HKDF_SHA256,
    hpke.KDF_HKDF_SHA256,
    hpke.AEAD_AES_128_GCM,
  );
  const info = concatBytes(
    utf8ToBytes("bexley-destination"),
    encode(Binding, { chainId, ...withdrawal }),
  );
  const text = utf8ToBytes(withdrawal.destination);
  const plaintext = new Uint8Array(1 + MAX_DESTINATION_BYTES);
  plaintext.set([text.length, ...text]);
  const recipient = await suite.DeserializePublicKey(
    ed25519.utils.toMontgomery(hexToBytes(encryptionKey)),
  );
  const { encapsulatedSecret, ciphertext } = await suite.Seal(recipient, plaintext, { info });
  return bytesToHex(concatBytes(encapsulatedSecret, ciphertext));
}
