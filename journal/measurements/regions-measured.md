# Three regions on separate machines: every run

Round trips are 80 (A–B), 160 (A–C) and 180 ms (B–C), in packets of 1,500 bytes. Seven voters are 3, 2 and 2, and thirteen are 5, 4 and 4. Each voter and
each region's `tidewater bench` has an 8-core virtual machine. Each row is one run of 22 s on a new ledger, at 25,000 writes/s with a signature on each.
That is short of the 60 s for which a rate should hold. Waits are in ms, for A, B and C. No answer was wrong in any run.

- The machines are slow and uneven, and tunnel their packets with their own cores. Rows were taken on two sets of them. The last four runs of 13 voters with a p99 of over 300 in B
  had a machine there whose syncs took ten times as long as its neighbours'; the builds before and after the work on the drain both showed it. Its clients stayed with it.
- The echo is over TCP, so it is left out where packets are lost.
- "No warm-up" is not quite from idle, since the benchmark has just issued its bills.
- A blackout kills the processes and starts them again. It loses no unsynced data.
- A leader that is "cut off" is silent to peers and clients alike. Cutting off its region spares that region's clients.
- The first election sometimes goes to B, which is as near to a majority as A. It then stays there, and C waits 20 ms longer.

| build | |
|---|---|
| 89f8e56 | The release. |
| 607a0fe | Any node takes writes, and long links have parity. |
| 9d57b6d, 5c7bd22 | Relays and the new store. At 100 Mbit/s with 13 voters the leader gave up every relay in C for being late, and fed all four voters itself, for good. |
| cea25eb | Quicker elections. |
| d459b08, 54a77da, 02677b3 | Relays are kept when they are only late, the client holds its backlog, and links start faster. |
| 9c38a19, 12131d7, 258ea73 | Further fixes of links, and the last build before the work on the drain. |
| T1 to T12 | The trials of [drain.md](../decisions/drain.md). 2267322 is T12 as it landed. |

## With no fault

