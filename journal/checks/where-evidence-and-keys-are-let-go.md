# Where an export, a receipt, an anchor or a key is deleted or overwritten

The rule: nothing goes until its replacement is verified and on disk. This list is from reading the code. `files.Replace` syncs a draft, renames it and syncs the folder, so a crash leaves the old content or the new.

## Exports

All places are in `internal/member/audit`. An update locks its folder, or refuses it if it cannot, and takes only one that is empty or an export's.

| place | what goes | why that is safe |
|---|---|---|
| `writer.write`, `stage` | a tile past the size that the run began at; a leftover `.new` file | No published checkpoint needs it. A tile is synced and read back past the cache before it gets its name. |
| `writer.publish` | the anchor, the verifiers and the checkpoint | The new checkpoint is proved to extend the old, its entries lead to its root, and all tiles are synced. A node that is behind moves nothing. |
| the same | partial tiles, and the note of an unfinished run | The full tile is synced and published. A shorter bundle stays if the full one has a gap. |
| `mender.run` | a wrong tile | None is replaced until the whole tree has come out at the folder's own root. The folder's entries in a lost range are kept. A bundle whose entries are given up is first copied to `damaged-bundle-*`. |
| `tiles.replaceBundle` | a bundle that lacks a part | It gets the same entries, and parts that match a proved hash. One that cannot be read is copied first. |
| `gaps.write` | the list of gaps | It is written before tiles lose hashes that only it will have, and otherwise after the tiles that fill a gap. |
| `replay.open`, `forget` | an audit's state, report and checkpoint | They are derived from the export, in a folder that only audits have used. An export that contradicts the checkpoint is refused first. |

## Receipts

All go through `receiptFile.store` in `cmd/tidewater`. It locks the name before it reads the file, and refuses a file that is neither empty nor a receipt.

| what goes | why that is safe |
|---|---|
| the same entry's receipt, at a renewal | The new one is verified, takes over the salt, and its checkpoint is proved to extend the old one. If the old one is the later, it is first stored as `NAME.at-POSITION.json`. |
| the same entry's, at the repeat of a write | Nothing goes. The file keeps its certificate, and gains the salt. |
| the same entry's, if it does not verify | It proved nothing, and its salt is taken over. |
| another entry's | It is first stored as `NAME.at-POSITION.json`, under a further number if that name is taken. Or the command refuses. |
| a valid one of another entry at the same position | It stays, as proof of a fork. The new one goes beside it. |

## Anchors and proofs

| place | what goes | why that is safe |
|---|---|---|
| `pin` | the anchor of `anchor` or `monitor` | It holds the name's lock. The new one is proved to extend the one that was read at the start. A receipt, any other file and an export's anchor are refused then. So is a file that has [changed since](../bugs/audit/anchor-replaced-unread.md). |
| `consistency --out` | an earlier proof | Any other file is refused. A node can give it again. |
| `writeOutput` | an earlier value, charter or signature | A receipt, an anchor, a genesis, a key and a profile's settings are known by their content, and refused. So is any file under the folder of a profile, a node, a platform or an export. |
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

## The six gaps that the first reading found, and how each was closed

| gap | what was weighed | what was done |
|---|---|---|
| Of two commands that wrote to one receipt's path, the later could replace the other's salt. | A lock on the folder would make a bulk issue sync its receipts one at a time. A lock on the file needs the file to exist, so a reader of the folder would meet empty receipts. | `files.LockName` locks the next draft, under a name that all programs agree on. |
| A receipt with no salt was replaced by another entry's, though no node may be able to give it again. | Asking a node whether it still has the entry does not help: the loss can come later. | Every receipt is kept aside. A script that reuses one path now gathers files, which the changelog says. |
| A renewal replaced a certificate that might be the only proof of a later fork. | Keeping every old certificate doubles a folder at each renewal. Fetching a proof for each repeat would add 100,000 calls to the rerun of a bulk issue. | A renewal asks for the consistency proof, and saves a fork's evidence. A repeat has no proof, so it leaves the old certificate. |
| `--out` replaced a key, a profile or an anchor. | Refusing every file that exists would break `record get --out` in a loop. A record's value can be anything, so "only its own kind" cannot be tested either. | See `writeOutput` above. |
| An export's new tiles were not read back before the partial ones went. | A read through the page cache proves nothing. | `files.WriteChecked` drops the file's pages first. That works on Linux only. |
| Without locks, two exports into one folder were not kept apart. | A lock on a folder holds only on one machine of an NFS share, so it had been weaker than it looked. A marker file with no lock would outlive a crash, and need a guess about its age. | An export also locks a file that is open for writing, and refuses a folder where it cannot. No real NFS or SMB server was run. |

**What the lock and the reading back cost.** The lock was first a file of its own, made and removed for each receipt. Three runs of a bulk issue of 3,000 bills then took 1.6 to 2 times
as long as 0.3.0's, which looked clear. It was mostly noise: in nine shuffled runs on the same busy machine, each build took from 0.9 s to over 4 s. The median system time did differ. It was 1.09 s for 0.3.0,
1.43 s with a file for the lock, and 1.12 s with the lock on the draft. An export of about 260,000 entries took 0.7 to 1.7 s before, and 1.4 to 2.1 s with the reading back, in three runs each.

## The feed's file

A followed feed synced its events into a file that a log rotation had removed, and moved its cursor past them. A check of the link count is not enough:
a rotation renames, compresses and only then removes, so events can be in a file that has a name and in no copy. The feed therefore also wants the name
that Linux gives for its descriptor to be unchanged after each sync. If so, any rename comes later, and the compression sees the events.

Opening the old name again would spare a restart, but the shell made that redirection, and the feed cannot know its mode or owner. So it stops, with the cursor unmoved.
`copytruncate` loses events between its copy and its truncation whatever the writer does, and the manual says not to use it.
