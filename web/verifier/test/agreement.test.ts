// Seeded cases, on each of which the Go verifier must reach the same verdict, for the same reason, with the same facts.
// SEED picks other cases, and SCALE multiplies their number.

import { concatBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { appendFileSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { checksum, readGenesis, verify, type Inputs } from "../src/index.js";
import { drawGenesis } from "./charters.js";
import { documents } from "./documents.js";
import { drawEntry } from "./entries.js";
import { forge, madeUpLedger } from "./forge.js";
import { drawHistory } from "./histories.js";
import { mutateBytes, mutateJSON } from "./mutate.js";
import { outcome, pick, seeded, summary, vectorFile, vectors, type Random } from "./support.js";

const [seed, scale] = [Number(process.env.SEED ?? 1), Number(process.env.SCALE ?? 1)];

type Case = Partial<Inputs> & { genesis?: Uint8Array };

/** Gives this verifier's verdict, in the form that receipt/agreement_test.go compares. */
function judge({ genesis, ...inputs }: Case) {
  let found = {};
  const result = outcome(() => {
    if (genesis) return (found = { hash: readGenesis(genesis).ledger });
    if (!inputs.receipt) return (found = { hash: bytesToHex(checksum(inputs.document!)) });
    const proved = verify(inputs as Inputs);
    const { entry } = proved;
    const readable = entry.kind === "write" && entry.op < 0x80 && !entry.event.startsWith("op ");
    return (found = { proved: summary(proved), readable });
  });
  return { ...found, outcome: genesis && result !== "valid" ? "invalid" : result };
}

/** Draws cases, and has Go judge them too. They must reach each of the outcomes listed. */
function compare(title: string, count: number, outcomes: string, draw: (random: Random, index: number) => Case) {
  test(title, (t) => {
    const folder = mkdtempSync(join(tmpdir(), "tidewater-agreement-"));
    const [cases, random, seen] = [join(folder, "cases.jsonl"), seeded(seed), new Map<string, number>()];
    for (let index = 0; index < count * scale; index++) {
      const drawn = draw(random, index);
      const verdict = judge(drawn);
      seen.set(verdict.outcome, (seen.get(verdict.outcome) ?? 0) + 1);
      const files = Object.entries(drawn).map(([name, file]) => [
        name,
        file instanceof Uint8Array ? Buffer.from(file).toString("base64") : file,
      ]);
      appendFileSync(cases, `${JSON.stringify({ name: `case ${index}`, verdict, ...Object.fromEntries(files) })}\n`);
    }
    const words = ["test", "./receipt", "-count=1", "-v", "-run=TestAgreesWithAnotherVerifier", `-judged=${cases}`];
    const { status, stdout, stderr } = spawnSync("go", words, { cwd: "../..", encoding: "utf8", maxBuffer: 1 << 30 });
    assert.equal(status, 0, `with seed ${seed}, on ${cases}:\n${stdout.slice(0, 4000)}${stderr}`);
    assert.match(stdout, RegExp(`compared ${count * scale} cases`));
    rmSync(folder, { recursive: true });
    t.diagnostic(JSON.stringify(Object.fromEntries(seen)));
    for (const each of outcomes.split(" ")) assert.ok(seen.has(each), `no case was ${each}`);
  });
}

function mutateFile(random: Random, file: Uint8Array): Buffer {
  const changed = random(5) > 0 ? mutateJSON(random, file) : mutateBytes(random, file);
  return random(10) > 0 ? changed : Buffer.from(`\uFEFF${changed}`, random(2) > 0 ? "utf8" : "utf16le");
}

const wellFormed = vectors.vectors.filter(({ reason }) => reason !== "malformed");

compare("changed receipts, anchors and proofs", 2000, "valid malformed other-ledger lineage signer path", (random) => {
  const vector = pick(random, random(2) > 0 ? wellFormed : wellFormed.filter(({ valid }) => valid));
  const given = (["receipt", "anchor", "proof", "document"] as const).filter((name) => vector[name]);
  const changed = pick(
    random,
    given.filter((name) => name !== "document"),
  );
  const files = given.map((name) => [name, vectorFile(vector[name]!)] as const);
  const mutated = files.map(([name, file]) => [name, name === changed ? mutateFile(random, file) : file]);
  return { ledger: vectors.ledger, ...Object.fromEntries(mutated) };
});

compare("changed genesis files", 1000, "valid invalid", (random) => ({
  genesis: mutateFile(random, vectorFile(vectors.genesis)),
}));

compare("odd charters under good signatures", 1000, "valid invalid", (random) => ({ genesis: drawGenesis(random) }));

const signers = madeUpLedger();
const [document, salt] = [Buffer.from("a bill"), new Uint8Array(32).fill(3)];
const commitment = sha256(concatBytes(salt, checksum(document)));

compare("odd entries under good signatures", 4000, "valid malformed document not-compared", (random) => {
  const drawn = drawEntry(random, commitment);
  const forged = JSON.parse(forge(signers, random(6) > 0 ? drawn : mutateBytes(random, drawn)));
  const receipt = Buffer.from(JSON.stringify({ ...forged, salt: base64.encode(salt) }));
  return { ledger: signers.ledger, receipt, document: random(5) > 0 ? undefined : pick(random, [document, salt]) };
});

const failures =
  "malformed other-ledger lineage unknown-set out-of-range signer too-few-signers path fork needs-proof needs-anchor";
compare("odd histories under good signatures", 500, `valid ${failures}`, drawHistory);

const fragments = ` \t " \\ , : [ ] { } 0 9 . - e E+ e-30 00 null true \\u \\ud83d \\ude00 \uFEFF \uFFFF 😀 "a":1,`;
const insertions = [...fragments.split(" "), " "].flatMap((text) => [Buffer.from(text), Buffer.from(text, "utf16le")]);
const small = documents.map(([, file]) => file).filter((file) => file.length < 1000);

compare("changed documents", 10_000, "valid document", (random, index) => {
  if (index < documents.length) return { document: documents[index]![1] };
  if (random(4) === 0) {
    const double = Buffer.from(Array.from({ length: 8 }, () => random(256))).readDoubleBE();
    return { document: Buffer.from(`[${double.toPrecision(1 + random(18))}]`) };
  }
  const once = mutateBytes(random, pick(random, small), insertions);
  return { document: random(2) > 0 ? once : mutateBytes(random, once, insertions) };
});
