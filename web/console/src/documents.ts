import type { Bill, BillAtPosition, Credit, CreditAtPosition, DrawingPage, Event, HistoryPage, RecordAtPosition, Roster } from "./api";
import { Failure, get } from "./api";
import { address, badge, button, card, type Content, download, explain, facts, fill, form, h, link, notice, quiet, table } from "./dom";
import { live, pager, placeOf, type Visit } from "./live";
import { creditBadge, drawingState, offerOf, stateBadge } from "./standing";
import { capital, count, moment, percent, plural, sentence } from "./words";

const kinds = { bill: "Bill of lading", credit: "Letter of credit", record: "Record" };
type Kind = keyof typeof kinds;

export const documentLink = (kind: Kind, id: string) => link(address("document", { kind, id }), id);

export function titleOf(bill: Bill): string {
  if (!bill.endorsee) return bill.straight ? "no consignee" : "in blank";
  if (bill.straight) return `consigned to ${bill.endorsee}`;
  return bill.named ? `endorsed to ${bill.endorsee} alone` : `to the order of ${bill.endorsee}`;
}

export function documentPage(visit: Visit): Content {
  const kind = (Object.keys(kinds) as Kind[]).find((known) => known === visit.query.get("kind")) ?? "bill";
  const id = visit.query.get("id");
  return [h("h1", "", "Look up a document"), card("", search(kind, id ?? "")), id && found(visit, kind, id)];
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
  const place = h("div", "stack", quiet("Loading…"));
  const choice = (ids: string[]) => card(`${count(ids.length)} issuers have used this number`, ids.map((id) => h("p", "", documentLink(kind, id))));
  const none = () => notice("warn", "Not found.", `No member has issued a ${kinds[kind].toLowerCase()} with the number "${text}".`);
  idsOf(kind, text).then(
    (ids) => fill(place, ids.length > 1 ? choice(ids) : ids[0] ? shown(visit, kind, ids[0]) : none()),
    // The live part tells what is wrong, and keeps trying.
    (error: unknown) => fill(place, text.includes("/") ? shown(visit, kind, text) : explain(error)),
  );
  return place;
}

async function idsOf(kind: Kind, text: string): Promise<string[]> {
  const issuers = ((await get<Roster>("governance/roster")).members ?? []).map(({ name }) => name);
  if (issuers.some((name) => text.startsWith(`${name}/`))) return [text];
  const ifThere = (id: string) =>
    get(`${kind}s/show`, { id }).then(
      () => [id],
      (error: unknown) => (error instanceof Failure && error.problem.status === 404 ? [] : Promise.reject(error)),
    );
  return (await Promise.all(issuers.map((name) => ifThere(`${name}/${text}`)))).flat();
}

function shown(visit: Visit, kind: Kind, id: string): Content {
  let history: HistoryPage | "lost" | undefined;
  async function load() {
    // The position moves with every write to the ledger, and would redraw the page for nothing.
    const { position: _, ...state } = await get<{ position: number; events: number }>(`${kind}s/show`, { id });
    if (typeof history !== "object" || history.total !== state.events) {
      history = await get<HistoryPage>(`${kind}s/history`, { id, limit: 50, skip: placeOf(visit, "skip") }).catch(ifLost);
    }
    const page = kind === "credit" ? await get<DrawingPage>("credits/drawings", { id, limit: 25, after: placeOf(visit, "after") }) : undefined;
    return { state: state as unknown, history, drawings: page && { ...page, position: 0 } };
  }
  return live(visit, 3, load, ({ state, history, drawings }) => [
    kind === "bill" && billCard(state as BillAtPosition),
    kind === "credit" && creditCard(state as CreditAtPosition),
    kind === "record" && recordCard(state as RecordAtPosition),
    drawings && drawingsCard(visit, drawings),
    timeline(visit, history),
  ]);
}

const heading = (kind: Kind, id: string, state?: Content) =>
  h("div", "row spread", h("div", "", h("h3", "", kinds[kind]), h("h2", "", id)), state);

const commitment = (hash: string) => quiet("Commitment to its content: ", h("code", "", hash));

