// What a client knows about the chain: its verifier, its clocks, its rules and its own last writes.

import { BexleyError } from "./errors.js";
import {
  type CallOptions,
  FAILOVER_TIMEOUT_MS,
  Gateways,
  getRemainingMs,
} from "./gateway/gateways.js";
import { list } from "./gateway/json.js";
import { Account, Encoded, Rules, type Status, getBookGeneration } from "./gateway/views.js";
import { Verifier, type VerifierOptions } from "./proofs/verifier.js";
import type { Tier } from "./protocol/blocks.js";
import type { Genesis } from "./protocol/genesis.js";

/** The first with sessions and idempotency keys. */
export const SESSION_RULES_VERSION = 4;
/** The first in which an owner's command expires. */
const DEFAULT_MIN_RULES_VERSION = 2;
const MAX_STATUS_AGE_MS = 10_000;
/** A larger change of the local time against the monotonic one is a correction, or a suspension. */
const MAX_CLOCK_DRIFT_US = 1_000_000n;
/** A smaller lead over the local clock leaves a request most of its lifetime. */
const MAX_UNPROVEN_LEAD_US = 2_000_000n;

export interface ClientOptions extends Omit<VerifierOptions, "fetchHandovers"> {
  /** The gateways, in the order in which to try them. */
  urls: string[];
  genesis: Genesis;
  /** How long a call may take, with its retries of temporary errors. The default is 30,000. */
  timeoutMs?: number;
  /** A version that the chain is known to have. No proof shows the version, and a gateway that
   * understates it would obtain requests without a session. */
  minRulesVersion?: number;
}

const getLocalTime = () => BigInt(Date.now()) * 1000n;
/** It counts from an arbitrary time, and no correction of the device's clock moves it. */
const getMonotonicTime = () => BigInt(Math.round(performance.now() * 1000));
const isOld = (readAtMs: number) => Math.abs(Date.now() - readAtMs) > MAX_STATUS_AGE_MS;
export const getMax = (left: bigint, right: bigint) => (left > right ? left : right);
export const getMin = (left: bigint, right: bigint) => (left < right ? left : right);

