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

## What else is worse than in 0.5.0

- While half of the voters are fast, writes have fast dates, even beside right members. The receipt has the signer's clock too, and `--max-age` goes by that.
- In an odd set's bare majority, one wrong clock makes the deadlines within its error wait. If it is over 5 minutes slow, dates stand still.
- If every clock is a year fast, the signer's too, a deadline passes at once. Release 0.5.0 first took no writes for 25 minutes, also after a real outage. A vote now undoes the harm.
- During a hold a root entry proves no present time. A client whose clock is over 10 minutes slow, and that reaches only one untrusted node, cannot write until the hold ends.
- A recovery order is dated after every write that it keeps, since verifiers call later dates void. If fast clocks have left such dates, the order carries ledger time there, and no vote takes it back.

## The limit

If the signer's clock and half of the voters' are wrong together, and no two members know better, the verdict is wrong. Shift the true time, and the same messages come from a network in which those clocks are right, and the few others are wrong or down.
There the verdict is right, and must come within 2 s. So no rule can tell the two apart.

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
Signers with any clock then ask about deadlines, and the checker holds each verdict to the promise. On real nodes there are `time_test.go` in `localnet/safety`, and the fault suite's `wrong-start`.
