// Clerks make every write of bills and credits in the console, on a real network.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { at, dismiss, fillIn, follow, greenTexts, picture, press, reload, save, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

let network: Network;
let carrier: Gateway, seller: Gateway, issuer: Gateway, bank: Gateway;
const written = new Set<string>();

before(async () => {
  network = new Network(3);
  [carrier, seller, issuer, bank] = await Promise.all([network.gateway("shipper1"), network.gateway("shipper2"), network.gateway("bank1"), network.gateway("bank2")]);
});

after(() => network?.close());

const inBlank = "In blank: whoever holds it";
const verify = (path: string, ...flags: string[]) => network.run<Record<string, unknown>>("verify", path, "--genesis", network.path("genesis.json"), ...flags);
const show = (kind: string, id: string) => network.as<Record<string, unknown>>("bank1", kind, "show", id);
const changes = async (page: Page) => (await page.locator("dialog tbody tr").allInnerTexts()).map((row) => row.trim().replace(/\s*[\t\n]\s*/g, " | "));

async function clerk(gateway: Gateway, hash: string, token = gateway.token("write")): Promise<Page> {
  const page = await signIn(gateway, token, hash);
  page.on("response", (response) => response.ok() && written.add(new URL(response.url()).pathname));
  return page;
}

function issue(number: string, holder: string): string {
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", holder, "--blank");
  return `shipper1/${number}`;
}

/** act takes a step from its button to its receipt, with the keyboard. values is for a step that has a form. */
async function act(page: Page, step: string, values?: Record<string, string>, row?: string): Promise<void> {
  await (row ? page.getByRole("row").filter({ hasText: row }) : page).getByRole("button", { name: step, exact: true }).press("Enter");
  if (values) await fillIn(page, values);
  await page.getByRole("button", { name: /^Sign and/ }).press("Enter");
  await sees(page, /^(Saved|It awaits approval)\.$/);
  await dismiss(page);
}

/** next is act on a page that has yet to learn of the last write. */
async function next(page: Page, ...step: [string, Record<string, string>?, string?]): Promise<void> {
  await page.evaluate(() => dispatchEvent(new Event("hashchange")));
  await act(page, ...step);
}

async function offers(page: Page, ...steps: string[]): Promise<void> {
  await reload(page);
  await sees(page, /^Timeline/);
  assert.deepEqual(await page.getByRole("group", { name: "Steps" }).getByRole("button").allTextContents(), steps);
}

