// The dialog that locks, unlocks and withdraws funds. Each needs the owner key.

import { getTradableAtoms } from "./account.js";
import { client, getErrorMessage } from "./api.js";
import { createElement, getElement, getField, ignoreRepeatedInput } from "./dom.js";
import { describeError, describeShortfall, rewordError } from "./messages.js";
import { createRetryHandler, reportOutcome } from "./outcomes.js";
import { STALE_AFTER_MS } from "./polling.js";
import { submitActions } from "./requests.js";
import {
  createPendingError,
  findPendingCommand,
  resumeCommand,
  sentTransactions,
  submitOperation,
  submitSetting,
} from "./transactions.js";
import { Unit, formatAmount } from "./units.js";
import { checkDestination, getResult } from "./vendor/bexley.js";

const DAY_US = 86_400_000_000n;
const MAX_LOCK_DAYS = 3650n;
const BALANCE_TIMEOUT_MS = 3000;
const END_LOCK_TEXT =
  "Trading stops and your open orders expire. All funds are then unlocked, by default in 10 minutes.";
const LOCKED_FUNDS_TEXT = "If the matchers are down, end the lock and wait for its deadline";
const PUBLIC_DESTINATION_TEXT =
  "This asset has no encryption key, so the destination will be public for ever.";

/** @typedef {{trader: Trader, asset: Asset, atoms: bigint, onRetry: (refusal?: string) => void}} Payment */

/** Returns once the unlock's receipt has settled.
 * @param {Payment} payment @param {string} subject */
async function unlockFunds({ trader, asset, atoms, onRetry }, subject) {
  const action = /** @type {const} */ ({ type: "unlock", asset: asset.asset, amount: atoms });
  const { ack, hasExpired } = await submitActions(trader, [action], onRetry);
  if (hasExpired) throw new Error(`Not unlocked: ${subject}`);
  if (!ack) throw new Error(`Outcome unknown: unlock ${subject}. Check the balances`);
  getResult(ack);
  const timer = setTimeout(onRetry, STALE_AFTER_MS);
  const hasSettled = await trader
    .waitForReceipt(action, ack, { timeoutMs: Infinity })
    .catch((error) => {
      const cause = getErrorMessage(error);
      throw new Error(`Outcome unknown: unlock ${subject} (${cause}). Check the balances`);
    })
    .finally(() => clearTimeout(timer));
  if (!hasSettled) throw new Error(`Not unlocked: ${subject}; its receipt did not settle`);
}

/** Locks all of the account's funds, and those that arrive later.
 * @param {Trader} trader @param {(text: string) => void} showProgress */
export async function enableAutomaticLock(trader, showProgress) {
  const description = "lock the funds for trading";
  showProgress(`Sending: ${description}`);
  const onRetry = createRetryHandler(showProgress, description);
  await submitOperation(trader, { type: "enable_automatic_lock" }, onRetry, description).catch(
    rewordError({}),
  );
}

/** It needs no matcher, unlike an unlock.
 * @param {Trader} trader */
function endLock(trader) {
  return reportOutcome(async (showProgress) => {
    const operation = /** @type {const} */ ({ type: "set_lock_deadline", duration_us: 0n });
    const onRetry = createRetryHandler(showProgress, "end the lock");
    await submitSetting(trader, operation, onRetry).catch(rewordError({}));
    return "Ended the lock";
  });
}

/** Reports the outcome of a lock or a withdrawal from before a reload, or from another tab.
 * @param {number} account */
export async function resumePendingCommand(account) {
  const command = findPendingCommand(account);
  if (!command || sentTransactions.has(command.transaction)) return;
  await reportOutcome(async (showProgress) => {
    const onRetry = createRetryHandler(showProgress, command.description);
    onRetry();
    const { height } = await resumeCommand(account, command, onRetry).catch((error) => {
      throw new Error(`Refused: ${command.description} (${describeError(error)})`);
    });
    return `Executed: ${command.description}, in block ${height}`;
  }, true);
}

/** Each validates the form, and returns the function that executes the operation.
 * @type {Record<string, (payment: Payment, subject: string) => () => Promise<string>>} */
