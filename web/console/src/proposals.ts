import { type About, type Ballot, Failure, get, post, type Proposal, type ProposalPage, type Saved, type ShownProposal, type Vote } from "./api";
import { Dialog } from "./dialog";
import { address, badge, button, card, type Content, download, explain, fill, h, link, notice, quiet, type Tone } from "./dom";
import { emptyPage, live, pager, placeOf, type Visit } from "./live";
import { capital, count, moment, plural, sentence } from "./words";

const tones: Record<string, Tone> = { open: "info", passed: "warn", applied: "fine", rejected: "bad" };

export function proposalsPage(visit: Visit): Content {
  // Those that are open or under way have lists of their own, so that old ones can never push one out of sight.
  const page = (place: string, state: string) => get<ProposalPage>("governance/proposals", { state, limit: 20, before: placeOf(visit, place) });
  async function list(place: string, ...states: string[]) {
    const pages = await Promise.all(states.map((state) => page(place, state)));
    const next = Math.max(...pages.map(({ next = 0 }) => next)); // the list is whole down to this position
    const listed = pages.flatMap(({ proposals }) => proposals ?? []).filter((p) => p.position >= next).sort((a, b) => b.position - a.position);
    const hasProgress = (p: Proposal) => p.state === "open" || p.state === "passed" || (p.state === "applied" && p.action.nodes?.retire?.length);
    const proposals = await Promise.all(listed.map((p) => (hasProgress(p) ? get<ShownProposal>("governance/proposal", { id: p.proposal }) : p)));
    return { place, proposals, next: next || undefined };
  }
  const load = () => Promise.all([list("open", "open"), list("passed", "passed"), list("before", "applied", "rejected", "lapsed")]);
  const part = (title: string, { place, proposals, next }: Awaited<ReturnType<typeof list>>) => [
    title && proposals.length > 0 && h("h2", "", title),
    proposals.map((p) => proposalCard(p, visit.about)),
    pager(visit, place, next),
  ];
  return [
    h("h1", "", "Proposals"),
    whyNoVote(visit.about),
    live(visit, 3, load, ([open, passed, decided]) => [
      open.proposals.length === 0 && card("", quiet(emptyPage(visit, "open", open.next, "No proposal is open."))),
      part("", open),
      part("Passed, and under way", passed),
      part("Decided", decided),
    ]),
  ];
}

export function proposalPage(visit: Visit): Content {
  const load = () => get<ShownProposal>("governance/proposal", { id: visit.query.get("id") ?? "" });
  return [h("h1", "", "Proposal"), whyNoVote(visit.about), live(visit, 2, load, (p) => proposalCard(p, visit.about))];
}

function whyNoVote(about: About): Content {
  if (about.auditor || about.token === "govern") return null;
  return quiet(about.governance ? "To vote, sign in with the govern token." : "This gateway has not loaded the governance key, so you cannot vote here.");
}

const lines = (title: string, texts: string[] | null | undefined) =>
  !!texts?.length && h("div", "", h("h3", "", title), h("ul", "", texts.map((text) => h("li", "", sentence(text)))));

function protection(p: Proposal): Content {
  if (p.action.nodes?.unprotected && p.state === "open" && p.weakness) {
    return notice("bad", "It gives up the protection against a dishonest member.", sentence(`one member could then fork the ledger, because ${p.weakness}`));
  }
  if (p.bears_dishonest_member === undefined) return null; // Only the Network page knows what is in force.
  const voters = p.state === "open" ? "If it passes, the voters" : "Once this change is complete, the voters";
  return quiet(p.weakness ? `${voters} are not safe if one member lies: ${p.weakness}.` : `${voters} are safe even if one member lies.`);
}

/** substance is what a member must have read before it votes. */
function substance(p: Proposal | ShownProposal): Content {
  const progress = "progress" in p ? p.progress : {};
  return [
    lines("What it does", p.does),
    lines("If it passes", p.consequences),
    protection(p),
    p.obstacle && notice("bad", "It could not take effect now.", sentence(p.obstacle)),
    progress.halts && notice("bad", "Passing it now would stop the ledger."),
    progress.objection && notice("warn", "No yes vote is cast now.", sentence(progress.objection)),
    lines("Unfinished business", progress.holdings),
    progress.cautions?.map((caution) => notice("warn", "Caution.", sentence(caution))),
    progress.waiting && notice("info", "Under way.", sentence(`it waits for ${progress.waiting}`)),
    lines("Keep running", progress.keep_running),
    lines("Safe to switch off", progress.safe_to_stop),
    lines("Retired, but not heard from", progress.unreached),
  ];
}

/** whose names those without whom no number of votes is enough. */
const whose = ({ from, minimums }: Proposal["needs"]) =>
  [...(from ?? []), ...Object.entries(minimums ?? {}).flatMap(([kind, least]) => (least > 0 ? [plural(least, kind)] : []))].join(" and ");

