// The dialog that locks, unlocks and withdraws funds. Each needs the owner key.

import { getTradableAtoms } from "./account.js";
import { getErrorMessage, getJson, waitForJson } from "./api.js";
import { createElement, getElement, getField, ignoreRepeatedInput } from "./dom.js";
import { rewordError } from "./messages.js";
import { RETRY_TEXT, reportOutcome } from "./outcomes.js";
import { STALE_AFTER_MS } from "./polling.js";
import { submitAction } from "./requests.js";
import { encodeLock, encodeUnlock, encodeWithdrawal } from "./signing.js";
import {
  findPendingCommand,
  resolveCommand,
  sentTransactions,
  submitOwnerCommand,
} from "./transactions.js";
import { Unit, formatAmount } from "./units.js";

const DAY_US = 86_400_000_000n;
const MAX_LOCK_DAYS = 3650n;
const MAX_DESTINATION_BYTES = 128;
const UNLOCK_MARKET = 65535;

/** @typedef {{signer: Signer, asset: Asset, atoms: bigint, onRetry: () => void}} Payment */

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

/** Returns once the unlock's receipt has settled.
 * @param {Payment} payment @param {string} subject */
async function unlockFunds({ signer, asset, atoms, onRetry }, subject) {
  const { result, lookup } = await submitAction(
    signer,
    encodeUnlock(asset.asset, atoms),
    undefined,
    onRetry,
  );
  if (lookup?.isComplete) throw new Error(`Not unlocked: ${subject}`);
  if (!result) throw new Error(`Outcome unknown: unlock ${subject}. Check the balances`);
  const timer = setTimeout(onRetry, STALE_AFTER_MS);
  const receipt = await waitForJson(`receipts/${UNLOCK_MARKET}/${result.receipt_sequence}`);
  clearTimeout(timer);
  // A forced closure voids a receipt, and a later one takes its sequence.
  const { account, amount } = receipt.unlock;
  if (receipt.status !== "settled" || account !== signer.account || BigInt(amount) !== atoms)
    throw new Error(`Not unlocked: ${subject}; its receipt did not settle`);
}

/** Reports the outcome of a lock or a withdrawal from before a reload, or from another tab.
 * @param {number} account */
export async function resumePendingCommand(account) {
  const command = findPendingCommand(await waitForJson("status"), account);
  if (!command || sentTransactions.has(command.transaction)) return;
  await reportOutcome(async (showProgress) => {
    const onRetry = () => showProgress(`${RETRY_TEXT}: ${command.description}`);
    onRetry();
    const { height } = await resolveCommand(command, onRetry).catch((error) => {
      throw new Error(`Refused: ${command.description} (${getErrorMessage(error)})`);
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
    return () => lockFunds(payment, dayCount).then(() => `Locked ${subject}`);
  },
  unlock: (payment, subject) => () =>
    unlockFunds(payment, subject).then(() => `Unlocked ${subject}`),
  withdraw({ signer, asset, atoms, onRetry }, subject) {
    const destination = getField("funds-form", "destination").value.trim();
    const byteCount = new TextEncoder().encode(destination).length;
    if (byteCount < 1 || byteCount > MAX_DESTINATION_BYTES)
      throw new Error(`the destination must have 1 to ${MAX_DESTINATION_BYTES} bytes`);
    const createOperation = () => encodeWithdrawal(asset.asset, atoms, destination);
    return async () => {
      const description = `withdraw ${subject} to ${destination}`;
      const { height } = await submitOwnerCommand(signer, createOperation, onRetry, description);
      return `Withdrew ${subject} to ${destination}, in block ${height}`;
    };
  },
};

/** Runs one operation at a time. */
export class FundsDialog {
  #dialog = /** @type {HTMLDialogElement} */ (getElement("funds"));
  #form = /** @type {HTMLFormElement} */ (getElement("funds-form"));
  #buttons = [...getElement("funds-buttons").querySelectorAll("button")];
  #catalog;
  /** @type {Signer | undefined} */
  #signer;
  #operation = "";
  #isBusy = false;
  /** Aborts the read for All, whose late result would replace a newer amount. */
  #readController = new AbortController();

  /** @param {Catalog} catalog */
  constructor(catalog) {
    this.#catalog = catalog;
    for (const button of this.#buttons) button.onclick = () => this.#openDialog(button);
    ignoreRepeatedInput(this.#form, "button");
    getElement("funds-all").onclick = () => this.#selectAll().catch(this.#showError);
    this.#form.oninput = ({ target }) => {
      if (target === getElement("funds-amount")) this.#readController.abort();
    };
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      if (this.#dialog.open) this.#submitForm().catch(this.#showError);
    };
    // After a reload, nothing would tell whether an unlock has executed.
    addEventListener("beforeunload", (event) => this.#isBusy && event.preventDefault());
  }

  /** @param {Signer | undefined} signer */
  setSigner(signer) {
    this.#signer = signer?.isOwner ? signer : undefined;
    this.#dialog.close();
    this.#renderButtons();
    getElement("funds-note").hidden = !signer || signer.isOwner;
  }

  #renderButtons() {
    for (const button of this.#buttons) button.disabled = this.#isBusy || !this.#signer;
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
    getElement("funds-title").textContent = getElement("funds-submit").textContent = textContent;
    this.#dialog.showModal();
  }

  #getAsset() {
    return this.#catalog.assets[Number(getField(this.#form.id, "asset").value)];
  }

  async #selectAll() {
    this.#readController.abort();
    const { signal } = (this.#readController = new AbortController());
    getField(this.#form.id, "amount").value = "";
    /** @type {Account} */
    const { balances } = await getJson(`accounts/${this.#signer?.account}`);
    if (signal.aborted) return;
    const asset = this.#getAsset();
    const balance = balances.find((balance) => balance.asset === asset.asset);
    const atoms =
      balance && (this.#operation === "unlock" ? getTradableAtoms(balance) : balance.available);
    getField(this.#form.id, "amount").value = Unit.forAsset(asset).formatTrimmed(atoms ?? 0, 1);
  }

  async #submitForm() {
    const [signer, asset, operation] = [this.#signer, this.#getAsset(), this.#operation];
    if (!signer || this.#isBusy) return;
    const atoms = Unit.forAsset(asset).parseCount(
      "amount",
      getField(this.#form.id, "amount").value,
    );
    if (atoms === 0n && operation !== "lock") throw new Error("the amount is zero");
    const subject = formatAmount(atoms, asset);
    let onRetry = () => {};
    const execute = OPERATIONS[operation](
      { signer, asset, atoms, onRetry: () => onRetry() },
      subject,
    );
    this.#dialog.close();
    this.#isBusy = true;
    this.#renderButtons();
    await reportOutcome((showProgress) => {
      showProgress(`Sending: ${operation} ${subject}`);
      onRetry = () => showProgress(`${RETRY_TEXT}: ${operation} ${subject}`);
      return execute().catch(rewordError({ asset }));
    });
    this.#isBusy = false;
    this.#renderButtons();
    await resumePendingCommand(signer.account);
  }
}