const OPERATIONS = {
  lock({ trader, asset: { asset }, atoms, onRetry }, subject) {
    const dayCount = new Unit(1n, 1n).parseCount("days", getField("funds-form", "days").value);
    if (dayCount < 1n || dayCount > MAX_LOCK_DAYS)
      throw new Error(`days must be from 1 to ${MAX_LOCK_DAYS}`);
    const terms = { asset, amount: atoms, duration_us: dayCount * DAY_US };
    return async () => {
      await submitOperation(trader, { type: "lock", ...terms }, onRetry, `lock ${subject}`);
      return atoms > 0n ? `Locked ${subject}` : "Extended the lock";
    };
  },
  unlock: (payment, subject) => () =>
    unlockFunds(payment, subject).then(() => `Unlocked ${subject}`),
  withdraw({ trader, asset, atoms, onRetry }, subject) {
    const destination = getField("funds-form", "destination").value.trim();
    checkDestination(destination);
    // The dialog has said whether the destination will be public.
    const terms = {
      asset: asset.asset,
      amount: atoms,
      destination,
      allow_public: !asset.encryption_key,
    };
    return async () => {
      const operation = /** @type {const} */ ({ type: "withdraw", ...terms });
      // The description is stored, so it must not have the destination.
      const { height } = await submitOperation(
        trader,
        operation,
        onRetry,
        `withdraw ${subject}`,
      ).catch((error) => {
        if (error.reason !== "insufficient_funds") throw error;
        const { required, available } = error.details;
        const shortfall = describeShortfall(required, available, "unlocked", asset);
        throw new Error(`Refused: ${shortfall}. ${LOCKED_FUNDS_TEXT}`);
      });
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
  /** @type {Trader | undefined} */
  #trader;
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
    getElement("end-lock").onclick = () => {
      if (this.#trader && confirm(END_LOCK_TEXT)) endLock(this.#trader);
    };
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

  /** @param {boolean} hasLock */
  setHasLock(hasLock) {
    getElement("end-lock").hidden = !hasLock || !this.#trader;
  }

  /** @param {Trader | undefined} trader */
  setTrader(trader) {
    this.#trader = trader?.isOwner ? trader : undefined;
    this.#dialog.close();
    this.setHasLock(false);
    this.#renderButtons();
    getElement("funds-note").hidden = !trader || trader.isOwner;
  }

  #renderButtons() {
    for (const button of this.#buttons)
      button.disabled = this.#busyTiers.has(getTier(button.value)) || !this.#trader;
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

  /** Returns the `atoms` that the operation can move, or undefined if the input changed meanwhile. A
   * withdrawal under an automatic lock can also move `lockedAtoms` of them, by unlocking those. */
  async #readMovableAtoms() {
    this.#readController.abort();
    const { signal } = (this.#readController = new AbortController());
    const options = { signal: AbortSignal.timeout(BALANCE_TIMEOUT_MS), timeoutMs: 0 };
    const id = Number(this.#trader?.account);
    const [account, settings] = await Promise.all([
      client.findAccount(id, options),
      this.#operation === "withdraw" ? client.getAccountSettings(id, options) : undefined,
    ]);
    if (signal.aborted || !account) return undefined;
    const balance = account.balances.find(({ asset }) => asset === this.#getAsset().asset);
    const tradableAtoms = balance ? getTradableAtoms(balance) : 0n;
    if (this.#operation !== "unlock") {
      const lockedAtoms = settings?.has_automatic_lock ? tradableAtoms : 0n;
      return { atoms: (balance?.available ?? 0n) + lockedAtoms, lockedAtoms };
    }
    if (account.log_height === 0n)
      throw new Error("the tradable amount is unknown without the matchers");
    return { atoms: tradableAtoms, lockedAtoms: 0n };
  }

  async #selectAll() {
    const field = getField(this.#form.id, "amount");
    field.value = "";
    const movable = await this.#readMovableAtoms();
    if (movable) field.value = Unit.forAsset(this.#getAsset()).formatTrimmed(movable.atoms, 1);
  }

  async #submitForm() {
    const [trader, asset, operation] = [this.#trader, this.#getAsset(), this.#operation];
    if (!trader || this.#busyTiers.has(getTier(operation))) return;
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
      { trader, asset, atoms, onRetry: (refusal) => onRetry(refusal) },
      subject,
    );
    // That command may get its outcome during the read, and this one may be meant as its retry.
    const isBlocked = getTier(operation) === "validators" && findPendingCommand(trader.account);
    // The ledger checks the amount too, so a failed read does not stop the operation.
    const read = this.#readMovableAtoms();
    const { signal } = this.#readController;
    const movable = await read.catch(() => undefined);
    if (signal.aborted || !this.#dialog.open) return;
    if (!isBlocked && movable && movable.atoms < atoms) {
      const column =
        operation === "unlock" ? "tradable" : movable.lockedAtoms ? "free" : "unlocked";
      throw new Error(describeShortfall(atoms, movable.atoms, column, asset));
    }
    this.#dialog.close();
    this.#busyTiers.add(getTier(operation));
    this.#renderButtons();
    await reportOutcome(async (showProgress) => {
      if (isBlocked) throw createPendingError(`${operation} ${subject}`);
      showProgress(`Sending: ${operation} ${subject}`);
      onRetry = createRetryHandler(showProgress, `${operation} ${subject}`);
      return execute().catch(rewordError({ asset }));
    });
    this.#busyTiers.delete(getTier(operation));
    this.#renderButtons();
    await resumePendingCommand(trader.account);
  }
}