test("a carrier issues a bill, and gets a receipt and a dossier that check its document", async () => {
  const page = await clerk(carrier, "#work");
  await press(page, "Issue a bill");
  assert.equal(await page.getByRole("button", { name: "Issue a credit" }).count(), 0);
  await fillIn(page, { "The bill's document": sample("bill.json") });
  await sees(page, "first holder must be named");
  await picture(page, "issue-form");
  await fillIn(page, { "First holder": "shipper2", "Its customer": "<b>x</b>" });
  await sees(page, "names no member as its endorsee");
  await fillIn(page, { Title: inBlank });
  await sees(page, "Issue bill shipper1/TWL-2027-000117 to shipper2:<b>x</b>");
  await picture(page, "issue-preview");
  assert.throws(() => show("bill", "shipper1/TWL-2027-000117"), /there is no bill/);
  await press(page, "Sign and send");
  const receipt = await save(page, "Download the receipt", network.dir);
  await picture(page, "issue-saved");
  verify(receipt, "--file", sample("bill.json"));
  const dossier = await save(page, "Download the dossier", network.dir);
  assert.throws(() => verify(dossier), { status: 3, stdout: /"verdict":"unconfirmed".*"holder":"shipper2:.*x/ });

  await follow(page, "Open the bill");
  await press(page, "With its salt…");
  await fillIn(page, { "The event's document": sample("cover.txt") });
  await sees(page, "commits to another document");
  await fillIn(page, { "The event's document": sample("bill.json") });
  verify(await save(page, "Download the receipt", network.dir), "--file", sample("bill.json"));

  for (const [id, verdict] of [["shipper1/TWL-2027-000117", "This is the bill's live document."], [issue("OTHER", "bank1"), "This is not the document of this bill."]] as const) {
    const reader = await signIn(seller, undefined, at("bill", id));
    await press(reader, "Check a document");
    await fillIn(reader, id.endsWith("OTHER") ? { "The dossier": sample("bill.json"), "The receipt": receipt } : { "The dossier": dossier });
    await sees(reader, verdict);
    await picture(reader, "check");
    await offers(reader);
  }

  const reader = await signIn(seller, undefined, at("bill", "shipper1/TWL-2027-000117"));
  for (const [steps, verdict] of [[["offer --to bank1"], "The bill is not free."], [["retract", "surrender"], "This document is no longer live."]] as const) {
    for (const step of steps) network.as("shipper2", "bill", ...step.split(" "), "shipper1/TWL-2027-000117");
    await reload(reader);
    await press(reader, "Check a document");
    await fillIn(reader, { "The dossier": dossier });
    await sees(reader, verdict);
    assert.equal((await greenTexts(reader)).length, 0);
  }
});

test("neither side of an offer leaves the title behind unasked", async () => {
  const id = issue("KEPT", "bank1");
  network.as("bank1", "bill", "endorse", id, "--to", "bank1");
  const [one, two] = await Promise.all([clerk(issuer, at("bill", id)), clerk(bank, at("bill", id))]);
  for (const [page, step, values] of [[one, "Offer", { Recipient: "bank2" }], [two, "Take the offer", {}]] as const) {
    await reload(page);
    await press(page, step);
    await fillIn(page, values);
    await sees(page, "bank2 would hold it without the title");
    await reload(page);
    await act(page, step, { ...values, "Possession only": "" });
  }
  assert.equal(show("bill", id).holder, "bank2");
});

test("every step of a bill, each offered only where the ledger allows it", async () => {
  const id = issue(`<IMG SRC=X ONERROR=ALERT(1)>/"&`, "bank1");
  const [ship, one, two] = await Promise.all([clerk(carrier, at("bill", id)), clerk(issuer, at("bill", id)), clerk(bank, at("bill", id))]);
  await offers(one, "Offer", "Transfer", "Endorse", "Pledge", "Surrender", "Switch to paper", "Hand it back", "Add a note", "Certify");
  await picture(one, "bill-steps");
  await offers(two, "Certify");
  await act(one, "Pledge");
  await offers(one, "Endorse", "Release the pledge", "Add a note", "Certify");
  await one.getByText("Why other steps").press("Enter");
  await sees(one, "A pledged bill cannot be transferred");
  await next(one, "Release the pledge", {});
  await next(one, "Endorse", { "New endorsee": "bank1" });
  await next(one, "Offer", { Recipient: "bank2", "Possession only": "" });
  await next(one, "Retract the offer");
  await next(one, "Offer", { Recipient: "bank2", "Possession only": "" });
  await next(two, "Decline the offer");
  const sale = { Recipient: "bank2", "Pass the title": "", "Against payment": "", Hours: "1.5" };
  await next(one, "Offer", sale);
  await next(two, "Take the offer");
  await offers(one, "We have been paid", "Unwind the offer", "Add a note", "Certify");
  for (const side of [one, two]) await next(side, "Unwind the offer");
  await next(one, "Offer", sale);
  await next(two, "Take the offer");
  await next(one, "We have been paid");
  await next(two, "Switch to paper");
  await next(ship, "Reject the surrender");
  await next(two, "Surrender", { Purpose: "For amendment" });
  await next(ship, "Accept the surrender");
  await next(ship, "Issue it again", { "The bill's document": sample("credit.txt"), "First holder": "bank2", Title: "In blank: whoever holds it" });
  await next(two, "Transfer", { "New holder": "bank1", "Its customer": "c7" });
  await next(one, "Add a note", { "The note's document": sample("cover.txt") });
  await next(two, "Certify", { Reference: "nonce-1" });
  const { holder, endorsee, state, version } = show("bill", id);
  assert.deepEqual([holder, endorsee, state, version], ["bank1:c7", "", "active", 21]);
  assert.equal(network.as<{ duplicate: boolean }>("bank2", "bill", "certify", id, "--ref", "nonce-1").duplicate, true);
});

test("every step of a credit", async () => {
  const [id, bill] = ["bank1/LC-1", issue("GOODS", "shipper2")];
  const one = await clerk(issuer, "#work");
  const terms = sample("credit.txt");
  await act(one, "Issue a credit", { "The credit's terms": terms, Number: "lc-1", Beneficiary: "shipper2", Nominated: "bank2", "Bank that": "bank2", "Last day": "2099-04-30", Tolerance: "5" });
  await follow(one, id);
  const [two, sells] = await Promise.all([clerk(bank, at("credit", id)), clerk(seller, at("credit", id))]);
  await next(two, "Advise");
  await next(two, "Confirm");
  await next(two, "Add a note", { "The note's document": terms });
  await next(sells, "Present a drawing", { "Amount drawn": "74115.00", "The credit's original": "148230.00", Bills: ` ${bill.toLowerCase()}\n${issue("CARGO", "shipper2")}\n`, "The drawing's number": "D-1" });
  await next(sells, "Present a drawing", { "Or a percentage": "200", "The drawing's number": "D-2" });
  await offers(two, "Present a drawing", "Add a note", "Honour", "Refuse", "Refuse");
  await picture(two, "credit-steps");
  await press(two, "Honour");
  await fillIn(two, { "Or a percentage": "51" });
  await sees(two, "The amount expected is 51%");
  await fillIn(two, { "Or a percentage": "50" });
  await sees(two, "Title stays: In blank");
  assert.deepEqual((await changes(two)).slice(1).map((row) => row.replace(/ after .* UTC/, "")), [
    "Holder | shipper2 | bank2",
    "State | Presented | Honoured by bank2 | Its bills are locked at bank2 until the issuer reimburses. That bank may keep them.",
    "Drawn | 0% of the original amount | 50% of the original amount",
  ]);
  await picture(two, "honour-preview");
  await press(two, "Sign and send");
  await sees(two, /^Saved\.$/);
  await dismiss(two);
  await next(two, "Settle");
  await next(one, "Dispute", {});
  await next(one, "Reimburse");
  await next(one, "Refuse", { "Your notice": terms }, "D-2");
  await next(sells, "Withdraw");
  await next(one, "Propose to cancel");
  await next(sells, "Reject the change");
  await next(one, "Amend", { "The new terms": terms, "New last day": "2001-01-01" });
  for (const side of [sells, two]) await next(side, "Accept the change");
  await next(one, "Close the credit");
  const { state, drawn, cap } = show("credit", id);
  assert.deepEqual([state, drawn, cap, show("bill", bill).holder], ["closed", 5e8, 105e7, "bank1"]);

  network.as("bank1", "bill", "surrender", bill, "--for", "amendment");
  const ship = await clerk(carrier, at("bill", bill));
  await press(ship, "Accept the surrender");
  await fillIn(ship, {});
  await sees(ship, "Refused.");
  await dismiss(ship);
  await act(ship, "Accept the surrender", { "A credit has paid": "" });
});

test("a lost reply, a lost request, a reload and a double click each save once", async () => {
  const id = "bank1/ONCE";
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "ONCE", "--beneficiary", "shipper2", "--expiry", "2099-04-30");
  const page = await clerk(seller, at("credit", id));
  const present = async () => {
    await press(page, "Present a drawing");
    await fillIn(page, { "Or a percentage": "10", "The other documents": sample("cover.txt") });
  };
  const lose = async (what: "reply" | "request") => {
    await page.route("**/v1/credits/present", async (route) => (what === "reply" && (await route.fetch()), route.abort()), { times: 1 });
    await present();
    await press(page, "Sign and send");
    await sees(page, "It may be saved.");
  };
  const endsWith = async (drawings: number) => {
    verify(await save(page, "Download the receipt", network.dir), "--file", sample("cover.txt"));
    await dismiss(page);
    assert.equal(show("credit", id).open_drawings, drawings);
    await page.getByRole("button", { name: "Find out" }).waitFor({ state: "detached" });
  };

  await present();
  await page.getByRole("button", { name: "Sign and send" }).dblclick({ delay: 60 });
  await endsWith(1);
  await lose("reply");
  await picture(page, "lost-reply");
  await press(page, "Try again");
  await endsWith(2);
  await lose("reply");
  await reload(page);
  await sees(page, "You have not seen how this write ended.");
  await picture(page, "unfinished");
  await press(page, "Present a drawing"); // as a clerk does who overlooks that
  await sees(page, "It was saved before, and only once.");
  await endsWith(3);
  await lose("request");
  await reload(page);
  await press(page, "Find out");
  await sees(page, "it is not saved so far");
  assert.equal(show("credit", id).open_drawings, 3);
  await press(page, "Sign and send");
  await endsWith(4);
});

test("the next clerk at a browser can neither read nor send a stored write", async () => {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "DESK", "--beneficiary", "shipper2", "--expiry", "2099-04-30");
  const token = (...args: string[]) => network.as<{ token: string }>("shipper2", "gateway", "token", ...args).token;
  const first = token("add", "desk", "--writes", "credit");
  const page = await clerk(seller, at("credit", "bank1/DESK"), first);
  const enter = async (secret: string) => {
    await page.getByLabel("Access token").fill(secret);
    await press(page, "Sign in");
  };
  await page.route("**/v1/credits/present", (route) => route.abort());
  await press(page, "Present a drawing");
  await fillIn(page, { "Or a percentage": "10", "The other documents": sample("cover.txt") });
  await press(page, "Sign and send");
  await sees(page, "It may be saved.");
  await dismiss(page);
  await press(page, "Sign out");
  await enter(first);
  await sees(page, "You have not seen how this write ended.");

  const stored = await page.evaluate(async () => {
    const resultOf = <Result>(request: IDBRequest<Result>) => new Promise<Result>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const rows = await resultOf((await resultOf(indexedDB.open("tidewater"))).transaction("writes").objectStore("writes").getAll());
    return JSON.stringify(rows, (_, value: unknown) => (value instanceof ArrayBuffer ? new TextDecoder().decode(value) : value));
  });
  assert.match(stored, /DESK/);
  assert.ok(!stored.includes(readFileSync(sample("cover.txt"), "base64")), "the browser's storage shows the document");

  token("remove", "desk");
  await sees(page, "The gateway no longer takes your token.");
  await enter(token("add", "desk", "--writes", "credit"));
  await sees(page, "A write under an earlier token of this name");
  assert.equal(await page.getByRole("button", { name: "Find out" }).count(), 0);
  await press(page, "Forget it");
  await page.getByRole("button", { name: "Forget it" }).waitFor({ state: "detached" });
});

