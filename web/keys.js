// Chooses the account and its signing key. The page stores the account's number, and no key
// but that of a demo account.

import { getErrorCode, getJson, waitForJson } from "./api.js";
import { getDemoSeed } from "./demo.js";
import { getElement, getField } from "./dom.js";
import { reportOutcome } from "./outcomes.js";
import { importSeed } from "./signing.js";

/** Present once the user has loaded a key in this browser. It stops the automatic demo account. */
const ACCOUNT_STORAGE_KEY = "account";

/** Without `accountText`, `seed` must be an owner key.
 * @param {string} seed @param {string} accountText @returns {Promise<Signer>} */
async function createSigner(seed, accountText, readJson = getJson) {
  if (!/^\d*$/.test(accountText)) throw new Error("the account is not a number");
  const keys = await importSeed(seed);
  const path = accountText ? `accounts/${accountText}` : `owners/${keys.publicKey}`;
  /** @type {Account} */
  const { account, owner_key, trading_keys } = await readJson(path).catch((error) => {
    if (accountText || getErrorCode(error) !== "not_found") throw error;
    throw new Error("this key owns no account; for a trading key, also enter its account");
  });
  if (keys.publicKey !== owner_key) {
    const key = trading_keys.find(({ public_key }) => public_key === keys.publicKey);
    if (!key)
      throw new Error(`this key is not the owner key or a trading key of account ${account}`);
    const { server_time_us } = await getJson("status");
    if (key.expires_at_us !== null && BigInt(key.expires_at_us) < BigInt(server_time_us)) {
      throw new Error(`this trading key of account ${account} has expired`);
    }
  }
  return { account, ...keys, isOwner: keys.publicKey === owner_key };
}

/** Calls `onChange` with the account to show, and with its signer if a key is loaded.
 * @param {(account?: number, signer?: Signer, isDemo?: boolean) => void} onChange */
export async function manageKeys(onChange) {
  const details = /** @type {HTMLDetailsElement} */ (getElement("key-details"));
  let loadCount = 0;
  /** The previous key is unloaded first, so that no order after a failure uses its account.
   * @param {() => Promise<string> | string} getSeed @param {string} accountText @param {boolean} isDemo */
  const loadKey = (getSeed, accountText, isDemo) =>
    reportOutcome(async (showProgress) => {
      const loadIndex = ++loadCount;
      onChange();
      if (isDemo) showProgress("Opening your demo account");
      const signer = await createSigner(
        await getSeed(),
        accountText,
        isDemo ? waitForJson : getJson,
      );
      if (loadIndex !== loadCount) return "";
      for (const storage of [sessionStorage, localStorage]) {
        if (isDemo) storage.removeItem(ACCOUNT_STORAGE_KEY);
        else storage.setItem(ACCOUNT_STORAGE_KEY, String(signer.account));
      }
      onChange(signer.account, signer, isDemo);
      getField("key-form", "account").value = "";
      details.open = false;
      return `Loaded the key of account ${signer.account}`;
    });

  const form = /** @type {HTMLFormElement} */ (getElement("key-form"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const [seed, accountText] = ["seed", "account"].map((name) =>
      getField(form.id, name).value.trim(),
    );
    getField(form.id, "seed").value = "";
    loadKey(() => seed, accountText, false);
  };
  getElement("load-key").removeAttribute("disabled");

  const storedAccount =
    sessionStorage.getItem(ACCOUNT_STORAGE_KEY) ?? localStorage.getItem(ACCOUNT_STORAGE_KEY);
  if (storedAccount !== null) {
    onChange(Number(storedAccount));
    details.open = true;
  }
  const demoKey = await waitForJson("demo-key");
  if (demoKey) {
    const loadDemoKey = () => loadKey(() => getDemoSeed(demoKey.seed), "", true);
    Object.assign(getElement("load-demo-key"), { hidden: false, onclick: loadDemoKey });
    const isUserLoadingKey = loadCount > 0 || getField(form.id, "seed").value !== "";
    if (storedAccount === null && !isUserLoadingKey) loadDemoKey();
  } else if (loadCount === 0) {
    details.open = true;
  }
}
