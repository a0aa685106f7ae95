// The encodings and signatures against docs/protocol-vectors.json.

import assert from "node:assert/strict";
import { test } from "node:test";

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { CodecError, SigningKey, Verifier, createPlaceAction, parseGenesis } from "bexley";

import { deriveIdempotencyKey } from "../dist/payments.js";
import { decode, encode, encodeHex } from "../dist/protocol/borsh.js";
import { computeCommitment } from "../dist/protocol/destinations.js";
import { Genesis } from "../dist/protocol/genesis.js";
import { computeMerkleRoot, hashValue } from "../dist/protocol/hashes.js";
import { listFills } from "../dist/protocol/receipts.js";
import { Request } from "../dist/protocol/requests.js";
import { createMessage } from "../dist/protocol/signing.js";
import * as transactions from "../dist/protocol/transactions.js";
import { Session } from "../dist/session.js";
import { readText } from "./support.js";

const { ExecutedTransaction, KeyedCommand, OwnerCommand, Transaction, isDecisive } = transactions;
const vectors = JSON.parse(readText("../../../docs/protocol-vectors.json"));
const genesisText = JSON.stringify(vectors.genesis.value);
const NOW = 1_800_000_000_000_000n;
const expires_at = NOW + 10_000_000n;
const ACTIONS = [
  { type: "cancel_all", market: 0 },
  {
    type: "place",
    client_order_id: 7n,
    market: 0,
    side: "sell",
    time_in_force: { type: "good_till_time", expires_at },
    self_trade_mode: "cancel_both",
    price_ticks: 100_000n,
    quantity_lots: 25n,
  },
];

const createRequest = (actions, { public_key } = vectors.request) => ({
  book_generation: 0,
  account: 1,
  public_key,
  request_id: 9n,
  expires_at,
  actions,
});

function checkSignature(vector, domain, payload, chainId = vectors.chain_id) {
  const key = new SigningKey(vector.seed);
  assert.equal(key.publicKey, vector.public_key);
  assert.equal(bytesToHex(createMessage(domain, chainId, payload)), vector.message);
  assert.equal(key.signPayload(domain, chainId, payload), vector.signature);
}

test("encodes the genesis, and computes its chain ID", () => {
  const genesis = parseGenesis(`\ufeff${genesisText}`);
  assert.equal(encodeHex(Genesis, genesis), vectors.genesis.borsh);
  assert.equal(new Verifier(genesis).chainId, vectors.chain_id);
});

test("reads a genesis integer above 2^53 exactly, and refuses an invalid file", () => {
  const replace = (name, value) => genesisText.replace(new RegExp(`"${name}":\\d+`), value);
  const text = replace("timestamp", `"timestamp":${2n ** 64n - 1n}`);
  assert.equal(parseGenesis(text).timestamp, 2n ** 64n - 1n);
  for (const invalid of [
    replace("timestamp", `"timestamp":${2n ** 64n}`),
    replace("timestamp", `"timestamp":1,"timestamp":2`),
    replace("protocol_version", `"protocol_version":2`),
    "{}",
    "",
  ])
    assert.throws(() => parseGenesis(invalid), CodecError);
});

test("signs a request", () => {
  checkSignature(vectors.request, "request", encode(Request, createRequest(ACTIONS)));
});

test("signs a request of a session", () => {
  const vector = vectors.session_request.request;
  const actions = [
    ...ACTIONS,
    { type: "schedule_session_cancel", trigger_at: expires_at },
    { type: "fence_account" },
    { type: "suspend_key", public_key: vector.public_key, next_nonce: 4n },
    { type: "session", session_id: 11n, sequence: NOW, floor: NOW - 1n, requires_switch: true },
  ];
  const request = createRequest(actions, vector);
  checkSignature(vector, "request", encode(Request, request));
  assert.deepEqual(decode(Request, encode(Request, request)), request);
});

test("signs an order with options, and refuses a misspelled one", () => {
  const { type, ...order } = ACTIONS[1];
  const trigger = { direction: "below", price_ticks: 95_000n };
  const action = createPlaceAction({ ...order, trigger, oco_with: 5n, max_quote_atoms: 100n });
  checkSignature(vectors.options_request, "request", encode(Request, createRequest([action])));
  assert.deepEqual(createPlaceAction(order), { type, ...order });
  assert.throws(() => createPlaceAction({ ...order, triger: trigger }), /no field triger/);
});

test("refuses a value that it would have to round or to guess", () => {
  const encodeAction = (action) => encode(Request, createRequest([action]));
  for (const client_order_id of [-1n, 2n ** 64n, 2 ** 53, 1.5, true, "1", null, undefined]) {
    const action = { type: "cancel", client_order_id, market: 0 };
    assert.throws(() => encodeAction(action), /CodecError: client_order_id is/);
  }
  for (const action of [
    { type: "cancel_all", markt: 0 },
    { type: "unknown", index: 0, body: "" },
    { type: "cancell" },
    { ...ACTIONS[1], side: "SELL" },
    { ...ACTIONS[1], time_in_force: "ioc" },
  ])
    assert.throws(() => encodeAction(action), CodecError);
  assert.throws(
    () => new SigningKey("secret"),
    /^CodecError: the key is not a hexadecimal string$/,
  );
});