test("the keyboard alone signs nothing by accident, and a bill that has moved since its preview stays put", async () => {
  const id = issue("MOVED", "bank1");
  const page = await clerk(issuer, at("bill", id));
  const type = async (...keys: string[]) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  await page.getByRole("button", { name: "Transfer" }).press("Enter");
  await page.getByLabel("New holder").waitFor();
  await type("Tab", "ArrowDown", "ArrowDown", "ArrowDown", "Tab", "7", "Enter");
  await sees(page, `Transfer bill ${id} to bank3:7`);
  await type("Enter", "Space");
  network.as("bank1", "bill", "transfer", id, "--to", "bank1:another-customer");
  await type("Tab", "Tab", "Tab", "Enter");
  await sees(page, "It is not saved.");
  await type("Escape", "Enter");
  await page.waitForFunction(() => document.activeElement?.textContent === "Transfer");
  assert.equal(show("bill", id).holder, "bank1:another-customer");
});

test("a clerk files, and a checker reads, cancels and approves", async () => {
  const profile = join(network.dir, "checker");
  const as = <Result>(...args: string[]) => network.as<Result>("shipper3", ...args);
  as("member", "key", "add", profile);
  as("member", "controls", "--needs-approval", "bill.issue,bill.transfer");
  const token = (...flags: string[]) => as<{ token: string }>("gateway", "token", "add", ...flags).token;
  const gateway = await network.gateway("shipper3");
  const alice = await clerk(gateway, at("bill", issue("DUAL", "shipper3")), token("alice", "--writes", "bill.issue,bill.transfer", "--approves", "bill"));
  await offers(alice, "Transfer");
  await act(alice, "Transfer", { "New holder": "bank2", "Its customer": "<b>7</b>" });
  const bob = await clerk(gateway, "#approvals", token("bob", "--approves", "bill", "--profile", profile));
  const transfer = "Transfer bill shipper1/DUAL to bank2:<b>7</b>.";
  for (const text of [transfer, "Approves: Every step of a bill"]) await sees(bob, text);
  await picture(bob, "approvals");
  await sees(alice, "Waiting for approval:");
  for (const page of [alice, bob]) await follow(page, transfer);
  await offers(alice, "Cancel the instruction", "File it again under my key");
  await sees(alice, "another key must approve it");
  await offers(bob, "Approve", "Cancel the instruction");
  await picture(bob, "instruction");
  await act(bob, "Cancel the instruction");
  await next(alice, "File it again under my key");
  assert.equal(show("bill", "shipper1/DUAL").holder, "shipper3");
  await next(bob, "Approve");
  assert.equal(show("bill", "shipper1/DUAL").holder, "bank2:<b>7</b>");

  await follow(alice, "Our documents");
  await act(alice, "Issue a bill", { "The bill's document": sample("bill.json"), "First holder": "bank1", Title: inBlank });
  await follow(bob, "Approvals");
  await bob.getByRole("link", { name: /^Issue bill/ }).click();
  await press(bob, "Approve");
  await fillIn(bob, { "Your copy": sample("cover.txt") });
  await sees(bob, "does not commit to this document");
  await dismiss(bob);
  await act(bob, "Approve", {});
  await reload(alice);
  await press(alice, "Find out");
  verify(await save(alice, "Download the receipt", network.dir), "--file", sample("bill.json"));
});

