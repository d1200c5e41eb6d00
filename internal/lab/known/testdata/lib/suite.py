"""Runs a scenario of the fault suite that is known to make writes late. Any other broken promise is another bug."""
import json, os, re, subprocess
from tw import TMP, binary, need, verdict, worse

LATE = "two-seconds"


def is_narrow_election(broken):
    """That is the known issue narrow-pipe-costs-election."""
    return broken["count"] == sum(bool(re.match(r"\S+ a (narrow pipe|policer) cost an election", example)) for example in broken["examples"])


def narrow_elections(report):
    return [example for broken in report["violations"].values() if is_narrow_election(broken) for example in broken["examples"]]


def only_lateness(report):
    """Returns the report's examples of late writes. It leaves an election on a narrow pipe to costs_election."""
    if others := {promise: broken["examples"] for promise, broken in report["violations"].items() if promise != LATE and not is_narrow_election(broken)}:
        worse(json.dumps(others, indent=2))
    need(report["faults"], "the run had no fault")
    if elections := narrow_elections(report):
        print("narrow-pipe-costs-election has shown too:", *elections)
    return report["violations"].get(LATE, {"examples": []})["examples"]


def play(command, flags):
    done = subprocess.run([binary("tidewater-faults"), command, TMP / "run", *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(done.returncode in (0, 1), done.stdout[-3000:])
    report = json.loads((TMP / "run/report.json").read_text())
    # The known issue has been seen only without datagrams. But on crowded cores a leader can also lose its place by starving.
    if narrow_elections(report) and "--no-datagrams" not in flags and not os.environ.get("TIDEWATER_TEST_CROWDED"):
        worse("\n".join(narrow_elections(report)))
    return report


def worst_wait(report):
    """scripts/known-issues lists these words apart. No limit is put on them, since a crowded machine adds to every wait."""
    return f"the worst wait with majorities up is {report['worst_able_wait_ns'] / 1e9:.2f} s"


def is_late(command, flags):
    report = play(command, flags)
    verdict(not only_lateness(report), worst_wait(report))


def stalls(flags):
    """On pipes that carry a fraction of the load, some write should still be saved in every 2 s, and none that the leader has taken should wait for seconds."""
    report = play("regions", flags)
    late = only_lateness(report)
    need("too-narrow" in report["faults"], "the pipes were never too narrow")
    waited = [line for log in (TMP / "run/net/nodes").glob("*/log") for line in re.findall(r"an entry has waited \d+s to commit", log.read_text(errors="replace"))]
    verdict(not late + waited, worst_wait(report) + "; " + (late + waited + ["the report names no stall"])[0])


def costs_election(flags):
    """Pipes that are too narrow for every node should cost no election. Late writes are for the other scripts."""
    report = play("regions", flags)
    only_lateness(report)
    need("too-narrow" in report["faults"], "the pipes were never too narrow")
    elections = narrow_elections(report)
    verdict(not elections, (elections + ["the leader stayed"])[0])
