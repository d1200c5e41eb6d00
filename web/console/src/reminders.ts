// Every page begins with the writes whose end their sender has not seen, in any tab of this browser.
import type { About } from "./api";
import { Dialog } from "./dialog";
import { button, fill, h, quiet } from "./dom";
import { Signing } from "./signing";
import { forget, isReadable, type Label, store, unfinished, type Write } from "./unfinished";
import { sentence } from "./words";

function reminder(about: About, write: Write): HTMLElement {
  const lead = write.instruction ? "You filed this for approval. Collect its receipt once it is approved." : "You have not seen how this write ended.";
  const text = h("div", "grow", h("p", "", h("strong", "", lead), ` ${write.title}.`), quiet(`What was asked for: ${sentence(write.description ?? "")}`));
  const resume = button("Find out", "small", () => new Signing(about, new Dialog(write.title), write).resume());
  return h("div", { class: `notice row spread ${write.instruction ? "info" : "warn"}`, "data-key": write.id }, text, resume);
}

function unreadableReminder(label: Label): HTMLElement {
  const lead = h("strong", "", "A write under an earlier token of this name may have been saved.");
  const text = h("p", "grow", lead, ` ${label.title}. Look at the document's timeline and at Approvals before you make it anew.`);
  return h("div", { class: "notice row spread warn", "data-key": label.id }, text, button("Forget it", "small", () => Promise.allSettled([forget(label)])));
}

export function reminders(about: About, left: AbortSignal): HTMLElement {
  const list = h("div", "stack reminders");
  let latest = 0;
  async function draw(): Promise<void> {
    const turn = ++latest;
    const writes = await unfinished(about);
    if (turn === latest) fill(list, writes.map((write) => (isReadable(write) ? reminder(about, write) : unreadableReminder(write))));
  }
  store.addEventListener("change", draw, { signal: left });
  void draw();
  return list;
}