function tally(p: Proposal): Content {
  const groups: [string, Tone, string[]][] = [["Yes", "fine", p.yes ?? []], ["Not voted", "plain", p.undecided ?? []], ["No", "bad", p.no ?? []]];
  const [yes, required, lacking] = [p.yes?.length ?? 0, whose(p.needs), p.lacks && whose(p.lacks)];
  const isCountAll = yes < p.needs.yes || (yes === p.needs.yes && !required);
  return [
    h("p", "", h("strong", "", isCountAll ? `${yes} of the ${p.needs.yes} yes votes needed` : plural(yes, "yes vote"))),
    (required || !isCountAll) && quiet(`It needs ${plural(p.needs.yes, "yes vote")}${required && `, with the yes of ${required}`}.`),
    lacking && h("p", "", `It still lacks the yes of ${lacking}.`),
    p.state === "open" && h("div", { class: "tally", "aria-hidden": "true" }, groups.map(([, tone, members]) => members.map(() => h("span", tone)))),
    h("div", "", groups.map(([name, , members]) => members.length > 0 && quiet(h("strong", "", `${name}: `), members.join(", ")))),
    p.state === "open" ? quiet(`It lapses on ${moment(p.deadline)}.`) : p.reason && quiet(sentence(p.reason)),
  ];
}

function ownVote({ member, yes, position }: Ballot): Content {
  const trouble = h("div", { role: "status" });
  const fetchReceipt = () =>
    get("proofs/receipt", { position }).then(
      (receipt) => (fill(trouble), download(`receipt-${position}.json`, receipt)),
      (error: unknown) => fill(trouble, explain(error)),
    );
  return h("div", "", h("p", "row", `${member} voted ${yes ? "yes" : "no"}.`, button("Download its receipt", "small", fetchReceipt)), trouble);
}

function proposalCard(p: Proposal | ShownProposal, about: About): Content {
  const title = h("h2", "", link(address("proposal", { id: p.proposal }), `Proposal ${p.proposal}`));
  const note = p.note && h("div", "", h("h3", "", "The proposer's own words"), h("blockquote", "", p.note));
  const own = p.votes?.find((ballot) => ballot.member === about.name);
  const mayVote = about.token === "govern" && p.state === "open" && p.undecided?.includes(about.name);
  const choices = h("div", "row", button("Vote yes", "primary", () => confirmVote(p, about, true)), button("Vote no", "", () => confirmVote(p, about, false)));
  return h(
    "section",
    { class: "card stack", "data-key": p.proposal },
    h("div", "row spread", h("div", "", title, quiet(`By ${p.proposer}, at position ${count(p.position)}`)), badge(tones[p.state] ?? "plain", capital(p.state))),
    h("div", "pair", h("div", "stack", substance(p), note), h("div", "stack", tally(p), own && ownVote(own), mayVote && choices)),
  );
}

/** stakes is what a vote rests on. The words of the nodes' reports may move with every write, so a voter can choose to have them only counted. */
function stakes(p: Proposal | ShownProposal, onlyCounts: boolean): string {
  const { halts, cautions, holdings } = "progress" in p ? p.progress : {};
  const reports = [cautions, holdings].map((texts) => (onlyCounts ? texts?.length : texts));
  return JSON.stringify([p.does, p.consequences, p.weakness, p.bears_dishonest_member, p.obstacle, halts, reports]);
}

function confirmVote(p: Proposal, about: About, yes: boolean): void {
  const shown = h("div", "stack", substance(p));
  const regardless = h("input", { type: "checkbox" }); // Without it, a member could hold off its own removal by staying busy.
  let wasSent = false;
  async function showsAnew(): Promise<boolean> {
    const present = await get<ShownProposal>("governance/proposal", { id: p.proposal });
    // Where no vote can count any more, the ledger's answer tells what became of an earlier one.
    if (present.state !== "open" || !present.undecided?.includes(about.name)) return false;
    if (stakes(present, regardless.checked) === stakes(p, regardless.checked)) return false;
    const onlyWordsMoved = stakes(present, true) === stakes(p, true);
    regardless.checked = false;
    fill(shown, substance((p = present)), onlyWordsMoved && h("label", "tick", regardless, "Vote even if the unfinished business or the cautions change again"));
    return true;
  }
  const word = yes ? "yes" : "no";
  const dialog = new Dialog(`Vote ${word} on proposal ${p.proposal}?`);
  const outcome = (...content: Content[]) => h("div", { class: "stack", role: "status" }, content);
  const question = (leave: string) => [
    shown,
    h("p", "", `If you cast it, the governance key of ${about.name} will sign the vote. It cannot be changed afterwards.`),
    h("div", "row", dialog.closer(leave), button(`Cast a ${word} vote`, "primary", cast)),
  ];
  async function cast(): Promise<void> {
    dialog.insist(quiet("Waiting for the answer…"));
    try {
      if (await showsAnew()) {
        const lead = wasSent ? "Your vote was not sent again." : "No vote was cast.";
        return dialog.insist(outcome(notice("warn", lead, "What would follow has changed since it was shown. Read it again before you vote.")), question("Close"));
      }
      wasSent = true;
      const { position, receipt } = await post<Saved>("governance/vote", { id: p.proposal, yes } satisfies Vote);
      dialog.insist(
        outcome(notice("fine", "Your vote is saved.", `It is at position ${count(position)}, and its receipt has been verified.`)),
        h("div", "row", dialog.closer("Close"), button("Download the receipt", "", () => download(`receipt-${position}.json`, receipt))),
      );
    } catch (error) {
      if (error instanceof Failure && error.problem.result === "refused") return dialog.insist(outcome(explain(error)), h("div", "row", dialog.closer("Close")));
      const standing = wasSent ? "Your vote may be saved. Casting the same vote again is safe: it counts once." : "No vote was cast.";
      dialog.insist(outcome(explain(error), quiet(standing)), question("Close"));
    }
  }
  dialog.show(question("Cancel"));
}
