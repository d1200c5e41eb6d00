// Follows a bill through its saved events.

import type { Write } from "./entry.js";
import { demand } from "./invalid.js";
import type { Claim } from "./payload.js";

/** A bill as its events have left it. */
export interface Bill extends Claim {
  id: string;
  commitment: Uint8Array;
  /** The recipient of its latest offer, whether that passes the title, and who has agreed to unwind it. */
  sale?: { to: string; endorses: boolean; unwinders: string[] };
}

const accepted: Record<string, string> = {
  "surrendered for delivery": "accomplished",
  "surrendered for amendment": "void",
  "surrendered for paper": "on paper",
};

const unissued = { state: "active", holder: "", endorsee: "", pledged: false, presented: false };

/** Gives the bill after an event. An event that this verifier has no rule for is refused, since it may have changed anything. */
export function follow(before: Bill | undefined, write: Write): Bill {
  const { event, document, commitment, bills } = write;
  demand((event === "bill issue") === !before, "history", "a document's history has one issue, which comes first");
  const bill = before ?? { ...unissued, id: document, commitment: commitment!, version: write.version! };
  const isOwn = event.startsWith("bill ") && document === bill.id;
  const version = isOwn ? write.version : bills?.find(({ id }) => id === bill.id)?.version;
  const change = changes[event];
  demand(change && version !== undefined, "history", `it is no change of bill ${bill.id} that this verifier knows`);
  const gap = `it builds on version ${version}, and the events before it lead to version ${bill.version}`;
  demand(version === bill.version, "history", gap);
  const holder = fact(write, "holder") ?? bill.holder;
  return { ...bill, version: version + 1, holder, offer: undefined, ...change(bill, write) };
}

const fact = ({ facts }: Write, wanted: string) => facts.find(({ name }) => name === wanted)?.value;
const actor = (write: Write) => write.inNameOf ?? write.member;

/** What an event changes, besides the holder that it names. It ends an offer unless this keeps that. */
type Change = (bill: Bill, write: Write) => Partial<Bill>;

const nothingElse: Change = () => ({});

const entitle: Change = (_, write) => ({
  endorsee: (fact(write, "endorsee") ?? fact(write, "consignee"))!.replace(/^\(blank\)$/, ""),
});

const sell: Change = ({ offer, sale }, write) => {
  if (!fact(write, "holder")) return { offer: offer && { ...offer, taken: true } };
  return sale?.endorses ? { endorsee: sale.to } : {};
};

const unwind: Change = ({ holder, offer, sale }, write) => {
  const unwinders = [...(sale?.unwinders ?? []), actor(write)];
  const isAgreed = (party: string) => unwinders.includes(party.split(":")[0]!);
  return !sale || [holder, sale.to].every(isAgreed) ? {} : { offer, sale: { ...sale, unwinders } };
};

const changes: Record<string, Change> = {
  "bill issue": entitle,
  "bill transfer": nothingElse,
  "bill endorse": entitle,
  "bill pledge": () => ({ pledged: true }),
  "bill release": () => ({ pledged: false }),
  "bill surrender": (_, write) => ({ state: `surrendered for ${fact(write, "for")}` }),
  "bill surrender-for-paper": () => ({ state: "surrendered for paper" }),
  "bill reject": () => ({ state: "active" }),
  "bill accept": ({ state }) => ({ state: accepted[state] ?? state }),
  "bill offer": (_, { time, offer }) => ({
    offer: { until: time + offer!.lasts, taken: false },
    sale: { ...offer!, unwinders: [] },
  }),
  "bill take": sell,
  "bill paid": sell,
  "bill decline": nothingElse,
  "bill retract": nothingElse,
  "bill unwind": unwind,
  "credit present": () => ({ presented: true }),
  "credit withdraw": () => ({ presented: false }),
  "credit honour": (_, write) => ({ presented: false, holder: actor(write) }),
};
