// A form that is filled in twice makes two writes, and the ledger saves both if they name no version, as two presentations do.
// So the tabs of a browser take turns to store a write, and tell each other of it.
import type { About } from "./api";
import { isReadable, keep, requireSecureContext, senderOf, unfinished, type Write } from "./unfinished";

const otherTabs = new BroadcastChannel("tidewater-writes");

const stepOf = (sender: string, path: string, body: Write["body"]) => JSON.stringify([sender, path, body.id, body.drawing, body.version, body.for]);

/** Rivals watches for other writes of one step of one document, while that step's dialog is open. */
export class Rivals {
  /** step is undefined for an issue, which its number makes unique. */
  private readonly step?: string;
  private sentElsewhere = false;

  constructor(
    private readonly about: About,
    path: string,
    private readonly given: Write["body"],
    dialog: HTMLDialogElement,
  ) {
    if (given.id) this.step = stepOf(senderOf(about), path, given);
    const hear = ({ data }: MessageEvent) => (this.sentElsewhere ||= data === this.step);
    otherTabs.addEventListener("message", hear);
    dialog.addEventListener("close", () => otherTabs.removeEventListener("message", hear));
  }

  /** unfinished returns a write of the step whose end its sender has not seen. */
  async unfinished(): Promise<Write | undefined> {
    const stored = this.step ? await unfinished(this.about) : [];
    const fixedPart = (body: Write["body"]) => ({ ...body, drawing: this.given.drawing && body.drawing }); // a presentation's is typed in
    return stored.filter(isReadable).find(({ sender, path, body, instruction }) => !instruction && stepOf(sender, path, fixedPart(body)) === this.step);
  }

  /** keepUnlessBeaten stores a new write, which may then be sent, or else returns what has come first. */
  async keepUnlessBeaten(write: Write): Promise<Write | "sent elsewhere" | undefined> {
    requireSecureContext();
    return navigator.locks.request("tidewater-writes", async () => {
      const first = (await this.unfinished()) ?? (this.sentElsewhere ? "sent elsewhere" : undefined);
      if (first) return first;
      await keep(write);
      if (this.step) otherTabs.postMessage(this.step);
      return undefined;
    });
  }
}
