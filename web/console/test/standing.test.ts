// The console must say of a document or a proposal what the commands say.
import assert from "node:assert/strict";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { follow, picture, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

let network: Network;
let issuer: Gateway;

before(async () => {
  network = new Network(3);
  issuer = await network.gateway("bank1", "--governance");
});

after(() => network?.close());

function issue(number: string, expiry = "2099-04-30"): string {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", number, "--beneficiary", "shipper2", "--nominated", "bank2", "--expiry", expiry);
  return `bank1/${number}`;
}

const propose = (member: string, ...args: string[]) => network.as<{ proposal: string }>(member, "propose", ...args).proposal;
const vote = (id: string, ...members: string[]) => members.forEach((member) => network.as(member, "vote", id, "yes"));
const row = (page: Page, text: string) => page.getByRole("row").filter({ hasText: text }).first();
// A credit is in two lists, either of which may load first.
const awaitedRow = (page: Page, text: string) => page.locator("section").filter({ hasText: /^Awaiting/ }).getByRole("row").filter({ hasText: text });
const lookUp = (id: string) => signIn(issuer, undefined, `#document?kind=credit&id=${id}`);
const voting = (id: string) => signIn(issuer, issuer.token("govern"), `#proposal?id=${id}`);

test("a credit that expires on a quiet ledger is not shown as open", async () => {
  const id = issue("BRIEF", new Date(Date.now() + 8000).toISOString());
  const page = await signIn(await network.gateway("bank2"), undefined, "#work");
  await awaitedRow(page, id).getByText("Expired", { exact: true }).waitFor();
  assert.match(await awaitedRow(page, id).innerText(), /expiry \d.* UTC[^]*Nothing, unless it is extended/);
  await page.getByText("Open", { exact: true }).waitFor({ state: "detached" });
  await follow(page, id);
  await sees(page, "Timeline: 1 event");
  assert.deepEqual(await page.locator("section").nth(1).locator(".badge").allTextContents(), ["Expired"]);
  assert.equal(network.as<{ expired: boolean }>("bank1", "credit", "show", id).expired, true);
});

test("an offer shows its terms, and which side it awaits", async () => {
  const offer = (number: string, from: string, ...flags: string[]) => {
    network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", from, "--blank");
    network.as(from, "bill", "offer", `shipper1/${number}`, ...flags);
  };
  offer("GONE", "bank3", "--to", "bank1", "--lapses-after", "1ms");
  offer("BUYING", "bank3", "--to", "bank1:c7");
  offer("SELLING", "bank1", "--to", "bank3", "--against-payment");
  network.as("bank3", "bill", "take", "shipper1/SELLING");
  const page = await signIn(issuer, undefined, "#work");
  assert.match(await awaitedRow(page, "GONE").innerText(), /lapsed at[^]*Nothing, since its offer has lapsed/);
  assert.match(await awaitedRow(page, "BUYING").innerText(), /offered to bank1:c7, until[^]*Take or decline it/);
  assert.match(await awaitedRow(page, "SELLING").innerText(), /against payment, taken[^]*Say when you have been paid/);
  await follow(page, "shipper1/BUYING");
  await page.getByText(/^To bank1:c7, until/).waitFor();
});

test("a drawing shows who has refused, disputed or reimbursed it, and what is awaited", async () => {
  const id = issue("DRAWN");
  const act = (member: string, event: string, drawing: string, ...flags: string[]) => network.as(member, "credit", event, id, "--drawing", drawing, ...flags);
  for (const drawing of ["D-1", "D-2", "D-3"]) act("shipper2", "present", drawing, "--percent", "10");
  for (const [drawing, answer] of [["D-1", "dispute"], ["D-2", "reimburse"]] as const) {
    act("bank2", "honour", drawing);
    act("bank1", answer, drawing);
  }
  act("bank2", "refuse", "D-3");
  const page = await lookUp(id);
  assert.match(await row(page, "D-1").innerText(), /Honoured by bank2\s+Disputed by bank1/);
  assert.match(await row(page, "D-2").innerText(), /Honoured by bank2\s+Reimbursed by bank1/);
  assert.match(await row(page, "D-3").innerText(), /Refused by bank2\s+The issuer has yet to answer/);
  await picture(page, "drawings");
  await follow(page, "Our documents");
  assert.match(await row(page, "Drawing D-3").innerText(), /Refused by bank2[^]*Honour or refuse it/);
  await picture(page, "awaited");
  const seller = await signIn(await network.gateway("shipper2"), undefined, "#work");
  assert.match(await row(seller, "Drawing D-3").innerText(), /Withdraw it, or wait/);
});

test("a bank is not told to honour what the ledger forbids", async () => {
  const id = issue("BARRED");
  const act = (member: string, event: string, drawing: string, ...flags: string[]) => network.as(member, "credit", event, id, "--drawing", drawing, ...flags);
  act("bank2", "present", "OWN", "--percent", "30");
  for (const drawing of ["PAID", "OVER"]) act("shipper2", "present", drawing, "--percent", "60");
  act("bank1", "honour", "PAID");
  const nominated = await signIn(await network.gateway("bank2"), undefined, "#work");
  assert.match(await row(nominated, "Drawing OWN").innerText(), /cannot honour its own presentation/);
  await picture(nominated, "barred");
  assert.throws(() => act("bank2", "honour", "OWN"), /own presentation/);
  const page = await signIn(issuer, undefined, "#work");
  assert.match(await row(page, "Drawing OVER").innerText(), /would pass the cap/);
  assert.throws(() => act("bank1", "honour", "OVER"), /would pass the cap/);
  assert.match(await row(page, "Drawing OWN").innerText(), /Honour or refuse it/);
  act("bank1", "honour", "OWN");
});

test("a credit names its banks before they act", async () => {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "ASKED", "--beneficiary", "shipper2", "--advising", "bank3", "--confirming", "bank4", "--expiry", "2099-04-30");
  network.as("bank3", "credit", "advise", "bank1/ASKED");
  const page = await lookUp("ASKED");
  for (const text of ["bank3, which has advised it", "bank4, which has not confirmed it"]) await sees(page, text);
});

