// Sealed documents in the console, on a real network.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import { at, browser, dismiss, fillIn, follow, picture, press, save, sees, signIn } from "./browser";
import { Network, sample } from "./network";

let network: Network;
const cover = sample("cover.txt");
const unreadable = "It is sealed, and we cannot read all of it.";

before(() => {
  network = new Network(3);
  for (const member of ["shipper1", "shipper2", "bank1", "bank2", "bank3", "insurer1"]) network.as(member, "member", "seal");
});

after(() => network?.close());

async function clerk(member: string, hash: string): Promise<Page> {
  const gateway = await network.gateway(member);
  return signIn(gateway, gateway.token("write"), hash);
}

/** go shows a page afresh. */
async function go(page: Page, hash: string): Promise<void> {
  await page.evaluate((hash) => (history.replaceState(null, "", hash), dispatchEvent(new Event("hashchange"))), hash);
}

/** office has a member demand two keys. Its step is filed by the clerk, shown to the checker in the given words, and approved. */
async function office(member: string) {
  const token = network.secondKey(member, "all");
  const gateway = await network.gateway(member);
  const [files, checks] = await Promise.all([signIn(gateway, gateway.token("write")), signIn(gateway, token)]);
  for (const page of [files, checks]) await sees(page, "Our documents");
  async function step(hash: string, name: string, values: Record<string, string> | undefined, words: RegExp): Promise<void> {
    await go(files, hash);
    await press(files, name);
    if (values) await fillIn(files, values);
    await sees(files, "number and customers are sealed");
    await press(files, "Sign and file");
    await sees(files, "It awaits approval.");
    await dismiss(files);
    await go(checks, "#approvals");
    await checks.getByRole("table").getByRole("link", { name: words }).click();
    await press(checks, "Approve");
    const [form, sign] = [checks.locator("dialog form"), checks.getByRole("button", { name: "Sign and send" })];
    await form.or(sign).waitFor();
    if (await form.count()) await fillIn(checks, {});
    await sign.click();
    await sees(checks, /^Saved\.$/);
    await dismiss(checks);
  }
  return { files, step };
}

test("a sealed trade under dual control ends in a parcel, whose dossier shows good title offline", async () => {
  const [carrier, seller, bank] = [await office("shipper1"), await office("shipper2"), await office("bank1")];
  const [bill, credit] = [at("bill", "shipper1/B-1"), at("credit", "bank1/LC-1")];
  const terms = { "The credit's terms": sample("credit.txt"), Number: "LC-1", Beneficiary: "shipper2", "Its customer": "acme", "Last day": "2099-04-30" };
  await bank.step("#work", "Issue a credit", terms, /bank1\/LC-1 in favour of shipper2:acme/);
  const goods = { "The bill's document": cover, Number: "B-1", "First holder": "shipper2", "Its customer": "acme", Title: "In blank: whoever holds it" };
  await carrier.step("#work", "Issue a bill", goods, /shipper1\/B-1 to shipper2:acme/);
  await go(carrier.files, "#work");
  await press(carrier.files, "Find out");
  const first = await save(carrier.files, "Download the dossier", network.dir);
  await dismiss(carrier.files);

  await seller.step(credit, "Present a drawing", { "Or a percentage": "100", Bills: "shipper1/B-1", "The drawing's number": "D-1" }, /D-1/);
  await bank.step(credit, "Honour", { "Or a percentage": "100" }, /D-1/);
  await bank.step(credit, "Settle", undefined, /D-1/);
  await bank.step(bill, "Endorse", { "New endorsee": "bank1", "Its customer": "buyer-7" }, /bank1:buyer-7/);
  await bank.step(bill, "Transfer", { "New holder": "bank1", "Its customer": "buyer-7" }, /bank1:buyer-7/);

  const sealedId = (kind: string, id: string) => network.as<{ sealed_id: string }>("bank1", kind, "show", id).sealed_id;
  const insurer = await clerk("insurer1", "");
  for (const [kind, id, hash, party] of [["bill", "shipper1/B-1", bill, "bank1:buyer-7"], ["credit", "bank1/LC-1", credit, "shipper2:acme"]] as const) {
    await sees(insurer, "Our documents");
    await go(insurer, at(kind, sealedId(kind, id)));
    await sees(insurer, unreadable);
    assert.doesNotMatch(await insurer.innerText("main"), RegExp(`acme|buyer-7|${id}|Grant the key`));
    await picture(insurer, `unreadable-${kind}`);
    await bank.step(hash, "Grant the key", { Member: "insurer1" }, /gives its key to insurer1/);
    await go(insurer, at(kind, sealedId(kind, id)));
    await sees(insurer, party);
    assert.equal(await insurer.getByText(unreadable, { exact: true }).count(), 0);
  }

  await bank.step(bill, "Certify", { Reference: "terminal-9" }, /shipper1\/B-1/);
  const page = bank.files;
  await go(page, bill);
  await press(page, "Certify");
  await fillIn(page, { Reference: "terminal-9" });
  await press(page, "Make a dossier with it…");
  await page.getByLabel("The dossier, or the document").setInputFiles(first);
  const certified = await save(page, "Download the dossier", network.dir);
  await press(page, "Close");
  await press(page, "Make a parcel");
  await page.getByLabel("Member that can open it").selectOption("bank2");
  await page.getByLabel("The dossier, or the document").setInputFiles(certified);
  const parcel = await save(page, "Download the parcel", network.dir);
  await picture(page, "sealed-bill");

  await press(insurer, "Open a parcel");
  await fillIn(insurer, { "The parcel": parcel });
  await insurer.locator("dialog").getByText("Refused.").waitFor();
  const reader = await clerk("bank2", "#document");
  await press(reader, "Open a parcel");
  await fillIn(reader, { "The parcel": parcel });
  assert.deepEqual(readFileSync(await save(reader, "Download the document", network.dir)), readFileSync(cover));
  await picture(reader, "parcel");
  const dossier = await save(reader, "Download the dossier", network.dir);

  const genesis = network.path("genesis.json");
  const found = network.run<Record<string, string>>("verify", dossier, "--genesis", genesis, "--bill", "shipper1/B-1", "--ref", "terminal-9");
  assert.deepEqual([found.verdict, found.holder], ["good-title", "bank1:buyer-7"]);
  const offline = await browser.newPage({ offline: true });
  await offline.goto(pathToFileURL(resolve("../verifier/verifier.html")).href);
  await offline.fill("#bill", "shipper1/B-1");
  await offline.fill("#ref", "terminal-9");
  await offline.setInputFiles("#genesis", genesis);
  await offline.setInputFiles("#receipt", dossier);
  assert.match(await offline.innerText(".verdict.valid"), /^Good title[^]*bank1:buyer-7 held it/);
});

