# A rotation to a key that could not sign blocked every later rotation

**Found by.** An independent test of the programs of 0.4.0 with SoftHSM, by a model.

**How it showed.** A rotation to a key with `CKA_ALWAYS_AUTHENTICATE` failed. Each later one was told to finish that one first, which could never be done.

**Cause.** The pending key was stored before it had ever signed, and was dropped only on a refusal by the ledger.

**Fix.** A key from an HSM must sign once before any file names it. That alone would not help a profile that is stuck already, or a token that dies a moment later. So each later stage has a way out too.

| the new key stops signing | the way out |
|---|---|
| before the ledger has it | A rotation that names another place drops it. |
| once the ledger has it | That rotation revokes it first. |
| once the profile has it too | The rotation is finished with the entry that added the key, which needs no new signature. The next one replaces it. |

A pending key that can sign is still never dropped. A key that wants the PIN at each use is still not supported, and the error now says so.

**Where else.** `key add` and `member create` get their keys from the same function. `key revoke` never needed the pending key.

**Test.** `TestARotationToAKeyThatCannotSignBlocksNoOther` takes the token away at each stage, and fails on the old code. The find's script has the key that wants the PIN.

**Cost.** Two more signatures for each new key. If a draft that adds a dropped key is submitted after all, that key must be revoked by hand.
