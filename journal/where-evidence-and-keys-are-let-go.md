# Where an export, a receipt, an anchor or a key is deleted or overwritten

The rule: nothing goes until its replacement is verified and on disk. This list is from reading the code. `files.Replace` syncs a draft, renames it and syncs the folder, so a crash leaves the old content or the new.

## Exports

All places are in `internal/member/audit`. An update locks its folder, and takes only one that is empty or an export's.

| place | what goes | why that is safe |
|---|---|---|
| `writer.write`, `stage` | a tile past the size that the run began at; a leftover `.new` file | No published checkpoint needs it. A tile is synced before it gets its name. |
| `writer.publish` | the anchor, the verifiers and the checkpoint | The new checkpoint is proved to extend the old, its entries lead to its root, and all tiles are synced. A node that is behind moves nothing. |
| the same | partial tiles, and the note of an unfinished run | The full tile is synced and published. A shorter bundle stays if the full one has a gap. |
| `mender.run` | a wrong tile | None is replaced until the whole tree has come out at the folder's own root. The folder's entries in a lost range are kept. A bundle whose entries are given up is first copied to `damaged-bundle-*`. |
| `tiles.replaceBundle` | a bundle that lacks a part | It gets the same entries, and parts that match a proved hash. One that cannot be read is copied first. |
| `gaps.write` | the list of gaps | It is written before tiles lose hashes that only it will have, and otherwise after the tiles that fill a gap. |
| `replay.open`, `forget` | an audit's state, report and checkpoint | They are derived from the export, in a folder that only audits have used. An export that contradicts the checkpoint is refused first. |

## Receipts

All go through `replaceReceipt` in `cmd/tidewater`, which refuses a file that is neither empty nor a receipt.

| what goes | why that is safe |
|---|---|
| the same entry's receipt | The new one is verified, and takes over the salt. |
| another entry's, with a salt | It is first stored as `NAME.at-POSITION.json`, or the command refuses. |
| a valid one of another entry at the same position | It stays, as proof of a fork. The new one goes beside it. |
| another entry's, with no salt | The user named the file, or issued that number again. A node can give it again, but see below. |

## Anchors and proofs

| place | what goes | why that is safe |
|---|---|---|
| `pin` | the anchor of `anchor` or `monitor` | The new one is proved to extend the one that was read at the start. A receipt, any other file and an export's anchor are refused then. So is a file that has [changed since](bug-anchor-replaced-unread.md). |
| `consistency --out` | an earlier proof | Any other file is refused. A node can give it again. |
| `Fork.Save` | nothing | Each proof gets a new folder. |
| `WriteGenesis` | nothing | Another ledger's genesis is refused. |

## Keys

`sig.WriteKeyFile`, `files.CreateOnce` and `platform.createKey` never overwrite. A rotation leaves the old key's file.

| place | what goes | why that is safe |
|---|---|---|
| `EraseSigningKey` | a node's signing key, zeroed | That is the purpose. The certified proof of its retirement is on disk, and another node's key is left alone. |
| `clearUnfinished` | the keys and settings of a killed `create` | Only under the lock of `card.unfinished`, with no card there. So no card has named them. |
| `addProfile`, `replaceKey` | `writer-pending.key` | The key is synced under its number, and the settings name it. |
| `addPendingKey`, `dropPending` | the same, and its numbered copy | The ledger has refused or revoked it, or the profile has it as its own. The governance key can add another. |
| `removeCopy` | a key's file from before it had its number | Another file, which is no link to it, has just been read and holds the same key. |
| `ensureKey` | an empty file | A key is synced before it is used. |
| `Profile.saveSettings` | the settings, with the salt secret | It holds the profile's lock. A profile is never created over another, nor saved over one with newer keys. |

## Where the rule is not met in full

- Receipts have no lock. Of two commands that write different receipts to one path at once, the later can replace the other's salt. The issuer's profile can derive that again.
- A receipt with no salt is replaced by another entry's even if it is of another ledger, or its entry is in an accepted loss. No node can give it again then.
- A renewal replaces a certificate that may be the only proof of [a fork after its entry](bug-renewal-destroys-proof-of-fork.md).
- `writeOutput`, for `--out` of `record get` and of the founding steps, spares only a salted receipt. Like `cp`, it replaces a key, a profile's settings or an anchor if it is told to.
- An export's new tiles are synced, but not read back before the partial ones go. The next `export` checks them all, and mends them from the nodes.
- On a file system without locks, two exports into one folder are not kept apart.
