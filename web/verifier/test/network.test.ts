// Real receipts from a running network.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { verifyDossier } from "../src/index.js";
import { checkLayout, choose, isGreen, openPage, result } from "./browser.js";
import { documents } from "./documents.js";
import { forge, signWithTorsion, write } from "./forge.js";
import { attempt, check, file, judgeDossier, ledger, nodeKeys, pack, path, run } from "./network.js";
import { outcome } from "./support.js";

/** Makes a write, and checks how the verifier puts its receipt into words. Returns the command's answer. */
function play(member: string, words: string, expected: RegExp) {
  const answer = run(member, `${words} --receipt event.json`);
  const recorded = / --file (\S+)/.exec(words)?.[1];
  const { position, entry } = check("event.json", { document: recorded ? file(recorded) : undefined });
  assert.ok(entry.kind === "write");
  assert.deepEqual([position, entry.member], [answer.position, member]);
  assert.match([entry.event, ...entry.facts.map(({ name, value }) => `${name} ${value}`)].join("; "), expected);
  return answer;
}

test("the events of a trade", () => {
  const [bill, credit] = ["shipper1/TWL-2027-000117", "bank1/LC-1"];
  const terms = "--file credit.txt --expiry 2099-04-30 --tolerance 5";
  const parties = "--beneficiary shipper2 --nominated bank2 --advising bank3 --confirming bank4";
  const banks = "nominated bank bank2; advising bank bank3; confirming bank bank4";
  play(
    "bank1",
    `credit issue --number LC-1 ${terms} ${parties}`,
    RegExp(`^credit issue; beneficiary shipper2; ${banks}; expiry 2099-0.*; cap 105% `),
  );
  play("bank3", `credit advise ${credit}`, /^credit advise$/);
  play("bank1", `credit amend ${credit} ${terms} --percent 100`, /^credit amend; expiry 2099-0.*; cap 105% /);
  play("shipper2", `credit accept ${credit}`, /^credit accept$/);
  play("bank1", `credit cancel ${credit}`, /^credit cancel$/);
  play("shipper2", `credit reject ${credit}`, /^credit reject$/);
  play("bank4", `credit confirm ${credit} --version 6`, /^credit confirm$/);
  play("insurer1", `credit note ${credit} --file cover.txt`, /^credit note$/);

  play(
    "shipper1",
    "bill issue --file bill.json --blank --holder bank5",
    /^bill issue; kind to order; holder bank5; endorsee \(blank\)$/,
  );
  play(
    "shipper1",
    "bill issue --file bill-straight.json --holder bank1 --consignee bank2",
    /kind straight; holder bank1; consignee bank2$/,
  );
  play("bank5", `bill transfer ${bill} --to shipper2`, /^bill transfer; holder shipper2$/);
  play("shipper2", `bill endorse ${bill} --to bank1:c-7`, /^bill endorse; endorsee bank1:c-7; endorsement to order$/);
  play("insurer1", `bill note ${bill} --file cover.txt`, /^bill note$/);
  const present = `credit present ${credit} --bill ${bill} --percent 12.5`;
  play(
    "shipper2",
    `${present} --drawing D1`,
    /^credit present; drawing D1; share 12.5% .*; bills shipper1\/TWL-2027-000117 \(version 3\)$/,
  );
  play("shipper2", `credit withdraw ${credit}`, /^credit withdraw; drawing D1; bills shipper1/);
  play("shipper2", `${present} --drawing D2 --file cover.txt`, /^credit present; drawing D2; /);
  play("bank1", `credit refuse ${credit}`, /^credit refuse; drawing D2$/);
  play("bank1", `credit honour ${credit}`, /^credit honour; drawing D2; bills shipper1/);
  play("bank1", `credit settle ${credit}`, /^credit settle; drawing D2$/);
  play("bank1", `bill pledge ${bill}`, /^bill pledge$/);
  play("bank1", `bill release ${bill} --to bank1:c-7`, /^bill release; holder bank1:c-7$/);
  play("bank1", `bill surrender ${bill} --for amendment`, /^bill surrender; for amendment$/);
  play("shipper1", `bill reject ${bill}`, /^bill reject; surrendered by bank1$/);
  play("bank1", `bill surrender ${bill}`, /^bill surrender; for delivery$/);
  play("shipper1", `bill accept ${bill}`, /^bill accept; surrendered by bank1; makes the bill accomplished$/);
  play("bank1", "record put clé värde --shared", /^record put; shared yes; value värde$/);
});