function billCard(bill: BillAtPosition): Content {
  return card(
    "",
    heading("bill", bill.id, stateBadge(bill.state)),
    facts({
      Holder: bill.holder,
      Title: capital(titleOf(bill)),
      Form: bill.straight ? "Straight" : "To order",
      Pledged: bill.pledged ? `To ${bill.holder}` : "No",
      "Locked by": bill.credit && [`Drawing ${bill.drawing} of `, documentLink("credit", bill.credit)],
      Offered: bill.offer && capital(offerOf(bill, bill.offer_lapsed) ?? ""),
      Version: count(bill.version),
    }),
    commitment(bill.commitment),
  );
}

function pendingChange({ amendment }: Credit): Content {
  if (!amendment) return null;
  const { terms, beneficiary_accepted, confirmer_accepted } = amendment;
  const words = [
    terms && `It sets a cap of ${percent(terms.cap)} and an expiry of ${moment(terms.expiry)}.`,
    beneficiary_accepted && "The beneficiary has accepted.",
    confirmer_accepted && "The confirming bank has accepted.",
    "Until it takes effect, the terms below bind.",
  ];
  return notice("warn", amendment.cancels ? "Its cancellation is pending." : "An amendment is pending.", words.filter(Boolean).join(" "));
}

const part = (bank: string | undefined, hasActed: boolean, act: string) => (bank ? `${bank}, which has ${hasActed ? "" : "not "}${act} it` : "None");

function creditCard(credit: CreditAtPosition): Content {
  return card(
    "",
    heading("credit", credit.id, creditBadge(credit.state, credit.expired)),
    pendingChange(credit),
    facts({
      Beneficiary: credit.beneficiary,
      "Nominated bank": credit.nominated ?? "None",
      "Advising bank": part(credit.advising ?? credit.nominated, credit.advised, "advised"),
      "Confirming bank": part(credit.confirming ?? (credit.confirmed ? credit.nominated : undefined), credit.confirmed, "confirmed"),
      Expiry: [moment(credit.expiry), credit.expired && " (expired)"],
      Drawn: `${percent(credit.drawn)} of the original amount`,
      Cap: percent(credit.cap),
      Version: count(credit.version),
    }),
    commitment(credit.commitment),
  );
}

function drawingsCard(visit: Visit, { drawings, next }: DrawingPage): Content {
  if (!drawings?.length) return null;
  const rows = table(drawings, [
    ["Drawing", (drawing) => [drawing.drawing, quiet(`by ${drawing.presenter}`)]],
    ["State", drawingState],
    ["Bills", (drawing) => drawing.bills?.map((bill) => h("p", "", documentLink("bill", bill.id)))],
    ["Share", (drawing) => percent(drawing.share), "number"],
  ]);
  return card("Drawings", rows, pager(visit, "after", next));
}

function recordCard(record: RecordAtPosition): Content {
  const bytes = Uint8Array.from(atob(record.value ?? ""), (character) => character.charCodeAt(0));
  return card(
    "",
    heading("record", record.key),
    facts({ Creator: record.creator, "Writable by": record.shared ? "Any member" : "Its creator", Size: plural(bytes.length, "byte"), Version: count(record.version) }),
    h("h3", "", "Its value, read as UTF-8"),
    h("pre", "", new TextDecoder().decode(bytes)),
  );
}

function timelineEntry({ position, time, member, description, receipt }: Event): Content {
  const signers = receipt?.certificate.signers?.map((signer) => signer.node).join(", ");
  return h(
    "li",
    { "data-key": String(position) },
    h("div", "", h("p", "", h("strong", "", member), ": ", sentence(description)), quiet(`${moment(time)} · position ${count(position)} · signed by ${signers}`)),
    h("div", "row", badge("good", "Receipt verified"), button("Download", "small", () => download(`receipt-${position}.json`, receipt))),
  );
}

function ifLost(failure: unknown): "lost" {
  if (failure instanceof Failure && failure.message.includes("have accepted the loss of")) return "lost";
  throw failure;
}

function timeline(visit: Visit, history: HistoryPage | "lost"): Content {
  if (history === "lost") return notice("warn", "Some of this document's history is lost.", "The members have accepted that loss. The state above is not affected.");
  return card(
    `Timeline: ${plural(history.total, "event")}`,
    h("ol", "timeline", history.events?.map(timelineEntry)),
    pager(visit, "skip", history.next),
    quiet("Your gateway has checked each receipt against the genesis. A receipt proves a past event, not who holds the document today."),
  );
}
