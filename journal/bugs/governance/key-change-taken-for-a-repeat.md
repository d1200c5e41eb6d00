# A change of key was taken for the repeat of another

**Found by** a model, following two leads of an earlier check. Both showed on real nodes.

**How it showed.** A profile had rotated from key 1 to 3, and key 2, a server's, was revoked. `key rotate --replace 2` exited 0 with "this profile got key 3, and key 2
is revoked", and rotated nothing. `key add` of that profile's own folder exited 0 too, as if it had made a profile without a governance key.

**Cause.** Both inferred a repeat from what the ledger had: any revoked key below the profile's own, and any key that had been added. A rotation adds one too.

**Fix.** A rotation that finishes notes the new number in `writer-N.replaced.json`, and only that makes a repeat. `key add` repeats only for a folder with no governance key and no
trace of a rotation. Both cases exit 2.

**Test.** `TestAChangeOfKeyIsNotTakenForTheRepeatOfAnother`.

**Cost.** A small file for each rotation. One that 0.2.0 made has none, and cannot be repeated with `--replace`, a flag which that release lacks.

**Options and wrong turns.** Looking for the old key's file would turn away the repeat of a rotation that replaced a lost key.
