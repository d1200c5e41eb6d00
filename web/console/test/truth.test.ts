// The console says only what is so, though the ledger, another tab or the browser changes under it.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { issueBill } from "../build/api";
import { at, dismiss, fillIn, follow, launching, press, reload, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

let network: Network;
let carrier: Gateway, bank: Gateway;

before(async () => {
  network = new Network(3);
  [carrier, bank] = await Promise.all([network.gateway("shipper1"), network.gateway("bank1", "--governance")]);
});

after(() => network?.close());

const clerk = (gateway: Gateway, hash: string) => signIn(gateway, gateway.token("write"), hash);
const previewed = (page: Page) => page.getByRole("button", { name: "Sign and send" }).waitFor();
const lead = (page: Page) => page.locator("dialog .lead").innerText();
const propose = (member: string, ...args: string[]) => network.as<{ proposal: string }>(member, "propose", ...args).proposal;
const loseReply = (page: Page, path: string) => page.route(`**/v1/${path}`, async (route) => (await route.fetch(), route.abort()), { times: 1 });

function bill(number: string, holder = "bank1"): string {
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", holder, "--blank");
  return `shipper1/${number}`;
}

function credit(number: string): string {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", number, "--beneficiary", "shipper1", "--expiry", "2099-04-30");
  return `bank1/${number}`;
}

async function sign(page: Page): Promise<void> {
  await press(page, "Sign and send");
  await page.getByRole("button", { name: "Close", exact: true }).waitFor();
}

test("a token is in no storage, even during a reload, and does not come back with a closed browser", async (t) => {
  const open = async () => {
    const context = await chromium.launchPersistentContext(join(network.dir, "browser"), { ...launching, args: [...launching.args, "--restore-last-session"] });
    t.after(() => context.close());
    return context;
  };
  const first = await open();
  const page = await signIn(bank, bank.token("write"), "", first);
  await sees(page, "Sign out");
  await page.route("**/console.js", (route) => route.abort(), { times: 1 });
  await page.reload();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  await reload(page);
  await sees(page, "Sign out");
  const stored = await page.evaluate(() => sessionStorage.length + localStorage.length);
  await first.close();

  const second = await open();
  const restored = await new Promise<Page>((resolve, reject) => {
    const watch = (tab: Page) => void tab.waitForURL(`${bank.url}/**`).then(() => resolve(tab), reject);
    second.on("page", watch).pages().forEach(watch);
  });
  assert.deepEqual([await restored.getByRole("button", { name: /^Sign (in|out)$/ }).innerText(), stored], ["Sign in", 0]);
});

test("a certification is shown as it was saved, and not as it was previewed", async () => {
  const id = bill("CERTIFIED");
  const page = await clerk(carrier, at("bill", id));
  await press(page, "Certify");
  await fillIn(page, {});
  await previewed(page);
  network.as("bank1", "bill", "transfer", id, "--to", "bank2");
  await sign(page);
  assert.match(await lead(page), /version 2, held by bank2/);
  await sees(page, "The bill has changed since your preview.");
});

test("a step is not answered with the receipt of the same step at an earlier version", async () => {
  for (const reply of ["SEEN", "LOST"]) {
    const id = bill(reply);
    network.as("bank1", "bill", "offer", id, "--to", "bank2");
    const page = await clerk(bank, at("bill", id));
    if (reply === "LOST") await loseReply(page, "bills/retract");
    await press(page, "Retract the offer");
    await sign(page);
    network.as("bank1", "bill", "offer", id, "--to", "bank3");
    await reload(page);
    await press(page, "Retract the offer");
    assert.equal(await page.getByRole("button", { name: /^(Sign and send|Download the receipt)$/ }).innerText(), "Sign and send");
    await sign(page);
    assert.throws(() => network.as("bank3", "bill", "take", id), { status: 1 });
  }
});

test("a file that is named as JSON, and is not, is refused with its line", async () => {
  const [path, whole] = [join(network.dir, "BILL.JSON"), readFileSync(sample("bill.json"))];
  writeFileSync(path, whole.subarray(0, whole.length / 2));
  const page = await clerk(carrier, "#work");
  await press(page, "Issue a bill");
  await fillIn(page, { "The bill's document": path, Number: "HALF", "First holder": "bank1", Title: "bank1" });
  assert.match(await page.locator("dialog :is(.notice, .lead)").first().innerText(), /^Refused.*line \d+/);
});

test("a presentation whose preview is open in several tabs is saved once", async () => {
  const id = credit("TABS");
  const first = await clerk(carrier, at("credit", id));
  const another = () => signIn(carrier, carrier.token("write"), at("credit", id), first.context());
  const [second, third] = [await another(), await another()];
  const drawings = () => network.as<{ open_drawings: number }>("bank1", "credit", "show", id).open_drawings;
  const present = async (page: Page) => {
    await press(page, "Present a drawing");
    await fillIn(page, { "Or a percentage": "10" });
    await previewed(page);
  };
  for (const page of [first, second, third]) await present(page);
  await loseReply(first, "credits/present");
  for (const page of [first, second]) await sign(page);
  assert.equal(drawings(), 1);
  for (const text of ["This is an earlier write", "It was saved before, and only once."]) await sees(second, text);
  await dismiss(second);
  await sign(third);
  assert.equal(drawings(), 1);
  await sees(third, "Another tab has sent this step");
  await dismiss(third);

  for (const page of [second, third]) await present(page);
  await Promise.all([second, third].map(sign));
  assert.equal(drawings(), 2);
});

test("of two checkers only one is told that her key approved, and nobody is offered it again", async () => {
  const as = <Result>(...args: string[]) => network.as<Result>("bank4", ...args);
  const tokens = ["bea", "cara"].map((name) => {
    as("member", "key", "add", join(network.dir, name));
    return as<{ token: string }>("gateway", "token", "add", name, "--approves", "bill", "--profile", join(network.dir, name)).token;
  });
  as("member", "controls", "--needs-approval", "bill.transfer");
  const filed = bill("CHECKED", "bank4");
  assert.throws(() => as("bill", "transfer", filed, "--to", "bank2"), { status: 3 });
  const hash = `#approval?${new URLSearchParams({ id: as<{ items: { id: string }[] }>("instruction", "list").items[0]!.id })}`;
  const gateway = await network.gateway("bank4");
  const [bea, cara] = [await signIn(gateway, tokens[0], hash), await signIn(gateway, tokens[1], hash)];
  for (const page of [bea, cara]) await press(page, "Approve").then(() => previewed(page));
  for (const page of [bea, cara]) await sign(page);
  for (const page of [bea, cara]) assert.match(await lead(page), /approved by key 2\)/);
  await sees(cara, "Your key did not approve it.");
  assert.equal(await bea.getByText("Your key did not approve it.").count(), 0);
  await reload(cara);
  await sees(cara, /^Timeline/);
  assert.equal(await cara.getByRole("group", { name: "Steps" }).count(), 0);
});

