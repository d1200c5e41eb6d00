// One write's way from its form, through its preview and its signature, to its receipt.
import { type About, Failure, filesOf, post, type Preview, type Saved, session } from "./api";
import { Dialog } from "./dialog";
import { address, button, type Content, download, explain, h, link, notice, quiet } from "./dom";
import { effects } from "./effects";
import { type EventForm, eventForms } from "./events";
import { certifiedDossierButton, dossierButton, newBillRow, saltAdvice } from "./evidence";
import { Rivals } from "./tabs";
import { forget, keep, senderOf, type Write } from "./unfinished";
import { count, moment, plural, sentence } from "./words";

const randomText = () => Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
const sealedReaders = "Every member sees the step and the members that it names, but the document's number and customers are sealed. It";
const buttons = (...content: Content[]) => h("div", "row", content);

/** begin opens the form of an event. given is the part of its body that the page has fixed, such as the version that it shows. */
export async function begin(about: About, event: string, { label, fields }: EventForm, given: Record<string, unknown>): Promise<void> {
  const [path, subject] = [event.replace(".", "s/"), given.id ?? given.number];
  const title = subject ? `${label}: ${given.drawing ? `drawing ${given.drawing} of ` : ""}${subject}` : label;
  const dialog = new Dialog(title);
  // A note or a drawing that is filled in again is a new write, so one whose end is not known comes first.
  const rivals = new Rivals(about, path, given, dialog.element);
  const earlier = await rivals.unfinished();
  if (earlier) return new Signing(about, dialog, earlier).resumeInPlaceOfAnother();

  async function review({ ref, ...values }: Record<string, unknown>, back?: () => void): Promise<void> {
    const id = randomText();
    await new Signing(about, dialog, { id, sender: senderOf(about), title, path, body: { ...values, ...given }, ref: String(ref ?? id) }, rivals).review(back);
  }
  if (fields.length > 0) return dialog.ask(fields, "Review", review);
  dialog.show(quiet("Asking the gateway…"));
  return review({}).catch((error: unknown) => dialog.show(explain(error), buttons(dialog.closer("Close"))));
}

/**
 * Signing takes one write from its preview to its end. It stores the write before it sends it, and no answer removes it from the store.
 * Only the clerk does, by a press on the screen that shows the end.
 */
export class Signing {
  /** stored is true once the write may have been sent. */
  private stored = false;
  private inPlaceOfAnother = false;

  constructor(
    private readonly about: About,
    private readonly dialog: Dialog,
    private readonly write: Write,
    /** rivals is set until the write has been stored. */
    private rivals?: Rivals,
  ) {
    dialog.element.addEventListener("close", () => this.stored && session.dispatchEvent(new Event("written")));
  }

  private readonly forget = () => void Promise.allSettled([forget(this.write)]); // one that stays is only asked about again

  /** resume finds out what has become of a stored write. It sends it unasked only to fetch its receipt. */
  async resume(): Promise<void> {
    this.stored = true;
    this.dialog.show(quiet("Asking the gateway…"));
    await this.review().catch((error: unknown) => this.showFailure(error, () => this.resume()));
  }

  resumeInPlaceOfAnother(): Promise<void> {
    this.inPlaceOfAnother = true;
    return this.resume();
  }

  /** review shows the preview. */
  async review(back?: () => void): Promise<void> {
    const { about, dialog, write } = this;
    const preview = await post<Preview>(`preview/${write.path}`, write.body, write.ref);
    write.description = preview.description;
    if (!dialog.element.open) return;
    if (preview.duplicate) return this.send(preview);
    const { bills, expiry } = preview.details;
    if (write.path === "credits/present" && bills) { // so that the bills which are presented are those that were shown
      Object.assign(write.body, { bills: bills.map(({ id }) => id), bill_versions: bills.map(({ version }) => version) });
    }
    const files = filesOf(write.body).map(({ name }) => name);
    // The member may lift its demand at any time, and the clerk agrees only to file the write.
    if (preview.needs_approval) write.body.for_approval = true;
    const caution = eventForms.get(preview.event)?.caution;
    dialog.show(
      this.earlier(),
      this.stored && notice("warn", "You sent this before, and it is not saved so far.", "Sending it again is safe: it is saved once."),
      this.description(),
      preview.needs_approval && notice("info", "It needs a second key.", "Signing only files it. Nothing below happens until a colleague approves it."),
      files.length > 0 && h("p", "", `With ${plural(files.length, "file")}: ${files.join(", ")}.`),
      effects(preview),
      !!expiry && expiry < Date.now() && notice("warn", "Its last day is past.", `Under these terms the credit expired on ${moment(expiry)}.`),
      write.path.endsWith("/grant") && notice("warn", `This gives ${write.body.to} the key, for good.`, "It can then read the document's number, customers and references, also those to come."),
      preview.unreadable && notice("warn", "It is sealed, and we cannot read all of it.", "Each ~S… only stands for a customer or a drawing."),
      preview.event === "bill.certify" && preview.sealed_id && notice("warn", "Every member can read the reference.", "It is not sealed, so it should name no customer and no bill."),
      caution && notice("warn", "Caution.", caution),
      quiet(`Key ${about.key} of ${about.name} will sign this. ${preview.sealed_id ? sealedReaders : "Every member can read it, and it"} cannot be removed.`),
      buttons(
        dialog.closer(this.stored ? "Close" : "Cancel"),
        back && button("Back", "", back),
        this.stored && this.forgetter(),
        button(preview.needs_approval ? "Sign and file" : "Sign and send", "primary", () => this.send(preview)),
      ),
    );
  }