export class Chain {
  readonly genesis: Genesis;
  readonly verifier: Verifier;
  readonly gateways: Gateways;
  /** Reads wait for these heights, which include the client's writes. */
  minHeight = 0n;
  minLogHeight = 0n;
  /** The highest that a gateway has reported, since none is ever undone. */
  rulesVersion: number;
  /** Until a gateway has reported the version, or the matchers have refused a session header. */
  isRulesVersionUnknown = true;
  /** That of the selected gateway's last status. */
  bookGeneration = 0;
  /** The local time minus the monotonic time, at the last status. */
  #localOffset = getLocalTime() - getMonotonicTime();
  /** Each chain's time minus the monotonic time. */
  #clockOffsets: Record<Tier, bigint> = {
    settlement: this.#localOffset,
    order_log: this.#localOffset,
  };
  /** The same for the last proven times. */
  #proof = { settlement: 0n, order_log: 0n, readAtMs: 0 };
  #provenHeight = 0n;
  #statusReadAtMs = 0;
  #refresh?: Promise<unknown>;

  constructor({ urls, genesis, timeoutMs = 30_000, minRulesVersion, ...options }: ClientOptions) {
    const fetchHandovers = async (epoch: bigint) => {
      const page = await this.gateways.read(`validators/handovers/${epoch}`, list(Encoded));
      return page.map(({ borsh }) => borsh);
    };
    this.genesis = genesis;
    this.verifier = new Verifier(genesis, { ...options, fetchHandovers });
    this.gateways = new Gateways(urls, this.verifier.chainId, timeoutMs);
    this.rulesVersion = minRulesVersion ?? DEFAULT_MIN_RULES_VERSION;
  }

  /** Returns the time from which to compute an expiry on that chain. */
  getTime(tier: Tier): bigint {
    // The monotonic clock stops while the device is suspended.
    if (this.#hasClockStepped() && this.#statusReadAtMs) void this.refreshStatus({});
    return getMonotonicTime() + this.#clockOffsets[tier];
  }

  #hasClockStepped() {
    const drift = getLocalTime() - getMonotonicTime() - this.#localOffset;
    return getMax(drift, -drift) > MAX_CLOCK_DRIFT_US;
  }

  /** Starts `timeoutMs` after the check of the genesis keys, which is local and can take longer. */
  async startVerifyingCall<T extends CallOptions>(options: T): Promise<T> {
    await this.verifier.getValidatorEpoch();
    return this.gateways.addDeadline(options);
  }

  /** Selects a gateway, and adopts its book generation, clocks and rules. */
  readStatus(options: CallOptions = {}): Promise<Status> {
    return this.gateways.retryCall(async (options) => {
      const status = await this.gateways.selectGateway(options);
      this.bookGeneration = Math.max(status.book_generation, getBookGeneration(this.minLogHeight));
      await this.#adoptClocks(status, options);
      // A cancel must work while the gateway cannot read its ledger.
      await this.readRules({ ...options, timeoutMs: 0 }).catch(ignoreBexleyError);
      this.#statusReadAtMs = Date.now();
      return status;
    }, options);
  }

  async readRules(options: CallOptions) {
    if (this.rulesVersion >= SESSION_RULES_VERSION) return;
    const { rules_version } = await this.gateways.read("rules", Rules, options);
    this.rulesVersion = Math.max(this.rulesVersion, rules_version);
    this.isRulesVersionUnknown = false;
  }

  /** Reads the status unless the last one is recent. */
  async refreshOldStatus(options: CallOptions) {
    if (this.#refresh || isOld(this.#statusReadAtMs) || this.#hasClockStepped())
      await this.refreshStatus(options);
  }

  /** After a failure it keeps the last values, which may still serve for a cancel. */
  refreshStatus(options: CallOptions): Promise<unknown> {
    const timeoutMs = (this.gateways.count > 1 ? 2 : 1) * FAILOVER_TIMEOUT_MS;
    this.#refresh ??= this.readStatus({ timeoutMs: 0, signal: AbortSignal.timeout(timeoutMs) })
      .catch(() => {})
      .finally(() => (this.#refresh = undefined));
    const remainingMs = getRemainingMs(options);
    if (remainingMs >= timeoutMs) return this.#refresh;
    let timer: ReturnType<typeof setTimeout>;
    const deadline = new Promise((resolve) => (timer = setTimeout(resolve, remainingMs)));
    return Promise.race([this.#refresh, deadline]).finally(() => clearTimeout(timer));
  }

  /** It does not wait for the client's requests, so it works without the matchers. */
  readLedgerAccount(account: number, options: CallOptions) {
    return this.gateways.read(`accounts/${account}?min_height=${this.minHeight}`, Account, options);
  }

  /** A device's clock is often wrong, so the gateway's applies. A later time needs a proof, or a
   * false gateway could obtain requests that are valid much later. */
  async #adoptClocks(status: Status, options: CallOptions) {
    const [localTime, monotonicTime] = [getLocalTime(), getMonotonicTime()];
    const claimed = {
      settlement: getMax(status.server_time_us, status.settlement_time_us),
      order_log: getMax(status.server_time_us, status.log_time_us),
    };
    const maxLead = getMax(claimed.settlement, claimed.order_log) - localTime;
    if (maxLead > MAX_UNPROVEN_LEAD_US && isOld(this.#proof.readAtMs)) {
      this.#proof = { settlement: 0n, order_log: 0n, readAtMs: 0 };
      await this.#proveClocks(options).catch(ignoreBexleyError);
    }
    this.#localOffset = localTime - monotonicTime;
    for (const tier of ["settlement", "order_log"] as const) {
      const provenOffset = getMax(this.#proof[tier], this.#proof.settlement);
      this.#clockOffsets[tier] = getMin(
        claimed[tier] - monotonicTime,
        getMax(this.#localOffset, provenOffset) + MAX_UNPROVEN_LEAD_US,
      );
    }
  }

  /** Returns a height that a final block has reached, as recent as a gateway can prove. */
  async proveHeight(options: CallOptions): Promise<bigint> {
    await this.#proveClocks(options).catch(ignoreBexleyError);
    return getMax(this.#provenHeight, this.minHeight);
  }

  async #proveClocks(options: CallOptions) {
    const { borsh } = await this.gateways.callOnce("time/proof", Encoded, options);
    const monotonicTime = getMonotonicTime();
    const { settlement, order_log, height } = await this.verifier.verifyTimeProof(borsh);
    this.#provenHeight = getMax(this.#provenHeight, height);
    this.#proof = {
      settlement: settlement - monotonicTime,
      order_log: order_log - monotonicTime,
      readAtMs: Date.now(),
    };
  }
}

function ignoreBexleyError(error: unknown) {
  if (!(error instanceof BexleyError)) throw error;
}
