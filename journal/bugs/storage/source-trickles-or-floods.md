# A source could hold a join up for ever, or fill the joiner's disk

**Found by** reading the code against the promise that a lying source costs only time, by a model.

**How it showed.** A source that sent a byte every few seconds was never silent, so it kept its range or its chunk of history, and the pass never ended. And nothing bounded a range's rows, which are checked only once all ranges have come.

**Fix.** A job has two minutes. A source that overruns loses the job, stands by while others are at work, and has twice the time from then on. A range may have four times its announced size and 32 MiB more. A source that sends more is passed over, and the range's bound doubles.
Both bounds double because an honest link may be narrow, and an honest range far larger on the wire than on disk.

| rejected | why |
|---|---|
| A least rate. | No rate is both below every honest link and of any use against a liar. |
| An idle source takes over a job that is late. | It does nothing while the liar is the only near source, since the far ones stand by. |

**Tests.** `TestASourceThatTricklesLosesItsJobs`, `TestSourcesBehindANarrowLinkGetTheTimeThatTheyNeed` and `TestASourceCannotFillTheDiskWithOneRange`.

**What remains.** A joiner's only near source can slow it to just under two minutes a range. A source can pad each of its ranges up to the bound, which takes room until the rows are compared.
