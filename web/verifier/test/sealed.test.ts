// Sealed bills from a running network, whole and tampered with.

import { concatBytes } from "@noble/curves/utils.js";
import assert from "node:assert/strict";
import { existsSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { encodeText } from "../src/binary.js";
import type { Demand } from "../src/index.js";
import { checkLayout, choose, isGreen, openPage } from "./browser.js";
import { forge } from "./forge.js";
import { check, judgeDossier, nodeKeys, pack, path, run, attempt, file } from "./network.js";

const [bill, credit] = ["shipper1/S-1", "bank1/LC-1"];

/** Packs a dossier as bank2, which is party to every bill here. */
function packed(words: string) {
  rmSync(path("packed.json"), { force: true });
  const { stdout } = attempt("bank2", `bill dossier ${words} --out packed.json`);
  assert.ok(existsSync(path("packed.json")), stdout);
  return JSON.parse(file("packed.json").toString());
}

/** Adds an event that only dishonest nodes, or a member with a program of its own, could have saved. */
function withEvent(dossier: { history: object[] }, entry: Uint8Array) {
  const { format: _, lineage: __, ...proof } = JSON.parse(forge(nodeKeys(), entry));
  return { ...dossier, history: [...dossier.history, proof], certification: undefined };
}

test("both verifiers and the page judge sealed dossiers alike, and only good title is green", async (t) => {
  run("shipper1", "bill issue --file cover.txt --number CLEAR --blank --holder bank2:acme --receipt clear.json");
  for (const member of ["shipper1", "bank1", "bank2"]) run(member, "member seal");
  const issue = "bill issue --holder bank2:acme --endorsee bank2:acme --file cover.txt";
  const id = run("shipper1", `${issue} --number S-1 --receipt s-1.json`).sealed_id;
  const otherId = run("shipper1", `${issue} --number S-2 --receipt s-2.json`).sealed_id;
  const other = packed("--file cover.txt --proof s-2.json --ref mine");
  run("bank1", "credit issue --number LC-1 --file credit.txt --expiry 2099-04-30 --beneficiary bank2:acme");
  run("bank2", `bill endorse ${bill} --blank`);
  run("bank2", `credit present ${credit} --bill ${bill} --bill shipper1/CLEAR --percent 50 --drawing D1`);
  const presented = packed("--file cover.txt --proof s-1.json --ref locked");
  run("bank1", `credit honour ${credit} --drawing D1 --receipt honour.json`);
  const clear = pack("--file cover.txt --proof clear.json --ref clear", "clear-dossier.json");
  run("bank1", `bill endorse ${bill} --to bank2:buyer-7 --transfer`);
  const live = packed("--file cover.txt --proof s-1.json --ref live");
  run("bank2", `bill certify ${bill} --ref lone --receipt lone.json`);
  run("bank2", `bill offer ${bill} --to bank1:next --endorse`);
  const offered = packed("--file cover.txt --proof s-1.json --ref offered");

  run("bank2", "bill surrender shipper1/S-2 --for amendment");
  run("shipper1", "bill accept shipper1/S-2");
  run("shipper1", "bill issue --holder bank2:acme --blank --file credit.txt --number S-2 --receipt again.json");
  const again = packed("--file credit.txt --proof again.json --ref again");
  run("bank2", `bill retract ${bill}`);
  run("bank2", `bill surrender ${bill} --for amendment`);
  run("shipper1", `bill replace ${bill} --file cover.txt --number A --file credit.txt --number B --blank --receipts .`);
  const part = packed("--file credit.txt --proof B.json --ref part");
  const replaced = packed("--file cover.txt --proof s-1.json --ref replaced");

  const transfer = [Uint8Array.of(2, 1, 9), encodeText("bank2"), Uint8Array.of(0, 0x02), encodeText(otherId)];
  const garbage = concatBytes(...transfer, Uint8Array.of(0, 1), encodeText("bank2"), encodeText("acme"));
  const asked = { bill, ref: "live" };
  const [second, reissued] = [
    { bill: "shipper1/S-2", ref: "mine" },
    { bill: "shipper1/S-2", ref: "again" },
  ];
  const cases: Record<string, [want: string, dossier: object, demand: Demand]> = {
    "as it was packed": ["valid", live, asked],
    "by its sealed id": ["valid", live, { ...asked, bill: id }],
    "with no demand": ["unconfirmed", live, {}],
    "under another reference": ["stale", live, { ...asked, ref: "old" }],
    presented: ["locked", presented, { bill, ref: "locked" }],
    offered: ["locked", offered, { bill, ref: "offered" }],
    replaced: ["not-live", replaced, { bill, ref: "replaced" }],
    "a replacement's new bill": ["valid", part, { bill: "shipper1/B", ref: "part" }],
    "its sibling": ["other-bill", part, { bill: "shipper1/A", ref: "part" }],
    "a clear bill that a sealed credit has paid for": ["valid", clear, { bill: "shipper1/CLEAR", ref: "clear" }],
    "another bill": ["other-bill", other, { bill, ref: "mine" }],
    "another sealed id": ["other-bill", live, { ...asked, bill: otherId }],
    "no key": ["unreadable", { ...live, key: undefined }, asked],
    "no key, by its sealed id": ["unreadable", { ...live, key: undefined }, { ...asked, bill: id }],
    "no key, and another carrier": ["other-bill", { ...live, key: undefined }, { ...asked, bill: "shipper2/S-1" }],
    "another bill's key": ["unreadable", { ...live, key: other.key }, asked],
    "a short key": ["malformed", { ...live, key: "AAAA" }, asked],
    "another bill's key and label": [
      "unreadable",
      { ...other, key: live.key, first_issue: live.history[0] },
      { bill, ref: "mine" },
    ],
    "a reissue": ["valid", again, reissued],
    "a reissue without its first issue": ["unreadable", { ...again, first_issue: undefined }, reissued],
    "a forged first issue": [
      "path",
      { ...again, first_issue: { ...again.first_issue, position: again.first_issue.position - 1 } },
      reissued,
    ],
    "void, beside its successor's certification": [
      "not-live",
      { ...other, certification: again.certification },
      reissued,
    ],
    "an event left out": ["history", { ...live, history: live.history.toSpliced(1, 1) }, asked],
    "another document": ["document", { ...live, document: again.document }, asked],
    "a token that looks like a customer": ["unreadable", withEvent(other, garbage), {}],
  };
  assert.equal(judgeDossier(other, second), "valid");

  const page = await openPage(t);
  await choose(page, { genesis: path("net/genesis.json") });
  async function shown(evidence: object, { bill = "", ref = "" }: Demand) {
    writeFileSync(path("shown.json"), JSON.stringify(evidence));
    await choose(page, { receipt: undefined });
    await page.fill("#bill", bill);
    await page.fill("#ref", ref);
    return choose(page, { receipt: path("shown.json") });
  }
  for (const [name, [want, dossier, demand]] of Object.entries(cases)) {
    await t.test(name, async () => {
      assert.equal(judgeDossier(dossier, demand), want);
      assert.match(await shown(dossier, demand), want === "valid" ? /^Good title/ : RegExp(`Rule: ${want}`));
      assert.equal(await isGreen(page), want === "valid");
    });
  }

  assert.match(
    await shown(live, asked),
    RegExp(`bill ${bill} was live and free, and bank2:buyer-7 held it[^]*${id}[^]*bank2:acme \\(bill issue`),
  );
  await checkLayout(page, "sealed");
  const lone = await shown(JSON.parse(file("lone.json").toString()), { bill: id, ref: "lone" });
  assert.match(lone, /^Sealed, and not readable[^]*held by bank2:~S[A-Z2-7]{16}\s/);
  assert.equal(await isGreen(page), false);
  const { entry } = check("honour.json");
  assert.ok(entry.kind === "write");
  assert.match(`${entry.event} ${entry.reference} ${entry.facts[0]!.value}`, /^credit honour ~S\w{16} ~S\w{16}$/);
});
