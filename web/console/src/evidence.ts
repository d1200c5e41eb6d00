// What ties a document's content to the ledger: the receipt that has its salt, and a bill's dossier.
import { type CheckedBill, type Event, type IssuedReceipt, type NamedFile, post, type Receipt } from "./api";
import { Dialog } from "./dialog";
import { button, type Content, download, explain, facts, fill, h, notice } from "./dom";
import { file, files, receiptFile } from "./fields";
import { billFacts, documentLink } from "./particulars";
import { stateBadge } from "./standing";
import { moment, stateName } from "./words";

export const saltAdvice = () =>
  notice("info", "Keep this receipt with the document.", "It holds the salt, without which nobody can check the document. Give it only to those who may read that.");

const fileName = (kind: string, id: string) => `${kind}-${id.replace(/[^\w-]/g, "-")}.json`;

export function dossierButton(id: string, parts: object): Content {
  const trouble = h("div", { class: "stack whole", role: "alert" });
  const pack = () =>
    post("bills/dossier", parts).then(
      (dossier) => (fill(trouble), download(fileName("dossier", id), dossier)),
      (error: unknown) => fill(trouble, explain(error)),
    );
  return [button("Download the dossier", "", pack), trouble];
}

/** newBillRow offers the evidence of one new bill of a replacement. Each has a salt, and so a receipt, of its own. */
export function newBillRow({ id, receipt }: IssuedReceipt, file?: NamedFile): Content {
  const save = button("Download its receipt", "", () => download(fileName("receipt", id), receipt));
  return h("div", { class: "row", role: "group", "aria-label": id }, h("span", "grow", documentLink("bill", id)), save, file && dossierButton(id, { file, receipt }));
}

const documentFields = [file("The dossier, or the document", { required: true }), receiptFile("The receipt of its issue", { hint: "A dossier needs none." })];

/** certifiedDossierButton packs a bill's document with a certification that is saved. Only such a dossier can show good title offline. */
export function certifiedDossierButton(id: string, certification: number): Content {
  return button("Make a dossier with it…", "", () => {
    const dialog = new Dialog(`Make a certified dossier: ${id}`);
    void dialog.ask(documentFields, "Download the dossier", async (parts) => {
      download(fileName("dossier", id), await post("bills/dossier", { ...parts, certification }));
      dialog.element.close();
    });
  });
}

/** checkDocument asks whether a file is the live document of one bill, and offers its dossier. */
export function checkDocument(id: string): void {
  const dialog = new Dialog(`Check a document: ${id}`);
  void dialog.ask(documentFields, "Check", async (parts, back) => {
    const { verdict, lock, live, state, bill } = await post<CheckedBill>("bills/check", { ...parts, id });
    const again = [dialog.closer("Close"), button("Back", "", back)];
    if (verdict === "other-bill") return dialog.show(notice("bad", "This is not the document of this bill."), h("p", "", "It belongs to ", documentLink("bill", bill.id)), h("div", "row", again));
    dialog.show(
      verdict === "good-title" && notice("title", "This is the bill's live document.", `The bill was free at ${moment(Date.now())}. See below whose it was.`),
      verdict === "locked" && notice("warn", "The bill is not free.", `This is its live document, but it is ${lock === "taken" ? "sold, and awaits payment" : lock}.`),
      verdict === "wrapped" && notice("warn", "Only a part of this file is proved.", 'The bill is the "document" inside it. Anyone may have written the rest, so read and check that document alone.'),
      verdict === "unreadable" && notice("warn", "The bill is sealed, and we cannot read all of it.", "So nothing shows good title. Ask its holder for a dossier, which has its key."),
      verdict === "not-live" && notice("bad", "This document is no longer live.", `It is ${stateName(state).toLowerCase()}.`),
      live && facts({ State: stateBadge(state), ...billFacts(bill, bill.offer_lapsed) }),
      h("div", "row", again, dossierButton(id, parts)),
    );
  });
}

/** recoverSalt fetches the receipt of one of the member's own events again, with the salt of its document. */
export function recoverSalt({ position, kind, event, details }: Event): void {
  const dialog = new Dialog("Get the receipt with its salt");
  void dialog.ask([files("The event's document", { required: true, hint: "The salt follows from it, and from your member's secret. Of a presentation, choose all its files, and of a replacement, one new bill's." })], "Get the receipt", async (values) => {
    const receipt = await post<Receipt>("proofs/salted", { ...values, position });
    const save = button("Download the receipt", "primary", () => download(`receipt-${position}.json`, receipt));
    const bill = event === "replace" ? `successor of ${details?.document}` : kind === "bill" && event === "issue" && details?.document;
    dialog.show(saltAdvice(), h("div", "row", dialog.closer("Close"), save, bill && dossierButton(bill, { ...values, receipt })));
  });
}
