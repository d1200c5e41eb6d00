import { type About, type Activity, Failure, get, type NodeStatus, type Second, type Status } from "./api";
import { chart, chartSeconds, type Series } from "./chart";
import { badge, card, type Content, facts, h, notice, quiet, table } from "./dom";
import { live, type Visit } from "./live";
import { capital, count, plural, sentence } from "./words";

/** Sample is how many entries were committed at one moment of this tab's clock, in seconds. */
interface Sample {
  at: number;
  commit: number;
}

const samples: Sample[] = [];
const unknown = "Not known";

export function networkPage(visit: Visit): Content {
  async function load() {
    const [status, activity, unsigning] = await Promise.all([get<Status>("status"), get<Activity>("status/activity"), whyNoSignature(visit.about)]);
    const before = samples.at(-1)?.commit ?? 0;
    if (status.leader) samples.push({ at: Date.now() / 1000, commit: Math.max(before, status.commit) });
    if (samples.length > 2 * chartSeconds) samples.shift();
    return { status, activity, unsigning, before };
  }
  return [
    h("h1", "", "Network"),
    live(visit, 1, load, ({ status, activity, unsigning, before }) => {
      const nodes = (status.nodes ?? []).filter((node) => node.role !== "retired" || node.up || node.unheard || node.ended);
      return [summary(status, nodes, unsigning), charts(activity), nodeTable(status, nodes, before)];
    }),
  ];
}

async function whyNoSignature({ auditor }: About): Promise<string | undefined> {
  if (auditor) return undefined;
  return get("status/signing").then(
    () => undefined,
    (error: unknown) => (error instanceof Failure ? error.message : Promise.reject(error)),
  );
}

/** verdict says whether writes go on, and how many more voters may fail. No other news takes its place. */
function verdict({ margin }: Status, missing: number, unsigning?: string): Content {
  const obstacles = [unsigning && sentence(unsigning), margin < 0 && "It reaches no leader that can commit."].filter(Boolean);
  const text = margin > 0 ? `Writes would go on if ${count(margin)} of the voters at work failed.` : "One more failure would stop writes.";
  if (obstacles.length > 0) return notice("bad", "This gateway can save no writes.", obstacles.join(" "), margin >= 0 && " The voters take writes from others.");
  if (missing > 0) return notice("warn", `Operating without ${plural(missing, "voter")}.`, text);
  return notice(margin > 0 ? "fine" : "warn", "Operating normally.", text);
}

function historyWarning({ history, leader }: Status): Content {
  if (!leader || (2 * history.copies > history.voters && 2 * history.disks >= history.voters)) return null;
  const holders = [...(history.holders ?? []), ...(history.others ?? [])];
  if (history.lost?.length) return notice("bad", "No node in reach holds some of the history.", "Start a node that does, or fill it in from an export.");
  return notice("warn", "Some of the history is seen on too few disks.", `Keep ${holders.join(", ")} running, and wipe no node.`);
}

function summary(status: Status, nodes: NodeStatus[], unsigning?: string): Content {
  const voters = nodes.filter((node) => node.role === "voter");
  const working = voters.filter((node) => node.signs).length;
  const answering = voters.filter((node) => node.up).length;
  const { copies, disks } = status.history;
  const waiting = nodes.find((node) => node.name === status.leader)?.waiting;
  const figures = facts({
    Leader: status.leader || "None in reach",
    // With no majority none can sign, though some may run.
    "Voters that answer": status.margin < 0 && `${answering} of ${voters.length}`,
    "Voters at work": status.margin >= 0 && `${working} of ${voters.length}`,
    // A voter that does not answer may well have its copy.
    "Copies of the history": answering === 0 ? unknown : `${answering < voters.length ? "At least " : ""}${disks} of ${status.history.voters}${copies > disks ? ", and buckets" : ""}`,
    "Safe if one member lies": status.protection_unknown ? unknown : status.bears_dishonest_member ? "Yes" : "No",
    Entries: status.leader ? count(status.commit) : status.commit > 0 ? `At least ${count(status.commit)}` : unknown,
    Term: status.term ? count(status.term) : unknown,
  });
  const weakness = !status.protection_unknown && status.weakness && notice("info", "One dishonest member could fork the ledger.", sentence(status.weakness));
  const change = waiting && notice("info", "A change of nodes is under way.", sentence(`it waits for ${waiting}`));
  return [verdict(status, voters.length - working, unsigning), historyWarning(status), weakness, change, h("section", "card figures", figures)];
}