test("a vote is not cast on consequences that have changed since they were shown", async (t) => {
  const five = new Network(5);
  t.after(() => five.close());
  const retire = (node: string) => five.as<{ proposal: string }>("bank2", "propose", "nodes", "--retire", node, "--unprotected").proposal;
  const [id, other] = [retire("n4"), retire("n5")];
  const gateway = await five.gateway("bank1", "--governance");
  const page = await signIn(gateway, gateway.token("govern"), `#proposal?id=${id}`);
  await press(page, "Vote yes");
  const consequences = () => page.locator("dialog ul").allInnerTexts();
  const shown = await consequences();
  for (const member of ["bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2", "insurer1"]) five.as(member, "vote", other, "yes");
  await press(page, "Cast a yes vote");
  assert.match(await page.locator("dialog [role=status] .notice").innerText(), /^No vote was cast/);
  assert.notDeepEqual(await consequences(), shown);
  assert.deepEqual(five.as<{ yes: string[] | null }>("bank2", "proposal", id).yes ?? [], []);
});

test("a removal is not voted on an old list of unfinished business, yet a busy leaver cannot hold the vote off", async () => {
  const id = propose("bank2", "member", "--remove", "insurer2");
  const page = await signIn(bank, bank.token("govern"), `#proposal?id=${id}`);
  await press(page, "Vote yes");
  const confirmAfter = async (number: string) => {
    bill(number, "insurer2");
    await press(page, "Cast a yes vote");
    return page.locator("dialog [role=status] .notice").innerText();
  };
  for (const number of ["LEAVER-1", "LEAVER-2"]) {
    assert.match(await confirmAfter(number), /^No vote was cast/);
    assert.match(await page.locator("dialog").innerText(), new RegExp(number));
  }
  assert.deepEqual(network.as<{ yes: string[] | null }>("bank2", "proposal", id).yes ?? [], []);
  await page.getByLabel(/^Vote even if/).check();
  assert.match(await confirmAfter("LEAVER-3"), /^Your vote is saved/);
  network.as("bank2", "proposal", "withdraw", id);
});

