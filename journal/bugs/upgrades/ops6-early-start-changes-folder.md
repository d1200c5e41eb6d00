# A release that was started before the vote changed the node's folder

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With no vote held, `node fill` and `node run` of 0.5.0 rewrote a folder and a counter of 0.4.0. The manual promises that they change nothing, so that the node can go back. No harm was seen.

**Cause.** The guard passed any node whose counter had the present format, taking that for a sign that this release had run there. That held only for 0.4.0, which brought the format.

**Fix.** Whatever opens a node's data notes its release in the file `release`, beside the counter. The guard passes only that release, and those that the node's directory accepts.

**Not taken.** Going by the directory alone is simpler. But if every node lost its saved proof, an upgraded network would fall back on the genesis's releases, and never start.

**Elsewhere.** `node vouch` shares the guard. `recover install` writes the note too.

**Test.** `TestAReleaseThatIsStartedTooSoonSaysSoAndChangesNothing` in `internal/node` fails on the old code. It replaces a test that expected such a node to open its stores.

**Cost.** One small file in the counter's folder. Before the vote, `node fill` and `node vouch` must be those of the old release.

[Recovered nodes](recovered-node-opens-too-soon.md) needed a fix of their own.
