// Opens an account for a visitor of `bexley demo`, whose gateway publishes the issuer's key.

import { client, retryCall, waitForJson } from "./api.js";
import { SigningKey, generateSeed } from "./vendor/bexley.js";

/** In units. Asset 0 is the quote asset of every demo market. */
const [QUOTE_DEPOSIT, BASE_DEPOSIT] = [100_000n, 1000n];
/** The rest stays unlocked, so that the visitor can try a lock and a withdrawal. */
const LOCKED_PERCENT = 90n;
const LOCK_DURATION_US = 7n * 86_400_000_000n;

/** @param {Asset} asset */
const getDepositAtoms = ({ asset, decimals }) =>
  (asset === 0 ? QUOTE_DEPOSIT : BASE_DEPOSIT) * 10n ** BigInt(decimals);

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
  const storageKey = `demo-seed-${client.chainId}`;
  // Another tab would otherwise open a second account, and overwrite this one's key.
  return navigator.locks.request(storageKey, async () => {
    const seed =
      localStorage.getItem(storageKey) ??
      (await runSeedRequest((store) => store.get(storageKey))) ??
      (await openAccount(issuerSeed));
    if (seed !== issuerSeed) await runSeedRequest((store) => store.put(seed, storageKey));
    return seed;
  });
}

/** Returns the owner key of a new funded account.
 * @param {string} issuerSeed */
async function openAccount(issuerSeed) {
  const seed = generateSeed();
  const [issuer, owner] = [issuerSeed, seed].map((it) => new SigningKey(it));
  /** @type {Asset[]} */
  const allAssets = await waitForJson("assets");
  const assets = allAssets.filter(({ issuer_key }) => issuer_key === issuer.publicKey);
  // A demo key that issues nothing can only share its own account.
  if (assets.length === 0) return issuerSeed;
  /** @param {Asset} asset */
  const depositAsset = (asset) => {
    const deposit = {
      asset: asset.asset,
      amount: getDepositAtoms(asset),
      owner_key: owner.publicKey,
    };
    return client.deposit(issuer, deposit, {
      idempotencyKey: owner.publicKey,
      timeoutMs: Infinity,
    });
  };
  await Promise.all(assets.map(depositAsset));
  const trader = await retryCall(() => client.createTrader(owner));
  for (const asset of assets) {
    const amount = (getDepositAtoms(asset) * LOCKED_PERCENT) / 100n;
    await trader.executeOperation(
      { type: "lock", asset: asset.asset, amount, duration_us: LOCK_DURATION_US },
      { idempotencyKey: `lock-${asset.asset}`, timeoutMs: Infinity },
    );
  }
  return seed;
}
