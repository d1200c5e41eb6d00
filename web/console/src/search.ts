// Search among the bills and credits that have been in the member's feed.
import { get, type Match, type SearchPage } from "./api";
import { address, badge, card, type Content, form, h, link, notice, quiet, table } from "./dom";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { documentLink } from "./particulars";
import { stateBadge } from "./standing";
import { capital, count, moment, plural, stateName } from "./words";
import { particulars } from "./work";

type Filter = Record<string, string>;

const filled = (entries: [string, string | null][]): Filter => Object.fromEntries(entries.flatMap(([name, value]) => (value?.trim() ? [[name, value.trim()]] : [])));

export function searchPage(visit: Visit): Content {
  const filter = filled(["customer", "number", "kind", "state", "since", "until"].map((name) => [name, visit.query.get(name)]));
  // The position moves with every write to the ledger, and would redraw the page for nothing.
  const load = async () => ({ ...(await get<SearchPage>("lists/search", { ...filter, limit: 25, after: placeOf(visit, "after") })), position: 0 });
  return [h("h1", "", "Search"), card("", filterForm(filter)), card("", live(visit, 5, load, (page) => results(visit, filter, page)))];
}

function filterForm(filter: Filter): Content {
  const input = (name: string, type = "text") => h("input", { name, type, value: filter[name] ?? "", spellcheck: "false" });
  const kind = h("select", { name: "kind" }, h("option", { value: " " }, "Any"), h("option", { value: "bill" }, "Bills"), h("option", { value: "credit" }, "Credits"));
  kind.value = filter.kind ?? " ";
  const fields = { Customer: input("customer"), "Part of the number": input("number"), Kind: kind, "First day": input("since", "date"), "Last day": input("until", "date") };
  const go = () => (location.hash = address("search", filled(Object.values(fields).map(({ name, value }) => [name, value]))));
  return [
    form("row", go, Object.entries(fields).map(([label, control]) => h("label", "", label, control)), h("button", "primary", "Search")),
    quiet("A customer is your own reference, or MEMBER:CUSTOMER. The days, in UTC, are those on which a document was issued or reached you."),
  ];
}

function results(visit: Visit, { state, ...filter }: Filter, { total, counts, items, next, lost, unreadable }: SearchPage): Content {
  const choice = (label: string, chosen?: string) => (chosen === state ? h("strong", "", label) : link(address("search", chosen ? { ...filter, state: chosen } : filter), label));
  const all = (counts ?? []).reduce((sum, one) => sum + one.count, 0);
  return [
    h("h2", "", `${plural(total, "document")} found`),
    all > 0 && h("p", "row", choice(`Any state (${count(all)})`), counts?.map((one) => choice(`${stateName(one.state)} (${count(one.count)})`, one.state))),
    !!unreadable && notice("warn", `${plural(unreadable, "sealed document")} that we could not read may match too.`, "Search without a number or customer to list them, and ask a party to grant us their keys."),
    !!lost?.length && notice("warn", "Some of the ledger's history is lost.", "The members have accepted that loss. What happened there is missing here."),
    items?.length ? matches(items) : total > 0 && quiet(emptyPage(visit, "after", next)),
    pager(visit, "after", next),
  ];
}

function matches(items: Match[]): Content {
  const lastSeen = (match: Match) => match.state === "elsewhere" && quiet(`As you last saw it, on ${moment(match.changed)}. Open it to see how it stands now.`);
  // A credit's expiry goes by ledger time, which only its own page reads.
  const state = (match: Match) => (match.state === "open" ? badge("plain", "Not closed") : stateBadge(match.state));
  return table(items, [
    ["Kind", (match) => capital(match.kind), "optional"],
    ["Document", (match) => [documentLink(match.kind, match.id), quiet(moment(match.entered))]],
    ["State", state],
    ["Particulars", (match) => [particulars(match), lastSeen(match)], "half"],
  ]);
}
