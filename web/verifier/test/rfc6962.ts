// RFC 6962's recursive definitions, which share no arithmetic with the verifier.

import { sha256 } from "@noble/hashes/sha2.js";
import { leaf, node } from "../src/tree.js";

function halves(entries: Uint8Array[]) {
  const split = 2 ** Math.ceil(Math.log2(entries.length) - 1);
  return [entries.slice(0, split), entries.slice(split)] as const;
}

/** MTH, of section 2.1. */
export function rootOf(entries: Uint8Array[]): Uint8Array {
  if (entries.length <= 1) return entries[0] ? leaf(entries[0]) : sha256(Uint8Array.of());
  const [left, right] = halves(entries);
  return node(rootOf(left), rootOf(right));
}

/** PATH, of section 2.1.1. */
export function pathOf(entries: Uint8Array[], position: number): Uint8Array[] {
  if (entries.length <= 1) return [];
  const [left, right] = halves(entries);
  return position < left.length
    ? [...pathOf(left, position), rootOf(right)]
    : [...pathOf(right, position - left.length), rootOf(left)];
}

/** SUBPROOF, of section 2.1.2. It is empty for an old size of 0. */
export function proofOf(entries: Uint8Array[], old: number, isKnown = true): Uint8Array[] {
  if (old === 0) return [];
  if (old === entries.length) return isKnown ? [] : [rootOf(entries)];
  const [left, right] = halves(entries);
  return old <= left.length
    ? [...proofOf(left, old, isKnown), rootOf(right)]
    : [...proofOf(right, old - left.length, false), rootOf(left)];
}
