// Checks the gateway's record of a final fill against its proof.

import { ProofError } from "./vendor/bexley.js";

/** @type {(keyof Fill & keyof VerifiedFill)[]} */
const PROVEN_FIELDS = [
  "id",
  "status",
  "height",
  "price_ticks",
  "quantity_lots",
  "taker_side",
  "taker_account",
  "taker_fee_ppm",
  "maker_account",
  "maker_fee_ppm",
];

/** Throws `ProofError` if they differ.
 * @param {Fill} claimed @param {VerifiedFill} verified */
export function compareFills(claimed, verified) {
  const name = PROVEN_FIELDS.find((name) => String(claimed[name]) !== String(verified[name]));
  if (name) throw new ProofError(`the proof has ${name} ${verified[name]}, not ${claimed[name]}`);
  return verified;
}
