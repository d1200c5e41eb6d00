# Receipts, anchors and proof of a fork

## One proof for a batch

A request's entries are consecutive, so a reply carries one range proof: for each level, the neighbours of the range. For one
leaf that is exactly the RFC 6962 path, so there is one prover, and the consistency proof is the same climb from a subtree.
At size 20 million, checking one leaf takes 2.5 µs and a range of 64 takes 11.6 µs, where 64 paths would take 160. Each is one
allocation. A single receipt's path is worked out only if someone exports it.

## A certificate is strict

A verifier could count the good signatures and ignore the rest. Ours refuses a certificate with any bad, repeated or outside
signer. Otherwise a bit could change in a valid receipt, and `verify` could show as a signer a node that never signed. A test flips every
bit of a receipt with two links. Two names with one key in a set are refused too, since one signature would count twice.

## Two lineages can differ and both be true

Until the handover, a node proves a transition with its newest joint certificate, so two honest receipts may hold different links
for one set. Links are therefore compared by position and set alone, and a link that differs in anything else is checked in full.

## A newer receipt needs no proof

An older receipt needs a consistency proof up to the anchor. We considered asking for one on newer receipts too, but then every
new receipt would need a node, and verifying would no longer be offline. The anchor's lineage already holds retired sets to
their ranges, so a newer receipt is signed by the anchor's set or a successor. `verify` says which of the two it has shown.

## A failed proof proves nothing

If a node's consistency proof fails, the node may simply have sent garbage. Evidence has to stand without it. The old root
cannot always be recomputed from a consistency proof either, since the proof leaves it out when the old size is a power of two.

But the path of the old checkpoint's *last position*, in the newer tree, holds the whole right edge of that tree at the old
size. If that hashes to another root than the one certified, the two certificates contradict each other. So the proof of a fork
is an anchor and an ordinary receipt, with no new format and no new call. It is tested on real nodes, forked by restoring them
together with their platform counters.

The monitor has a client for each node, which knows only the genesis. One shared client would adopt one lineage, and then
discard a rival's certificates as bad answers.

## What a receipt file may replace

No node can give back a receipt's salt, an entry that the ledger has lost, or a certificate from the other side of a fork. So a receipt is
replaced only by one that is proved to say as much. `--receipt` and `--receipts` sync each file, lock any that they replace, and treat what is there like this:

| the file holds | what happens |
|---|---|
| nothing | The receipt is stored. |
| the same entry's receipt | It keeps its salt. The repeat of a write leaves its certificate. `receipt` and `history` renew the certificate once the new one is proved to extend it. If it does not, the file stays, and the command saves the proof of the fork. |
| the same entry's receipt, under a later certificate than the node or export has | `receipt` and `history` keep that as `NAME.at-POSITION.json`, and say so. |
| a valid receipt for another entry at the same position | That proves a fork. The file stays, the new receipt goes to `NAME.at-POSITION.json`, and the command fails. |
| another entry's receipt | That is kept as `NAME.at-POSITION.json`, and the command says so. If it has a salt, `receipt` and `history` refuse instead. |
| anything else, such as a receipt that was spoilt on its way | The command refuses. |

The folder is tried before anything is saved. It may be on a Windows or NFS share, if that has locks.

No `--out` replaces a receipt, an anchor, a genesis, a key, or a file in the folder of a profile, a node, a platform or an export.