test("a search finds a document once it is issued, and however its id was pasted", async () => {
  const page = await signIn(bank, undefined, at("bill", "LATER"));
  await sees(page, "We can read no bill of lading");
  const id = bill("LATER");
  await sees(page, `Issue bill ${id}`);
  for (const text of [` ${id} `, "Shipper1/later"]) await sees(await signIn(bank, undefined, at("bill", text)), `Issue bill ${id}`);
});

test("an empty later page does not say that the whole list is empty", async () => {
  for (let n = 10; n <= 35; n++) {
    await issueBill({ client: carrier.client, body: { file: { base64: "AA==" }, number: `PAGED-${n}`, holder: "bank5", blank: true }, throwOnError: true });
    network.as("bank5", "bill", "offer", `shipper1/PAGED-${n}`, "--to", "shipper4");
  }
  const gateway = await network.gateway("shipper4");
  const page = await signIn(gateway, undefined, "#work");
  await follow(page, "Next page");
  await sees(page, "shipper1/PAGED-35");
  network.as("shipper4", "bill", "decline", "shipper1/PAGED-35");
  const verdict = (tab: Page) => tab.getByText(/is waiting|No proposal is open|This page is empty/).innerText();
  assert.match(await verdict(page), /This page is empty/);
  const after = network.as<{ next: string }>("shipper4", "list", "--awaiting", "--limit", "1").next;
  for (const hash of [`#approvals?${new URLSearchParams({ after })}`, "#proposals?open=1"]) assert.match(await verdict(await signIn(gateway, undefined, hash)), /This page is empty/);
});

test("decided proposals are listed behind any number of open ones", async () => {
  const lapse = (member: string, hours: number, ...flags: string[]) => propose(member, "rules", "--kind", "code", "--lapse", `${hours}h`, ...flags);
  const decided = lapse("bank2", 199);
  for (const member of ["bank1", "bank2", "bank3", "bank4", "bank5", "shipper1"]) network.as(member, "vote", decided, "no");
  for (let n = 0; n < 20; n++) lapse(`bank${1 + (n % 5)}`, 200 + n);
  const page = await signIn(bank, undefined, "#proposals");
  await sees(page, "yes votes needed");
  assert.equal(await page.getByRole("link", { name: `Proposal ${decided}` }).count(), 1);
});

test("a proposer's note cannot change the order in which it is read", async () => {
  const id = propose("shipper2", "rules", "--kind", "code", "--lapse", "300h", "--note", "retire \u202e21n\u202c");
  const page = await signIn(bank, undefined, `#proposal?id=${id}`);
  assert.equal(await page.locator("blockquote").innerText(), "retire \\u202e21n\\u202c");
});

test("an amendment warns of a last day that is past, and its errors name the form's fields", async () => {
  const page = await clerk(bank, at("credit", credit("AMENDED")));
  await press(page, "Amend");
  await fillIn(page, { "The new terms": sample("cover.txt"), "New amount": "5" });
  assert.match(await page.locator("dialog .notice").innerText(), /"New amount" with "The credit's original amount"/);
  for (const [day, warnings] of [["2001-01-01", 1], ["2098-01-01", 0]] as const) {
    await fillIn(page, { "New amount": "", "New last day": day });
    await previewed(page);
    assert.equal(await page.getByText("Its last day is past.").count(), warnings);
    await press(page, "Back");
  }
});