test("a clerk who agreed only to file a write never saves it, though it needs no approval any more", async () => {
  const demand = (events: string) => network.as("shipper4", "member", "controls", "--needs-approval", events);
  network.as("shipper4", "member", "key", "add", join(network.dir, "second"));
  demand("bill.transfer");
  const id = issue("LIFTED", "shipper4");
  const gateway = await network.gateway("shipper4");
  const page = await clerk(gateway, at("bill", id));
  await press(page, "Transfer");
  await fillIn(page, { "New holder": "bank2" });
  await sees(page, "Signing only files it.");
  demand("bill.issue");
  await press(page, "Sign and file");
  await sees(page, /filed as instruction|^Saved/);
  assert.equal(show("bill", id).holder, "shipper4");

  demand("bill.transfer");
  const late = issue("LIFTED-LATE", "shipper4");
  const other = await clerk(gateway, at("bill", late));
  await other.route("**/v1/bills/transfer", (route) => (demand("bill.issue"), route.continue()));
  await press(other, "Transfer");
  await fillIn(other, { "New holder": "bank2" });
  await press(other, "Sign and file");
  await sees(other, /filed as instruction|^Saved/);
  assert.equal(show("bill", late).holder, "shipper4");
});

/** underDualControl has a member demand two keys for every event. Its result takes a step: the clerk files it, and the checker approves it. */
async function underDualControl(member: string) {
  const token = network.secondKey(member, "all");
  const gateway = await network.gateway(member);
  const [files, checks] = await Promise.all([clerk(gateway, "#work"), clerk(gateway, "#approvals", token)]);
  for (const page of [files, checks]) await sees(page, "Our documents");
  return async (hash: string, ...step: [string, Record<string, string>?, string?]): Promise<Page> => {
    await files.goto(`${gateway.url}/${hash}`);
    await next(files, ...step);
    const { items } = network.as<{ items: { id: string; instruction: { details: object } }[] }>(member, "instruction", "list");
    assert.equal(items.length, 1, `${step[0]} is not the one write that waits`);
    await checks.goto(`${gateway.url}/#approval?${new URLSearchParams({ id: items[0]!.id })}`);
    await act(checks, "Approve", "commitment" in items[0]!.instruction.details ? {} : undefined);
    return files;
  };
}

