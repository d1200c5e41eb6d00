// The section "Dossier" of docs/formats.md.

import { equalBytes } from "@noble/curves/utils.js";
import { checkDocument, wrapped } from "./document.js";
import type { Entry, Write } from "./entry.js";
import { begin, follow, issuedBy, oneIssue, type Bill } from "./follow.js";
import { demand, within } from "./invalid.js";
import { lineageShape } from "./lineage.js";
import type { IssuedBill } from "./payload.js";
import { inclusion, receiptChecker, type Inputs, type Proved } from "./receipt.js";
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
  lineage: lineageShape,
  document: bytes(),
});

/** Returns what the dossier proves if that is good title, and otherwise throws an Invalid, which may be a Limited. */
export function verifyDossier(inputs: DossierInputs): Finding {
  billAskedFor(inputs);
  const file = within("the dossier", () => read(inputs.dossier, dossierShape, "dossier"));
  const { salt, lineage, document } = file;
  const count = file.history.length;
  demand(count > 0 && count <= maxEvents, "malformed", `a dossier has 1 to ${maxEvents} events, and this has ${count}`);
  const check = receiptChecker(inputs);

  let [bill, last] = [undefined as Bill | undefined, undefined as Proved | undefined];
  let insideRequest = false;
  const history = file.history.map((proof, index) => {
    last = check({ ...proof, lineage });
    const { entry, position } = last;
    demand(entry.kind === "write", "history", `the entry at position ${position} is no event of a bill`);
    if (index > 0) bill = within(`the event at position ${position}`, () => follow(bill!, entry));
    else {
      const issued = issuedBy(entry);
      within(`the event at position ${position}`, () => demand(issued.length > 0, "history", oneIssue));
      const match = (each: Uint8Array, among: IssuedBill[]) =>
        within("the document", () =>
          checkDocument(
            each,
            salt,
            among.map(({ commitment }) => commitment),
            entry.event,
          ),
        );
      const own = match(document, issued);
      demand(own.part === "whole", "document", wrapped);
      bill = begin(issued[own.index]!, entry);
      insideRequest = inputs.document !== undefined && match(inputs.document, [bill]).part !== "whole";
    }
    return { position, entry, holder: bill.holder };
  });
  if (file.certification) {
    last = check({ ...file.certification, lineage });
    bill = certify(bill!, last.entry);
  }
  const certified = file.certification !== undefined;
  last = { ...last!, insideRequest };
  const successors = history.length > 1 ? history.at(-1)!.entry.issued : undefined;
  if (successors) bill!.state = `replaced by ${successors.map(({ id }) => id).join(", ")}`;
  return judgeTitle(bill!.id, bill, last, inputs, { document, history, certified, last });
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
