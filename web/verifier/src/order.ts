// Recovery orders. Anybody can sign one with keys of their own, so only its fingerprint gives one any standing.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { equalBytes } from "@noble/curves/utils.js";
import { checkAscending, encodeUint, Reader } from "./binary.js";
import { demand } from "./invalid.js";
import { parseContainer } from "./json.js";
import { agree, checkLineage, lineageShape, namesOrder, type Lineage, type Link } from "./lineage.js";
import { encodeSet, nodeSetShape, readSet, type NodeSet } from "./nodeset.js";
import { bytes, list, object, oneOf } from "./shape.js";
import { isSigned } from "./signature.js";
import type { Tree } from "./tree.js";

const maxElectors = 200;

/** An order entry. */
export interface Order {
  /** The size of the base, which is the history that the recovery keeps. */
  position: number;
  /** The roots of the base's largest complete subtrees. */
  edge: Uint8Array[];
  /** The base's last certified checkpoint, and each one after it. A second with a root of zeros stands for many. */
  checkpoints: Tree[];
  lineage: Uint8Array;
  /** No entry of the base is dated later. */
  time: number;
  set: NodeSet;
  electors: { name: string; key: Uint8Array }[];
  needs: number;
  /** The sets that it ends besides those of its lineage, such as that of an order which it replaces. */
  ended: NodeSet[];
  /** The bytes that the members sign, after the ledger id. */
  plan: Uint8Array;
  consents: { member: string; signature: Uint8Array }[];
}

/** An order's file. */
export const orderShape = object({
  format: oneOf("tidewater recovery order v1"),
  entries: list(bytes()),
  lineage: lineageShape,
});

/** Checks an order's file against its fingerprint, and returns its lineage with the orders installed. */
export function checkOrder(ledger: string, file: ReturnType<typeof orderShape>, fingerprint: string): Lineage {
  const named = file.lineage.links.filter((link) => link.order);
  const isWhole = named.length === file.entries.length && file.lineage.links.at(-1)?.order;
  demand(isWhole, "malformed", "its lineage must end with a recovery order, and it needs one entry for each");
  named.forEach((link, index) => (link.installed = readOrder(file.entries[index]!)));

  const lineage = checkLineage(ledger, file.lineage);
  for (const link of named) checkLink(ledger, lineage, link, link.installed!);
  const matches = bytesToHex(named.at(-1)!.order!) === fingerprint.trim().toLowerCase();
  demand(
    matches,
    "fingerprint",
    "it does not have the fingerprint that was given; get that from a member that you trust",
  );
  return lineage;
}

function readOrder(entry: Uint8Array): Order {
  const isOrder = entry.length <= 65_535 && entry[0] === 7 && entry[1] === 1;
  demand(isOrder, "malformed", "it holds an entry that is no recovery order");
  const reader = new Reader(entry.subarray(2));
  const position = reader.integer(Number.MAX_SAFE_INTEGER - 1);
  const edge = reader.list(64, () => reader.bytes(32));
  const checkpoints = reader.list(1024, () => ({ size: reader.integer(), root: reader.bytes(32) }));
  checkAscending([0, ...checkpoints.map(({ size }) => size), position + 1], "the checkpoints of its base");
  const fits = checkpoints.length > 0 && edge.length === position.toString(2).replaceAll("0", "").length;
  demand(fits, "malformed", "its base has no checkpoint, or an edge that does not fit its size");
  const lineage = reader.bytes(32);
  const time = Number(reader.uint(2n ** 63n - 2n));
  const set = readSet(reader);
  const electors = reader.list(maxElectors, () => ({ name: reader.name(), key: reader.bytes(32) }));
  const needs = reader.integer(maxElectors);
  const details: { ended?: unknown } | undefined = parseContainer(reader.text(entry.length));

  const signatures = reader.rest();
  const rest = new Reader(signatures);
  const consents = rest.list(maxElectors, () => ({ member: rest.name(), signature: rest.bytes(64) }));
  rest.end();
  checkAscending(
    consents.map(({ member }) => member),
    "its signatures",
  );
  return {
    position,
    edge,
    checkpoints,
    lineage,
    time,
    set,
    electors,
    needs,
    ended: list(nodeSetShape)(details?.ended, "details.ended"),
    plan: entry.subarray(2, -signatures.length),
    consents,
  };
}

function checkLink(ledger: string, lineage: Lineage, link: Link, order: Order): void {
  const message = concatBytes(utf8ToBytes("tidewater recovery v1\n"), hexToBytes(ledger), order.plan);
  const before = lineage.links.slice(0, link.set.number - 1);
  const fits = namesOrder(link, sha256(message)) && agree(order, link) && equalBytes(order.lineage, hashLinks(before));
  demand(fits, "lineage", "it is not the order that its link names, or follows another lineage");

  const keys = order.consents.map(({ member }) => {
    const elector = order.electors.find(({ name }) => name === member);
    demand(elector, "signer", `${member} has signed it, and has no vote at its base`);
    return elector.key;
  });
  order.consents.forEach(({ member, signature }, index) =>
    demand(isSigned(keys[index]!, message, signature), "signature", `the signature of ${member} is not valid`),
  );
  demand(
    keys.length >= order.needs,
    "too-few-signers",
    `${keys.length} members have signed it, where ${order.needs} are needed`,
  );
  const { voters } = before.at(-1)?.set ?? lineage.first;
  const owned = voters.filter(({ owner }) => order.consents.some(({ member }) => member === owner)).length;
  demand(
    2 * owned > voters.length,
    "too-few-signers",
    `its signers own only ${owned} of the ${voters.length} nodes that it ends`,
  );
}

function hashLinks(links: Link[]): Uint8Array {
  const hash = sha256.create().update(utf8ToBytes("tidewater lineage v1\n"));
  for (const { position, set, order } of links) {
    hash.update(concatBytes(encodeUint(position), encodeSet(set), Uint8Array.of(order ? 1 : 0, ...(order ?? []))));
  }
  return hash.digest();
}
