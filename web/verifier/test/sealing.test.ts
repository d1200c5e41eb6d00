// The construction, against the vectors of RFC 9381 and those of the Go package.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, numberToBytesLE } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeText } from "../src/binary.js";
import { checkNumber } from "../src/document.js";
import { readEntry, type Write } from "../src/entry.js";
import { isStandIn, open, show } from "../src/sealing.js";
import { provedOutput } from "../src/vrf.js";
import { seeded } from "./support.js";

/** The key, input, proof and output of examples 19 to 21, in appendix B.4. */
const examples = [
  [
    "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
    "",
    "7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501",
    "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cccf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54",
  ],
  [
    "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
    "72",
    "47b327393ff2dd81336f8a2ef10339112401253b3c714eeda879f12c509072ef055b48372bb82efbdce8e10c8cb9a2f9d60e93908f93df1623ad78a86a028d6bc064dbfc75a6a57379ef855dc6733801",
    "38561d6b77b71d30eb97a062168ae12b667ce5c28caccdf76bc88e093e4635987cd96814ce55b4689b3dd2947f80e59aac7b7675f8083865b46c89b2ce9cc735",
  ],
  [
    "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
    "af82",
    "926e895d308f5e328e7aa159c06eddbe56d06846abf5d98c2512235eaa57fdce35b46edfc655bc828d44ad09d1150f31374e7ef73027e14760d42e77341fe05467bb286cc2c9d7fde29120a0b2320d04",
    "121b7f9b9aaaa29099fc04a94ba52784d44eac976dd1a3cca458733be5cd090a7b5fbd148444f17f8daf1fb55cb04b1ae85a626e30a54b4b0f8abf4a43314a58",
  ],
];

test("the RFC's proofs give their outputs, and no changed one gives any", () => {
  for (const example of examples) {
    const [key, input, proof, output] = example.map((hex) => hexToBytes(hex));
    assert.deepEqual(provedOutput(key!, input!, proof!), output);
    assert.equal(provedOutput(key!, Uint8Array.of(1), proof!), undefined);
    const unreduced = numberToBytesLE(bytesToNumberLE(proof!.subarray(48)) + ed25519.Point.Fn.ORDER, 32);
    const changed = Array.from(proof!, (byte, index) => proof!.with(index, byte ^ (1 << (index % 8))));
    changed.push(concatBytes(proof!.subarray(0, 48), unreduced), proof!.slice(0, 79), Uint8Array.of(...proof!, 0));
    for (const each of changed) assert.equal(provedOutput(key!, input!, each), undefined);
  }
});

const vectors = JSON.parse(readFileSync("../../sealing/testdata/vectors.json", "utf8"));

function opening({ kind, id, number_key, label, key }: Record<string, string>, ledger = vectors.ledger) {
  const [numberKey, box] = [base64.decode(number_key!), base64.decode(label!)];
  return open(ledger, { kind: kind!, id: id! }, { numberKey, box }, base64.decode(key!));
}

test("labels and tokens open as the Go package opens them", () => {
  for (const vector of vectors.labels) {
    const opened = opening(vector);
    assert.equal(opened?.number, vector.number, vector.case);
    assert.equal(opening(vector, "08".repeat(32)), undefined);
    for (const { field, token, shown } of vector.tokens ?? []) {
      assert.equal(show(vector, field, token, opened), shown);
      assert.ok(isStandIn(show(vector, field, token)) && isStandIn(show(vector, field, `${token}=`, opened)));
    }
  }
});

test("a document that states its number must state the sealed one", () => {
  const stating = (number: string) => Buffer.from(JSON.stringify({ transportDocumentReference: number }));
  checkNumber(stating(" b-1\n"), "B-1");
  assert.throws(() => checkNumber(stating("B-2"), "B-1"), { reason: "document" });
});

test("an issue gives its label, and no changed byte gives another readable customer", () => {
  const [vector] = vectors.labels;
  const [body, opened, random] = [base64.decode(vectors.issue), opening(vector), seeded(1)];
  const header = concatBytes(Uint8Array.of(2, 1, 9), encodeText("shipper1"), Uint8Array.of(0));
  const read = (bytes: Uint8Array) => readEntry(concatBytes(header, bytes), opened) as Write;
  const customerOf = ({ facts }: Write) => facts.find(({ name }) => name === "holder")?.value.split(":")[1];
  assert.deepEqual(read(body).label?.box, base64.decode(vector.label));
  const customer = customerOf(read(body))!;
  assert.ok(customer && !isStandIn(customer));
  for (let round = 0; round < 2000; round++) {
    const shown = customerOf(read(body.with(35 + random(body.length - 35), random(256))));
    assert.ok(shown === undefined || shown === customer || isStandIn(shown), shown);
  }
});
