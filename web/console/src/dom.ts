// The parts that pages are made of. A string only ever becomes a text node or an attribute's value, and
// the gateway's content security policy forbids the ways to make markup of one.
import { Failure, SignInFailure, Unsendable } from "./api";
import { inOrder, sentence } from "./words";

export type Content = Node | string | false | null | undefined | Content[];
/** Tone is a colour. Only "title" is green, and it is only for good title to a bill: a bank may pay on that colour. */
export type Tone = "title" | "fine" | "warn" | "bad" | "info" | "plain";

function nodesOf(content: Content): (Node | string)[] {
  if (Array.isArray(content)) return content.flatMap(nodesOf);
  return content ? [typeof content === "string" ? inOrder(content) : content] : [];
}

export function fill(element: Element, ...content: Content[]): void {
  element.replaceChildren(...nodesOf(content));
}

/**
 * markFocus returns a function that gives the focus back after a redraw. A control is known by its words and
 * by the data-key around it, so the focus never passes to the like control of another proposal.
 */
export function markFocus(): () => void {
  const identity = (control: Element) => JSON.stringify([control.closest("[data-key]")?.getAttribute("data-key"), control.getAttribute("href"), control.textContent]);
  const focused = document.activeElement?.closest("main :is(a, button)");
  const marked = focused && identity(focused);
  return () => {
    if (!focused || focused.isConnected) return;
    [...document.querySelectorAll<HTMLElement>("main :is(a, button)")].find((control) => identity(control) === marked)?.focus({ preventScroll: true });
  };
}

/** h makes an element. Its second argument is the attributes, or the classes alone. */
export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: string | Record<string, string>,
  ...content: Content[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    if (value !== "") element.setAttribute(name, value);
  }
  fill(element, content);
  return element;
}

export function button(label: string, style: string, act: () => void): HTMLButtonElement {
  const element = h("button", { type: "button", class: style }, label);
  element.addEventListener("click", act);
  return element;
}

export function form(style: string, submit: () => void, ...content: Content[]): HTMLFormElement {
  const element = h("form", style, content);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  return element;
}

/** address returns the address of a page of the console. */
export function address(page: string, query: Record<string, string> = {}): string {
  return `#${page}?${new URLSearchParams(query)}`.replace(/\?$/, "");
}

export const link = (href: string, ...content: Content[]) => h("a", { href }, content);
export const badge = (tone: Tone, text: string) => h("span", `badge ${tone}`, text);
export const card = (title: string, ...content: Content[]) => h("section", "card stack", title && h("h2", "", title), content);
export const quiet = (...content: Content[]) => h("p", "quiet", content);
export const notice = (tone: Tone, lead: string, ...text: Content[]) => h("p", `notice ${tone}`, h("strong", "", lead), " ", text);

/** facts lists named values, and leaves out those that are empty. */
export function facts(values: Record<string, Content>): HTMLElement {
  return h("dl", "facts", Object.entries(values).map(([name, value]) => value && h("div", "", h("dt", "", name), h("dd", "", value))));
}

/** Column is a table's heading, a row's cell, and the classes of both. */
export type Column<Row> = [heading: string, cell: (row: Row) => Content, style?: string];

export function table<Row>(rows: Row[], columns: Column<Row>[]): HTMLElement {
  const head = h("tr", "", columns.map(([heading, , style = ""]) => h("th", { scope: "col", class: style }, heading)));
  const body = rows.map((row) => h("tr", "", columns.map(([, cell, style = ""]) => h("td", style, cell(row)))));
  return h("table", "", h("thead", "", head), h("tbody", "", body));
}

/** explain shows why a call failed. labels has a form's words for the fields that the gateway may name. */
export function explain(error: unknown, labels = new Map<string, string>()): HTMLElement {
  if (error instanceof Unsendable) return notice("bad", "Nothing was sent.", error.message);
  if (error instanceof SignInFailure) return notice("bad", error.message);
  if (!(error instanceof Failure)) return notice("bad", "The gateway does not answer.");
  const { status, result, detail, rule, instruction } = error.problem;
  if (instruction) {
    const open = link(address("approval", { id: instruction }), "Open the instruction");
    return rule === "awaiting-approval" ? notice("info", "It awaits approval.", sentence(detail), " ", open) : notice("warn", "It was cancelled.", sentence(detail), " ", open);
  }
  if (rule === "twin") return twinWarning(detail);
  if (rule === "unreadable") return notice("warn", "It is sealed, and we cannot read all of it.", sentence(detail));
  const lead = status === 404 ? "Not found." : { refused: "Refused.", "not now": "Not now.", unknown: "The outcome is not known." }[result];
  const cause = status === 400 ? detail.replace(/"\/?(\w+)"/g, (quoted, name: string) => (labels.has(name) ? `"${labels.get(name)}"` : quoted)) : detail;
  return notice(result === "refused" && status !== 404 ? "bad" : "warn", lead, sentence(cause));
}

/** twinWarning leads to each sealed document of the number, since only its sealed id tells it from the other. */
function twinWarning(detail: string): HTMLElement {
  const kind = /the number of (bill|credit) /.exec(detail)?.[1] ?? "bill";
  const links = (detail.match(/[a-z0-9-]+\/~s[A-Z2-7]{20}/g) ?? []).map((id) => [" ", link(address("document", { kind, id }), `Open ${id}`)]);
  return notice("bad", "This number has a twin. Do not pay or release goods on either.", sentence(detail), links);
}

/** download saves bytes, or a JSON value, as a file. */
export function download(name: string, value: unknown): void {
  const [content, type] = value instanceof Uint8Array ? [value.slice(), "octet-stream"] : [JSON.stringify(value, null, 2) + "\n", "json"];
  const href = URL.createObjectURL(new Blob([content], { type: `application/${type}` }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
