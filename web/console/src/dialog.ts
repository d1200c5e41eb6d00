// A dialog lies outside the page's live part, so that a redraw cannot move another document under the pointer.
import { get, type Roster } from "./api";
import { button, type Content, explain, fill, form, h, markFocus, quiet } from "./dom";
import { type Field, readAll } from "./fields";

export class Dialog {
  readonly element: HTMLDialogElement;
  private readonly heading: HTMLElement;
  private readonly body = h("div", { class: "stack", "aria-live": "polite" });
  /** insists is true while only the dialog's own buttons and links may close it. */
  private insists = false;

  constructor(title: string) {
    this.heading = h("h2", { tabindex: "-1" }, title);
    this.element = h("dialog", { class: "card", "aria-label": title }, h("div", "stack", this.heading, this.body));
    // The second half of a double click must not press whatever the first has put under the pointer.
    this.element.addEventListener("click", (click) => click.detail > 1 && click.target instanceof HTMLButtonElement && (click.preventDefault(), click.stopPropagation()), true);
    this.element.addEventListener("click", (click) => click.target instanceof HTMLAnchorElement && click.target.hash !== "" && this.element.close());
    const [refocus, open] = [markFocus(), new AbortController()];
    addEventListener("hashchange", () => this.insists || this.element.close(), { signal: open.signal });
    this.element.addEventListener("keydown", (key) => key.key === "Escape" && this.pointToButtons(key));
    this.element.addEventListener("cancel", (cancel) => this.pointToButtons(cancel));
    this.element.addEventListener("close", () => {
      open.abort();
      this.element.remove();
      refocus();
    });
    document.body.append(this.element);
    this.element.showModal();
  }

  /**
   * show replaces the content, and scrolls to its start, so whatever must be seen comes first.
   * The focus goes to the heading, so that a key which is held down or pressed twice signs nothing.
   */
  show(...content: Content[]): void {
    this.insists = false;
    fill(this.body, content);
    this.heading.focus();
    this.element.scrollTop = 0;
  }

  /** insist is show for a write that is on its way, or for its outcome. Escape may have been pressed before that was drawn, so it closes nothing. */
  insist(...content: Content[]): void {
    this.show(content);
    this.insists = true;
  }

  /** conclude shows how a write has ended. It calls seen once a button or link of that very content is pressed, which is the only sign that somebody has seen it. */
  conclude(seen: () => void, ...content: Content[]): void {
    const ending = h("div", "stack", content);
    ending.addEventListener("click", ({ target }) => (target instanceof HTMLButtonElement || target instanceof HTMLAnchorElement) && seen());
    this.insist(ending);
  }

  private pointToButtons(escape: Event): void {
    if (!this.insists) return;
    escape.preventDefault();
    this.body.querySelector<HTMLElement>(".closer")?.focus();
  }

  closer(label: string): HTMLButtonElement {
    return button(label, "closer", () => this.element.close());
  }

  /** ask shows a form, and gives its values to use. If that fails, the form stays as it was filled in, and says why. */
  async ask(fields: Field<unknown>[], label: string, use: (values: Record<string, unknown>, back: () => void) => Promise<void>): Promise<void> {
    this.show(quiet("Loading…"), h("div", "row", this.closer("Cancel")));
    const [roster] = await Promise.allSettled([get<Roster>("governance/roster")]);
    if (roster.status === "rejected") return this.show(explain(roster.reason), h("div", "row", this.closer("Close")));
    const controls = fields.map((field) => field(roster.value.members ?? []));
    const trouble = h("div", { class: "stack", role: "alert" });
    let busy = false;
    const submit = async () => {
      if (busy) return;
      busy = true;
      fill(trouble, quiet("Asking the gateway…"));
      try {
        await use(await readAll(controls), () => this.show(sheet));
        fill(trouble);
      } catch (error) {
        fill(trouble, explain(error, new Map(controls.map(({ name, label }) => [name, label]))));
        trouble.scrollIntoView({ block: "center" });
      }
      busy = false;
    };
    const sheet: HTMLElement = form("stack", submit, controls.map(({ content }) => content), trouble, h("div", "row", this.closer("Cancel"), h("button", "primary", label)));
    this.show(sheet);
  }
}
