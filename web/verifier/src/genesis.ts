import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { demand, within } from "./invalid.js";
import { quote } from "./json.js";
import { checkSet, ledgerId } from "./nodeset.js";
import { bytes, integer, list, map, object, oneOf, optional, read, string, type Shape } from "./shape.js";
import { isSigned } from "./signature.js";
import { leaf } from "./tree.js";

/** A member that signed the genesis. */
export interface Founder {
  name: string;
  class: string;
}

/** What a genesis file says. Anyone can make one, so compare `ledger` with the id that the founders publish. */
export interface Genesis {
  /** The ledger id, in hex. */
  ledger: string;
  name: string;
  founders: Founder[];
}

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
const report = object({
  node: string,
  owner: string,
  key,
  tls_key: key,
  code: string,
  start: integer,
  platform: key,
  signature,
});
const rule = object({
  count: omittedIf((count) => count === 0, integer),
  more_than: omittedIf(isAllZero, object({ numerator: integer, denominator: integer })),
  minimums: omittedIf(isEmpty, map(integer)),
  lapse_seconds: integer,
});
const genesisShape = object({
  charter: object({
    format: oneOf(1),
    name: string,
    members: list(object({ name: string, class: string, governance_key: key, writer_key: key })),
    auditors: omittedIf(isEmpty, list(object({ name: string, key }))),
    nodes: list(object({ report, address: string, signature: omittedIf(isAllZero, signature) })),
    platforms: list(key),
    codes: list(object({ version: string, apply: integer })),
    rules: map(rule),
  }),
  signatures: list(signature),
});

function canonical(value: object): Uint8Array {
  return utf8ToBytes(JSON.stringify(value, (_, each) => (each instanceof Uint8Array ? base64.encode(each) : each)));
}

/** Reads a genesis file, however it is laid out, and checks every founder's signature. */
export function readGenesis(file: Uint8Array): Genesis {
  return within("the genesis", () => {
    demand(file.length <= 1 << 20, "malformed", "the file is larger than 1 MiB");
    const genesis = read(file, genesisShape);
    const { charter, signatures } = genesis;
    const isComplete = signatures.length > 0 && signatures.length === charter.members.length;
    demand(isComplete, "malformed", `it has ${signatures.length} signatures for ${charter.members.length} founders`);
    const message = concatBytes(utf8ToBytes("tidewater genesis v1\n"), canonical(charter));
    charter.members.forEach(({ name, governance_key }, index) => {
      demand(isSigned(governance_key, message, signatures[index]!), "signature", `${quote(name)} did not sign it`);
    });

    const voters = charter.nodes.map(({ report }) => ({ name: report.node, owner: report.owner, key: report.key }));
    const first = { number: 0, voters: voters.sort((one, other) => (one.name < other.name ? -1 : 1)) };
    checkSet(first, 0);
    return {
      ledger: ledgerId(leaf(concatBytes(Uint8Array.of(1, 1), canonical(genesis))), first),
      name: charter.name,
      founders: charter.members.map((member) => ({ name: member.name, class: member.class })),
    };
  });
}
