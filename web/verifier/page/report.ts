// Puts a verdict into words.

import { hex } from "@scure/base";
import { dateSlack, timeText } from "../src/fresh.js";
import type { Entry, Genesis, Proved } from "../src/index.js";
import { isSealed } from "../src/names.js";
import { element } from "./element.js";
import { governanceRows } from "./governance.js";

/** One line of a table. */
export type Row = [name: string, value: string];

/** The headline of the result. Only "valid" is green, and it is only for good title. */
export function verdict(
  tone: "busy" | "waiting" | "valid" | "proved" | "limited" | "invalid" | "undecided",
  title: string,
  detail: string,
) {
  return element("section", `verdict ${tone}`, element("h2", "", title), element("p", "", detail));
}

/** Adds to a headline the name of the rule behind it. */
export function ruled(headline: HTMLElement, reason: string): HTMLElement {
  headline.append(element("small", "", `Rule: ${reason}`));
  return headline;
}

/** The headline for a valid receipt that is no certification. */
export function validVerdict({ documentMatched, insideRequest, position }: Proved): HTMLElement {
  if (insideRequest) return wrappedVerdict("Valid receipt, but of only a part of the file");
  const title = documentMatched ? "Valid receipt, and the document matches" : "Valid receipt";
  return verdict(
    "proved",
    title,
    `This entry is committed at position ${position} of the ledger below. That proves a past event, and no title to a bill, which may since have been passed on, delivered or voided.`,
  );
}

/** The verdict on a file that holds a bill's document among other fields, whatever the evidence. */
export function wrappedVerdict(title = "True of only a part of the file"): HTMLElement {
  const advice =
    'The bill is the "document" inside your file. Anyone may have written the rest, so read and check that document alone.';
  return ruled(verdict("limited", title, advice), "wrapped");
}

/** What a valid receipt proves, who signed, and what is left open. */
export function provedSections(proved: Proved): HTMLElement[] {
  return [
    section("What is proved", table([...entryRows(proved.entry), ...evidenceRows(proved)])),
    section("What is not proved", element("ul", "", ...limits(proved).map((limit) => element("li", "", limit)))),
    signedSection(proved),
  ];
}

/** The nodes that signed a receipt. */
export function signedSection(proved: Proved): HTMLElement {
  return section("Who signed", ...proved.sets.flatMap(signers), table([["checkpoint", checkpoint(proved)]]));
}

/** The ledger that the genesis founds. */
export function ledgerSection({ name, ledger, founders }: Genesis): HTMLElement {
  return section(
    "The ledger",
    element(
      "p",
      "",
      "Anyone can make a genesis under any name. Compare this id with the one that the founders publish.",
    ),
    table([
      ["id", ledger],
      ["name", name],
      ["founders", founders.map((founder) => founder.name).join(", ")],
    ]),
  );
}

function entryRows(entry: Entry): Row[] {
  switch (entry.kind) {
    case "write":
      return [
        ["event", entry.event],
        ...(entry.document ? [["of", entry.document] satisfies Row] : []),
        ["written by", entry.member],
        ...(entry.inNameOf ? [["in the name of", `${entry.inNameOf}, whose successor it is`] satisfies Row] : []),
        ...(entry.approval ? [approvalRow(entry.approval)] : []),
        ...(entry.certified ? [["at that time", `bill ${entry.document} ${entry.certified}`] satisfies Row] : []),
        ["date", timeText(entry.time)],
        ...(entry.clock ? [["signer's clock", timeText(entry.clock)] satisfies Row] : []),
        ...entry.facts.flatMap(({ name, value }): Row[] =>
          name === "content" ? governanceRows(value) : [[name, value]],
        ),
        ...(entry.commitment ? [["commitment", hex.encode(entry.commitment)] satisfies Row] : []),
        entry.reference ? ["reference", entry.reference] : ["builds on", `version ${entry.version}`],
      ];
    case "root":
      return [
        ["event", `a Merkle root, signed by the leader ${entry.leader} in term ${entry.term}`],
        ledgerTime(entry.time),
      ];
    case "transition":
    case "handover":
      return [
        ["event", `${entry.kind} to node set ${entry.set}`],
        ["nodes", entry.nodes.join(", ")],
      ];
    case "unknown":
      return [["event", "of a kind that this page does not know"]];
    case "election":
      return [["event", "the election of a leader"]];
    case "clock":
      return [["event", "the signed clocks of a majority of the voters, which bound the dates that follow"]];
    case "enlistments":
      return [["event", "the word of new nodes that they are ready to be voters"]];
    case "recovery order":
      return [["event", "the members' order to recover from a lost majority"]];
    case "genesis":
      return [["event", "the founding of the ledger"]];
  }
}

/** The two keys that signed an approved write. */
export function approvalRow({ filedBy, approvedBy }: { filedBy: number; approvedBy: number }): Row {
  return ["dual control", `filed by key ${filedBy}, and approved by key ${approvedBy}`];
}

