import { checkAscending, decodeText, Reader } from "./binary.js";
import { demand } from "./invalid.js";
import { maxVoters, readSet } from "./nodeset.js";
import { readPayload, type Payload } from "./payload.js";
import type { Opened } from "./sealing.js";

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
  /** The time on the signer's own machine, if its request gave that. Only the request's first entry has it. */
  clock?: number;
}

/** What an entry says. One that a later release wrote may be `unknown`, and is no less committed. */
export type Entry =
  | Write
  | { kind: "genesis" | NamedKind | "unknown" }
  | { kind: "root"; time: number; term: number; leader: string }
  | { kind: "transition" | "handover"; set: number; nodes: string[] };

/** Decodes an entry. Of sealed documents, only the opened one shows its customers and references. */
export function readEntry(bytes: Uint8Array, opened?: Opened): Entry {
  demand(bytes.length <= maxEntryBytes, "malformed", `it has more than ${maxEntryBytes} bytes`);
  const readKind = kinds[bytes[0] ?? 0];
  if (!readKind) return { kind: namedKinds[bytes[0] ?? 0] ?? "unknown" };
  const reader = new Reader(bytes.subarray(1));
  const format = reader.byte();
  const hasExtras = format === 2 && readKind === readWrite;
  demand(format === 1 || hasExtras, "malformed", "its format is not known here; a later release may read it");
  const entry = readKind === readWrite ? readWrite(reader, hasExtras, opened) : readKind(reader);
  reader.end();
  return entry;
}

/** These are named but not read, so that verifiers which do not know the kind give the same verdict. */
const namedKinds: Record<number, NamedKind> = { 6: "election", 7: "recovery order", 8: "enlistments", 9: "clock" };
type NamedKind = "election" | "recovery order" | "enlistments" | "clock";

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

function readWrite(reader: Reader, hasExtras = false, opened?: Opened): Write {
  const [time, member] = [reader.integer(), reader.name()];
  const expiry = readSeal(reader);
  const clock = hasExtras ? readExtras(reader, expiry) : undefined;
  const bytes = reader.rest();
  demand(bytes.length <= maxBodyBytes, "malformed", `its body has more than ${maxBodyBytes} bytes`);
  const body = new Reader(bytes);
  const [op, document, reference] = [body.byte(), body.sized(200), body.text(128)];
  const version = reference === "" ? body.integer() : undefined;
  const payload = readPayload(op, document, reference, body.rest(), { version, opened });
  return { kind: "write", time, member, op, document: decodeText(document), reference, version, clock, ...payload };
}

/** Returns the request's expiry. Its key is ledger state, so only the nodes and a full audit can check its signature. */
function readSeal(reader: Reader): bigint | undefined {
  const entries = reader.integer(maxWrites);
  if (entries === 0) return undefined;
  reader.uint(2n ** 32n - 2n); // key number
  const expiry = reader.uint(2n ** 63n - 2n);
  reader.bytes(64); // signature
  const omitted = reader.list(maxWrites - entries, () => ({ index: reader.integer(), hash: reader.bytes(32) }));
  const indexes = [...omitted.map(({ index }) => index), entries + omitted.length];
  checkAscending(indexes, "the writes that made no entry");
  return expiry;
}

/** Returns the signer's clock. A guard only orders one client's requests, so a reader is told nothing of it. */
function readExtras(reader: Reader, expiry?: bigint): number | undefined {
  demand(expiry !== undefined, "malformed", "it has extras that nobody has signed");
  const flags = reader.byte();
  demand([1, 6, 7, 8, 9, 14, 15].includes(flags), "malformed", `its extras have the flags ${flags}`);
  const readTime = () => {
    const zigzag = reader.uint();
    const time = expiry - ((zigzag >> 1n) ^ -(zigzag & 1n));
    demand(time > 0n && time < 2n ** 53n, "malformed", "a time in its extras is not from 1 to 2^53 − 1");
    return Number(time);
  };
  const clock = flags & 1 ? readTime() : undefined;
  if (flags & 6) {
    reader.bytes(8); // the client
    demand(reader.uint() > 0n, "malformed", "its guard has the number 0");
    readTime();
  }
  if (flags & 8) demand(reader.uint() > 0n, "malformed", "its extras count 0 resets");
  return clock;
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
