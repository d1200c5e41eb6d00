# An independent test of the fixes to title, bearer bills, ledger time and status

A model that wrote none of the code tested commit 58f7abca, on the unchanged programs as separate processes. Commit 59fdec42 landed during the test, and only the finds' scripts were run on it.
Each find showed at least twice, and its control held.

## Finds

| script | what happens | 0.4.0 | 58f7abca | 59fdec42 |
|---|---|---|---|---|
| `title5-older-order-hides-default-profiles` | A void dossier gets "Good title" under an older `--order`, though the profile in `TIDEWATER_AS` has the newer one. | shows | shows | shows |
| `title5-default-blank-reaches-doubt` | A default `--blank` sends a bill "to order of Nordbank" to bearer, if the document is wrapped or lacks a field. | shows | shows | shows |
| `title5-ditto-marks-drop-bills` | Ditto marks left of the checksum drop four bills of nine, with exit 0. | shows | shows | shows |
| `title5-one-slow-voter-backdates-after-restart` | After a power cut, one slow clock in a bare majority lets an ended offer be taken. | shows | shows | shows |
| `title5-step-back-opens-step-ahead` | After a step back of a minute, a brief step ahead moves ledger time by four minutes. | shows | holds | shows |
| `title5-one-slow-client-holds-time-back` | One slow client of the leader's owner holds ledger time back by a whole outage. | holds | shows | holds |
| `title5-corrected-clocks-not-believed` | Clocks that start four minutes slow are not believed once they are set right. | holds | shows | holds |
| `title5-status-miscounts-unreached-voters` | `status` counts voters out of its reach as down, or as holding no copy. | shows | shows | holds |

## What held

- The 21 scripts of the fixed bugs all held.
- Forty clients raced reads and takes against short offers for 170 s, through five gateways, with 46,017 calls and 9,974 bills. One clock of four was two minutes slow, and one member reached only its own node.
  There were six kills and four pauses of one node, and ten kills of all. No offer that had been read as lapsed was taken, or read as open again. The issued list had every bill once, with the right holder and mark.
  Five takes that were sent over 2 s after their deadline were saved, which led to the find of the slow voter.
- In the same run, four clients took bills through random offers, pledges, endorsements, drawings and surrenders. At each of 767 states, `verify`, `bill show --file`, the gateway and the npm package gave the verdict that the checker derived from the bill's row.
- In 480 checks in Chromium, the page was green only for the named, live and free bill under the right reference.
- A successor that acts in a leaver's name is stopped from stranding a title. Offers and takes with `--possession-only` can be filed and approved.
- An auditor's read of an idle ledger showed a lapse.
- `isElectronic` as `"false"` or `0` was refused, as was `false` in `data` or in an issuance request.
- `status` through one follower was right with a paused voter, once the others had missed that.

## Tests whose assertions changed

- **Weaker.** Commit 905605b3, whose message is about clocks, makes `only_lateness` excuse an election that a narrow pipe or a policer has caused. It followed a failure of `narrow-without-datagrams`, and the library serves eight scripts.
  The journal says that the known issue now names that symptom. It does not, in either commit. No test plants the excused report by itself.
- **Weaker, by a stated decision.** `TestWhatIsNotReadOfATitleIsADoubt` lost its case of `termsAndConditions`. On real nodes, "Consigned to the order of NORDBANK AG" there goes to bearer under a default `--blank`.
- **Another workload.** `TestSmallStepsOfAllClocksAddUp` went from steps of four minutes to steps of 20 s, with a tighter limit only where no member tells the time. The old form still passes. Neither form holds a single step of four minutes to the 30 s that the commit promises.
- **A little weaker.** In `TestADossierTravelsWithItsBill`, the lone certification under a wrong reference now fails for being void, and so no longer tests the reference. The table of verdicts covers that. No test now expects "only a certification answers".
- The other changes are as strict or stricter. They add `--blank`, `--bill` or `--possession-only`, or expect a refusal or exit 3 in place of a yes. This was judged by reading them.

## Leads left

- Under dual control, the checker of a possession-only take sees only "which passes to bank5". Nothing tells her that the title stays behind. Seen once.
- A paper document inside a JSON array, or under `transportDocument`, is issued. A straight one inside an array goes to bearer under a default `--blank`. Seen once; the manual names the wrappers that are read.
- By the code, steps back and ahead may add up without limit on 59fdec42 while no members are connected.
- By the code, one fast member at its own node outweighs several right ones that share one other node.
- Not tried: cuts between nodes, peak load, nodes of mixed releases, the console in a browser, every page of a list with several predecessors, and new cases for `audit --until`, dossier updates and retired guides.
