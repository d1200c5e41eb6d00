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

/** Gives the bill after an event. An event that this verifier cannot read is refused, since it may have changed anything. */
export function follow(before: Bill | undefined, write: Write): Bill {
  const { event, document, commitment, bills } = write;
  demand((event === "bill issue") === !before, "history", "a document's history has one issue, which comes first");
  const bill = before ?? { ...unissued, id: document, commitment: commitment!, version: write.version! };
  const isOwn = event.startsWith("bill ") && document === bill.id;
  const version = isOwn ? write.version : bills?.find(({ id }) => id === bill.id)?.version;
  demand(version !== undefined, "history", `it is no change of bill ${bill.id} that this verifier knows`);
  const gap = `it builds on version ${version}, and the events before it lead to version ${bill.version}`;
  demand(version === bill.version, "history", gap);
  const holder = fact(write, "holder") ?? bill.holder;
  return { ...bill, version: version + 1, holder, offer: undefined, ...changes(bill, write) };
}

const fact = ({ facts }: Write, wanted: string) => facts.find(({ name }) => name === wanted)?.value;

/** What an event changes, besides the holder that it names. It ends an offer unless this keeps that. */
function changes({ state, holder, offer, sale }: Bill, write: Write): Partial<Bill> {
  const actor = write.inNameOf ?? write.member;
  switch (write.event) {
    case "bill issue":
    case "bill endorse":
      return { endorsee: (fact(write, "endorsee") ?? fact(write, "consignee"))!.replace(/^\(blank\)$/, "") };
    case "bill pledge":
    case "bill release":
      return { pledged: write.event === "bill pledge" };
    case "credit present":
    case "credit withdraw":
      return { presented: write.event === "credit present" };
    case "credit honour":
      return { presented: false, holder: actor };
    case "bill surrender":
    case "bill surrender-for-paper":
      return { state: `surrendered for ${fact(write, "for") ?? "paper"}` };
    case "bill reject":
      return { state: "active" };
    case "bill accept":
      return { state: accepted[state] ?? state };
    case "bill offer":
      return {
        offer: { until: write.time + write.offer!.lasts, taken: false },
        sale: { ...write.offer!, unwinders: [] },
      };
    case "bill take":
    case "bill paid":
      if (!fact(write, "holder")) return { offer: offer && { ...offer, taken: true } };
      return sale?.endorses ? { endorsee: sale.to } : {};
    case "bill unwind": {
      const unwinders = [...(sale?.unwinders ?? []), actor];
      const isAgreed = (party: string) => unwinders.includes(party.split(":")[0]!);
      return !sale || [holder, sale.to].every(isAgreed) ? {} : { offer, sale: { ...sale, unwinders } };
    }
  }
  return {};
}
