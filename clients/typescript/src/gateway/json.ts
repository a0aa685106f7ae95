// Checks the gateway's JSON against a type, and converts its decimal strings to bigints.

import { CodecError } from "../errors.js";

export type Parser<T> = (json: unknown, name: string) => T;
type Fields = Record<string, Parser<unknown>>;
type Struct<F extends Fields> = { [Name in keyof F]: ReturnType<F[Name]> };

function check(condition: unknown, name: string, expected: string): asserts condition {
  if (!condition) throw new CodecError(`${name} is not ${expected}`);
}

const primitive =
  <T>(type: string): Parser<T> =>
  (json, name) => {
    check(typeof json === type, name, `a ${type}`);
    return json as T;
  };

export const number = primitive<number>("number");
export const boolean = primitive<boolean>("boolean");
export const string = primitive<string>("string");
/** A string with one of the values `T`, to which a later gateway may add. */
export const oneOf = <T extends string>() => primitive<T>("string");

export const integer: Parser<bigint> = (json, name) => {
  check(typeof json === "string" && /^-?\d+$/.test(json), name, "a decimal string");
  return BigInt(json);
};

export const option =
  <T>(parse: Parser<T>): Parser<T | null> =>
  (json, name) =>
    json === null || json === undefined ? null : parse(json, name);

export const list =
  <T>(parse: Parser<T>): Parser<T[]> =>
  (json, name) => {
    check(Array.isArray(json), name, "an array");
    return json.map((item) => parse(item, name));
  };

/** Other fields stay as they are. */
export function struct<F extends Fields>(fields: F): Parser<Struct<F>> {
  const entries = Object.entries(fields);
  return (json, name) => {
    check(typeof json === "object" && json, name, "an object");
    const result: Record<string, unknown> = { ...json };
    for (const [name, parse] of entries) result[name] = parse(result[name], name);
    return result as Struct<F>;
  };
}

/** An object whose `type` selects its fields. One of another type stays as it is. */
export function union<V extends Record<string, Fields>>(variants: V) {
  const parsers = new Map(Object.entries(variants).map(([type, it]) => [type, struct(it)]));
  const parseType = struct({ type: string });
  return (json: unknown, name: string) =>
    (parsers.get(parseType(json, name).type)?.(json, name) ?? json) as {
      [Type in keyof V]: { type: Type } & Struct<V[Type]>;
    }[keyof V];
}