test("a whole credit, in which each step of each party takes two keys", async () => {
  const [id, bill, terms] = ["bank3/TWO", issue("TWO", "bank5"), sample("credit.txt")];
  const [opens, confirms, draws] = [await underDualControl("bank3"), await underDualControl("bank4"), await underDualControl("bank5")];
  const [credit, goods] = [at("credit", id), at("bill", bill)];
  await opens("#work", "Issue a credit", { "The credit's terms": terms, Number: "TWO", Beneficiary: "bank5", Nominated: "bank4", "Bank that": "bank4", "Last day": "2099-04-30" });
  await confirms(credit, "Advise");
  await confirms(credit, "Confirm");
  await opens(credit, "Amend", { "The new terms": terms, "New last day": "2099-05-31" });
  for (const party of [draws, confirms]) await party(credit, "Accept the change");
  await draws(credit, "Present a drawing", { "Or a percentage": "100", Bills: bill, "The drawing's number": "D-1" });
  await confirms(credit, "Refuse", { "Your notice": terms });
  await draws(credit, "Withdraw");
  await draws(credit, "Present a drawing", { "Or a percentage": "100", Bills: bill, "The drawing's number": "D-2" });
  await confirms(credit, "Honour", { "Or a percentage": "100" });
  await confirms(credit, "Settle");
  await opens(credit, "Reimburse");
  await opens(goods, "Surrender", { Purpose: "For delivery" });
  const { holder, state } = show("bill", bill);
  assert.deepEqual([show("credit", id).drawn, holder, state], [1e9, "bank3", "surrendered-for-delivery"]);
});