test("both verifiers follow a dossier through every event of a bill", () => {
  const [bill, credit] = ["shipper1/D-1", "bank1/LC-1"];
  run("shipper1", "bill issue --file cover.txt --number D-1 --blank --holder shipper2 --receipt d-1.json");
  const steps = `shipper2 credit present ${credit} --bill ${bill} --percent 1 --drawing E1
    shipper2 credit withdraw ${credit} --drawing E1
    shipper2 credit present ${credit} --bill ${bill} --percent 1 --drawing E2
    bank2 credit honour ${credit} --drawing E2
    bank4 credit reimburse ${credit} --drawing E2
    bank4 credit keep ${credit} --drawing E2
    bank4 bill transfer ${bill} --to bank2
    bank2 bill return ${bill}
    bank4 bill pledge ${bill}
    bank4 bill release ${bill} --to bank3:c-1
    bank3 bill offer ${bill} --to bank4
    bank4 bill decline ${bill}
    bank3 bill offer ${bill} --to bank4
    bank3 bill retract ${bill}
    bank3 bill offer ${bill} --to bank4
    bank4 bill take ${bill} --version 16
    bank4 bill offer ${bill} --to bank5 --against-payment --endorse
    bank5 bill take ${bill} --version 18
    bank5 bill unwind ${bill}
    bank4 bill paid ${bill}
    bank5 bill endorse ${bill} --to bank1 --transfer
    bank1 bill surrender ${bill}
    shipper1 bill reject ${bill}
    bank1 bill surrender ${bill} --for paper
    shipper1 bill accept ${bill}`.split(/\n */);
  for (const step of steps) {
    if (step.includes("keep")) run("bank1", `credit dispute ${credit} --drawing E2`);
    run(step.split(" ")[0]!, step.replace(/\S+ /, ""));
  }
  const whole = pack("--file cover.txt --proof d-1.json", "d-1-dossier.json");
  assert.equal(whole.history.length, steps.length + 1);
  for (let length = 1; length <= steps.length; length++) {
    const want = steps[length - 2]?.includes("surrender") ? "not-live" : "unconfirmed";
    assert.equal(judgeDossier({ ...whole, history: whole.history.slice(0, length) }), want);
  }
  assert.equal(judgeDossier(whole), "not-live");
});

test("a replacement ends one dossier and begins others, and each file of a presentation verifies alone", async (t) => {
  run("shipper1", "bill issue --file cover.txt --number OLD --blank --holder shipper2 --receipt old.json");
  run("shipper2", "bill surrender shipper1/OLD --for amendment");
  run(
    "shipper1",
    "bill replace shipper1/OLD --file cover.txt --number PART-A --file credit.txt --number PART-B --blank --receipts .",
  );
  assert.equal(judgeDossier(pack("--file cover.txt --proof old.json", "old-dossier.json")), "not-live");
  const part = pack("--file credit.txt --proof PART-B.json --ref part", "part.json");
  assert.equal(judgeDossier(part, { bill: "shipper1/PART-B", ref: "part" }), "valid");
  assert.equal(judgeDossier(part, { bill: "shipper1/PART-A", ref: "part" }), "other-bill");
  assert.equal(judgeDossier({ ...part, document: file("mt700.txt").toString("base64") }), "document");
  run("shipper2", "credit present bank1/LC-1 --percent 1 --file cover.txt --file bill.json --receipt both.json");

  const page = await openPage(t);
  await choose(page, { genesis: path("net/genesis.json") });
  for (const [receipt, document, words] of [
    [
      "old-dossier.json",
      undefined,
      /^Not valid: the bill is not live[^]*replaced by shipper1\/PART-A, shipper1\/PART-B/,
    ],
    ["part.json", undefined, /^True, but[^]*bill replace of shipper1\/OLD/],
    ["PART-B.json", "credit.txt", /^Valid receipt, and the document matches[^]*the one of bill shipper1\/PART-B/],
    ["PART-B.json", "mt700.txt", /^The document does not match/],
    ["both.json", "bill.json", /^Valid receipt, and the document matches[^]*one of the 2 files/],
    ["both.json", "credit.txt", /^The document does not match/],
  ] as const) {
    assert.match(await choose(page, { receipt: path(receipt), document: document && path(document) }), words);
  }
});

