// Takes the files, and verifies again whenever one changes.

import { Invalid, maxDocumentBytes, readGenesis, verify } from "../src/index.js";
import { element, visible } from "./element.js";
import { ledgerSection, provedSections, verdict } from "./report.js";

const result = document.getElementById("result")!;

const slots = {
  genesis: slot("genesis", "Genesis", "genesis.json, from the founders. It is the one file that you trust."),
  receipt: slot("receipt", "Receipt", "The receipt that you were sent."),
  document: slot("document", "Document (optional)", "The bill, credit or other file that came with it."),
  anchor: slot("anchor", "Anchor (optional)", "A checkpoint that you have pinned, or a receipt that you trust."),
  proof: slot("proof", "Consistency proof (optional)", "Needed if the receipt is older than the anchor."),
};

function slot(id: string, title: string, hint: string): HTMLInputElement {
  const input = Object.assign(element("input", ""), { id, type: "file" });
  const chosen = element("span", "chosen");
  const remove = Object.assign(element("button", "", "Remove"), { type: "button", ariaLabel: `Remove the ${id}` });
  const label = element("label", "", element("strong", "", title), element("small", "", hint), chosen, input);
  document.getElementById("files")!.append(element("div", "slot", label, remove));

  const showChoice = () => {
    const file = input.files?.[0];
    chosen.textContent = file ? visible(file.name) : "Drop a file here, or choose one";
    remove.hidden = !file;
  };
  input.addEventListener("change", () => {
    showChoice();
    void refresh();
  });
  remove.addEventListener("click", () => {
    input.value = "";
    input.dispatchEvent(new Event("change"));
    input.focus();
  });
  showChoice();
  return input;
}

let latestRun = 0;

/** The old verdict goes at once, and only the latest run may show one, so a verdict never outlives its files. */
async function refresh(): Promise<void> {
  const run = ++latestRun;
  result.replaceChildren(verdict("busy", "Checking…", ""));
  const sections = await judge().catch((error: unknown) => [rejection(error)]);
  if (run === latestRun) result.replaceChildren(...sections);
}

async function judge(): Promise<HTMLElement[]> {
  const [genesisFile, receipt, document, anchor, proof] = await Promise.all(
    [slots.genesis, slots.receipt, slots.document, slots.anchor, slots.proof].map(contents),
  );
  if (!genesisFile) {
    return [verdict("waiting", `Add the genesis${receipt ? "" : " and a receipt"}`, "Nothing has been checked yet.")];
  }
  const genesis = readGenesis(genesisFile);
  if (!receipt) {
    return [
      verdict("waiting", "Add a receipt", "Every founder named in the genesis has signed it."),
      ledgerSection(genesis),
    ];
  }
  try {
    const proved = verify({ ledger: genesis.ledger, receipt, document, anchor, proof });
    return [...provedSections(proved), ledgerSection(genesis)];
  } catch (error) {
    return [rejection(error), ledgerSection(genesis)];
  }
}

/** Reads one byte past the largest limit: enough for a huge file to be refused without filling the memory. */
async function contents(input: HTMLInputElement): Promise<Uint8Array | undefined> {
  const file = input.files?.[0];
  return file && new Uint8Array(await file.slice(0, maxDocumentBytes + 1).arrayBuffer());
}

function rejection(error: unknown): HTMLElement {
  if (!(error instanceof Invalid)) {
    return verdict("undecided", "No verdict", `The files could not be checked. Choose them again. (${String(error)})`);
  }
  const sentence = `${error.message.charAt(0).toUpperCase()}${error.message.slice(1)}.`;
  const title = {
    document: "The document does not match",
    "not-compared": "The receipt is valid, but the document was not compared",
    "needs-proof": "Not proved",
  }[error.reason as string];
  const section = verdict(error.reason === "not-compared" ? "undecided" : "invalid", title ?? "Not valid", sentence);
  section.append(element("small", "", `Rule: ${error.reason}`));
  return section;
}

// A file dropped beside the slots would otherwise replace the page, and the files already chosen would be lost.
for (const type of ["dragover", "drop"]) {
  window.addEventListener(type, (event) => {
    if (!(event.target instanceof HTMLInputElement)) event.preventDefault();
  });
}

void refresh();
