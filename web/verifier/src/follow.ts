// Follows a bill through its saved events.

import type { Write } from "./entry.js";
import { demand } from "./invalid.js";
import { issuerOf } from "./names.js";
import type { Claim, IssuedBill } from "./payload.js";

/** A bill as its events have left it. */
export interface Bill extends Claim {
  id: string;
  commitment: Uint8Array;
  straight: boolean;
  /** A named endorsement has ended the chain. */
  named: boolean;
  /** The recipient of its latest offer, whether that passes the title, and who has agreed to unwind it. */
  sale?: { to: string; endorses: boolean; unwinders: string[] };
}

const accepted: Record<string, string> = {
  "surrendered for delivery": "accomplished",
  "surrendered for amendment": "void",
  "surrendered for paper": "on paper",
};

/** The bills that a write issues: one for an issue, and each new one of a replacement. */
export function issuedBy(write: Write): IssuedBill[] {
  if (write.event !== "bill issue") return write.issued ?? [];
  const straight = fact(write, "kind") === "straight";
  return [
    {
      id: write.document,
      commitment: write.commitment!,
      straight,
      holder: fact(write, "holder")!,
      endorsee: endorseeOf(write),
      label: write.label,
    },
  ];
}

/** Gives one of the bills that a write issues, as that leaves it. */
export function begin({ label: _, ...issued }: IssuedBill, write: Write): Bill {
  const version = write.issued ? 1 : write.version! + 1;
  return { ...issued, version, state: "active", named: false, pledged: false, presented: false };
}

/** Gives the bill after a later event. One that this verifier has no rule for is refused, since it may have changed anything. */
export function follow(bill: Bill, write: Write): Bill {
  const { event, document, bills } = write;
  demand(!issuedBy(write).some(({ id }) => id === bill.id), "history", oneIssue);
  const isOwn = event.startsWith("bill ") && document === bill.id;
  const version = isOwn ? write.version : bills?.find(({ id }) => id === bill.id)?.version;
  const change = changes[event];
  demand(change && version !== undefined, "history", `it is no change of bill ${bill.id} that this verifier knows`);
  const gap = `it builds on version ${version}, and the events before it lead to version ${bill.version}`;
  demand(version === bill.version, "history", gap);
  const holder = fact(write, "holder") ?? bill.holder;
  return { ...bill, version: version + 1, holder, offer: undefined, ...change(bill, write) };
}

export const oneIssue = "a document's history has one issue, which comes first";

const fact = ({ facts }: Write, wanted: string) => facts.find(({ name }) => name === wanted)?.value;
const actor = (write: Write) => write.inNameOf ?? write.member;
const isByIssuer = (write: Write) => actor(write) === issuerOf(write.document);
const endorseeOf = (write: Write) => (fact(write, "endorsee") ?? fact(write, "consignee"))!.replace(/^\(blank\)$/, "");

/** What an event changes, besides the holder that it names. It ends an offer unless this keeps that. */
type Change = (bill: Bill, write: Write) => Partial<Bill>;

const nothingElse: Change = () => ({});

const entitle: Change = (_, write) => ({ endorsee: endorseeOf(write), named: fact(write, "endorsement") === "named" });

const handBack: Change = (bill, write) =>
  fact(write, "holder")
    ? entitle(bill, write)
    : { state: "void", holder: issuerOf(bill.id), endorsee: "", straight: false, named: false };

const forward: Change = ({ holder, endorsee, straight, named }, write) => ({
  holder: actor(write),
  endorsee: endorsee === holder && !straight && !named ? actor(write) : endorsee,
  presented: !isByIssuer(write),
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
  "bill replace": () => ({ state: "replaced" }),
  "bill return": handBack,
  "credit present": () => ({ presented: true }),
  "credit withdraw": () => ({ presented: false }),
  "credit honour": (_, write) => ({ presented: !!write.forwards && !isByIssuer(write), holder: actor(write) }),
  "credit reimburse": forward,
  "credit keep": () => ({ presented: false }),
};
