// A call takes a snapshot of its arguments before it first waits, because the caller may reuse them.
// It refuses a field that no signature would cover.

import { CodecError } from "../errors.js";
import type { CallOptions } from "../gateway/gateways.js";
import type { Deposit, Operation } from "../payments.js";
import { type Codec, bool, decode } from "./borsh.js";
import { OwnerOperation } from "./transactions.js";

const CALL_OPTION_NAMES = ["signal", "timeoutMs", "deadlineMs", "onRetry"];
const DEPOSIT_FIELD_NAMES = ["asset", "amount", "reference", "account", "owner_key"];
/** A program may spread a whole order or key into these. A refusal would leave that active. */
const REMOVAL_TYPES: unknown[] = ["cancel", "revoke_trading_key"];

const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null;

function checkFieldNames(value: object, name: string, knownNames: string[]) {
  for (const [field, item] of Object.entries(value))
    if (item !== undefined && !knownNames.includes(field))
      throw new CodecError(`${name} has no field ${field}`);
}

function checkEncodedFields(value: unknown, decoded: unknown, name: string) {
  if (!isObject(value) || !isObject(decoded) || REMOVAL_TYPES.includes(decoded.type)) return;
  checkFieldNames(value, String(decoded.type ?? name), Object.keys(decoded));
  for (const field in decoded) checkEncodedFields(value[field], decoded[field], field);
}

/** Returns what `codec` encodes of `value`, which must be all of it. */
export function snapshotValue<T>(codec: Codec<unknown>, value: T, name: string): T {
  const decoded = decode(codec, codec.write(value, name));
  checkEncodedFields(value, decoded, name);
  return decoded as T;
}

export function snapshotOperation(operation: Operation): Operation {
  const copyFields = (fields: object) =>
    snapshotValue(OwnerOperation, { ...fields, type: operation.type }, "operation") as Operation;
  if (operation.type === "withdraw") {
    const { allow_public = false, ...fields } = operation;
    bool.write(allow_public, "allow_public");
    return { ...copyFields(fields), allow_public } as Operation;
  }
  if (operation.type !== "lock" && operation.type !== "set_lock_deadline")
    return copyFields(operation);
  if ("lock_deadline" in operation)
    throw new CodecError(`${operation.type} takes duration_us, and has no field lock_deadline`);
  const { duration_us, ...fields } = operation;
  return { ...copyFields({ ...fields, lock_deadline: 0n }), duration_us } as Operation;
}

export function snapshotDeposit(deposit: Deposit): Deposit {
  checkFieldNames(deposit, "a deposit", DEPOSIT_FIELD_NAMES);
  return { ...deposit };
}

/** A call that ignored an option such as `idempotencyKey` could execute twice. */
export function snapshotOptions<T extends CallOptions>(options: T, ...ownNames: string[]): T {
  const copy = { ...options };
  checkFieldNames(copy, "options", [...CALL_OPTION_NAMES, ...ownNames]);
  return copy;
}
