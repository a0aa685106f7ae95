// The account's balances, open orders and fills.

import { client, getJson } from "./api.js";
import { createRow, getElement, renderTable, setLink, setText } from "./dom.js";
import { createAccountColumns, showFills } from "./fills.js";
import { showOrders } from "./orders.js";
import { startPolling } from "./polling.js";
import { Unit, convertLedgerTime, formatTime } from "./units.js";

const MIN_BALANCE_DECIMALS = 3;
const FIRST_RULES_VERSION_WITH_AUTOMATIC_LOCKS = 4;

/** Returns the atoms that a new order or an unlock can use.
 * @param {Record<"locked" | "reserved" | "pending", Uint64 | bigint>} balance */
export function getTradableAtoms({ locked, reserved, pending }) {
  const atoms = BigInt(locked) - BigInt(reserved) - BigInt(pending);
  return atoms > 0n ? atoms : 0n;
}

/** @param {HTMLElement} table @param {Account} account @param {Catalog} catalog */
export function renderBalances(table, { balances, log_height }, catalog) {
  /** @param {Balance} balance */
  const createBalanceRow = (balance) => {
    const asset = catalog.assets[balance.asset];
    const held = BigInt(balance.reserved) + BigInt(balance.pending);
    const amounts = [getTradableAtoms(balance), held, balance.available].map((atoms) =>
      Unit.forAsset(asset).formatTrimmed(atoms, MIN_BALANCE_DECIMALS),
    );
    // Without the order log, the gateway reports 0 for reserved and pending.
    if (log_height === "0") amounts.fill("unknown", 0, 2);
    return createRow([asset.symbol, ...amounts]);
  };
  const headings = ["Asset", "Tradable", "Reserved", "Unlocked"];
  renderTable(table, headings, balances.map(createBalanceRow));
}

/** Returns the account, whose assets `catalog` then lists, and when its lock ends.
 * @param {string} path @param {Catalog} catalog @param {AbortSignal} signal */
export async function fetchAccount(path, catalog, signal) {
  /** @type {[Account, Status]} */
  const [account, status] = await Promise.all([getJson(path, signal), getJson("status", signal)]);
  const { balances, lock_deadline_ledger_us: deadline } = account;
  if (balances.some(({ asset }) => asset >= catalog.assets.length)) await catalog.refreshListings();
  signal.throwIfAborted();
  const endUs = convertLedgerTime(deadline, status.ledger_clock_us, status.settlement_time_us);
  const hasLock = balances.some(({ locked }) => locked !== "0");
  return { ...account, lockText: hasLock ? `Locked until about ${formatTime(endUs)}` : "" };
}

export function clearAccount() {
  for (const id of ["account-name", "balances", "lock-deadline", "orders", "fills"])
    getElement(id).replaceChildren();
  setLink("older-fills");
}

/** @param {Account} view @param {AbortSignal} signal @returns {Promise<LockState>} */
async function fetchLockState({ account, balances }, signal) {
  /** @param {"available" | "locked"} column */
  const hasFunds = (column) => balances.some((balance) => balance[column] !== "0");
  const settings = await client.getAccountSettings(account, { signal, timeoutMs: 0 });
  const hasAutomaticLock = Boolean(settings.has_automatic_lock);
  const needsLock =
    !hasFunds("locked") &&
    hasFunds("available") &&
    (await getJson("rules", signal)).rules_version >= FIRST_RULES_VERSION_WITH_AUTOMATIC_LOCKS;
  return { hasAutomaticLock, hasLock: hasAutomaticLock || hasFunds("locked"), needsLock };
}

/** @param {PanelContext} context @param {number} account @param {Trader | undefined} trader
 * @param {(state: LockState) => void} onLockState */
export function showAccount(context, account, trader, onLockState) {
  const { catalog, signal } = context;
  const refreshBalances = async () => {
    const view = await fetchAccount(`accounts/${account}`, catalog, signal);
    renderBalances(getElement("balances"), view, catalog);
    const state = await fetchLockState(view, signal);
    signal.throwIfAborted();
    setText(
      getElement("lock-deadline"),
      state.hasAutomaticLock ? "Locked automatically" : view.lockText,
    );
    onLockState(state);
  };
  startPolling(getElement("balances"), refreshBalances, signal);
  setLink("older-fills", `accounts/${account}`);
  showOrders(context, account, trader);
  showFills(context, {
    table: getElement("fills"),
    source: { account },
    columns: createAccountColumns(account),
  });
}
