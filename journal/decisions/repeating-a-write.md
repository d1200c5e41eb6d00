# Making a repeated command the same write

The ledger recognises a duplicate by its exact bytes. But a command fills gaps from the state, and its own first copy changes that
state. A naive repeat is then another write, and is told "refused" about something that it has in fact saved.

The opposite fault is worse: a call is told "refused", and a later copy of it, filled in from a later state, is saved.

| gap | how a naive repeat differs | what the client does |
|---|---|---|
| version, reference, drawing, bills' versions | picked afresh | the printed command pins them |
| a version that could not be read at all | each repeat picks its own | the first repeat to read one stores it for the others |
| a presented bill's version, once saved | raised by the lock | takes it from the drawing, less one |
| who surrendered | the state has moved on | takes it from the entry that used the version |
| an amendment's unchanged cap, expiry or tolerance | the state has moved on, or is not there yet | takes it from the terms in force at the version named; "not now" for a future one |
| "the only drawing that fits" | another fits now | looks up the reference's entry; guesses only for a new reference, or if the credit has one drawing |
| an expiry of "90 days" | the clock has moved | not offered |
| the version of an issue | a void bill is issued again at a later one | the gateway and bulk files name 0 unless told; a single call reads it |

## Refused means never

Release 0.1.0 broke this in each of its three doors. Examples had missed it, so a seeded test now tells a trade of 18 steps, mixes
in 36 of the same steps out of turn, and repeats every saved or refused call after each later save. Run on 0.1.0 without its certificate, it fails 8 of 8
seeds through the SDK, 7 of 8 through the gateway and 2 of 2 through the commands. A seed takes 0.3 s, or 3 s through the commands.

**An issue's version.** We weighed three ways.

| way | cost |
|---|---|
| Call a taken number "not now" | No refusal flips, but callers are told to retry until the misnumbered document gets through. |
| Always name 0 unless told | Every script that issues an amended bill breaks, and `issue` alone would pick no version. |
| Name 0 wherever the same input is sent again as a repeat (gateway, bulk, `Again`, the printed command) | Chosen. A single call with no version stays a new write, like a transfer. |

A single issue used to try 0 and read only after a conflict. Pinning that guess would make the printed command of a reissue fail
for good, and not pinning it let the repeat pick. So it first asks any node for its state, which needs no majority.

A void bill's own document is the one call that has two honest meanings: "give me the receipt again" and "make it live". "Saved"
misleads the second caller, and "refused" the first. Hence a fourth result, the wrong call, which promises nothing. The same
holds for an event that could mean several drawings, and for a profile that lacks the key.

**A presentation through the gateway** names no versions of bills. Requiring them would break every caller. Calling every refusal
"not now" would have a stranger to the credit retry for ever. A list of the rules that rest on a bill would go wrong, since
`wrong-state` is said of both bill and credit. So after a refusal the client sends the presentation at a version that no bill can
reach. If the rules refuse that too, the refusal holds at every version. It costs one round trip, and only after a refusal.

**Terms that stay as they are** came from the entry that had used the version. That called an amendment of the cap alone "already
saved" when the saved one had also moved the expiry. They now come from the terms in force before it.

**Tolerance** is not on the ledger, and an amended cap of 110% may be 100 with 10, or 110 with none. The issue's cap does tell it.
So it is kept until an amendment takes effect, and asked for afterwards. Scaling the old cap was rejected: it rounds twice, and
could refuse drawings that add up to the exact amount.

**A certificate** claims whatever the client has just read, so a conflict only means that the bill moved. The client starts again,
five times at most, and then says "not now". A repeat takes its claim from the entry that used the reference. Reading that row was at
first forbidden to a member that has left, which only the test of an expelled bank showed.

**A revoked key** is refused by the rules, which is true of the signed bytes but not of the write. The client softens it, so old
nodes need no change.

## A write that needed one particular node

The test in which 100 banks race to honour drawings while the leader is killed hung for its full two minutes. Its clients read from
different nodes, through `Options.Node`, and a third of them named the leader. An honour reads its drawing first, so those waited
for a dead node while a majority was up. The race of transfers had passed, because it names its versions and never reads. Now the
reads that prepare a write go to any node. The test is unchanged.

## Bulk issue

It keeps no progress file: a rerun sends the same writes, and the ledger is the record. The first version parsed documents one after
another, so that the first of two with one number would win. For 10,000 DCSA documents in a JSON Lines file, on three local nodes and a
machine under heavy other load, that took 2.6 and 2.8 s (a91295e). Parsing in parallel, and handing only the claim on a number from
each document to the next, takes 0.9 and 1.1 s.

## Corner cases of a repeat

`bill take`, `credit accept` and `credit confirm` demand a version if others have stated terms twice, or made over 16 changes, since the member's own last change other than `advise` and `confirm`. An event of a drawing raises the version of each bill that it locks, moves or frees.

| case | what happens |
|---|---|
| `bill issue` | It takes a new number or a void bill's, and a rerun gives the first receipt. `--version 0` takes only a new number. |
| `bill issue` of a void or replaced bill's own document | A wrong call, which names one `--version` for the old receipt and, if void, one to issue it again. A successor, or a member with replaced keys, gets that for any document, since its salt secret may differ. |
| `reimburse` that is filed for approval | If the confirmer reimburses first, file it again with `--to-confirmer`, under a new reference. |
| `present --ref` | It takes the bills as they are, so one that cannot be presented gives "not now". `--bill-versions` makes the answer final. |
| `--ref` with no `--drawing` | It means the drawing that the reference was saved with, or else the credit's only one. If the rules refuse that, it is a wrong call: name the drawing for an answer that stands. |
| a command that failed before it could read the version | The printed command has `--attempt`, so that all its runs use the version that the first one reads. |
| a command that read a file or a pipe | The printed command has `--input`, a digest. With other bytes it is a wrong call. |
