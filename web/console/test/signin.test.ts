// Staff sign in through a real identity provider, at two gateways of a member that demands two keys for a transfer.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { at, dismiss, fillIn, openTab, picture, press, sees, signIn } from "./browser";
import { type Gateway, Network, sample } from "./network";
import { AUDIENCE, IdentityProvider, newKey, SECRET } from "./provider";

const provider = new IdentityProvider();
const key = newKey();
let network: Network;
let first: Gateway, second: Gateway, stranger: Gateway;

const groups = [
  { group: "board", governs: true },
  { group: "clerks", writes: ["bill", "record"], profile: "clerk" },
  { group: "checkers", approves: ["all"], profile: "checker" },
  { group: "readers" },
];

function settings(name: string, changes: object = {}): string {
  const path = join(network.dir, `${name}.json`);
  writeFileSync(path, JSON.stringify({ issuer: provider.issuer, client_id: "console", client_secret_file: "secret", audience: AUDIENCE, groups, ...changes }));
  return path;
}

const start = (name: string, changes: object = {}, ...flags: string[]) => network.gateway("bank1", "--sign-in", settings(name, changes), "--tokens", join(network.dir, name), ...flags);

before(async () => {
  network = new Network(3);
  for (const profile of ["clerk", "checker"]) network.as("bank1", "member", "key", "add", join(network.dir, profile));
  network.as("bank1", "member", "controls", "--needs-approval", "bill.transfer");
  writeFileSync(join(network.dir, "secret"), `${SECRET}\r\n`);
  await provider.listen();
  [first, second, stranger] = await Promise.all([start("first", {}, "--governance"), start("second"), start("stranger", { client_id: "public", client_secret_file: undefined })]);
  provider.start([key], [first, second, stranger].map(({ url }) => `${url}/`));
  const staff = { alice: ["clerks"], bob: ["checkers"], both: ["checkers", "clerks"], chair: ["clerks", "board"], reader: ["readers"], visitor: ["canteen"], batch: ["clerks"] };
  for (const [name, its] of Object.entries(staff)) provider.groups.set(name, its);
});

after(() => {
  provider.close();
  network?.close();
});

/** enter signs in through the provider, and returns the token. With no name, the provider's session must do. */
async function enter(page: Page, name?: string): Promise<string> {
  const shown = page.waitForRequest("**/v1/status/about*");
  await press(page, "Use your staff account");
  if (name) await typeName(page, name);
  return (await shown).headers().authorization!.replace("Bearer ", "");
}

async function typeName(page: Page, name: string): Promise<void> {
  await page.getByLabel("Name", { exact: true }).fill(name);
  await page.keyboard.press("Enter");
}

async function tokenOf(name: string, gateway = first): Promise<string> {
  const page = await openTab(gateway);
  return enter(page, name).finally(() => page.close());
}

interface Answer {
  outcome: string;
  detail: string;
  instruction: string;
  [field: string]: unknown;
}

async function api(gateway: Gateway, token: string, path: string, body?: object, more: object = {}): Promise<Answer> {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json", Connection: "close", ...more };
  const response = await fetch(`${gateway.url}/v1/${path}`, { headers, ...(body && { method: "POST", body: JSON.stringify(body) }) });
  const answer = (await response.json()) as Answer;
  return { ...answer, outcome: response.ok ? "ok" : `${response.status} ${answer.rule}` };
}

const outcome = async (...call: Parameters<typeof api>) => (await api(...call)).outcome;
const approve = (gateway: Gateway, token: string, id: string, version = 1) => outcome(gateway, token, "instructions/approve", { id, version });
const holder = (id: string) => network.as<{ holder: string }>("bank1", "bill", "show", id).holder;
const logOf = (name: string) => readFileSync(join(network.dir, name, "writes.log"), "utf8").trim().split("\n").map((line) => JSON.parse(line) as Record<string, unknown>);

function issue(number: string): string {
  network.as("shipper1", "bill", "issue", "--file", sample("cover.txt"), "--number", number, "--holder", "bank1", "--blank");
  return `shipper1/${number}`;
}

