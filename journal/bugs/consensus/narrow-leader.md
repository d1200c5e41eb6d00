# A leader whose own line was narrow kept the lead

**Found by.** An independent check of clients' records against the promises, by a model.

**How it showed.** With only the leader's links at 2 Mbit/s, two writes in three failed, though four other voters were well connected.

**Cause.** No rule covered it. Entries did arrive, and answers came back promptly, so the leader said "busy".

**Fix.** The leader cannot know that the others' links are wider, since they carry next to nothing, and a pipe that is narrow for all must
cause no election. So it checks its guess (`consensus/trial.go`). When its entries are late at idle voters, it has one of them send the rest
four times what its own links carry. It resigns only if that reaches a quorum in time. Followers measure how much of their time entries
take, so a crowded machine does not pass for a narrow line.

**Wrong guesses and failed attempts.** The first rule took any late entries for a narrow line. A route that had only grown long then passed
for one, so a few packets no longer count. A small window did too, and since ballast has no window, every trial passed and the lead went to
and fro every second for ever. Now an append itself must be late, or the lane full, and two such resignations in a minute end the trials.

With 80 ms of round trip the request for a trial waits a second in the full path. Putting it into the heartbeats did not help, since they wait
as long, but it saved a kind of message. The worst write then takes 1.9 s, so with longer links or a greater overload the first may be late. Within one site
all lanes share a connection, and the resignation waited 1.8 s behind the entries, so writes took 2.7 s. There the voter that has passed now
ousts the leader itself.

On real packets, trials went on while all pipes widened again, and the leader's rate was a mean over the narrow time too. It now counts from
the request, and ballast spares the way to the leader's neighbours.

Under the race detector, on five cores shared with other runs, `flood` then had an election. A voter that was idle when the trial was asked for
ousted the leader a second later, when all were starved. It must now be idle still, and a node that runs late blames no line.

**Test.** `TestNodesThatAreShortOfTimeBlameNoLine`,
`TestLinesThatAllWidenDuringATrialCauseNoElection`,
`TestLeaderWhoseWordsWaitBehindItsEntriesIsOusted`,
`TestLeaderWithANarrowLineOfItsOwnResigns`, `TestLinesThatAreAllNarrowCauseNoElection`, `TestBusyFollowersDoNotPassForANarrowLine`
and `TestTrialsThatMisleadCostTwoElectionsAtMost`, for which the simulator learned narrow lines. The find's script: no write of 120,000 took
over 2 s, and the worst 1.6 s.

**Cost.** Where all pipes are too narrow, a trial fills one voter's links for up to a second, at intervals that double from 1 to 32 s. Three
new kinds of message, which a node of 0.2.0 is never sent. A line that carries over 4 MiB of entries a second is never given up, nor one
that no other beats fourfold.