test("a stranger's check of a sealed bill's document says that it is unreadable", async () => {
  const receipt = network.path("issue.json");
  network.as("shipper3", "member", "seal");
  const issued = network.as<{ sealed_id: string }>("shipper3", "bill", "issue", "--file", cover, "--number", "B-2", "--holder", "bank2:acme", "--blank", "--receipt", receipt);
  const page = await clerk("bank5", at("bill", issued.sealed_id));
  await press(page, "Check a document");
  await fillIn(page, { "The dossier, or": cover, "The receipt": receipt });
  await sees(page, "So nothing shows good title.");
  await picture(page, "unreadable-check");
});

test("a number that was issued under two number keys is called a twin, also under each sealed id", async () => {
  const issue = (profile: string) => network.as<{ sealed_id: string }>(profile, "bill", "issue", "--file", cover, "--number", "T-1", "--holder", "bank3", "--blank").sealed_id;
  network.as("shipper4", "member", "seal");
  const ids = [issue("shipper4")];
  network.run("member", "create", network.path("members", "anew"), "--name", "shipper4", "--class", "shipper");
  network.as("anew", "found", "install", network.path("genesis.json"));
  const { proposal } = network.as<{ proposal: string }>("bank1", "propose", "member", "--rekey", network.path("members", "anew", "card.json"));
  for (const member of ["bank1", "bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2", "shipper3", "insurer1"]) {
    if (network.as<{ state: string }>("bank1", "proposal", proposal).state === "open") network.as(member, "vote", proposal, "yes");
  }
  network.as("anew", "member", "key", "adopt");
  network.as("anew", "member", "seal", "--new-seed", "--new-number-secret");
  ids.push(issue("anew"));

  const warning = "This number has a twin.";
  const page = await clerk("bank3", at("bill", "shipper4/T-1"));
  for (const id of ids) {
    await follow(page, `Open ${id}`);
    await page.locator("code").getByText(id).waitFor();
    await sees(page, warning);
  }
  await picture(page, "twin");
  await press(page, "Add a note");
  await fillIn(page, { "The note's document": cover });
  await press(page, "Sign and send");
  await sees(page, /^Saved\.$/);
});