test("decodes every transaction, and signs an owner's command", () => {
  for (const { transaction, digest } of [
    ...vectors.transactions,
    vectors.keyed_commands.lease_proposal,
  ])
    assert.equal(
      hashValue("transaction", Transaction, decode(Transaction, transaction.borsh)),
      digest,
    );
  const operation = { type: "lock", asset: 0, amount: 5000n, lock_deadline: 900_000_000n };
  const payload = encode(OwnerCommand, { account: 1, nonce: 0n, expires_at: null, operation });
  checkSignature(vectors.transactions[1].signatures[0], "ownerCommand", payload);
});

test("decodes and signs the keyed commands", () => {
  const refusals = [];
  for (const { transaction, outcome, signatures } of vectors.keyed_commands.commands) {
    const executed = decode(ExecutedTransaction, transaction.borsh + outcome.borsh);
    const { command } = executed.transaction;
    const [{ operation }] = Object.values(transaction.value.keyed.command.operation);
    const expectedType = typeof operation === "string" ? operation : Object.keys(operation)[0];
    assert.equal(command.terms.operation.type, expectedType);
    const payload = encode(KeyedCommand, command);
    checkSignature(signatures[0], "keyedCommand", payload, vectors.keyed_commands.chain_id);
    if (!isDecisive(executed)) refusals.push(executed.outcome.error.type);
  }
  assert.deepEqual(refusals, ["already_executed", "idempotency_key_conflict"]);
});

const UNKNOWN = "c803000000616263";
const OWNER_COMMAND = `01${"00".repeat(12)}${UNKNOWN}${"00".repeat(96)}`;

test("skips a later release's variant, and takes its error as no outcome", () => {
  for (const [outcome, isExpectedDecisive] of [
    [`01${UNKNOWN}`, true],
    [`00${UNKNOWN}`, false],
    [`000b${UNKNOWN}`, false],
    ["000400000000", false],
    ["000401000000", true],
  ]) {
    const executed = decode(ExecutedTransaction, OWNER_COMMAND + outcome);
    assert.equal(encodeHex(ExecutedTransaction, executed), OWNER_COMMAND + outcome);
    assert.equal(isDecisive(executed), isExpectedDecisive);
  }
  for (const frame of ["090100000000", "0901000000", "0800000000"])
    assert.throws(() => decode(Request, `${"00".repeat(56)}01000000${frame}`), CodecError);
});

test("has the protocol's error codes", () => {
  const [table] = /(?<=enum ErrorCode \{)[^}]*/.exec(readText("../../../docs/protocol.md"));
  const codes = [...table.matchAll(/(\d+) ([A-Z]\w+)/g)];
  assert.ok(codes.length >= 64);
  for (const [, index, name] of codes) {
    const code = bytesToHex(Uint8Array.of(index)) + (index >= 52 ? "00000000" : "");
    const { error } = decode(ExecutedTransaction, `${OWNER_COMMAND}000b${code}`).outcome;
    assert.equal(error.code.type.replaceAll("_", ""), name.toLowerCase());
  }
});

test("computes the Merkle roots", () => {
  for (const { leaves, paths, root } of vectors.merkle_trees)
    leaves.forEach((leaf, index) => assert.equal(computeMerkleRoot(paths[index], leaf), root));
});

test("reads a receipt with a rebate and a long varint, and no malformed one", () => {
  const createReceipt = (makerPpm) =>
    `00000081 00${makerPpm}05 01 01020304010607`.replaceAll(" ", "");
  const [{ fill_sequence, maker_fee_ppm, taker_side }] = listFills(createReceipt("ffffffff0f"));
  assert.deepEqual([fill_sequence, maker_fee_ppm, taker_side], [1n, -1, "sell"]);
  for (const makerPpm of ["ffffffff10", "808080808000", "0000", ""])
    assert.deepEqual(listFills(createReceipt(makerPpm)), []);
});

test("derives the idempotency keys and a destination's commitments", () => {
  const { text, keys } = vectors.idempotency_keys;
  keys.forEach((key, index) => assert.equal(deriveIdempotencyKey(text, index), key));
  const vector = vectors.encrypted_destination;
  for (const { salt: saltHex, commitment } of vector.cases) {
    const salt = saltHex.startsWith("00")
      ? { type: "nonce", nonce: BigInt(hexToBytes(saltHex)[1]) }
      : { type: "key", idempotency_key: saltHex.slice(2) };
    const key = new SigningKey(vector.owner_seed);
    assert.equal(computeCommitment(key, vectors.chain_id, { ...vector, salt }), commitment);
  }
});

test("a session's floor stays at its oldest pending order, also after the clock steps back", () => {
  const session = new Session();
  const start = (now, hasOrder) => {
    const position = session.reservePosition(hasOrder);
    return { position, ...session.createHeader(position, now, false) };
  };
  const getOffsets = ({ sequence, floor }) => [sequence - NOW, floor - NOW];
  const [first, cancel, second] = [start(NOW, true), start(NOW, false), start(NOW - 5n, true)];
  assert.deepEqual([first, cancel, second].flatMap(getOffsets), [0n, 0n, 1n, 0n, 2n, 0n]);
  session.finishRequest(first.position);
  assert.deepEqual(getOffsets(start(NOW + 9n, false)), [9n, 2n]);
  assert.deepEqual(getOffsets(start(NOW - 70_000_000n, true)), [-70_000_000n, -70_000_000n]);
});
