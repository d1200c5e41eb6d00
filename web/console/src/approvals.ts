// The writes that wait for a second key.
import { type About, get, type InstructionAtPosition, type ListPage, type Roster, type Step } from "./api";
import { address, card, type Content, facts, h, link, notice, quiet, table } from "./dom";
import { eventName } from "./events";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { documentLink } from "./particulars";
import { stateBadge } from "./standing";
import { askSteps, stepButtons } from "./steps";
import { historyLoader, timeline } from "./timeline";
import { count, moment, sentence, textOf } from "./words";

const keyName = ({ about }: Visit, key: number) => `Key ${key}${key === about.key && about.token === "write" ? " (yours)" : ""}`;

/** waitingFor returns each of the member's waiting instructions that would change one document, such as a presentation of a bill. */
export async function waitingFor(about: About, kind: string, document: string): Promise<Waiting[]> {
  const isAbout = ({ event, details }: InstructionAtPosition) =>
    (event.startsWith(`${kind}.`) && details.document === document) || (kind === "bill" && details.bills?.some(({ id }) => id === document));
  const found: Waiting[] = [];
  for (let after: string | undefined, more = !about.auditor; more; more = after !== undefined) {
    const { items, next } = await get<ListPage>("instructions/list", { limit: 1000, after });
    found.push(...instructionsOf(items).filter(isAbout).map(asWaiting));
    after = next;
  }
  return found;
}

/** firstWaiting returns the first few of the member's waiting instructions. */
export async function firstWaiting(): Promise<{ some: Waiting[]; more: boolean }> {
  const { items, next } = await get<ListPage>("instructions/list", { limit: 3 });
  return { some: instructionsOf(items).map(asWaiting), more: next !== undefined };
}

const instructionsOf = (items: ListPage["items"]) => (items ?? []).flatMap(({ instruction }) => instruction ?? []);
const asWaiting = ({ id, description, filer_revoked }: Waiting): Waiting => ({ id, description, filer_revoked });

type Waiting = Pick<InstructionAtPosition, "id" | "description" | "filer_revoked">;

const needsRenewal = "It can no longer be approved, since the key that filed it has been revoked. File it again, or cancel it.";
const instructionLink = ({ id, description }: Waiting) => link(address("approval", { id }), sentence(description));
export const waitingNotice = (waiting: Waiting) =>
  waiting.filer_revoked ? notice("warn", "Waiting to be filed again:", instructionLink(waiting), " ", needsRenewal) : notice("info", "Waiting for approval:", instructionLink(waiting));

export function approvalsPage(visit: Visit): Content {
  async function load() {
    const { items, next } = await get<ListPage>("instructions/list", { limit: 25, after: placeOf(visit, "after") });
    // The position moves with every write to the ledger, and would redraw the page for nothing.
    return { waiting: instructionsOf(items).map((instruction) => ({ ...instruction, position: 0 })), next };
  }
  const list = live(visit, 3, load, ({ waiting, next }) => [
    waiting.length === 0
      ? quiet(emptyPage(visit, "after", next, "No write is waiting."))
      : table(waiting, [
          ["Write", (instruction) => [instructionLink(instruction), instruction.filer_revoked && quiet(needsRenewal)]],
          ["Filed", ({ filed_by, filed_at }) => [keyName(visit, filed_by), quiet(moment(filed_at))], "third"],
        ]),
    pager(visit, "after", next),
  ]);
  return [h("h1", "", "Approvals"), card("Writes that wait for a second key", list), card(`The controls of ${visit.about.name}`, controls(visit))];
}

function controls(visit: Visit): Content {
  const { name, key, token, limits } = visit.about;
  const load = async () => (await get<Roster>("governance/roster")).members?.find((member) => member.name === name) ?? null;
  const events = (names?: string[] | null) => names?.map(eventName).join("; ") || "none";
  const rights = (given: typeof limits) => (given ? [h("p", "", `Writes: ${events(given.writes)}`), h("p", "", `Approves: ${events(given.approves)}`)] : "No limits");
  return live(visit, 15, load, (member) =>
    facts({
      "Needs approval": events(member?.controls?.needs_approval),
      "Your token": token === "write" ? rights(limits) : "Writes and approves no event",
      [`Your key (${key})`]: token === "write" && rights(member?.keys?.find(({ number }) => number === key)?.limits),
    }),
  );
}

export function approvalPage(visit: Visit): Content {
  const id = visit.query.get("id") ?? "";
  const loadHistory = historyLoader(visit, "instruction", id);
  async function load() {
    const instruction = { ...(await get<InstructionAtPosition>("instructions/show", { id })), position: 0 };
    return { instruction, steps: visit.about.token === "write" ? await askSteps({ kind: "instruction", id }) : [], history: await loadHistory(instruction.events) };
  }
  return [h("h1", "", "Instruction"), live(visit, 3, load, ({ instruction, steps, history }) => [instructionCard(visit, instruction, steps), timeline(visit, history)])];
}

function instructionCard(visit: Visit, instruction: InstructionAtPosition, steps: Step[]): Content {
  const { id, version, state, details } = instruction;
  const obstacle = state === "waiting" && steps.find(({ event }) => event === "instruction.approve")?.reason;
  const keyOf = (key: number) => (id.startsWith(`${visit.about.name}/`) ? keyName(visit, key) : `Key ${key}`);
  return card(
    "",
    h("div", "row spread", h("h2", "", id), stateBadge(state)),
    h("p", "lead", sentence(instruction.description)),
    instruction.unreadable && notice("warn", "It is sealed, and we cannot read all of it.", "Each ~S… only stands for a customer or a drawing."),
    facts({
      Document: documentLink(instruction.event.split(".")[0] ?? "", details.document),
      "Builds on": !!instruction.builds_on && `Version ${count(instruction.builds_on)}`,
      "Filed by": keyOf(instruction.filed_by),
      "Filed at": moment(instruction.filed_at),
      [`${state} by`]: !!instruction.ended_by && keyOf(instruction.ended_by),
    }),
    details.value_base64 && [h("h3", "", "Its value, read as UTF-8"), h("pre", "", textOf(details.value_base64))],
    obstacle && notice("warn", "You cannot approve it now.", sentence(obstacle)),
    stepButtons(visit.about, steps.filter(({ allowed }) => allowed), (_, form) => ({ form: (details.commitment && !instruction.grants_to) || details.issued ? form : { ...form, fields: [] }, given: { id, version } })),
  );
}
