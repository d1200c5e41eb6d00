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

## The rules as they stand

An export leaves out a range that no node holds, once the members have [accepted its loss](../../docs/history.md). It still gives receipts
and proofs for all other positions, and a later run fills the gap if the range has come back. `gaps.json` has the hashes that bridge each gap.
Other tile clients do not know that file, and cannot read the tiles in or beside a gap.

An export that was made before the loss may be the only copy, even if its run was killed. A later run keeps each such entry that the folder can prove, and mends the hashes
around it. An entry that is itself damaged becomes a gap, and the run names it. Its bytes stay, in their bundle or in a file `damaged-bundle-*`.
If a backup brings the bundle back, also as it was at another size, the next run closes that gap.
If a killed run has left bundles past the export's end, and a recovery makes them void, a later run moves them into the folder `void`.

`audit` replays the entries up to the last root entry before the gap. The ledger's state is unknown from there on, so it checks less:

| checked after a gap | not checked |
|---|---|
| Each entry is the certified one, under the same root as those before the gap. | The rules of trade, votes, tallies and state digests. |
| Each root entry's Merkle root, term, time and signature. Each change of nodes is in the lineage. | That the members voted for those changes. |
| The members' votes for the loss, under governance keys from before the gap, or keys that votes under those have brought in. | Whether the gap holds a change of those keys or of the rules. |
| Members' signatures, under keys that were known before the gap. | That those keys were still live. Writes under newer keys, or in a request that the gap cuts, are counted. |

The nodes alone could call a range lost in order to hide a broken rule, but they cannot sign a vote. So the result depends on the votes:

| the gap | `audit` |
|---|---|
| The export holds no member's vote to accept its loss. | calls it a fault, and exits with 1 |
| The export holds those votes. | prints its findings and exits with 3, since the later rules went unchecked |
| It holds some, but too few by the members and rules from before the gap. Those may have changed in the gap. | names the voters and exits with 3 |
| It holds votes whose proposal may lie in a later, accepted loss. Nothing shows what they were for. | says so and exits with 3 |
| You name it with `--lost FIRST-LAST`. | exits with 0 |

An honest loss can look like a fault if its votes were lost too, or if all its voters got their governance keys within the gap. Ask the members
themselves before you name a gap that lacks enough votes, since `status` is only the nodes' word.
