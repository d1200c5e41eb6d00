// One write's way from its form, through its preview and its signature, to its receipt.
import { type About, Failure, post, type Preview, type Saved, session, Unsendable } from "./api";
import { Dialog } from "./dialog";
import { address, button, type Content, download, explain, fill, h, link, notice, quiet } from "./dom";
import { effects } from "./effects";
import { type EventForm, eventForms } from "./events";
import { dossierButton, saltAdvice } from "./evidence";
import { Rivals } from "./tabs";
import { forget, isReadable, keep, type Label, senderOf, unfinished, type Write } from "./unfinished";
import { count, moment, sentence } from "./words";

const randomText = () => Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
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

/** unfinishedWrites lists the writes whose end their sender has not seen. */
export function unfinishedWrites(about: About, left: AbortSignal): HTMLElement {
  const list = h("div", "stack");
  const row = (write: Write) => {
    const lead = write.instruction ? "Filed for approval. Collect its receipt once it is approved." : "You have not seen how this write ended.";
    const resume = button("Find out", "small", () => new Signing(about, new Dialog(write.title), write).resume());
    return h("div", { class: `notice row spread ${write.instruction ? "info" : "warn"}`, "data-key": write.id }, h("p", "grow", h("strong", "", lead), " ", sentence(write.description ?? "")), resume);
  };
  const unreadableRow = (label: Label) => {
    const lead = h("strong", "", "A write under an earlier token of this name may have been saved.");
    const text = h("p", "grow", lead, ` ${label.title}. Look at the document's timeline and at Approvals before you make it anew.`);
    return h("div", { class: "notice row spread warn", "data-key": label.id }, text, button("Forget it", "small", () => forget(label).then(draw, draw)));
  };
  const draw = async (): Promise<void> => fill(list, (await unfinished(about)).map((write) => (isReadable(write) ? row(write) : unreadableRow(write))));
  session.addEventListener("written", draw, { signal: left });
  void draw();
  return list;
}

class Signing {
  /** unsettled is true while the write may be saved without its sender knowing, or owes its sender a salt. */
  private unsettled = false;
  private inPlaceOfAnother = false;

  constructor(
    private readonly about: About,
    private readonly dialog: Dialog,
    private readonly write: Write,
    /** rivals is set until the write has been stored. */
    private rivals?: Rivals,
  ) {}

  private async forgetIfSettled(): Promise<void> {
    if (!this.unsettled) await Promise.allSettled([forget(this.write)]); // one that stays is only asked about again
  }

  private readonly closed = async () => {
    await this.forgetIfSettled();
    session.dispatchEvent(new Event("written"));
  };

  /** resume finds out what has become of a stored write. It sends it unasked only to fetch its receipt. */
  async resume(): Promise<void> {
    this.unsettled = true;
    this.dialog.element.addEventListener("close", this.closed);
    this.dialog.show(quiet("Asking the gateway…"));
    await this.review().catch((error: unknown) => this.showFailure(error, () => this.resume()));
  }

  resumeInPlaceOfAnother(): Promise<void> {
    this.inPlaceOfAnother = true;
    return this.resume();
  }

  /** review shows the preview. If the clerk has agreed to file the write, it sends it, unless that would now do more than file it. */
  async review(back?: () => void, agreedToFile = false): Promise<void> {
    const { about, dialog, write } = this;
    const preview = await post<Preview>(`preview/${write.path}`, write.body, write.ref);
    write.description = preview.description;
    if (!dialog.element.open) return;
    if (preview.duplicate || (agreedToFile && preview.needs_approval)) return this.send(preview);
    const { bills, expiry } = preview.details;
    if (write.body.bills && bills) { // so that the bills which are presented are those that were shown
      Object.assign(write.body, { bills: bills.map(({ id }) => id), bill_versions: bills.map(({ version }) => version) });
    }
    const caution = eventForms[preview.event]?.caution;
    dialog.show(
      this.unsettled && notice("warn", "You sent this before, and it is not saved so far.", "Sending it again is safe: it is saved once."),
      this.description(),
      preview.needs_approval && notice("info", "It needs a second key.", "Signing only files it. Nothing below happens until a colleague approves it."),
      agreedToFile && notice("warn", "It no longer needs a second key.", "Your member's controls have changed. If you sign it now, it takes effect at once."),
      effects(preview),
      !!expiry && expiry < Date.now() && notice("warn", "Its last day is past.", `Under these terms the credit expired on ${moment(expiry)}.`),
      caution && notice("warn", "Caution.", caution),
      quiet(`Key ${about.key} of ${about.name} will sign this. Every member can read it, and it cannot be removed.`),
      buttons(
        dialog.closer(this.unsettled ? "Close" : "Cancel"),
        back && button("Back", "", back),
        this.unsettled && this.forgetter(),
        button(preview.needs_approval ? "Sign and file" : "Sign and send", "primary", () => this.sign(preview)),
      ),
    );
  }

  private description(): Content {
    const earlier = this.inPlaceOfAnother && notice("warn", "This is an earlier write, whose end you had not seen.", "Nothing new has been sent. For a new write, finish this one, and press the step again.");
    return [earlier, h("p", "lead", sentence(this.write.description ?? ""))];
  }

