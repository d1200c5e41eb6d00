# A gap in an export needs the members' votes

## The problem

A majority of the nodes could certify a forged write and then call the entries around it lost. The audit gave no verdict, and told the auditor to
look at `status`, which is the word of those same nodes. [false-loss-hides-broken-rule](../bugs/audit/false-loss-hides-broken-rule.md) argued that nothing better exists, since a gap is only hashes.
But a loss is accepted by a vote, the vote comes after the gap, and nodes cannot sign one.

## Options

| option | why not, or why |
|---|---|
| Find the proposal, and count yes votes under the roster from before the gap. | About 40 lines, but a second copy of the tally. It also fails an honest ledger whose members or keys changed between the gap and the vote, and damage is often found years later. |
| Put a proof of the vote into `gaps.json`. | A new format, and exports of 0.3.0 lack it. The votes are in the export anyway. |
| Run the real rules of governance on every governance write after the gap, over the state from before it. | Chosen. No rule is written twice, and keys that were voted in since then count. |

The recount passes over an entry that it cannot apply, since the gap may hold the reason for it. Passing over can only cost a vote, and so errs toward a fault.

## What it still gets wrong

- A governance key that was revoked inside the gap still counts. Forging a loss then needs as many such keys as the rule asks for, and a majority of the nodes.
- An honest loss whose own votes were lost later is called a fault. We weighed "no verdict" for votes under unknown keys, and dropped it: the nodes could make such votes up, which
  would bring the bug back. `--lost` stays as the way out, and the message says to ask the members.
- Votes that are true but too few give no verdict, since [the gap may hold a change of members or rules](../bugs/audit/audit4-honest-loss-with-leaver-called-fault.md).

A proved vote does not turn the exit status to 0. The rules of trade after the gap are still unchecked, and a script that takes 0 for a whole audit must keep being right.
