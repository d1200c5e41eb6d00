# The gateway's and console's fixes, the stricter tests, and the arguments that no fix exists

A model that wrote none of this tested commit 5c6bcafc, with real nodes and Chromium on three cores. Release 0.4.0 is ca586779.
No saved write was lost. Five fixes each leave a part of their bug.

## The fixes

The eight scripts that showed the bugs now hold: the null, the new token, the revoked gateway, the closed browser, the hung HSM, and the three `sdk5-console` ones.

| find | what happens | 0.4.0 |
|---|---|---|
| `con5-empty-controls-lift-dual-control` | `"controls": {}` removes every demand. The new refusal of a null advises just that: "leave it out". | has it |
| `con5-slow-reload-leaves-token-on-disk` | After a reload of 6 s, a working token is in the browser's files, even after "Sign out". A proxy's 502 page leaves it there too. | has it |
| `con5-hung-hsm-fills-page-lane` | 20 calls of `/steps` a second, with a token whose HSM hangs, get 503 for half of a colleague's previews and histories. | her calls wait instead |
| `con5-vote-on-old-unfinished-business` | A removal is voted on "holds: none" when the member holds two bills by then. | has it |
| `con5-revoked-gateway-gives-salts` | `/proofs/salted` still answers a token that has a profile. | has it |

Each repeated, and each passes without its trigger.

These held:
- Eight writers sent 3,194 writes while nodes were paused or killed nine times, tokens and their profiles were replaced nine times, and at last the gateway's key was revoked. All 2,241 that got 200 were there once. None begun after the revocation, or a second after its token's removal, was saved. `/status/about` named no wrong key. The keys in the entries were not checked.
- Ten prompt reloads, and one whose connection broke, left no token on disk. Leaving the page and going back asks for the token.
- After a lost reply, a step at a newer version no longer brings the earlier write first. But the page offers neither Amend nor Offer again while the first is pending, so neither was saved twice.

The console's other fixes were only read, and no fault was seen: two tabs, approvers, search, empty pages, decided proposals, direction marks, last days and labels.

## The changed tests

| change | verdict | what it can still hide |
|---|---|---|
| `scripts/known-issues` (H3) | Stricter. | The limit for a hang rose from 360 to 420 s, but a hang now fails. A script may never show its bug. Two scripts of fixed bugs are "only when named", and CI names none. |
| `suite.py` (H1, H2) | Stricter than 0.4.0, but eased again in 905605b3, a commit about clocks. | Lateness has no ceiling, and an election on a narrow pipe or a policer is excused however often. A planted report with a stall of 5 minutes and a jump of 88 terms passed. The README names elections only under `too-narrow-stall`, but `full-link`, `slow-after-policer` and `narrow-without-datagrams` are excused too. |
| `known.Bug` (H6) | Stricter on errors. **Weaker on a pass.** | In 0.4.0 a case that no longer showed failed the test. Now it only logs, so a case that has stopped reaching its bug passes unseen. Of 28 calls run, 27 showed at once. `rec4-route-cut-strands-own-node` showed in 40 of 41 runs. Only such a call should be let off. |
| Calls that now use `Excess` | Stricter, apart from that. | `leader-stays-on-bad-line` allows 7.9 s in a run of 8 s, which is hardly a ceiling. `faults-in-a-row` allows 3.8 s (4 s before), and shows 2.1 s. The new `rec4-route-cut` allows 4 s, where the README says 3.5. `trial-in-a-wide-moment` takes the worst story, so all nine could cost an election. `new-issue-reads-every-move` allows 1,600 bytes and shows 917. Slow clocks, the slow leader, the narrow leader and the first feed have close ceilings. The old request's is the README's. |
| Calls that now use `Symptom` | As strict, apart from that. The clone and the restore are stricter, since a timeout now fails. | The standing queue, the outsiders and the dependent denials have no ceiling. The liar and the damaged rows check their error first. The two of `receipt` take any refusal for a pass. `two-orders-of-one-plan` has become a plain test. |
| `backlogs_test.go` (H1, H4) | Stricter. | Any lateness. A valid write that ends as unknown or "not now" after over 2 s counts only as late, so it may never be saved. |
| `paths.go`, `check/` | As strict alone, and stricter where promises are excused. | A read is given up after 2 s, so one that would never be answered counts as late. |
| The transition test (H5) | Stricter. It passed, and hit at its first try. | After a miss, an order that ends one set is not checked for which. Its check of a hit could pass over a wrong handover in a survivor's log. |
| `judge` | As strict after one recovery, but for one thing. | It takes the count of recoveries from the product's own trust, not from the test, and compares only the last fingerprint. `TestTwoRecoveriesInARow` gives it no surviving copies, so a base that is too short would pass, if it has the one "kept" value. |
| The piped reader | As strict. No check or limit changed, and the test passed (without the race detector). | Nothing asserts that a mark was made, or that the reader was ahead of its cursor at the disaster. A slow `feed done` no longer shows. Errors of the feed other than the way on are retried unseen, as before. |

## The arguments

These were judged by reading. Their expected failures were run, except that of the buckets.

- **`restored-with-counter` holds,** given that a bare majority must commit. A client with a later receipt is a witness outside the image too, so receipts could stop such nodes. A hypervisor's generation number, or a counter kept elsewhere, would catch the usual restore.
- **`clone-beyond-a-split` holds.** Tying the counter to the machine's identity would catch a careless clone.
- **`lying-voter` holds,** and the brief asks only for crashes. "What it would take" is stale, since proved elections were built. For all three, members could vote a quorum that is one larger in an odd set.
- **`retired-keys-forge` holds** for a verifier that has only the genesis. A verifier could be set to demand a recent anchor.
- **`void-receipt-without-order` holds:** the receipt and the genesis are the same bytes with and without the recovery. I found no note in the journal that argues it, only mentions. A demand for a recent anchor would narrow it too.
- **`one-account-holds-all-buckets` holds** only against a complete fix. The case that was shown, one host and one key, can be closed as the note says. It is untried, not impossible.
- **`plan-joins-no-damaged-states`** claims no impossibility, and can be fixed.
- **`log-of-zeros-passes-for-older` holds** for telling the two disks apart, but not for the silence. A plan can object whenever no counter or receipt vouches for the end of its base.
- **`planner-names-two-lists-of-signers` does not hold.** "No check by a signer helps" is too strong. If the list followed from the signed fields, each signer could work it out and refuse any other. That costs the free choice of signers. Also, members could compare a hash of the fingerprint and the list, with no change to the entry. And a base under version 5 could take a new field.
- **The three "no bugs"** hold as argued. I did not run them.
- **"What no fix can do" holds for the log,** since every copy is destroyed, which no promise covers. It does not hold for the moment in which the state is written: the note's own "way not taken" closes that, at a price. The fix's effect on latency is unmeasured.

## Leads left

- A vote's cautions are compared by number, so one that names more nodes than before should pass unseen too.
- An HSM that hangs after its token's first use may fill the gateway's other limits.
- A write that has passed `checkOwnKey`, and then waits for an HSM or a leader, may be saved after the revocation.
- An amendment whose reply was lost, and which has been accepted since, can probably be made again without the earlier one coming first.
- A stored write with a salt is forgotten when "Download" is pressed, even if the download is cancelled.
- A removed token's client stores its session as it closes, perhaps in a folder that is another person's by then. No harm showed.