test("a carrier sees what it has issued, and anyone finds a bill by its number alone", async () => {
  for (const [carrier, number] of [["shipper3", "HBL/7"], ["shipper4", "HBL/7"], ["shipper3", "ONLY"]] as const) {
    network.as(carrier, "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", "bank3", "--blank");
  }
  const page = await signIn(await network.gateway("shipper3"), undefined, "#work");
  await sees(page, "Bills that shipper3 has issued");
  assert.deepEqual(await page.locator("main a").allTextContents(), ["shipper3/HBL/7", "shipper3/ONLY"]);
  await picture(page, "issued");
  const first = network.as<{ items: { id: string }[]; next: string }>("shipper3", "bill", "list", "--issued", "--limit", "1");
  const second = network.as<typeof first>("shipper3", "bill", "list", "--issued", "--after", first.next);
  assert.deepEqual([...first.items, ...second.items].map(({ id }) => id), ["shipper3/HBL/7", "shipper3/ONLY"]);

  await follow(page, "Look up");
  for (const [number, shown] of [["ONLY", "Issue bill shipper3/ONLY"], ["NONE", "We can read no bill of lading"], ["HBL/7", "2 issuers have used this number"]] as const) {
    await page.getByLabel("Issuer/number").fill(number);
    await page.keyboard.press("Enter");
    await sees(page, shown);
  }
  await picture(page, "one-number");
  await follow(page, "shipper4/HBL/7");
  await sees(page, "Issue bill shipper4/HBL/7");
});