async function file(token: string, number: string): Promise<string> {
  const filed = await api(first, token, "bills/transfer", { id: issue(number), version: 1, to: "bank2" });
  assert.equal(filed.outcome, "424 awaiting-approval", filed.detail);
  return filed.instruction;
}

async function until(what: string, holds: () => Promise<boolean>): Promise<void> {
  for (const began = Date.now(); !(await holds()); await sleep(100)) assert.ok(Date.now() - began < 120_000, what);
}

async function restart(gateway: Gateway, name: string): Promise<Gateway> {
  gateway.process.kill("SIGKILL");
  await once(gateway.process, "exit");
  return start(name, {}, "--listen", new URL(gateway.url).host);
}

test("a person in both groups files in the console, and only a colleague can approve", async () => {
  const id = issue("BOTH");
  const page = await openTab(first, at("bill", id));
  await page.getByRole("button", { name: "Use your staff account" }).waitFor();
  await picture(page, "staff-sign-in");
  const token = await enter(page, "both");
  await sees(page, "both@bank.example");
  assert.equal(page.url(), `${first.url}/${at("bill", id)}`);
  assert.ok(!(await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]))).includes(token));
  await press(page, "Transfer");
  await fillIn(page, { "New holder": "bank2" });
  await press(page, "Sign and file");
  await sees(page, "It awaits approval.");
  await dismiss(page);

  const { items } = network.as<{ items: { id: string }[] }>("bank1", "instruction", "list");
  const hash = `#approval?${new URLSearchParams({ id: items[0]!.id })}`;
  await page.goto(`${first.url}/${hash}`);
  await sees(page, "both@bank.example has filed this write, so another person must approve it");

  const bob = await openTab(second, hash);
  await enter(bob, "bob");
  await press(bob, "Approve");
  await bob.getByRole("button", { name: /^Sign and/ }).click();
  await sees(bob, /^Saved\.$/);
  assert.equal(holder(id), "bank2");
  const { token: name, person, key, operation, result } = logOf("second").at(-1)!;
  assert.deepEqual([name, person, key, operation, result], ["bob@bank.example", "bob", 3, "approveInstruction", "saved"]);
});

test("no gateway takes an approval from the filer: after a restart, a move to the other group, or a renewal", async () => {
  const [both, alice, bob] = await Promise.all([tokenOf("both"), tokenOf("alice"), tokenOf("bob")]);
  const [own, alices, renewed] = [await file(both, "OWN"), await file(alice, "ALICES"), await file(alice, "RENEWED")];
  second = await restart(second, "second");
  for (const gateway of [first, second]) assert.equal(await approve(gateway, both, own), "403 same-person");
  assert.equal(await approve(stranger, await tokenOf("both", stranger), own), "403 same-person");
  assert.equal(await approve(second, alice, alices), "403 scope");

  provider.groups.set("alice", ["checkers"]);
  const moved = await tokenOf("alice");
  provider.groups.set("alice", ["clerks"]);
  assert.equal(await approve(second, moved, alices), "403 same-person");

  const transfer = { id: "shipper1/ALICES", version: 1, to: "bank2" };
  assert.equal(await outcome(second, both, "bills/transfer", transfer), "424 awaiting-approval"); // A repeat makes nobody its filer.
  for (let copy = 0; copy < 2; copy++) assert.equal(await approve(second, both, alices), "ok");
  assert.equal((await api(first, alice, "bills/transfer", transfer)).duplicate, true);

  assert.equal(await outcome(first, bob, "instructions/cancel", { id: renewed, version: 1 }), "ok");
  assert.equal(await approve(second, both, renewed, 3), "424 future-version");
  assert.equal(await outcome(first, both, "instructions/renew", { id: renewed, version: 2 }), "ok");
  assert.equal(await approve(second, both, renewed, 3), "403 same-person");
  assert.equal(await approve(second, bob, renewed, 3), "ok");
  assert.equal(await approve(second, both, await file(first.token("write"), "SYSTEM")), "ok");
  assert.equal(holder("shipper1/OWN"), "bank1");
});

