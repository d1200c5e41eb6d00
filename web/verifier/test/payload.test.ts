// The names of ops.

import assert from "node:assert/strict";
import { test } from "node:test";
import { readPayload } from "../src/payload.js";

test("every governance op has a name", () => {
  for (let op = 0x80; op <= 0x85; op++) {
    assert.doesNotMatch(readPayload(op, new Uint8Array(), "ref", new TextEncoder().encode("{}")).event, /^op /);
  }
});
