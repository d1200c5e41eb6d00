# A member that had lost its only writer key had to bring its governance key online

**Found by.** An independent test of the programs of 0.4.0, by a model. It has no script.

**How it showed.** Every command with `--prepare` failed to open the writer key's file, and so did `draft submit`.

**Cause.** Both connect under the writer key, and nodes answer no key that they do not know.

**Fix.** If the writer key is missing or cannot sign, `key rotate --prepare --hsm PLACE` connects under the rotation's new key. While the nodes do not know that key, it
drafts its addition without the ledger, and `draft sign` fills in the governance key. Nodes have always taken a signed request over any member's connection, so
`draft submit` now carries this one kind of draft for another member. The rest of the rotation is as usual. The place must be named, since that of a lost key is not known.

The other way was to let nodes take this write from a stranger. That would let anyone make them check signatures.

**Test.** `TestAMemberReplacesItsOnlyWriterKeyFromItsVault`, which fails on the old code.

**Cost.** The member needs another member to submit one file.
