import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { charterShape, checkCharter } from "./charter.js";
import { demand, within } from "./invalid.js";
import { quote } from "./json.js";
import { ledgerId } from "./nodeset.js";
import { bytes, list, object, read } from "./shape.js";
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

const maxEntryBytes = 65_535;

const genesisShape = object({ charter: charterShape, signatures: list(bytes(64)) });

/** Is JSON.stringify, with bytes in base64 and a bigint as a number. */
function canonical(value: unknown): string {
  if (value instanceof Uint8Array) return `"${base64.encode(value)}"`;
  if (Array.isArray(value)) return `[${value.map(canonical).join(",")}]`;
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value !== "object") return String(value);
  const fields = Object.entries(value!).filter(([, each]) => each !== undefined);
  return `{${fields.map(([name, each]) => `${canonical(name)}:${canonical(each)}`).join(",")}}`;
}

/** Reads a genesis file, however it is laid out, and checks its charter and every founder's signature. */
export function readGenesis(file: Uint8Array): Genesis {
  return within("the genesis", () => {
    demand(file.length <= 1 << 20, "malformed", "the file is larger than 1 MiB");
    const genesis = read(file, genesisShape, "genesis");
    const { charter, signatures } = genesis;
    const entry = concatBytes(Uint8Array.of(1, 1), utf8ToBytes(canonical(genesis)));
    demand(entry.length <= maxEntryBytes, "malformed", `its entry has more than ${maxEntryBytes} bytes`);
    checkCharter(charter);

    const isComplete = signatures.length === charter.members.length;
    demand(isComplete, "malformed", `it has ${signatures.length} signatures for ${charter.members.length} founders`);
    const message = utf8ToBytes(`tidewater genesis v1\n${canonical(charter)}`);
    charter.members.forEach(({ name, governance_key }, index) => {
      demand(isSigned(governance_key, message, signatures[index]!), "signature", `${quote(name)} did not sign it`);
    });

    const voters = charter.nodes.map(({ report }) => ({ name: report.node, owner: report.owner, key: report.key }));
    const first = { number: 0, voters: voters.sort((one, other) => (one.name < other.name ? -1 : 1)) };
    return {
      ledger: ledgerId(leaf(entry), first),
      name: charter.name,
      founders: charter.members.map((member) => ({ name: member.name, class: member.class })),
    };
  });
}
