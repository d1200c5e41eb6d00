// Strict readers for Tidewater's JSON files.

import { base64 } from "@scure/base";
import { demand, Invalid } from "./invalid.js";
import { checkTokens, encodingOf, parseExactly, quote } from "./json.js";

/** The most that a genesis, receipt or proof may hold. */
export const maxFileBytes = 16 << 20;

/** The most that a dossier may hold, with its document. */
export const maxDossierBytes = 128 << 20;

/** The most that an anchor may hold, with the whole lineage. */
export const maxAnchorBytes = 256 << 20;

/** Checks and converts a parsed value. `where` names the value in a rejection. */
export type Shape<T> = (value: unknown, where: string) => T;

/** Names a file that is one of Tidewater's own. */
function kindOf(value: unknown): string | undefined {
  const { format, charter } = (value ?? {}) as { format?: unknown; charter?: unknown };
  if (format === undefined) return charter ? "genesis" : undefined;
  return typeof format === "string"
    ? /^tidewater (receipt|anchor|consistency|recovery order|dossier) v1$/.exec(format)?.[1]
    : undefined;
}

const limits: Record<string, number> = {
  anchor: maxAnchorBytes,
  "recovery order": maxAnchorBytes,
  dossier: maxDossierBytes,
};
const limitOf = (kind = "") => limits[kind] ?? maxFileBytes;

/** Reports whether a file calls itself a dossier. It may be cut short, or too large. */
export function isDossier(file: Uint8Array): boolean {
  return /"format"\s*:\s*"tidewater dossier v1"/.test(new TextDecoder(encodingOf(file)).decode(file));
}

/** Reads a file of the given shape, which is of one of the given kinds. No number is ever rounded. */
export function read<T>(file: Uint8Array, shape: Shape<T>, ...kinds: string[]): T {
  const fits = (limit: number) =>
    demand(file.length <= limit, "malformed", `the file is larger than ${limit >> 20} MiB`);
  fits(Math.max(maxFileBytes, ...kinds.map(limitOf)));
  const text = textOf(file);
  const value = valueOf(text);
  const kind = kindOf(value);
  fits(limitOf(kind));
  if (!kind) throw otherKind("format" in value ? "the file's format is not one that this verifier knows" : foreign);
  const name = kind === "anchor" ? "an anchor" : `a ${kind === "consistency" ? "consistency proof" : kind}`;
  if (!kinds.includes(kind)) throw otherKind(`this file is ${name}. Check that each file is in its own place`);
  let isRounded = false;
  checkTokens(text, "malformed", (spelling) => {
    demand(/^\d{1,19}$/.test(spelling), "malformed", outOfRange(spelling));
    isRounded ||= !Number.isSafeInteger(Number(spelling));
  });
  return shape(isRounded ? parseExactly(text) : value, "");
}

const otherKind = (message: string) => new Invalid("malformed", message, undefined, true);
const ifDocument = "If it is a bill or a credit, give it as the document";
const foreign = `this is some other file, and not one of Tidewater's. ${ifDocument}`;

function textOf(file: Uint8Array): string {
  const encoding = encodingOf(file);
  try {
    return new TextDecoder(encoding, { fatal: encoding === "utf-8" }).decode(file);
  } catch {
    throw otherKind(`the file is not text. ${ifDocument}`);
  }
}

function valueOf(text: string): object {
  demand(text.trim() !== "", "malformed", "the file is empty. Ask its sender for it again");
  if (!/^\s*\{\s*("|$)/.test(text)) throw otherKind(foreign); // A SWIFT message begins with a brace too.
  try {
    return JSON.parse(text);
  } catch {
    throw new Invalid(
      "malformed",
      "the file was cut short or changed, and is no longer JSON. Ask its sender for it again",
    );
  }
}

const outOfRange = (spelling: string) => `the number ${quote(spelling)} is not a whole number from 0 to 2^53 − 1`;

function expect(holds: boolean, value: unknown, where: string, what: string): asserts holds {
  demand(holds, "malformed", `${where || "the file"} ${value === undefined ? "is missing" : `is not ${what}`}`);
}

/** A whole number that a double holds; {@link read} has checked its spelling. */
export const integer: Shape<number> = (value, where) => {
  if (typeof value === "bigint") throw new Invalid("malformed", outOfRange(`${value}`));
  expect(typeof value === "number", value, where, "a number");
  return value;
};

/** A whole number below 2^63. */
export const longInteger: Shape<number | bigint> = (value, where) =>
  typeof value === "bigint" && value < 2n ** 63n ? value : integer(value, where);

/** Any string. */
export const string: Shape<string> = (value, where) => {
  expect(typeof value === "string", value, where, "a string");
  return value;
};

/** A boolean that is left out, or null, when false. */
export const flag: Shape<boolean> = (given, where) => {
  const value = given ?? false;
  expect(typeof value === "boolean", value, where, "true or false");
  return value;
};

/** One of the given values. */
export function oneOf<const T>(...allowed: T[]): Shape<T> {
  return (value, where) => {
    expect(allowed.includes(value as T), value, where, allowed.map((each) => JSON.stringify(each)).join(" or "));
    return value as T;
  };
}

/** Bytes in canonical base64, of the given length if there is one. */
export function bytes(length?: number): Shape<Uint8Array> {
  return (value, where) => {
    const text = string(value, where);
    let decoded: Uint8Array;
    try {
      decoded = base64.decode(text);
    } catch {
      throw new Invalid("malformed", `${where} is not base64`);
    }
    expect(length === undefined || decoded.length === length, value, where, `${length} bytes long`);
    return decoded;
  };
}

/** A value that may be absent or null. */
export function optional<T>(shape: Shape<T>): Shape<T | undefined> {
  return (value, where) => (value === undefined || value === null ? undefined : shape(value, where));
}

/** A list, which may be absent or null when it is empty. */
export function list<T>(item: Shape<T>): Shape<T[]> {
  return (value, where) => {
    const items = value ?? [];
    expect(Array.isArray(items), value, where, "a list");
    return items.map((each, index) => item(each, `${where}[${index}]`));
  };
}

/** An object with any keys. The result has them in ascending order. */
export function map<T>(item: Shape<T>): Shape<Record<string, T>> {
  return (value, where) => {
    const given = members(value, where);
    return Object.fromEntries([...given.keys()].sort().map((key) => [key, item(given.get(key), `${where}.${key}`)]));
  };
}

/** An object with these fields and no others. The result has them in this order. */
export function object<T extends object>(fields: { [Key in keyof T]: Shape<T[Key]> }): Shape<T> {
  return (value, where) => {
    const given = members(value, where);
    const known = Object.entries<Shape<unknown>>(fields).map(([key, field]) => [
      key,
      field(given.get(key), where ? `${where}.${key}` : key),
    ]);
    const unknown = [...given.keys()].find((key) => !Object.hasOwn(fields, key));
    demand(unknown === undefined, "malformed", `${where || "the file"} has the unknown field ${quote(unknown ?? "")}`);
    return Object.fromEntries(known) as T;
  };
}

function members(value: unknown, where: string): Map<string, unknown> {
  expect(typeof value === "object" && value !== null && !Array.isArray(value), value, where, "an object");
  return new Map(Object.entries(value));
}
