// Chooses the account and its signing key. The page stores the account's number, and no key
// but that of a demo account.

import { client, retryCall, waitForJson } from "./api.js";
import { getDemoSeed } from "./demo.js";
import { getElement, getField } from "./dom.js";
import { reportOutcome } from "./outcomes.js";
import { SigningKey } from "./vendor/bexley.js";

/** Present once the user has loaded a key in this browser. It stops the automatic demo account. */
const ACCOUNT_STORAGE_KEY = "account";

/** Without `accountText`, `seed` must be an owner key.
 * @param {string} seed @param {string} accountText @param {boolean} isDemo */
function createTrader(seed, accountText, isDemo) {
  if (!isSecureContext) throw new Error("signing needs HTTPS or a loopback address");
  if (!/^\d*$/.test(accountText)) throw new Error("the account is not a number");
  const [key, account] = [new SigningKey(seed), accountText ? Number(accountText) : undefined];
  const call = () => client.createTrader(key, account, { timeoutMs: 0 });
  return isDemo ? retryCall(call) : call();
}

/** Calls `onChange` with the account to show, and with its trader if a key is loaded.
 * @param {(account?: number, trader?: Trader, isDemo?: boolean) => void} onChange */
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
      const trader = await createTrader(await getSeed(), accountText, isDemo);
      if (loadIndex !== loadCount) return "";
      for (const storage of [sessionStorage, localStorage]) {
        if (isDemo) storage.removeItem(ACCOUNT_STORAGE_KEY);
        else storage.setItem(ACCOUNT_STORAGE_KEY, String(trader.account));
      }
      onChange(trader.account, trader, isDemo);
      getField("key-form", "account").value = "";
      details.open = false;
      return `Loaded the key of account ${trader.account}`;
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
