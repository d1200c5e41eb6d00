# A review with fresh eyes

One question: can it lose a saved write, answer wrongly, crash or stall? The reviewer was a model that had written none of
the code. It read the client, server, pipeline, admission, peer, node, consensus, state, ledger, join, governance, trade, gateway,
founding and proof packages, but not the commands, the console or the browser verifier. Each fault below has a test that failed before its fix.

It found no way to lose a saved write or to fork. Most faults lay where two packages met.

## Crashes

**One member could crash a majority of the nodes.** A proposal's row holds its reference as JSON. `entry` lets a reference
be any bytes; Go writes a byte that is not UTF-8 as `\ufffd`, and then writes the character that it reads back unescaped. So
the row was not canonical, and `loadProposal` panicked at the first vote. The client sent the vote to each new leader: with
the reference `caf\xe9`, which a Latin-1 system might well send, 4 of 7 real nodes died. The governance fuzzer had held the
reference fixed. A governance reference must now be plain text. `FuzzProposalReference`.

**A snapshot's source could stop its joiner.** Ten bytes of 0x80 overflow a varint. That error was neither "bad snapshot" nor a
broken link, so it passed for a failure of the joiner's own disk. `TestOverlongLengthInASnapshotIsBlamedOnItsSource`.

## Wrong answers

**"Refused" for a write that was saved.** The client took a node's "forbidden" for a refusal, though the node had not looked at
the write. A saved write, sent again after its key was revoked, was "refused"; so was a write under a new key at a leader that
lagged. It is now sent again for 2 s, and ends as "not now". A separate code for revoked keys would have kept exit status 1,
but would be just as wrong about the saved write. `TestSavedWriteIsNotCalledRefusedOnceItsKeyIsRevoked`.

**"Not saved as of position 5" for a write saved at 4.** A denial was dated by the commit that let it out, and another copy can
be saved in between. It now carries the size before its request. `TestNotNowNamesAPositionBeforeAnyCopyWasSaved`.

**A late vote was "refused" by the leader's clock.** The next leader's clock may be behind, and allow it. Expiry already made
this distinction; a proposal's deadline did not. The price: on an idle ledger a late vote is "not now" until any entry passes
the deadline. `TestVoteIsRefusedAsLateOnlyOnceTheLedgerHasPassedItsDeadline`.

**Three fast clocks of seven moved ledger time 48 hours ahead, for good.** A winner knows only the clocks of those who voted for
it, so its "median" can be a minority's. Followers refuse such a date, but the three agreed with it, and the leader's own
signature made four. A leader now goes past its own clock only as far as a majority of all voters has.
`TestMinorityOfFastClocksCannotMoveLedgerTime`.

## Control

**A writer key could block its member's governance key.** A member's keys share one space of references, and those of a vote and
of a revocation are predictable. A thief could put a record under `revoke-key/1`, and so make the revocation a conflict. These
forms are now reserved. The first fix covered only votes; the key changes built their references in another package, and turned
up later. They are now all built in one file. `TestWriterKeyCannotUseUpTheReferenceOfAVoteOrARevocation`.

**A vote could stop the ledger for good** by dropping a platform key in use. The guard for code versions was in the command line
alone, and ignored nodes that were down. It now covers platform keys, the SDK and the gateway. `apply` cannot do this, since the
ledger does not record what a node runs. `TestVoteDoesNotHelpToShutOutTheMajority`.

**A member that had left could follow the whole ledger for ever.** It now reads its own lists, feed and receipts, and a bill or
credit that it can name. `TestMemberThatHasLeftCanPassItsBillsOnButNotFollowTheLedger`.

## Time and memory

**Denied writes cost the leader without limit.** Governance paces each member by a row, and a denial undoes that row. The rules
also ran before the check of the key. One request of 1,000 denied key changes held the ordered goroutine for 240 ms, under a mere
writer key. The guess was that a flood of them would stall the ledger. It did not, as admission holds such a member to one
request at a time, but it slowed everyone. On 3 real nodes, another member's writes, one after another for 6 s:

| | saved | worst wait |
|---|---|---|
| before | 71 | 157 ms |
| with an allowance for each key's costly denials | 788 | 73 ms |

These are single runs on a machine with a load average of 56 on 32 cores. `TestDeniedWritesCannotKeepTheLeaderBusy`.

**Anyone could hold every connection.** A key of one's own making passes TLS, and such connections never ended, so they could keep
peers out. Unknown keys now share 256. A flood of bare TCP connections still needs a firewall. `TestUnknownKeysGetOnlyAFewConnections`.

**An export with its root entries cut out grew the audit's memory without bound.** `TestAuditGivesUpOnALongRunWithNoRootEntry`.

## What we assume of others

