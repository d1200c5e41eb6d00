"""A recorded load of records, bills, reads and a feed, and its check against an export."""
import collections
import tw
from ops5 import *
from disk4 import S3

HERE = pathlib.Path(__file__).resolve().parent
OLD = "ca586779"
BEGAN = time.time()
faults = []
sys.stdout.reconfigure(line_buffering=True)


def note(*what):
    print(f"{time.time() - BEGAN:6.1f}", *what)


def expect(holds, what):
    if not holds:
        faults.append(what)
        note("FAULT:", what)
    return holds


def exits(code, *args, exe=None):
    done = attempt(*args, exe=exe)
    expect(done.returncode == code, f"{' '.join(map(str, args))} should exit {code}; {said(done)}")
    return done


@functools.cache
def op8load(commit=None):
    if not commit:
        return program(HERE / "op8load")
    binary("tidewater", commit)
    shutil.copytree(HERE / "op8load", TMP / f"source-{commit}/cmd/op8load")
    return tw._go_build(TMP / f"op8load-{commit}", "./cmd/op8load", TMP / f"source-{commit}")


class Record:
    def __init__(self, net, name, commit=None, pause=20):
        self.name, self.path = name, TMP / f"record-{name}"
        self.process = spawn(op8load(commit), net.profile("shipper1"), net.profile("bank1"), name, pause, stdin=subprocess.PIPE, stdout=open(self.path, "w"))

    def stop(self):
        expect(self.process.poll() is None, f"the load {self.name} has ended by itself")
        self.ended = time.time()
        self.process.stdin.close()
        self.process.wait(60)
        self.lines = collections.defaultdict(list)
        for line in map(json.loads, open(self.path)):
            self.lines[line["kind"]].append(line)

    def check(self, entries):
        """entries has None where a loss is accepted."""
        lines = self.lines
        note(self.name, {kind: len(of) for kind, of in lines.items()})
        for text, count in collections.Counter(re.sub(r"\d+", "N", l["error"])[:200] for l in lines["error"]).most_common(6):
            note("   ", count, text)
        expect(not lines["wrong"], f"{self.name} got wrong answers: {lines['wrong'][:3]}")
        for kind in "saved", "feed", "old":
            bad = [l["position"] for l in lines[kind] if not is_kept(l, entries) and entries[l["position"]:l["position"] + 1] != [None]]
            expect(lines[kind] and not bad, f"{self.name}: {len(bad)} of {len(lines[kind])} '{kind}' entries are not in the export: {bad[:5]}")
        values = collections.Counter(m[0] for e in entries if e and (m := re.search(b"<%sr\\d=\\d+>" % self.name.encode(), e)))
        expect(set(values.values()) == {1}, f"{self.name}: a write is saved twice")
        fed = [l["position"] for l in lines["feed"]]
        expect(fed == sorted(set(fed)), f"{self.name}: the feed repeats or goes back")
        owed = {l["position"] for l in lines["saved"] if l["member"] == "shipper1" and fed and l["position"] >= lines["feed"][0]["from"] and l["at"] < self.ended - 3}
        expect(not owed - set(fed), f"{self.name}: the feed lacks {sorted(owed - set(fed))[:5]}")
        expect(lines["saved"][-1]["at"] > self.ended - 3, f"{self.name} saved nothing at the end")

    def longest(self, since=0):
        return max((l["took"], round(l["at"] - BEGAN, 1)) for l in self.lines["saved"] if l["at"] - l["took"] > since)
