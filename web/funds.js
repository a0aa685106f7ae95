// The dialog that locks, unlocks and withdraws funds. Each needs the owner key.

import { getTradableAtoms } from "./account.js";
import {
  RETRY_DELAY_MS,
  getErrorCode,
  getErrorMessage,
  getJson,
  sleep,
  waitForJson,
} from "./api.js";
import { encryptDestination } from "./destination.js";
import { createElement, getElement, getField, ignoreRepeatedInput } from "./dom.js";
import { describeError, describeShortfall, rewordError } from "./messages.js";
import { createRetryHandler, reportOutcome } from "./outcomes.js";
import { STALE_AFTER_MS } from "./polling.js";
import { submitAction } from "./requests.js";
import {
  encodeEncryptedWithdrawal,
  encodeLock,
  encodeUnlock,
  encodeWithdrawal,
} from "./signing.js";
import {
  findPendingCommand,
  readOwnAccount,
  resolveCommand,
  sentTransactions,
  submitOwnerCommand,
} from "./transactions.js";
import { Unit, formatAmount } from "./units.js";

const DAY_US = 86_400_000_000n;
const MAX_LOCK_DAYS = 3650n;
const MAX_DESTINATION_BYTES = 128;
const PUBLIC_DESTINATION_TEXT =
  "This asset has no encryption key, so the destination will be public for ever.";
const UNLOCK_MARKET = 65535;
/** The ledger cannot check an encrypted destination, and an issuer does not pay one with these. */
const INVISIBLE_CHARACTER = /[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u2028\u2029\u2800]/u;

/** @typedef {{signer: Signer, asset: Asset, atoms: bigint, onRetry: (refusal?: string) => void}} Payment */

/** It waits briefly for the matchers to get the lock.
 * @param {Payment} payment @param {bigint} dayCount */
export async function lockFunds({ signer, asset, atoms, onRetry }, dayCount) {
  /** @param {Status} status */
  const createOperation = (status) =>
    encodeLock(asset.asset, atoms, BigInt(status.ledger_clock_us) + dayCount * DAY_US);
  const description = `lock ${formatAmount(atoms, asset)}`;
  const { height } = await submitOwnerCommand(signer, createOperation, onRetry, description);
  // The lock is final even if trading is stalled.
  await getJson(`accounts/${signer.account}?min_height=${height}`).catch(console.warn);
}

/** Returns the final receipt, or undefined once a forced closure has made it void.
 * @param {Uint64} sequence @param {number} bookGeneration @returns {Promise<any>} */
async function waitForUnlockReceipt(sequence, bookGeneration) {
  /** @type {bigint | undefined} A height at which `bookGeneration` has ended. */
  let endHeight;
  for (; ; await sleep(RETRY_DELAY_MS)) {
    /** @type {Status} */
    const status = await waitForJson("status");
    if (status.book_generation > bookGeneration) endHeight ??= BigInt(status.height);
    try {
      return await getJson(`receipts/${UNLOCK_MARKET}/${sequence}`);
    } catch (error) {
      const hasEnded = endHeight !== undefined && BigInt(status.indexed_height) >= endHeight;
      if (hasEnded && getErrorCode(error) === "not_found") return undefined;
    }
  }
}

/** Returns once the unlock's receipt has settled.
 * @param {Payment} payment @param {string} subject */
async function unlockFunds({ signer, asset, atoms, onRetry }, subject) {
  const { result, lookup, bookGeneration } = await submitAction(
    signer,
    encodeUnlock(asset.asset, atoms),
    undefined,
    onRetry,
  );
  if (lookup?.isComplete) throw new Error(`Not unlocked: ${subject}`);
  if (!result) throw new Error(`Outcome unknown: unlock ${subject}. Check the balances`);
  const timer = setTimeout(onRetry, STALE_AFTER_MS);
  const receipt = await waitForUnlockReceipt(result.receipt_sequence, bookGeneration);
  clearTimeout(timer);
  // A forced closure voids a receipt, and a later one takes its sequence.
  const { account, amount } = receipt?.unlock ?? {};
  if (receipt?.status !== "settled" || account !== signer.account || BigInt(amount) !== atoms)
    throw new Error(`Not unlocked: ${subject}; its receipt did not settle`);
}

/** Reports the outcome of a lock or a withdrawal from before a reload, or from another tab.
 * @param {number} account */
