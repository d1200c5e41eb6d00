// What the founders agree on, and the rules without which no node would run it.

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeText, encodeUint, isName } from "./binary.js";
import { demand } from "./invalid.js";
import { quote } from "./json.js";
import { maxVoters } from "./nodeset.js";
import { bytes, flag, integer, list, longInteger, map, object, oneOf, optional, string, type Shape } from "./shape.js";
import { isSigned, isUsableKey } from "./signature.js";

/** A field that canonical JSON leaves out when it is zero or empty. */
function omittedIf<T>(isZero: (value: T) => boolean, shape: Shape<T>): Shape<T | undefined> {
  return (value, where) => {
    const result = optional(shape)(value, where);
    return result === undefined || isZero(result) ? undefined : result;
  };
}
const isEmpty = (value: object) => Object.keys(value).length === 0;
const isAllZero = (value: object) => Object.values(value).every((each) => each === 0);

const [key, signature] = [bytes(32), bytes(64)];

// The order of these fields is the canonical one.
const reportShape = object({
  node: string,
  owner: string,
  key,
  tls_key: key,
  code: string,
  start: integer,
  platform: key,
  signature,
});
const ruleShape = object({
  count: omittedIf((count) => count === 0, integer),
  more_than: omittedIf(isAllZero, object({ numerator: integer, denominator: integer })),
  minimums: omittedIf(isEmpty, map(integer)),
  lapse_seconds: integer,
});

/** A charter in JSON. */
export const charterShape = object({
  format: oneOf(1),
  name: string,
  members: list(object({ name: string, class: string, governance_key: key, writer_key: key })),
  auditors: omittedIf(isEmpty, list(object({ name: string, key, left: omittedIf((left) => !left, flag) }))),
  nodes: list(object({ report: reportShape, address: string, signature: omittedIf(isAllZero, signature) })),
  platforms: list(key),
  codes: list(object({ version: string, apply: longInteger })),
  rules: map(ruleShape),
  apply_version: omittedIf((version) => version === 0, integer),
  sealed: omittedIf((sealed) => !sealed, flag),
});

type Charter = ReturnType<typeof charterShape>;

const classes = ["bank", "shipper", "insurer"];
const kinds = ["auditor", "code", "member", "nodes", "platform", "rules"]; // in the order that `map` gives
const maxMembers = 200;
const [minLapseSeconds, maxLapseSeconds] = [60, 366 * 24 * 60 * 60];
const addressPattern = /^(?:[A-Za-z0-9_.-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})$/;

const insist = (holds: unknown, message: string) => demand(holds, "malformed", message);
const isBetween = (least: number, value: number, most: number) => least <= value && value <= most;
const areDistinct = (texts: string[]) => new Set(texts).size === texts.length;

/** Refuses a charter that no node would accept, such as one that a single member controls. */
export function checkCharter(charter: Charter): void {
  const { members, auditors = [], nodes, platforms, codes, rules, apply_version = 1 } = charter;
  insist(!charter.sealed || apply_version >= 6, "a sealed ledger begins with version 6 of apply, or a later one");
  insist(isName(charter.name), `${quote(charter.name)} is not a name`);
  insist(isBetween(3, members.length, maxMembers), `it has ${members.length} founders, and not 3 to ${maxMembers}`);
  insist(isBetween(3, nodes.length, maxVoters), `it has ${nodes.length} nodes, and not 3 to ${maxVoters}`);
  for (const member of members) insist(classes.includes(member.class), `${quote(member.class)} is not a class`);

  const reports = nodes.map(({ report }) => report);
  checkNames([...members, ...auditors].map(({ name }) => name));
  checkNames(reports.map(({ node }) => node));
  checkKeys(platforms);
  checkKeys([
    ...members.flatMap(({ governance_key, writer_key }) => [governance_key, writer_key]),
    ...auditors.map(({ key }) => key),
    ...reports.flatMap(({ key, tls_key }) => [key, tls_key]),
  ]);

  insist(areDistinct(codes.map(({ version }) => version)), "it lists a code version twice");
  for (const { version, apply } of codes) {
    const isValid = /^[A-Za-z0-9._+-]{1,64}$/.test(version) && apply >= apply_version;
    insist(isValid, `the code version ${quote(version)} is not valid`);
  }
  for (const node of nodes) checkNode(node, charter);
  const given = Object.keys(rules);
  insist(JSON.stringify(given) === JSON.stringify(kinds), `it needs one rule for each of ${kinds.join(", ")}`);
  for (const kind of kinds) checkRule(kind, rules[kind]!, members);
}

function checkNames(names: string[]): void {
  for (const name of names) insist(isName(name), `${quote(name)} is not a name`);
  insist(areDistinct(names), "it uses a name twice");
}

function checkKeys(keys: Uint8Array[]): void {
  insist(keys.every(isUsableKey), "it holds a key that cannot sign");
  insist(areDistinct(keys.map(bytesToHex)), "it uses a key twice");
}

function checkNode({ report, address }: Charter["nodes"][number], { members, nodes, platforms, codes }: Charter): void {
  const { node, owner, key, tls_key, code, start, platform, signature } = report;
  insist(Number(addressPattern.exec(address)?.[1]) <= 65_535, `the address of node ${node} is not HOST:PORT`);
  insist(
    members.some(({ name }) => name === owner),
    `the owner of node ${node} is not a founder`,
  );
  insist(
    codes.some(({ version }) => version === code),
    `it does not accept the code version of node ${node}`,
  );
  insist(platforms.map(bytesToHex).includes(bytesToHex(platform)), `it does not accept the platform of node ${node}`);

  const owned = nodes.filter(({ report }) => report.owner === owner).length;
  insist(2 * owned < nodes.length, `${owner} owns enough nodes to make or break a majority alone`);

  const fields = [encodeText(node), encodeText(owner), key, tls_key, encodeText(code), encodeUint(start), platform];
  const message = concatBytes(utf8ToBytes("tidewater report v1\n"), ...fields);
  demand(
    isSigned(platform, message, signature),
    "signature",
    `the report of node ${node} is not signed by its platform`,
  );
}

function checkRule(kind: string, rule: Charter["rules"][string], members: Charter["members"]): void {
  const { count, more_than: share, minimums = {}, lapse_seconds } = rule;
  const isWellFormed = share ? !count && share.numerator < share.denominator && share.denominator <= 1000 : count;
  insist(isWellFormed, `the rule for ${kind} needs either a count, or a fraction below 1`);
  insist(isBetween(minLapseSeconds, lapse_seconds, maxLapseSeconds), `the time to lapse for ${kind} is out of range`);

  let fromClasses = 0;
  for (const [name, least] of Object.entries(minimums)) {
    const size = members.filter((member) => member.class === name).length;
    insist(isBetween(1, least, size - 1), `the rule for ${kind} needs ${least} of the ${size} of class ${quote(name)}`);
    fromClasses += least;
  }
  const needed = Math.max(
    count ?? Math.floor((members.length * share!.numerator) / share!.denominator) + 1,
    fromClasses,
  );
  insist(isBetween(2, needed, members.length - 1), `one member could pass or block a proposal of the kind ${kind}`);
}