test("a renewal counts as a filing, however its id is spelt", async () => {
  const [both, alice, bob] = await Promise.all([tokenOf("both"), tokenOf("alice"), tokenOf("bob")]);
  const id = await file(alice, "PASTED");
  assert.equal(await outcome(first, bob, "instructions/cancel", { id, version: 1 }), "ok");
  assert.equal(await outcome(first, both, "instructions/renew", { id: ` ${id}\n`, version: 2 }), "ok");
  for (const spelt of [id, `${id} `]) assert.equal(await approve(second, both, spelt, 3), "403 same-person");
  assert.equal(await approve(second, bob, id, 3), "ok");
});

test("a person's access token is no second person", async () => {
  const [signedIn, access] = [await tokenOf("both"), provider.accessToken(key, "both")];
  assert.equal(await approve(first, access, await file(signedIn, "TWO-SUBS")), "403 same-person");
  const refusal = await api(first, access, "bills/transfer", { id: issue("BY-APP"), version: 1, to: "bank2" });
  assert.equal(refusal.outcome, "403 same-person");
  assert.match(refusal.detail, /person_claim/);
  assert.equal(await approve(first, signedIn, await file(await provider.systemToken(), "BY-BATCH")), "ok");

  const byEmail = await start("by-email", { person_claim: "email" });
  const { instruction } = await api(byEmail, access, "bills/transfer", { id: "shipper1/BY-APP", version: 1, to: "bank2" });
  assert.equal(await approve(byEmail, signedIn, instruction), "403 same-person");
  assert.equal(await approve(byEmail, provider.accessToken(key, "bob"), instruction), "ok");
});

test("a gateway with another salt secret takes no approval from the filer", async () => {
  const home = join(network.dir, "resalted");
  network.as("bank1", "member", "key", "add", home);
  const profile = JSON.parse(readFileSync(join(home, "profile.json"), "utf8")) as object;
  writeFileSync(join(home, "profile.json"), JSON.stringify({ ...profile, salt_secret: btoa("another secret, also of 32 bytes") }));
  network.as("bank1", "member", "key", "limit", "4", "--writes", "record");
  const odd = await start("odd", {}, "--as", home);
  const [both, bob] = await Promise.all([tokenOf("both"), tokenOf("bob")]);

  const here = await file(both, "SALT-HERE");
  assert.equal(await approve(odd, both, here), "403 same-person");
  const there = (await api(odd, both, "bills/transfer", { id: issue("SALT-THERE"), version: 1, to: "bank2" })).instruction;
  for (const gateway of [first, odd]) assert.equal(await approve(gateway, both, there), "403 same-person");
  assert.equal(await approve(first, bob, here), "ok");
  assert.equal(await approve(odd, bob, there), "ok");
  assert.equal(await approve(odd, both, await file(first.token("write"), "SALT-SYSTEM")), "ok");
});

test("a filer who overwrites the record of the filing still cannot approve", async () => {
  const both = await tokenOf("both");
  const id = await file(both, "OVERWRITTEN");
  const feed = JSON.stringify(await api(first, both, "feed?from=0&limit=1000"));
  const record = feed.match(/tidewater\/filer\/\w+/g)!.at(-1);
  assert.equal(await outcome(first, both, "records/put", { id: record, version: 1, value: "eA==" }), "ok");
  assert.equal(await approve(first, both, id), "403 same-person");
});

test("nothing is filed while the gateway's key may not record the filer", async () => {
  const [alice, transfer] = [await tokenOf("alice"), { id: issue("UNRECORDED"), version: 1, to: "bank2" }];
  const waiting = () => network.as<{ items: unknown[] }>("bank1", "instruction", "list").items.length;
  const before = waiting();
  network.as("bank1", "member", "key", "limit", "1", "--writes", "bill");
  assert.equal(await outcome(first, alice, "bills/transfer", transfer), "503 filer-unrecorded");
  assert.equal(waiting(), before);
  network.as("bank1", "member", "key", "limit", "1", "--writes", "all");
  assert.equal(await outcome(first, alice, "bills/transfer", transfer), "424 awaiting-approval");
});

