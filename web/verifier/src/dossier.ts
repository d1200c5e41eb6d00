// The section "Dossier" of docs/formats.md.

import { equalBytes } from "@noble/curves/utils.js";
import { checkDocument } from "./document.js";
import type { Entry, Write } from "./entry.js";
import { checkFresh, timeText } from "./fresh.js";
import { demand, within } from "./invalid.js";
import { lineageShape } from "./lineage.js";
import { hasEnded } from "./payload.js";
import { inclusion, receiptChecker, type Inputs, type Proved } from "./receipt.js";
import { bytes, list, object, oneOf, optional, read } from "./shape.js";

/** What to verify. A document, if one is given, must match the bill just as the dossier's own does. */
export interface DossierInputs extends Omit<Inputs, "receipt" | "proof"> {
  dossier: Uint8Array;
}

/** What a valid dossier proves: that its document was a live bill at `time`, and who held it when. */
export interface Finding {
  bill: string;
  document: Uint8Array;
  /** Each change of the bill, with who held it afterwards. */
  history: { position: number; entry: Write; holder: string }[];
  /** Without a certification, later events may have been left out. */
  certified: boolean;
  /** The certification, or else the last event. The time, state and holder are as of that. */
  last: Proved;
  time: number;
  state: string;
  holder: string;
}

const maxEvents = 1000;
const dossierShape = object({
  format: oneOf("tidewater dossier v1"),
  salt: bytes(32),
  history: list(object(inclusion)),
  certification: optional(object(inclusion)),
  lineage: lineageShape,
  document: bytes(),
});

interface Bill {
  id: string;
  commitment: Uint8Array;
  version: number;
  state: string;
  holder: string;
}

/** Returns what the dossier proves, or throws an Invalid. That includes a document that is no longer live. */
export function verifyDossier(inputs: DossierInputs): Finding {
  const file = within("the dossier", () => read(inputs.dossier, dossierShape, "dossier"));
  const { salt, lineage, document } = file;
  const count = file.history.length;
  demand(count > 0 && count <= maxEvents, "malformed", `a dossier has 1 to ${maxEvents} events, and this has ${count}`);
  const check = receiptChecker(inputs);

  let [bill, last] = [undefined as Bill | undefined, undefined as Proved | undefined];
  const history = file.history.map((proof, index) => {
    last = check({ ...proof, lineage });
    const { entry, position } = last;
    demand(entry.kind === "write", "history", `the entry at position ${position} is no event of a bill`);
    bill = within(`the event at position ${position}`, () => follow(bill, entry));
    for (const each of index === 0 ? [document, inputs.document] : []) {
      const matched = each && within("the document", () => checkDocument(each, salt, entry.commitment, entry.event));
      demand(matched !== "inside", "document", "the file holds the document inside other fields, which nothing proves");
    }
    return { position, entry, holder: bill.holder };
  });
  if (file.certification) {
    last = check({ ...file.certification, lineage });
    bill = certify(bill!, last.entry);
  }
  const [{ id, state, holder }, entry] = [bill!, last!.entry as Write];
  demand(!hasEnded(state), "not-live", `it was issued as bill ${id}, but at ${timeText(entry.time)} it was ${state}`);
  const certified = file.certification !== undefined;
  demand(certified || (inputs.ref ?? inputs.maxAge) === undefined, "stale", "it has no certification, so ask for one");
  checkFresh(entry, inputs);
  return { bill: id, document, history, certified, last: last!, time: entry.time, state, holder };
}

const accepted: Record<string, string> = {
  "surrendered for delivery": "accomplished",
  "surrendered for amendment": "void",
  "surrendered for paper": "on paper",
};

/** Gives the bill after an event. An event that this verifier cannot read is refused, since it may have changed anything. */
function follow(before: Bill | undefined, write: Write): Bill {
  const { event, document, commitment, facts, bills } = write;
  demand((event === "bill issue") === !before, "history", "a document's history has one issue, which comes first");
  const bill = {
    id: document,
    commitment: commitment!,
    version: write.version!,
    state: "active",
    holder: "",
    ...before,
  };
  const isOwn = event.startsWith("bill ") && document === bill.id;
  const version = isOwn ? write.version : bills?.find(({ id }) => id === bill.id)?.version;
  demand(version !== undefined, "history", `it is no change of bill ${bill.id} that this verifier knows`);
  const gap = `it builds on version ${version}, and the events before it lead to version ${bill.version}`;
  demand(version === bill.version, "history", gap);

  const fact = (wanted: string) => facts.find(({ name }) => name === wanted)?.value;
  const states: Record<string, string | undefined> = {
    "bill surrender": `surrendered for ${fact("for")}`,
    "bill surrender-for-paper": "surrendered for paper",
    "bill reject": "active",
    "bill accept": accepted[bill.state],
  };
  const holder = event === "credit honour" ? (write.inNameOf ?? write.member) : (fact("holder") ?? bill.holder);
  return { ...bill, version: version + 1, state: states[event] ?? bill.state, holder };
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
  return bill;
}
