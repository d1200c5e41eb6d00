# Four worries about holes, and a new set's links

Each worry got a test first, and each test failed.

| worry | what the test showed | fix |
|---|---|---|
| A snapshot makes a hole of a signed tail | With the other signer gone, 500 entries were on no disk. | They are kept in a remnant, and checked once the hole has shrunk to them. |
| A leader keeps the lead while its hole blocks commit | It passed the lead only after a commit, and a snapshot point needs one too. | It offers the lead without draining. |
| No tree check below the commit point | A node that held the true history followed a forked leader in silence. | It compares the root, and stops. |
| A mending node drops waypoints | None was left among 4,056 entries: it had fixed what it trusts before any peer had taught it the later sets. | It looks after the greeting. |

Two other homes for the signed tail were dropped. Stored in the archive as leftovers of the hole, a tail that lost an election would put wrong hashes in the index,
which is believed inside holes. Putting the snapshot off until the tail commits never ends when the leader lacks those entries.

## The links of a new set

A transition began to three nodes that could reach the old ones but not each other, and the leaving leader then stopped writes to wait for an heir. Demanding
every link would let one firewall block a change, so a majority of the new set must each reach a majority of both. Links can also break after the check, so the leader
now stops writes only while some heir could win. An acknowledgement first carried one flag. It carries names, because the leader may choose among several sets.
