# The voters' clocks go in the log

It replaces [the members' clocks](members-clocks.md) from version 6 on. [The manual](../../docs/time.md) has the rules.

## The problem

Release 0.5.0 had ten open bugs of time, and each fix had bred the next. They had two roots.

- **One number did two jobs.** An entry's date had to be right at once, and could never be taken back. After a jump of the voters' clocks the nodes had to guess whether there had been an outage.
  They get the same messages in both cases, so every way of weighing the members' clocks was wrong in one story of each pair. `TestTwoGatewaysAtEveryNodeAgainstAllVotersAndTheirOwners` shows such a pair.
- **Followers judged dates by their own clocks.** So a wrong clock could stop replication, and the rules for inherited entries grew to work around that.

## The choice

A date may now be wrong and heal. Only ledger time is final, and it moves past a jump only when a call needs that. A deadline on which the clocks disagree gets "not now", which is right in both stories of a pair.
The readings are in the log, so `apply` checks dates, and no follower looks at its clock.

A study with a model of 40,000 random runs came first. We built less than it proposed:

| the study | what we built, and why |
|---|---|
| Hold entries that set, move and lift a hold | One bit in the clock entry. A root entry's time is ledger time, so the leader moves a hold with an ordinary root entry. Snapshots, reads and everything else that goes by root entries still see a time that only rises. |
| The hold entry and the write share a commit | The write is cut short and sent again. A batch's entries stay contiguous, and it costs one round trip, only after an outage. |
| Readings travel with votes, and each term begins with a clock entry | The leader asks for readings when the last entry is outdated. A failover appends nothing, and a full tail needs no exemption. |
| Half of the voters' readings are enough | A majority is needed, as for a commit. With two readings of four, a dishonest voter's own would be `high`. |
| An offer runs from the signer's clock, kept between ledger time and the date | It runs from the date, and is "not now" if neither bears that out. Only a request's first entry has the clock, and a dossier must work `until` out from one entry. |
| A vote takes time back at once | The next clock entry does. It has new readings, and the date of a batch cannot change midway. |
| The leader remembers the clocks of members that have written | It uses the clocks that clients tell on connecting. A member that only listens can then hold a lapse back. |
| Half of the remembered members move a hold | Any member does, unless two contradict it. See below. |
| Exact comparisons | The signer's clock and `high` get 30 s. Otherwise a request that is signed just before a deadline, and arrives just after, would be "not now" with right clocks. |

## Two members can hold a lapse back

The study rejected that veto, and so gave a wrong verdict in one story that 0.5.0 gets right: two right members stand against all voters and their owners. We keep that verdict. The cost is time, and only during a hold:

- After an outage, two members with slow clocks make every deadline within their error wait until a clock is set. Release 0.5.0 decided those at once if the slow members were a minority.
- The nodes pass the members' clocks on unsigned, so one dishonest node can claim the same. That lasts until 10 minutes after it is shunned.
- With no outage and no step of the voters' clocks there is no hold, so slow members delay nothing.
- Release 0.5.0 took no writes for up to an hour after a jump of over a day. So in that hour one member is enough to hold a lapse back, and one slow member can delay lapses for as long.

## Two members can keep a deadline from reopening

A hold leaves lapses unrecorded, so they [came open again](../bugs/consensus/held-lapse-reopens.md) when the voters' clocks fell back. Now two members' clocks stop that, while the voters are behind the log's dates. We weighed three other rules:

- Calling nothing open before the log's latest date needs no members. But after fast voters are set right, every deadline would wait for as long as they had been fast, with all clocks right.
- Letting two members dispute at any time would also cover voters that start slow after an outage. But two members, or one dishonest node, could then stop every credit and every vote of a sound network.
- Letting one member dispute without bound would give a single fast machine every deadline.

The cost is that two fast members, or a dishonest node, have that power once half of the voters have been fast and are set right. It lasts for as long as those were ahead, and no vote ends it.
During a hold they can delay the deadlines of the next 5 minutes.

Release 0.5.0 was also right with only one right member. So one is enough once the voters are over 5 minutes behind the log's dates, as far as those dates go, and until a vote takes time back.
After fast voters are set right, one machine that stays fast thus holds those deadlines up, and all votes but [those that end its say](../bugs/consensus/fast-member-blocks-its-removal.md), until it is set or has been gone for 10 minutes. `status` names its member. A dishonest node had that power already.

## The finer rules

The manual leaves these out. [`low` and `high`](../../docs/formats.md#clock-entries) are the range of the voters' clocks in the last clock entry.

**Clocks**

- One bad time server can move all running clocks at once. So a node whose clock goes over 30 s ahead within an hour warns, and counts on from the time before. It believes the jump after an hour or a restart, or at once if its clock had been behind ledger time.
- The SDK signs the nodes' time if its own is within 5 s of that, so that a small error does not mark the machine. A client tells its clock every minute, and the nodes pass it on. A reading counts for 10 minutes after its client or its node has gone.

**Deadlines**

- A deadline is open only if `high` is not past it. The signer's clock and `high` get the 30 s of grace. A request's own expiry always goes by the date, so a request that was signed by fast dates can be saved for as long as they were fast.
- A write that starts a deadline is "not now" if its signer's clock, or without one `high`, is over 30 s past its date. It is also "not now" if either is over 5 minutes behind the date, as after a leap. A proposal on time gets through a leap, and so does any proposal in a leap that no vote can undo.
- A linearizable read has the leader move ledger time on first. A read has `clocks_disagree` if the reader's clock or the voters' contradicts its answer, or a member disputes it.
- A slow signer among slow voters can use a deadline within its error, unless ledger time has passed it or a member disputes it. No member can dispute it if the dates have been slow since the founding, or since the end of an outage. In a bare majority, one slow voter can make them so.

**Holds**

- A call moves a hold only if the date has passed its deadline too. That costs one more round trip. In the first second after a majority is back the call waits, so that members can connect.
- While two members' clocks are over 5 minutes behind the voters', even a small step is held.

**Disputes**

- One member alone can dispute only a deadline before the log's dates, and only until a vote undoes the leap.
- For two members, the log's latest date includes any time that the leader has seen half of the voters reach. A restart forgets that time only within 5 minutes of the log's dates. A hold counts as 5 minutes of dates past `low`. Within the last 5 minutes the members dispute nothing past that date.
- In the first second after a majority is back, a write waits if its deadline could be disputed. A read's `clocks_disagree` can come 2 s after the members have connected and the clocks have gone back.

**Leaps**

- After the vote, the next clock entry takes ledger time back to `high`, if it is over 5 minutes past that. It never goes to before the time that the last recovery set, or that the ledger had reached under version 5. A leap that no vote can undo holds up offers and the 14 days after an honour, until the clocks reach it.
- An expired request stays so, since it signs the count of these votes. The leader drops every request that was numbered before the vote, so from then on writes need a [number](../../docs/wire.md#stray-copies), which clients of 0.5.0 do not give.
- The vote undoes no refusal, because `offer-lapsed` and `past-expiry` are "not now" for every deadline that it could open.
- A recovery takes ledger time to its planner's clock, if that is later. Fast dates in the log do not move it. Each signer objects if that time is over 10 minutes past its own clock.

**Before version 6,** a follower refuses an entry that is dated over 10 minutes past its own clock and the voters' median, unless a certificate covers it or nothing has committed for 5 s. The first clock entry after the vote ends that.

## What else is worse than in 0.5.0

- While half of the voters are fast, writes have fast dates, even beside right members. The receipt has the signer's clock too, and `--max-age` goes by that.
- A late take is ["not now", and no refusal](../bugs/consensus/refusal-undone-with-a-leap.md).
- In an odd set's bare majority, one wrong clock makes the deadlines within its error wait. If it is over 5 minutes slow, dates stand still.
- If the voters and the signer are a year fast, and no right member is connected, a deadline passes at once. Release 0.5.0 first took no writes for 25 minutes, also after a real outage. A vote now undoes the harm.
- If the voters and a signer fall back during a hold, and no right member is connected, a lapse that no call has recorded is open again. Release 0.5.0 had made it final, also when the voters had been fast.
- During a hold a root entry proves no present time. A client whose clock is over 10 minutes slow, and that reaches only one untrusted node, cannot write until the hold ends.
- A recovery order is dated after every write that it keeps, since verifiers call later dates void. If fast clocks have left such dates, the order [names its ledger time apart](../bugs/recovery/recovery-carries-time-ahead.md), and void entries up to its date are not told by their dates.

## The limit

If the signer's clock and half of the voters' are wrong together, the verdict can be wrong. Shift the true time, and the same messages come from a network in which those clocks are right, and the few others are wrong or down.
There the verdict is right, and must come within 2 s. So no rule can tell the two apart.

Right members narrow that. These stories are left, each with a twin in which the nodes have the same disks, read the same clocks and get the same messages:

| the story | its twin | what the twin demands |
|---|---|---|
| Voters and signer start a year fast, and no right member is connected. | The ledger was off for a year, and all clocks are right. | Nothing waits. Release 0.5.0 waited 25 minutes in both. |
| They fall back during a hold, and no right member is connected. | They were fast, and have been set right. | Nothing waits. Release 0.5.0 was right in the story, and wrong in the twin. |
| They are fast, against one right member. Or they fall back by under 5 minutes. | That member alone is wrong. | One member holds up no other, except for an hour after a jump of over a day. |
| They start slow after an outage, against two right members. | There was no outage, and two members are fast or one node lies. | Those cannot stop a sound network. Release 0.5.0 is wrong in this story too. |
| One voter of a bare majority starts slow, so that the dates are, and then half fall back, against two right members. | The other voter alone was fast and has been set, and two members are fast. | Those cannot stop a sound network. Release 0.5.0 is wrong too, [unless it had heard a third clock](../bugs/consensus/fall-back-before-a-clock-entry.md). |

The simulator tells an outage as a step of every right clock, so each pair is one run there: compare `TestASignerAndAllVotersAreFastTogether` with `TestWithRightClocksNothingWaitsAfterAnOutage`.
The last three rows are choices, since a rule could buy those verdicts with the others' time. In the third, 0.5.0 leapt too when we set one right member against one fast signer. We did not compare every way of connecting them.

### A second reading

A model that did not write this design checked the first two rows against two demands. **A:** no story gets a wrong verdict that 0.5.0 gets right. **B:** with right clocks nothing waits, after an outage of any length.
What a node answers follows from its disk, its clocks and its messages. True time is none of those, so two stories that agree in all three get the same answers at the same moments.

**Row 1 is beyond any design.** Stop every machine. In the story they start a minute later, with all clocks a year fast, and in the twin a year later, with all clocks right. The same signer asks about a deadline that is half a year past the stop.
B demands "passed" in the twin within 2 s. So the story gets "passed", which is wrong. Release 0.5.0 gives no answer for 25 minutes, and is right if the clocks are set by then. So A and B contradict each other, for every gap after which 0.5.0 waits over 2 s.
A monotonic clock does not help, since it stands in a machine that is off or frozen. An outside time service is one more clock, which is wrong in the story or out of reach in both.

**Row 2 depends on what B means.** In the story a real outage ends, writes go on, and then every connected clock falls back to before it. In the twin there was no outage, and all those clocks were fast and have been set right. A deadline within the gap has passed in the story, and is open in the twin.

- If B covers clocks that are right *now*, it demands "open" in the twin. The story then gets "open", where 0.5.0 rightly says "passed", so no design keeps both. The manual ("Set the wrong clocks. Nothing else is needed") and `TestNothingWaitsOnceFastVotersAndMembersAreSet` promise this.
- If B covers only clocks that have *always* been right, the twin may wait, and a design exists. A clock entry would record how far the members have borne a hold's dates out, and no earlier deadline would be open until a vote.
  But one bad time server that all share would then stop every offer and credit within its error until the members have voted, though all clocks are right again. We kept the first meaning, and did not build this.

So A is broken in rows 1 and 2, where every clock that a node can hear is wrong in the same way. In row 3 it is also broken for a deadline within the last 5 minutes before a small fall back during a hold.

## Options that the study rejected

- An hour's wait after each jump breaks the bound of 2 s after ordinary outages.
- Confirmation by two members, or by both parties, waits for one that may be absent.
- An entry for each lapse makes lists write, and lets expired copies revive.
- Dating by the signer lets one member backdate.

## What went wrong on the way

- We first meant to have no bit for the hold, and to let any date within 5 minutes move ledger time. Clocks that creep ahead in steps of 20 s would then have carried it off, against right members.
- The new rule for terms counted a relay's message as the relay's own word. A forger then had two members for any term, and 17 of 150 seeds used the terms up or halted.
- The leader held writes until a clock entry matched its own view of the clocks. A voter that is heard and cannot hear signs no reading, so that could last for ever, or let a faster entry carry ledger time ahead. Two of 2,500 random runs found this.
- A read moved a hold to the slow members' clocks plus the grace. On real nodes that left ledger time 30 s ahead after the voters' clocks were set.

## How it is checked

`verdicts_test.go` in the simulator tells each story both ways: the voters are fast, or the ledger was off. Two random runs in five set any number of voters' and members' clocks to any time, up to 40 days ahead or 20 years behind.
Signers with any clock then ask about deadlines, and the checker holds each verdict to the promise. `against_version5_test.go` has the stories that release 0.5.0 got right and this design first did not. On real nodes there are `time_test.go` in `localnet/safety`, and the fault suite's `wrong-start`.
