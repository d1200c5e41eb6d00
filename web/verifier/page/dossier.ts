// Puts the verdict on a dossier into words.

import { timeText } from "../src/fresh.js";
import type { Finding } from "../src/index.js";
import { element } from "./element.js";
import { approvalRow, evidenceRows, nodeLimits, section, signedSection, table, verdict, type Row } from "./report.js";

/** The verdict on a valid dossier, who held the bill when, and what is left open. */
export function dossierSections(finding: Finding): HTMLElement[] {
  const { bill, certified, last, holder, state } = finding;
  const time = timeText(finding.time);
  const headline = certified
    ? verdict("valid", "Valid: the live document", `At ${time}, bill ${bill} was ${state}, and ${holder} held it.`)
    : verdict(
        "undecided",
        "Valid, but not certified",
        `This document was issued as bill ${bill}. At ${time} it was ${state}, and ${holder} held it. Later events may have been left out, so it may have moved on or be void.`,
      );
  const rows = evidenceRows(last);
  if (certified && last.entry.kind === "write") {
    rows.unshift(["reference", last.entry.reference], ...last.entry.facts.map(({ name, value }): Row => [name, value]));
  }
  const limits = [
    `What has happened since ${time}. To know, make up a reference, ask for a dossier that is certified under it, and enter it here.`,
    "That what the document says is true. The ledger never saw its contents.",
    ...nodeLimits(last),
  ];
  return [
    headline,
    section("The document", element("p", "", saveLink(finding.document)), table(rows)),
    section("Who held it when", table(finding.history.map(historyRow))),
    section("What is not proved", element("ul", "", ...limits.map((limit) => element("li", "", limit)))),
    signedSection(last),
  ];
}

function historyRow({ entry, holder, position }: Finding["history"][number]): Row {
  const details = [
    `${entry.event} by ${entry.member}${entry.inNameOf ? ` in the name of ${entry.inNameOf}` : ""}`,
    ...entry.facts.filter(({ name }) => name !== "holder").map(({ name, value }) => `${name} ${value}`),
    ...(entry.approval ? [approvalRow(entry.approval).join(": ")] : []),
    `position ${position}`,
  ];
  return [timeText(entry.time), `${holder} (${details.join("; ")})`];
}

let offered = "";

/** The sender chose these bytes, so they are only ever saved, under a name that no browser would run. */
function saveLink(content: Uint8Array): HTMLElement {
  URL.revokeObjectURL(offered);
  offered = URL.createObjectURL(new Blob([content.slice()], { type: "application/octet-stream" }));
  const start = new TextDecoder().decode(content.subarray(0, 64)).trimStart();
  const download = `document.${start.startsWith("%PDF-") ? "pdf" : start.startsWith("{") ? "json" : "txt"}`;
  return Object.assign(element("a", "", "Save the document that this dossier holds"), { href: offered, download });
}
