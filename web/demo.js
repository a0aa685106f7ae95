// Opens an account for a visitor of `bexley demo`, whose gateway publishes the issuer's key.

import { CallError, RETRY_DELAY_MS, getErrorCode, sleep, waitForJson } from "./api.js";
import { lockFunds } from "./funds.js";
import { generateSeed, importSeed, signDeposit } from "./signing.js";
import { submitTransaction } from "./transactions.js";

/** In units. Asset 0 is the quote asset of every demo market. */
const [QUOTE_DEPOSIT, BASE_DEPOSIT] = [100_000n, 1000n];
/** The rest stays unlocked, so that the visitor can try a lock and a withdrawal. */
const LOCKED_PERCENT = 90n;
const LOCK_DAYS = 7n;

const ignoreRetry = () => {};

/** @param {Asset} asset */
const getDepositAtoms = ({ asset, decimals }) =>
  (asset === 0 ? QUOTE_DEPOSIT : BASE_DEPOSIT) * 10n ** BigInt(decimals);

/** Returns the account. Another visitor may take the deposit's sequence first.
 * @param {KeyPair} issuer @param {Status} status @param {Asset} asset @param {string} ownerKey
 * @returns {Promise<number>} */
async function depositAsset(issuer, status, asset, ownerKey) {
  try {
    const transaction = await signDeposit(issuer, status, asset, ownerKey, getDepositAtoms(asset));
    return Number((await submitTransaction(transaction, ignoreRetry)).account);
  } catch (error) {
    if (!(error instanceof CallError && error.reason === "sequence_used")) throw error;
    await sleep(Math.random() * RETRY_DELAY_MS);
    return depositAsset(issuer, status, (await waitForJson("assets"))[asset.asset], ownerKey);
  }
}

/** A failed lock has no effect, so it is repeated.
 * @param {import("./funds.js").Payment} payment @returns {Promise<void>} */
function lockDeposit(payment) {
  return lockFunds(payment, LOCK_DAYS).catch(async (error) => {
    if (getErrorCode(error) === "transaction_failed") throw error;
    await sleep(RETRY_DELAY_MS);
    return lockDeposit(payment);
  });
}

/** Returns the request's result once it is committed. Unlike a write to IndexedDB, one to
 * `localStorage`, which has the keys of earlier releases, can reach another tab after the lock does.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest @returns {Promise<any>} */
function runSeedRequest(createRequest) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("demo");
    opening.onupgradeneeded = () => opening.result.createObjectStore("seeds");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("seeds", "readwrite");
      const request = createRequest(transaction.objectStore("seeds"));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

/** Returns the owner key of this browser's demo account, which it opens on the first call. The key
 * guards nothing of value, so it is stored.
 * @param {string} issuerSeed */
export async function getDemoSeed(issuerSeed) {
  /** @type {[Status, Asset[]]} */
  const [status, allAssets] = await Promise.all([waitForJson("status"), waitForJson("assets")]);
  const storageKey = `demo-seed-${status.chain_id}`;
  // Another tab would otherwise open a second account, and overwrite this one's key.
  return navigator.locks.request(storageKey, async () => {
    const seed =
      localStorage.getItem(storageKey) ??
      (await runSeedRequest((store) => store.get(storageKey))) ??
      (await openAccount(issuerSeed, status, allAssets));
    if (seed !== issuerSeed) await runSeedRequest((store) => store.put(seed, storageKey));
    return seed;
  });
}

/** Returns the owner key of a new funded account.
 * @param {string} issuerSeed @param {Status} status @param {Asset[]} allAssets */
async function openAccount(issuerSeed, status, allAssets) {
  const seed = generateSeed();
  const [issuer, owner] = await Promise.all([issuerSeed, seed].map(importSeed));
  const assets = allAssets.filter(({ issuer_key }) => issuer_key === issuer.publicKey);
  // A demo key that issues nothing can only share its own account.
  if (assets.length === 0) return issuerSeed;
  const [account] = await Promise.all(
    assets.map((asset) => depositAsset(issuer, status, asset, owner.publicKey)),
  );
  const signer = { ...owner, account, isOwner: true };
  for (const asset of assets) {
    const atoms = (getDepositAtoms(asset) * LOCKED_PERCENT) / 100n;
    await lockDeposit({ signer, asset, atoms, onRetry: ignoreRetry });
  }
  return seed;
}
