import { get, type Item, type ListPage } from "./api";
import { documentLink, titleOf } from "./documents";
import { card, type Column, type Content, h, quiet, table } from "./dom";
import { live, pager, placeOf, type Visit } from "./live";
import { awaited, creditBadge, drawingState, stateBadge } from "./standing";
import { capital, moment, percent } from "./words";

export function workPage(visit: Visit): Content {
  const { name } = visit.about;
  return [
    h("h1", "", "Our documents"),
    list(visit, "awaiting", `Awaiting ${name}`, "Nothing is waiting."),
    list(visit, "held", `Bills that ${name} holds, and its open credits`, "There are none."),
  ];
}

function list(visit: Visit, which: string, title: string, empty: string): Content {
  async function load() {
    const { items, next } = await get<ListPage>(`lists/${which}`, { limit: 25, after: placeOf(visit, which) });
    return { items: items ?? [], next };
  }
  const columns = columnsOf(which === "awaiting" ? visit.about.name : undefined);
  return card(title, live(visit, 3, load, ({ items, next }) => [items.length > 0 ? table(items, columns) : quiet(empty), pager(visit, which, next)]));
}

/** columnsOf returns the columns of a list of what is held, or else of what awaits a member. */
function columnsOf(awaiting?: string): Column<Item>[] {
  const duties = (item: Item) =>
    awaiting ? awaited(item, awaiting).map((step) => h("p", "", h("strong", "", step))) : item.for && quiet(`In the name of ${item.for.join(" and ")}`);
  return [
    ["Kind", (item) => capital(item.kind), "optional"],
    ["Document", (item) => documentLink(item.bill ? "bill" : "credit", item.id)],
    ["State", ({ bill, credit, drawing, expired }) => [bill && stateBadge(bill.state), credit && creditBadge(credit.state, expired), drawing && drawingState(drawing)]],
    [awaiting ? "Particulars, and what is awaited" : "Particulars", (item) => [particulars(item), duties(item)]],
  ];
}

function particulars({ bill, credit, drawing, summary }: Item): string {
  const join = (...parts: (string | false | undefined)[]) => parts.filter(Boolean).join("; ");
  if (bill) return join(`Held by ${bill.holder}`, titleOf(bill), bill.pledged && "pledged", bill.credit && `presented under ${bill.credit}`);
  if (drawing) return `Drawing ${drawing.drawing} for ${percent(drawing.share)}, by ${drawing.presenter}`;
  if (!credit) return summary;
  const pending = credit.amendment && (credit.amendment.cancels ? "cancellation pending" : "amendment pending");
  return join(`In favour of ${credit.beneficiary}`, `${percent(credit.drawn)} drawn`, `expiry ${moment(credit.expiry)}`, pending);
}
