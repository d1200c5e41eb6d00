# Offers, documents against payment, and the switch to paper

## The problem

A transfer needs no consent, so a mistyped customer gets the bill. Nothing held a bill while money moved, so either the seller or the buyer had to go first.
And a bill could leave the ledger only by delivery or for an amendment.

## How an offer lapses

| option | for | against |
|---|---|---|
| The leader appends an entry at the lapse | Lists and feeds are exact. | A timer in the leader, an index by time, and a new kind of entry that no member signs. |
| It stays locked until either side clears it | Every change of a bill still uses up a version, so "locked" is a final refusal. | It does not really lapse. A holder needs a second write, and under dual control a second right. |
| **The rules compare the row's time with the ledger's** | No mechanism. A credit's expiry works the same way. | A write on an offered bill is "not now", since the same bytes are saved after the lapse. A lapsed offer stays listed, with a mark, until the bill's next event. |

We chose the last. A take or a word of payment that comes too late is refused only once the ledger itself has passed the lapse. Before that only one leader's clock has, and the next leader's may be behind.

The write gives a length of time, and not a moment. With a moment, a command's default would differ at each repeat, so the repeat would be another write. An offer that waits for approval would
also use up its time while it waited. The price is that an offer's sketch holds at one time only, so the leader judges it in order.

## Who may back out

An offer against payment binds the seller at once, since a buyer may pay as soon as it sees the offer. It binds the buyer once it has taken it. We first meant `retract` and `decline` to count as
each side's consent to end a taken offer. But then a "saved" would sometimes mean that the offer had ended, and sometimes not. So consent is an event of its own, `unwind`.

Without the title, a buyer would pay for a bill that it could not use, and the seller could no longer endorse it. An endorsement beforehand would strand the title at a lapse. So an offer can carry the endorsement.

A buyer that leaves the consortium after taking an offer still gets the bill, although a member that has left is otherwise given nothing new. It may have paid.

## Paper

A third purpose in `surrender` would have been smaller. But a node of 0.3.0 would refuse it for good, and a carrier's program that knows only `for_amendment` would take it for a
surrender for delivery, and release the goods. So it has its own op and name. It ends in `on-paper`, and not in `void`, since a void number can be issued again while the paper is live.

## How it is checked

Three new worlds in the search of every sequence of events hold offers to their laws, beside credits, leavers and successors. The search also proves that no refusal is saved later, and that no "not now" waits in vain.
The search checks only the laws that we had thought of. Trying the commands found that an offer to a name that is no member was saved, and that is a law and a test now.
On real nodes, `internal/lab/faults/rivals` sends up to eleven rival events for each offer around the moment of its lapse, and kills the leader.
