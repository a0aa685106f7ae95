// Borsh, with the protocol's framed variants. Bytes are hexadecimal strings, and a u64 is a bigint.

import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { CodecError } from "../errors.js";

export type Hex = string;

export class Reader {
  #offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  readBytes(byteCount: number): Uint8Array {
    if (this.#offset + byteCount > this.bytes.length)
      throw new CodecError(`the input lacks ${byteCount} bytes at offset ${this.#offset}`);
    return this.bytes.subarray(this.#offset, (this.#offset += byteCount));
  }

  peekByte(): number | undefined {
    return this.bytes[this.#offset];
  }
}

export interface Codec<T> {
  /** `name` identifies the field in an error. */
  write(value: T, name: string): Uint8Array;
  read(reader: Reader): T;
}

export type Infer<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Struct<F> = { [Name in keyof F]: Infer<F[Name]> };
type Union<V> = { [Type in keyof V]: { type: Type } & Struct<V[Type]> }[keyof V];

/** A framed variant of a later release. */
export interface UnknownVariant {
  type: "unknown";
  index: number;
  body: Hex;
}

export const encode = <T>(codec: Codec<T>, value: NoInfer<T>) => codec.write(value, "the value");
export const encodeHex = <T>(codec: Codec<T>, value: NoInfer<T>) =>
  bytesToHex(encode(codec, value));

export function decode<T>(codec: Pick<Codec<T>, "read">, input: Hex | Uint8Array): T {
  const reader = new Reader(typeof input === "string" ? parseHex(input, "the input") : input);
  const value = codec.read(reader);
  if (reader.peekByte() !== undefined) throw new CodecError("the input has trailing bytes");
  return value;
}

export function parseHex(text: Hex, name: string): Uint8Array {
  try {
    return hexToBytes(text);
  } catch {
    throw new CodecError(`${name} is not a hexadecimal string`);
  }
}

function defineInteger<T extends number | bigint>(
  byteCount: number,
  convert: (value: bigint) => T,
): Codec<T> {
  return {
    write(value, name) {
      const isExact = typeof value === "bigint" || Number.isSafeInteger(value);
      if (!isExact || BigInt.asUintN(8 * byteCount, BigInt(value)) !== BigInt(value))
        throw new CodecError(`${name} is ${value} (${typeof value}); expected u${8 * byteCount}`);
      const bytes = new Uint8Array(8);
      new DataView(bytes.buffer).setBigUint64(0, BigInt(value), true);
      return bytes.subarray(0, byteCount);
    },
    read: (reader) =>
      convert(
        reader.readBytes(byteCount).reduceRight((sum, byte) => 256n * sum + BigInt(byte), 0n),
      ),
  };
}

export const u8 = defineInteger(1, Number);
export const u16 = defineInteger(2, Number);
export const u32 = defineInteger(4, Number);
export const u64 = defineInteger(8, BigInt);

/** An enum without fields. */
export function enumeration<const T>(...values: T[]): Codec<T> {
  return {
    write(value, name) {
      if (values.includes(value)) return Uint8Array.of(values.indexOf(value));
      throw new CodecError(`${name} is ${String(value)}; expected one of ${values.join(", ")}`);
    },
    read(reader) {
      const index = u8.read(reader);
      if (index >= values.length) throw new CodecError(`variant index ${index} is unknown`);
      return values[index];
    },
  };
}

export const bool: Codec<boolean> = enumeration(false, true);

export function fixedBytes(byteCount: number): Codec<Hex> {
  return {
    write(value, name) {
      const bytes = parseHex(value, name);
      if (bytes.length === byteCount) return bytes;
      throw new CodecError(`${name} has ${bytes.length} bytes; expected ${byteCount}`);
    },
    read: (reader) => bytesToHex(reader.readBytes(byteCount)),
  };
}

export const [bytes16, bytes32, bytes48, bytes64, bytes96] = [16, 32, 48, 64, 96].map(fixedBytes);

const writeFrame = (body: Uint8Array) => concatBytes(encode(u32, body.length), body);
const readFrame = (reader: Reader) => reader.readBytes(u32.read(reader));

export const bytes: Codec<Hex> = {
  write: (value, name) => writeFrame(parseHex(value, name)),
  read: (reader) => bytesToHex(readFrame(reader)),
};

export const string: Codec<string> = {
  write(value, name) {
    if (typeof value !== "string" || /\p{Surrogate}/u.test(value))
      throw new CodecError(`${name} is not a well-formed string`);
    return writeFrame(new TextEncoder().encode(value));
  },
  read(reader) {
    const frame = readFrame(reader);
    try {
      return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(frame);
    } catch {
      throw new CodecError("a string is not UTF-8");
    }
  },
};

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    write(values, name) {
      if (!Array.isArray(values)) throw new CodecError(`${name} is not an array`);
      const parts = values.map((value) => item.write(value, name));
      return concatBytes(encode(u32, values.length), ...parts);
    },
    read(reader) {
      const values = [];
      for (let count = u32.read(reader); count > 0; count--) values.push(item.read(reader));
      return values;
    },
  };
}

