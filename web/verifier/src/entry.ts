import { checkAscending, decodeText, Reader } from "./binary.js";
import { demand } from "./invalid.js";
import { maxVoters, readSet } from "./nodeset.js";
import { readPayload, type Payload } from "./payload.js";

const maxEntryBytes = 65_535;
const maxBodyBytes = 65_000;
const maxWrites = 1000;

/** A member's write. Its strings are the member's own, so show them only as text. */
export interface Write extends Payload {
  kind: "write";
  /** Ledger time, in milliseconds since 1970 UTC. */
  time: number;
  member: string;
  op: number;
  document: string;
  /** The member's own reference. It is empty if the write names a version instead. */
  reference: string;
  /** The number of the document's earlier versioned events. */
  version?: number;
}

/** What an entry says. One that a later release wrote may be `unknown`, and is no less committed. */
export type Entry =
  | Write
  | { kind: "genesis" | "election" | "recovery order" | "unknown" }
  | { kind: "root"; time: number; term: number; leader: string }
  | { kind: "transition" | "handover"; set: number; nodes: string[] };

/** Decodes an entry. */
export function readEntry(bytes: Uint8Array): Entry {
  demand(bytes.length <= maxEntryBytes, "malformed", `it has more than ${maxEntryBytes} bytes`);
  const readKind = kinds[bytes[0] ?? 0];
  // An election entry or a recovery order is named but not read, so that verifiers which do not know the kind give the same verdict.
  if (!readKind) return { kind: bytes[0] === 6 ? "election" : bytes[0] === 7 ? "recovery order" : "unknown" };
  const reader = new Reader(bytes.subarray(1));
  demand(reader.byte() === 1, "malformed", "its format is not version 1; a later release may read it");
  const entry = readKind(reader);
  reader.end();
  return entry;
}

const kinds: Record<number, (reader: Reader) => Entry> = {
  1: readGenesisEntry,
  2: readWrite,
  3: readRoot,
  4: (reader) => readChange(reader, "transition"),
  5: readHandover,
};

function readGenesisEntry(reader: Reader): Entry {
  reader.rest();
  return { kind: "genesis" };
}

function readWrite(reader: Reader): Write {
  const [time, member] = [reader.integer(), reader.name()];
  skipSeal(reader);
  const bytes = reader.rest();
  demand(bytes.length <= maxBodyBytes, "malformed", `its body has more than ${maxBodyBytes} bytes`);
  const body = new Reader(bytes);
  const [op, document, reference] = [body.byte(), body.sized(200), body.text(128)];
  const version = reference === "" ? body.integer() : undefined;
  const payload = readPayload(op, document, reference, body.rest());
  return { kind: "write", time, member, op, document: decodeText(document), reference, version, ...payload };
}

/** The seal is the member's signature. Its key is ledger state, so only the nodes and a full audit can check it. */
function skipSeal(reader: Reader): void {
  const entries = reader.integer(maxWrites);
  if (entries === 0) return;
  reader.uint(2n ** 32n - 2n); // key number
  reader.uint(2n ** 63n - 2n); // expiry
  reader.bytes(64); // signature
  const omitted = reader.list(maxWrites - entries, () => ({ index: reader.integer(), hash: reader.bytes(32) }));
  const indexes = [...omitted.map(({ index }) => index), entries + omitted.length];
  checkAscending(indexes, "the writes that made no entry");
}

function readRoot(reader: Reader): Entry {
  const [term, leader, time] = [reader.integer(), reader.name(), reader.integer()];
  reader.bytes(3 * 32); // tree, state and directory
  reader.bool(); // snapshot
  reader.list(64, () => reader.bytes(16)); // nonces
  reader.bytes(64); // signature
  return { kind: "root", time, term, leader };
}

function readChange(reader: Reader, kind: "transition" | "handover"): Entry {
  const { number, voters } = readSet(reader);
  return { kind, set: number, nodes: voters.map(({ name }) => name) };
}

function readHandover(reader: Reader): Entry {
  reader.uint(); // position of the transition
  const entry = readChange(reader, "handover");
  reader.list(64, () => reader.bytes(32)); // path
  reader.uint(); // the certificate's size,
  reader.bytes(32); // root,
  reader.uint(); // set,
  reader.bool(); // whether it is joint,
  reader.list(2 * maxVoters, () => [reader.name(), reader.bytes(64)]); // and signers
  return entry;
}
