// How a bill, credit or drawing stands, in the same words on every page.
import type { Credit, Drawing, Item } from "./api";
import { badge, type Content, h, quiet, type Tone } from "./dom";
import { stateName } from "./words";

const tones: Record<string, Tone> = { active: "good", open: "good", honoured: "good", presented: "info", refused: "bad", void: "bad" };

export const stateBadge = (state: string) => badge(tones[state] ?? (state.startsWith("surrendered") ? "warn" : "plain"), stateName(state));

/** creditBadge does not call a credit open once it has expired, as it stays until its issuer closes it. */
export const creditBadge = (state: string, expired?: boolean) => (state === "open" && expired ? badge("warn", "Expired") : stateBadge(state));

const by = (banks?: string[] | null) => (banks?.length ? ` by ${banks.join(" and ")}` : "");
const issuerOf = (drawing: Drawing) => drawing.credit.split("/")[0] ?? "";

// A refusal under version 1 of the rules names no bank, and leaves no answer owing.
const issuerOwes = (drawing: Drawing) => drawing.state === "refused" && !!drawing.refused_by?.length && !drawing.refused_by.includes(issuerOf(drawing));

export function drawingState(drawing: Drawing): Content {
  const { state, payer, refused_by, disputed_by, reimbursed_by } = drawing;
  const contested = issuerOwes(drawing) || !!disputed_by?.length;
  const marks = [drawing.waived && "waived", drawing.late && "presented late"].filter(Boolean).join(", ");
  const badges = [
    badge(contested ? "warn" : (tones[state] ?? "plain"), stateName(state) + by(state === "refused" ? refused_by : payer ? [payer] : [])),
    !!disputed_by?.length && badge("bad", `Disputed${by(disputed_by)}`),
    !!reimbursed_by?.length && badge("good", `Reimbursed${by(reimbursed_by)}`),
  ];
  return [badges.map((one) => one && h("p", "", one)), issuerOwes(drawing) && quiet("The issuer has yet to answer"), marks && quiet(marks)];
}

/** awaited says what an item on a member's list of those awaiting it waits for, and in whose name. */
export function awaited(item: Item, member: string): string[] {
  const others = item.for ?? [];
  // A credit may wait for both the member and one that it has succeeded, each for a step of its own.
  const names = item.credit || others.length === 0 ? [member, ...others] : others;
  const steps = names.flatMap((name) => stepsOf(item, name).map((step) => (name === member ? step : `${step}, in the name of ${name}`)));
  return steps.length === 0 && item.expired ? ["Nothing, unless it is extended"] : steps;
}

function stepsOf({ credit, drawing, expired }: Item, name: string): string[] {
  if (credit) return creditSteps(credit, !!expired, name);
  if (!drawing) return ["Accept or reject its surrender"];
  if (drawing.state === "honoured") return ["Settle it"];
  const mayOnlyWithdraw = drawing.state === "refused" && drawing.presenter === name && !(issuerOwes(drawing) && issuerOf(drawing) === name);
  return [mayOnlyWithdraw ? "Withdraw it, or wait for a bank to honour it" : "Honour or refuse it"];
}

function creditSteps(credit: Credit, expired: boolean, name: string): string[] {
  const { amendment, nominated, confirmed, confirming } = credit;
  const asBeneficiary = credit.beneficiary?.split(":")[0] === name && !amendment?.beneficiary_accepted;
  const asConfirmer = confirmed && (confirming ?? nominated) === name && !amendment?.confirmer_accepted;
  return [
    !expired && !credit.advised && (credit.advising ?? nominated) === name && "Advise it",
    !expired && !confirmed && confirming === name && "Confirm it, if you will",
    amendment && (asBeneficiary || asConfirmer) && `Accept or reject its ${amendment.cancels ? "cancellation" : "amendment"}`,
  ].filter((step) => typeof step === "string");
}
