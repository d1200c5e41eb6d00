import { type BillStanding, type Credit, type CreditStanding, type DutyCount, get, type Item, type ListPage, type Step } from "./api";
import { firstWaiting, waitingNotice } from "./approvals";
import { address, card, type Column, type Content, h, link, notice, quiet, table } from "./dom";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { documentLink, titleOf } from "./particulars";
import { awaited, clockWarning, creditBadge, drawingState, offerOf, stateBadge } from "./standing";
import { askSteps, loadSteps, stepButtons } from "./steps";
import { capital, moment, percent, plural, sentence } from "./words";

export function workPage(visit: Visit): Content {
  const { name } = visit.about;
  const issues = async () => (await Promise.all([loadSteps(visit.about, { kind: "bill" }), loadSteps(visit.about, { kind: "credit" })])).flat();
  const issued = (page: Page) => (page.items.length > 0 || emptyPage(visit, "issued", page.next)) && card(`Bills that ${name} has issued`, rows(visit, "issued", page));
  return [
    h("div", "row spread", h("h1", "", "Our documents"), live(visit, 15, issues, (steps) => stepButtons(visit.about, steps, () => ({ given: {} }), "primary"))),
    card(`Awaiting ${name}`, awaiting(visit)),
    card(`Bills that ${name} holds, and its open credits`, live(visit, 3, () => loadPage(visit, "held"), (page) => rows(visit, "held", page, "There are none."))),
    live(visit, 3, () => loadPage(visit, "issued"), issued),
  ];
}

type Page = { items: Item[]; next?: string };

async function loadPage(visit: Visit, which: string): Promise<Page> {
  const { items, next } = await get<ListPage>(`lists/${which}`, { limit: 25, after: placeOf(visit, which) });
  return { items: items ?? [], next };
}

function rows(visit: Visit, which: string, { items, next }: Page, empty?: string): Content {
  const inNameOf = (item: Item) => item.for && quiet(`In the name of ${item.for.join(" and ")}`);
  return [items.length > 0 ? table(items, columns("Particulars", inNameOf)) : quiet(emptyPage(visit, which, next, empty)), pager(visit, which, next)];
}

type Row = Item & { judged: Step[] };

/** judge asks the rules about the events for which an item can be awaited, although they forbid them. */
function judge({ id, drawing, credit, for: leavers }: Item): Promise<Step[]> | Step[] {
  if (drawing && !drawing.payer) return askSteps({ kind: "credit", id, drawing: drawing.drawing, event: "credit.honour" });
  return credit && leavers ? askSteps({ kind: "credit", id }) : [];
}

const dutyNouns: Record<string, string> = {
  payment: "offer to pay", drawing: "drawing", offer: "offer to answer", surrender: "surrender", credit: "credit", lapsed: "lapsed item",
};

/** tally counts the work on all pages, in the order in which it is listed. */
const tally = (duties: DutyCount[]) => duties.map(({ duty, count }) => (dutyNouns[duty] ?? duty).replace(/^(lapsed )?\w+/, (noun) => plural(count, noun))).join(", then ");

/** awaiting gathers every kind of work in one place, which is the only one that may say that there is none. */
function awaiting(visit: Visit): Content {
  const { name } = visit.about;
  async function load() {
    const [page, instructions] = await Promise.all([get<ListPage>("lists/due", { without_approvals: "true", limit: 25, after: placeOf(visit, "awaiting") }), firstWaiting()]);
    const items = await Promise.all((page.items ?? []).map(async (item): Promise<Row> => ({ ...item, judged: await judge(item) })));
    const drawnOn = [...new Set(items.flatMap(({ drawing }) => (drawing ? [drawing.credit] : [])))];
    // The position moves with every write to the ledger, and would redraw the page for nothing.
    const credits = await Promise.all(drawnOn.map(async (id) => ({ ...(await get<Credit>("credits/show", { id })), position: 0 })));
    return { items, credits, instructions, totals: page.duties ?? [], unread: page.omits, next: page.next };
  }
  return live(visit, 3, load, ({ items, credits, instructions, totals, unread, next }) => {
    const duties = (item: Row) => awaited(item, name, item.judged, credits.find(({ id }) => id === item.drawing?.credit)).map((duty) => h("p", "", h("strong", "", duty)));
    const none = items.length === 0 && emptyPage(visit, "awaiting", next, instructions.some.length > 0 || instructions.more || unread ? undefined : "No document or approval is waiting.");
    return [
      instructions.some.map(waitingNotice),
      instructions.more && h("p", "", link(address("approvals"), "More writes wait for approval")),
      totals.length > 0 && quiet(`What is due first comes first: ${tally(totals)}.`),
      items.length > 0 && table(items, columns("Particulars, and what is awaited", duties)),
      none && quiet(none),
      unread && notice("warn", "Not all is listed.", sentence(`This list lacks ${unread}`)),
      pager(visit, "awaiting", next),
    ];
  });
}

function columns<Listed extends Item>(heading: string, more: (item: Listed) => Content): Column<Listed>[] {
  return [
    ["Kind", (item) => capital(item.kind), "optional"],
    ["Document", (item) => documentLink(item.bill ? "bill" : "credit", item.id)],
    ["State", ({ bill, credit, drawing, expired }) => [bill && stateBadge(bill.state), credit && creditBadge(credit.state, expired), drawing && drawingState(drawing)]],
    [heading, (item) => [particulars(item), item.unreadable && notice("warn", "It is sealed, and we cannot read all of it."), clockWarning(item.clocks_disagree), more(item)], "half"],
  ];
}

type Described = Pick<Item, "drawing" | "summary" | "offer_lapsed"> & { bill?: BillStanding; credit?: CreditStanding };

export function particulars({ bill, credit, drawing, summary, offer_lapsed }: Described): string {
  const join = (...parts: (string | false | undefined)[]) => parts.filter(Boolean).join("; ");
  if (bill) return join(`Held by ${bill.holder}`, titleOf(bill), bill.pledged && "pledged", bill.credit && `locked under ${bill.credit}`, bill.offer && `offered ${offerOf(bill, offer_lapsed)}`);
  if (drawing) return `Drawing ${drawing.drawing} for ${percent(drawing.share)}, by ${drawing.presenter}`;
  if (!credit) return summary;
  const pending = credit.amendment && (credit.amendment.cancels ? "cancellation pending" : "amendment pending");
  return join(`In favour of ${credit.beneficiary}`, `${percent(credit.drawn)} drawn`, `expiry ${moment(credit.expiry)}`, pending);
}