| of | assumed | found |
|---|---|---|
| fsync | what a start reads and syncs is durable | Not after a failed sync: Linux may keep the pages and mark them clean. A node could vouch for a frame that was not on its disk, and would later have found its log damaged. A start now writes the last frame again. The test imitates that behaviour; no real disk was made to fail. |
| rename | the file is synced before, and the folder after | Both helpers do so. |
| Pebble 2.1.7 | without a WAL a crash leaves a prefix of whole batches; a checkpoint holds only what is flushed | A checkpoint copies tables and the WAL, and the only writer flushes just before. Pebble's own comment marks `DisableWAL` "untested", so the prefix rests on our crash tests, and on the digest in the next root entry. |
| crypto/tls | the peer proves its key even though no chain is verified | Both sides of TLS 1.3 check the handshake signature regardless, and refuse an empty certificate list. |
| crypto/ed25519 | our tables give its exact answers | The same equation, without the cofactor, the same canonical S and the same comparison of R's bytes. Each signature is computed alone, so batches cannot differ. |
| C2SP signed note | the key id and names | As in golang.org/x/mod/sumdb/note. That reads at most 100 signatures; a joint certificate has at most 66. |
| RFC 6962 | leaf and node hashes, and proofs | The hashes are tlog's own. The proofs were read, and their tests compare them with transparency-dev/merkle. |
| RFC 8785 | two documents never share a canonical form | Lone surrogates in escapes, and bytes that are not UTF-8, are refused. A lone surrogate in a UTF-16 file became U+FFFD, which the second verifier also found. |

The last three rows were later read against the texts: the last draft of RFC 9162, the editor's copy of RFC 8785, and C2SP as of July 2026. No hash,
proof or byte differs. Both canonicalizers give the 24 numbers of RFC 8785's appendix, and agree on 50,000 seeded documents with awkward keys and numbers.
RFC 8785 asks for I-JSON, which has no noncharacters, and both accept them. Refusing them now would void receipts already given, so docs/formats.md lists the difference.

## Left as it is

- A majority that accepts a release with a higher `--supports` than it has, and then raises the version of `apply`, stops each
  leader that takes the deciding vote. The vote never commits, so restarting the nodes recovers.
- An unknown trade op is "refused", though a later version of `apply` might know it before the request expires.

# A second review: the hub, the client's queue, and the runbooks

The reviewer was again a model that had written none of the code. It read `internal/node/hub` and `internal/transport` beside Go 1.26's
crypto/tls and internal/poll, then the client's queue and early signing, the waiver of certified signatures, the state store's use of
Pebble, the gateway and the export.

**Any key could grow a node's memory without bound.** TLS answers a key update by itself, below the frames, so the limits on unread
replies did not see those answers. With a goroutine for each connection the write had simply blocked. The hub's socket never blocks, and
queued them all: it still took more after 524,288. A connection is now closed at 4,096 waiting records. crypto/tls cannot begin a key
update, so the test writes its own records. `TestUnreadAnswersToKeyUpdatesAreBounded`.

| of | assumed | found |
|---|---|---|
| crypto/tls | a read that times out can be repeated | It keeps an error only if that is not `Temporary`, and a part of a record or of a key update waits in its buffers. Both are tested. A write's error is kept for good, so the socket never gives one that passes. |
| crypto/tls | "no input" means that nothing is buffered | It reads from the socket only when it lacks a whole record. |
| Go's poller | an epoll set can be waited on through it | It is edge-triggered, and the reader waits only after an empty `epoll_wait`. But `os.NewFile` hides a failure to register, after which a reader would have ended in silence. That now stops the start. It has no test. |
| descriptors | none is used after it is closed | Every system call holds the descriptor through `RawConn`, and events carry the hub's own numbers. |
| Pebble 2.1.7 | compactions' files are marked, and begin at half of `L0CompactionThreshold`; a committed batch may be reused | So says its source. |
| fsync | a new name needs a sync of its folder | A gateway's token, and the folders of an export and a monitor, lacked that. No test cuts the power there. |

The last release's bench ran against 3 nodes while each was upgraded and one was then wiped: 37,466 saved, none wrong or unknown, and
its `audit` accepted the export of the wiped node. A second run, once replies were abridged, gave the same result.

All 28 fuzz targets ran for 10 minutes each on one worker: 189 million inputs, and no failure. By default Go spends up to a minute
on shrinking each input that finds new code, and `FuzzParse` tried 5 inputs in its first 50 s. `scripts/fuzz` now caps that.

**Left as it is**

- A reader gives each connection 64 KiB in turn, whatever that costs. Many connections that send the smallest frames would delay the
  others on that reader. This was read, not measured.
- A bulk line with `"consignee": ""` names no party. Refusing it was drafted, since an empty cell could be a slip. But the gateway
  itself writes `""` for none, and the last release took it.
- `files.MakeDir` and `disk.MakeDir` stay twins: the second needs Pebble's file system, which the SDK does not link.
