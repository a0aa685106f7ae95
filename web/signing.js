// Encodes requests and transactions with Borsh, and signs them with WebCrypto. See docs/protocol.md.

const PKCS8_ED25519_PREFIX = "302e020100300506032b657004220420";
const DOMAINS = { request: 0, owner: 1, deposit: 2, keyed: 20 };
const TRANSACTION_TAGS = { deposit: 0, owner: 1, keyed: 7 };
const OPERATION_TAGS = { withdraw: 0, lock: 2, withdrawEncrypted: 7 };
/** @type {Record<string, number>} */
const SIDE_TAGS = { buy: 0, sell: 1 };
/** @type {Record<string, number>} */
const TIME_IN_FORCE_TAGS = { gtc: 0, ioc: 2, fok: 3, post_only: 4 };
const ACTION_TAGS = { place: 0, cancel: 2, unlock: 5, session: 7 };
const CANCEL_MAKER_TAG = 0;
const EXPIRY_TAG = 0xff;
const KEYED_OWNER_TAG = 0;
const [IDEMPOTENCY_KEY_BYTES, DETAIL_DIGEST_BYTES] = [16, 16];

/** @param {string} text */
export const decodeHex = (text) => (text.match(/../g) ?? []).map((digits) => parseInt(digits, 16));
/** @param {number[]} bytes */
const encodeHex = (bytes) => bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {bigint | number | string} value @param {number} byteCount */
export function encodeInteger(value, byteCount) {
  /** @param {unknown} _ @param {number} index */
  const getByte = (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n);
  return Array.from({ length: byteCount }, getByte);
}

/** @param {ArrayLike<number>} bytes */
const encodeBytes = (bytes) => [...encodeInteger(bytes.length, 4), ...Array.from(bytes)];

/** Each variant from rules version 4 on has its length before its body.
 * @param {number} tag @param {number[]} body */
const encodeFramed = (tag, body) => [tag, ...encodeBytes(body)];

export const generateId = () => crypto.getRandomValues(new BigUint64Array(1))[0];
export const generateSeed = () => encodeHex([...crypto.getRandomValues(new Uint8Array(32))]);

/** @param {{clientOrderId: bigint, market: number, side: string, timeInForce: string,
 *   priceTicks: bigint, quantityLots: bigint}} order */
export function encodePlace({
  clientOrderId,
  market,
  side,
  timeInForce,
  priceTicks,
  quantityLots,
}) {
  return [
    ACTION_TAGS.place,
    ...encodeInteger(clientOrderId, 8),
    ...encodeInteger(market, 2),
    SIDE_TAGS[side],
    TIME_IN_FORCE_TAGS[timeInForce],
    CANCEL_MAKER_TAG,
    ...encodeInteger(priceTicks, 8),
    ...encodeInteger(quantityLots, 8),
  ];
}

/** @param {bigint} clientOrderId @param {number} market */
export function encodeCancel(clientOrderId, market) {
  return [ACTION_TAGS.cancel, ...encodeInteger(clientOrderId, 8), ...encodeInteger(market, 2)];
}

/** @param {number} asset @param {bigint} atoms */
const encodeFunds = (asset, atoms) => [...encodeInteger(asset, 2), ...encodeInteger(atoms, 8)];

/** @param {number} asset @param {bigint} atoms */
export const encodeUnlock = (asset, atoms) => [ACTION_TAGS.unlock, ...encodeFunds(asset, atoms)];

/** @param {number} asset @param {bigint} atoms @param {bigint} deadlineLedgerUs */
export function encodeLock(asset, atoms, deadlineLedgerUs) {
  return [OPERATION_TAGS.lock, ...encodeFunds(asset, atoms), ...encodeInteger(deadlineLedgerUs, 8)];
}

/** @param {number} asset @param {bigint} atoms @param {string} destination */
export function encodeWithdrawal(asset, atoms, destination) {
  const text = encodeBytes(new TextEncoder().encode(destination));
  return [OPERATION_TAGS.withdraw, ...encodeFunds(asset, atoms), ...text];
}

/** @param {number} asset @param {bigint} atoms @param {string} encryptionKey @param {number[]} ciphertext */
export function encodeEncryptedWithdrawal(asset, atoms, encryptionKey, ciphertext) {
  const destination = [...decodeHex(encryptionKey), ...encodeBytes(ciphertext)];
  return encodeFramed(OPERATION_TAGS.withdrawEncrypted, [
    ...encodeFunds(asset, atoms),
    ...destination,
  ]);
}

/** The last byte is `requires_switch`.
 * @param {SessionHeader} header */
function encodeSessionHeader({ sessionId, sequence, floor }) {
  const integers = [sessionId, sequence, floor].flatMap((value) => encodeInteger(value, 8));
  return encodeFramed(ACTION_TAGS.session, [...integers, 0]);
}

