// The console forgets a write only when the clerk has seen how it ended, and tells that end as it was.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { at, fillIn, picture, press, reload, save, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

let network: Network;
let seller: Gateway;

before(async () => {
  network = new Network(3);
  seller = await network.gateway("shipper2");
});

after(() => network?.close());

const clerk = (gateway: Gateway, hash: string) => signIn(gateway, gateway.token("write"), hash);
const drawings = (id: string) => network.as<{ open_drawings: number }>("bank1", "credit", "show", id).open_drawings;
const waiting = (member: string) => network.as<{ items: { id: string }[] }>(member, "instruction", "list").items;
const dialogText = (page: Page) => page.locator("dialog").innerText();

function latch(): { promise: Promise<void>; resolve: () => void } {
  let resolve = () => {};
  return { promise: new Promise((done) => (resolve = done)), resolve };
}

function credit(number: string, beneficiary = "shipper2"): string {
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", number, "--beneficiary", beneficiary, "--expiry", "2099-04-30");
  return `bank1/${number}`;
}

function bill(number: string, holder: string, ...flags: string[]): string {
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", holder, "--blank", ...flags);
  return `shipper1/${number}`;
}

async function present(page: Page, sign: string, more: Record<string, string> = {}): Promise<void> {
  await press(page, "Present a drawing");
  await fillIn(page, { "Or a percentage": "25", ...more });
  await press(page, sign);
}

/** pressAgain presses the step as a clerk does who has not seen its end, and requires that the earlier write comes first. */
async function pressAgain(page: Page): Promise<void> {
  await press(page, "Present a drawing");
  await page.locator("dialog :is(form, .notice)").first().waitFor();
  assert.match(await dialogText(page), /This is an earlier write/);
}

test("a presentation whose reply arrives during a reload is not made twice", async () => {
  const id = credit("RELOADED");
  const page = await clerk(seller, at("credit", id));
  // On a slow link the old page lives on until the new one has come, and the reply arrives in between.
  const [reloading, answered] = [latch(), latch()];
  await page.route("**/v1/credits/present", (route) => reloading.promise.then(() => route.continue()));
  await page.route(`${seller.url}/`, (route) => (reloading.resolve(), answered.promise.then(() => route.continue())));
  page.on("console", (message) => message.text() === "answered" && answered.resolve());
  await page.evaluate(() => {
    const afterTheStore = () => (indexedDB.open("tidewater").onsuccess = function () {
      this.result.transaction("writes", "readwrite").oncomplete = () => console.log("answered");
    });
    new MutationObserver(() => document.querySelector("dialog")?.textContent?.includes("Saved.") && afterTheStore()).observe(document.body, { childList: true, subtree: true });
  });
  const sent = page.waitForRequest("**/v1/credits/present");
  await present(page, "Sign and send");
  await sent;
  await reload(page);
  await pressAgain(page);
  await sees(page, "It was saved before, and only once.");
  assert.equal(drawings(id), 1);
});

test("a reply that only a tab in the background has got is not taken for seen", async () => {
  const id = credit("BEHIND");
  const first = await clerk(seller, at("credit", id));
  const second = await signIn(seller, seller.token("write"), at("credit", id), first.context());
  await sees(second, "Timeline: 1 event");
  await present(first, "Sign and send");
  await sees(first, /^Saved\.$/);
  await pressAgain(second);
  await sees(second, "It was saved before, and only once.");
  await press(second, "Close");
  await present(second, "Sign and send"); // now that she knows of the first
  await sees(second, /^Saved\.$/);
  assert.equal(drawings(id), 2);
});

test("Escape neither drops a filing nor hides its end, and a filing that was not seen is not filed twice", async () => {
  network.secondKey("shipper3", "credit.present");
  const page = await clerk(await network.gateway("shipper3"), at("credit", credit("FILED", "shipper3")));
  await press(page, "Present a drawing");
  await fillIn(page, { "Or a percentage": "25", "The other documents": sample("cover.txt") });
  await page.getByRole("button", { name: "Sign and file" }).waitFor();
  const escaped = latch();
  await page.route("**/credits/present", (route) => escaped.promise.then(() => route.continue()));
  await press(page, "Sign and file");
  for (let n = 0; n < 3; n++) await page.keyboard.press("Escape");
  escaped.resolve();
  await sees(page, "It awaits approval.");
  await page.keyboard.press("Escape");
  assert.match(await dialogText(page), /It awaits approval/);
  await reload(page);
  await pressAgain(page);
  await press(page, "Close");
  await sees(page, "You filed this for approval.");
  assert.equal(waiting("shipper3").length, 1);
});

