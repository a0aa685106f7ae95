// Encodes requests with Borsh, and signs them with WebCrypto. See docs/protocol.md.

const PKCS8_ED25519_PREFIX = "302e020100300506032b657004220420";
const REQUEST_DOMAIN = 0;
/** @type {Record<string, number>} */
const SIDE_TAGS = { buy: 0, sell: 1 };
/** @type {Record<string, number>} */
const TIME_IN_FORCE_TAGS = { gtc: 0, ioc: 2, fok: 3, post_only: 4 };
const ACTION_TAGS = { place: 0, cancel: 2 };
const CANCEL_MAKER_TAG = 0;

/** @param {string} text */
const decodeHex = (text) => (text.match(/../g) ?? []).map((digits) => parseInt(digits, 16));
/** @param {number[]} bytes */
const encodeHex = (bytes) => bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {bigint | number} value @param {number} byteCount */
function encodeInteger(value, byteCount) {
  /** @param {unknown} _ @param {number} index */
  const getByte = (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n);
  return Array.from({ length: byteCount }, getByte);
}

export const generateId = () => crypto.getRandomValues(new BigUint64Array(1))[0];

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
 * @param {Signer} signer @param {Status} status @param {bigint} expiresAtUs @param {number[]} action */
export async function signRequest({ account, privateKey, publicKey }, status, expiresAtUs, action) {
  const request = [
    ...encodeInteger(status.book_generation, 4),
    ...encodeInteger(account, 4),
    ...decodeHex(publicKey),
    ...encodeInteger(generateId(), 8),
    ...encodeInteger(expiresAtUs, 8),
    ...encodeInteger(1, 4),
    ...action,
  ];
  const message = new Uint8Array([
    ...new TextEncoder().encode("\0bexley"),
    ...encodeInteger(status.protocol_version, 2),
    REQUEST_DOMAIN,
    ...decodeHex(status.chain_id),
    ...request,
  ]);
  const signature = await crypto.subtle.sign("Ed25519", privateKey, message);
  return encodeHex([...request, ...new Uint8Array(signature)]);
}
