// The committees, and the cluster's throughput and latency.

import { getJson, startPolling, waitForJson } from "./api.js";
import { createScheduler, createSpan, getElement, renderFields, renderMembers } from "./dom.js";

const STATUS_INTERVAL_MS = 1000;
const HISTORY_S = 60;

const formatLatency = (latencyMs) => (latencyMs === null ? "–" : `${latencyMs.toFixed(0)} ms`);
const formatCount = (count) => BigInt(count).toLocaleString("en-US");

async function refreshStatus() {
  const status = await getJson("status");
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

function renderCommittee(name, memberCount, signers, proposer) {
  const getClassName = (index) =>
    index === proposer ? "proposer" : signers.has(index) ? "signer" : "";
  renderMembers(getElement(name.toLowerCase()), memberCount, getClassName);
  getElement(`${name.toLowerCase()}-caption`).textContent =
    `${name}: ${signers.size} of ${memberCount} signed`;
}

function renderValidators(validatorCount, block) {
  const isSigner = (index) =>
    (parseInt(block.signer_bitmap.slice(2 * (index >> 3), 2 * (index >> 3) + 2), 16) >>
      (index % 8)) &
    1;
  const signers = new Set([...Array(validatorCount).keys()].filter(isSigner));
  renderCommittee("Validators", validatorCount, signers, block.proposer);
}

/** Shows the signers of the last certificate in the block `height`, or no signer without one. */
async function refreshMatchers(height) {
  const run = height && (await getJson(`blocks/${height}`)).batch_runs.at(-1);
  const epochs = (await getJson("epochs")).filter(({ status }) => status !== null);
  const { members } = epochs.find(({ epoch }) => epoch === run?.epoch) ?? epochs.at(-1);
  renderCommittee("Matchers", members.length, new Set(run?.certificate.signers));
}

function renderThroughput(fillCounts, lastSecond) {
  const counts = Array.from(
    { length: HISTORY_S },
    (_, index) => fillCounts.get(lastSecond - HISTORY_S + index) ?? 0,
  );
  const createBar = (count) => {
    const bar = createSpan("");
    bar.style.height = `${(100 * count) / Math.max(1, ...counts)}%`;
    return bar;
  };
  getElement("throughput").replaceChildren(...counts.map(createBar));
}

export async function showCluster(stream) {
  startPolling(refreshStatus, STATUS_INTERVAL_MS);
  const validatorCount = (await waitForJson("validators")).length;
  const fillCounts = new Map();
  let lastBlock, lastReceiptHeight;
  const getSecond = (block) => Math.floor(block.time_us / 1e6);
  const scheduleRender = createScheduler(() => {
    renderValidators(validatorCount, lastBlock);
    renderThroughput(fillCounts, getSecond(lastBlock));
  });
  const addBlock = (block) => {
    const second = getSecond(block);
    fillCounts.set(second, (fillCounts.get(second) ?? 0) + block.fill_count);
    if (fillCounts.size > HISTORY_S + 1) fillCounts.delete(fillCounts.keys().next().value);
    if (block.receipt_count > 0) lastReceiptHeight = block.height;
    lastBlock = block;
    scheduleRender();
  };
  const { blocks } = await waitForJson("blocks?limit=1000");
  blocks.forEach(addBlock);
  stream.subscribe("blocks", (_, block) => addBlock(block), { after: lastBlock?.height });
  startPolling(() => refreshMatchers(lastReceiptHeight), STATUS_INTERVAL_MS);
}
