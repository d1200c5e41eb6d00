// The section "Good title" of docs/formats.md.

import { wrapped } from "./document.js";
import type { Write } from "./entry.js";
import { checkFresh, timeText, type Freshness } from "./fresh.js";
import { demand, Invalid } from "./invalid.js";
import { quote } from "./json.js";
import { isId, isSealed, issuerOf, normalNumber } from "./names.js";
import type { Claim } from "./payload.js";
import type { Proved } from "./receipt.js";

/** What a reader asks of a dossier or a certification. Good title takes the bill, and a reference or an age. */
export interface Demand extends Freshness {
  /** CARRIER/NUMBER, or a sealed id. */
  bill?: string;
}

/** A live bill at one time. */
export interface Title {
  bill: string;
  /** The id that the ledger has, if the bill is sealed. */
  sealedId?: string;
  time: number;
  state: string;
  holder: string;
  /** The party to which the goods are due. It is empty if the bill is blank. */
  endorsee: string;
  lock?: "pledged" | "presented" | "offered" | "taken";
}

/** Says that evidence is true and its bill was live, but that it proves only a part of the file, or is not shown to be fresh, or the bill was not free. */
export class Limited<Found extends Title = Title> extends Invalid {
  constructor(
    reason: "wrapped" | "unconfirmed" | "locked",
    message: string,
    readonly finding: Found,
  ) {
    super(reason, message);
  }
}

/** Returns the id of the bill that a reader asks about, in its one spelling. */
export function billAskedFor({ bill, ref, maxAge }: Demand): string | undefined {
  if (bill === undefined) {
    demand(
      (ref ?? maxAge) === undefined,
      "needs-bill",
      "name the bill that you ask about, since the sender chooses the file",
    );
    return undefined;
  }
  const id = bill.replace(/^([^/]*)\/(.*)$/s, (_, issuer: string, number: string) => {
    const typed = `${issuer.trim()}/${number.trim()}`;
    return isSealed(typed) ? typed : `${issuer.trim()}/${normalNumber(number.trim())}`;
  });
  demand(isId(id), "needs-bill", `${quote(bill)} is not a bill's id: write CARRIER/NUMBER`);
  return id;
}

/** A bill by the id that the ledger has. If that is sealed, it has the number that its label proves, and tells whether all its parties could be read. */
export interface Reading {
  id: string;
  number?: string;
  hasParties?: boolean;
}

/** Returns a good title, with what else was found, or throws. The claim is as of the last entry of the evidence. */
export function judgeTitle<More>(
  { id, number, hasParties }: Reading,
  claim: Claim | undefined,
  last: Proved,
  asked: Demand,
  more: More,
): Title & More {
  const [named, entry] = [billAskedFor(asked), last.entry as Write];
  const { time } = entry;
  const bill = number ? `${issuerOf(id)}/${number}` : id;
  const sealed = isSealed(id) ? { sealedId: id } : {};
  const mayBeNamed = named !== undefined && isSealed(bill) && !isSealed(named) && issuerOf(named) === issuerOf(bill);
  demand(
    !mayBeNamed,
    "unreadable",
    `nothing shows that the sealed bill ${bill} is ${named}, so ask for a dossier with its key`,
  );
  demand(
    named === undefined || named === bill || named === id,
    "other-bill",
    `it is of bill ${bill}, and not of ${named}`,
  );
  demand(claim, "not-live", `at ${timeText(time)}, bill ${bill} had not been issued`);
  const { state, holder, endorsee } = claim;
  demand(state === "active", "not-live", `it was issued as bill ${bill}, but at ${timeText(time)} it was ${state}`);
  demand(
    !isSealed(bill),
    "unreadable",
    `the number of the sealed bill ${bill} cannot be read, so ask for a dossier with its key`,
  );
  demand(
    !isSealed(id) || hasParties,
    "unreadable",
    `bill ${bill} is sealed, and its key does not open its holder, endorsee or buyer`,
  );
  const title = { ...more, ...sealed, bill, time, state, holder, endorsee, lock: lockOf(claim, time) };
  const demandWholeFile = () => {
    if (last.insideRequest) throw new Limited("wrapped", wrapped, title);
  };
  if ((asked.ref ?? asked.maxAge) === undefined) {
    demandWholeFile();
    throw new Limited(
      "unconfirmed",
      "nothing shows that it is up to date, so the bill may have moved on or be void",
      title,
    );
  }
  demand(entry.certified, "stale", "it has no certification, so ask for one");
  demand(
    !last.endedByOrder,
    "stale",
    "a recovery has replaced the nodes that certified it, so ask for a new certification",
  );
  checkFresh(entry, asked);
  demandWholeFile();
  if (title.lock) throw new Limited("locked", `the bill is not free, but ${title.lock}`, title);
  return title;
}

/** Returns the good title that the lone receipt of a certification shows, or throws. */
export function judgeCertification(proved: Proved, asked: Demand): Title {
  const { entry } = proved;
  billAskedFor(asked);
  demand(
    entry.kind === "write" && entry.certified,
    "stale",
    "it is a plain receipt, so ask for a dossier or a certification",
  );
  return judgeTitle({ id: entry.document }, entry.claim, proved, asked, {});
}

function lockOf({ presented, pledged, offer }: Claim, time: number): Title["lock"] {
  if (presented) return "presented";
  if (pledged) return "pledged";
  if (!offer || time > offer.until) return undefined;
  return offer.taken ? "taken" : "offered";
}
