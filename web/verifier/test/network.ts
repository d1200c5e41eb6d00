// A running network for the tests of one file. The Go command is a black box here, and both verifiers must agree.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { createPrivateKey } from "node:crypto";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import {
  Limited,
  readGenesis,
  verify,
  verifyDossier,
  type Demand,
  type Finding,
  type Inputs,
  type Proved,
} from "../src/index.js";
import type { Signers } from "./forge.js";
import { outcome } from "./support.js";

const folder = mkdtempSync(join(tmpdir(), "tidewater-verifier-"));
export const path = (name: string) => join(folder, name);
export const file = (name: string) => readFileSync(path(name));
export let ledger = "";

/** Runs the command as a member. The words are split at spaces, and `more` is passed as it is. */
export function attempt(member: string, words: string, ...more: string[]) {
  const env = { ...process.env, TIDEWATER_AS: `net/members/${member}` };
  return spawnSync(path("tidewater"), [...words.split(" "), ...more, "--json"], { cwd: folder, env, encoding: "utf8" });
}

export function run(member: string, words: string, ...more: string[]) {
  const { status, stdout, stderr } = attempt(member, words, ...more);
  assert.equal(status, 0, `${words}: ${stdout} ${stderr}`);
  return JSON.parse(stdout || "null");
}

export function check(receipt: string, more: Partial<Inputs> = {}): Proved {
  return verify({ ledger, receipt: file(receipt), ...more });
}

before(() => {
  execFileSync("go", ["build", "-o", path("tidewater"), "./cmd/tidewater"], { cwd: "../.." });
  cpSync("../../samples", folder, { recursive: true });
  run("bank1", "up --clear --dir net --nodes 3");
  ledger = readGenesis(file("net/genesis.json")).ledger;
});

after(() => {
  attempt("bank1", "down --dir net");
  rmSync(folder, { recursive: true });
});

/** Has both verifiers judge a dossier, and returns the outcome on which they agree. */
export function judgeDossier(dossier: object, demand: Demand = {}) {
  writeFileSync(path("judged.json"), JSON.stringify(dossier));
  const flags = [
    ...(demand.bill ? ["--bill", demand.bill] : []),
    ...(demand.ref ? ["--ref", demand.ref] : []),
    ...(demand.maxAge ? ["--max-age", `${demand.maxAge}ms`] : []),
  ];
  const { status, stdout } = attempt("bank1", "verify judged.json", ...flags);
  const theirs = JSON.parse(stdout);
  const agree = ({ bill, sealedId, state, certified, endorsee, lock, history }: Finding) => {
    const holders = (events: { holder: string }[]) => events.map(({ holder }) => holder);
    assert.deepEqual(
      [bill, sealedId, state, certified, endorsee, lock, holders(history)],
      [
        theirs.bill,
        theirs.sealed_id,
        theirs.state,
        theirs.certified,
        theirs.endorsee,
        theirs.lock,
        holders(theirs.history),
      ],
    );
  };
  const verdict = outcome(() => {
    try {
      agree(verifyDossier({ ledger, dossier: file("judged.json"), ...demand }));
    } catch (error) {
      if (error instanceof Limited) agree(error.finding);
      throw error;
    }
  });
  assert.equal(
    status,
    verdict === "valid" ? 0 : ["unconfirmed", "unreadable", "locked"].includes(verdict) ? 3 : 1,
    stdout,
  );
  const causes: Record<string, RegExp> = {
    history: /not whole/,
    "not-live": /no longer live/,
    stale: /not fresh/,
    unreadable: /cannot be read/,
  };
  assert.match(theirs.error ?? "", causes[verdict] ?? /^/);
  return verdict;
}

export function pack(words: string, out: string) {
  attempt("bank1", `bill dossier ${words} --out ${out}`);
  return JSON.parse(file(out).toString());
}

export function nodeKeys(): Signers {
  run("bank1", "receipt 0 --receipt zero.json");
  const secret = (node: string) => createPrivateKey(file(`net/nodes/${node}/signing.key`)).export({ format: "jwk" }).d!;
  const seeds = new Map(["n1", "n2"].map((node) => [node, Buffer.from(secret(node), "base64url")]));
  return { ledger, lineage: JSON.parse(file("zero.json").toString()).lineage, seeds };
}
