// The table of ops in docs/formats.md.

import { checkAscending, decodeText, Reader } from "./binary.js";
import { durationText } from "./duration.js";
import { demand, Invalid } from "./invalid.js";
import { isCustomer, isId, isNumber, isRecordKey, isReserved, isSealed, issuerOf } from "./names.js";
import { show, type Hidden, type Label, type Name, type Opened } from "./sealing.js";

/** One thing that a write says, such as `{name: "holder", value: "bank1"}`. */
export interface Fact {
  name: string;
  value: string;
}

/** A bill's state at one version. */
export interface Claim {
  version: number;
  state: string;
  holder: string;
  /** The party to which the goods are due. It is empty if the bill is blank. */
  endorsee: string;
  pledged: boolean;
  presented: boolean;
  offer?: { until: number; taken: boolean };
}

/** What a write's payload says. */
export interface Payload {
  /** Such as "bill issue", or "op 0x70" for one that this verifier doesn't know. */
  event: string;
  facts: Fact[];
  /** The commitment to a document, if the event has one. */
  commitment?: Uint8Array;
  /** The member, one that has left, in whose name its successor wrote. */
  inNameOf?: string;
  /** The two keys of the member that signed, if a second approved the write. */
  approval?: { filedBy: number; approvedBy: number };
  /** What a certify event proves of its bill at that moment, such as "was active, and held by bank1". */
  certified?: string;
  /** The same in parts, if the bill had been issued. */
  claim?: Claim;
  /** The terms of an offer, and how many milliseconds it lasts. */
  offer?: { to: string; endorses: boolean; lasts: number };
  /** The bills that an event of a drawing changes, each with the version that it builds on. */
  bills?: { id: string; version: number }[];
  /** An honour that leaves its bills locked, unless it is the issuer's. */
  forwards?: boolean;
  /** The new bills of a replacement, which ends its own document and its `bills`. */
  issued?: IssuedBill[];
  /** Of the first issue of a sealed id. */
  label?: Label;
  /** It gives the keys of sealed documents to other members. */
  hasEnvelope?: boolean;
  /** Takes the place of the write's own reference, if that is a token. */
  reference?: string;
}

/** A bill as its issue makes it. */
export interface IssuedBill {
  id: string;
  commitment: Uint8Array;
  straight: boolean;
  holder: string;
  endorsee: string;
  /** Of a replacement's sealed bill. */
  label?: Label;
}

/** Reads the payload of a write to one document, and knows under whose key each hidden text lies. */
class PayloadReader extends Reader {
  constructor(
    bytes: Uint8Array,
    readonly own: Name,
    readonly opened?: Opened,
  ) {
    super(bytes);
  }

  show(field: Hidden, token: string, of = this.own): string {
    return show(of, field, token, this.opened);
  }
}

const billNamed = (id: string): Name => ({ kind: "bill", id });

/** Reads one field of a payload into the result. */
type Field = (reader: PayloadReader, into: Payload) => void;

/** A field that is shown under a name, unless its value is empty. */
function fact(name: string, read: (reader: PayloadReader) => string): Field {
  return (reader, into) => {
    const value = read(reader);
    if (value !== "") into.facts.push({ name, value });
  };
}

/** Reads text of at most `limit` bytes that passes a test. */
function textThat(isValid: (text: string) => boolean, reader: Reader, limit: number): string {
  const text = reader.text(limit);
  demand(isValid(text), "malformed", "a text is not well formed");
  return text;
}

const readCustomer = (reader: PayloadReader, of?: Name) =>
  reader.show("customer", textThat(isCustomer, reader, 64), of);
const readDrawing = (reader: PayloadReader, of?: Name) => reader.show("drawing", textThat(isNumber, reader, 100), of);

function readLabel(reader: Reader): Label {
  const label = { numberKey: reader.bytes(32), box: reader.sized(255) };
  demand(label.box.length > 0, "malformed", "its label is empty");
  return label;
}

/** Reads a party, or empty text for nobody. */
function readParty(reader: PayloadReader, of?: Name): string {
  const member = reader.optionalName();
  const customer = member && readCustomer(reader, of);
  return customer === "" ? member : `${member}:${customer}`;
}