  private forgetter(): Content {
    const { dialog } = this;
    const confirm = () => {
      this.unsettled = false;
      dialog.element.close();
    };
    const warning = notice("warn", "This only removes it from this browser.", "It may still be saved or approved. Look at the document's timeline and at Approvals before you make the write anew.");
    return button("Forget it…", "", () => dialog.show(this.description(), warning, buttons(dialog.closer("Keep it"), button("Forget it", "", confirm))));
  }

  private async sign(preview: Preview): Promise<void> {
    if (!preview.needs_approval) return this.send(preview);
    this.dialog.show(this.description(), quiet("Asking the gateway…"));
    await this.review(undefined, true).catch((error: unknown) => this.showFailure(error, () => this.sign(preview)));
  }

  private async send(preview: Preview): Promise<void> {
    const { dialog, write } = this;
    const wasUnsettled = this.unsettled;
    this.unsettled = true;
    dialog.element.addEventListener("close", this.closed);
    dialog.show(this.description(), quiet("Waiting for the receipt…"));
    try {
      const first = await (this.rivals && !preview.duplicate ? this.rivals.keepUnlessBeaten(write) : keep(write));
      if (first) return await this.giveWayTo(first);
      this.rivals = undefined;
      // The member may lift its demand while this is on its way, and the clerk has agreed only to file it.
      const body = preview.needs_approval ? { ...write.body, for_approval: true } : write.body;
      const saved = await post<Saved>(write.path, body, write.ref);
      if (!dialog.element.open) return;
      this.unsettled = false;
      this.showSaved(saved, preview);
      if (!saved.receipt.salt) void this.forgetIfSettled();
    } catch (error) {
      this.unsettled = wasUnsettled || !(error instanceof Unsendable);
      await this.showFailure(error, () => this.sign(preview));
    }
  }

  private async giveWayTo(first: Write | "sent elsewhere"): Promise<void> {
    const { about, dialog } = this;
    this.unsettled = false;
    if (first !== "sent elsewhere") return new Signing(about, dialog, first).resumeInPlaceOfAnother();
    const advice = "Another tab has sent this step since you began it here. Look at the document's timeline and at Approvals before you make it anew.";
    dialog.show(this.description(), notice("warn", "Nothing was sent.", advice), buttons(dialog.closer("Close")));
  }

  /** showSaved goes by the saved entry. The preview's may have had another claim, or another approver. */
  private showSaved(saved: Saved, { event, duplicate, details }: Preview): void {
    this.write.description = saved.description;
    const approver = saved.approval?.approved_by;
    const { position, receipt, id = "" } = saved;
    const kind = event.split(".")[0] ?? "";
    const hasPage = (kind === "bill" || kind === "credit") && this.write.body.id !== id;
    this.dialog.show(
      this.description(),
      notice("good", duplicate ? "It was saved before, and only once." : "Saved.", `It is at position ${count(position)}, of ${moment(saved.time)}, and its receipt has been verified.`),
      saved.claim?.version !== details.claim?.version && notice("warn", "The bill has changed since your preview.", "The receipt certifies what is said above."),
      this.write.path === "instructions/approve" && approver !== this.about.key && notice("warn", "Your key did not approve it.", `Key ${approver} had done so first.`),
      saved.void && notice("bad", "This bill has been voided since.", "It stays void."),
      saved.late && notice("warn", "The drawing was presented after the credit's expiry."),
      receipt.salt && saltAdvice(),
      buttons(
        this.dialog.closer("Close"),
        button("Download the receipt", "primary", () => (download(`receipt-${position}.json`, receipt), this.forgetIfSettled())),
        event === "bill.issue" && receipt.salt && dossierButton(id, { file: this.write.body.file, receipt }),
        hasPage && link(address("document", { kind, id }), `Open the ${kind}`),
      ),
    );
  }

  private async showFailure(error: unknown, again: () => void): Promise<void> {
    const { dialog, write } = this;
    const problem = error instanceof Failure ? error.problem : undefined;
    if (problem?.rule === "awaiting-approval") {
      write.instruction = problem.instruction;
      this.unsettled = "file" in write.body;
      if (this.unsettled) await Promise.allSettled([keep(write)]); // it is stored already, and this only changes its wording
      const collect = this.unsettled && quiet("This browser keeps the write and its document, so that you can collect the receipt with its salt afterwards.");
      return dialog.show(this.description(), explain(error), collect, buttons(dialog.closer("Close"), this.unsettled && this.forgetter()));
    }
    // Only these answers hold for every copy of the write, and a browser or a proxy may have sent a copy unasked.
    const isFinal = problem?.status === 409 || problem?.status === 422 || problem?.rule === "instruction-cancelled";
    this.unsettled &&= !isFinal;
    if (isFinal && dialog.element.open) void this.forgetIfSettled();
    dialog.show(
      this.description(),
      explain(error),
      this.unsettled ? notice("warn", "There is no final answer, so it may be saved.", "Trying again is safe: it is saved once. If you close this, the console will remind you of it.") : quiet("It is not saved."),
      buttons(dialog.closer("Close"), this.unsettled && this.forgetter(), !isFinal && button("Try again", "primary", again)),
    );
  }
}
