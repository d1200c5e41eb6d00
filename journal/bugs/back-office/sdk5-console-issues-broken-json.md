# The console issued half of a bill.json as the bill

**Found by** an independent test of the console, by a model.

**How it showed.** A file that was cut short became the live document, with none of the checks of a DCSA document. The command refuses it.

**Cause.** The rule goes by the file's name, which the gateway was never told.

**Fix.** A file may have a `name`, which the console sends. The gateway applies the commands' rule to the file of every event. An approval, a check and the recovery of a salt only compare, so they take any name, as `verify` does.

**Test.** "a file that is named as JSON, and is not…" in `web/console/test/truth.test.ts`, in Chromium on real nodes. It was seen to fail on the old code.

**Cost.** None. Bytes that come with no name are still taken as they are, since they may be of any format.