const party = (name: string, nobody = "") => fact(name, (reader) => readParty(reader) || nobody);

function somebody(name: string): Field {
  return fact(name, (reader) => {
    const party = readParty(reader);
    demand(party, "malformed", `it names no ${name}`);
    return party;
  });
}

const choice = (name: string, no: string, yes: string) => fact(name, (reader) => (reader.bool() ? yes : no));
const member = (name: string) => fact(name, (reader) => reader.optionalName());
const content = fact("content", (reader) => decodeText(reader.rest()));
const value = fact("value", (reader) => {
  const bytes = reader.rest();
  demand(bytes.length <= 64_000, "malformed", "a value is too long");
  return decodeText(bytes);
});

/** A share is in billionths, so a percentage has seven decimals. */
function share(name: string): Field {
  return fact(name, (reader) => {
    const digits = reader
      .uint(10n ** 12n)
      .toString()
      .padStart(8, "0");
    const percent = `${digits.slice(0, -7)}.${digits.slice(-7)}`.replace(/\.?0*$/, "");
    return `${percent}% of the credit's original amount`;
  });
}

const lastMomentOf9999 = 253_402_300_799_999;
const expiry = fact("expiry", (reader) => new Date(reader.integer(lastMomentOf9999)).toJSON());
const commitment: Field = (reader, into) => {
  into.commitment = reader.bytes(32);
};
const optionalCommitment: Field = (reader, into) => {
  if (!reader.bool()) return;
  commitment(reader, into);
  demand(into.commitment!.some(Boolean), "malformed", "a commitment is all zeros");
};
const [holder, holderIfChanged] = [somebody("holder"), party("holder")];
const surrenderer = fact("surrendered by", (reader) => reader.name());
const drawing = fact("drawing", readDrawing);
const billsAs =
  (name: string): Field =>
  (reader, into) => {
    const named = reader.list(100, () => ({ id: textThat(isId, reader, 200), version: reader.uint() }));
    checkAscending(
      named.map(({ id }) => id),
      "its bills",
    );
    into.bills = named.map(({ id, version }) => ({ id, version: Number(version) }));
    fact(name, () => named.map(({ id, version }) => `${id} (version ${version})`).join(", "))(reader, into);
  };
const bills = billsAs("bills");

const endorsement: Field = (reader, into) => {
  const [endorsee, isNamed] = [readParty(reader), reader.bool()];
  demand(endorsee || !isNamed, "malformed", "a named endorsement names no endorsee");
  into.facts.push({ name: "endorsee", value: endorsee || "(blank)" });
  into.facts.push({ name: "endorsement", value: isNamed ? "named" : "to order" });
};
const billIssue: Field = (reader, into) => {
  const isStraight = reader.bool();
  into.facts.push({ name: "kind", value: isStraight ? "straight" : "to order" });
  holder(reader, into);
  party(isStraight ? "consignee" : "endorsee", "(blank)")(reader, into);
};

function readOfferTerms(reader: PayloadReader) {
  const [to, flags] = [readParty(reader), reader.integer(3)];
  demand(to, "malformed", "it names no recipient");
  const text = `${to}${flags & 1 ? ", with the title" : ""}${flags & 2 ? ", against payment" : ""}`;
  return { to, endorses: (flags & 1) > 0, text };
}

function readOffer(reader: PayloadReader) {
  const [terms, until, flags] = [readOfferTerms(reader), new Date(reader.integer(lastMomentOf9999)), reader.integer(7)];
  const taken = (flags & 1) > 0;
  return { until: until.getTime(), taken, text: `${terms.text}, until ${until.toJSON()}${taken ? " (taken)" : ""}` };
}

const taking: Field = (reader, into) => {
  const taker = readParty(reader);
  into.facts.push(
    taker ? { name: "holder", value: taker } : { name: "waits for", value: "the holder's word of payment" },
  );
};

