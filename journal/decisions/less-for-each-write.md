# Less for each write

**The problem.** In batches of 64 a follower spent about 7 µs on a write, against a roofline of 2.7, and more as its store grew. Earlier studies had profiled that and called it flat.

## Method

`BenchmarkFollower` in `internal/node` replays a leader's recorded appends through all that a follower does but the network and consensus, on a real disk. Each root entry checks the tree and the digest.
Its profile agrees with that of a follower among twelve machines at 450,000 writes a second, stage by stage.

```sh
go test ./internal/node -run '^$' -bench Follower -benchtime 1x -writes 20000000 -appends /tmp/appends [-sealed]
```

The figures of each change are still being taken.
