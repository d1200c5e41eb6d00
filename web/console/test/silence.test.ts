// The console does not say that there is nothing where it has not looked, or has had no answer.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { putRecord } from "../build/api";
import { at, follow, greenTexts, picture, sees, signIn } from "./browser";
import { Network, sample } from "./network";

let network: Network;

before(() => {
  network = new Network(4);
});

after(() => network?.close());

function bill(number: string, holder: string): string {
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", holder, "--blank");
  return `shipper1/${number}`;
}

async function awaiting(page: Page): Promise<string> {
  const card = page.locator("section").filter({ hasText: /^Awaiting/ });
  await card.filter({ hasNotText: "Loading…" }).waitFor();
  return card.innerText();
}

const figure = (page: Page, name: string | RegExp) => page.locator("dl > div").filter({ hasText: name }).locator("dd").innerText();

test("a bill's page shows a presentation that awaits approval, and so does an approver's list of work", async () => {
  const [id, token] = [bill("PRESENTED", "shipper2"), network.secondKey("shipper2", "credit.present")];
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "LC", "--beneficiary", "shipper2", "--expiry", "2099-04-30");
  assert.throws(() => network.as("shipper2", "credit", "present", "bank1/LC", "--bill", id, "--percent", "10"), { status: 3 });
  const gateway = await network.gateway("shipper2");
  assert.match(await awaiting(await signIn(gateway, token, "#work")), /Waiting for approval: Present drawing/);
  for (const each of [token, gateway.token("read")]) {
    const page = await signIn(gateway, each, at("bill", id));
    await sees(page, "Timeline: 1 event");
    assert.match(await page.locator("main").innerText(), /Waiting for approval: Present drawing/);
    assert.deepEqual(await greenTexts(page), []);
  }
});

test("a document's page shows its instruction behind any number of others", async () => {
  const gateway = await network.gateway("bank3");
  const put = (n: number, more: object) => putRecord({ client: gateway.client, body: { id: `R${n}`, value: "", ...more } });
  const inBatches = async (more: object) => {
    for (let from = 0; from < 1100; from += 100) await Promise.all(Array.from({ length: 100 }, (_, n) => put(from + n, more)));
  };
  await inBatches({ version: 0 });
  network.secondKey("bank3", "record.put");
  await inBatches({ version: 1 });
  type Listed = { items: { instruction: { details: { document: string } } }[]; next: string };
  const list = (...flags: string[]) => network.as<Listed>("bank3", "instruction", "list", "--limit", "500", ...flags);
  const last = list("--after", list("--after", list().next).next).items.at(-1)!.instruction.details.document;
  const page = await signIn(gateway, gateway.token("write"), at("record", last));
  await sees(page, "Timeline: 1 event");
  assert.match(await page.locator("main").innerText(), /Waiting for approval/);
  await follow(page, "Our documents");
  assert.match(await awaiting(page), /More writes wait for approval/);
  await picture(page, "awaiting-approval");
});

test("a buyer who has taken an offer is told to pay before it lapses", async () => {
  const id = bill("BOUGHT", "bank2");
  network.as("bank2", "bill", "offer", id, "--to", "bank5", "--against-payment", "--lapses-after", "2160h");
  network.as("bank5", "bill", "take", id);
  const page = await signIn(await network.gateway("bank5"), undefined, "#work");
  assert.match(await awaiting(page), /BOUGHT[^]*taken, until[^]*Pay its holder/);
  await picture(page, "purchase");
  // These nodes share one clock, so the test puts the word that clocks disagree into the gateway's answer.
  await page.route(/lists\/due/, async (route) => {
    const { items } = (await (await route.fetch()).json()) as { items: object[] };
    await route.fulfill({ json: { items: items.map((item) => ({ ...item, clocks_disagree: true })) } });
  });
  await sees(page, "The clocks disagree.");
  assert.doesNotMatch(await awaiting(page), /Pay its holder/);
  await page.unrouteAll({ behavior: "wait" });
  network.as("bank5", "bill", "unwind", id);
  await sees(page, "Do not pay");
  network.as("bank2", "bill", "paid", id);
  await sees(page, "No document or approval is waiting.");
  await follow(page, id);
  await sees(page, "against payment, for 90 days");
});

