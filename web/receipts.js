// The explorer's pages of a fill and of a receipt: what the matchers' certificate binds.

import { client, getErrorCode, getErrorMessage, getJson } from "./api.js";
import {
  createElement,
  createFieldList,
  createLink,
  createRow,
  createTable,
  renderMembers,
} from "./dom.js";
import { certifiedFills, recordFill } from "./fills.js";
import { describeLeg, hasFailed } from "./legs.js";
import { compareFills } from "./proofs.js";
import { convertLedgerTime, formatAmount, formatExactTime } from "./units.js";
import { ProofError } from "./vendor/bexley.js";

const CLAIM_TEXT = "All of this is the gateway's claim.";

/** The object URL of the last proof. */
let proofUrl = "";

/** @param {number} account */
const createAccountLink = (account) => createLink(`accounts/${account}`, String(account));

/** @param {Fill[]} fills @param {Market} market */
function createLegTable(fills, market) {
  /** @param {Fill} fill @param {"maker" | "taker"} role */
  const createLegRow = (fill, role) => {
    const { account, side, paid, received, fee } = describeLeg(fill, market, role);
    const link = createLink(`fills/${fill.id}`, fill.id);
    const price = market.tick.formatCount(fill.price_ticks);
    return createRow([
      link,
      createAccountLink(account),
      `${role}, ${side}`,
      price,
      paid,
      received,
      fee,
    ]);
  };
  const rows = fills.flatMap((fill) => [createLegRow(fill, "taker"), createLegRow(fill, "maker")]);
  const amountHeadings = fills.some(hasFailed)
    ? ["Did not pay", "Did not get", "Fee"]
    : ["Pays", "Gets", "Less a fee of"];
  return createTable(["Fill", "Account", "Role", "Price", ...amountHeadings], rows);
}

/** @param {Catalog} catalog @param {number} market */
async function findMarket(catalog, market) {
  if (!catalog.markets[market]) await catalog.refreshListings();
  return catalog.markets[market];
}

/** @param {Receipt} receipt @param {Catalog} catalog @returns {Promise<[string, Node]>} */
async function describeBody({ market: marketId, fills, unlock }, catalog) {
  if (!unlock) {
    const market = await findMarket(catalog, marketId);
    return [market.symbol, createLegTable(fills, market)];
  }
  await catalog.refreshListings();
  const amount = formatAmount(unlock.amount, catalog.assets[unlock.asset]);
  const row = createRow([createAccountLink(unlock.account), amount]);
  return ["none: an unlock", createTable(["Account", "Unlocks"], [row])];
}

/** @type {RecordLoader} */
export const loadReceipt = (context, market, sequence) =>
  loadProvenReceipt(context, market, sequence);

/** Offers the proof of `fillId`, or else of the receipt's first fill.
 * @param {Parameters<RecordLoader>[0]} context @param {string} market @param {string} sequence
 * @param {string} [fillId] */
async function loadProvenReceipt({ catalog, signal }, market, sequence, fillId) {
  /** @type {Receipt} */
  const receipt = await getJson(`receipts/${market}/${sequence}`, signal);
  /** @type {[Epoch[], {blocks: Block[]}, [string, Node]]} */
  const [epochs, { blocks }, [marketName, body]] = await Promise.all([
    getJson("epochs", signal),
    getJson(`blocks?after=${BigInt(receipt.height) - 1n}&limit=1`, signal),
    describeBody(receipt, catalog),
  ]);
  const [{ time_us, ledger_clock_us }] = blocks;
  const deadlineUs = convertLedgerTime(receipt.deadline_ledger_us, ledger_clock_us, time_us);
  const marginS = Number(deadlineUs - BigInt(time_us)) / 1e6;
  const margin = `${Math.abs(marginS).toFixed(1)} s ${marginS < 0 ? "before" : "after"} that block`;
  const summary = createFieldList({
    Status: [receipt.status, receipt.rejection_reason].filter(Boolean).join(": "),
    ...(receipt.status !== "settled" && { Effect: "Nothing was paid." }),
    Market: marketName,
    Receipt: createLink(`receipts/${market}/${sequence}`, `${market}/${sequence}`),
    ...(receipt.fills[0] && { Matched: formatExactTime(receipt.fills[0].time_us) }),
    "Final in block": createLink(`blocks/${receipt.height}`, receipt.height),
    Deadline: `${formatExactTime(deadlineUs)}, ${margin}`,
  });
  const { members, quorum_size } = /** @type {Epoch} */ (
    epochs.find(({ epoch }) => epoch === receipt.epoch)
  );
  const { signers, signature } = receipt.certificate;
  const grid = createElement("div", { id: "receipt-signers", className: "members" });
  renderMembers(grid, members.length, (index) => (signers.includes(index) ? "signer" : ""));
  const certificate = createFieldList({
    Batch: receipt.batch_digest,
    "Signed batch": receipt.certified_batch_digest,
    "BLS signature": signature,
    Signers: `${signers.length} of ${members.length}, quorum ${quorum_size}: ${signers.join(", ")}`,
    [`Matchers of epoch ${receipt.epoch}`]: grid,
  });
  fillId ??= receipt.fills[0]?.id;
  const content = [summary, body, certificate];
  const claim = createElement("p", {}, CLAIM_TEXT);
  if (fillId === undefined) return { content: [...content, claim], isFinal: true };
  const proof = await fetchProof(fillId, signal).catch(getErrorMessage);
  signal.throwIfAborted();
  if (typeof proof === "string") {
    const problem = createFieldList({ "No proof yet": proof });
    return { content: [...content, claim, problem], isFinal: false };
  }
  const fill = receipt.fills.find(({ id }) => id === fillId);
  if (!fill) throw new Error(`the gateway's receipt lacks fill ${fillId}`);
  const result = createVerification(fill, receipt.status, proof.borsh);
  return { content: [...content, result, createProofLink(fillId, proof.file)], isFinal: true };
}