/** It refuses `undefined`, so that a misspelled `market` does not select every market. */
export function option<T>(item: Codec<T>): Codec<T | null> {
  return {
    write: (value, name) =>
      value === null ? Uint8Array.of(0) : concatBytes(Uint8Array.of(1), item.write(value, name)),
    read: (reader) => (bool.read(reader) ? item.read(reader) : null),
  };
}

/** A field that follows the byte `tag`, and has no bytes if it is null. */
export function tagged<T>(tag: number, item: Codec<T>): Codec<T | null> {
  return {
    write: (value, name) =>
      value === null ? new Uint8Array() : concatBytes(Uint8Array.of(tag), item.write(value, name)),
    read(reader) {
      if (reader.peekByte() !== tag) return null;
      reader.readBytes(1);
      return item.read(reader);
    },
  };
}

export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  return {
    write(value, name) {
      if (typeof value !== "object" || !value) throw new CodecError(`${name} is not an object`);
      return concatBytes(...entries.map(([name, codec]) => codec.write(value[name], name)));
    },
    read: (reader) =>
      Object.fromEntries(entries.map(([name, codec]) => [name, codec.read(reader)])) as Struct<F>,
  };
}

/** An enum as `{type, ...fields}`. The variants' order gives their indexes. It also decodes the
 * framed variants of later releases, which start at `firstFramedIndex`. */
export function union<V extends Record<string, Fields>>(variants: V): Codec<Union<V>>;
export function union<V extends Record<string, Fields>>(
  variants: V,
  firstFramedIndex: number,
): Codec<Union<V> | UnknownVariant>;
export function union(
  variants: Record<string, Fields>,
  firstFramedIndex = Infinity,
): Codec<{ type: string }> {
  const [types, codecs] = [Object.keys(variants), Object.values(variants).map(struct)];
  const typeCodec = enumeration(...types);
  const unknownCodec = struct({ index: u8, body: bytes });
  const isUnknown = (index: number) => index >= Math.max(firstFramedIndex, types.length);
  return {
    write(value, name) {
      const unknown = value as UnknownVariant;
      if (value?.type === "unknown" && isUnknown(unknown.index))
        return unknownCodec.write(unknown, name);
      const tag = typeCodec.write(value?.type, `the type of ${name}`);
      const body = codecs[tag[0]].write(value, name);
      return concatBytes(tag, tag[0] < firstFramedIndex ? body : writeFrame(body));
    },
    read(reader) {
      const index = reader.peekByte() ?? 0;
      if (isUnknown(index)) return { type: "unknown", ...unknownCodec.read(reader) };
      const [type, codec] = [typeCodec.read(reader), codecs[index]];
      const isFramed = index >= firstFramedIndex;
      return { type, ...(isFramed ? decode(codec, readFrame(reader)) : codec.read(reader)) };
    },
  };
}
