// Takes the files, and verifies again whenever one changes.

import { checkFresh } from "../src/fresh.js";
import { type Inputs, Invalid, isDossier, readGenesis, verify, verifyDossier } from "../src/index.js";
import { judgeCertification } from "../src/title.js";
import { dossierSections } from "./dossier.js";
import { element } from "./element.js";
import { ledgerSection, provedSections, ruled, validVerdict, verdict, wrappedVerdict } from "./report.js";
import { Slot, Unreadable } from "./slot.js";
import { judged } from "./title.js";

const result = document.getElementById("result")!;

const slots = [
  new Slot("genesis", "Genesis", "genesis.json, from the founders. It is the one file that you trust.", refresh),
  new Slot("receipt", "Receipt or dossier", "The file that you were sent. A dossier holds its own document.", refresh),
  new Slot("document", "Document (optional)", "The bill, credit or other file that came with it.", refresh),
  new Slot("anchor", "Anchor (optional)", "A checkpoint that you have pinned, or a receipt that you trust.", refresh),
  new Slot("proof", "Consistency proof (optional)", "Needed if the receipt is older than the anchor.", refresh),
  new Slot("order", "Recovery order (optional)", "Needed if the members have recovered the ledger.", refresh),
];

function textField(id: string, title: string, hint: string): HTMLInputElement {
  const input = Object.assign(element("input", ""), { id, type: "text", spellcheck: false });
  const label = element("label", "", element("strong", "", title), element("small", "", hint), input);
  document.getElementById("files")!.append(element("section", "typed", label));
  input.addEventListener("input", refresh);
  return input;
}

const fingerprint = textField(
  "fingerprint",
  "The order's fingerprint",
  "Get it from a member that you trust, and not from the receipt's sender.",
);
const billId = textField(
  "bill",
  "The bill that you ask about",
  "As carrier/number. Good title needs it, and one of the next two.",
);
const reference = textField(
  "ref",
  "Your reference (optional)",
  "Make one up, and have the sender certify the bill under it. The answer then cannot be older.",
);
const minutes = textField("max-age", "Greatest age, in minutes (optional)", "By this computer's clock.");
document.getElementById("files")!.addEventListener("submit", (event) => event.preventDefault());

let latestRun = 0;

/** Throws once the entry under the present verdict has grown too old. */
let checkAge = () => {};

/** The old verdict goes at once, and only the latest run may show one, so a verdict never outlives its files. */
async function refresh(): Promise<void> {
  const run = ++latestRun;
  result.replaceChildren(verdict("busy", "Checking…", ""));
  const sections = await judge(run).catch((error: unknown) => [rejection(error)]);
  if (run !== latestRun) return;
  result.replaceChildren(...sections);
  await watch(run);
}

