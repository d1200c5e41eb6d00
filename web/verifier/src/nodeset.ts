import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkAscending, encodeText, encodeUint, isName, type Reader } from "./binary.js";
import { demand } from "./invalid.js";
import { bytes, integer, list, object, string } from "./shape.js";

/** The most voters that a set may have. */
export const maxVoters = 64;

/** The nodes that may sign a stretch of the ledger. */
export interface NodeSet {
  number: number;
  voters: { name: string; owner: string; key: Uint8Array }[];
}

/** A set in JSON. */
export const nodeSetShape = object<NodeSet>({
  number: integer,
  voters: list(object({ name: string, owner: string, key: bytes(32) })),
});

function partsOf({ number, voters }: NodeSet): Uint8Array[] {
  const encoded = voters.flatMap(({ name, owner, key }) => [encodeText(name), encodeText(owner), key]);
  return [encodeUint(number), encodeUint(voters.length), ...encoded];
}

/** Gives the bytes by which a set is hashed. Its size must have been checked. */
export const encodeSet = (set: NodeSet): Uint8Array => concatBytes(...partsOf(set));

/** Reads a set inside an entry. */
export function readSet(reader: Reader): NodeSet {
  const number = reader.integer();
  const voters = reader.list(maxVoters, () => ({ name: reader.name(), owner: reader.name(), key: reader.bytes(32) }));
  checkAscending(
    voters.map(({ name }) => name),
    "its voters",
  );
  return { number, voters };
}

/** Checks that a set is well formed, and has the number that its place in the lineage gives it. */
export function checkSet({ number, voters }: NodeSet, expected: number): void {
  demand(number === expected, "lineage", `node set ${number} stands where set ${expected} should`);
  demand(voters.length >= 1 && voters.length <= maxVoters, "lineage", `node set ${number} has ${voters.length} voters`);
  let previous = "";
  for (const { name, owner } of voters) {
    demand(isName(name) && isName(owner), "lineage", `node set ${number} holds a name that is not well formed`);
    demand(previous < name, "lineage", `node set ${number} lists ${name} twice or out of order`);
    previous = name;
  }
  const keys = new Set(voters.map(({ key }) => bytesToHex(key)));
  demand(keys.size === voters.length, "lineage", `two voters of node set ${number} share a key`);
}

/** Gives the ledger id, in hex. It binds the first set, so that a receipt verifies from the id alone. */
export function ledgerId(genesisHash: Uint8Array, first: NodeSet): string {
  const hash = sha256.create().update(utf8ToBytes("tidewater ledger v1\n")).update(genesisHash);
  for (const part of partsOf(first)) hash.update(part);
  return bytesToHex(hash.digest());
}
