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
