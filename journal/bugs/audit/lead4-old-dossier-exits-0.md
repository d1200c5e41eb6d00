# Verifiers said yes to less than good title

**Found by** independent tests of 0.4.0 on real nodes and in a browser, by models. The manual admitted most of it.

**Symptom.** A former holder's dossier exited 0 with `"valid": true`, after the goods had gone to another. The page was green for that, for a surrendered bill and for another bill. It had no field for the bill, and called a pledged, presented or taken bill "active".

**Cause.** "Valid" meant that the evidence was true. Whether it answered the reader's question was left to optional flags and to the words of the output.
Four places each had their own idea of "live": the package `dossier`, the page, `bill show --file` and the gateway. A lone certification was judged by its proof alone.

**Fix.** `dossier.Moment.Judge` gives one of six verdicts, and only `good-title` has no error. A dossier, a lone certification and a read of the ledger all go through it. `src/title.ts` is its twin in the page, which now follows pledges, drawings, offers and endorsements too.
A certification by nodes that a recovery has replaced is never fresh. Every verdict on true evidence says if there was no anchor.

**What we decided.**

- A true history that nobody asked to be fresh is `unconfirmed` even if the bill was locked, and the lock is named all the same. So `locked` is always fresh, and a pledgee can rely on it.
- A bill whose holder is not its endorsee has good title, and the output says to whom the goods are due. No verifier knows who stands at the gate.
- Under a folder, a certification is only an entry. An auditor's folder of receipts must pass, whatever has become of the bills.
- `bill show --file` and the gateway take a document with its receipt as the name of its bill. A dossier at the gateway needs the `id`, since its caller has not seen what is inside.
- `bill dossier` only packs. It no longer prints "Valid".
- A retired set's certification from within its own time counts, if it meets the demand. A sender could hide the later sets anyway, and only an anchor shows them.

**Mistakes on the way.** `--file` was compared with a dossier's document only if there was no error. Once `unconfirmed` was an error, another file exited 3 in place of 1.
The gateway found a large request's receipt by the request's Go type, which the new `id` changed. Existing tests caught both.

**Elsewhere.** We read every caller of `BillState.Ended` that speaks to a user. The console's "Check a document" was green for a surrendered or locked bill, and now shows the gateway's verdict.
An offer counts as lapsed only by ledger time, since one that has lapsed by the nodes' clocks can still be taken. On an idle ledger, an online check thus says `locked` until the next write.

**Tests.** `dossier/testdata/verdicts.json` has 19 bills and 9 demands. `TestEveryInterfaceGivesOneVerdictOnATitle` plays them on real nodes through the command, the SDK and the gateway, and `network.test.ts` through the npm package and the page in Chromium.
The first was seen to fail on 0.4.0, whose page lacks even the field that the second fills in. `TestNodesThatARecoveryHasReplacedGiveNoGoodTitle` has the recovery, and the console's test of an issue has its dialog.

**Cost.** A script that verifies a dossier or a certification must give `--bill`, and `--ref` or `--max-age`, or else accept exit status 3. A true certification that a bill has ended, or was never issued, exits 1.
