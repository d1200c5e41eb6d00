// A clerk finds a customer's bills among many, and sees first what is due first.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { follow, picture, press, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

let network: Network;
let bank: Gateway;

before(async () => {
  network = new Network(3);
  const line = (n: number) => JSON.stringify({ document: { transportDocumentReference: `TWL-${n}` }, holder: n % 428 === 1 && n > 1 ? "bank1:<b>acme" : `bank1:c${n % 50}`, blank: true });
  writeFileSync(join(network.dir, "bills.jsonl"), Array.from({ length: 3000 }, (_, n) => line(n)).join("\n"));
  network.as("shipper1", "bill", "issue", "--from", join(network.dir, "bills.jsonl"));
  bank = await network.gateway("bank1");
});

after(() => network?.close());

const listed = (page: Page) => page.locator("tbody tr a").allTextContents();

async function search(page: Page, values: Record<string, string>, found: string): Promise<void> {
  for (const [label, value] of Object.entries(values)) await page.getByLabel(label).fill(value);
  await press(page, "Search");
  await page.getByText(`${found} found`, { exact: true }).waitFor();
}

test("a clerk finds a customer's seven bills among 3,000", async () => {
  network.as("bank1", "bill", "transfer", "shipper1/TWL-429", "--to", "bank2");
  const page = await signIn(bank);
  await follow(page, "Search");
  await sees(page, "3,000 documents found");
  const first = await listed(page);
  await follow(page, "Next page");
  await sees(page, "First page");
  assert.equal(new Set([...first, ...(await listed(page))]).size, 50);

  await search(page, { Customer: "<b>acme" }, "7 documents");
  await picture(page, "search");
  await follow(page, "Elsewhere (1)");
  await sees(page, "As you last saw it");
  assert.deepEqual(await listed(page), ["shipper1/TWL-429"]);
  await search(page, { "Part of the number": "l-2" }, "3 documents");
  await search(page, { "Last day": "2020-01-01" }, "0 documents");
  await search(page, { "Last day": "", "First day": "2020-01-01", "Part of the number": "857" }, "1 document");

  // The page keeps itself current, while a command uses the same book.
  network.as("bank1", "bill", "surrender", "shipper1/TWL-857", "--for", "delivery");
  assert.equal(network.as<{ total: number }>("bank1", "search", "--state", "surrendered-for-delivery").total, 1);
  await sees(page, "Surrendered for delivery (1)");
  await page.getByLabel("Customer").fill("two words");
  await press(page, "Search");
  await sees(page, "is not a customer reference");
});

test("what is due first comes first", async () => {
  for (let n = 100; n < 126; n++) network.as("bank1", "bill", "offer", `shipper1/TWL-${n}`, "--to", "bank2", "--lapses-after", `${200 - n}h`);
  network.as("bank1", "bill", "offer", "shipper1/TWL-999", "--to", "bank2", "--against-payment", "--lapses-after", "900h");
  network.as("bank2", "bill", "take", "shipper1/TWL-999");
  network.as("bank2", "credit", "issue", "--file", sample("credit.txt"), "--number", "LC", "--beneficiary", "shipper2", "--expiry", "2099-04-30");
  network.as("shipper2", "credit", "present", "bank2/LC", "--percent", "10");
  const page = await signIn(await network.gateway("bank2"), undefined, "#work");
  await sees(page, "1 offer to pay, then 1 drawing, then 26 offers to answer.");
  const awaited = page.locator("section").filter({ hasText: /^Awaiting/ }).locator("tbody tr a");
  assert.deepEqual((await awaited.allTextContents()).slice(0, 4), ["shipper1/TWL-999", "bank2/LC", "shipper1/TWL-125", "shipper1/TWL-124"]);
  await picture(page, "due");
  await follow(page, "Next page");
  await sees(page, "First page");
  assert.deepEqual(await awaited.allTextContents(), ["shipper1/TWL-102", "shipper1/TWL-101", "shipper1/TWL-100"]);
});
