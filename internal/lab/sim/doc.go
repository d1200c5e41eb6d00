// Package sim runs the production replica, ledger and apply over a faulty network, clock and disk,
// all driven by one seed. It checks safety at every step. Then it stops the faults, leaves a bare
// majority up, and demands progress. A seed replays exactly.
//
//	go test ./internal/lab/sim -run Seeds -seeds 100000 -v    # explore
//	go test ./internal/lab/sim -run Seeds -from 123 -story -v    # tell the story of one seed
//
// The tests also tell hard cases as scripts, and plant bugs to see that they are caught.
//
// # A run
//
// In each run, clients write and read at any node while messages, disks and clocks fail, nodes crash, and the voters
// change. The faults are aimed at the delicate moments, such as syncs, votes, confirmations and transitions. Two runs
// in five set voters' and members' clocks to any time, and check each verdict on a deadline. Some runs add buckets
// and accepted losses, and some join three regions by the production code of the links.
//
// After every step, the simulator checks the rules of safety. It counts every certificate that could be assembled
// from the signatures so far, whether or not any node has assembled it. All of those must lie on one log, and every
// later leader and linearizable read must reflect them. Every answer to a client must be true.
//
// Then the faults stop, and only a bare majority is sure to be up. A write must now commit within 2 s, or within 20 s
// if a snapshot, a hole or a stalled disk is involved. Changes of nodes must finish, nodes must be confirmed, and
// every client must get an answer. Some runs end with an outage whose backlog takes seconds to drain, and each new
// write must then still be saved within 2 s.
//
// # Kinds of run
//
// In place of Seeds, other names choose other kinds of run. InRegions has three regions, Harsher has late snapshots
// and lost platform counters, and in WithOutboxes clients write through the SDK's own queues. WithARecovery loses a
// majority, and TheSwitch votes version 4 of apply in among the faults. FaultyVoter and AForger have a dishonest
// voter. go test ./internal/lab/sim -list . names the rest.
//
// The voter that lies sees every log and every signature. It signs anything, campaigns on any log, and forges
// refusals. The checks take it to have signed everything. No honest node may stop, but reads need not be fresh. Once
// that voter is stopped and all the others are up, writes must go on.
//
// # What it leaves out
//
// The simulator runs the replica, intake, admission, outbox, ledger, platform counter and apply, with real
// signatures. It leaves out the node's goroutines, TLS, the SDK's choice of a node, the building of replies, the
// state store on disk, and the transfer of snapshots. Its links do not compress.
package sim