test("a cancellation is not called an amendment", async () => {
  const id = issue("DROPPED");
  network.as("bank1", "credit", "cancel", id);
  const seller = await signIn(await network.gateway("shipper2"), undefined, "#work");
  assert.match(await awaitedRow(seller, id).innerText(), /Accept or reject its cancellation/);
  network.as("shipper2", "credit", "accept", id, "--version", "2");
  await sees(await lookUp(id), "Accept the pending amendment or cancellation");
});

test("another member's vote leaves the focus where it is, and a refused vote is not offered again", async () => {
  const id = propose("bank2", "rules", "--kind", "code", "--lapse", "100h");
  const page = await voting(id);
  await page.getByRole("button", { name: "Vote no" }).focus();
  vote(id, "bank3");
  await sees(page, "1 of the 7 yes votes needed");
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "Vote no");
  await page.keyboard.press("Enter");
  network.as("bank2", "proposal", "withdraw", id);
  await page.getByRole("button", { name: "Cast a no vote" }).click();
  await sees(page, "is no longer open");
  assert.doesNotMatch(await page.getByRole("dialog").innerText(), /again is safe|Cast a no vote/);
});

test("a tally names the consent that it lacks, and a successor sees in whose name it is awaited", async () => {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "LEFT", "--beneficiary", "shipper2", "--advising", "bank5", "--expiry", "2099-04-30");
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", "LEFT", "--holder", "bank5", "--blank");
  const leaver = await network.gateway("bank5", "--governance");
  const id = propose("bank2", "member", "--remove", "bank5", "--successor", "bank5=bank1");
  vote(id, "bank2", "bank3", "bank4", "shipper1", "shipper2", "shipper3", "insurer1", "insurer2");
  const page = await voting(id);
  await sees(page, "It still lacks the yes of bank1.");
  assert.doesNotMatch(await page.locator("main").innerText(), /8 of the 7/);
  vote(id, "bank1");
  await follow(page, "Our documents");
  assert.match(await awaitedRow(page, "bank1/LEFT").innerText(), /You cannot advise it now, in the name of bank5: bank5 has left/);
  const heir = await signIn(issuer, issuer.token("write"), "#document?kind=bill&id=shipper1/LEFT");
  for (const name of ["Switch to paper, in the name of bank5", "Sign and send"]) await heir.getByRole("button", { name }).click();
  await sees(heir, "its receipt has been verified");
  assert.equal(network.as<{ state: string }>("bank1", "bill", "show", "shipper1/LEFT").state, "surrendered-for-paper");
  const left = await signIn(leaver, leaver.token("govern"), "#proposals");
  await sees(left, "govern token");
  await left.getByText("Loading…").waitFor({ state: "detached" });
  assert.doesNotMatch(await left.locator("body").innerText(), /may vote|Vote yes/);
  await picture(left, "left");
});

test("a tally does not claim a class that has not voted", async () => {
  vote(propose("bank2", "rules", "--kind", "rules", "--count", "3", "--minimum", "insurer=1"), "bank1", "bank2", "bank3", "bank4", "shipper1", "shipper2");
  const id = propose("bank2", "rules", "--kind", "rules", "--lapse", "200h");
  vote(id, "bank1", "bank2", "bank3", "bank4");
  const page = await voting(id);
  await sees(page, "It still lacks the yes of 1 insurer.");
  assert.doesNotMatch(await page.locator("main").innerText(), /4 of the 3|among them/);
});

test("a token that has been changed leads to the sign-in", async () => {
  const tokens = `${network.dir}/tokens`;
  const first = await network.gateway("bank3", "--tokens", tokens);
  const page = await signIn(first);
  await sees(page, "Operating normally.");
  first.process.kill("SIGKILL");
  await once(first.process, "exit");
  rmSync(tokens, { recursive: true });
  const second = await network.gateway("bank3", "--tokens", tokens, "--listen", new URL(first.url).host);
  await sees(page, "no longer takes your token");
  await page.getByLabel("Access token").fill(second.token("read"));
  await page.keyboard.press("Enter");
  await sees(page, "Operating normally.");
});
