// Seeded entries of every kind, each with one field at or just past a limit.

import { concatBytes } from "@noble/curves/utils.js";
import { encodeText, encodeUint } from "../src/binary.js";
import { pick, seeded, type Random } from "./support.js";

/** Gives a field its usual value, or one of the odd ones. */
type Mostly = <T>(usual: T, ...odd: T[]) => T;

/**
 * Draws an entry with one odd field, since a second flaw would hide the first. So it is built twice, first to
 * count its fields. If it holds a commitment, that is mostly the one given.
 */
export function drawEntry(random: Random, commitment: Uint8Array): Uint8Array {
  const seed = 1 + random(2 ** 30);
  let fields = 0;
  build(seeded(seed), commitment, (usual) => (fields++, usual));
  // The fields at the end differ most between entries, so they get more turns.
  let before = Math.max(random(fields), random(fields));
  return build(seeded(seed), commitment, (usual, ...odd) => (before-- === 0 ? pick(random, odd) : usual));
}

function build(random: Random, commitment: Uint8Array, mostly: Mostly): Uint8Array {
  const zeros = (length: number) => new Uint8Array(length);
  const anyLimits = [0n, 2n ** 53n - 1n, 2n ** 53n, 2n ** 63n - 2n, 2n ** 63n - 1n, 2n ** 64n - 1n];
  const uint = (usual: number, limit?: bigint) =>
    encodeUint(mostly(BigInt(usual), ...(limit ? [limit - 1n, limit, limit + 1n] : anyLimits)));
  const text = (usual: string, limit: number, ...odd: string[]) =>
    encodeText(
      mostly(usual, "", " A", "A ", "a b", "é", "\x7f", usual.padEnd(limit, "1"), usual.padEnd(limit + 1, "1"), ...odd),
    );
  const list = (limit: number, item: (index: number) => Uint8Array) => {
    const count = mostly(random(3), limit, limit + 1);
    const items = Array.from({ length: count }, (_, index) => item(mostly(index, 0)));
    return concatBytes(encodeUint(count), ...items);
  };
  const numbered = (index: number) => `${index}`.padStart(4, "0");

  const name = (usual = "bank1") => text(usual, 32);
  const flag = () => Uint8Array.of(mostly(random(2), 2));
  const party = () => (random(4) > 0 ? concatBytes(name(), text(pick(random, ["", "c-7"]), 64)) : zeros(1));
  const hash = () => mostly(commitment, zeros(32));
  const optionalHash = () => (random(2) > 0 ? concatBytes(Uint8Array.of(1), hash()) : zeros(1));
  const seals = random(4) === 0;
  const number = (letter: string, index: number) =>
    seals
      ? `~s${letter}${numbered(index).replace(/\d/g, (digit) => "ABCDEFGHIJ"[+digit]!)}`.padEnd(22, "Z")
      : letter + numbered(index);
  const sized = (limit: number) => encodeText("x".repeat(mostly(9, 0, limit, limit + 1)));
  const label = () => concatBytes(zeros(32), sized(255));
  const firstIssue = () => (mostly(seals, !seals) ? concatBytes(Uint8Array.of(4), label()) : zeros(0));
  const envelope = () =>
    mostly(seals && random(2) > 0, true) ? concatBytes(Uint8Array.of(5), sized(16_384)) : zeros(0);
  const id = (index = 0) =>
    text(`shipper1/${number("A", index)}`, 109, "A/A", "a/", "a/a", "a/ A", "a".repeat(200), "a".repeat(201));
  const share = () => uint(5, 10n ** 12n);
  const limits = () => concatBytes(uint(5, 253402300799999n), share());
  const drawing = () => text("D1", 100);
  const bills = () => list(100, (index) => concatBytes(id(index), uint(1)));
  const value = () => zeros(mostly(3, 64_000, 64_001, 64_990, 65_520));
  const set = () =>
    concatBytes(
      uint(1),
      list(64, (index) => concatBytes(name(`n${numbered(index)}`), name(), zeros(32))),
    );
  const lock = () => (random(2) > 0 ? concatBytes(id(), drawing()) : zeros(1));
  const offerTerms = () => concatBytes(party(), Uint8Array.of(mostly(random(4), 4)));
  const offer = () => concatBytes(offerTerms(), uint(5, 253402300799999n), Uint8Array.of(mostly(random(8), 8)));
  function claim(): Uint8Array {
    if (random(4) === 0) return zeros(1);
    const flags = random(16);
    const head = [uint(3), Uint8Array.of(mostly(1, 0, 7, 8, 9), mostly(flags, 16))];
    return concatBytes(...head, party(), party(), lock(), flags & 8 ? offer() : zeros(0), hash());
  }
  const inNameOf = () => (random(4) > 0 ? zeros(0) : concatBytes(Uint8Array.of(mostly(2, 1, 3)), name("bank2")));
  const approval = () =>
    random(4) > 0 ? zeros(0) : concatBytes(Uint8Array.of(mostly(3, 4)), keyNumber(), keyNumber(), uint(1));
  const keyNumber = () => uint(2, 2n ** 32n - 1n);

  const addition = (field: () => Uint8Array) => () =>
    random(2) > 0 ? zeros(0) : concatBytes(Uint8Array.of(mostly(4, 5)), field());
  function newBill(index: number): Uint8Array {
    const id = text(`shipper1/${number("B", index)}`, 109, "shipper2/B", "shipper1/A0000");
    const flags = random(2) + (mostly(seals, !seals) ? 2 : 0) + (random(4) === 0 ? 4 : 0);
    const terms = [Uint8Array.of(mostly(flags, 8)), index === 0 ? hash() : zeros(32).fill(index), party(), party()];
    return concatBytes(
      id,
      ...terms,
      flags & 2 ? label() : zeros(0),
      flags & 4 ? list(64, () => text("c-7", 64)) : zeros(0),
    );
  }

  const payloads: Record<number, (() => Uint8Array)[]> = {
    0x01: [hash, flag, party, party, firstIssue],
    0x02: [party],
    0x03: [party, party, flag],
    0x05: [party],
    0x06: [flag],
    0x07: [name, addition(() => Uint8Array.of(mostly(pick(random, [4, 5, 7]), 0, 1, 8)))],
    0x08: [name],
    0x09: [hash],
    0x0a: [claim],
    0x0b: [offerTerms, () => encodeUint(mostly(1, 0, 7_776_000_000, 7_776_000_001))],
    0x0c: [party],
    0x0f: [party],
    0x12: [bills, () => list(99, newBill)],
    0x13: [party, party, flag],
    0x20: [hash, party, name, name, name, limits, firstIssue],
    0x23: [hash, limits],
    0x27: [optionalHash, drawing, share, bills],
    0x28: [drawing, bills, addition(() => concatBytes(text("c-7", 64), random(2) > 0 ? zeros(1) : zeros(0)))],
    0x29: [optionalHash, drawing],
    0x2a: [drawing, bills],
    0x2b: [drawing],
    0x2d: [hash],
    0x2e: [drawing, addition(bills)],
    0x2f: [optionalHash, drawing],
    0x30: [drawing, bills],
    0x40: [approval, flag, value],
    0x81: [value],
  };

  const hasExtras = random(4) === 0;
  function extras(): Uint8Array[] {
    const flags = mostly(pick(random, [1, 6, 7, 8, 9, 14, 15]), 0, 2, 3, 4, 5, 10, 12, 16);
    // The expiry is 9, so these give times at and just past each limit.
    const time = () => encodeUint(mostly(4n, 16n, 18n, 2n ** 54n - 21n, 2n ** 54n - 19n, 2n ** 64n - 1n));
    return [
      Uint8Array.of(flags),
      ...(flags & 1 ? [time()] : []),
      ...(flags & 2 ? [zeros(8), uint(1)] : []),
      ...(flags & 4 ? [time()] : []),
      ...(flags & 8 ? [encodeUint(mostly(1n, 0n, 2n ** 64n - 1n))] : []),
    ];
  }

  function write(): Uint8Array[] {
    const omitted = () => list(998, (index) => concatBytes(uint(index, 3n), zeros(32)));
    const isSealed = mostly(hasExtras || random(2) > 0, false);
    const seal = isSealed ? [uint(2, 1000n), uint(1, 2n ** 32n - 1n), uint(9), zeros(64), omitted()] : [zeros(1)];
    if (hasExtras) seal.push(...extras());
    const op = random(4) > 0 ? Number(pick(random, Object.keys(payloads))) : random(0x32);
    const reserved = [`vote/${"a".repeat(16)}/no`, `withdraw/${"0".repeat(16)}`, `add-key/${"f".repeat(64)}`];
    const isByReference =
      [0x09, 0x0a, 0x27, 0x28, 0x29, 0x2a, 0x2b, 0x2d, 0x2e, 0x2f, 0x30, 0x81].includes(op) ||
      (op === 0x40 && random(2) > 0);
    const reference = mostly(!isByReference, isByReference)
      ? zeros(1)
      : text("r", 128, "revoke-key/7", "revoke-key/7\n", ...reserved);
    const address = [
      Uint8Array.of(op),
      id(op === 0x12 ? mostly(999, 0) : 0),
      reference,
      ...(reference.length === 1 ? [uint(seals ? mostly(0, 1) : 1)] : []),
    ];
    return [
      uint(9),
      name(),
      ...seal,
      ...address,
      ...(payloads[op] ?? []).map((field) => field()),
      inNameOf(),
      approval(),
      envelope(),
    ];
  }
  function handover(): Uint8Array[] {
    const signers = list(128, () => concatBytes(name("n1"), zeros(64)));
    return [uint(3), set(), list(64, () => zeros(32)), uint(9), zeros(32), uint(0), flag(), signers];
  }
  const kinds: Record<number, () => Uint8Array[]> = {
    2: write,
    3: () => [uint(1), name("n1"), uint(9), zeros(96), flag(), list(64, () => zeros(16)), zeros(64)],
    4: () => [set()],
    5: handover,
  };
  const kind = random(4) > 0 ? pick(random, [2, 2, 2, 3, 5]) : random(11);
  return concatBytes(
    Uint8Array.of(kind, mostly(hasExtras && kind === 2 ? 2 : 1, 0, 1, 2, 3)),
    ...(kinds[kind]?.() ?? [zeros(mostly(1, 65_533, 65_534))]),
  );
}
