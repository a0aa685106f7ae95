// The dialog with a fill's receipt, certificate and signers.

import { getJson } from "./api.js";
import { getElement, renderFields, renderMembers } from "./dom.js";

async function renderReceipt(fill) {
  const [receipt, epochs, proof] = await Promise.all([
    getJson(`receipts/${fill.market}/${fill.receipt_sequence}`),
    getJson("epochs"),
    getJson(`fills/${fill.id}/proof`),
  ]);
  const { members, quorum_size } = epochs.find(({ epoch }) => epoch === receipt.epoch);
  const { signers, signature } = receipt.certificate;
  renderFields(getElement("receipt-fields"), {
    Fill: fill.id,
    Status: [receipt.status, receipt.rejection_reason].filter(Boolean).join(": "),
    Receipt: `${receipt.sequence} of market ${receipt.market}, epoch ${receipt.epoch}`,
    "Final in block": receipt.height,
    Batch: receipt.batch_digest,
    "Signed batch": receipt.certified_batch_digest,
    "BLS signature": signature,
    Signers: `${signers.length} of ${members.length}, quorum ${quorum_size}: ${signers.join(", ")}`,
  });
  const getClassName = (index) => (signers.includes(index) ? "signer" : "");
  renderMembers(getElement("receipt-signers"), members.length, getClassName);
  const link = getElement("receipt-proof");
  URL.revokeObjectURL(link.href);
  const href = URL.createObjectURL(new Blob([JSON.stringify({ fill: proof.json })]));
  Object.assign(link, { href, download: `fill-${fill.id}.json`, hidden: false });
}

export async function showReceipt(fillId) {
  const fields = getElement("receipt-fields");
  getElement("receipt-signers").replaceChildren();
  getElement("receipt-proof").hidden = true;
  try {
    const fill = await getJson(`fills/${fillId}`);
    if (fill.height === null)
      renderFields(fields, { Fill: fillId, Status: "certified, not final" });
    else await renderReceipt(fill);
  } catch (error) {
    renderFields(fields, { Fill: fillId, Error: error.message });
  }
  getElement("receipt").showModal();
}