| links | voters | TCP | build | p50 | p99 | echo's p99 | worst | leader's Mbit/s: all; to a far region | leader's cores | |
|---|---|---|---|---|---|---|---|---|---|---|
| clean | 7 | CUBIC | 89f8e56 | 97, 102, 181 | 123, 144, 219 | 84, 84, 163 | 165, 224, 350 | 303; 102 | 2.7 |  |
| clean | 7 | CUBIC | 89f8e56 | 95, 102, 180 | 121, 150, 618 | 88, 87, 164 | 186, 333, 776 | 303; 104 | 2.5 | no warm-up |
| clean | 7 | BBR | 89f8e56 | 89, 99, 171 | 169, 252, 476 | 93, 117, 231 | 177, 402, 635 | 326; 113 | 2.8 |  |
| clean | 7 | CUBIC | 607a0fe | 93, 102, 176 | 113, 120, 194 | 86, 86, 163 | 134, 164, 234 | 251; 77 | 2.8 |  |
| clean | 7 | CUBIC | 607a0fe | 91, 96, 176 | 106, 111, 189 | 84, 84, 164 | 126, 140, 216 | 250; 77 | 2.9 | no warm-up |
| clean | 7 | BBR | 607a0fe | 89, 96, 174 | 98, 106, 184 | 108, 109, 253 | 110, 120, 198 | 251; 77 | 2.7 |  |
| clean | 7 | CUBIC | cea25eb | 90, 92, 172 | 102, 106, 186 | 83, 83, 163 | 116, 131, 208 | 186; 44 | 2.5 |  |
| clean | 7 | CUBIC | cea25eb | 111, 111, 190 | 175, 182, 266 | 82, 82, 166 | 250, 256, 350 | 474; 114 | 4.0 | 75,000/s |
| clean | 7 | CUBIC | d459b08 | 88, 90, 172 | 95, 98, 180 | 84, 84, 164 | 112, 108, 193 | 186; 44 | 2.6 |  |
| clean | 7 | CUBIC | 9c38a19 | 91, 89, 194 | 100, 98, 205 | 83, 83, 166 | 116, 107, 241 | 151; 57 | 2.5 | B led |
| clean | 7 | CUBIC | 9c38a19 | 90, 94, 173 | 104, 110, 186 | 88, 88, 165 | 126, 132, 203 | 181; 43 | 2.6 | no warm-up |
| clean | 7 | CUBIC | 9c38a19 | 2408, 903, 2052 | 9978, 9970, 9429 | 89, 90, 169 | 10257, 10087, 10161 | 579; 181 | 4.9 | 779,961 unknown; 150,000/s |
| clean | 7 | CUBIC | T10 | 109, 103, 197 | 182, 150, 216 | 85, 85, 164 | 270, 198, 244 | 150; 56 | 2.6 | B led |
| clean | 7 | CUBIC | T10 | 87, 92, 178 | 96, 108, 190 | 86, 86, 172 | 122, 138, 206 | 153; 44 | 2.3 |  |
| clean | 7 | CUBIC | T11 | 100, 112, 185 | 118, 136, 203 | 90, 90, 169 | 148, 161, 226 | 138; 41 | 2.3 |  |
| clean | 7 | CUBIC | T12 | 92, 98, 180 | 103, 114, 195 | 90, 90, 171 | 118, 147, 230 | 147; 42 | 2.5 |  |
| clean | 7 | CUBIC | 258ea73 | 94, 100, 177 | 108, 117, 195 | 83, 83, 168 | 153, 163, 225 | 175; 41 | 2.7 |  |
| clean | 7 | CUBIC | 258ea73 | 93, 97, 194 | 105, 108, 228 | 90, 90, 170 | 131, 131, 285 | 178; 42 | 2.6 |  |
| clean | 7 | CUBIC | T12 | 92, 100, 178 | 104, 116, 195 | 87, 87, 172 | 135, 130, 224 | 144; 42 | 2.6 |  |
| clean | 13 | CUBIC | 89f8e56 | 91, 106, 180 | 104, 144, 215 | 94, 93, 167 | 120, 206, 268 | 535; 176 | 2.8 |  |
| clean | 13 | CUBIC | 607a0fe | 96, 106, 180 | 123, 163, 216 | 94, 94, 164 | 167, 305, 249 | 480; 157 | 2.9 |  |
| clean | 13 | CUBIC | cea25eb | 93, 101, 175 | 109, 120, 202 | 87, 87, 162 | 128, 148, 620 | 261; 47 | 2.8 |  |
| clean | 13 | CUBIC | 9c38a19 | 102, 104, 176 | 136, 142, 203 | 82, 82, 162 | 177, 181, 236 | 251; 44 | 2.9 |  |
| clean | 13 | CUBIC | T10 | 92, 105, 180 | 106, 140, 194 | 112, 112, 164 | 162, 184, 212 | 159; 44 | 2.9 |  |
| clean | 13 | CUBIC | 258ea73 | 101, 107, 186 | 120, 446, 207 | 86, 86, 170 | 144, 923, 229 | 252; 45 | 2.6 |  |
| clean | 13 | CUBIC | 2267322 | 104, 120, 186 | 121, 722, 202 | 88, 88, 171 | 142, 898, 229 | 152; 43 | 2.6 |  |
| 0.1% loss | 7 | CUBIC | 9d57b6d | 91, 96, 174 | 100, 108, 187 |  | 121, 125, 210 | 186; 44 | 2.6 |  |
| 0.1% loss | 7 | BBR | 9d57b6d | 89, 93, 173 | 96, 102, 198 |  | 111, 118, 328 | 186; 44 | 2.5 |  |
| 0.1% loss | 7 | CUBIC | 89f8e56 | –, –, – | –, –, – |  | –, –, – | 55; 20 | 0.7 | – did not finish in time; an election |
| 0.1% loss | 7 | CUBIC | 9d57b6d | 89, 92, 175 | 96, 101, 187 |  | 108, 109, 200 | 187; 45 | 2.5 |  |
| 0.1% loss | 7 | CUBIC | 2267322 | 90, 95, 178 | 104, 111, 193 |  | 139, 149, 230 | 151; 43 | 2.3 |  |
| 0.1% loss | 13 | CUBIC | 2267322 | 97, 113, 186 | 113, 339, 204 |  | 151, 905, 240 | 155; 45 | 2.8 |  |
| 1% loss | 7 | CUBIC | 9d57b6d | 93, 96, 180 | 108, 119, 295 |  | 131, 161, 382 | 207; 52 | 2.8 |  |
| 1% loss | 7 | BBR | 9d57b6d | 93, 95, 180 | 105, 109, 232 |  | 122, 133, 301 | 202; 52 | 2.6 |  |
| 1% loss | 7 | CUBIC | 2267322 | 94, 101, 182 | 106, 118, 257 |  | 130, 174, 297 | 161; 49 | 2.5 |  |
| 1% loss | 13 | CUBIC | 2267322 | 106, 104, 214 | 133, 130, 294 |  | 175, 150, 356 | 170; 54 | 2.3 | B led |
| 100 Mbit/s | 7 | CUBIC | 5c7bd22 | 91, 95, 178 | 102, 114, 192 | 82, 82, 165 | 133, 148, 217 | 182; 44 | 2.9 |  |
| 100 Mbit/s | 7 | CUBIC | 89f8e56 | 363, 517, – | 2517, 2863, – | 82, 82, – | 2782, 3362, – | 274; 90 | 2.1 | – did not finish in time; an election |
| 100 Mbit/s | 13 | CUBIC | 5c7bd22 | 95, 102, – | 118, 133, – | 90, 90, – | 158, 177, – | 241; 66 | 2.2 | – did not finish in time |
| 100 Mbit/s | 13 | CUBIC | 54a77da | 91, 93, 174 | 105, 108, 187 | 82, 82, 163 | 140, 150, 226 | 263; 46 | 2.8 |  |
| 100 Mbit/s | 13 | BBR | 54a77da | 91, 94, 174 | 102, 110, 190 | 133, 130, 162 | 115, 237, 285 | 260; 45 | 2.8 |  |
| 100 Mbit/s | 13 | CUBIC | 2267322 | 99, 112, 182 | 126, 620, 199 | 90, 91, 170 | 176, 1015, 254 | 159; 46 | 2.7 |  |