export async function resumePendingCommand(account) {
  const command = findPendingCommand(await waitForJson("status"), account);
  if (!command || sentTransactions.has(command.transaction)) return;
  await reportOutcome(async (showProgress) => {
    const onRetry = createRetryHandler(showProgress, command.description);
    onRetry();
    const { height } = await resolveCommand(command, onRetry).catch((error) => {
      throw new Error(`Refused: ${command.description} (${describeError(error)})`);
    });
    return `Executed: ${command.description}, in block ${height}`;
  }, true);
}

/** Each validates the form, and returns the function that executes the operation.
 * @type {Record<string, (payment: Payment, subject: string) => () => Promise<string>>} */
const OPERATIONS = {
  lock(payment, subject) {
    const dayCount = new Unit(1n, 1n).parseCount("days", getField("funds-form", "days").value);
    if (dayCount < 1n || dayCount > MAX_LOCK_DAYS)
      throw new Error(`days must be from 1 to ${MAX_LOCK_DAYS}`);
    const text = payment.atoms > 0n ? `Locked ${subject}` : "Extended the lock";
    return () => lockFunds(payment, dayCount).then(() => text);
  },
  unlock: (payment, subject) => () =>
    unlockFunds(payment, subject).then(() => `Unlocked ${subject}`),
  withdraw({ signer, asset, atoms, onRetry }, subject) {
    const destination = getField("funds-form", "destination").value.trim();
    const byteCount = new TextEncoder().encode(destination).length;
    if (byteCount < 1 || byteCount > MAX_DESTINATION_BYTES)
      throw new Error(`the destination must have 1 to ${MAX_DESTINATION_BYTES} bytes`);
    if (INVISIBLE_CHARACTER.test(destination))
      throw new Error("the destination has a control character or an invisible one");
    const key = asset.encryption_key;
    /** @param {Status} status */
    const createOperation = async ({ chain_id: chainId }) => {
      if (!key) return encodeWithdrawal(asset.asset, atoms, destination);
      const binding = { chainId, account: signer.account, asset: asset.asset };
      const ciphertext = await encryptDestination(destination, key, binding);
      return encodeEncryptedWithdrawal(asset.asset, atoms, key, ciphertext);
    };
    return async () => {
      const description = `withdraw ${subject} to ${destination}`;
      const { height } = await submitOwnerCommand(signer, createOperation, onRetry, description);
      return `Withdrew ${subject} to ${destination}, in block ${height}`;
    };
  },
};

/** An unlock waits for the matchers, so it must not block a lock or a withdrawal.
 * @param {string} operation */
const getTier = (operation) => (operation === "unlock" ? "matchers" : "validators");

/** Runs one operation of each tier at a time. */
export class FundsDialog {
  #dialog = /** @type {HTMLDialogElement} */ (getElement("funds"));
  #form = /** @type {HTMLFormElement} */ (getElement("funds-form"));
  #buttons = [...getElement("funds-buttons").querySelectorAll("button")];
  #catalog;
  /** @type {Signer | undefined} */
  #signer;
  #operation = "";
  /** @type {Set<string>} */
  #busyTiers = new Set();
  /** Aborts a read of the balance, whose late result would apply to newer input. */
  #readController = new AbortController();

  /** @param {Catalog} catalog */
  constructor(catalog) {
    this.#catalog = catalog;
    for (const button of this.#buttons) button.onclick = () => this.#openDialog(button);
    ignoreRepeatedInput(this.#form, "button");
    getElement("funds-all").onclick = () => this.#selectAll().catch(this.#showError);
    this.#form.oninput = ({ target }) => {
      if (target === getElement("funds-amount")) this.#readController.abort();
      // An amount of one asset means nothing for another.
      if (target !== getElement("funds-asset")) return;
      this.#readController.abort();
      getField(this.#form.id, "amount").value = "";
      this.#renderPrivacy();
    };
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      if (this.#dialog.open) this.#submitForm().catch(this.#showError);
    };
    // After a reload, nothing would tell whether an unlock has executed.
    addEventListener("beforeunload", (event) => this.#busyTiers.size > 0 && event.preventDefault());
  }

  /** @param {Signer | undefined} signer */
  setSigner(signer) {
    this.#signer = signer?.isOwner ? signer : undefined;
    this.#dialog.close();
    this.#renderButtons();
    getElement("funds-note").hidden = !signer || signer.isOwner;
  }

  #renderButtons() {
    for (const button of this.#buttons)
      button.disabled = this.#busyTiers.has(getTier(button.value)) || !this.#signer;
  }

  /** @param {unknown} error */
  #showError(error) {
    getElement("funds-error").textContent = getErrorMessage(error);
  }

  /** @param {HTMLButtonElement} button */
  #openDialog({ value, textContent }) {
    this.#operation = this.#form.dataset.operation = value;
    const options = this.#catalog.assets.map(({ asset, symbol }) =>
      createElement("option", { value: String(asset) }, symbol),
    );
    getElement("funds-asset").replaceChildren(...options);
    this.#readController.abort();
    this.#form.reset();
    this.#showError("");
    this.#renderPrivacy();
    getElement("funds-title").textContent = getElement("funds-submit").textContent = textContent;
    this.#dialog.showModal();
  }