const offering: Field = (reader, into) => {
  const [{ to, endorses, text }, lasts] = [readOfferTerms(reader), reader.integer(90 * 86_400_000)];
  demand(lasts > 0, "malformed", "the offer lasts no time");
  into.offer = { to, endorses, lasts };
  into.facts.push({ name: "offered to", value: text });
  into.facts.push({ name: "lapses after", value: durationText(lasts) });
};

const states = [
  "",
  "active",
  "surrendered for delivery",
  "surrendered for amendment",
  "accomplished",
  "void",
  "surrendered for paper",
  "on paper",
  "replaced",
];

/** Reports whether a bill in this state gives no claim to the goods. */
export const hasEnded = (state: string): boolean => ["accomplished", "void", "on paper", "replaced"].includes(state);

const claim: Field = (reader, into) => {
  const version = reader.uint();
  into.certified = "had not been issued";
  if (version === 0n) return;
  const [state, flags] = [states[reader.integer(states.length - 1)], reader.integer(15)];
  const [heldBy, endorsee] = [readParty(reader), readParty(reader)];
  demand(state && heldBy, "malformed", "it names no state or no holder");
  const credit = textThat((text) => text === "" || isId(text), reader, 200);
  const lock = credit && `drawing ${readDrawing(reader, { kind: "credit", id: credit })} of credit ${credit}`;
  const offer = flags & 8 ? readOffer(reader) : undefined;
  commitment(reader, into); // the bill's, whose salt is in the receipt of its issue
  into.certified = `was ${state}, and held by ${heldBy}`;
  into.claim = {
    version: Number(version),
    state,
    holder: heldBy,
    endorsee,
    pledged: (flags & 4) > 0,
    presented: credit !== "",
    offer,
  };
  const facts = {
    "bill's version": `${version}`,
    kind: flags & 1 ? "straight" : "to order",
    [flags & 1 ? "consignee" : "endorsee"]: endorsee || "(blank)",
    endorsement: flags & 2 ? "named" : "",
    pledged: flags & 4 ? "yes" : "",
    "locked by": lock,
    "offered to": offer?.text,
  };
  for (const [name, value] of Object.entries(facts)) if (value) into.facts.push({ name, value });
};

/** The write that an instruction holds. It commits to nothing yet, so its own commitment is left out. */
const filed: Field = (reader, into) => {
  const body = new Reader(reader.sized(65_000));
  const [op, document, reference] = [body.byte(), body.sized(200), body.text(128)];
  const version = reference === "" ? Number(body.uint()) : undefined;
  demand(op < firstInstructionOp, "malformed", "it holds no event of a bill, credit or record");
  const { event, facts, approval, hasEnvelope } = readPayload(op, document, reference, body.rest(), { version });
  demand(!approval && !hasEnvelope, "malformed", "it holds an approval or an envelope");
  into.facts.push({ name: "waits for approval", value: `${event} of ${decodeText(document)}, which this does not do` });
  into.facts.push(...facts.map(({ name, value }) => ({ name: `proposed ${name}`, value })));
};

/** From version 6 of the rules, some events may say more after their usual fields. */
function addition(field: Field): Field {
  return (reader, into) => reader.skips(additionMark) && field(reader, into);
}

const outcome = fact("makes the bill", (reader) => {
  const state = states[reader.byte()];
  demand(state && state !== "replaced" && hasEnded(state), "malformed", "no acceptance has that outcome");
  return state;
});

const payees: Field = (reader, into) => {
  demand(into.bills!.length > 0, "malformed", "it names payees, but no bills");
  const customers = new Set(into.bills!.map(({ id }) => readCustomer(reader, billNamed(id))));
  fact("paid for the customer", () => [...customers].filter(Boolean).join(", "))(reader, into);
  into.facts.push({ name: "lock", value: "the bills stay locked unless the credit's issuer has honoured" });
  into.forwards = true;
};

const reimbursedBills: Field = (reader, into) => {
  bills(reader, into);
  if (into.bills!.length === 0) into.facts.push({ name: "bills", value: "none, since another bank has kept them" });
};

const repaid: Field = (reader, into) => {
  if (reader.skips(toConfirmerMark))
    into.facts.push({ name: "repays", value: "the confirmer, and not the bank that honoured" });
};

