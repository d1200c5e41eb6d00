// What the tests share. They run from the package's folder.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { Invalid, type Proved, type Reason } from "../src/index.js";

/** One case of receipt/testdata/vectors.json. */
export interface Vector {
  name: string;
  receipt: string;
  anchor?: string;
  proof?: string;
  document?: string;
  order?: string;
  fingerprint?: string;
  valid: boolean;
  reason?: Reason;
  proved?: Record<string, unknown>;
}

export const vectorPath = (name: string) => resolve("../../receipt/testdata", name);
export const vectorFile = (name: string) => readFileSync(vectorPath(name));
export const vectors: { genesis: string; ledger: string; vectors: Vector[] } = JSON.parse(
  vectorFile("vectors.json").toString(),
);

/** Gives what a receipt proves, as the vectors list it. */
export function summary({ position, entry }: Proved) {
  const fields: Record<string, unknown> = { position, kind: entry.kind, time: "time" in entry && entry.time };
  if (entry.kind === "write") {
    const { member, op, document, reference, version, clock, facts } = entry;
    const holder = facts.find(({ name }) => name === "holder")?.value;
    Object.assign(fields, { member, op, document, ref: reference, version, clock, holder });
  }
  return Object.fromEntries(Object.entries(fields).filter(([name, value]) => value || name === "position"));
}

/** Returns "valid", or the reason for the rejection. Any other exception fails the test. */
export function outcome(check: () => unknown): Reason | "valid" {
  try {
    check();
    return "valid";
  } catch (error) {
    if (error instanceof Invalid) return error.reason;
    throw error;
  }
}

/** A source of whole numbers below a bound. */
export type Random = (bound: number) => number;

export const pick = <T>(random: Random, choices: readonly T[]): T => choices[random(choices.length)]!;

export function seeded(seed: number): Random {
  return (bound) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
}
