// Validators refuse these arguments without a block, so nothing would prove the failure later.

import { CodecError } from "../errors.js";
import type { Deposit, Operation } from "../payments.js";
import { encode, string } from "./borsh.js";
import { INVISIBLE_CHARACTER, checkDestination } from "./destinations.js";

const MAX_LIMIT_COUNT = 16;
const MAX_REFERENCE_BYTES = 128;

function checkPositive(name: string, value: bigint) {
  if (Number(value) === 0) throw new CodecError(`${name} is ${value}; expected at least 1`);
}

export function checkOperation(operation: Operation) {
  switch (operation.type) {
    case "withdraw":
      checkDestination(operation.destination);
      return checkPositive("amount", operation.amount);
    case "transfer":
      return checkPositive("amount", operation.amount);
    case "set_cancel_after_closure":
      if (operation.timeout_us !== null) checkPositive("timeout_us", operation.timeout_us);
      return;
    case "create_subaccount":
      if (/^[a-z0-9_-]{1,32}$/.test(operation.name)) return;
      throw new CodecError("name must have 1 to 32 of the characters a-z, 0-9, - and _");
    case "add_trading_key": {
      const markets = operation.limits?.map(({ market }) => Number(market));
      if (markets?.length === 0) throw new CodecError("limits is empty; null permits every market");
      if (markets && (markets.length > MAX_LIMIT_COUNT || new Set(markets).size < markets.length))
        throw new CodecError(`limits must name at most ${MAX_LIMIT_COUNT} markets, each once`);
    }
  }
}

/** Refuses a `text` that looks like another key, such as one that ends with a carriage return. */
export function checkIdempotencyKey(text: string) {
  if (INVISIBLE_CHARACTER.test(text) || text !== text.trim())
    throw new CodecError(
      `idempotencyKey ${JSON.stringify(text)} has an invisible character, or starts or ends with` +
        " whitespace",
    );
}

export function checkDeposit(deposit: Deposit) {
  const { amount, reference } = deposit;
  if ("account" in deposit && "owner_key" in deposit)
    throw new CodecError("a deposit has account or owner_key, not both");
  checkPositive("amount", amount);
  if (!reference) return;
  if (encode(string, reference).length - 4 > MAX_REFERENCE_BYTES)
    throw new CodecError(`reference has more than ${MAX_REFERENCE_BYTES} bytes`);
  if (INVISIBLE_CHARACTER.test(reference))
    throw new CodecError("reference has a control character or an invisible one");
}
