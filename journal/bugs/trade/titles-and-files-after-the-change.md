# What a tester found once bearer was no default

A model that had written none of the code tried about 45 variants of one transport document with `--dry-run`, and the rest on a network of four real nodes.

| what was done | what happened | the fix |
|---|---|---|
| `bill issue --file` on a PDF that grew by 10 KB every 0.1 s | The first sixth became the bill, with exit status 0. The whole file then failed against the receipt. | The command watches the file for a second, as a bulk issue does. |
| In a manifest, `yes` under `blank` was changed to `no`, and no endorsee was named. | `no` was read as an empty cell, so the document's own terms sent the bill to bearer. | The line is refused. |
| A transport document had the status `CANCELLED`, `REJECTED`, `VOID` or none. | It went to bearer with no flag. The statuses were still a list of the harmful. | Any status but DCSA's three before the issue needs a flag. |
| `documentParties.other` was one party with the function `CN`, not a list, as converters from XML write a list of one. | The party was passed over, and the bill went to bearer. | It needs a flag. |
| A key's file was given as `feed --cursor`. | The error quoted 80 characters, with 23 of the key's 32 bytes. | It quotes 20. |

**The second's wait.** It had been left out for its cost. But a bill cannot be taken back, and JSON shows where it ends, so only other files pay it. A read lease would tell at once whether
a writer has the file open, but only on Linux, for the file's owner, and not across a share. It was not tried.

**`"blank": false`** in JSON Lines and at the gateway still means the same as leaving it out, since programs write it for a field that they never set. A `DRAFT` is still issued with no flag, since that
is a status that DCSA gives a document which is yet to be issued.

## A feed and logrotate

A supervised `feed --follow` wrote 60,000 new events while the real logrotate ran in a loop, with `compress`, at a load average of about 45 on 32 cores.

| rotation | rotations | events missing |
|---|---|---|
| by renaming | 11, of which 9 stopped the feed | 0 |
| `copytruncate` | 59 | 2,192, and no message |

The second stays open as `feed-file-truncated`. A feed that is running could see that its file has shrunk, but not where the copy ended. To lose nothing it would have to repeat all that the file held,
and again at each later rotation, so the files would grow without bound. A feed that runs from a timer cannot even see it. The events stay on the ledger.

In one more run the rotation removed the file before the feed had first looked at it. The feed took it for a file with no name, said so, and left its cursor, so nothing was lost. But it wrote on into that file until it was stopped.

## The emptied file, fixed

The judgement above, that a feed on a timer cannot see the truncation, was wrong. It could not because nothing recorded what it had written.
The feed now keeps the identity of its file, the first bytes that it wrote there and their position, beside the cursor. That is one write for each file, and none for each event.

| option | why not, or why |
|---|---|
| Stop until the user names the last position in the copy. | It breaks every script that reads the file and then empties it, though such a script loses nothing. |
| Repeat only what the file held apart from earlier repeats. | The files would stay bounded, but a feed on a timer can write those repeats between the next copy and its truncation. |
| Note the position in an extended attribute of the file. | Shares and some file systems have none, and the loss would then be silent again. |
| Repeat all that the file held, and say why. | Chosen. Readers must skip repeats already. The files do grow until the user rotates by renaming, which costs time and no event. |

The inode alone would not do as an identity, because ext4 gives a removed file's inode to the next new file. So the time of birth is part of it.