test("groups decide the kind of token, and the log names the caller and the request", async () => {
  const about = async (name: string) => api(first, await tokenOf(name), "status/about");
  assert.deepEqual([(await about("chair")).token, (await about("reader")).token, (await about("alice")).key, (await about("visitor")).outcome], ["govern", "read", 2, "403 no-group"]);
  const put = { id: "box/7", version: 0, value: "eA==" };
  assert.equal(await outcome(first, await tokenOf("reader"), "records/put", put), "403 scope");
  assert.equal(await outcome(first, await provider.systemToken(), "records/put", put, { "X-Request-Id": 'job "7"' }), "ok");
  const lines = logOf("first").slice(-2).map(({ person, request_id, result }) => [person, request_id, result]);
  assert.deepEqual(lines, [["batch", 'job "7"', "sending"], ["batch", 'job "7"', "saved"]]);
  await sees(await signIn(first), "read token");
});

test("a write whose answer was lost opens after the next sign-in, and a sign-out makes the provider ask again", async () => {
  const page = await openTab(first, at("bill", issue("LOST")));
  await enter(page, "alice");
  await page.route("**/v1/bills/pledge", async (route) => (await route.fetch(), route.abort()), { times: 1 });
  await press(page, "Pledge");
  await press(page, "Sign and send");
  await sees(page, "It may be saved.");
  await page.reload();
  await enter(page);
  await sees(page, "You have not seen how this write ended.");
  await press(page, "Sign out");
  await press(page, "Use your staff account");
  await typeName(page, "");
  await sees(page, "Your identity provider has not signed you in: no name was given");
  await enter(page, "alice");
  await press(page, "Find out");
  await sees(page, "It was saved before, and only once.");

  await page.goto(`${first.url}/?code=stray&state=stray`);
  await sees(page, "This tab has not begun that sign-in.");
});

test("a token is refused once it has expired, if it is for another audience, and if it has been changed", async () => {
  const good = await provider.systemToken();
  const [header, claims, signature] = good.split(".");
  const encode = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const promoted = encode({ ...JSON.parse(Buffer.from(claims!, "base64url").toString()), groups: ["board"] });
  const bad = {
    "another audience": await provider.systemToken("https://payroll.bank.example"),
    'audience: \\["public': await tokenOf("alice", stranger),
    "verify signature": `${header}.${promoted}.${signature}`,
    "signature algorithm": `${encode({ alg: "none" })}.${claims}.`,
    malformed: "a.b.c",
  };
  for (const [cause, token] of Object.entries(bad)) {
    const answer = await api(first, token, "status/about");
    assert.equal(answer.outcome, "401 token");
    assert.match(answer.detail, new RegExp(cause));
  }
  assert.equal(await outcome(await network.gateway("bank2"), good, "status/about"), "401 token");

  const page = await openTab(first);
  provider.lifetime = 15;
  const brief = await enter(page, "alice");
  provider.lifetime = 3600;
  const stream = await fetch(`${first.url}/v1/feed/stream?from=0`, { headers: { Authorization: `Bearer ${brief}` } });
  assert.match(await stream.text(), /event: problem\n.*expired/);
  await sees(page, "Your sign-in has ended.");
  assert.match((await api(first, brief, "status/about")).detail, /expired/);
});

test("a new key is taken at once, and a withdrawn one no longer", async () => {
  const old = await provider.systemToken();
  provider.start([newKey(), key]);
  for (const token of [await provider.systemToken(), old]) assert.equal(await outcome(first, token, "status/about"), "ok");
  provider.start([newKey()]);
  assert.equal(await outcome(first, await tokenOf("alice"), "status/about"), "ok");
  assert.equal(await outcome(first, old, "status/about"), "401 token");
});

test("while the provider is down, those who are signed in go on, and the others are told to wait", async () => {
  const token = await tokenOf("alice");
  provider.down = true;
  second = await restart(second, "second");
  assert.equal(await outcome(second, token, "status/about"), "503 identity-provider");
  assert.equal(await outcome(second, second.token("read"), "status/about"), "ok");
  const page = await openTab(first);
  await press(page, "Use your staff account");
  await sees(page, "The identity provider does not answer properly");
  assert.equal(await outcome(first, token, "records/put", { id: "outage", version: 0, value: "eA==" }), "ok");
  provider.down = false;
  assert.equal(await outcome(second, token, "status/about"), "ok");
  await enter(page, "alice");
});

