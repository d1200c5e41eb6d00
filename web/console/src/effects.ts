// What a write would do: each document that it changes, as the gateway's dry run has left it.
import type { Effect, Item, Preview } from "./api";
import { type Content, h, quiet, table } from "./dom";
import { billFacts, creditFacts, drawingFacts, pendingChange } from "./particulars";
import { drawingState, stateBadge } from "./standing";
import { capital } from "./words";

function factsOf({ bill, credit, drawing, instruction }: Item): Record<string, Content> {
  if (bill) return { State: stateBadge(bill.state), ...billFacts(bill) };
  if (credit) return { State: stateBadge(credit.state), ...creditFacts(credit), Pending: pendingChange(credit).join(" ") };
  if (drawing) return { State: drawingState(drawing), ...drawingFacts(drawing) };
  return { State: instruction && stateBadge(instruction.state) };
}

/** These are worth a look also where they stay, as when a bank pays for a bill whose title it does not get. */
const weighty = ["Holder", "Title", "Share"];

function effect({ before, after }: Effect): Content {
  const [was, will] = [before ? factsOf(before) : {}, factsOf(after)];
  const rows = Object.keys(will).map((name) => ({ name, was: h("div", "", was[name] || "None"), will: h("div", "", will[name] || "None") }));
  const changes = rows.filter((row) => row.was.textContent !== row.will.textContent);
  const stays = rows.filter((row) => weighty.includes(row.name) && !changes.includes(row));
  if (changes.length === 0) return null;
  const name = after.drawing ? `Drawing ${after.drawing.drawing}` : `${capital(after.kind)} ${after.id}`;
  const columns = before ? (["was", "will"] as const) : (["will"] as const);
  return h(
    "div",
    "effect",
    h("p", "", h("strong", "", name), !before && " (new)"),
    table(changes, [["What", (row) => row.name], ...columns.map((when): [string, (row: (typeof rows)[0]) => Content] => [when === "was" ? "Now" : "Afterwards", (row) => row[when]])]),
    stays.map((row) => quiet(`${row.name} stays: `, row.will.textContent)),
  );
}

export function effects(preview: Preview): Content {
  const shown = (preview.effects ?? []).map(effect).filter(Boolean);
  return shown.length > 0 ? shown : quiet("It changes no holder, title or term of a bill or credit.");
}