const restored: Field = (reader, into) => {
  holderIfChanged(reader, into);
  const isUndoneIssue = into.facts.length === 0;
  endorsement(reader, into);
  if (isUndoneIssue) into.facts = [{ name: "makes the bill", value: "void" }];
};

const label: Field = (reader, into) => {
  into.label = readLabel(reader);
};

function readNewBill(reader: PayloadReader): IssuedBill {
  const [id, flags, commitment] = [textThat(isId, reader, 200), reader.integer(7), reader.bytes(32)];
  const [holder, endorsee] = [readParty(reader, billNamed(id)), readParty(reader, billNamed(id))];
  demand((flags & 2) > 0 === isSealed(id), "malformed", "a new bill has a label if and only if it is sealed");
  const labelled = flags & 2 ? { label: readLabel(reader) } : {};
  if (flags & 4)
    demand(reader.list(maxPayments, () => readCustomer(reader)).length > 0, "malformed", "it lists no payees");
  return { id, straight: (flags & 1) > 0, commitment, holder, endorsee, ...labelled };
}

const newBills: Field = (reader, into) => {
  const [{ id }, issued] = [reader.own, reader.list(100, () => readNewBill(reader))];
  checkAscending(
    issued.map(({ id }) => id),
    "its new bills",
  );
  const ids = [id, ...[...into.bills!, ...issued].map(({ id }) => id)];
  const areDistinct = (values: string[]) => new Set(values).size === values.length;
  demand(
    issued.length > 0 && ids.length <= 100 && areDistinct(ids),
    "malformed",
    "its lists of bills do not fit together",
  );
  demand(
    ids.every((each) => issuerOf(each) === issuerOf(id)),
    "malformed",
    "its bills are of several carriers",
  );
  demand(
    areDistinct(issued.map(({ commitment }) => commitment.join())),
    "malformed",
    "two new bills have one commitment",
  );
  for (const { id, straight, holder, endorsee } of issued) {
    demand(holder, "malformed", "it names no holder");
    const title = straight
      ? `straight, consignee ${endorsee || "(none)"}`
      : `to order, endorsee ${endorsee || "(blank)"}`;
    into.facts.push({ name: "new bill", value: `${id}, held by ${holder}, ${title}` });
  }
  into.issued = issued;
};

const banks = [member("nominated bank"), member("advising bank"), member("confirming bank")];

const ops: Record<number, [event: string, ...fields: Field[]]> = {
  0x01: ["bill issue", commitment, billIssue, addition(label)],
  0x02: ["bill transfer", holder],
  0x03: ["bill endorse", holderIfChanged, endorsement],
  0x04: ["bill pledge"],
  0x05: ["bill release", holderIfChanged],
  0x06: ["bill surrender", choice("for", "delivery", "amendment")],
  0x07: ["bill accept", surrenderer, addition(outcome)],
  0x08: ["bill reject", surrenderer],
  0x09: ["bill note", commitment],
  0x0a: ["bill certify", claim],
  0x0b: ["bill offer", offering],
  0x0c: ["bill take", taking],
  0x0d: ["bill decline"],
  0x0e: ["bill retract"],
  0x0f: ["bill paid", holder],
  0x10: ["bill unwind"],
  0x11: ["bill surrender-for-paper"],
  0x12: ["bill replace", billsAs("also ends"), newBills],
  0x13: ["bill return", restored],
  0x20: ["credit issue", commitment, somebody("beneficiary"), ...banks, expiry, share("cap"), addition(label)],
  0x21: ["credit advise"],
  0x22: ["credit confirm"],
  0x23: ["credit amend", commitment, expiry, share("cap")],
  0x24: ["credit cancel"],
  0x25: ["credit accept"],
  0x26: ["credit reject"],
  0x27: ["credit present", optionalCommitment, drawing, share("share"), bills],
  0x28: ["credit honour", drawing, bills, addition(payees)],
  0x29: ["credit refuse", optionalCommitment, drawing],
  0x2a: ["credit withdraw", drawing, bills],
  0x2b: ["credit settle", drawing],
  0x2c: ["credit close"],
  0x2d: ["credit note", commitment],
  0x2e: ["credit reimburse", drawing, addition(reimbursedBills), repaid],
  0x2f: ["credit dispute", optionalCommitment, drawing],
  0x30: ["credit keep", drawing, bills],
  0x40: ["record put", choice("shared", "", "yes"), value],
  0x50: ["instruction file", filed],
  0x51: ["instruction cancel"],
  0x80: ["propose", content],
  0x81: ["vote", content],
  0x82: ["withdraw a proposal", content],
  0x83: ["change writer keys", content],
  0x84: ["set a node's address", content],
  0x85: ["prove a card", content],
  0x86: ["change the limits and approvals of writer keys", content],
};

