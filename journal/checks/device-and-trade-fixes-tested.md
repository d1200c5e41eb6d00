# Slow devices, consents and successors, tested from outside

An independent model tested 9f26169f, 2f8f6dc7 and 91200772 as they came. No confirmed write was lost, and no position went back. It found seven bugs, of which two are fixed in 91200772.

## Method

The unchanged programs ran as separate processes on loopback, on five cores. Profiles lay on a FUSE share that could be slow or hang. SoftHSM ran behind a module that delays signatures.
A new checker judged sessions. An earlier test's workload and checker judged trade, with inherited credits added.

## What ran and held

| run | result |
|---|---|
| Two gateways and commands of both releases shared a profile with an HSM key | There were 21 faults of nodes and gateways, and four hangs. All 4,972 confirmed writes were saved once. Outside hangs, none of 8,073 positions went back. |
| Rotation, with the disk hanging at 50 points | Each ended, after any repeat, with one live key and its limits. |
| All nodes replaced while a gateway's share hung | It went on writing and reading. |
| Trade under 51 faults, in two runs | 4,156 confirmed writes and 17,770 repeats agreed with the feeds, and audits passed. The second run had no leavers, by a slip of the harness. |
| An upgrade from 0.4.0 under load | 1,648 confirmed writes held. Five previews of inherited presentations differed from their writes, which led to find 3. |
| Replay | The stored exports of 0.1.0 to 0.4.0 passed the audit. |
| Bulk issue | 60 random dry runs matched ba674ce0. An issue of 40,000 bills through a one-session HSM to old nodes bore a kill, a hang and an interrupt. |
| 40 cancelled presentations and certifications | One key saved none. A gateway of 0.4.0 files the retry anew, as the journal says. |
| Limits | They survived rotation with 16 keys, and by offline drafts. |

## Finds

Each script exits 1 while its bug is there, and 0 with `--control`.

1. **`dev6-take-consents-after-new-holder`, now fixed.** A take without a version bound the buyer to pay, if the bill had changed hands between two offers.
2. **`dev6-confirmer-accepts-replaced-amendment`.** A bank confirms while an extension is pending. Its later accept takes a cap of 500% that has replaced the extension. The confirmation counts as an answer. The manual's wording allows this, and the SDK's does not.
3. **`dev6-refused-presentation-saved-after-upgrade`.** What 0.4.0 refused is saved under version 5. The changelog admits it, but the known issues omit it.
4. **`dev6-second-bulk-pass-panics`.** A second `bulk.Issue` over one `Read` panics if a line is faulty. The passes share a channel.
5. **`dev6-slow-hsm-status-says-majority-down`.** At 500 ms a signature, `status` calls nine of 12 sound voters down. Release 0.4.0 errs likewise.
6. **`dev6-rotation-drops-unlimited-keys-rights`, now fixed.** A revoked key that was never limited lost its rights at the next change of controls.
7. **`dev6-governing-command-ignores-hung-disk`.** `member key rotate` waits without a bound, since it loads the profile before `Open`.

## Verdicts on changed tests

| test | verdict |
|---|---|
| `client/hung_profile_test.go` | Broader, but weaker in three ways. No write of the directory hangs. It asks for the directory, where the client had to learn it unasked within 2 s. `Close` has no time limit. |
| `trade/statelaws_test.go` | Weaker than needed. After a succession, any member may hold a leaver's presented bill if the customer matches. Only present or former successors should. |
| `trade/laws_test.go` | Slightly weaker. The law of presentations has an exact exception, but `inherited` does not require a succession. |
| `trade/explore_test.go` | As strict, but for a narrow exception that the rule needs. `inherited_test.go` covers that case. |
| `trade/leavers_test.go` | As strict. It demands the new answer exactly, and still a refusal in the leaver's name. |
| `trade/version4_test.go` | Stricter. An expected failure is now an assertion, and the remaining case has its own. |
| `hsm/pin_test.go` | As strict. It demands a refusal that names the space, and counts no logins, as before. |
| `bulk/memory_test.go` | Stricter. The same 256 bytes are now enforced. |
| `scenario/trade_test.go` | As strict, with a refusal added. |
| `scenario/consent_test.go` | Its changed expectation is more specific. |
| `scenario/evidence_test.go`, `surroundings_test.go` | Stricter. A lacking tool now fails in CI. |

## Leads with no time

- A successor with no controls saved, in the leaver's name, a presentation that the leaver had cancelled. The manual may allow that.
- Once, a gateway's first write after a hang and a change of nodes took 4 s.
- Under version 5, a rotation by 0.4.0 should leave a revoked key's limits in place, by the code.
- A recovery on a hung share, a hung governance HSM, network cuts and peak load were not tried. Nor was every call of the SDK.
