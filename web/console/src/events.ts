// The form of each event. The gateway lists the events and their inputs, and this file only adds better words for some.
// Whether an event is allowed, and what it would do, is for the gateway to say.
import type * as api from "./api";
import { get } from "./api";
import { either, type Field, file, files, lines, member, mergedBills, namedFile, newBills, party, text, tick } from "./fields";
import { stateName } from "./words";

export interface EventForm {
  label: string;
  fields: Field<unknown>[];
  /** caution is of what lies outside the ledger, and so is in no preview. */
  caution?: string;
}

/** A field named ref gives the write's Idempotency-Key. */
const asks = <Body>(label: string, ...fields: Field<keyof Body | "ref">[]): EventForm => ({ label, fields });

const required = true;
const fromDocument = "unless a DCSA file says";
const fromMessage = "unless an MT700 says";
const staysHere = "It goes only to your own gateway. The ledger gets a commitment to it.";
const day = { type: "date" };
const decimal = { inputmode: "decimal" };

const amount = (label: string, hint: string) => [
  text("amount", label, { hint: `${hint} Write it like 74115.50.` }, decimal),
  text("original", "The credit's original amount", { hint: "It goes with the amount above. The ledger learns only the ratio of the two." }, decimal),
  namedFile("original_from", "Or its MT700, to read that amount from"),
  text("percent", "Or a percentage of the original amount", {}, decimal),
];

const billFile = file("The bill's document", { required, hint: staysHere });
const titleTerms = [
  party("endorsee", "Title", { need: "unless a DCSA file names a member", hint: "The endorsee, or the consignee of a straight bill.", orBlank: true }),
  tick("straight", "Straight: it cannot be endorsed"),
];
const billTerms = [party("holder", "First holder", { need: fromDocument }), ...titleTerms];
const billNumber = text("number", "Number", { need: fromDocument });

export const reissueForm = asks<api.NewBill>("Issue it again", billFile, ...billTerms);

/** possessionForm is for an offer that leaves the title with the party that the bill names. */
export const possessionForm = asks<api.Taking>("Take the offer", tick("possession_only", "Possession only: take it even if the title is another's, so that we cannot surrender it"));

/** paidBillForm is for the amendment of a bill that a credit has paid for. */
export const paidBillForm = asks<api.Acceptance>(
  "Accept the surrender",
  tick("keeps_number", 'A credit has paid for this bill, and we will issue it again under the same number. For new numbers we would use "Split, merge or switch"'),
);

/** reimbursementForm is for a drawing whose bills another bank has kept, or which the confirmer has reimbursed first. */
export function reimbursementForm({ credit, payer, kept_by, reimbursed_by }: api.Drawing) {
  const confirmer = !credit.startsWith(`${payer}/`) && reimbursed_by?.[0];
  if (!kept_by && !confirmer) return undefined;
  return asks<api.Reimbursement>(
    "Reimburse",
    ...(confirmer ? [tick("to_confirmer", `Repay ${confirmer}, and not ${payer}, which ${confirmer} has repaid`)] : []),
    ...(kept_by ? [tick("without_bills", "Reimburse although the bills have been kept, so that we do not get them")] : []),
  );
}

