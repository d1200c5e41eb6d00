// Where JavaScript and its libraries differ from the format: large numbers, and the Ed25519 rule.

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, hexToBytes, numberToBytesLE } from "@noble/curves/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeText, encodeUint, Reader } from "../src/binary.js";
import { readEntry } from "../src/entry.js";
import { verify } from "../src/index.js";
import { isSigned } from "../src/signature.js";
import { checkConsistency } from "../src/tree.js";
import { forge, madeUpLedger, signWithTorsion, write } from "./forge.js";
import { proofOf, rootOf } from "./rfc6962.js";
import { outcome, seeded, vectorFile, vectors } from "./support.js";

const signers = madeUpLedger();
const check = (receipt: string) => verify({ ledger: signers.ledger, receipt: Buffer.from(receipt) });
const pledge = write(0x04, "shipper1/A");

test("a certification is not said to commit to no document", () => {
  const [active, holder, nobody] = [Uint8Array.of(1, 1, 0), [encodeText("bank1"), encodeText("")], encodeText("")];
  const certify = write(0x0a, "shipper1/A", active, ...holder, nobody, nobody, new Uint8Array(32).fill(1));
  const inputs = { ledger: signers.ledger, receipt: Buffer.from(forge(signers, certify)) };
  assert.throws(
    () => verify({ ...inputs, document: Buffer.from("a bill") }),
    /salt is in the receipt of the bill's issue/,
  );
});

test("positions are exact up to 2^53 − 1, and refused beyond", () => {
  for (const position of [2 ** 31, 2 ** 32 - 1, 2 ** 32 + 5, 3 ** 30, 2 ** 53 - 2]) {
    for (const size of [position + 1, 2 ** 53 - 1]) {
      assert.equal(check(forge(signers, pledge, position, size)).position, position);
    }
  }
  const wrapped = forge(signers, pledge, 5, 2 ** 40).replace(`"position":5`, `"position":${2 ** 32 + 5}`);
  assert.throws(() => check(wrapped), { reason: "path" });

  // JSON.parse would round this position to the one that was signed.
  const rounded = forge(signers, pledge, 2 ** 53, 2 ** 54).replace("9007199254740992", "9007199254740993");
  assert.throws(() => check(rounded), /"9007199254740993" is not a whole number from 0 to 2\^53/);
});

test("a member's own large numbers are shown exactly", () => {
  const bills = [encodeUint(1), encodeText("shipper1/A"), encodeUint(2n ** 64n - 1n)];
  const present = write(0x27, "bank1/C", Uint8Array.of(0), encodeText("D"), encodeUint(10n ** 12n - 1n), ...bills);
  const { entry } = check(forge(signers, present));
  assert.deepEqual(entry.kind === "write" && entry.facts.map(({ value }) => value), [
    "D",
    "99999.9999999% of the credit's original amount",
    "shipper1/A (version 18446744073709551615)",
  ]);
  for (const bad of ["8000", "ffffffffffffffffff02", "8080808080808080808001", "80"]) {
    assert.throws(() => new Reader(hexToBytes(bad)).uint(), { reason: "malformed" }, bad);
  }
});

test("a receipt for an unknown op is valid", () => {
  const { entry } = check(forge(signers, write(0x70, "x", encodeText("anything"))));
  assert.equal(entry.kind === "write" && entry.event, "op 0x70");
});

test("a certify entry says who held the bill, and a successor's names both members", () => {
  const certify = (...payload: Uint8Array[]) => {
    const body = [Uint8Array.of(0x0a), encodeText("shipper1/A"), encodeText("r"), ...payload];
    const { entry } = check(
      forge(signers, concatBytes(Uint8Array.of(2, 1, 9), encodeText("bank1"), Uint8Array.of(0), ...body)),
    );
    return entry.kind === "write" && [entry.certified, entry.inNameOf];
  };
  assert.deepEqual(certify(Uint8Array.of(0)), ["had not been issued", undefined]);
  const held = [Uint8Array.of(3, 1, 0), encodeText("bank2"), new Uint8Array(3 + 32)];
  assert.deepEqual(certify(...held, Uint8Array.of(2), encodeText("bank5")), ["was active, and held by bank2", "bank5"]);
});

test("a damaged entry is read or rejected, and never crashes the reader", () => {
  const random = seeded(2);
  const receipts = vectors.vectors.filter(({ valid }) => valid).map(({ receipt }) => vectorFile(receipt).toString());
  const entries = receipts.map((receipt) => Buffer.from(JSON.parse(receipt).entry, "base64"));
  const seen = new Set<string>();
  for (let round = 0; round < 20_000; round++) {
    const entry = Buffer.from(entries[random(entries.length)]!);
    entry[random(entry.length)] = random(256);
    seen.add(outcome(() => readEntry(entry.subarray(0, entry.length - random(2)))));
  }
  assert.deepEqual([...seen].sort(), ["malformed", "valid"]);
});

test("signatures follow the rule without the cofactor", () => {
  const [seed, message] = [new Uint8Array(32).fill(1), Buffer.from("message")];
  const [key, signature] = [ed25519.getPublicKey(seed), ed25519.sign(message, seed)];
  assert.ok(isSigned(key, message, signature));

  const crafted = signWithTorsion(message, seed);
  assert.ok(ed25519.verify(crafted, message, key, { zip215: false }), "even the library's strict mode accepts it");
  assert.ok(!isSigned(key, message, crafted));

  const unreduced = numberToBytesLE(bytesToNumberLE(signature.subarray(32)) + ed25519.Point.Fn.ORDER, 32);
  assert.ok(!isSigned(key, message, concatBytes(signature.subarray(0, 32), unreduced)));

  // Under a key of small order, R = identity and S = 0 satisfy the equation for one message in eight or more.
  const trivial = concatBytes(ed25519.Point.ZERO.toBytes(), new Uint8Array(32));
  const identityUnreduced = `ee${"ff".repeat(30)}7f`;
  for (const weak of [...ED25519_TORSION_SUBGROUP, identityUnreduced]) {
    for (let byte = 0; byte < 64; byte++) assert.ok(!isSigned(hexToBytes(weak), Uint8Array.of(byte), trivial));
  }
});

test("consistency proofs agree with RFC 6962's definition for every small pair of trees", () => {
  const entries = Array.from({ length: 33 }, (_, index) => Uint8Array.of(index));
  for (let size = 2; size <= 33; size++) {
    for (let old = 1; old < size; old++) {
      const [older, newer] = [
        { size: old, root: rootOf(entries.slice(0, old)) },
        { size, root: rootOf(entries.slice(0, size)) },
      ];
      const proof = proofOf(entries.slice(0, size), old);
      checkConsistency(older, newer, proof);
      assert.throws(() => checkConsistency({ ...older, root: newer.root }, newer, proof), { reason: "path" });
      assert.throws(() => checkConsistency(older, newer, proof.slice(1)), { reason: "path" });
    }
  }
});