/** @param {number[]} action */
export const isCancel = ([tag]) => tag === ACTION_TAGS.cancel;

/** Returns the bytes that precede an owner's operation that expires.
 * @param {bigint} expiresAtUs */
export const encodeExpiry = (expiresAtUs) => [EXPIRY_TAG, ...encodeInteger(expiresAtUs, 8)];

/** Returns a private key that cannot be exported, and the public key in hexadecimal.
 * @param {string} seed */
export async function importSeed(seed) {
  if (!crypto.subtle) throw new Error("signing needs HTTPS or a loopback address");
  if (!/^[0-9a-f]{64}$/i.test(seed)) throw new Error("the key is not 64 hexadecimal digits");
  const pkcs8 = new Uint8Array(decodeHex(PKCS8_ED25519_PREFIX + seed));
  /** @param {boolean} isExportable */
  const importKey = (isExportable) =>
    crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", isExportable, ["sign"]);
  const { x = "" } = await crypto.subtle.exportKey("jwk", await importKey(true));
  const publicBytes = atob(x.replaceAll("-", "+").replaceAll("_", "/"));
  const publicKey = encodeHex([...publicBytes].map((character) => character.charCodeAt(0)));
  return { privateKey: await importKey(false), publicKey };
}

/** Returns a `SignedRequest` with one action, in hexadecimal. `status` is from `/v1/status`.
 * @param {Signer} signer @param {Status} status @param {bigint} expiresAtUs @param {number[]} action
 * @param {SessionHeader} [header] */
export async function signRequest(
  { account, privateKey, publicKey },
  status,
  expiresAtUs,
  action,
  header,
) {
  const actions = header ? [action, encodeSessionHeader(header)] : [action];
  const request = [
    ...encodeInteger(status.book_generation, 4),
    ...encodeInteger(account, 4),
    ...decodeHex(publicKey),
    ...encodeInteger(generateId(), 8),
    ...encodeInteger(expiresAtUs, 8),
    ...encodeInteger(actions.length, 4),
    ...actions.flat(),
  ];
  return encodeHex([...request, ...(await signPayload(privateKey, status, "request", request))]);
}

/** Returns a `Transaction` in hexadecimal, like `signDeposit`.
 * @param {Signer} signer @param {Status} status @param {Uint64} nonce @param {number[]} operation */
export function signOwnerCommand(signer, status, nonce, operation) {
  const command = [...encodeInteger(signer.account, 4), ...encodeInteger(nonce, 8), ...operation];
  return signTransaction(signer, status, "owner", command);
}

/** Like `signOwnerCommand`, with a random idempotency key. It needs rules version 4.
 * @param {Signer} signer @param {Status} status @param {Uint64} nonce @param {number[]} operation
 * @param {{expiresAtUs: bigint, retainUntilUs: bigint}} times */
export function signKeyedCommand(signer, status, nonce, operation, { expiresAtUs, retainUntilUs }) {
  return signTransaction(signer, status, "keyed", [
    ...crypto.getRandomValues(new Uint8Array(IDEMPOTENCY_KEY_BYTES)),
    ...encodeInteger(expiresAtUs, 8),
    ...encodeInteger(retainUntilUs, 8),
    ...[1, ...encodeInteger(nonce, 8)],
    ...encodeInteger(0, DETAIL_DIGEST_BYTES),
    ...encodeFramed(KEYED_OWNER_TAG, [...encodeInteger(signer.account, 4), ...operation]),
  ]);
}

/** @param {KeyPair} issuer @param {Status} status @param {Asset} asset @param {string} ownerKey
 * @param {bigint} atoms */
export function signDeposit(issuer, status, asset, ownerKey, atoms) {
  return signTransaction(issuer, status, "deposit", [
    ...encodeInteger(asset.asset, 2),
    ...encodeInteger(asset.next_deposit_sequence, 8),
    ...decodeHex(ownerKey),
    ...encodeInteger(atoms, 8),
  ]);
}

/** @param {KeyPair} keys @param {Status} status @param {keyof TRANSACTION_TAGS} kind @param {number[]} payload */
async function signTransaction({ privateKey, publicKey }, status, kind, payload) {
  const signature = await signPayload(privateKey, status, kind, payload);
  const [tag, body] = [TRANSACTION_TAGS[kind], [...payload, ...decodeHex(publicKey), ...signature]];
  return encodeHex(kind === "keyed" ? encodeFramed(tag, body) : [tag, ...body]);
}

/** @param {CryptoKey} privateKey @param {Status} status @param {keyof DOMAINS} domain @param {number[]} payload */
async function signPayload(privateKey, status, domain, payload) {
  const message = new Uint8Array([
    ...new TextEncoder().encode("\0bexley"),
    ...encodeInteger(status.protocol_version, 2),
    DOMAINS[domain],
    ...decodeHex(status.chain_id),
    ...payload,
  ]);
  return new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, message));
}
