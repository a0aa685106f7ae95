// An account with an automatic lock keeps its funds locked, so its payment first unlocks its amount.
//
// A payment leaves available funds to the concurrent payment that has unlocked them, and takes only
// idle ones. Its ledger key and the owner key determine the unlock's `request_id`, so repetitions
// share one unlock, and no trading key can take that ID.

import type { Chain } from "./chain.js";
import { RequestExpiredError, type TransactionFailedError } from "./errors.js";
import { type CallOptions, getRemainingMs } from "./gateway/gateways.js";
import { AccountSettings } from "./gateway/views.js";
import { type Hex, decode, u64 } from "./protocol/borsh.js";
import { computeCommitment } from "./protocol/destinations.js";
import type { SigningKey } from "./protocol/signing.js";
import type { FundsAction } from "./receipts.js";
import { sleep } from "./timers.js";

/** Other clients, such as those of release 0.4.0, can spend the funds that a payment has unlocked. */
const MAX_UNLOCK_COUNT = 8;
/** Available funds are idle if this many further samples are equal. */
const IDLE_SAMPLE_COUNT = 10;
const SAMPLE_INTERVAL_MS = 200;

interface Debit {
  signer: SigningKey;
  account: number;
  asset: number;
  amount: bigint;
}

/** A transaction that is about to be sent. */
interface Attempt {
  key: Hex;
  failureCount: number;
  /** Reads whether `key` is still unused. */
  canExecute: (options: CallOptions) => Promise<boolean>;
}

/** Returns whether the unlock has settled. */
type SubmitUnlock = (
  action: FundsAction,
  requestId: bigint,
  options: CallOptions,
) => Promise<boolean>;

/** Unlocks the funds of one call. */
export class Unlocker {
  #retryCount = 0;
  /** Set once the funds that the payment lacks could not be unlocked. */
  #failure?: { cause?: unknown };

  constructor(
    private readonly chain: Chain,
    private readonly debit: Debit,
    private readonly submitUnlock: SubmitUnlock,
  ) {}

  /** Returns whether the lock is automatic, so that time may have passed. It takes at most half of
   * the call's time, because the payment may succeed without it. */
  async unlockFunds({ key, failureCount, canExecute }: Attempt, options: CallOptions) {
    if (options.deadlineMs !== undefined)
      options = { ...options, deadlineMs: performance.now() + getRemainingMs(options) / 2 };
    const { signer, account, asset } = this.debit;
    let isUsable = false;
    try {
      if (!(await this.#hasAutomaticLock(options))) return false;
      const available = await this.#readAvailable(options);
      // The available funds of a later attempt may be those that an earlier one has unlocked.
      isUsable = failureCount > 0 || (await this.#isIdle(available, options));
      const amount = BigInt(this.debit.amount) - (isUsable ? available : 0n);
      if (amount <= 0n || !(await canExecute(options))) return true;
      // No withdrawal has an empty destination, so no block shows this commitment.
      const salt = { type: "key", idempotency_key: key } as const;
      const withdrawal = { account, asset, destination: "", salt };
      const secret = computeCommitment(signer, this.chain.verifier.chainId, withdrawal);
      const requestId = decode(u64, secret.slice(0, 16));
      const action = { type: "unlock", asset, amount } as const;
      if (!(await this.submitUnlock(action, requestId, options)) && isUsable) this.#failure = {};
    } catch (cause) {
      if (isUsable && !(cause instanceof RequestExpiredError)) this.#failure = { cause };
    }
    return true;
  }

  /** Returns whether the payment may succeed after a further unlock. */
  async canRetry(failure: TransactionFailedError, options: CallOptions) {
    if (failure.reason !== "insufficient_funds") return false;
    if (this.#failure) Object.assign(failure, this.#failure);
    if (this.#failure || this.#retryCount++ === MAX_UNLOCK_COUNT) return false;
    return this.#hasAutomaticLock(options).catch(() => false);
  }

  async #hasAutomaticLock(options: CallOptions) {
    const path = `accounts/${this.debit.account}/settings`;
    const settings = await this.chain.gateways.read(path, AccountSettings, options);
    return settings.has_automatic_lock === true;
  }

  /** It waits for the matchers, since the funds may have arrived in the newest block. */
  async #readAvailable(options: CallOptions) {
    const { balances } = await this.chain.readLedgerAccount(this.debit.account, options);
    return balances.find(({ asset }) => asset === Number(this.debit.asset))?.available ?? 0n;
  }

  /** A concurrent payment spends the funds that it has unlocked within these samples. */
  async #isIdle(available: bigint, options: CallOptions) {
    for (let index = 0; index < IDLE_SAMPLE_COUNT && available > 0n; index++) {
      if (getRemainingMs(options) < SAMPLE_INTERVAL_MS) break;
      await sleep(SAMPLE_INTERVAL_MS, options.signal);
      if ((await this.#readAvailable(options)) !== available) return false;
    }
    return true;
  }
}
