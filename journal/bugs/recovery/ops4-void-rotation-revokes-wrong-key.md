# A rotation that was made again after a recovery revoked another profile's key

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A recovery made void the rotation from the stolen key 1 to key 2. A gateway then got number 2. `key rotate` revoked the gateway's key, and left the stolen one live.

**Cause.** The profile went by its key's number, and a recovery gives numbers out anew.

**Fix.** On a recovered ledger, a rotation first compares the profile's public key with the roster's. It follows the profile's own records back to the last key that stands, and rotates that.
Files of void keys are renamed, and none is deleted. If a key's file is lost, so that its number cannot be checked, the command refuses unless the user names the number.

**The same mistake elsewhere.** The base can end between a rotation's two writes. The old key is then live, while `--replace 1` answered that it was revoked. Such a rotation now counts as unfinished, and the next one finishes it.
`key add` and `key adopt` already go by the public key. `key revoke`, `key limit` and their signed drafts take a number from the user, and the manual says to list the keys first.

**Test.** `TestAVoidRotationIsMadeAgain` has one void rotation, two in a row, and half of one. It fails on 0.4.0.

**Cost.** A rotation on a recovered ledger reads the roster up to three more times.
