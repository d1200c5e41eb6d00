// The binary notation of docs/formats.md.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { demand } from "./invalid.js";

/** Reports whether the text can name a member, auditor or node. */
export const isName = (text: string): boolean => /^[a-z][a-z0-9-]{0,31}$/.test(text);

/** Encodes a number in LEB128. */
export function encodeUint(value: number | bigint): Uint8Array {
  const encoded = [];
  let left = BigInt(value);
  for (; left >= 0x80n; left >>= 7n) encoded.push(Number(left & 0x7fn) | 0x80);
  return Uint8Array.of(...encoded, Number(left));
}

/** Encodes text after its length. */
export function encodeText(text: string): Uint8Array {
  const encoded = utf8ToBytes(text);
  return concatBytes(encodeUint(encoded.length), encoded);
}

/** Decodes UTF-8 for display, with U+FFFD for bytes that are not. A leading U+FEFF is part of the text. */
export const decodeText = (bytes: Uint8Array): string => new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);

/** Reads values in order, and refuses any encoding but the one valid one. */
export class Reader {
  #left: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#left = bytes;
  }

  bytes(length: number): Uint8Array {
    demand(length <= this.#left.length, "malformed", "it ends too soon");
    const taken = this.#left.subarray(0, length);
    this.#left = this.#left.subarray(length);
    return taken;
  }

  rest(): Uint8Array {
    return this.bytes(this.#left.length);
  }

  end(): void {
    demand(this.#left.length === 0, "malformed", "it has bytes left over");
  }

  byte(): number {
    return this.bytes(1)[0]!;
  }

  /** Reads the next byte if it is the given mark, and reports whether it was. */
  skips(mark: number): boolean {
    return this.#left[0] === mark && this.byte() === mark;
  }

  bool(): boolean {
    const byte = this.byte();
    demand(byte <= 1, "malformed", "a flag is neither 0 nor 1");
    return byte === 1;
  }

  /** Reads a number, which must not be above the limit. */
  uint(limit = 2n ** 64n - 1n): bigint {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 0x7f) << shift;
      demand(shift < 64n && value < 1n << 64n, "malformed", "a number has more than 64 bits");
      if (byte >= 0x80) continue;
      demand(byte !== 0 || shift === 0n, "malformed", "a number is not in its shortest form");
      demand(value <= limit, "malformed", `a number is ${value}, where the limit is ${limit}`);
      return value;
    }
  }

  /** Reads a `uint` that a double must hold exactly. */
  integer(limit = Number.MAX_SAFE_INTEGER): number {
    return Number(this.uint(BigInt(limit)));
  }

  /** Reads at most `limit` bytes after their length. */
  sized(limit: number): Uint8Array {
    return this.bytes(this.integer(limit));
  }

  text(limit: number): string {
    return decodeText(this.sized(limit));
  }

  /** Reads a name, or empty text. */
  optionalName(): string {
    const name = this.text(32);
    demand(name === "" || isName(name), "malformed", "a name is not well formed");
    return name;
  }

  name(): string {
    const name = this.optionalName();
    demand(name, "malformed", "a name is empty");
    return name;
  }

  /** Reads a list of at most `limit` items. */
  list<T>(limit: number, item: () => T): T[] {
    return Array.from({ length: this.integer(limit) }, item);
  }
}

/** Refuses values that are not in strictly ascending order. */
export function checkAscending<T>(values: T[], what: string): void {
  const isAscending = values.every((value, index) => index === 0 || values[index - 1]! < value);
  demand(isAscending, "malformed", `${what} are repeated or out of order`);
}