/** withOneKey is underDualControl for a member that demands no approval. */
async function withOneKey(member: string): ReturnType<typeof underDualControl> {
  const gateway = await network.gateway(member);
  const page = await clerk(gateway, "#work");
  await sees(page, "Our documents");
  return async (hash, ...step) => {
    await page.goto(`${gateway.url}/${hash}`);
    await next(page, ...step);
    return page;
  };
}

for (const [keys, signer, opener, payer] of [["one key", withOneKey, "bank1", "bank2"], ["two keys", underDualControl, "bank3", "bank4"]] as const) {
  const tag = keys.split(" ")[0]!.toUpperCase();

  test(`with ${keys}, a bank keeps disputed bills, and a later reimbursement must say that it gets none`, async () => {
    const [id, bill] = [`${opener}/KEPT-${tag}`, issue(`KEPT-${tag}-1`, "shipper2")];
    const [opens, pays, credit] = [await signer(opener), await signer(payer), at("credit", id)];
    await opens("#work", "Issue a credit", { "The credit's terms": sample("credit.txt"), Number: `KEPT-${tag}`, Beneficiary: "shipper2", Nominated: payer, "Last day": "2099-04-30" });
    network.as("shipper2", "credit", "present", id, "--bill", bill, "--percent", "100");
    const page = await pays(credit, "Honour", {});
    await sees(page, `Its bills are locked at ${payer}`);
    assert.equal(await page.getByRole("button", { name: "Keep the bills" }).count(), 0);
    const work = await signIn(await network.gateway(opener), undefined, "#work");
    await work.getByRole("row").filter({ hasText: id }).getByText("Reimburse it, which gives you its bills").waitFor();
    await picture(work, "to-reimburse");
    await opens(credit, "Dispute", {});
    await pays(credit, "Keep the bills");
    await sees(await opens(credit, "Reimburse", { "Reimburse although": "" }), `Bills kept by ${payer}`);
    assert.deepEqual([show("bill", bill).holder, show("bill", bill).credit], [payer, undefined]);
  });

  test(`with ${keys}, an issuer repays the confirmer that has reimbursed first`, async () => {
    const [id, bill] = [`${opener}/OWED-${tag}`, issue(`OWED-${tag}-1`, "shipper2")];
    const opens = await signer(opener);
    await opens("#work", "Issue a credit", { "The credit's terms": sample("credit.txt"), Number: `OWED-${tag}`, Beneficiary: "shipper2", Nominated: "bank5", "Bank that is asked to confirm": "bank2", "Last day": "2099-04-30" });
    network.as("bank2", "credit", "confirm", id);
    network.as("shipper2", "credit", "present", id, "--bill", bill, "--percent", "100");
    await (await underDualControl("bank5"))(at("credit", id), "Honour", {});
    network.as("bank2", "credit", "reimburse", id);
    await opens(at("credit", id), "Reimburse", { "Repay bank2, and not bank5": "" });
    assert.equal(show("bill", bill).holder, opener);
  });

  test(`with ${keys}, a bill is handed back, and two are replaced by two others`, async () => {
    const [first, second] = [issue(`OLD-${tag}-1`, "shipper2"), issue(`OLD-${tag}-2`, "shipper2")];
    network.as("shipper2", "bill", "transfer", first, "--to", payer);
    await (await signer(payer))(at("bill", first), "Hand it back");
    for (const id of [first, second]) network.as("shipper2", "bill", "surrender", id, "--for", "amendment");

    const token = signer === underDualControl && network.secondKey("shipper1", "bill.issue");
    const page = await clerk(carrier, at("bill", first));
    await press(page, "Split, merge or switch");
    await press(page, "Add another new bill");
    const documents = [sample("credit.txt"), sample("cover.txt")];
    for (const [n, path] of documents.entries()) {
      const sheet = page.locator("fieldset").nth(n);
      await sheet.getByLabel("The bill's document").setInputFiles(path);
      await sheet.getByLabel(/^Number/).fill(`NEW-${tag}-${2 - n}`);
      await sheet.getByLabel(/^Title/).selectOption(inBlank);
    }
    await picture(page, "replace-form");
    await fillIn(page, { "Other bills": second });
    await sees(page, "With 2 files: credit.txt, cover.txt.");
    await picture(page, "replace-preview");
    await page.getByRole("button", { name: /^Sign and/ }).click();
    if (token) {
      await press(page, "Close");
      const checks = await clerk(carrier, at("bill", second), token);
      await checks.getByRole("link", { name: /^Replace bill/ }).click();
      await act(checks, "Approve", { "Your copy": documents.join("\n") });
      await press(page, "Find out");
    }
    verify(await save(page, "Download its receipt", network.dir), "--file", sample("cover.txt"));
    await picture(page, "replace-saved");
    const dossier = await save(page, "Download the dossier", network.dir);
    assert.throws(() => verify(dossier), { status: 3, stdout: RegExp(`"bill":"shipper1/NEW-${tag}-1"`) });
    assert.deepEqual([first, second, `shipper1/NEW-${tag}-2`].map((id) => show("bill", id).state), ["replaced", "replaced", "active"]);
    await dismiss(page);
    await page.getByRole("listitem").filter({ hasText: "Replace bill" }).getByRole("button", { name: "With its salt…" }).click();
    await fillIn(page, { "The event's document": sample("credit.txt") });
    verify(await save(page, "Download the receipt", network.dir), "--file", sample("credit.txt"));
  });
}

