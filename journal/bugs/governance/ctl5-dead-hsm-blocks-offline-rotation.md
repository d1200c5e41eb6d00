# An HSM that died between the drafts of a rotation blocked every later rotation

**Found by.** An independent test of the fix for failed rotations, with SoftHSM, by a model.

**How it showed.** With the governance key offline, each command said that the key cannot sign. The old key stayed live.

**Cause.** A stranded client connected under the pending key without trying it, and that was the dead key. Giving a pending key up needed the ledger.

**Fix.** A stranded rotation that names another place lists the dead key in `writer-abandoned.json`, and makes a new one. Another member submits its addition. The rotation
finishes only once the old key and every listed key are revoked, and the new key takes the limits from whichever has them. The file holds public keys, since a recovery gives numbers out anew.

**Not chosen.** The client could connect under the old key. But that may be in the same HSM, or revoked already.

**Where else.** The next rotation finds the file if this one is left unfinished. A revoked key is [the same kind](ctl5-revoked-profile-cannot-prepare.md).

**Test.** `TestAnHSMThatDiesBetweenDraftsBlocksNoRotation` pulls the token at three stages. It failed before the fix.

**Cost.** Two more drafts. If the HSM comes back after the replacement was added, and the rotation is finished with the HSM's key, the replacement must be revoked by hand.