test("settings that cannot be right stop the start", () => {
  const wrong = {
    "not an https address": { issuer: "ftp://127.0.0.1" },
    "no query": { issuer: `${provider.issuer}?tenant=1` },
    "ends before": { issuer: `${provider.issuer}/.well-known/openid-configuration` },
    "another person": { person_claim: "groups" },
    "at least one": { groups: [] },
    "goes with no other right": { groups: [{ group: "board", governs: true, writes: ["all"] }] },
    "a name of its own": { groups: [{ group: "a" }, { group: "a" }] },
    "bill.transfer": { groups: [{ group: "a", writes: ["transfer"] }] },
    "has a profile of bank2": { groups: [{ group: "a", writes: ["all"], profile: network.path("members", "bank2") }] },
    missing: { client_secret_file: "missing" },
    audiance: { audiance: "x" },
  };
  for (const [cause, changes] of Object.entries(wrong)) {
    const refused = (error: { stdout: string; stderr: string }) => (error.stdout + error.stderr).includes(cause);
    assert.throws(() => network.as("bank1", "gateway", "--listen", "127.0.0.1:0", "--sign-in", settings("wrong", changes)), refused, cause);
  }
});

test("the filer of a sealed bill's transfer cannot approve it either", async () => {
  for (const member of ["shipper2", "bank1", "bank2"]) network.as(member, "member", "seal");
  for (const profile of ["clerk", "checker"]) network.run("member", "seeds", "--add", network.path("members", "bank1", "seeds.json"), "--as", join(network.dir, profile));
  [first, second] = [await restart(first, "first"), await restart(second, "second")];
  network.as("shipper2", "bill", "issue", "--file", sample("cover.txt"), "--number", "SEALED", "--holder", "bank1:acme", "--blank");
  const [both, id] = [await tokenOf("both"), "shipper2/SEALED"];
  const filed = await api(first, both, "bills/transfer", { id, version: 1, to: "bank2" });
  assert.equal(filed.outcome, "424 awaiting-approval", filed.detail);
  assert.equal(await approve(second, both, filed.instruction), "403 same-person");
  assert.equal(await approve(second, await tokenOf("bob"), filed.instruction), "ok");
  assert.equal(holder(id), "bank2");
});

test("under load, while the leader and a gateway die, a filer never approves, and a colleague always can", async () => {
  const [both, bob] = [await tokenOf("both"), await tokenOf("bob")];
  const carrier = await network.gateway("shipper1");
  const bills = await Promise.all(
    Array.from({ length: 60 }, async (_, n) => (await api(carrier, carrier.token("write"), "bills/issue", { file: { base64: "eA==" }, number: `LOAD-${n}`, holder: "bank1", blank: true })).id),
  );
  async function settled(token: string, path: string, body: object): Promise<Answer> {
    let [answer, tries]: [Answer | undefined, number] = [undefined, 0];
    await until(`${path} gets an answer`, async () => {
      answer = await api(tries++ % 2 ? first : second, token, path, body).catch(() => undefined);
      return answer !== undefined && !answer.outcome.startsWith("5");
    });
    return answer!;
  }
  const leader = network.leader();
  let filings = 0;
  let restarted: Promise<unknown> | undefined;
  const flows = bills.map(async (id, n) => {
    await sleep(5 * n);
    const filed = await settled(both, "bills/transfer", { id, version: 1, to: "bank2" });
    if (++filings === 10) {
      network.signal(leader, "SIGKILL");
      restarted = restart(second, "second");
    }
    const approval = { id: filed.instruction, version: 1 };
    return [filed.outcome, (await settled(both, "instructions/approve", approval)).outcome, (await settled(bob, "instructions/approve", approval)).outcome];
  });
  const outcomes = await Promise.all(flows);
  await restarted;
  assert.deepEqual(outcomes, bills.map(() => ["424 awaiting-approval", "403 same-person", "ok"]));
});
