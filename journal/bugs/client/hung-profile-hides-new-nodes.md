# A profile's hung disk kept its client from learning of new nodes, and from closing

**Found by** an independent reading of the SDK of 0.4.0, by a model.

**How it showed.** Once a write of `network.json` hung, the client took up no later list of nodes, and `Close` never returned.

**Cause.** `network.learn` wrote the file under a lock that every later directory needed, on goroutines that `Close` waits for.
An earlier fix had bounded only the session's visits, and nothing said where else the disk might be touched.

**Fix.** `client/profile_disk.go` states the rule: no goroutine that a caller or `Close` must wait for touches the disk.

- What no call needs, the directory and the checkpoint, is stored by `tendProfile`. `Close` gives that 2 s. The lock is gone.
- A call that needs the disk waits in `onDisk`, until its deadline or else for at least 10 s, and then says "not now". At most 64 such tasks hang at once.
- A change of keys runs there as a whole, and ends as "unknown". Its steps were already safe to repeat after a crash.
- The session's folder is now opened through its door too. Until it has been read the session is in doubt, so a stale read follows a linearizable one.

The session does not share its visits with the rest. A slow sync of `network.json` would then make it give up on a disk that still renames, and
another program's position could go back.

**Where else.** Every use of `os`, `files` and `installed` in `client` and the gateway was read. These had no bound either: `Open`, the reads for a cursor of an earlier
era, taking up an order, `AsAttempt`, `AddProfile`, `AdoptKeys`, rotations, and the PIN's file, which was read under the token's lock.
Functions that only edit a folder and have no client, such as `LoadProfile` and `EditSettings`, wait as any file operation does.

**Test.** `TestCallsWhileTheProfileHangs` puts pipes in place of the profile's files. It hangs on the old code. A pipe cannot hang `network.json` itself, whose temporary name is random.
So `TestAChangeOfNodesWhileTheProfileHangs` hangs that write through a hook. The client must learn of the next nodes unasked within 2 s, and close within 2 s. An independent reader found that the fix had dropped those demands.
A real gateway also ran with its profile on a FUSE share whose server was stopped. Its 19 kinds of read were answered, its writes got 503 since its log was there too, and `/readyz` said so.
No call took over 2.1 s. On SIGTERM it finished and reported the session as not stored, but its process lingered until the share came back, most likely in the kernel's closing of the log.

**Cost.** A new directory reaches the profile up to 250 ms later. `Open` fails on a disk that takes over 10 s for one step.
