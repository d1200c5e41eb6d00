# One link over strands

`internal/lab/linkprobe` loads one link, and prints how long messages waited beyond the path's own delay.

These figures are from `linkprobe` with strands (`-udp=false`), between two 8-core virtual machines 160 ms apart, with packets of 1,500 bytes. Each row is one run of 12 s.

| loss | TCP | Mbit/s of entries | p50, ms | p99, ms | worst in the first 3 s, ms |
|---|---|---|---|---|---|
| 0.1% | CUBIC | 37 | 1.7 | 7.2 | 174 |
| 0.1% | CUBIC | 150 | 1.9 | 12.7 | 314 |
