# An export with a gap, and its audit

**Problem.** After the members accepted a loss, a new export stopped at it. So a new auditor could never get a copy of anything later.

**Options.**
- Begin the export after the gap. It drops the entries before it, and several gaps need several folders.
- Widen each gap to whole tiles. That is simpler, but drops up to 510 entries that exist, and nodes lose entries 32 at a time.
- Keep the hashes of the largest subtrees in the gap. Chosen. Each is a sibling on the path of the entry before the gap or of the one
  after it, so two ordinary receipts supply them and the protocol needed no new call.

**The audit.** The state cannot be rebuilt past a gap. Starting again from a node's snapshot would check the later rules too, but auditors
cannot fetch snapshots, and the state would rest on the nodes' word. So it checks what needs no state. It cannot tally the vote that accepted
the loss, and a majority that broke a rule could hide that behind a false gap. So the default is "no verdict", and the auditor names the ranges that it accepts.

**What failed.** The first try on real nodes still stopped: a page names each write's key, which is in the first entry of its request, and that
was lost. Answering key 0 there would have named the wrong key, so the export now asks for no keys. A feed that started inside such a request failed too, until it was given a key number that means "unknown".
Then a loss of the very first entries stopped `export` and `anchor`: the SDK got the newest certificate by asking for a proof from size 1. It now asks from size 0.
