import { parse } from "lossless-json";
import { CodecError } from "../errors.js";
import * as borsh from "./borsh.js";
import { bytes32, bytes48, bytes96, list, string, struct, u16, u32, u64 } from "./borsh.js";

export const PROTOCOL_VERSION = 1;

export const Member = struct({
  node_key: bytes32,
  bls_key: bytes96,
  proof_of_possession: bytes48,
  peer_address: string,
  client_address: string,
});
export type Member = borsh.Infer<typeof Member>;

export const MatcherSet = struct({ epoch: u64, members: list(Member) });
export const GovernanceKeys = struct({ keys: list(bytes32), threshold: u16 });

export const Genesis = struct({
  protocol_version: u16,
  chain_name: string,
  timestamp: u64,
  parameters: struct({
    receipt_ttl_us: u64,
    max_clock_step_us: u64,
    max_fee_rate_ppm: u32,
    fee_account: u32,
    receipt_batch_interval_us: u64,
    max_unresolved_receipts: u64,
    max_open_orders_per_account: u32,
    result_retention_us: u64,
    checkpoint_interval_us: u64,
    checkpoint_delay_us: u64,
  }),
  governance: GovernanceKeys,
  validators: list(Member),
  matchers: MatcherSet,
  state_root: bytes32,
});
export type Genesis = borsh.Infer<typeof Genesis>;

/** Decodes a Borsh `GenesisHeader`. */
export function decodeGenesis(input: borsh.Hex | Uint8Array): Genesis {
  const genesis = borsh.decode(Genesis, input);
  if (genesis.protocol_version !== PROTOCOL_VERSION)
    throw new CodecError(`protocol_version ${genesis.protocol_version} is unsupported`);
  return genesis;
}

/** Parses the text of `genesis.json`. Get that file from the operators, not from a gateway. */
export function parseGenesis(text: string): Genesis {
  try {
    return decodeGenesis(borsh.encode(Genesis, parse(text.trim(), null, BigInt) as Genesis));
  } catch (cause) {
    throw new CodecError(`genesis.json is invalid: ${(cause as Error).message}`, { cause });
  }
}