test("no dossier passes a void, changed or stale document", async (t) => {
  const bill = "shipper1/D-2";
  run("shipper1", "bill issue --file cover.txt --number D-2 --blank --holder bank1 --receipt d-2.json");
  run("bank1", `bill transfer ${bill} --to bank2`);
  run("bank2", `bill transfer ${bill} --to bank3`);
  const live = pack("--file cover.txt --proof d-2.json --ref first", "live.json");
  run("bank3", `bill surrender ${bill} --for amendment`);
  run("shipper1", `bill accept ${bill}`);
  const voided = pack("--from live.json --ref second", "voided.json");
  run("shipper1", "bill issue --file credit.txt --number D-2 --blank --holder bank3 --receipt d-2-again.json");
  const next = pack("--file credit.txt --proof d-2-again.json --ref third", "next.json");
  const other = pack("--from d-1-dossier.json --certify", "d-1-dossier.json");
  const sand = { transportDocumentReference: "D-3", goods: "sand" };
  writeFileSync(path("sand.json"), JSON.stringify({ document: sand }));
  run("shipper1", "bill issue --file sand.json --number D-3 --blank --holder bank3 --receipt d-3.json");
  const requested = pack("--file sand.json --proof d-3.json", "requested.json");
  const gold = btoa(JSON.stringify({ TransportDocumentReference: "D-3", goods: "gold", document: sand }));
  const [issue, , third] = live.history;
  const cases: Record<string, [want: string, dossier: object, demand?: object]> = {
    "as it was packed": ["valid", live, { ref: "first", maxAge: 3_600_000 }],
    "the next document": ["valid", next, { ref: "third" }],
    "another nonce": ["stale", live, { ref: "third" }],
    "too old": ["stale", live, { maxAge: 1 }],
    "no certification": ["stale", { ...live, certification: undefined }, { maxAge: 3_600_000 }],
    void: ["not-live", voided],
    "void, with its last events cut off": ["history", { ...voided, history: live.history }, { ref: "second" }],
    "void, beside its successor's certification": [
      "not-live",
      { ...live, certification: next.certification },
      { ref: "third" },
    ],
    "void, and packed after its successor's issue": ["not-live", pack("--from live.json --certify", "voided.json")],
    "void, in its successor's dossier": ["document", { ...next, document: live.document, salt: live.salt }],
    "two histories joined": [
      "history",
      { ...voided, history: [...voided.history, ...next.history], certification: undefined },
    ],
    "a holder left out": ["history", { ...live, history: [issue, third] }],
    "an event twice": ["history", { ...live, history: [...live.history, third] }],
    "no issue": ["history", { ...live, history: live.history.slice(1) }],
    "another bill's event": ["history", { ...live, history: [issue, other.history[1]], certification: undefined }],
    "another bill's certification": ["history", { ...live, certification: other.certification }],
    "a certification as an event": ["history", { ...live, history: [...live.history, live.certification] }],
    "an event as the certification": ["history", { ...live, certification: third }],
    "a forged event": ["path", { ...live, history: [issue, { ...third, position: third.position - 1 }] }],
    "packed from an issuance request": ["unconfirmed", requested],
    "a forgery around the true document": ["document", { ...requested, document: gold }],
    "no history": ["malformed", { ...live, history: [] }],
    "no salt": ["malformed", { ...live, salt: "" }],
    "no document": ["document", { ...live, document: "" }],
  };
  for (const [name, [want, dossier, demand]] of Object.entries(cases)) {
    await t.test(name, () => assert.equal(judgeDossier(dossier, demand && { bill, ...demand }), want));
  }
  await t.test("beside the issuance request that the bill was issued from", () => {
    pack("--from requested.json --ref fourth", "requested.json");
    const demand = { bill: "shipper1/D-3", ref: "fourth" };
    writeFileSync(path("gold.json"), atob(gold));
    writeFileSync(path("inner.json"), JSON.stringify(sand));
    for (const [name, want, status] of [
      ["inner.json", "good-title", 0],
      ["sand.json", "wrapped", 3],
      ["gold.json", "wrapped", 3],
    ] as const) {
      const ours = outcome(() =>
        verifyDossier({ ledger, dossier: file("requested.json"), document: file(name), ...demand }),
      );
      const theirs = attempt("bank1", `verify requested.json --bill ${demand.bill} --ref ${demand.ref} --file ${name}`);
      assert.deepEqual(
        [ours, JSON.parse(theirs.stdout).verdict, theirs.status],
        [status ? want : "valid", want, status],
      );
    }
    assert.ok(check("d-3.json", { document: file("sand.json") }).insideRequest);
    assert.throws(() => check("d-3.json", { document: file("gold.json") }), { reason: "wrapped" });
  });
  await t.test("a void document beside a lone certification", () => {
    const { certification, lineage, salt } = voided;
    writeFileSync(
      path("lone.json"),
      JSON.stringify({ format: "tidewater receipt v1", ...certification, lineage, salt }),
    );
    assert.equal(
      outcome(() => check("lone.json", { document: file("cover.txt"), bill, ref: "second" })),
      "not-live",
    );
    assert.equal(
      outcome(() => check("lone.json", { bill, ref: "second" })),
      "not-live",
    );
  });
  await t.test("on the page", async (t) => {
    const page = await openPage(t);
    const shown = await choose(page, { genesis: path("net/genesis.json"), receipt: path("live.json") });
    assert.match(
      shown,
      /^True, but not shown to be up to date.*bank3 held it.*bank1 \(bill issue.*bank2 \(bill transfer by bank1/s,
    );
    await checkLayout(page, "dossier");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("#result a")]);
    assert.deepEqual(readFileSync(await download.path()), file("cover.txt"));
    await page.fill("#bill", "Shipper1/d-2");
    await page.fill("#ref", "third");
    assert.match(await result(page), /^Not valid: not fresh/);
    await page.fill("#ref", "first");
    await page.fill("#max-age", "an hour");
    assert.match(await result(page), /^No verdict/);
    await page.fill("#max-age", "60");
    assert.match(await result(page), /^Good title/);
    await page.evaluate("Date.now = () => new Date().getTime() + 3_600_000");
    await page.waitForSelector(".verdict.invalid");
    assert.match(await choose(page, { receipt: path("voided.json") }), /^Not valid: the bill is not live/);
    await page.fill("#max-age", "");
    await page.fill("#ref", "second");
    assert.match(await choose(page, { receipt: path("d-2.json") }), /^Not valid.*a plain receipt/s);
    assert.match(await choose(page, { receipt: path("lone.json") }), /^Not valid: the bill is not live.*void/s);
  });
});

