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
const lookUp = (id: string) => signIn(issuer, undefined, `#document?kind=credit&id=${id}`);
const voting = (id: string) => signIn(issuer, issuer.token("govern"), `#proposal?id=${id}`);

test("a credit that expires on a quiet ledger is not shown as open", async () => {
  const id = issue("BRIEF", new Date(Date.now() + 8000).toISOString());
  const page = await signIn(await network.gateway("bank2"), undefined, "#work");
  await row(page, id).getByText("Expired", { exact: true }).waitFor();
  assert.match(await row(page, id).innerText(), /expiry \d.* UTC[^]*Nothing, unless it is extended/);
  await page.getByText("Open", { exact: true }).waitFor({ state: "detached" });
  await follow(page, id);
  await sees(page, "Timeline: 1 event");
  assert.deepEqual(await page.locator("section").nth(1).locator(".badge").allTextContents(), ["Expired"]);
  assert.equal(network.as<{ expired: boolean }>("bank1", "credit", "show", id).expired, true);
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

test("a cancellation is not called an amendment", async () => {
  const id = issue("DROPPED");
  network.as("bank1", "credit", "cancel", id);
  const seller = await signIn(await network.gateway("shipper2"), undefined, "#work");
  assert.match(await row(seller, id).innerText(), /Accept or reject its cancellation/);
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
  const id = propose("bank2", "member", "--remove", "bank5", "--successor", "bank5=bank1");
  vote(id, "bank2", "bank3", "bank4", "shipper1", "shipper2", "shipper3", "insurer1", "insurer2");
  const page = await voting(id);
  await sees(page, "It still lacks the yes of bank1.");
  assert.doesNotMatch(await page.locator("main").innerText(), /8 of the 7/);
  vote(id, "bank1");
  await follow(page, "Our documents");
  assert.match(await row(page, "bank1/LEFT").innerText(), /Advise it, in the name of bank5/);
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
