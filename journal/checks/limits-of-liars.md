# Six cases that were said to be beyond any fix

A design study argued that six known issues cannot be fixed while a bare majority must commit. A model that wrote neither the arguments nor the code tried to refute each.
It read [the protocol](../../docs/protocol.md), the code of elections, confirmation, enlistments, `verify`, `up` and the votes, and ran all six tests. Each showed its symptom.

| case | verdict |
|---|---|
| `lying-voter`, `restored-with-counter`, `clone-beyond-a-split` | The argument holds. |
| `retired-keys-forge` | It holds only for a verifier that knows nothing later. `verify --as` knew more and ignored it, which is fixed. |
| `void-receipt-without-order` | It holds. |
| `lead4-old-enlistments-halt-ledger` | It is refuted, so this stayed a bug, and has since been fixed. |

## One faulty voter in an odd set

Split 2f+1 voters into X, and two groups A and B of f each. A and X save a write while B hears nothing. Then A falls silent, and X shows B a past without the write.
B sees exactly what it would see if A had crashed before any write, with X honest. There B and X are a majority with whole disks, and must commit. So they commit here, and the write is lost or forked.
A liar shows that past on purpose. A restored machine and a clone show it in good faith, since every file that could say otherwise has been copied too.

| attempt to refute it | why it fails |
|---|---|
| Marks and proved elections | They need an honest voter in both majorities, and X is the only one. |
| Observers or clients as witnesses | B and X must commit while those are down too. A client that holds the receipt does refuse their older answers, but only until their log is as long as its session. |
| Waiting for A after a restart | One dead voter and a power cut would then stop the ledger for good. |
| A quorum of f+2 | That is no bare majority. It is no better than an even set of one voter fewer, which the members can choose today. |
| A counter in hardware, or one tied to the machine's identity | That would stop the restore and the careless clone, but not the liar. Here the counter is a file, so those two are limits of the [stand-in platform](../../docs/threats.md#the-platform-is-a-stand-in). |

**The defaults.** Drafting and signing a charter, a vote that gives up the protection, and a recovery order each demand `--unprotected`. A set that is weak already changes without the flag, which gives nothing up.
`up` makes an even set unless it is told otherwise or there are fewer than four members, and it warns of any other. We did not make it demand the flag: all of its keys lie in one folder, so no set protects it, and the manual's scripts would break.
The reader of a receipt was told nothing, though. `verify` now names a weak set that has signed.

## Retired keys and void receipts

In both cases the genesis and the receipt are the same bytes as in a history in which the receipt is true: one where the set never retired, or where no recovery came. A verifier with no other input must accept it there, and so here.

| attempt to refute it | why it fails |
|---|---|
| Receipts that expire, or a demand for an anchor | A true receipt must verify offline from the genesis, at any age. A reader who wants more has `--max-age` and `--anchor`. |
| Erasing keys, or keys that change with time | A dead node erases nothing, and its last key is valid for the time in which it died. |
| Checking the member's signature too | The forger can be a member, and can place any true request in a false history. |

**The defaults.** `verify` already used the profile's recovery order. But with a profile that had verified a set's retirement, it still passed a receipt which that set had signed past its end. The argument does not cover that, and the known issue hid it.
`verify --as` now goes by the profile's changes of nodes. It also compares the receipt with the profile's newest checkpoint, if the two have one size or `--proof` joins them. `TestVerifyGoesByWhatTheProfileHasVerified` has these cases.

A false *past*, which ends before the retirement, fits the lineage, and only a consistency proof exposes it. So wherever no anchor, export or later checkpoint reaches the receipt, `verify` says "not checked against later history".

## Old enlistments

The argument was that trusting a wiped joiner's counter would trade a curable halt for a possible loss. That is true once the old voters hold the transition. The liar and the joiners may by then have saved writes that only the wiped disks had.

But the old voters need not take the transition. They ping the joiners, and each answer says whether the sender's disk is sound. [An earlier note](../bugs/consensus/early-transition-halts.md) rejected such a check, because a follower that cannot hear one joiner would refuse an honest transition.
That objection falls if the follower declines only while it finds *no majority* of the new set able to count. Nothing can commit on that log meanwhile anyway.

We tried that in a patch of about 15 lines. The find's script saved no write in 40 s without the patch, and saved one with it, in one run each. The simulator's stories of transitions, and its usual seeds with and without a faulty voter, passed.

The patch did not go into the product, for two reasons:

- It does not close the case. If only one of two joiners is wiped, the liar completes the majority, and can then leave. A stricter test would make followers decline an honest transition that others already hold.
- A follower behind a firewall may never hear the joiners that the leader hears. The patch has not been tried with such links, and a change that finishes today could stall.

Nothing shows that these cannot be overcome, so the case stayed among the bugs. [A later fix](../bugs/consensus/lead4-old-enlistments-halt-ledger.md) overcomes both.
