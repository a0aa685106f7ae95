// The dialog with a fill's receipt, certificate and signers. It follows the fill until it is final.

import { RETRY_DELAY_MS, getErrorCode, getErrorMessage, getJson, sleep } from "./api.js";
import { getElement, renderFields, renderMembers } from "./dom.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("receipt"));
const link = /** @type {HTMLAnchorElement} */ (getElement("receipt-proof"));
const fields = getElement("receipt-fields");
/** Aborts the calls for the previous fill. */
let controller = new AbortController();

/** @param {Fill} fill @param {AbortSignal} signal */
async function renderReceipt(fill, signal) {
  const [receipt, epochs, proof] = await Promise.all([
    getJson(`receipts/${fill.market}/${fill.receipt_sequence}`, signal),
    getJson("epochs", signal),
    getJson(`fills/${fill.id}/proof`, signal),
  ]);
  signal.throwIfAborted();
  const { members, quorum_size } = epochs.find(
    (/** @type {Epoch} */ { epoch }) => epoch === receipt.epoch,
  );
  const { signers, signature } = receipt.certificate;
  renderFields(fields, {
    Fill: fill.id,
    Status: [receipt.status, receipt.rejection_reason].filter(Boolean).join(": "),
    Receipt: `${receipt.sequence} of market ${receipt.market}, epoch ${receipt.epoch}`,
    "Final in block": receipt.height,
    Batch: receipt.batch_digest,
    "Signed batch": receipt.certified_batch_digest,
    "BLS signature": signature,
    Signers: `${signers.length} of ${members.length}, quorum ${quorum_size}: ${signers.join(", ")}`,
  });
  renderMembers(getElement("receipt-signers"), members.length, (index) =>
    signers.includes(index) ? "signer" : "",
  );
  URL.revokeObjectURL(link.href);
  const href = URL.createObjectURL(new Blob([JSON.stringify({ fill: proof.json })]));
  Object.assign(link, { href, download: `fill-${fill.id}.json`, hidden: false });
}

/** Returns whether the dialog's content is final.
 * @param {string} fillId @param {AbortSignal} signal */
async function refreshReceipt(fillId, signal) {
  try {
    /** @type {Fill} */
    const fill = await getJson(`fills/${fillId}`, signal);
    if (fill.height !== null) await renderReceipt(fill, signal);
    else renderFields(fields, { Fill: fillId, Status: `${fill.status}, not final` });
    return fill.height !== null;
  } catch (error) {
    if (signal.aborted) return true;
    const isVoid = getErrorCode(error) === "fill_void";
    renderFields(fields, {
      Fill: fillId,
      ...(isVoid ? { Status: "void" } : { Error: getErrorMessage(error) }),
    });
    return isVoid || getErrorCode(error) === "fill_pruned";
  }
}

/** @param {string} fillId */
export async function showReceipt(fillId) {
  controller.abort();
  const { signal } = (controller = new AbortController());
  renderFields(fields, { Fill: fillId, Status: "loading" });
  getElement("receipt-signers").replaceChildren();
  link.hidden = true;
  dialog.showModal();
  while (dialog.open && !(await refreshReceipt(fillId, signal))) await sleep(RETRY_DELAY_MS);
}
