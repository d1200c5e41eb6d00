import assert from "node:assert/strict";
import { test } from "node:test";
import { checkLayout, choose, openPage, result } from "./browser.js";
import { vectorPath, vectors } from "./support.js";

const genesis = vectorPath(vectors.genesis);

test("the page gives every vector its verdict", async (t) => {
  const page = await openPage(t);
  assert.ok((await choose(page, { genesis })).includes(vectors.ledger));
  for (const { name, receipt, anchor, proof, document, valid, reason } of vectors.vectors) {
    const files = Object.entries({ receipt, anchor, proof, document });
    const text = await choose(page, Object.fromEntries(files.map(([slot, file]) => [slot, file && vectorPath(file)])));
    assert.match(text, valid ? /^Valid receipt/ : new RegExp(`^Rule: ${reason}$`, "m"), name);
    assert.equal(text.includes("What is proved"), valid, name);
  }
});

test("files can be dropped and removed, and the verdict follows them", async (t) => {
  const page = await openPage(t);
  assert.match(await result(page), /^Add the genesis and a receipt/);
  await checkLayout(page, "empty");

  const browser = await page.context().newCDPSession(page);
  async function drop(slot: string, file: string) {
    const box = (await page.locator(`#${slot}`).boundingBox())!;
    const data = { items: [], files: [file], dragOperationsMask: 1 };
    for (const type of ["dragEnter", "dragOver", "drop"] as const) {
      await browser.send("Input.dispatchDragEvent", { type, x: box.x + 20, y: box.y + 20, data });
    }
    await page.getByLabel(`Remove the ${slot}`).waitFor();
    return result(page);
  }
  await drop("genesis", genesis);
  assert.match(await drop("receipt", vectorPath("cases/document.json")), /^Valid receipt\n[^]*Add the document/);
  assert.match(await drop("document", vectorPath("cases/document-changed.txt")), /^The document does not match/);
  await checkLayout(page, "mismatch");

  await page.getByLabel("Remove the document").click();
  assert.match(await result(page), /^Valid receipt\n/);
  assert.match(await choose(page, { receipt: genesis }), /^Not valid\n+The receipt: this file is a genesis/);
  assert.match(
    await choose(page, { genesis: vectorPath("cases/document.json") }),
    /The genesis: this file is a receipt/,
  );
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