test("the package and the page give the verdicts that the command gives", async (t) => {
  const text = readFileSync("../../dossier/testdata/verdicts.json", "utf8").replaceAll("FILE", "cover.txt");
  const page = await openPage(t);
  await choose(page, { genesis: path("net/genesis.json") });
  for (const [index, { name }] of JSON.parse(text).bills.entries()) {
    const number = `V${index}`;
    const { verdicts, bills, demands } = JSON.parse(
      text.replaceAll("BILL", "shipper1/NUMBER").replaceAll("NUMBER", number),
    );
    const { steps, lock, lockInHistory, verdict: ofBill } = bills[index];
    await t.test(name, async () => {
      run("shipper1", `bill issue --file cover.txt --number ${number} --blank --holder bank1 --receipt ${number}.json`);
      for (const step of steps) run(step.split(" ")[0], step.replace(/\S+ /, ""));
      pack(`--file cover.txt --proof ${number}.json`, `${number}-history`);
      pack(`--from ${number}-history --ref ${number}`, `${number}-dossier`);
      run("bank1", `bill certify shipper1/${number} --ref ${number} --receipt ${number}-certification`);
      for (const { name, evidence, bill, ref, minutes, verdict: ofDemand } of demands) {
        const { verdict, tone } = verdicts.find((each: { verdict: string }) =>
          [ofBill, ofDemand].includes(each.verdict),
        );
        const demand = { bill, ref, maxAge: minutes && minutes * 60_000 };
        await page.evaluate(
          (typed) => {
            for (const [id, value] of Object.entries(typed))
              (document.getElementById(id) as HTMLInputElement).value = value ?? "";
          },
          { bill, ref, "max-age": minutes },
        );
        for (const kind of evidence) {
          const [given, what] = [`${number}-${kind}`, `${name}, of the ${kind}`];
          const got = outcome(() =>
            kind === "certification"
              ? check(given, demand)
              : verifyDossier({ ledger, dossier: file(given), ...demand }),
          );
          const isOnlyAnEntry = kind === "certification" && name === "nothing"; // to verify(), as to Go's package receipt
          assert.equal(got, verdict === "good-title" || isOnlyAnEntry ? "valid" : verdict, what);
          await choose(page, { receipt: path(given) });
          const shown = await page
            .locator(".verdict")
            .evaluate((headline: HTMLElement) => [headline.className, headline.innerText]);
          assert.deepEqual([shown[0], await isGreen(page)], [`verdict ${tone}`, verdict === "good-title"], what);
          assert.match(shown[1]!, verdict === "good-title" ? /^Good title/ : RegExp(`Rule: ${verdict}$`), what);
          if (tone === "limited")
            assert.match(
              shown[1]!,
              RegExp(`was ${lock ?? ((kind === "history" && lockInHistory) || "live and free")}`),
              what,
            );
        }
      }
    });
  }
});

