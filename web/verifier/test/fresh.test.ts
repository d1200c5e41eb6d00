import assert from "node:assert/strict";
import { test } from "node:test";
import type { Write } from "../src/entry.js";
import { checkFresh } from "../src/fresh.js";
import { outcome } from "./support.js";

test("an entry that the voters have dated far ahead of its signer's clock is as old as that clock says", () => {
  const now = 1_800_000_000_000;
  const judge = (clock: number) =>
    outcome(() => checkFresh({ kind: "write", time: now, clock } as Write, { maxAge: 60_000, now }));
  assert.deepEqual([now - 300_000, now - 300_001, now + 3_600_000].map(judge), ["valid", "stale", "valid"]);
});