const ledgerTime = (milliseconds: number): Row => ["ledger time", timeText(milliseconds)];

/** What the document, the anchor and the recovery order add to a receipt. */
export function evidenceRows({
  documentMatched,
  insideRequest,
  matchedBill,
  matchedAmong = 1,
  anchor,
  keptByOrder,
}: Proved): Row[] {
  const rows: Row[] = [];
  const matched = insideRequest ? "the transport document inside your file" : "your file";
  const which =
    matchedAmong > 1 ? `one of the ${matchedAmong} files` : matchedBill ? `the one of bill ${matchedBill}` : "the one";
  if (documentMatched) rows.push(["document", `${matched} is ${which} that this entry recorded`]);
  if (keptByOrder) rows.push(["recovery order", "has kept this entry, though not the checkpoint below"]);
  if (anchor?.joined) rows.push(["anchor", `on one history with your anchor of ${anchor.size} entries`]);
  else if (anchor) rows.push(["anchor", "signed by your anchor's node set, or by a later one"]);
  return rows;
}

function limits(proved: Proved): string[] {
  const { entry, documentMatched, hasSalt } = proved;
  const limits = [
    "What has happened since, such as who holds a bill today, or whether it is void. Ask a member to look that up.",
  ];
  if (entry.kind === "write" && (entry.commitment || entry.issued)) {
    if (documentMatched) limits.push("That what the document says is true. The ledger never saw its contents.");
    else if (entry.certified)
      limits.push(
        "Which file is the bill. Ask for a dossier, or check it against the receipt of its issue, which must show the same commitment.",
      );
    else if (hasSalt) limits.push("Which file was recorded. Add the document to check that.");
    else limits.push("Which file was recorded. This receipt has no salt; ask for the one that the writer got.");
  }
  if (entry.kind === "write" && isSealed(entry.document)) {
    limits.push(
      "Its number, customers and references, which are sealed. Each ~S… stands for one. A bill's dossier opens that bill's.",
    );
  }
  if ((proved.matchedAmong ?? 1) > 1) limits.push("The presentation's other files. Check each of them in turn.");
  return [...limits, ...nodeLimits(proved)];
}

/** What no receipt proves, in a dossier or alone. */
export function nodeLimits({ entry, insideRequest, anchor, size, sets, keptByOrder }: Proved): string[] {
  const limits = [];
  const weakness = sets.map(weaknessOf).find(Boolean);
  if (weakness) {
    limits.push(
      `That there is only one history. One dishonest member could have forked the ledger under the nodes that signed, because ${weakness}. Compare with another member's copy.`,
    );
  }
  if (entry.kind === "write" && entry.clock && Math.abs(entry.time - entry.clock) > dateSlack) {
    limits.push(
      `When it was saved. The voters dated it ${timeText(entry.time)}, but its signer's clock said ${timeText(entry.clock)}.`,
    );
  }
  if (insideRequest) limits.push("The rest of your file, such as to whom it says to issue the bill.");
  if ((!anchor || anchor.size < size) && !keptByOrder) {
    limits.push(
      "That later history agrees. A recovery may have made it void, or the keys of a majority of retired nodes may have forged it. A later anchor would show either.",
    );
  }
  if (anchor && !anchor.joined) {
    limits.push("That this history continues your anchor's. Add a consistency proof to check that.");
  }
  if (entry.kind === "write") {
    limits.push(
      `That ${entry.member} signed it and the rules allowed it. The nodes below vouch for both; a full audit checks them.`,
    );
  }
  return limits;
}

/** Says why two majorities of a set could share the voters of only one member. */
function weaknessOf({ signers }: Proved["sets"][number]): string | undefined {
  if (signers.length % 2 === 1) return "their number is odd";
  const twice = signers.find(({ owner }, index) => signers.findIndex((other) => other.owner === owner) < index);
  return twice && `${twice.owner} runs two of them`;
}

function signers({ number, signers }: Proved["sets"][number]): HTMLElement[] {
  const signed = signers.filter((signer) => signer.signed);
  const owners = new Set(signed.map(({ owner }) => owner)).size;
  const absent = signers.filter((signer) => !signer.signed).map(({ node, owner }) => `${node} of ${owner}`);
  return [
    element(
      "p",
      "",
      `${signed.length} of the ${signers.length} nodes of set ${number}, run by ${owners} members. A majority is enough.`,
    ),
    element("ul", "signers", ...signed.map(({ node, owner }) => element("li", "", `✓ ${node} of ${owner}`))),
    ...(absent.length > 0 ? [element("p", "absent", `Also in the set: ${absent.join(", ")}.`)] : []),
  ];
}

function checkpoint({ size, root }: Proved): string {
  return `${size} entries, with the root ${root}`;
}

/** A part of the result. */
export function section(title: string, ...content: HTMLElement[]): HTMLElement {
  return element("section", "", element("h3", "", title), ...content);
}

/** Names with their values. */
export function table(rows: Row[]): HTMLElement {
  return element("dl", "", ...rows.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));
}
