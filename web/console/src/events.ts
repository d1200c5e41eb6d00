// What each event is called, and what its form asks for. Whether it is allowed, and what it would do, is for the gateway to say.
import type * as api from "./api";
import { either, type Field, file, lines, member, party, text, tick } from "./fields";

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
const staysHere = "It goes only to your own gateway. The ledger gets a commitment to it.";
const day = { type: "date" };
const decimal = { inputmode: "decimal" };

const amount = (label: string, hint: string) => [
  text("amount", label, { hint: `${hint} Write it like 74115.50.` }, decimal),
  text("original", "The credit's original amount", { hint: "It goes with the amount above. The ledger learns only the ratio of the two." }, decimal),
  text("percent", "Or a percentage of the original amount", {}, decimal),
];

const billFile = file("The bill's document", { required, hint: staysHere });
const billTerms = [
  party("holder", "First holder", { need: fromDocument }),
  party("endorsee", "Title", { need: "unless a DCSA file names a member", hint: "The endorsee, or the consignee of a straight bill.", orBlank: true }),
  tick("straight", "Straight: it cannot be endorsed"),
];

export const reissueForm = asks<api.NewBill>("Issue it again", billFile, ...billTerms);

/** possessionForm is for an offer that leaves the title with the party that the bill names. */
export const possessionForm = asks<api.Taking>("Take the offer", tick("possession_only", "Possession only: take it even if the title is another's, so that we cannot surrender it"));

/** The forms, in the order of their buttons. */
export const eventForms: Record<string, EventForm> = {
  "bill.issue": asks<api.NewBill>("Issue a bill", billFile, text("number", "Number", { need: fromDocument }), ...billTerms),
  "bill.take": asks("Take the offer"),
  "bill.decline": asks("Decline the offer"),
  "bill.paid": { ...asks("We have been paid"), caution: "The ledger cannot see the money. Sign only once it has arrived." },
  "bill.retract": asks("Retract the offer"),
  "bill.unwind": { ...asks("Unwind the offer"), caution: "You cannot take this back. A buyer should never pay after it." },
  "bill.accept": asks("Accept the surrender"),
  "bill.reject": asks("Reject the surrender"),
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
  "bill.pledge": asks("Pledge"),
  "bill.release": asks<api.Release>("Release the pledge", party("to", "Also transfer it to")),
  "bill.surrender": asks<api.Surrender>("Surrender", either("for_amendment", "Purpose", "For delivery", "For amendment")),
  "bill.surrender-for-paper": asks("Switch to paper"),
  "bill.note": asks<api.Note>("Add a note", file("The note's document", { required })),
  "bill.certify": asks<api.Certification>("Certify", text("ref", "Reference", { hint: "The one that a port terminal or other reader has asked for." }, { pattern: "[ -~]*" })),

  "credit.issue": asks<api.NewCredit>(
    "Issue a credit",
    file("The credit's terms", { required, hint: staysHere }),
    text("number", "Number", { required }),
    party("beneficiary", "Beneficiary", { required }),
    member("nominated", "Nominated bank"),
    member("advising", "Advising bank, if another"),
    member("confirming", "Bank that is asked to confirm"),
    text("expiry", "Last day, in UTC", { required }, day),
    text("tolerance", "Tolerance, in percent", {}, decimal),
  ),
  "credit.advise": asks("Advise"),
  "credit.confirm": asks("Confirm"),
  "credit.accept": asks("Accept the change"),
  "credit.reject": asks("Reject the change"),
  "credit.present": asks<api.Presentation>(
    "Present a drawing",
    ...amount("Amount drawn", "Give this or a percentage."),
    lines("bills", "Bills", { hint: "One on each line, as carrier/number." }),
    text("drawing", "The drawing's number"),
    file("The other documents, such as the invoice"),
  ),
  "credit.amend": asks<api.NewTerms>(
    "Amend",
    file("The new terms", { required }),
    text("expiry", "New last day, in UTC", {}, day),
    ...amount("New amount", "Leave it empty if it stays."),
    text("tolerance", "Tolerance of the new amount, in percent", {}, decimal),
  ),
  "credit.cancel": asks("Propose to cancel"),
  "credit.close": asks("Close the credit"),
  "credit.note": asks<api.Note>("Add a note", file("The note's document", { required })),
  "credit.honour": asks<api.Honour>("Honour", ...amount("The invoice's amount", "The honour is then refused unless the drawing is for that much.")),
  "credit.refuse": asks<api.Refusal>("Refuse", file("Your notice of refusal")),
  "credit.withdraw": asks("Withdraw"),
  "credit.settle": asks("Settle"),
  "credit.reimburse": asks("Reimburse"),
  "credit.dispute": asks<api.Refusal>("Dispute", file("Your notice")),

  "instruction.approve": asks<api.InstructionApproval>("Approve", file("Your copy of the document", { hint: "The write is then approved only if it commits to this very document." })),
  "instruction.cancel": asks("Cancel the instruction"),
  "instruction.renew": asks("File it again under my key"),
};

const groups: Record<string, string> = { all: "Everything", bill: "Every step of a bill", credit: "Every step of a credit", record: "Every write of a record", "record.put": "Write a record" };

/** eventName words an event, or a group of them, that a control or a limit names. */
export function eventName(name: string): string {
  const label = eventForms[name]?.label;
  return groups[name] ?? (label ? `${label} (${name.split(".")[0]})` : name);
}
