# The feed's cursor, and which key signed

## A cursor that follows handling

`feed --follow --cursor` moved the cursor once events were printed. A reader that died after 3 of 50 events never got the
other 47: they sat in the pipe, or in its own buffer.

| option | why not |
|---|---|
| Wait until the pipe is empty (`FIONREAD`) | Any buffered reader empties it at once, and then dies with 47 events in memory. |
| Move the cursor only at a clean end, if the reader is still there | The same reader can die a moment after the feed does. It shrinks the window and keeps the loss. |
| Lag the cursor by a pipe's size or a few seconds | A guess about the reader. |
| **Move it only on evidence** | Chosen. A handler's exit status, a synced file and `feed done` are evidence. A pipe alone is none. |

The price: a script that pipes the feed and never says `feed done` now sees its events again on each run. The manual already told
it to skip positions that it has handled, so it stays right, and only gets slower.

## A cursor that names its ledger

A bare number from a trial ledger is a valid position in the real one, and the events before it were skipped in silence. No check of the
number alone can tell: we thought of testing that the position holds an event of this feed, but heartbeats name root entries, and on a
quiet ledger those are every other entry. So the cursor carries 8 bytes of the ledger's id and the member. That changed the `id` of
server-sent events. Our own fault suite parsed it as a number, so others' programs will too; the changelog has the step. A bare number
is still taken, and checked against the ledger's end by a stale read and, only if that falls short, a linearizable one.

## Which key signed

Only a request's first entry holds the key's number. Putting it in every header would cost a byte an entry and a new entry format for
both verifiers. The node has the first entry in hand while it pages, so it tells instead, in a new call; it looks back only at the start
of a page. Offline, `verify --ledger` finds the first entry in the export and proves it. A receipt alone cannot, and says so.

## Slow links and slow readers

At 1 Mbit/s a page of 1 MiB takes 8 s, and the client counted only whole frames as signs of life. It now counts the pieces of a frame,
and so do links between nodes. A read's own timeout is extended only by ticks in which a frame grew and no answer ended, so the traffic of other
calls on a fast link cannot keep a stuck call alive.

A stalled stream held a page, its decoded events and their JSON, twice over. It now holds two pages of 256 KiB, and encodes one event at a time.

## An export that checks itself

`export` trusted every file below the last checkpoint. Checking names and sizes would miss a changed byte, and checking by change time
needs a stamp in the folder, which then differs from a fresh export's. So it hashes everything, from the bottom up: a bundle that agrees
with its tile of hashes is taken as sound, any other is fetched, and nothing is replaced until the root comes out right. If it does not,
both files were changed together, and a second pass fetches all. `--new-only` is for an hourly job on a large folder.

## Finer points

Who is awaited for what, in the lists:

| list | holds |
|---|---|
| held | bills that the member holds, until they are accomplished, void, replaced or on paper; open credits to which it is a party |
| `--issued` | every bill that a carrier has issued, in any state, in order of number; a successor gets each carrier's on pages of their own |
| `--awaiting`, for a carrier | its surrendered bills |
| for the recipient of an offer | the bill, until it is taken, and again if the holder agrees to unwind the offer |
| for a holder | its bills whose offer against payment has been taken |
| for an advising bank, or one named by `--confirming` | credits that it has yet to advise or confirm |
| for a beneficiary or confirmer | credits with an amendment that it has yet to answer |
| for the issuer, the nominated bank, and one that had confirmed by then | drawings that are presented; a late one awaits the issuer alone |
| for the issuer and, unless it is late, the confirmer | drawings that only other banks have refused |
| for a presenter | its drawings that are refused |
| for a bank that honoured | its drawings that are not settled, and those whose bills it may keep since the issuer has disputed |
| for the issuer and the confirmer | drawings whose bills wait for their reimbursement, until they dispute |

The feed cannot tell where the copy of a `copytruncate` ended, so once its file
has been emptied it says so, and gives every event that the file held again. It notices that by a small file beside the cursor, whose name ends in `.output`.
A file that you have removed, or that the shell's `>` empties, causes no repeat.

A cursor names its ledger and whose feed
it is, and is refused anywhere else. `--from N` starts at a bare position, which is refused only if it is past the ledger's end.
Beside the cursor, a file whose name ends in `.given` records how far events have been handed out. After a recovery the feed is refused if any of those
may be void, even if they were never marked as done. `feed done` then refuses a position that the feed has not given since.
If a position was given both before and since, its mark may come from an old reader, so the command says that and leaves the cursor. Once no old reader runs, remove the file that ends in `.void`, and such marks count again.
If a cursor from before the recovery has no `.given`, as 0.4.0 wrote none, a piped feed is refused. Go on as the error says. No mark counts then until you have stopped the old reader, and removed the file that ends in `.unknown`.

For entries from before version 3 of `apply`, the node reads the bill's earlier entries to learn who had it. It cannot serve that part of a feed while it lacks one of those entries.
If the members have accepted that entry's loss, the node cannot tell who got the bill by it. So that nobody is left out, it may then give the bill's later events from before version 3 to any member, and nodes can differ in that.

Each node keeps an index of the blocks of 256 entries that concern each member, and reads only those. So a feed from position 0 takes time
in proportion to the member's own entries. A node that has just joined or been upgraded builds the index in the background, and reads every
entry where it has none yet. Where thousands of bills were each moved dozens of times before version 3, every reading of that part also replays their moves.
