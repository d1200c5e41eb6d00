import { type About, type Event, Failure, get, type HistoryPage } from "./api";
import { badge, button, card, type Content, download, h, notice, quiet } from "./dom";
import { recoverSalt } from "./evidence";
import { pager, placeOf, type Visit } from "./live";
import { count, moment, plural, sentence } from "./words";

/** historyLoader returns a function that loads a document's history, given its number of events, if that has changed. */
export function historyLoader(visit: Visit, kind: string, id: string): (events: number) => Promise<HistoryPage | "lost"> {
  let history: HistoryPage | "lost" | undefined;
  return async (events) => {
    if (typeof history !== "object" || history.total !== events) {
      history = await get<HistoryPage>(`${kind}s/history`, { id, limit: 50, skip: placeOf(visit, "skip") }).catch(ifLost);
    }
    return history;
  };
}

function ifLost(failure: unknown): "lost" {
  if (failure instanceof Failure && failure.message.includes("have accepted the loss of")) return "lost";
  throw failure;
}

function entry(about: About, event: Event): Content {
  const { position, time, member, description, receipt, details } = event;
  const signers = receipt?.certificate.signers?.map((signer) => signer.node).join(", ");
  const hasOurSalt = about.token === "write" && member === about.name && (details?.commitment || details?.issued);
  return h(
    "li",
    { "data-key": String(position) },
    h("div", "", h("p", "", h("strong", "", member), ": ", sentence(description)), quiet(`${moment(time)} · position ${count(position)} · signed by ${signers}`)),
    h(
      "div",
      "row",
      badge("fine", "Receipt verified"),
      hasOurSalt && button("With its salt…", "small", () => recoverSalt(event)),
      button("Download", "small", () => download(`receipt-${position}.json`, receipt)),
    ),
  );
}

export function timeline(visit: Visit, history: HistoryPage | "lost"): Content {
  if (history === "lost") return notice("warn", "Some of this document's history is lost.", "The members have accepted that loss. The state above is not affected.");
  return card(
    `Timeline: ${plural(history.total, "event")}`,
    h("ol", "timeline", history.events?.map((event) => entry(visit.about, event))),
    pager(visit, "skip", history.next),
    quiet("Your gateway has checked each receipt against the genesis. A receipt proves a past event, not who holds the document today."),
  );
}
