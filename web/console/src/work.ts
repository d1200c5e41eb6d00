import { type Credit, get, type Item, type ListPage, type Step } from "./api";
import { card, type Column, type Content, h, quiet, table } from "./dom";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { documentLink, titleOf } from "./particulars";
import { awaited, creditBadge, drawingState, offerOf, stateBadge } from "./standing";
import { askSteps, loadSteps, stepButtons } from "./steps";
import { capital, moment, percent } from "./words";

export function workPage(visit: Visit): Content {
  const { name } = visit.about;
  const issues = async () => (await Promise.all([loadSteps(visit.about, { kind: "bill" }), loadSteps(visit.about, { kind: "credit" })])).flat();
  return [
    h("div", "row spread", h("h1", "", "Our documents"), live(visit, 15, issues, (steps) => stepButtons(visit.about, steps, () => ({ given: {} }), "primary"))),
    list(visit, "awaiting", `Awaiting ${name}`, "Nothing is waiting."),
    list(visit, "held", `Bills that ${name} holds, and its open credits`, "There are none."),
    list(visit, "issued", `Bills that ${name} has issued`),
  ];
}

type Row = Item & { judged: Step[] };

/** judge asks the rules about the events for which an item can be awaited, although they forbid them. */
function judge({ id, drawing, credit, for: leavers }: Item): Promise<Step[]> | Step[] {
  if (drawing) return askSteps({ kind: "credit", id, drawing: drawing.drawing, event: "credit.honour" });
  return credit && leavers ? askSteps({ kind: "credit", id }) : [];
}

/** list shows one of the member's lists. With no words for an empty one, that is left out. */
function list(visit: Visit, which: string, title: string, empty?: string): Content {
  async function load() {
    const page = await get<ListPage>(`lists/${which}`, { limit: 25, after: placeOf(visit, which) });
    const items = await Promise.all((page.items ?? []).map(async (item): Promise<Row> => ({ ...item, judged: awaiting ? await judge(item) : [] })));
    const drawnOn = [...new Set(items.flatMap(({ drawing }) => (drawing ? [drawing.credit] : [])))];
    // The position moves with every write to the ledger, and would redraw the page for nothing.
    const credits = await Promise.all(drawnOn.map(async (id) => ({ ...(await get<Credit>("credits/show", { id })), position: 0 })));
    return { items, credits, next: page.next };
  }
  const awaiting = which === "awaiting" ? visit.about.name : undefined;
  const rows = ({ items, credits, next }: Awaited<ReturnType<typeof load>>) => [
    items.length > 0 ? table(items, columnsOf(credits, awaiting)) : quiet(emptyPage(visit, which, next, empty)),
    pager(visit, which, next),
  ];
  return empty ? card(title, live(visit, 3, load, rows)) : live(visit, 3, load, (data) => (data.items.length > 0 || emptyPage(visit, which, data.next)) && card(title, rows(data)));
}

/** columnsOf returns the columns of a list of documents, or else of what awaits a member. */
function columnsOf(credits: Credit[], awaiting?: string): Column<Row>[] {
  const steps = (item: Row, member: string) => awaited(item, member, item.judged, credits.find(({ id }) => id === item.drawing?.credit));
  const duties = (item: Row) =>
    awaiting ? steps(item, awaiting).map((step) => h("p", "", h("strong", "", step))) : item.for && quiet(`In the name of ${item.for.join(" and ")}`);
  return [
    ["Kind", (item) => capital(item.kind), "optional"],
    ["Document", (item) => documentLink(item.bill ? "bill" : "credit", item.id)],
    ["State", ({ bill, credit, drawing, expired }) => [bill && stateBadge(bill.state), credit && creditBadge(credit.state, expired), drawing && drawingState(drawing)]],
    [awaiting ? "Particulars, and what is awaited" : "Particulars", (item) => [particulars(item), duties(item)], "half"],
  ];
}

function particulars({ bill, credit, drawing, summary, offer_lapsed }: Item): string {
  const join = (...parts: (string | false | undefined)[]) => parts.filter(Boolean).join("; ");
  if (bill) return join(`Held by ${bill.holder}`, titleOf(bill), bill.pledged && "pledged", bill.credit && `presented under ${bill.credit}`, bill.offer && `offered ${offerOf(bill, offer_lapsed)}`);
  if (drawing) return `Drawing ${drawing.drawing} for ${percent(drawing.share)}, by ${drawing.presenter}`;
  if (!credit) return summary;
  const pending = credit.amendment && (credit.amendment.cancels ? "cancellation pending" : "amendment pending");
  return join(`In favour of ${credit.beneficiary}`, `${percent(credit.drawn)} drawn`, `expiry ${moment(credit.expiry)}`, pending);
}
