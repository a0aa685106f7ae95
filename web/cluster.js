// The committees, and the cluster's throughput and latency.

import { client, getErrorCode, getJson, waitForJson } from "./api.js";
import { createSpan, getElement, renderFields, renderMembers, setText } from "./dom.js";
import { Health } from "./health.js";
import { STALE_AFTER_MS, startPolling } from "./polling.js";
import { listSigners } from "./units.js";

const RENDER_INTERVAL_MS = 250;
const HISTORY_S = 60;
const MEMBER_INTERVAL_MS = 2000;

/** @typedef {{signers: Set<number>, proposer?: number}} Certificate */

/** @param {number | null} latencyMs */
const formatLatency = (latencyMs) => (latencyMs === null ? "–" : `${latencyMs.toFixed(0)} ms`);
/** @param {bigint} count */
const formatCount = (count) => count.toLocaleString("en-US");
/** @param {Uint64 | bigint} timeUs */
const getSecond = (timeUs) => Math.floor(Number(timeUs) / 1e6);

/** @param {Status} status */
function renderStatus(status) {
  getElement("chain-id").textContent = `Chain ${status.chain_id.slice(0, 16)}`;
  renderFields(getElement("cluster"), {
    Epoch: String(status.matcher_epoch),
    Block: formatCount(status.height),
    "Final fills": formatCount(status.fill_count),
    "Fills per second": status.fills_per_s.toLocaleString("en-US"),
    "Match to final p50": formatLatency(status.match_to_final_p50_ms),
    p99: formatLatency(status.match_to_final_p99_ms),
  });
}

/** Highlights no signer without a `certificate`, because an old signer may have stopped.
 * @param {string} name @param {MemberStatus[]} members @param {Certificate} [certificate] */
function renderCommittee(name, members, { signers, proposer } = { signers: new Set() }) {
  /** @param {number} index */
  const getClassName = (index) => {
    if (signers.has(index) || index === proposer) return index === proposer ? "proposer" : "signer";
    return members[index].state === "down" ? "down" : "";
  };
  renderMembers(getElement(name.toLowerCase()), members.length, getClassName);
  const summary =
    signers.size > 0 ? `${signers.size} of ${members.length} signed` : "no recent certificate";
  setText(getElement(`${name.toLowerCase()}-caption`), `${name}: ${summary}`);
}

/** Names each member that does not vote. The chain has no names, so it gives index and address.
 * @param {MemberReport | null} report */
function renderProblems(report) {
  /** @param {string} role @param {MemberStatus[]} members */
  const listProblems = (role, members) =>
    members.flatMap(({ state, client_address }, index) =>
      state === "voting"
        ? []
        : `${role} ${index} (${client_address}) is ${state.replace("_", " ")}`,
    );
  const problems = report && [
    ...listProblems("Validator", report.validators),
    ...listProblems("Matcher", report.matchers),
  ];
  const element = getElement("member-problems");
  element.classList.toggle("failure", Boolean(problems?.length));
  setText(element, problems ? problems.join("\n") || "Every member votes" : "Asking the members");
}

/** Returns the signers of the last receipt certificate in `block`.
 * @param {Block} block @returns {Promise<Certificate>} */
async function fetchMatcherCertificate(block) {
  const run = (await getJson(`blocks/${block.height}`)).batch_runs.at(-1);
  return { signers: new Set(run?.certificate.signers) };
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
  startPolling(getElement("cluster"), async () => {
    const status = await client.getStatus({ timeoutMs: 0 }).catch((error) => {
      // Account and market numbers mean something else on another chain.
      if (getErrorCode(error) === "chain_mismatch") location.reload();
      throw error;
    });
    health.recordStatus(status, history.lastBlock);
    renderStatus(status);
    renderThroughput(history.fillCounts, getSecond(status.server_time_us));
  });
  setInterval(() => health.renderState(), RENDER_INTERVAL_MS);

  /** @type {MemberReport | undefined} */
  let members;
  const refreshMembers = async () => {
    const report = await getJson("members");
    members = report ?? members;
    renderProblems(report);
  };
  startPolling(getElement("member-problems"), refreshMembers, undefined, MEMBER_INTERVAL_MS);

  /** @type {{blocks: Block[]}} */
  const { blocks } = await waitForJson("blocks?limit=1000");
  blocks.forEach((block) => history.addBlock(block));
  stream.subscribe("blocks", ({ type, data }) => type === "block" && history.addBlock(data), {
    after: history.lastBlock?.height.toString(),
  });
  /** @type {Certificate | undefined} */
  let matcherCertificate;
  startPolling(getElement("matchers"), async () => {
    const block = history.findRecentReceiptBlock();
    matcherCertificate = block && (await fetchMatcherCertificate(block));
  });
  setInterval(() => {
    if (!members) return;
    const isCurrent = health.isAdvancing("validators") && health.isAdvancing("blocks");
    const block = isCurrent ? history.lastBlock : undefined;
    const certificate = block && { ...block, signers: new Set(listSigners(block.signer_bitmap)) };
    renderCommittee("Validators", members.validators, certificate);
    const isMatching = isCurrent && health.isAdvancing("matchers");
    renderCommittee("Matchers", members.matchers, isMatching ? matcherCertificate : undefined);
  }, RENDER_INTERVAL_MS);
}
