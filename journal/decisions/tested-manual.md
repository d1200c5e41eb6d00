# A manual that is run

**The problem.** Pages were written beside code that was still changing, and at best tried once by hand.

**Options.** Copying each page's commands into a test lets the two drift. Running every block of every page would run
benchmarks, and steps meant for several machines. So `internal/lab/doctest` runs nine pages' own blocks as one script each, with
setup in HTML comments. For every page it checks that the commands, flags and links exist. The runbooks are written against
a local network so that they can run at all; three shell functions stand for systemd and for the other members.
It takes about 25 s and 20 s of CPU on 2 busy cores. A misspelt flag, subcommand and metric were planted, and each was caught.

**What writing and trying the runbooks found.**

- The systemd unit had `ProtectSystem=strict`, which left the platform counter's documented folder read-only. This came
  from reading: the units have passed `systemd-analyze verify` at most, and have not run under systemd.
- The alert on peers would have fired on every follower, which served `tidewater_peer_up 0` for all its peers.
- I wrote that a revoked key exits 1. It exits 3, because a node that doesn't know a key may only be lagging.
- A full disk, for real: one node of five on a 70 MB tmpfs, at 25,000 writes/s. It stopped with the cause, the worst
  wait was 84 ms, and it caught up once the disk had grown. Started while still full, it ended in a panic that named the cause.

**Under load.** The whole of docs/operations.md was run once on 5 nodes while `bench` offered 25,000 writes/s for 45 s: a wipe, a
replaced node, two lost keys, an export and audit, and a rolling upgrade. 1,123,880 writes were saved, none unknown or wrong,
with p99 23 ms and a worst wait of 80 ms, on 32 shared cores at a load of 60 to 85.

**Release archives.** Two builds of one commit on one machine gave the same bytes. Only the linux/amd64 binary has been run.
