# One meaning for each word, and smaller types

## The problem

A [first reading](../checks/a-first-reading.md) stumbled on words with several meanings. A list of the type names that repeat showed about 25 such words: `place` named five things, and `gap`, `trial` and `draft` four each.
`Core` had 293 methods and `Client` over 200, and each of them could reach every field of its type.

## Words

The meaning that users see keeps the word. Where users see none, the glossary's meaning keeps it.

| word | stays for | its other meanings are now |
|---|---|---|
| credit | a letter of credit | clearance, in flow control. Its number on the wire is the same. |
| gap | what an export leaves out | a rift in the log, `earlyAppends`, a pause of ledger time |
| draft | a file for an offline key | an unnamed pack, a temporary file, `recovery.Inputs`, `unsavedList`, `NewCharter` |
| offer | a lock on a bill | a snapshot's preface, `Desk.Accept` |
| order | a recovery order | the outbox's `precedence`, `DueExcerpt`, a supplier's `question` |
| reach | the round trip to a majority | a node's extent |
| fence | the request that stops strays | a table's separators, `countsFrom` |
| mark | what a voter may have signed | `hardState`, `awaitedSize`, `totals`, `bitTable`, and two kinds of sample |
| doubt | a silent connection or leader | `MayBeSaved`, an unchecked refusal, a suspect pack, an unproven disk, `recovery.Risk`, `resendRun` |
| trial | the test of a voter's line | a joiner's `slowdown`, the fault suite's `exercise` |
| flight | a client's attempt | `sentAppend`, `kernelRead` |
| endorsement, joiner | their meanings in trade and governance | `tallied`, `assembler`, `extensionProver` |
| place | plain English | `address`, `touch`, `origin`, `standingFacts` |

`trade.Mark`, `Document.Doubt`, the JSON field `doubt` and the suffix `.draft` stay, since programs or disks hold them. So do `lane`, `line`, `link`, `frame`, `base`, `record`, `party` and `token`, whose second meanings the glossary lists.

One new name made a new clash: `extent` already meant a run of blocks in the log, which is now `blockRun`.

## Types

| job | was | is |
|---|---|---|
| the session, the check of certificates, dialling through a proxy | files of `client` | packages under `client/internal` |
| filling in an action, reading a document's history, changing keys | 52 methods of `Client` | three types, each with an interface of two to seven calls |
| dating entries | 13 methods of `Core` | `dater` |

That left `Client` with 154 methods, about 100 of them exported, and `Core` with 280. After the change of `Core`, 40 seeds of the simulator told the same stories as before, byte for byte.

Moving trade and governance to packages of their own was weighed, and not done. Their types, such as `client.Action`, are in users' programs, so `client` would keep an alias for each, and `go doc` shows no fields of an alias.
The other jobs of `Core` that were looked at, such as disowning and comparing logs, change the term or the log. A type for one of them would need most of the core as its interface.

## What stays twice

- **Locks.** A member's files take `flock`, in `internal/files`. A node's take the POSIX record lock of Pebble's `vfs`, which the simulated disks imitate. The two kinds do not exclude each other,
  so a change of kind would let a node start beside a running one of the last release.
- **Replacing a file.** `files.Replace` follows links and keeps owners, on the real file system. `disk.ReplaceFile` goes through the file system that tests crash. One function for both would make the SDK import Pebble's `vfs`.
