// Package faults checks Tidewater's promises from outside. It runs real clients against real node
// processes while they fail, records all that the clients see, and has package check judge that.
// docs/promises.md lists the promises, and docs/testing.md says how to run it.
//
// # The report
//
// The folder keeps the record, the ledger, the nodes' logs and report.json, and 'check DIR' judges them again. The
// report gives the machine's load and the backlog beside each late write, and has a line for each outage. Under slow,
// the report shows each attempt at the worst write of each stall. Time before or between attempts was spent in the
// client's queue. A seed fixes the plan of faults and the traffic, but not how the processes interleave.
//
// # The traffic
//
// Writes are sent at a fixed rate, whether or not earlier ones have been answered. Each has its own signature, unless
// you give --batch. Members are drawn from a Zipf distribution. Of the writes, 26% are issues, 57% are transfers, and
// 17% are appends to 64 busy records. On top of those come duplicates, racing transfers, transfers by members that do
// not hold the bill, and writes that are sent too early.
//
// Eight sessions read and write through every node. They and half of the writers take each node's word, so that no
// second node can hide a wrong answer. A ninth session and the other writers use checked reads, as all clients do in
// two-nodes, restored, cloned, turncoat and dishonest.
//
// --office BINARY adds the members' back offices, with gateways, feeds, an export and an audit. They add about 250
// writes a second for each 1,000 of --rate, up to a rate of 7,000, and leave the rest of the seed's run as it is.
//
// --round-trip puts distance between the nodes. --regions 80ms instead spreads both nodes and clients over three
// regions that are so far apart.
//
// # Faults
//
// The nodes run the production code on a wrapped disk and clock. They reach each other through one proxy for each
// direction of each link, so 12 voters in regions need about 11,000 file descriptors. A run that runs out of those
// reaches no verdict. A proxy hides what loss and distance do to TCP, so as root you can also run the scenarios over
// real packets.
//
//   - kill, restart, pause: SIGKILL, SIGTERM, SIGSTOP.
//   - power-loss: Unsynced writes are taken back, wholly or sector by sector, as are files whose folder was not
//     synced. Renames and removals count as durable.
//   - wipe, restore: The data folder is emptied, or replaced after a power loss by a copy some seconds old.
//   - slow-disk, full-disk: Each sync takes up to 3 s longer; new space fails with ENOSPC.
//   - clock-skew: A minority's clocks jump by up to 48 hours either way.
//   - isolate, mute, deafen, partial-partition: Links go silent in both directions, in one, or to half of the peers.
//     Clients still reach every node.
//   - strand: The clients' links to some nodes go silent, in one direction or both.
//   - rot: One bit is flipped in a node's files. The node counts as down until it is repaired.
//   - kill-gateway: With --office: SIGKILL for each of two gateways in turn, every 2 s or so.
//   - delay, creep, loss, reset: Up to 600 ms each way; a delay that grows to up to 3 s, one way or both; up to 30%
//     of packets wait 200 ms to be sent again; connections drop.
//
// # Scenarios
//
// A scenario is a pattern of such faults, which is played in rounds until the run ends. The default is mixed, in
// which up to three faults overlap, mostly at the leader and often during a vote. mixed-paths adds creep and return.
// scenarios.go names the function of each scenario, whose comment says what happens in a round. These are the
// scenarios, by what they test:
//
//   - failing nodes and clocks: calm, each, mixed, mixed-paths, creep, tail, bare-majority, failover, return, ahead,
//     starve, go-betweens, pass-lead, clock-jump, wrong-start, newborn.
//   - changes of nodes and releases: retire, join, new-nodes, rise, upgrade, go-back.
//   - offers under dual control: sales, mixed-sales.
//   - disks and buckets: amnesia, peers-disk, new-disks, rot, decay, shared-damage, failed-syncs, bad-buckets,
//     real-buckets, only-buckets.
//   - outages and overload: blackout, outage, long-outage, timed-outage, impatient, flood.
//   - clients that reach few nodes: stranded, own-node, two-nodes, detours, cut-off.
//   - bad links: forgetful, lossy, narrow, policed, reroute.
//   - a dishonest voter, with an even --voters: restored, cloned, turncoat, dishonest.
//
// Some scenarios need more:
//
//   - bare-majority, failover, lossy, narrow and policed need real packets, and cut-off needs --clients-in too. ahead
//     needs --regions.
//   - sales and mixed-sales need --office.
//   - upgrade needs the last release's tidewater-faults, as --earlier BINARY.
//   - real-buckets has keepers, and in only-buckets every voter drops its packs. Both need an S3 server in
//     TIDEWATER_TEST_S3, and hold nodes to their limit on memory, so run them without the race detector.
//   - rot needs a minute at 2,000 writes/s, since a node answers from memory at first.
//
// Some scenarios excuse waits. In long-outage those are the writes that have piled up, and in flood the flooder's
// own. In narrow and policed they are the writes that are submitted while the paths are far too narrow, though some
// write must be saved in every 2 s. In cut-off the clients reach no majority, so the bound counts from the heal. The
// strain of flood, lossy, narrow, policed and reroute must cause no election.
//
// # On other machines
//
// The command watch tries each node's port every 50 ms. It counts a node as down only after two refusals or ten
// silences in a row, so one lost try excuses no wait. Its clients wait 90 s for a write, or with --timed the SDK's
// default of 10 s.
//
// It cannot see other faults that take a majority away, such as a cut link. Give those to 'check evidence --faults
// FILE', as a JSON list of {"kind", "from", "to", "down", "cut"} with times in Unix nanoseconds.
//
// # What it leaves out
//
//   - In the fault suite, nodes lie only in dishonest and turncoat.
//   - Only the runs of internal/lab/faults/disaster lose a majority's disks at once. Those write only records, and
//     are not timed.
//   - A run's ledger has a few million entries, so its store is read through the page cache, and never reaches the
//     lowest tiers.
//   - The suite does not record whether a receipt came from an excerpt, or an entry from a supplier. It judges both
//     like any other.
//   - rise runs this release's nodes throughout, and the back offices need version 2 of apply or later by the end of
//     a run.
package faults
