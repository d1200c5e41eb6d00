// The facts of a bill, a credit and a drawing, which a document's page and a preview show alike.
import type { Bill, Credit, Drawing } from "./api";
import { address, type Content, link } from "./dom";
import { offerOf } from "./standing";
import { capital, moment, percent } from "./words";

export const kinds = { bill: "Bill of lading", credit: "Letter of credit", record: "Record" };
export type Kind = keyof typeof kinds;

export const documentLink = (kind: string, id: string) => link(address("document", { kind, id }), id);

export function titleOf(bill: Pick<Bill, "endorsee" | "straight" | "named">): string {
  if (!bill.endorsee) return bill.straight ? "no consignee" : "in blank";
  if (bill.straight) return `consigned to ${bill.endorsee}`;
  return bill.named ? `endorsed to ${bill.endorsee} alone` : `to the order of ${bill.endorsee}`;
}

export const billFacts = (bill: Bill, lapsed?: boolean): Record<string, Content> => ({
  Holder: bill.holder,
  Title: capital(titleOf(bill)),
  Form: bill.straight ? "Straight" : "To order",
  Pledged: bill.pledged ? `To ${bill.holder}` : "No",
  "Locked by": bill.credit && [`Drawing ${bill.drawing} of `, documentLink("credit", bill.credit)],
  Offered: bill.offer && capital(offerOf(bill, lapsed) ?? ""),
});

const part = (bank: string | undefined, hasActed: boolean, act: string) => (bank ? `${bank}, which has ${hasActed ? "" : "not "}${act} it` : "None");

export const creditFacts = (credit: Credit, expired?: boolean): Record<string, Content> => ({
  Beneficiary: credit.beneficiary,
  "Nominated bank": credit.nominated ?? "None",
  "Advising bank": part(credit.advising ?? credit.nominated, credit.advised, "advised"),
  "Confirming bank": part(credit.confirming ?? (credit.confirmed ? credit.nominated : undefined), credit.confirmed, "confirmed"),
  Expiry: [moment(credit.expiry), expired && " (expired)"],
  Drawn: `${percent(credit.drawn)} of the original amount`,
  Cap: percent(credit.cap),
});

/** pendingChange tells of a credit's amendment or cancellation, in sentences. */
export function pendingChange({ amendment }: Credit): string[] {
  if (!amendment) return [];
  const { cancels, terms, beneficiary_accepted, confirmer_accepted } = amendment;
  return [
    cancels ? "Its cancellation is pending." : "An amendment is pending.",
    terms && `It sets a cap of ${percent(terms.cap)} and an expiry of ${moment(terms.expiry)}.`,
    beneficiary_accepted && "The beneficiary has accepted.",
    confirmer_accepted && "The confirming bank has accepted.",
  ].filter((words) => typeof words === "string");
}

export const drawingFacts = (drawing: Drawing): Record<string, Content> => ({
  Share: `${percent(drawing.share)} of the original amount`,
  Presenter: drawing.presenter,
});