## With a fault

All on clean links. In a blackout the worst wait includes its 8 s. The wait from the return was only recorded from the later builds on.

| fault | load | voters | TCP | build | worst wait | |
|---|---|---|---|---|---|---|
| a follower in B killed | spread | 7 | CUBIC | cea25eb | 173, 277, 198 |  |
| a follower in C paused | spread | 7 | CUBIC | cea25eb | 116, 131, 1195 |  |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9293, 9578, 10551 | from the return 1.80, 2.13, 4.02 s; 12,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9110, 9168, 10175 | from the return 1.34, 1.38, 3.14 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T8 | 9054, 9384, 9977 | from the return 1.19, 1.50, 2.40 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9010, 9091, 9917 | from the return 1.21, 1.22, 2.33 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 8998, 9050, 9890 | from the return 1.12, 1.26, 2.25 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T9 | 8971, 9167, 9965 | from the return 1.22, 1.35, 2.46 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9108, 9196, 9643 | from the return 1.29, 1.45, 1.98 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9065, 9116, 9901 | from the return 1.26, 1.30, 2.19 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T9 | 9184, 9204, 10346 | from the return 1.35, 1.49, 2.72 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T9 | 9193, 9336, 10278 | from the return 1.41, 1.50, 2.71 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 8999, 9087, 9846 | from the return 1.19, 1.26, 2.18 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9002, 9007, 9846 | from the return 1.15, 1.31, 2.03 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T11 | 9043, 8950, 9687 | B led; from the return 1.21, 1.08, 2.12 s; 3,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9073, 9184, 10240 | from the return 1.37, 1.55, 3.30 s; 6,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T6 | 9085, 9133, 10345 | from the return 1.45, 1.49, 3.43 s; 6,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T8 | 9108, 9307, 10314 | from the return 1.45, 1.64, 2.77 s; 6,000/s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9114, 9274, 9924 | from the return 1.41, 1.51, 2.61 s; 6,000/s |
| all killed for 8 s | spread | 7 | CUBIC | 89f8e56 | 9439, 11334, 11726 |  |
| all killed for 8 s | spread | 7 | CUBIC | cea25eb | 9283, 11805, 11860 |  |
| all killed for 8 s | spread | 7 | CUBIC | d459b08 | 9595, 10032, 11234 |  |
| all killed for 8 s | spread | 7 | CUBIC | 02677b3 | 9507, 9860, 11404 |  |
| all killed for 8 s | spread | 7 | BBR | 02677b3 | 9362, 9673, 11162 |  |
| all killed for 8 s | spread | 7 | CUBIC | 9c38a19 | 9947, 9936, 11858 |  |
| all killed for 8 s | spread | 7 | CUBIC | 9c38a19 | 9709, 9602, 11347 |  |
| all killed for 8 s | spread | 7 | CUBIC | 12131d7 | 9787, 9853, 11137 | from the return 2.52, 2.73, 5.01 s |
| all killed for 8 s | spread | 7 | CUBIC | 12131d7 | 9276, 9935, 12128 | from the return 1.87, 2.55, 5.25 s |
| all killed for 8 s | spread | 7 | CUBIC | 12131d7 | 9589, 9943, 13053 | from the return 3.64, 2.92, 7.11 s |
| all killed for 8 s | spread | 7 | CUBIC | T1 | 9455, 10182, 11611 | from the return 2.15, 3.00, 5.27 s |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9358, 9332, 11616 | from the return 2.36, 2.53, 5.13 s |
| all killed for 8 s | spread | 7 | CUBIC | T3 | 10129, 10140, 11708 | from the return 2.96, 3.57, 5.03 s |
| all killed for 8 s | spread | 7 | CUBIC | T4 | 10154, 10661, 11468 | from the return 3.15, 4.07, 4.61 s |
| all killed for 8 s | spread | 7 | CUBIC | T4 | 9942, 10382, 11675 | from the return 2.64, 3.05, 4.42 s |
| all killed for 8 s | spread | 7 | CUBIC | T3 | 9304, 9655, 11966 | from the return 2.70, 2.73, 4.71 s |
| all killed for 8 s | spread | 7 | CUBIC | T5 | 9318, 10714, 12165 | from the return 2.93, 3.85, 4.99 s |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9103, 9673, 11213 | from the return 2.02, 2.50, 5.05 s |
| all killed for 8 s | spread | 7 | CUBIC | T2 | 9687, 9830, 11523 | from the return 2.49, 3.10, 5.71 s |
| all killed for 8 s | spread | 7 | CUBIC | T5 | 9864, 9850, 11608 | from the return 2.85, 3.12, 4.35 s |
| all killed for 8 s | spread | 7 | CUBIC | T6 | 9359, 10018, 11288 | from the return 2.17, 2.64, 5.12 s |
| all killed for 8 s | spread | 7 | CUBIC | T6 | 9513, 10284, 11572 | from the return 2.43, 3.05, 4.96 s |
| all killed for 8 s | spread | 7 | CUBIC | T7 | 9793, 9701, 11396 | from the return 2.92, 2.85, 4.92 s |
| all killed for 8 s | spread | 7 | CUBIC | T8 | 9596, 10548, 11688 | from the return 2.27, 3.02, 5.57 s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 10255, 10342, 11861 | from the return 3.24, 3.23, 5.23 s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 10040, 9536, 12147 | B led; from the return 2.95, 2.79, 5.14 s |
| all killed for 8 s | spread | 7 | CUBIC | T10 | 9870, 10376, 11962 | from the return 2.85, 2.92, 6.03 s |
| all killed for 8 s | spread | 7 | CUBIC | T11 | 9777, 10781, 11656 | from the return 3.13, 3.39, 5.79 s |
| all killed for 8 s | spread | 7 | CUBIC | T12 | 10047, 9967, 11428 | from the return 3.75, 3.22, 4.29 s |
| all killed for 8 s | spread | 7 | CUBIC | T12 | 10222, 10111, 12515 | from the return 3.49, 5.53, 10.54 s |
| all killed for 8 s | spread | 7 | CUBIC | T12 | 9758, 10448, 11103 | from the return 3.24, 3.36, 4.08 s |
| all killed for 8 s | spread | 7 | CUBIC | 258ea73 | 9454, 9764, 11808 | from the return 2.99, 3.35, 5.18 s |
| all killed for 8 s | spread | 13 | CUBIC | 89f8e56 | 9313, 14211, 16538 |  |
| all killed for 8 s | spread | 13 | CUBIC | cea25eb | 13425, 11351, – | – did not finish in time |
| all killed for 8 s | spread | 13 | CUBIC | d459b08 | 12643, 13016, 15122 |  |
| all killed for 8 s | spread | 13 | CUBIC | 9c38a19 | 9991, 10123, 12172 |  |
| all killed for 8 s | spread | 13 | CUBIC | 12131d7 | 11235, 10048, 13080 | from the return 5.25, 4.52, 6.98 s |
| all killed for 8 s | spread | 13 | CUBIC | T1 | 9618, 9830, 12921 | from the return 4.24, 4.40, 6.78 s |
| all killed for 8 s | spread | 13 | CUBIC | T2 | 10295, 10525, 11679 | from the return 3.79, 4.03, 5.08 s |
| all killed for 8 s | spread | 13 | CUBIC | T7 | 9782, 9942, 11844 | from the return 3.51, 3.33, 5.36 s |
| all killed for 8 s | spread | 13 | CUBIC | T8 | 9778, 9949, 11652 | from the return 2.72, 2.77, 4.76 s |
| all killed for 8 s | spread | 13 | CUBIC | T10 | 9936, 10033, 12014 | from the return 3.55, 3.41, 5.02 s |
| all killed for 8 s | spread | 13 | CUBIC | T10 | 9834, 10034, 12243 | from the return 3.78, 3.31, 5.15 s |
| all killed for 8 s | spread | 13 | CUBIC | T11 | 9843, 10115, 11530 | from the return 2.64, 2.89, 4.35 s |
| all killed for 8 s | spread | 13 | CUBIC | T12 | 9958, 10066, 12007 | from the return 3.30, 2.86, 5.06 s |
| leader cut off | spread | 7 | CUBIC | cea25eb | 869, 1158, 2440 |  |
| leader cut off | spread | 7 | CUBIC | 02677b3 | 804, 717, 1173 |  |
| leader cut off | spread | 7 | CUBIC | T6 | 837, 715, 1358 |  |
| leader cut off | spread | 7 | CUBIC | T7 | 898, 866, 1388 |  |
| leader cut off | spread | 7 | CUBIC | T10 | 749, 203, 257 | B led, so a follower was hit |
| leader cut off | spread | 7 | CUBIC | T10 | 774, 702, 1180 |  |
| leader cut off | spread | 7 | CUBIC | T11 | 739, 213, 252 | B led, so a follower was hit |
| leader cut off | spread | 13 | CUBIC | 02677b3 | 908, 842, 1985 |  |
| leader cut off | spread | 13 | CUBIC | T2 | 929, 899, 1497 |  |
| leader cut off | spread | 13 | CUBIC | T7 | 913, 779, 1340 |  |
| leader cut off | spread | 13 | CUBIC | T10 | 818, 629, 1118 |  |
| leader cut off | in C | 7 | CUBIC | cea25eb | 1548 |  |
| leader cut off | in C | 7 | CUBIC | 02677b3 | 231 | B led, so a follower was hit |
| leader cut off | in C | 7 | CUBIC | 89f8e56 | 2278 |  |
| leader cut off | in C | 7 | CUBIC | T10 | 955 |  |
| leader cut off | in C | 7 | CUBIC | T11 | 971 |  |
| leader killed | spread | 7 | CUBIC | 89f8e56 | 990, 743, 1604 |  |
| leader killed | spread | 7 | CUBIC | cea25eb | 458, 460, 750 |  |
| leader killed | spread | 7 | CUBIC | 9c38a19 | 459, 381, 442 |  |
| leader killed | spread | 7 | CUBIC | T12 | 423, 370, 524 |  |
| leader killed | spread | 13 | CUBIC | 89f8e56 | 564, 907, 1715 |  |
| leader killed | spread | 13 | CUBIC | d459b08 | 512, 409, 1230 |  |
| leader killed | spread | 13 | CUBIC | T10 | 445, 367, 738 |  |
| leader killed | in C | 7 | CUBIC | 89f8e56 | 1742 |  |
| leader killed | in C | 7 | CUBIC | 607a0fe | 1556 |  |
| leader killed | in C | 7 | CUBIC | cea25eb | 862 |  |
| leader killed | in C | 7 | CUBIC | d459b08 | 738 |  |
| leader killed | in C | 7 | CUBIC | 9c38a19 | 550 |  |
| leader killed | in C | 7 | CUBIC | T10 | 478 |  |
| leader killed | in C | 13 | CUBIC | 89f8e56 | 10065 | 56,840 unknown |
| leader killed | in C | 13 | CUBIC | cea25eb | 923 |  |
| leader paused | spread | 7 | CUBIC | 89f8e56 | 1233, 1651, 2186 |  |
| leader paused | spread | 7 | CUBIC | 607a0fe | 1311, 1012, 2062 |  |
| leader paused | spread | 7 | CUBIC | d459b08 | 840, 891, 1880 |  |
| leader paused | spread | 7 | CUBIC | 9c38a19 | 814, 678, 860 |  |
| leader paused | in C | 7 | CUBIC | 89f8e56 | 2363 |  |
| leader's region cut off | spread | 7 | CUBIC | cea25eb | 1743, 1259, 1399 |  |
| leader's region cut off | spread | 7 | CUBIC | 89f8e56 | 2293, 1727, 2864 |  |
| leader's region cut off | spread | 7 | CUBIC | 02677b3 | 1461, 1127, 1171 |  |
| leader's region cut off | spread | 7 | CUBIC | T6 | 1538, 1082, 1402 |  |
| leader's region cut off | spread | 7 | CUBIC | T2 | 1498, 1064, 1313 |  |
| leader's region cut off | spread | 7 | CUBIC | T11 | 1665, 1467, 1212 |  |
| leader's region cut off | spread | 13 | CUBIC | 02677b3 | 1467, 1347, 1187 |  |
| leader's region cut off | in C | 7 | CUBIC | cea25eb | 1474 |  |
| leader's region cut off | in C | 7 | CUBIC | 89f8e56 | 3347 |  |
| leader's region cut off | in C | 7 | CUBIC | 02677b3 | 1160 |  |
| leader's region cut off | in C | 7 | CUBIC | T11 | 1383 |  |
| leader's region cut off | in C | 13 | CUBIC | 02677b3 | 1238 |  |

## With every promise checked

`tidewater-faults watch` ran twice on 2267322, with all of the load in C. With 7 voters and a blackout of 8 s it broke `two-seconds` alone:
229,000 writes waited, for up to 4.56 s from the opening of the ports. With 13 voters and the leader killed it reached no verdict, since my script never started
that node again, and the check reads every node's ledger.