test("awkward documents get the same checksum, or the same refusal", async (t) => {
  for (const [index, [name, content, expected]] of documents.entries()) {
    await t.test(name, () => {
      writeFileSync(path("awkward"), content);
      const issue = `bill issue --file awkward --number A${index} --blank --holder bank1 --receipt awkward.json`;
      // This one has a checksum, but is no bill: nothing tells whether it is to order.
      const note = "bill note shipper1/TWL-2027-000117 --file awkward --receipt awkward.json";
      const { status, stdout } = attempt("shipper1", name === "a kind with no DCSA number" ? note : issue);
      assert.equal(status === 0, expected !== "refused", stdout);
      if (status === 0) check("awkward.json", { document: content });
    });
  }
});

test("receipts crafted under the nodes' own keys get the same verdict", async (t) => {
  const signers = nodeKeys();
  const pledge = write(0x04, "shipper1/A");
  const honest = forge(signers, pledge);
  const cases: Record<string, [receipt: string, isValid: boolean]> = {
    "a plain one": [honest, true],
    "a position near 2^53": [forge(signers, pledge, 2 ** 53 - 3, 2 ** 53 - 1), true],
    "an unknown op": [forge(signers, write(0x70, "x", Buffer.from("?"))), true],
    "a byte-order mark": [`\uFEFF${honest}`, true],
    "two byte-order marks": [`\uFEFF\uFEFF${honest}`, false],
    "a signature that needs the cofactor": [forge(signers, pledge, 5, 9, signWithTorsion), false],
    "an unknown kind of entry": [forge(signers, Uint8Array.of(99, 1)), true],
    "an unknown kind in an unknown format": [forge(signers, Uint8Array.of(99, 2)), true],
    "a write in an unknown format": [forge(signers, Uint8Array.of(2, 3, 0)), false],
    "an empty entry": [forge(signers, Uint8Array.of()), true],
    "a payload cut short": [forge(signers, write(0x01, "shipper1/A", Uint8Array.of(1))), true],
    "a root entry cut short": [forge(signers, Uint8Array.of(3, 1, 1)), false],
    "a transition cut short": [forge(signers, Uint8Array.of(4, 1, 1)), false],
    "a handover cut short": [forge(signers, Uint8Array.of(5, 1, 1)), false],
    "an entry cut short": [forge(signers, pledge.subarray(0, 12)), false],
    "a missing field": [honest.replace(`"set":0,`, ""), false],
    "base64 with a line break": [honest.replace(`"entry":"`, `"entry":"\\n`), false],
    "a repeated field": [honest.replace(`"position":5`, `"position":6,"position":5`), false],
    "a field in another case": [honest.replace(`"position":5`, `"position":6,"Position":5`), false],
  };
  for (const [name, [receipt, isValid]] of Object.entries(cases)) {
    await t.test(name, () => {
      writeFileSync(path("crafted.json"), receipt);
      const verdicts = {
        typescript: outcome(() => check("crafted.json")) === "valid",
        go: attempt("bank1", "verify crafted.json").status === 0,
      };
      assert.deepEqual(verdicts, { typescript: isValid, go: isValid });
    });
  }
});

