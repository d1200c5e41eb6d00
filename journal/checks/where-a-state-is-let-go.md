# Each place that deletes or overwrites a state

The rule: nothing goes until its replacement is verified and on disk. Past a hole in the history, a state cannot be made again.

| place | what goes | why it is safe |
|---|---|---|
| `datadir.resetState` | Nothing. A state that is damaged, or past the ledger's commit, moves to `aside/N`. | The new name is synced before the old one's removal. |
| `datadir.swap` | Nothing. The state that a snapshot replaces moves there too. | So harm to `incoming/` after the decision to install costs no row. |
| `session.dropAside` | The states in `aside/`, but no file that a state does not have. | The node has passed a read barrier, so its state is at least as new as any that was ever stored. Every root entry has checked its digest, and it is saved through that size. |
| `datadir.DiscardIncoming`, `trash` | A snapshot that was given up, or that the state has passed. | It was never the node's state. Its sources keep theirs, also damaged ones. |
| `Import.openBuilder` | An earlier import, or a store in the import's folder. | It runs in `incoming/`, or in a migration while there is no store. |
| `Import.take`, `Builder` | A range that is received again. | It is a copy, and not yet verified. |
| `Import.Finish` | The import's notes. | The store has matched the digest, and is synced under its final name. |
| `Store.commit` | The manifest, by a rename. | The new tables and their names are synced first. After a failure no file is removed. |
| `store.remover` | Tables that were merged, or that no manifest lists. | A merge checks each page that it reads, and the synced manifest lists its output. A start removes tables only after it has opened all that the manifest lists. A state that is set aside is opened read-only. |
| `writer.abort` | The tables of a failed flush or merge. | No manifest lists them. |
| `Store.Unpin`, `recoverPin` | A pin that has expired, or is damaged. | The store itself is as new or newer, and any node can pin again. |
| `trailer.release`, `versionLog.trim` | Changes in memory. | The store has them. Until it has saved them, so has the ledger, and a hole has it save at once. |
| `Machine.Rollback` | Changes that are not committed. | The store takes only what is committed and synced. |
| `state.migrate` | The store of 0.1.0. | Its copy has matched the digest, and is synced in its place. Of two stores, the one that is behind goes. |
| `adoptEarly`, `discardEarly` | An early copy, or the store of 0.1.0 in its favour. | The old store stays until the copy has been replayed to its size, and closed. A copy that cannot be is discarded, and the old store migrated. |
| `datadir.nestState` | A file of the same name in `state/volume/state`. | A rename leaves no file in both places, so it meets one only if somebody has put a second state on the volume. It moves only the names that a state has. |
| `state/feeds` | The feeds' index. | It is derived from the history. |
| `generate` | A local network's data folders. | It is a tool for tests, and each new folder is a copy that it has extended. |

## Where the rule is not met in full

- A merge's output, a snapshot and a migrated store are synced, but their pages are not read back before their sources go. A disk that writes them wrongly costs that node its
  state, and the other nodes have theirs.