function charts({ now, seconds }: Activity): Content {
  const line = (value: (second: Second) => number): Series["points"] =>
    (seconds ?? []).filter((second) => second.saved > 0).map((second) => [second.unix + 1, value(second)]);
  const saved = new Map(line((second) => second.saved));
  const own = Array.from({ length: chartSeconds + 1 }, (_, i): [number, number] => [now - chartSeconds + i, saved.get(now - chartSeconds + i) ?? 0]);
  const skew = now - Date.now() / 1000;
  const ledger = samples.flatMap((sample, i): Series["points"] => {
    const before = samples[i - 1];
    return before && sample.at > before.at ? [[sample.at + skew, (sample.commit - before.commit) / (sample.at - before.at)]] : [];
  });
  return h(
    "div",
    "pair",
    chart("Rate", "/s", now, [{ name: "Ledger entries", points: ledger }, { name: "Writes here", points: own }]),
    chart("Wait for a verified receipt here (ms)", " ms", now, [
      { name: "Median", points: line((second) => second.p50_ms) },
      { name: "99th percentile", points: line((second) => second.p99_ms) },
    ]),
  );
}

// Nodes answer at slightly different moments, so one is called behind only if it lacks what was committed
// at the look before.
function condition(node: NodeStatus, committedBefore: number): Content {
  if (node.mending) return badge("warn", "Mending its stores");
  if (node.ended) return [badge("bad", "Ended by a recovery"), quiet(sentence(node.trouble ?? ""))];
  if (node.unheard && node.role === "retired") return [badge("warn", "Not heard, and may still run"), quiet(sentence(node.trouble ?? ""))];
  if (!node.up) return h("span", { title: node.trouble ?? "" }, node.signs ? badge("warn", "At work, out of reach") : badge("bad", "No answer"));
  if (node.role === "retired") return [badge("plain", node.safe_to_stop ? "Safe to switch off" : "Leaving"), node.keep && quiet(sentence(`keep it running: ${node.keep}`))];
  const reasons = [...(node.causes ?? []).map((cause) => cause.detail), node.obstacle].map((reason) => reason && quiet(sentence(reason)));
  if (node.join) return [badge("info", "Catching up"), quiet(`${capital(node.join.phase)}, ${Math.floor((100 * node.join.done) / Math.max(node.join.total, 1))}%`), reasons];
  if (!node.confirmed) return [badge("warn", "Starting"), reasons];
  if (node.obstacle || node.causes?.some((cause) => cause.level === "halted")) return [badge("bad", "Not at work"), reasons];
  if (node.causes?.length) return [badge("warn", "Needs attention"), reasons];
  return node.commit < committedBefore ? badge("warn", "Behind") : badge("fine", "In step");
}

function nodeTable(status: Status, nodes: NodeStatus[], committedBefore: number): Content {
  const ifUp = (value: (node: NodeStatus) => string) => (node: NodeStatus) => (node.up ? value(node) : "–");
  return card(
    "Nodes",
    table(nodes, [
      ["Node", (node) => h("strong", "", node.name)],
      ["Run by", (node) => node.owner],
      ["Role", (node) => (node.name === status.leader ? badge("info", "Leader") : capital(node.role))],
      ["Condition", (node) => condition(node, committedBefore)],
      ["Release", ifUp((node) => node.code ?? ""), "optional"],
      ["Committed", ifUp((node) => count(node.commit)), "number optional"],
      ["Lag", ifUp((node) => count(status.commit - node.commit)), "number"],
    ]),
    quiet("Lag is in entries. These figures are each node's own word; only a receipt is proof."),
  );
}