test("the page names an entry of enlistments, and one of clocks", async (t) => {
  const page = await openPage(t);
  for (const [kind, words] of [
    [8, /the word of new nodes/],
    [9, /the signed clocks/],
  ] as const) {
    writeFileSync(path(`kind-${kind}.json`), forge(nodeKeys(), Uint8Array.of(kind, 1, 0)));
    assert.match(await choose(page, { genesis: path("net/genesis.json"), receipt: path(`kind-${kind}.json`) }), words);
  }
});

test("receipts for the entries before, of and after a change of nodes", async (t) => {
  const number = `<IMG SRC=X ONERROR=ALERT(1)>&AMP;"</DD>`;
  run("shipper1", "bill issue --file cover.txt --blank --holder bank1 --receipt before.json --number", number);
  run("bank1", "record put --receipt record.json", "A\u202e1-LB", `<script>alert(1)</script>${"x".repeat(3000)}`);

  run("bank1", "node add n4 --dir net --owner bank4");
  run("bank1", "node add n5 --dir net --owner bank5");
  const proposed = play(
    "bank1",
    "propose nodes --add net/nodes/n4,net/nodes/n5 --retire n1,n2",
    /^propose; content \{/,
  );
  for (const member of ["bank1", "bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2"]) {
    play(member, `vote ${proposed.proposal} yes`, /^vote; content .*"yes":true/);
  }
  run("bank1", `proposal ${proposed.proposal} --wait`);
  const last = play("bank1", "record put after 1", /^record put; value 1$/).position;

  const kinds = new Set<string>();
  for (let position = proposed.position; position <= last; position++) {
    run("bank1", `receipt ${position} --receipt at-${position}.json`);
    const { entry, sets } = check(`at-${position}.json`);
    assert.equal(sets.at(-1)?.number, 1);
    kinds.add(entry.kind);
  }
  kinds.delete("election"); // only if the lead was passed
  kinds.delete("clock"); // only if one was due
  assert.deepEqual([...kinds].sort(), ["handover", "root", "transition", "write"]);

  run("bank1", "anchor --out anchor.json");
  run("bank1", "consistency before.json anchor.json --out proof.json");
  assert.throws(() => check("before.json", { anchor: file("anchor.json") }), { reason: "needs-proof" });
  assert.equal(check("before.json", { anchor: file("anchor.json"), proof: file("proof.json") }).anchor?.joined, true);
  assert.equal(check(`at-${last}.json`, { anchor: file("before.json") }).anchor?.joined, false);

  const page = await openPage(t);
  const genesis = path("net/genesis.json");
  const after = await choose(page, { genesis, receipt: path(`at-${last}.json`) });
  assert.match(after, /^Valid receipt[^]*nodes of set 1/);
  assert.match(after, /could have forked the ledger[^]*their number is odd[^]*A recovery may have made it void/);

  const proposal = await choose(page, { receipt: path(`at-${proposed.position}.json`) });
  assert.match(proposal, /add the voter\s[^]*n4[^]*retire the node\sn1/i);
  assert.doesNotMatch(proposal, /[{}"]/);
  await checkLayout(page, "proposal");

  const record = await choose(page, { receipt: path("record.json") });
  assert.ok(record.includes("A\\u{202e}1-LB") && record.includes("<script>alert(1)</script>"), record);
  await checkLayout(page, "record");

  const evidence = { document: path("cover.txt"), anchor: path("anchor.json"), proof: path("proof.json") };
  const bill = await choose(page, { receipt: path("before.json"), ...evidence });
  assert.match(bill, /^Valid receipt, and the document matches[^]*on one history with your anchor/);
  assert.ok(bill.includes(`shipper1/${number}`), bill);
  assert.equal(await page.locator("#result img, #result script").count(), 0);
  await checkLayout(page, "bill");
});
