// The section "Dossier" of docs/formats.md.

import { equalBytes } from "@noble/curves/utils.js";
import { checkDocument, checkNumber, wrapped } from "./document.js";
import type { Entry, Write } from "./entry.js";
import { begin, follow, issuedBy, oneIssue, type Bill } from "./follow.js";
import { demand, within } from "./invalid.js";
import { lineageShape } from "./lineage.js";
import { isSealed } from "./names.js";
import type { IssuedBill } from "./payload.js";
import { inclusion, receiptChecker, type Inputs, type Proved } from "./receipt.js";
import { isStandIn, keyBytes, open, type Opened } from "./sealing.js";
import { bytes, list, object, oneOf, optional, read } from "./shape.js";
import { billAskedFor, judgeTitle, type Title } from "./title.js";

/** What to verify. A document, if one is given, must match the bill just as the dossier's own does. */
export interface DossierInputs extends Omit<Inputs, "receipt" | "proof"> {
  dossier: Uint8Array;
}

/** What a dossier proves: that its document was a live bill at `time`, and who held it when. */
export interface Finding extends Title {
  document: Uint8Array;
  /** Each change of the bill, with who held it afterwards. */
  history: { position: number; entry: Write; holder: string }[];
  /** Without a certification, later events may have been left out. */
  certified: boolean;
  /** The certification, or else the last event. The title is as of that. */
  last: Proved;
}

const maxEvents = 1000;
const dossierShape = object({
  format: oneOf("tidewater dossier v1"),
  salt: bytes(32),
  history: list(object(inclusion)),
  certification: optional(object(inclusion)),
  key: optional(bytes()),
  first_issue: optional(object(inclusion)),
  lineage: lineageShape,
  document: bytes(),
});
type Proof = ReturnType<typeof dossierShape>["history"][number];

/** Returns what the dossier proves if that is good title, and otherwise throws an Invalid, which may be a Limited. */
export function verifyDossier(inputs: DossierInputs): Finding {
  billAskedFor(inputs);
  const file = within("the dossier", () => read(inputs.dossier, dossierShape, "dossier"));
  const { salt, key, lineage, document } = file;
  const count = file.history.length;
  demand(count > 0 && count <= maxEvents, "malformed", `a dossier has 1 to ${maxEvents} events, and this has ${count}`);
  demand(!key?.length || key.length === keyBytes, "malformed", `the key of a sealed bill has ${keyBytes} bytes`);
  const check = receiptChecker(inputs);

  const prove = (proof: Proof, opened?: Opened) => check({ ...proof, lineage }, opened);
  const match = (each: Uint8Array, among: IssuedBill[], { event }: Write) => {
    const commitments = among.map(({ commitment }) => commitment);
    return within("the document", () => checkDocument(each, salt, commitments, event));
  };

  const first = prove(file.history[0]!);
  const issue = eventOf(first);
  within(`the event at position ${first.position}`, () => demand(issuedBy(issue).length > 0, "history", oneIssue));
  const own = match(document, issuedBy(issue), issue);
  demand(own.part === "whole", "document", wrapped);
  const issued = issuedBy(issue)[own.index]!;
  const insideRequest = inputs.document !== undefined && match(inputs.document, [issued], issue).part !== "whole";

  let opened: Opened | undefined;
  if (isSealed(issued.id) && key?.length) {
    const { entry } = file.first_issue ? prove(file.first_issue) : first;
    const label = entry.kind === "write" && issuedBy(entry).find(({ id }) => id === issued.id)?.label;
    opened = label ? open(inputs.ledger, { kind: "bill", id: issued.id }, label, key) : undefined;
  }

  let [bill, last] = [undefined as Bill | undefined, first];
  const history = file.history.map((proof) => {
    last = prove(proof, opened);
    const [entry, { position }] = [eventOf(last), last];
    bill = bill
      ? within(`the event at position ${position}`, () => follow(bill!, entry))
      : begin(issuedBy(entry)[own.index]!, entry);
    return { position, entry, holder: bill.holder };
  });
  if (file.certification) {
    last = prove(file.certification, opened);
    bill = certify(bill!, last.entry);
  }
  if (opened) within("the document", () => checkNumber(document, opened.number));
  const certified = file.certification !== undefined;
  last = { ...last, insideRequest };
  const successors = history.length > 1 ? history.at(-1)!.entry.issued : undefined;
  if (successors) bill!.state = `replaced by ${successors.map(({ id }) => id).join(", ")}`;
  const reading = { id: issued.id, number: opened?.number, hasParties: !hasStandIn(bill!) };
  return judgeTitle(reading, bill, last, inputs, { document, history, certified, last });
}

function eventOf({ entry, position }: Proved): Write {
  demand(entry.kind === "write", "history", `the entry at position ${position} is no event of a bill`);
  return entry;
}

function hasStandIn({ holder, endorsee, offer, sale }: Bill): boolean {
  return [holder, endorsee, (offer && sale?.to) ?? ""].some((party) => isStandIn(party.slice(party.indexOf(":") + 1)));
}

/** A certification is of a number, which may have passed to another document. */
function certify(bill: Bill, entry: Entry): Bill {
  const isOfBill = entry.kind === "write" && entry.document === bill.id;
  demand(isOfBill && entry.claim, "history", `it holds no certification of bill ${bill.id} where one belongs`);
  const { version, state, holder } = entry.claim;
  const isSame = equalBytes(entry.commitment!, bill.commitment);
  if (!isSame && version > bill.version) return { ...bill, state: "void" };
  const gap = `its events lead to version ${bill.version} of the bill, and not to what is certified of version ${version}`;
  demand(isSame && version === bill.version && state === bill.state && holder === bill.holder, "history", gap);
  return { ...bill, ...entry.claim };
}
