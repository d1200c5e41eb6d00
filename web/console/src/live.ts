import { type About, session } from "./api";
import { type Content, explain, fill, h, link, markFocus, quiet } from "./dom";
import { moment } from "./words";

/** Visit is one stay on a page. */
export interface Visit {
  about: About;
  query: URLSearchParams;
  /** left is aborted once another page is shown. */
  left: AbortSignal;
}

/**
 * live returns a part of a page that keeps itself current. It redraws only when the data has changed, so
 * that selected text lasts, and it keeps the focus. Old data is never left to pass for current: it is dimmed and dated.
 */
export function live<Data>(visit: Visit, seconds: number, load: () => Promise<Data>, draw: (data: Data) => Content): HTMLElement {
  const trouble = h("div", { class: "stack", role: "alert" });
  const body = h("div", "stack", quiet("Loading…"));
  let drawn: string | undefined;
  let loadedAt = 0;
  let next: ReturnType<typeof setTimeout> | undefined; // undefined during a load

  function warn(cause: Content): void {
    fill(trouble, cause, drawn !== undefined && quiet(`What follows is from ${moment(loadedAt)}. The console keeps trying.`));
    body.classList.add("outdated");
    if (drawn === undefined) fill(body);
  }

  async function refresh(): Promise<void> {
    next = undefined;
    if (visit.left.aborted) return;
    if (!document.hidden || drawn === undefined) {
      const slow = setTimeout(() => trouble.hasChildNodes() || warn(quiet("Waiting for an answer…")), 3000);
      const [loaded] = await Promise.allSettled([load()]);
      clearTimeout(slow);
      if (loaded.status === "rejected") {
        warn(explain(loaded.reason));
      } else {
        const text = JSON.stringify(loaded.value);
        const refocus = markFocus();
        if (text !== drawn) fill(body, draw(loaded.value));
        refocus();
        [drawn, loadedAt] = [text, Date.now()];
        fill(trouble);
        body.classList.remove("outdated");
      }
    }
    next = setTimeout(refresh, seconds * 1000);
  }

  // A hidden tab loads nothing, so what it shows when it comes back is old.
  function comeBack(): void {
    if (document.hidden) return;
    if (drawn !== undefined && !trouble.hasChildNodes()) warn(quiet("Waiting for an answer…"));
    refreshNow();
  }

  function refreshNow(): void {
    if (next === undefined) return;
    clearTimeout(next);
    void refresh();
  }

  document.addEventListener("visibilitychange", comeBack, { signal: visit.left });
  session.addEventListener("written", refreshNow, { signal: visit.left });
  void refresh();
  return h("div", "stack", trouble, body);
}

/** pager links to the first and the next page of a list. Its place is kept in the address, under name. */
export function pager(visit: Visit, name: string, next: string | number | undefined): Content {
  const to = (place: string | number | undefined, label: string) => {
    const query = new URLSearchParams(visit.query);
    if (place === undefined) query.delete(name);
    else query.set(name, String(place));
    return link(`${location.hash.split("?")[0]}?${query}`, label);
  };
  const links = [visit.query.has(name) && to(undefined, "First page"), next !== undefined && to(next, "Next page")];
  return links.some(Boolean) && h("p", "row", links);
}

/** placeOf returns where the address says that a list's page begins. */
export const placeOf = (visit: Visit, name: string) => visit.query.get(name) ?? undefined;

/** emptyPage words a page with no items. Only a list's one and only page can say that there are none. */
export const emptyPage = (visit: Visit, name: string, next: string | number | undefined, none?: string) =>
  visit.query.has(name) || next !== undefined ? "This page is empty, but the list has other pages." : none;