/** Takes a run's verdict away once it is too old, or one of its files changes on the disk, of which no event tells. */
async function watch(run: number): Promise<void> {
  try {
    while (run === latestRun) {
      await Promise.all(slots.map((slot) => slot.read(1)));
      checkAge();
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  } catch (error) {
    if (run === latestRun) result.replaceChildren(rejection(error));
  }
}

async function judge(run: number): Promise<HTMLElement[]> {
  const [genesisFile, receipt, document, anchor, proof, orderFile] = await Promise.all(
    slots.map((slot) => slot.read()),
  );
  if (run !== latestRun) return [];
  checkAge = () => {};
  const order = orderFile && { file: orderFile, fingerprint: fingerprint.value };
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
  const bill = billId.value.trim().replace(/^[\w -]*\//, (carrier) => carrier.toLowerCase()) || undefined;
  const ref = reference.value.trim() || undefined;
  const maxAge = minutes.value.trim() ? Number(minutes.value) * 60_000 : undefined;
  if (maxAge !== undefined && !(maxAge > 0 && Number.isFinite(maxAge))) {
    return [verdict("undecided", "No verdict", "The greatest age must be a number above 0, such as 5.")];
  }
  const inputs = { ledger: genesis.ledger, receipt, document, anchor, proof, order, bill, ref, maxAge };
  return [...(isDossier(receipt) ? judgeDossier : judgeReceipt)(inputs), ledgerSection(genesis)];
}

function judgeDossier({ receipt, proof, ...inputs }: Inputs): HTMLElement[] {
  if (proof)
    return [verdict("undecided", "No verdict", "A dossier has many checkpoints, so remove the consistency proof.")];
  try {
    const [headline, finding] = judged(() => verifyDossier({ ...inputs, dossier: receipt }));
    checkAge = () => checkFresh(finding.last.entry, inputs);
    return [headline, ...dossierSections(finding)];
  } catch (error) {
    const isOld = error instanceof Invalid && error.reason === "needs-proof";
    return [
      isOld
        ? verdict("undecided", "Not proved", "The dossier is older than the anchor. Ask for a new one.")
        : rejection(error),
    ];
  }
}

function judgeReceipt(inputs: Inputs): HTMLElement[] {
  const isProofUnused = inputs.proof && !inputs.anchor;
  if (isProofUnused) inputs = { ...inputs, proof: undefined };
  const undemanding = { ...inputs, bill: undefined, ref: undefined, maxAge: undefined };
  try {
    const proved = verify(undemanding);
    const lacksAnchor = () =>
      verdict(
        "undecided",
        "The receipt is valid, but the consistency proof was not checked",
        "Such a proof joins a receipt to an anchor. Add the anchor, or remove the proof.",
      );
    const certifies = proved.entry.kind === "write" && proved.entry.certified;
    const headline = certifies ? judged(() => judgeCertification(proved, inputs))[0] : validVerdict(verify(inputs));
    checkAge = () => checkFresh(proved.entry, inputs);
    return [isProofUnused ? lacksAnchor() : headline, ...provedSections(proved)];
  } catch (error) {
    const isTrue = error instanceof Invalid && ["not-compared", "wrapped", "unreadable"].includes(error.reason);
    return [rejection(error), ...(isTrue ? provedSections(verify({ ...undemanding, document: undefined })) : [])];
  }
}

/** A fault in the genesis, the anchor, the order or the proof says nothing against the receipt. */
function headline({ reason, subject, isOtherKind }: Invalid): [tone: "invalid" | "undecided", title: string] {
  if (reason === "document") return ["invalid", "The document does not match"];
  if (reason === "not-live") return ["invalid", "Not valid: the bill is not live"];
  if (reason === "other-bill") return ["invalid", "Not valid: another bill"];
  if (reason === "unreadable") return ["undecided", "Sealed, and not readable"];
  if (reason === "needs-bill") return ["undecided", "No verdict"];
  if (reason === "stale") return ["invalid", "Not valid: not fresh"];
  if (reason === "not-compared") return ["undecided", "The receipt is valid, but the document was not compared"];
  if (reason === "void" && subject === "the receipt") return ["invalid", "Void"];
  if (reason.startsWith("needs-") || subject === "the consistency proof") return ["undecided", "Not proved"];
  return isOtherKind || ["the genesis", "the anchor", "the recovery order"].includes(subject ?? "")
    ? ["undecided", "No verdict"]
    : ["invalid", "Not valid"];
}

function rejection(error: unknown): HTMLElement {
  if (error instanceof Unreadable) return verdict("undecided", "No verdict", error.message);
  if (!(error instanceof Invalid)) {
    return verdict("undecided", "No verdict", `The files could not be checked. Choose them again. (${String(error)})`);
  }
  if (error.reason === "wrapped") return wrappedVerdict();
  const sentence = `${error.message.charAt(0).toUpperCase()}${error.message.slice(1)}.`;
  return ruled(verdict(...headline(error), sentence), error.reason);
}

// A file dropped beside the slots must neither replace the page, nor seem to have got the verdict that is shown.
window.addEventListener("dragover", (drag) => drag.preventDefault());
window.addEventListener("drop", (drop) => {
  if (drop.defaultPrevented || (drop.target instanceof HTMLInputElement && !drop.dataTransfer?.files.length)) return;
  drop.preventDefault();
  latestRun++;
  result.replaceChildren(
    verdict("undecided", "No verdict", "That was dropped beside the boxes. Drop it on the one where it belongs."),
  );
});

void refresh();
