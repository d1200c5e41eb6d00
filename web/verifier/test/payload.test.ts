// The names of ops.

import assert from "node:assert/strict";
import { test } from "node:test";
import { readPayload } from "../src/payload.js";

test("every governance op has a name", () => {
  for (let op = 0x80; op <= 0x86; op++) {
    assert.doesNotMatch(readPayload(op, new Uint8Array(), "ref", new TextEncoder().encode("{}")).event, /^op /);
  }
});

const text = (words: string) => new TextEncoder().encode(words);
const toBank2 = [5, ...text("bank2"), 0];

test("an approved write names both keys", () => {
  const { event, approval } = readPayload(0x02, text("shipper1/A"), "", Uint8Array.of(...toBank2, 3, 2, 7, 1));
  assert.deepEqual([event, approval], ["bill transfer", { filedBy: 2, approvedBy: 7 }]);
  const record = readPayload(0x40, text("key"), "ref", Uint8Array.of(3, 2, 7, 1, 0, ...text("v")));
  assert.deepEqual([record.approval?.approvedBy, record.facts], [7, [{ name: "value", value: "v" }]]);
});

test("an instruction does not pass for its write", () => {
  const body = [0x02, 10, ...text("shipper1/A"), 0, 1, ...toBank2];
  const { event, facts } = readPayload(0x50, text("bank1/ID"), "", Uint8Array.of(body.length, ...body));
  assert.deepEqual(
    [event, ...facts.map(({ name }) => name)],
    ["instruction file", "waits for approval", "proposed holder"],
  );
});
