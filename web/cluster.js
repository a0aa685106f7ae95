// The committees, and the cluster's throughput and latency.

import { getJson, waitForJson } from "./api.js";
import { createSpan, getElement, renderFields, renderMembers } from "./dom.js";
import { Health } from "./health.js";
import { STALE_AFTER_MS, startPolling } from "./polling.js";

const RENDER_INTERVAL_MS = 250;
const HISTORY_S = 60;

/** @typedef {{memberCount: number, signers: Set<number>, proposer?: number}} Committee */

/** @param {number | null} latencyMs */
const formatLatency = (latencyMs) => (latencyMs === null ? "–" : `${latencyMs.toFixed(0)} ms`);
/** @param {Uint64} count */
const formatCount = (count) => BigInt(count).toLocaleString("en-US");
/** @param {Uint64} timeUs */
const getSecond = (timeUs) => Math.floor(Number(timeUs) / 1e6);

/** @param {Status} status */
function renderStatus(status) {
  getElement("chain-id").textContent = `Chain ${status.chain_id.slice(0, 16)}`;
  renderFields(getElement("cluster"), {
    Epoch: status.matcher_epoch,
    Block: formatCount(status.height),
    "Final fills": formatCount(status.fill_count),
    "Fills per second": status.fills_per_s.toLocaleString("en-US"),
    "Match to final p50": formatLatency(status.match_to_final_p50_ms),
    p99: formatLatency(status.match_to_final_p99_ms),
  });
}

/** Highlights no member unless `isCurrent`, because an old signer may have stopped.
 * @param {string} name @param {Committee} committee @param {boolean} isCurrent */
function renderCommittee(name, { memberCount, signers, proposer }, isCurrent) {
  /** @param {number} index */
  const getClassName = (index) =>
    index === proposer ? "proposer" : signers.has(index) ? "signer" : "";
  renderMembers(getElement(name.toLowerCase()), memberCount, isCurrent ? getClassName : () => "");
  const summary =
    isCurrent && signers.size > 0
      ? `${signers.size} of ${memberCount} signed`
      : "no recent certificate";
  getElement(`${name.toLowerCase()}-caption`).textContent = `${name}: ${summary}`;
}

/** @param {number} memberCount @param {Block} block @returns {Committee} */
function getValidators(memberCount, { signer_bitmap, proposer }) {
  /** @param {number} index */
  const isSigner = (index) =>
    (parseInt(signer_bitmap.slice(2 * (index >> 3), 2 * (index >> 3) + 2), 16) >> (index % 8)) & 1;
  return {
    memberCount,
    signers: new Set([...Array(memberCount).keys()].filter(isSigner)),
    proposer,
  };
}

/** Returns the signers of the last receipt certificate in `block`, or no signer without a block.
 * @param {Block | undefined} block @returns {Promise<Committee>} */
async function fetchMatchers(block) {
  const run = block && (await getJson(`blocks/${block.height}`)).batch_runs.at(-1);
  /** @type {Epoch[]} */
  const epochs = await getJson("epochs");
  const epoch = epochs.findLast(({ epoch, status }) =>
    run ? epoch === run.epoch : status !== null,
  );
  return { memberCount: epoch?.members.length ?? 0, signers: new Set(run?.certificate.signers) };
}

/** @param {Map<number, number>} fillCounts @param {number} lastSecond */
function renderThroughput(fillCounts, lastSecond) {
  const counts = Array.from(
    { length: HISTORY_S },
    (_, index) => fillCounts.get(lastSecond - HISTORY_S + index) ?? 0,
  );
  /** @param {number} count */
  const createBar = (count) => {
    const bar = createSpan("");
    bar.style.height = `${(100 * count) / Math.max(1, ...counts)}%`;
    return bar;
  };
  getElement("throughput").replaceChildren(...counts.map(createBar));
}

/** What the `blocks` topic has shown. */
class BlockHistory {
  /** @type {Map<number, number>} By second. */
  fillCounts = new Map();
  /** @type {Block | undefined} */
  lastBlock;
  /** @type {Block | undefined} */
  #lastReceiptBlock;

  /** @param {Block} block */
  addBlock(block) {
    const second = getSecond(block.time_us);
    this.fillCounts.set(second, (this.fillCounts.get(second) ?? 0) + block.fill_count);
    if (this.fillCounts.size > HISTORY_S + 1)
      this.fillCounts.delete(Math.min(...this.fillCounts.keys()));
    if (block.receipt_count > 0) this.#lastReceiptBlock = block;
    this.lastBlock = block;
  }

  findRecentReceiptBlock() {
    const ageUs = Number(this.lastBlock?.time_us) - Number(this.#lastReceiptBlock?.time_us);
    return ageUs < 1000 * STALE_AFTER_MS ? this.#lastReceiptBlock : undefined;
  }
}

/** @param {Stream} stream */
export async function showCluster(stream) {
  const [health, history] = [new Health(stream), new BlockHistory()];
  /** @type {string | undefined} */
  let chainId;
  startPolling(getElement("cluster"), async () => {
    /** @type {Status} */
    const status = await getJson("status");
    // Account and market numbers mean something else on another chain.
    if ((chainId ??= status.chain_id) !== status.chain_id) location.reload();
    health.recordStatus(status, history.lastBlock);
    renderStatus(status);
    renderThroughput(history.fillCounts, getSecond(status.server_time_us));
  });
  setInterval(() => health.renderState(), RENDER_INTERVAL_MS);

  const validatorCount = (await waitForJson("validators")).length;
  /** @type {{blocks: Block[]}} */
  const { blocks } = await waitForJson("blocks?limit=1000");
  blocks.forEach((block) => history.addBlock(block));
  stream.subscribe("blocks", (_, block) => history.addBlock(block), {
    after: history.lastBlock?.height,
  });
  /** @type {Committee | undefined} */
  let matchers;
  startPolling(getElement("matchers"), async () => {
    matchers = await fetchMatchers(history.findRecentReceiptBlock());
  });
  setInterval(() => {
    const isCurrent = health.isAdvancing("validators") && health.isAdvancing("stream");
    if (history.lastBlock)
      renderCommittee("Validators", getValidators(validatorCount, history.lastBlock), isCurrent);
    if (matchers)
      renderCommittee("Matchers", matchers, isCurrent && health.isAdvancing("matchers"));
  }, RENDER_INTERVAL_MS);
}
