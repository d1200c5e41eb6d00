// Go makes these vectors from its table of events, so an event that this verifier does not know fails here.

import { concatBytes } from "@noble/curves/utils.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeText, encodeUint } from "../src/binary.js";
import { readEntry, type Write } from "../src/entry.js";
import { begin, follow, issuedBy, type Bill } from "../src/follow.js";

interface Vector {
  event: string;
  member: string;
  time: number;
  body: string;
  issues?: string[];
  bills?: Record<string, Record<string, unknown> & { offer?: { until: number; taken?: boolean } }>;
}

const stories: Vector[][] = JSON.parse(readFileSync("../../trade/testdata/events.json", "utf8"));

function writeOf({ time, member, body }: Vector): Write {
  const header = [Uint8Array.of(2, 1), encodeUint(time), encodeText(member), encodeUint(0)];
  return readEntry(concatBytes(...header, Buffer.from(body, "base64"))) as Write;
}

test("every event has its name, and leaves each bill as the nodes do", () => {
  for (const story of stories) {
    const bills = new Map<string, Bill>();
    for (const vector of story) {
      const [write, changed] = [writeOf(vector), vector.bills ?? {}];
      const issued = issuedBy(write);
      assert.deepEqual(
        [write.event, issued.map(({ id }) => id)],
        [vector.event.replace(".", " "), vector.issues ?? []],
      );
      for (const [id, bill] of bills) {
        if (vector.issues?.includes(id) || !changed[id])
          assert.throws(() => follow(bill, write), { reason: "history" }, vector.event);
        else bills.set(id, follow(bill, write));
      }
      for (const each of issued) bills.set(each.id, begin(each, write));
      for (const [id, { credit, drawing: _, offer, ...want }] of Object.entries(changed)) {
        const { id: __, sale: ___, ...got } = bills.get(id)!;
        assert.deepEqual(
          { ...got, state: got.state.replaceAll(" ", "-"), commitment: bytesToHex(got.commitment), offer: got.offer },
          { ...want, presented: !!credit, offer: offer && { until: offer.until, taken: !!offer.taken } },
          `${id} after ${vector.event}`,
        );
      }
    }
  }
});

test("an event that is read, but has no rule, ends a history", () => {
  const issue = writeOf(stories.flat().find(({ event }) => event === "bill.issue")!);
  const bill = begin(issuedBy(issue)[0]!, issue);
  assert.throws(() => follow(bill, { ...issue, event: "bill freeze", version: bill.version }), { reason: "history" });
});