/** What is left out here comes from the gateway. Buttons are in this order, after those of the events that are not listed. */
const wordings: Record<string, Partial<EventForm>> = {
  "bill.issue": asks<api.NewBill>("Issue a bill", billFile, billNumber, ...billTerms),
  "bill.take": asks("Take the offer"),
  "bill.decline": { label: "Decline the offer" },
  "bill.paid": { label: "We have been paid", caution: "The ledger cannot see the money. Sign only once it has arrived." },
  "bill.retract": { label: "Retract the offer" },
  "bill.unwind": { label: "Unwind the offer", caution: "You cannot take this back. A buyer should never pay after it." },
  "bill.accept": asks("Accept the surrender"),
  "bill.reject": { label: "Reject the surrender" },
  "bill.replace": asks<api.Replacement>(
    "Split, merge or switch",
    mergedBills("Other bills that end with it", { hint: "For a merge. One on each line, as carrier/number." }),
    newBills([billFile, billNumber, ...titleTerms]),
  ),
  "bill.offer": asks<api.NewOffer>(
    "Offer",
    party("to", "Recipient", { required }),
    tick("endorse", "Pass the title with the bill"),
    tick("possession_only", "Possession only: the title stays with the party that the bill names"),
    tick("against_payment", "Against payment: the bill passes only once we say that we have been paid"),
    text("lapses_after", "Hours until it lapses", { required, unit: "h" }, { type: "number", step: "any", min: "0", value: "24" }),
  ),
  "bill.transfer": asks<api.Transfer>("Transfer", party("to", "New holder", { required })),
  "bill.endorse": asks<api.Endorsement>(
    "Endorse",
    party("to", "New endorsee", { required, orBlank: true }),
    tick("named", "To that party alone, and not to its order"),
    party("holder", "Also transfer it to"),
  ),
  "bill.pledge": { label: "Pledge" },
  "bill.release": asks<api.Release>("Release the pledge", party("to", "Also transfer it to")),
  "bill.surrender": asks<api.Surrender>("Surrender", either("for_amendment", "Purpose", "For delivery", "For amendment")),
  "bill.surrender-for-paper": { label: "Switch to paper" },
  "bill.return": { label: "Hand it back" },
  "bill.note": asks<api.Note>("Add a note", file("The note's document", { required })),
  "bill.certify": asks<api.Certification>("Certify", text("ref", "Reference", { hint: "The one that a port terminal or other reader has asked for." }, { pattern: "[ -~]*" })),

  "credit.issue": asks<api.NewCredit>(
    "Issue a credit",
    file("The credit's terms", { required, hint: staysHere }),
    text("number", "Number", { need: fromMessage }),
    party("beneficiary", "Beneficiary", { required }),
    member("nominated", "Nominated bank"),
    member("advising", "Advising bank, if another"),
    member("confirming", "Bank that is asked to confirm"),
    text("expiry", "Last day, in UTC", { need: fromMessage }, day),
    text("tolerance", "Tolerance, in percent", {}, decimal),
  ),
  "credit.accept": { label: "Accept the change" },
  "credit.reject": { label: "Reject the change" },
  "credit.present": asks<api.Presentation>(
    "Present a drawing",
    ...amount("Amount drawn", "Give this or a percentage."),
    lines("bills", "Bills", { hint: "One on each line, as carrier/number." }),
    text("drawing", "The drawing's number"),
    files("The other documents, such as the invoice", { hint: "Choose them all at once. The receipt verifies with each alone." }),
  ),
  "credit.amend": asks<api.NewTerms>(
    "Amend",
    file("The new terms", { required, hint: "An MT707 supplies the terms below, all but the original amount." }),
    text("expiry", "New last day, in UTC", {}, day),
    ...amount("New amount", "Leave it empty if it stays."),
    text("tolerance", "Tolerance of the new amount, in percent", {}, decimal),
  ),
  "credit.cancel": { label: "Propose to cancel" },
  "credit.close": { label: "Close the credit" },
  "credit.note": asks<api.Note>("Add a note", file("The note's document", { required })),
  "credit.honour": asks<api.Honour>("Honour", ...amount("The invoice's amount", "The honour is then refused unless the drawing is for that much.")),
  "credit.refuse": asks<api.Refusal>("Refuse", file("Your notice of refusal")),
  "credit.reimburse": { ...asks("Reimburse"), caution: "Save this before you pay. Until it is saved, the bank that holds the bills may be able to keep them." },
  "credit.keep": { label: "Keep the bills" },
  "credit.dispute": asks<api.Refusal>("Dispute", file("Your notice")),

  "instruction.approve": asks<api.InstructionApproval>("Approve", files("Your copy of the document", { hint: "The write is then approved only if it commits to this very document. If it has several, choose them all." })),
  "instruction.cancel": { label: "Cancel the instruction" },
  "instruction.renew": { label: "File it again under my key" },
};

const fieldsByType: Record<api.FormInput["type"], (name: string, label: string, wording: { hint: string; required: boolean }) => Field<unknown>> = {
  text,
  party,
  flag: tick,
  list: lines,
  file: namedFile,
  files: (_, label, wording) => files(label, wording),
  number: (name, label, wording) => text(name, label, wording, { type: "number" }),
};

/** eventForms has a form for each of the gateway's events, in the order of their buttons, once loadForms has returned. */
export const eventForms = new Map<string, EventForm>();

export async function loadForms(): Promise<void> {
  const { forms } = await get<api.Forms>("forms");
  const place = ({ event }: api.Form) => Object.keys(wordings).indexOf(event);
  eventForms.clear();
  for (const { event, inputs } of (forms ?? []).toSorted((a, b) => place(a) - place(b))) {
    const fields = (inputs ?? []).map(({ name, type, required, help }) => fieldsByType[type](name, stateName(name.replaceAll("_", " ")), { hint: help, required }));
    eventForms.set(event, { label: stateName(event.split(".")[1] ?? ""), fields, ...wordings[event] });
  }
}

const groups: Record<string, string> = { all: "Everything", bill: "Every step of a bill", credit: "Every step of a credit", record: "Every write of a record", "record.put": "Write a record" };

/** eventName words an event, or a group of them, that a control or a limit names. */
export function eventName(name: string): string {
  const label = eventForms.get(name)?.label;
  return groups[name] ?? (label ? `${label} (${name.split(".")[0]})` : name);
}