  private earlier(): Content {
    return this.inPlaceOfAnother && notice("warn", "This is an earlier write, whose end you had not seen.", "Nothing new has been sent. For a new write, finish this one, and press the step again.");
  }

  private description(): Content {
    return h("p", "lead", sentence(this.write.description ?? ""));
  }

  private forgetter(): Content {
    const { dialog } = this;
    const warning = notice("warn", "This only removes it from this browser.", "It may still be saved or approved. Look at the document's timeline and at Approvals before you make the write anew.");
    const confirm = button("Forget it", "", () => (this.forget(), dialog.element.close()));
    return button("Forget it…", "", () => dialog.show(warning, this.description(), buttons(dialog.closer("Keep it"), confirm)));
  }

  private async send(preview: Preview): Promise<void> {
    const { dialog, write } = this;
    dialog.insist(quiet("Waiting for the answer…"), this.description());
    try {
      const first = await (this.rivals && !preview.duplicate ? this.rivals.keepUnlessBeaten(write) : keep(write));
      if (first) return await this.giveWayTo(first);
      [this.rivals, this.stored] = [undefined, true];
      this.showSaved(await post<Saved>(write.path, write.body, write.ref), preview);
    } catch (error) {
      this.showFailure(error, () => this.send(preview));
    }
  }

  private async giveWayTo(first: Write | "sent elsewhere"): Promise<void> {
    const { about, dialog } = this;
    if (first !== "sent elsewhere") return new Signing(about, dialog, first).resumeInPlaceOfAnother();
    const advice = "Another tab has sent this step since you began it here. Look at the document's timeline and at Approvals before you make it anew.";
    dialog.insist(notice("warn", "Nothing was sent.", advice), this.description(), buttons(dialog.closer("Close")));
  }

  /** showSaved goes by the answer. The preview may have had another claim or another approver, and a copy may have been saved since. */
  private showSaved(saved: Saved, { event, details }: Preview): void {
    const approver = saved.approval?.approved_by;
    const { position, receipt, duplicate, id = "" } = saved;
    const kind = event.split(".")[0] ?? "";
    const hasPage = (kind === "bill" || kind === "credit") && this.write.body.id !== id;
    const newBills = saved.issued?.filter((bill) => bill.receipt?.salt) ?? [];
    const certifies = event === "bill.certify";
    this.dialog.conclude(
      this.forget,
      this.earlier(),
      notice("fine", duplicate ? "It was saved before, and only once." : "Saved.", `It is at position ${count(position)}, of ${moment(saved.time)}, and its receipt has been verified.`),
      certifies && duplicate && notice("warn", "This says nothing of the bill today.", "The reference had been used, so this is its first certification. For a new one, give a new reference."),
      saved.claim?.version !== details.claim?.version && notice("warn", "The bill has changed since your preview.", "The receipt certifies what is said below."),
      this.write.path === "instructions/approve" && approver !== this.about.key && notice("warn", "Your key did not approve it.", `Key ${approver} had done so first.`),
      saved.void && notice("bad", "This bill has been voided since.", "It stays void."),
      saved.late && notice("warn", "The drawing was presented after the credit's expiry."),
      h("p", "lead", sentence(saved.description ?? "")),
      (receipt.salt || newBills.length > 0) && saltAdvice(),
      newBills.map((bill, index) => newBillRow(bill, this.write.path === "bills/replace" ? filesOf(this.write.body)[index] : undefined)),
      buttons(
        this.dialog.closer("Close"),
        newBills.length === 0 && button("Download the receipt", "primary", () => download(`receipt-${position}.json`, receipt)),
        event === "bill.issue" && receipt.salt && dossierButton(id, { file: this.write.body.file, receipt }),
        certifies && saved.claim && certifiedDossierButton(id, position),
        hasPage && link(address("document", { kind, id }), `Open the ${kind}`),
      ),
    );
  }

  private showFailure(error: unknown, again: () => void): void {
    const { dialog, write } = this;
    const problem = error instanceof Failure ? error.problem : undefined;
    const [cause, close] = [[this.earlier(), explain(error)], dialog.closer("Close")];
    if (problem?.rule === "awaiting-approval") {
      if (filesOf(write.body).length === 0) return dialog.conclude(this.forget, cause, this.description(), buttons(close));
      const collect = quiet("This browser keeps the write and its document, so that you can collect the receipt with its salt afterwards.");
      const keepAsFiled = () => void Promise.allSettled([keep({ ...write, instruction: problem.instruction })]); // one that stays unmarked is only asked about again
      return dialog.conclude(keepAsFiled, cause, this.description(), collect, buttons(close, this.forgetter()));
    }
    // Only these answers hold for every copy of the write, and a browser or a proxy may have sent a copy unasked.
    if (problem?.status === 409 || problem?.status === 422 || problem?.rule === "instruction-cancelled") {
      return dialog.conclude(this.forget, cause, quiet("It is not saved."), this.description(), buttons(close));
    }
    const doubt = notice("warn", "There is no final answer, so it may be saved.", "Trying again is safe: it is saved once. If you close this, the console will remind you of it.");
    dialog.insist(cause, this.stored ? doubt : quiet("It is not saved."), this.description(), buttons(close, this.stored && this.forgetter(), button("Try again", "primary", again)));
  }
}
