// Puts the verdict on a live bill into words. Only good title is green.

import { timeText } from "../src/fresh.js";
import { Limited, type Title } from "../src/index.js";
import { ruled, verdict, wrappedVerdict } from "./report.js";

const locks = {
  pledged: "pledged to its holder",
  presented: "presented under a letter of credit",
  offered: "offered to another party",
  taken: "taken by a buyer, and waiting for payment",
};

/** Runs a check of a title, and returns its headline with what it has found. It throws for a bill that is not live. */
export function judged<Found extends Title>(check: () => Found): [headline: HTMLElement, found: Found] {
  try {
    const title = check();
    return [verdict("valid", "Good title", describe(title)), title];
  } catch (error) {
    if (!(error instanceof Limited)) throw error;
    const title = error.finding as Found;
    if (error.reason === "wrapped") return [wrappedVerdict(), title];
    const advice =
      "It may have moved on since, or be void. To know, enter the bill, and your reference or a greatest age.";
    const headline =
      error.reason === "locked"
        ? verdict("limited", `Locked: the bill is ${title.lock}`, describe(title))
        : verdict("limited", "True, but not shown to be up to date", `${describe(title)} ${advice}`);
    return [ruled(headline, error.reason), title];
  }
}

function describe({ bill, time, holder, endorsee, lock }: Title): string {
  const due = endorsee && endorsee !== holder ? ` The goods were due to ${endorsee}, and not to its holder.` : "";
  return `At ${timeText(time)}, bill ${bill} was ${lock ? locks[lock] : "live and free"}, and ${holder} held it.${due}`;
}
