import type { Entry } from "./entry.js";
import { demand } from "./invalid.js";
import { quote } from "./json.js";

/** What a reader demands of a dossier's certification, or of a lone receipt. */
export interface Freshness {
  /** A reference that the reader has made up for this one check. Only a certification's counts. */
  ref?: string;
  /** How many milliseconds before `now` the entry may have been saved. */
  maxAge?: number;
  /** The present, in milliseconds since 1970. The default is this machine's clock. */
  now?: number;
}

const clockSlack = 60_000;

/** How far a write's date may be from its signer's clock, in milliseconds, before they disagree. */
export const dateSlack = 300_000;

/** Puts a ledger time into words. */
export function timeText(milliseconds: number): string {
  const stamp: string | null = new Date(milliseconds).toJSON();
  return stamp?.replace("T", " ").replace("Z", " UTC") ?? `${milliseconds} ms after 1970`;
}

/** Holds a proved entry to the demand. */
export function checkFresh(entry: Entry, { ref, maxAge, now = Date.now() }: Freshness): void {
  if (ref !== undefined) {
    const ask = `so ask for one under ${quote(ref)}`;
    demand(entry.kind === "write" && entry.certified, "stale", `only a certification answers to a reference, ${ask}`);
    demand(entry.reference === ref, "stale", `the certification has the reference ${quote(entry.reference)}, ${ask}`);
  }
  if (maxAge !== undefined) {
    const time = "time" in entry ? entry.time : 0;
    // The voters' clocks may have been fast, and the entry would then seem new for longer.
    const oldest = entry.kind === "write" && entry.clock && time > entry.clock + dateSlack ? entry.clock : time;
    const dated = `it is dated ${timeText(time)}`;
    demand(
      oldest >= now - maxAge,
      "stale",
      `it is dated ${timeText(oldest)}, which is too long ago, so ask for a new certification`,
    );
    demand(time <= now + clockSlack, "stale", `${dated}, and this computer's clock says ${timeText(now)}`);
  }
}