/** The first proof takes seconds with 1,000 validators, so the element gets its result later.
 * @param {Fill} fill @param {string} receiptStatus @param {string} borsh */
function createVerification(fill, receiptStatus, borsh) {
  const element = createElement("p", { id: "receipt-verification" }, `Verifying fill ${fill.id}`);
  const verifyProof = async () => {
    const verified = compareFills(fill, await client.verifier.verifyFillProof(borsh));
    if (verified.status !== receiptStatus) throw new ProofError(`the fill is ${verified.status}`);
    element.textContent =
      `Verified in this browser: fill ${fill.id} is ${verified.status}, with the signatures of ` +
      `${verified.signer_count} matchers and ${verified.validator_signer_count} validators of ` +
      `chain ${client.chainId}. The rest is the gateway's claim.`;
  };
  verifyProof().catch((error) => {
    const textContent = `Not verified: ${getErrorMessage(error)}. ${CLAIM_TEXT}`;
    Object.assign(element, { className: "failure", textContent });
  });
  return element;
}

/** @param {string} fillId @param {Blob} proof */
function createProofLink(fillId, proof) {
  URL.revokeObjectURL(proofUrl);
  proofUrl = URL.createObjectURL(proof);
  const download = `fill-${fillId}.json`;
  const properties = { id: "receipt-proof", href: proofUrl, download };
  const link = createElement("a", properties, `Download the proof of fill ${fillId}`);
  const command = createElement(
    "code",
    {},
    `bexley proof verify ${download} --genesis genesis.json`,
  );
  const advice = ". Take genesis.json from a source that you trust, not from this gateway.";
  return createElement("p", {}, link, ", and run ", command, advice);
}

/** Returns the proof, and a file of it with the validator handovers from genesis to its block.
 * @param {string} fillId @param {AbortSignal} signal */
async function fetchProof(fillId, signal) {
  const { json: fill, borsh } = await getJson(`fills/${fillId}/proof`, signal);
  const [epoch, handovers] = [Number(fill.block.header.epoch), /** @type {unknown[]} */ ([])];
  while (handovers.length < epoch) {
    /** @type {{json: unknown}[]} */
    const page = await getJson(`validators/handovers/${handovers.length}`, signal);
    if (page.length === 0) throw new Error(`the gateway lacks validator epoch ${epoch}`);
    handovers.push(...page.map(({ json }) => json));
  }
  const text = JSON.stringify({ fill, validator_handovers: handovers.slice(0, epoch) });
  return { borsh, file: new Blob([text]) };
}

/** @type {RecordLoader} */
export async function loadFill(context, fillId) {
  const { catalog, signal } = context;
  /** @type {Fill | undefined} */
  const fill = await getJson(`fills/${fillId}`, signal).catch((error) => {
    if (getErrorCode(error) !== "fill_void") throw error;
    const certified = certifiedFills.get(fillId);
    return certified && { ...certified, status: "void" };
  });
  if (!fill) {
    const Status = "not found: no such fill became final. If it was certified, it is void";
    return { content: [createFieldList({ Status })], isFinal: true };
  }
  recordFill(fill);
  if (fill.height === null) {
    const isFinal = fill.status === "void";
    const market = await findMarket(catalog, fill.market);
    const summary = createFieldList({
      Status: isFinal ? "void: nothing was paid" : "certified, not final",
      Market: market.symbol,
    });
    return { content: [summary, createLegTable([fill], market)], isFinal };
  }
  return loadProvenReceipt(context, String(fill.market), String(fill.receipt_sequence), fillId);
}
