# Without `--version`, a member consented to terms that had replaced the ones it read

**Found by** [a reading of the manual's warnings](../../checks/warnings-read.md), by a model. The manual told users to give the flag.

**How it showed.** A holder retracted a plain offer, and made one against payment. The buyer's `bill take` was saved, which bound it to pay. In the same way `credit accept` would accept a cancellation in place of an amendment that the confirmer had rejected,
and `credit confirm` would confirm a credit whose cap had been raised.

**Cause.** Without a version the client builds on whatever it reads. The gateway and the console always name one.

**Fix.** Such a consent goes only if it can mean one thing. The client reads back through the document's changes to its member's own last one. If others have stated terms twice since, the call is wrong, and asks for the version.
So it is if one of those entries is lost, or there are over 16 of them.

**A wrong guess.** At first the client also stopped reading where the bill had changed hands. [That left a way](dev6-take-consents-after-new-holder.md).

The fix also took the button for such a consent out of the console, since the gateway previewed its steps without a version. The console's own test showed that, and the steps now name one.
It also balked at a lost issue, which it need not read. I had landed it after running only the tests whose names seemed to fit.

**Not chosen.** To demand the version always would break every script, also where nothing can be mistaken.

**Where else.** A carrier's `accept` answers a surrender, which only the carrier can end. `paid` follows the holder's own offer. A vote names the hash of its proposal, and a drawing never changes.

**Test.** `TestNoDefaultConsentsToTermsThatHaveReplacedOthers`, which fails on the old code at the take. Four other tests consent to such terms, and now name the version.

**Cost.** A consent without a version fetches one to 17 receipts first. A script that confirms an amended credit needs `--version`.