const [recordPut, firstInstructionOp, firstGovernanceOp] = [0x40, 0x50, 0x80];
const [envelopeMark, toConfirmerMark] = [5, 6];
const maxPayments = 64;
const opsByReference = [0x09, 0x0a, 0x27, 0x28, 0x29, 0x2a, 0x2b, 0x2d, 0x2e, 0x2f, 0x30];
const [inNameOfMark, approvalMark, additionMark] = [2, 3, 4];

/** Reports whether a known op may act on that document, under that reference or, if it is empty, a version. */
function isAddressed(op: number, document: Uint8Array, reference: string): boolean {
  if (op >= firstGovernanceOp) return true;
  if (isReserved(reference)) return false;
  if (op === recordPut) return isRecordKey(document);
  if (op >= firstInstructionOp && isSealed(decodeText(document))) return false;
  return isId(decodeText(document)) && opsByReference.includes(op) === (reference !== "");
}

function readApproval(reader: Reader, into: Payload): void {
  if (!reader.skips(approvalMark)) return;
  into.approval = { filedBy: reader.integer(2 ** 32 - 2), approvedBy: reader.integer(2 ** 32 - 2) };
  reader.uint(); // the instruction's version
}

/** Ends an event of a bill or credit. Its envelope is for members alone, so only its form is checked. */
function readSealing(reader: PayloadReader, into: Payload, reference: string, version?: number): void {
  const { id } = reader.own;
  if (reader.skips(envelopeMark)) {
    const namesSealed = [{ id }, ...(into.bills ?? []), ...(into.issued ?? [])].some(({ id }) => isSealed(id));
    demand(reader.sized(16_384).length > 0 && namesSealed, "malformed", "its envelope is empty, or has no use");
    into.hasEnvelope = true;
  }
  const needsLabel = into.event.endsWith(" issue") && version === 0 && isSealed(id);
  demand(needsLabel === (into.label !== undefined), "malformed", "only the first issue of a sealed id has a label");
  const staysClear = !isSealed(id) || into.event === "bill certify" || reference.startsWith("unsealed:");
  if (!staysClear) into.reference = reader.show("reference", reference);
}

/** Reads the payload of a write. One that it cannot read is shown by its op alone: the receipt is still valid. */
export function readPayload(
  op: number,
  document: Uint8Array,
  reference: string,
  bytes: Uint8Array,
  { version, opened }: { version?: number; opened?: Opened } = {},
): Payload {
  const unread = { event: `op 0x${op.toString(16).padStart(2, "0")}`, facts: [] };
  const layout = ops[op];
  if (!layout || !isAddressed(op, document, reference)) return unread;

  const [event, ...fields] = layout;
  const reader = new PayloadReader(bytes, { kind: event.split(" ")[0]!, id: decodeText(document) }, opened);
  const payload: Payload = { event, facts: [] };
  try {
    if (op === recordPut) readApproval(reader, payload); // its value takes all the rest
    for (const field of fields) field(reader, payload);
    if (op < recordPut) {
      if (reader.skips(inNameOfMark)) payload.inNameOf = reader.name();
      readApproval(reader, payload);
      readSealing(reader, payload, reference, version);
    }
    reader.end();
    return payload;
  } catch (error) {
    if (error instanceof Invalid) return unread;
    throw error;
  }
}
