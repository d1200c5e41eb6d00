// The vectors that the Go verifier passes too, and damaged copies of them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { readGenesis, verify } from "../src/index.js";
import { outcome, seeded, summary, vectorFile, vectors } from "./support.js";

const { ledger } = vectors;

test("every vector", async (t) => {
  assert.ok(vectors.vectors.length > 50);
  for (const vector of vectors.vectors) {
    await t.test(vector.name, () => {
      const [anchor, proof, document] = [vector.anchor, vector.proof, vector.document].map((name) =>
        name ? vectorFile(name) : undefined,
      );
      const order = vector.order ? { file: vectorFile(vector.order), fingerprint: vector.fingerprint! } : undefined;
      const check = () => verify({ ledger, receipt: vectorFile(vector.receipt), anchor, proof, document, order });
      if (vector.valid) assert.deepEqual(summary(check()), vector.proved);
      else assert.equal(outcome(check), vector.reason);
    });
  }
});

test("the genesis gives the ledger id in any layout, and only if its founders signed it", () => {
  const text = vectorFile(vectors.genesis).toString();
  const reversed = JSON.stringify(JSON.parse(text), (_, value) =>
    value?.constructor === Object ? Object.fromEntries(Object.entries(value).reverse()) : value,
  );
  for (const layout of [text, reversed]) assert.equal(readGenesis(Buffer.from(layout)).ledger, ledger);

  const renamed = JSON.parse(text);
  renamed.charter.name = "another";
  assert.throws(() => readGenesis(Buffer.from(JSON.stringify(renamed))), { reason: "signature" });
  assert.throws(() => readGenesis(Buffer.from(text.padEnd(2 ** 20 + 1))), /larger than 1 MiB/);
  assert.throws(() => readGenesis(vectorFile("cases/issue.json")), /the genesis: this file is a receipt/);
});

test("a receipt with a bit flipped in any of its bytes is rejected", () => {
  const receipt = Buffer.from(JSON.stringify(JSON.parse(vectorFile("cases/issue.json").toString())));
  const random = seeded(1);
  for (let offset = 0; offset < receipt.length; offset++) {
    const damaged = Buffer.from(receipt);
    damaged[offset]! ^= 1 << random(8);
    const result = outcome(() => verify({ ledger, receipt: damaged }));
    assert.notEqual(result, "valid", `offset ${offset}`);
  }
});

test("a receipt that two readers could take differently is malformed", () => {
  const text = vectorFile("cases/issue.json").toString();
  for (const position of [
    `"position": 3, "position": 2`,
    `"position": 3, "p\\u006fsition": 2`,
    `"position": 2, "Position": 3`,
    `"position": 2, "constructor": 3`,
    `"position": 2, "__proto__": {}`,
    `"position": 2, "salt": "AAAA\\n"`,
    `"position": 2.0`,
    `"position": 2e0`,
    `"position": "2"`,
    `"position": ${"[".repeat(100_000)}${"]".repeat(100_000)}`,
    `"position": 2${" ".repeat(16 << 20)}`,
  ]) {
    const receipt = Buffer.from(text.replace(`"position": 2`, position));
    assert.throws(() => verify({ ledger, receipt }), { reason: "malformed" }, position.slice(0, 40));
  }
});
