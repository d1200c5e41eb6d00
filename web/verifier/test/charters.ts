// Draws a genesis that its founders and platform have duly signed, with at most one oddity in its charter.

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/curves/utils.js";
import { base64 } from "@scure/base";
import { encodeText, encodeUint } from "../src/binary.js";
import { torsion } from "./forge.js";
import { pick, type Random } from "./support.js";

const seeds = new Map<string, Uint8Array>();
const keys = Array.from({ length: 560 }, (_, index) => {
  const seed = Uint8Array.from({ length: 32 }, (_, at) => (at % 2 ? index >> 8 : index));
  const key = base64.encode(ed25519.getPublicKey(seed));
  seeds.set(key, seed);
  return key;
});
const platform = keys[0]!;
const sign = (key: string, message: Uint8Array) =>
  base64.encode(seeds.has(key) ? ed25519.sign(message, seeds.get(key)!) : new Uint8Array(64));

/** JSON.stringify cannot write a large number, so one travels as a marked string. */
const spell = (value: unknown) => JSON.stringify(value).replace(/"#(\d+)"/g, "$1");

const oddNames = ["", "M1", "1m", "m".repeat(32), "m".repeat(33), "m0", "m1", "a0", "n0", "n1", "é", "m<1"];
const oddKeys = [...keys.slice(0, 12), base64.encode(torsion.toBytes()), base64.encode(new Uint8Array(32).fill(255))];
const oddVersions = ["", "1", "2", "v 1", "a+b_c-d", "9".repeat(64), "9".repeat(65)];
const oddAddresses = `h h:0 h:01 h:65535 h:65536 h:100000 :1 [::1]:1 [:]:1 ::1:1 h/:1 ${"h".repeat(253)}:1 ${"h".repeat(254)}:1`;
const oddApplies = [0, 1, `#${2n ** 53n + 1n}`, `#${2n ** 63n - 1n}`, `#${2n ** 63n}`];
const oddFirstApplies = [1, 3, `#${2n ** 53n}`];

/** Returns the file. */
export function drawGenesis(random: Random): Buffer {
  const oddOne = random(28);
  const odd = <T, Odd>(place: number, usual: T, ...others: Odd[]) => (place === oddOne ? pick(random, others) : usual);
  let used = 1;
  const key = () => keys[used++]!;
  const first = <T, Odd>(index: number, place: number, usual: T, others: Odd[]) =>
    odd(index === 0 ? place : -1, usual, ...others);

  const size = random(8) > 0 ? odd(0, 6, 0, 1, 2, 3, 4) : odd(0, 6, 200, 201);
  const members = Array.from({ length: size }, (_, index) => ({
    name: first(index, 1, `m${index}`, oddNames),
    class: first(index, 2, index % 3 > 1 ? "shipper" : "bank", ["", "Bank", "insurer", "auditor"]),
    governance_key: first(index, 3, key(), oddKeys),
    writer_key: first(index, 4, key(), oddKeys),
  }));
  const auditors = [{ name: odd(5, "a0", ...oddNames), key: odd(6, key(), ...oddKeys), left: odd(7, undefined, true) }];

  const [voters, owners] = [odd(8, 3, 0, 1, 2, 4, 5, 64, 65), oddOne === 8 ? 2 + random(3) : 3];
  const long = odd(0, false, false, true) ? "h".repeat(253) : "h";
  const nodes = Array.from({ length: size < 200 || long === "h" ? voters : 64 }, (_, index) => {
    const report = {
      node: first(index, 9, `n${index}`, oddNames),
      owner: first(index, 10, members[index % owners]?.name ?? "m0", [...oddNames, "m5"]),
      key: first(index, 11, key(), oddKeys),
      tls_key: first(index, 12, key(), [...oddKeys, keys[used - 2]!]),
      code: first(index, 13, "1", oddVersions),
      start: first(index, 14, 0, [1, 2 ** 53 - 1, 2 ** 53]),
      platform: first(index, 15, platform, oddKeys),
    };
    const message = concatBytes(
      Buffer.from("tidewater report v1\n"),
      ...[report.node, report.owner].map(encodeText),
      ...[report.key, report.tls_key].map((each) => base64.decode(each)),
      encodeText(report.code),
      encodeUint(report.start),
      base64.decode(report.platform),
    );
    const signature = sign(first(index, 16, report.platform, ["", keys[1]!]), message);
    return { report: { ...report, signature }, address: first(index, 17, `${long}:1`, oddAddresses.split(" ")) };
  });

  const half = { numerator: 1, denominator: 2 };
  const share = { numerator: random(7), denominator: pick(random, [1, 6, 7, 1000, 1001]) };
  const minimums = [{ bank: 0 }, { bank: 3 }, { bank: 4 }, { bank: 3, shipper: 1 }, { insurer: 1 }, { other: 1 }];
  const rule = {
    ...odd(18, { more_than: half }, {}, { count: 1 + random(7) }, { more_than: share }, { count: 3, more_than: half }),
    ...odd(19, {}, ...minimums.map((each) => ({ minimums: each }))),
    lapse_seconds: odd(20, 3600, 0, 59, 60, 366 * 86_400, 366 * 86_400 + 1),
  };
  const byClass = { count: 1, minimums: pick(random, minimums), lapse_seconds: 60 };
  const usual = "auditor code member nodes platform rules";
  const kinds = odd(21, usual, "auditor code member nodes platform", `${usual} z`, usual.replace("code", "codes"));

  const charter = {
    format: 1,
    name: odd(22, "ledger", ...oddNames),
    members,
    auditors,
    nodes,
    platforms: odd(23, [platform], [], ...oddKeys.map((each) => [platform, each])),
    codes: [
      { version: "1", apply: odd(24, 2, ...oddApplies) },
      { version: odd(25, "2", ...oddVersions), apply: 2 },
    ],
    rules: Object.fromEntries(kinds.split(" ").map((kind) => [kind, kind === "nodes" ? odd(26, rule, byClass) : rule])),
    apply_version: odd(27, pick(random, [undefined, 2]), ...oddFirstApplies),
  };
  const message = Buffer.from(`tidewater genesis v1\n${spell(charter)}`);
  const file = spell({ charter, signatures: members.map(({ governance_key }) => sign(governance_key, message)) });
  // A field that is given at its default is no part of what was signed.
  return Buffer.from(random(4) > 0 ? file : file.replace(`{"name":"a0",`, `{"left":false,"name":"a0",`));
}
