import assert from "node:assert/strict";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { checkLayout, choose, drop, isGreen, openPage, result } from "./browser.js";
import { vectorPath, vectors } from "./support.js";

const genesis = vectorPath(vectors.genesis);

/** Copies a receipt and its document to where a test may change them. */
function copies(t: TestContext) {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-verifier-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const files = { receipt: join(folder, "receipt.json"), document: join(folder, "bill.txt") };
  copyFileSync(vectorPath("cases/document.json"), files.receipt);
  copyFileSync(vectorPath("cases/document.txt"), files.document);
  return files;
}

test("the page gives every vector its verdict", async (t) => {
  const page = await openPage(t);
  assert.ok((await choose(page, { genesis })).includes(vectors.ledger));
  for (const { name, receipt, anchor, proof, document, order, fingerprint, valid, reason, proved } of vectors.vectors) {
    const files = Object.entries({ receipt, anchor, proof, document, order });
    await choose(page, Object.fromEntries(files.map(([slot, file]) => [slot, file && vectorPath(file)])));
    if (fingerprint) await page.fill("#fingerprint", fingerprint);
    const text = await result(page);
    assert.match(text, valid ? /^Valid receipt/ : new RegExp(`^Rule: ${reason}$`, "m"), name);
    assert.equal(text.includes("What is proved"), valid || reason === "not-compared", name);
    if (valid) assert.equal(/^signer's clock/im.test(text), proved?.clock !== undefined, name);
    assert.equal(await isGreen(page), false, name);
  }
});

test("files can be dropped and removed, and the verdict follows them", async (t) => {
  const page = await openPage(t);
  assert.match(await result(page), /^Add the genesis and a receipt/);
  await checkLayout(page, "empty");

  await drop(page, "genesis", genesis);
  assert.match(await drop(page, "receipt", vectorPath("cases/document.json")), /^Valid receipt\n[^]*Add the document/);
  assert.match(await drop(page, "document", vectorPath("cases/document-changed.txt")), /^The document does not match/);
  await checkLayout(page, "mismatch");

  await page.getByLabel("Remove the document").click();
  assert.match(await result(page), /^Valid receipt\n/);
  assert.match(await choose(page, { receipt: genesis }), /^No verdict\n+The receipt: this file is a genesis/);
  assert.match(
    await choose(page, { genesis: vectorPath("cases/document.json") }),
    /The genesis: this file is a receipt/,
  );
});

test("a drop that is not of one file on a slot takes the verdict away", async (t) => {
  const [page, files] = [await openPage(t), copies(t)];
  const changed = vectorPath("cases/document-changed.txt");
  for (const [target, dropped, words] of [
    ["document", [changed, files.receipt], /^No verdict\n+2 files were dropped/],
    ["result", [changed], /^No verdict\n+That was dropped beside/],
    ["bill", [changed], /^No verdict\n+That was dropped beside/],
  ] as const) {
    assert.match(await choose(page, { genesis, ...files }), /^Valid receipt, and the document matches/);
    assert.match(await drop(page, target, ...dropped), words);
  }
});

test("the verdict is in sight from every field, on a phone and on a low screen", async (t) => {
  const page = await openPage(t);
  await choose(page, { genesis, ...copies(t) });
  for (const size of [
    { width: 360, height: 640 },
    { width: 1366, height: 650 },
  ]) {
    await page.setViewportSize(size);
    for (const field of ["#genesis", "#max-age"]) {
      await page.focus(field);
      const { y, height } = (await page.locator(".verdict h2").boundingBox())!;
      assert.ok(y >= 0 && y + height <= size.height, `at ${field}, ${size.width} wide`);
    }
    if (process.env.SCREENSHOTS)
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/in-sight-${size.width}.png` });
  }
});

test("a fault in another file than the receipt is no verdict on it", async (t) => {
  const { receipt, anchor, proof } = vectors.vectors.find((vector) => vector.valid && vector.proof)!;
  const [page, other] = [await openPage(t), vectorPath("cases/document.txt")];
  const alone = await choose(page, { genesis, receipt: vectorPath(receipt), proof: vectorPath(proof!) });
  assert.match(alone, /^The receipt is valid, but the consistency proof was not checked[^]*What is proved/);
  assert.match(await choose(page, { anchor: other }), /^No verdict\n+The anchor: /);
  assert.match(await choose(page, { anchor: vectorPath(anchor!) }), /^Valid receipt/);
  assert.match(await choose(page, { proof: other }), /^Not proved\n+The consistency proof: /);
  assert.match(await choose(page, { genesis: other }), /^No verdict\n+The genesis: /);
});

test("a file that is no receipt is described in plain words", async (t) => {
  const [page, { receipt }] = [await openPage(t), copies(t)];
  await choose(page, { genesis });
  for (const [content, words] of [
    [readFileSync(receipt).subarray(0, 300), "cut short"],
    ["", "the file is empty"],
    [Uint8Array.of(0x25, 0x50, 0xe2, 0xe3), "not text"],
    ["BILL OF LADING", "give it as the document"],
    [readFileSync("../../samples/credit.txt"), "give it as the document"],
    [readFileSync("../../samples/bill.json"), "give it as the document"],
  ] as const) {
    writeFileSync(receipt, content);
    const text = await choose(page, { receipt });
    assert.ok(text.includes(words) && !text.includes("Error"), text);
    if (words === "give it as the document") assert.match(text, /^No verdict/);
  }
});

test("a receipt with no salt gives no verdict on the document", async (t) => {
  const { receipt, document } = vectors.vectors.find(({ name }) => name === "document-no-salt")!;
  const text = await choose(await openPage(t), {
    genesis,
    receipt: vectorPath(receipt),
    document: vectorPath(document!),
  });
  assert.match(text, /^The receipt is valid, but the document was not compared/);
  assert.doesNotMatch(text, /does not match/);
});

test("a receipt with no salt does not ask for the document, and still proves its entry beside one", async (t) => {
  const { receipt, document } = vectors.vectors.find(({ name }) => name === "document-no-salt")!;
  const page = await openPage(t);
  const alone = await choose(page, { genesis, receipt: vectorPath(receipt) });
  assert.match(alone, /This receipt has no salt/);
  assert.doesNotMatch(alone, /Add the document/);
  const beside = await choose(page, { document: vectorPath(document!) });
  assert.equal(beside.slice(beside.indexOf("What is proved")), alone.slice(alone.indexOf("What is proved")));
});

test("a mismatch is not blamed on the document alone", async (t) => {
  const text = await choose(await openPage(t), {
    genesis,
    receipt: vectorPath("cases/document-wrong-salt.json"),
    document: vectorPath("cases/document.txt"),
  });
  assert.match(text, /its content, or the receipt's salt, has changed/);
});

for (const way of ["chosen", "dropped"]) {
  test(`a file that is ${way} again under the same name is judged as it is now`, async (t) => {
    const [page, files] = [await openPage(t), copies(t)];
    const give = (slot: keyof typeof files) =>
      way === "chosen" ? choose(page, { [slot]: files[slot] }) : drop(page, slot, files[slot]);
    await choose(page, { genesis });
    await give("receipt");
    assert.match(await give("document"), /^Valid receipt, and the document matches/);
    assert.match(await give("document"), /^Valid receipt, and the document matches/);

    copyFileSync(vectorPath("cases/document-changed.txt"), files.document);
    assert.match(await give("document"), /^The document does not match/);
    copyFileSync(vectorPath("cases/document.txt"), files.document);
    assert.match(await give("document"), /^Valid receipt, and the document matches/);

    const receipt = JSON.parse(readFileSync(files.receipt, "utf8"));
    writeFileSync(files.receipt, JSON.stringify({ ...receipt, position: receipt.position + 1 }));
    assert.match(await give("receipt"), /^Not valid/);
  });
}

test("the verdict goes when its file changes or vanishes, though nobody chooses it again", async (t) => {
  const [page, files] = [await openPage(t), copies(t)];
  assert.match(await choose(page, { genesis, ...files }), /^Valid receipt, and the document matches/);
  copyFileSync(vectorPath("cases/document-changed.txt"), files.document);
  await page.getByText("No verdict").waitFor();
  assert.match(await result(page), /bill.txt has changed/);
  assert.match(await choose(page, { document: files.document }), /^The document does not match/);
  rmSync(files.receipt);
  await page.getByText("receipt.json has changed").waitFor();
});
