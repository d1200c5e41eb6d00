// The steps that a page offers are those that the gateway has found the ledger's own rules to allow.
import { type About, get, type ListStepsData, type Step, type Steps } from "./api";
import { button, type Content, explain, fill, h } from "./dom";
import { type EventForm, eventForms } from "./events";
import { begin } from "./signing";
import { sentence } from "./words";

type Query = ListStepsData["query"];

export const askSteps = async (query: Query) => (await get<Steps>("steps", query)).steps ?? [];

/** loadSteps returns the steps that are allowed. It spares the gateway the question for a token that writes no event. */
export const loadSteps = async (about: About, query: Query) => (about.token === "write" ? (await askSteps(query)).filter(({ allowed }) => allowed) : []);

/** Tailor fits an event's form, and the fixed part of its body, to a page. */
type Tailor = (step: Step, form: EventForm) => { form?: EventForm; given: Record<string, unknown> };

const labelOf = (form: EventForm, step: Step) => form.label + (step.for ? `, in the name of ${step.for}` : "");

const withForms = (steps: Step[]) => [...eventForms].flatMap(([event, form]) => steps.filter((step) => step.event === event).map((step) => ({ step, form })));

export function stepButtons(about: About, steps: Step[], tailor: Tailor, style = ""): Content {
  const offered = withForms(steps).map(({ step, form: usual }) => {
    const { form = usual, given } = tailor(step, usual);
    const label = labelOf(form, step);
    return button(label, style, () => begin(about, step.event, { ...form, label }, { ...given, for: step.for }));
  });
  return offered.length > 0 && h("div", { class: "row", role: "group", "aria-label": "Steps" }, offered);
}

/** barredSteps asks only when it is opened, since a reason may hold the time, which would redraw the page at every load. */
export function barredSteps(about: About, query: Query): Content {
  const reasons = h("div", "");
  const details = h("details", "quiet", h("summary", "", "Why other steps are not offered"), reasons);
  const list = (steps: Step[]) => h("ul", "", withForms(steps).map(({ step, form }) => step.reason && h("li", "", h("strong", "", `${labelOf(form, step)}. `), sentence(step.reason))));
  details.addEventListener("toggle", async () => fill(reasons, details.open && (await askSteps(query).then(list, explain))));
  return about.token === "write" && details;
}
