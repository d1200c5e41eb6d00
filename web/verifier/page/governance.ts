// Puts the JSON of a governance write into words. It leaves out only signatures. A field that it has no words for keeps its own name.

import { durationText } from "../src/duration.js";
import type { Row } from "./report.js";

const headings: Record<string, string> = {
  "action platforms accept": "accept the platform",
  "action platforms drop": "drop the platform",
  "action code accept": "accept the release",
  "action code drop": "drop the release",
  "action code apply version": "move the rules to version",
  "action members admit": "admit the member",
  "action members remove": "remove the member",
  "action members rekey": "replace the keys of",
  "action members succeed": "name a successor",
  "action auditors admit": "admit the auditor",
  "action auditors remove": "remove the auditor",
  "action nodes add": "add the voter",
  "action nodes observe": "add the observer",
  "action nodes promote": "make a voter of",
  "action nodes retire": "retire the node",
  "action nodes unprotected": "give up the protection against a member that lies",
  "action lost": "accept the loss of entries",
  "action reset time": "set the ledger's time back to the voters' clocks",
  note: "the proposer's note, which no rule reads",
  proposal: "the proposal's hash",
  yes: "in favour",
  add: "add the key",
  revoke: "revoke key",
  "controls needs approval": "needs a second key",
  keys: "limits",
};

const spaced = (name: string) => name.replaceAll("_", " ");
const isObject = (value: unknown): value is object => typeof value === "object" && value !== null;

function inWords(value: unknown): string {
  if (Array.isArray(value)) return value.map(inWords).join(", ") || "none";
  if (!isObject(value)) return typeof value === "boolean" ? (value ? "yes" : "no") : String(value ?? "none");
  const fields = Object.entries(value).flatMap(([name, field]) => {
    if (name === "signature" || name === "proof") return [];
    if (name === "lapse_seconds") return `lapses after ${durationText(field * 1000)}`;
    return name === "report" ? inWords(field) : `${spaced(name)} ${inWords(field)}`;
  });
  return fields.join("; ") || "none";
}

function rowsOf(path: string[], value: unknown): Row[] {
  const name = path.map(spaced).join(" ");
  const heading = headings[name] ?? (path[1] === "rules" && path[2] && `set the rule for votes on ${path[2]}`);
  if (!heading && isObject(value) && !Array.isArray(value) && Object.keys(value).length > 0) {
    return Object.entries(value).flatMap(([key, field]) => rowsOf([...path, key], field));
  }
  const items = Array.isArray(value) && value.length > 0 ? value : [value];
  return items.map((item): Row => [
    heading && path[0] === "action" ? `proposes to ${heading}` : heading || name,
    inWords(item),
  ]);
}

/** One row for each thing that the write does. What is no JSON is shown as it is. */
export function governanceRows(content: string): Row[] {
  try {
    return rowsOf([], JSON.parse(content));
  } catch {
    return [["content", content]];
  }
}
