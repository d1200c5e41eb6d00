import type { BillAtPosition, CreditAtPosition, Drawing, DrawingPage, RecordAtPosition, Roster, Step } from "./api";
import { Failure, get } from "./api";
import { waitingFor, waitingNotice } from "./approvals";
import { address, button, card, type Content, facts, form, h, notice, quiet, table } from "./dom";
import { reimbursementForm, paidBillForm, possessionForm, reissueForm } from "./events";
import { checkDocument } from "./evidence";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { billFacts, creditFacts, documentLink, type Kind, kinds, pendingChange } from "./particulars";
import { openParcel, type Sealed, sealedNotice, sharingButtons, twinNotice, twinOf } from "./sealing";
import { clockWarning, creditBadge, drawingState, stateBadge } from "./standing";
import { barredSteps, loadSteps, stepButtons } from "./steps";
import { historyLoader, timeline } from "./timeline";
import { bytesOf, count, percent, plural, textOf } from "./words";

export function documentPage(visit: Visit): Content {
  const kind = (Object.keys(kinds) as Kind[]).find((known) => known === visit.query.get("kind")) ?? "bill";
  const id = visit.query.get("id");
  const parcel = visit.about.token === "write" && button("Open a parcel", "", openParcel);
  return [h("div", "row spread", h("h1", "", "Look up a document"), parcel), card("", search(kind, id ?? "")), id && found(visit, kind, id)];
}

function search(kind: Kind, id: string): Content {
  const choice = h("select", "", Object.entries(kinds).map(([value, name]) => h("option", { value }, name)));
  choice.value = kind;
  const input = h("input", { value: id, required: "required", spellcheck: "false", placeholder: "shipper1/TWL-2027-000117" });
  const go = () => (location.hash = address("document", { kind: choice.value, id: input.value }));
  return form("row", go, h("label", "", "Kind", choice), h("label", "grow", "Issuer/number, the number alone, or a record's key", input), h("button", "primary", "Look up"));
}

/** found shows a document by its id or, failing that, by its number alone. Several issuers may have used a number. */
function found(visit: Visit, kind: Kind, text: string): Content {
  if (kind === "record") return shown(visit, kind, text);
  const choice = (ids: string[]) => card(`${count(ids.length)} issuers have used this number`, ids.map((id) => h("p", "", documentLink(kind, id))));
  const none = () =>
    notice("warn", "Not found.", `We can read no ${kinds[kind].toLowerCase()} with the number "${text}". If it is sealed, only its parties can find it by number, and others need its sealed id.`);
  let ids: string[] = [];
  const load = async () => (ids.length === 1 ? ids : (ids = await idsOf(kind, text.trim()))); // a document that is shown stays
  return live(visit, 3, load, () => (ids.length > 1 ? choice(ids) : ids[0] ? shown(visit, kind, ids[0]) : none()));
}

async function idsOf(kind: Kind, text: string): Promise<string[]> {
  const issuers = ((await get<Roster>("governance/roster")).members ?? []).map(({ name }) => name);
  if (issuers.some((name) => text.startsWith(`${name}/`))) return [text];
  const ifThere = (id: string) =>
    get(`${kind}s/show`, { id }).then(
      () => [id],
      (error: unknown) => (error instanceof Failure && error.problem.status === 404 ? [] : Promise.reject(error)),
    );
  // With a capital, what comes before the slash may be an issuer's name, or else a part of a number.
  const asId = text.replace(/^[^/]*/, (issuer) => issuer.trim().toLowerCase());
  const candidates = issuers.flatMap((name) => (asId.startsWith(`${name}/`) ? [asId, `${name}/${text}`] : [`${name}/${text}`]));
  return (await Promise.all(candidates.map(ifThere))).flat();
}

function shown(visit: Visit, kind: Kind, id: string): Content {
  const loadHistory = historyLoader(visit, kind, id);
  async function load() {
    // The position moves with every write to the ledger, and would redraw the page for nothing.
    const { position: _, ...state } = await get<{ position: number; events: number } & Partial<Sealed>>(`${kind}s/show`, { id });
    const [history, steps, drawings, waiting, twin] = await Promise.all([
      loadHistory(state.events),
      kind === "record" ? [] : loadSteps(visit.about, { kind, id }),
      kind === "credit" && loadDrawings(visit, id),
      waitingFor(visit.about, kind, state.id ?? id),
      id === state.sealed_id ? twinOf(kind, state as Sealed) : undefined,
    ]);
    return { state: state as unknown, history, steps, drawings, waiting, twin };
  }
  return live(visit, 3, load, ({ state, history, steps, drawings, waiting, twin }) => [
    twinNotice(twin),
    waiting.map(waitingNotice),
    kind === "bill" && billCard(visit, state as BillAtPosition, steps),
    kind === "credit" && creditCard(visit, state as CreditAtPosition, steps),
    kind === "record" && recordCard(state as RecordAtPosition),
    drawings && drawingsCard(visit, drawings.rows, drawings.next),
    timeline(visit, history),
  ]);
}

