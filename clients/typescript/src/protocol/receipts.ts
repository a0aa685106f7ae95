// A receipt is the protocol's only value in Postcard.

import { CodecError } from "../errors.js";
import { type Hex, type Reader, decode, u8 } from "./borsh.js";
import { Side } from "./requests.js";

export type ReceiptFill = ReturnType<typeof readFills>[number];

function readVarint(reader: Reader, bitCount: bigint): bigint {
  let value = 0n;
  for (let shift = 0n; shift < bitCount; shift += 7n) {
    const byte = u8.read(reader);
    value |= BigInt(byte & 0x7f) << shift;
    if (byte < 0x80 && value >> bitCount === 0n) return value;
  }
  throw new CodecError(`a varint exceeds ${bitCount} bits`);
}

function readFills(reader: Reader) {
  const readU32 = () => Number(readVarint(reader, 32n));
  const readU64 = () => readVarint(reader, 64n);
  const [market, receipt_sequence] = [Number(readVarint(reader, 16n)), readU64()];
  if (readU32() !== 0) throw new CodecError("the receipt's body is not Fills");
  const firstSequence = readU64();
  const [maker_fee_ppm, taker_fee_ppm] = [readU32() | 0, readU32()];
  const fills = [];
  for (let [index, count] = [0n, readU64()]; index < count; index++) {
    fills.push({
      market,
      receipt_sequence,
      fill_sequence: firstSequence + index,
      maker_fee_ppm,
      taker_fee_ppm,
      maker_account: readU32(),
      maker_client_order_id: readU64(),
      taker_account: readU32(),
      taker_client_order_id: readU64(),
      taker_side: decode(Side, u8.write(readU32(), "taker_side")),
      price_ticks: readU64(),
      quantity_lots: readU64(),
    });
  }
  return fills;
}

/** An unlock and a malformed receipt have no fills. */
export function listFills(receipt: Hex): ReceiptFill[] {
  try {
    return decode({ read: readFills }, receipt);
  } catch (error) {
    if (error instanceof CodecError) return [];
    throw error;
  }
}
