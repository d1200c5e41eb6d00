// How a bill, credit or drawing stands, in the same words on every page.
import type { Bill, Credit, Drawing, Item, Step } from "./api";
import { badge, type Content, h, notice, quiet, type Tone } from "./dom";
import { moment, stateName } from "./words";

const tones: Record<string, Tone> = { active: "fine", open: "fine", honoured: "fine", approved: "fine", presented: "info", waiting: "info", refused: "bad", void: "bad" };

export const stateBadge = (state: string) => badge(tones[state] ?? (state.startsWith("surrendered") ? "warn" : "plain"), stateName(state));

/** creditBadge does not call a credit open once it has expired, as it stays until its issuer closes it. */
export const creditBadge = (state: string, expired?: boolean) => (state === "open" && expired ? badge("warn", "Expired") : stateBadge(state));

/** clockWarning goes beside an expiry or a lapse that the clocks do not agree on. */
export const clockWarning = (disagree?: boolean) =>
  disagree && notice("warn", "The clocks disagree.", "Ledger time and another clock give different answers on whether this deadline has passed. Do not pay on either.");

/** offerOf tells of a bill's offer, such as "to bank2 against payment, until …". */
export function offerOf({ offer }: Pick<Bill, "offer">, lapsed?: boolean): string | undefined {
  if (!offer) return undefined;
  const terms = [`to ${offer.to}`, offer.endorse && "with its title", offer.against_payment && "against payment"].filter(Boolean).join(" ");
  const unwinder = offer.holder_unwinds ? "holder" : offer.recipient_unwinds && "recipient";
  const end = `${lapsed ? "lapsed at" : "until"} ${moment(offer.until)}`;
  return [terms, offer.taken && "taken", unwinder && `which the ${unwinder} agrees to unwind`, end].filter(Boolean).join(", ");
}

const by = (banks?: string[] | null) => (banks?.length ? ` by ${banks.join(" and ")}` : "");
const issuerOf = (drawing: Drawing) => drawing.credit.split("/")[0] ?? "";

// A refusal under version 1 of the rules names no bank, and leaves no answer owing.
const issuerOwes = (drawing: Drawing) => drawing.state === "refused" && !!drawing.refused_by?.length && !drawing.refused_by.includes(issuerOf(drawing));

function whereBillsAre(drawing: Drawing): Content {
  const { held_by, kept_by, keep_after, disputed_by } = drawing;
  if (kept_by) return h("p", "", badge("bad", `Bills kept by ${kept_by}`));
  const when = disputed_by?.includes(issuerOf(drawing)) ? "now" : `after ${moment(keep_after ?? 0)}`;
  return held_by && quiet(`Its bills are locked at ${held_by} until the issuer reimburses. That bank may keep them ${when}.`);
}

export function drawingState(drawing: Drawing): Content {
  const { state, payer, refused_by, disputed_by, reimbursed_by } = drawing;
  const contested = issuerOwes(drawing) || !!disputed_by?.length;
  const marks = [drawing.waived && "waived", drawing.late && "presented late"].filter(Boolean).join(", ");
  const badges = [
    badge(contested ? "warn" : (tones[state] ?? "plain"), stateName(state) + by(state === "refused" ? refused_by : payer ? [payer] : [])),
    !!disputed_by?.length && badge("bad", `Disputed${by(disputed_by)}`),
    !!reimbursed_by?.length && badge("fine", `Reimbursed${by(reimbursed_by)}`),
  ];
  return [badges.map((one) => one && h("p", "", one)), whereBillsAre(drawing), issuerOwes(drawing) && quiet("The issuer has yet to answer"), marks && quiet(marks)];
}

/** Duty is a step that is awaited, in words. If the rules bar its event, their reason is shown in its place. */
type Duty = [words: string, event?: string];

/** These rules stop the caller, and not the member that is awaited. */
const callersOwn = ["scope", "not-permitted"];

/**
 * awaited says what an item on a member's list of those awaiting it waits for, and in whose name.
 * judged has the gateway's answers for the item's events. For a drawing, under is its credit.
 */
