// A dialog lies outside the page's live part, so that a redraw cannot move another document under the pointer.
import { get, type Roster } from "./api";
import { button, type Content, explain, fill, form, h, markFocus, quiet } from "./dom";
import type { Field } from "./fields";

export class Dialog {
  readonly element: HTMLDialogElement;
  private readonly heading: HTMLElement;
  private readonly body = h("div", { class: "stack", "aria-live": "polite" });

  constructor(title: string) {
    this.heading = h("h2", { tabindex: "-1" }, title);
    this.element = h("dialog", { class: "card", "aria-label": title }, h("div", "stack", this.heading, this.body));
    // The second half of a double click must not press whatever the first has put under the pointer.
    this.element.addEventListener("click", (click) => click.detail > 1 && click.target instanceof HTMLButtonElement && (click.preventDefault(), click.stopPropagation()), true);
    // A link to the page behind the dialog changes no address.
    this.element.addEventListener("click", (click) => click.target instanceof HTMLAnchorElement && click.target.href === location.href && this.element.close());
    const [refocus, open] = [markFocus(), new AbortController()];
    addEventListener("hashchange", () => this.element.close(), { signal: open.signal });
    this.element.addEventListener("close", () => {
      open.abort();
      this.element.remove();
      refocus();
    });
    document.body.append(this.element);
    this.element.showModal();
  }

  /** show replaces the content. The focus goes to the heading, so that a key which is held down or pressed twice signs nothing. */
  show(...content: Content[]): void {
    fill(this.body, content);
    this.heading.focus();
  }

  closer(label: string): HTMLButtonElement {
    return button(label, "", () => this.element.close());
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
        await use(Object.assign({}, ...(await Promise.all(controls.map((control) => control.read())))), () => this.show(sheet));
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
