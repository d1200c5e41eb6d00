// Package placement judges a leader by its results, since a leader can go on sending heartbeats while no write commits. The
// leader judges itself at each heartbeat, in the goroutine that sends the heartbeats and without using its disk. Either that
// judgement runs, or the heartbeats stop and the followers elect another leader.
//
// # Grounds
//
// These are the grounds for giving up the lead, each with who leads next:
//
//   - The leader hears no quorum, or a quorum refuses its entries or does not receive them. The leader resigns, and the
//     voters hold an election.
//   - Its line is too narrow for the load, loses most packets, or has turned much slower. It resigns once another voter's
//     line has passed a trial.
//   - It is told to stop, or the members have retired it. The lead goes to any voter that stays.
//   - Its storage has held writes up for 1 s, or a read of old entries hangs. The lead goes to a voter with sound storage.
//   - A commit waits for voters with slow disks, while the leader cannot hear the other voters. The lead goes to a voter
//     that may hear them.
//   - It lacks a part of the history. The lead goes to a voter that has that part.
//   - Another voter has been nearer to a majority for 5 s, by at least 15 ms and a quarter of the round trip. The lead goes
//     to that voter.
//   - It has led for a day, or its operator asks it to give way. The lead goes to the next voter by name that is about as
//     near to a majority. If the operator has asked, any other voter will do.
//
// Among the voters that would do, the leader invites the one that is nearest to a majority. If that heir cannot gather a
// quorum's pre-votes, it has stopped no write and ended no term, and the leader invites the next.
//
// # Trials
//
// A leader whose entries arrive late cannot tell whether only its own line is narrow or all lines are, because the other
// voters send next to nothing. So it asks one of them for a trial, in which that voter sends filler to the others at twice
// the leader's rate. The leader resigns only if the filler arrives in time.
//
// That request may itself be stuck in the line, so each follower also pings the leader ten times a second. An answer is late
// if it takes 200 ms longer than usual. A delay that has grown slowly counts as usual only up to 200 ms, or the follower's
// own round trip to a majority. Once a quorum finds the leader late, or has heard from it that a commit is overdue, one of
// the voters makes the trial unasked. If that passes while the leader is still late, the followers elect another leader,
// whatever is wrong with the line. A leader that is short of time is excused only while its answers are under 500 ms late.
//
// If the first trial fails, or the line is narrow from the leader's first second, it takes 3 s more to replace that leader.
package placement