test("a credit takes its terms from its MT700, and each file of a presentation verifies alone", async () => {
  const [id, message, files] = ["bank1/LC-2027-0042", sample("mt700.txt"), [sample("cover.txt"), sample("bill.json")]];
  const one = await clerk(issuer, "#work");
  await press(one, "Issue a credit");
  await fillIn(one, { "The credit's terms": message, Beneficiary: "shipper2", Tolerance: "10" });
  await sees(one, "field 39A");
  await fillIn(one, { Tolerance: "" });
  await sees(one, `Issue credit ${id} in favour of shipper2, with a cap of 105%`);
  await press(one, "Sign and send");
  await sees(one, /^Saved\.$/);

  const sells = await clerk(seller, at("credit", id));
  await press(sells, "Present a drawing");
  await fillIn(sells, { "Amount drawn": "74115", "Or its MT700": message, "The other documents": files.join("\n") });
  for (const text of ["for 50%", "With 2 files: cover.txt, bill.json."]) await sees(sells, text);
  await press(sells, "Sign and send");
  const receipt = await save(sells, "Download the receipt", network.dir);
  for (const file of files) verify(receipt, "--file", file);
  await dismiss(sells);
  await press(sells, "With its salt…");
  await fillIn(sells, { "The event's document": files.join("\n") });
  verify(await save(sells, "Download the receipt", network.dir), "--file", files[1]!);
});

test("the console has made each of the gateway's events", async () => {
  const { paths } = (await (await fetch(`${issuer.url}/openapi.json`)).json()) as { paths: object };
  const events = Object.keys(paths).flatMap((path) => /^\/v1\/preview\/((?!records|\w+\/grant).*)/.exec(path)?.slice(1) ?? []); // sealed.test.ts makes the grants
  assert.deepEqual(events.filter((path) => !written.has(`/v1/${path}`)), []);
});