export function awaited(item: Item, member: string, judged: Step[], under?: Credit): string[] {
  const others = item.for ?? [];
  // A credit may wait for both the member and one that it has succeeded, each for a step of its own.
  const names = item.credit || others.length === 0 ? [member, ...others] : others;
  const dutiesOf = (name: string): Duty[] => {
    if (item.credit) return creditDuties(item.credit, !!item.expired, name);
    if (!item.drawing) return [[billStep(item, name)]];
    return under ? drawingDuties(item.drawing, under, name) : [];
  };
  const inWords = (name: string, [words, event]: Duty) => {
    const { reason, rule = "" } = judged.find((step) => step.event === event && (step.for ?? member) === name) ?? {};
    const whose = name === member ? "" : `, in the name of ${name}`;
    const cause = reason?.split(": ")[0]; // the rest is the document's state, which the row shows
    return cause && !callersOwn.includes(rule) ? `You cannot ${event?.split(".")[1]} it now${whose}: ${cause}` : words + whose;
  };
  const steps = names.flatMap((name) => dutiesOf(name).map((duty) => inWords(name, duty)));
  return steps.length === 0 && item.expired ? ["Nothing, unless it is extended"] : steps;
}

function billStep({ bill, offer_lapsed, clocks_disagree }: Item, name: string): string {
  if (!bill?.offer) return "Accept or reject its surrender";
  if (clocks_disagree) return "Wait until the clocks agree on its offer";
  const asHolder = bill.offer.taken && memberOf(bill.holder) === name;
  if (offer_lapsed) return `Nothing, since its offer has lapsed. ${asHolder ? "Retract" : "Decline"} that to clear it from this list`;
  if (!bill.offer.taken) return "Take or decline it";
  if (asHolder) return "Say when you have been paid, or unwind the offer";
  if (bill.offer.holder_unwinds) return "Unwind the offer, if you agree";
  return bill.offer.recipient_unwinds ? "Do not pay, since you have agreed to unwind the offer" : "Pay its holder, who must confirm that before the offer lapses";
}

function drawingDuties(drawing: Drawing, credit: Credit, bank: string): Duty[] {
  const { payer, held_by, state, disputed_by } = drawing;
  if (!payer) return [answerDuty(drawing, credit, bank)];
  const duties: Duty[] = [];
  if (state === "honoured" && bank === payer) duties.push(["Settle it"]);
  if (held_by === bank && disputed_by?.includes(issuerOf(drawing))) duties.push(["Keep its bills, or wait for the issuer to reimburse"]);
  if (held_by && held_by !== bank && bank !== payer) duties.push([`Reimburse it, which gives you its bills, or dispute it. You would owe ${held_by}`]);
  return duties;
}

function answerDuty(drawing: Drawing, credit: Credit, bank: string): Duty {
  const isBound = bank === issuerOf(drawing) || (bank === confirmerOf(credit) && !drawing.late);
  const owesAnswer = drawing.state === "presented" || (isBound && !!drawing.refused_by?.length && !drawing.refused_by.includes(bank));
  return owesAnswer ? ["Honour or refuse it", "credit.honour"] : ["Withdraw it, or wait for a bank to honour it"];
}

const memberOf = (party?: string) => party?.split(":")[0];
const confirmerOf = ({ confirmed, confirming, nominated }: Credit) => (confirmed ? (confirming ?? nominated) : undefined);

function creditDuties(credit: Credit, expired: boolean, name: string): Duty[] {
  const { amendment, nominated, confirmed, confirming } = credit;
  const asBeneficiary = memberOf(credit.beneficiary) === name && !amendment?.beneficiary_accepted;
  const asConfirmer = confirmerOf(credit) === name && !amendment?.confirmer_accepted;
  const duties: Duty[] = [];
  if (!expired && !credit.advised && (credit.advising ?? nominated) === name) duties.push(["Advise it", "credit.advise"]);
  if (!expired && !confirmed && confirming === name) duties.push(["Confirm it, if you will", "credit.confirm"]);
  if (amendment && (asBeneficiary || asConfirmer)) duties.push([`Accept or reject its ${amendment.cancels ? "cancellation" : "amendment"}`]);
  return duties;
}
