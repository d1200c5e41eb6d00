# A restarted node told its clients the date of its last entry

**How it showed.** After an outage under load, 20,000 to 36,000 writes were cut short and sent again, in 6 of 20 runs.

**Cause.** A node named its leader before it had heard any clock. Its clients signed their expiries by the date of its last entry.

**Fix.** A node names no leader until it has heard a majority's clocks, or its leader's word. A client sets its time back only on the word of a node that already had a leader, which also covers nodes of 0.5.0. With that second part alone it showed in none of 30 runs.

**Test.** `TestANodeThatHasJustStartedClaimsNoTime`.