test("a member that has left sees what awaits it, and is told what it can no longer see", async () => {
  const id = bill("LEFT", "bank2");
  network.as("bank2", "bill", "offer", id, "--to", "insurer3");
  const { proposal } = network.as<{ proposal: string }>("bank2", "propose", "member", "--remove", "insurer3");
  for (const member of ["bank1", "bank2", "bank3", "bank4", "bank5", "shipper1", "shipper2"]) network.as(member, "vote", proposal, "yes");
  assert.match(await awaiting(await signIn(await network.gateway("insurer3"), undefined, "#work")), /shipper1\/LEFT[^]*This list lacks the offers that you have taken/);
});

test("the Network page says so when the gateway's HSM cannot sign", async (t) => {
  execFileSync("go", ["build", "-o", "build/tidewater-pkcs11", "../../cmd/tidewater-pkcs11"]);
  const [tokens, settings, before] = [join(network.dir, "softhsm"), join(network.dir, "softhsm.conf"), process.env];
  mkdirSync(tokens);
  writeFileSync(settings, `directories.tokendir = ${tokens}\n`);
  process.env = { ...before, SOFTHSM2_CONF: settings, TIDEWATER_HSM_PIN: "1234", PATH: `${resolve("build")}:${before.PATH}` };
  t.after(() => (process.env = before));
  execFileSync("softhsm2-util", ["--init-token", "--free", "--label", "bank", "--pin", "1234", "--so-pin", "5678"]);
  network.as("bank4", "member", "key", "rotate", "--hsm", "pkcs11:token=bank?module-path=/usr/lib/softhsm/libsofthsm2.so");
  const page = await signIn(await network.gateway("bank4"));
  await sees(page, "Operating normally.");
  renameSync(tokens, `${tokens}-pulled`);
  await sees(page, "This gateway can save no writes.");
  await picture(page, "cannot-sign");
  renameSync(`${tokens}-pulled`, tokens);
  await sees(page, "Operating normally.");
});

test("a retired node that may still run is not shown as one that is off", async (t) => {
  const five = new Network(5);
  t.after(() => five.close());
  const { proposal } = five.as<{ proposal: string }>("bank2", "propose", "nodes", "--retire", "n5");
  for (const member of ["bank1", "bank2", "bank3", "bank4", "shipper1", "shipper2", "insurer1"]) five.as(member, "vote", proposal, "yes");
  five.as("bank1", "proposal", proposal, "--wait");
  const page = await signIn(await five.gateway("bank1"));
  await sees(page, "Safe to switch off");
  five.signal("n5", "SIGSTOP");
  await sees(page, "Not heard, and may still run").finally(() => five.signal("n5", "SIGKILL"));
  await page.getByRole("row").filter({ hasText: "n5" }).waitFor({ state: "detached" });
});

test("when no voter answers, the Network page does not know their protection or their copies", async () => {
  const page = await signIn(await network.gateway("bank1"));
  await sees(page, "Operating normally.");
  const figures = async () => [await figure(page, /member lies|dishonest member/), await figure(page, "Copies of the history")];
  const before = await figures();
  for (const node of ["n1", "n2", "n3", "n4"]) network.signal(node, "SIGKILL");
  await page.locator("dl > div").filter({ hasText: /^Voters that answer0 of 4$/ }).waitFor();
  assert.deepEqual([before, await figures()], [["Yes", "4 of 4"], ["Not known", "Not known"]]);
  assert.doesNotMatch(await page.locator("main").innerText(), /Bears a dishonest|is safe|could fork/i);
  await picture(page, "no-voter");
});