  #renderPrivacy() {
    this.#catalog.selectedAsset = this.#getAsset()?.asset ?? 0;
    const isPublic = !this.#getAsset()?.encryption_key;
    Object.assign(getElement("funds-privacy"), {
      textContent: isPublic ? PUBLIC_DESTINATION_TEXT : "Only the issuer can read the destination.",
      className: `for-withdraw${isPublic ? " failure" : ""}`,
    });
  }

  #getAsset() {
    return this.#catalog.assets[Number(getField(this.#form.id, "asset").value)];
  }

  /** Returns the atoms that the operation can move, or undefined if the input changed meanwhile. */
  async #readMovableAtoms() {
    this.#readController.abort();
    const { signal } = (this.#readController = new AbortController());
    const { balances, log_height } = await readOwnAccount(Number(this.#signer?.account));
    if (signal.aborted) return undefined;
    const balance = balances.find(({ asset }) => asset === this.#getAsset().asset);
    if (this.#operation !== "unlock") return BigInt(balance?.available ?? 0);
    if (log_height === "0") throw new Error("the tradable amount is unknown without the matchers");
    return balance ? getTradableAtoms(balance) : 0n;
  }

  async #selectAll() {
    const field = getField(this.#form.id, "amount");
    field.value = "";
    const atoms = await this.#readMovableAtoms();
    if (atoms !== undefined) field.value = Unit.forAsset(this.#getAsset()).formatTrimmed(atoms, 1);
  }

  async #submitForm() {
    const [signer, asset, operation] = [this.#signer, this.#getAsset(), this.#operation];
    if (!signer || this.#busyTiers.has(getTier(operation))) return;
    const atoms = Unit.forAsset(asset).parseCount(
      "amount",
      getField(this.#form.id, "amount").value,
    );
    // The issuer may have removed its key since the dialog opened.
    const privacyText = getElement("funds-privacy").textContent;
    if (
      operation === "withdraw" &&
      !asset.encryption_key &&
      privacyText !== PUBLIC_DESTINATION_TEXT
    )
      return this.#renderPrivacy();
    if (atoms === 0n && operation !== "lock") throw new Error("the amount is zero");
    const subject = formatAmount(atoms, asset);
    /** @type {(refusal?: string) => void} */
    let onRetry = () => {};
    const execute = OPERATIONS[operation](
      { signer, asset, atoms, onRetry: (refusal) => onRetry(refusal) },
      subject,
    );
    // The ledger checks the amount too, so a failed read does not stop the operation.
    const read = this.#readMovableAtoms();
    const { signal } = this.#readController;
    const movableAtoms = await read.catch(() => undefined);
    if (signal.aborted || !this.#dialog.open) return;
    if (movableAtoms !== undefined && movableAtoms < atoms) {
      const column = operation === "unlock" ? "tradable" : "unlocked";
      throw new Error(describeShortfall(atoms, movableAtoms, column, asset));
    }
    this.#dialog.close();
    this.#busyTiers.add(getTier(operation));
    this.#renderButtons();
    await reportOutcome((showProgress) => {
      showProgress(`Sending: ${operation} ${subject}`);
      onRetry = createRetryHandler(showProgress, `${operation} ${subject}`);
      return execute().catch(rewordError({ asset }));
    });
    this.#busyTiers.delete(getTier(operation));
    this.#renderButtons();
    await resumePendingCommand(signer.account);
  }
}