async function loadDrawings(visit: Visit, id: string) {
  const { drawings, next } = await get<DrawingPage>("credits/drawings", { id, limit: 25, after: placeOf(visit, "after") });
  const withSteps = async (row: Drawing) => ({ ...row, steps: await loadSteps(visit.about, { kind: "credit", id, drawing: row.drawing }) });
  return { rows: await Promise.all((drawings ?? []).map(withSteps)), next };
}

const heading = (kind: Kind, id: string, state?: Content) =>
  h("div", "row spread", h("div", "", h("h3", "", kinds[kind]), h("h2", "", id)), state);

const commitment = (hash: string) => quiet("Commitment to its content: ", h("code", "", hash));

/** namedIn keeps to a sealed id that the page was opened by, since the number may be a twin's too. */
const namedIn = ({ query }: Visit, { id, sealed_id }: Sealed) => (sealed_id && query.get("id")?.trim() === sealed_id ? sealed_id : id);

/** basis is what a step builds on. A write is held to the version that the page has shown, if it names one. */
const basis = (step: Step, id: string, version: number) => ({ given: step.names_version ? { id, version } : { id } });

function billCard(visit: Visit, bill: BillAtPosition, steps: Step[]): Content {
  const [{ about }, id] = [visit, namedIn(visit, bill)];
  const reissue = { form: reissueForm, given: { number: bill.id.slice(bill.id.indexOf("/") + 1), version: bill.version } };
  const titleStays = (step: Step) => step.event === "bill.take" && bill.endorsee && !bill.offer?.endorse;
  const voidsPaidBill = (step: Step) => step.event === "bill.accept" && bill.state === "surrendered-for-amendment" && !!bill.paid?.length;
  const usual = (step: Step) => ({ ...basis(step, id, bill.version), form: titleStays(step) ? possessionForm : voidsPaidBill(step) ? paidBillForm : undefined });
  return card(
    "",
    heading("bill", bill.id, stateBadge(bill.state)),
    sealedNotice(bill),
    clockWarning(bill.clocks_disagree),
    facts({ ...billFacts(bill, bill.offer_lapsed), Version: count(bill.version) }),
    h("div", "row spread", commitment(bill.commitment), button("Check a document", "small", () => checkDocument(id))),
    stepButtons(about, steps, (step) => (step.event === "bill.issue" ? reissue : usual(step))),
    sharingButtons(about, "bill", id, bill, steps),
    barredSteps(about, { kind: "bill", id }),
  );
}

function creditCard(visit: Visit, credit: CreditAtPosition, steps: Step[]): Content {
  const [{ about }, id] = [visit, namedIn(visit, credit)];
  const [pending, ...terms] = pendingChange(credit);
  return card(
    "",
    heading("credit", credit.id, creditBadge(credit.state, credit.expired)),
    sealedNotice(credit),
    clockWarning(credit.clocks_disagree),
    pending && notice("warn", pending, [...terms, "Until it takes effect, the terms below bind."].join(" ")),
    facts({ ...creditFacts(credit, credit.expired), Version: count(credit.version) }),
    commitment(credit.commitment),
    stepButtons(about, steps, (step) => basis(step, id, credit.version)),
    sharingButtons(about, "credit", id, credit, steps),
    barredSteps(about, { kind: "credit", id }),
  );
}

function drawingsCard(visit: Visit, drawings: (Drawing & { steps: Step[] })[], next?: string): Content {
  const none = emptyPage(visit, "after", next);
  if (drawings.length === 0) return none && card("Drawings", quiet(none), pager(visit, "after", next));
  const stepsOf = (row: (typeof drawings)[0]) => {
    const { credit: id, drawing, steps } = row;
    const tailor = ({ event }: Step) => ({ given: { id, drawing }, form: event === "credit.reimburse" ? reimbursementForm(row) : undefined });
    return h("div", { class: "under", "data-key": drawing }, stepButtons(visit.about, steps, tailor, "small"));
  };
  const rows = table(drawings, [
    ["Drawing", (drawing) => [drawing.drawing, quiet(`by ${drawing.presenter}`)]],
    ["State", (drawing) => [drawingState(drawing), stepsOf(drawing)]],
    ["Bills", (drawing) => drawing.bills?.map((bill) => h("p", "", documentLink("bill", bill.id)))],
    ["Share", (drawing) => percent(drawing.share), "number"],
  ]);
  return card("Drawings", rows, pager(visit, "after", next));
}

function recordCard(record: RecordAtPosition): Content {
  const value = record.value ?? "";
  return card(
    "",
    heading("record", record.key),
    facts({ Creator: record.creator, "Writable by": record.shared ? "Any member" : "Its creator", Size: plural(bytesOf(value).length, "byte"), Version: count(record.version) }),
    h("h3", "", "Its value, read as UTF-8"),
    h("pre", "", textOf(value)),
  );
}