test("an approval that was lost or refused is nowhere called approved", async () => {
  const token = network.secondKey("bank4", "bill.transfer");
  assert.throws(() => network.as("bank4", "bill", "transfer", bill("UNAPPROVED", "bank4"), "--to", "bank2"), { status: 3 });
  const { id } = waiting("bank4")[0]!;
  const page = await signIn(await network.gateway("bank4"), token, `#approval?${new URLSearchParams({ id })}`);
  await page.route("**/v1/instructions/approve", (route) => route.abort(), { times: 1 });
  for (const name of ["Approve", "Sign and send"]) await press(page, name);
  await sees(page, "it may be saved");
  assert.doesNotMatch(await dialogText(page), /approved by/);
  network.as("bank4", "instruction", "cancel", id);
  await reload(page);
  await sees(page, "You have not seen how this write ended.");
  assert.doesNotMatch(await page.locator("main").innerText(), /approved by/);
  await picture(page, "reminder");
  await press(page, "Find out");
  await sees(page, "It is not saved.");
  assert.doesNotMatch(await dialogText(page), /approved by/);
});

test("a write that a lost copy had saved is not called new", async () => {
  const page = await clerk(seller, at("credit", credit("COPIED")));
  await page.route("**/v1/credits/present", async (route) => (await route.fetch(), route.abort()), { times: 1 });
  await present(page, "Sign and send");
  await press(page, "Try again");
  await sees(page, "its receipt has been verified");
  assert.match(await dialogText(page), /It was saved before, and only once/);
});

test("a certification under a used reference does not call a delivered bill active", async () => {
  const id = bill("DELIVERED", "shipper2");
  network.as("shipper2", "bill", "certify", id, "--ref", "gate-7");
  network.as("shipper2", "bill", "surrender", id);
  network.as("shipper1", "bill", "accept", id);
  const page = await clerk(seller, at("bill", id));
  await press(page, "Certify");
  await fillIn(page, { Reference: "gate-7" });
  await sees(page, "its receipt has been verified");
  assert.doesNotMatch(await page.locator("body").innerText(), /is active/);
  assert.match(await dialogText(page), /This says nothing of the bill today/);
  await picture(page, "used-reference");
});

test("a holder with only the console makes a dossier that shows good title", async () => {
  const receipt = `${network.dir}/issue.json`;
  const id = bill("PACKED", "shipper2", "--receipt", receipt);
  const page = await clerk(seller, at("bill", id));
  await press(page, "Certify");
  await fillIn(page, { Reference: "gate-8" });
  for (const name of ["Sign and send", "Make a dossier with it…"]) await press(page, name);
  await page.getByLabel("The dossier, or the document").setInputFiles(sample("cover.txt"));
  await page.getByLabel("The receipt of its issue").setInputFiles(receipt);
  const dossier = await save(page, "Download the dossier", network.dir);
  const { verdict } = network.run<{ verdict: string }>("verify", dossier, "--genesis", network.path("genesis.json"), "--bill", id, "--ref", "gate-8");
  assert.equal(verdict, "good-title");
});

test("on a low screen, the end of a vote is in sight", async () => {
  const leavers = ["insurer2", "insurer3", "shipper4", "bank5"];
  const { proposal } = network.as<{ proposal: string }>("bank2", "propose", "member", "--remove", leavers.join());
  const gateway = await network.gateway("bank1", "--governance");
  const page = await signIn(gateway, gateway.token("govern"), `#proposal?id=${proposal}`);
  await page.setViewportSize({ width: 1366, height: 650 });
  await press(page, "Vote yes");
  for (const leaver of leavers) bill(`A-LONG-NUMBER-OF-A-BILL-OF-${leaver}`, leaver);
  for (const outcome of ["No vote was cast.", "Your vote is saved."]) {
    await press(page, "Cast a yes vote");
    const [{ y, height }, dialog] = [(await page.getByText(outcome).boundingBox())!, (await page.locator("dialog").boundingBox())!];
    assert.ok(y >= dialog.y && y + height <= dialog.y + dialog.height, `"${outcome}" is out of sight`);
    assert.doesNotMatch(await dialogText(page), /is signed/);
  }
});
