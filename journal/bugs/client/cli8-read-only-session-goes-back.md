# A running gateway goes back on a read-only profile

**Found by** an independent test of the clients, by a model.

**Promise.** P42: a session never goes backward across programs that share a profile.

**What happens.** A command writes, and reads position 7. The gateway on that profile then gives a stale read of position 5, with the old value.

**Cause.** One linearizable read ended the doubt for good, though the profile stayed read-only.

**Fix.** On a read-only profile the doubt never ends, so a linearizable read comes before every stale one. See also [the full disk](unstored-session-goes-back.md).

**Cost.** Such reads take two round trips and need a majority. `--ephemeral` opts out.

**Tests.** `TestProgramsOnAReadOnlyProfileNeverGoBack`, and `scripts/known-issues cli8-read-only-session-goes-back`, which needs root.
