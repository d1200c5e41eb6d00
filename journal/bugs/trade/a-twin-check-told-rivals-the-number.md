# The check for twins could tell a rival's node a sealed number

Before a bank takes, pledges or honours a sealed bill whose issuer once used clear numbers, its client looks for a clear bill of the same number. That read names the number, so it was addressed to the member's own node. But a read that prepares a write may go to any node, whichever it names, so that a write never depends on one node. The number therefore went to whichever node the client was using.

It was found by reading, while the same check was being used for [another purpose](../../decisions/skimming-the-feed.md). Searches for planted texts could not see it, since nodes do not store what they are asked. It was never released.

The read now drops the mark of a write, and waits a quarter of the call's time at most. If the member's node does not answer, the check rests on the book, which is what the manual promises. `TestOnlyItsOwnNodeIsAskedForASealedNumber` stops that node, and requires that the client no longer learns of a twin which only another node could have shown it.
