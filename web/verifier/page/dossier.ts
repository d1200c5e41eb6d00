// Puts what a dossier proves into words.

import { timeText } from "../src/fresh.js";
import type { Finding } from "../src/index.js";
import { element } from "./element.js";
import { approvalRow, evidenceRows, nodeLimits, section, signedSection, table, type Row } from "./report.js";

const twins = "That its carrier has not used this number for another bill, in the clear or under another number key.";

/** Who held a dossier's bill when, and what is left open. */
export function dossierSections(finding: Finding): HTMLElement[] {
  const { certified, last } = finding;
  const rows = evidenceRows(last);
  if (certified && last.entry.kind === "write") {
    rows.unshift(["reference", last.entry.reference], ...last.entry.facts.map(({ name, value }): Row => [name, value]));
  }
  if (finding.sealedId)
    rows.unshift(["sealed id", `${finding.sealedId}, which this dossier's key proves to be ${finding.bill}`]);
  const limits = [
    `What has happened since ${timeText(finding.time)}.`,
    "That its sender is the holder. Any earlier holder can make a dossier too.",
    "That what the document says is true. The ledger never saw its contents.",
    ...(finding.sealedId ? [twins] : []),
    ...nodeLimits(last),
  ];
  return [
    section("The document", element("p", "", saveLink(finding.document)), table(rows)),
    section("Who held it when", table(finding.history.map(historyRow))),
    section("What is not proved", element("ul", "", ...limits.map((limit) => element("li", "", limit)))),
    signedSection(last),
  ];
}

function historyRow({ entry, holder, position }: Finding["history"][number]): Row {
  const details = [
    `${entry.event}${entry.issued ? ` of ${entry.document}` : ""} by ${entry.member}${entry.inNameOf ? ` in the name of ${entry.inNameOf}` : ""}`,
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
