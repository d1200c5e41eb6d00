// The console in headless Chromium, on a real network. Screenshots go to build/screenshots/.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, test } from "node:test";
import * as api from "../build/api";
import { browser, follow, picture, save, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";

const markup = `<IMG SRC=X ONERROR=ALERT(1)>"'&AMP;?#`;
const [bill, credit] = ["shipper1/TWL-2027-000117", "bank1/LC-2027-0042"];

let network: Network;
let plain: Gateway;
let governing: Gateway;
let proposal: string;

before(async () => {
  network = new Network(5);
  network.as("bank1", "credit", "issue", "--file", sample("credit.txt"), "--number", "LC-2027-0042", "--beneficiary", "shipper2", "--nominated", "bank2", "--expiry", "2099-04-30", "--tolerance", "5");
  network.as("bank2", "credit", "advise", credit);
  network.as("shipper1", "bill", "issue", "--file", sample("bill.json"), "--holder", "shipper2", "--endorsee", "shipper2");
  network.as("insurer1", "bill", "note", bill, "--file", sample("cover.txt"));
  network.as("shipper2", "bill", "endorse", bill, "--blank");
  network.as("shipper2", "credit", "present", credit, "--bill", bill, "--percent", "62.5", "--drawing", "D-1");
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", markup, "--blank", "--holder", "bank1:<b>x</b>");
  network.as("bank1", "record", "put", markup, `<script>alert(1)</script>`);
  proposal = network.as<{ proposal: string }>("bank2", "propose", "nodes", "--retire", "n5", "--note", markup).proposal;
  for (const member of ["bank2", "bank3", "bank4", "shipper1", "shipper2", "insurer1"]) network.as(member, "vote", proposal, "yes");
  network.as("insurer2", "vote", proposal, "no");
  [plain, governing] = await Promise.all([network.gateway("bank1"), network.gateway("bank1", "--governance")]);
});

after(() => network?.close());

test("it shows nothing without a token, and forgets one at sign-out", async () => {
  const page = await signIn(plain, "a-guess");
  await sees(page, "not one of this gateway's tokens");
  await picture(page, "sign-in");
  await page.getByLabel("Access token").fill(plain.token("read"));
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Access token").waitFor();
  assert.deepEqual([await page.evaluate(() => sessionStorage.length + localStorage.length), await page.context().cookies()], [0, []]);
});

test("it leads from what awaits the member to a timeline whose receipts verify", async () => {
  const page = await signIn(plain);
  await follow(page, "Our documents");
  await sees(page, "Drawing D-1 for 62.5%, by shipper2");
  await sees(page, "In favour of shipper2");
  await picture(page, "work");
  await follow(page, credit);
  await sees(page, "Timeline: 3 events");
  await picture(page, "credit");
  await follow(page, bill);
  await sees(page, "Timeline: 4 events");
  network.as("bank1", "credit", "honour", credit);
  await sees(page, "Timeline: 5 events");
  assert.equal(await page.locator("dd").first().textContent(), "bank1");
  await picture(page, "bill");
  const [receipt, genesis] = [await save(page, "Download", network.dir), await save(page, "Download the genesis", network.dir)];
  assert.equal(network.run<{ member: string }>("verify", receipt, "--genesis", genesis).member, "bank1");
});

test("markup in a number, a party, a record or a search stays text", async () => {
  const page = await signIn(plain, undefined, "#work");
  await follow(page, `shipper1/${markup}`);
  await sees(page, `Issue bill shipper1/${markup} to bank1:<b>x</b>`);
  await picture(page, "markup");
  await page.getByLabel("Kind").selectOption("record");
  for (const [key, shown] of [[markup, "<script>alert(1)</script>"], ["<b>none</b>", `no record "<b>none</b>"`]] as const) {
    await page.getByLabel("Issuer/number").fill(key);
    await page.getByRole("button", { name: "Look up" }).click();
    await sees(page, shown);
    await picture(page, key === markup ? "record" : "not-found");
  }
});

test("another page cannot drive the gateway, even with its token", async (t) => {
  const elsewhere = createServer((_, response) => response.end("another site")).listen(0, "127.0.0.1");
  t.after(() => elsewhere.close());
  await once(elsewhere, "listening");
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(elsewhere.address() as AddressInfo).port}`);
  const sent = await page.evaluate(
    ({ url, token }) => {
      const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
      const write = (mode: RequestMode) => fetch(`${url}/v1/records/put`, { method: "POST", mode, headers, body: `{"id":"driven","version":0,"value":""}` });
      return Promise.all([write("cors"), write("no-cors")].map((call) => call.then((response) => response.type, () => "blocked")));
    },
    { url: plain.url, token: plain.token("write") },
  );
  assert.deepEqual(sent, ["blocked", "opaque"]);
  assert.equal((await api.showRecord({ client: plain.client, query: { id: "driven" } })).error?.rule, "not-found");
});

test("it charts live writes, and shows a lost leader and a lost gateway", async () => {
  const gateway = await network.gateway("bank1");
  const page = await signIn(gateway);
  await sees(page, "Operating normally.");
  await sees(page, "One dishonest member could fork the ledger.");
  const leader = network.leader();
  assert.match((await page.getByRole("row").filter({ hasText: "Leader" }).textContent()) ?? "", new RegExp(`^${leader}`));
  for (let version = 0, end = Date.now() + 3500; Date.now() < end; version++) {
    await api.putRecord({ client: gateway.client, body: { id: "pulse", version, value: "" }, throwOnError: true });
  }
  for (const key of [/Ledger entries [1-9]/, /Writes here [1-9]/, /99th percentile [0-9.,]+ ms/]) await sees(page, key);
  assert.match((await page.locator("figure").last().locator("path.series-1").getAttribute("d")) ?? "", /^M.*L/);
  await picture(page, "network");
  network.signal(leader, "SIGKILL");
  await sees(page, "Operating without 1 voter.");
  assert.match((await page.getByRole("row").filter({ hasText: "No answer" }).textContent()) ?? "", new RegExp(`^${leader}`));
  gateway.process.kill("SIGKILL");
  await sees(page, "The gateway does not answer.");
  await picture(page, "outage");
  network.run("up", "--dir", network.path());
});

test("only the govern token of a governing gateway can vote", async () => {
  for (const [gateway, why] of [[plain, "has not loaded the governance key"], [governing, "sign in with the govern token"]] as const) {
    const page = await signIn(gateway, gateway.token("write"), "#proposals");
    await sees(page, why);
    await sees(page, "6 of the 7 yes votes needed");
    assert.equal(await page.getByRole("button", { name: /^Vote/ }).count(), 0);
  }
  const page = await signIn(governing, governing.token("govern"), "#proposals");
  assert.equal(await page.locator("blockquote").textContent(), markup);
  await picture(page, "proposals");
  await page.getByRole("button", { name: "Vote no" }).click();
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.getByRole("button", { name: "Vote yes" }).click();
  await picture(page, "vote");
  await page.getByRole("button", { name: "Cast a yes vote" }).click();
  network.run("verify", await save(page, "Download the receipt", network.dir), "--genesis", network.path("genesis.json"));
  await page.getByRole("button", { name: "Close" }).click();
  await sees(page, "7 of the 7 yes votes needed");
  assert.equal(network.run<{ member: string }>("verify", await save(page, "Download its receipt", network.dir), "--genesis", network.path("genesis.json")).member, "bank1");
  await follow(page, `Proposal ${proposal}`);
  await sees(page, "Safe to switch off");
  assert.equal(await page.getByText("if one member lies").count(), 0, "a decided proposal shows today's protection as its own result");
  await picture(page, "proposal-applied");
});

test("a change of nodes that waits does not hide the margin", async (t) => {
  const small = new Network(3);
  t.after(() => small.close());
  small.run("node", "add", "n4", "--dir", small.path(), "--owner", "bank4");
  const id = small.as<{ proposal: string }>("bank1", "propose", "nodes", "--add", small.path("nodes", "n4")).proposal;
  small.signal("n4", "SIGKILL");
  for (const member of ["bank1", "bank2", "bank3", "bank4", "shipper1", "shipper2", "insurer1"]) small.as(member, "vote", id, "yes", "--anyway");
  small.signal(small.leader() === "n1" ? "n2" : "n1", "SIGKILL");
  const page = await signIn(await small.gateway("bank1"));
  for (const text of ["It waits for n4 to start", "Operating without 1 voter.", "One more failure would stop writes."]) await sees(page, text);
  await picture(page, "change-waits");

  await follow(page, "Proposals");
  for (const text of ["Passed, and under way", /It waits for n4 to start.*n4 does not answer/]) await sees(page, text);
  await sees(page, "Once this change is complete, the voters are safe even if one member lies.");
  assert.equal(await page.getByText("Decided").count(), 0);

  await follow(page, "Network");
  small.signal(small.leader(), "SIGKILL");
  await sees(page, "This gateway can save no writes.");
  await page.locator("dl > div").filter({ hasText: /^Voters that answer1 of 3$/ }).waitFor();
  await picture(page, "no-majority");
});

test("a tab that comes back dims what it shows until it has an answer", async () => {
  const page = await signIn(plain);
  await follow(page, "Our documents");
  await sees(page, "In favour of shipper2");
  const dimmed = await page.evaluate(() => {
    for (const hidden of [true, false]) {
      Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }
    return [...document.querySelectorAll(".outdated")].map((part) => part.textContent).join();
  });
  assert.match(dimmed, /In favour of shipper2/);
  await page.waitForFunction(() => !document.querySelector(".outdated"));
});
